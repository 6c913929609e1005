use std::rc::Rc;
use std::thread;

use tenure_host::sleep;
use tenure_memory::testing::TestNode;
use tenure_pool::{Leases, MemberId, PoolError};

use crate::support::{eventually, initialised, open, run};

const HOME: MemberId = MemberId(0);

async fn worker(nodes: &[TestNode], cell: u32) -> Leases {
    let leases = Leases::new(open(nodes).await);
    leases.set_cell(cell);
    leases
}

#[test]
fn a_revoked_lease_ends_for_good_within_the_takeover_wait() {
    run(async {
        let nodes = initialised(1).await;
        let (owner, successor) = (worker(&nodes, 1).await, worker(&nodes, 2).await);
        let lease = eventually(async || owner.hold(HOME).await.ok()).await;
        assert!(Rc::ptr_eq(&lease, &owner.hold(HOME).await.unwrap()));

        successor.revoke(HOME, lease.id()).await.unwrap();
        // The owner gets no turn in which to learn of it.
        thread::sleep(successor.takeover_wait());
        assert!(!lease.is_valid());
        lease.changed().until(|| lease.is_revoked()).await;

        let next = eventually(async || owner.hold(HOME).await.ok()).await;
        assert!(next.id().word == 1 && next.id() != lease.id());
        successor.revoke(HOME, lease.id()).await.unwrap();
        sleep(successor.takeover_wait()).await;
        next.changed().until(|| next.is_valid()).await;
        assert!(!lease.is_valid());
    });
}

#[test]
fn a_lapsed_lease_resumes_after_a_pause_and_after_a_restart() {
    run(async {
        let mut nodes = initialised(1).await;
        let owner = worker(&nodes, 0).await;
        let lease = eventually(async || owner.hold(HOME).await.ok()).await;
        thread::sleep(owner.takeover_wait());
        assert!(!lease.is_valid());
        lease.changed().until(|| lease.is_valid()).await;

        nodes[0].stop();
        sleep(owner.takeover_wait()).await;
        assert!(!lease.is_valid() && owner.hold(HOME).await.is_err());
        nodes[0].restart();
        lease.changed().until(|| lease.is_valid()).await;
    });
}

#[test]
fn an_unused_lease_is_checked_before_it_is_used_again() {
    run(async {
        let nodes = initialised(1).await;
        let (first, second) = (worker(&nodes, 3).await, worker(&nodes, 3).await);
        let id = eventually(async || first.hold(HOME).await.ok()).await.id();
        sleep(first.takeover_wait() * 2).await;
        assert_eq!(first.hold(HOME).await.unwrap().id(), id);

        // The cell's next tenant takes the word with it.
        eventually(async || second.hold(HOME).await.ok()).await;
        sleep(first.takeover_wait()).await;
        assert_ne!(eventually(async || first.hold(HOME).await.ok()).await.id(), id);
    });
}

#[test]
fn a_worker_without_a_cell_has_no_lease() {
    run(async {
        let nodes = initialised(1).await;
        assert_eq!(Leases::new(open(&nodes).await).hold(HOME).await.err(), Some(PoolError::NoCell));
    });
}

#[test]
fn a_new_cell_ends_the_leases_on_the_old_one() {
    run(async {
        let nodes = initialised(1).await;
        let owner = worker(&nodes, 1).await;
        let old = eventually(async || owner.hold(HOME).await.ok()).await;
        owner.set_cell(2);
        assert!(old.is_revoked());
        assert_eq!(eventually(async || owner.hold(HOME).await.ok()).await.id().word, 2);
    });
}
