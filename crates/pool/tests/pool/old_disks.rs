//! S15 and C40.

use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use tenure_host::timeout;
use tenure_pool::{
    AdminError, Lane, Leases, MOST_LOSSES, MemberId, Options, Pool, Refusal, accept_loss, checksum, init,
};
use tenure_verbs::Secrets;

use crate::support::{
    addresses, copy_disk, eventually, format, initialised, open, options, replace_disk, run, start, verdict,
    word, write,
};

const VICTIM: MemberId = MemberId(1);

async fn accept(pool: &Pool) -> Result<(), AdminError> {
    accept_with(pool, false).await
}

async fn accept_with(pool: &Pool, lacks_data: bool) -> Result<(), AdminError> {
    let restamp = async |pool: &Pool, member| {
        write(pool, member).await;
        Ok(())
    };
    accept_loss(pool, VICTIM, None, async |_, _| Ok(lacks_data), format, restamp).await
}

#[test]
fn a_witness_refuses_an_old_copy_until_the_latest_disk_is_back() {
    run(async {
        let mut nodes = initialised(1).await;
        let (pool, member) = (open(&nodes).await, MemberId(0));
        let old = copy_disk(&mut nodes[0]);
        let written = write(&pool, member).await;
        let latest = copy_disk(&mut nodes[0]);
        replace_disk(&mut nodes[0], &old);
        assert_eq!(verdict(&pool, member).await, Some(Refusal::OldCopy));
        let error = word(&pool, member).await.unwrap_err();
        assert!(error.is_permanent() && error.to_string().contains(nodes[0].address()));

        replace_disk(&mut nodes[0], &latest);
        assert_eq!(eventually(async || word(&pool, member).await.ok()).await, written);
    });
}

/// A lone member has no notes, so only the objection can tell the others.
#[test]
fn a_witness_stops_workers_that_saw_nothing_amiss() {
    run(async {
        let mut nodes = initialised(1).await;
        let (witness, member) = (open(&nodes).await, MemberId(0));
        let old = copy_disk(&mut nodes[0]);
        write(&witness, member).await;
        replace_disk(&mut nodes[0], &old);
        assert_eq!(verdict(&witness, member).await, Some(Refusal::OldCopy));
        assert_eq!(verdict(&open(&nodes).await, member).await, Some(Refusal::OldCopy));
    });
}

#[test]
fn notes_outlive_their_witness() {
    run(async {
        let mut nodes = initialised(2).await;
        let old = copy_disk(&mut nodes[1]);
        let witness = open(&nodes).await;
        write(&witness, VICTIM).await;
        replace_disk(&mut nodes[1], &old);
        // Nobody asks the witness to note anything.
        eventually(async || {
            let newcomer = open(&nodes).await;
            verdict(&newcomer, VICTIM).await
        })
        .await;
        drop(witness);
        assert_eq!(verdict(&open(&nodes).await, VICTIM).await, Some(Refusal::OldCopy));
    });
}

#[test]
fn an_old_copy_admitted_while_its_witness_was_down_is_refused_later() {
    run(async {
        // The last is no keeper, and so has no notes.
        let mut nodes = initialised(4).await;
        let old = copy_disk(&mut nodes[1]);
        let witness = open(&nodes).await;
        write(&witness, VICTIM).await;
        while !witness.note_now().await {}
        drop(witness);
        nodes[0].stop();
        nodes[2].stop();
        replace_disk(&mut nodes[1], &old);

        let newcomer = open(&nodes).await;
        assert_eq!(verdict(&newcomer, VICTIM).await, None);
        nodes[0].restart();
        assert_eq!(eventually(async || verdict(&newcomer, VICTIM).await).await, Refusal::OldCopy);
    });
}

#[test]
fn of_two_members_an_old_copy_is_not_used_while_its_witness_is_down_and_is_then_refused() {
    run(async {
        let mut nodes = initialised(2).await;
        let old = copy_disk(&mut nodes[1]);
        let witness = open(&nodes).await;
        write(&witness, VICTIM).await;
        while !witness.note_now().await {}
        drop(witness);
        nodes[0].stop();
        replace_disk(&mut nodes[1], &old);

        assert!(timeout(Duration::from_millis(500), open(&nodes)).await.is_none());
        nodes[0].restart();
        assert_eq!(verdict(&open(&nodes).await, VICTIM).await, Some(Refusal::OldCopy));
    });
}

