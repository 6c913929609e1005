//! Why a memory node does not start, or stops.

use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Setting(&'static str),
    #[error("cannot listen on {0:?}: {1}")]
    Listen(String, io::Error),
    #[error("{0:?} is in use by another memory node")]
    Locked(PathBuf),
    #[error("cannot {action} {path:?}: {cause}")]
    File { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("cannot get {0} bytes of memory (a node keeps its whole --size in memory): {1}")]
    Memory(usize, io::Error),
    #[error("the node's files need {needed} bytes, and the disk has {free} free: free some, or lower --size")]
    DiskFull { needed: u64, free: u64 },
    #[error("the directory holds an array of {stored} bytes, but --size is {asked}: a node's size is fixed")]
    SizeChanged { stored: u64, asked: u64 },
    #[error("the directory has format version {0}, which this release cannot read")]
    Version(u32),
    #[error("cannot upgrade the directory's format, which takes up to 64 MiB more of the disk: {0}")]
    Upgrade(io::Error),
    #[error("the directory's files are not one memory node's: {0}")]
    Foreign(&'static str),
    #[error("the directory is damaged, and serving it would lose acknowledged data: {0}")]
    Damaged(String),
    /// S1: after a failed write or sync nobody knows what the disk holds, so the node answers nothing more.
    #[error("the disk failed: {0}")]
    Disk(io::Error),
    /// The caller is to start the node again, on an empty disk.
    #[error("the pool has dismissed this disk")]
    Dismissed,
    #[error("cannot wait for events: {0}")]
    Events(io::Error),
}
