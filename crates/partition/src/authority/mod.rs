//! Changing a partition's owner. The root decides who owns it; re-stamping the log's tail makes that
//! binding on writes, and leases make it binding on reads.

mod handover;
mod inspect;
mod mending;
mod recovery;
mod takeover;
mod witnesses;

use bytes::Bytes;
use tenure_host::hooks;
use tenure_pool::{Lane, PartitionId, Swapped};

pub use self::handover::Offering;
pub use self::inspect::{SeatState, read_seats};
pub(crate) use self::recovery::Recovery;
pub use self::takeover::Arrival;
use crate::format::root::{ROOT_BYTES, Root};
use crate::segments::Segments;
use crate::{Error, Partition};

impl Segments {
    pub(crate) async fn read_root(&self, id: PartitionId) -> Result<Root, Error> {
        let home = self.pool.home(id);
        let bytes =
            self.pool.read(home, Lane::Request, self.pool.root_address(id), ROOT_BYTES as u32).await?;
        Root::decode(&bytes, id).ok_or_else(|| Error::damaged_on(home, id, "its root is invalid"))
    }

    /// Unless it fails with [`Error::Pool`], the CAS was sent, and has been settled.
    pub(crate) async fn swap_root(&self, id: PartitionId, old: &Root, new: &Root) -> Result<(), Error> {
        let (home, address, new) =
            (self.pool.home(id), self.pool.root_address(id), Bytes::copy_from_slice(&new.encode(id)));
        match self.pool.swap(home, Lane::Request, address, ROOT_BYTES as u32, &old.encode(id), new).await? {
            Swapped::Applied => Ok(()),
            Swapped::NotApplied | Swapped::Superseded => Err(Error::Deposed),
        }
    }
}

impl Partition {
    /// Commits a checkpoint.
    pub(crate) async fn swap_root(&self, root: Root) -> Result<(), Error> {
        let outcome = self.segments().swap_root(self.id, &self.root.get(), &root).await;
        match outcome {
            Ok(()) => self.root.set(root),
            Err(Error::Deposed) => {
                hooks::probe("authority: a deposed owner's checkpoint was refused");
                self.deposed.set(true);
            }
            Err(_) => {}
        }
        outcome
    }
}
