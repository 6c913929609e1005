//! S123: a job that has read `TIME` is answered only once the reading is saved, and the partition's next owner goes on from it.
//!
//! Two workers' times can differ by more than a move takes, so the clocks alone would not make `TIME` rise on a key.

use bytes::{Buf, Bytes};
use tenure_host::hooks;
use tenure_partition::{Error, Partition, Value};

use crate::Operation;
use crate::ownership::{Ownership, Queues};
use crate::view::Dependency;

/// Hidden. No reading that was told in this partition is later than its value.
const KEY: &[u8] = b"t";

impl<O: Operation> Ownership<O> {
    /// For a job that has read `TIME`. Returns what it now depends on.
    #[cold]
    pub fn stage_told_time(&self, queues: &mut Queues<O>) -> Dependency {
        let bytes = Bytes::copy_from_slice(&self.shared.clock.last_us().to_le_bytes());
        let value = Value { kind: 0, deadline_ms: None, bytes };
        queues.staged.write(self.shared.site.hash_in(KEY, true), KEY, Some(value));
        Dependency::Staged
    }

    /// Returns the saved reading, which this worker's next will exceed.
    pub async fn inherit_told_time(&self, partition: &Partition) -> Result<u64, Error> {
        let saved = match self.fetch(partition, KEY, self.shared.site.hash_in(KEY, true), usize::MAX).await {
            // The next reading replaces it.
            Err(Error::Damaged { .. }) => None,
            found => found?.value.filter(|_| !hooks::sabotaged("S123")),
        };
        let unix_us = saved.and_then(|mut value| value.bytes.try_get_u64_le().ok()).unwrap_or(0);
        self.shared.clock.go_on_from(unix_us);
        self.knows_told_time.set(true);
        Ok(unix_us)
    }
}
