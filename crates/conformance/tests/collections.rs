//! What a comparison with Valkey cannot show: chance, cursors, costs, and input that no client should send.

use std::collections::{BTreeMap, BTreeSet};

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tenure_conformance::{Family, Model, Script, Server};
use tenure_resp::{Protocol, Value};

fn roomy_model() -> Model {
    let mut model = Model::new(Protocol::Resp2);
    model.max_value_bytes = 4 << 20;
    model
}

fn texts(reply: &Value) -> Vec<String> {
    reply.as_array().unwrap().iter().map(|item| item.as_text().unwrap().to_owned()).collect()
}

fn error_of(reply: Value) -> String {
    let Value::Error(text) = reply else { panic!("{reply:?} is not an error") };
    String::from_utf8_lossy(&text).into_owned()
}

fn naming(command: &str, count: usize, mut argument: impl FnMut(usize) -> String) -> String {
    (0..count).fold(command.to_owned(), |line, number| line + " " + &argument(number))
}

#[test]
fn the_nearest_few_are_found_without_measuring_the_rest() {
    let (mut model, mut random) = (roomy_model(), ChaCha8Rng::seed_from_u64(1));
    let mut place = || format!("{} {}", random.random_range(13.0..13.8), random.random_range(52.3..52.7));
    model.say(&naming("GEOADD city", 30_000, |number| format!("{} d{number}", place())));
    for _ in 0..5 {
        let search = format!("GEOSEARCH city FROMLONLAT {} BYRADIUS 500 km ASC", place());
        let before = model.pages.asked.get();
        let nearest = texts(&model.say(&format!("{search} COUNT 20")));
        let between = model.pages.asked.get();
        let all = texts(&model.say(&search));
        assert_eq!((all.len(), &nearest[..]), (30_000, &all[..20]));
        let after = model.pages.asked.get();
        assert!((between - before) * 5 < after - between, "{before}, {between}, {after}");
    }
}

#[test]
fn places_on_the_edges_of_the_map_are_found() {
    let mut model = roomy_model();
    model.say(&naming("GEOADD world 180 85.05112878 corner", 100, |number| format!("{number} 0 p{number}")));
    assert_eq!(texts(&model.say("GEOSEARCH world FROMLONLAT -179.99 85.05 BYRADIUS 1 km")), ["corner"]);
}

#[test]
fn a_list_keeps_its_order_through_insertions_at_one_point() {
    for (side, chases) in [("BEFORE", false), ("AFTER", false), ("BEFORE", true), ("AFTER", true)] {
        let (mut model, mut expected) = (roomy_model(), Vec::from_iter(["a", "b", "c"].map(String::from)));
        model.say("RPUSH list a b c");
        for (number, mut pivot) in (0..3).zip(expected.clone()) {
            for new in (0..400).map(|step| format!("{number}-{step}")) {
                model.say(&format!("LINSERT list {side} {pivot} {new}"));
                let at = expected.iter().position(|element| *element == pivot).unwrap();
                expected.insert(at + usize::from(side == "AFTER"), new.clone());
                if chases {
                    pivot = new;
                }
            }
        }
        model.say("LPUSH list first");
        model.say("RPUSH list last");
        assert_eq!(texts(&model.say("LRANGE list 1 -2")), expected);
    }
}

#[test]
fn a_scan_gives_once_each_member_that_is_there_throughout() {
    for (add, remove, scan, words) in
        [("SADD key", "SREM", "SSCAN", "m"), ("ZADD key", "ZREM", "ZSCAN", "1 m")]
    {
        let (mut model, mut cursor, mut seen, mut pages) = (roomy_model(), "0".to_owned(), Vec::new(), 0);
        model.say(&naming(add, 2000, |number| words.replace('m', &format!("m{number}"))));
        while pages == 0 || cursor != "0" {
            let page = model.say(&format!("{scan} key {cursor} COUNT 20"));
            let [next, members] = page.as_array().unwrap() else { panic!("{page:?}") };
            seen.extend(
                texts(members).into_iter().filter_map(|member| member.strip_prefix('m')?.parse::<u32>().ok()),
            );
            (cursor, pages) = (next.as_text().unwrap().to_owned(), pages + 1);
            model.say(&format!("{remove} key m{}", 1000 + pages));
            model.say(&format!("{add} {}", words.replace('m', &format!("new{pages}"))));
        }
        seen.retain(|&number| number < 1000);
        seen.sort_unstable();
        assert!(pages > 50 && seen == Vec::from_iter(0..1000), "{scan}: {pages} pages");
    }
}

