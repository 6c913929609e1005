//! Hashes as time passes, and as they outgrow their first form.

use tenure_conformance::{Model, Server};
use tenure_resp::{Protocol, Value};

fn model_at(now_ms: u64) -> Model {
    let mut model = Model::new(Protocol::Resp2);
    (model.now_ms, model.max_value_bytes) = (now_ms, 4 << 20);
    model
}

fn text(model: &mut Model, command: &str) -> String {
    fn words(value: &Value) -> String {
        match value {
            Value::Array(items) => Vec::from_iter(items.iter().map(words)).join(" "),
            Value::Integer(number) => number.to_string(),
            Value::Null => "nil".into(),
            other => other.as_text().unwrap_or_else(|| panic!("{other:?}")).into(),
        }
    }
    words(&model.say(command))
}

fn fields(range: std::ops::Range<usize>) -> String {
    Vec::from_iter(range.map(|number| format!("f{number} {number}"))).join(" ")
}

#[test]
fn a_field_that_was_seen_to_expire_never_returns() {
    for (question, answer) in [
        ("HGET h brief", "nil"),
        ("HLEN h", "1"),
        ("HGETALL h", "lasting 1"),
        ("HTTL h FIELDS 1 brief", "-2"),
        ("HSCAN h 0", "0 lasting 1"),
        ("HRANDFIELD h 5", "lasting"),
        ("HDEL h brief", "0"),
        ("HSETEX h FXX FIELDS 1 brief 3", "0"),
    ] {
        let mut model = model_at(1000);
        model.say("HSET h lasting 1");
        model.say("HSETEX h PX 500 FIELDS 1 brief 2");
        model.now_ms = 1499;
        let writes = model.writes;
        assert_eq!((text(&mut model, "HGET h brief"), model.writes), ("2".into(), writes));
        model.now_ms = 1500;
        assert_eq!(text(&mut model, question), answer);
        // The next owner's clock is behind.
        model.now_ms = 1200;
        assert_eq!(text(&mut model, "HGETALL h"), "lasting 1", "{question}");
    }
}

#[test]
fn a_key_goes_with_its_last_field_though_it_shows_no_deadline() {
    let mut model = model_at(1000);
    model.say("HSETEX h PX 500 FIELDS 2 a 1 b 2");
    model.say("HPEXPIRE h 900 FIELDS 1 b");
    assert_eq!([text(&mut model, "PTTL h"), text(&mut model, "PERSIST h")], ["-1", "0"]);
    for copy in ["persisted", "extended", "retyped", "own"] {
        model.say(&format!("COPY h {copy}"));
    }
    for command in [
        "PEXPIRE persisted 100",
        "PERSIST persisted",
        "HSET extended c 3",
        "SET retyped x KEEPTTL",
        "PEXPIRE own 700",
    ] {
        model.say(command);
    }
    model.now_ms = 1899;
    assert_eq!([text(&mut model, "EXISTS h persisted"), text(&mut model, "EXISTS own")], ["2", "0"]);
    model.now_ms = 1900;
    assert_eq!(
        [text(&mut model, "EXISTS h persisted"), text(&mut model, "EXISTS extended retyped")],
        ["0", "2"]
    );
}

#[test]
fn a_key_goes_with_its_last_field_though_its_own_deadline_is_later() {
    let wide = Vec::from_iter((0..3000).map(|field| format!("{field} value"))).join(" ");
    let wide = format!("HSETEX h PX 500 FIELDS 3000 {wide}");
    for commands in [
        &["HSETEX h PX 500 FIELDS 1 0 a", "PEXPIRE h 9000"][..],
        &["HSET h 0 a", "PEXPIRE h 9000", "HPEXPIRE h 500 FIELDS 1 0"],
        &["HSET h 0 a 1 b", "PEXPIRE h 9000", "HPEXPIRE h 500 FIELDS 1 0", "HDEL h 1"],
        &[&wide, "PEXPIRE h 100", "PEXPIRE h 5000", "PEXPIRE h 9000 GT", "HSETEX h KEEPTTL FIELDS 1 0 b"],
    ] {
        let mut model = model_at(1000);
        commands.iter().for_each(|command| drop(model.say(command)));
        for (key, change, lifetime) in [
            ("copied", "PEXPIRE copied 9999 LT", "9000"),
            ("persisted", "PERSIST persisted", "-1"),
            ("shortened", "PEXPIRE shortened 499", "499"),
            ("extended", "HSET extended lasting c", "9000"),
            ("prolonged", "HPEXPIRE prolonged 99999 FIELDS 1 0", "9000"),
            ("retyped", "SET retyped x KEEPTTL", "9000"),
        ] {
            model.say(&format!("COPY h {key}"));
            model.say(change);
            assert_eq!(text(&mut model, &format!("PTTL {key}")), lifetime, "{key}");
        }
        for (now_ms, fading, lasting) in [(1499, "3", "3"), (1500, "0", "3"), (10_000, "0", "0")] {
            model.now_ms = now_ms;
            assert_eq!(text(&mut model, "EXISTS h copied persisted shortened"), fading, "at {now_ms}");
            assert_eq!(text(&mut model, "EXISTS extended prolonged retyped"), lasting, "at {now_ms}");
        }
    }
}

