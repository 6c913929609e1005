//! C18 to C20: drills of who hears of a change of members, and who carries it through.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use tenure_host::{now, sleep, sleep_until, timeout};
use tenure_partition::{cancel_repair, drain, keep_orders, repair, survey};
use tenure_pool::{MemberId, Pool, add_member};

use super::KEY;
use super::actor::{Actor, Cues, Outcome};
use super::puppet::Puppet;
use super::seats::{NOTICE, read_afresh};
use crate::scenario::bad_node::Ailment;
use crate::scenario::cluster::Cluster;
use crate::world::Death;

const TICK: Duration = Duration::from_millis(100);
pub const STANDING: Duration = Duration::from_secs(3);
/// For a silent member to be missed, given up and repaired.
const LONG: Duration = Duration::from_secs(60);

/// As a worker does.
async fn tend(partition: &Rc<tenure_partition::Partition>) {
    loop {
        partition.tend();
        if partition.is_check_due() {
            _ = partition.check_copies().await;
        }
        if partition.is_repair_due() {
            _ = partition.cycle().await;
        }
        sleep(TICK).await;
    }
}

impl Puppet {
    /// It owns the first partition, and does all of a worker's duties.
    pub async fn worker(cluster: &Rc<Cluster>) -> Outcome<Puppet> {
        let worker = Puppet::owner(cluster).await?;
        drop(worker.order(async |stage| {
            tend(&stage.partition()?).await;
            Ok(())
        }));
        sleep(NOTICE).await;
        Ok(worker)
    }

    pub async fn heir_to_all(cluster: &Rc<Cluster>) -> Outcome<Puppet> {
        let heir = Puppet::start(cluster).await?;
        drop(heir.order(async |stage| {
            let own = async |id| loop {
                if let Ok(partition) = stage.actor.site.take_over(id, u32::MAX).await {
                    return tend(&partition).await;
                }
                sleep(TICK).await;
            };
            futures_util::future::join_all((0..stage.actor.pool.layout().partitions as u16).map(own)).await;
            Ok(())
        }));
        Ok(heir)
    }

    pub async fn planner(cluster: &Rc<Cluster>) -> Outcome<Puppet> {
        let planner = Puppet::start(cluster).await?;
        drop(planner.order(async |stage| match keep_orders(&stage.actor.pool).await {}));
        Ok(planner)
    }
}

pub async fn eventually(what: &str, is_done: impl AsyncFn() -> bool) -> Outcome {
    let wait = async {
        while !is_done().await {
            sleep(NOTICE).await;
        }
    };
    Ok(timeout(LONG, wait).await.ok_or(format!("{what} never came"))?)
}

async fn is_repaired(pool: &Pool) -> bool {
    pool.orders().await.is_some_and(|orders| orders.open_repair().is_none()) && survey(pool).await.is_whole()
}

/// A worker that owns nothing misses a whole drain, and then takes a partition and writes. The drained member is stopped,
/// and one more is lost.
pub async fn deaf_heir(cluster: &Rc<Cluster>) -> Outcome {
    const LAST: u16 = 3;
    const PAUSE: Duration = Duration::from_secs(3);
    let (nodes, cues, pool) = (cluster.memory_nodes(), Cues::default(), cluster.open_pool().await?);
    let own_all = async |owner: Actor| {
        let mut partitions = Vec::new();
        for id in 0..=LAST {
            partitions.push(owner.take_over(id).await?);
        }
        owner.cues.give("owned");
        let tending = futures_util::future::join_all(partitions.iter().map(tend));
        select(Box::pin(tending), Box::pin(owner.cues.wait("drained"))).await;
        owner.process.kill(&owner.cluster.world, Death::Kill);
        Ok(())
    };
    let (heir, id) = (Puppet::start(cluster).await?, 2);
    let drained = pool.seats(id)[0];
    heir.hold_lease(drained.0).await?;
    sleep(2 * NOTICE).await;
    // It wakes out of reach of the keepers.
    heir.cut_from(&[0, 1, 2]);
    heir.process.freeze(&cluster.world, PAUSE);
    let wakes_at = now() + PAUSE;
    let operate = async {
        cues.wait("owned").await;
        let outcome = async { drain(&pool, drained).await.and(repair(&pool, &|_| {}).await) }.await;
        cues.give("drained");
        outcome
    };
    futures_util::future::join(cluster.cast(&cues, own_all), operate).await.1?;

    sleep_until(wakes_at).await;
    while let Err(error) = heir
        .order(async move |stage| {
            let partition = stage.actor.site.take_over(id, u32::MAX).await?;
            stage.actor.put(&partition, [KEY], b"kept").await
        })
        .await
    {
        cluster.world.note(format_args!("the heir failed: {error}"));
    }
    heir.kill();
    let other = cluster.world.dice.pick(&pool.seats(id));
    for member in [drained, other] {
        cluster.afflict(&nodes[usize::from(member.0)], Ailment::Dead(Death::Kill));
    }
    let read = async move |reader: Actor| match reader.get(&*reader.take_over(id).await?, KEY).await? {
        Some(value) if value == b"kept"[..] => Ok(()),
        other => Err(format!("an acknowledged write became {other:?}").into()),
    };
    Ok(cluster.cast(&cues, read).await?)
}

