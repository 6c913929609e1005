use std::collections::{BTreeSet, VecDeque};
use std::mem;

use tenure_commands::Call;
use tenure_resp::{Request, Value};

use crate::script::TIME_STEP_SECONDS;
use crate::{Family, Script, Server};

const SHOWN_COMMANDS: usize = 12;
/// Of each command and reply in a report.
const SHOWN_LETTERS: usize = 1500;

/// Sends `steps` commands of the script to both servers, and panics at the first difference.
pub fn compare(script: Script, steps: usize, tenure: &mut impl Server, valkey: &mut impl Server) {
    let seed = script.seed();
    // Valkey lists only a small hash without deadlines in the order of arrival.
    let is_in_any_order = script.family() != Family::Plain;
    let mut history = VecDeque::new();
    let mut queued: Vec<Vec<String>> = Vec::new();
    for (step, mut command) in script.take(steps).enumerate() {
        if crosses_slots(&command) || is_unspecified(&command, valkey, !queued.is_empty()) {
            continue;
        }
        let (ours, theirs) = (tenure.ask(&command), valkey.ask(&command));
        command[0].make_ascii_uppercase();
        let same = match (&ours.value, &theirs.value) {
            (Value::Array(ours), Value::Array(theirs))
                if command[0] == "EXEC" && ours.len() == theirs.len() =>
            {
                let mut replies = ours.iter().zip(theirs).zip(mem::take(&mut queued).into_iter().skip(1));
                replies.all(|((ours, theirs), command)| agree(&command, ours, theirs))
            }
            (ours, theirs) => agree(&command, ours, theirs),
        };
        let same = same && (is_in_any_order || command[0] != "HGETALL" || ours.value == theirs.value);
        let same = same && (ours.marker, &ours.markers) == (theirs.marker, &theirs.markers)
            || would_wait(&ours.value, &theirs.value);
        history.truncate(SHOWN_COMMANDS - 1);
        history.push_front((command.clone(), theirs.value.clone()));
        assert!(
            same,
            "seed {seed}, step {step}:\n{}\nTenure: {}\nValkey: {}",
            Vec::from_iter(
                history.iter().rev().map(|(command, reply)| shortened(format!("{command:?} -> {reply:?}")))
            )
            .join("\n"),
            shortened(format!("{} {:?}", ours.markers.escape_ascii(), ours.value)),
            shortened(format!("{} {:?}", theirs.markers.escape_ascii(), theirs.value)),
        );
        let (our_events, their_events) = (tenure.take_events(), events_until_quiet(&command, valkey));
        assert!(
            agree_on_events(&command[0], our_events.clone(), their_events.clone()),
            "seed {seed}, step {step}: {}\nTenure: {our_events:?}\nValkey: {their_events:?}",
            shortened(format!("{command:?} -> {:?}", theirs.value)),
        );
        match (theirs.value.as_text(), &command[0][..]) {
            (Some("QUEUED"), _) | (Some("OK"), "MULTI") => queued.push(command),
            (_, "EXEC" | "DISCARD") => queued.clear(),
            (_, "SPOP") if command.len() > 1 => {
                pop_the_same(&command[1], &ours.value, &theirs.value, valkey);
                valkey.take_events();
            }
            _ => {}
        }
    }
}

/// Valkey's `MSETEX` stores keys whose deadline has passed, and only a later command finds them expired.
fn events_until_quiet(command: &[String], valkey: &mut impl Server) -> Vec<[String; 2]> {
    let mut events = valkey.take_events();
    if events.iter().any(|[_, event]| event == "expire") {
        valkey.ask(&[&["EXISTS".into()], command].concat());
        events.extend(valkey.take_events());
    }
    events
}

fn agree_on_events(name: &str, mut ours: Vec<[String; 2]>, mut theirs: Vec<[String; 2]>) -> bool {
    // Each key's events have an order. These commands take their keys in another.
    if matches!(name, "MSETEX" | "XREADGROUP") {
        [&mut ours, &mut theirs].into_iter().for_each(|events| events.sort_by_key(|[key, _]| key.clone()));
    }
    ours == theirs
}

/// Reads each key whole from both servers, and panics at the first difference.
pub fn assert_same_keys(keys: &[String], one: &mut impl Server, other: &mut impl Server) {
    for key in keys {
        let read = match other.ask(&["TYPE", key]).value.as_text() {
            Some("zset") => "ZRANGE key 0 -1 WITHSCORES",
            Some("set") => "SMEMBERS key",
            Some("list") => "LRANGE key 0 -1",
            Some("stream") => "XINFO STREAM key FULL COUNT 0",
            Some("hash") => "HGETALL key",
            _ => "GET key",
        };
        for question in [read, "PEXPIRETIME key"] {
            let command = Vec::from_iter(question.split(' ').map(|word| word.replace("key", key)));
            let (ours, theirs) = (one.ask(&command).value, other.ask(&command).value);
            let shown = |value: &Value| shortened(format!("{value:?}"));
            assert!(agree(&command, &ours, &theirs), "{command:?}:\n{}\n{}", shown(&ours), shown(&theirs));
        }
    }
}