#[test]
fn many_fields_expire_at_once_in_one_short_step() {
    let mut model = model_at(1000);
    model.say(&format!("HSETEX h PX 500 FIELDS 30000 {}", fields(0..30_000)));
    model.say("HSET h lasting 1");
    (model.now_ms, model.pauses) = (2000, 0);
    assert_eq!(text(&mut model, "HLEN h"), "1");
    assert!(model.pauses < 200, "{}", model.pauses);
    assert_eq!(text(&mut model, "HRANDFIELD h -2"), "lasting lasting");
    assert_eq!([text(&mut model, "HSETNX h f29999 new"), text(&mut model, "HINCRBY h f29998 1")], ["1", "1"]);
    assert_eq!(text(&mut model, "HGETALL h"), "lasting 1 f29999 new f29998 1");
    assert_eq!([text(&mut model, "HDEL h lasting f29999 f29998"), text(&mut model, "EXISTS h")], ["3", "0"]);
}

#[test]
fn fields_that_are_gone_are_neither_loaded_nor_kept() {
    let (mut model, long) = (model_at(1000), "v".repeat(1000));
    model.say("HSET h b 1 a 2");
    (0..2000).for_each(|field| drop(model.say(&format!("HSETEX h PX 500 FIELDS 1 {field} {long}"))));
    model.pages.evict(|_| true);
    model.now_ms = 3000;
    for (question, answer) in [("COPY h copy", "1"), ("HGETALL copy", "b 1 a 2"), ("HGETALL h", "b 1 a 2")] {
        assert_eq!(text(&mut model, question), answer);
    }
    assert_eq!(text(&mut model, "HRANDFIELD h 5").len(), 3);
    let values = |model: &Model| {
        let values = model.pages.stored.values().filter(|(page, _)| page.ends_with(long.as_bytes()));
        Vec::from_iter(values.map(|(_, is_loaded)| is_loaded.get()))
    };
    assert!(values(&model).len() > 1000 && !values(&model).contains(&true));
    while model.tidy("h") {}
    assert_eq!((values(&model).len(), text(&mut model, "HGETALL h")), (0, "b 1 a 2".into()));
}

#[test]
fn random_fields_are_drawn_from_among_a_few_that_are_gone() {
    let mut model = model_at(1000);
    model.say(&format!("HSET h {}", fields(0..5000)));
    model.say(&format!("HSETEX h PX 500 FIELDS 200 {}", fields(5000..5200)));
    model.say("HSETEX h PX 900 FIELDS 1 last 0");
    model.now_ms = 1500;
    let mut drawn = Vec::from_iter(text(&mut model, "HRANDFIELD h 9999").split(' ').map(String::from));
    let mut all = Vec::from_iter(text(&mut model, "HKEYS h").split(' ').map(String::from));
    [&mut drawn, &mut all].into_iter().for_each(|names| names.sort());
    assert!(drawn == all && all.len() == 5001);
    model.now_ms = 1900;
    model.pages.evict(|_| true);
    model.say("HRANDFIELD h");
    let loaded = model.pages.stored.values().filter(|(_, is_loaded)| is_loaded.get()).count();
    assert!(loaded < model.pages.stored.len() / 4, "{loaded}");
}

