//! The safety rules as two small state machines, whose every reachable state is checked.
//!
//! [`authority`] covers leases, appends, takeover and handover; [`freeing`] covers the reuse of a segment.
//! Each takes an optional flaw, which breaks one rule, so that tests can show that the rule is needed and
//! that the properties notice. The models share no code with the product: the simulator tests that.

pub mod authority;
pub mod freeing;

/// How many nodes compete for the partition.
pub const OWNERS: usize = 3;
