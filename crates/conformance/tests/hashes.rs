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
fn fields_keep_their_order_in_both_forms() {
    let mut model = model_at(1000);
    for number in 0..400 {
        model.say(&format!("HSET h {} f0 0", fields(number..number + 1)));
        assert_eq!(text(&mut model, "HGETALL h"), fields(0..number + 1));
    }
}

#[test]
fn a_large_hash_of_an_earlier_release_is_read_as_it_is_and_mapped_when_it_changes() {
    let (mut model, mut stored) = (model_at(1000), vec![1]);
    for (name, value) in (0..20_000).map(|number| (format!("f{number}"), number.to_string())) {
        stored.extend([name.len() as u32, value.len() as u32].map(u32::to_le_bytes).concat());
        stored.extend([name, value].concat().bytes());
    }
    model.ask(&[&b"TENURE.LOAD"[..], b"h", b"1", b"5000", &stored]);
    let writes = model.writes;
    assert_eq!(text(&mut model, "HGETALL h"), fields(0..20_000));
    assert_eq!(text(&mut model, &format!("HMGET h{}", " f19999".repeat(100))), ["19999"; 100].join(" "));
    assert_eq!((text(&mut model, "HDEL h absent"), model.writes), ("0".into(), writes));

    assert_eq!(
        [text(&mut model, "HDEL h f0"), text(&mut model, "HLEN h"), text(&mut model, "PTTL h")],
        ["1", "19999", "4000"]
    );
    let (mut cursor, mut seen, mut pages) = ("0".to_owned(), Vec::new(), 0);
    while pages == 0 || cursor != "0" {
        let page = text(&mut model, &format!("HSCAN h {cursor} COUNT 500"));
        seen.extend(page.split(' ').skip(2).step_by(2).map(|value| value.parse::<u32>().unwrap()));
        (cursor, pages) = (page.split(' ').next().unwrap().to_owned(), pages + 1);
    }
    seen.sort_unstable();
    assert!(pages >= 39 && seen == Vec::from_iter(1..20_000));
}