#[test]
fn every_member_is_as_likely_to_be_chosen() {
    let mut model = roomy_model();
    model.say(&naming("SADD set", 10, |number| number.to_string()));
    model.say(&naming("ZADD sorted", 10, |number| format!("1 {number}")));
    for (command, repeats) in
        [("SRANDMEMBER set -5", true), ("ZRANDMEMBER sorted 5", false), ("SPOP copy 5", false)]
    {
        let (mut counts, mut has_repeated) = (BTreeMap::<_, u32>::new(), false);
        for _ in 0..2000 {
            model.say("COPY set copy REPLACE");
            let chosen = texts(&model.say(command));
            has_repeated |= BTreeSet::from_iter(&chosen).len() < 5;
            chosen.into_iter().for_each(|member| *counts.entry(member).or_default() += 1);
        }
        // Eight standard deviations.
        assert!(
            counts.len() == 10 && counts.values().all(|count| count.abs_diff(1000) < 240),
            "{command}: {counts:?}"
        );
        assert_eq!(has_repeated, repeats, "{command}");
    }
}

#[test]
fn small_requests_cannot_ask_for_huge_work() {
    let mut model = roomy_model();
    model.say(&format!("SADD set {}", "m".repeat(100_000)));
    model.say("SETRANGE long 20000 x");
    for command in [
        "SRANDMEMBER set -9000000000000",
        "SRANDMEMBER set -1000",
        "LCS long long",
        "SETBIT bits 4294967295 1",
    ] {
        assert!(error_of(model.say(command)).contains("limit"), "{command}");
    }
}

#[test]
fn removing_most_members_costs_only_what_is_kept() {
    let mut model = roomy_model();
    for first in [0, 30_000] {
        model.say(&naming("RPUSH list", 30_000, |number| (first + number).to_string()));
        model.say(&naming("ZADD sorted", 30_000, |number| format!("{0} {0}", first + number)));
    }
    for (key, removal, read, kept) in [
        ("list", "LTRIM list 7 9", "LRANGE list 0 -1", ["7", "8", "9"]),
        ("sorted", "ZREMRANGEBYSCORE sorted (1 59998", "ZRANGE sorted 0 -1", ["0", "1", "59999"]),
    ] {
        model.say(&format!("PEXPIRE {key} 5000"));
        let before = model.pages.asked.get();
        model.say(removal);
        let asked = model.pages.asked.get() - before;
        assert!(asked < 10_000, "{key}: {asked}");
        assert_eq!(texts(&model.say(read)), kept);
        assert_eq!(model.say(&format!("PTTL {key}")), Value::Integer(5000));
    }
}

#[test]
fn an_approximate_trim_keeps_at_least_what_was_asked() {
    let mut model = roomy_model();
    for added in 1..=1000 {
        model.say("XADD stream MAXLEN ~ 250 * field value");
        assert!((added.min(250)..350).contains(&model.say("XLEN stream").as_integer().unwrap()));
    }
    assert_eq!(model.say("XTRIM stream MAXLEN ~ 0 LIMIT 150"), Value::Integer(100));
}

#[test]
fn a_blocking_command_tells_its_front_that_it_would_wait() {
    let mut model = roomy_model();
    for command in ["BLPOP a b 0", "BZPOPMIN a 1", "BLMOVE a b LEFT LEFT 0", "XREAD BLOCK 0 STREAMS a $"] {
        assert!(error_of(model.say(command)).contains("WOULDWAIT"), "{command}");
    }
}

