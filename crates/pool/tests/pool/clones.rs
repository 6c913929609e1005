//! C26: a pool that was made from copied directories meets its original.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{Either, select};
use tenure_memory::testing::TestNode;
use tenure_pool::{ForkNews, MemberId, Options, Pool, add_member, checksum, declare_lost, init, set_address};
use tenure_verbs::{Link, Secrets};

use crate::support::{
    addresses, await_bar, copy_disk, eventually, format, open, options, replace_disk, run, start, word, write,
};

const MOVED: MemberId = MemberId(1);
const DIRECTORY_AT: u64 = 256;
const ENTRY_BYTES: u32 = 256;
const VERDICT: &str = "this pool runs twice";

async fn four_members(copies: u32) -> Vec<TestNode> {
    let nodes = start(4);
    init(&addresses(&nodes), &Secrets::none(), &Options { copies, ..options() }, format).await.unwrap();
    nodes
}

/// Stops all four, and returns the running copies to which the first three have been moved.
async fn move_three(nodes: &mut [TestNode]) -> Vec<TestNode> {
    let mut copies = start(3);
    for (node, copy) in nodes.iter_mut().zip(&mut copies) {
        replace_disk(copy, &copy_disk(node));
    }
    nodes.iter_mut().for_each(TestNode::stop);
    for copy in &copies {
        set_address(&operate(&copies).await, copy.address(), async || Ok(())).await.unwrap();
    }
    copies
}

async fn operate(nodes: &[TestNode]) -> Pool {
    eventually(async || Pool::open_now(&addresses(nodes), &Secrets::none()).await.ok()).await
}

/// Starts the fourth member, and has the copies tell it of their moves.
async fn share_the_fourth(nodes: &mut [TestNode], copies: &[TestNode]) {
    nodes[3].restart();
    let teller = open(copies).await;
    eventually(async || {
        teller.catch_up_members().await;
        knows_of(&operate(&nodes[3..]).await, copies).then_some(())
    })
    .await;
}

async fn connect(node: &TestNode) -> Link {
    eventually(async || Link::connect(node.address(), &Secrets::none(), Rc::default()).await.ok()).await
}

async fn copy_directory(from: &TestNode, to: &TestNode) {
    let entries = connect(from).await.read(DIRECTORY_AT, 4 * ENTRY_BYTES).await.unwrap();
    connect(to).await.write(DIRECTORY_AT, 4 * ENTRY_BYTES, entries).await.unwrap();
}

fn knows_of(worker: &Pool, copies: &[TestNode]) -> bool {
    (0..).zip(copies).all(|(id, copy)| worker.address(MemberId(id)).as_deref() == Some(copy.address()))
}

async fn await_stop(worker: &Pool) {
    assert!(worker.superseded().await.to_string().contains(VERDICT));
    for member in (0..4).map(MemberId) {
        assert!(word(worker, member).await.is_err());
    }
}

#[test]
fn a_running_worker_does_not_follow_the_moves_of_a_clone_even_if_its_own_disks_are_down() {
    run(async {
        for (copy_count, stopped) in [(2, 0), (2, 3), (1, 0), (1, 3)] {
            let mut nodes = four_members(copy_count).await;
            let copies = move_three(&mut nodes).await;
            nodes[..3].iter_mut().for_each(TestNode::restart);
            let running = open(&nodes).await;
            write(&running, MemberId(0)).await;
            let written = write(&running, MOVED).await;
            nodes[..stopped].iter_mut().for_each(TestNode::stop);
            if stopped == 0 {
                // C45: no worker would tell it now, but one of an earlier release does.
                nodes[3].restart();
                copy_directory(&copies[0], &nodes[3]).await;
            } else {
                share_the_fourth(&mut nodes, &copies).await;
            }
            eventually(async || {
                running.refresh_directory().await;
                let has_heard = knows_of(&running, &copies);
                _ = word(&running, MOVED).await.map(|word| assert_eq!(word, written));
                (has_heard || running.insist_on_not_superseded().is_err()).then_some(())
            })
            .await;
            await_stop(&running).await;
        }
    });
}

