//! C13: a member that is lost, replaced or drained. Only an operator's command or order does this, and each can be run again.

use std::fmt::Display;

use futures_util::future::join_all;
use tenure_host::{hooks, timeout};

use crate::disk::Disk;
use crate::init::prepare;
use crate::loss::excusing;
use crate::member::Member;
use crate::membership::{PATIENCE, announce, copy_directory, decide_and_publish, publish_all, revised};
use crate::order::{Change, decide};
use crate::placement::{History, Placement};
use crate::records::{Arrival, Departure, Entry, Stage};
use crate::{AdminError, MemberId, Pool, Refusal};

/// Declares the member's disk lost, unless `check` objects. Returns true if an empty one has taken its place, which is
/// looked for at `address`, or else where the member was. `format_member` gives that seats which hold no root.
pub async fn declare_lost<Failure: From<AdminError>, Cause: Display>(
    pool: &Pool,
    id: MemberId,
    address: Option<&str>,
    check: impl AsyncFn() -> Result<(), Failure>,
    format_member: impl AsyncFn(&Pool, MemberId) -> Result<(), Cause>,
) -> Result<bool, Failure> {
    give_up(pool, id, address, false, check, format_member).await
}

/// C24: the same under the standing order, so that the member is taken in again if it comes back.
pub async fn declare_absent<Failure: From<AdminError>, Cause: Display>(
    pool: &Pool,
    id: MemberId,
    address: Option<&str>,
    check: impl AsyncFn() -> Result<(), Failure>,
    format_member: impl AsyncFn(&Pool, MemberId) -> Result<(), Cause>,
) -> Result<bool, Failure> {
    give_up(pool, id, address, true, check, format_member).await
}

async fn give_up<Failure: From<AdminError>, Cause: Display>(
    pool: &Pool,
    id: MemberId,
    address: Option<&str>,
    is_unattended: bool,
    check: impl AsyncFn() -> Result<(), Failure>,
    format_member: impl AsyncFn(&Pool, MemberId) -> Result<(), Cause>,
) -> Result<bool, Failure> {
    let member = pool.member(id).map_err(AdminError::from)?;
    let meant = member.entry.borrow().incarnation;
    let propose = async || {
        let entry = member.entry.borrow().clone();
        let successor = find_successor(pool, &member, address).await?;
        let has_replaced = |disk: &Disk| disk.identity() == entry.disk && entry.incarnation > 0;
        match successor {
            // C24: the disk of one that an operator declares lost is left alone, whoever came first.
            _ if member.is_lost() => Ok(pool.without_return(id).filter(|_| !is_unattended)),
            Some(disk) if has_replaced(&disk) && !disk.is_blank() => {
                format_as(pool, id, disk, &format_member).await?;
                Ok(None)
            }
            _ if entry.incarnation != meant => Err(AdminError::Invalid(format!(
                "memory node {id} has just been given a new disk by another command; nothing was changed"
            ))
            .into()),
            Some(disk) => {
                check().await?;
                let disk = disk
                    .unless_it_hangs(async |disk| format_as(pool, id, disk, &format_member).await)
                    .await?;
                hooks::probe("repair: a replacement was formatted");
                let (incarnation, identity) = (entry.incarnation + 1, disk.identity());
                Ok(Some((id, Entry { incarnation, disk: identity, ..revised(entry, &disk) })))
            }
            None => {
                check().await?;
                let may_return = is_unattended && entry.stage == Stage::Active;
                Ok(departure(pool, id, Stage::Lost).map(|(id, entry)| (id, Entry { may_return, ..entry })))
            }
        }
    };
    let decided: Result<_, Failure> = decide(pool, Some(id), propose).await;
    let entry = decided?.map_or_else(|| member.entry.borrow().clone(), |(_, entry)| entry);
    if entry.stage == Stage::Lost {
        publish_all(pool, id, entry).await;
        return Ok(false);
    }
    let disk = Disk::require(address.unwrap_or(&member.address()), &pool.0.secrets).await?;
    if disk.identity() != entry.disk {
        return Err(disk.unreachable("it has changed its disk").into());
    }
    announce(pool, &disk, id, entry).await?;
    hooks::probe("repair: a replacement was announced");
    Ok(disk.mark_ready().await.map(|_| true)?)
}