/// The model panics at a broken contract or reply, and this build at an overflow.
#[test]
fn no_argument_makes_a_command_panic() {
    const EXTREMES: &str = "9223372036854775807 -9223372036854775808 -9223372036854775807 18446744073709551615 4294967295 \
        2147483648 -2147483649 0 -1 1 1e308 -1e308 5e-324 inf -inf nan ( [ + - * $ > ~  18446744073709551615-18446744073709551615 \
        18446744073709551615-* STORE STREAMS FIELDS COUNT LIMIT #9223372036854775807";
    let (extremes, mut random) = (Vec::from_iter(EXTREMES.split(' ')), ChaCha8Rng::seed_from_u64(1));
    for (&family, seed) in Family::ALL.iter().zip(0..) {
        let (mut model, mut answered) = (Model::new(Protocol::Resp3), 0);
        model.max_value_bytes = 1 << 16;
        for mut command in Script::of(family, 12, seed).take(20_000) {
            for argument in &mut command[1..] {
                if random.random_ratio(1, 10) {
                    *argument = extremes.choose(&mut random).unwrap().to_string();
                }
            }
            answered += usize::from(model.ask(&command).marker != '-');
        }
        assert!(answered > 2000, "{family:?}: {answered}");
    }
}

#[test]
fn no_loaded_value_makes_a_command_panic() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for (&family, seed) in Family::ALL.iter().zip(0..) {
        let (mut model, script) = (roomy_model(), Script::of(family, 12, seed));
        let (keys, mut loaded) = (script.keys(), 0);
        for command in script.take(10_000) {
            model.ask(&command);
            let key = keys.choose(&mut random).unwrap().as_bytes();
            let dump = model.ask(&[b"TENURE.DUMP", key]).value;
            let Some([Value::Integer(kind), _, Value::Bulk(value)]) = dump.as_array() else { continue };
            let mut value = value.to_vec();
            let (at, new) = (
                random.random_range(0..=value.len()),
                *[0, 1, 0x7f, 0x80, 0xff].choose(&mut random).unwrap(),
            );
            if let Some(byte) = value.get_mut(at).filter(|_| random.random_ratio(1, 4)) {
                *byte = new;
                let load =
                    [b"TENURE.LOAD", key, kind.to_string().as_bytes(), b"0", &value].map(<[u8]>::to_vec);
                loaded += usize::from(model.ask(&load).marker == '+');
            }
        }
        assert!(loaded > 10, "{family:?}: {loaded}");
    }
}

#[test]
fn a_capped_stream_stays_short_at_any_limit() {
    for limit in [1, 50, 99, 100, 101] {
        let mut model = Model::new(Protocol::Resp2);
        for _ in 0..1000 {
            model.say(&format!("XADD stream MAXLEN ~ 100 LIMIT {limit} * field value"));
        }
        assert!(matches!(model.say("XLEN stream"), Value::Integer(100..200)), "{limit}");
    }
}

#[test]
fn places_at_the_edges_of_the_map_are_each_found_once() {
    for (longitude, pole) in [("180", "85.05112878"), ("180", "-85.05112878"), ("-180", "85.05112878")] {
        let mut model = Model::new(Protocol::Resp2);
        for name in 0..80 {
            model.say(&format!("GEOADD edge {longitude} {} {name}", name - 40));
            model.say(&format!("GEOADD corner {longitude} {pole} {name}"));
        }
        let mut count = |search: &str| model.say(&format!("GEOSEARCH {search}")).as_array().unwrap().len();
        assert!((0..80).all(|name| count(&format!("edge FROMMEMBER {name} BYRADIUS 0 m")) == 1));
        assert_eq!(count("edge FROMMEMBER 40 BYRADIUS 9000 km"), 80);
        assert_eq!(count("corner FROMMEMBER 0 BYRADIUS 100 km"), 80);
    }
}
