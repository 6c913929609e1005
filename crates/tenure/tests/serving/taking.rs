//! S140: whatever limit a request passes, an element that it takes is in its reply, or is still stored.

use std::net::SocketAddr;

use tenure_fleet::{Gateway, Port};
use tenure_resp::Value;

use crate::support::*;

const MIB: usize = 1 << 20;
const TAG: &str = "{tag}";
const JOB: &str = "the-job";

/// How to store an element, and each way to take it. `@` is the key.
const TAKERS: [(&str, &[&str]); 7] = [
    ("SET @ the-job", &["GETDEL @", "GETSET @ other", "SET @ other GET", "GETEX @ PXAT 1"]),
    ("HSET @ field the-job", &["HGETDEL @ FIELDS 1 field", "HGETEX @ PXAT 1 FIELDS 1 field"]),
    ("SADD @ the-job", &["SPOP @"]),
    (
        "ZADD @ 1 the-job",
        &[
            "ZPOPMIN @",
            "ZPOPMAX @",
            "ZMPOP 1 @ MIN",
            "BZPOPMIN @ 0.001",
            "BZPOPMAX @ 0.001",
            "BZMPOP 0.001 1 @ MAX",
        ],
    ),
    (
        "RPUSH @ the-job",
        &["LPOP @", "RPOP @", "LMPOP 1 @ LEFT", "BLPOP @ 0.001", "BRPOP @ 0.001", "BLMPOP 0.001 1 @ LEFT"],
    ),
    (
        "RPUSH @ the-job",
        &[
            "LMOVE @ @to LEFT LEFT",
            "RPOPLPUSH @ @to",
            "BLMOVE @ @to LEFT LEFT 0.001",
            "BRPOPLPUSH @ @to 0.001",
        ],
    ),
    ("XADD @ * field the-job|XGROUP CREATE @ group 0", &["XREADGROUP GROUP group worker STREAMS @ >"]),
];

/// Lua that passes each limit that a script can meet once it has begun. `KEYS[1]` has the largest value.
const EXCESSES: [&str; 14] = [
    "redis.call('PUBLISH', string.rep('c', 4097), 'm')",
    "redis.call('SPUBLISH', string.rep('c', 4097), 'm')",
    "redis.call('PUBLISH', 'c', string.rep('m', 2^24 + 1))",
    "redis.call('PUBLISH', 'c', string.rep('m', 20 * 2^20))",
    "local m = string.rep('m', 2^23) for _ = 1, 10 do redis.call('PUBLISH', 'c', m) end",
    "redis.call('SET', KEYS[1] .. string.rep('k', 4096), 1)",
    "redis.call('APPEND', KEYS[1], 'more')",
    "do return redis.pcall('SETRANGE', KEYS[1], 2^22, 'more') end",
    "redis.call('SADD', KEYS[1] .. 'set', string.rep('m', 2^21))",
    "redis.call('LCS', KEYS[1], KEYS[1])",
    "redis.call('HSCAN', KEYS[1] .. 'hash', 0, 'MATCH', string.rep('?', 300))",
    "local keys = {} for i = 1, 17 do keys[i] = KEYS[1] end redis.call('MGET', unpack(keys))",
    "local held = {} for i = 1, 100 do held[i] = string.rep('x', 2^20 + i) end",
    "while true do end",
];

/// A node's cluster port, its any-key port, and a gateway, which forwards. With one node, no stall can move a slot.
struct Ways {
    addresses: [SocketAddr; 3],
    _gateway: Gateway,
    _cluster: Cluster,
    _any_key: Port,
}

impl Ways {
    fn start() -> Ways {
        let any_key = Port::reserve(0).unwrap();
        let mut cluster = Cluster::start_with(|config| {
            (config.compute_nodes, config.memory_bytes) = (1, 256 << 20);
            config.compute_flags.extend(["--any-key-listen".into(), any_key.address.to_string()]);
        });
        let gateway =
            Gateway::start(&mut cluster.fleet, Port::reserve(0).unwrap(), &[], &Default::default()).unwrap();
        let mut wire = cluster.connect(0);
        assert_eq!(wire.call(&format!("SET {TAG} {}", "v".repeat(4 * MIB))), ok());
        assert_eq!(wire.call(&format!("HSET {TAG}hash field 1")), Value::Integer(1));
        let addresses = [cluster.address(0), any_key.address, gateway.address()];
        Ways { addresses, _gateway: gateway, _cluster: cluster, _any_key: any_key }
    }

