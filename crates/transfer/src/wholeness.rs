//! Whether a source holds all its data. One that does not still answers `SCAN`, with fewer keys and no error.

use anyhow::{Context, Result, bail, ensure};

use crate::connection::{Connection, printable};

/// Changes when a server's data is replaced, which also voids its `SCAN` cursors.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct DataSet([Option<String>; 3]);

impl DataSet {
    /// An error unless the server is whole now.
    pub fn of(connection: &mut Connection) -> Result<DataSet> {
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
        let marks = [info.field("run_id"), history, info.field("rdb_last_load_keys_loaded")];
        Ok(DataSet(marks.map(|mark| mark.map(str::to_owned))))
    }

    /// An error unless the server is whole, and has had this data set since.
    pub fn confirm(&self, connection: &mut Connection) -> Result<()> {
        ensure!(
            DataSet::of(connection)? == *self,
            "{} restarted, changed its role or reloaded its data meanwhile; import again, with --overwrite",
            connection.address()
        );
        Ok(())
    }
}
