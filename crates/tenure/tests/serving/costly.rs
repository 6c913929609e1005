//! Requests that name many keys, hold many bytes or take long.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tenure_commands::Call;
use tenure_conformance::{Model, Script, Server};
use tenure_fleet::NodeId;
use tenure_resp::{Protocol, Request, Value, key_slot, write_request};

use crate::support::*;

const MIB: usize = 1 << 20;
const LARGEST: usize = 4 * MIB;

fn roomy_cluster() -> Cluster {
    Cluster::start_with(|config| (config.compute_nodes, config.memory_bytes) = (1, 192 << 20))
}

/// The reply to `EXEC`.
fn transact(wire: &mut Wire, commands: impl IntoIterator<Item = String>) -> Value {
    let commands = Vec::from_iter(["MULTI".into()].into_iter().chain(commands).chain(["EXEC".into()]));
    wire.pipeline(&commands).unwrap().pop().unwrap()
}

fn naming(command: &str, count: usize, argument: impl Fn(usize) -> String) -> String {
    (0..count).fold(command.to_owned(), |command, number| command + " " + &argument(number))
}

fn is_over_budget(reply: &Value) -> bool {
    matches!(reply, Value::Error(text) if text.starts_with(b"ERR the request") && text.ends_with(b"nothing was changed"))
}

fn peak_bytes(cluster: &Cluster, node: usize) -> usize {
    let pid = cluster.fleet.pid(NodeId::Compute(node)).unwrap();
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    peak.unwrap().trim().parse::<usize>().unwrap() << 10
}

#[test]
fn long_values_are_loaded_only_if_needed_and_within_the_budget() {
    let cluster = roomy_cluster();
    let (mut wire, count) = (cluster.connect(0), 40);
    for key in 0..count {
        assert_eq!(
            wire.call(&format!("SETRANGE {{t}}{key} {} x", LARGEST - 1)),
            Value::Integer(LARGEST as i64)
        );
    }
    let naming_all = |command| naming(command, count, |key| format!("{{t}}{key}"));
    let read_before = wire.counter("pool_bytes_in");
    let measures = (0..count).flat_map(|key| [format!("STRLEN {{t}}{key}"), "SET {t}new 1".into()]);
    assert!(is_over_budget(&transact(&mut wire, measures)));
    assert!(is_over_budget(&wire.call(&naming_all("MGET"))));
    assert_eq!(wire.call(&naming_all("EXISTS {t}new")), Value::Integer(count as i64));
    assert_eq!(wire.call(&naming_all("WATCH")), ok());
    let deleted = transact(&mut wire, ["SET {t}0 short NX".into(), naming_all("DEL")]);
    assert_eq!(deleted, Value::Array(vec![Value::Null, Value::Integer(count as i64)]));
    assert!(wire.counter("pool_bytes_in") - read_before < 32 * MIB as u64);
}

#[test]
fn large_requests_within_the_budget_are_answered() {
    let cluster = roomy_cluster();
    let (mut wire, value) = (cluster.connect(0), "x".repeat(LARGEST));
    assert_eq!(wire.call(&format!("SET {{t}} {value}")), ok());
    let copies = |count| (0..count).map(|key| format!("COPY {{t}} {{t}}{key}"));
    assert!(is_over_budget(&transact(&mut wire, copies(400))));
    assert_eq!(transact(&mut wire, copies(16)), Value::Array(vec![Value::Integer(1); 16]));
    assert!(
        wire.call(&naming("MGET", 16, |key| format!("{{t}}{key}"))) == Value::Array(vec![bulk(value); 16])
    );

    assert_eq!(wire.call(&naming("MSET", 32_000, |key| format!("{{u}}{key} {key}"))), ok());
    let expected = (0..64_000).map(|key| if key < 32_000 { bulk(key.to_string()) } else { Value::Null });
    assert!(
        wire.call(&naming("MGET", 64_000, |key| format!("{{u}}{key}"))) == Value::Array(expected.collect())
    );
    assert_eq!(wire.call(&naming("WATCH", 60_000, |key| format!("{{u}}{key}"))), ok());
    assert_eq!(transact(&mut wire, ["GET {u}7".into()]), Value::Array(vec![bulk("7")]));
}

/// Each would be refused as too slow if every command passed over the whole value.
#[test]
fn many_changes_to_one_value_take_time_in_proportion() {
    let cluster = Cluster::start(1, 1);
    let (mut wire, count, piece) = (cluster.connect(0), 30_000, "x".repeat(100));
    let mut check = |commands: &dyn Fn(usize) -> Vec<String>, last: usize| {
        let replies = transact(&mut wire, (0..count).flat_map(commands));
        assert_eq!(replies.as_array().and_then(<[_]>::last), Some(&Value::Integer(last as i64)));
    };
    check(&|_| vec![format!("APPEND text {piece}")], 100 * count);
    check(&|step| vec![format!("SETRANGE text {step} y"), "STRLEN text".into()], 100 * count);
    check(&|step| vec![format!("HSET hash {step} {piece}"), format!("EXPIRE hash {}", 1000 + step)], 1);
    check(&|step| vec![format!("HDEL hash {step}"), "HLEN hash".into()], 0);
}

