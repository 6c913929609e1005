use bytes::Bytes;
use tenure_commands::Database;

/// One key, as it was at one instant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Record {
    pub key: Bytes,
    pub kind: u8,
    /// Unix time; 0 for none.
    pub deadline_ms: u64,
    /// In Tenure's stored form, except that a collection has no pages, and may be a [bundle](crate::parts).
    pub value: Bytes,
}

/// Whether it is a client's key, and not one of the cluster's own.
pub(crate) fn is_data(key: &[u8]) -> bool {
    Database::of(key).0 != Database::SYSTEM
}

/// Of the cluster's own keys, only the catalog means anything elsewhere.
pub(crate) fn is_copied(key: &[u8]) -> bool {
    is_data(key) || key == Database::catalog_key()
}

/// A stored key, as its client knows it, and safe to print.
pub(crate) fn quoted(key: &[u8]) -> String {
    let (database, name) = Database::of(key);
    let place =
        if database == Database::MAIN { String::new() } else { format!(" in db{}", database.number()) };
    format!("\"{}\"{place}", name.escape_ascii())
}

pub(crate) fn count_keys(records: &[Record]) -> u64 {
    records.iter().filter(|record| is_data(&record.key)).count() as u64
}

impl Record {
    pub fn size(&self) -> usize {
        self.key.len() + self.value.len()
    }
}

/// A key that could not be copied, and why.
pub(crate) struct Omission {
    pub key: Bytes,
    pub reason: String,
}
