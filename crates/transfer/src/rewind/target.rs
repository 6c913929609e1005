//! H35: the second that a rewind goes to. A relative time names another one each time that it is typed, so the cluster
//! remembers what it meant until a rewind of those keys has ended well.

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use crc_fast::{CrcAlgorithm, checksum};
use tenure_archive::Second;
use tenure_commands::Database;
use tenure_resp::{Value, key_slot};

use super::Args;
use crate::cluster::Cluster;
use crate::connection::printable;
use crate::destination::delete;
use crate::writing::{Runs, write};

pub(super) struct Target {
    pub second: Second,
    pub is_relative: bool,
    /// One of the cluster's own. It holds the Unix second of the unfinished rewind, in decimal.
    key: Bytes,
}

impl Target {
    pub fn fix(args: &Args, cluster: &mut Cluster, now: Second) -> Result<Target> {
        let second = Second::parse(&args.to, now)?;
        ensure!(second <= now, "{second} is in the future: the cluster's time is {now}");
        let chosen = checksum(CrcAlgorithm::Crc64Nvme, args.pattern.as_encoded_bytes());
        let target = Target {
            second,
            is_relative: second != Second::parse(&args.to, Second::default())?,
            // The catalog's slot, where `DBSIZE` leaves the cluster's own keys out.
            key: Database::own_key(
                Database::COUNT.into(),
                &format!("rewind:{}:{chosen:x}", args.db.number()),
            ),
        };
        if target.is_relative
            && let Some(unfinished) = target.unfinished(cluster)?
        {
            bail!(
                "a rewind of these keys is unfinished, and {:?} has moved on since. To finish it, give --to {unfinished}. \
                 For the time that this means now, give --to {second}",
                args.to
            );
        }
        Ok(target)
    }

    fn unfinished(&self, cluster: &mut Cluster) -> Result<Option<Second>> {
        let dump = [b"TENURE.DUMP", &self.key[..]];
        match cluster.pipeline(&[key_slot(&self.key)], |_, connection| connection.queue(&dump))?.remove(0) {
            Value::Null => Ok(None),
            Value::Error(text) => bail!("cannot look for an unfinished rewind: {}", printable(&text)),
            reply => {
                let second = || reply.as_array()?.get(2)?.as_text()?.parse().ok().map(Second);
                second().map(Some).context("the reply to TENURE.DUMP is malformed")
            }
        }
    }

    /// False if the pool is full.
    pub fn remember(&self, cluster: &mut Cluster) -> Result<bool> {
        if !self.is_relative {
            return Ok(true);
        }
        let second = self.second.0.to_string();
        let load = [b"TENURE.LOAD", &self.key[..], b"0", b"0", second.as_bytes()];
        match write(cluster, &[&self.key], Runs::AtLeastOnce, |_, _| load.into())?.remove(0) {
            Value::Error(text) if text.starts_with(b"OOM") => Ok(false),
            Value::Error(text) => bail!("cannot write to the cluster: {}", printable(&text)),
            _ => Ok(true),
        }
    }

    pub fn forget(&self, cluster: &mut Cluster) -> Result<()> {
        // A user who may not read it can give no relative time.
        match self.unfinished(cluster) {
            Ok(Some(_)) => delete(cluster, std::slice::from_ref(&self.key)),
            _ => Ok(()),
        }
    }
}
