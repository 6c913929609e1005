//! What can befall one compute node. The fleet's links must be cuttable.

use rand::seq::SliceRandom;
use tenure_audit::Recording;
use tenure_fleet::NodeId;

use crate::trial::*;

#[derive(Clone, Copy)]
pub enum Fault {
    Crash,
    Freeze,
    Cut,
    /// What the node last sent reaches the pool long after its death.
    CrashWhileCut,
    Leave,
}

impl Fault {
    /// Each kind `times` times a round, in random order.
    pub fn shuffled(times: usize) -> Vec<Self> {
        let kinds = [Self::Crash, Self::Freeze, Self::Cut, Self::CrashWhileCut, Self::Leave];
        let mut faults = kinds.repeat(rounds(times).len());
        faults.shuffle(&mut rand::rng());
        faults
    }

    /// Returns with the victim running again.
    pub fn strike(self, trial: &mut Trial, victim: NodeId, recording: &Recording) {
        self.strike_until(trial, victim, || match self {
            Self::Crash => sleep_up_to(500),
            Self::Freeze => sleep_up_to(2000),
            Self::Cut => sleep_up_to(3000),
            Self::CrashWhileCut => await_service(recording),
            Self::Leave => {}
        });
    }

    /// The fault lasts until `wait` returns.
    pub fn strike_until(self, trial: &mut Trial, victim: NodeId, wait: impl FnOnce()) {
        let fleet = &mut trial.fleet;
        match self {
            Self::Crash => fleet.kill(victim).map(|()| wait()).and_then(|()| fleet.restart(victim)),
            Self::Freeze => fleet.freeze(victim).map(|()| wait()).and_then(|()| fleet.thaw(victim)),
            Self::Cut => fleet.cut(victim).map(|()| wait()).and_then(|()| fleet.heal(victim)),
            Self::CrashWhileCut => {
                fleet.cut(victim).unwrap();
                sleep_up_to(100);
                fleet.kill(victim).unwrap();
                wait();
                fleet.heal(victim).and_then(|()| fleet.restart(victim))
            }
            Self::Leave => {
                fleet.terminate(victim).unwrap();
                assert!(fleet.wait_for_exit(victim).unwrap().success());
                wait();
                fleet.restart(victim)
            }
        }
        .unwrap();
    }
}
