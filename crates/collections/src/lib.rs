//! The one structure behind every type that has members.
//!
//! A [`Collection`] is up to [`MAPS`] ordered maps from bytes to bytes, with ranks, and a few bytes of the
//! type's own. It is stored as a *head*, which is its key's value, and once it is large, as *pages* too.
//!
//! Everything here is pure. A command opens the head, reads and changes the collection, and sees its own
//! changes. Nothing takes effect until it stores what [`Collection::finish`] returns. Any call may find a page
//! [missing](Error::Missing); the command then gives up, and is run again once the page is loaded. One that can [wait](Pages::wait)
//! never sees that.
//!
//! `docs/internals/collections.md` has the formats, and the rules that comments here cite (T1 and up).

mod block;
mod changes;
mod collection;
mod cursor;
mod difference;
mod finish;
mod head;
mod lifetime;
mod link;
mod merge;
mod numbers;
mod pages;
mod parts;
mod ranks;
mod run;
mod scan;
mod shape;
pub mod testing;
mod tree;
mod trim;
mod varint;
mod verify;

pub use collection::Collection;
pub use cursor::{Cursor, Direction, Pair};
pub use difference::Difference;
pub use finish::{Cause, Update};
pub use head::{Extent, VERSION, extent_of};
pub use lifetime::{
    Expiry, FADING_HASH, Lifetime, MAPPED_HASH, Summary, UNFINISHED, may_have_field_deadlines,
};
pub use pages::{Inline, Memo, Misses, PageId, Pages};
pub use scan::{member_of, scattered};
pub use shape::Shape;
pub use trim::Mirror;
pub use verify::{Census, Verification};

/// A map's number in its collection, below [`MAPS`]. The numbers are stored.
pub type Map = u8;
pub const MAPS: usize = 8;

/// A key in the making. Short ones need no allocation.
pub type KeyBuffer = smallvec::SmallVec<[u8; 56]>;

/// Displays as a Redis error. After any of them, the collection must be dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// [`Pages`] has been asked for what is needed. No client sees this.
    #[error("TRYAGAIN a page of the collection is not loaded")]
    Missing,
    #[error("ERR the collection is damaged, or in a format newer than this release")]
    Damaged,
    #[error("ERR {what} is larger than the limit of {limit} bytes")]
    TooLarge { what: &'static str, limit: usize },
}

pub type Result<T> = std::result::Result<T, Error>;
