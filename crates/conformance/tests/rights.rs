//! Every command asks for the access to each key that it really uses.

use std::collections::BTreeSet;

use tenure_commands::{Call, commands};
use tenure_conformance::{Family, Model, Script, Server};
use tenure_resp::{Protocol, Request, Value};

/// Whether the reply has a text of the stored value, other than a number or what the request said.
fn quotes(reply: &Value, stored: &[u8], request: &[String]) -> bool {
    match reply {
        Value::Array(items) => items.iter().any(|item| quotes(item, stored, request)),
        Value::Bulk(text) => {
            text.iter().any(u8::is_ascii_alphabetic)
                && stored.windows(text.len()).any(|part| part == text)
                && !request.iter().any(|word| word.as_bytes() == text)
        }
        _ => false,
    }
}

#[test]
fn no_command_changes_a_key_that_it_may_only_read_or_shows_one_that_it_may_only_write() {
    let mut untried = BTreeSet::from_iter(commands().filter(|it| it.is_keyed()).map(|it| it.name));
    let mut breaches = BTreeSet::new();
    for (&family, seed) in Family::ALL.iter().zip(0..) {
        let mut model = Model::new(Protocol::Resp2);
        for command in Script::of(family, 12, seed).take(20_000) {
            let Ok(call) = Call::new(Request::from_arguments(&command)) else { continue };
            let uses = Vec::from_iter(call.key_uses());
            let dump = |model: &mut Model| {
                Vec::from_iter(uses.iter().map(|&(key, _)| model.ask(&[b"TENURE.DUMP", key]).value))
            };
            let (before, reply, after) = (dump(&mut model), model.ask(&command).value, dump(&mut model));
            let (name, may_read) = (call.exact_command().name, uses.iter().any(|(_, it)| it.reads()));
            untried.retain(|&it| it != name && it != call.command().name);
            for ((&(key, _), before), after) in uses.iter().zip(&before).zip(&after) {
                if before != after && !uses.iter().any(|&(other, it)| other == key && it.writes()) {
                    breaches.insert((name, "writes"));
                }
                if let Some([.., Value::Bulk(stored)]) = before.as_array()
                    && !may_read
                    && quotes(&reply, stored, &command)
                {
                    breaches.insert((name, "reads"));
                }
            }
        }
    }
    assert!(breaches.is_empty(), "{breaches:?}");
    untried.retain(|name| !name.starts_with("tenure."));
    assert!(untried.is_empty(), "{untried:?} have no templates");
}
