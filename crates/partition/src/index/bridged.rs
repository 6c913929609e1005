//! C61: the writes that are acknowledged, and that the log has yet to save. They are in memory, values and all.

use hashbrown::HashTable;

use super::tail::spread;
use crate::Write;

#[derive(Default)]
pub(crate) struct Bridged(HashTable<Write>);

impl Bridged {
    /// Nearly always there are none.
    #[inline(always)]
    pub fn find<'a>(&self, hash: u32, key: impl Fn() -> &'a [u8]) -> Option<&Write> {
        if self.0.is_empty() {
            return None;
        }
        self.0.find(spread(hash), |write| write.hash.filed == hash && write.key[..] == *key())
    }

    pub fn insert(&mut self, write: Write) {
        let hash_of = |write: &Write| spread(write.hash.filed);
        let is_same = |other: &Write| other.hash.filed == write.hash.filed && other.key == write.key;
        self.0.entry(hash_of(&write), is_same, hash_of).insert(write);
    }

    pub fn iter(&self) -> impl Iterator<Item = &Write> {
        self.0.iter()
    }
}
