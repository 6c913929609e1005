use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use tempfile::TempDir;
use tenure_fleet::{Gateway, NodeId, Port};
use tenure_resp::Value;

use super::{always_overruns, send, ways_in, words};
use crate::support::{Cluster, Wire, bulk, error_code, eventually, field, ok, status};

const STAFF: &str = "\u{feff}# Saved on Windows\r\n\
    user default on nopass +@connection -@admin +cluster +info\r\n\
    user root on >root ~* &* +@all\r\n";
const TEAMS: &str = "\
    user trips on >trips ~{t}trip:* %R~{t}fare:* %W~{t}log:* &trips.* &__key* db=0,2 +@all -@admin -getdel\n\
    user reader on >reader ~*:[0-9] +@read -@hash +hlen +@connection (+@list +publish ~{t}log:* &a)\n\
    user jobs on >jobs ~* &* db=3 +@all -@admin\n\
    user gone off >gone ~* +@all\n";

struct Stage {
    cluster: Cluster,
    /// A gateway, an any-key port and a cluster port.
    ways: [SocketAddr; 3],
    _gateway: Gateway,
    directory: TempDir,
}

fn save(directory: &TempDir, teams: &str) -> String {
    let [draft, file] = ["draft", "users.acl"].map(|name| directory.path().join(name));
    fs::write(&draft, [STAFF, teams].concat()).unwrap();
    fs::rename(draft, &file).unwrap();
    file.display().to_string()
}

impl Stage {
    fn start() -> Stage {
        let directory = TempDir::new().unwrap();
        let (file, password) = (save(&directory, TEAMS), directory.path().join("password"));
        fs::write(&password, "root").unwrap();
        let mut cluster = Cluster::start_with(|config| {
            (config.compute_nodes, config.compute_flags) = (1, vec!["--acl-file".into(), file.clone()]);
        });
        let flags = [
            "--acl-file",
            &file,
            "--cluster-user",
            "root",
            "--cluster-password-file",
            password.to_str().unwrap(),
        ];
        let gateway =
            Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &flags, &Default::default())
                .unwrap();
        Stage { ways: ways_in(&mut cluster, &gateway), cluster, _gateway: gateway, directory }
    }
}

fn log_in(address: SocketAddr, user: &str) -> Wire {
    let mut wire = Wire::connect(address);
    assert_eq!(wire.call(&format!("AUTH {user} {user}")), ok());
    wire
}

#[track_caller]
fn assert_error(reply: Value, part: &str) {
    assert!(
        matches!(&reply, Value::Error(text) if text.escape_ascii().to_string().contains(part)),
        "{reply:?}"
    );
}

#[test]
fn a_file_without_a_default_user_lets_nobody_in_without_a_login() {
    let (mut cluster, file) = (Cluster::start(1, 1), tempfile::NamedTempFile::new().unwrap());
    fs::write(&file, STAFF).unwrap();
    let flags = ["--acl-file", file.path().to_str().unwrap()];
    let gateway =
        Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &flags, &Default::default()).unwrap();
    fs::write(&file, "user app on >app ~* +@all").unwrap();
    eventually("it has read the new file", || Wire::connect(gateway.address()).call("AUTH app app") == ok());
    let tries = ["SET a 1", "AUTH any", "AUTH default any", "AUTH admin any", "GET a"];
    let replies = Wire::connect(gateway.address()).pipeline(&tries).unwrap();
    let codes = ["NOAUTH", "WRONGPASS", "WRONGPASS", "WRONGPASS", "NOAUTH"];
    assert_eq!(Vec::from_iter(replies.iter().map(error_code)), codes.map(Some));
    eventually("its user is served", || log_in(gateway.address(), "app").call("SET a 1") == ok());
}

