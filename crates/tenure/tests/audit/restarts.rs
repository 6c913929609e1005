//! Many nodes at once. The clients keep reading old keys, so one reported absent would be caught.

use rand::seq::SliceRandom;
use tenure_fleet::NodeId;

use crate::trial::*;

fn restart_in_random_order(include: fn(&NodeId) -> bool, longest_gap_ms: u64) {
    let mut trial = Trial::start(4, |config| config.memory_nodes = 4);
    let mut recording = trial.record(|_| ());
    let mut nodes: Vec<NodeId> = trial.fleet.ids().filter(include).collect();
    for _ in rounds(3) {
        let began = recording.now();
        nodes.shuffle(&mut rand::rng());
        nodes.iter().for_each(|&node| trial.fleet.kill(node).unwrap());
        nodes.shuffle(&mut rand::rng());
        for &node in &nodes {
            sleep_up_to(longest_gap_ms);
            trial.fleet.restart(node).unwrap();
        }
        // How long a memory node takes to read its disk is no part of the promise.
        nodes.iter().for_each(|&node| trial.await_listening(node));
        recording.note_outage(began);
        await_service(&recording);
        sleep_up_to(1500);
    }
    trial.judge(recording);
}

#[test]
fn every_compute_node_is_killed_at_once() {
    restart_in_random_order(|node| node.is_compute(), 1);
}

#[test]
fn every_memory_node_is_killed_at_once() {
    restart_in_random_order(|node| !node.is_compute(), 800);
}

#[test]
fn everything_is_restarted_in_random_order() {
    restart_in_random_order(|_| true, 800);
}
