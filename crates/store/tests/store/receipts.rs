//! Writes that name their sender. The simulator's drill has crashes and stalls; these have the limits.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::{sleep, wall_ms};
use tenure_partition::{Error, accept_loss};
use tenure_store::{Access, Outcome, Refusal, Sending};

use crate::damage::{NEEDLE, checkpoint, spoil_near_the_record};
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

/// S92: a copy of the longest reply would take half the time after which a silent owner is replaced.
#[test]
fn a_long_reply_is_saved_without_being_copied() {
    with_pool(1000, 1, async |rig| {
        let (owner, value, first) = (rig.owner(0, 1 << 20).await, vec![7; 100_000], sending(1, 1));
        swap(&owner, sending(2, 1), 0, Some(value.clone())).await.unwrap();
        owner.reply_addresses.take();
        // The repeat comes before the save, so it gets the bytes that are being saved.
        let replies = join_all([first, again(first)].map(|sending| swap(&owner, sending, 0, None))).await;
        assert!(replies == [found(&value), found(&value)]);
        let addresses = owner.reply_addresses.take();
        assert_eq!(addresses[0], addresses[1]);
    });
}

#[test]
fn a_reply_of_any_length_is_kept_and_its_write_does_not_run_again() {
    with_pool(1000, 1, async |rig| {
        let (owner, lengths) = (rig.owner(0, 0).await, [60_000, 100_000, 700_001]);
        let reply = move |key: usize| Vec::from_iter((key..).map(|at| (at % 251) as u8).take(lengths[key]));
        let sendings = [1, 2, 3].map(|number| sending(1, number));
        for (key, sending) in sendings.into_iter().enumerate() {
            owner.set(key as u32, Some(vec![1])).await.unwrap();
            owner.sending.set(Some(sending));
            let pop = owner.run(&[key as u32], Access::Update, move |keys| {
                keys.delete(0);
                vec![Some(reply(key))]
            });
            assert!(pop.await == found(&reply(key)));
            owner.set(key as u32, Some(vec![3])).await.unwrap();
        }
        for heir in 1..3 {
            let heir = rig.owner(heir, 0).await;
            for key in [0, 1, 2, 2] {
                assert!(swap(&heir, again(sendings[key]), key as u32, None).await == found(&reply(key)));
                assert_eq!(heir.get(key as u32).await, found(&[3]));
            }
        }
    });
}

#[test]
fn a_full_pool_saves_a_long_reply_only_for_a_write_that_frees_as_much() {
    const FULL: Result<Values, Outcome> = Err(Outcome::Refused(Refusal::Full));
    const SPARE_KEYS: u32 = 32;
    with_pool(2000, 1, async |rig| {
        let (owner, long) = (rig.owner(0, 0).await, || vec![7; 70_000]);
        let (short_keys, long_keys) = (0..SPARE_KEYS, SPARE_KEYS..2 * SPARE_KEYS);
        for key in 0..long_keys.end {
            owner.set(key, Some(if long_keys.contains(&key) { long() } else { vec![1] })).await.unwrap();
        }
        let mut filler = long_keys.end;
        // C22: the cleaner may gain room at any time after a refusal, so each delete notes whether it met a full pool.
        let mut delete_in_a_full_pool = async |keys: Range<u32>| {
            for key in keys {
                while owner.set(filler, Some(vec![7; 20_000])).await != FULL {
                    filler += 1;
                }
                let (store, was_full) = (owner.store.clone(), Rc::new(Cell::new(true)));
                let stays_full = was_full.clone();
                owner.sending.set(Some(sending(1, key.into())));
                let reply = owner.run(&[key], Access::Update, move |keys| {
                    stays_full.update(|so_far| so_far && store.is_pool_full());
                    keys.delete(0);
                    vec![Some(long())]
                });
                let reply = reply.await;
                if was_full.get() {
                    return reply;
                }
                assert!(matches!(reply, Err(Outcome::Refused(_))) || reply == found(&long()));
            }
            panic!("no delete met a full pool");
        };
        assert!(delete_in_a_full_pool(short_keys).await == FULL);
        assert!(delete_in_a_full_pool(long_keys).await == found(&long()));
    });
}

#[test]
fn replies_that_are_more_than_the_sheets_hold_are_all_kept() {
    with_pool(2000, 1, async |rig| {
        let (owner, first) = (rig.owner(0, 1 << 20).await, sending(1, 0));
        let (sent, value) = (|number| Sending { number, ..first }, |number: u64| vec![number as u8; 10_000]);
        owner.set(0, Some(value(0))).await.unwrap();
        for number in 0..250 {
            swap(&owner, sent(number), 0, Some(value(number + 1))).await.unwrap();
        }
        let heir = rig.owner(1, 0).await;
        let replies = join_all((0..250).map(|number| swap(&heir, again(sent(number)), 0, None))).await;
        assert!((0..).zip(replies).all(|(number, reply)| reply == found(&value(number))));
    });
}

