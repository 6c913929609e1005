//! What a collection asks of whoever stores it.

use crate::{Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageId {
    pub collection: u64,
    pub number: u64,
}

pub trait Pages {
    /// [`Error::Missing`] if it must be loaded first. Several may be asked for before the command gives up, and
    /// should then be loaded together.
    fn page(&self, id: PageId) -> Result<&[u8]>;
    /// Of a head or a page.
    fn max_record_bytes(&self) -> usize;
}

/// A store without pages, in which a collection is only ever a head.
#[derive(Clone, Copy)]
pub struct Inline {
    pub max_record_bytes: usize,
}

impl Pages for Inline {
    fn page(&self, _: PageId) -> Result<&[u8]> {
        Err(Error::Damaged)
    }

    fn max_record_bytes(&self) -> usize {
        self.max_record_bytes
    }
}
