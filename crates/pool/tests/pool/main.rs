//! The pool over real memory nodes.

mod changes;
mod init;
mod lags;
mod leases;
mod membership;
mod moves;
mod old_disks;
mod support;
mod swaps;
