//! A user who lacks a right learns of it before anything is written, and in a dry run.

use anyhow::{Result, bail};
use tenure_commands::Database;
use tenure_resp::Value;

use super::plan::Plan;
use crate::cluster::Cluster;
use crate::connection::printable;
use crate::parts::staging_key;

/// No key has it, so nothing is written.
const VERSION: &[u8] = b"none";

pub(super) fn check(cluster: &Cluster, plan: &Plan, database: Database) -> Result<()> {
    let (key, has_loads) = (&staging_key(0)[..], plan.restored > 0);
    let number = database.number().to_string();
    let needs: [(bool, &[&[u8]]); 6] = [
        (!plan.partitions.is_empty(), &[b"TENURE.VERSION", key]),
        (plan.deleted > 0, &[b"TENURE.UNLOAD", key, VERSION]),
        (has_loads, &[b"TENURE.LOAD", key, b"0", b"0", b"", VERSION]),
        (plan.has_large, &[b"TENURE.LOADPART", key, b"0", b"0", b"", VERSION]),
        (plan.has_large, &[b"TENURE.ADOPT", key, b"0", b"0", key, VERSION]),
        // It is last, and on a connection of its own, since it changes what keys mean.
        (has_loads && database != Database::MAIN, &[b"SELECT", number.as_bytes()]),
    ];
    let mut cluster = cluster.clone();
    for (_, command) in needs.into_iter().filter(|(is_needed, _)| *is_needed) {
        match cluster.ask(command)? {
            Value::Error(text) if text.starts_with(b"NOPERM") => {
                bail!("the rewind needs a right that this user lacks: {}", printable(&text))
            }
            _ => {}
        }
    }
    Ok(())
}
