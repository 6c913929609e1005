//! Changes of members are ordered, and a refused one leaves nothing behind.

use std::time::Duration;

use tenure_host::timeout;
use tenure_memory::testing::TestNode;
use tenure_pool::{
    AdminError, Lane, MemberId, Options, Pool, PoolError, Refusal, STAMP_BYTES, accept_loss, add_member,
    begin_leaving, cancel_leaving, declare_lost, finish_leaving, fresh_stamp, init, mend_records,
};
use tenure_verbs::Secrets;

use crate::support::{
    addresses, copy_disk, eventually, format, open, options, replace_disk, run, start, verdict, word, write,
};

async fn with_two_copies(count: usize) -> Vec<TestNode> {
    let nodes = start(count);
    init(&addresses(&nodes), &Secrets::none(), &Options { copies: 2, ..options() }, format).await.unwrap();
    nodes
}

async fn give_up(pool: &Pool, member: u16, successor: Option<&TestNode>) -> Result<bool, AdminError> {
    declare_lost(pool, MemberId(member), successor.map(TestNode::address), async || Ok(()), format).await
}

#[test]
fn an_old_keeper_gives_out_no_number_twice() {
    run(async {
        let (mut nodes, added) = (with_two_copies(5).await, start(2));
        let old = copy_disk(&mut nodes[0]);
        open(&nodes).await.catch_up_members().await;
        nodes[1].stop();
        assert_eq!(add_member(&open(&nodes).await, added[0].address(), None, format).await, Ok(MemberId(5)));
        // Now no keeper that is up knows of it.
        nodes[1].restart();
        nodes[2].stop();
        replace_disk(&mut nodes[0], &old);
        let through_the_old = open(&nodes[..1]).await;
        let refused = add_member(&through_the_old, added[1].address(), None, format).await;
        assert_eq!(refused, Err(AdminError::TooFewVoters { absent: vec![MemberId(2)] }));
        nodes[2].restart();
        eventually(async || word(&through_the_old, MemberId(2)).await.ok()).await;
        assert_eq!(add_member(&through_the_old, added[1].address(), None, format).await, Ok(MemberId(6)));
    });
}

#[test]
fn neither_a_refused_addition_nor_an_unfinished_one_keeps_seats_from_a_later_member() {
    run(async {
        let (mut nodes, spares) = (with_two_copies(3).await, start(3));
        let pool = open(&nodes).await;
        assert_eq!(give_up(&pool, 1, Some(&spares[0])).await, Ok(true));
        let refused = add_member(&pool, nodes[1].address(), None, format).await;
        assert!(matches!(refused, Err(AdminError::HoldsData(_))), "{refused:?}");
        add_member(&pool, spares[1].address(), None, async |_, _| Err("interrupted")).await.unwrap_err();
        assert_eq!(add_member(&pool, spares[2].address(), None, format).await, Ok(MemberId(4)));
        nodes[0].stop();
        assert_eq!(give_up(&pool, 0, None).await, Ok(false));
        assert!(pool.seats(0).contains(&MemberId(4)));
        assert_eq!(pool.board_members(), [1, 2, 4].map(MemberId));
    });
}

#[test]
fn a_replacement_that_too_few_can_record_changes_nothing() {
    run(async {
        let (mut nodes, spare) = (with_two_copies(5).await, start(1));
        let running = open(&nodes).await;
        nodes[1..3].iter_mut().for_each(TestNode::stop);
        let refused = give_up(&open(&nodes).await, 0, Some(&spare[0])).await;
        assert_eq!(refused, Err(AdminError::TooFewVoters { absent: vec![MemberId(1), MemberId(2)] }));
        assert_eq!(open(&nodes).await.incarnation(MemberId(0)), 0);
        nodes[1..3].iter_mut().for_each(TestNode::restart);
        assert_eq!(give_up(&open(&nodes).await, 0, Some(&spare[0])).await, Ok(true));
        eventually(async || (running.incarnation(MemberId(0)) == 1).then_some(())).await;
    });
}

#[test]
fn of_two_replacements_for_one_member_one_is_refused() {
    run(async {
        let (nodes, spares) = (with_two_copies(3).await, start(2));
        let (pool, rival) = (open(&nodes).await, open(&nodes).await);
        let outcomes = futures_util::future::join(
            give_up(&pool, 1, Some(&spares[0])),
            give_up(&rival, 1, Some(&spares[1])),
        )
        .await;
        assert!(outcomes.0.is_ok() != outcomes.1.is_ok(), "{outcomes:?}");
        let winner = &spares[usize::from(outcomes.1.is_ok())];
        assert!(open(&nodes).await.is_served_at(MemberId(1), winner.address()).await);
    });
}

async fn accept(pool: &Pool, member: u16) -> Result<(), AdminError> {
    let lacks_data = async |_: &Pool, _| Ok::<_, PoolError>(true);
    accept_loss(pool, MemberId(member), None, lacks_data, format, format).await
}