/// One member misses an addition, another goes back to before it, and the rest are down.
pub async fn forgetful_voters(cluster: &Rc<Cluster>) -> Outcome {
    let (nodes, dead) = (cluster.memory_nodes(), Ailment::Dead(Death::Kill));
    let add = async |address: String| {
        let add = async move |operator: Actor| {
            let added = add_member(&operator.pool, &address, None, tenure_partition::format_member).await;
            operator.process.kill(&operator.cluster.world, Death::Kill);
            Ok(added.map(drop)?)
        };
        cluster.cast(&Cues::default(), add).await
    };
    let worker = Puppet::worker(cluster).await?;
    sleep(NOTICE).await;
    worker.kill();
    let (first, second) = (cluster.add_memory_node(), cluster.add_memory_node());
    sleep(NOTICE).await;
    let old_copy = nodes[0].drive.platters.borrow().clone();
    cluster.afflict(&nodes[1], dead);
    add(first.address()).await?;
    [&nodes[2], &first].into_iter().for_each(|node| cluster.afflict(node, dead));
    cluster.replace_disk(&nodes[0], old_copy);
    cluster.cure(&nodes[1]);
    sleep(NOTICE).await;
    let was_refused = add(second.address()).await.is_err();

    [&nodes[2], &first].into_iter().for_each(|node| cluster.cure(node));
    sleep(NOTICE).await;
    if was_refused {
        add(second.address()).await?;
    }
    match cluster.open_pool().await?.members().len() {
        5 => Ok(()),
        count => Err(format!("two were added to three members, and that made {count}").into()),
    }
}

/// A drain's command dies at any step. The planner finishes the drain, unless it is cancelled at any step.
pub async fn abandoned_drain(cluster: &Rc<Cluster>) -> Outcome {
    let (dice, pool) = (&cluster.world.dice, cluster.open_pool().await?);
    let (worker, _planner) = (Puppet::worker(cluster).await?, Puppet::planner(cluster).await?);
    let member = MemberId(dice.below(3) as u16);
    drain(&pool, member).await?;
    timeout(dice.millis(50..=1500), repair(&pool, &|_| {})).await;
    sleep(dice.millis(0..=3000)).await;
    let is_cancelled = dice.one_in(2) && cancel_repair(&pool).await? == [member];
    worker.write().await?;
    sleep(10 * NOTICE).await;
    eventually("the drain's end", async || pool.leaving().is_empty() && is_repaired(&pool).await).await?;
    if pool.is_active(member) != is_cancelled {
        return Err(
            format!("it was cancelled: {is_cancelled}, and the members are {:?}", pool.members()).into()
        );
    }
    worker.write().await?;
    eventually("a whole pool", async || survey(&pool).await.is_whole()).await?;
    worker.kill();
    for gone in [dice.pick(&pool.members())].into_iter().chain((!is_cancelled).then_some(member)) {
        cluster.afflict(&cluster.memory_nodes()[usize::from(gone.0)], Ailment::Dead(Death::Kill));
    }
    read_afresh(cluster, &[]).await
}