#[test]
fn a_sender_that_is_far_ahead_of_its_acknowledgements_is_held_back_and_loses_no_receipt() {
    with_pool(2000, 1, async |rig| {
        let (owner, value) = (rig.owner(0, 1 << 20).await, vec![7; 128]);
        // These never grow old, however slow the test is.
        let sent = |number| Sending { first_sent_ms: u64::MAX, ..sending(1, number) };
        let (mut done, write) = (0, |number| swap(&owner, sent(number), 0, Some(value.clone())));
        owner.set(0, Some(value.clone())).await.unwrap();
        while done % 1000 == 0 && done < 20_000 {
            done += join_all((done..done + 1000).map(write)).await.iter().flatten().count() as u64;
        }
        assert!((5000..20_000).contains(&done), "{done}");
        assert_eq!(swap(&owner, again(sent(0)), 0, None).await, found(&value));
        assert_eq!(swap(&owner, sending(2, 0), 1, Some(vec![1])).await, found(&[]));
        let waiting = write(done);
        owner.store.acknowledge(1, done - 1000);
        assert_eq!(waiting.await, found(&value));
    });
}

#[test]
fn a_write_whose_receipt_has_rotted_does_not_run_again_however_fast_its_senders_clock_is() {
    with_pool(100, 1, async |rig| {
        let owner = rig.owner(0, 1 << 20).await;
        let fast = Sending { first_sent_ms: wall_ms() + 3_600_000, ..sending(1, 1) };
        owner.sending.set(Some(fast));
        let write = owner.run(&[0], Access::Update, |keys| {
            keys.put(0, 0, None, vec![1].into());
            vec![Some(NEEDLE.into())]
        });
        write.await.unwrap();
        checkpoint(&owner, &mut (1..)).await;
        spoil_near_the_record(&owner.pool, 0).await;
        let heir = rig.owner(1, 0).await;
        assert_eq!(swap(&heir, again(fast), 0, None).await, FORGOTTEN);
        assert_eq!(heir.get(0).await, found(&[1]));
    });
}

/// S168.
#[test]
fn a_write_whose_receipt_an_accepted_loss_took_does_not_run_again() {
    with_pool(100, 1, async |rig| {
        let (owner, earlier) = (rig.owner(0, 1 << 20).await, sending(1, 1));
        owner.sending.set(Some(earlier));
        let write = owner.run(&[0], Access::Update, |keys| {
            keys.put(0, 0, None, vec![1].into());
            vec![Some(NEEDLE.into())]
        });
        write.await.unwrap();
        checkpoint(&owner, &mut (1..)).await;
        spoil_near_the_record(&owner.pool, 0).await;
        for member in owner.pool.members() {
            owner.pool.raise_generation(member).await.unwrap();
            accept_loss(&owner.pool, member).await.unwrap();
        }
        let heir = rig.owner(1, 0).await;
        assert_eq!(swap(&heir, again(earlier), 0, None).await, FORGOTTEN);
        assert_eq!(heir.get(0).await, found(&[1]));
        // A later write's repeat runs, if it is the first to arrive.
        let later = Sending { first_sent_ms: wall_ms() + 5000, ..sending(2, 1) };
        assert_eq!(swap(&heir, again(later), 0, None).await, found(&[1]));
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
    give_their_space_back(50_000, 200, false);
}

#[test]
fn an_heir_gives_the_space_of_the_annex_back() {
    give_their_space_back(100_000, 400, true);
}

fn give_their_space_back(reply_bytes: usize, segments: u64, has_heir: bool) {
    with_pool(segments, 1, async move |rig| {
        let mut owner = rig.owner(0, 0).await;
        for number in 0..10 {
            swap(&owner, sending(1, number), 0, Some(vec![7; reply_bytes])).await.unwrap();
        }
        if has_heir {
            owner = rig.owner(1, 0).await;
            swap(&owner, sending(2, 0), 1, None).await.unwrap();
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
    empty_a_full_pool(8);
}

#[test]
fn a_full_pool_works_off_deletes_of_all_its_keys_that_come_at_once() {
    empty_a_full_pool(usize::MAX);
}

/// A delete may time out only behind others that were done, which is a matter of the machine's speed.
/// In the simulator's `DeletesInABurst`, none may.
fn empty_a_full_pool(at_once: usize) {
    const NEVER_REFUSED: usize = 8;
    with_pool(40, 1, async move |rig| {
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
        let (mut left, mut numbers) = (Vec::from_iter(0..keys), 0..);
        while !left.is_empty() {
            let sent = Vec::from_iter(left.drain(..at_once.min(left.len())));
            let deletes = sent
                .iter()
                .zip(&mut numbers)
                .map(|(&key, number)| swap(&owner, sending(2, number), key, None));
            let mut done = 0;
            for (&key, reply) in sent.iter().zip(join_all(deletes).await) {
                if matches!(reply, Err(Outcome::Refused(Refusal::Busy(Error::TimedOut(_))))) {
                    left.push(key);
                } else {
                    assert!(reply == found(&value), "{:?}", reply.err());
                    done += 1;
                }
            }
            assert!(done >= sent.len().min(NEVER_REFUSED), "{done} of {} were done", sent.len());
        }
        eventually("room", async || owner.set(0, Some(value.clone())).await.is_ok()).await;
        let heir = rig.owner(1, 0).await;
        assert_eq!(
            swap(&heir, again(refused), keys, Some(value.clone())).await,
            found(Refusal::Full.to_string().as_bytes())
        );
        assert_eq!(heir.get(keys).await, Ok(vec![None]));
    });
}
