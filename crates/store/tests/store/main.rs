//! The store against real memory nodes.

mod capacity;
mod collisions;
mod counters;
mod damage;
mod expiries;
mod fairness;
mod floods;
mod frames;
mod history;
mod losses;
mod marks;
mod moves;
mod pages;
mod patience;
mod pins;
mod receipts;
mod rig;
mod shortage;
mod told_time;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join, join_all};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rig::{SEGMENT_BYTES, Worker, eventually, with_members, with_pool};
use tenure_host::sleep;
use tenure_pool::Lane;
use tenure_store::{Access, Outcome, Refusal};

type Model = BTreeMap<u32, Vec<u8>>;

fn random_bytes(random: &mut ChaCha8Rng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill(&mut bytes[..]);
    bytes
}

/// Pipelines reads, writes, deletes and swaps of two keys, and expects what a map would answer.
async fn churn(worker: &Worker, model: &mut Model, random: &mut ChaCha8Rng, keys: u32, rounds: usize) {
    for _ in 0..rounds {
        let mut pending = Vec::new();
        for _ in 0..64 {
            let bound = if random.random_bool(0.3) { 8 } else { keys };
            let key = random.random_range(0..bound);
            let (reply, expected) = match random.random_range(0..100) {
                0..40 => (worker.get(key).boxed_local(), vec![model.get(&key).cloned()]),
                40..48 => {
                    model.remove(&key);
                    (worker.set(key, None).boxed_local(), vec![])
                }
                48..54 => {
                    let other = (key + 4 * random.random_range(0..3)) % keys;
                    let old = [key, other].map(|key| model.get(&key).cloned());
                    for (key, value) in [other, key].into_iter().zip(old.clone()) {
                        _ = match value {
                            Some(value) => model.insert(key, value),
                            None => model.remove(&key),
                        };
                    }
                    let swap = worker.run(&[key, other], Access::Update, |keys| {
                        let old = [0, 1].map(|number| keys.get(number).map(|entry| entry.value.to_vec()));
                        for (number, value) in [1, 0].into_iter().zip(old.clone()) {
                            match value {
                                Some(value) => keys.put(number, 0, None, value.into()),
                                None => keys.delete(number),
                            }
                        }
                        old.to_vec()
                    });
                    (swap.boxed_local(), old.to_vec())
                }
                choice => {
                    let length = random.random_range(0..if choice == 99 { 40_000 } else { 700 });
                    let value = random_bytes(random, length);
                    model.insert(key, value.clone());
                    (worker.set(key, Some(value)).boxed_local(), vec![])
                }
            };
            pending.push((key, reply, expected));
        }
        for (key, reply, expected) in pending {
            assert!(reply.await.unwrap() == expected, "key {key}");
        }
    }
}

async fn key_count(worker: &Worker) -> Result<u64, tenure_store::ScanError> {
    join_all(worker.store.held().into_iter().map(|id| worker.store.key_count(id))).await.into_iter().sum()
}

async fn assert_holds(worker: &Worker, model: &Model, keys: u32) {
    // The store rightly refuses a flood of reads that it cannot answer in two seconds.
    const AT_ONCE: u32 = 4000;
    for first in (0..keys).step_by(AT_ONCE as usize) {
        let group = first..keys.min(first + AT_ONCE);
        for (key, reply) in group.clone().zip(join_all(group.map(|key| worker.get(key))).await) {
            assert!(reply.unwrap() == [model.get(&key).cloned()], "key {key}");
        }
    }
    assert_lists(worker, model).await;
}

async fn assert_lists(worker: &Worker, model: &Model) {
    assert_eq!(key_count(worker).await, Ok(model.len() as u64));
    let mut listed = Vec::new();
    for partition in worker.store.held() {
        let mut from = Some(0);
        while let Some(hash) = from {
            let (keys, next) = worker.store.scan(partition, hash, 50).await.unwrap();
            listed.extend(keys.into_iter().map(|(key, _)| key.to_vec()));
            from = next;
        }
    }
    listed.sort();
    let expected: BTreeSet<_> = model.keys().map(|key| format!("key:{key}").into_bytes()).collect();
    assert!(listed.iter().eq(&expected));
}

