//! A worker's cache. One byte budget covers three kinds of knowledge about a key:
//!
//! | kind | bytes a key | pool verbs for a read | kept by |
//! |---|---|---|---|
//! | its value | key + value + about 27 | 0 | [`Values`] |
//! | its index page | about 5, for every key on the page | 1, or 0 if the key is absent | the partition |
//! | a shortcut to its record | 8 | 1 | [`Shortcuts`] |
//! | nothing | 0 | 2, or 1 if the key is absent | |
//!
//! [`Split`] watches the reads and divides the budget between the three. Everything here is
//! single-threaded and deterministic, and knows nothing of the pool.

mod footprint;
mod shortcuts;
mod split;
mod values;

pub use footprint::{affordable, allocated};
pub use shortcuts::Shortcuts;
pub use split::{Demand, Policy, Served, Shares, Split};
pub use tenure_host::prefetch;
pub use values::{Cached, Prefetched, Values};
