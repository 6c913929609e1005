//! The safety rules as small state machines, whose every reachable state is checked.
//!
//! [`seats`] covers takeover, restarts and confirmed reads; [`freeing`] covers the reuse of a segment;
//! [`moves`] covers moving a seat; [`appends`] covers batches in flight; [`runs`] covers cuts and new runs;
//! [`bridges`] covers batches that go round a stalled copy; [`erasing`] covers a disk that was given up;
//! [`giving_up`] covers a write whose client has gone on without it; [`rivals`] shows that a race of heirs ends with an owner.
//! Each takes an optional flaw, which breaks one rule, so that tests can show that the rule is needed and
//! that the properties notice. The models share no code with the product: the simulator tests that.

pub mod appends;
pub mod bridges;
pub mod erasing;
pub mod freeing;
pub mod giving_up;
pub mod moves;
pub mod rivals;
pub mod runs;
pub mod seats;

/// How many nodes compete for the partition.
pub const OWNERS: usize = 3;
