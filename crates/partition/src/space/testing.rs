//! What the tests of this module share.

use std::rc::Rc;

use tenure_host::os::block_on;
use tenure_memory::testing::TestNode;
use tenure_pool::{Leases, MemberId, Options, Pool, init};
use tenure_verbs::Secrets;

use super::{Claimant, Space};
use crate::segments::Segments;
use crate::{Partition, Site};

pub const CLAIMANT: Claimant = Claimant { partition: 0, epoch: 1 };

impl Space {
    /// Until the next sample.
    pub fn pretend_free_share(&self, member: MemberId, share: f32) {
        let samples = self.samples(member);
        let lacking = (share - samples.free_share) / samples.share_if_all_did(1.0) - samples.unsampled;
        self.knowledge(member).drift.note_freed(lacking);
    }

    pub fn pretend_exhaustion(&self, member: MemberId) {
        self.knowledge(member).exhausted_at.set(Some(tenure_host::now()));
    }
}

/// Runs `test` on a new pool of one memory node.
pub fn with_space(test: impl AsyncFnOnce(Rc<Space>, MemberId) + 'static) {
    with_pool(16 << 20, Options::default(), async |pool, member| {
        test(Space::start(Rc::new(Segments::new(pool))), member).await;
    });
}

/// The same for the owner of a pool's only partition, which has many small segments.
pub fn with_partition(test: impl AsyncFnOnce(Rc<Partition>, MemberId) + 'static) {
    with_partition_of(32 << 20, test);
}

pub fn with_partition_of(size: u64, test: impl AsyncFnOnce(Rc<Partition>, MemberId) + 'static) {
    let options = Options { partitions: Some(1), segment_bytes: Some(4 << 10), ..Options::default() };
    with_pool(size, options, async |pool, member| {
        let leases = Leases::new(pool.clone());
        leases.set_cell(0);
        test(Site::new(pool, leases).take_over(0, 0).await.unwrap(), member).await;
    });
}

pub fn with_pool(size: u64, options: Options, test: impl AsyncFnOnce(Pool, MemberId) + 'static) {
    let node = TestNode::start(size);
    let (addresses, secrets) = ([node.address().to_string()], Secrets::default());
    let run = async move {
        init(&addresses, &secrets, &Options { copies: 1, ..options }, crate::found_member).await.unwrap();
        let pool = Pool::open(&addresses, &secrets).await.unwrap();
        let member = pool.seats(CLAIMANT.partition)[0];
        test(pool, member).await;
    };
    block_on(run).unwrap();
}
