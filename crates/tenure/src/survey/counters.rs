//! What only the compute nodes themselves can say: hit rates, moves and hot keys.

use std::collections::BTreeMap;
use std::net::ToSocketAddrs;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tenure_fleet::{Client, ClientOptions, Reply};
use tenure_tls::Trust;

use super::ComputeNode;

const PATIENCE: Duration = Duration::from_millis(500);
const NODES_AT_ONCE: usize = 32;
const HOT_KEYS_SHOWN: usize = 5;

/// All `None` for a node that did not answer.
#[derive(Default, Serialize)]
pub struct Counters {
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
    hot_keys: Vec<HotKey>,
}

pub struct Reader {
    options: ClientOptions,
    /// Each node's value hits, pointer hits and misses at the last survey.
    last_reads: BTreeMap<String, [u64; 3]>,
}

impl Reader {
    pub fn new(password_file: Option<&Path>, trust: Option<Trust>) -> Result<Reader> {
        let password = password_file.map(tenure_verbs::read_password).transpose()?;
        Ok(Reader {
            options: ClientOptions { timeout: PATIENCE, password, trust, source: None },
            last_reads: BTreeMap::new(),
        })
    }

    /// Fills in the nodes' counters, and returns the cluster's hottest keys.
    pub fn ask_all(&mut self, nodes: &mut [ComputeNode]) -> Vec<HotKey> {
        let (earlier, answers) = (std::mem::take(&mut self.last_reads), self.gather(nodes));
        let mut hot_keys = BTreeMap::<String, HotKey>::new();
        for (node, answer) in nodes.iter_mut().zip(answers) {
            let Some(answer) = answer else { continue };
            let number = |name: &str| answer.info.get(name)?.parse::<u64>().ok();
            let reads = ["cache_value_hits", "cache_pointer_hits", "cache_misses"]
                .map(|name| number(name).unwrap_or(0));
            let before = earlier.get(&node.id).copied().unwrap_or_default();
            let recent = [0, 1, 2].map(|kind| reads[kind].saturating_sub(before[kind]) as f64);
            let share = |kind: usize| {
                Some(recent[kind] / recent.iter().sum::<f64>()).filter(|share| share.is_finite())
            };
            node.counters = Counters {
                value_hit_rate: share(0),
                pointer_hit_rate: share(1),
                moves_in: number("moves_in"),
                takeovers: number("takeovers"),
                pool_full: number("pool_full").map(|workers| workers > 0),
            };
            self.last_reads.insert(node.id.clone(), reads);
            for mut key in answer.hot_keys {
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
        hot_keys
    }

    fn gather(&self, nodes: &[ComputeNode]) -> Vec<Option<Answer>> {
        let ask_each =
            |nodes: &[ComputeNode]| -> Vec<_> { nodes.iter().map(|node| self.ask(node)).collect() };
        thread::scope(|scope| {
            let shares = nodes.chunks(nodes.len().div_ceil(NODES_AT_ONCE).max(1));
            let askers: Vec<_> = shares.map(|share| scope.spawn(move || ask_each(share))).collect();
            askers.into_iter().flat_map(|asker| asker.join().expect("asking does not panic")).collect()
        })
    }

    fn ask(&self, node: &ComputeNode) -> Option<Answer> {
        let address = node
            .is_beating()
            .then_some(&node.address)?
            .to_socket_addrs()
            .ok()?
            .min_by_key(|address| address.is_ipv6())?;
        let trust =
            self.options.trust.as_ref().map(|trust| trust.for_address(&node.address)).transpose().ok()?;
        let mut client =
            Client::connect_with(address, &ClientOptions { trust, ..self.options.clone() }).ok()?;
        // The address may have passed to another node.
        let info = client.fields(&["INFO"]).ok().filter(|info| info.get("run_id") == Some(&node.id))?;
        let hot = client.call(&["TENURE.HOT"]).ok()?;
        let hot_keys = match field(&hot, "keys") {
            Some(Reply::Array(keys)) => keys.iter().filter_map(hot_key).collect(),
            _ => Vec::new(),
        };
        Some(Answer { info, hot_keys })
    }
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

fn field<'a>(map: &'a Reply, name: &str) -> Option<&'a Reply> {
    let Reply::Array(items) = map else { return None };
    items.chunks_exact(2).find(|pair| pair[0] == Reply::Bulk(name.into())).map(|pair| &pair[1])
}
