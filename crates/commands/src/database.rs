//! S37: a numbered database's keys are stored under a prefix, whose hash tag puts them all in one slot.
//!
//! A call gets the prefix as it is read, and a reply that names a key leaves it out. So a store, and a tool that copies
//! keys, need know nothing of databases.

use std::borrow::Cow;

use tenure_resp::{Request, key_slot, parse_integer};

use crate::Call;
use crate::key_positions::Keys;

/// No text in UTF-8 begins so.
const START: &[u8] = b"\xffdb{";
const END: &[u8] = b"}\xff";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Database(u8);

impl Database {
    /// Of those that a client can select.
    pub const COUNT: u8 = 16;
    /// Its keys have no prefix, and are spread over all slots.
    pub const MAIN: Database = Database(0);
    /// For what a cluster keeps about itself.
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
        let (number, rest) = match stored.strip_prefix(START) {
            Some([b'1', units @ b'0'..=b'6', rest @ ..]) => (10 + (units - b'0'), rest),
            Some([units @ b'1'..=b'9', rest @ ..]) => (units - b'0', rest),
            _ => return (Database::MAIN, stored),
        };
        rest.strip_prefix(END).map_or((Database::MAIN, stored), |name| (Database(number), name))
    }

    pub fn stored(self, name: &[u8]) -> Cow<'_, [u8]> {
        if self == Database::MAIN {
            return name.into();
        }
        [START, self.0.to_string().as_bytes(), END, name].concat().into()
    }

    pub fn slot(self) -> Option<u16> {
        (self != Database::MAIN).then(|| key_slot(&self.stored(b"")))
    }
}

/// As the client knows it.
pub fn plain_name(stored: &[u8]) -> &[u8] {
    Database::of(stored).1
}

impl Call {
    /// What a script that names no key is given, so that it has a slot and a database. It is left out of `KEYS`.
    pub const STAND_IN_KEY: &[u8] = b"\xff\xffno key";

    /// The same call, on that database's keys. A call that has waited its turn may come here again.
    pub fn in_database(self, database: Database) -> Call {
        let (request, keys) = (self.request(), self.command().keys);
        if database == Database::MAIN || keys == Keys::None || !self.command().has_stored_keys() {
            return self;
        }
        let mut arguments = Vec::from_iter(request.arguments_from(0).map(Cow::from));
        for at in (0..self.key_count()).map(|key| keys.position(request, 0, key)) {
            if Database::of(request.argument(at)).0 != database {
                arguments[at] = database.stored(request.argument(at));
            }
        }
        if keys == Keys::Script && request.argument(2) == b"0" {
            arguments.splice(2..3, [b"1".into(), database.stored(Call::STAND_IN_KEY)]);
        }
        Call::new(Request::from_arguments(&arguments)).expect("it is the same command")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn each_database_has_one_slot_of_its_own_and_gives_its_names_back() {
        let databases = (1..=Database::COUNT).map(Database);
        for (database, name) in
            databases.clone().flat_map(|it| [&b""[..], b"a{b}", b"}\xff"].map(|name| (it, name)))
        {
            let stored = database.stored(name);
            assert_eq!((Database::of(&stored), Some(key_slot(&stored))), ((database, name), database.slot()));
        }
        assert_eq!(BTreeSet::from_iter(databases.map(Database::slot)).len(), 16);
        for plain in [&b"\xffdb{0}\xffa"[..], b"\xffdb{17}\xffa", b"\xffdb{1}a", b"db{1}"] {
            assert_eq!(Database::of(plain), (Database::MAIN, plain));
        }
    }
}
