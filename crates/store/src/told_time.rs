//! S123: a job that has read `TIME` is answered only once the reading is saved, and the partition's next owner waits for its time to pass it.
//!
//! Two workers' times can differ by more than a move takes, so the clocks alone would not make `TIME` rise on a key.

use std::cell::{Cell, OnceCell};

use bytes::{Buf, Bytes};
use tenure_host::hooks;
use tenure_partition::{Error, Partition, Value};

use crate::ownership::{Ownership, Queues};
use crate::view::Dependency;
use crate::{Clock, Operation};

/// Hidden. No reading that was told in this partition is later than its value.
const KEY: &[u8] = b"t";

/// Those of one execution.
#[derive(Default)]
pub(crate) struct Readings {
    first_us: OnceCell<u64>,
    count: Cell<u64>,
}

impl Readings {
    /// S73. For one that takes several turns, during which others may be told later times than it goes by.
    pub fn reserved(first_us: u64) -> Readings {
        Readings { first_us: first_us.into(), count: Cell::new(0) }
    }

    pub fn next_us(&self, clock: &Clock, unix_ms: u64) -> u64 {
        let unix_us = self.first_us.get_or_init(|| clock.refine(unix_ms)) + self.count.get();
        self.count.update(|count| count + 1);
        clock.go_on_from(unix_us);
        unix_us
    }

    pub fn first_told_us(&self) -> Option<u64> {
        self.first_us.get().copied().filter(|_| self.count.get() > 0)
    }
}

impl<O: Operation> Ownership<O> {
    /// For a job that has read `TIME`. Returns what it now depends on.
    #[cold]
    pub fn stage_told_time(&self, queues: &mut Queues<O>) -> Dependency {
        let bytes = Bytes::copy_from_slice(&self.shared.clock.last_us().to_le_bytes());
        let value = Value { kind: 0, deadline_ms: None, bytes };
        queues.staged.write(self.shared.site.hash_in(KEY, true), KEY, Some(value));
        Dependency::Staged
    }

    /// Returns the saved reading, once this worker's time has passed it.
    pub async fn inherit_told_time(&self, partition: &Partition) -> Result<u64, Error> {
        let saved = match self.fetch(partition, KEY, self.shared.site.hash_in(KEY, true), usize::MAX).await {
            // The next reading replaces it.
            Err(Error::Damaged { .. }) => None,
            found => found?.value.filter(|_| !hooks::sabotaged("S123")),
        };
        let unix_us = saved.and_then(|mut value| value.bytes.try_get_u64_le().ok()).unwrap_or(0);
        self.shared.clock.pass(unix_us).await;
        self.knows_told_time.set(true);
        Ok(unix_us)
    }
}
