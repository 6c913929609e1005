//! A cluster as seen from outside, for `status`, `top` and `costs`. Looking changes nothing.

mod costs;
mod counters;
mod fleet;
mod questions;
mod text;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use futures_util::future::{join, join_all, join3};
use serde::Serialize;
use tenure_control::{CellId, Identity, Node, Overview, Report, State, View, inspect};
use tenure_fleet::Reply;
use tenure_host::sleep;
use tenure_partition::{Wholeness, exposed_bytes, zone_warning};
use tenure_pool::{Level, MemberId, Orders, Pool};
use tenure_tls::Trust;
use tenure_transfer::standby;

use self::counters::{Counters, HotKey};
use self::questions::Questioner;
use crate::readiness::refuses_connections;

/// Several beats, so that a worker which shows none in this time is in trouble.
const BEAT_WINDOW: Duration = Duration::from_millis(500);
const HOT_SLOTS_SHOWN: usize = 5;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// A file with the password to give to compute nodes, which alone know their requests
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// The user whose password that is
    #[arg(long, value_name = "NAME")]
    user: Option<String>,
}

#[derive(Serialize)]
pub struct Survey {
    /// Every partition has a live owner, trusted seats and checked copies, and every memory node is in service.
    ok: bool,
    /// Some compute node answers `OOM` to puts. `None` if none says so, but one has not said.
    pool_full: Option<bool>,
    copies: u32,
    /// Known to have no second copy.
    single_copy_bytes: u64,
    /// That, and what has its other copy out of reach.
    exposed_bytes: u64,
    /// Has both copies on one host or in one zone, where the pool has others.
    same_zone_bytes: u64,
    /// Any one memory node can be stopped now, and every key will still be served.
    safe_to_stop_a_memory_node: bool,
    /// Every key would be read and written without any one zone, for as long as it stayed away.
    can_lose_a_zone: bool,
    /// Why not, and what to do.
    zone_warning: Option<String>,
    zones: usize,
    /// If not, each host counts as one.
    zones_are_named: bool,
    /// A repair has been ordered, and has not ended.
    repairing: bool,
    /// The standing order: how long a memory node may be away before it is declared lost.
    repair_after_seconds: Option<u64>,
    /// What that order, or a memory node that it gave up, is waiting for.
    repair_waits: Vec<String>,
    /// Why the way that the pool lies on its hosts allows no stop, if so.
    host_warning: Option<String>,
    /// Few more memory nodes can be added.
    member_warning: Option<String>,
    /// The pairs of memory nodes that some partition uses both of. Any other two can be lost together.
    memory_pairs_in_use: usize,
    format_version: u32,
    pool_name: Option<String>,
    partitions: Partitions,
    memory_nodes: Vec<MemoryNode>,
    compute_nodes: Vec<ComputeNode>,
    /// The compute processes that the present load needs. `None` if one has not said what its share is.
    nodes_needed: Option<u64>,
    /// Why some compute node's own figures are left out, as when it refuses the login.
    figures_warning: Option<String>,
    hot_slots: Vec<HotSlot>,
    hot_keys: Vec<HotKey>,
    /// No compute node plans, or one cannot be reached. Any of these makes `ok` false.
    fleet_warnings: Vec<String>,
    /// Nodes that are avoided for being slow. Every key is served all the same.
    slow_node_warnings: Vec<String>,
    /// Why nothing is known of the compute nodes, if so.
    board_error: Option<String>,
}

#[derive(Serialize)]
struct Partitions {
    total: u32,
    served: u32,
    moving: u32,
    short_of_seats: u32,
    unchecked: u32,
}

#[derive(Serialize)]
struct MemoryNode {
    id: u16,
    address: String,
    state: &'static str,
    error: Option<String>,
    partitions: usize,
    capacity_bytes: u64,
    used_bytes: Option<u64>,
}

#[derive(Serialize)]
struct ComputeNode {
    id: String,
    address: String,
    state: &'static str,
    planner: bool,
    threads: usize,
    /// The newest that it reads.
    level: Option<Level>,
    partitions: u32,
    requests_per_second: u64,
    pool_bytes_per_second: u64,
    #[serde(flatten)]
    counters: Counters,
}

