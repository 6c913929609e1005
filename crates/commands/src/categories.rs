//! The categories of commands that users' rules name.

use std::sync::LazyLock;

use crate::command::Action;
use crate::lookup::subcommands;
use crate::{Access, Command, commands};

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Categories(u32);

const NAMES: [&str; 21] = [
    "keyspace",
    "read",
    "write",
    "set",
    "sortedset",
    "list",
    "hash",
    "string",
    "bitmap",
    "hyperloglog",
    "geo",
    "stream",
    "pubsub",
    "admin",
    "fast",
    "slow",
    "blocking",
    "dangerous",
    "connection",
    "transaction",
    "scripting",
];

impl Categories {
    pub const NONE: Categories = Categories(0);
    pub const KEYSPACE: Categories = Categories::named("keyspace").unwrap();
    pub const READ: Categories = Categories::named("read").unwrap();
    pub const WRITE: Categories = Categories::named("write").unwrap();
    pub const PUBSUB: Categories = Categories::named("pubsub").unwrap();
    pub const ADMIN: Categories = Categories::named("admin").unwrap();
    pub const FAST: Categories = Categories::named("fast").unwrap();
    pub const SLOW: Categories = Categories::named("slow").unwrap();
    pub const BLOCKING: Categories = Categories::named("blocking").unwrap();
    pub const DANGEROUS: Categories = Categories::named("dangerous").unwrap();
    pub const CONNECTION: Categories = Categories::named("connection").unwrap();

    pub const fn named(name: &str) -> Option<Categories> {
        let mut bit = 0;
        while bit < NAMES.len() {
            if NAMES[bit].eq_ignore_ascii_case(name) {
                return Some(Categories(1 << bit));
            }
            bit += 1;
        }
        None
    }

    pub fn all_names() -> &'static [&'static str] {
        &NAMES
    }

    pub const fn and(self, others: Categories) -> Categories {
        Categories(self.0 | others.0)
    }

    pub fn has_any(self, others: Categories) -> bool {
        self.0 & others.0 != 0
    }

    pub fn commands(self) -> impl Iterator<Item = &'static Command> {
        static ALL: LazyLock<Vec<Categories>> =
            LazyLock::new(|| commands().map(Command::categories).collect());
        commands().zip(&*ALL).filter(move |(_, own)| own.has_any(self)).map(|(command, _)| command)
    }

    pub fn names(self) -> impl Iterator<Item = &'static str> {
        (0..).zip(NAMES).filter(move |(bit, _)| self.0 >> bit & 1 == 1).map(|(_, name)| name)
    }
}

impl Command {
    /// Those that its row is marked with, and those that follow from the rest of the row.
    pub fn categories(&'static self) -> Categories {
        // So that a rule written for Valkey grants none of them by accident.
        if self.is_tenures_own() {
            return Categories::ADMIN.and(Categories::DANGEROUS).and(Categories::SLOW);
        } else if !self.accepts(1) && subcommands(self).next().is_some() {
            return Categories::SLOW;
        }
        let of_group = match self.group {
            "sorted-set" => Categories::named("sortedset"),
            "transactions" => Categories::named("transaction"),
            "generic" if self.name.starts_with("sort") => {
                ["set", "sortedset", "list"].into_iter().filter_map(Categories::named).reduce(Categories::and)
            }
            "generic" if !self.marks.has_any(Categories::CONNECTION) => Some(Categories::KEYSPACE),
            group => Categories::named(group),
        };
        let of_access = match self.action {
            Action::Keyed(Access::Read, _) => Some(Categories::READ),
            Action::Keyed(..) | Action::Set => Some(Categories::WRITE),
            Action::Server(_) | Action::Container => None,
        };
        let slow = (!self.marks.has_any(Categories::FAST)).then_some(Categories::SLOW);
        let others = [of_group, of_access, slow, self.blocks.then_some(Categories::BLOCKING)];
        others.into_iter().flatten().fold(self.marks, Categories::and)
    }
}
