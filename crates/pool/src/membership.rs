//! Adding a member to a running pool, and moving one. Each can be run again if it is interrupted.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use tenure_host::timeout;
use tenure_verbs::{Link, LinkLost};

use crate::alias::Listed;
use crate::disk::Disk;
use crate::init::prepare;
use crate::member::Member;
use crate::options::check_member_size;
use crate::order::{Change, decide};
use crate::placement::History;
use crate::records::{Arrival, ENTRY_BYTES, Entry, Stage};
use crate::{AdminError, Lane, MemberId, Pool, PoolError};

/// A disk may hang for good.
pub(crate) const PATIENCE: Duration = Duration::from_secs(5);
const FREEING_NUMBERS: &str = "`tenure repair` frees the numbers of those that have left, if the pool keeps two copies. \
                               `tenure move-memory` replaces a machine without a new number";

/// Adds the empty memory node at `address`. Nothing is copied: it takes new segments as they are needed.
/// C49: if the pool's zones have names, so must this one.
pub async fn add_member<Failure: Display>(
    pool: &Pool,
    address: &str,
    zone: Option<&str>,
    format_member: impl AsyncFn(&Pool, MemberId) -> Result<(), Failure>,
) -> Result<MemberId, AdminError> {
    if zone.is_none() && pool.has_named_zones() {
        return Err(AdminError::Invalid(format!(
            "this pool's zones have names, so give --zone the one that {address} is in; nothing was changed"
        )));
    }
    let disk = Disk::require(address, &pool.0.secrets).await?;
    add_disk(pool, disk.first_entry(Stage::Joining, zone), disk, format_member).await
}

pub(crate) async fn add_disk<Failure: Display>(
    pool: &Pool,
    first: Entry,
    mut disk: Disk,
    format_member: impl AsyncFn(&Pool, MemberId) -> Result<(), Failure>,
) -> Result<MemberId, AdminError> {
    let layout = *pool.layout();
    if !disk.is_blank() && disk.superblock().ok().is_none_or(|superblock| superblock.layout != layout) {
        return Err(disk.holds_data());
    }
    check_member_size(&layout, disk.size())?;
    decide_and_publish(pool, None, async || propose_joining(pool, &disk, &first)).await?;
    let id = entered_as(pool, &disk).expect("it has just been entered");
    let member = pool.member(id)?;
    member.address.replace(disk.address.as_str().into());
    disk.claim_exactly(pool, id, &[]).await?;
    disk.stamp_blank_words(&layout).await?;
    copy_directory(pool, &disk).await?;
    prepare(pool, id, &format_member).await?;
    let activate = async || match member.entry.borrow().clone() {
        entry @ Entry { stage: Stage::Joining, .. } => {
            Ok(Some((id, arriving(pool, Entry { stage: Stage::Active, ..revised(entry, &disk) }))))
        }
        Entry { stage: Stage::Active, .. } => Ok(None),
        _ => Err(disk.holds_data()),
    };
    let decided = decide(pool, None, activate).await?;
    let entry = decided.map_or_else(|| member.entry.borrow().clone(), |(_, entry)| entry);
    announce(pool, &disk, id, entry).await?;
    disk.mark_ready().await?;
    Ok(id)
}

/// Records that the member which answers at `address` is to be found there from now on, and only there.
/// `check` may still refuse that, once the member is reached there.
pub async fn set_address(
    pool: &Pool,
    address: &str,
    check: impl AsyncFn() -> Result<(), AdminError>,
) -> Result<MemberId, AdminError> {
    let disk = Disk::require(address, &pool.0.secrets).await?;
    let superblock = disk.superblock().ok().filter(|superblock| superblock.layout == *pool.layout());
    let foreign =
        || AdminError::Invalid(format!("the memory node at {address} is not a member of this pool"));
    let member = pool.member(superblock.ok_or_else(foreign)?.member)?;
    pool.refresh_directory().await;
    if timeout(PATIENCE, pool.compare_with_listed(&member, &disk.link)).await == Some(Listed::Twin) {
        return Err(AdminError::Invalid(format!(
            "memory node {} still runs at {}, so the disk at {address} is a copy that may lack writes; nothing was \
             changed. Stop both, copy the files again, and start only the new one",
            member.id,
            member.entry.borrow().address
        )));
    }
    member.relocate(address);
    pool.link(member.id, Lane::Request).await?;
    insist_on_another_member(pool, member.id).await?;
    check().await?;
    // S15: the disk that is left behind lacks this boot, so even a worker that has not heard of the move refuses it.
    if pool.needs_witnesses() && timeout(PATIENCE, pool.note_alone()).await != Some(true) {
        tracing::warn!("not every keeper has noted the move; run this again once memory nodes 0 to 2 are up");
    }
    // It may have missed the moves of others.
    copy_directory(pool, &disk).await?;
    let entry = member.entry.borrow().clone();
    let has_moved = entry.has_moved || entry.address != address;
    announce(pool, &disk, member.id, Entry { has_moved, ..revised(entry, &disk) }).await?;
    Ok(member.id)
}