impl ComputeNode {
    fn is_beating(&self) -> bool {
        !matches!(self.state, "dead" | "silent")
    }
}

#[derive(Serialize)]
struct HotSlot {
    slot: u16,
    requests_per_second: u64,
    owner: Option<String>,
    relays: Vec<String>,
}

pub struct Surveyor {
    pool: Pool,
    questioner: Questioner,
    counters: counters::Reader,
}

impl Surveyor {
    pub fn new(pool: Pool, args: &Args, trust: Option<Trust>) -> Result<Surveyor> {
        Ok(Surveyor { pool, questioner: Questioner::new(args, trust)?, counters: Default::default() })
    }

    /// Of a cluster that `tenure standby` keeps. Only the owner of its state answers with that.
    pub fn standby(&self, survey: &Survey) -> Result<standby::Summary> {
        let nodes = survey.compute_nodes.iter().filter(|node| node.is_beating());
        let dump = [&b"TENURE.DUMP"[..], &standby::state_key()];
        let mut failure = anyhow!("no compute node serves it");
        for reply in self.questioner.ask_all(nodes, Duration::ZERO, |client, _| client.call(&dump)) {
            match reply {
                Ok(Reply::Array(record)) => {
                    let [_, _, Reply::Bulk(state)] = &record[..] else { continue };
                    return standby::Summary::decode(state, self.pool.generation().into());
                }
                Ok(Reply::Nil) => bail!("this cluster is not a standby"),
                Ok(Reply::Error(text)) if !text.starts_with("MOVED") => failure = anyhow!("{text:?}"),
                Ok(_) => {}
                Err(error) => failure = error,
            }
        }
        Err(failure.context("cannot read the standby's state"))
    }

    /// Hit rates cover the time since the last survey, or at first each node's whole life.
    pub async fn survey(&mut self) -> Survey {
        let pool = &self.pool;
        let describe = |member| memory_node(pool, member);
        let (memory_nodes, wholeness) =
            join(join_all(pool.members().into_iter().map(describe)), tenure_partition::survey(pool)).await;
        let (copies, &Wholeness { short_of_seats, unchecked, .. }) = (pool.layout().copies, &wholeness);
        let used_bytes = memory_nodes.iter().filter_map(|node| node.used_bytes).sum();
        let absent = memory_nodes.iter().filter(|node| node.error.is_some());
        let absent = Vec::from_iter(absent.map(|node| MemberId(node.id)));
        let (exposed_bytes, zone_warning, orders) = join3(
            exposed_bytes(pool, &wholeness, &absent),
            zone_warning(pool, &wholeness, used_bytes),
            pool.orders(),
        )
        .await;
        let host_warning = host_warning(pool, &wholeness);
        let mut survey = Survey {
            ok: false,
            pool_full: None,
            copies,
            single_copy_bytes: if copies == 1 { used_bytes } else { wholeness.single_copy_bytes },
            exposed_bytes: if copies == 1 { used_bytes } else { exposed_bytes },
            same_zone_bytes: wholeness.same_zone_bytes,
            safe_to_stop_a_memory_node: copies > 1
                && absent.is_empty()
                && wholeness.is_whole()
                && host_warning.is_none(),
            can_lose_a_zone: zone_warning.is_none() && absent.is_empty(),
            zone_warning,
            zones: pool.zones().len(),
            zones_are_named: pool.has_named_zones(),
            repairing: orders.is_some_and(|orders| orders.open_repair().is_some()),
            repair_after_seconds: orders.and_then(|orders| Some(orders.repair_after()?.as_secs())),
            repair_waits: repair_waits(pool, orders).await,
            host_warning,
            member_warning: pool.shortage_of_numbers(),
            memory_pairs_in_use: wholeness.pairs_in_use.len(),
            format_version: pool.level().into(),
            pool_name: pool.name().map(|name| name.to_string()),
            partitions: Partitions {
                total: pool.layout().partitions,
                served: 0,
                moving: 0,
                short_of_seats,
                unchecked,
            },
            memory_nodes,
            compute_nodes: Vec::new(),
            nodes_needed: None,
            figures_warning: None,
            hot_slots: Vec::new(),
            hot_keys: Vec::new(),
            fleet_warnings: Vec::new(),
            slow_node_warnings: Vec::new(),
            board_error: None,
        };
        match Board::watch(pool).await {
            Ok(board) => survey.add_board(pool, &board),
            Err(error) => survey.board_error = Some(error.to_string()),
        }
        (survey.hot_keys, survey.figures_warning) =
            self.counters.ask_all(&self.questioner, &mut survey.compute_nodes);
        let shares = survey
            .compute_nodes
            .iter()
            .filter(|node| node.is_beating())
            .map(|node| node.counters.nodes_needed);
        survey.nodes_needed =
            shares.reduce(|sum, share| Some(sum? + share?)).flatten().map(|sum| sum.ceil().max(1.0) as u64);
        let running = survey.compute_nodes.iter().filter(|node| node.is_beating());
        let said = Vec::from_iter(running.map(|node| node.counters.pool_full));
        survey.pool_full =
            if said.contains(&Some(true)) { Some(true) } else { said.into_iter().min().flatten() };
        survey
    }
}