#[test]
fn no_field_expires_in_a_hash_that_is_being_loaded() {
    let mut model = model_at(1000);
    model.say("HSETEX h PX 500 FIELDS 1 brief 1");
    model.say("HSETEX h PX 5000 FIELDS 1 longer 2");
    model.say("PEXPIRE h 9000");
    let dump = model.say("TENURE.DUMP h");
    let [.., Value::Bulk(part)] = dump.as_array().unwrap() else { panic!("{dump:?}") };
    for (now_ms, exists, left) in [(4000, "1", "longer 2"), (7000, "0", "")] {
        model.now_ms = now_ms;
        model.ask(&[&b"TENURE.LOADPART"[..], b"built", b"6", b"99999", part]);
        assert!(!model.tidy("built"));
        assert_eq!(text(&mut model, "TENURE.ADOPT copy 4 10000 built"), "OK");
        assert_eq!([text(&mut model, "EXISTS copy"), text(&mut model, "HGETALL copy")], [exists, left]);
    }
}

#[test]
fn fields_keep_their_order_in_both_forms() {
    let mut model = model_at(1000);
    for number in 0..400 {
        model.say(&format!("HSET h {} f0 0", fields(number..number + 1)));
        assert_eq!(text(&mut model, "HGETALL h"), fields(0..number + 1));
    }
}

/// With a hash as 9493c1a stored it.
fn model_with_flat_hash(count: usize) -> Model {
    let (mut model, mut stored) = (model_at(1000), vec![1]);
    for (name, value) in (0..count).map(|number| (format!("f{number}"), number.to_string())) {
        stored.extend([name.len() as u32, value.len() as u32].map(u32::to_le_bytes).concat());
        stored.extend([name, value].concat().bytes());
    }
    model.ask(&[&b"TENURE.LOAD"[..], b"h", b"1", b"5000", &stored]);
    model
}

#[test]
fn a_hash_of_an_earlier_release_takes_no_more_room_or_time_than_it_did() {
    for count in [100, 20_000] {
        let mut model = model_with_flat_hash(count);
        let names =
            |range| String::from_iter(Vec::from_iter(range).iter().map(|it: &usize| format!(" f{it}")));
        for (command, answer) in [
            (format!("HMGET h{}", " f7".repeat(20)), ["7"; 20].join(" ")),
            ("HINCRBY h f9 1".into(), "10".into()),
            (format!("HSET h f60 x {} f9 y", fields(50..80)), "0".into()),
            ("HDEL h f0".into(), "1".into()),
            (format!("HDEL h absent f1{}", names(0..40)), "39".into()),
            (format!("HSET h {}", fields(count - 20..count + 20)), "20".into()),
        ] {
            model.pauses = 0;
            assert_eq!(text(&mut model, &command), answer);
            assert!(model.pauses < 20 && model.pages.stored.is_empty(), "{command:.20}: {}", model.pauses);
        }
        assert_eq!(text(&mut model, "HGETALL h"), fields(40..count + 20));
    }
}

#[test]
fn a_request_that_keeps_changing_such_a_hash_maps_it_if_there_is_room() {
    for is_short_of_room in [false, true] {
        let mut model = model_with_flat_hash(2000);
        model.pages.is_short_of_room = is_short_of_room;
        model.ask(&["EVAL", "for i=1,500 do redis.call('HDEL',KEYS[1],'f'..i) end", "1", "h"]);
        assert_eq!(
            (text(&mut model, "HLEN h"), model.pages.stored.is_empty()),
            ("1500".into(), is_short_of_room)
        );
    }
}

#[test]
fn a_large_hash_of_an_earlier_release_is_read_as_it_is_and_mapped_when_it_doubles() {
    let mut model = model_with_flat_hash(20_000);
    let writes = model.writes;
    assert_eq!(text(&mut model, "HGETALL h"), fields(0..20_000));
    assert_eq!(text(&mut model, &format!("HMGET h{}", " f19999".repeat(100))), ["19999"; 100].join(" "));
    assert_eq!((text(&mut model, "HDEL h absent"), model.writes), ("0".into(), writes));

    assert_eq!(
        [text(&mut model, "HDEL h f0"), text(&mut model, "HLEN h"), text(&mut model, "PTTL h")],
        ["1", "19999", "4000"]
    );
    model.say(&format!("HSET h {}", fields(20_000..40_000)));
    let (mut cursor, mut seen, mut pages) = ("0".to_owned(), Vec::new(), 0);
    while pages == 0 || cursor != "0" {
        let page = text(&mut model, &format!("HSCAN h {cursor} COUNT 500"));
        seen.extend(page.split(' ').skip(2).step_by(2).map(|value| value.parse::<u32>().unwrap()));
        (cursor, pages) = (page.split(' ').next().unwrap().to_owned(), pages + 1);
    }
    seen.sort_unstable();
    assert!(pages >= 79 && seen == Vec::from_iter(1..40_000));
}