#[test]
fn a_worker_that_is_given_the_old_addresses_does_not_start_however_few_of_them_answer() {
    run(async {
        for copy_count in [1, 2] {
            let mut nodes = four_members(copy_count).await;
            let copies = move_three(&mut nodes).await;
            share_the_fourth(&mut nodes, &copies).await;
            let written = write(&open(&copies).await, MOVED).await;
            for restarted in 0..3 {
                let (given, secrets, told) =
                    (addresses(&nodes), Secrets::none(), RefCell::new(String::new()));
                let opening =
                    pin!(Pool::open_telling(&given, &secrets, |why| drop(told.replace(why.into()))));
                let waits = pin!(eventually(async || told.borrow().contains(VERDICT).then_some(())));
                match select(opening, waits).await {
                    // The fourth was slow to answer.
                    Either::Left((Ok(worker), _)) => assert!(!knows_of(&worker, &copies)),
                    Either::Left((Err(error), _)) => assert!(error.to_string().contains(VERDICT), "{error}"),
                    Either::Right(_) => {}
                }
                nodes[restarted].restart();
            }
            let corrected = open(&copies).await;
            assert_eq!(eventually(async || word(&corrected, MOVED).await.ok()).await, written);
        }
    });
}

#[test]
fn a_running_worker_follows_real_moves_and_stops_for_good_whenever_two_old_disks_come_back() {
    run(async {
        for copy_count in [1, 2] {
            let mut nodes = four_members(copy_count).await;
            let running = open(&nodes).await;
            let written = write(&running, MOVED).await;
            let copies = move_three(&mut nodes).await;
            share_the_fourth(&mut nodes, &copies).await;
            eventually(async || {
                running.refresh_directory().await;
                knows_of(&running, &copies).then_some(())
            })
            .await;
            nodes[1].restart();
            assert_eq!(eventually(async || word(&running, MOVED).await.ok()).await, written);

            nodes[0].restart();
            await_stop(&running).await;
            nodes[0].stop();
            await_stop(&running).await;
        }
    });
}

#[test]
fn a_clones_worker_that_can_reach_the_original_stops_before_it_writes_to_their_shared_member() {
    run(async {
        for copy_count in [1, 2] {
            let mut nodes = four_members(copy_count).await;
            let copies = move_three(&mut nodes).await;
            nodes.iter_mut().for_each(TestNode::restart);
            let before = connect(&nodes[3]).await.synced_count();
            let stranger = open(&copies).await;
            assert!(word(&stranger, MemberId(3)).await.is_err());
            await_stop(&stranger).await;
            assert_eq!(connect(&nodes[3]).await.synced_count(), before);
        }
    });
}

/// No move is recorded, and the originals are stopped.
fn copy_all(nodes: &mut [TestNode]) -> Vec<TestNode> {
    let mut copies = start(nodes.len());
    for (node, copy) in nodes.iter_mut().zip(&mut copies) {
        replace_disk(copy, &copy_disk(node));
        node.stop();
    }
    copies
}

/// Once it has found the first `count`.
async fn open_copy(copies: &[TestNode], count: usize) -> Pool {
    let worker = open(copies).await;
    eventually(async || knows_of(&worker, &copies[..count]).then_some(())).await;
    worker
}

async fn find_the_original(worker: &Pool) {
    eventually(async || word(worker, MOVED).await.unwrap_err().to_string().contains(VERDICT).then_some(()))
        .await
}

#[test]
fn a_whole_copy_is_served_only_once_it_is_declared_to_be_the_pool() {
    run(async {
        for (members, copy_count) in [(4, 2), (4, 1), (1, 1)] {
            let (mut nodes, secrets) = (start(members), Secrets::none());
            init(&addresses(&nodes), &secrets, &Options { copies: copy_count, ..options() }, format)
                .await
                .unwrap();
            let copies = copy_all(&mut nodes);
            let (worker, all) = (open_copy(&copies, members).await, (0..members as u16).map(MemberId));
            for member in all.clone() {
                await_bar(&worker, member).await;
            }
            for copy in &copies {
                set_address(&operate(&copies).await, copy.address(), async || Ok(())).await.unwrap();
            }
            for member in all {
                eventually(async || word(&worker, member).await.ok()).await;
            }
        }
    });
}