#[test]
fn it_answers_like_a_map_through_takeovers_and_handovers() {
    with_pool(250, 4, async |rig| {
        let (mut model, mut random) = (Model::new(), ChaCha8Rng::seed_from_u64(1));
        let mut owner = rig.owner(0, 1 << 20).await;
        for (cell, cache_bytes) in (1..).zip([0, 20_000, 60_000, 1 << 20, 30_000, 0]) {
            churn(&owner, &mut model, &mut random, 4000, 250).await;
            let next = if cell % 2 == 0 {
                rig.owner(cell, cache_bytes).await
            } else {
                let next = rig.worker(cell, cache_bytes).await;
                for partition in 0..rig.partitions {
                    let (patience, giver) =
                        (Duration::from_secs(20), (partition > 0).then_some(&owner.store));
                    let moved = join(
                        next.store.receive_from(giver, partition, patience, || true),
                        owner.store.hand_over(partition, patience),
                    );
                    let (received, given) = moved.await;
                    assert_eq!((received.map(drop), given), (Ok(()), Ok(())));
                }
                next
            };
            assert_eq!(owner.get(0).await, Err(Outcome::NotOwner));
            assert_eq!(owner.set(0, None).await, Err(Outcome::NotOwner));
            owner = next;
            assert_holds(&owner, &model, 4000).await;
        }
        eventually("the sweep", async || rig.check().await.space.values().all(|space| space.orphaned == 0))
            .await;
    });
}

#[test]
fn acknowledged_writes_survive_a_memory_node_restart() {
    with_pool(250, 4, async |mut rig| {
        let (mut model, mut random) = (Model::new(), ChaCha8Rng::seed_from_u64(2));
        let owner = rig.owner(0, 30_000).await;
        for node in [0, 1, 0] {
            churn(&owner, &mut model, &mut random, 2000, 50).await;
            rig.nodes[node].restart();
            assert_holds(&owner, &model, 2000).await;
        }
        assert_holds(&rig.owner(1, 0).await, &model, 2000).await;
    });
}

#[test]
fn a_pool_that_is_four_fifths_full_can_be_overwritten_for_ever() {
    const SEGMENTS: u32 = 600;
    const VALUE_BYTES: u32 = 480;
    with_pool(SEGMENTS.into(), 8, async |rig| {
        let keys = 2 * SEGMENTS * SEGMENT_BYTES / 5 * 4 / (VALUE_BYTES + 32);
        let (mut model, mut random) = (Model::new(), ChaCha8Rng::seed_from_u64(3));
        let owner = rig.owner(0, 1 << 20).await;
        for first in (0..5 * keys).step_by(64) {
            let write = |number: u32| {
                let key = if number < keys { number } else { random.random_range(0..keys) };
                let value = random_bytes(&mut random, VALUE_BYTES as usize);
                model.insert(key, value.clone());
                owner.set(key, Some(value))
            };
            let replies = join_all((first..first + 64).map(write)).await;
            let refused = replies.iter().find_map(|reply| reply.clone().err());
            assert!(refused.is_none(), "{refused:?} with {:?}", rig.check().await);
        }
        assert_holds(&owner, &model, keys).await;
        assert!(owner.store.stats().segments_freed > u64::from(8 * SEGMENTS));
        rig.check().await;
    });
}

#[test]
fn a_full_pool_refuses_puts_serves_the_rest_and_recovers() {
    fill_and_empty(2, 100);
}

#[test]
fn so_does_a_full_pool_of_two_copies() {
    fill_and_empty(3, 140);
}

/// The members have room for one copy of about 200 segments.
fn fill_and_empty(members: usize, segments: u64) {
    with_members(members, segments, 4, async |rig| {
        let (mut model, mut random) = (Model::new(), ChaCha8Rng::seed_from_u64(4));
        let owner = rig.owner(0, 30_000).await;
        for round in 0..3 {
            let mut key = 0;
            loop {
                let value = random_bytes(&mut random, 400);
                match owner.set(key, Some(value.clone())).await {
                    Ok(_) => model.insert(key, value),
                    Err(outcome) => break assert_eq!(outcome, Outcome::Refused(Refusal::Full)),
                };
                key += 1;
            }
            assert!(
                model.len() * 432 > 200 * SEGMENT_BYTES as usize * 6 / 10,
                "full at {key} in round {round}"
            );
            assert_holds(&owner, &model, key + 1).await;
            let doomed: Vec<_> = model.extract_if(.., |key, _| key % 3 > 0).map(|(key, _)| key).collect();
            for keys in doomed.chunks(50) {
                let replies = join_all(keys.iter().map(|&key| owner.set(key, None))).await;
                let refused = replies.iter().find_map(|reply| reply.clone().err());
                assert!(refused.is_none(), "{refused:?} with {:?}", rig.check().await);
            }
            eventually("recovery", async || !owner.store.stats().pool_full).await;
        }
        rig.check().await;
    });
}

