use bytes::Bytes;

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
