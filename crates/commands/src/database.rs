//! A key is a database and a name. This is the one place that turns the pair into the bytes that are stored, and back.
//!
//! S37: a numbered database's keys are stored under a prefix, whose hash tag puts them all in one slot. A call gets the
//! prefix as it is read, and a reply that names a key leaves it out. So a store need know nothing of databases.
//!
//! S61: no two pairs are stored alike, so no name reaches into another database, or into the cluster's own.

use std::borrow::Cow;

use bytes::Bytes;
use tenure_resp::{Request, key_slot, parse_integer, tag_of};

use crate::key_positions::Keys;
use crate::{Access, Call, Rejection};

/// The first byte of every prefix. No text in UTF-8 has it.
const MARK: u8 = 0xff;
const START: &[u8] = b"\xffdb{";
const END: &[u8] = b"}\xff";
const CATALOG: &[u8] = b"\xffdb{16}\xffcatalog";
/// With a number and a closing brace, it begins the cluster's other keys.
const OWN: &[u8] = b"\xfftenure{";
const FLUSH: &str = "flush";
const WAY: &str = "via";
/// Of a node's id, which is random. With more, the key would be too long for the smallest pools.
const WAY_DIGITS: usize = 12;
/// Goes before a name of database 0 that would pass for another key. It has no brace, so the name keeps its slot.
const ESCAPE: &[u8] = b"\xffdb0\xff";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Database(u8);

impl Database {
    /// Of those that a client can select.
    pub const COUNT: u8 = 16;
    /// Its keys are spread over all slots.
    pub const MAIN: Database = Database(0);
    /// For what a cluster keeps about itself. Its keys are stored as they are named.
    pub const SYSTEM: Database = Database(Database::COUNT);

    pub fn numbered(number: i64) -> Option<Database> {
        u8::try_from(number).ok().filter(|&number| number < Database::COUNT).map(Database)
    }

