//! `accept_loss`, mostly in a pool of two copies.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::fs;
use std::process::Command;
use std::rc::Rc;
use std::time::Duration;

use tempfile::TempDir;
use tenure_collections::Collection;
use tenure_host::sleep;
use tenure_memory::testing::TestNode;
use tenure_partition::{accept_loss, format_member, lacks_data, survey};
use tenure_pool::{AdminError, MemberId};
use tenure_store::{Access, Keys, Standing};

use crate::rig::{Rig, Worker, eventually, with_members};

const KEYS: std::ops::Range<u32> = 0..400;
/// One for each member.
const PARTITIONS: u16 = 4;

fn value(key: u32, version: u8) -> Vec<u8> {
    [&key.to_le_bytes()[..], &[version; 900]].concat()
}

async fn write(worker: &Worker, version: u8) {
    let puts = KEYS.map(|key| worker.set(key, Some(value(key, version))));
    futures_util::future::try_join_all(puts).await.unwrap();
}

/// A member that lags is rightly avoided, and then other keys are at stake than the test expects. So a test whose
/// pool was laid out otherwise stops before it does any harm, and gets a fresh one.
struct Misplaced;

fn with_usual_pairs(test: impl AsyncFn(Rig) -> Result<(), Misplaced> + Copy + 'static) {
    let has_run = |_| {
        let is_done = Rc::new(Cell::new(false));
        let note = is_done.clone();
        with_members(4, 128, PARTITIONS, async move |rig| note.set(test(rig).await.is_ok()));
        is_done.get()
    };
    assert!((0..20).any(has_run), "no pool kept its partitions on their usual pairs");
}

/// Leaves checkpoints and logs, with no owner. Partition `n` has its segments on members `n` and `n + 1`.
async fn write_and_leave(rig: &Rig, cell: u32, version: u8) -> Result<(), Misplaced> {
    let owner = rig.owner(cell, 1 << 20).await;
    while owner.store.stats().checkpoints < u64::from(PARTITIONS) {
        write(&owner, version).await;
    }
    for partition in 0..PARTITIONS {
        owner.store.release(partition).await.unwrap();
    }
    if rig.check().await.placements == usual_placements() { Ok(()) } else { Err(Misplaced) }
}

fn usual_placements() -> BTreeSet<(u16, u16)> {
    (0..PARTITIONS).flat_map(|partition| [partition, (partition + 1) % 4].map(|on| (partition, on))).collect()
}

async fn accept(rig: &Rig, member: u16) -> Result<(), AdminError> {
    let pool = rig.pool().await;
    tenure_pool::accept_loss(&pool, MemberId(member), None, lacks_data, format_member, accept_loss).await
}

fn copy_disk(node: &mut TestNode) -> TempDir {
    let copy = TempDir::new().unwrap();
    node.stop();
    assert!(Command::new("cp").arg("-rT").args([node.dir(), copy.path()]).status().unwrap().success());
    node.restart();
    copy
}

fn replace_disk(node: &mut TestNode, disk: TempDir) {
    node.stop();
    fs::remove_dir_all(node.dir()).unwrap();
    fs::rename(disk.keep(), node.dir()).unwrap();
    node.restart();
}

/// The pool is sound, and takes every key again. Each partition had one of the versions that `may_have` allows.
async fn expect(rig: &Rig, may_have: impl Fn(u32) -> Vec<Option<u8>>) {
    rig.check().await;
    let owner = rig.owner(5, 1 << 20).await;
    for key in KEYS {
        let found = owner.get(key).await.unwrap().remove(0);
        let allowed = may_have(key % u32::from(PARTITIONS));
        assert!(allowed.iter().any(|version| version.map(|it| value(key, it)) == found), "key {key}");
    }
    write(&owner, 9).await;
    eventually("the last write", async || owner.get(0).await == Ok(vec![Some(value(0, 9))])).await;
    rig.check().await;
}

#[test]
fn one_lost_disk_is_for_repair_and_two_cost_only_what_both_held() {
    with_usual_pairs(async |mut rig| {
        write_and_leave(&rig, 0, 1).await?;
        replace_disk(&mut rig.nodes[1], TempDir::new().unwrap());
        for member in [0, 1] {
            assert!(accept(&rig, member).await.unwrap_err().to_string().contains("tenure repair"));
        }
        replace_disk(&mut rig.nodes[2], TempDir::new().unwrap());
        accept(&rig, 1).await.unwrap();
        accept(&rig, 2).await.unwrap();
        expect(&rig, |partition| vec![(partition != 1).then_some(1)]).await;
        assert!(accept(&rig, 2).await.unwrap_err().to_string().contains("tenure repair"));
        Ok(())
    });
}

#[test]
fn a_partition_that_loses_every_seat_begins_again() {
    with_usual_pairs(async |mut rig| {
        write_and_leave(&rig, 0, 1).await?;
        rig.nodes[1..].iter_mut().for_each(|node| replace_disk(node, TempDir::new().unwrap()));
        for member in 1..4 {
            accept(&rig, member).await.unwrap();
        }
        expect(&rig, |partition| vec![[0, 3].contains(&partition).then_some(1)]).await;
        Ok(())
    });
}

