//! How many frames a worker's requests take.

use futures_util::future::try_join_all;

use crate::rig::with_members;

#[test]
fn reads_and_confirmations_that_leave_together_use_two_members_of_three() {
    with_members(3, 250, 8, async |rig| {
        let owner = rig.owner(0, 0).await;
        try_join_all((0..8).map(|key| owner.set(key, Some(vec![7; 1000])))).await.unwrap();
        let mut frames = Vec::new();
        for _ in 0..101 {
            let before = owner.pool.traffic().round_trips.get();
            let values = try_join_all((0..8).map(|key| owner.get(key))).await.unwrap();
            assert!(values.iter().all(|value| *value == [Some(vec![7; 1000])]));
            frames.push(owner.pool.traffic().round_trips.get() - before);
        }
        // Upkeep adds some to a few rounds.
        frames.sort_unstable();
        assert_eq!(frames[50], 2, "{frames:?}");
    });
}
