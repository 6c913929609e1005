//! One of three memory nodes is away from a pool that overwrites have filled with garbage.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, Instant};

use tenure_audit::{Connection, Reply};
use tenure_fleet::NodeId::Memory;

use crate::trial::*;

const MEMORY_BYTES: u64 = 48 * MIB;
const VALUE_BYTES: usize = 1000;
/// Twice the data fits in 80% of two nodes.
const MOST_KEYS: usize = MEMORY_BYTES as usize * 8 / 10 / (VALUE_BYTES + 32);

fn start() -> Trial {
    let mut trial = Trial::start(3, |config| {
        (config.memory_nodes, config.memory_bytes, config.copies) = (3, MEMORY_BYTES, Some(2));
        config.init_flags = vec!["--partitions".into(), "16".into()];
    });
    trial.settle();
    trial.await_safety();
    trial
}

/// Pipelines one put for each tag and number to its owner, and repeats those that are refused. Returns the refusals.
fn put(trial: &mut Trial, keys: impl Iterator<Item = (String, usize)>) -> Vec<String> {
    let (mut pending, mut refusals, value) = (Vec::from_iter(keys), Vec::new(), "v".repeat(VALUE_BYTES));
    until("the puts are accepted", || {
        let (map, mut clients) = (trial.map(), BTreeMap::new());
        let Some(owners) = pending.iter().map(|(tag, _)| map.node_for(tag)).collect::<Option<Vec<_>>>()
        else {
            return false;
        };
        for ((tag, number), &owner) in pending.iter().zip(&owners) {
            let client =
                clients.entry(owner).or_insert_with(|| Connection::open(owner, None, PATIENCE).unwrap());
            client.queue(&["SET", &format!("{{{tag}}}{number}"), &value]);
        }
        clients.values_mut().for_each(|client| _ = client.flush());
        let mut owners = owners.iter();
        pending.retain(|_| match clients.get_mut(owners.next().unwrap()).unwrap().receive() {
            Ok(Reply::Status(_)) => false,
            refusal => {
                refusals.push(format!("{refusal:?}"));
                true
            }
        });
        pending.is_empty()
    });
    refusals
}

fn spread(number: usize) -> (String, usize) {
    (number.to_string(), 0)
}

fn load(trial: &mut Trial, keys: Range<usize>) {
    for first in keys.clone().step_by(500) {
        put(trial, (first..keys.end.min(first + 500)).map(spread));
    }
}

fn total(trial: &Trial, reading: &str) -> u64 {
    trial.compute_nodes().into_iter().map(|node| trial.reading(node, reading)).sum()
}

#[test]
fn no_value_moves_while_garbage_on_whole_pairs_serves_the_puts() {
    const KEYS: usize = MOST_KEYS * 3 / 4;
    let mut trial = start();
    load(&mut trial, 0..KEYS);
    // The even keys are never written again, so no segment that holds them dies by itself.
    let overwrite = |trial: &mut Trial, rounds| {
        for _ in 0..rounds {
            put(trial, (0..200).map(|_| spread(rand::random_range(..KEYS) | 1)));
        }
    };
    for node in trial.memory_nodes() {
        trial.fleet.kill(node).unwrap();
        // More than a node holds.
        overwrite(&mut trial, 250);
        trial.fleet.restart(node).unwrap();
        trial.await_safety();
        assert_eq!(total(&trial, "relocated_bytes"), 0, "while {node} was away");
        overwrite(&mut trial, 150);
    }
    assert!(total(&trial, "survivor_bytes") > 0);
}

