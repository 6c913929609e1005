//! Lua scripts, where they meet routing, transactions and the budget. `crates/conformance` has their replies.

use std::io::Write;
use std::thread;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use tenure_fleet::NodeId;
use tenure_resp::{Value, write_request};

use crate::support::*;

const TAKE_ONE: &str = "redis.call('decr', KEYS[1]) return redis.call('incr', KEYS[2])";

/// Sends `command`, `script` as one argument, and then the words of `rest`.
fn send(wire: &mut Wire, command: &str, script: &str, rest: &str) {
    let mut request = BytesMut::new();
    let words = command.split(' ').chain([script]).chain(rest.split_terminator(' '));
    write_request(&mut request, &Vec::from_iter(words));
    wire.stream.write_all(&request).unwrap();
}

fn ask(wire: &mut Wire, command: &str, script: &str, rest: &str) -> Value {
    send(wire, command, script, rest);
    wire.receive().unwrap()
}

fn error_text(reply: &Value) -> &str {
    let Value::Error(text) = reply else { panic!("{reply:?} is not an error") };
    str::from_utf8(text).unwrap()
}

#[test]
fn a_script_is_needed_only_where_it_arrives_and_a_redirect_comes_before_noscript() {
    let mut cluster = Cluster::start(1, 1);
    let (_, any_key) = cluster.add_with_port("--any-key-listen");
    let (mut gateway, mut stranger) = (Wire::connect(any_key), cluster.connect(0));
    let name = ask(&mut gateway, "SCRIPT LOAD", TAKE_ONE, "").as_text().unwrap().to_owned();
    eventually("the first node redirects", || {
        (0..64).any(|tag| moved_to(&cluster.connect(0).call(&format!("GET {tag}"))).is_some())
    });
    let mut codes = Vec::new();
    for tag in 0..64 {
        let command = format!("EVALSHA {name} 2 {{{tag}}}a {{{tag}}}b");
        assert_eq!(gateway.call(&command), Value::Integer(1));
        let replies = gateway.pipeline(&["MULTI", &command, &format!("GET {{{tag}}}a"), "EXEC"]).unwrap();
        assert_eq!(replies[3], Value::Array(vec![Value::Integer(2), bulk("-2")]));
        codes.push(error_code(&cluster.connect(0).call(&command)).unwrap().to_owned());
    }
    codes.sort();
    codes.dedup();
    assert_eq!(codes, ["MOVED", "NOSCRIPT"]);
    assert_eq!(error_code(&gateway.call(&format!("EVALSHA {name} 2 a b"))), Some("CROSSSLOT"));

    // Scripts without keys are never redirected.
    assert_eq!(ask(&mut stranger, "EVAL", "return 1", "0"), Value::Integer(1));
    let one = "EVALSHA e0e1f9fabfc9d4800c877a703b823ac0578ff8db 0";
    for mut wire in (0..8).map(|_| cluster.connect(0)) {
        assert_eq!(wire.pipeline(&["MULTI", one, "EXEC"]).unwrap()[2], Value::Array(vec![Value::Integer(1)]));
    }
    assert_eq!(stranger.call("SCRIPT FLUSH"), ok());
    assert_eq!(error_code(&stranger.call(one)), Some("NOSCRIPT"));
}

#[test]
fn long_scripts_are_atomic_and_outlive_their_node() {
    // It takes several slices, with the keys out of step between them.
    const SLOW: &str = "local a = redis.call('incr', KEYS[1]) for _ = 1, 1e6 do end
        assert(redis.call('incr', KEYS[2]) == a) return a";
    let mut cluster = Cluster::start(1, 1);
    thread::scope(|scope| {
        for mut wire in (0..4).map(|_| cluster.connect(0)) {
            scope.spawn(move || {
                for _ in 0..10 {
                    assert!(ask(&mut wire, "EVAL", SLOW, "2 {t}a {t}b").as_integer().is_some());
                    let seen = wire.call("MGET {t}a {t}b");
                    assert_eq!(seen.as_array().unwrap()[0], seen.as_array().unwrap()[1]);
                }
            });
        }
    });
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    cluster.fleet.restart(NodeId::Compute(0)).unwrap();
    cluster.wait_until_all_have_slots();
    eventually("the keys are served", || {
        cluster.connect(0).call("MGET {t}a {t}b") == Value::Array(vec![bulk("40"), bulk("40")])
    });
}

