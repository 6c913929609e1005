//! C61 to C66: one member stalls, writes are acknowledged without it, and the partition changes hands at any moment of that.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, join, select};
use tenure_host::sleep;
use tenure_partition::{Error, accept_loss, check, repair};
use tenure_pool::{Lane, MemberId, Pool};
use tenure_store::Access;

use super::actor::Outcome;
use super::orders::value_for_an_heir;
use super::overlaps::{Request, Session, ask_each, stream};
use super::puppet::Puppet;
use super::server::{POLL, Server};
use super::stalls::steady_the_weather;
use super::{KEY, SEGMENT_BYTES};
use crate::scenario::cluster::Cluster;
use crate::scenario::setup::Setup;
use crate::world::Death;

const ROUNDS: usize = 10;
/// An owner has claimed its side logs this long after its first write.
pub const READY: Duration = Duration::from_millis(250);
/// In a seat.
const SIDE_LOG_AT: u64 = 308;
/// In a segment.
const FIRST_KIND_AT: u64 = 54;

pub fn apply(setup: &mut Setup) {
    steady_the_weather(setup);
    setup.member_bytes += 64 * u64::from(SEGMENT_BYTES);
}

pub async fn change_owners_in_a_stall(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    let mut sessions = vec![Rc::<Session>::default(), Rc::default()];
    let mut owner = Server::heir(cluster).await?;
    for _ in 0..ROUNDS {
        ask_each(&owner, &sessions, Access::Update).await?;
        // It has spoken to every member, so that what follows is not spent on that.
        let heir = Server::start(cluster);
        heir.order(async |store| store.receive(0, Duration::ZERO, || false).await.is_ok()).await?;
        sleep(READY).await;
        let mut nodes = cluster.memory_nodes();
        let stalled = nodes.swap_remove(dice.below(2));
        let (other, span) = (dice.pick(&nodes), dice.pick(&[30, 50, 1000, 1000].map(Duration::from_millis)));
        world.network.cut(world, owner.process.machine, stalled.machine, span);
        stream(cluster, &owner, &sessions, dice.between(1..=30) as usize).await;
        // The others' last writes are then only in the first entries, while the side logs fill.
        stream(cluster, &owner, &sessions[..1], dice.below(200)).await;
        if dice.one_in(3) {
            // The last entries reach only one seat.
            world.network.cut(world, owner.process.machine, dice.pick(&nodes).machine, dice.millis(1..=30));
            stream(cluster, &owner, &sessions, 20).await;
        }
        if dice.one_in(2) {
            world.network.cut(world, heir.process.machine, other.machine, Duration::from_millis(300));
        }
        match dice.below(6) {
            0 => count_a_new_key(&owner, &mut sessions).await?,
            1 if owner.hands_over_to(&heir).await => {
                std::mem::replace(&mut owner, heir).kill();
                ask_each(&owner, &sessions, Access::Read).await?;
                continue;
            }
            2 => stream(cluster, &owner, &sessions, 400).await,
            3 => {
                owner.order(async |store| store.let_go(0)).await?;
                sleep(dice.millis(1..=300)).await;
            }
            _ => {}
        }
        let is_alive = dice.one_in(2);
        if !is_alive {
            owner.kill();
            if dice.one_in(3) {
                other.kill(world, Death::PowerLoss);
            }
        }
        let taking = heir.order(async |store| store.take_over(0, u32::MAX).await);
        let (taken, ()) = join(taking, stream(cluster, &owner, &sessions, 60 * usize::from(is_alive))).await;
        while is_alive && sessions.iter().any(|session| session.awaits_last_answer()) {
            sleep(POLL).await;
        }
        taken?.map_err(|error| error.to_string())?;
        std::mem::replace(&mut owner, heir).kill();
        ask_each(&owner, &sessions, Access::Read).await?;
        cluster.trusts_every_seat().await.map_err(|error| error.to_string())?;
    }
    Ok(())
}

async fn count_a_new_key(owner: &Server<Request>, sessions: &mut Vec<Rc<Session>>) -> Result<(), String> {
    let session = Rc::<Session>::default();
    session.send(owner, sessions.len() as u8, Access::Overwrite).await;
    while session.awaits_last_answer() {
        sleep(POLL).await;
    }
    sessions.push(session);
    match owner.order(async |store| store.key_count(0).await).await? {
        Ok(count) if count == sessions.len() as u64 => Ok(()),
        count => Err(format!("{} keys had been written, and the count was {count:?}", sessions.len())),
    }
}

