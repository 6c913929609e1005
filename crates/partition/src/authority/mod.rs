//! Who owns a partition. Its seats decide; re-stamping the log's tail makes that binding on writes, and
//! confirmations make it binding on reads.
//!
//! - `quorum` reads seats, and chooses the root that they stand for.
//! - `takeover` and `handover` gather promises on them, and `recovery` rebuilds the partition from that root.
//! - `following` is a receiver's shorter way, which rests on what its giver promises.
//! - `briefing` spares it the reading of what the giver has in memory.
//! - `held` is what the owner then has, and `upkeep` keeps each seat up to date with it.
//! - `deposits` keeps its root on two hosts or zones, where two of its seats share one.
//! - `moving` takes a seat to another memory node.
//! - `suspension` does without a seat whose memory node has stopped, if `hearsay` agrees.
//! - `bridging` keeps the seats still while they stand in for the log.
//! - `mending` takes the seats for `accept-loss`, when they cannot decide.

mod bridging;
mod briefing;
mod deposits;
mod following;
mod handover;
mod hearsay;
mod held;
mod inspect;
mod mending;
mod moving;
mod quorum;
mod recovery;
mod reliance;
mod suspension;
mod takeover;
mod upkeep;
mod witnesses;

pub(crate) use self::bridging::BRIDGES;
pub(crate) use self::handover::Bell;
pub use self::handover::{Intent, Offer, Offering};
pub(crate) use self::hearsay::Hearsay;
pub(crate) use self::held::Authority;
pub(crate) use self::inspect::read_whole_seats;
pub use self::inspect::{SeatState, read_seats};
pub(crate) use self::mending::SeizedSeats;
pub(crate) use self::quorum::{Held, Sighting, can_trust, greatest_epoch, greatest_root, read_root};
pub(crate) use self::recovery::Recovery;
