//! A tool's writes that were given up, and that the network delivers after the tool has ended.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use rustix::process::Signal;
use tempfile::TempDir;
use tenure_conformance::{Connection, Server};
use tenure_fleet::{Client, Config, Fleet, NodeId, Port};
use tenure_resp::Value;

use crate::archive::until;
#[cfg(feature = "valkey")]
use crate::follow::Follower;
use crate::standby::signal;
use crate::{Cluster, TENURE, assert_ends};

const KEYS: [&str; 3] = ["{trip}a", "{trip}b", "{trip}c"];

/// The node's side of a connection that the tool has lost, and what the tool last sent on it.
type Held = Arc<Mutex<Option<(TcpStream, Vec<u8>)>>>;
/// The same, for a test that acts while the tool learns nothing. That lasts until it drops the last of these.
type Lost = (TcpStream, Vec<u8>, Sender<()>);

/// One node, which clients reach through a relay. That keeps back the first writes, and breaks their sender's connection.
fn behind_a_relay(lost: Option<Sender<Lost>>) -> (Cluster, Held) {
    let held = Held::default();
    let holder = held.clone();
    (behind(move |relay, node| carry_all(&relay, node, &holder, lost)), held)
}

fn behind(run_relay: impl FnOnce(TcpListener, SocketAddr) + Send + 'static) -> Cluster {
    let (directory, any_key) = (TempDir::new().unwrap(), Port::reserve(0).unwrap());
    let mut fleet =
        Fleet::start(Config { compute_nodes: 0, ..Config::new(TENURE, directory.path()) }).unwrap();
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let (advertised, any_key_address) =
        (relay.local_addr().unwrap().to_string(), any_key.address.to_string());
    let node =
        fleet.add_compute_with(&["--advertise", &advertised, "--any-key-listen", &any_key_address]).unwrap();
    let node = fleet.address(node).unwrap();
    thread::spawn(move || run_relay(relay, node));
    await_ready(&mut fleet, node);
    Cluster { fleet, any_key, gateway: None, directory }
}

fn await_ready(fleet: &mut Fleet, node: SocketAddr) {
    let is_ready = || {
        Ok::<_, anyhow::Error>(Client::connect(node)?.fields(&["CLUSTER", "INFO"])?["cluster_state"] == "ok")
    };
    while !is_ready().unwrap_or(false) {
        assert!(fleet.crashed().is_empty());
        thread::sleep(Duration::from_millis(20));
    }
}

fn carry_all(relay: &TcpListener, node: SocketAddr, held: &Held, lost: Option<Sender<Lost>>) {
    for near in relay.incoming().flatten() {
        let (held, lost) = (held.clone(), lost.clone());
        thread::spawn(move || carry(near, node, &held, lost));
    }
}

