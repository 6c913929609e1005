//! A pool for tests of the stored structures.

use std::convert::Infallible;

use tenure_memory::testing::TestNode;
use tenure_pool::{Options, Pool};
use tenure_verbs::Secrets;

/// Runs `test` on a fresh pool of three members, 64 partitions and 100 cells.
pub fn with_pool(test: impl AsyncFnOnce(Pool, &mut [TestNode]) + 'static) {
    with_members_and_cells(3, 100, test);
}

pub fn with_members_and_cells(
    members: usize,
    cells: u32,
    test: impl AsyncFnOnce(Pool, &mut [TestNode]) + 'static,
) {
    let mut nodes = Vec::from_iter((0..members).map(|_| TestNode::start(8 << 20)));
    let addresses = Vec::from_iter(nodes.iter().map(|node| node.address().to_owned()));
    let copies = if members < 3 { 1 } else { 2 };
    let options = Options {
        partitions: Some(64),
        cells: Some(cells),
        segment_bytes: Some(4096),
        copies,
        ..Options::default()
    };
    tenure_host::os::block_on(async move {
        let secrets = Secrets::none();
        tenure_pool::init(&addresses, &secrets, &options, async |_, _| Ok::<_, Infallible>(()))
            .await
            .unwrap();
        test(Pool::open(&addresses, &secrets).await.unwrap(), &mut nodes).await;
    })
    .unwrap();
}
