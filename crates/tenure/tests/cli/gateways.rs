//! A gateway with TLS on either side, and as `deploy/` starts it.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::process::Signal;
use tempfile::TempDir;
use tenure_fleet::{Client, ClientOptions, Config, Fleet, NodeId, Reply};
use tenure_tls::Trust;
use tenure_tls::testing::Authority;

use crate::support::{BINARY, Tenure, eventually, fails, file, fleet, port};

const SIDECAR: &str = include_str!("../../../../deploy/kubernetes/gateway-sidecar.yaml");
const UNIT: &str = include_str!("../../../../deploy/systemd/tenure-gateway.service");
const UNITS_SETTINGS: &str = include_str!("../../../../deploy/systemd/gateway.env");
const FAR_FUTURE: i32 = 2999;

/// With TLS and a password. The directory has what `deploy/` expects in /etc/tenure.
fn secured_fleet() -> (Fleet, TempDir) {
    let (etc, authority) = (TempDir::new().unwrap(), Authority::new("cluster"));
    let (ca, node) = (file(&etc, "ca.pem", &authority.pem()), file(&etc, "node.pem", ""));
    authority.issue("tenure.internal", FAR_FUTURE, node.as_ref());
    let trust = format!("--tls-ca {ca} --tls-name tenure.internal");
    let listener = format!("{trust} --tls-cert {node} --tls-key {node}");
    let words = |line: String| line.split(' ').map(str::to_owned).collect();
    let config = Config {
        memory_bytes: 64 << 20,
        compute_nodes: 2,
        init_flags: words(trust),
        compute_flags: words(format!("{listener} --password-file {}", file(&etc, "password", "swordfish\n"))),
        memory_flags: words(listener),
        client: login(Some(Trust::from_file(ca.as_ref(), Some("tenure.internal")).unwrap())),
        ..Config::new(BINARY, etc.path())
    };
    (Fleet::start(config).unwrap(), etc)
}

fn login(trust: Option<Trust>) -> ClientOptions {
    ClientOptions { password: Some("swordfish".into()), trust, ..ClientOptions::default() }
}

fn served(address: SocketAddr, options: &ClientOptions) -> Client {
    eventually("the gateway", || Client::connect_with(address, options).ok())
}

fn answer(mut stream: impl Read + Write, request: &str) -> Option<String> {
    let mut answer = String::new();
    stream.write_all(request.as_bytes()).and_then(|()| stream.read_to_string(&mut answer)).ok()?;
    Some(answer)
}

fn await_probe(address: SocketAddr, path: &str) {
    let request = format!("GET {path} HTTP/1.1\r\n\r\n");
    eventually(path, || {
        answer(TcpStream::connect(address).ok()?, &request).filter(|it| it.contains("200 OK"))
    });
}

#[test]
fn it_speaks_tls_to_its_clients_and_to_the_cluster_through_a_kill() {
    let ((mut fleet, etc), listen, authority) = (secured_fleet(), port(), Authority::new("applications"));
    let (ca, own) = (file(&etc, "applications.pem", &authority.pem()), file(&etc, "gateway.pem", ""));
    authority.issue("127.0.0.1", FAR_FUTURE, own.as_ref());
    let (etc, seed) = (etc.path().display(), fleet.compute_addresses()[0]);
    let _gateway = Tenure::start(&format!(
        "gateway --listen {} --cluster {seed} --password-file {etc}/password --tls-cert {own} --tls-key {own} \
         --tls-ca {etc}/ca.pem --tls-name tenure.internal",
        listen.address
    ));
    let mut client = served(listen.address, &login(Some(Trust::from_file(ca.as_ref(), None).unwrap())));
    let mut expect = |command: &[&str], reply: Reply| {
        eventually("the right reply", || (client.call(command).unwrap() == reply).then_some(()))
    };
    let value = |key: usize| key.to_string().repeat(1 + key * key * 400);
    (0..20).for_each(|key| expect(&["SET", &key.to_string(), &value(key)], Reply::Status("OK".into())));
    fleet.kill(NodeId::Compute(0)).unwrap();
    (0..20).for_each(|key| expect(&["GET", &key.to_string()], Reply::Bulk(value(key).into())));

    let plain = Client::connect(listen.address).unwrap().call(&["PING"]).unwrap();
    assert_eq!(plain, Reply::Error("ERR TLS is required on this port".into()));
}

#[test]
fn it_says_what_is_wrong_with_its_way_into_the_cluster() {
    let ((mut fleet, etc), listen) = (secured_fleet(), port());
    let other_ca = file(&etc, "other.pem", &Authority::new("other").pem());
    let wrong_password = file(&etc, "wrong", "marlin");
    let (etc, seed) = (etc.path().display(), fleet.compute_addresses()[0]);
    let trust = format!("--tls-ca {etc}/ca.pem --tls-name tenure.internal");
    for (flags, complaint) in [
        (format!("--password-file {etc}/password"), "give --tls-ca"),
        (format!("--tls-ca {other_ca} --tls-name tenure.internal"), "--tls-ca"),
        (format!("--tls-ca {etc}/ca.pem"), "--tls-name"),
        (trust.clone(), "--cluster-password-file"),
        (format!("{trust} --cluster-password-file {wrong_password}"), "WRONGPASS"),
    ] {
        Tenure::start(&format!("gateway --listen {} --cluster {seed} {flags}", listen.address))
            .expect(complaint);
    }
    let exposed = format!("gateway --listen 0.0.0.0:{} --cluster {seed}", listen.address.port());
    fails(&exposed, "--password-file");
    fails(&format!("{exposed} --password-file {etc}/password {trust}"), "--tls-cert");
}

