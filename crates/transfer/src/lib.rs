//! `tenure backup`, `restore`, `import`, `export`, `archive`, `rewind`, `changes` and `standby`.
//!
//! All but `changes`, which reads only an archive, are ordinary cluster clients, so they work on a live cluster, through moves and crashes, and can
//! break none of its rules. Several threads each pipeline one small batch at a time, under one shared rate.

pub mod archive;
mod assembly;
pub mod backup;
mod backup_file;
mod catalog;
mod changes;
mod cluster;
mod connection;
mod copier;
mod deadlines;
mod destination;
pub mod export;
mod exporter;
pub mod feed;
mod feeds;
mod follow;
mod foreign;
mod fuse;
pub mod import;
mod libraries;
mod listing;
mod live_export;
mod log_page;
mod monitoring;
mod node;
mod options;
mod pace;
mod parts;
mod permit;
mod ranges;
mod record;
mod replay;
pub mod restore;
pub mod rewind;
mod selection;
mod slot_map;
mod snapshot;
mod source;
mod source_hash;
mod spill;
mod staging;
pub mod standby;
mod unnamed_file;
mod warnings;
mod wholeness;
mod writing;