/// The write is in the side logs of the first and third members, and the second's copy of the log lacks it.
pub async fn leave_one_open(cluster: &Rc<Cluster>) -> Outcome {
    let (dice, pool, owner) =
        (&cluster.world.dice, cluster.open_pool().await?, Puppet::owner(cluster).await?);
    owner.put(KEY, b"old").await?;
    owner.tend().await?;
    sleep(READY).await;
    owner.cut_from(&[1]);
    owner.put(KEY, b"new").await?;
    owner.kill();
    let rotten = dice.pick(&[&[][..], &[0], &[2], &[0, 2]]);
    for &member in rotten {
        rot_side_log(&pool, MemberId(member)).await?;
    }
    let (is_lost, report) = (rotten.len() == 2, check(&pool).await?);
    if !is_lost && (report.single_copy_bytes == 0) != rotten.is_empty() {
        return Err(
            format!("with rot on {rotten:?}, a check miscounted the write's copies: {report:?}").into()
        );
    }
    if is_lost {
        let heir = Puppet::start(cluster).await?;
        let taken = heir.order(async |stage| stage.actor.site.take_over(0, u32::MAX).await.map(drop)).await;
        if !matches!(taken, Err(Error::Damaged { .. })) || check(&pool).await?.damaged_members.is_empty() {
            return Err(format!("two damaged side logs went unnoticed: {taken:?}").into());
        }
    }
    if is_lost || dice.one_in(2) {
        accept_loss(&pool, MemberId(if is_lost { 2 } else { 1 })).await?;
    }
    match value_for_an_heir(cluster).await? {
        Some(value) if value == b"new"[..] || is_lost && value == b"old"[..] => Ok(()),
        value => Err(format!("the key is {value:?}").into()),
    }
}

async fn rot_side_log(pool: &Pool, member: MemberId) -> Outcome {
    let link = pool.link(member, Lane::Request).await?;
    let word = link.read(pool.seat_address(member, 0) + SIDE_LOG_AT, 4).await?;
    let address = pool.segment_address(member, u32::from_le_bytes(word[..].try_into()?) - 1) + FIRST_KIND_AT;
    link.write(address, 1, Bytes::from_static(b"?")).await?;
    Ok(())
}

/// C83: the owner would go on acknowledging entries behind the rot, where no heir could read them.
pub async fn repair_a_side_log(cluster: &Rc<Cluster>) -> Outcome {
    let (pool, owner) = (cluster.open_pool().await?, Puppet::owner(cluster).await?);
    owner.tend().await?;
    sleep(READY).await;
    let member = MemberId(cluster.world.dice.below(3) as u16);
    rot_side_log(&pool, member).await?;
    if !check(&pool).await?.bad_copies.contains_key(&member.0) {
        return Err("a damaged side log went unnoticed".into());
    }
    let tend = async {
        while owner.tend().await.is_ok() {
            _ = owner.order(async |stage| stage.partition()?.check_copies().await).await;
            sleep(READY / 2).await;
        }
    };
    let Either::Left((repaired, _)) = select(pin!(repair(&pool, &|_| ())), pin!(tend)).await else {
        return Err("the owner stopped".into());
    };
    repaired?;
    match check(&pool).await? {
        report if report.is_sound(2) => Ok(()),
        report => Err(format!("a repair left damage: {report:?}").into()),
    }
}

/// C82: the bridge has the last write, and neither copy of the log has the one before. One may be gone altogether.
pub async fn leave_one_over_a_gap(cluster: &Rc<Cluster>) -> Outcome {
    let (dice, nodes, owner) = (&cluster.world.dice, cluster.memory_nodes(), Puppet::owner(cluster).await?);
    owner.put(KEY, b"old").await?;
    owner.tend().await?;
    sleep(READY).await;
    let mut disks = [0, 1].map(|at| nodes[at].drive.platters.borrow().clone());
    owner.put(KEY + 1, dice.pick(&[&b"lost"[..], &[7; SEGMENT_BYTES as usize]])).await?;
    sleep(READY).await;
    owner.cut_from(&[1]);
    owner.put(KEY, b"new").await?;
    owner.kill();
    let empty = dice.one_in(2).then(|| dice.below(2));
    empty.into_iter().for_each(|at| disks[at] = cluster.blank_platters());
    nodes.iter().zip(disks).for_each(|(node, disk)| cluster.replace_disk(node, disk));
    sleep(Duration::from_secs(2)).await;
    let pool = cluster.open_pool().await?;
    if let Some(at) = empty {
        _ = tenure_partition::declare_lost(&pool, MemberId(at as u16), None).await;
    } else if check(&pool).await?.damaged_members.len() < 2 {
        return Err("a log that ends before its bridge went unnoticed".into());
    }
    for member in empty.into_iter().chain([0, 1]) {
        cluster.run_accept_loss(MemberId(member as u16)).await?;
    }
    match value_for_an_heir(cluster).await? {
        Some(value) if value == b"old"[..] => Ok(()),
        value => Err(format!("the key is {value:?}, which it never was beside the other keys").into()),
    }
}