#[test]
fn honest_restarts_are_never_refused() {
    run(async {
        let mut nodes = initialised(3).await;
        let pools = [open(&nodes).await, open(&nodes).await];
        for round in 0..12 {
            let member = MemberId(round % 3);
            write(&pools[usize::from(round % 2)], member).await;
            pools[0].note_now().await;
            nodes[usize::from(member.0)].stop();
            nodes[usize::from(member.0)].restart();
            for pool in pools.iter().chain([&open(&nodes).await]) {
                assert_eq!(verdict(pool, member).await, None);
            }
        }
    });
}

/// A new reason would be logged as a new error, while the operator is mending the first.
#[test]
fn an_empty_disk_is_refused_for_the_same_reason_until_its_loss_is_accepted() {
    run(async {
        let mut nodes = initialised(2).await;
        let running = open(&nodes).await;
        replace_disk(&mut nodes[1], &TempDir::new().unwrap());
        assert_eq!(verdict(&running, VICTIM).await, Some(Refusal::Empty));
        let meanwhile = async |_: &Pool, _| {
            let newcomer = open(&nodes).await;
            assert_eq!(verdict(&newcomer, VICTIM).await, Some(Refusal::Empty));
            Ok(())
        };
        accept_loss(&open(&nodes).await, VICTIM, None, async |_, _| Ok(false), format, meanwhile)
            .await
            .unwrap();
        assert_eq!(verdict(&running, VICTIM).await, None);
    });
}

#[test]
fn accepting_a_loss_begins_a_new_history() {
    for (empty, refusal) in [(false, Refusal::OldCopy), (true, Refusal::Empty)] {
        run(async move {
            let mut nodes = initialised(2).await;
            let running = open(&nodes).await;
            let leases = Leases::new(running.clone());
            leases.set_cell(0);
            let lease = eventually(async || leases.hold(VICTIM).await.ok()).await;
            let old = copy_disk(&mut nodes[1]);
            write(&running, VICTIM).await;
            while !running.note_now().await {}
            assert!(matches!(accept(&open(&nodes).await).await, Err(AdminError::Invalid(_))));
            let latest = copy_disk(&mut nodes[1]);

            replace_disk(&mut nodes[1], &if empty { TempDir::new().unwrap() } else { old });
            assert_eq!(verdict(&running, VICTIM).await, Some(refusal));
            accept(&open(&nodes).await).await.unwrap();
            assert_eq!(verdict(&running, VICTIM).await, None);
            lease.ended().await;
            let written = write(&running, VICTIM).await;
            assert_eq!(word(&open(&nodes[1..]).await, VICTIM).await.unwrap(), written);

            // What was once the latest disk now lacks that write.
            replace_disk(&mut nodes[1], &latest);
            assert!(verdict(&running, VICTIM).await.is_some());
            assert!(verdict(&open(&nodes).await, VICTIM).await.is_some());
        });
    }
}

/// The worker's link is never lost, so only the objection can tell it of the new incarnation.
#[test]
fn a_worker_that_had_admitted_the_disk_is_a_witness_of_its_new_history() {
    run(async {
        let mut nodes = initialised(2).await;
        let running = open(&nodes).await;
        let link = running.link(VICTIM, Lane::Request).await.unwrap();
        accept_with(&open(&nodes).await, true).await.unwrap();
        eventually(async || link.is_lost().then_some(())).await;

        eventually(async || word(&running, VICTIM).await.ok()).await;
        let old = copy_disk(&mut nodes[1]);
        write(&running, VICTIM).await;
        replace_disk(&mut nodes[1], &old);
        assert_eq!(verdict(&running, VICTIM).await, Some(Refusal::OldCopy));
    });
}

