//! M14: while a memory node is away, what is only slow would be as slow for an heir.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use tenure_host::hooks::{Observer, observe};
use tenure_host::sleep;

use crate::rig::{Worker, eventually, with_distant_members};

/// A few round trips then outlast a store's patience.
const DELAY: Duration = Duration::from_millis(200);

/// Watches partition 0. Returns whether the worker had a silent link meanwhile.
async fn assert_never_stuck(worker: &Worker, work: impl Future<Output = ()>) -> bool {
    let had_silent_link = Cell::new(false);
    let watch = async {
        loop {
            sleep(Duration::from_millis(20)).await;
            assert!(!worker.store.stuck().contains(&0), "it is marked");
            had_silent_link.set(had_silent_link.get() || worker.pool.has_silent_link());
        }
    };
    select(pin!(work), pin!(watch)).await;
    had_silent_link.get()
}

#[test]
fn a_slow_takeover_beside_a_silent_memory_node_is_not_stuck() {
    with_distant_members(DELAY, 1, async |mut rig| {
        let owner = rig.owner(0, 0).await;
        eventually("a write", async || owner.set(0, Some(vec![1])).await.is_ok()).await;
        let heir = rig.worker(1, 0).await;
        rig.nodes[2].stop();
        let _mute = std::net::TcpListener::bind(rig.nodes[2].address()).unwrap();
        let takeover = eventually("the takeover", async || heir.store.take_over(0, u32::MAX).await.is_ok());
        assert!(assert_never_stuck(&heir, takeover).await, "the takeover met no silence");
    });
}

#[test]
fn losing_one_partition_beside_a_dead_memory_node_leaves_no_other_stuck() {
    with_distant_members(2 * DELAY, 2, async |mut rig| {
        let (owner, heir) = (rig.owner(0, 0).await, rig.worker(1, 0).await);
        let write = async || owner.set(0, Some(vec![1])).await.is_ok();
        eventually("a write", write).await;
        rig.nodes[2].stop();
        eventually("a write to the other two", write).await;
        let loss = async {
            eventually("the takeover", async || heir.store.take_over(1, u32::MAX).await.is_ok()).await;
            eventually("the loss", async || owner.store.held() == [0]).await;
            eventually("a write under new leases", write).await;
        };
        assert_never_stuck(&owner, loss).await;
    });
}

struct MarksAnySlowness;

impl Observer for MarksAnySlowness {
    fn is_near_limit(&self, _: &'static str) -> bool {
        false
    }

    fn sabotaged(&self, rule: &'static str) -> bool {
        rule == "steering: M14"
    }

    fn provoke(&self, _: &'static str) -> bool {
        false
    }

    fn probe(&self, _: &'static str) {}
}

#[test]
#[should_panic = "it is marked"]
fn marking_what_is_only_slow_is_noticed() {
    observe(Some(Rc::new(MarksAnySlowness)));
    a_slow_takeover_beside_a_silent_memory_node_is_not_stuck();
}
