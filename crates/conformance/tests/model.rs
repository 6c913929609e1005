//! What needs no Valkey: the commands' contract with the store, time, limits, and Tenure's own commands.

use bytes::Bytes;
use tenure_collections::scattered;
use tenure_commands::{Action, Call, Edit, Patch, Rejection, SET};
use tenure_conformance::{Model, Script, Server};
use tenure_resp::{Protocol, Request, Value};

fn error_of(value: Value) -> String {
    let Value::Error(text) = value else { panic!("{value:?} is not an error") };
    String::from_utf8_lossy(&text).into_owned()
}

#[test]
fn commands_keep_their_contract_at_any_value_limit() {
    for (seed, limit) in [0, 1, 4, 12, 30, 1000].into_iter().enumerate() {
        let mut model = Model::new(Protocol::Resp3);
        model.max_value_bytes = limit;
        let refusal = Value::Error(
            format!(
                "ERR value is larger than the limit of {limit} bytes (string exceeds maximum allowed size)"
            )
            .into(),
        );
        let refused =
            Script::new(seed as u64).take(20_000).filter(|command| model.ask(command).value == refusal);
        assert_eq!(refused.count() > 0, limit < 1000);
    }
}

#[test]
fn deadlines_are_kept_to_the_millisecond() {
    let mut model = Model::new(Protocol::Resp2);
    model.now_ms = 1_000_000;
    model.say("SET trip 1 PX 2500");
    model.say("INCR trip");
    model.now_ms += 1000;
    for (question, expected) in [("PTTL", 1500), ("TTL", 2), ("PEXPIRETIME", 1_002_500), ("EXPIRETIME", 1003)]
    {
        assert_eq!(model.say(&format!("{question} trip")), Value::Integer(expected), "{question}");
    }
    model.now_ms += 1500;
    assert_eq!(model.say("GET trip"), Value::Null);
}

#[test]
fn decimal_sums_print_as_people_expect() {
    let mut model = Model::new(Protocol::Resp2);
    for (step, sum) in [("0.1", "0.1"), ("0.2", "0.3"), ("-0.3", "0"), ("1e20", "100000000000000000000")] {
        assert_eq!(model.say(&format!("INCRBYFLOAT fare {step}")).as_text(), Some(sum));
    }
}

#[test]
fn small_requests_cannot_ask_for_huge_values_or_replies() {
    let mut model = Model::new(Protocol::Resp2);
    assert!(error_of(model.say("SETRANGE key 9223372036854775807 x")).contains("limit"));
    assert_eq!(model.say("SETRANGE key 1048575 x"), Value::Integer(1 << 20));
    assert!(error_of(model.say(&format!("MGET{}", " key".repeat(100)))).contains("reply is larger"));
}

#[test]
fn a_dumped_key_loads_under_another_name() {
    let mut model = Model::new(Protocol::Resp2);
    model.say("HSET trip rider ana fare 12");
    model.say("PEXPIREAT trip 90000000000000");
    let value = Bytes::from_static(b"\x01\x05\0\0\0\x03\0\0\0riderana\x04\0\0\0\x02\0\0\0fare12");
    let dumped = vec![Value::Integer(1), Value::Integer(90_000_000_000_000), Value::Bulk(value.clone())];
    assert_eq!(model.say("TENURE.DUMP trip"), Value::Array(dumped));
    model.ask(&[&b"TENURE.LOAD"[..], b"copy", b"1", b"90000000000000", &value]);
    assert_eq!(model.say("TENURE.DUMP copy"), model.say("TENURE.DUMP trip"));
}

#[test]
fn a_malformed_hash_is_never_loaded() {
    let mut model = Model::new(Protocol::Resp2);
    let good = b"\x01\x04\0\0\0\x05\0\0\0namevalue";
    let truncated = (0..good.len()).map(|length| good[..length].to_vec());
    for bad in truncated.chain([[&good[..], &good[1..]].concat(), [&[2], &good[1..]].concat()]) {
        assert!(
            error_of(model.ask(&[&b"TENURE.LOAD"[..], b"key", b"1", b"0", &bad]).value).contains("damaged")
        );
    }
    assert!(error_of(model.say("TENURE.LOAD key 9 0 value")).contains("kind"));
}