/// An argument too many can make a key of another. Only a cluster minds.
fn crosses_slots(command: &[String]) -> bool {
    Call::new(Request::from_arguments(command)).is_ok_and(|call| call.key_count() > 1 && call.slot().is_err())
}

fn shortened(text: String) -> String {
    text.chars().take(SHOWN_LETTERS).collect()
}

/// Whether Valkey's answer is an accident, or differs as the manual says.
fn is_unspecified(command: &[String], valkey: &mut impl Server, is_in_transaction: bool) -> bool {
    let has = |wanted: &str| command.iter().any(|word| word.eq_ignore_ascii_case(wanted));
    let has_degrees =
        |sign: f64| command.iter().any(|word| word.parse().is_ok_and(|degrees: f64| degrees * sign > 100.0));
    // A polygon cannot cross the meridian of 180°.
    if has("BYPOLYGON") && has_degrees(1.0) && has_degrees(-1.0) {
        return true;
    }
    if !is_in_transaction && overlooks_members(command, valkey) == Some(true) {
        return true;
    }
    // Valkey saturates the least integer upwards.
    if has("SAT") && has(&i64::MIN.to_string()) {
        return true;
    }
    // Appending can make a hexadecimal float.
    if let [name, key, _] = command
        && name.eq_ignore_ascii_case("INCRBYFLOAT")
        && !is_in_transaction
    {
        return valkey.ask(&["GETRANGE", key, "0", "1"]).value.as_text() == Some("0x");
    }
    // Its error leaves no new consumer behind.
    if has("XREADGROUP") && has("BLOCK") {
        return !is_in_transaction;
    }
    // A range of names means nothing among different scores. Only what a small set makes of a whole one is copied.
    let is_by_name = command[0].to_uppercase().contains("LEX") || has("BYLEX");
    let Some(key) = command.get(1).filter(|_| is_by_name) else { return false };
    let mut end = |rank| valkey.ask(&["ZRANGE", key, rank, rank, "WITHSCORES"]).value;
    let score = |end: Value| leaves(&end).last().map(|&score| score.clone());
    is_in_transaction
        || score(end("0")) != score(end("-1"))
            && (has("LIMIT") || valkey.ask(&["OBJECT", "ENCODING", key]).value.as_text() != Some("listpack"))
}

/// Whether Valkey's search of a circle leaves out members that lie within it by Valkey's own measure. It can if the circle
/// has a pole in it.
fn overlooks_members(command: &[String], valkey: &mut impl Server) -> Option<bool> {
    /// No place is nearer to a pole.
    const LEAST_MILES: f64 = 340.0;
    let words = Vec::from_iter(command.iter().map(String::as_str));
    let option = |name: &str, length| words.windows(length).find(|words| words[0].eq_ignore_ascii_case(name));
    let (centre, size) = match words[0].to_uppercase().trim_end_matches("_RO") {
        "GEORADIUS" => ([&["FROMLONLAT"], words.get(2..4)?].concat(), words.get(4..6)?),
        "GEORADIUSBYMEMBER" => (vec!["FROMMEMBER", words.get(2)?], words.get(3..5)?),
        _ => (option("FROMLONLAT", 3).or(option("FROMMEMBER", 2))?.to_vec(), &option("BYRADIUS", 3)?[1..]),
    };
    let key = words[1 + usize::from(words[0].eq_ignore_ascii_case("GEOSEARCHSTORE"))];
    let radius: f64 = size[0].parse().ok().filter(|&radius| radius > LEAST_MILES)?;
    let is_within =
        |found: &&Value| leaves(found)[1].as_text().and_then(|text| text.parse().ok()) < Some(radius);
    let [found, all] = [size[0], "1e9"].map(|reach| {
        let search = [&["GEOSEARCH", key], &centre[..], &["BYRADIUS", reach, size[1], "WITHDIST"]].concat();
        Some(valkey.ask(&search).value.as_array()?.iter().filter(is_within).count())
    });
    Some(found? < all?)
}

fn would_wait(ours: &Value, theirs: &Value) -> bool {
    matches!((ours, theirs), (Value::Error(text), Value::Null) if text.starts_with(b"WOULDWAIT"))
}

/// Puts back what Valkey chose, and takes what Tenure chose, which must be distinct members.
fn pop_the_same(key: &str, ours: &Value, theirs: &Value, valkey: &mut impl Server) {
    let [ours, theirs] = [ours, theirs].map(|popped| {
        let members = leaves(popped).into_iter().filter_map(|member| member.as_text());
        members.collect::<BTreeSet<_>>()
    });
    assert_eq!(ours.len(), theirs.len());
    for (command, one, other) in [("SADD", &theirs, &ours), ("SREM", &ours, &theirs)] {
        let members = Vec::from_iter(one.difference(other).copied());
        if !members.is_empty() {
            let changed = valkey.ask(&[&[command, key], &members[..]].concat()).value;
            assert_eq!(changed, Value::Integer(members.len() as i64));
        }
    }
}