impl Pool {
    /// Whether an empty disk that could take the member's place answers where it was.
    pub async fn has_successor(&self, id: MemberId) -> bool {
        let Ok(member) = self.member(id) else { return false };
        find_successor(self, &member, None).await.is_ok_and(|successor| successor.is_some())
    }
}

/// The disk that is to take the member's place, or that has done so in an earlier run.
async fn find_successor(
    pool: &Pool,
    member: &Member,
    address: Option<&str>,
) -> Result<Option<Disk>, AdminError> {
    let (id, entry) = (member.id, member.entry.borrow().clone());
    if entry.stage != Stage::Active {
        let advice =
            format!("memory node {id} cannot be replaced, since it is not staying; use `tenure add-memory`");
        return if address.is_some() { Err(AdminError::Invalid(advice)) } else { Ok(None) };
    }
    // An earlier run may have begun to format it.
    let is_unused = |disk: &Disk| {
        disk.is_blank()
            || disk.superblock().is_ok_and(|superblock| {
                !superblock.ready && (superblock.layout, superblock.member) == (*pool.layout(), id)
            })
    };
    match Disk::require(address.unwrap_or(&member.address()), &pool.0.secrets).await {
        // One that nobody has named, and that cannot take the member's place, is no reason to keep the member.
        Ok(disk)
            if address.is_none() && is_unused(&disk) && (disk.size() < entry.size || disk.hangs().await) =>
        {
            Ok(None)
        }
        Ok(disk) if is_unused(&disk) && disk.size() < entry.size => Err(AdminError::Invalid(format!(
            "memory node {id} needs a size of at least {} bytes",
            entry.size
        ))),
        Ok(disk) if is_unused(&disk) => Ok(Some(disk)),
        _ if address.is_none() => Ok(None),
        Ok(disk) if disk.identity() == entry.disk && entry.incarnation > 0 => Ok(Some(disk)),
        found => Err(found?.holds_data()),
    }
}

/// Fills in whatever is blank, and overwrites nothing.
pub(crate) async fn format_as<Cause: Display>(
    pool: &Pool,
    id: MemberId,
    mut disk: Disk,
    format_member: &impl AsyncFn(&Pool, MemberId) -> Result<(), Cause>,
) -> Result<Disk, AdminError> {
    disk.claim_exactly(pool, id, &[]).await?;
    disk.stamp_blank_words(pool.layout()).await?;
    prepare(&excusing(pool, id, &disk)?, id, format_member).await?;
    copy_directory(pool, &disk).await?;
    Ok(disk)
}

/// Writes afresh the damaged superblock, directory or seat index of a member's own disk. With two copies it then counts
/// as any disk that has restarted, so nothing is given up.
pub async fn mend_records<Cause: Display>(
    pool: &Pool,
    id: MemberId,
    format_member: impl AsyncFn(&Pool, MemberId) -> Result<(), Cause>,
) -> Result<(), AdminError> {
    assert!(!pool.needs_witnesses(), "with one copy, nothing would show what else the disk lacks");
    let member = pool.member(id)?;
    let disk = Disk::require(&member.address(), &pool.0.secrets).await?;
    if disk.identity() != member.entry.borrow().disk {
        return Err(member.refused(Refusal::WrongDisk).into());
    }
    if disk.superblock() == Err(Refusal::Damaged) {
        disk.replace_superblock(pool, id).await?;
    }
    format_as(pool, id, disk, &format_member).await?.mark_ready().await.map(drop)
}

/// Unless `check` objects, the member takes nothing new from now on, and its seats move to others.
pub async fn begin_leaving<Failure: From<AdminError>>(
    pool: &Pool,
    id: MemberId,
    check: impl AsyncFn() -> Result<(), Failure>,
) -> Result<(), Failure> {
    pool.member(id).map_err(AdminError::from)?;
    let propose = async || {
        if pool.is_lost(id) {
            // C24: the disk of one that an operator drains is left alone, even if the standing order came first.
            return Ok(pool.without_return(id));
        }
        if !pool.is_active(id) {
            // One that never finished joining holds nothing.
            return Ok(departure(pool, id, Stage::Lost).filter(|_| !pool.leaving().contains(&id)));
        }
        let staying = pool.members().len() - pool.leaving().len() - 1;
        if staying < pool.layout().seats() {
            return Err(AdminError::Invalid(format!(
                "two copies need three memory nodes, and {staying} would remain; run `tenure add-memory` first"
            ))
            .into());
        }
        check().await.map(|()| departure(pool, id, Stage::Leaving))
    };
    decide_and_publish(pool, Some(id), propose).await
}

