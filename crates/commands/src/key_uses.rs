//! What a command does with each of its keys, as `COMMAND` reports it and as users' rules see it.

use crate::Call;
use crate::keyed::set;

/// A set of Valkey's flags for keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct KeyUse(u16);

const FLAGS: [&str; 10] =
    ["RO", "RW", "OW", "RM", "access", "update", "insert", "delete", "not_key", "variable_flags"];
const READ_ONLY: u16 = 1;
const READ_WRITE: u16 = 1 << 1;
const OVERWRITE: u16 = 1 << 2;
const REMOVE: u16 = 1 << 3;
const ACCESS: u16 = 1 << 4;
const UPDATE: u16 = 1 << 5;
const INSERT: u16 = 1 << 6;
const DELETE: u16 = 1 << 7;
const NOT_KEY: u16 = 1 << 8;
const VARIABLE: u16 = 1 << 9;
/// Valkey's flags leave these out. So `COMMAND` does too, but users' rules do not.
const ALSO_READS: u16 = 1 << 10;
const ALSO_WRITES: u16 = 1 << 11;

/// It tells something about the value, such as its length, but none of it.
pub(crate) const INSPECTS: KeyUse = KeyUse(READ_ONLY);
pub(crate) const FETCHES: KeyUse = KeyUse(READ_ONLY | ACCESS);
/// It may change only what is kept beside the data.
pub(crate) const TOUCHES: KeyUse = KeyUse(READ_WRITE | ACCESS);
pub(crate) const INSERTS: KeyUse = KeyUse(READ_WRITE | INSERT);
pub(crate) const CHANGES: KeyUse = KeyUse(READ_WRITE | UPDATE);
pub(crate) const REMOVES: KeyUse = KeyUse(READ_WRITE | DELETE);
/// These three also give out some of the value.
pub(crate) const MERGES: KeyUse = KeyUse(READ_WRITE | ACCESS | INSERT);
pub(crate) const EXCHANGES: KeyUse = KeyUse(READ_WRITE | ACCESS | UPDATE);
pub(crate) const TAKES: KeyUse = KeyUse(READ_WRITE | ACCESS | DELETE);
pub(crate) const CREATES: KeyUse = KeyUse(OVERWRITE | INSERT);
pub(crate) const REPLACES: KeyUse = KeyUse(OVERWRITE | UPDATE);
pub(crate) const DELETES: KeyUse = KeyUse(REMOVE | DELETE);
/// The call's options decide.
pub(crate) const VARIES: KeyUse = KeyUse(EXCHANGES.0 | VARIABLE);
/// Clients route by the argument, but it is no key.
pub(crate) const ROUTES: KeyUse = KeyUse(NOT_KEY);

impl KeyUse {
    pub(crate) const fn and_reads(self) -> KeyUse {
        KeyUse(self.0 | ALSO_READS)
    }

    pub(crate) const fn and_writes(self) -> KeyUse {
        KeyUse(self.0 | ALSO_WRITES)
    }

    pub fn reads(self) -> bool {
        self.0 & (ACCESS | ALSO_READS) != 0
    }

    pub fn writes(self) -> bool {
        self.0 & (UPDATE | INSERT | DELETE | ALSO_WRITES) != 0
    }

    pub(crate) fn flags(self) -> impl Iterator<Item = &'static str> {
        (0..).zip(FLAGS).filter(move |(bit, _)| self.0 >> bit & 1 == 1).map(|(_, name)| name)
    }
}

impl Call {
    pub fn key_uses(&self) -> impl Iterator<Item = (&[u8], KeyUse)> {
        let (command, request) = (self.command(), self.request());
        let is_change =
            |word: &[u8]| word.eq_ignore_ascii_case(b"set") || word.eq_ignore_ascii_case(b"incrby");
        let use_of = move |key: usize| match (command.key_uses[key.min(1)], command.name) {
            (VARIES, "set") if !set::returns_old_value(request) => REPLACES,
            (VARIES, "bitfield") if !request.arguments_from(2).any(is_change) => FETCHES,
            (VARIES, _) => EXCHANGES,
            (fixed, _) => fixed,
        };
        (0..self.key_count()).map(move |key| (self.key(key), use_of(key))).filter(|&(_, it)| it != ROUTES)
    }
}
