//! Who serves which slots, in Tenure or in an import's source.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use tenure_host::host_and_port;
use tenure_resp::{SLOT_COUNT, Value};

use crate::connection::{Connection, printable};

/// Each range's first slot, and its owner's address.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct SlotMap(BTreeMap<u16, String>);

impl SlotMap {
    pub fn fetch(connection: &mut Connection, asked: &str) -> Result<SlotMap> {
        let reply = connection.call(&["CLUSTER", "SLOTS"])?;
        let ranges = reply
            .as_array()
            .and_then(|ranges| ranges.iter().map(|range| parse_range(range, asked)).collect());
        let mut ranges: Vec<_> = ranges.with_context(|| format!("{asked} sent a malformed slot map"))?;
        ranges.sort();
        let covered = ranges
            .iter()
            .try_fold(0, |next, (first, last, _)| (*first == next).then(|| last.saturating_add(1)));
        ensure!(
            covered == Some(SLOT_COUNT),
            "the cluster at {asked} is not ready: it does not serve every slot"
        );
        Ok(SlotMap(ranges.into_iter().map(|(first, _, owner)| (first, owner)).collect()))
    }

    pub fn nodes(&self) -> BTreeSet<&str> {
        self.0.values().map(String::as_str).collect()
    }

    pub fn owner(&self, slot: u16) -> &str {
        self.0.range(..=slot).next_back().expect("a range starts at slot 0").1
    }
}

fn parse_range(range: &Value, asked: &str) -> Option<(u16, u16, String)> {
    let [Value::Integer(first), Value::Integer(last), Value::Array(node), ..] = range.as_array()? else {
        return None;
    };
    let [host, Value::Integer(port), ..] = &node[..] else { return None };
    let host = match host.as_text().unwrap_or_default() {
        "" => host_and_port(asked)?.0,
        host => host,
    };
    let address = if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") };
    Some((u16::try_from(*first).ok()?, u16::try_from(*last).ok()?, printable(address.as_bytes())))
}
