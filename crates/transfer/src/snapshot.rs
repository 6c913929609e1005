//! Reading one partition as it was at one instant, with `TENURE.SNAPSHOT`.

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};

use anyhow::{Context, Result, bail};
use tenure_resp::Value;

use crate::cluster::Cluster;
use crate::connection::printable;
use crate::record::Record;

pub(crate) struct Snapshot {
    slot: u16,
    id: Cell<u64>,
    /// `None` after the last page.
    cursor: Option<u32>,
}

impl Snapshot {
    /// Its instant comes with the first page.
    pub fn new(slot: u16) -> Snapshot {
        Snapshot { slot, id: Cell::new(0), cursor: Some(0) }
    }

    pub fn is_finished(&self) -> bool {
        self.cursor.is_none()
    }

    /// About `count` keys, or `None` from when the owner has lost the snapshot.
    pub fn next_page(&mut self, cluster: &mut Cluster, count: usize) -> Result<Option<Vec<Record>>> {
        let (slot, cursor) = (self.slot, self.cursor.expect("it is not finished"));
        let mut replies = cluster.pipeline(&[slot], |_, connection| {
            // A first request that was given up on may still run, and must not replace the snapshot of its retry.
            if cursor == 0 {
                self.id.set(RandomState::new().hash_one(slot) >> 1);
            }
            let numbers =
                [slot.into(), self.id.get(), cursor.into(), count as u64].map(|number| number.to_string());
            connection.queue(&[&["TENURE.SNAPSHOT".to_owned()][..], &numbers].concat());
        })?;
        match replies.remove(0) {
            Value::Null => Ok(None),
            Value::Error(text) => bail!("cannot read the partition of slot {slot}: {}", printable(&text)),
            reply => {
                let (next, records) =
                    parse_page(&reply).context("the reply to TENURE.SNAPSHOT is malformed")?;
                self.cursor = next;
                Ok(Some(records))
            }
        }
    }
}

fn parse_page(reply: &Value) -> Option<(Option<u32>, Vec<Record>)> {
    let [Value::Integer(next), Value::Array(entries)] = reply.as_array()? else { return None };
    let record = |entry: &Value| {
        let [Value::Bulk(key), Value::Integer(kind), Value::Integer(deadline), Value::Bulk(value)] =
            entry.as_array()?
        else {
            return None;
        };
        let (kind, deadline_ms) = ((*kind).try_into().ok()?, (*deadline).try_into().ok()?);
        Some(Record { key: key.clone(), kind, deadline_ms, value: value.clone() })
    };
    let next = if *next == -1 { None } else { Some((*next).try_into().ok()?) };
    Some((next, entries.iter().map(record).collect::<Option<_>>()?))
}
