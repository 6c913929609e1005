//! The `tenure` binary, as an operator uses it.

mod addresses;
mod containers;
mod copies;
mod deployment;
mod descriptors;
mod dev;
mod flags;
mod gateways;
mod giving_up;
mod levels;
mod lifts;
mod load;
mod migration_faults;
mod migrations;
mod names;
mod operations;
mod output;
mod readiness;
mod safety;
mod security;
mod startup;
mod support;
mod upgrades;