    /// The argument of `SELECT`. An error is the reply's text.
    pub fn parse(text: &[u8]) -> Result<Database, &'static str> {
        let number = parse_integer(text).ok_or("ERR value is not an integer or out of range")?;
        Database::numbered(number).ok_or("ERR DB index is out of range")
    }

    pub fn number(self) -> u8 {
        self.0
    }

    /// A stored key's database, and its name there.
    #[inline]
    pub fn of(stored: &[u8]) -> (Database, &[u8]) {
        if Database::is_ordinary(stored) { (Database::MAIN, stored) } else { Database::of_marked(stored) }
    }

    fn of_marked(stored: &[u8]) -> (Database, &[u8]) {
        let unescaped = || stored.strip_prefix(ESCAPE).filter(|name| needs_escape(name));
        Database::other_than_main(stored).unwrap_or_else(|| (Database::MAIN, unescaped().unwrap_or(stored)))
    }

    fn other_than_main(stored: &[u8]) -> Option<(Database, &[u8])> {
        let has_tag = |rest: &[u8]| {
            let digits = rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
            digits > 0 && rest.get(digits) == Some(&b'}')
        };
        if stored == CATALOG || stored.strip_prefix(OWN).is_some_and(has_tag) {
            return Some((Database::SYSTEM, stored));
        }
        let (number, rest) = match stored.strip_prefix(START)? {
            [b'1', units @ b'0'..=b'5', rest @ ..] => (10 + (units - b'0'), rest),
            [units @ b'1'..=b'9', rest @ ..] => (units - b'0', rest),
            _ => return None,
        };
        Some((Database(number), rest.strip_prefix(END)?))
    }

    /// The database whose users and flushes reach a stored key. For the cluster's own that is 0, and for the catalog none.
    /// H45: nor has the mark of a promotion one.
    pub fn in_charge_of(stored: &[u8]) -> Option<Database> {
        match Database::of(stored).0 {
            Database::SYSTEM => (stored != CATALOG && StandbyKey::of(stored) != Some(StandbyKey::Promoted))
                .then_some(Database::MAIN),
            database => Some(database),
        }
    }

    /// A quick test that is true of nearly every name that database 0 stores as it is, and of no other.
    #[inline(always)]
    pub fn is_ordinary(name: &[u8]) -> bool {
        name.first() != Some(&MARK)
    }

    pub fn stored(self, name: &[u8]) -> Cow<'_, [u8]> {
        let stored: Cow<'_, [u8]> = match self {
            Database::MAIN if needs_escape(name) => [ESCAPE, name].concat().into(),
            Database::MAIN | Database::SYSTEM => name.into(),
            Database(number) => [START, number.to_string().as_bytes(), END, name].concat().into(),
        };
        debug_assert_eq!(Database::of(&stored), (self, name), "S61");
        stored
    }

    /// The hash that holds the cluster's functions and settings.
    pub fn catalog_key() -> Bytes {
        Bytes::from_static(CATALOG)
    }

    /// A `DEL` that names this last is part of a flush, and so has no events. No client can name it, and nothing is stored there.
    pub fn flush_key(slot: u16) -> Bytes {
        Database::own_key(tag_of(slot), FLUSH)
    }

    pub(crate) fn is_flush_key(stored: &[u8]) -> bool {
        Database::of(stored).0 == Database::SYSTEM && stored.ends_with(FLUSH.as_bytes())
    }

    /// S320: a `WATCH` that names this last came through that node. No client can name it, and nothing is stored there.
    pub fn way_key(slot: u16, node: u128) -> Bytes {
        Database::own_key(tag_of(slot), &format!("{WAY}{:0WAY_DIGITS$x}", node % (1 << (4 * WAY_DIGITS))))
    }

    pub fn is_way_key(stored: &[u8]) -> bool {
        Database::of(stored).0 == Database::SYSTEM
            && stored[..stored.len().saturating_sub(WAY_DIGITS)].ends_with(WAY.as_bytes())
    }

    /// One of the cluster's own keys, in the slot of the hash tag `tag`.
    pub fn own_key(tag: u32, name: &str) -> Bytes {
        [OWN, format!("{tag}}}{name}").as_bytes()].concat().into()
    }

    /// For the cluster's own, that of the catalog.
    pub fn slot(self) -> Option<u16> {
        match self {
            Database::MAIN => None,
            Database::SYSTEM => Some(key_slot(CATALOG)),
            _ => Some(key_slot(&self.stored(b""))),
        }
    }
}

/// The cluster's own keys that `tenure standby` keeps. Their tags are from 1 to [`Database::COUNT`].
#[derive(Clone, Copy, PartialEq)]
pub enum StandbyKey {
    State,
    Target,
    Promoted,
}

impl StandbyKey {
    pub fn with_tag(self, tag: u8) -> Bytes {
        let name = match self {
            StandbyKey::State => "standby",
            StandbyKey::Target => "standby-target",
            StandbyKey::Promoted => "standby-promoted",
        };
        Database::own_key(tag.into(), name)
    }

    pub(crate) fn of(stored: &[u8]) -> Option<StandbyKey> {
        let digits = stored.strip_prefix(OWN)?.split(|&byte| byte == b'}').next()?;
        let tag = parse_integer(digits)?.try_into().ok().filter(|tag| (1..=Database::COUNT).contains(tag))?;
        [StandbyKey::State, StandbyKey::Target, StandbyKey::Promoted]
            .into_iter()
            .find(|it| it.with_tag(tag) == stored)
    }
}

fn needs_escape(mut name: &[u8]) -> bool {
    while let Some(rest) = name.strip_prefix(ESCAPE) {
        name = rest;
    }
    Database::other_than_main(name).is_some()
}

/// As the client knows it.
pub fn plain_name(stored: &[u8]) -> &[u8] {
    Database::of(stored).1
}

impl Call {
    /// What a script that names no key is given, so that it has a slot and a database. It is left out of `KEYS`.
    pub const STAND_IN_KEY: &[u8] = b"\xff\xffno key";

    /// If so, it need not be put [in database](Self::in_database) 0.
    #[inline(always)]
    pub fn has_ordinary_keys(&self) -> bool {
        (0..self.key_count()).all(|key| Database::is_ordinary(self.key(key)))
    }

