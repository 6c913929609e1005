//! Libraries of functions, as fields of a hash.
//!
//! A call runs its library's text, which registers the functions, and then the one that it names. So it is a script like any
//! other: it travels with its text, and keeps nothing for the next.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use tenure_commands::{Call, Pattern, quote};
use tenure_resp::{Reply, ReplyParser, Request, Value};

use crate::eval::DECLARES_WRITES;
use crate::library::{check_key_count, compile};
use crate::{Eval, Source};

/// With a library's name, the field that has its text...
const TEXT: &[u8] = b"library ";
/// ...and the one that has the reply of its trial.
const LISTING: &[u8] = b"functions ";
const MOST_LIBRARIES: usize = 128;
const MOST_LISTING_BYTES: usize = 64 << 10;

/// Fields to set, or with `None` to remove.
type Changes = Vec<(Bytes, Option<Bytes>)>;

struct Function {
    name: Bytes,
    description: Option<Bytes>,
    flags: Vec<Bytes>,
}

struct Stored {
    source: Arc<Source>,
    listing: Bytes,
    functions: Vec<Function>,
    /// For each function, by its name in lower case.
    only_reads: HashMap<Vec<u8>, bool>,
}

impl Stored {
    /// It keeps copies, so as not to keep the whole catalog's bytes.
    fn new(text: &[u8], listing: &[u8]) -> Option<Stored> {
        let (source, listing) = (Arc::new(Source::new(text).ok()?), Bytes::copy_from_slice(listing));
        let functions = parse_listing(&listing)?;
        let only_reads =
            |it: &Function| (it.name.to_ascii_lowercase(), it.flags.iter().any(|flag| flag == "no-writes"));
        Some(Stored { source, listing, only_reads: functions.iter().map(only_reads).collect(), functions })
    }
}

#[derive(Default)]
pub struct Functions {
    libraries: BTreeMap<Bytes, Arc<Stored>>,
}

fn parse_listing(listing: &Bytes) -> Option<Vec<Function>> {
    let function = |listed: &Value| {
        let [name, description, flags] = listed.as_array()? else { return None };
        let flags = flags.as_array()?.iter().map(|flag| flag.as_bytes().cloned()).collect::<Option<_>>()?;
        Some(Function { name: name.as_bytes()?.clone(), description: description.as_bytes().cloned(), flags })
    };
    ReplyParser::default().parse(&mut listing[..].into()).ok()??.as_array()?.iter().map(function).collect()
}

impl Functions {
    pub fn names_in(fields: &BTreeMap<Bytes, Bytes>) -> impl Iterator<Item = &[u8]> {
        fields.keys().filter_map(|field| field.strip_prefix(TEXT))
    }

    /// Adds one library of `fields`. Returns whether that was slow, as it is unless `known` has the same.
    pub fn take_in(&mut self, name: &[u8], fields: &BTreeMap<Bytes, Bytes>, known: &Functions) -> bool {
        let [Some(text), Some(listing)] = [TEXT, LISTING].map(|kind| fields.get(&[kind, name].concat()[..]))
        else {
            return false;
        };
        let same = known.libraries.get(name).filter(|it| it.source.text() == text && it.listing == listing);
        let stored = same.cloned().or_else(|| Stored::new(text, listing).map(Arc::new));
        self.libraries.extend(stored.map(|stored| (Bytes::copy_from_slice(name), stored)));
        same.is_none()
    }

    /// A function's library, and whether it only reads.
    fn home_of(&self, function: &[u8]) -> Option<(&Bytes, &bool)> {
        let function = function.to_ascii_lowercase();
        self.libraries.iter().find_map(|(name, stored)| Some((name, stored.only_reads.get(&function)?)))
    }

    /// For an `FCALL` or an `FCALL_RO`.
    pub fn prepare(&self, mut call: Call) -> Eval {
        let source = match self.home_of(call.request().argument(1)) {
            None => Err("ERR Function not found".into()),
            Some((_, false)) if call.command().name == "fcall_ro" => Err(DECLARES_WRITES.into()),
            Some((library, only_reads)) => {
                if *only_reads {
                    let words = Vec::from_iter(
                        [&b"fcall_ro"[..]].into_iter().chain(call.request().arguments_from(1)),
                    );
                    call = Call::new(Request::from_arguments(&words)).expect("it takes the same arguments");
                }
                check_key_count(&call).map(|()| self.libraries[library].source.clone())
            }
        };
        Eval { call, source, rights: None }
    }

