//! Telling the store's user which keys have been saved. While nobody observes a partition, its batch pays for one test.

use std::rc::Rc;

use tenure_pool::PartitionId;

use crate::batch::Batch;
use crate::ownership::Ownership;
use crate::stats::count;
use crate::{Operation, Store};

pub trait Observer {
    /// A write of this client's key is in the log, and every read that is submitted from now on sees it.
    /// `has_expired`: it removed a value that had passed its deadline. This must not call the store.
    fn note_saved(&self, key: &[u8], has_expired: bool);
}

impl<O: Operation> Store<O> {
    /// Of a partition that has arrived, and has not left. A handover adds one.
    pub fn epoch(&self, partition: PartitionId) -> Option<u32> {
        Some(self.ownership(partition)?.fenced()?.epoch())
    }

    /// Until the partition leaves.
    pub fn observe(&self, partition: PartitionId, observer: Option<Rc<dyn Observer>>) {
        self.ownership(partition).inspect(|ownership| drop(ownership.observer.replace(observer)));
    }
}

impl<O: Operation> Ownership<O> {
    #[inline]
    pub fn tell_observer(&self, committed: &Batch<O>) {
        count(&self.shared.counters.expired_keys, committed.expired.len());
        let Some(observer) = &*self.observer.borrow() else { return };
        for write in committed.writes.iter().filter(|write| !write.hash.is_hidden) {
            observer.note_saved(&write.key, committed.expired.contains(&write.hash.full));
        }
    }
}
