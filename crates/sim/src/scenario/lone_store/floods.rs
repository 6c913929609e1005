//! C67: more reads than the memory nodes' links can carry at once.

use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::sleep;

use super::{NEAR, Shape, with_store};

const KEYS: u32 = 800;
const VALUE_BYTES: usize = 1000;

/// The bytes that a flood of reads takes, over those that the same reads take one at a time. One memory node stands still
/// for `pause` during the flood.
fn excess(pause: Duration) -> f64 {
    with_store(Shape { members: 3, round_trip: NEAR, bits_per_second: Some(8_000_000) }, async move |rig| {
        for key in 0..KEYS {
            rig.ask(key, Some(vec![7; VALUE_BYTES].into())).await;
        }
        sleep(Duration::from_secs(2)).await;
        let bytes_read = || rig.pool.traffic().bytes_in.get();
        let mut before = 0;
        // The first pass finds the pointers.
        for _ in 0..2 {
            before = bytes_read();
            for key in 0..KEYS {
                rig.ask(key, None).await;
            }
        }
        let needed = bytes_read() - before;
        assert!(needed > u64::from(KEYS) * VALUE_BYTES as u64);

        let flood = join_all((0..KEYS).map(|key| rig.ask(key, None)));
        sleep(Duration::from_millis(50)).await;
        rig.cluster.members()[0].process.borrow().iter().for_each(|it| it.freeze(&rig.cluster.world, pause));
        flood.await;
        // Second sendings may still be on their way.
        sleep(Duration::from_millis(500)).await;
        (bytes_read() - before - needed) as f64 / needed as f64
    })
}

#[test]
fn a_read_that_waits_its_turn_is_not_sent_to_both_copies() {
    let excess = excess(Duration::ZERO);
    assert!(excess < 1.02, "{excess}");
}

#[test]
fn a_member_that_stands_still_has_only_its_window_of_reads_sent_again() {
    let excess = excess(Duration::from_millis(100));
    assert!(excess < 1.25, "{excess}");
}