#[test]
fn a_transaction_that_takes_too_long_changes_nothing() {
    let cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    assert_eq!(wire.call(&format!("HSET {{t}}hash {} 1", "a".repeat(LARGEST / 4 - 100))), Value::Integer(1));
    let searches = (0..30_000).flat_map(|_| ["INCR {t}count", "HSCAN {t}hash 0 MATCH *b"].map(String::from));
    assert!(is_over_budget(&transact(&mut wire, searches)));
    assert_eq!(wire.call("GET {t}count"), Value::Null);
}

#[test]
fn each_field_of_a_hash_keeps_to_the_limit_on_values() {
    let cluster = Cluster::start(1, 1);
    let [fitting, too_long] = [LARGEST - 20, LARGEST].map(|length| "x".repeat(length));
    let changes = [
        format!("HSET hash a {fitting} b {fitting}"),
        format!("HSET hash c 1 d {too_long}"),
        "HKEYS hash".into(),
    ];
    let replies = transact(&mut cluster.connect(0), changes);
    let [added, refused, fields] = replies.as_array().unwrap() else { panic!("{replies:?}") };
    assert_eq!((added, error_code(refused)), (&Value::Integer(2), Some("ERR")));
    assert_eq!(fields, &Value::Array(vec![bulk("a"), bulk("b")]));
}

/// Its index is merged in several steps, from the owner's own log and then from one that it has inherited.
#[test]
fn a_hash_tag_with_many_keys_loses_none_to_checkpoints() {
    const EACH: usize = 2000;
    let mut cluster = Cluster::start(1, 1);
    let key = |batch: usize, number| format!("{{t}}{}", batch * EACH + number);
    let set = |batch, value| naming("MSET", EACH, |number| format!("{} {value}", key(batch, number)));
    let name = |command, batch| naming(command, EACH, |number| key(batch, number));
    let mut wire = cluster.connect(0);
    (0..60).for_each(|batch| assert_eq!(wire.call(&set(batch, "old")), ok()));
    for batch in 0..10 {
        assert_eq!(wire.call(&set(batch, "new")), ok());
        assert_eq!(wire.call(&name("DEL", 10 + batch)), Value::Integer(EACH as i64));
        if batch == 4 {
            cluster.fleet.kill(NodeId::Compute(0)).unwrap();
            cluster.fleet.restart(NodeId::Compute(0)).unwrap();
            cluster.wait_until_all_have_slots();
            wire = cluster.connect(0);
        }
    }
    assert_eq!(wire.call("DBSIZE"), Value::Integer(50 * EACH as i64));
    for batch in 0..60 {
        let expected = [bulk("new"), Value::Null, bulk("old")][(batch / 10).min(2)].clone();
        assert!(wire.call(&name("MGET", batch)) == Value::Array(vec![expected; EACH]), "{batch}");
    }
}

/// The model runs each command alone, and so never in slices, in place or on an open hash.
#[test]
fn a_long_transaction_answers_as_its_commands_would_one_by_one() {
    let cluster = Cluster::start(1, 1);
    let (mut wire, mut model) = (cluster.connect(0), Model::new(Protocol::Resp2));
    model.max_value_bytes = LARGEST;
    let (mut script, mut random) = (Script::new(7), StdRng::seed_from_u64(7));
    for _ in 0..20 {
        let mut commands = Vec::new();
        while commands.len() < 5000 {
            let command = script.next().unwrap();
            let name = command.first().map(|name| name.to_uppercase()).unwrap_or_default();
            // Hashes must last to be opened, and the model's clock stands still.
            let is_wanted = name.starts_with('H') || random.random_ratio(1, 8);
            let call = || Call::new(Request::from_arguments(&command));
            if !is_wanted || name.contains("TTL") || name.contains("TIME") || command.is_empty() {
                continue;
            }
            if call().is_ok_and(|call| call.slot() == Ok(key_slot(b"7"))) {
                let long = ["HSET", &format!("{{7}}{}", random.random_range(0..4)), "a", &"x".repeat(600)]
                    .map(String::from)
                    .to_vec();
                commands
                    .extend([Some(command), random.random_ratio(1, 5).then_some(long)].into_iter().flatten());
            }
        }
        let mut bytes = encode(&["MULTI"]);
        commands.iter().for_each(|command| write_request(&mut bytes, command));
        std::io::Write::write_all(&mut wire.stream, &bytes).unwrap();
        (0..=commands.len()).for_each(|_| assert_eq!(error_code(&wire.receive().unwrap()), None));
        let replies = wire.call("EXEC");
        assert_eq!(replies.as_array().map(<[_]>::len), Some(commands.len()), "{replies:?}");
        for (command, reply) in commands.iter().zip(replies.as_array().unwrap()) {
            assert_eq!(*reply, model.ask(command).value, "{command:?}");
        }
    }
}

/// Draws requests on a few strings and hashes of one slot that are large, and on many that are small.
struct Draws(StdRng);

