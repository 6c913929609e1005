//! Keyspace events that depend on a store or a front. `tenure-conformance` compares each command's own with Valkey's.

use tenure_fleet::Gateway;
use tenure_resp::Value;

use super::{with_gateway, words};
use crate::support::{Cluster, Wire, ok};

/// A writer, and a subscriber of the events of `key`.
struct Watched {
    writer: Wire,
    subscriber: Wire,
    _servers: (Cluster, Gateway),
}

impl Watched {
    fn start(setting: &str) -> Watched {
        let servers = with_gateway(1);
        let [mut writer, mut subscriber] = [servers.1.address(); 2].map(Wire::connect);
        assert_eq!(writer.call(&format!("CONFIG SET notify-keyspace-events {setting}")), ok());
        subscriber.call("SUBSCRIBE __keyspace@0__:key");
        Watched { writer, subscriber, _servers: servers }
    }

    #[track_caller]
    fn expect(&mut self, events: &str) {
        for event in events.split_whitespace() {
            let expected = words(&format!("message __keyspace@0__:key {event}"));
            assert_eq!(self.subscriber.receive().unwrap(), expected, "among {events}");
        }
    }

    /// In a transaction, so that no deadline passes between them.
    #[track_caller]
    fn run(&mut self, commands: &[&str], events: &str) {
        self.writer.pipeline(&[&["MULTI"], commands, &["EXEC"]].concat()).unwrap();
        self.expect(events);
    }
}

#[test]
fn expired_follows_the_events_of_every_earlier_write() {
    let mut watched = Watched::start("K$x");
    for _ in 0..60 {
        watched.writer.call("SET key 0 PX 20");
        let mut sets = 1;
        loop {
            let replies = watched.writer.pipeline(&["SET key 1 XX KEEPTTL"; 500]).unwrap();
            sets += replies.iter().filter(|&reply| *reply == ok()).count();
            if replies.contains(&Value::Null) {
                break;
            }
        }
        (0..sets).for_each(|_| watched.expect("set"));
        watched.expect("expired");
    }
}

#[test]
fn fields_that_nobody_reads_have_their_own_event() {
    let mut watched = Watched::start("KA");
    watched.run(&["HSET key a 1 b 2", "HPEXPIRE key 50 FIELDS 1 a"], "hset hexpire hexpired");
    watched.run(&["HPEXPIRE key 50 FIELDS 1 b"], "hexpire hexpired del");
    let fading = ["HSETEX key PX 50 FIELDS 1 a 1", "EXPIRE key 1000"];
    watched.run(&fading, "hset hexpire expire hexpired del");
    watched.run(&["HSET key b 2", fading[0], "PEXPIRE key 60"], "hset hset hexpire expire hexpired expired");

    watched.run(&["HSET key b 2", fading[0], "SET {key}later 1 PX 60"], "hset hset hexpire");
    while watched.writer.call("EXISTS {key}later") == Value::Integer(1) {}
    watched.run(&["HDEL key absent", "HINCRBY key b 1"], "hexpired hincrby");
}

#[test]
fn a_flush_has_no_events_and_only_an_absent_key_is_new() {
    let mut watched = Watched::start("Kgn");
    for command in
        ["SET key 1", "SET key 2", "FLUSHALL", "MSET key 1 key 2", "FLUSHDB", "SET key 3 EX 1000", "DEL key"]
    {
        watched.writer.call(command);
    }
    watched.expect("new new new expire del");
}
