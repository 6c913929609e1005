//! Where values lie, judged by searching the memory nodes' files for them.

use std::collections::BTreeSet;
use std::fs;

use tenure_audit::Reply;
use tenure_fleet::NodeId::{self, Compute};

use crate::trial::*;

const KEYS: usize = 1000;
const MARK: &[u8] = b"<audited value ";

fn value(key: usize) -> String {
    format!("{}{key:04}>{}", MARK.escape_ascii(), ".".repeat(1000))
}

/// Which memory node's files hold which key's value.
fn placement(trial: &Trial) -> BTreeSet<(Vec<u8>, NodeId)> {
    let mut found = BTreeSet::new();
    for node in trial.fleet.ids().filter(|node| !node.is_compute()) {
        for file in ["disk/journal", "disk/image"] {
            let bytes = fs::read(trial.fleet.data_directory(node).join(file)).unwrap();
            let numbers = bytes.windows(MARK.len() + 4).filter_map(|window| window.strip_prefix(MARK));
            found.extend(numbers.map(|number| (number.to_vec(), node)));
        }
    }
    found
}

#[test]
fn no_join_leave_or_failure_copies_a_value_to_another_memory_node() {
    let mut trial = Trial::start(2, |config| (config.memory_nodes, config.memory_bytes) = (3, 32 * MIB));
    for key in 0..KEYS {
        assert_eq!(trial.call(&["SET", &key.to_string(), &value(key)]), ok());
    }
    let before = placement(&trial);
    // A write that met a slow copy was sent to a third node too.
    for key in 0..KEYS {
        let holders = before.iter().filter(|(number, _)| *number == format!("{key:04}").as_bytes()).count();
        assert!(if trial.copies == 1 { holders == 1 } else { holders >= 2 }, "{key} is on {holders} nodes");
    }
    trial.fleet.add_compute().unwrap();
    trial.fleet.add_compute().unwrap();
    trial.settle();
    trial.fleet.kill(Compute(0)).unwrap();
    trial.settle();
    trial.fleet.terminate(Compute(1)).unwrap();
    trial.fleet.wait_for_exit(Compute(1)).unwrap();
    trial.fleet.restart(NodeId::Memory(1)).unwrap();
    let joiner = trial.fleet.add_memory().unwrap();
    trial.settle();
    let added = trial.operate(&["add-memory", "--address", &trial.address(joiner).to_string()]);
    assert!(added.status.success(), "{added:?}");
    for key in 0..KEYS {
        assert_eq!(trial.call(&["GET", &key.to_string()]), Reply::Bulk(value(key).into()));
    }
    assert_eq!(placement(&trial).difference(&before).count(), 0);
}
