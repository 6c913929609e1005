//! The `tenure` binary, as an operator uses it.

mod dev;
mod flags;
mod operations;
mod safety;
mod startup;
mod support;
