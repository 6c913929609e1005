//! Whether a source holds all its data. One that does not still answers `SCAN`, with fewer keys and no error.

use anyhow::{Context, Result, bail, ensure};

use crate::connection::{Connection, printable};
use crate::slot_map::SlotMap;

/// Changes when a server's data is replaced, which also voids its `SCAN` cursors.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct DataSet([Option<String>; 4]);

impl DataSet {
    /// An error unless the server is whole now.
    pub fn of(connection: &mut Connection) -> Result<DataSet> {
        // SWAPDB leaves no other trace.
        let commands = connection.report(&["INFO", "commandstats"])?;
        let (info, address) = (connection.report(&["INFO"])?, connection.address());
        let is_set = |name| info.field(name).is_some_and(|value| value != "0");
        ensure!(
            !is_set("loading") && !is_set("async_loading"),
            "{address} is still loading its data; import when it has finished"
        );
        let role =
            info.field("role").with_context(|| format!("{address} does not say whether it is a replica"))?;
        if role != "master"
            && (info.field("master_link_status") != Some("up") || is_set("master_sync_in_progress"))
        {
            let [host, port] = ["master_host", "master_port"].map(|name| info.field(name).unwrap_or("?"));
            bail!(
                "{address} is a replica that is not in sync with its primary, so it may lack keys; import from the \
                 primary, {}, or when the link is up",
                printable(format!("{host}:{port}").as_bytes())
            );
        }
        // A primary's own replication id changes when its first replica attaches.
        let history = info.field("master_replid").filter(|_| role != "master");
        let marks = [
            info.field("run_id"),
            history,
            info.field("rdb_last_load_keys_loaded"),
            commands.field("cmdstat_swapdb"),
        ];
        Ok(DataSet(marks.map(|mark| mark.map(str::to_owned))))
    }

    /// An error unless the server is whole, and has had this data set since.
    pub fn confirm(&self, connection: &mut Connection) -> Result<()> {
        ensure!(DataSet::of(connection)? == *self, DataSet::replaced_at(connection.address()));
        Ok(())
    }

    pub fn replaced_at(address: &str) -> String {
        format!("{address} restarted, changed its role, or swapped or reloaded its data meanwhile")
    }
}

/// An error unless a cluster's node has this map, and is moving no slot. `SCAN` misses keys that move to a node whose
/// scan has passed them, or that has no slot yet.
pub(crate) fn confirm_slots(connection: &mut Connection, slots: &SlotMap) -> Result<()> {
    let address = connection.address().to_owned();
    let nodes = connection.call(&["CLUSTER", "NODES"])?;
    let nodes = nodes.as_text().context("the reply to CLUSTER NODES is malformed")?;
    ensure!(
        !nodes.contains("->-") && !nodes.contains("-<-"),
        "the source cluster is moving slots, at {address}"
    );
    ensure!(SlotMap::fetch(connection, &address)? == *slots, "the source's slots have moved, says {address}");
    Ok(())
}
