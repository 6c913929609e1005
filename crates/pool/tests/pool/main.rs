//! The pool over real memory nodes.

mod changes;
mod init;
mod leases;
mod membership;
mod old_disks;
mod support;
mod swaps;
