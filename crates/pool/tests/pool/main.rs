//! The pool over real memory nodes.

mod changes;
mod clones;
mod init;
mod lags;
mod leases;
mod membership;
mod moves;
mod names;
mod old_disks;
mod support;
mod swaps;
