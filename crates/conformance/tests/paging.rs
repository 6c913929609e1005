//! Collections with pages: copying them, moving them in and out in parts, and parts that make no sense.

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tenure_collections::{Collection, Inline, MAPS, Map};
use tenure_conformance::{Family, Model, Script, Server};
use tenure_resp::{Protocol, Value};

const WHOLE: &Inline = &Inline { max_record_bytes: usize::MAX };

fn dump(model: &mut Model, key: &str) -> Option<(String, Bytes)> {
    match model.ask(&["TENURE.DUMP", key]).value.as_array()? {
        [Value::Integer(kind @ 2..), _, Value::Bulk(flat)] => Some((kind.to_string(), flat.clone())),
        _ => None,
    }
}

fn load_part(model: &mut Model, key: &str, kind: &str, part: &[u8]) -> Value {
    model.ask(&[b"TENURE.LOADPART", key.as_bytes(), kind.as_bytes(), b"0", part]).value
}

fn is_error(value: &Value, words: &str) -> bool {
    matches!(value, Value::Error(text) if String::from_utf8_lossy(text).contains(words))
}

fn large_sorted_set() -> Model {
    let mut model = Model::new(Protocol::Resp2);
    for first in (0..5000).step_by(100) {
        let members = String::from_iter((first..first + 100).map(|number| format!(" {number} m{number}")));
        assert_eq!(model.say(&format!("ZADD {{z}}a{members}")), Value::Integer(100));
    }
    assert!(model.pages.stored.len() > 1000);
    model
}

#[test]
fn a_copy_is_independent_and_a_dump_loads() {
    let mut model = large_sorted_set();
    let ((kind, flat), members) = (dump(&mut model, "{z}a").unwrap(), model.say("ZRANGE {z}a 0 -1"));
    assert_eq!(model.say("COPY {z}a {z}b"), Value::Integer(1));
    assert_eq!(model.say("ZREMRANGEBYRANK {z}a 10 -10"), Value::Integer(4981));
    model.ask(&[&b"TENURE.LOAD"[..], b"{z}c", kind.as_bytes(), b"0", &flat[..]]);
    model.say("RENAME {z}b {z}d");
    for key in ["{z}c", "{z}d"] {
        assert!(model.say(&format!("ZRANGE {key} 0 -1")) == members);
        let bytes = model.say(&format!("MEMORY USAGE {key}")).as_integer().unwrap();
        assert!((100_000..200_000).contains(&bytes), "{bytes}");
        assert_eq!(model.say(&format!("OBJECT ENCODING {key}")).as_text(), Some("skiplist"));
    }
}

#[test]
fn parts_are_adopted_only_when_all_have_come() {
    let mut model = large_sorted_set();
    let (kind, flat) = dump(&mut model, "{z}a").unwrap();
    let parts = Vec::from_iter(Collection::open(&flat, WHOLE).unwrap().parts(10_000).map(Result::unwrap));
    model.say("SET {z}b old");
    for part in &parts {
        assert!(is_error(&model.say("TENURE.ADOPT {z}b 10000 0 {z}new"), "lacks some parts"));
        assert_eq!(load_part(&mut model, "{z}new", &kind, part).as_text(), Some("OK"));
        assert!(is_error(&load_part(&mut model, "{z}new", &kind, part), "damaged"));
    }
    assert!(is_error(&load_part(&mut model, "{z}b", &kind, &parts[0]), "WRONGTYPE"));
    assert!(is_error(&load_part(&mut model, "{z}c", "0", &parts[0]), "does not come in parts"));
    assert!(is_error(&model.say("TENURE.ADOPT {z}new 10000 0 {z}new"), "the same"));
    assert!(is_error(&model.say("TENURE.ADOPT {z}b 10000 0 {z}new stale"), "CHANGED"));
    assert_eq!(model.say("TENURE.ADOPTNX {z}b 10000 0 {z}new"), Value::Null);
    assert_eq!(model.say("TENURE.ADOPT {z}b 10000 0 {z}new").as_text(), Some("OK"));
    assert_eq!(model.say("EXISTS {z}new"), Value::Integer(0));
    assert!(dump(&mut model, "{z}b") == Some((kind, flat)));
}

fn garbled(bytes: &[u8], dice: &mut ChaCha8Rng) -> Vec<u8> {
    let (mut bytes, at) = (bytes.to_vec(), dice.random_range(0..=bytes.len()));
    match dice.random_range(0..5) {
        0 => bytes.truncate(at),
        1 => bytes.insert(at, dice.random()),
        2 => bytes[at..].iter_mut().take(8).for_each(|byte| *byte = 0xff),
        3 => bytes[at..].iter_mut().take(8).for_each(|byte| *byte = 0),
        _ => bytes[at..].iter_mut().take(1).for_each(|byte| *byte = dice.random()),
    }
    bytes
}

fn spoiled(flat: &[u8], dice: &mut ChaCha8Rng) -> Bytes {
    let mut collection = Collection::open(flat, WHOLE).unwrap();
    for map in 0..MAPS as Map {
        let rank = dice.random_range(0..=collection.len(map));
        let Some((key, value)) = collection.at(map, rank).unwrap() else { continue };
        let (key, value) = (key.to_vec(), value.to_vec());
        match dice.random_range(0..8) {
            0 => drop(collection.remove(map, &key)),
            1 => drop(collection.remove_ranks(map, 0..u64::MAX)),
            2 => drop(collection.put(map, &key, &garbled(&value, dice))),
            3 => drop(collection.put(map, &garbled(&key, dice), &value)),
            4 => drop(collection.put(dice.random_range(0..MAPS as Map), &key, &value)),
            5 => collection.set_meta(&garbled(collection.meta(), dice)),
            _ => {}
        }
    }
    collection.finish().unwrap().head
}

/// No node can check a whole collection in one request, so any client can store one that breaks its type's rules.
#[test]
fn collections_that_break_their_types_rules_cause_no_panic() {
    let (seeds, mut loaded) = (std::env::var("SEEDS").map_or(6, |seeds| seeds.parse().unwrap()), 0);
    for (&family, seed) in Family::ALL.iter().flat_map(|family| (0..seeds).map(move |seed| (family, seed))) {
        let (mut model, mut dice) = (Model::new(Protocol::Resp3), ChaCha8Rng::seed_from_u64(seed));
        for command in Script::of(family, [6, 40][seed as usize % 2], seed).take(3000) {
            model.ask(&command);
            let key = command.get(1).filter(|_| dice.random_ratio(1, 8));
            if let Some((key, (kind, flat))) = key.and_then(|key| Some((key, dump(&mut model, key)?))) {
                let kind = if dice.random_ratio(1, 10) { dice.random_range(2..8).to_string() } else { kind };
                model.ask(&["DEL", key]);
                let reply = load_part(&mut model, key, &kind, &spoiled(&flat, &mut dice));
                loaded += u64::from(reply.as_text() == Some("OK"));
            }
        }
    }
    assert!(loaded > 100 * seeds, "{loaded}");
}
