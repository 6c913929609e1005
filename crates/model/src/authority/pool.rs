//! The partition's words in the pool, and the verbs that change them.

use crate::OWNERS;

/// A set of writes, a bit each.
pub type Log = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Lease {
    pub word: u8,
    pub stamp: u8,
}

/// A stamp never recurs: it is the epoch, which has one owner, and that owner's count of re-stamps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Root {
    pub epoch: u8,
    pub restamps: u8,
    pub owner: Option<Lease>,
    /// Written by a giver, so the new owner need not wait.
    pub handed: bool,
}

/// The log and its marker, whose stamp is all three fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tail {
    pub log: Log,
    pub epoch: u8,
    pub restamps: u8,
}

/// An `expected` of `None` is a plain write, which only a flaw sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Verb {
    Root { expected: Option<Root>, new: Root },
    Tail { expected: Option<Tail>, new: Tail },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Pool {
    pub root: Root,
    pub tail: Tail,
    /// Each lease word's stamp; `None` once revoked.
    pub words: [Option<u8>; OWNERS],
}

impl Pool {
    pub fn owned_by_first_node() -> Pool {
        Pool {
            root: Root { epoch: 1, owner: Some(Lease::default()), ..Root::default() },
            tail: Tail { epoch: 1, ..Tail::default() },
            words: [Some(0); OWNERS],
        }
    }

    pub fn apply(&mut self, verb: Verb) -> bool {
        fn swap<T: PartialEq>(target: &mut T, expected: Option<T>, new: T) -> bool {
            let matches = expected.is_none_or(|expected| expected == *target);
            if matches {
                *target = new;
            }
            matches
        }
        match verb {
            Verb::Root { expected, new } => swap(&mut self.root, expected, new),
            Verb::Tail { expected, new } => swap(&mut self.tail, expected, new),
        }
    }

    pub fn upholds(&self, lease: Lease) -> bool {
        self.words[usize::from(lease.word)] == Some(lease.stamp)
    }

    pub fn revoke(&mut self, lease: Lease) {
        if self.upholds(lease) {
            self.words[usize::from(lease.word)] = None;
        }
    }
}
