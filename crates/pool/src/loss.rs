//! The way forward when a member has lost data that has no other copy. It can be run again if it is interrupted.

use std::fmt::Display;

use futures_util::future::join_all;
use tenure_host::sleep;
use tenure_verbs::{Link, LinkLost};

use crate::disk::Disk;
use crate::init::prepare;
use crate::line::REFUSAL_LIFE;
use crate::member::Member;
use crate::membership::{announce, copy_directory, revised};
use crate::records::{Entry, NOTE_BYTES, Point, Stage};
use crate::{AdminError, Lane, MemberId, Pool, PoolError, Refusal};

/// Of one member's disks. Each loss uses up a share of the partitions' epochs.
pub const MOST_LOSSES: u32 = 500;

/// Takes a refused member's old or empty disk as the truth, and begins a new history.
///
/// A rollback that outlived every witness is not refused, but may leave pointers to what the disk has lost.
/// `lacks_data` says whether it did.
///
/// `address` is where the disk is, if not where the member was. `format_member` runs first and fills in
/// whatever is blank; `restamp` then gives every root, tail and free header there a new stamp.
pub async fn accept_loss<Failure: Display>(
    pool: &Pool,
    id: MemberId,
    address: Option<&str>,
    lacks_data: impl AsyncFn(&Pool, MemberId) -> Result<bool, Failure>,
    format_member: impl AsyncFn(&Pool, MemberId) -> Result<(), Failure>,
    restamp: impl AsyncFn(&Pool, MemberId) -> Result<(), Failure>,
) -> Result<(), AdminError> {
    let layout = *pool.layout();
    pool.look_up(&[id]).await;
    let member = pool.member(id)?;
    let is_refused = insist_on_loss(pool, &member, address, &lacks_data).await?;
    if pool.incarnation(id) >= MOST_LOSSES {
        return Err(AdminError::Invalid(format!(
            "memory node {id} has had {MOST_LOSSES} losses and replacements, which is the most that a pool can accept; \
             nothing was changed. Restore a backup into a new pool"
        )));
    }
    pool.stop_awaiting().await;
    // With two copies an old disk needs no new history: only what points at its losses must go.
    if !is_refused && !pool.needs_witnesses() {
        return prepare(pool, id, &restamp).await;
    }
    let mut disk = Disk::require(&member.address(), &pool.0.secrets).await?;
    let entry = member.entry.borrow().clone();
    if disk.size() < entry.size {
        return Err(AdminError::Invalid(format!(
            "memory node {id} needs a size of at least {} bytes",
            entry.size
        )));
    }

    if disk.superblock() == Err(Refusal::Damaged) && disk.identity() == entry.disk {
        disk.replace_superblock(pool, id).await?;
    }
    disk.claim_exactly(pool, id, &[]).await?;
    disk.stamp_blank_words(&layout).await?;
    object(pool, &disk, id, entry.incarnation).await.map_err(|lost| disk.unreachable(lost))?;
    disk.restamp_leases_and_board(&layout).await?;
    prepare(&excusing(pool, id, &disk)?, id, &format_member).await?;
    if pool.needs_witnesses() {
        prepare(&excusing(pool, id, &disk)?, id, &restamp).await?;
    }

    copy_directory(pool, &disk).await?;
    let incarnation = entry.incarnation.max(member.greatest_noted_incarnation().unwrap_or(0)) + 1;
    // With one copy the announcement comes last, since this command will not run again after it.
    disk.mark_ready().await?;
    // This command may reach the disk by an address that only it can use.
    let mut entry = if address.is_some() {
        revised(entry, &disk)
    } else {
        Entry { former_addresses: entry.addresses_so_far(), ..entry }
    };
    (entry.incarnation, entry.disk) = (incarnation, disk.identity());
    // One that was declared lost serves what it has, until a repair has drained it.
    entry.stage = entry.stage.min(Stage::Leaving);
    announce(pool, &disk, id, entry).await?;
    // With two it comes first, because the mended roots name the new disk's seats.
    if !pool.needs_witnesses() {
        prepare(&excusing(pool, id, &disk)?, id, &restamp).await?;
    }
    // Success should mean that no worker refuses the member any more.
    sleep(REFUSAL_LIFE).await;
    Ok(())
}

