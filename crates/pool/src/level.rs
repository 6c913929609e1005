//! The pool's **level**: the newest format that anything in it may be written in.
//!
//! - C16. A process writes nothing above the level, which only [`Pool::raise_level`] changes. Until then an earlier
//!   release can take over again.
//! - C17. A valid word of a level that a process cannot read means "newer", and never "damaged". The process stops.
//!
//! Each superblock records a level, and the pool's is the greatest. No safety rests on hearing of it in time: whatever a
//! process relies on or replaces carries a level of its own.

use std::sync::{Arc, LazyLock};

use futures_util::future::try_join_all;
use tenure_host::hooks;

use crate::records::{SUPERBLOCK_BYTES, Superblock};
use crate::{Lane, MemberId, Pool, PoolError, Refusal};

pub type Level = u8;

/// The oldest that this release serves. Earlier formats need a migration that stops the compute nodes.
pub const OLDEST_LEVEL: Level = 4;
const NEWEST_LEVEL: Level = 5;

/// The newest that this release reads. Tests of upgrades have a debug build stand for a later release.
pub fn newest_level() -> Level {
    static PRETENDED: LazyLock<Option<Level>> =
        LazyLock::new(|| std::env::var("TENURE_PRETEND_LEVEL").ok()?.parse().ok());
    cfg!(debug_assertions).then(|| *PRETENDED).flatten().unwrap_or(NEWEST_LEVEL)
}

impl Pool {
    /// As far as this worker has heard.
    #[inline]
    pub fn level(&self) -> Level {
        self.0.level.get()
    }

    /// Takes in the level of a valid word. C17: if that is too new, this handle sends no further verb.
    pub fn meet_level(&self, level: Level) {
        if level <= newest_level() {
            self.0.level.update(|known| known.max(level));
        } else if !hooks::sabotaged("C17") {
            hooks::probe("pool: a newer level was met");
            self.supersede(Arc::from(Refusal::Newer(level).to_string()));
        }
    }

    /// Takes in the level and the name on a superblock, if it is this pool's.
    pub(crate) fn meet_superblock(&self, record: &[u8]) {
        let own = Superblock::pool_and_level(record).filter(|&(pool_id, _)| pool_id == self.layout().pool_id);
        let Some((_, level)) = own else { return };
        self.meet_level(level);
        if let Ok((Superblock { naming, .. }, _)) = Superblock::decode_any_format(record) {
            let known = self.0.naming.get();
            self.0.naming.set(known.max(naming));
            // S83: a later generation of the same name.
            if naming > known && naming.name == known.name {
                self.0.members.borrow().values().for_each(|member| member.note_accepted_loss());
            }
        }
    }

    /// To the newest that this release reads. True if any member lacked it.
    pub async fn raise_level(&self) -> Result<bool, PoolError> {
        let members = self.members_to_revise().await?;
        self.meet_level(newest_level());
        self.revise_superblocks(&members).await
    }

    /// Fails unless all answer. A disk that is refused gets the level and the name when it is mended.
    pub(crate) async fn members_to_revise(&self) -> Result<Vec<MemberId>, PoolError> {
        let reach = async |member| match self.link(member, Lane::Request).await {
            Err(PoolError::Refused { .. }) => Ok(None),
            link => link.map(|_| Some(member)),
        };
        Ok(try_join_all(self.members().into_iter().map(reach)).await?.into_iter().flatten().collect())
    }

    /// True if that changed any.
    pub(crate) async fn revise_superblocks(&self, members: &[MemberId]) -> Result<bool, PoolError> {
        let changes = try_join_all(members.iter().map(|&member| self.revise_superblock(member))).await?;
        self.post_directory_change().await;
        Ok(changes.contains(&true))
    }

    /// Gives the member the level and name that this worker knows of. True if it lacked either.
    pub async fn revise_superblock(&self, member: MemberId) -> Result<bool, PoolError> {
        let mut has_changed = false;
        loop {
            let record = self.read(member, Lane::Request, 0, SUPERBLOCK_BYTES).await?;
            self.meet_superblock(&record);
            let old = Superblock::decode(&record).map_err(|refusal| self.refused(member, refusal))?;
            let new = Superblock { level: self.level(), naming: self.0.naming.get(), ..old };
            if new == old {
                return Ok(has_changed);
            }
            self.swap(member, Lane::Request, 0, SUPERBLOCK_BYTES, &record, new.encode()).await?;
            has_changed = true;
        }
    }

    pub(crate) fn refused(&self, member: MemberId, refusal: Refusal) -> PoolError {
        self.member(member).map_or_else(|unknown| unknown, |member| member.refused(refusal))
    }
}