#[test]
fn two_old_disks_cost_only_what_both_lack() {
    with_usual_pairs(async |mut rig| {
        write_and_leave(&rig, 0, 1).await?;
        let old = [1, 2].map(|member| (member, copy_disk(&mut rig.nodes[member])));
        write_and_leave(&rig, 1, 2).await?;
        old.into_iter().for_each(|(member, disk)| replace_disk(&mut rig.nodes[member], disk));
        accept(&rig, 1).await.unwrap();
        expect(&rig, |partition| if partition == 1 { vec![None, Some(1)] } else { vec![Some(2)] }).await;
        Ok(())
    });
}

/// As after any outage, logs have left their usual pairs. The test judges by where they really are.
#[test]
fn after_a_cut_two_lost_disks_cost_only_partitions_that_lay_on_both() {
    for lost in [[0, 1], [0, 2], [1, 3]] {
        with_members(4, 256, PARTITIONS, async move |mut rig| {
            let owner = rig.owner(0, 1 << 20).await;
            write(&owner, 1).await;
            rig.nodes[1].stop();
            write(&owner, 2).await;
            rig.nodes[1].restart();
            // Until then the last roots are on two seats only, and may be lost with those.
            while !survey(&owner.pool).await.is_whole() {
                sleep(Duration::from_millis(20)).await;
            }
            for partition in 0..PARTITIONS {
                owner.store.release(partition).await.unwrap();
            }
            drop(owner);
            let placements = rig.check().await.placements;
            assert_ne!(placements, usual_placements());
            let lay_on_both =
                |partition| lost.iter().all(|&member| placements.contains(&(partition, member)));
            lost.iter()
                .for_each(|&member| replace_disk(&mut rig.nodes[member as usize], TempDir::new().unwrap()));
            for member in lost {
                accept(&rig, member).await.unwrap();
            }
            let may_have = |partition: u32| match lay_on_both(partition as u16) {
                true => vec![None, Some(1), Some(2)],
                false => vec![Some(2)],
            };
            expect(&rig, may_have).await;
        });
    }
}

/// Gives each of these fields a value that has a page to itself.
async fn set_fields(worker: &Worker, fields: &'static [u8], version: u8) {
    let set = move |keys: &mut Keys<'_>| {
        let old = keys.get(0).map(|entry| Collection::open(entry.value, keys));
        let update = old.unwrap_or_else(|| Ok(Collection::new(keys))).and_then(|mut collection| {
            fields.iter().try_for_each(|&field| collection.put(0, &[field], &[version; 3000]).map(drop))?;
            collection.finish()
        });
        update.into_iter().for_each(|update| keys.put_collection(0, 2, None, update));
        Vec::new()
    };
    worker.run(&[0], Access::Update, set).await.unwrap();
}

/// S82. Of the log's three runs, the second is on the two members that are lost.
#[test]
fn a_collection_is_not_put_together_from_both_sides_of_a_hole() {
    with_members(4, 128, 1, async move |mut rig| {
        let (owner, lost) = (rig.owner(0, 1 << 20).await, [0, 2]);
        // So that no checkpoint falls due among those runs.
        while owner.store.stats().checkpoints == 0 {
            owner.set(1, Some(vec![0])).await.unwrap();
        }
        for (stopped, fields, version) in [(&[2][..], &b"abc"[..], 1), (&[1, 3], b"a", 2), (&[0], b"b", 3)] {
            stopped.iter().for_each(|&it| rig.nodes[it].stop());
            // Twice, so that a value is back in a page of its first number.
            set_fields(&owner, fields, version).await;
            set_fields(&owner, fields, version).await;
            stopped.iter().for_each(|&it| rig.nodes[it].restart());
            eventually("a whole pool", async || survey(&owner.pool).await.is_whole()).await;
        }
        owner.store.release(0).await.unwrap();
        drop(owner);
        lost.iter().for_each(|&it| replace_disk(&mut rig.nodes[it as usize], TempDir::new().unwrap()));
        for member in lost {
            accept(&rig, member).await.unwrap();
        }
        rig.check().await;
        let versions = |keys: &mut Keys<'_>| {
            let Some(entry) = keys.get(0) else { return Vec::new() };
            let collection = Collection::open(entry.value, keys).unwrap();
            vec![b"abc".iter().map(|&field| Some(collection.get(0, &[field]).ok()??[0])).collect()]
        };
        let found = rig.owner(1, 1 << 20).await.run(&[0], Access::Read, versions).await.unwrap();
        let states = [[1, 1, 1], [2, 1, 1], [2, 3, 1]].map(|state| Some(state.to_vec()));
        assert!(found.iter().all(|found| states.contains(found)), "{found:?}");
    });
}

/// The first loss raised its epoch, and the second leaves no trace of that.
#[test]
fn an_owner_does_not_outlast_a_second_loss_of_its_only_seat() {
    with_members(2, 256, PARTITIONS, async move |mut rig| {
        let mut owners = Vec::new();
        for round in 0..3 {
            owners.push(rig.owner(round, 1 << 20).await);
            write(owners.last().unwrap(), 1).await;
            replace_disk(&mut rig.nodes[1], TempDir::new().unwrap());
            accept(&rig, 1).await.unwrap();
            // An owner that is idle finds out by a read.
            let has_left = async || {
                let owner = owners.last().unwrap();
                futures_util::future::join_all((0..PARTITIONS.into()).map(|key| owner.get(key))).await;
                (0..PARTITIONS).all(|partition| owner.store.standing(partition) == Standing::Absent)
            };
            eventually("the owner's departure", has_left).await;
            rig.check().await;
        }
    });
}