#[test]
fn a_worker_of_a_plain_copy_stops_at_the_first_node_of_the_original_that_it_finds() {
    run(async {
        let mut nodes = four_members(2).await;
        let copies = copy_all(&mut nodes);
        let running = open_copy(&copies, 4).await;
        nodes[1].restart();
        find_the_original(&running).await;
        await_stop(&running).await;

        match Pool::open(&addresses(&copies), &Secrets::none()).await {
            Err(error) => assert!(error.to_string().contains(VERDICT), "{error}"),
            // The original was slow to answer.
            Ok(late) => {
                _ = word(&late, MOVED).await;
                await_stop(&late).await
            }
        }
    });
}

#[test]
fn a_worker_of_a_plain_copy_takes_no_node_of_the_original_for_one_of_its_own_that_is_down() {
    run(async {
        let mut nodes = four_members(2).await;
        let mut copies = copy_all(&mut nodes);
        copies[3].stop();
        let running = open_copy(&copies, 3).await;
        nodes[3].restart();
        await_bar(&running, MemberId(3)).await;
    });
}

#[test]
fn copies_are_used_beside_a_node_that_stayed_only_once_they_are_declared_to_have_moved() {
    run(async {
        for copy_count in [1, 2] {
            let mut nodes = four_members(copy_count).await;
            let mut mixed = copy_all(&mut nodes[..3]);
            mixed.extend(nodes.pop());
            let worker =
                eventually(async || Some(open(&mixed).await).filter(|it| knows_of(it, &mixed))).await;
            for member in (0..4).map(MemberId) {
                await_bar(&worker, member).await;
            }
            for copy in &mixed[..3] {
                set_address(&operate(&mixed).await, copy.address(), async || Ok(())).await.unwrap();
            }
            eventually(async || word(&worker, MemberId(3)).await.ok()).await;
        }
    });
}

#[test]
fn a_worker_takes_no_originals_for_the_copies_in_its_list_that_have_yet_to_start() {
    run(async {
        for (copy_count, copied, started) in [(2, 4, 1), (2, 3, 0), (2, 2, 0), (1, 4, 1), (1, 3, 0)] {
            let mut nodes = four_members(copy_count).await;
            let mut given = copy_all(&mut nodes[..copied]);
            given[started..].iter_mut().for_each(TestNode::stop);
            given.extend(nodes.split_off(copied));
            nodes[started..].iter_mut().for_each(TestNode::restart);
            let worker = open(&given).await;
            for member in started..copied {
                await_bar(&worker, MemberId(member as u16)).await;
            }
        }
    });
}

#[test]
fn earlier_moves_do_not_keep_a_worker_from_starting_while_a_member_that_it_spells_otherwise_is_down() {
    run(async {
        let mut nodes = four_members(2).await;
        let copies = move_three(&mut nodes).await;
        let given = [copies[0].address().to_owned(), nodes[3].address().replace("127.0.0.1", "localhost")];
        write(&Pool::open(&given, &Secrets::none()).await.unwrap(), MOVED).await;
    });
}

/// Makes its entries what 65813d0e would have written.
async fn forget_former_addresses(node: &TestNode) {
    let link = connect(node).await;
    let mut entries = link.read(DIRECTORY_AT, 4 * ENTRY_BYTES).await.unwrap().to_vec();
    for entry in entries.chunks_mut(ENTRY_BYTES as usize) {
        let (fields, sum) = entry.split_last_chunk_mut().unwrap();
        assert_eq!(*sum, checksum(fields).to_le_bytes());
        fields[224..232].fill(0);
        *sum = checksum(fields).to_le_bytes();
    }
    link.write(DIRECTORY_AT, 4 * ENTRY_BYTES, entries.into()).await.unwrap();
}

