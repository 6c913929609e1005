//! From format 3 to level 4, whose releases read all that partitions keep in format 3. Only the board must go.
//!
//! Each disk is **lifted** alone, so this can stop anywhere, and a disk that was away can follow later. No compute node
//! can be using one: those of format 3 cannot connect to the memory nodes that this release can, and its own refuse the disk.

use futures_util::future::{join_all, try_join_all};
use tenure_verbs::Secrets;

use crate::disk::Disk;
use crate::records::{Origin, Stage, Superblock};
use crate::{AdminError, Layout, Pool};

impl Disk {
    /// Its superblock, if it is of this pool and needs only to be lifted.
    pub(super) fn liftable(&self, layout: &Layout) -> Option<Superblock> {
        let (superblock, origin) = self.superblock_of_any_format().ok()?;
        (origin == Origin::LIFTABLE && superblock.layout == *layout).then_some(superblock)
    }

    /// False if it needed no lifting.
    pub(super) async fn lift(&self, layout: &Layout) -> Result<bool, AdminError> {
        let Some(superblock) = self.liftable(layout) else { return Ok(false) };
        self.restamp_leases_and_board(layout).await?;
        self.cas(0, self.record(), superblock.encode()).await.map(|_| true)
    }
}

/// Lifts the members that are up, provided that most are. True if any needed it.
pub async fn lift(addresses: &[impl AsRef<str>], secrets: &Secrets) -> Result<bool, AdminError> {
    let mut answers =
        join_all(addresses.iter().map(|address| Disk::require(address.as_ref(), secrets))).await;
    let superblocks = answers.iter().flatten().filter_map(|disk| disk.superblock_of_any_format().ok());
    let layouts = Vec::from_iter(superblocks.filter(|(it, _)| it.ready).map(|(it, _)| it.layout));
    // Whatever else is wrong is left for the rest of the migration to name.
    let Some(&layout) = layouts.iter().max_by_key(|layout| layout.copies) else { return Ok(false) };
    if layout.copies == 0 || layouts.iter().any(|other| other.pool_id != layout.pool_id) {
        return Ok(false);
    }

    let pool = Pool::of_any_format(layout, secrets);
    let member_on = |disk: &Disk| {
        let (superblock, _) = disk.superblock_of_any_format().ok()?;
        (superblock.layout.pool_id == layout.pool_id).then_some(superblock.member)
    };
    for disk in answers.iter().flatten().filter(|disk| member_on(disk).is_some()) {
        pool.read_directory(&disk.link).await.map_err(|lost| disk.unreachable(lost))?;
    }
    let mut unlisted = pool.directory();
    unlisted.retain(|&id, entry| {
        entry.stage != Stage::Lost && answers.iter().flatten().all(|disk| member_on(disk) != Some(id))
    });
    answers.extend(join_all(unlisted.values().map(|entry| Disk::require(&entry.address, secrets))).await);

    let disks = Vec::from_iter(answers.iter().flatten());
    if disks.iter().all(|disk| disk.liftable(&layout).is_none()) {
        return Ok(false);
    }
    // There is no way back, so a memory node of the earlier release is named first.
    let present =
        pool.members().into_iter().filter(|&id| disks.iter().any(|disk| member_on(disk) == Some(id)));
    let are_most_up = 2 * present.count() > pool.members().len();
    let mut failures = answers.iter().filter_map(|answer| answer.as_ref().err());
    if let Some(failure) = failures.find(|it| !are_most_up || !matches!(it, AdminError::Unreachable { .. })) {
        return Err(failure.clone());
    }
    try_join_all(disks.iter().map(|disk| disk.lift(&layout))).await?;
    if answers.iter().any(Result::is_err) {
        tracing::warn!(
            "the memory nodes that are up have been migrated. Run this again once the others are back, or start the \
             compute nodes and run `tenure repair --lost`"
        );
    }
    Ok(true)
}