#[test]
fn a_script_that_overruns_changes_nothing_and_holds_up_no_other_key() {
    const TIME: &str = "runs for longer than";
    const MEMORY: &str = "more than the limit of 32 MiB";
    let overruns = [
        ("while true do pcall(function() while true do end end) end", TIME),
        ("while true do xpcall(error, function() while true do end end) end", TIME),
        ("('a'):rep(300):find(('a*'):rep(20) .. 'b')", TIME),
        ("table.sort({1, 2, 3}, function() ('a'):gsub('.', function() while true do end end) end)", TIME),
        ("local t = {} for _ = 1, 60 do t = {t, t} end return t", "the request"),
        ("local t = {} for _ = 1, 60 do t = {t, t} end cjson.encode(t)", "the request"),
        ("pcall(string.rep, 'x', 2^40)", MEMORY),
        ("local s = 'x' while pcall(function() s = s .. s end) do end", MEMORY),
    ];
    let cluster = Cluster::start(1, 1);
    let (mut wire, mut other) = (cluster.connect(0), cluster.connect(0));
    assert_eq!(wire.call("SET {t}k old"), ok());
    for (number, (overrun, limit)) in overruns.into_iter().enumerate() {
        let is_in_transaction = number % 2 == 1;
        let script = format!("redis.call('set', KEYS[1], 'new'); {overrun}");
        if is_in_transaction {
            wire.pipeline(&["MULTI", "SET {t}before 1"]).unwrap();
            assert_eq!(ask(&mut wire, "EVAL", &script, "1 {t}k"), status("QUEUED"));
            wire.stream.write_all(&encode(&["EXEC"])).unwrap();
        } else {
            send(&mut wire, "EVAL", &script, "1 {t}k");
        }
        if limit == TIME {
            for _ in 0..3 {
                assert_eq!(other.call("GET {t}other"), Value::Null);
            }
            wire.stream.set_nonblocking(true).unwrap();
            assert!(wire.stream.peek(&mut [0]).is_err(), "the reads waited for: {overrun}");
            wire.stream.set_nonblocking(false).unwrap();
        }
        let reply = wire.receive().unwrap();
        assert!(
            error_text(&reply).contains(limit) && error_text(&reply).ends_with("nothing was changed"),
            "{reply:?}"
        );
        assert_eq!(wire.call("MGET {t}k {t}before"), Value::Array(vec![bulk("old"), Value::Null]));
    }
    assert_eq!(ask(&mut wire, "EVAL", TAKE_ONE, "2 {t}a {t}b"), Value::Integer(1));
}

#[test]
fn what_a_script_may_not_do_is_a_quick_error() {
    let refused = [
        ("return redis.call('get', 'x')", "'x' is not in the slot of KEYS"),
        ("return redis.call('flushall')", "not allowed from script"),
        ("return redis.call('set', KEYS[1], ('x'):rep(5e6))", "value is larger than the limit"),
        ("return loadstring('return 1')", "nonexistent global variable 'loadstring'"),
        ("\x1bLuaQ", "Error compiling script"),
        (&"--".repeat(40_000), "larger than the limit of 65536 bytes"),
        (&format!("return {}1", "1 or ".repeat(5000)), "more than the limit of 4096"),
        ("table.insert({}, -2^31 + 1, 1)", "position out of bounds"),
        ("return ('a'):rep(1e5):find(('a?'):rep(1e5))", "pattern too complex"),
        ("local function f() ('a'):gsub('.', f) end f()", "stack overflow"),
        ("getmetatable('').__index.rep = nil", "readonly table"),
    ];
    let cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    for (script, cause) in refused {
        let reply = ask(&mut wire, "EVAL", script, "1 {t}k");
        assert!(error_text(&reply).contains(cause), "{reply:?}");
    }
}

