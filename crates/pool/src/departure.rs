//! C13: a member that is lost, replaced or drained. Only an operator's command does this, and each can be run again.

use std::fmt::Display;
use std::rc::Rc;

use futures_util::future::join_all;
use tenure_host::hooks;

use crate::disk::Disk;
use crate::init::prepare;
use crate::loss::excusing;
use crate::member::Member;
use crate::membership::{announce, copy_directory, publish_all, revised};
use crate::records::{Departure, Entry, Stage};
use crate::{AdminError, MemberId, Pool};

/// Declares the member's disk lost. Returns true if an empty one has taken its place, which is looked for at `address`,
/// or else where the member was. `format_member` gives that seats which hold no root.
pub async fn declare_lost<Failure: Display>(
    pool: &Pool,
    id: MemberId,
    address: Option<&str>,
    format_member: impl AsyncFn(&Pool, MemberId) -> Result<(), Failure>,
) -> Result<bool, AdminError> {
    let member = pool.member(id)?;
    let entry = member.entry.borrow().clone();
    let found = Disk::require(address.unwrap_or(&member.address()), &pool.0.secrets).await;
    // An earlier run may have begun to format it.
    let is_unused = |disk: &Disk| {
        disk.is_blank()
            || disk.superblock().is_ok_and(|superblock| {
                !superblock.ready && (superblock.layout, superblock.member) == (*pool.layout(), id)
            })
    };
    let has_replaced = |disk: &Disk| disk.identity() == entry.disk && entry.incarnation > 0;
    match found {
        Ok(disk) if has_replaced(&disk) && (address.is_some() || is_unused(&disk)) && !member.is_lost() => {
            finish_replacing(pool, id, &disk, entry).await.map(|()| true)
        }
        Ok(disk) if is_unused(&disk) && entry.departure.is_none() => {
            replace(pool, &member, disk, format_member).await.map(|()| true)
        }
        _ if address.is_some() && entry.departure.is_some() => {
            Err(AdminError::Invalid(format!("memory node {id} has left for good; use `tenure add-memory`")))
        }
        Ok(disk) if address.is_some() => Err(disk.holds_data()),
        Err(error) if address.is_some() => Err(error),
        _ => depart(pool, &member, Stage::Lost).await.map(|()| false),
    }
}

async fn replace<Failure: Display>(
    pool: &Pool,
    member: &Member,
    mut disk: Disk,
    format_member: impl AsyncFn(&Pool, MemberId) -> Result<(), Failure>,
) -> Result<(), AdminError> {
    let (id, layout, entry) = (member.id, *pool.layout(), member.entry.borrow().clone());
    if disk.size() < entry.size {
        return Err(AdminError::Invalid(format!(
            "memory node {id} needs a size of at least {} bytes",
            entry.size
        )));
    }
    disk.claim_exactly(layout, id, &[]).await?;
    disk.stamp_blank_words(&layout).await?;
    prepare(&excusing(pool, id, &disk)?, id, &format_member).await?;
    hooks::probe("repair: a replacement was formatted");
    copy_directory(pool, &disk).await?;
    let entry = Entry { incarnation: entry.incarnation + 1, disk: disk.identity(), ..revised(entry, &disk) };
    finish_replacing(pool, id, &disk, entry).await
}

async fn finish_replacing(pool: &Pool, id: MemberId, disk: &Disk, entry: Entry) -> Result<(), AdminError> {
    if announce(pool, disk, id, entry).await? < 2 {
        return Err(too_few());
    }
    hooks::probe("repair: a replacement was announced");
    disk.mark_ready().await.map(drop)
}

/// The member takes nothing new from now on, and its seats move to others.
pub async fn begin_leaving(pool: &Pool, id: MemberId) -> Result<(), AdminError> {
    let staying = pool.members().into_iter().filter(|&member| member != id && pool.is_active(member)).count();
    if staying < pool.layout().seats() {
        return Err(AdminError::Invalid(format!(
            "two copies need three memory nodes, and {staying} would remain; run `tenure add-memory` first"
        )));
    }
    depart(pool, &pool.member(id)?, Stage::Leaving).await
}

/// For a member that no root uses any more.
pub async fn finish_leaving(pool: &Pool, id: MemberId) -> Result<(), AdminError> {
    depart(pool, &pool.member(id)?, Stage::Lost).await
}

async fn depart(pool: &Pool, member: &Rc<Member>, stage: Stage) -> Result<(), AdminError> {
    let entry = member.entry.borrow().clone();
    let entries: Vec<Entry> =
        pool.0.members.borrow().values().map(|member| member.entry.borrow().clone()).collect();
    let order = entries.iter().filter_map(|entry| Some(entry.departure?.order)).max().unwrap_or(0) + 1;
    let members = entries.iter().take_while(|entry| entry.stage != Stage::Joining).count() as u16;
    let departure = entry.departure.or(Some(Departure { order, members }));
    let entry = Entry { revision: entry.revision + 1, stage: stage.max(entry.stage), departure, ..entry };
    let others = pool.members().into_iter().filter(|&other| other != member.id);
    let reached = join_all(others.map(|other| pool.read(other, crate::Lane::Request, 0, 1))).await;
    if reached.iter().flatten().count() < 2 {
        return Err(too_few());
    }
    hooks::probe("repair: a departure was about to be recorded");
    if publish_all(pool, member.id, entry).await < 2 { Err(too_few()) } else { Ok(()) }
}

/// With one old disk at a time, a declaration that two members have is never forgotten.
fn too_few() -> AdminError {
    AdminError::Invalid("two other memory nodes must be up to record that".into())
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
    join_all(pool.members().into_iter().map(copy_to)).await;
    pool.post_directory_change().await;
}
