//! One thread's share of an export: reading keys in the cluster, and writing them to the destination.

use std::env;

use anyhow::{Result, bail};
use bytes::Bytes;
use tenure_resp::{Value, key_slot};

use crate::backup::save_partition;
use crate::cluster::Cluster;
use crate::destination::{Loader, delete};
use crate::foreign::Foreign;
use crate::pace::{Batcher, Pace};
use crate::record::{Omission, Record};

#[derive(Clone)]
pub(crate) enum Destination<'a> {
    Tenure(Cluster, &'a Loader),
    Foreign(Foreign, &'a Pace),
}

impl Destination<'_> {
    pub fn keep_alive(&mut self) -> Result<()> {
        if let Destination::Foreign(servers, _) = self { servers.keep_alive() } else { Ok(()) }
    }

    pub fn write(&mut self, records: Vec<Record>, gone: &[Bytes]) -> Result<()> {
        match self {
            Destination::Foreign(servers, pace) => {
                servers.write(&records, gone).map(|()| pace.record(&records))
            }
            Destination::Tenure(cluster, loader) => match loader.load(cluster, records)?.pop() {
                Some(Omission { key, reason }) => {
                    bail!("the destination refused \"{}\": {reason}", key.escape_ascii())
                }
                None => delete(cluster, gone),
            },
        }
    }
}

/// A clone has connections of its own.
#[derive(Clone)]
pub(crate) struct Exporter<'a> {
    pub source: Cluster,
    pub destination: Destination<'a>,
    /// Of reading.
    pub pace: &'a Pace,
    pub batcher: Batcher,
}

impl Exporter<'_> {
    pub fn copy_partition(&mut self, slot: u16) -> Result<()> {
        let mut saved = save_partition(&mut self.source, slot, self.pace, &env::temp_dir())?;
        saved.try_for_each(|records| self.destination.write(records?, &[]))
    }

    /// Makes the destination's keys what the cluster's are now. Returns how many exist.
    pub fn copy_keys(&mut self, mut keys: &[Bytes]) -> Result<usize> {
        let mut found = 0;
        while let Some(keys) = self.batcher.take(&mut keys) {
            let slots = Vec::from_iter(keys.iter().map(|key| key_slot(key)));
            let replies = self.source.pipeline(&slots, |index, connection| {
                connection.queue(&[b"TENURE.DUMP", &keys[index][..]])
            })?;
            let (mut records, mut gone) = (Vec::new(), Vec::new());
            for (key, reply) in keys.iter().zip(replies) {
                match self.record_of(key, &reply)? {
                    Some(record) => records.push(record),
                    None => gone.push(key.clone()),
                }
            }
            found += records.len();
            self.batcher.observe(&records);
            self.destination.write(records, &gone)?;
        }
        Ok(found)
    }

    fn record_of(&mut self, key: &Bytes, dump: &Value) -> Result<Option<Record>> {
        match (dump, dump.as_array()) {
            (_, Some([Value::Integer(kind), Value::Integer(deadline_ms), Value::Bulk(value)])) => {
                Ok(Some(Record {
                    key: key.clone(),
                    kind: *kind as u8,
                    deadline_ms: *deadline_ms as u64,
                    value: value.clone(),
                }))
            }
            (Value::Null, _) => Ok(None),
            // It is too large for one request.
            (Value::Error(_), _) => {
                let mut saved = save_partition(&mut self.source, key_slot(key), self.pace, &env::temp_dir())?;
                let find = |records: Vec<Record>| records.into_iter().find(|record| record.key == key);
                saved.find_map(|records| records.map(find).transpose()).transpose()
            }
            _ => bail!("the reply to TENURE.DUMP is malformed"),
        }
    }
}
