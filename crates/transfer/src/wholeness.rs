//! Whether a source holds all its data. One that does not still answers `SCAN`, with fewer keys and no error.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use crate::cluster::RETRY_PAUSE;
use crate::connection::{Connection, Endpoint, Report, printable};
use crate::slot_map::SlotMap;

/// With less, a source would evict keys for the import's first requests, before anything could count them.
const LEAST_ROOM_BYTES: u64 = 1 << 20;
/// One that has evicted keys may have done so for this very connection, and then has the room that the last of them took.
const LEAST_ROOM_AFTER_EVICTIONS: u64 = 32 << 20;
const RAISE_MAXMEMORY: &str =
    "raise its maxmemory by a tenth, and by 64 MiB or more, until the copy has ended";
const MIGRATIONS: [&str; 3] =
    ["cmdstat_migrate", "cmdstat_cluster|migrateslots", "cmdstat_cluster|syncslots"];
const FLUSHES: [&str; 3] = ["cmdstat_flushall", "cmdstat_flushdb", "cmdstat_cluster|flushslot"];
const CATCH_UP_PATIENCE: Duration = Duration::from_secs(10);
/// Of replicas of replicas.
const LONGEST_CHAIN: usize = 8;

/// Changes when a server's data is replaced, which also voids its `SCAN` cursors, or when it evicts keys or sends them away.
#[derive(Clone)]
pub(crate) struct DataSet {
    marks: [Option<String>; 4],
    evictions: Option<String>,
    /// A slot can leave and come back between two looks at the map.
    migrations: Vec<String>,
    flushes: [Option<String>; 3],
    /// A source's flush is a write like any other. A destination's undoes the copy.
    pub forbids_flushes: bool,
    /// `CONFIG RESETSTAT` wipes most of those traces. It leaves this one, from Redis 7 on...
    resets: Option<String>,
    /// ...and nothing else makes these fall.
    totals: [Option<u64>; 3],
}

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
            bail!(
                "{address} is a replica that is not in sync with its primary, so it may lack keys; import from the \
                 primary, {}, or when the link is up",
                printable(primary_of(&info).as_bytes())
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
        let evictions = info.field("evicted_keys").map(str::to_owned);
        let is_clustered = is_set("cluster_enabled");
        let migrations = commands.fields().filter(|(name, _)| is_clustered && MIGRATIONS.contains(name));
        let mut migrations = Vec::from_iter(migrations.map(|(name, calls)| format!("{name}:{calls}")));
        migrations.sort();
        // How often it ran and for how long, without how often it was refused.
        let runs = |name| {
            let statistics = commands.field(name).filter(|statistics| !statistics.starts_with("calls=0,"))?;
            statistics.split(",usec_per_call").next().map(str::to_owned)
        };
        let totals = ["total_connections_received", "total_commands_processed", "total_net_output_bytes"];
        Ok(DataSet {
            marks: marks.map(|mark| mark.map(str::to_owned)),
            evictions,
            migrations,
            flushes: FLUSHES.map(runs),
            forbids_flushes: false,
            resets: runs("cmdstat_config|resetstat"),
            totals: totals.map(|name| number(&info, name)),
        })
    }

    /// An error unless the server is whole, and has had this data set since.
    pub fn confirm(&mut self, connection: &mut Connection) -> Result<()> {
        let later = DataSet::of(connection)?;
        self.confirm_same(&later, connection.address()).map(|()| self.totals = later.totals)
    }

    pub fn confirm_same(&self, later: &DataSet, address: &str) -> Result<()> {
        ensure!(
            later.marks == self.marks,
            "{address} restarted, changed its role, or swapped or reloaded its data meanwhile"
        );
        ensure!(
            later.resets == self.resets
                && later.totals.iter().zip(self.totals).all(|(&now, before)| now >= before),
            "the statistics of {address} were reset meanwhile, so it may have swapped, moved or evicted keys unseen"
        );
        ensure!(!self.forbids_flushes || later.flushes == self.flushes, "{address} was flushed meanwhile");
        ensure!(later.migrations == self.migrations, "the cluster of {address} has been moving slots");
        ensure!(
            later.evictions == self.evictions,
            "{address} has evicted keys meanwhile, perhaps to make room for the copy; {RAISE_MAXMEMORY}"
        );
        Ok(())
    }
}

/// An error if reading the server would make it evict keys at once.
pub(crate) fn confirm_room(connection: &mut Connection) -> Result<()> {
    confirm_room_in(&connection.report(&["INFO"])?, connection.address())
}

fn confirm_room_in(info: &Report, address: &str) -> Result<()> {
    let bytes = |name| number(info, name).unwrap_or(0);
    let evicts = info.field("role") == Some("master")
        && bytes("maxmemory") > 0
        && info.field("maxmemory_policy") != Some("noeviction");
    let used = bytes("used_memory").saturating_sub(bytes("mem_not_counted_for_evict"));
    let least_room = if bytes("evicted_keys") == 0 { LEAST_ROOM_BYTES } else { LEAST_ROOM_AFTER_EVICTIONS };
    ensure!(
        !evicts || used + least_room <= bytes("maxmemory"),
        "{address} is so full that the copy would make it evict keys; {RAISE_MAXMEMORY}"
    );
    Ok(())
}

/// Waits until the server has all that its primary has now, if it is a replica. A stalled link is `up` for a minute.
pub(crate) fn await_catch_up(connection: &mut Connection, endpoint: &Endpoint) -> Result<()> {
    let replication = |connection: &mut Connection| connection.report(&["INFO"]);
    let is_primary = |info: &Report| info.field("role") == Some("master");
    let (mut upstream, address) = (replication(connection)?, &endpoint.address);
    if is_primary(&upstream) {
        return Ok(());
    }
    let mut primary = String::new();
    for _ in 0..LONGEST_CHAIN {
        if is_primary(&upstream) {
            break;
        }
        let next = primary_of(&upstream);
        primary = printable(next.as_bytes());
        upstream = Connection::open(&endpoint.at(&next)).and_then(|mut it| replication(&mut it)).with_context(|| {
            format!("{address} is a replica, and only its primary can show that it is in sync; import from that, {primary}")
        })?;
    }
    confirm_room_in(&upstream, &primary)?;
    let history =
        |info: &Report| (info.field("master_replid").map(str::to_owned), number(info, "master_repl_offset"));
    let (began, (id, offset)) = (Instant::now(), history(&upstream));
    while is_primary(&upstream) && began.elapsed() < CATCH_UP_PATIENCE {
        let (own_id, own_offset) = history(&replication(connection)?);
        if own_id == id && offset.is_some() && own_offset >= offset {
            return Ok(());
        }
        sleep(RETRY_PAUSE);
    }
    bail!(
        "{address} is a replica that is not in sync, though its link is up; import from its primary, {primary}"
    )
}

fn primary_of(info: &Report) -> String {
    match ["master_host", "master_port"].map(|name| info.field(name).unwrap_or("?")) {
        [host, port] if host.contains(':') => format!("[{host}]:{port}"),
        [host, port] => format!("{host}:{port}"),
    }
}

fn number(info: &Report, name: &str) -> Option<u64> {
    info.field(name)?.parse().ok()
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