#[test]
fn a_script_cannot_catch_the_error_value_of_an_earlier_one() {
    const FAILS: &str = "return select(2, pcall(string.gsub, 'a', 'a', function() error('private', 0) end))";
    const PRIES: &str = "local replacements = setmetatable({}, {__index = function() error(TEXT, 0) end}) \
                         return select(2, pcall(string.gsub, 'a', 'a', replacements))";
    let cluster = Cluster::start(1, 1);
    let (mut one, mut other) = (cluster.connect(0), cluster.connect(0));
    for text in ["an error was set aside", "a callback failed"] {
        assert_eq!(ask(&mut one, "EVAL", FAILS, "0"), bulk("private"));
        assert_eq!(ask(&mut other, "EVAL", &PRIES.replace("TEXT", &format!("{text:?}")), "0"), bulk(text));
    }
}

/// Runs the scripts at once, each on a key of its own. Returns their replies, and the longest that `other` took.
fn beside(cluster: &Cluster, scripts: &[&str], mut other: impl FnMut()) -> (Vec<Value>, Duration) {
    thread::scope(|scope| {
        let start = |(key, script)| {
            let mut wire = cluster.connect(0);
            wire.stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            scope.spawn(move || ask(&mut wire, "EVAL", script, &format!("1 {{t}}{key}")))
        };
        let (runs, mut longest) =
            (Vec::from_iter(scripts.iter().copied().enumerate().map(start)), Duration::ZERO);
        while !runs.iter().all(|run| run.is_finished()) {
            let began = Instant::now();
            other();
            longest = longest.max(began.elapsed());
            thread::sleep(Duration::from_millis(5));
        }
        (runs.into_iter().map(|run| run.join().unwrap()).collect(), longest)
    })
}

#[test]
fn no_step_of_a_script_holds_its_thread() {
    let grown = format!(
        "local a = ('\\0'):rep(500) redis.call('ping') {} {}",
        "a = a..a..a..a..a..a..a..a..a..a ".repeat(4),
        "if a < a then end ".repeat(200)
    );
    let scripts = [
        &grown[..],
        "local a = ('\\0'):rep(3e7) while a <= a do end",
        "while true do table.insert({}, -2^21, 1) end",
        // Each empty position that it visits fills the table, which is then rebuilt.
        "local t = {} for i = 1, 2047 do t[i + 0.5] = 1 end while true do table.insert(t, -1e5, 1) end",
        "local f, t = ('%99.99f'):rep(7000), {} for i = 1, 7000 do t[i] = 1e308 end
         while true do f:format(unpack(t)) end",
        "local p = '[' .. ('b'):rep(7e6) .. ']' while true do ('a'):rep(100):find(p) end",
        "local s, t = ('0'):rep(4e6), {} for i = 1, 1000 do t[i] = s end math.max(unpack(t))",
        "local s, t = ('0'):rep(9e3), {} for i = 1, 7000 do t[i] = s end while true do string.char(unpack(t)) end",
        // These keys all collide once the table has grown for the last.
        "local t = {} for i = 0, 32768 do t[2^52 + i * 65535] = 1 end while true do end",
    ];
    let cluster = Cluster::start(1, 1);
    let mut other = cluster.connect(0);
    let holds = |script: &&str| {
        let (replies, longest) = beside(&cluster, &[script], || assert_eq!(other.call("GET b"), Value::Null));
        let text = error_code(&replies[0]).map(|_| error_text(&replies[0]));
        assert!(text.is_none_or(|text| text.ends_with("nothing was changed")), "{text:?}");
        longest > Duration::from_millis(500)
    };
    assert_eq!(Vec::from_iter(scripts.into_iter().filter(holds)), [""; 0]);
}