#[test]
fn a_standbys_edits_are_made_all_or_not_at_all() {
    const KEYS: [&str; 6] = ["{a}fence", "{a}set", "{a}staged", "{a}moved", "{a}new", "{a}old"];
    let mut model = Model::new(Protocol::Resp2);
    model.say("SADD {a}set kept gone");
    model.say("MSET {a}staged long {a}old value");
    let dumps = |model: &mut Model| KEYS.map(|key| model.say(&format!("TENURE.DUMP {key}")));
    let (before, version) =
        (dumps(&mut model), model.say("TENURE.VERSION {a}fence").as_bytes().unwrap().clone());
    let patch = |entries_before, was_present| {
        let mut patch = Patch::new(entries_before, &[]);
        patch.add(0, &scattered(b"gone"), true, None);
        patch.add(0, &scattered(b"added"), was_present, Some(&[]));
        patch.0
    };
    let encode = |last: (u32, u8, Action<'_>)| {
        let (first, mut edits) =
            ([(5, 0, Action::Delete), (4, 0, Action::Put(b"put")), (3, 0, Action::Move(2))], Vec::new());
        for (key, kind, action) in first.into_iter().chain([last]) {
            Edit { key, kind, deadline_ms: 0, action }.encode(&mut edits);
        }
        edits
    };
    let send = |model: &mut Model, [name, read]: [&str; 2], edits: &[u8], version: &[u8]| {
        let start = [name, "6"].into_iter().chain(KEYS).chain([read]).map(str::as_bytes);
        model.ask(&Vec::from_iter(start.chain([edits, version]))).value
    };
    let (merge, good) = (["TENURE.MERGE", "2"], encode((1, SET, Action::Patch(&patch(2, false)))));
    for (command, edits, version, refusal) in [
        (merge, &good, &b"other"[..], "CHANGED"),
        (merge, &encode((1, SET, Action::Patch(&patch(3, false)))), &version, "DIFFERS"),
        (merge, &encode((1, SET, Action::Patch(&patch(2, true)))), &version, "DIFFERS"),
        (merge, &encode((1, SET + 1, Action::Patch(&patch(2, false)))), &version, "DIFFERS"),
        (merge, &encode((1, SET, Action::Put(b"no set"))), &version, "damaged"),
        (merge, &encode((4, 0, Action::Delete)), &version, "syntax"),
        (merge, &encode((1, 0, Action::Unpack { from: 2, offset: 0, length: 1 })), &version, "syntax"),
        (merge, &encode((1, 0, Action::Unpack { from: 9, offset: 0, length: 1 })), &version, "syntax"),
        (merge, &encode((0, 0, Action::Put(b"fence"))), &version, "syntax"),
        (merge, &encode((6, 0, Action::Delete)), &version, "syntax"),
        (merge, &good[..good.len() - 1].to_vec(), &version, "syntax"),
        (["TENURE.MERGE", "1"], &good, &version, "syntax"),
        (["TENURE.APPLY", "0"], &good, &version, "syntax"),
        (["TENURE.APPLY", "2"], &good, &version, "syntax"),
    ] {
        assert!(error_of(send(&mut model, command, edits, version)).contains(refusal), "{refusal}");
        assert_eq!(dumps(&mut model), before);
    }
    assert_eq!(send(&mut model, merge, &good, &version), Value::Status("OK".into()));
    let values = [Value::Null, Value::Bulk("long".into()), Value::Bulk("put".into()), Value::Null];
    assert_eq!(model.say("MGET {a}staged {a}moved {a}new {a}old"), Value::Array(values.into()));
    assert_eq!(
        model.say("SMISMEMBER {a}set kept gone added"),
        Value::Array([1, 0, 1].map(Value::Integer).into())
    );
    assert!(error_of(send(&mut model, merge, &good, &version)).starts_with("CHANGED"));

    model.say("SET {a}staged packed");
    let version = model.say("TENURE.VERSION {a}fence").as_bytes().unwrap().clone();
    let unpack = |last_length| {
        let mut edits = Vec::new();
        for (key, offset, length) in [(4, 0, 4), (5, 4, last_length)] {
            Edit { key, kind: 0, deadline_ms: 0, action: Action::Unpack { from: 2, offset, length } }
                .encode(&mut edits);
        }
        edits
    };
    assert!(error_of(send(&mut model, merge, &unpack(3), &version)).contains("syntax"));
    assert_eq!(send(&mut model, merge, &unpack(2), &version), Value::Status("OK".into()));
    let values = [Value::Null, Value::Bulk("pack".into()), Value::Bulk("ed".into())];
    assert_eq!(model.say("MGET {a}staged {a}new {a}old"), Value::Array(values.into()));
}

#[test]
fn keys_must_share_a_slot() {
    let slot = |arguments: &[&str]| Call::new(Request::from_arguments(arguments)).unwrap().slot();
    assert_eq!(slot(&["MSET", "{a}1", "x", "{a}2", "y"]), slot(&["GET", "a"]));
    assert_eq!(slot(&["MSET", "a", "x", "b", "y"]), Err(Rejection::CrossSlot));
}

#[test]
fn errors_quote_little_and_escape_it() {
    let name = "\r\n+OK\x1b".repeat(1000);
    let error = error_of(Model::new(Protocol::Resp2).ask(&[&name, &name, &name]).value);
    assert!(error.len() < 1000 && !error.contains(|letter: char| letter.is_control()), "{error}");
}

#[test]
fn the_manual_lists_every_command() {
    let manual = concat!(
        include_str!("../../../docs/commands.md"),
        include_str!("../../../docs/internals/transfer.md")
    );
    for name in tenure_commands::commands()
        .filter(|command| !command.is_subcommand())
        .map(|command| command.name.to_uppercase())
    {
        assert!(["`", " "].iter().any(|end| manual.contains(&format!("`{name}{end}"))), "{name}");
    }
}

#[test]
fn a_script_is_told_which_command_is_unknown() {
    let error =
        error_of(Model::new(Protocol::Resp2).ask(&["EVAL", "redis.call('nosuch', 'secret')", "0"]).value);
    assert_eq!(error, "ERR Unknown command called from script: 'nosuch' script: on @user_script:1.");
}
