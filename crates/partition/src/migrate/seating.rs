//! Giving one partition its seats.
//!
//! What the new root says is decided at the old one, by a CAS that no earlier owner can follow: an earlier format's is
//! frozen, and a lone seat is given the new root itself. So rivals write the same, and only into seats that have none.

use futures_util::future::try_join_all;
use rustc_hash::FxHashSet;
use tenure_pool::{Lane, MemberId, Migration, PartitionId, Pool};

use super::old_root;
use crate::Error;
use crate::authority::Sighting;
use crate::error::if_readable;
use crate::format::place::Segment;
use crate::format::record::Marker;
use crate::format::root::{CopyCheck, Lack, LogPosition, Rank, Root, Run, SeatName};
use crate::format::seat::{Bid, Promise, Seat};
use crate::index::Checkpoint;
use crate::log::{Replay, Walk};
use crate::segments::Segments;

/// A partition whose root is damaged or lost gets seats without one, which `accept-loss` mends.
pub(super) async fn seat(migration: &Migration, segments: &Segments, id: PartitionId) -> Result<(), Error> {
    let pool = &migration.pool;
    let present = migration.members();
    let root = match migration.earlier_format() {
        _ if !present.contains(&migration.home(id).0) => None,
        Some(_) => match old_root::read(migration, id, true).await? {
            Some(old) => Some(successor(segments, id, old, old.rank.epoch + 1).await?),
            None => None,
        },
        None => convert_lone_seat(segments, id, migration.home(id).0).await?,
    };
    let Some(root) = root else { return Ok(()) };
    let fill = async |member| loop {
        let old = read_seat(pool, id, member).await?;
        if old.seat.root.is_some() || replace_seat(pool, id, &old, root).await? {
            return Ok(());
        }
    };
    let mut seats = root.seats.members();
    seats.retain(|member| present.contains(member));
    if seats.is_empty() {
        // Every member has a place for it, where `accept-loss` will look.
        seats.push(migration.home(id).0);
    }
    try_join_all(seats.into_iter().map(fill)).await.map(drop)
}

/// Forgets a lone root, which has been superseded on other members. No worker of two copies ever writes one.
pub(super) async fn unseat(pool: &Pool, id: PartitionId, member: MemberId) -> Result<(), Error> {
    loop {
        let link = pool.link(member, Lane::Request).await?;
        let old = Sighting::read(pool, id, member, &link).await?;
        let new = Seat { promise: Promise { lease: None, ..old.seat.promise }, root: None, ..old.seat };
        if !old.seat.root.as_ref().is_some_and(is_lone) || old.replace(pool, id, &link, new).await?.is_some()
        {
            return Ok(());
        }
    }
}

fn is_lone(root: &Root) -> bool {
    root.seats.iter().count() == 1
}

/// The root that the partition has had until now. Nothing is changed.
pub(super) async fn present_root(migration: &Migration, id: PartitionId) -> Result<Option<Root>, Error> {
    match migration.earlier_format() {
        _ if !migration.members().contains(&migration.home(id).0) => Ok(None),
        Some(_) => old_root::read(migration, id, false).await,
        None => Ok(read_seat(&migration.pool, id, migration.home(id).0).await?.seat.root),
    }
}

async fn convert_lone_seat(
    segments: &Segments,
    id: PartitionId,
    home: MemberId,
) -> Result<Option<Root>, Error> {
    loop {
        let old = read_seat(&segments.pool, id, home).await?;
        let Some(lone) = old.seat.root.filter(is_lone) else {
            return Ok(old.seat.root);
        };
        match successor(segments, id, lone, old.seat.promise.bid.epoch + 1).await {
            Ok(root) if replace_seat(&segments.pool, id, &old, root).await? => return Ok(Some(root)),
            // A worker that was frozen has woken, or a rival was quicker.
            Err(Error::Deposed) if read_seat(&segments.pool, id, home).await?.seat != old.seat => {}
            outcome => _ = outcome?,
        }
    }
}

async fn read_seat(pool: &Pool, id: PartitionId, member: MemberId) -> Result<Sighting, Error> {
    Ok(Sighting::read(pool, id, member, &pool.link(member, Lane::Request).await?).await?)
}

/// Leaves the partition unowned. False if the seat has changed.
async fn replace_seat(pool: &Pool, id: PartitionId, old: &Sighting, root: Root) -> Result<bool, Error> {
    let link = pool.link(old.name.member, Lane::Request).await?;
    let promise = Promise { bid: Bid::new(root.rank.epoch.max(old.seat.promise.bid.epoch)), lease: None };
    let boot = if root.seats.contains(old.name) { old.boot } else { 0 };
    let new = Seat { promise, root: Some(root), boot, ..old.seat };
    Ok(link.greeting().boot == old.boot && old.replace(pool, id, &link, new).await?.is_some())
}

/// Fences the log, and returns the root that ends it there.
async fn successor(segments: &Segments, id: PartitionId, old: Root, epoch: u32) -> Result<Root, Error> {
    let pool = &segments.pool;
    let (replay, end) = read_log(segments, id, &old, Some(epoch)).await?;
    let mut check = CopyCheck::default();
    if pool.layout().copies > 1 {
        // No loss can be declared until an owner has looked (C13).
        let checkpoint = if_readable(Checkpoint::load(segments, id, &old).await)?;
        let used = checkpoint.iter().flat_map(Checkpoint::segments).chain(replay.chain.segments());
        for member in FxHashSet::from_iter(used).into_iter().flat_map(Segment::members) {
            check.add(member);
            check.single_copy_bytes += segments.geometry.segment_bytes as u64;
            check.lack = Lack::Several;
        }
    }
    Ok(Root {
        rank: Rank { epoch, sequence: 0 },
        seats: pool.seats(id).into_iter().map(|member| SeatName::present(pool, member)).collect(),
        run: Run { boots: [0; 2], end, ..old.run },
        check,
        ..old
    })
}

/// Reads a log of one copy, and fences it if an `epoch` is given. Also returns where its last run is to end.
///
/// Damage stays damage (S5): the run then ends beyond it, or is left open in no boot.
pub(super) async fn read_log(
    segments: &Segments,
    id: PartitionId,
    root: &Root,
    epoch: Option<u32>,
) -> Result<(Replay, Option<LogPosition>), Error> {
    let mut replay = Replay::new(id, root.replay, 0);
    if if_readable(replay.read_ended_runs(segments, root).await)?.is_none() || root.run.end.is_some() {
        return Ok((replay, root.run.end));
    }
    let beyond = |damage| LogPosition { offset: segments.geometry.segment_bytes as u32, ..damage };
    loop {
        let start = replay.position.segment;
        let link = segments.pool.link(start.copies()[0].member, Lane::Request).await;
        let Some(link) = if_readable(link.map_err(Error::from))? else {
            let end = beyond(replay.position);
            return Ok((replay, Some(end)));
        };
        let boot = epoch.map_or(0, |_| link.greeting().boot);
        let mut walk = Walk::begin(&replay, &Run { start, boots: [boot, 0], end: None }).remove(0);
        if_readable(walk.fence(segments, id, Marker::fresh(epoch.unwrap_or(0), 0)).await)?;
        let (has_marker, end) = (walk.marker().is_some(), walk.replay.position);
        replay = walk.replay;
        if has_marker && (walk.is_restamped || epoch.is_none()) {
            return Ok((replay, Some(end)));
        }
        // A walk stops where the log goes on to another memory node.
        if !has_marker && end.segment.is_on(&start.members()) {
            return Ok((replay, Some(beyond(end))));
        }
    }
}