#[test]
fn large_puts_that_pass_the_last_segments_around_are_told_that_the_pool_is_full() {
    with_pool(100, 4, async |rig| {
        let owner = &rig.owner(0, 30_000).await;
        let fill = async |partition: u32| {
            let (mut key, mut refusals) = (partition, 0);
            while refusals < 10 {
                match owner.set(key, Some(vec![7; owner.store.limits().value_bytes])).await {
                    Ok(_) => key += 4,
                    Err(Outcome::Refused(Refusal::Full)) => refusals += 1,
                    Err(other) => panic!("{other:?}"),
                }
                // Out of step, so that one asks just as another gives up what it had.
                sleep(Duration::from_millis(100 + 70 * u64::from(partition))).await;
            }
        };
        join_all((0..4).map(fill)).await;
        eventually("a small put", async || owner.set(1000, Some(vec![1])).await.is_ok()).await;
    });
}

#[test]
fn keys_expire_whether_or_not_they_are_read() {
    with_pool(100, 4, async |rig| {
        let owner = rig.owner(0, 30_000).await;
        let write = |key: u32| {
            owner.run(&[key], Access::Overwrite, move |keys| {
                let lifetime_ms = if key < 2000 { 200 + u64::from(key) } else { 3_600_000 };
                keys.put(0, 0, Some(keys.now_ms() + lifetime_ms), vec![7; 300].into());
                Vec::new()
            })
        };
        for first in (0..2100).step_by(50) {
            assert!(join_all((first..first + 50).map(write)).await.iter().all(Result::is_ok));
        }
        let heir = rig.owner(1, 30_000).await;
        eventually("expiry", async || key_count(&heir).await == Ok(100)).await;
        assert_holds(&heir, &(2000..2100).map(|key| (key, vec![7; 300])).collect(), 2100).await;
    });
}

/// Few of these values fit a segment. A search that paused for 5 ms after each would need over 10 s.
#[test]
fn large_values_expire_as_fast_as_they_were_written() {
    for (value_bytes, count) in [(5_000, 6_400), (200_000, 160)] {
        with_pool(1600, 4, async move |rig| {
            let owner = rig.owner(0, 30_000).await;
            let write = |key: u32| {
                owner.run(&[key], Access::Overwrite, move |keys| {
                    keys.put(0, 0, Some(keys.now_ms() + 300), vec![7; value_bytes].into());
                    Vec::new()
                })
            };
            for first in (0..count).step_by(count as usize / 32) {
                assert!(join_all((first..first + count / 32).map(write)).await.iter().all(Result::is_ok));
            }
            let written = tenure_host::now();
            eventually("expiry", async || key_count(&owner).await == Ok(0)).await;
            assert!(written.elapsed() < Duration::from_secs(4), "it took {:?}", written.elapsed());
        });
    }
}

#[test]
fn a_value_over_the_limit_changes_nothing() {
    with_pool(100, 4, async |rig| {
        let owner = rig.owner(0, 30_000).await;
        let limit = owner.store.limits().value_bytes;
        owner.set(1, Some(vec![1; limit])).await.unwrap();
        let refusal = Refusal::TooLarge { what: "the value", limit };
        assert_eq!(owner.set(1, Some(vec![2; limit + 1])).await, Err(Outcome::Refused(refusal)));
        assert_holds(&rig.owner(1, 0).await, &Model::from([(1, vec![1; limit])]), 2).await;
    });
}

