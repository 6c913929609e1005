//! C27 to C29, C40 and D7: drills of the standing order beside disks that have restarted.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::sleep;
use tenure_partition::{format_member, survey};
use tenure_pool::{MemberId, add_member};

use super::KEY;
use super::actor::Outcome;
use super::news::{STANDING, eventually};
use super::puppet::Puppet;
use super::seats::NOTICE;
use crate::scenario::bad_node::Ailment;
use crate::scenario::cluster::Cluster;
use crate::world::Death;

/// For an owner to have ended its runs, and suspended its seats, on a node whose port has closed.
const WARNING: Duration = Duration::from_secs(2);
const LAG: Duration = Duration::from_millis(200);

impl Puppet {
    /// Outside the history that is checked at the end.
    pub(super) async fn put(&self, key: u32, value: &'static [u8]) -> Outcome {
        Ok(self.order(async move |stage| stage.actor.put(&stage.partition()?, [key], value).await).await?)
    }
}

pub(super) async fn value_for_an_heir(cluster: &Rc<Cluster>) -> Outcome<Option<Bytes>> {
    let (heir, value) = (Puppet::start(cluster).await?, Rc::new(RefCell::new(None)));
    heir.take_over().await?;
    let found = value.clone();
    heir.order(async move |stage| {
        found.replace(stage.actor.get(&*stage.partition()?, KEY).await?);
        Ok(())
    })
    .await?;
    heir.kill();
    Ok(value.take())
}

/// One member stops, with or without seats. Another then restarts with the owner, often on a snapshot. The order's time
/// passes, and the first returns.
pub async fn restart_beside_the_absent(cluster: &Rc<Cluster>) -> Outcome {
    let (world, dice, pool) = (&cluster.world, &cluster.world.dice, cluster.open_pool().await?);
    cluster.is_fleet_stopped.set(true);
    let (worker, planner) = (Puppet::worker(cluster).await?, Puppet::planner(cluster).await?);
    let added = cluster.add_memory_node().address();
    sleep(NOTICE).await;
    let added = add_member(&pool, &added, None, format_member).await?;
    let restarted = MemberId(dice.below(2) as u16);
    let absent = if dice.one_in(3) { MemberId(1 - restarted.0) } else { added };
    let node = |member: MemberId| cluster.memory_nodes().remove(member.0.into());
    let [absent_node, restarted_node] = [absent, restarted].map(node);
    // The log moves to those two while the others lag, and stays there.
    let others =
        Vec::from_iter(pool.members().into_iter().filter(|it| ![absent, restarted].contains(it)).map(node));
    others.iter().for_each(|other| other.drive.lag.set(LAG));
    for _ in 0..3 {
        sleep(WARNING / 2).await;
        _ = worker.put(KEY, b"first").await;
    }
    others.iter().for_each(|other| other.drive.lag.set(Duration::ZERO));
    pool.order_repair_after(Some(STANDING)).await?;
    sleep(2 * WARNING).await;
    eventually("a whole pool", async || survey(&pool).await.is_whole()).await?;

    worker.put(KEY, b"old").await?;
    let snapshot = (!dice.one_in(3)).then(|| restarted_node.drive.platters.borrow().clone());
    worker.put(KEY, b"new").await?;
    let was_tallied = dice.one_in(3);
    if was_tallied {
        sleep(WARNING).await;
    } else {
        planner.kill();
    }
    cluster.afflict(&absent_node, Ailment::Dead(Death::Kill));
    let (is_old, had_warning) = (snapshot.is_some(), dice.one_in(2));
    if had_warning {
        sleep(WARNING).await;
    }
    let (is_copy, has_witness) = (is_old && dice.one_in(4), is_old && dice.one_in(4));
    planner.kill();
    if !has_witness {
        worker.kill();
    }
    restarted_node.drive.identity.set(is_copy.into());
    match snapshot {
        Some(snapshot) => cluster.replace_disk(&restarted_node, snapshot),
        None => restarted_node.kill(world, Death::Kill),
    }
    sleep(WARNING).await;
    if has_witness {
        sleep(WARNING).await;
        worker.kill();
    }
    if had_warning && !is_old {
        value_for_an_heir(cluster).await?;
    }

    let (heir, _planner) = (Puppet::heir_to_all(cluster).await?, Puppet::planner(cluster).await?);
    sleep(5 * STANDING).await;
    cluster.cure(&absent_node);
    sleep(5 * STANDING).await;
    heir.kill();
    let is_kept = pool.is_lost(absent) && pool.returner(absent).await.is_some_and(|it| it.has_old_disk());
    match value_for_an_heir(cluster).await? {
        Some(value) if value == b"new"[..] && (is_old || !is_kept) => Ok(()),
        // Nothing but the absent disk tells a device's snapshot of the last moment from a loss of power.
        _ if is_kept && is_old && !had_warning && !was_tallied && !is_copy && !has_witness => Ok(()),
        value => Err(format!("the key is {value:?}, and the absent disk was kept: {is_kept}").into()),
    }
}
