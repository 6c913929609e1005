//! The changes that a migration makes to the pool's own words.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{select, try_join_all};
use tenure_host::{hooks, sleep};

use super::{Found, Migration};
use crate::disk::Disk;
use crate::layout::NOTICE_BYTES;
use crate::records::{ENTRY_BYTES, Origin, Superblock};
use crate::seat_table::encode_index;
use crate::{AdminError, Lane, MemberId, checksum, fresh_stamp};

/// A rival's clearing of the board may show in two looks.
const LOOKS_FOR_QUIET: usize = 3;
const WATCH_INTERVAL: Duration = Duration::from_millis(100);

impl Migration {
    /// Fails while a compute node beats. One that is frozen is fenced, like any that starts later.
    pub async fn insist_on_quiet(&self, quiet: Duration) -> Result<(), AdminError> {
        let layout = self.pool.layout();
        let look_at = async |found: &Found| {
            let words = [layout.lease_words(), layout.board()].map(|words| found.disk.read_words(words));
            Ok::<_, AdminError>(checksum(&try_join_all(words).await?.concat()))
        };
        let look = || try_join_all(self.members.values().map(look_at));
        let mut last = look().await?;
        for _ in 0..LOOKS_FOR_QUIET {
            sleep(quiet).await;
            if std::mem::replace(&mut last, look().await?) == last {
                return Ok(());
            }
        }
        Err(AdminError::Invalid("a compute node is running; stop them all first".into()))
    }

    /// Runs `steps` for as long as every member stays in the boot that was checked. A CAS of unknown outcome would wait
    /// for ever otherwise.
    pub async fn while_all_are_up<T>(
        &self,
        steps: impl Future<Output = Result<T, AdminError>>,
    ) -> Result<T, AdminError> {
        // A machine that loses power resets only the connections that are in use.
        let watch = async {
            loop {
                sleep(if hooks::sabotaged("C2.migrate") { Duration::MAX } else { WATCH_INTERVAL }).await;
                try_join_all(self.members.values().map(|found| found.disk.read(0, 1))).await?;
            }
        };
        select(pin!(steps), pin!(watch)).await.factor_first().0
    }

    /// Fixes the new layout, unless a rival has fixed another. The pool must be found again afterwards.
    pub async fn begin(self) -> Result<(), AdminError> {
        // S15: the notes may lack the last writes of workers that were killed, and the next run must not. Some of those
        // landed after the disks were found, and any reply tells of them.
        try_join_all(self.members.keys().map(|&id| self.old.read(id, Lane::Request, 0, 1))).await?;
        if !hooks::sabotaged("S15.migrate") && !self.old.note_alone().await {
            return Err(AdminError::Invalid("a memory node could not be written to; run this again".into()));
        }
        self.raise(self.members.values().next().expect("one was found")).await
    }

    /// False if that changed nothing. Otherwise the pool must be found again.
    pub async fn raise_the_rest(&self) -> Result<bool, AdminError> {
        let rest = self.members.values().filter(|found| !found.origin.is_raised);
        Ok(!try_join_all(rest.map(|found| self.raise(found))).await?.is_empty())
    }

    async fn raise(&self, Found { disk, superblock, .. }: &Found) -> Result<(), AdminError> {
        let layout = *self.pool.layout();
        let mut directory = disk.read_words(layout.directory()).await?;
        let expected = [disk.record(), &directory].concat();
        for member in self.pool.0.members.borrow().values() {
            directory[usize::from(member.id.0) * ENTRY_BYTES as usize..][..ENTRY_BYTES as usize]
                .copy_from_slice(&member.entry.borrow().encode());
        }
        let raised = Superblock { layout, naming: self.pool.0.naming.get(), ..*superblock }
            .encode_from(Origin { is_raised: true, ..self.origin });
        disk.cas(0, &expected, [&raised[..], &directory].concat().into()).await.map(drop)
    }

    /// For a member that has no index yet. `pages` are in order.
    pub fn use_seat_pages(&self, member: MemberId, pages: Vec<u32>) {
        self.pool.0.members.borrow()[&member].seat_pages.replace(pages);
    }

    /// Once every partition has its seats: ends all that earlier owners relied on.
    pub async fn retire_owners(&self) -> Result<(), AdminError> {
        let layout = self.pool.layout();
        try_join_all(self.raised().map(|(_, found)| found.disk.restamp_leases_and_board(layout))).await?;
        // The earlier formats' leases were timed, by clocks that may run 2% off.
        sleep(self.origin.lease.mul_f64(1.05)).await;
        try_join_all(self.raised().map(|(&id, found)| self.write_seat_index(id, &found.disk))).await.map(drop)
    }

    async fn write_seat_index(&self, member: MemberId, disk: &Disk) -> Result<(), AdminError> {
        let layout = self.pool.layout();
        let old = disk.read(layout.notice_address(), NOTICE_BYTES + layout.seat_index_bytes()).await?;
        if layout.read_seat_index(&disk.link).await.map_err(|lost| disk.unreachable(lost))?.is_none() {
            let mut new = fresh_stamp().to_vec();
            new.resize(NOTICE_BYTES as usize, 0);
            new.extend(encode_index(self.pool.seat_pages(member).into_iter()));
            // A root that was damaged is not frozen, but nobody changes it either. So only a rival makes this fail.
            disk.cas(layout.notice_address(), &old, new.into()).await?;
        }
        Ok(())
    }

    pub async fn finish(&self) -> Result<(), AdminError> {
        let finish =
            async |found: &Found| found.disk.cas(0, found.disk.record(), found.superblock.encode()).await;
        try_join_all(self.raised().map(|(_, found)| finish(found))).await.map(drop)
    }
}
