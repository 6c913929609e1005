//! Scripts against a real Valkey. The model stops each at every chance, so resuming is covered too.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use bytes::BytesMut;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tenure_conformance::{Model, Valkey};
use tenure_resp::{Protocol, write_request};

/// Bars separate a command's words. Whole encoded replies are compared, since scripts can return types that the
/// reply parser does not know.
fn assert_same(commands: &[String]) {
    const END: &[u8] = b"$10\r\nthe marker\r\n";
    let (valkey, mut differences) = (Valkey::start(&[]), Vec::new());
    for (protocol, version) in [(Protocol::Resp2, "2"), (Protocol::Resp3, "3")] {
        let mut model = Model::new(protocol);
        let mut stream = BufReader::new(TcpStream::connect(valkey.address()).unwrap());
        let mut ask = |command: &[&str]| {
            let (mut request, mut reply) = (BytesMut::new(), Vec::new());
            write_request(&mut request, command);
            write_request(&mut request, &["ECHO", "the marker"]);
            stream.get_mut().write_all(&request).unwrap();
            while !reply.ends_with(END) {
                assert_ne!(stream.read_until(b'\n', &mut reply).unwrap(), 0, "{command:?}");
            }
            reply[..reply.len() - END.len()].escape_ascii().to_string()
        };
        for command in [&["HELLO", version][..], &["FLUSHALL"], &["SCRIPT", "FLUSH"]] {
            ask(command);
        }
        for command in commands {
            let command: Vec<_> = command.split('|').collect();
            let (ours, theirs) = (model.encoded_reply(&command).escape_ascii().to_string(), ask(&command));
            if ours != theirs {
                differences.push(format!("{protocol:?} {command:?}\n  Tenure: {ours}\n  Valkey: {theirs}"));
            }
        }
    }
    assert!(differences.is_empty(), "\n{}", differences.join("\n"));
}

#[test]
fn listed_scripts_get_the_same_replies() {
    let lines =
        include_str!("scripts.txt").lines().filter(|line| !line.is_empty() && !line.starts_with("# "));
    let eval = |line: &str| format!("EVAL|{}|2|{{t}}a|{{t}}b|x|7", line.replace('¶', "\n"));
    assert_same(&Vec::from_iter(lines.map(eval)));
}

#[test]
fn the_commands_get_the_same_replies() {
    let commands = "EVALSHA|ONE|0; SCRIPT|EXISTS|ONE|x; SCRIPT|SHOW|ONE; EVAL|return 1|0; EVALSHA|ONE|0; \
        SCRIPT|SHOW|ONE; SCRIPT|FLUSH|async; EVALSHA_RO|ONE|0; script|load|return 1; SCRIPT|EXISTS|x|ONE; \
        EVALSHA_RO|ONE|1|k|a; EVALSHA|E0E1F9FABFC9D4800C877A703B823AC0578FF8DB|0; EVALSHA|x|-1; EVALSHA|ONE|-1; \
        EVAL|return 1|2|k; EVAL|return 1|x; EVAL|return 1; EVAL||0; EVAL_RO|return redis.call('del', KEYS[1])|1|k; \
        EVAL_RO|return redis.call('get', KEYS[1])|1|k; SCRIPT|LOAD|return +; SCRIPT|LOAD; SCRIPT|EXISTS; \
        SCRIPT|KILL; SCRIPT|FLUSH|x; SCRIPT|FLUSH|sync|x; SCRIPT; COMMAND|GETKEYS|EVAL|x|2|a|b|c; \
        COMMAND|GETKEYS|EVAL_RO|x|0|a";
    let commands = commands.replace("ONE", "e0e1f9fabfc9d4800c877a703b823ac0578ff8db");
    assert_same(&Vec::from_iter(commands.split("; ").map(String::from)));
}

#[test]
fn random_patterns_match_the_same() {
    const SCRIPT: &str = "local s, p, found = ARGV[1], ARGV[2], {}
        local function all() for a, b in s:gmatch(p) do found[#found + 1] = {a, b} end end
        return {{pcall(s.find, s, p, ARGV[3])}, {pcall(s.match, s, p)}, {pcall(s.gsub, s, p, '<%1>')}, (pcall(all)), found}";
    const ITEMS: &str = "a a b . . %a %d %W %s %% %. [ab] [^a] [a-c%d] []] [a-] * * + - ? ( ) (.) (a*) () ^ $ %1 %b() %f[%w] % [ ]";
    let (items, mut random) = (Vec::from_iter(ITEMS.split(' ')), ChaCha8Rng::seed_from_u64(0));
    let mut draw = |items: &[&str], most| -> String {
        (0..random.random_range(0..=most)).map(|_| *items.choose(&mut random).unwrap()).collect()
    };
    let commands = (0..5000).map(|number| {
        let (subject, pattern) = (draw(&["a", "a", "b", "1", " ", "(", ")", "]", "-"], 10), draw(&items, 5));
        format!("EVAL|{SCRIPT}|0|{subject}|{pattern}|{}", number % 7 - 3)
    });
    assert_same(&Vec::from_iter(commands));
}

/// A script pauses every few instructions, so its pauses count those without judging a speed.
#[test]
fn next_pairs_and_rawget_take_no_more_instructions_than_other_functions() {
    let pauses_for = |function: &str| {
        let mut model = Model::new(Protocol::Resp2);
        let script = format!("local f, t = {function}, {{7, 8}} for _ = 1, 50000 do f(t, 1) end return 1");
        assert_eq!(model.encoded_reply(&["EVAL", &script, "0"]), ":1\r\n");
        model.pauses
    };
    let usual = pauses_for("rawequal");
    assert!(usual > 1000, "{usual}");
    for function in ["next", "pairs", "rawget"] {
        let pauses = pauses_for(function);
        assert!(pauses <= usual + usual / 20, "{function} took {pauses} pauses, against {usual}");
    }
}