impl Survey {
    fn add_board(&mut self, pool: &Pool, board: &Board) {
        let (view, mut owned) = (&board.now.view, BTreeMap::new());
        for partition in 0..view.partitions() as u16 {
            let Some(route) = view.route(partition) else { continue };
            *owned.entry(route.owner.identity.node).or_insert(0) += 1;
            let is_up = |seat: &&MemberId| {
                self.memory_nodes.iter().any(|node| node.id == seat.0 && node.error.is_none())
            };
            let served = !route.failed
                && board.beats(route.owner.occupant.cell)
                && pool.seats(partition).iter().filter(is_up).count() >= pool.majority();
            self.partitions.served += u32::from(served);
            self.partitions.moving += u32::from(route.target.is_some());
        }
        let describe = |node: &Node| board.compute_node(node, owned.get(&node.id).copied().unwrap_or(0));
        self.compute_nodes = view.nodes().iter().map(describe).collect();
        self.compute_nodes.sort_by(|left, right| left.address.cmp(&right.address));
        self.hot_slots = board.hot_slots(pool);
        self.fleet_warnings = fleet::warnings(board);
        self.slow_node_warnings = fleet::slow_nodes(pool, board);
        self.ok = self.partitions.served == self.partitions.total
            && self.fleet_warnings.is_empty()
            && self.partitions.short_of_seats + self.partitions.unchecked == 0
            && self.memory_nodes.iter().all(|node| node.error.is_none());
    }
}

async fn repair_waits(pool: &Pool, orders: Option<Orders>) -> Vec<String> {
    match orders {
        Some(orders) if orders.repair_after().is_some() => pool.bulletin().await,
        None if pool.layout().copies > 1 => vec![Orders::OUT_OF_REACH.into()],
        _ => Vec::new(),
    }
}

fn host_warning(pool: &Pool, wholeness: &Wholeness) -> Option<String> {
    match pool.lone_member().filter(|_| pool.layout().copies > 1) {
        Some(member) => Some(format!(
            "all memory nodes but {member} are on one host, so writes would stop with it; add one on another host"
        )),
        None if wholeness.shares_a_host => {
            Some("some data has both copies on one host; run `tenure repair`".into())
        }
        None => None,
    }
}

async fn memory_node(pool: &Pool, member: MemberId) -> MemoryNode {
    let segment_bytes = u64::from(pool.layout().segment_bytes);
    let (used_segments, error) = match tenure_partition::used_segments(pool, member).await {
        Ok(used) => (Some(used), pool.prove_writable(member).await.err()),
        Err(tenure_partition::Error::Pool(error)) => (None, Some(error)),
        Err(_) => (None, pool.prove_writable(member).await.err()),
    };
    MemoryNode {
        id: member.0,
        address: pool.address(member).unwrap_or_default().to_string(),
        state: error.as_ref().map_or(if pool.is_active(member) { "up" } else { "draining" }, |error| {
            if error.is_permanent() { "refused" } else { "down" }
        }),
        error: error.map(|error| error.to_string()),
        partitions: pool.seated_on(member).len(),
        capacity_bytes: u64::from(pool.segment_count(member)) * segment_bytes,
        used_bytes: used_segments.map(|segments| u64::from(segments) * segment_bytes),
    }
}