/// Fails unless the member has lost something. Says whether it is refused, and leaves this worker looking for it at
/// `address`.
async fn insist_on_loss<Failure: Display>(
    pool: &Pool,
    member: &Member,
    address: Option<&str>,
    lacks_data: &impl AsyncFn(&Pool, MemberId) -> Result<bool, Failure>,
) -> Result<bool, AdminError> {
    let id = member.id;
    let nothing_lost =
        |why| AdminError::Invalid(format!("memory node {id} {why}, so there is no loss to accept"));
    let wanted = address.map_or_else(|| member.address(), Into::into);
    let mut addresses = vec![member.address(), wanted.clone()];
    addresses.dedup();
    for address in addresses {
        member.address.replace(address.clone());
        // A lone member has no notes, so running workers may refuse it for a reason that cannot be seen here.
        if pool.link(id, Lane::Request).await.is_ok() && pool.members().len() > 1 {
            if address != wanted {
                return Err(AdminError::Invalid(format!(
                    "memory node {id} is not refused at {address}, so there is no loss to accept. If the disk at \
                     {wanted} holds more, stop that node first"
                )));
            }
            if pool.needs_witnesses() && !prepare(pool, id, lacks_data).await? {
                return Err(nothing_lost("is not refused, and lacks nothing that is in use"));
            }
        }
    }
    if let Some(error @ PoolError::Unreachable { .. }) = pool.failure(id) {
        return Err(error.into());
    }
    if !pool.needs_witnesses() && !prepare(&without_refused(pool).await?, id, lacks_data).await? {
        let replacement = address.filter(|_| pool.failure(id).is_some_and(|it| it.is_empty_disk()));
        let flags = replacement.map(|at| format!(" --lost {id} --address {at}")).unwrap_or_default();
        return Err(AdminError::Invalid(format!(
            "all that memory node {id} held has another copy, so there is no loss to accept; run `tenure repair{flags}`"
        )));
    }
    Ok(pool.failure(id).is_some())
}

/// A private handle on the pool as it would be if every member that is refused were declared lost.
async fn without_refused(pool: &Pool) -> Result<Pool, PoolError> {
    let private = private_copy(pool)?;
    for id in pool.members() {
        if let Err(PoolError::Refused { .. }) = pool.link(id, Lane::Request).await {
            private.suppose(&*private.member(id)?, Stage::Lost);
        }
    }
    Ok(private)
}

/// Leaves an objection that only a later incarnation meets. A worker that had admitted the disk then admits it
/// afresh. Otherwise it would go on witnessing for the old incarnation, whose witnesses count for nothing.
async fn object(pool: &Pool, disk: &Disk, id: MemberId, incarnation: u32) -> Result<(), LinkLost> {
    let (address, point) =
        (pool.note_address(id), Point { incarnation, boot: tenure_host::random(), count: 0 });
    while !disk
        .link
        .cas(address, NOTE_BYTES, &disk.link.read(address, NOTE_BYTES).await?, point.encode())
        .await?
    {}
    Ok(())
}

/// A private handle on the pool that admits `disk` as `id`.
pub(crate) fn excusing(pool: &Pool, id: MemberId, disk: &Disk) -> Result<Pool, PoolError> {
    let private = private_copy(pool)?;
    let member = private.member(id)?;
    member.address.replace(disk.address.as_str().into());
    member.excused.set(true);
    member.is_declared.set(true);
    let stage = member.entry.borrow().stage.min(Stage::Leaving);
    private.suppose(&member, stage);
    Ok(private)
}

impl Pool {
    /// The members' disks that were given up, but still answer where they were or at one of `addresses`.
    pub async fn former_disks(&self, addresses: &[String]) -> Vec<(MemberId, String)> {
        let entries = self.directory();
        let of_lost = entries.values().filter(|entry| entry.stage == Stage::Lost).map(|entry| &entry.address);
        let identify = async |address: &String| {
            let disk = Disk::find(address, &self.0.secrets).await.ok()?;
            let superblock = disk.superblock().ok().filter(|it| it.ready && it.layout == *self.layout())?;
            let entry = entries.get(&superblock.member)?;
            (entry.stage == Stage::Lost || entry.disk != disk.identity())
                .then_some((superblock.member, disk.address))
        };
        join_all(addresses.iter().chain(of_lost).map(identify)).await.into_iter().flatten().collect()
    }

    /// For reading one of [those](Self::former_disks).
    pub async fn link_to_former_disk(&self, id: MemberId, address: &str) -> Result<Link, PoolError> {
        Ok(Disk::find(address, &self.0.secrets).await.map_err(|cause| self.unreachable(id, cause))?.link)
    }

    /// Has this process look for the member at `address`, unless its present disk still answers where it was.
    pub async fn look_for_replacement(&self, id: MemberId, address: &str) -> Result<(), PoolError> {
        let member = self.member(id)?;
        if !self.is_served_at(id, &member.address()).await {
            member.relocate(address);
        }
        Ok(())
    }

    /// A private handle on the pool as it would be if every member had moved to where this process looks for it.
    pub fn as_reached(&self) -> Pool {
        let private = Pool::new(*self.layout(), &self.0.secrets);
        for member in self.0.members.borrow().values() {
            private.learn(
                member.id,
                Entry { address: member.address().to_string(), ..member.entry.borrow().clone() },
            );
        }
        private
    }

    /// A private handle on the pool as it would be if the member were declared lost.
    pub fn without(&self, id: MemberId) -> Result<Pool, PoolError> {
        let private = private_copy(self)?;
        private.suppose(&*private.member(id)?, Stage::Lost);
        Ok(private)
    }
}

/// It writes no notes, and does not follow the directory.
fn private_copy(pool: &Pool) -> Result<Pool, PoolError> {
    let private = Pool::new(*pool.layout(), &pool.0.secrets);
    for member in pool.0.members.borrow().values() {
        private.learn(member.id, member.entry.borrow().clone());
        private.member(member.id)?.address.replace(member.address());
    }
    private.take_side_of(pool);
    pool.0.fork_news.get().inspect(|news| private.share_forks(news));
    Ok(private)
}
