//! Writing records into Valkey or Redis, with ordinary commands.
//!
//! S86: keys are watched before they are written, so a write that arrives late lands on no later one. A connection that is lost
//! with a write unanswered ends the export.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::hash::{BuildHasher, RandomState};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tenure_commands::{Database, STRING, may_have_field_deadlines, rebuild};
use tenure_resp::{SLOT_COUNT, Value, key_slot};

use crate::cluster::PATIENCE;
use crate::connection::Connection;
use crate::fuse::Fuse;
use crate::libraries::LIST;
use crate::node::Node;
use crate::parts::{is_large, parts_of};
use crate::permit::Permit;
use crate::record::Record;
use crate::staging::{Staging, insist_on_success};

/// On one connection.
const MOST_UNANSWERED_BYTES: usize = 256 << 10;
/// A server's time to watch them grows with the square.
const MOST_KEYS_AT_ONCE: usize = 64;

pub(crate) struct Foreign {
    /// The server, or each primary of a cluster.
    nodes: Vec<Node>,
    pipes: BTreeMap<(String, Database), Pipe>,
    pub permit: Permit,
}

/// A client of the same servers, with connections of its own.
impl Clone for Foreign {
    fn clone(&self) -> Foreign {
        Foreign { permit: self.permit.clone(), ..Foreign::new(self.nodes.clone()) }
    }
}

impl Foreign {
    pub fn new(nodes: Vec<Node>) -> Foreign {
        Foreign { nodes, pipes: BTreeMap::new(), permit: Permit::default() }
    }

    pub fn primaries(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.endpoint.address.clone()).collect()
    }

    /// Runs a command about libraries.
    pub fn ask(&mut self, primary: &str, command: &[&[u8]]) -> Result<Value> {
        self.drop_closed_pipes()?;
        let is_there = |&slot: &u16| self.nodes[0].slots.as_ref().is_none_or(|it| it.owner(slot) == primary);
        let slot = (0..SLOT_COUNT).find(is_there).expect("primaries are found by their slots");
        let permit = if command == LIST { Permit::default() } else { self.permit.clone() };
        let Pipe { connection, .. } = self.pipe_to(primary.into(), Database::MAIN)?;
        while let Some(fuse) = Fuse::new(&permit, slot)? {
            let mut reply = None;
            for words in fuse.commands() {
                connection.call(&Vec::from_iter(words.iter().map(String::as_str)))?;
            }
            connection.call(&["MULTI"])?;
            if fuse.is_sound(&permit)? {
                connection.queue(command);
                reply = Some(connection.receive()?).filter(|queued| matches!(queued, Value::Error(_)));
            }
            connection.queue(&["EXEC"]);
            match connection.receive()? {
                Value::Array(mut replies) => reply = replies.pop(),
                Value::Null => {}
                refusal => reply = reply.or(Some(refusal)),
            }
            connection.call(&["UNLINK", &fuse.key])?;
            if let Some(reply) = reply {
                return Ok(reply);
            }
        }
        connection.queue(command);
        connection.receive()
    }

    /// A server may close a connection that is idle. All that was sent on it has been answered, so another can take its place.
    fn drop_closed_pipes(&mut self) -> Result<()> {
        let count = self.pipes.len();
        self.pipes.retain(|_, Pipe { connection, unanswered, .. }| {
            assert!(unanswered.is_empty(), "a write that failed has ended the export");
            connection.queue(&["PING"]);
            connection.flush().is_ok()
        });
        self.pipes.retain(|_, pipe| pipe.connection.receive().is_ok());
        if self.pipes.len() < count { self.nodes.iter_mut().try_for_each(Node::confirm) } else { Ok(()) }
    }

    /// Each key is replaced in one step.
    pub fn write(&mut self, records: &[Record], gone: &[Bytes]) -> Result<()> {
        self.drop_closed_pipes()?;
        let permit = self.permit.clone();
        for record in records {
            let (database, key) = Database::of(&record.key);
            let record = Record { key: record.key.slice_ref(key), ..record.clone() };
            let pipe = self.pipe_for(database, key)?;
            let change = pipe.prepare(&record, &permit)?;
            pipe.add(change);
            // Or its staging key could expire while the next one is built.
            if is_large(&record) {
                self.drain(&permit)?;
            }
        }
        for stored in gone {
            let (database, key) = Database::of(stored);
            let mut change = Change { key: stored.slice_ref(key), commands: Vec::new() };
            change.push(&[b"UNLINK", key]);
            self.pipe_for(database, key)?.add(change);
        }
        self.drain(&permit)
    }

    fn drain(&mut self, permit: &Permit) -> Result<()> {
        let (mut left, mut progressed_at) = (usize::MAX, Instant::now());
        while left > 0 {
            self.pipes.values_mut().try_for_each(|pipe| pipe.advance(permit))?;
            self.pipes.values_mut().try_for_each(Pipe::settle)?;
            if std::mem::replace(&mut left, self.pipes.values().map(Pipe::unwritten).sum()) > left {
                progressed_at = Instant::now();
            }
            ensure!(
                progressed_at.elapsed() < PATIENCE,
                "others have kept writing the same keys at the destination for {PATIENCE:?}; stop them"
            );
        }
        Ok(())
    }

    fn pipe_for(&mut self, database: Database, key: &[u8]) -> Result<&mut Pipe> {
        let Node { endpoint, slots, .. } = &self.nodes[0];
        let address = slots.as_ref().map_or(&endpoint.address[..], |slots| slots.owner(key_slot(key)));
        self.pipe_to(address.to_owned(), database)
    }

    fn pipe_to(&mut self, address: String, database: Database) -> Result<&mut Pipe> {
        Ok(match self.pipes.entry((address, database)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let mut connection = Connection::open(&self.nodes[0].endpoint.at(&entry.key().0))?;
                connection.wait_up_to(PATIENCE)?;
                if database != Database::MAIN {
                    connection.call(&["SELECT", &database.number().to_string()])?;
                }
                entry.insert(Pipe {
                    connection,
                    unanswered: Vec::new(),
                    unanswered_bytes: 0,
                    is_clustered: self.nodes[0].slots.is_some(),
                    waiting: BTreeMap::new(),
                    watched: Vec::new(),
                    fuse: None,
                    sent: Vec::new(),
                    at_once: MOST_KEYS_AT_ONCE,
                })
            }
        })
    }
}