    /// By each way, stores an element for each taker, and sends the pipeline that is made of the takers. Returns the last replies.
    fn take_all(&self, pipeline: impl Fn(&[String]) -> Vec<String>) -> [Value; 3] {
        self.addresses.map(|address| {
            let (mut wire, mut takers) = (Wire::connect(address), Vec::new());
            for (fill, take) in
                TAKERS.iter().flat_map(|(fill, takes)| takes.iter().map(move |take| (fill, take)))
            {
                let key = format!("{TAG}:{}", takers.len());
                wire.pipeline(&Vec::from_iter(format!("DEL @ @to|{fill}").replace('@', &key).split('|')))
                    .unwrap();
                takers.push(take.replace('@', &key));
            }
            let requests = pipeline(&takers);
            let reply = wire.pipeline(&requests).unwrap().pop().unwrap();
            let stored: usize = takers.iter().map(|take| jobs_in(&wire.call(take))).sum();
            let (given, all) = (jobs_in(&reply), takers.len());
            let told = error_code(&reply).map(|_| &reply);
            assert!(
                [(all, 0), (0, all)].contains(&(given, stored)),
                "{given} given and {stored} stored: {told:?}"
            );
            reply
        })
    }
}

fn script(takers: &[String], then: &str) -> String {
    let calls = takers.iter().map(|take| format!("redis.call('{}'),", take.replace(' ', "','")));
    let text = format!("local taken = {{{}}} {then} return taken", String::from_iter(calls));
    format!("EVAL {} 1 {TAG}", text.replace(' ', "\t"))
}

fn jobs_in(reply: &Value) -> usize {
    reply.as_array().map_or(usize::from(reply.as_bytes().is_some_and(|it| it == JOB)), |all| {
        all.iter().map(jobs_in).sum()
    })
}

fn transaction(parts: &[&[String]]) -> Vec<String> {
    [&["MULTI".into()], &parts.concat()[..], &["EXEC".into()]].concat()
}

fn assert_undone(replies: [Value; 3], case: &str) {
    for reply in replies {
        let Value::Error(error) = reply else { panic!("no error for {case}") };
        assert!(tenure_commands::names_a_limit(&[b"-", &error[..]].concat()), "{case}: {error:?}");
    }
}

#[test]
fn every_command_that_takes_an_element_is_tried() {
    let cluster = Cluster::start(1, 1);
    let commands = cluster.connect(0).call("COMMAND");
    let takes = |command: &&Value| {
        ["\"access\"", "\"delete\""].iter().all(|flag| format!("{command:?}").contains(flag))
    };
    let names = commands
        .as_array()
        .unwrap()
        .iter()
        .filter(takes)
        .map(|it| it.as_array().unwrap()[0].as_text().unwrap());
    let is_tried = |name: &str| {
        TAKERS.iter().flat_map(|it| it.1).any(|take| take.starts_with(&format!("{} ", name.to_uppercase())))
    };
    let mut others = Vec::from_iter(names.filter(|name| !is_tried(name)));
    others.sort_unstable();
    assert_eq!(others, ["rename", "renamenx", "smove"], "only those that return nothing of it");
}

#[test]
fn a_script_that_fails_for_a_limit_takes_nothing() {
    let ways = Ways::start();
    for excess in EXCESSES {
        assert_undone(ways.take_all(|takers| vec![script(takers, excess)]), excess);
        assert_undone(ways.take_all(|takers| transaction(&[takers, &[script(&[], excess)]])), excess);
    }
}

#[test]
fn a_script_that_keeps_to_the_limits_or_catches_their_errors_is_saved() {
    let ways = Ways::start();
    let longest = "redis.call('PUBLISH', string.rep('c', 4096), string.rep('m', 2^24))";
    for then in [longest, "assert(redis.pcall('PUBLISH', string.rep('c', 4097), 'm').err)"] {
        let replies = ways.take_all(|takers| vec![script(takers, then)]);
        assert!(replies.iter().all(|reply| jobs_in(reply) > 0), "{then}: {replies:?}");
    }
}

#[test]
fn a_transaction_that_passes_a_limit_takes_nothing() {
    let ways = Ways::start();
    let reads = |count| vec![format!("GET {TAG}"); count];
    assert!(
        ways.take_all(|takers| transaction(&[&reads(15), takers])).iter().all(|reply| jobs_in(reply) > 0)
    );
    assert_undone(ways.take_all(|takers| transaction(&[&reads(17), takers])), "reads first");
    assert_undone(ways.take_all(|takers| transaction(&[takers, &reads(17)])), "reads last");
    let publish = [format!("PUBLISH {} m", "c".repeat(4097))];
    let replies = ways.take_all(|takers| transaction(&[takers, &publish]));
    assert_eq!(replies.each_ref().map(error_code), [Some("EXECABORT"); 3]);
}

#[test]
fn a_read_only_script_calls_no_command_that_valkey_counts_as_a_write() {
    let cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    let mut call = |command| wire.call(&format!("EVAL_RO return(redis.call(unpack(ARGV))) 1 k {command}"));
    for command in [
        "PUBLISH k m",
        "SPUBLISH k m",
        "PFCOUNT k",
        "SORT k",
        "GEORADIUS k 0 0 1 m",
        "GEORADIUSBYMEMBER k a 1 m",
    ] {
        assert!(format!("{:?}", call(command)).contains("not allowed from read-only scripts"), "{command}");
    }
    for command in ["SORT_RO k", "GEORADIUS_RO k 0 0 1 m", "GET k", "TIME"] {
        assert_eq!(error_code(&call(command)), None, "{command}");
    }
}
