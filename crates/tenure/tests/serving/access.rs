//! Who may do what.

use std::io::Write;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tempfile::TempDir;
use tenure_fleet::NodeId;
use tenure_resp::Value;

use crate::support::*;

const ADMINISTRATION: [&str; 6] =
    ["FLUSHALL", "flushdb ASYNC", "SLOWLOG GET", "SLOWLOG RESET", "CLIENT LIST", "client kill ID 999999"];

/// One node, whose clients' password is `client` and whose admins' is `root`, if it has each.
fn guarded(has_password: bool, has_admin_password: bool) -> (Cluster, TempDir) {
    let directory = TempDir::new().unwrap();
    let flag = |(is_given, name, password): (bool, &str, &str)| {
        let path = directory.path().join(name);
        std::fs::write(&path, password).unwrap();
        is_given.then(|| format!("--{name}={}", path.display()))
    };
    let files =
        [(has_password, "password-file", "client"), (has_admin_password, "admin-password-file", "root")];
    let cluster = Cluster::start_with(|config| {
        config.compute_nodes = 1;
        config.compute_flags = files.into_iter().filter_map(flag).collect();
        config.client.password = has_password.then(|| "client".into());
    });
    (cluster, directory)
}

#[track_caller]
fn assert_is_only_a_client(wire: &mut Wire) {
    eventually("a write", || wire.call("SET k v") == ok());
    for command in ADMINISTRATION {
        assert_eq!(error_code(&wire.call(command)), Some("NOPERM"), "{command}");
        let queued = wire.pipeline(&["MULTI", command, "EXEC"]).unwrap();
        assert_eq!(
            [1, 2].map(|at| error_code(&queued[at])),
            [Some("NOPERM"), Some("EXECABORT")],
            "{command}"
        );
    }
    assert_eq!(wire.call("GET k"), bulk("v"));
}

#[test]
fn only_the_admin_password_allows_administration() {
    let (cluster, _files) = guarded(true, true);
    let mut wire = cluster.connect(0);
    assert_eq!(error_code(&wire.call("FLUSHALL")), Some("NOAUTH"));
    for login in ["AUTH admin client", "AUTH other root", "AUTH root\0"] {
        assert_eq!(error_code(&wire.call(login)), Some("WRONGPASS"), "{login}");
    }
    for login in ["AUTH root", "AUTH admin root", "HELLO 2 AUTH admin root"] {
        assert_eq!(wire.call("AUTH client"), ok());
        assert_is_only_a_client(&mut wire);
        assert_eq!(error_code(&wire.call(login)), None, "{login}");
        ADMINISTRATION
            .iter()
            .for_each(|command| assert_eq!(error_code(&wire.call(command)), None, "{command}"));
        assert_ne!(wire.call("GET k"), bulk("v"));
    }
    assert_eq!(wire.counter("denied_commands"), 6 * ADMINISTRATION.len() as u64);
    wire.call("RESET");
    assert_eq!(error_code(&wire.call("FLUSHALL")), Some("NOAUTH"));
}

#[test]
fn with_only_a_client_password_nobody_is_an_admin() {
    let (cluster, _files) = guarded(true, false);
    let mut wire = cluster.connect(0);
    for login in ["AUTH admin ", "AUTH admin client"] {
        assert_eq!(error_code(&wire.call(login)), Some("WRONGPASS"), "{login}");
    }
    assert_eq!(wire.call("AUTH client"), ok());
    assert_is_only_a_client(&mut wire);
}

#[test]
fn with_only_an_admin_password_anyone_is_a_client() {
    let (cluster, _files) = guarded(false, true);
    let mut wire = cluster.connect(0);
    for login in ["AUTH ", "AUTH default guess"] {
        assert_eq!(error_code(&wire.call(login)), Some("WRONGPASS"), "{login}");
    }
    assert_is_only_a_client(&mut wire);
    assert_eq!(wire.pipeline(&["AUTH root", "FLUSHALL"]).unwrap(), [ok(), ok()]);
    wire.call("RESET");
    assert_is_only_a_client(&mut wire);
}

#[test]
fn wrong_passwords_are_slowed_down_and_the_right_one_still_works() {
    let (cluster, _files) = guarded(true, false);
    let began = Instant::now();
    // Neither a new connection nor a pipeline gets round it.
    for _ in 0..8 {
        let replies =
            cluster.connect(0).pipeline(&["AUTH wrong", "HELLO 3 AUTH default wrong"].repeat(2)).unwrap();
        assert!(replies.iter().all(|reply| error_code(reply) == Some("WRONGPASS")));
    }
    assert!(began.elapsed() >= Duration::from_secs(1));
    let mut wire = cluster.connect(0);
    assert_eq!(wire.pipeline(&["AUTH client", "PING"]).unwrap(), [ok(), status("PONG")]);
    assert_eq!(wire.counter("failed_logins"), 32);
}

#[test]
fn connections_that_do_not_log_in_give_way_and_are_closed() {
    const OPEN_FILES: u64 = 128;
    let (cluster, _files) = guarded(true, false);
    let [mut member, mut lapsed] = [(); 2].map(|()| cluster.connect(0));
    assert_eq!([member.call("AUTH client"), lapsed.call("AUTH client")], [ok(), ok()]);
    let pid = Pid::from_raw(cluster.fleet.pid(NodeId::Compute(0)).unwrap() as i32);
    prlimit(pid, Resource::Nofile, Rlimit { current: Some(OPEN_FILES), maximum: Some(OPEN_FILES) }).unwrap();

    let mut strangers = Vec::new();
    eventually("the node is full", || {
        strangers.extend((0..8).map(|_| cluster.connect(0)));
        member.counter("rejected_connections") + member.counter("login_timeouts") > 0
    });
    eventually("a client gets in", || {
        cluster.connect(0).pipeline(&["AUTH client"]).is_ok_and(|reply| reply == [ok()])
    });
    assert!(member.counter("connected_clients") > 10, "it had to wait for the strangers' time to run out");

    lapsed.call("RESET");
    lapsed.stream.write_all(b"*2\r\n$4\r\nAUTH\r\n").unwrap();
    assert!(lapsed.is_closed());
    eventually("only the member is left", || member.counter("connected_clients") == 1);
}

#[test]
fn with_no_passwords_every_connection_is_the_default_users() {
    let cluster = Cluster::start(1, 1);
    let (mut other, mut operator) = (cluster.connect(0), cluster.connect(0));
    assert_eq!(other.call("AUTH default anything"), ok());
    assert_eq!(other.call("CLIENT SETNAME other"), ok());
    assert!(operator.call("CLIENT INFO").as_text().unwrap().contains(" user=default "));
    assert_eq!(operator.call("CLIENT KILL USER admin"), Value::Integer(0));
    assert_eq!(operator.call("CLIENT KILL USER default NAME other"), Value::Integer(1));
    assert!(other.is_closed());
}