/// The addresses of the compute nodes that do not read `level`, and may be running. Silence shows nothing: one may be
/// paused, or its beats slow. It has ended if its address refuses connections, or the planner has found it dead.
pub async fn nodes_below(pool: &Pool, level: Level) -> Result<Vec<String>> {
    let board = &Board::watch(pool).await?;
    let running = async |(&cell, report): (&CellId, &Report)| {
        let Identity { node, address, .. } = &report.identity;
        let is_dead = board.now.view.node(*node).is_some_and(|node| !node.alive);
        (board.beats(cell) || !is_dead && !refuses_connections(address).await).then(|| address.clone())
    };
    let below = board.now.reports.iter().filter(|(_, report)| report.newest_level < level);
    Ok(BTreeSet::from_iter(join_all(below.map(running)).await.into_iter().flatten()).into_iter().collect())
}

/// Two looks at the board. One alone would show a fleet that has crashed as it last was.
struct Board {
    before: Overview,
    now: Overview,
}

impl Board {
    async fn watch(pool: &Pool) -> Result<Board> {
        let before = inspect(pool).await?;
        sleep(BEAT_WINDOW).await;
        Ok(Board { before, now: inspect(pool).await? })
    }

    fn beats(&self, cell: CellId) -> bool {
        self.now.beats.get(&cell).is_some_and(|beat| self.before.beats.get(&cell) != Some(beat))
    }

    fn compute_node(&self, node: &Node, partitions: u32) -> ComputeNode {
        let beating = node.workers.iter().map(|worker| worker.occupant.cell).filter(|&cell| self.beats(cell));
        let reports: Vec<_> = beating.filter_map(|cell| self.now.reports.get(&cell)).collect();
        let any_is = |state| node.workers.iter().any(|worker| worker.state == state);
        let state = match () {
            () if !node.alive => "dead",
            () if reports.is_empty() => "silent",
            () if any_is(State::Leaving) => "leaving",
            () if any_is(State::Unreachable) => "unreachable",
            () if any_is(State::Slow) => "slow",
            () if any_is(State::Joining) => "joining",
            () => "active",
        };
        ComputeNode {
            id: node.id.to_string(),
            address: node.address.clone(),
            state,
            planner: self.now.view.planner().is_some_and(|planner| planner.identity.node == node.id),
            threads: node.workers.len(),
            level: reports.iter().map(|report| report.newest_level).min(),
            partitions,
            requests_per_second: reports.iter().map(|report| u64::from(report.requests_per_second)).sum(),
            pool_bytes_per_second: reports.iter().map(|report| report.pool_bytes_per_second).sum(),
            counters: Counters::default(),
        }
    }

    fn hot_slots(&self, pool: &Pool) -> Vec<HotSlot> {
        let view: &View = &self.now.view;
        let mut rates: BTreeMap<u16, u64> = view.hot_slots().map(|slot| (slot, 0)).collect();
        let reports = self.now.reports.iter().filter(|&(&cell, _)| self.beats(cell));
        for &(slot, rate) in reports.flat_map(|(_, report)| &report.busy_slots) {
            *rates.entry(slot).or_default() += u64::from(rate);
        }
        let describe = |(slot, requests_per_second)| HotSlot {
            slot,
            requests_per_second,
            owner: view.route(pool.partition_of(slot)).map(|route| route.owner.identity.address.clone()),
            relays: view
                .relays(slot)
                .chunk_by(PartialEq::eq)
                .filter_map(|same| Some(view.node(same[0])?.address.clone()))
                .collect(),
        };
        let mut slots: Vec<HotSlot> = rates.into_iter().map(describe).collect();
        slots.sort_by_key(|slot| std::cmp::Reverse(slot.requests_per_second));
        slots.truncate(HOT_SLOTS_SHOWN.max(view.hot_slots().count()));
        slots
    }
}
