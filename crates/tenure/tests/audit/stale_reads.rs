//! Reads that wait in a paused owner's socket while others overwrite the keys that it has cached.

use tenure_audit::{Connection, Reply};
use tenure_fleet::NodeId;

use crate::trial::*;

pub struct StaleReads {
    keys: Vec<String>,
    patient: Connection,
}

impl StaleReads {
    /// Has `owner` cache some of its keys, which no other round uses.
    pub fn prepare(trial: &mut Trial, owner: NodeId, round: usize) -> Self {
        trial.settle();
        let (map, address) = (trial.map(), trial.address(owner));
        let keys = (0..1000).map(|key| format!("{round}:{key}"));
        let keys: Vec<String> = keys.filter(|key| map.node_for(key) == Some(address)).take(20).collect();
        let mut patient = trial.connect(owner);
        for key in &keys {
            assert_eq!(trial.call(&["SET", key, "old"]), ok());
            patient.call(&["GET", key]).unwrap();
        }
        Self { keys, patient }
    }

    /// While the owner is paused: overwrites the keys at its heirs, and then asks it for them.
    pub fn send(&mut self, trial: &mut Trial) {
        for key in &self.keys {
            assert_eq!(trial.call(&["SET", key, "new"]), ok());
            self.patient.queue(&["GET", key]);
        }
        self.patient.flush().unwrap();
    }

    pub fn forbid_old_values(mut self) {
        for reply in self.keys.iter().map_while(|_| self.patient.receive().ok()) {
            assert!(matches!(reply, Reply::Error(_)) || reply == Reply::Bulk("new".into()), "{reply:?}");
        }
    }
}
