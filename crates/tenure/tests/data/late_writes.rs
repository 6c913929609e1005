//! A tool's writes that were given up, and that the network delivers after the tool has ended.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use tempfile::TempDir;
use tenure_conformance::{Connection, Server};
use tenure_fleet::{Client, Config, Fleet, Port};
use tenure_resp::Value;

use crate::{Cluster, TENURE, assert_ends};

const KEYS: [&str; 3] = ["{trip}a", "{trip}b", "{trip}c"];

/// The node's side of a connection that the tool has lost, and what the tool last sent on it.
type Held = Arc<Mutex<Option<(TcpStream, Vec<u8>)>>>;
type Application = fn(&mut Connection);

/// One node, which clients reach through a relay. That keeps back the first writes, and breaks their sender's connection.
/// With an `application`, they go through instead, and it acts on them before their sender learns anything.
fn behind_a_relay(application: Option<Application>) -> (Cluster, Held) {
    let (directory, any_key) = (TempDir::new().unwrap(), Port::reserve(0).unwrap());
    let mut fleet =
        Fleet::start(Config { compute_nodes: 0, ..Config::new(TENURE, directory.path()) }).unwrap();
    let (relay, held) = (TcpListener::bind("127.0.0.1:0").unwrap(), Held::default());
    let (advertised, any_key_address) =
        (relay.local_addr().unwrap().to_string(), any_key.address.to_string());
    let node =
        fleet.add_compute_with(&["--advertise", &advertised, "--any-key-listen", &any_key_address]).unwrap();
    let (node, holder) = (fleet.address(node).unwrap(), held.clone());
    let gateway = any_key.address;
    thread::spawn(move || {
        for near in relay.incoming().flatten() {
            let holder = holder.clone();
            thread::spawn(move || carry(near, node, &holder, application.map(|act| (gateway, act))));
        }
    });
    let is_ready = || {
        Ok::<_, anyhow::Error>(Client::connect(node)?.fields(&["CLUSTER", "INFO"])?["cluster_state"] == "ok")
    };
    while !is_ready().unwrap_or(false) {
        assert!(fleet.crashed().is_empty());
        thread::sleep(Duration::from_millis(20));
    }
    (Cluster { fleet, any_key, directory }, held)
}

fn carry(
    mut near: TcpStream,
    node: SocketAddr,
    held: &Held,
    application: Option<(SocketAddr, Application)>,
) -> io::Result<()> {
    let (mut far, mut chunk) = (TcpStream::connect(node)?, vec![0; 1 << 16]);
    let (mut replies, mut back) = (far.try_clone()?, near.try_clone()?);
    thread::spawn(move || io::copy(&mut replies, &mut back));
    while let length @ 1.. = near.read(&mut chunk)? {
        let (sent, mut held) = (&chunk[..length], held.lock().unwrap());
        if held.is_none() && sent.windows(5).any(|word| word == b"saved") {
            near.shutdown(Shutdown::Both)?;
            if let Some((gateway, act)) = application {
                far.write_all(sent)?;
                let mut connection = Connection::open(gateway);
                while connection.say(&format!("EXISTS {}", KEYS.join(" "))) != Value::Integer(3) {}
                act(&mut connection);
            }
            *held = Some((far, sent.to_vec()));
            return Ok(());
        }
        drop(held);
        far.write_all(sent)?;
    }
    far.shutdown(Shutdown::Both)
}

/// The application changes one key and deletes another, and only then do the tool's first writes arrive.
fn assert_late_writes_change_nothing(cluster: &Cluster, held: &Held) {
    let mut application = cluster.connect();
    assert_eq!(application.say(&format!("EXISTS {}", KEYS.join(" "))), Value::Integer(3));
    application.say(&format!("SET {} newer", KEYS[0]));
    application.say(&format!("DEL {}", KEYS[1]));
    let (mut far, late) = held.lock().unwrap().take().expect("the relay has kept writes back");
    // A connection's requests on a slot keep their order, so this shows that those before it have run.
    far.write_all(&[&late[..], b"SET {trip}last 1\r\n"].concat()).unwrap();
    while application.say("EXISTS {trip}last") != Value::Integer(1) {}
    let expected = [Value::Bulk("newer".into()), Value::Null, Value::Bulk("saved".into())];
    assert_eq!(KEYS.map(|key| application.say(&format!("GET {key}"))), expected);
}