    /// The same call, on that database's keys. A call that has waited its turn may come here again, and stays as it is.
    ///
    /// In database 0, the commands that copy a cluster name keys as they are stored. They may only read the catalog.
    pub fn in_database(self, database: Database) -> Result<Call, Rejection> {
        let (request, command, is_main) = (self.request(), self.command(), database == Database::MAIN);
        let has_keys = command.keys != Keys::None && command.has_stored_keys();
        if self.is_in_database || !has_keys || is_main && self.has_ordinary_keys() {
            return Ok(self);
        }
        if is_main && command.is_tenures_own() {
            let has_catalog = (0..self.key_count()).any(|key| self.key(key) == CATALOG);
            return if has_catalog && self.access() != Access::Read {
                Err(Rejection::Catalog)
            } else {
                Ok(self)
            };
        }
        let mut arguments = Vec::from_iter(request.arguments_from(0).map(Cow::from));
        for at in (0..self.key_count()).map(|key| command.keys.position(request, 0, key)) {
            arguments[at] = database.stored(request.argument(at));
        }
        if command.keys == Keys::Script && request.argument(2) == b"0" {
            arguments.splice(2..3, [b"1".into(), database.stored(Call::STAND_IN_KEY)]);
        }
        let mut call = Call::new(Request::from_arguments(&arguments))?;
        call.is_in_database = true;
        Ok(call)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn call(words: &[&[u8]]) -> Call {
        Call::new(Request::from_arguments(words)).unwrap()
    }

    #[test]
    fn no_two_names_are_stored_alike_and_each_keeps_its_slot() {
        let databases = (0..Database::COUNT).map(Database);
        let pieces = [&b""[..], b"a{b}", START, b"1", b"16", END, ESCAPE, CATALOG, OWN, b"\xffdb{1}\xff"];
        let longer = |names: Vec<Vec<u8>>, _| {
            names.iter().flat_map(|it| pieces.map(|more| [it, more].concat())).collect()
        };
        for name in (0..4).fold(vec![Vec::new()], longer) {
            for database in databases.clone() {
                let stored = database.stored(&name);
                assert_eq!(Database::of(&stored), (database, &name[..]));
                assert_eq!(key_slot(&stored), database.slot().unwrap_or(key_slot(&name)));
            }
            // Whatever an earlier release has stored is some key.
            let (database, plain) = Database::of(&name);
            assert_eq!(database.stored(plain), name);
        }
        assert_eq!(BTreeSet::from_iter(databases.map(Database::slot)).len(), 16);
        for plain in [&b"\xffdb{0}\xffa"[..], b"\xffdb{16}\xffa", b"\xffdb{1}a", b"db{1}", ESCAPE] {
            assert_eq!(Database::of(plain), (Database::MAIN, plain));
        }
        assert_eq!(Database::SYSTEM.slot(), Some(key_slot(CATALOG)));
        assert_eq!(Database::of(&Database::own_key(7, "a")).0, Database::SYSTEM);
    }

    #[test]
    fn a_call_is_put_in_its_database_once() {
        for database in [Database::MAIN, Database(1)] {
            let once = call(&[b"GET", b"\xffdb{1}\xffa"]).in_database(database).unwrap();
            let twice = once.in_database(database).unwrap();
            assert_eq!(Database::of(twice.key(0)), (database, &b"\xffdb{1}\xffa"[..]));
        }
    }

    #[test]
    fn no_command_writes_the_catalog() {
        let mut tried = 0;
        for command in crate::commands().filter(|it| it.keys != Keys::None && it.has_stored_keys()) {
            let mut words = Vec::from_iter(command.name.split('|').map(str::as_bytes));
            words.resize(command.arity.unsigned_abs().into(), CATALOG);
            if let Ok(call) = call(&words).in_database(Database::MAIN) {
                let has_catalog = (0..call.key_count()).any(|key| call.key(key) == CATALOG);
                assert_eq!(has_catalog, command.name == "tenure.dump", "{}", command.name);
                tried += 1;
            }
        }
        assert!(tried > 100);
    }
}
