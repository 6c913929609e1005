//! S83: a pool's **generation** tells a tool that writes may have been given up since it began.
//!
//! It is the superblocks' count of renamings. An accepted loss raises that too, and keeps the name.

use tenure_host::wall_ms;

use crate::name::Naming;
use crate::{MemberId, Pool, PoolError};

impl Pool {
    /// As far as this worker has heard.
    pub fn generation(&self) -> u32 {
        self.0.naming.get().renamings
    }

    /// In Unix time, by the clock of the command that accepted it. Near zero if there has been none.
    pub fn last_loss_ms(&self) -> u64 {
        u64::from(self.generation()) * 1000
    }

    /// Before anything that `lost` had is forgotten.
    pub async fn raise_generation(&self, lost: MemberId) -> Result<(), PoolError> {
        // A lone disk must record it itself.
        let spared = Some(lost).filter(|_| self.members() != [lost]);
        // The lost disks may have been the only ones that knew of earlier losses, so counting on is not enough.
        let least = wall_ms().div_ceil(1000) as u32;
        // This handle may not have read any of them.
        self.revise_superblocks_but(spared).await?;
        self.0.naming.update(|naming| Naming { renamings: least.max(naming.renamings + 1), ..naming });
        self.revise_superblocks_but(spared).await?;
        self.post_directory_change().await;
        Ok(())
    }

    async fn revise_superblocks_but(&self, spared: Option<MemberId>) -> Result<(), PoolError> {
        for member in self.members().into_iter().filter(|&member| Some(member) != spared) {
            match self.revise_superblock(member).await {
                Ok(_) | Err(PoolError::Refused { .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
