//! Adding a member to a running pool, and moving one. Each can be run again if it is interrupted.

use std::fmt::Display;
use std::rc::Rc;

use futures_util::future::join_all;
use tenure_verbs::{Link, LinkLost};

use crate::disk::Disk;
use crate::init::prepare;
use crate::member::Member;
use crate::options::check_member_size;
use crate::records::{ENTRY_BYTES, Entry, Stage};
use crate::{AdminError, Lane, MemberId, Pool, PoolError};

/// Adds the empty memory node at `address`. Nothing is copied: it takes new segments as they are needed.
/// The first keeper must be up, because its directory decides between rivals for an id. With two copies, so must another.
pub async fn add_member<Failure: Display>(
    pool: &Pool,
    address: &str,
    zone: Option<&str>,
    format_member: impl AsyncFn(&Pool, MemberId) -> Result<(), Failure>,
) -> Result<MemberId, AdminError> {
    let layout = *pool.layout();
    let mut disk = Disk::require(address, &pool.0.secrets).await?;
    if !disk.is_blank() && disk.superblock().ok().is_none_or(|superblock| superblock.layout != layout) {
        return Err(disk.holds_data());
    }
    check_member_size(&layout, disk.size())?;
    let id = reserve_id(pool, &disk, zone).await?;
    let member = pool.member(id)?;
    if member.entry.borrow().stage != Stage::Joining
        && disk.superblock().ok().is_none_or(|superblock| superblock.ready)
    {
        return Err(AdminError::Invalid(format!("{address} is already memory node {id} of this pool")));
    }
    member.address.replace(address.into());
    let entry = member.entry.borrow().clone();
    enter_on_keepers(pool, id, &entry).await?;
    disk.claim_exactly(layout, id, &[]).await?;
    disk.stamp_blank_words(&layout).await?;
    copy_directory(pool, &disk).await?;
    prepare(pool, id, &format_member).await?;
    let entry = member.entry.borrow().clone();
    announce(pool, &disk, id, Entry { stage: Stage::Active, ..revised(entry, &disk) }).await?;
    disk.mark_ready().await?;
    Ok(id)
}

/// Records that the member which answers at `address` is to be found there from now on.
pub async fn set_address(pool: &Pool, address: &str) -> Result<MemberId, AdminError> {
    let disk = Disk::require(address, &pool.0.secrets).await?;
    let superblock = disk.superblock().ok().filter(|superblock| superblock.layout == *pool.layout());
    let foreign =
        || AdminError::Invalid(format!("the memory node at {address} is not a member of this pool"));
    let member = pool.member(superblock.ok_or_else(foreign)?.member)?;
    member.address.replace(address.into());
    pool.link(member.id, Lane::Request).await?;
    pool.look_up(&[member.id]).await;
    let entry = member.entry.borrow().clone();
    announce(pool, &disk, member.id, revised(entry, &disk)).await?;
    Ok(member.id)
}

pub(crate) fn revised(entry: Entry, disk: &Disk) -> Entry {
    Entry { revision: entry.revision + 1, address: disk.address.clone(), ..entry }
}

/// The id that the first keeper's directory has for this disk, after entering it if need be.
async fn reserve_id(pool: &Pool, disk: &Disk, zone: Option<&str>) -> Result<MemberId, AdminError> {
    let (arbiter, directory) = (pool.keepers()[0].id, pool.layout().directory());
    let link = pool.link(arbiter, Lane::Bulk).await?;
    let lost = |lost| pool.unreachable(arbiter, lost);
    loop {
        pool.read_directory(&link).await.map_err(lost)?;
        let entered = pool
            .0
            .members
            .borrow()
            .values()
            .find(|member| member.entry.borrow().disk == disk.identity())
            .cloned();
        if let Some(member) = entered {
            return Ok(member.id);
        }
        let index = u32::from(pool.vacant_id().0);
        if index >= directory.count {
            return Err(AdminError::Invalid(format!("this pool can have at most {index} memory nodes")));
        }
        let old = link.read(directory.at(index), ENTRY_BYTES).await.map_err(lost)?;
        if Entry::decode(&old).is_none() {
            link.cas(directory.at(index), ENTRY_BYTES, &old, disk.first_entry(Stage::Joining, zone).encode())
                .await
                .map_err(lost)?;
        }
    }
}

/// A member that only one keeper knows of would be out of reach without that keeper, and so would its partners' data.
async fn enter_on_keepers(pool: &Pool, id: MemberId, entry: &Entry) -> Result<(), PoolError> {
    let mut keepers = pool.keepers();
    keepers.retain(|keeper| keeper.id != id);
    let told = join_all(keepers.iter().map(|keeper| tell(pool, keeper, id, entry))).await;
    let has_enough = told.iter().flatten().count() >= pool.layout().copies as usize;
    if has_enough { Ok(()) } else { told.into_iter().collect() }
}

async fn tell(pool: &Pool, member: &Rc<Member>, id: MemberId, entry: &Entry) -> Result<(), PoolError> {
    let link = pool.side_link(member).await?;
    publish(pool, &link, id, entry).await.map_err(|lost| member.unreachable(lost))
}

pub(crate) async fn copy_directory(pool: &Pool, disk: &Disk) -> Result<(), AdminError> {
    let entries: Vec<_> =
        pool.0.members.borrow().values().map(|member| (member.id, member.entry.borrow().clone())).collect();
    let copies = join_all(entries.iter().map(|(id, entry)| publish(pool, &disk.link, *id, entry))).await;
    copies.into_iter().collect::<Result<(), LinkLost>>().map_err(|lost| disk.unreachable(lost))
}

/// Puts a new entry on the member's own disk, where it takes effect, and then on every member in reach. Returns how many
/// of those have it.
pub(crate) async fn announce(
    pool: &Pool,
    disk: &Disk,
    id: MemberId,
    entry: Entry,
) -> Result<usize, AdminError> {
    publish(pool, &disk.link, id, &entry).await.map_err(|lost| disk.unreachable(lost))?;
    Ok(publish_all(pool, id, entry).await)
}

/// Puts a new entry on every other member in reach, and tells running workers. Returns how many have it.
pub(crate) async fn publish_all(pool: &Pool, id: MemberId, entry: Entry) -> usize {
    pool.learn(id, entry.clone());
    let is_other = |member: &&Rc<Member>| member.id != id && !member.is_lost();
    let others: Vec<_> = pool.0.members.borrow().values().filter(is_other).cloned().collect();
    let tell = |member| tell(pool, member, id, &entry);
    let warn = |error: &_| tracing::warn!("one copy of the directory was not updated: {error}");
    let told =
        join_all(others.iter().map(tell)).await.into_iter().flat_map(|told| told.inspect_err(warn)).count();
    pool.post_directory_change().await;
    told
}

/// Makes one copy of an entry at least as late as `entry`.
async fn publish(pool: &Pool, link: &Link, id: MemberId, entry: &Entry) -> Result<(), LinkLost> {
    let address = pool.layout().directory().at(id.0.into());
    loop {
        let old = link.read(address, ENTRY_BYTES).await?;
        if Entry::decode(&old).is_some_and(|old| old >= *entry)
            || link.cas(address, ENTRY_BYTES, &old, entry.encode()).await?
        {
            return Ok(());
        }
    }
}
