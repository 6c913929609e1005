//! A memory node whose files have been copied, so that it can run twice.

use tenure_memory::testing::TestNode;
use tenure_pool::{AdminError, MemberId, Options, Pool, Refusal, init, set_address};
use tenure_verbs::Secrets;

use crate::support::{
    addresses, copy_disk, eventually, format, open, options, replace_disk, run, start, verdict, word, write,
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
        set_address(&self.open_by_copy().await, self.copy.address(), async || Ok(())).await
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
fn with_two_copies_a_worker_leaves_a_copy_once_the_original_is_back() {
    run(async {
        let mut twins = Twins::start(2).await;
        let running = twins.open_by_copy().await;
        write(&running, MOVED).await;
        twins.nodes[1].restart();
        let written = write(&open(&twins.nodes).await, MOVED).await;
        eventually(async || word(&running, MOVED).await.ok().filter(|word| *word == written)).await;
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

/// Four members that are stopped, and the three running copies to which the first three have been moved.
async fn three_moves() -> (Vec<TestNode>, Vec<TestNode>) {
    let (mut nodes, mut copies) = (start(4), start(3));
    init(&addresses(&nodes), &Secrets::none(), &Options { copies: 2, ..options() }, format).await.unwrap();
    for (node, copy) in nodes.iter_mut().zip(&mut copies) {
        replace_disk(copy, &copy_disk(node));
    }
    nodes.iter_mut().for_each(TestNode::stop);
    for copy in &copies {
        set_address(&open(&copies).await, copy.address(), async || Ok(())).await.unwrap();
    }
    (nodes, copies)
}

/// Starts the fourth member, and has the copies tell it of their moves.
async fn share_the_fourth(nodes: &mut [TestNode], copies: &[TestNode]) {
    nodes[3].restart();
    let teller = open(copies).await;
    eventually(async || {
        teller.catch_up_members().await;
        let told = open(&nodes[3..]).await;
        let knows =
            |(id, copy): (u16, &TestNode)| told.address(MemberId(id)).as_deref() == Some(copy.address());
        (0..).zip(copies).all(knows).then_some(())
    })
    .await;
}

async fn await_refusal_of_both_sides(worker: &Pool) {
    for member in (0..4).map(MemberId) {
        let error = async || Some(word(worker, member).await.err()?.to_string());
        eventually(async || error().await.filter(|error| error.contains("this pool runs twice"))).await;
    }
}

#[test]
fn a_running_worker_does_not_follow_the_moves_of_a_clone() {
    run(async {
        let (mut nodes, copies) = three_moves().await;
        nodes[..3].iter_mut().for_each(TestNode::restart);
        let running = open(&nodes).await;
        let written = write(&running, MOVED).await;
        share_the_fourth(&mut nodes, &copies).await;
        eventually(async || {
            running.refresh_directory().await;
            word(&running, MOVED).await.map(|word| assert_eq!(word, written)).err()
        })
        .await;
        running.refresh_directory().await;
        await_refusal_of_both_sides(&running).await;
    });
}

#[test]
fn after_real_moves_one_old_disk_does_no_harm_and_two_stop_a_worker_only_while_they_run() {
    run(async {
        let (mut nodes, copies) = three_moves().await;
        share_the_fourth(&mut nodes, &copies).await;
        let written = write(&open(&copies).await, MOVED).await;
        nodes[1].restart();
        let worker = open(&nodes).await;
        assert_eq!(eventually(async || word(&worker, MOVED).await.ok()).await, written);

        nodes[0].restart();
        await_refusal_of_both_sides(&worker).await;
        let corrected = open(&copies).await;
        assert_eq!(eventually(async || word(&corrected, MOVED).await.ok()).await, written);
        nodes[0].stop();
        assert_eq!(eventually(async || word(&worker, MOVED).await.ok()).await, written);
    });
}
