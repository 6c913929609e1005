//! What the index can rule out without reading anything.

use super::Nomination;
use crate::format::manifest::Tally;
use crate::{KeyHash, Partition};

impl Partition {
    /// False says nothing.
    pub fn surely_lacks(&self, key: &[u8], hash: KeyHash) -> bool {
        let index = self.index.borrow();
        let is_not_in =
            |page| index.checkpoint.find_resident(page, hash.filed).is_some_and(|found| found.is_empty());
        match index.nominate(hash.filed, key) {
            Nomination::Bridged(write) => write.value.is_none(),
            Nomination::Deleted => true,
            Nomination::Tail(_) | Nomination::Inherited(_) => false,
            Nomination::Checkpoint => index.checkpoint.pages_of(hash.filed).all(is_not_in),
        }
    }

    /// Those of at most two bytes do not count. It takes a pass over the log.
    pub fn may_have_hidden_keys(&self) -> bool {
        let index = self.index.borrow();
        let inherited = index.inherited.all().iter().map(|(_, listing)| listing.tally());
        let bridged = index.bridged.iter().map(|write| write.head().tally());
        let mut logged = inherited.chain(index.tail.iter().map(|newest| newest.tally())).chain(bridged);
        index.checkpoint.manifest.keys.hidden > 0 || logged.any(|tally| tally == Tally::Hidden)
    }
}
