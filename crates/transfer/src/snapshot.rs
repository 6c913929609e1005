//! Reading one partition as it was at one instant, with `TENURE.SNAPSHOT`.

use std::cell::Cell;
use std::hash::{BuildHasher, RandomState};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use tenure_collections::PageId;
use tenure_resp::Value;

use crate::cluster::Cluster;
use crate::connection::printable;
use crate::pace::{Pace, Tally};
use crate::record::Record;

const PORTION_KEYS: usize = 128;
/// Well within the time that an owner keeps a snapshot which nobody reads.
const KEEP_ALIVE: Duration = Duration::from_secs(5);

/// Some of the partition, in no useful order.
#[derive(Default)]
pub(crate) struct Portion {
    pub records: Vec<Record>,
    /// Of collections, whose heads are among the records of any portion, or have been deleted.
    pub pages: Vec<(PageId, Bytes)>,
}

/// Gives `take` each portion, and whether it is the last. False if the owner lost the snapshot, or `take` returned false.
pub(crate) fn read(
    cluster: &mut Cluster,
    slot: u16,
    pace: &Pace,
    mut take: impl FnMut(Portion, bool) -> Result<bool>,
) -> Result<bool> {
    let (mut snapshot, mut tally) = (Snapshot::new(slot), Tally::default());
    while let Some(portion) = snapshot.next_portion(cluster, PORTION_KEYS)? {
        pace.charge_pieces(portion.pages.iter().map(|(_, page)| page.len()).sum(), &mut tally);
        let due = pace.charge(&portion.records, &mut tally);
        if !take(portion, snapshot.is_finished())? {
            break;
        }
        while !snapshot.is_finished() && due > Instant::now() + KEEP_ALIVE {
            sleep(KEEP_ALIVE);
            snapshot.next_portion(cluster, 0)?;
        }
        sleep(due.saturating_duration_since(Instant::now()));
        if snapshot.is_finished() {
            return Ok(true);
        }
    }
    pace.retract(tally);
    Ok(false)
}

struct Snapshot {
    slot: u16,
    id: Cell<u64>,
    /// `None` after the last portion.
    cursor: Option<u32>,
}

impl Snapshot {
    /// Its instant comes with the first portion.
    fn new(slot: u16) -> Snapshot {
        Snapshot { slot, id: Cell::new(0), cursor: Some(0) }
    }

    fn is_finished(&self) -> bool {
        self.cursor.is_none()
    }

    /// About `count` keys, or `None` from when the owner has lost the snapshot.
    fn next_portion(&mut self, cluster: &mut Cluster, count: usize) -> Result<Option<Portion>> {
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
                let (next, portion) = parse(&reply).context("the reply to TENURE.SNAPSHOT is malformed")?;
                self.cursor = next;
                Ok(Some(portion))
            }
        }
    }
}

fn parse(reply: &Value) -> Option<(Option<u32>, Portion)> {
    let [Value::Integer(next), Value::Array(entries)] = reply.as_array()? else { return None };
    let mut portion = Portion::default();
    for entry in entries {
        match entry.as_array()? {
            [Value::Bulk(key), Value::Integer(kind), Value::Integer(deadline), Value::Bulk(value)] => {
                let (kind, deadline_ms) = ((*kind).try_into().ok()?, (*deadline).try_into().ok()?);
                portion.records.push(Record { key: key.clone(), kind, deadline_ms, value: value.clone() });
            }
            [Value::Integer(collection), Value::Integer(number), Value::Bulk(page)] => {
                let id =
                    PageId { collection: collection.cast_unsigned(), number: (*number).try_into().ok()? };
                portion.pages.push((id, page.clone()));
            }
            _ => return None,
        }
    }
    let next = if *next == -1 { None } else { Some((*next).try_into().ok()?) };
    Some((next, portion))
}