#[test]
fn more_writes_at_once_than_there_is_free_space_all_succeed() {
    const SEGMENTS: u32 = 300;
    const VALUE_BYTES: u32 = 480;
    with_pool(SEGMENTS.into(), 4, async |rig| {
        let keys = 2 * SEGMENTS * SEGMENT_BYTES / 3 * 2 / (VALUE_BYTES + 32);
        let owner = rig.owner(0, 1 << 20).await;
        let value = |round: u8| vec![round; VALUE_BYTES as usize];
        for round in 0..3 {
            let mut unwritten = Vec::from_iter(0..keys);
            while !unwritten.is_empty() {
                let replies = join_all(unwritten.iter().map(|&key| owner.set(key, Some(value(round))))).await;
                let is_left = |reply| match reply {
                    Ok(_) => false,
                    Err(Outcome::Refused(Refusal::Busy(_))) => true,
                    Err(other) => panic!("{other:?}"),
                };
                let mut left = replies.into_iter().map(is_left);
                let before = unwritten.len();
                unwritten.retain(|_| left.next().unwrap());
                assert!(unwritten.len() < before, "no write got through");
            }
        }
        assert_holds(&owner, &(0..keys).map(|key| (key, value(2))).collect(), keys).await;
    });
}

#[test]
fn a_damaged_partition_is_let_go_once_it_is_taken_or_mended() {
    with_pool(64, 1, async |rig| {
        let owner = rig.owner(0, 0).await;
        owner.set(0, Some(b"kept".to_vec())).await.unwrap();
        owner.store.release(0).await.unwrap();
        // The log begins with the first record of a run, just after a segment's header.
        let pool = rig.pool().await;
        let home = pool.seats(0)[0];
        let link = pool.link(home, Lane::Request).await.unwrap();
        let bytes =
            link.read(pool.segment_address(home, 0), pool.segment_count(home) * SEGMENT_BYTES).await.unwrap();
        let holds_it = |segment: &[u8]| segment.windows(4).any(|window| window == b"kept");
        let segment = bytes.chunks(SEGMENT_BYTES as usize).position(holds_it).unwrap();
        let record = pool.segment_address(home, segment as u32) + 48;
        let whole = link.read(record, 8).await.unwrap();
        link.write(record, 8, b"scribble"[..].into()).await.unwrap();
        let (first, heir) = (rig.owner(1, 0).await, rig.owner(2, 0).await);
        eventually("yielding to a rival", async || first.store.held().is_empty()).await;
        assert!(matches!(heir.get(0).await, Err(Outcome::Refused(Refusal::Broken(_)))));

        link.write(record, 8, whole).await.unwrap();
        eventually("letting go", async || heir.store.held().is_empty()).await;
        heir.store.take_over(0, u32::MAX).await.unwrap();
        assert_eq!(heir.get(0).await, Ok(vec![Some(b"kept".to_vec())]));
    });
}

#[test]
fn an_uncached_read_waits_only_for_its_own_sessions_write() {
    with_pool(100, 1, async |rig| {
        let owner = rig.owner(0, 0).await;
        let (written, own) = (owner.set(1, Some(vec![7])), owner.get(1));
        owner.session.set(2);
        assert_eq!(owner.get(1).await, Ok(vec![None]));
        assert_eq!(join(written, own).await, (Ok(Vec::new()), Ok(vec![Some(vec![7])])));
        assert_eq!(owner.get(1).await, Ok(vec![Some(vec![7])]));
    });
}

#[test]
fn a_read_that_finds_a_key_expired_follows_the_pending_writes_of_its_others() {
    with_pool(100, 1, async |rig| {
        let owner = rig.owner(0, 1 << 20).await;
        let get_both = |keys| {
            owner.run(keys, Access::Read, |keys| [0, 1].map(|key| Some(keys.get(key)?.value.to_vec())).into())
        };
        let put_expired = owner.run(&[0], Access::Overwrite, |keys| {
            keys.put(0, 0, Some(1), vec![1].into());
            Vec::new()
        });
        put_expired.await.unwrap();
        let written = join(owner.set(1, Some(vec![7])), owner.set(2, Some(vec![7])));
        owner.session.set(2);
        let (beside_expired, beside_absent) = (get_both(&[0, 1]), get_both(&[2, 3]));
        assert_eq!(beside_expired.await, Ok(vec![None, Some(vec![7])]));
        assert_eq!(beside_absent.await, Ok(vec![None, None]));
        assert_eq!(written.await, (Ok(Vec::new()), Ok(Vec::new())));
    });
}
