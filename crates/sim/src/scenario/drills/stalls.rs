//! C61: memory nodes stop for 20 ms in every 100, which is too brief to lag. A replay notes each spell's figures.

use std::cell::RefCell;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select, try_join_all};
use tenure_host::sleep;

use super::listening::address_of;
use crate::scenario::bad_links::PRELUDE;
use crate::scenario::cluster::Cluster;
use crate::scenario::promises::SERVICE_DEADLINE;
use crate::scenario::setup::Setup;
use crate::workload::{Client, Habits};

const STOP: Duration = Duration::from_millis(20);
const PERIOD: Duration = Duration::from_millis(100);
const LONG_WAIT: Duration = Duration::from_millis(10);
/// Too short for the verdict of M5 to help.
const SPELL: Duration = Duration::from_millis(1400);
const PARTITIONS: u64 = 8;
const SEGMENT_BYTES: u64 = 64 << 10;

/// With room for all that is written.
pub fn apply(setup: &mut Setup) {
    (setup.compute_nodes, setup.most_threads, setup.busy_groups) = (2, 1, 32);
    (setup.pool.partitions, setup.pool.segment_bytes) = (Some(PARTITIONS as u32), Some(SEGMENT_BYTES as u32));
    (setup.members, setup.fill_percent, setup.large_segments) = (3, 1, 0);
    setup.member_bytes += 256 * SEGMENT_BYTES;
    steady_the_weather(setup);
}

/// So that only the drill's own stalls make a batch late.
pub fn steady_the_weather(setup: &mut Setup) {
    setup.journal_bytes = 4 << 20;
    setup.weather.latency_ns = setup.weather.latency_ns.min(100_000);
    setup.weather.wake_ns = setup.weather.wake_ns.min(50_000);
    setup.weather.window_bytes = 1 << 20;
    setup.disk_latency = setup.disk_latency.min(Duration::from_micros(500));
}

pub async fn write_through_stalls(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (world, nodes) = (&cluster.world, cluster.memory_nodes());
    world.set_calm(true);
    cluster.load().await?;
    sleep(PRELUDE).await;
    let freeze = |at: usize| nodes[at].process.borrow().iter().for_each(|it| it.freeze(world, STOP));
    let hold_disk = |at: usize| nodes[at].drive.stalled_until.set(world.now() + STOP);
    let calm = write_while(cluster, "none", SPELL, pending()).await?;

    let hold_all = || (0..nodes.len()).for_each(hold_disk);
    // Disks resume up to 5 ms apart, so the last does stand out. Processes resume together.
    write_while(cluster, "a shared disk", SPELL, each_period(hold_all)).await?;
    let freeze_all = || (0..nodes.len()).for_each(freeze);
    let shared = write_while(cluster, "all together", SPELL, each_period(freeze_all)).await?;

    let (victim, is_disk) = (world.dice.below(nodes.len()), world.dice.one_in(3));
    let stop = || if is_disk { hold_disk(victim) } else { freeze(victim) };
    let first = write_while(cluster, "one, at first", SPELL, each_period(stop)).await?;
    let later = write_while(cluster, "one, later", 3 * SPELL, each_period(stop)).await?;

    let in_turn = async {
        for at in (0..nodes.len()).cycle() {
            freeze(at);
            sleep(PERIOD / nodes.len() as u32).await;
        }
    };
    let in_turn = write_while(cluster, "each in turn", 2 * SPELL, in_turn).await?;
    let at_random = async {
        loop {
            sleep(PERIOD * world.dice.between(0..=200) as u32 / 100 / nodes.len() as u32).await;
            freeze(world.dice.below(nodes.len()));
        }
    };
    write_while(cluster, "each at random", 2 * SPELL, at_random).await?;

    // A member may also stall by itself, such as while it writes back.
    if calm.bridged.max(shared.bridged) > calm.writes / 50 {
        Err(format!("batches were bridged though no member stood out: {calm:?}, then {shared:?}"))
    } else if [&first, &later, &in_turn].iter().any(|spell| spell.p99 >= LONG_WAIT) {
        Err(format!("writes waited for one stalled memory node: {first:?}, {later:?}, then {in_turn:?}"))
    } else {
        Ok(())
    }
}

#[derive(Debug)]
struct Spell {
    p99: Duration,
    writes: u64,
    bridged: u64,
}

async fn each_period(stop: impl Fn()) {
    loop {
        stop();
        sleep(PERIOD).await;
    }
}

/// Batches bridged, cuts and bytes sent, so far.
async fn totals(cluster: &Cluster) -> Result<[u64; 3], String> {
    let (mut totals, mut client) = ([0; 3], Client::new(cluster.workload.clone(), Habits::default()));
    for node in cluster.compute_nodes() {
        let reply = client.exchange(&address_of(&node), vec![vec!["INFO".into()]]).await;
        let info = reply.first().and_then(|info| info.as_text()).unwrap_or_default();
        for (total, name) in totals.iter_mut().zip(["bridged_batches:", "log_cuts:", "pool_bytes_out:"]) {
            let count = info.lines().find_map(|line| line.strip_prefix(name)?.parse::<u64>().ok());
            *total += count.ok_or_else(|| format!("INFO lacks {name}"))?;
        }
    }
    Ok(totals)
}

/// Each group has a client of its own, whose pauses are long enough that a wait holds back few of its writes.
async fn write_while(
    cluster: &Cluster,
    name: &str,
    span: Duration,
    trouble: impl Future<Output = ()>,
) -> Result<Spell, String> {
    let (world, workload, before) = (&cluster.world, &cluster.workload, totals(cluster).await?);
    let (until, waits) = (world.now() + span, RefCell::new(Vec::new()));
    let write = async |group| {
        let mut client = Client::new(workload.clone(), Habits::default());
        client.insist(world.now() + SERVICE_DEADLINE, || workload.read(group, 0)).await?;
        while world.now() < until {
            sleep(Duration::from_micros(world.dice.between(0..=40_000))).await;
            let began = world.now();
            client.insist(began + SERVICE_DEADLINE, || workload.write(group, 0)).await?;
            waits.borrow_mut().push(world.now() - began);
        }
        Ok::<_, String>(())
    };
    match select(pin!(try_join_all((0..cluster.setup.busy_groups).map(write))), pin!(trouble)).await {
        Either::Left((outcome, _)) => outcome?,
        Either::Right(_) => unreachable!("the trouble does not end"),
    };
    let (after, mut waits) = (totals(cluster).await?, waits.take());
    let [bridged, cuts, sent] = std::array::from_fn(|at| after[at] - before[at]);
    waits.sort_unstable();
    let (writes, long) = (waits.len(), waits.iter().filter(|&&it| it >= LONG_WAIT).count());
    let (p99, each) = (waits[writes * 99 / 100], sent / writes as u64);
    world.note(format_args!(
        "stalls of {name}: {writes} writes, {long} long, p99 {p99:.1?}, {bridged} bridged, {cuts} cuts, {each} bytes sent for each"
    ));
    Ok(Spell { p99, writes: writes as u64, bridged })
}
