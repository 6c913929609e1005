//! Bringing a pool of an earlier format to the present one, or a pool of one copy to two. No value is copied.
//!
//! Segments, records, footers and manifests stay as they are. Each member is given a table of seats, and each
//! partition a root whose log has been fenced and closed. `repair` makes the second copies afterwards.

mod indices;
mod old_root;
mod room;
mod seating;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_host::hooks;
use tenure_pool::{
    AdminError, Lane, Layout, MemberId, Migration, MigrationOptions, PartitionId, Phase, Pool, lift,
};
use tenure_verbs::Secrets;

pub use self::indices::copy_indices;
use crate::segments::Segments;
use crate::{Error, survey};

const PARTITIONS_AT_ONCE: usize = 64;

pub struct Migrated {
    pub layout: Layout,
    /// False if the pool was found as it should be.
    pub has_changed: bool,
    /// Whether its partitions were given new seats. With two copies, their data then has one until a repair.
    pub is_reseated: bool,
}

/// It can be run again after any failure, and beside a rival.
pub async fn migrate(
    addresses: &[impl AsRef<str>],
    secrets: &Secrets,
    options: &MigrationOptions,
) -> Result<Migrated, AdminError> {
    let declared = options.lost.as_ref().and_then(|(member, address)| address.as_ref().map(|_| *member));
    Pool::insist_on_one_side_at(addresses, secrets, declared).await?;
    let was_lifted = lift(addresses, secrets).await?;
    let mut is_reseated = false;
    loop {
        let migration = Migration::find(addresses, secrets, options).await?;
        let (pool, segments) = (&migration.pool, Segments::new(migration.pool.clone()));
        if !is_reseated && matches!(migration.phase, Phase::Proposed | Phase::Raised) {
            migration.insist_on_quiet(options.quiet).await?;
        }
        match migration.phase {
            Phase::Proposed => {
                room::insist_on_room(&migration, &segments).await?;
                migration.begin().await?;
            }
            Phase::Raised if migration.raise_the_rest().await? => {}
            Phase::Raised => {
                hooks::probe("migrate: every member was raised");
                migration.while_all_are_up(give_seats(&migration, &segments)).await?;
                migration.retire_owners().await?;
                migration.finish().await?;
            }
            Phase::Finishing => {
                migration.while_all_are_up(catch_up(&migration, &segments)).await?;
                migration.retire_owners().await?;
                migration.finish().await?;
            }
            Phase::Finished => {
                let has_changed = is_reseated || was_lifted;
                return Ok(Migrated { layout: *pool.layout(), has_changed, is_reseated });
            }
        }
        is_reseated = true;
    }
}

/// If the member's disk is from before the pool's migration, makes it an old disk like any other, and returns true.
/// Unless `accepts_loss`, all that the member should hold must have a copy elsewhere.
pub async fn migrate_laggard(pool: &Pool, member: MemberId, accepts_loss: bool) -> Result<bool, AdminError> {
    if Migration::lift_laggard(pool, member).await? {
        return Ok(true);
    }
    let Some(migration) = Migration::of_laggard(pool, member).await? else {
        // One from before a renaming or a raise is in use, but would mislead a process that reached no other.
        // A member that is out of service is the caller's to deal with.
        pool.revise_superblock(member).await.ok();
        return Ok(false);
    };
    if !accepts_loss && survey(pool).await.other_losses.contains_key(&member) {
        return Err(AdminError::Invalid(format!(
            "the disk of memory node {member} is from before the migration, and may lack data that has no other copy. \
             Bring its latest disk back, or else run `tenure accept-loss --member {member}`"
        )));
    }
    let segments = Segments::new(migration.pool.clone());
    let give_empty_seats = async {
        room::make_table(&migration, &segments, member).await?;
        forget_lone_roots(&migration, member).await
    };
    migration.while_all_are_up(give_empty_seats).await?;
    migration.finish_laggard().await.map(|()| true)
}

/// Gives seats to the unfinished members that are on snapshots from before they had any. The pool may have been in use
/// since, so these get no roots: each is then an old disk like any other. It changes no member that lacks only the last step.
async fn catch_up(migration: &Migration, segments: &Segments) -> Result<(), AdminError> {
    let pool = &migration.pool;
    for member in migration.unfinished() {
        pool.link(member, Lane::Bulk).await?;
        if pool.seat_pages(member).is_empty() {
            room::make_table(migration, segments, member).await?;
        }
        if pool.layout().copies > 1 {
            forget_lone_roots(migration, member).await?;
        }
    }
    Ok(())
}

async fn forget_lone_roots(migration: &Migration, member: MemberId) -> Result<(), AdminError> {
    for_each_partition(migration, async |id| seating::unseat(&migration.pool, id, member).await)
        .await
        .map(drop)
}

async fn give_seats(migration: &Migration, segments: &Segments) -> Result<(), AdminError> {
    let members = migration.members().into_iter();
    try_join_all(members.map(|member| room::make_table(migration, segments, member))).await?;
    for_each_partition(migration, async |id| seating::seat(migration, segments, id).await).await.map(drop)
}

async fn for_each_partition<T>(
    migration: &Migration,
    step: impl AsyncFn(PartitionId) -> Result<T, Error>,
) -> Result<Vec<T>, AdminError> {
    let partitions = stream::iter(0..migration.pool.layout().partitions as PartitionId);
    Ok(partitions.map(|id| step(id)).buffer_unordered(PARTITIONS_AT_ONCE).try_collect().await?)
}

impl From<Error> for AdminError {
    fn from(error: Error) -> AdminError {
        match error {
            Error::Pool(error) => error.into(),
            other => AdminError::Invalid(other.to_string()),
        }
    }
}
