//! Requests that cannot be appended.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join;
use tenure_host::timeout;
use tenure_pool::{Health, MemberId};
use tenure_store::{Access, BUDGET_TIME, Keys, Outcome, Refusal};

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

/// Its first attempt failed after the giver had let go, and the plan has yet to follow.
#[test]
fn a_receiver_that_the_seats_already_name_does_not_wait_for_a_giver() {
    with_pool(100, 1, async |rig| {
        let (giver, receiver) = (rig.owner(0, 0).await, rig.worker(1, 0).await);
        let patience = Duration::from_secs(20);
        let (received, given) =
            join(receiver.store.receive(0, patience, || true), giver.store.hand_over(0, patience)).await;
        assert_eq!((received.map(drop), given), (Ok(()), Ok(())));
        receiver.store.let_go(0);
        let again = timeout(patience / 4, receiver.store.receive(0, patience, || true)).await;
        let error = again.expect("it does not wait").unwrap_err();
        assert!(error.to_string().contains("other than this worker"), "{error}");
    });
}

#[test]
fn the_budget_counts_only_the_time_for_which_a_job_has_run() {
    with_pool(100, 1, async |rig| {
        let owner = rig.owner(0, 0).await;
        let in_three_slices = |slice: fn(&mut Keys<'_>)| {
            owner.run(&[0], Access::Read, move |keys| {
                let done = keys.resume().map_or(0, |done| *done);
                if done < 2 {
                    slice(keys);
                    keys.suspend(Box::new(done + 1));
                }
                Vec::new()
            })
        };
        assert_eq!(in_three_slices(|_| std::thread::sleep(BUDGET_TIME / 2)).await, Ok(Vec::new()));
        let elsewhere = in_three_slices(|keys| keys.charge(BUDGET_TIME / 2));
        assert_eq!(elsewhere.await, Err(Outcome::Refused(Refusal::TooSlow)));
    });
}
