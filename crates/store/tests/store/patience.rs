//! Requests that cannot be appended.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join;
use tenure_host::timeout;
use tenure_pool::{Health, MemberId};
use tenure_store::{Access, Outcome};

use crate::rig::{eventually, with_pool};

#[test]
fn writes_of_many_keys_or_bytes_are_refused_in_time_and_never_land() {
    // The first two partitions are on the first member.
    with_pool(400, 4, async |mut rig| {
        let owner = rig.owner(0, 0).await;
        join(owner.set(0, Some(b"old".into())), owner.set(1, Some(b"old".into()))).await.0.unwrap();
        rig.nodes[0].stop();
        // From then on nothing is sent, and each try fails sooner than a request's patience ends.
        eventually("its being found down", async || owner.pool.health(MemberId(0)) == Health::Down).await;
        let wide = owner.run(&Vec::from_iter((0..800).step_by(4)), Access::Overwrite, |keys| {
            (0..200).for_each(|number| keys.put(number, 0, None, Bytes::from_static(b"late")));
            Vec::new()
        });
        let replies =
            timeout(Duration::from_secs(10), join(wide, owner.set(1, Some(vec![7; 250_000])))).await;
        assert!(matches!(replies, Some((Err(Outcome::Refused(_)), Err(Outcome::Refused(_))))), "{replies:?}");

        rig.nodes[0].restart();
        for key in [0, 1] {
            eventually("a write", async || owner.set(key + 1000, None).await.is_ok()).await;
            assert_eq!(owner.get(key).await, Ok(vec![Some(b"old".into())]));
        }
    });
}