#[test]
fn a_script_is_refused_for_what_it_keeps_and_not_for_its_garbage() {
    let cluster = Cluster::start(1, 1);
    let run = |script| ask(&mut cluster.connect(0), "EVAL", script, "1 k");
    let joins = "local rows, s = {}, '' for i = 1, 2e4 do rows[i] = {i} end
                 for i = 1, 100 do s = s .. ('x'):rep(2e4) end return #s";
    assert_eq!(run(joins), Value::Integer(2_000_000));
    let beside_much = "local kept, s = {} for i = 1, 24 do kept[i] = ('x'):rep(2^20 + i) end
                       for i = 1, 30 do s = kept[1] .. i .. kept[2] end return #kept";
    assert_eq!(run(beside_much), Value::Integer(24));
    assert_eq!(
        run("local s = ('x'):rep(1e7) local twice = s .. s return #twice"),
        Value::Integer(20_000_000)
    );
    let keeps = "local kept = {} for i = 1, 40 do kept[i] = ('x'):rep(2^20 + i) end";
    assert!(error_text(&run(keeps)).contains("more than the limit of 32 MiB"));
}

#[test]
fn a_script_that_changes_threads_keeps_its_state() {
    const SCRIPT: &str = "local t, large = {}, ('x'):rep(9e6)
        for i = 1, 1e4 do t['k' .. i] = i if i % 1000 == 0 then redis.call('incrby', KEYS[1], t['k' .. i / 2]) end end
        assert(not pcall(string.gsub, 'a', 'a', function() error(large .. 'y') end))
        return {redis.call('get', KEYS[1]), #large, ('%5s'):format(t.k77)}";
    let cluster = Cluster::start(1, 1);
    let reply = ask(&mut cluster.connect(0), "EVAL", SCRIPT, "1 k");
    assert_eq!(reply, Value::Array(vec![bulk("27500"), Value::Integer(9_000_000), bulk("   77")]));
}

#[test]
fn long_scripts_leave_room_and_time_for_short_requests() {
    const SCRIPT: &str = "local t = {} for i = 1, 110 do t[i] = ('x'):rep(1e5 + i) end while true do end";
    let cluster = Cluster::start(1, 1);
    let (mut other, value) = (cluster.connect(0), "x".repeat(300_000));
    assert_eq!(other.call(&format!("SET {{t}}other {value}")), ok());
    let read = || assert!(other.call("GET {t}other") == bulk(value.clone()), "the read failed");
    let (replies, longest) = beside(&cluster, &[SCRIPT; 6], read);
    assert!(replies.iter().all(|reply| error_text(reply).contains("runs for longer than")), "{replies:?}");
    assert!(longest < Duration::from_secs(1), "the read waited {longest:?}");
}

#[test]
fn pipelined_scripts_whose_first_steps_are_long_do_not_share_a_turn() {
    let cluster = Cluster::start(1, 1);
    let (mut wire, mut other, mut requests) = (cluster.connect(0), cluster.connect(0), BytesMut::new());
    for key in 0..24 {
        let sums = "x = s + s ".repeat(120);
        let script = format!("local x = {}{key} local s = ('1'):rep(1e5) {sums}", "1 or ".repeat(4000));
        write_request(&mut requests, &["EVAL", &script, "1", &key.to_string()]);
    }
    let (mut began, mut longest) = (Instant::now(), Duration::ZERO);
    thread::scope(|scope| {
        let run = scope.spawn(|| {
            wire.stream.write_all(&requests).unwrap();
            (0..24).for_each(|_| assert_eq!(wire.receive().unwrap(), Value::Null));
        });
        while !run.is_finished() {
            let (asked, before) = (Instant::now(), cluster.time_without_a_core(0));
            assert_eq!(other.call("PING"), status("PONG"));
            // What other processes take of its core is no part of the node's turn.
            let withheld = cluster.time_without_a_core(0) - before;
            longest = longest.max(asked.elapsed().saturating_sub(withheld));
            began += withheld;
        }
    });
    let limit = (began.elapsed() / 5).clamp(Duration::from_millis(300), Duration::from_millis(500));
    assert!(longest < limit, "another client waited {longest:?}");
}
