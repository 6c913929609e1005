//! One thread's share of an export: reading keys in the cluster, and writing them to the destination.

use std::env;

use anyhow::{Result, bail};
use bytes::Bytes;

use crate::backup::save_partition;
use crate::cluster::Cluster;
use crate::destination::{Loader, delete};
use crate::foreign::Foreign;
use crate::pace::Pace;
use crate::record::{Omission, Record};

#[derive(Clone)]
pub(crate) enum Destination<'a> {
    Tenure(Cluster, &'a Loader),
    Foreign(Foreign, &'a Pace),
}

impl Destination<'_> {
    pub fn write(&mut self, records: Vec<Record>, gone: &[Bytes]) -> Result<()> {
        match self {
            Destination::Foreign(servers, pace) => {
                servers.write(&records, gone).map(|()| pace.record(&records))
            }
            Destination::Tenure(cluster, loader) => match loader.load(cluster, records)?.pop() {
                Some(Omission { key, reason }) => {
                    bail!("the destination refused \"{}\": {reason}", key.escape_ascii())
                }
                None => delete(cluster, gone),
            },
        }
    }
}

/// A clone has connections of its own.
#[derive(Clone)]
pub(crate) struct Exporter<'a> {
    pub source: Cluster,
    pub destination: Destination<'a>,
    /// Of reading.
    pub pace: &'a Pace,
}

impl Exporter<'_> {
    pub fn copy_partition(&mut self, slot: u16) -> Result<()> {
        let mut saved = save_partition(&mut self.source, slot, self.pace, &env::temp_dir())?;
        saved.try_for_each(|records| self.destination.write(records?, &[]))
    }
}
