//! Drills of changes to the pool's members (C13). Of four, the first three hold the seats.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use tenure_host::{sleep, timeout};
use tenure_partition::{declare_lost, drain, survey};
use tenure_pool::MemberId;

use super::LATE;
use super::actor::{Actor, Cues, Outcome};
use super::puppet::Puppet;
use super::seats::{NOTICE, read_afresh};
use crate::scenario::bad_node::Ailment;
use crate::scenario::cluster::Cluster;
use crate::world::{Death, Effect, Step, Trap};

const TICK: Duration = Duration::from_millis(100);
const SWAPS_IN_A_MOVE: u64 = 6;

impl Puppet {
    /// As a worker does, for as long as it lives.
    fn keep_tending(&self) {
        drop(self.order(async |stage| {
            loop {
                _ = stage.partition().map(|partition| partition.tend());
                sleep(TICK).await;
            }
        }));
    }
}

/// An owner that has heard of the drain of one of its seats, and has done nothing about it yet.
async fn owner_of_a_drained_seat(cluster: &Rc<Cluster>, member: u16) -> Outcome<Puppet> {
    let owner = Puppet::owner(cluster).await?;
    drain(&cluster.open_pool().await?, MemberId(member)).await?;
    sleep(NOTICE).await;
    Ok(owner)
}

/// Any memory node dies at any step of a seat's move, and often the owner too. The key is served all the same.
pub async fn loss_in_a_move(cluster: &Rc<Cluster>) -> Outcome {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    let owner = owner_of_a_drained_seat(cluster, dice.below(3) as u16).await?;
    let (heir, owner_dies) = (Puppet::start(cluster).await?, !dice.one_in(3));
    let (machines, effect) = (vec![owner.process.machine], Effect::Delay(TICK));
    let trap = |spared| Trap { machines: machines.clone(), step: Step::SendRootSwap, spared, effect };
    world.arm(trap(dice.between(0..=SWAPS_IN_A_MOVE)));
    world.arm(trap(dice.below(2) as u64));
    owner.keep_tending();
    timeout(5 * TICK, world.until_sprung()).await;
    sleep(dice.millis(1..=20)).await;
    let victim = dice.pick(&cluster.memory_nodes());
    cluster.afflict(&victim, Ailment::Dead(Death::Kill));
    if owner_dies {
        owner.cut_from(&[0, 1, 2, 3]);
        heir.take_over().await?;
        heir.keep_tending();
    }
    sleep(3 * TICK).await;
    let serving = if owner_dies { &heir } else { &owner };
    serving.write().await?;
    serving.read().await?;
    read_afresh(cluster, &[&owner, &heir]).await
}

/// Only one seat gets the root that names the new one. One heir reaches those two, and another the other two.
pub async fn split_in_a_move(cluster: &Rc<Cluster>) -> Outcome {
    let owner = owner_of_a_drained_seat(cluster, 2).await?;
    let (of_old, of_new) = (Puppet::start(cluster).await?, Puppet::start(cluster).await?);
    owner.tend().await?;
    sleep(TICK).await;
    owner.cut_from(&[1, 2]);
    owner.tend().await?;
    of_old.cut_from(&[0]);
    of_new.cut_from(&[1, 2]);
    sleep(TICK).await;
    of_old.take_over().await?;
    of_old.write().await?;
    _ = (owner.read().await, of_new.take_over().await, of_new.read().await);
    read_afresh(cluster, &[&owner, &of_old, &of_new]).await
}

