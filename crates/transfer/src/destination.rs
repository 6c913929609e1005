//! Writing records into Tenure, for restore and import.

use std::io::{Write, stdout};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, anyhow, bail, ensure};
use indicatif::HumanCount;
use tenure_resp::{Value, key_slot};

use crate::cluster::Cluster;
use crate::connection::printable;
use crate::options::Options;
use crate::pace::Pace;
use crate::record::{Omission, Record};

/// Connects to the cluster, which must be empty unless `overwrite` is set.
pub(crate) fn open_destination(options: &Options, overwrite: bool) -> Result<Cluster> {
    let mut cluster = Cluster::open(options.endpoint()?)?;
    ensure!(
        overwrite || !cluster.has_keys()?,
        "the cluster already holds keys; pass --overwrite to replace those of the same name"
    );
    Ok(cluster)
}

pub(crate) struct Loader {
    pace: Pace,
    omitted: AtomicU64,
    only_missing: bool,
    /// The keys that were not written because they exist.
    present: AtomicU64,
}

impl Loader {
    pub fn new(pace: Pace) -> Loader {
        Loader { pace, omitted: AtomicU64::new(0), only_missing: false, present: AtomicU64::new(0) }
    }

    /// Leaves every key that exists as it is.
    pub fn only_missing(self, only_missing: bool) -> Loader {
        Loader { only_missing, ..self }
    }

    /// A key that is over a limit is named and left out. Any other refusal, such as a full pool, is an error.
    pub fn load(&self, cluster: &mut Cluster, records: Vec<Record>) -> Result<()> {
        let command = if self.only_missing { "TENURE.LOADNX" } else { "TENURE.LOAD" };
        let slots: Vec<_> = records.iter().map(|record| key_slot(&record.key)).collect();
        let replies = cluster.pipeline(&slots, |index, connection| {
            let Record { key, kind, deadline_ms, value } = &records[index];
            let (kind, deadline_ms) = (kind.to_string(), deadline_ms.to_string());
            connection.queue(&[command.as_bytes(), &key[..], kind.as_bytes(), deadline_ms.as_bytes(), value]);
        })?;
        let mut loaded = Vec::with_capacity(records.len());
        for (record, reply) in records.into_iter().zip(replies) {
            let refusal = match reply {
                Value::Status(_) => None,
                Value::Null if self.only_missing => {
                    self.present.fetch_add(1, Relaxed);
                    None
                }
                Value::Error(text) => Some(printable(&text)),
                _ => bail!("the reply to {command} is malformed"),
            };
            match refusal {
                None => loaded.push(record),
                Some(reason) if reason.starts_with("ERR ") && reason.contains("limit") => {
                    self.omit(Omission { key: record.key, reason })?;
                }
                Some(reason) => bail!("cannot write \"{}\": {reason}", record.key.escape_ascii()),
            }
        }
        self.pace.record(&loaded);
        Ok(())
    }

    pub fn omit(&self, Omission { key, reason }: Omission) -> Result<()> {
        self.omit_keys(1, &format!("\"{}\"", key.escape_ascii()), &reason)
    }

    /// Names what is left out on standard output, a line each.
    pub fn omit_keys(&self, count: u64, what: &str, reason: &str) -> Result<()> {
        self.omitted.fetch_add(count, Relaxed);
        let named = self.pace.without_bar(|| writeln!(stdout(), "{what}\t{reason}"));
        named.map_err(|error| anyhow!("stopped, as the keys that are left out cannot be named: {error}"))
    }

    pub fn finish(self, verb: &str) -> Result<()> {
        self.pace.finish(verb);
        if self.only_missing {
            eprintln!("{} of them existed, and were left as they are", HumanCount(self.present.into_inner()));
        }
        let omitted = self.omitted.into_inner();
        ensure!(omitted == 0, "{omitted} keys were left out; standard output names them");
        Ok(())
    }
}
