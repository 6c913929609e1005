//! S3: a CAS whose reply was lost is settled, never guessed at.

use bytes::Bytes;
use tenure_host::hooks;
use tenure_verbs::Link;

use crate::{Lane, LeaseId, MemberId, Pool, PoolError, STAMP_BYTES};

/// How a CAS ended. Whichever it is, no copy of it can take effect later.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Swapped {
    Applied,
    NotApplied,
    /// The word holds neither the old bytes nor the new. The CAS may have come before that change.
    Superseded,
}

impl Pool {
    /// Swaps a word of `length` bytes; `expected` and `new` are extended with zeros, and each must hold a
    /// stamp of its own (S2).
    ///
    /// An error means that nothing was sent. Once something has been, this waits until it is settled, for
    /// as long as the member is away: a caller that stops waiting must act as if it may apply at any time.
    pub async fn swap(
        &self,
        member: MemberId,
        lane: Lane,
        address: u64,
        length: u32,
        expected: &[u8],
        new: Bytes,
    ) -> Result<Swapped, PoolError> {
        if let Ok(applied) = self.link(member, lane).await?.cas(address, length, expected, new.clone()).await
        {
            return Ok(if applied { Swapped::Applied } else { Swapped::NotApplied });
        }
        loop {
            // Whether the second copy succeeds or fails, the old stamp is gone, so the first cannot land.
            let Ok(link) = self.link(member, lane).await else { continue };
            let Ok(applied) = link.cas(address, length, expected, new.clone()).await else { continue };
            if applied {
                hooks::probe("pool: a lost CAS was applied by its second copy");
                return Ok(Swapped::Applied);
            }
            let Ok(word) = link.read(address, length).await else { continue };
            if word.starts_with(&new) {
                hooks::probe("pool: a lost CAS was found applied");
                return Ok(Swapped::Applied);
            }
            hooks::probe("pool: a lost CAS was superseded");
            return Ok(Swapped::Superseded);
        }
    }
}

impl LeaseId {
    /// Whether its stamp is still there once the mutations that `link` has been given so far have applied (S1). A read could pass
    /// those, so this swaps the stamp for itself. It is queued at once.
    pub fn stands_after(self, pool: &Pool, link: &Link) -> impl Future<Output = bool> + use<> {
        let (address, stamp) = (pool.layout().lease_words().at(self.word), self.stamp.to_le_bytes());
        let swap = link.cas(address, STAMP_BYTES, &stamp, Bytes::copy_from_slice(&stamp));
        async { swap.await == Ok(true) }
    }
}