impl Draws {
    /// Every order of magnitude is as likely as any other.
    fn up_to(&mut self, most: usize) -> usize {
        (most as f64).powf(self.0.random_range(0.0..1.1)).min(most as f64) as usize
    }

    /// A command for each step of a transaction. `width`: how many keys or fields it may name.
    fn command(&mut self, width: usize) -> Box<dyn Fn(usize) -> String> {
        let (spread, length, width) = (self.up_to(24), self.up_to(LARGEST - 1), self.up_to(width));
        let (from, piece) = (self.0.random_range(0..24), "x".repeat(self.up_to(100)));
        #[rustfmt::skip]
        let template = *[
            "GET string", "STRLEN string", "GETEX string EX 1000", "GETRANGE string 0 length", "APPEND string piece",
            "SETRANGE string length piece", "SETRANGE string 4194303 x", "COPY {t}s0 string REPLACE",
            "RENAME string {t}s1", "EXPIRE string later", "MGET strings", "EXISTS strings", "DEL smalls",
            "MGET smalls", "MSET pairs", "MSETNX pairs", "HSET hash step piece", "HSET hash pairs", "HGETALL hash",
            "HMGET hash smalls", "HDEL hash step", "HSCAN hash 0 MATCH *1*2*3", "HINCRBYFLOAT hash step 1e4000",
        ]
        .choose(&mut self.0)
        .unwrap();
        Box::new(move |step| {
            let string = |number| format!("{{t}}s{}", (from + number % spread) % 24);
            let small = |number| format!("{{t}}{}", step * width + number);
            let words = template.split(' ').map(|word| match word {
                "string" => string(step),
                "hash" => format!("{{t}}h{}", from % 2),
                "strings" => naming(&string(0), width - 1, string),
                "smalls" => naming(&small(0), width - 1, small),
                "pairs" => naming("{t}0 v", width / 2, |number| small(number) + " " + &piece),
                "piece" => piece.clone(),
                "length" => length.to_string(),
                "step" => step.to_string(),
                "later" => (1000 + step).to_string(),
                word => word.to_owned(),
            });
            words.collect::<Vec<_>>().join(" ")
        })
    }

    /// Returns whether it was refused for its cost.
    fn send_one(&mut self, wire: &mut Wire, counter: &str) -> bool {
        if self.0.random() {
            let copies = vec![self.command(60_000)(0); self.0.random_range(1..4)];
            return wire.pipeline(&copies).unwrap().iter().any(is_over_budget);
        }
        let steps = self.up_to(15_000);
        let commands = [(); 2].map(|()| self.command(15_000 / steps));
        let commands = (0..steps).flat_map(|step| commands.each_ref().map(|command| command(step)));
        let before = wire.call(&format!("GET {counter}"));
        let reply = transact(wire, [format!("INCR {counter}")].into_iter().chain(commands));
        let after = wire.call(&format!("GET {counter}"));
        if error_code(&before).or(error_code(&after)).is_none() {
            assert_eq!(before == after, error_code(&reply).is_some(), "a transaction ran in part");
        }
        is_over_budget(&reply)
    }
}

#[test]
fn random_large_requests_stop_nobody() {
    const MEMORY_CAP: usize = 512 * MIB;
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut cluster = roomy_cluster();
    // Every request of a bystander is timed.
    let _alone = cluster.take_machine();
    let ports = [0, 1].map(|_| cluster.add_with_port("--any-key-listen").1);
    let mut wire = Wire::connect(ports[0]);
    for key in 0..24 {
        assert_eq!(error_code(&wire.call(&format!("SETRANGE {{t}}s{key} {} x", LARGEST - MIB))), None);
    }
    let stop = AtomicBool::new(false);
    let refusals: usize = thread::scope(|scope| {
        let _stop = SetOnDrop(&stop);
        // Its keys are on every node, and some in the partition of the large ones.
        scope.spawn(|| {
            for key in (0..).take_while(|_| !stop.load(Relaxed)) {
                let (began, tag) = (Instant::now(), if key % 4 == 0 { "{t}" } else { "" });
                assert_eq!(wire.call(&format!("SET {tag}other{} v", key % 64)), ok());
                assert!(began.elapsed() < Duration::from_secs(1), "a client waited {:?}", began.elapsed());
                (0..3).for_each(|node| assert!(peak_bytes(&cluster, node) < MEMORY_CAP));
                thread::sleep(Duration::from_millis(5));
            }
        });
        let clients = [0, 1].map(|client| {
            let mut draws = Draws(StdRng::seed_from_u64(2 * seed + client as u64));
            let (mut wire, counter) = (Wire::connect(ports[client]), format!("{{t}}count{client}"));
            scope.spawn(move || (0..40).filter(|_| draws.send_one(&mut wire, &counter)).count())
        });
        clients.into_iter().map(|client| client.join().unwrap()).sum()
    });
    assert!(refusals > 0, "no request reached the budget");
    assert!(cluster.fleet.crashed().is_empty());
    assert_eq!((0..3).map(|node| cluster.connect(node).counter("takeovers")).sum::<u64>(), 0);
}
