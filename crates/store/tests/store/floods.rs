//! More uncached reads than the memory nodes can answer in several seconds, and handovers that are held up.

use std::time::Duration;

use futures_util::future::{join, join_all};
use tenure_host::sleep;
use tenure_store::{Outcome, Refusal, Standing};

use crate::rig::{Rig, Worker, eventually, with_members, with_pool};

const KEYS: u32 = 4000;
const VALUE_BYTES: usize = 4000;
const FLOOD_BYTES: u64 = KEYS as u64 * VALUE_BYTES as u64;
/// The two memory nodes need eight seconds for all the values.
const BANDWIDTH_BITS: u64 = 8_000_000;

/// An owner with no cache, whose memory nodes have just become slow.
async fn owner_of_a_slow_pool(rig: &mut Rig) -> Worker {
    let owner = rig.owner(0, 0).await;
    for first in (0..KEYS).step_by(100) {
        let writes = (first..first + 100).map(|key| owner.set(key, Some(vec![7; VALUE_BYTES])));
        assert!(join_all(writes).await.iter().all(Result::is_ok));
    }
    for node in &mut rig.nodes {
        node.config.bandwidth_bits = Some(BANDWIDTH_BITS);
        node.restart();
    }
    for key in 0..rig.partitions.into() {
        eventually("a read", async || owner.get(key).await.is_ok()).await;
    }
    owner
}

fn bytes_read(worker: &Worker) -> u64 {
    worker.pool.traffic().bytes_in.get()
}

#[test]
fn a_write_and_a_handover_pass_a_flood_of_reads() {
    with_pool(1000, 4, async |mut rig| {
        let owner = owner_of_a_slow_pool(&mut rig).await;
        let (receiver, before) = (rig.worker(1, 0).await, bytes_read(&owner));
        let _flood = Vec::from_iter((0..KEYS).map(|key| owner.get(key)));
        eventually("the flood", async || bytes_read(&owner) > before + FLOOD_BYTES / 50).await;

        assert_eq!(owner.set(KEYS, Some(vec![1])).await, Ok(Vec::new()));
        let patience = Duration::from_secs(20);
        let (received, given) =
            join(receiver.store.receive(0, patience, || true), owner.store.hand_over(0, patience)).await;
        assert_eq!((received.map(drop), given), (Ok(()), Ok(())));
        assert!(bytes_read(&owner) < before + FLOOD_BYTES / 2);
        assert_eq!(receiver.get(KEYS).await, Ok(vec![Some(vec![1])]));
    });
}

#[test]
fn nothing_is_read_for_clients_that_were_refused() {
    with_pool(1000, 4, async |mut rig| {
        let owner = owner_of_a_slow_pool(&mut rig).await;
        let before = bytes_read(&owner);
        let replies = join_all((0..KEYS).map(|key| owner.get(key))).await;
        let (answered, refused): (Vec<_>, Vec<_>) = replies.into_iter().partition(Result::is_ok);
        assert!(refused.iter().all(|reply| matches!(reply, Err(Outcome::Refused(Refusal::Busy(_))))));
        assert!(!answered.is_empty() && answered.len() < refused.len());

        // This read is behind whatever is left of the flood.
        eventually("a read", async || owner.get(KEYS - 1).await.is_ok()).await;
        assert!(bytes_read(&owner) < before + FLOOD_BYTES * 2 / 3);
    });
}

/// An heir would act on its mark the moment that the seats name it, although it then serves.
#[test]
fn a_receiver_that_waits_for_its_giver_beside_a_silent_memory_node_is_not_stuck() {
    with_members(3, 100, 1, async |mut rig| {
        let (giver, receiver) = (rig.owner(0, 0).await, rig.worker(1, 0).await);
        let patience = Duration::from_secs(20);
        let give_late = async {
            eventually("the offer", async || receiver.store.standing(0) == Standing::Arriving).await;
            rig.nodes[2].stop();
            let _mute = std::net::TcpListener::bind(rig.nodes[2].address()).unwrap();
            eventually("the silence", async || receiver.pool.has_silent_link()).await;
            for _ in 0..5 {
                sleep(Duration::from_millis(100)).await;
                assert_eq!(receiver.store.stuck(), []);
            }
            giver.store.hand_over(0, patience).await
        };
        let (received, given) = join(receiver.store.receive(0, patience, || true), give_late).await;
        assert_eq!((received.map(drop), given), (Ok(()), Ok(())));
    });
}