#[test]
fn a_users_rules_hold_for_commands_transactions_scripts_functions_and_listings() {
    let stage = Stage::start();
    let mut root = log_in(stage.ways[0], "root");
    assert_eq!(root.call("MSET {t}trip:1 a {t}fare:1 b {t}secret c"), ok());
    assert_eq!(root.call("SET other d"), ok());
    let library =
        "#!lua\tname=it\nredis.register_function('get',function(_,a)return(redis.call('get',a[1]))end)";
    assert_eq!(root.call(&format!("FUNCTION LOAD {library}")), bulk("it"));
    for &way in &stage.ways[..2] {
        let mut wire = log_in(way, "trips");
        let allowed = ["ACL WHOAMI", "GET {t}fare:1", "SET {t}log:1 e", "FCALL get 1 {t}trip:1 {t}fare:1"];
        assert_eq!(wire.pipeline(&allowed).unwrap(), [bulk("trips"), bulk("b"), ok(), bulk("b")]);
        for denied in
            ["GET {t}secret", "DEL {t}fare:1", "SET {t}log:1 f GET", "GETDEL {t}trip:1", "PUBLISH a b"]
        {
            assert_error(wire.call(denied), "NOPERM");
            let script = format!("EVAL return(redis.call(unpack(ARGV))) 1 {{t}}trip:1 {denied}");
            assert_error(wire.call(&script), "ACL failure in script");
            let mut exec = |command| wire.pipeline(&["MULTI", command, "EXEC"]).unwrap().remove(2);
            assert_error(exec(denied), "EXECABORT");
            assert_error(exec(&script).as_array().unwrap()[0].clone(), "ACL failure in script");
        }
        for denied in
            ["DEL {t}trip:1 other", "WATCH other", "BLPOP other 0", "FLUSHDB", "FLUSHALL", "ACL LIST"]
        {
            assert_error(wire.call(denied), "NOPERM");
        }
        assert_error(wire.call("FCALL get 1 {t}trip:1 {t}secret"), "ACL failure in script");
        let log = log_in(way, "root").call("ACL LOG 1");
        let logged = ["username", "context", "reason", "object"]
            .map(|name| field(&log.as_array().unwrap()[0], name).clone());
        assert_eq!(Value::Array(logged.into()), words("trips lua key {t}secret"));

        let (shown, mut scanned, mut cursor) = (words("{t}fare:1 {t}log:1 {t}trip:1"), Vec::new(), None);
        while cursor != Some(bulk("0")) {
            let page =
                wire.call(&format!("SCAN {}", cursor.as_ref().and_then(Value::as_text).unwrap_or("0")));
            scanned.extend_from_slice(page.as_array().unwrap()[1].as_array().unwrap());
            cursor = Some(page.as_array().unwrap()[0].clone());
        }
        for mut listed in [scanned, wire.call("KEYS *").as_array().unwrap().to_vec()] {
            listed.sort();
            assert_eq!(Value::Array(listed), shown);
        }
        assert!((0..20).all(|_| shown.as_array().unwrap().contains(&wire.call("RANDOMKEY"))));
    }
    assert_eq!(root.call("MGET {t}trip:1 {t}fare:1 {t}secret other {t}log:1"), words("a b c d e"));
}

#[test]
fn a_user_keeps_to_its_databases_and_channels_and_hears_only_of_its_keys() {
    let stage = Stage::start();
    let mut root = log_in(stage.ways[0], "root");
    assert_eq!(root.call("CONFIG SET notify-keyspace-events E$"), ok());
    for way in stage.ways {
        let mut wire = Wire::connect(way);
        for refused in ["AUTH gone gone", "AUTH trips root", "AUTH admin any", "HELLO 3 AUTH nobody any"] {
            assert_error(wire.call(refused), "WRONGPASS");
        }
        assert_eq!(error_code(&wire.call("HELLO 3 AUTH jobs jobs")), None);
        ["GET a", "SCAN 0", "FLUSHDB", "SELECT 2"]
            .into_iter()
            .for_each(|it| assert_error(wire.call(it), "NOPERM"));
        assert_eq!(
            wire.pipeline(&["SELECT 3", "EVAL return(redis.call('set','a',1)) 0", "FLUSHDB"]).unwrap(),
            [ok(), ok(), ok()]
        );
        assert_error(wire.call("FLUSHALL"), "NOPERM");
        assert_eq!(wire.pipeline(&["RESET", "SELECT 3"]).unwrap(), [status("RESET"), ok()]);
        assert_error(wire.call("GET a"), "NOPERM User default");

        let mut wire = log_in(way, "trips");
        ["SUBSCRIBE trips.1 a", "PSUBSCRIBE trips.?", "SSUBSCRIBE a"]
            .into_iter()
            .for_each(|it| assert_error(wire.call(it), "NOPERM"));
    }
    let mut wire = log_in(stage.ways[0], "trips");
    wire.call("PSUBSCRIBE __key*");
    for command in ["SELECT 1", "SET {t}trip:1 a", "SELECT 0", "SET {t}secret a", "SET {t}trip:2 a"] {
        assert_eq!(root.call(command), ok());
    }
    assert_eq!(wire.receive().unwrap(), words("pmessage __key* __keyevent@0__:set {t}trip:2"));
}

