//! What the clients saw. Times are Unix microseconds, advanced by one monotonic clock.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::net::SocketAddr;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::command::{Answer, Request};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Answered(Answer),
    /// An error, which promises that nothing changed.
    Refused(String),
    /// The reply was `UNKNOWN`, or none came. The request may take effect once, or never.
    Unknown(String),
}

/// The operations of one pipeline share `client` and `sent`, and are recorded in their order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub client: usize,
    pub node: SocketAddr,
    pub group: u32,
    pub sent: u64,
    pub ended: u64,
    pub request: Request,
    pub outcome: Outcome,
}

impl Operation {
    /// The last moment at which it can take effect, if there is one.
    pub fn latest(&self) -> Option<u64> {
        let is_open = matches!(&self.outcome, Outcome::Unknown(text) if !text.ends_with("will not be later"));
        (!is_open).then_some(self.ended)
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Record {
    pub seed: u64,
    /// How far a node's wall clock may be from the recorder's.
    pub clock_error_ms: u64,
    /// Parts of the errors that the run's faults should cause, besides retry hints.
    #[serde(default)]
    pub expected_errors: Vec<String>,
    pub operations: Vec<Operation>,
    /// From when a timed client sent a pipeline, until it was answered or its keys could be read and written.
    pub waits: Vec<Range<u64>>,
    /// When more was down than the promises allow. Waiting then breaks no promise.
    pub outages: Vec<Range<u64>>,
    /// The groups that could not be read back at the end.
    pub unreadable: Vec<u32>,
}

/// The hash tag of a group's keys. One in 32 is so long that its longest key is at the limit of 4 KiB.
pub fn tag(seed: u64, group: u32) -> String {
    let width = if group.is_multiple_of(32) { 4096 - "{}:counter".len() } else { 0 };
    format!("{:.<width$}", format!("audit:{seed:x}:{group}"))
}

impl Record {
    pub fn save(&self, path: &Path) -> Result<()> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        let mut file = BufWriter::new(file);
        serde_json::to_writer(&mut file, self)?;
        Ok(file.flush()?)
    }

    pub fn load(path: &Path) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
        Ok(serde_json::from_reader(BufReader::new(file))?)
    }
}