#[test]
fn a_silent_address_is_taken_for_a_replaced_members_only_if_that_had_it() {
    run(async {
        let mut nodes = four_members(2).await;
        let (outdated, mut replaced) = (addresses(&nodes), start(2));
        for (id, other) in (0..).zip(&mut replaced) {
            nodes[usize::from(id)].stop();
            let (operator, check) = (operate(&nodes).await, async || Ok::<_, tenure_pool::AdminError>(()));
            declare_lost(&operator, MemberId(id), Some(other.address()), check, format).await.unwrap();
            std::mem::swap(&mut nodes[usize::from(id)], other);
        }
        write(&Pool::open(&outdated, &Secrets::none()).await.unwrap(), MOVED).await;

        let mut given = copy_all(&mut nodes[..2]);
        given.iter_mut().for_each(TestNode::stop);
        given.extend(nodes.split_off(2));
        nodes.iter_mut().for_each(TestNode::restart);
        await_bar(&open(&given).await, MOVED).await;

        // Like a proxy, it leads to the member, and resolves otherwise.
        let mut indirect = addresses(&given);
        indirect[3] = indirect[3].replace("127.0.0.1", "0.0.0.0");
        let worker = Pool::open(&indirect, &Secrets::none()).await.unwrap();
        write(&worker, MemberId(3)).await;
        await_bar(&worker, MOVED).await;

        for node in nodes.iter().chain(&given[2..]) {
            forget_former_addresses(node).await;
        }
        await_bar(&open(&given).await, MOVED).await;
    });
}

#[test]
fn no_worker_of_a_process_gets_another_reply_once_one_has_found_a_second_pool() {
    run(async {
        let mut nodes = four_members(2).await;
        let (copies, news) = (copy_all(&mut nodes), ForkNews::default());
        let finder = open_copy(&copies, 4).await;
        // This one has nothing to find by itself.
        let others = four_members(2).await;
        let bystander = open(&others).await;
        [&finder, &bystander].into_iter().for_each(|worker| worker.share_forks(&news));
        write(&bystander, MOVED).await;
        nodes[1].restart();
        find_the_original(&finder).await;
        await_stop(&finder).await;
        assert!(word(&bystander, MOVED).await.is_err());
    });
}

#[test]
fn members_that_were_added_are_used_beside_silent_addresses_that_the_pool_accounts_for() {
    run(async {
        for were_replaced in [false, true] {
            let mut nodes = four_members(2).await;
            let (mut given, added) = (addresses(&nodes), start(2));
            for node in &added {
                add_member(&operate(&nodes).await, node.address(), None, format).await.unwrap();
            }
            for id in 0..2 {
                let (at, check) = (usize::from(id), async || Ok::<_, tenure_pool::AdminError>(()));
                nodes[at].stop();
                if were_replaced {
                    let (operator, mut other) = (operate(&nodes).await, start(1).remove(0));
                    declare_lost(&operator, MemberId(id), Some(other.address()), check, format)
                        .await
                        .unwrap();
                    other.stop();
                    declare_lost(&operator, MemberId(id), None, check, format).await.unwrap();
                } else {
                    declare_lost(&operate(&nodes).await, MemberId(id), None, check, format).await.unwrap();
                    given[at] = given[at].replace("127.0.0.1", "localhost");
                }
            }
            write(&Pool::open(&given, &Secrets::none()).await.unwrap(), MemberId(4)).await;
        }
    });
}

#[test]
fn replaced_members_are_used_however_their_former_addresses_are_spelt() {
    run(async {
        for (recorded, given) in [("127.0.0.1", "localhost"), ("localhost", "127.0.0.1")] {
            let (mut nodes, successors, secrets) = (start(4), start(2), Secrets::none());
            let spell = |nodes: &[TestNode], host| {
                Vec::from_iter(addresses(nodes).iter().map(|address| address.replace("127.0.0.1", host)))
            };
            let (listed, outdated) = (spell(&nodes, recorded), spell(&nodes, given));
            init(&listed, &secrets, &Options { copies: 2, ..options() }, format).await.unwrap();
            for (id, successor) in (0..).zip(spell(&successors, recorded)) {
                nodes[usize::from(id)].stop();
                let (operator, check) =
                    (operate(&nodes).await, async || Ok::<_, tenure_pool::AdminError>(()));
                declare_lost(&operator, MemberId(id), Some(&successor), check, format).await.unwrap();
            }
            write(&Pool::open(&outdated, &secrets).await.unwrap(), MOVED).await;
        }
    });
}
