//! TLS, and changing every credential of a cluster that is in use.

use std::fs;
use std::io::{Cursor, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tenure_fleet::NodeId::{Compute, Memory};
use tenure_fleet::{Client, ClientOptions, Config, Fleet, Reply};
use tenure_resp::write_request;
use tenure_tls::testing::Authority;
use tenure_tls::{Trust, Wire};

use crate::load::Load;
use crate::support::{BINARY, Tenure, eventually, fails, file, fleet, memory_line, port, succeeds};

const FAR_FUTURE: i32 = 2999;

/// A cluster with TLS, a secret and a password, each in one file that all nodes share.
struct Secured {
    fleet: Fleet,
    authority: Authority,
    client: ClientOptions,
    directory: TempDir,
}

impl Secured {
    fn start() -> Secured {
        let (directory, authority) = (TempDir::new().unwrap(), Authority::new("first"));
        let (ca, node) = (file(&directory, "ca", &authority.pem()), file(&directory, "node", ""));
        authority.issue("127.0.0.1", FAR_FUTURE, node.as_ref());
        let (secret, password) =
            (file(&directory, "secret", "sesame"), file(&directory, "password", "swordfish"));
        let admin = file(&directory, "admin", "root");
        let listener =
            format!("--secret-file {secret} --tls-cert {node} --tls-key {node} --tls-ca {ca} --log debug");
        let words = |line: String| line.split(' ').map(str::to_owned).collect();
        let client = ClientOptions {
            password: Some("swordfish".into()),
            trust: Some(Trust::from_file(ca.as_ref(), None).unwrap()),
            ..ClientOptions::default()
        };
        let config = Config {
            memory_bytes: 64 << 20,
            init_flags: words(format!("--secret-file {secret} --tls-ca {ca}")),
            compute_flags: words(format!(
                "{listener} --password-file {password} --admin-password-file {admin}"
            )),
            memory_flags: words(listener),
            client: client.clone(),
            ..Config::new(BINARY, directory.path())
        };
        Secured { fleet: Fleet::start(config).unwrap(), authority, client, directory }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// The flags that name these files, each as `--FLAG=FILE`.
    fn flags(&self, flags: &[(&str, &str)]) -> String {
        flags.iter().map(|(flag, name)| format!(" --{flag}={}", self.path(name).display())).collect()
    }

    fn logs(&self) -> Vec<String> {
        self.fleet.ids().map(|id| fs::read_to_string(self.fleet.log_path(id)).unwrap()).collect()
    }

    /// Replaces a file, and waits until `readers` nodes have logged `news` once more.
    fn replace(&self, name: &str, contents: &str, readers: usize, news: &str) {
        let count = || self.logs().iter().map(|log| log.matches(news).count()).sum::<usize>();
        let goal = count() + readers;
        fs::rename(file(&self.directory, "new", contents), self.path(name)).unwrap();
        eventually(news, || (count() >= goal).then_some(()));
    }
}

#[test]
fn clients_peers_the_pool_and_the_tools_all_speak_tls() {
    let (mut cluster, any_key, metrics) = (Secured::start(), port(), port());
    let ports =
        [format!("--any-key-listen={}", any_key.address), format!("--metrics-listen={}", metrics.address)];
    cluster.fleet.add_compute_with(&[&ports[0], &ports[1]]).unwrap();
    cluster.fleet.wait_until_ready().unwrap();
    let (mut client, value) =
        (Client::connect_with(any_key.address, &cluster.client).unwrap(), "v".repeat(300_000));
    let mut expect = |command: &[&str], reply: Reply| {
        eventually("the right reply", || (client.call(command).unwrap() == reply).then_some(()))
    };
    (0..30).for_each(|key| expect(&["SET", &key.to_string(), &value], Reply::Status("OK".into())));

    let seed = cluster.fleet.address(Compute(0)).unwrap();
    let login = cluster.flags(&[("password-file", "password"), ("tls-ca", "ca")]);
    let archive = cluster.path("backup").display().to_string();
    succeeds(&format!("backup {archive} --cluster {seed} {login}"));
    expect(&["AUTH", "root"], Reply::Status("OK".into()));
    expect(&["FLUSHALL"], Reply::Status("OK".into()));
    succeeds(&format!("restore {archive} --cluster {seed} {login}"));
    (0..30).for_each(|key| expect(&["GET", &key.to_string()], Reply::Bulk(value.clone().into())));
    let pool = format!("--pool {} {}", cluster.fleet.pool(), cluster.flags(&[("secret-file", "secret")]));
    eventually("hit rates", || {
        succeeds(&format!("status --json {pool} {login}")).contains("rate\": 0.").then_some(())
    });
    let out = cluster.path("bench").display().to_string();
    succeeds(&format!(
        "bench steady --address {seed} {login} --out {out} --keys 2k --rate 2k --duration 1s --give-up 60s"
    ));

    let plain_reply = |address, request: &[&str]| Client::connect(address).unwrap().call(request);
    assert_eq!(
        plain_reply(seed, &["PING"]).unwrap(),
        Reply::Error("ERR TLS is required on this port".into())
    );
    let (mut scraper, mut http) = (TcpStream::connect(metrics.address).unwrap(), [0; 12]);
    scraper.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").and_then(|()| scraper.read_exact(&mut http)).unwrap();
    assert_eq!(&http, b"HTTP/1.1 200");
    fails(&format!("status {pool}"), "requires TLS; give --tls-ca");
    fails(&format!("backup {archive}2 --cluster {seed}"), "requires TLS; give --tls-ca");
    let password = cluster.flags(&[("password-file", "password")]);
    fails(&format!("backup {archive}2 --cluster {seed} {password}"), "requires TLS; give --tls-ca");
    eventually("a warning", || cluster.logs().concat().contains("the client does not use TLS").then_some(()));
}

#[test]
fn an_open_connection_does_not_wait_behind_handshakes() {
    const CALLERS: usize = 4000;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let mut cluster = Secured::start();
    let address = cluster.fleet.address(Compute(0)).unwrap();
    let mut wire = Wire::new(Cursor::new(Vec::new()), "127.0.0.1:1", cluster.client.trust.as_ref()).unwrap();
    wire.read_exact(&mut [0]).unwrap_err();
    let (hello, socket) = (wire.socket.into_inner(), TcpStream::connect(address).unwrap());
    let mut client = Wire::new(socket, &address.to_string(), cluster.client.trust.as_ref()).unwrap();
    client.write_all(b"AUTH swordfish\r\n").and_then(|()| client.flush()).unwrap();
    client.read_exact(&mut [0; 5]).unwrap();
    let callers = Vec::from_iter((0..CALLERS).map(|_| TcpStream::connect(address).unwrap()));
    callers.iter().for_each(|caller| caller.set_nonblocking(true).unwrap());
    // It is accepted after them.
    Client::connect_with(address, &cluster.client).unwrap().call(&["PING"]).unwrap();

    cluster.fleet.freeze(Compute(0)).unwrap();
    callers.iter().for_each(|mut caller| caller.write_all(&hello).unwrap());
    client.write_all(b"PING\r\n").and_then(|()| client.flush()).unwrap();
    cluster.fleet.thaw(Compute(0)).unwrap();
    client.read_exact(&mut [0; 7]).unwrap();
    cluster.fleet.freeze(Compute(0)).unwrap();
    let is_answered = |caller: &&TcpStream| caller.peek(&mut [0]).is_ok();
    let answered = callers.iter().filter(is_answered).count();
    assert!(answered < CALLERS / 2, "{answered} handshakes went first");

    // Nor does one that comes after them all.
    let mut latecomer = TcpStream::connect(address).unwrap();
    latecomer.write_all(&hello).unwrap();
    cluster.fleet.thaw(Compute(0)).unwrap();
    latecomer.read_exact(&mut [0]).unwrap();
    cluster.fleet.freeze(Compute(0)).unwrap();
    assert!(!callers.iter().all(|it| is_answered(&it)), "a latecomer waited for every handshake");
    cluster.fleet.thaw(Compute(0)).unwrap();
    eventually("every handshake is answered", || callers.iter().all(|it| is_answered(&it)).then_some(()));
}

#[test]
fn a_bad_certificate_is_refused_with_its_reason() {
    let (directory, authority) = (TempDir::new().unwrap(), Authority::new("ours"));
    let ca = file(&directory, "ca", &format!("\u{feff}{}", authority.pem().replace('\n', "\r\n")));
    let serve = |name: &str, issuer: &Authority, host: &str, last_year: i32| {
        let (node, port) = (file(&directory, name, ""), port());
        issuer.issue(host, last_year, node.as_ref());
        let line = memory_line(port.address, format!("{node}.data").as_ref());
        let init = format!("init --copies 1 --wait 1h --pool {} --tls-ca {ca}", port.address);
        (init, Tenure::start(&format!("{line} --tls-cert {node} --tls-key {node}")), port)
    };
    fails(
        &serve("foreign", &Authority::new("theirs"), "127.0.0.1", FAR_FUTURE).0,
        "not signed by an authority",
    );
    let (_, mut expired, _port) = serve("expired", &authority, "127.0.0.1", 2020);
    assert!(!expired.wait().success() && expired.output().contains("certificate expired"));
    let misnamed = serve("misnamed", &authority, "tenure.internal", FAR_FUTURE);
    fails(&misnamed.0, "--tls-name");
    succeeds(&format!("{} --tls-name tenure.internal", misnamed.0));

    let unused = port();
    let (memory, [foreign, expired]) = (
        memory_line(unused.address, directory.path()),
        ["foreign", "expired"].map(|name| directory.path().join(name)),
    );
    let (foreign, expired, junk) = (foreign.display(), expired.display(), file(&directory, "junk", "junk"));
    fails(&format!("{memory} --tls-cert {foreign} --tls-key {expired}"), "not a usable key");
    fails(&format!("{memory} --tls-cert {foreign} --tls-key {ca}"), "no unencrypted private key");
    fails(&format!("{memory} --tls-cert {junk} --tls-key {foreign}"), "no certificate");
    fails(&format!("{memory} --tls-cert {foreign}"), "--tls-key");
    fails(&format!("compute --pool {} --tls-ca {ca}", misnamed.2.address), "needs all of");

    let plain = fleet(directory.path().join("plain"));
    fails(&format!("status --pool {} --tls-ca {ca}", plain.pool()), "does not speak TLS");
    let seed = plain.address(Compute(0)).unwrap();
    fails(&format!("backup {junk}.backup --cluster {seed} --tls-ca {ca}"), "does not speak TLS");
}

#[test]
fn every_credential_can_be_replaced_under_load_and_none_is_ever_shown() {
    let (mut cluster, successor) = (Secured::start(), Authority::new("second"));
    let both = cluster.authority.pem() + &successor.pem();
    let trust = Trust::from_file(file(&cluster.directory, "both", &both).as_ref(), None).unwrap();
    let mut client = ClientOptions { trust: Some(trust), ..cluster.client.clone() };
    let load = Load::start(cluster.fleet.compute_addresses(), client.clone());
    let (everyone, compute_nodes, old_key) = (4, 2, fs::read_to_string(cluster.path("node")).unwrap());
    let step = |name: &str, contents: &str, readers: usize, news: &str| {
        cluster.replace(name, contents, readers, news);
        load.see_progress();
    };

    for secrets in ["sesame\nbarley", "barley\nsesame", "barley"] {
        step("secret", secrets, everyone, "reloaded the secrets");
    }
    step("password", "swordfish\nmarlin", compute_nodes, "reloaded the secrets");
    load.use_password("marlin");
    load.see_progress();
    step("password", "marlin", compute_nodes, "reloaded the secrets");
    step("password", "", compute_nodes, "keeping the secrets");
    step("password", "marlin\nmarlin", compute_nodes, "reloaded the secrets");

    successor.issue("127.0.0.1", FAR_FUTURE, &cluster.path("issued"));
    let new_key = fs::read_to_string(cluster.path("issued")).unwrap();
    for (years, cause) in
        [(2019..=2020, "expired at 2020"), (FAR_FUTURE..=FAR_FUTURE, "not valid until 2999")]
    {
        cluster.authority.issue_for("127.0.0.1", years, &cluster.path("untimely"));
        step("node", &fs::read_to_string(cluster.path("untimely")).unwrap(), everyone, cause);
    }
    step("node", &new_key, everyone, "not signed by an authority");
    step("node", "", everyone, "holds no certificate");
    step("ca", &both, everyone, "reloaded the TLS authorities");
    step("node", &new_key[..new_key.len() - 40], everyone, "keeping the TLS certificate");
    step("node", &new_key, everyone, "reloaded the TLS certificate");
    step("ca", &successor.pem(), everyone, "reloaded the TLS authorities");
    assert_eq!(load.finish(), Vec::<String>::new());

    let (seed, status) =
        (cluster.fleet.address(Compute(0)).unwrap(), format!("status --pool {}", cluster.fleet.pool()));
    assert!(Client::connect_with(seed, &client).is_err(), "the old password still works");
    file(&cluster.directory, "old-secret", "sesame");
    file(&cluster.directory, "old-ca", &cluster.authority.pem());
    fails(&(status.clone() + &cluster.flags(&[("secret-file", "old-secret"), ("tls-ca", "ca")])), "secret");
    fails(&(status + &cluster.flags(&[("secret-file", "secret"), ("tls-ca", "old-ca")])), "not signed");

    // The nodes that have run all along must now make new connections, with the new credentials.
    client.password = Some("marlin".into());
    cluster.fleet.restart(Memory(0)).unwrap();
    cluster.fleet.restart(Memory(1)).unwrap();
    let ask = |node| Client::connect_with(node, &client).unwrap().call(&["SET", "key", "value"]).unwrap();
    let nodes = cluster.fleet.compute_addresses();
    eventually("a write", || nodes.iter().find(|&&node| ask(node) == Reply::Status("OK".into())));

    let process_list = |id| {
        let pid = cluster.fleet.pid(id).unwrap();
        ["cmdline", "environ"]
            .map(|part| fs::read(format!("/proc/{pid}/{part}")).unwrap().escape_ascii().to_string())
    };
    let shown = cluster.logs().concat() + &cluster.fleet.ids().flat_map(process_list).collect::<String>();
    let key_lines = [&old_key, &new_key].map(|pem| pem.lines().nth_back(2).unwrap());
    for secret in ["sesame", "barley", "swordfish", "marlin"].into_iter().chain(key_lines) {
        assert!(!shown.contains(secret), "{secret} was shown");
    }
}

#[cfg(feature = "valkey")]
#[test]
fn valkey_cli_follows_redirections_over_tls() {
    let cluster = Secured::start();
    let port = cluster.fleet.address(Compute(0)).unwrap().port().to_string();
    for key in ["a", "b", "c", "d"] {
        let mut cli = std::process::Command::new("valkey-cli");
        cli.env("REDISCLI_AUTH", "swordfish")
            .args(["-c", "-p", &port, "--tls", "--cacert"])
            .arg(cluster.path("ca"));
        cli.args(["SET", key, "value"]);
        eventually("OK", || (cli.output().unwrap().stdout == b"OK\n").then_some(()));
    }
}

/// Ten are free, and the rest cost 50 ms each.
const GUESSES: u32 = 31;

/// Each guess is `hello`, and then, once `challenge_bytes` have come, a wrong proof.
fn time_guesses(address: SocketAddr, hello: &[u8], challenge_bytes: usize, proof: &[u8]) -> Duration {
    let began = Instant::now();
    for _ in 0..GUESSES {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(hello).unwrap();
        stream.read_exact(&mut vec![0; challenge_bytes]).unwrap();
        stream.write_all(proof).unwrap();
        assert_ne!(stream.read_to_end(&mut Vec::new()).unwrap(), 0, "a refusal");
    }
    began.elapsed()
}

#[test]
fn wrong_secrets_are_slowed_to_twenty_a_second() {
    let directory = TempDir::new().unwrap();
    let (fleet, least) = (fleet(directory.path()), Duration::from_millis(900));
    let hello = [&b"TNRverbs"[..], &2_u32.to_le_bytes(), &[7; 16]].concat();
    assert!(time_guesses(fleet.address(Memory(0)).unwrap(), &hello, hello.len(), &[7; 48]) >= least);

    let (node, mut hello) = (fleet.address(Compute(0)).unwrap(), BytesMut::new());
    let info = Client::connect(node).unwrap().fields(&["INFO"]).unwrap();
    let id = |name: &str| u128::from_str_radix(&info[name][..32], 16).unwrap();
    let body = [7, id("pool_id"), id("run_id")].map(u128::to_le_bytes);
    write_request(&mut hello, &[&b"TENURE.PEER"[..], b"5", body.as_flattened()]);
    assert!(time_guesses(node, &hello, 17, &[7; 32]) >= least);
}
