//! The keys that `--match` and `--db` choose.

use std::ffi::OsStr;

use anyhow::{Context, Result, ensure};
use tenure_commands::{Database, Pattern};

pub(crate) fn parse_database(text: &str) -> Result<Database> {
    Database::parse(text.as_bytes()).ok().context("expected a number from 0 to 15")
}

pub(crate) struct Selection {
    /// `None` for any that a client can select.
    database: Option<Database>,
    pattern: Pattern,
}

impl Selection {
    pub fn new(pattern: &OsStr, database: Option<Database>) -> Result<Selection> {
        ensure!(!pattern.is_empty(), "--match is empty; '*' stands for every key");
        Ok(Selection {
            database,
            pattern: Pattern::new(pattern.as_encoded_bytes()).context("cannot use --match")?,
        })
    }

    /// S61: a pattern goes by the name that a client knows.
    pub fn has(&self, stored: &[u8]) -> bool {
        let (database, name) = Database::of(stored);
        self.database.map_or(database != Database::SYSTEM, |own| own == database)
            && self.pattern.matches(name)
    }
}