fn leaves(value: &Value) -> Vec<&Value> {
    value.as_array().map_or_else(|| vec![value], |items| items.iter().flat_map(leaves).collect())
}

fn agree(command: &[String], ours: &Value, theirs: &Value) -> bool {
    if matches!(ours, Value::Error(_)) || matches!(theirs, Value::Error(_)) {
        return ours == theirs;
    }
    let has = |option: &str| command.iter().any(|word| word.eq_ignore_ascii_case(option));
    let in_any_order = |ours: &Value, theirs: &Value, width: usize| {
        let [ours, theirs] = [ours, theirs].map(|value| {
            let mut groups = Vec::from_iter(value.as_array()?.chunks(width));
            groups.sort();
            Some(groups)
        });
        ours.is_some() && ours == theirs
    };
    match &command[0][..] {
        _ if ours == theirs => true,
        "SPOP" | "SRANDMEMBER" | "ZRANDMEMBER" | "HRANDFIELD" => leaves(ours).len() == leaves(theirs).len(),
        "SMEMBERS" | "SUNION" | "SINTER" | "SDIFF" | "HKEYS" | "HVALS" => in_any_order(ours, theirs, 1),
        "HGETALL" => in_any_order(ours, theirs, 2),
        "SSCAN" | "ZSCAN" | "HSCAN" => match (ours.as_array(), theirs.as_array()) {
            (Some([our_cursor, ours]), Some([cursor, theirs])) => {
                let width = if command[0] == "SSCAN" || has("NOSCORES") || has("NOVALUES") { 1 } else { 2 };
                our_cursor == cursor
                    && in_any_order(&with_plain_numbers(ours), &with_plain_numbers(theirs), width)
            }
            _ => false,
        },
        // Valkey keeps the last count in a HyperLogLog's header.
        "GET" | "GETDEL" => [ours, theirs]
            .map(|value| value.as_bytes()?.strip_prefix(b"HYLL")?.get(12..))
            .windows(2)
            .all(|both| both[0].is_some() && both[0] == both[1]),
        "XINFO" | "XPENDING" => without_circumstances(ours) == without_circumstances(theirs),
        _ if has("ANY") => leaves(ours).len() == leaves(theirs).len(),
        name if name.starts_with("GEO") => !has("ASC") && !has("DESC") && in_any_order(ours, theirs, 1),
        name if name.contains('Z') => with_plain_numbers(ours) == with_plain_numbers(theirs),
        name => agree_on_time(name, ours, theirs),
    }
}

/// Tenure has only one zero. And Valkey sometimes writes 17 digits where fewer would do, or pads an exponent.
fn with_plain_numbers(value: &Value) -> Value {
    let is_odd = |text: &&str| *text == "-0" || text.len() > 16 || text.contains("e-");
    match (value, value.as_text().filter(is_odd).and_then(|text| text.parse().ok())) {
        (Value::Array(items), _) => Value::Array(items.iter().map(with_plain_numbers).collect()),
        (_, Some(number)) => Value::Bulk(tenure_commands::double_text(number).into()),
        _ => value.clone(),
    }
}

/// Blanks times, and what Valkey says of its own structures.
fn without_circumstances(value: &Value) -> Value {
    let Value::Array(items) = value else { return value.clone() };
    let is_pending_entry = matches!(&items[..], [Value::Bulk(_), .., Value::Integer(_), Value::Integer(_)]);
    let is_named = |name: &Value| {
        name.as_text().is_some_and(|name| {
            name.starts_with("radix") || name.ends_with("-time") || name == "idle" || name == "inactive"
        })
    };
    let blanked = items.iter().enumerate().map(|(at, item)| match item {
        Value::Integer(0..)
            if at > 0 && is_named(&items[at - 1]) || is_pending_entry && at + 2 == items.len() =>
        {
            Value::Null
        }
        _ => without_circumstances(item),
    });
    Value::Array(blanked.collect())
}

/// The two servers read their clocks at different moments. Only times of absolute origin are exact.
fn agree_on_time(command: &str, ours: &Value, theirs: &Value) -> bool {
    if let (Value::Array(ours), Value::Array(theirs), Some(command)) =
        (ours, theirs, command.strip_prefix('H'))
    {
        let is_near = |(ours, theirs)| ours == theirs || agree_on_time(command, ours, theirs);
        return ours.len() == theirs.len() && ours.iter().zip(theirs).all(is_near);
    }
    let (slack, exact_from) = match command {
        "TTL" => (TIME_STEP_SECONDS / 2, i64::MAX),
        "PTTL" => (TIME_STEP_SECONDS * 500, i64::MAX),
        "EXPIRETIME" => (TIME_STEP_SECONDS / 2, 90_000_000_000),
        "PEXPIRETIME" => (TIME_STEP_SECONDS * 500, 90_000_000_000_000),
        _ => return false,
    };
    match (ours, theirs) {
        (&Value::Integer(ours @ 1..), &Value::Integer(theirs @ 1..)) if theirs < exact_from => {
            ours.abs_diff(theirs) < slack
        }
        _ => false,
    }
}
