//! Writing records into Valkey or Redis, with ordinary commands.
//!
//! A lost connection ends the export. What was sent on it could still land on a later write, and nothing there would stop it.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use tenure_commands::{Database, STRING, has_own_deadline, rebuild};
use tenure_resp::{Value, key_slot};

use crate::cluster::PATIENCE;
use crate::connection::{Connection, Endpoint, printable};
use crate::follow::lock;
use crate::parts::{is_large, parts_of, staging_prefix};
use crate::record::Record;
use crate::slot_map::SlotMap;

/// With a library's name, the catalog's field that has its text.
const LIBRARY: &[u8] = b"library ";
/// On one connection.
const MOST_UNANSWERED_BYTES: usize = 256 << 10;

pub(crate) struct Foreign {
    seed: Endpoint,
    /// `None` if it is not a cluster.
    slots: Option<SlotMap>,
    pipes: BTreeMap<(String, Database), Pipe>,
    /// The names of those that any clone has loaded.
    libraries: Arc<Mutex<Vec<Vec<u8>>>>,
}

/// A client of the same servers, with connections of its own.
impl Clone for Foreign {
    fn clone(&self) -> Foreign {
        Foreign { libraries: self.libraries.clone(), ..Foreign::new(self.seed.clone(), self.slots.clone()) }
    }
}

impl Foreign {
    pub fn new(seed: Endpoint, slots: Option<SlotMap>) -> Foreign {
        Foreign { seed, slots, pipes: BTreeMap::new(), libraries: Arc::default() }
    }

    /// Each key is replaced in one step.
    pub fn write(&mut self, records: &[Record], gone: &[Bytes]) -> Result<()> {
        for record in records {
            match Database::of(&record.key) {
                (Database::SYSTEM, _) => self.load_functions(Some(record))?,
                (database, key) => self
                    .pipe_for(database, key)?
                    .put(&Record { key: record.key.slice_ref(key), ..record.clone() })?,
            }
        }
        for stored in gone {
            match Database::of(stored) {
                (Database::SYSTEM, _) => self.load_functions(None)?,
                (database, key) => self.pipe_for(database, key)?.send(stored, &[b"UNLINK", key])?,
            }
        }
        self.pipes.values_mut().try_for_each(|pipe| pipe.connection.flush())?;
        self.pipes.values_mut().try_for_each(Pipe::settle)
    }

    pub fn keep_alive(&mut self) -> Result<()> {
        self.pipes.values_mut().try_for_each(|pipe| pipe.connection.call(&["PING"]).map(drop))
    }

    /// Gives every primary the catalog's libraries, and deletes those that only an earlier catalog had.
    fn load_functions(&mut self, catalog: Option<&Record>) -> Result<()> {
        let (mut libraries, what) = (BTreeMap::new(), Bytes::from("a library of functions"));
        if let Some(Record { kind, value, .. }) = catalog {
            rebuild(b"", *kind, &parts_of(value).unwrap_or(vec![value.clone()]), &mut |command| {
                let fields = command[2..].as_chunks().0.iter();
                libraries.extend(
                    fields.filter_map(|[name, text]| {
                        Some((name.strip_prefix(LIBRARY)?.to_vec(), text.to_vec()))
                    }),
                );
                anyhow::Ok(())
            })?;
        }
        let earlier = std::mem::replace(&mut *lock(&self.libraries), libraries.keys().cloned().collect());
        let primaries = self.slots.as_ref().map_or([&self.seed.address[..]].into(), SlotMap::nodes);
        for address in Vec::from_iter(primaries.into_iter().map(String::from)) {
            let pipe = self.pipe_to(address, Database::MAIN)?;
            for name in earlier.iter().filter(|&name| !libraries.contains_key(name)) {
                pipe.send(&what, &[b"FUNCTION", b"DELETE", name])?;
            }
            libraries
                .values()
                .try_for_each(|text| pipe.send(&what, &[b"FUNCTION", b"LOAD", b"REPLACE", text]))?;
        }
        Ok(())
    }

    fn pipe_for(&mut self, database: Database, key: &[u8]) -> Result<&mut Pipe> {
        let address = self.slots.as_ref().map_or(&self.seed.address[..], |slots| slots.owner(key_slot(key)));
        self.pipe_to(address.to_owned(), database)
    }

    fn pipe_to(&mut self, address: String, database: Database) -> Result<&mut Pipe> {
        Ok(match self.pipes.entry((address, database)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let mut connection = Connection::open(&self.seed.at(&entry.key().0))?;
                connection.wait_up_to(PATIENCE)?;
                if database != Database::MAIN {
                    connection.call(&["SELECT", &database.number().to_string()])?;
                }
                entry.insert(Pipe { connection, unanswered: Vec::new(), unanswered_bytes: 0 })
            }
        })
    }
}

struct Pipe {
    connection: Connection,
    /// The key that each command is for.
    unanswered: Vec<Bytes>,
    unanswered_bytes: usize,
}

impl Pipe {
    fn put(&mut self, record @ Record { key, kind, deadline_ms, value }: &Record) -> Result<()> {
        let deadline =
            (*deadline_ms != 0 && has_own_deadline(*kind)).then(|| deadline_ms.to_string().into_bytes());
        if *kind == STRING {
            return match deadline {
                Some(deadline) => self.send(key, &[b"SET", key, value, b"PXAT", &deadline]),
                None => self.send(key, &[b"SET", key, value]),
            };
        }
        if is_large(record) {
            // The same in every run, so that the next removes what a stopped one has left.
            let staging = [staging_prefix(key_slot(key)).as_bytes(), key].concat();
            let parts = parts_of(value)
                .with_context(|| format!("the value of \"{}\" is malformed", key.escape_ascii()))?;
            self.send(key, &[b"UNLINK", &staging])?;
            rebuild(&staging, *kind, &parts, &mut |command| self.send(key, command))?;
            self.settle()?;
            self.begin_replacing(key)?;
            self.send(key, &[b"RENAME", &staging, key])?;
        } else {
            self.begin_replacing(key)?;
            rebuild(key, *kind, &[value], &mut |command| self.send(key, command))?;
        }
        deadline.map_or(Ok(()), |deadline| self.send(key, &[b"PEXPIREAT", key, &deadline]))?;
        self.send(key, &[b"EXEC"])
    }

    fn begin_replacing(&mut self, key: &Bytes) -> Result<()> {
        self.send(key, &[b"MULTI"])?;
        self.send(key, &[b"UNLINK", key])
    }

    fn send(&mut self, key: &Bytes, command: &[&[u8]]) -> Result<()> {
        self.connection.queue(command);
        self.unanswered.push(key.clone());
        self.unanswered_bytes += command.iter().map(|word| word.len()).sum::<usize>();
        if self.unanswered_bytes > MOST_UNANSWERED_BYTES { self.settle() } else { Ok(()) }
    }

    fn settle(&mut self) -> Result<()> {
        self.unanswered_bytes = 0;
        for key in self.unanswered.drain(..) {
            let reply = self.connection.receive()?;
            for reply in reply.as_array().unwrap_or(std::slice::from_ref(&reply)) {
                if let Value::Error(text) = reply {
                    bail!(
                        "{} refused \"{}\": {}",
                        self.connection.address(),
                        key.escape_ascii(),
                        printable(text)
                    );
                }
            }
        }
        Ok(())
    }
}