fn carry(mut near: TcpStream, node: SocketAddr, held: &Held, lost: Option<Sender<Lost>>) -> io::Result<()> {
    let (mut far, mut chunk) = (TcpStream::connect(node)?, vec![0; 1 << 16]);
    let (mut replies, mut back) = (far.try_clone()?, near.try_clone()?);
    thread::spawn(move || io::copy(&mut replies, &mut back));
    while let length @ 1.. = near.read(&mut chunk)? {
        let (sent, mut held) = (&chunk[..length], held.lock().unwrap());
        if held.is_none() && sent.windows(5).any(|word| word == b"saved") {
            near.shutdown(Shutdown::Both)?;
            if let Some(lost) = lost {
                let (acting, has_acted) = channel();
                lost.send((far.try_clone()?, sent.to_vec(), acting)).unwrap();
                _ = has_acted.recv();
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
fn assert_late_writes_change_nothing(mut application: Connection, held: &Held) {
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
        assert_late_writes_change_nothing(cluster.connect(), &held);
    }
}

#[cfg(feature = "valkey")]
#[test]
fn a_write_that_import_gave_up_lands_on_no_later_one() {
    let (source, (cluster, held)) = (tenure_conformance::Valkey::start(&[]), behind_a_relay(None));
    save_keys(&mut source.connect());
    assert_ends(&cluster.run(&["import", "--from", &source.address().to_string()]), 0, "Imported 3 keys");
    assert_late_writes_change_nothing(cluster.connect(), &held);
}

#[cfg(feature = "valkey")]
#[test]
fn a_write_that_export_had_begun_lands_on_no_later_one() {
    let (source, standby) = (Cluster::start(1), tenure_conformance::Valkey::start(&[]));
    save_keys(&mut source.connect());
    save_keys(&mut standby.connect());
    let (relay, held) = (TcpListener::bind("127.0.0.1:0").unwrap(), Held::default());
    let (to, server, holder) = (relay.local_addr().unwrap().to_string(), standby.address(), held.clone());
    thread::spawn(move || carry_all(&relay, server, &holder, None));
    assert_ends(&source.run(&["export", "--to", &to, "--overwrite"]), 1, "incomplete");
    assert_late_writes_change_nothing(standby.connect(), &held);
}

/// Makes the node answer as a release that does not know `TENURE.BEFORE`.
#[cfg(feature = "valkey")]
fn carry_without_deadlines(mut near: TcpStream, node: SocketAddr) -> io::Result<()> {
    let (mut far, mut chunk) = (TcpStream::connect(node)?, vec![0; 1 << 16]);
    let (mut replies, mut back) = (far.try_clone()?, near.try_clone()?);
    thread::spawn(move || io::copy(&mut replies, &mut back));
    while let length @ 1.. = near.read(&mut chunk)? {
        if let Some(at) = chunk[..length].windows(13).position(|word| word == b"TENURE.BEFORE") {
            chunk[at] = b'?';
        }
        far.write_all(&chunk[..length])?;
    }
    far.shutdown(Shutdown::Both)
}

/// S86.
#[cfg(feature = "valkey")]
#[test]
fn an_export_changes_no_library_or_setting_of_a_cluster_that_could_not_refuse_a_late_change() {
    let library = "#!lua name=words\nredis.register_function('word', function() return 1 end)";
    let changes = [
        (&["FUNCTION", "LOAD", library][..], "FUNCTION LIST"),
        (&["CONFIG", "SET", "notify-keyspace-events", "KEA"], "CONFIG GET notify-keyspace-events"),
    ];
    for (change, look) in changes {
        let source = Cluster::start(1);
        let standby = behind(|relay, node| {
            for near in relay.incoming().flatten() {
                thread::spawn(move || carry_without_deadlines(near, node));
            }
        });
        Client::connect(source.any_key.address).unwrap().call(change).unwrap();
        let (before, to) = (standby.connect().say(look), standby.fleet.address(NodeId::Compute(0)).unwrap());
        Follower::spawn(&mut source.command(&["export", "--follow", "--to", &to.to_string()]))
            .ends(1, "upgrade it");
        assert_eq!(standby.connect().say(look), before);
    }
}

/// Once it is set, the next request with that word waits until the test drops what it is sent.
type Trap = Arc<Mutex<Option<(&'static [u8], Sender<Sender<()>>)>>>;

fn carry_slowly(mut near: TcpStream, node: SocketAddr, trap: &Trap) -> io::Result<()> {
    let (mut far, mut chunk) = (TcpStream::connect(node)?, vec![0; 1 << 16]);
    let (mut replies, mut back) = (far.try_clone()?, near.try_clone()?);
    thread::spawn(move || io::copy(&mut replies, &mut back));
    while let length @ 1.. = near.read(&mut chunk)? {
        let sent = &chunk[..length];
        let sprung = trap.lock().unwrap().take_if(|(word, _)| sent.windows(word.len()).any(|it| it == *word));
        if let Some((_, test)) = sprung {
            let (acting, has_acted) = channel();
            test.send(acting).unwrap();
            _ = has_acted.recv();
        }
        far.write_all(sent)?;
    }
    far.shutdown(Shutdown::Both)
}

/// A standby's writer is paused as it sends `word`, for a round that saves a key. `promote` runs, and then an application.
fn promote_during_a_round(word: &'static [u8], delay: &str, promote: impl FnOnce(&Cluster, &Cluster)) {
    let (source, trap, (sender, sprung)) = (Cluster::behind_a_gateway(1), Trap::default(), channel());
    let own_trap = trap.clone();
    let standby = behind(move |relay, node| {
        for near in relay.incoming().flatten() {
            let trap = own_trap.clone();
            thread::spawn(move || carry_slowly(near, node, &trap));
        }
    });
    let _archiver = source.archiver(&[]);
    source.await_cover(0);
    let mut writer = standby.follow(&source, &["--delay", delay]);
    standby.await_standby(0);
    *trap.lock().unwrap() = Some((word, sender));
    source.connect().insist("SET trip saved");
    let acting = sprung.recv_timeout(Duration::from_secs(90)).unwrap();
    signal(&writer, Signal::STOP);
    promote(&source, &standby);
    standby.connect().insist("SET trip newer");
    drop(acting);
    signal(&writer, Signal::CONT);
    assert_eq!(writer.0.wait().unwrap().code(), Some(1));
    assert_eq!(standby.connect().insist("GET trip").as_text(), Some("newer"));
}

/// H20.
#[test]
fn a_standbys_writer_changes_nothing_after_a_promotion_whether_or_not_it_had_its_version() {
    for word in [b"fence", b"saved"] {
        promote_during_a_round(word, "0s", |_, standby| {
            assert_ends(&standby.run(&["standby", "--promote"]), 0, "Promoted")
        });
    }
}

/// H18.
#[test]
fn a_round_that_was_begun_is_finished_by_the_next_writer_whatever_its_delay() {
    promote_during_a_round(b"saved", "0s", |source, standby| {
        let _delayed = standby.follow(source, &["--delay", "1h"]);
        until("the round", || standby.connect().insist("GET trip").as_text().map(drop));
        assert_ends(&standby.run(&["standby", "--promote"]), 0, "Promoted");
        assert_eq!(standby.connect().insist("GET trip").as_text(), Some("saved"));
    });
}

/// H18.
#[test]
fn a_delayed_standby_is_promoted_as_it_is_once_its_round_is_finished() {
    promote_during_a_round(b"saved", "1s", |source, standby| {
        assert_ends(&standby.try_to_follow(source, &["--promote"]), 0, "as it is");
        assert_eq!(standby.connect().insist("GET trip").as_text(), Some("saved"));
    });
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

/// A restore whose first writes get no reply, and which learns nothing more until [`Self::finish`].
struct Unanswered {
    cluster: Cluster,
    restore: Child,
    lost: Lost,
    _source: Cluster,
}

impl Unanswered {
    /// The cluster has run `before`.
    fn start(flags: &[&str], before: &[&str]) -> Unanswered {
        let source = Cluster::start(8);
        save_keys(&mut source.connect());
        assert_ends(&source.run(&["backup", "file"]), 0, "Saved 3 keys");
        let ((sender, lost), file) = (channel(), source.directory.path().join("file"));
        let (cluster, _) = behind_a_relay(Some(sender));
        before.iter().for_each(|command| drop(cluster.connect().say(command)));
        let mut restore = cluster.command(&[&["restore", file.to_str().unwrap()], flags].concat());
        let restore = restore.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let lost = lost.recv_timeout(Duration::from_secs(30)).unwrap();
        Unanswered { cluster, restore, lost, _source: source }
    }

    /// The writes apply, and then the application runs `commands`.
    fn apply(mut self, commands: &[&str]) -> Unanswered {
        self.lost.0.write_all(&self.lost.1).unwrap();
        while values(&self.cluster) != ["saved"; 3] {}
        commands.iter().for_each(|command| drop(self.cluster.connect().say(command)));
        self
    }

    fn crash_owner(mut self) -> Unanswered {
        let (fleet, node) = (&mut self.cluster.fleet, NodeId::Compute(0));
        fleet.restart(node).unwrap();
        await_ready(fleet, fleet.address(node).unwrap());
        self
    }

    /// The restore then succeeds, and the keys have `expected`.
    #[track_caller]
    fn finish(self, expected: [&str; 3]) {
        drop(self.lost);
        let output = self.restore.wait_with_output().unwrap();
        assert_eq!(values(&self.cluster), expected, "it was undone, or not restored");
        assert_ends(&output, 0, " 3 keys");
    }
}

/// Empty for a key that is absent.
fn values(cluster: &Cluster) -> [String; 3] {
    let reply = cluster.connect().say(&format!("MGET {}", KEYS.join(" ")));
    let values = reply.as_array().unwrap_or_else(|| panic!("{reply:?}"));
    [0, 1, 2].map(|key| values[key].as_text().unwrap_or_default().to_owned())
}

const OLD_VALUES: [&str; 1] = ["MSET {trip}a old {trip}b old {trip}c old"];

#[test]
fn a_restore_that_lost_its_replies_does_not_undo_what_came_after() {
    for flags in [&[][..], &["--only-missing"]] {
        Unanswered::start(flags, &[]).apply(&["SET {trip}a newer"]).finish(["newer", "saved", "saved"]);
    }
}

#[test]
fn a_restore_that_lost_its_replies_does_not_bring_back_a_deleted_key() {
    for flags in [&[][..], &["--only-missing"], &["--overwrite"]] {
        Unanswered::start(flags, &[]).apply(&["DEL {trip}b"]).finish(["saved", "", "saved"]);
    }
}

#[test]
fn a_restore_that_overwrites_and_lost_its_replies_does_not_undo_what_came_after() {
    let restore = Unanswered::start(&["--overwrite"], &OLD_VALUES);
    restore.apply(&["SET {trip}a newer", "SET {trip}b old"]).finish(["newer", "old", "saved"]);
}

#[test]
fn nor_does_it_if_the_owner_has_crashed_since() {
    let restore = Unanswered::start(&["--overwrite"], &OLD_VALUES);
    let restore = restore.apply(&["SET {trip}a newer", "DEL {trip}b"]).crash_owner();
    restore.finish(["newer", "", "saved"]);
}

#[test]
fn writes_that_a_crashed_owner_never_ran_are_repeated() {
    let restore = Unanswered::start(&["--overwrite"], &["SET {trip}a old", "SET {trip}b old PX 1500"]);
    let restore = restore.crash_owner();
    while values(&restore.cluster) != ["old", "", ""] {}
    restore.finish(["saved"; 3]);
}

#[test]
fn old_values_that_expire_while_writes_are_lost_leave_no_key_out() {
    let restore = Unanswered::start(&["--overwrite"], &["SET {trip}a old", "SET {trip}b old PX 1500"]);
    while values(&restore.cluster) != ["old", "", ""] {}
    restore.finish(["saved"; 3]);
}

#[test]
fn nor_does_a_scan_that_ends_their_versions_before_they_arrive() {
    let mut restore = Unanswered::start(&["--only-missing"], &[]);
    let mut application = restore.cluster.connect();
    application.say("SCAN 0 COUNT 100000");
    restore.lost.0.write_all(&[&restore.lost.1[..], b"SET {trip}last 1\r\n"].concat()).unwrap();
    while application.say("EXISTS {trip}last") != Value::Integer(1) {}
    assert_eq!(values(&restore.cluster), [""; 3]);
    restore.finish(["saved"; 3]);
}

#[test]
fn a_restore_does_not_undo_a_return_to_the_old_state_around_a_crash() {
    let restore = Unanswered::start(&["--overwrite"], &[]).apply(&["DEL {trip}b"]).crash_owner();
    restore.finish(["saved", "", "saved"]);
}
