//! Compute nodes that die while partitions pass between them.

use tenure_audit::Recording;
use tenure_fleet::NodeId::{self, Compute};

use crate::trial::*;

const GIVER: NodeId = Compute(0);
const RECEIVER: NodeId = Compute(1);

/// How often a node has been judged dead for its silence alone, as happens on a starved machine.
fn convictions(trial: &Trial) -> usize {
    trial.compute_logs().matches("cause=Silent").count()
}

fn restart_stopped(trial: &mut Trial) {
    let running = trial.fleet.running();
    for node in [GIVER, RECEIVER].into_iter().filter(|node| !running.contains(node)) {
        trial.fleet.restart(node).unwrap();
    }
}

/// Has the giver leave, or the receiver join, and returns once a first partition has been handed over.
/// False if a conviction made the partitions change hands some other way.
fn begin_handover(trial: &mut Trial, recording: &Recording, is_leave: bool) -> bool {
    let convictions_before = convictions(trial);
    trial.settle();
    // The slot map cannot tell the giver from its dead predecessor at the same address.
    until("the giver holds partitions", || trial.reading(GIVER, "partitions") > 0);
    let counts = |trial: &Trial| ["moves_in", "takeovers"].map(|name| trial.reading(RECEIVER, name));
    let [moves_before, takeovers_before] = if is_leave {
        let before = counts(trial);
        trial.fleet.terminate(GIVER).unwrap();
        before
    } else {
        trial.fleet.kill(RECEIVER).unwrap();
        trial.settle();
        await_service(recording);
        trial.fleet.restart(RECEIVER).unwrap();
        [0, 0]
    };
    eventually("a first partition arrives", || {
        let [moves, takeovers] = counts(trial);
        if moves > moves_before {
            return Some(true);
        }
        let is_too_late =
            takeovers > takeovers_before || trial.fleet.state(GIVER).unwrap().exit_status().is_some();
        (is_too_late && convictions(trial) > convictions_before).then_some(false)
    })
}

/// The pool is slow, so that moves last long enough to be hit.
fn kill_in_mid_handover(victims: &[NodeId]) {
    let mut trial = Trial::start(2, |config| {
        config.memory_flags = vec!["--delay".into(), "2ms".into()];
        config.init_flags = vec!["--partitions".into(), "64".into()];
    });
    let mut recording = trial.record(|_| ());
    for round in rounds(4) {
        until("a handover begins", || {
            restart_stopped(&mut trial);
            begin_handover(&mut trial, &recording, round % 2 == 0)
        });
        let began = recording.now();
        victims.iter().for_each(|&node| trial.fleet.kill(node).unwrap());
        if trial.fleet.compute_addresses().is_empty() {
            trial.fleet.restart(RECEIVER).unwrap();
            recording.note_outage(began);
        }
        await_service(&recording);
    }
    restart_stopped(&mut trial);
    trial.judge(recording);
}

#[test]
fn the_giver_is_killed_in_mid_handover() {
    kill_in_mid_handover(&[GIVER]);
}

#[test]
fn the_receiver_is_killed_in_mid_handover() {
    kill_in_mid_handover(&[RECEIVER]);
}

#[test]
fn both_are_killed_in_mid_handover() {
    kill_in_mid_handover(&[GIVER, RECEIVER]);
}
