//! A disk from before the migration of a pool that now has two copies. It can be migrated alone, and is then an old
//! disk like any other: its seats have no root, and owners check each copy that it should hold (C4, C13).

use std::collections::BTreeMap;

use tenure_host::sleep;

use super::{Found, Migration, Phase};
use crate::disk::Disk;
use crate::line::REFUSAL_LIFE;
use crate::records::{Entry, Origin, Superblock};
use crate::{AdminError, Lane, MemberId, Pool, PoolError, Refusal};

impl Migration {
    /// True if the member's disk had missed the lift from format 3. It is then judged like any other.
    pub async fn lift_laggard(present: &Pool, id: MemberId) -> Result<bool, AdminError> {
        let Err(PoolError::Refused { refusal: Refusal::Unlifted, address, .. }) =
            present.link(id, Lane::Request).await
        else {
            return Ok(false);
        };
        Disk::require(&address, &present.0.secrets).await?.lift(present.layout()).await?;
        sleep(REFUSAL_LIFE).await;
        Ok(true)
    }

    /// Of that member alone, if it has such a disk. Changes nothing.
    pub async fn of_laggard(present: &Pool, id: MemberId) -> Result<Option<Migration>, AdminError> {
        let Err(PoolError::Refused { refusal: refusal @ Refusal::BeforeMigration, address, .. }) =
            present.link(id, Lane::Request).await
        else {
            return Ok(None);
        };
        let (layout, entry) = (*present.layout(), present.member(id)?.entry.borrow().clone());
        let disk = Disk::require(&address, &present.0.secrets).await?;
        let is_behind = |(superblock, _): &(Superblock, Origin)| superblock.layout.copies < layout.copies;
        let Some((superblock, origin)) = disk.superblock_of_any_format().ok().filter(is_behind) else {
            return Ok(None);
        };
        let own_entry = present.read_own_entry(&*present.member(id)?, &disk.link).await;
        let own_entry = Entry::decode(&own_entry.map_err(|lost| disk.unreachable(lost))?);
        let is_named = |own: Entry| (own.incarnation, disk.identity()) == (entry.incarnation, entry.disk);
        if layout.copies == 1 || !own_entry.is_some_and(is_named) {
            return Err(AdminError::Invalid(format!(
                "memory node {id} ({address}) is refused: {refusal}. Bring its latest disk back, or start it with \
                 an empty directory and run this again"
            )));
        }

        let pool = Pool::of_any_format(layout, &present.0.secrets);
        pool.learn(id, entry);
        pool.member(id)?.address.replace(address);
        pool.member(id)?.only_boot.set(Some(disk.link.greeting().boot));
        // It is never raised on the disk, where `migrate` would take it for one that needs only to be finished.
        let origin = Origin { is_raised: true, ..origin };
        let members =
            BTreeMap::from([(id, Found { disk, superblock: Superblock { layout, ..superblock }, origin })]);
        Ok(Some(Migration { phase: Phase::Raised, old: pool.clone(), pool, origin, members }))
    }

    /// Once its seats are empty. Afterwards no worker refuses it any more.
    pub async fn finish_laggard(&self) -> Result<(), AdminError> {
        self.retire_owners().await?;
        self.finish().await?;
        sleep(REFUSAL_LIFE).await;
        Ok(())
    }
}