#[test]
fn open_connections_follow_the_file_and_a_bad_one_changes_nothing() {
    let stage = Stage::start();
    let way = stage.ways[1];
    let [mut plain, mut queueing, mut blocked, mut subscriber] = [(); 4].map(|()| log_in(way, "trips"));
    let (mut root, mut reader) = (log_in(way, "root"), log_in(way, "reader"));
    save(&stage.directory, "user trips on >trips ~* +@all -flushal\n");
    let log = stage.cluster.fleet.log_path(NodeId::Compute(1));
    eventually("the file is refused", || {
        fs::read_to_string(&log).unwrap().contains("line 4: rule 5: there is no command")
    });
    assert_error(plain.call("GET other"), "NOPERM");
    assert_eq!(reader.call("PING"), status("PONG"));
    plain.call("CLIENT SETINFO LIB-NAME ioredis");
    assert_error(plain.call("WATCH {t}trip:1"), "would lose updates");
    assert_eq!(queueing.pipeline(&["MULTI", "SET {t}trip:1 a"]).unwrap(), [ok(), status("QUEUED")]);
    subscriber.call("SUBSCRIBE trips.1");
    send(&mut blocked, "BLPOP {t}trip:2 0");

    save(&stage.directory, "user trips on >new unguarded-watch ~other +@all\n");
    eventually("the new rules apply", || plain.call("GET other") == Value::Null);
    assert_eq!(plain.pipeline(&["UNWATCH", "WATCH other"]).unwrap(), [ok(), ok()]);
    assert_error(plain.call("TENURE.SNAPSHOT 0 1 0 10"), "NOPERM");
    assert_error(plain.call("TENURE.CHANGES 0 1 $ 10"), "NOPERM");
    assert_error(queueing.call("EXEC"), "NOPERM");
    assert_error(blocked.receive().unwrap(), "NOPERM");
    assert!(subscriber.is_closed() && reader.is_closed());
    assert_eq!(
        root.pipeline(&["GET {t}trip:1", "ACL USERS"]).unwrap(),
        [Value::Null, words("default root trips")]
    );
    assert_error(root.call("AUTH trips trips"), "WRONGPASS");
}

#[test]
fn only_a_user_that_has_all_data_may_be_a_gateway_or_take_a_backup() {
    let stage = Stage::start();
    let hello = format!("TENURE.PEER {} {}\x01", tenure_orders::wire::SPOKEN.encode(), "\0".repeat(32));
    for user in ["trips", "jobs"] {
        assert_error(log_in(stage.ways[2], user).call(&hello), "NOAUTH a gateway must");
    }
    let [password, backup] = ["given", "backup"].map(|name| stage.directory.path().join(name));
    for (user, may) in [("jobs", false), ("root", true)] {
        fs::write(&password, user).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_tenure"));
        command.args(["backup", "--cluster", &stage.ways[2].to_string(), "--user", user, "--password-file"]);
        let output = command.args([&password, &backup]).output().unwrap();
        let is_denied = String::from_utf8_lossy(&output.stderr).contains("NOPERM");
        assert_eq!((output.status.success(), is_denied), (may, !may), "{output:?}");
    }
}

#[cfg(feature = "valkey")]
#[test]
fn the_same_file_allows_the_same_commands_as_on_valkey() {
    let stage = Stage::start();
    let file = stage.directory.path().join("valkey.acl");
    fs::write(&file, TEAMS).unwrap();
    let valkey = tenure_conformance::Valkey::start(&["--aclfile", file.to_str().unwrap()]);
    let (mut ours, mut theirs) = (log_in(stage.ways[0], "root"), Wire::connect(valkey.address()));
    let is_shared =
        |name: &str| !name.starts_with("tenure.") && !name.starts_with("flush") && !name.contains("maint");
    let (keys, mut verdicts) = (["{t}trip:1", "{t}fare:1", "{t}log:1", "a"], [0, 0]);
    for command in tenure_commands::commands().filter(|command| is_shared(command.name)) {
        let name = command.name.replace('|', " ");
        let operands = usize::from(command.arity.unsigned_abs()) - name.split(' ').count();
        for (user, first, other) in
            ["trips", "reader"].iter().flat_map(|user| keys.map(|a| keys.map(|b| (user, a, b)))).flatten()
        {
            let arguments = match command.name {
                "xread" => format!(" STREAMS {first} {other} 0 0"),
                "xreadgroup" => format!(" GROUP g c STREAMS {first} {other} 0 0"),
                "msetex" => format!(" 2 {first} 1 {other} 1"),
                "zunionstore" | "zinterstore" | "zdiffstore" => format!(" {first} 1 {other}"),
                "zunion" | "zinter" | "zdiff" | "zintercard" | "sintercard" | "lmpop" | "zmpop" => {
                    format!(" 2 {first} {other}")
                }
                name if name.ends_with("mpop") || name.starts_with("eval") || name.starts_with("fcall") => {
                    format!(" 0 2 {first} {other}")
                }
                // With no source, Valkey does not check the destination.
                "pfmerge" => format!(" {first} {other}"),
                "select" => " 1".into(),
                _ => String::from_iter(
                    (0..operands).map(|at| format!(" {}", if at == 0 { first } else { other })),
                ),
            };
            let question = format!("ACL DRYRUN {user} {name}{arguments}");
            let verdict = theirs.call(&question);
            if ["hgetex", "xclaim", "xautoclaim", "xreadgroup"].contains(&command.name) {
                // Valkey asks for only half of the access that these use.
                let has_both = first == keys[0] && (other == keys[0] || command.name != "xreadgroup");
                assert_eq!(ours.call(&question) == ok(), verdict == ok() && has_both, "{question}");
            } else if error_code(&verdict).is_none() {
                assert_eq!(ours.call(&question), verdict, "{question}");
                verdicts[usize::from(verdict == ok())] += 1;
            }
        }
    }
    assert!(verdicts.iter().all(|&count| count > 2000), "{verdicts:?}");
    for user in ["trips", "reader", "jobs", "gone"] {
        let [ours, theirs] = [&mut ours, &mut theirs].map(|wire| wire.call(&format!("ACL GETUSER {user}")));
        assert_eq!(ours.as_array().unwrap()[2..], theirs.as_array().unwrap()[2..]);
    }
}

