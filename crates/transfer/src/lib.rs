//! `tenure backup`, `tenure restore` and `tenure import`.
//!
//! All three are ordinary cluster clients, so they work on a live cluster, through moves and crashes, and can
//! break none of its rules. Several threads each pipeline one small batch at a time, under one shared rate.

mod archive;
mod assembly;
pub mod backup;
mod changes;
mod cluster;
mod connection;
mod copier;
mod deadlines;
mod destination;
mod follow;
pub mod import;
mod listing;
mod node;
mod options;
mod pace;
mod parts;
mod record;
pub mod restore;
mod slot_map;
mod snapshot;
mod source;
mod unnamed_file;
mod wholeness;
mod workers;
mod writing;