/// Members that each knew only of their own move would never find each other.
async fn insist_on_another_member(pool: &Pool, moved: MemberId) -> Result<(), AdminError> {
    let is_other = |member: &&Rc<Member>| member.id != moved && !member.is_lost();
    let others = Vec::from_iter(pool.0.members.borrow().values().filter(is_other).cloned());
    let links = others.iter().map(|other| Box::pin(pool.side_link(other)));
    if others.is_empty() || timeout(PATIENCE, select_ok(links)).await.is_some_and(|link| link.is_ok()) {
        return Ok(());
    }
    Err(AdminError::Invalid(format!(
        "no other memory node can be told that memory node {moved} has moved; nothing was changed. Start them, and give \
         --pool the addresses that they have now"
    )))
}

impl Pool {
    /// Once no more than an eighth of the numbers for members are left.
    pub fn shortage_of_numbers(&self) -> Option<String> {
        let left = self.numbers_left();
        (left <= self.layout().member_limit / 8)
            .then(|| format!("only {left} more memory nodes can be added. {FREEING_NUMBERS}"))
    }

    /// Of the memory node at `address`, which need not be a member.
    pub async fn segment_count_at(&self, address: &str) -> Result<u32, AdminError> {
        Ok(self.layout().segments_in(Disk::require(address, &self.0.secrets).await?.size()))
    }

    /// Whether the member's present disk answers at `address`.
    pub async fn is_served_at(&self, id: MemberId, address: &str) -> bool {
        let found = Disk::find(address, &self.0.secrets).await;
        found.is_ok_and(|disk| self.directory().get(&id).is_some_and(|entry| entry.disk == disk.identity()))
    }
}

pub(crate) fn revised(entry: Entry, disk: &Disk) -> Entry {
    let former_addresses = entry.addresses_so_far();
    let has_moved = entry.has_moved && entry.disk == disk.identity();
    Entry {
        revision: entry.revision + 1,
        address: disk.address.clone(),
        former_addresses,
        has_moved,
        has_no_zone: !entry.may_have_a_named_zone(),
        ..entry
    }
}

/// With the pool's counts, which must not fall if it replaces the entry that had the greatest.
fn arriving(pool: &Pool, entry: Entry) -> Entry {
    let directory = pool.directory();
    let (deals, departures) = (History(&directory).deals(), History(&directory).departures());
    Entry { deals, arrival: Arrival { departures, deals }, ..entry }
}

fn entered_as(pool: &Pool, disk: &Disk) -> Option<MemberId> {
    pool.directory().into_iter().rfind(|(_, entry)| entry.disk == disk.identity()).map(|(id, _)| id)
}

