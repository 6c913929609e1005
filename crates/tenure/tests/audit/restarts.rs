//! Many nodes at once. The clients keep reading old keys, so one reported absent would be caught.

use std::thread::sleep;
use std::time::Duration;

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

/// C14. The second restart takes every owner with it.
#[test]
fn two_memory_nodes_restart_in_turn_while_the_third_is_down() {
    let mut trial = Trial::start(2, |config| (config.copies, config.memory_nodes) = (Some(2), 3));
    let (mut recording, mut nodes) = (trial.record(|_| ()), trial.memory_nodes());
    nodes.shuffle(&mut rand::rng());
    trial.await_safety();
    trial.fleet.kill(nodes[0]).unwrap();
    for victims in [vec![nodes[1]], [vec![nodes[2]], trial.compute_nodes()].concat()] {
        await_service(&recording);
        // Owners take over a second to agree that the first has stopped.
        sleep(Duration::from_secs(3));
        let began = recording.now();
        victims.iter().for_each(|&node| trial.fleet.kill(node).unwrap());
        victims.iter().for_each(|&node| trial.fleet.restart(node).unwrap());
        victims.iter().for_each(|&node| trial.await_listening(node));
        recording.note_outage(began);
    }
    await_service(&recording);
    trial.fleet.restart(nodes[0]).unwrap();
    trial.await_safety();
    trial.fleet.kill(nodes[1]).unwrap();
    await_service(&recording);
    trial.fleet.restart(nodes[1]).unwrap();
    trial.await_safety();
    trial.judge(recording);
}
