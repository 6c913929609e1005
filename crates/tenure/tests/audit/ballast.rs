//! Values that are written once and left alone, and where the memory nodes' files hold them.

use std::collections::BTreeSet;
use std::fs;
use std::ops::Range;

use tenure_audit::Reply;
use tenure_fleet::NodeId;

use crate::trial::*;

const MARK: &str = "<audited value ";

pub struct Ballast {
    pub keys: Range<usize>,
    filler_bytes: usize,
}

impl Ballast {
    pub fn store(trial: &mut Trial, keys: Range<usize>, filler_bytes: usize) -> Self {
        let ballast = Self { keys, filler_bytes };
        for key in ballast.keys.clone() {
            assert_eq!(trial.call(&["SET", &key.to_string(), &ballast.value(key)]), ok());
        }
        ballast
    }

    pub fn bytes(&self) -> u64 {
        (self.keys.len() * self.filler_bytes) as u64
    }

    #[track_caller]
    pub fn verify(&self, trial: &mut Trial) {
        for key in self.keys.clone() {
            let reply = trial.call(&["GET", &key.to_string()]);
            assert!(reply == Reply::Bulk(self.value(key).into()), "{key} is {:.200}", format!("{reply:?}"));
        }
    }

    fn value(&self, key: usize) -> String {
        format!("{MARK}{key:04}>{}", ".".repeat(self.filler_bytes))
    }
}

/// Which memory node's files hold which key's value.
pub fn placement(trial: &Trial) -> BTreeSet<(usize, NodeId)> {
    let mut found = BTreeSet::new();
    for node in trial.memory_nodes() {
        for file in fs::read_dir(trial.fleet.data_directory(node).join("disk")).unwrap() {
            let bytes = fs::read(file.unwrap().path()).unwrap();
            let numbers =
                bytes.windows(MARK.len() + 4).filter_map(|window| window.strip_prefix(MARK.as_bytes()));
            found.extend(
                numbers.filter_map(|number| Some((str::from_utf8(number).ok()?.parse().ok()?, node))),
            );
        }
    }
    found
}

pub fn holders(placement: &BTreeSet<(usize, NodeId)>, key: usize) -> Vec<NodeId> {
    placement.iter().filter_map(|&(held, node)| (held == key).then_some(node)).collect()
}
