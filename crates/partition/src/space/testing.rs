//! What the tests of this module share.

use std::rc::Rc;

use tenure_host::os::block_on;
use tenure_memory::testing::TestNode;
use tenure_pool::{MemberId, Options, Pool, init};
use tenure_verbs::Secrets;

use super::{Claimant, Space};
use crate::segments::Segments;

pub const CLAIMANT: Claimant = Claimant { partition: 0, epoch: 1 };

/// Runs `test` on a new pool of one memory node.
pub fn with_space(test: impl AsyncFnOnce(Rc<Space>, MemberId) + 'static) {
    let node = TestNode::start(16 << 20);
    let (addresses, secrets) = ([node.address().to_string()], Secrets::default());
    let run = async move {
        init(&addresses, &secrets, &Options { copies: 1, ..Options::default() }, crate::found_member)
            .await
            .unwrap();
        let space = Space::start(Rc::new(Segments::new(Pool::open(&addresses, &secrets).await.unwrap())));
        let member = space.segments.pool.seats(CLAIMANT.partition)[0];
        test(space, member).await;
    };
    block_on(run).unwrap();
}