/// What replaces or deletes one key, inside a transaction.
struct Change {
    key: Bytes,
    commands: Vec<Vec<Vec<u8>>>,
}

impl Change {
    fn push(&mut self, command: &[&[u8]]) {
        self.commands.push(command.iter().map(|word| word.to_vec()).collect());
    }
}

struct Pipe {
    connection: Connection,
    /// The key that each command is for.
    unanswered: Vec<Bytes>,
    unanswered_bytes: usize,
    is_clustered: bool,
    /// By slot, if a transaction can have only one.
    waiting: BTreeMap<u16, Vec<Change>>,
    watched: Vec<Change>,
    fuse: Option<Fuse>,
    /// Those of the transaction that is unanswered.
    sent: Vec<Change>,
    /// How many the next transaction may have.
    at_once: usize,
}

impl Pipe {
    /// Builds a large collection under another name.
    fn prepare(&mut self, record: &Record, permit: &Permit) -> Result<Change> {
        let Record { key, kind, deadline_ms, value } = record;
        let malformed = || format!("the value of \"{}\" is malformed", key.escape_ascii());
        let parts = is_large(record).then(|| parts_of(value).with_context(malformed)).transpose()?;
        let entry = tenure_commands::Entry {
            kind: *kind,
            deadline_ms: Some(*deadline_ms).filter(|&ms| ms != 0),
            value: parts.iter().flatten().last().unwrap_or(value),
        };
        let deadline = entry.own_deadline_ms().map(|ms| ms.to_string().into_bytes());
        let mut change = Change { key: key.clone(), commands: Vec::new() };
        if *kind == STRING {
            match deadline {
                Some(deadline) => change.push(&[b"SET", key, value, b"PXAT", &deadline]),
                None => change.push(&[b"SET", key, value]),
            }
            return Ok(change);
        }
        if let Some(parts) = parts {
            assert!(self.watched.is_empty() && self.unanswered.is_empty(), "staging ends any watch");
            let mut staging = Staging::new(&mut self.connection, permit, key);
            let name = staging.name.clone().into_bytes();
            // If the staging key has gone, this fails, and the key is kept.
            change.push(&[b"RENAME", &name, key]);
            change.push(&[b"PERSIST", key]);
            if may_have_field_deadlines(*kind) {
                // This field keeps the key there to be renamed, should all the others expire.
                let anchor = format!("tenure:{:x}", RandomState::new().hash_one(()));
                staging.add(&[b"HSET", &name, anchor.as_bytes(), b""])?;
                change.push(&[b"HDEL", key, anchor.as_bytes()]);
            }
            rebuild(&name, *kind, &parts, &mut |command| staging.add(command))?;
            staging.commit()?;
        } else {
            change.push(&[b"UNLINK", key]);
            rebuild(key, *kind, &[value], &mut |command| {
                change.push(command);
                anyhow::Ok(())
            })?;
        }
        deadline.inspect(|deadline| change.push(&[b"PEXPIREAT", key, deadline]));
        Ok(change)
    }