/// Under a standing order and rival planners, members fail for good one after another, and others only seem to.
pub async fn unattended_losses(cluster: &Rc<Cluster>) -> Outcome {
    let (dice, nodes, pool) = (&cluster.world.dice, cluster.memory_nodes(), cluster.open_pool().await?);
    let node = |member: MemberId| &nodes[usize::from(member.0)];
    let worker = Puppet::worker(cluster).await?;
    pool.order_repair_after(Some(STANDING)).await?;

    let (misled, missed) = (Puppet::planner(cluster).await?, dice.pick(&pool.seats(0)));
    misled.cut_from(&[missed.0.into()]);
    sleep(8 * STANDING).await;
    if pool.is_lost(missed) {
        return Err("a member was declared lost, though only the planner missed it".into());
    }
    let _rival = Puppet::planner(cluster).await?;
    for _ in 0..2 {
        let (briefly, victim) = (dice.pick(&pool.seats(0)), dice.pick(&pool.seats(0)));
        let old_copy = node(briefly).drive.platters.borrow().clone();
        worker.write().await?;
        cluster.replace_disk(node(briefly), old_copy);
        sleep(NOTICE).await;
        eventually("an old disk's repair", async || is_repaired(&pool).await).await?;

        let before = (pool.members(), pool.incarnation(victim));
        cluster.afflict(
            node(victim),
            dice.pick(&[Ailment::Dead(Death::Kill), Ailment::Frozen, Ailment::Emptied]),
        );
        let is_given_up = async || pool.is_lost(victim) || pool.incarnation(victim) > before.1;
        eventually("a declaration", is_given_up).await?;
        // One that was declared lost may come back, and changes nothing.
        if dice.one_in(2) || !pool.is_lost(victim) {
            node(victim).ailment.take();
        }
        sleep(NOTICE).await;
        eventually("a repair", async || is_repaired(&pool).await).await?;
        if before.0.iter().any(|&member| member != victim && pool.is_lost(member)) {
            return Err(
                format!("only {victim} failed, and {:?} remain of {:?}", pool.members(), before.0).into()
            );
        }
        worker.read().await?;
    }
    worker.kill();
    cluster.afflict(node(dice.pick(&pool.members())), Ailment::Dead(Death::Kill));
    read_afresh(cluster, &[]).await
}

/// C23 and C24: under rival planners, members that were given up return, and others are added. Owners die while seats are dealt.
pub async fn returning_members(cluster: &Rc<Cluster>) -> Outcome {
    let (dice, pool) = (&cluster.world.dice, cluster.open_pool().await?);
    cluster.is_fleet_stopped.set(true);
    let node_of = |member| {
        let mut nodes = cluster.memory_nodes().into_iter();
        nodes.find(|node| pool.address(member).is_some_and(|at| *at == node.address())).ok_or("no such node")
    };
    Puppet::worker(cluster).await?.kill();
    let mut worker = Puppet::heir_to_all(cluster).await?;
    eventually("a whole pool", async || survey(&pool).await.is_whole()).await?;
    let _planners = [Puppet::planner(cluster).await?, Puppet::planner(cluster).await?];
    pool.order_repair_after(Some(STANDING)).await?;
    for _ in 0..2 {
        let (victim, count) = (dice.pick(&pool.seats(0)[..2]), pool.members().len());
        let node = node_of(victim)?;
        // With no owner, nothing is repaired, and the old disk is one of the two that have the key.
        cluster.afflict(&node, Ailment::Dead(Death::Kill));
        sleep(2 * NOTICE).await;
        worker.kill();
        eventually("a declaration", async || pool.is_lost(victim)).await?;
        cluster.cure(&node);
        sleep(3 * STANDING).await;
        if !pool.returner(victim).await.is_some_and(|returner| returner.has_old_disk()) {
            return Err("a disk was erased before what it held had two copies elsewhere".into());
        }
        let is_growing = dice.one_in(2);
        if is_growing {
            let added = cluster.add_memory_node().address();
            sleep(NOTICE).await;
            add_member(&pool, &added, None, tenure_partition::format_member).await?;
        }
        for _ in 0..3 {
            worker.kill();
            worker = Puppet::heir_to_all(cluster).await?;
            sleep(dice.millis(0..=8000)).await;
        }
        let is_even = || pool.members().len() == count + usize::from(is_growing) && !pool.is_deal_due(true);
        eventually("a return", async || is_even() && is_repaired(&pool).await).await?;
    }
    worker.kill();
    cluster.afflict(&*node_of(dice.pick(&pool.seats(0)))?, Ailment::Dead(Death::Kill));
    read_afresh(cluster, &[]).await
}
