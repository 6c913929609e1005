use std::rc::Rc;

use tenure_host::next_turn;
use tenure_memory::testing::TestNode;
use tenure_pool::{Lane, Lease, Leases, MemberId, Moment, Pool, PoolError};

use crate::support::{eventually, initialised, open, run, word, write};

const HOME: MemberId = MemberId(0);

async fn worker(nodes: &[TestNode], cell: u32) -> (Pool, Leases) {
    let pool = open(nodes).await;
    let leases = Leases::new(pool.clone());
    leases.set_cell(cell);
    (pool, leases)
}

async fn is_confirmed(leases: &Leases, lease: &Lease, moment: Moment) -> bool {
    leases.news().until(|| lease.confirms(moment) || !lease.ask(moment) && lease.has_ended()).await;
    lease.confirms(moment)
}

#[test]
fn a_revoked_lease_confirms_nothing_that_arrives_later() {
    run(async {
        let nodes = initialised(1).await;
        let ((pool, owner), (rival, _)) = (worker(&nodes, 1).await, worker(&nodes, 2).await);
        let lease = owner.await_lease(HOME).await;
        assert!(Rc::ptr_eq(&lease, &owner.hold(HOME).await.unwrap()));
        assert!(is_confirmed(&owner, &lease, pool.moment()).await);

        let revoke = async || {
            lease.id().revoke(&rival, &rival.link(HOME, Lane::Request).await.unwrap());
            write(&rival, HOME).await;
        };
        revoke().await;
        assert!(!is_confirmed(&owner, &lease, pool.moment()).await);

        let next = owner.await_lease(HOME).await;
        assert!(next.id().word == 1 && next.id() != lease.id());
        revoke().await;
        assert!(is_confirmed(&owner, &next, pool.moment()).await);
    });
}

#[test]
fn a_read_that_has_left_confirms_no_later_moment() {
    run(async {
        let nodes = initialised(1).await;
        let (pool, owner) = worker(&nodes, 1).await;
        let (lease, before) = (owner.await_lease(HOME).await, pool.moment());
        assert!(lease.ask(before));
        next_turn().await;
        let after = pool.moment();
        owner.news().until(|| lease.confirms(before)).await;
        assert!(after > before && !lease.confirms(after));
    });
}

#[test]
fn a_lease_outlasts_a_broken_connection_but_not_a_restart() {
    run(async {
        let mut nodes = initialised(1).await;
        let (pool, owner) = worker(&nodes, 0).await;
        let lease = owner.await_lease(HOME).await;
        lease.link().await.unwrap().close();
        assert!(is_confirmed(&owner, &lease, pool.moment()).await);

        nodes[0].stop();
        eventually(async || word(&pool, HOME).await.err()).await;
        nodes[0].restart();
        assert!(!is_confirmed(&owner, &lease, pool.moment()).await);
        assert_ne!(owner.await_lease(HOME).await.boot(), lease.boot());
    });
}

#[test]
fn the_next_tenant_of_a_cell_takes_its_word() {
    run(async {
        let nodes = initialised(1).await;
        let ((pool, first), (_, second)) = (worker(&nodes, 3).await, worker(&nodes, 3).await);
        let lease = first.await_lease(HOME).await;
        second.await_lease(HOME).await;
        assert!(!is_confirmed(&first, &lease, pool.moment()).await);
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
        let (_, owner) = worker(&nodes, 1).await;
        let old = eventually(async || owner.hold(HOME).await.ok()).await;
        owner.set_cell(2);
        assert!(old.has_ended());
        assert_eq!(eventually(async || owner.hold(HOME).await.ok()).await.id().word, 2);
    });
}