#[test]
fn it_takes_a_range_of_ports_and_says_when_an_address_is_not_a_compute_nodes() {
    let (directory, [first, second]) = (TempDir::new().unwrap(), [port(), port()]);
    let mut fleet = fleet(directory.path());
    let seed = fleet.compute_addresses()[0];
    let _gateway =
        Tenure::start(&format!("gateway --listen {} --cluster {seed}-{}", first.address, seed.port()));
    assert_eq!(
        served(first.address, &ClientOptions::default()).call(&["EXISTS", "key"]).unwrap(),
        Reply::Integer(0)
    );
    for wrong in [first.address, fleet.address(NodeId::Memory(0)).unwrap()] {
        Tenure::start(&format!("gateway --listen {} --cluster {wrong}", second.address))
            .expect("not a Tenure compute node");
    }
    fails(&format!("gateway --cluster {seed};{seed}"), "commas");
}

#[test]
fn the_sidecar_and_the_unit_serve_pass_their_probes_and_stop() {
    let ((mut fleet, etc), listen, metrics) = (secured_fleet(), port(), port());
    let (etc, seeds) = (etc.path().to_str().unwrap(), fleet.compute_addresses());
    let changes = [
        ("/etc/tenure", etc.to_owned()),
        ("/run/tenure", etc.to_owned()),
        ("tenure:7000", seeds[0].to_string()),
        ("10.0.0.4:7000", seeds[0].to_string()),
        ("10.0.0.5:7000", seeds[1].to_string()),
        ("127.0.0.1:6379", listen.address.to_string()),
        ("0.0.0.0:7300", metrics.address.to_string()),
        ("$(POD_IP)]:7300", format!("127.0.0.1]:{}", metrics.address.port())),
    ];
    let here = |text: &str| changes.iter().fold(text.to_owned(), |text, (from, to)| text.replace(from, to));

    let arguments =
        SIDECAR.split_once("args:\n").unwrap().1.lines().map_while(|it| it.trim().strip_prefix("- "));
    // It listens on the default address, which a test cannot have.
    let sidecar = (Vec::from_iter(arguments).join(" "), "TENURE_LISTEN=127.0.0.1:6379");
    let unit = UNIT.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/tenure ")).unwrap();
    for (count, (line, settings)) in (1..).zip([sidecar, (unit.to_owned(), UNITS_SETTINGS)]) {
        let settings = here(settings);
        let settings = settings.lines().filter(|it| !it.starts_with('#')).filter_map(|it| it.split_once('='));
        let mut gateway = Tenure::start_with(&here(&line), |command| _ = command.envs(settings));
        ["/health", "/ready"].into_iter().for_each(|path| await_probe(metrics.address, path));
        assert_eq!(
            served(listen.address, &login(None)).call(&["INCR", "key"]).unwrap(),
            Reply::Integer(count)
        );
        if line == unit {
            let socket = UnixStream::connect(here("/run/tenure/gateway.sock")).unwrap();
            let replies = answer(socket, "AUTH swordfish\r\nEXISTS key\r\nQUIT\r\n");
            assert_eq!(replies.unwrap(), "+OK\r\n:1\r\n+OK\r\n");
        }
        gateway.signal(Signal::TERM);
        assert!(gateway.wait().success());
    }
}

/// S224, as the socket unit runs it. S145: a write whose client gave up in the queue is not run.
#[test]
fn with_a_listener_from_its_manager_it_restarts_without_refusing_anyone() {
    const SOCKET_UNIT: &str = include_str!("../../../../deploy/systemd/tenure-gateway.socket");
    let ports = Vec::from_iter(SOCKET_UNIT.lines().filter_map(|line| line.strip_prefix("ListenStream=")));
    assert!(UNIT.contains(&format!("--listen {} ", ports.join(","))));

    let (directory, listener) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (mut fleet, address) = (fleet(directory.path()), listener.local_addr().unwrap());
    let seed = fleet.compute_addresses()[0];
    let start = || {
        Tenure::start_with("", |command| {
            *command = Command::new("sh");
            let script = format!(
                "LISTEN_PID=$$ LISTEN_FDS=1 exec \"$0\" gateway --listen {address} --cluster {seed} 3<&0"
            );
            command
                .args(["-c", &script, BINARY])
                .stdin(OwnedFd::from(listener.try_clone().unwrap()))
                .stderr(Stdio::null());
        })
    };
    let mut gateway = start();
    assert_eq!(Client::connect(address).unwrap().call(&["INCR", "trips"]).unwrap(), Reply::Integer(1));
    gateway.signal(Signal::TERM);
    assert!(gateway.wait().success());

    TcpStream::connect(address).unwrap().write_all(b"SET trips 100\r\n").unwrap();
    let mut waiting = Client::connect_with(
        address,
        &ClientOptions { timeout: Duration::from_secs(60), ..Default::default() },
    )
    .unwrap();
    let _successor = start();
    assert_eq!(waiting.call(&["GET", "trips"]).unwrap(), Reply::Bulk("1".into()));
    assert_eq!(waiting.call(&["INCR", "trips"]).unwrap(), Reply::Integer(2));
}
