//! Real processes fail under load, and `tenure-audit` judges what the clients saw. See docs/promises.md.
//!
//! Every run has fresh seeds. `AUDIT_ROUNDS` repeats each test's faults that many times. `AUDIT_COPIES` is 1 or 2
//! for every test that suits both; without it, about a third of them keep one copy. A test that fails keeps its
//! record and its nodes' logs, and says where.

mod any_key;
mod ballast;
mod changes;
mod clocks;
mod collections;
mod disks;
mod faults;
mod frees;
mod gateways;
mod handovers;
mod links;
mod members;
mod memory_faults;
mod outages;
mod overload;
mod owners;
mod placement;
mod readers;
mod relays;
mod repairs;
mod restarts;
mod sizes;
mod slow_takeovers;
mod sparing;
mod stale_reads;
mod trial;