    fn add(&mut self, change: Change) {
        let slot = if self.is_clustered { key_slot(&change.key) } else { 0 };
        self.waiting.entry(slot).or_default().push(change);
    }

    fn unwritten(&self) -> usize {
        self.watched.len() + self.waiting.values().map(Vec::len).sum::<usize>()
    }

    /// Sends the changes that are watched, and watches the next.
    fn advance(&mut self, permit: &Permit) -> Result<()> {
        assert!(self.unanswered.is_empty(), "S86: the keys are watched before the permit is checked");
        permit.check()?;
        let (mut watched, fuse) = (std::mem::take(&mut self.watched), self.fuse.take());
        if let Some(first) = watched.first().map(|change| change.key.clone()) {
            if !fuse.as_ref().map_or(Ok(true), |fuse| fuse.is_sound(permit))? {
                watched.drain(..).for_each(|change| self.add(change));
            }
            self.send(&first, &["MULTI"])?;
            for Change { key, commands } in &watched {
                commands.iter().try_for_each(|command| self.send(key, command))?;
            }
            self.sent = watched;
            self.send(&first, &["EXEC"])?;
        }
        if let Some(Fuse { key, .. }) = fuse {
            self.send(&key.clone().into(), &["UNLINK", &key])?;
        }
        if let Some(mut slot) = self.waiting.first_entry() {
            let kept = slot.get().len().saturating_sub(self.at_once);
            self.watched = if kept == 0 { slot.remove() } else { slot.get_mut().split_off(kept) };
            let keys = self.watched.iter().map(|change| change.key.clone());
            let command = Vec::from_iter([Bytes::from("WATCH")].into_iter().chain(keys));
            self.send(&command[1], &command)?;
            if let Some(fuse) = Fuse::new(permit, key_slot(&command[1]))? {
                fuse.commands()
                    .iter()
                    .try_for_each(|command| self.send(&fuse.key.clone().into(), command))?;
                self.fuse = Some(fuse);
            }
        }
        self.connection.flush()
    }

    fn send(&mut self, key: &Bytes, command: &[impl AsRef<[u8]>]) -> Result<()> {
        self.connection.queue(command);
        self.unanswered.push(key.clone());
        self.unanswered_bytes += command.iter().map(|word| word.as_ref().len()).sum::<usize>();
        if self.unanswered_bytes > MOST_UNANSWERED_BYTES { self.settle() } else { Ok(()) }
    }

    fn settle(&mut self) -> Result<()> {
        self.unanswered_bytes = 0;
        for key in std::mem::take(&mut self.unanswered) {
            // Only `EXEC` is answered with an array or null.
            match self.connection.receive()? {
                Value::Array(replies) => {
                    let sent = std::mem::take(&mut self.sent);
                    let keys = sent.iter().flat_map(|change| change.commands.iter().map(|_| &change.key));
                    keys.zip(&replies)
                        .try_for_each(|(key, reply)| insist_on_success(&self.connection, key, reply))?;
                    self.at_once = MOST_KEYS_AT_ONCE.min(2 * self.at_once);
                }
                // A watched key has expired, or been written.
                Value::Null => {
                    self.at_once = self.at_once.div_ceil(2);
                    std::mem::take(&mut self.sent).into_iter().for_each(|change| self.add(change));
                }
                reply => insist_on_success(&self.connection, &key, &reply)?,
            }
        }
        ensure!(self.sent.is_empty(), "the reply to EXEC is malformed");
        Ok(())
    }
}
