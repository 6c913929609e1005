//! What an outage looks like to each library, whom it spares, and how a gateway comes out of it.

use std::io::Write;
use std::time::Duration;

use tempfile::NamedTempFile;
use tenure_fleet::NodeId;
use tenure_resp::{SLOT_COUNT, Value, key_slot};

use super::start_gateway;
use crate::order::Takeover;
use crate::support::{Cluster, Wire, encode, error_code, eventually, ok};

/// S113.
#[test]
fn no_library_gets_a_refusal_for_which_it_would_repeat_a_write() {
    let Takeover { mut cluster, kept, orphan, .. } = Takeover::prepare(Duration::ZERO);
    let gateway = start_gateway(&mut cluster, &[]);
    cluster
        .fleet
        .freeze(NodeId::Memory(usize::from(key_slot(orphan.as_bytes()) / (SLOT_COUNT / 2))))
        .unwrap();
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    let (refused, read, write) = (format!("GET {orphan}"), format!("GET {kept}"), format!("INCR {kept}"));
    let (publish, blocked) = (format!("PUBLISH {kept} m"), format!("BLPOP {orphan}jobs 1"));
    let script = format!("EVAL return(redis.call('publish',KEYS[1],'m')) 1 {kept}");
    let deletion = format!("DEL {kept}gone {}", another_slot_beside(&kept));
    assert_eq!(error_code(&Wire::connect(gateway.address()).call(&refused)), Some("TRYAGAIN"));

    let [rust, go, renamed] =
        ["redis-rs", "go-redis", "rides"].map(|it| format!("CLIENT SETINFO LIB-NAME {it}"));
    let cases: [(&str, &[&str], &str); 12] = [
        (&rust, &[&write, &refused], "ERR"),
        (&rust, &[&read, &refused, &write], "ERR"),
        (&rust, &[&write, &blocked], "ERR"),
        (&rust, &[&publish, &refused], "ERR"),
        (&rust, &[&deletion, &refused], "ERR"),
        (&rust, &[&read, &refused], "TRYAGAIN"),
        (&rust, &[&blocked], "TRYAGAIN"),
        (&renamed, &[&write, &refused], "ERR"),
        (&go, &[&refused, &script], "ERR"),
        (&go, &[&refused, "MULTI", &publish, "EXEC"], "ERR"),
        ("hello 2", &[&refused, &write], "ERR"),
        ("HELLO 2", &[&write, &refused, &write], "TRYAGAIN"),
    ];
    let wires = cases.map(|(greeting, pipeline, _)| {
        let mut wire = Wire::connect(gateway.address());
        // An earlier pipeline's write does not count.
        wire.pipeline(&[greeting, &write]).unwrap();
        wire.stream.write_all(&encode(pipeline)).unwrap();
        wire
    });
    for (mut wire, (greeting, pipeline, code)) in wires.into_iter().zip(cases) {
        let replies = Vec::from_iter(pipeline.iter().map(|_| wire.receive().unwrap()));
        let place = pipeline.iter().position(|command| command.contains(&orphan)).unwrap();
        assert_eq!(error_code(&replies[place]), Some(code), "{greeting}: {pipeline:?}: {replies:?}");
    }
}

/// A key in the same half of the slots.
pub fn another_slot_beside(key: &str) -> String {
    let slot = key_slot(key.as_bytes());
    let is_beside = |other: u16| other != slot && other / (SLOT_COUNT / 2) == slot / (SLOT_COUNT / 2);
    (0..).map(|number| format!("key{number}")).find(|it| is_beside(key_slot(it.as_bytes()))).unwrap()
}

/// S114.
#[test]
fn software_that_cannot_be_changed_sees_an_outage_as_a_restart() {
    let (mut cluster, file) = (Cluster::start(1, 1), NamedTempFile::new().unwrap());
    let users = "user default on nopass ~* &* +@all\nuser celery on >secret unguarded-watch ~* &* +@all";
    std::fs::write(&file, users).unwrap();
    let gateway = start_gateway(&mut cluster, &["--acl-file", file.path().to_str().unwrap()]);
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    assert_eq!(error_code(&Wire::connect(gateway.address()).call("GET jobs")), Some("TRYAGAIN"));
    let cases: [(&str, &[&str], &str); 4] = [
        ("celery", &["BRPOP jobs 1"], "LOADING"),
        ("celery", &["MULTI", "LPUSH jobs 1", "EXEC"], "LOADING"),
        ("celery", &["LPUSH jobs 1", "LLEN jobs"], "TRYAGAIN"),
        ("default", &["BRPOP jobs 1"], "TRYAGAIN"),
    ];
    let address = gateway.address();
    std::thread::scope(|scope| {
        for (user, pipeline, code) in cases {
            scope.spawn(move || {
                let mut wire = Wire::connect(address);
                wire.pipeline(&[&format!("AUTH {user} secret"), "CLIENT SETINFO LIB-NAME redis-py"]).unwrap();
                let reply = wire.pipeline(pipeline).unwrap().pop().unwrap();
                assert_eq!(error_code(&reply), Some(code), "{user}: {pipeline:?}");
            });
        }
    });
}

/// S115.
#[test]
fn work_without_keys_does_not_need_the_first_slot() {
    let Takeover { mut cluster, kept, orphan, .. } = Takeover::prepare(Duration::ZERO);
    let gateway = start_gateway(&mut cluster, &[]);
    let (owner, channel) = if key_slot(orphan.as_bytes()) < SLOT_COUNT / 2 { (0, kept) } else { (1, orphan) };
    cluster.fleet.freeze(NodeId::Memory(0)).unwrap();
    cluster.fleet.kill(NodeId::Compute(owner)).unwrap();
    let mut wire = Wire::connect(gateway.address());
    assert_eq!(error_code(&Wire::connect(gateway.address()).call("DBSIZE")), Some("TRYAGAIN"));
    let replies =
        wire.pipeline(&["MULTI", &format!("PUBLISH {channel} m"), "EXEC", "EVAL return(7) 0"]).unwrap();
    assert_eq!(replies[2..], [Value::Array(vec![Value::Integer(0)]), Value::Integer(7)]);
}

/// S74.
#[test]
fn a_gateway_finds_a_node_that_was_dead_at_its_last_news() {
    let mut cluster = Cluster::start(1, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    let mut wire = Wire::connect(gateway.address());
    assert_eq!(wire.call("SET key 1"), ok());
    let mut await_service = |when| eventually(when, || wire.call("DBSIZE") == Value::Integer(1));
    let joiner = cluster.fleet.add_compute().unwrap();
    cluster.wait_until_all_have_slots();
    await_service("it knows the joiner");
    cluster.fleet.kill(joiner).unwrap();
    await_service("it knows the joiner's heir");
    // The plan says so a little later. The pause only makes the case likely.
    std::thread::sleep(Duration::from_secs(2));
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    cluster.fleet.restart(joiner).unwrap();
    await_service("it has found the joiner again");
}