/// For a member that no root used any more when there had been this many [departures](Pool::departures). It does nothing
/// if there has been another since, which may have been the drain's cancellation.
pub async fn finish_leaving(pool: &Pool, id: MemberId, departures: u16) -> Result<(), AdminError> {
    let propose = async || Ok(departure(pool, id, Stage::Lost).filter(|_| pool.departures() == departures));
    decide_and_publish(pool, Some(id), propose).await
}

/// Returns a member that is leaving to service, with its seats. Heirs watch the seats that the directory wants, so
/// those must stay within one move of the real ones. After a later departure that takes the word of `are_seats_placed`.
pub async fn cancel_leaving(
    pool: &Pool,
    id: MemberId,
    are_seats_placed: impl AsyncFn() -> bool,
) -> Result<(), AdminError> {
    let propose = async || {
        let mut directory = pool.directory();
        let Some(entry) = directory.get(&id).filter(|entry| entry.stage == Stage::Leaving).cloned() else {
            return Ok(None);
        };
        let is_latest = directory.values().all(|other| other.departure <= entry.departure);
        let (returns, revision) = (entry.returns + 1, entry.revision + 1);
        let entry = Entry { returns, revision, stage: Stage::Active, departure: None, ..entry };
        directory.insert(id, entry.clone());
        let is_near = Placement::new(pool.layout(), &directory).is_one_move_from(&pool.placement());
        // One that `accept-loss` took back would otherwise stand in rings that were dealt without it.
        let is_remembered = History(&directory).deals() == entry.deals;
        if is_remembered && (is_latest || is_near && are_seats_placed().await) {
            return Ok(Some((id, entry)));
        }
        Err(AdminError::Invalid(format!(
            "memory node {id} cannot stay, since seats have been dealt out again after its drain began; nothing was \
             changed. Let the drain finish, with `tenure add-memory` if it lacks room"
        )))
    };
    decide_and_publish(pool, None, propose).await
}

/// `None` if the member is at that stage already, or past it.
fn departure(pool: &Pool, id: MemberId, stage: Stage) -> Option<Change> {
    let entries = pool.directory();
    let entry = entries.get(&id).filter(|entry| entry.stage < stage)?.clone();
    let (order, deals) = (History(&entries).departures() + 1, History(&entries).deals());
    let changed = Entry { revision: entry.revision + 1, stage, ..entry.clone() };
    if entry.departure.is_some() {
        return Some((id, changed));
    }
    // One that never became active is in no ring, and stands in for nobody.
    let arrival =
        if entry.stage == Stage::Joining { Arrival { departures: order, deals } } else { entry.arrival };
    Some((
        id,
        Entry {
            departure: Some(Departure { order, members: entries.len() as u16 }),
            arrival,
            deals,
            ..changed
        },
    ))
}

/// Brings every copy of the directory that is in reach up to date, as for a member that was away or has become a keeper.
pub async fn spread_directory(pool: &Pool) {
    pool.refresh_directory().await;
    let copy_to = async |member| {
        let disk = Disk::require(&pool.address(member)?, &pool.0.secrets).await.ok()?;
        let is_member = disk.superblock().is_ok_and(|superblock| superblock.layout == *pool.layout());
        is_member.then_some(())?;
        copy_directory(pool, &disk).await.ok()?;
        // A command may have been interrupted after it had announced the disk. A pool opens only by one that is ready.
        let is_named = pool.member(member).ok()?.entry.borrow().disk == disk.identity();
        if is_named { disk.mark_ready().await.ok() } else { None }
    };
    timeout(PATIENCE, join_all(pool.members().into_iter().map(copy_to))).await;
    pool.post_directory_change().await;
}
