//! Deleting expired keys that nobody reads. They go the way of any read that finds one (S11).

use std::time::Duration;

use bytes::Bytes;
use futures_channel::oneshot;
use futures_util::future::join_all;
use tenure_host::sleep;
use tenure_partition::Partition;
use tenure_pool::PartitionId;

use crate::job::{Touch, Work};
use crate::{Operation, Outcome, Store};

const ROUND_PAUSE: Duration = Duration::from_millis(250);
/// After a segment that yielded this few keys, the search slows down.
const FEW_KEYS: usize = 8;
const MEAGRE_PAUSE: Duration = Duration::from_millis(5);

impl<O: Operation> Store<O> {
    pub(crate) async fn keep_expiring(self) {
        loop {
            let mut progressed = false;
            for ownership in self.ownerships() {
                if let Some(partition) = ownership
                    .serving()
                    .filter(|partition| partition.review_is_due(self.clock().time().earliest_ms))
                {
                    progressed |= self.expire_some(ownership.id, partition).await.is_some();
                }
            }
            if !progressed {
                sleep(ROUND_PAUSE).await;
            }
        }
    }

    async fn expire_some(&self, id: PartitionId, partition: &Partition) -> Option<()> {
        let mut review = partition.review(self.clock().time().earliest_ms).await.ok()??;
        let suspects = std::mem::take(&mut review.suspects);
        let outcomes = join_all(suspects.into_iter().map(|key| self.touch(id, key))).await;
        if outcomes.iter().filter(|outcome| **outcome == Ok(false)).count() < FEW_KEYS {
            sleep(MEAGRE_PAUSE).await;
        }
        let conclusive = outcomes.iter().all(Result::is_ok);
        partition.conclude_review(review, conclusive, self.clock().time().earliest_ms);
        conclusive.then_some(())
    }

    /// Whether the key is present, once it has been deleted if it had expired.
    pub(crate) fn touch(
        &self,
        id: PartitionId,
        key: Bytes,
    ) -> impl Future<Output = Result<bool, Outcome>> + use<O> {
        let (reply, outcome) = oneshot::channel();
        self.submit_work(id, Work::Touch(Box::new(Touch { key, present: false, reply })));
        async { outcome.await.unwrap_or(Err(Outcome::Unknown)) }
    }
}
