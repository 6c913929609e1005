//! A memory node whose files have been copied, so that it can run twice.

use tenure_memory::testing::TestNode;
use tenure_pool::{AdminError, MemberId, Options, Pool, Refusal, init, set_address};
use tenure_verbs::Secrets;

use crate::support::{
    addresses, await_bar, copy_disk, eventually, format, open, options, replace_disk, run, start, verdict,
    word, write,
};

const MOVED: MemberId = MemberId(1);

/// Three members, and a fourth node that runs on a copy of one's disk.
struct Twins {
    nodes: Vec<TestNode>,
    copy: TestNode,
}

impl Twins {
    /// The original is stopped.
    async fn start(copies: u32) -> Twins {
        let (mut nodes, mut copy) = (start(3), start(1).remove(0));
        init(&addresses(&nodes), &Secrets::none(), &Options { copies, ..options() }, format).await.unwrap();
        replace_disk(&mut copy, &copy_disk(&mut nodes[1]));
        nodes[1].stop();
        Twins { nodes, copy }
    }

    async fn open_by_copy(&self) -> Pool {
        let addresses = [&self.nodes[0], &self.copy, &self.nodes[2]].map(TestNode::address);
        Pool::open(&addresses, &Secrets::none()).await.unwrap()
    }

    async fn move_to_copy(&self) -> Result<MemberId, AdminError> {
        let addresses = [&self.nodes[0], &self.copy, &self.nodes[2]].map(TestNode::address);
        set_address(
            &Pool::open_now(&addresses, &Secrets::none()).await?,
            self.copy.address(),
            async || Ok(()),
        )
        .await
    }
}

#[test]
fn the_disk_that_a_move_left_behind_is_not_used_by_a_worker_that_is_given_its_address() {
    run(async {
        for copies in [1, 2] {
            let mut twins = Twins::start(copies).await;
            twins.move_to_copy().await.unwrap();
            twins.nodes[1].restart();
            let written = write(&open(&twins.nodes).await, MOVED).await;
            assert_eq!(word(&twins.open_by_copy().await, MOVED).await, Ok(written));

            twins.copy.stop();
            assert!(word(&open(&twins.nodes).await, MOVED).await.is_err());
        }
    });
}

#[test]
fn a_worker_that_reached_the_disk_left_behind_before_it_heard_of_the_move_leaves_it() {
    run(async {
        for copies in [1, 2] {
            let mut twins = Twins::start(copies).await;
            let running = open(&twins.nodes).await;
            twins.move_to_copy().await.unwrap();
            twins.nodes[1].restart();
            let has_heard = || running.address(MOVED).as_deref() == Some(twins.copy.address());
            let is_refused = verdict(&running, MOVED).await == Some(Refusal::OldCopy);
            assert!(copies == 2 || is_refused || has_heard());

            let written = write(&twins.open_by_copy().await, MOVED).await;
            eventually(async || has_heard().then_some(())).await;
            assert_eq!(eventually(async || word(&running, MOVED).await.ok()).await, written);
        }
    });
}

#[test]
fn of_a_disk_that_runs_twice_only_the_one_in_the_directory_is_used_and_it_cannot_be_moved() {
    run(async {
        for copies in [1, 2] {
            let mut twins = Twins::start(copies).await;
            twins.nodes[1].restart();
            let written = write(&twins.open_by_copy().await, MOVED).await;
            assert_eq!(word(&open(&twins.nodes).await, MOVED).await, Ok(written.clone()));
            assert!(twins.move_to_copy().await.unwrap_err().to_string().contains("still runs"));
            assert_eq!(word(&open(&twins.nodes).await, MOVED).await, Ok(written));
        }
    });
}

#[test]
fn a_worker_does_not_use_one_copy_beside_the_other_members_and_takes_the_original_once_it_is_back() {
    run(async {
        for copies in [1, 2] {
            let mut twins = Twins::start(copies).await;
            let running = twins.open_by_copy().await;
            await_bar(&running, MOVED).await;
            write(&running, MemberId(0)).await;
            twins.nodes[1].restart();
            let written = write(&open(&twins.nodes).await, MOVED).await;
            assert_eq!(eventually(async || word(&running, MOVED).await.ok()).await, written);
        }
    });
}

#[test]
fn a_worker_uses_a_copy_once_its_move_is_recorded() {
    run(async {
        for copies in [1, 2] {
            let twins = Twins::start(copies).await;
            let running = twins.open_by_copy().await;
            await_bar(&running, MOVED).await;
            twins.move_to_copy().await.unwrap();
            write(&running, MOVED).await;
        }
    });
}

#[test]
fn a_moved_member_that_starts_late_is_used_though_the_others_in_reach_missed_its_move() {
    run(async {
        let mut twins = Twins::start(2).await;
        twins.nodes[2].stop();
        twins.move_to_copy().await.unwrap();
        let written = write(&twins.open_by_copy().await, MOVED).await;
        twins.nodes[0].stop();
        twins.copy.stop();
        twins.nodes[2].restart();
        let worker = twins.open_by_copy().await;
        twins.copy.restart();
        assert_eq!(eventually(async || word(&worker, MOVED).await.ok()).await, written);
    });
}