#[test]
fn a_damaged_superblock_or_entry_costs_no_data() {
    for address in [40, 2 * 256 + 40] {
        run(async move {
            let nodes = initialised(2).await;
            let pool = open(&nodes).await;
            let written = write(&pool, VICTIM).await;
            let link = pool.link(VICTIM, Lane::Request).await.unwrap();
            link.write(address, 8, Bytes::from_static(b"scribble")).await.unwrap();

            let pool = open(&nodes).await;
            assert_eq!(verdict(&pool, VICTIM).await, Some(Refusal::Damaged));
            accept_loss(&pool, VICTIM, None, async |_, _| Ok(false), format, format).await.unwrap();
            assert_eq!(word(&open(&nodes).await, VICTIM).await.unwrap(), written);
        });
    }
}

/// A lone member has no notes, so a newcomer that comes before the objection has nothing to go by.
#[test]
fn a_newcomer_that_came_before_the_objection_finds_it() {
    for takes_over in [true, false] {
        run(async move {
            let mut nodes = initialised(1).await;
            let (witness, member) = (open(&nodes).await, MemberId(0));
            let old = copy_disk(&mut nodes[0]);
            write(&witness, member).await;
            replace_disk(&mut nodes[0], &old);
            let newcomer = open(&nodes).await;
            assert_eq!(verdict(&newcomer, member).await, None);
            assert_eq!(verdict(&witness, member).await, Some(Refusal::OldCopy));

            if takes_over {
                assert!(newcomer.check_note(member, member).await.is_err());
            }
            assert_eq!(eventually(async || verdict(&newcomer, member).await).await, Refusal::OldCopy);
        });
    }
}

/// The home is no keeper, and the keepers are down, so the giver's note is all that is left.
#[test]
fn a_givers_note_stops_a_receiver_that_had_admitted_the_old_copy() {
    run(async {
        let (home, spilled_to) = (MemberId(3), MemberId(4));
        let mut nodes = initialised(5).await;
        let (giver, receiver) = (open(&nodes).await, open(&nodes).await);
        nodes[..3].iter_mut().for_each(|node| node.stop());
        let old = copy_disk(&mut nodes[4]);
        write(&giver, spilled_to).await;
        giver.leave_note(home, spilled_to).await.unwrap();
        drop(giver);
        replace_disk(&mut nodes[4], &old);
        assert_eq!(verdict(&receiver, spilled_to).await, None);

        assert!(receiver.check_note(home, spilled_to).await.is_err_and(|error| error.is_permanent()));
        assert_eq!(verdict(&receiver, spilled_to).await, Some(Refusal::OldCopy));
    });
}

#[test]
fn a_loss_beyond_the_limit_is_refused_and_the_member_stays_in_service() {
    run(async {
        let (nodes, member) = (initialised(1).await, MemberId(0));
        let link = open(&nodes).await.link(member, Lane::Request).await.unwrap();
        let mut entry = link.read(256, 248).await.unwrap().to_vec();
        entry[40..44].copy_from_slice(&(MOST_LOSSES - 1).to_le_bytes());
        entry.extend(checksum(&entry).to_le_bytes());
        link.write(256, 256, entry.into()).await.unwrap();

        let accept = async || {
            accept_loss(&open(&nodes).await, member, None, async |_, _| Ok(true), format, format).await
        };
        accept().await.unwrap();
        assert!(accept().await.unwrap_err().to_string().contains("nothing was changed"));
        let pool = open(&nodes).await;
        assert_eq!((pool.incarnation(member), verdict(&pool, member).await), (MOST_LOSSES, None));
    });
}

#[test]
fn with_two_copies_a_worker_tells_the_keepers_what_a_member_that_it_lost_must_have() {
    run(async {
        let mut nodes = start(3);
        let options = Options { copies: 2, ..options() };
        init(&addresses(&nodes), &Secrets::none(), &options, format).await.unwrap();
        let (snapshot, worker) = (copy_disk(&mut nodes[1]), open(&nodes).await);
        write(&worker, VICTIM).await;
        nodes[1].restart();
        write(&worker, VICTIM).await;
        assert!(worker.old_disks().await.is_empty());

        replace_disk(&mut nodes[1], &snapshot);
        assert_eq!(verdict(&worker, VICTIM).await, None);
        let stranger = open(&nodes).await;
        eventually(async || stranger.old_disks().await.keys().eq([&VICTIM]).then_some(())).await;
    });
}
