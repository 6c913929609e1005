//! What is copied besides keys: libraries, and the setting for events.
//!
//! S62: a tool never writes the catalog as a key. It copies each library by its name, and removes only those that it has
//! copied itself.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use bytes::Bytes;
use tenure_commands::{Database, rebuild};
use tenure_resp::Value;

use crate::cluster::Cluster;
use crate::connection::printable;
use crate::destination::Existing;
use crate::libraries::{Libraries, Shelf};
use crate::parts::parts_of;
use crate::record::{Record, is_data};
use crate::writing::change_catalog;

/// With a library's name, the catalog's field that has its text.
const LIBRARY: &[u8] = b"library ";
const EVENTS: &str = "notify-keyspace-events";

/// What was left out, and why.
pub(crate) type LeftOut = Vec<(String, String)>;

#[derive(Default)]
pub(crate) struct Catalog {
    pub libraries: Libraries,
    /// Empty if events are off.
    pub events: Bytes,
}

impl Catalog {
    /// Leaves only clients' keys.
    pub fn take_from(records: &mut Vec<Record>) -> Result<Option<Catalog>> {
        let catalog = records.iter().find(|record| record.key == Database::catalog_key()).map(Catalog::of);
        records.retain(|record| is_data(&record.key));
        catalog.transpose()
    }

    fn of(Record { kind, value, .. }: &Record) -> Result<Catalog> {
        let mut catalog = Catalog::default();
        rebuild(b"", *kind, &parts_of(value).unwrap_or(vec![value.clone()]), &mut |command| {
            for [field, value] in command[2..].as_chunks().0 {
                let value = Bytes::copy_from_slice(value);
                match field.strip_prefix(LIBRARY) {
                    Some(name) => drop(catalog.libraries.insert(Bytes::copy_from_slice(name), value)),
                    None if *field == EVENTS.as_bytes() => catalog.events = value,
                    None => {}
                }
            }
            anyhow::Ok(())
        })?;
        Ok(catalog)
    }
}

/// What a run has copied, and so must follow if the source changes it.
#[derive(Default)]
pub(crate) struct Copied {
    libraries: BTreeSet<Bytes>,
    has_events: bool,
}

impl Copied {
    /// For a cluster that is to have only what its source has.
    pub fn everything_in(cluster: &mut Cluster) -> Result<Copied> {
        let libraries = Shelf(&mut |command| cluster.ask(command)).list()?;
        Ok(Copied { libraries: libraries.into_keys().collect(), has_events: true })
    }

    pub fn copy_libraries(
        &mut self,
        wanted: &Libraries,
        mut shelf: Shelf<'_>,
        existing: Existing,
    ) -> Result<LeftOut> {
        self.libraries.extend(wanted.keys().cloned());
        // Otherwise the user needs no right to FUNCTION.
        if self.libraries.is_empty() {
            return Ok(Vec::new());
        }
        let present = shelf.list()?;
        let copies = present.keys().filter(|&name| self.libraries.contains(name));
        copies.filter(|&name| !wanted.contains_key(name)).try_for_each(|name| shelf.delete(name))?;
        let mut refused = match existing {
            Existing::Replaced | Existing::Followed => shelf.replace(wanted)?,
            Existing::Kept | Existing::Unexpected => shelf.add(wanted)?,
        };
        refused.retain(|name, _| existing != Existing::Kept || !present.contains_key(name));
        Ok(refused
            .into_iter()
            .map(|(name, why)| (format!("the library \"{}\"", name.escape_ascii()), why))
            .collect())
    }

    /// A cluster keeps a setting of its own, on which its subscribers rely.
    pub fn copy_events(&mut self, wanted: &Bytes, cluster: &mut Cluster) -> Result<LeftOut> {
        if wanted.is_empty() && !self.has_events {
            return Ok(Vec::new());
        }
        let mut reply = cluster.ask(&[b"CONFIG", b"GET", EVENTS.as_bytes()])?;
        if let Some([_, Value::Bulk(own)]) = reply.as_array() {
            self.has_events |= own.is_empty() || own == wanted;
            if !self.has_events {
                eprintln!(
                    "The cluster keeps its own {EVENTS}, {}. The source has {}.",
                    printable(own),
                    printable(wanted)
                );
            }
            if !self.has_events || own == wanted {
                return Ok(Vec::new());
            }
            reply = change_catalog(cluster, &[b"CONFIG", b"SET", EVENTS.as_bytes(), wanted])?;
        }
        match reply {
            Value::Status(_) => Ok(Vec::new()),
            Value::Error(text) => Ok(vec![(format!("the setting {EVENTS}"), printable(&text))]),
            _ => bail!("the reply to CONFIG is malformed"),
        }
    }
}