fn save_keys(source: &mut Connection) {
    KEYS.iter().for_each(|key| drop(source.say(&format!("SET {key} saved"))));
}

#[test]
fn a_write_that_restore_gave_up_lands_on_no_later_one() {
    let source = Cluster::start(8);
    save_keys(&mut source.connect());
    assert_ends(&source.run(&["backup", "file"]), 0, "Saved 3 keys");
    let file = source.directory.path().join("file");
    for mode in ["--overwrite", "--only-missing"] {
        let (cluster, held) = behind_a_relay(None);
        assert_ends(&cluster.run(&["restore", file.to_str().unwrap(), mode]), 0, " 3 keys");
        assert_late_writes_change_nothing(&cluster, &held);
    }
}

#[cfg(feature = "valkey")]
#[test]
fn a_write_that_import_gave_up_lands_on_no_later_one() {
    let (source, (cluster, held)) = (tenure_conformance::Valkey::start(&[]), behind_a_relay(None));
    save_keys(&mut source.connect());
    assert_ends(&cluster.run(&["import", "--from", &source.address().to_string()]), 0, "Imported 3 keys");
    assert_late_writes_change_nothing(&cluster, &held);
}

#[test]
fn a_load_does_not_outlive_a_delete_or_a_flush_that_found_nothing() {
    let cluster = Cluster::start(1);
    let mut connection = cluster.connect();
    for (between, is_void) in [("DEL trip", true), ("FLUSHALL", true), ("GET trip", false)] {
        let version = connection.say("TENURE.VERSION trip").as_text().unwrap().to_owned();
        connection.say(between);
        let reply = connection.say(&format!("TENURE.LOAD trip 0 0 late {version}"));
        assert_eq!(matches!(reply, Value::Error(text) if text.starts_with(b"CHANGED")), is_void, "{between}");
    }
}

#[test]
fn a_tools_versions_break_no_watch() {
    let cluster = Cluster::start(1);
    let (mut application, mut tool) = (cluster.connect(), Client::connect(cluster.any_key.address).unwrap());
    application.say("WATCH trip");
    for round in 0..9 {
        tool.call(&["MULTI"]).unwrap();
        (0..5000)
            .for_each(|key| drop(tool.call(&["TENURE.VERSION", &format!("{{a}}{round}:{key}")]).unwrap()));
        tool.call(&["EXEC"]).unwrap();
    }
    tool.call(&["TENURE.VERSION", "last"]).unwrap();
    application.say("MULTI");
    assert_eq!(application.say("EXEC"), Value::Array(Vec::new()));
}

fn assert_lost_replies_undo_nothing(flags: &[&str]) {
    let source = Cluster::start(8);
    save_keys(&mut source.connect());
    assert_ends(&source.run(&["backup", "file"]), 0, "Saved 3 keys");
    let (cluster, _) = behind_a_relay(Some(|application| drop(application.say("SET {trip}a newer"))));
    let file = source.directory.path().join("file");
    assert_ends(&cluster.run(&[&["restore", file.to_str().unwrap()], flags].concat()), 0, " 3 keys");
    assert_eq!(cluster.connect().say("GET {trip}a"), Value::Bulk("newer".into()), "it was undone");
}

#[test]
fn a_restore_that_lost_its_replies_does_not_undo_what_came_after() {
    assert_lost_replies_undo_nothing(&[]);
    assert_lost_replies_undo_nothing(&["--only-missing"]);
}

/// See `journal/bugs/B01-late-writes-of-tools.md`.
#[test]
#[should_panic(expected = "it was undone")]
fn a_restore_that_overwrites_and_lost_its_replies_does_not_undo_what_came_after() {
    assert_lost_replies_undo_nothing(&["--overwrite"]);
}