/// The one owner that is written to soon has no garbage left, and the others have no put that waits.
#[test]
fn idle_owners_make_room_rather_than_let_puts_be_refused() {
    let mut trial = start();
    // Two hot keys are written beside each cold one, which is thus left in a segment that is mostly dead.
    let keys = |cold| [cold, MOST_KEYS + cold % 500, MOST_KEYS + 500 + cold % 500];
    for first in (0..MOST_KEYS / 2).step_by(250) {
        put(&mut trial, (first..first + 250).flat_map(keys).map(spread));
    }
    trial.fleet.kill(Memory(1)).unwrap();
    let mut idle = trial.compute_nodes();
    let cleaned_before =
        BTreeMap::from_iter(idle.iter().map(|&node| (node, trial.reading(node, "survivor_bytes"))));
    for first in (0..MOST_KEYS / 2).step_by(200) {
        let refusals = put(&mut trial, (first..first + 200).map(|number| ("one".into(), number)));
        assert_eq!(refusals.iter().find(|refusal| refusal.contains("OOM")), None);
        let written_to = trial.map().node_for("one");
        idle.retain(|&node| Some(trial.address(node)) != written_to);
    }
    assert!(idle.into_iter().any(|node| trial.reading(node, "survivor_bytes") > cleaned_before[&node]));
    assert_eq!(total(&trial, "relocated_bytes"), 0);
}

/// Whole pairs' garbage is used up early. The member that returns is then the only source of what it held.
/// Of the [`spread`] keys, those that are or have been in a node's files.
fn held_by(trial: &Trial, node: usize) -> BTreeSet<usize> {
    let disk = trial.fleet.data_directory(Memory(node)).join("disk");
    let files = ["journal", "image"].map(|name| std::fs::read(disk.join(name)).unwrap());
    let number = |record: &[u8]| str::from_utf8(record.get(..16)?).ok()?.split_once("}0vvvv")?.0.parse().ok();
    files.iter().flat_map(|file| file.split(|&byte| byte == b'{')).filter_map(number).collect()
}

#[test]
fn no_value_moves_however_long_outages_last() {
    const KEYS: usize = MOST_KEYS * 19 / 20;
    let mut trial = start();
    load(&mut trial, 0..KEYS);
    let before = [0, 1, 2].map(|node| held_by(&trial, node));
    assert!(before.iter().map(BTreeSet::len).sum::<usize>() > KEYS);
    for node in [Memory(1), Memory(0)] {
        trial.fleet.kill(node).unwrap();
        // A fifth of the keys are never written again.
        let hot = || std::iter::repeat_with(|| rand::random_range(..KEYS)).filter(|key| key % 5 > 0);
        for _ in 0..3 * KEYS / 500 {
            put(&mut trial, hot().take(500).map(spread));
        }
        trial.fleet.restart(node).unwrap();
        trial.await_safety();
    }
    assert!(total(&trial, "survivor_bytes") > MEMORY_BYTES);
    assert_eq!(total(&trial, "relocated_bytes"), 0);
    let arrived = |node| held_by(&trial, node).difference(&before[node]).filter(|&key| key % 5 == 0).count();
    // A name can be split between the journal and the image, so a few prove nothing.
    let arrived = (0..3).map(arrived).sum::<usize>();
    assert!(arrived <= KEYS / 1000, "{arrived} unchanged values reached nodes that had not held them");
    trial.check();
}

#[test]
fn a_paused_memory_node_makes_no_owner_depose_another() {
    let mut trial = start();
    load(&mut trial, 0..MOST_KEYS);
    let overwrite = |trial: &mut Trial, seconds| {
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(seconds) {
            put(trial, (0..1600).map(|_| spread(rand::random_range(..MOST_KEYS))));
        }
    };
    for node in [Memory(0), Memory(1)] {
        overwrite(&mut trial, 2);
        trial.fleet.freeze(node).unwrap();
        overwrite(&mut trial, 4);
        trial.fleet.thaw(node).unwrap();
        trial.await_safety();
    }
    assert!(total(&trial, "survivor_bytes") > 0);
    let logs = trial.compute_logs();
    assert_eq!(logs.lines().find(|line| line.contains("cause=Marked")), None);
}
