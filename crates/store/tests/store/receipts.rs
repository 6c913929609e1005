//! Writes that name their sender. The simulator's drill has crashes and stalls; these have the limits.

use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::{sleep, wall_ms};
use tenure_store::{Access, Outcome, Refusal, Sending};

use crate::rig::{Values, Worker, eventually, with_pool};

/// What the rig makes of a forgotten receipt.
const FORGOTTEN: Result<Values, Outcome> = Ok(Vec::new());

fn sending(sender: u64, number: u64) -> Sending {
    Sending { sender, number, first_sent_ms: wall_ms(), is_repeat: false, answered_below: 0 }
}

fn again(sending: Sending) -> Sending {
    Sending { is_repeat: true, ..sending }
}

/// Answers the old value, or an empty one. `None` deletes.
fn swap(
    worker: &Worker,
    sending: Sending,
    key: u32,
    value: Option<Vec<u8>>,
) -> impl Future<Output = Result<Values, Outcome>> + use<> {
    worker.sending.set(Some(sending));
    worker.run(&[key], Access::Update, move |keys| {
        let old = keys.get(0).map(|entry| entry.value.to_vec());
        match value.clone() {
            Some(value) => keys.put(0, 0, None, value.into()),
            None => keys.delete(0),
        }
        vec![Some(old.unwrap_or_default())]
    })
}

fn found(value: &[u8]) -> Result<Values, Outcome> {
    Ok(vec![Some(value.to_vec())])
}

#[test]
fn a_reply_that_is_too_long_to_keep_is_forgotten_and_its_write_does_not_run_again() {
    with_pool(100, 1, async |rig| {
        let (owner, values) = (rig.owner(0, 0).await, [vec![1; 60_000], vec![2; 100_000]]);
        let sendings = [sending(1, 1), sending(1, 2)];
        for key in 0..2 {
            owner.set(key as u32, Some(values[key].clone())).await.unwrap();
            assert!(swap(&owner, sendings[key], key as u32, None).await == found(&values[key]));
            owner.set(key as u32, Some(vec![3])).await.unwrap();
        }
        let heir = rig.owner(1, 0).await;
        assert!(swap(&heir, again(sendings[0]), 0, None).await == found(&values[0]));
        assert_eq!(swap(&heir, again(sendings[1]), 1, None).await, FORGOTTEN);
        assert_eq!((heir.store.stats().receipts_replayed, heir.store.stats().receipts_forgotten), (1, 1));
        assert_eq!([heir.get(0).await, heir.get(1).await], [found(&[3]), found(&[3])]);
    });
}

#[test]
fn of_more_senders_than_fit_the_oldest_are_forgotten_and_none_runs_twice() {
    const SENDERS: u64 = 90_000;
    with_pool(1000, 1, async |rig| {
        let (owner, began_ms) = (rig.owner(0, 1 << 20).await, wall_ms());
        let sent = |sender| Sending { first_sent_ms: began_ms + sender / 100, ..sending(sender, 7) };
        let from_the_future = Sending { first_sent_ms: u64::MAX, ..sending(SENDERS, 7) };
        swap(&owner, from_the_future, 0, Some(vec![0])).await.unwrap();
        for first in (0..SENDERS).step_by(3000) {
            let swaps = (first..first + 3000).map(|sender| swap(&owner, sent(sender), 0, Some(vec![1])));
            assert!(join_all(swaps).await.iter().all(Result::is_ok));
        }
        let heir = rig.owner(1, 1 << 20).await;
        let repeats = (0..SENDERS).step_by(50).map(|sender| swap(&heir, again(sent(sender)), 0, None));
        let replies = join_all(repeats).await;
        let forgotten = replies.iter().take_while(|&reply| *reply == FORGOTTEN).count();
        assert!((1..replies.len() / 2).contains(&forgotten), "{forgotten} were forgotten");
        assert!(replies[forgotten..].iter().all(|reply| *reply == found(&[1])));
        assert_eq!(swap(&heir, again(from_the_future), 0, None).await, found(&[]));
        // This repeat is the first to arrive. The clock that is far ahead has not made it too old.
        assert_eq!(swap(&heir, again(sent(SENDERS + 1)), 0, None).await, found(&[1]));
    });
}

#[test]
fn acknowledged_receipts_give_their_space_back() {
    with_pool(200, 1, async |rig| {
        let owner = rig.owner(0, 0).await;
        for number in 0..10 {
            swap(&owner, sending(1, number), 0, Some(vec![7; 50_000])).await.unwrap();
        }
        let live_bytes_after_a_cycle = async || {
            let checkpoints = owner.store.stats().checkpoints;
            while owner.store.stats().checkpoints < checkpoints + 2 {
                owner.set(0, Some(vec![0; 10_000])).await.unwrap();
            }
            owner.store.stats().live_bytes
        };
        assert!(live_bytes_after_a_cycle().await > 450_000);
        owner.store.acknowledge(1, 10);
        sleep(Duration::from_secs(1)).await;
        eventually("tidying", async || live_bytes_after_a_cycle().await < 12_000).await;
        assert_eq!(owner.store.key_count(0).await, Ok(1));
    });
}

#[test]
fn a_full_pool_takes_deletes_that_have_receipts_and_a_refusal_stays_one() {
    with_pool(40, 1, async |rig| {
        let (owner, value) = (rig.owner(0, 0).await, vec![7; 2000]);
        let mut keys = 0;
        let refused = loop {
            let put = sending(1, keys.into());
            match swap(&owner, put, keys, Some(value.clone())).await {
                Ok(_) => keys += 1,
                Err(Outcome::Refused(Refusal::Full)) => break put,
                Err(outcome) => assert!(matches!(outcome, Outcome::Refused(Refusal::Busy(_))), "{outcome:?}"),
            }
        };
        let deletes = (0..keys).map(|key| swap(&owner, sending(2, key.into()), key, None));
        assert!(join_all(deletes).await.iter().all(|reply| *reply == found(&value)));
        eventually("room", async || owner.set(0, Some(value.clone())).await.is_ok()).await;
        let heir = rig.owner(1, 0).await;
        assert_eq!(
            swap(&heir, again(refused), keys, Some(value.clone())).await,
            found(Refusal::Full.to_string().as_bytes())
        );
        assert_eq!(heir.get(keys).await, Ok(vec![None]));
    });
}
