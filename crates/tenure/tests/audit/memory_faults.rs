//! What can befall one memory node of a pool of two copies. The fleet's links must be cuttable.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use rand::seq::SliceRandom;
use tenure_fleet::NodeId;

use crate::trial::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryFault {
    Crash,
    Freeze,
    Cut,
    Slow,
    /// It restarts on a copy of its disk that was taken a moment earlier, in the same boot.
    Rollback,
    Empty,
}

impl MemoryFault {
    /// Each kind once a round, in random order.
    pub fn shuffled() -> Vec<Self> {
        let kinds = [Self::Crash, Self::Freeze, Self::Cut, Self::Slow, Self::Rollback, Self::Empty];
        let mut faults = kinds.repeat(rounds(1).len());
        faults.shuffle(&mut rand::rng());
        faults
    }

    /// `beside` fail at the same moment.
    pub fn begin(self, trial: &mut Trial, victim: NodeId, beside: &[NodeId]) {
        let (disk, other_disk) = (trial.fleet.data_directory(victim), trial.path().join("other-disk"));
        if self == Self::Rollback {
            trial.fleet.freeze(victim).unwrap();
            copy_disk(&disk, &other_disk);
            trial.fleet.thaw(victim).unwrap();
            sleep_up_to(1500);
        } else if self == Self::Empty {
            fs::create_dir(&other_disk).unwrap();
        }
        match self {
            Self::Crash | Self::Rollback | Self::Empty => trial.fleet.kill(victim),
            Self::Freeze => trial.fleet.freeze(victim),
            Self::Cut => trial.fleet.cut(victim),
            Self::Slow => trial.fleet.slow(victim, Duration::from_millis(1 << rand::random_range(4..9))),
        }
        .unwrap();
        beside.iter().for_each(|&node| trial.fleet.kill(node).unwrap());
        if other_disk.exists() {
            fs::remove_dir_all(&disk).unwrap();
            fs::rename(&other_disk, &disk).unwrap();
            trial.fleet.restart(victim).unwrap();
            trial.await_listening(victim);
        }
    }

    /// Does what the manual asks, and returns when another memory node may fail.
    pub fn end(self, trial: &mut Trial, victim: NodeId) {
        match self {
            Self::Crash => trial.fleet.restart(victim).unwrap(),
            Self::Freeze => trial.fleet.thaw(victim).unwrap(),
            Self::Cut | Self::Slow => trial.fleet.heal(victim).unwrap(),
            Self::Rollback | Self::Empty => trial.repair(&[]),
        }
        trial.await_safety();
    }
}

pub fn copy_disk(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// The machine is gone, and its disk with it.
pub fn destroy(trial: &mut Trial, node: NodeId) {
    trial.fleet.kill(node).unwrap();
    fs::remove_dir_all(trial.fleet.data_directory(node)).unwrap();
}
