//! What only the compute nodes themselves can say: hit rates, moves and hot keys.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use serde::Serialize;
use tenure_fleet::{Client, Reply};

use super::ComputeNode;
use super::questions::{Questioner, field};

const HOT_KEYS_SHOWN: usize = 5;

/// All `None` for a node that did not answer.
#[derive(Default, Serialize)]
pub struct Counters {
    pub release: Option<String>,
    /// Its share of the nodes that the load needs.
    #[serde(skip)]
    pub nodes_needed: Option<f64>,
    /// Of reads, the share that needed no pool access.
    pub value_hit_rate: Option<f64>,
    /// Of reads, the share that needed only the record.
    pub pointer_hit_rate: Option<f64>,
    pub moves_in: Option<u64>,
    pub takeovers: Option<u64>,
    /// It is refusing puts.
    pub pool_full: Option<bool>,
}

#[derive(Serialize)]
pub struct HotKey {
    /// With all but printable ASCII escaped.
    pub key: String,
    pub slot: i64,
    pub reads_per_second: i64,
    pub writes_per_second: i64,
}

struct Answer {
    info: BTreeMap<String, String>,
    hot_keys: Result<Vec<HotKey>>,
}

#[derive(Default)]
pub struct Reader {
    /// Each node's value hits, pointer hits and misses at the last survey.
    last_reads: BTreeMap<String, [u64; 3]>,
}

impl Reader {
    /// Fills in the nodes' counters. Returns the cluster's hottest keys, and why some node's are left out, if so.
    pub fn ask_all(
        &mut self,
        questioner: &Questioner,
        nodes: &mut [ComputeNode],
    ) -> (Vec<HotKey>, Option<String>) {
        let mut nodes = Vec::from_iter(nodes.iter_mut().filter(|node| node.is_beating()));
        let ask = |client: &mut Client, info| Ok(Answer { info, hot_keys: hot_keys(client) });
        let answers = questioner.ask_all(nodes.iter().map(|node| &**node), Duration::ZERO, ask);
        let (earlier, mut failure) = (std::mem::take(&mut self.last_reads), None);
        let mut note = |node: &ComputeNode, error: anyhow::Error| {
            failure.get_or_insert(format!(
                "the figures of compute node {} are left out: {error:#}",
                node.address
            ));
        };
        let mut hot_keys = BTreeMap::<String, HotKey>::new();
        for (node, answer) in nodes.iter_mut().zip(answers) {
            let Ok(answer) = answer.map_err(|error| note(node, error)) else { continue };
            let number = |name: &str| answer.info.get(name)?.parse::<u64>().ok();
            let reads = ["cache_value_hits", "cache_pointer_hits", "cache_misses"]
                .map(|name| number(name).unwrap_or(0));
            let before = earlier.get(&node.id).copied().unwrap_or_default();
            let recent = [0, 1, 2].map(|kind| reads[kind].saturating_sub(before[kind]) as f64);
            let share = |kind: usize| {
                Some(recent[kind] / recent.iter().sum::<f64>()).filter(|share| share.is_finite())
            };
            node.counters = Counters {
                release: answer.info.get("tenure_version").cloned(),
                nodes_needed: answer.info.get("nodes_needed").and_then(|share| share.parse().ok()),
                value_hit_rate: share(0),
                pointer_hit_rate: share(1),
                moves_in: number("moves_in"),
                takeovers: number("takeovers"),
                pool_full: number("pool_full").map(|workers| workers > 0),
            };
            self.last_reads.insert(node.id.clone(), reads);
            for mut key in answer.hot_keys.map_err(|error| note(node, error)).unwrap_or_default() {
                if let Some(elsewhere) = hot_keys.get(&key.key) {
                    key.reads_per_second += elsewhere.reads_per_second;
                    key.writes_per_second += elsewhere.writes_per_second;
                }
                hot_keys.insert(key.key.clone(), key);
            }
        }
        let mut hot_keys: Vec<HotKey> = hot_keys.into_values().collect();
        hot_keys.sort_by_key(|key| -(key.reads_per_second + key.writes_per_second));
        hot_keys.truncate(HOT_KEYS_SHOWN);
        (hot_keys, failure)
    }
}

fn hot_keys(client: &mut Client) -> Result<Vec<HotKey>> {
    let hot = client.call(&["TENURE.HOT"])?;
    let Some(Reply::Array(keys)) = field(&hot, "keys") else { bail!("TENURE.HOT answered {hot:?}") };
    Ok(keys.iter().filter_map(hot_key).collect())
}

fn hot_key(map: &Reply) -> Option<HotKey> {
    use Reply::{Bulk, Integer};
    match ["key", "slot", "reads_per_second", "writes_per_second"].map(|name| field(map, name)) {
        [
            Some(Bulk(key)),
            Some(&Integer(slot)),
            Some(&Integer(reads_per_second)),
            Some(&Integer(writes_per_second)),
        ] => Some(HotKey { key: key.escape_ascii().to_string(), slot, reads_per_second, writes_per_second }),
        _ => None,
    }
}