#[test]
fn many_names_under_many_wildcard_rules_are_all_checked_and_make_no_long_turn() {
    let rules = String::from_iter((0..250).map(|number| format!(" ~*:{number}:*")));
    let directory = TempDir::new().unwrap();
    let file = save(&directory, &format!("user app on >app +@all{rules}"));
    let cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.compute_flags) = (1, vec!["--acl-file".into(), file]);
    });
    let mut wire = log_in(cluster.address(0), "app");
    assert_eq!(wire.call("SELECT 1"), ok());
    let keys = Vec::from_iter((0..3200).map(|number| format!("{number:0100}:249:"))).join(" ");
    let script = "return\tredis.call('MSET',unpack(ARGV))";
    for (command, is_allowed) in [
        (format!("MSET {keys}"), true),
        (format!("MSET {keys} other 1"), false),
        (format!("EVAL {script} 1 a:0:b {keys}"), true),
        (format!("EVAL {script} 1 a:0:b {keys} other 1"), false),
        (format!("ACL DRYRUN app MSET {keys} other 1"), false),
        (format!("MULTI;MSET {keys};EXEC"), true),
        ("KEYS *".into(), true),
        (format!("DEL {keys};BLPOP {keys} 0.3"), true),
    ] {
        let is_long = always_overruns(&mut wire, 0, |wire| {
            let replies = wire.pipeline(&Vec::from_iter(command.split(';').chain(["PING"]))).unwrap();
            assert_eq!(replies.last(), Some(&status("PONG")));
            let text = format!("{replies:?}");
            // A slow machine may spend a script's whole budget on the check.
            if !text.contains("longer than the limit") {
                assert!(
                    if is_allowed { !text.contains("Error") } else { text.contains("o permissions") },
                    "{text:.200}"
                );
            }
        });
        assert!(!is_long, "{command:.20}");
    }
    assert_eq!(
        log_in(cluster.address(0), "root").pipeline(&["SELECT 1", "GET other"]).unwrap(),
        [ok(), Value::Null]
    );
}

#[test]
fn many_subscriptions_are_checked_against_new_rules_in_no_long_turn() {
    let rules = String::from_iter((0..250).map(|number| format!(" &*:{number}:*")));
    let directory = TempDir::new().unwrap();
    let allow = |more| save(&directory, &format!("user app on >app +@all{rules} {more}"));
    let cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.compute_flags) = (1, vec!["--acl-file".into(), allow("&last")]);
    });
    let channels = (0..1600).map(|number| format!("{number:0200}:249:")).chain(["last".into()]);
    let subscriptions = Vec::from_iter(channels.map(|channel| format!("SUBSCRIBE {channel}")));
    assert!(!always_overruns(&mut log_in(cluster.address(0), "app"), 0, |wire| {
        allow("&last");
        eventually("it has the channel", || error_code(&wire.call("PUBLISH last 1")).is_none());
        let mut subscriber = log_in(cluster.address(0), "app");
        assert_eq!(subscriber.pipeline(&subscriptions).unwrap().iter().find_map(error_code), None);
        allow("");
        assert!(subscriber.is_closed());
    }));
}