    /// The library's name, and a script that lists its functions.
    pub fn trial(text: &[u8]) -> Result<(Bytes, Eval), String> {
        if !text.starts_with(b"#!") {
            return Err("ERR Missing library metadata".into());
        }
        let source = compile(text)?;
        let name = source.library.clone().ok_or("ERR Library name was not given")?;
        if name.is_empty() || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') {
            return Err("ERR Library names can only contain letters, numbers, or underscores(_) and must be at least one character long".into());
        }
        let call = Call::new(Request::from_arguments(&["fcall_ro", "", "0"])).expect("it is well formed");
        Ok((name.into(), Eval { call, source: Ok(source), rights: None }))
    }

    pub fn has(&self, name: &[u8], text: &[u8]) -> bool {
        self.libraries.get(name).is_some_and(|stored| stored.source.text() == text)
    }

    pub fn adding(
        &self,
        name: &Bytes,
        text: &[u8],
        listing: &Bytes,
        replaces: bool,
    ) -> Result<Changes, String> {
        let (functions, exists) =
            (parse_listing(listing).unwrap_or_default(), self.libraries.contains_key(name));
        let is_taken = |it: &&Function| self.home_of(&it.name).is_some_and(|(home, _)| home != name);
        if exists && !replaces {
            Err(format!("ERR Library '{}' already exists", quote(name)))
        } else if functions.is_empty() {
            Err("ERR No functions registered".into())
        } else if let Some(taken) = functions.iter().find(is_taken) {
            Err(format!("ERR Function {} already exists", quote(&taken.name)))
        } else if listing.len() > MOST_LISTING_BYTES {
            Err(format!(
                "ERR the functions' names and descriptions are larger than the limit of {MOST_LISTING_BYTES} bytes"
            ))
        } else if !exists && self.libraries.len() >= MOST_LIBRARIES {
            Err(format!("ERR the cluster has reached the limit of {MOST_LIBRARIES} libraries"))
        } else {
            let fields = [(TEXT, Bytes::copy_from_slice(text)), (LISTING, listing.clone())];
            Ok(fields.map(|(kind, value)| ([kind, name].concat().into(), Some(value))).into())
        }
    }

    pub fn removing(&self, is_chosen: impl Fn(&[u8]) -> bool) -> Changes {
        let chosen = self.libraries.keys().filter(|name| is_chosen(name));
        chosen.flat_map(|name| [TEXT, LISTING].map(|kind| ([kind, name].concat().into(), None))).collect()
    }

    /// `FUNCTION LIST`.
    pub fn list(&self, pattern: &Pattern, with_code: bool, reply: &mut Reply<'_>) {
        let chosen = self.libraries.iter().filter(|(name, _)| pattern.matches(name));
        reply.array(chosen.clone().count());
        for (name, stored) in chosen {
            let Stored { source, functions, .. } = &**stored;
            reply.map(3 + usize::from(with_code));
            [b"library_name", &name[..], b"engine", b"LUA", b"functions"]
                .iter()
                .for_each(|word| reply.bulk(word));
            reply.array(functions.len());
            for Function { name, description, flags } in functions {
                reply.map(3);
                [b"name", &name[..], b"description"].iter().for_each(|word| reply.bulk(word));
                reply.bulk_or_null(description.as_deref());
                reply.bulk("flags");
                reply.set(flags.len());
                flags.iter().for_each(|flag| reply.status(flag.escape_ascii()));
            }
            if with_code {
                [b"library_code", source.text()].iter().for_each(|word| reply.bulk(word));
            }
        }
    }

    /// `FUNCTION STATS`.
    pub fn count(&self, reply: &mut Reply<'_>) {
        reply.map(2);
        reply.bulk("running_script");
        reply.null();
        reply.bulk("engines");
        reply.map(1);
        reply.bulk("LUA");
        reply.map(2);
        let functions = self.libraries.values().map(|stored| stored.only_reads.len()).sum();
        for (name, count) in [("libraries_count", self.libraries.len()), ("functions_count", functions)] {
            reply.bulk(name);
            reply.count(count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_library_that_has_changed_is_taken_in_anew() {
        let mut known = Functions::default();
        for (text_of_b, expected) in
            [("first", [true, true]), ("first", [false, false]), ("next", [false, true])]
        {
            let listing = "*1\r\n*3\r\n$1\r\nf\r\n$-1\r\n*0\r\n";
            let fields = [
                ("library a", ""),
                ("functions a", "*0\r\n"),
                ("library b", text_of_b),
                ("functions b", listing),
            ];
            let fields = fields.map(|(name, value)| (Bytes::from(name), Bytes::from(value))).into();
            let mut latest = Functions::default();
            let were_slow = Functions::names_in(&fields).map(|name| latest.take_in(name, &fields, &known));
            assert_eq!(Vec::from_iter(were_slow), expected);
            let call = Call::new(Request::from_arguments(&["FCALL", "F", "0"])).unwrap();
            assert_eq!(latest.prepare(call).source.unwrap().text(), text_of_b.as_bytes());
            known = latest;
        }
    }
}
