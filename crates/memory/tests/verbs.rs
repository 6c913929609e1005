//! What a client sees of a real node: sockets, threads and files.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use tenure_host::os::block_on;
use tenure_memory::testing::TestNode;
use tenure_verbs::{ConnectError, Link, LinkLost, MAX_VERB_BYTES, Secrets, Traffic};

const SIZE: u64 = 32 << 20;

async fn connect(node: &TestNode) -> Link {
    Link::connect(node.address(), &node.config.secrets, Rc::default()).await.unwrap()
}

fn with_node(node: TestNode, test: impl AsyncFnOnce(&mut TestNode, Link) + 'static) {
    let mut node = node;
    block_on(async move {
        let link = connect(&node).await;
        test(&mut node, link).await;
    })
    .unwrap();
}

#[test]
fn both_sides_of_a_swap_are_zero_extended() {
    with_node(TestNode::start(SIZE), async |_, link| {
        link.write(100, 8, Bytes::from("abcdefgh")).await.unwrap();
        assert_eq!(link.cas(100, 8, b"abcd", Bytes::from("no")).await, Ok(false));
        assert_eq!(link.cas(100, 12, b"abcdefgh", Bytes::from("yes")).await, Ok(true));
        assert_eq!(link.read(99, 10).await.unwrap(), b"\0yes\0\0\0\0\0\0"[..]);
        let long = link.read(100, 100_000).await.unwrap();
        assert!(long.len() == 100_000 && long.starts_with(b"yes") && long[3..].iter().all(|&byte| byte == 0));
        assert_eq!(link.synced_count(), 2);
    });
}

#[test]
fn pipelined_swaps_apply_in_order_and_share_a_frame() {
    with_node(TestNode::start(SIZE), async |node, _| {
        let traffic = Rc::new(Traffic::default());
        let link = Link::connect(node.address(), &Secrets::none(), traffic.clone()).await.unwrap();
        let step =
            |from: u64| link.cas(65_532, 8, &from.to_be_bytes(), (from + 1).to_be_bytes().to_vec().into());
        assert!(join_all((0..20_000).map(step)).await.iter().all(|swapped| *swapped == Ok(true)));
        assert_eq!((traffic.round_trips.get(), traffic.verbs.get()), (1, 20_000));
        assert_eq!(link.read(65_532, 8).await.unwrap(), 20_000u64.to_be_bytes()[..]);
    });
}

#[test]
fn the_longest_verbs_survive_many_laps_of_the_journal_and_a_restart() {
    with_node(TestNode::start(SIZE), async |node, link| {
        let contents = |round: u8| Bytes::from(vec![round; MAX_VERB_BYTES as usize]);
        let swaps = (0..12).map(|round| link.cas(7, MAX_VERB_BYTES, &contents(round), contents(round + 1)));
        assert!(join_all(swaps).await.iter().all(|swapped| *swapped == Ok(true)));
        let before = link.greeting().clone();
        node.restart();
        assert_eq!(link.read(0, 1).await, Err(LinkLost::Closed));
        let link = link.reconnect(node.address(), &Secrets::none()).await.unwrap();
        assert!(link.read(7, MAX_VERB_BYTES).await.unwrap() == contents(12));
        let after = link.greeting();
        assert_eq!((after.disk, after.synced_count, after.starts.len()), (before.disk, 12, 2));
        assert!(after.boot != before.boot && after.includes(before.point()));
    });
}

#[test]
fn a_dropped_future_does_not_withdraw_its_verb() {
    with_node(TestNode::start(SIZE), async |_, link| {
        drop((link.write(0, 3, Bytes::from("one")), link.read(0, 4096)));
        assert_eq!(link.cas(0, 3, b"one", Bytes::from("two")).await, Ok(true));
    });
}

#[test]
fn a_bad_range_fails_one_verb_and_an_oversized_verb_the_link() {
    with_node(TestNode::start(SIZE), async |_, link| {
        assert_eq!(link.read(SIZE - 1, 2).await, Err(LinkLost::OutOfRange));
        assert_eq!(link.write(u64::MAX, 2, Bytes::from("no")).await, Err(LinkLost::OutOfRange));
        assert_eq!(link.read(SIZE - 1, 1).await.unwrap(), [0][..]);
        assert_eq!(link.read(SIZE, 0).await.unwrap(), Bytes::new());
        assert_eq!(link.read(0, MAX_VERB_BYTES + 1).await, Err(LinkLost::Oversized));
        assert!(link.is_lost());
    });
}

#[test]
fn only_holders_of_an_accepted_secret_connect() {
    let node = TestNode::start_with(SIZE, |config| config.secrets = Secrets::new(["old", "new"]));
    with_node(node, async |node, _| {
        let attempt = async |secrets| Link::connect(node.address(), &secrets, Rc::default()).await.err();
        assert_eq!(attempt(Secrets::new(["new", "old"])).await, None);
        assert_eq!(attempt(Secrets::new(["other"])).await, Some(ConnectError::Secret));
        assert_eq!(attempt(Secrets::none()).await, Some(ConnectError::Secret));
        // The node accepts this client, but the client does not accept the node.
        assert_eq!(attempt(Secrets::new(["new"])).await, Some(ConnectError::Secret));
    });
}

#[test]
fn the_delay_is_added_to_every_round_trip() {
    for delay in [Duration::from_micros(5), Duration::from_millis(30)] {
        with_node(TestNode::start_with(SIZE, |config| config.delay = delay), async move |_, link| {
            let began = tenure_host::now();
            link.write(0, 1, Bytes::from("x")).await.unwrap();
            link.read(0, 1).await.unwrap();
            assert!(began.elapsed() >= 2 * delay);
        });
    }
}

#[test]
fn the_bandwidth_cap_holds_each_way_and_lets_small_verbs_pass() {
    const MEGABYTE: u32 = 1_000_000;
    let node = TestNode::start_with(SIZE, |config| config.bandwidth_bits = Some(8 * u64::from(MEGABYTE)));
    with_node(node, async |node, bulk| {
        let (lease, began) = (connect(node).await, tenure_host::now());
        // Longer than a link's patience: only heartbeats keep it alive.
        bulk.write(0, 3 * MEGABYTE, vec![1; 3 * MEGABYTE as usize].into()).await.unwrap();
        let mut transfer = bulk.read(0, 2 * MEGABYTE);
        for _ in 0..3 {
            lease.read(0, 16).await.unwrap();
        }
        assert!(futures_util::FutureExt::now_or_never(&mut transfer).is_none());
        transfer.await.unwrap();
        assert!(began.elapsed() >= Duration::from_millis(4900));
    });
}