/// Gives the disk an id, unless an interrupted run has.
fn propose_joining(pool: &Pool, disk: &Disk, first: &Entry) -> Result<Option<Change>, AdminError> {
    let superblock = disk.superblock().ok();
    if let Some(id) = entered_as(pool, disk) {
        return match pool.directory()[&id].stage {
            Stage::Joining => Ok(None),
            Stage::Active if superblock.is_some_and(|superblock| !superblock.ready) => Ok(None),
            Stage::Lost => Err(disk.holds_data()),
            _ => Err(AdminError::IsMember { address: disk.address.clone(), member: id }),
        };
    }
    if !disk.is_blank() {
        return Err(disk.holds_data());
    }
    let id = pool.vacant_id().ok_or_else(|| {
        let limit = pool.layout().member_limit;
        AdminError::Invalid(format!("this pool has used all its {limit} numbers for memory nodes; nothing was changed. {FREEING_NUMBERS}"))
    })?;
    let mut entry = arriving(pool, first.clone());
    // C13: the disks and seats of those who had the number stay refused.
    if let Some(former) = pool.directory().get(&id) {
        (entry.incarnation, entry.returns) = (former.incarnation + 1, former.returns);
    }
    Ok(Some((id, entry)))
}

pub(crate) async fn decide_and_publish<Failure: From<AdminError>>(
    pool: &Pool,
    given_up: Option<MemberId>,
    propose: impl AsyncFn() -> Result<Option<Change>, Failure>,
) -> Result<(), Failure> {
    if let Some((id, entry)) = decide(pool, given_up, propose).await? {
        publish_all(pool, id, entry).await;
    }
    Ok(())
}

async fn tell(pool: &Pool, member: &Rc<Member>, id: MemberId, entry: &Entry) -> Result<(), PoolError> {
    let link = pool.side_link(member).await?;
    let told = timeout(PATIENCE, publish(pool, &link, id, entry)).await;
    told.unwrap_or(Err(LinkLost::Silent)).map_err(|lost| member.unreachable(lost))
}

pub(crate) async fn copy_directory(pool: &Pool, disk: &Disk) -> Result<(), AdminError> {
    publish_directory(pool, &disk.link).await.map_err(|lost| disk.unreachable(lost))
}

pub(crate) async fn publish_directory(pool: &Pool, link: &Link) -> Result<(), LinkLost> {
    publish_together(pool, link, &pool.directory()).await
}

/// Puts a new entry on the member's own disk, where it takes effect, and then on every member in reach.
pub(crate) async fn announce(pool: &Pool, disk: &Disk, id: MemberId, entry: Entry) -> Result<(), AdminError> {
    publish(pool, &disk.link, id, &entry).await.map_err(|lost| disk.unreachable(lost))?;
    publish_all(pool, id, entry).await;
    Ok(())
}

/// Puts a new entry on every other member in reach, and tells running workers.
pub(crate) async fn publish_all(pool: &Pool, id: MemberId, entry: Entry) {
    pool.learn(id, entry.clone());
    let is_other = |member: &&Rc<Member>| member.id != id && !member.is_lost();
    let others: Vec<_> = pool.0.members.borrow().values().filter(is_other).cloned().collect();
    let tell = |member| tell(pool, member, id, &entry);
    for error in join_all(others.iter().map(tell)).await.into_iter().filter_map(Result::err) {
        tracing::warn!("one copy of the directory was not updated: {error}");
    }
    pool.post_directory_change().await;
}

pub(crate) async fn publish(pool: &Pool, link: &Link, id: MemberId, entry: &Entry) -> Result<(), LinkLost> {
    publish_together(pool, link, &[(id, entry.clone())].into()).await
}

/// Makes one copy of each entry at least as late as that given. C45: it takes one step, since a reader would take the first
/// of a clone's moves for a lone one, and pass it on.
pub(crate) async fn publish_together(
    pool: &Pool,
    link: &Link,
    entries: &BTreeMap<MemberId, Entry>,
) -> Result<(), LinkLost> {
    let Some((first, last)) = entries.keys().next().zip(entries.keys().last()) else { return Ok(()) };
    let (address, length) =
        (pool.layout().directory().at(first.0.into()), u32::from(last.0 - first.0 + 1) * ENTRY_BYTES);
    loop {
        let old = link.read(address, length).await?;
        let mut new = old.to_vec();
        for (id, record) in (first.0..).map(MemberId).zip(new.chunks_mut(ENTRY_BYTES as usize)) {
            if let Some(entry) = entries.get(&id).filter(|&it| Entry::decode(record).as_ref() < Some(it)) {
                record.copy_from_slice(&entry.encode());
            }
        }
        if new == old || link.cas(address, length, &old, new.into()).await? {
            return Ok(());
        }
    }
}
