//! A pool for tests of the stored structures, and a check of tests.

use std::convert::Infallible;
use std::rc::Rc;

use tenure_host::hooks::{Observer, observe};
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

struct Saboteur(&'static str);

impl Observer for Saboteur {
    fn sabotaged(&self, rule: &'static str) -> bool {
        rule.strip_prefix("steering: ") == Some(self.0)
    }

    fn probe(&self, _: &'static str) {}

    fn is_near_limit(&self, _: &'static str) -> bool {
        false
    }

    fn provoke(&self, _: &'static str) -> bool {
        false
    }
}

/// That `test` fails while `rule` is broken.
pub fn assert_noticed(rule: &'static str, test: fn()) {
    observe(Some(Rc::new(Saboteur(rule))));
    let outcome = std::panic::catch_unwind(test);
    observe(None);
    assert!(outcome.is_err() || !tenure_host::hooks::ENABLED, "breaking {rule} was not noticed");
}