/// Two seats' members are declared lost at once, by commands that stall or die at any step. At most one is lost.
pub async fn rival_declarations(cluster: &Rc<Cluster>) -> Outcome {
    let (dice, cues) = (&cluster.world.dice, Cues::default());
    let owner = Puppet::owner(cluster).await?;
    let declare = |member| {
        let effect = dice.pick(&[
            Effect::Die(Death::Kill),
            Effect::Delay(LATE),
            Effect::Strand(LATE),
            Effect::Delay(TICK),
        ]);
        let spared = dice.between(0..=120);
        cluster.cast(&cues, async move |operator: Actor| {
            operator.arm(Step::Send, spared, effect);
            Ok(declare_lost(&operator.pool, MemberId(member), None).await.map(drop)?)
        })
    };
    let outcomes = <[_; 2]>::from(join(declare(0), declare(1)).await);
    cluster.calm();
    sleep(2 * LATE).await;
    let pool = cluster.open_pool().await?;
    // It is refused if the other member has been lost.
    _ = declare_lost(&pool, MemberId(0), None).await;
    let lost = [0, 1].map(|member| pool.is_lost(MemberId(member)));
    if lost[0] == lost[1] || outcomes[1].is_ok() && !lost[1] {
        return Err(
            format!("the commands ended with {outcomes:?}, and of their members {lost:?} are lost").into()
        );
    }
    owner.keep_tending();
    sleep(2 * NOTICE).await;
    read_afresh(cluster, &[&owner]).await
}

/// A declaration is decided, and its command dies or pauses. The member stays in service, and another is lost later.
pub async fn stale_declaration(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, cues) = (Puppet::owner(cluster).await?, Cues::default());
    let effect = cluster.world.dice.pick(&[Effect::Die(Death::Kill), Effect::PauseProcess(2 * LATE)]);
    let stall = async move |operator: Actor| {
        operator.arm(Step::Probe("repair: a change of members was decided"), 0, effect);
        Ok(declare_lost(&operator.pool, MemberId(2), None).await.map(drop)?)
    };
    let lose_another = async {
        sleep(LATE / 2).await;
        let pool = cluster.open_pool().await?;
        Outcome::Ok(declare_lost(&pool, MemberId(1), None).await?)
    };
    join(cluster.cast(&cues, stall), lose_another).await.1?;
    if cluster.open_pool().await?.is_lost(MemberId(2)) {
        return Err("a declaration took effect after a later one".into());
    }
    read_afresh(cluster, &[&owner]).await
}

/// A declaration is decided, and every memory node dies before a directory has it. The command must not succeed.
pub async fn unpublished_declaration(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, cues, nodes) = (Puppet::owner(cluster).await?, Cues::default(), cluster.memory_nodes());
    let stall = async |operator: Actor| {
        operator.arm(Step::Probe("repair: a change of members was decided"), 0, Effect::PauseProcess(LATE));
        Ok(declare_lost(&operator.pool, MemberId(3), None).await.map(drop)?)
    };
    let kill_all = async {
        sleep(LATE / 2).await;
        nodes.iter().for_each(|node| cluster.afflict(node, Ailment::Dead(Death::Kill)));
    };
    let (outcome, ()) = join(cluster.cast(&cues, stall), kill_all).await;
    nodes.iter().for_each(|node| cluster.cure(node));
    sleep(NOTICE).await;
    if outcome.is_ok() && !cluster.open_pool().await?.is_lost(MemberId(3)) {
        return Err("a declaration succeeded, and no directory has it".into());
    }
    read_afresh(cluster, &[&owner]).await
}

/// A member that holds nothing is drained. Its owner may write there until it has heard, so the repair must wait.
pub async fn unheard_drain(cluster: &Rc<Cluster>) -> Outcome {
    let (owner, pool) = (Puppet::owner(cluster).await?, cluster.open_pool().await?);
    let unchecked_after_a_check = async || -> Outcome<u32> {
        owner.order(async |stage| stage.partition()?.check_copies().await).await?;
        sleep(TICK).await;
        Ok(survey(&pool).await.unchecked)
    };
    let before = unchecked_after_a_check().await?;
    owner.process.freeze(&cluster.world, LATE);
    drain(&pool, MemberId(3)).await?;
    let unheard = survey(&pool).await.unchecked;
    sleep(LATE + NOTICE).await;
    match [before, unheard, unchecked_after_a_check().await?] {
        [0, 1, 0] => Ok(()),
        counts => {
            Err(format!("before the drain, during it and once it was heard, {counts:?} were unchecked")
                .into())
        }
    }
}
