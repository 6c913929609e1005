//! One thread's share of an export: reading keys in the cluster, and writing them to the destination.

use std::env;

use anyhow::{Result, bail};
use bytes::Bytes;
use tenure_commands::Database;
use tenure_resp::{Value, key_slot};

use crate::backup::save_partition;
use crate::catalog::{Catalog, LeftOut};
use crate::cluster::Cluster;
use crate::destination::{Loader, delete};
use crate::follow::lock;
use crate::foreign::Foreign;
use crate::libraries::Shelf;
use crate::node::Node;
use crate::pace::{Batcher, Pace};
use crate::permit::Permit;
use crate::record::{Omission, Record, is_copied, is_data};

#[derive(Clone)]
pub(crate) enum Destination<'a> {
    Tenure(Cluster, &'a Loader),
    Foreign(Foreign, &'a Loader),
}

impl Destination<'_> {
    pub fn permit(&mut self) -> &mut Permit {
        match self {
            Destination::Tenure(cluster, _) => &mut cluster.permit,
            Destination::Foreign(servers, _) => &mut servers.permit,
        }
    }

    pub fn write(&mut self, mut records: Vec<Record>, mut gone: Vec<Bytes>) -> Result<()> {
        let emptied = gone.contains(&Database::catalog_key()).then(Catalog::default);
        gone.retain(|key| is_data(key));
        if let Some(catalog) = Catalog::take_from(&mut records)?.or(emptied)
            && let Some((what, reason)) = self.load_catalog(&catalog)?.pop()
        {
            bail!("the destination refused {what}: {reason}");
        }
        match self {
            Destination::Foreign(servers, loader) => {
                servers.write(&records, &gone).map(|()| loader.pace.record(&records))
            }
            Destination::Tenure(cluster, loader) => match loader.load(cluster, records)?.pop() {
                Some(Omission { key, reason }) => {
                    bail!("the destination refused \"{}\": {reason}", key.escape_ascii())
                }
                None => delete(cluster, &gone),
            },
        }
    }

    fn load_catalog(&mut self, catalog: &Catalog) -> Result<LeftOut> {
        self.permit().check()?;
        match self {
            Destination::Tenure(cluster, loader) => loader.load_catalog(cluster, catalog),
            Destination::Foreign(servers, loader) => {
                let mut left_out = Vec::new();
                for primary in servers.primaries() {
                    let shelf = Shelf(&mut |command| servers.ask(&primary, command));
                    left_out.extend(lock(&loader.copied).copy_libraries(
                        &catalog.libraries,
                        shelf,
                        loader.existing,
                    )?);
                }
                Ok(left_out)
            }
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
        saved.try_for_each(|records| self.destination.write(records?, Vec::new()))
    }

    /// Makes the destination's keys what the cluster's are now. Returns how many exist.
    pub fn copy_keys(&mut self, keys: &[Bytes]) -> Result<usize> {
        let keys = Vec::from_iter(keys.iter().filter(|key| is_copied(key)).cloned());
        let (mut keys, mut found) = (&keys[..], 0);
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
            self.destination.write(records, gone)?;
        }
        Ok(found)
    }

    /// Once all has been copied. `nodes`: those of a destination that is not Tenure.
    pub fn confirm(&mut self, nodes: &mut [Node]) -> Result<()> {
        self.source.confirm()?;
        match &mut self.destination {
            Destination::Tenure(cluster, _) => cluster.confirm(),
            Destination::Foreign(..) => nodes.iter_mut().try_for_each(Node::confirm),
        }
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