#[test]
fn a_disk_that_was_declared_lost_can_be_taken_back_to_be_drained() {
    run(async {
        let nodes = with_two_copies(4).await;
        let pool = open(&nodes).await;
        assert_eq!(give_up(&pool, 1, None).await, Ok(false));
        assert_eq!(pool.former_disks(&[]).await, [(MemberId(1), nodes[1].address().into())]);
        accept(&pool, 1).await.unwrap();
        assert_eq!(open(&nodes).await.leaving(), [MemberId(1)]);
    });
}

#[test]
fn accepting_a_loss_publishes_no_address_of_the_operators_own() {
    run(async {
        let nodes = crate::support::initialised(2).await;
        let own = nodes[1].address().replace("127.0.0.1", "localhost");
        accept(&Pool::open(&[&own], &Secrets::none()).await.unwrap(), 1).await.unwrap();
        assert_ne!(own, nodes[1].address());
        assert_eq!(open(&nodes[..1]).await.address(MemberId(1)).as_deref(), Some(nodes[1].address()));
    });
}

#[test]
fn a_damaged_superblock_is_written_afresh() {
    run(async {
        let (nodes, member) = (with_two_copies(3).await, MemberId(1));
        let pool = open(&nodes).await;
        let (kept, link) = (write(&pool, member).await, pool.link(member, Lane::Request).await.unwrap());
        let stamp = link.read(0, STAMP_BYTES).await.unwrap();
        assert_eq!(link.cas(0, STAMP_BYTES, &stamp, fresh_stamp().to_vec().into()).await, Ok(true));
        let pool = open(&nodes).await;
        assert_eq!(verdict(&pool, member).await, Some(Refusal::Damaged));
        mend_records(&pool, member, format).await.unwrap();
        assert_eq!(word(&open(&nodes).await, member).await, Ok(kept));
    });
}

#[test]
fn a_zone_that_had_every_keeper_is_given_up_and_running_workers_hear_of_it() {
    run(async {
        let (mut nodes, zones) = (start(5), ["a", "a", "a", "b", "c"].map(String::from).into());
        init(&addresses(&nodes), &Secrets::none(), &Options { copies: 2, zones, ..options() }, format)
            .await
            .unwrap();
        let running = open(&nodes).await;
        nodes[..3].iter_mut().for_each(TestNode::stop);
        for member in 0..3 {
            assert_eq!(give_up(&open(&nodes).await, member, None).await, Ok(false));
        }
        eventually(async || (running.members().len() == 2).then_some(())).await;
    });
}

#[test]
fn a_member_that_missed_an_addition_unseen_is_told_by_the_next_worker() {
    run(async {
        let (mut nodes, added) = (with_two_copies(4).await, start(1));
        nodes[3].stop();
        add_member(&open(&nodes).await, added[0].address(), None, format).await.unwrap();
        nodes[3].restart();
        let running = open(&nodes).await;
        eventually(async || word(&running, MemberId(3)).await.ok()).await;
        let open_alone = async || Pool::open_now(&addresses(&nodes[3..]), &Secrets::none()).await.unwrap();
        let told = eventually(async || (open_alone().await.members().len() == 5).then_some(()));
        assert!(timeout(Duration::from_secs(20), told).await.is_some());
    });
}

#[test]
fn a_drain_that_was_cancelled_is_not_finished_by_a_command_that_had_not_heard() {
    run(async {
        let (nodes, member) = (with_two_copies(4).await, MemberId(1));
        let (pool, rival) = (open(&nodes).await, open(&nodes).await);
        let seats = pool.seats(0);
        begin_leaving(&pool, member, async || Ok::<_, AdminError>(())).await.unwrap();
        let departures = pool.departures();
        cancel_leaving(&rival, member, async || true).await.unwrap();
        finish_leaving(&pool, member, departures).await.unwrap();
        let after = open(&nodes).await;
        assert!(after.is_active(member) && after.seats(0) == seats && after.departures() > departures);
    });
}

#[test]
fn a_standing_order_outlives_its_keepers_and_so_does_its_withdrawal() {
    run(async {
        let (mut nodes, patience) = (with_two_copies(6).await, Some(Duration::from_secs(600)));
        let pool = open(&nodes).await;
        pool.order_repair_after(patience).await.unwrap();
        for member in 0..3 {
            nodes[usize::from(member)].stop();
            give_up(&pool, member, None).await.unwrap();
            assert_eq!(pool.spread_orders().await.unwrap().repair_after(), patience);
        }
        nodes[3].stop();
        pool.order_repair_after(None).await.unwrap();
        nodes[4].stop();
        assert_eq!(pool.orders().await, None);
        nodes[3].restart();
        assert_eq!(eventually(async || pool.orders().await).await.repair_after(), None);
    });
}
