//! Reading one Redis or Valkey server. Nothing here writes to it.

use std::collections::{BinaryHeap, HashSet};
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use tenure_commands::{Database, HASH, STREAM, STRING, Unparsed, encode_whole, type_named, whole_read};
use tenure_resp::{Element, Value, key_slot};

use crate::cluster::PATIENCE;
use crate::connection::{Connection, Endpoint, printable};
use crate::deadlines::{Lag, SourceTime};
use crate::libraries::{self, Libraries};
use crate::listing::Place;
use crate::parts::Sheaves;
use crate::record::{Omission, Record};
use crate::source_hash::{GONE, SourceHash};
use crate::wholeness::DataSet;
use crate::{ranges, spill};

const SCAN_KEYS: &str = "1000";
/// How often a connection asks whether the source is still whole, so that an import which cannot succeed stops early.
const CONFIRMATION_PAUSE: Duration = Duration::from_millis(100);
const TYPE_CHANGED: &str = "its type changed while it was read";
const HASH_ATTEMPTS: usize = 4;
/// In one `HPEXPIRETIME`.
const FIELDS_AT_ONCE: usize = 4096;
/// What `HPEXPIRETIME` answers for a field that exists and has no deadline.
const LASTING: i64 = -1;

/// Some keys' deadlines, and the unparsed reply to a command on them, at one instant. A deadline is `None` if the key is
/// gone, and 0 if it has none.
type Reading = (Vec<Option<u64>>, Bytes);

pub(crate) struct Source {
    pub connection: Connection,
    pub data_set: DataSet,
    selected: Database,
    confirmed_at: Instant,
    /// Before Redis 7 there is only `PTTL`, which is added to [`Source::own_time_ms`].
    has_absolute_deadlines: bool,
    opened_at: Instant,
    has_field_deadlines: bool,
}

#[derive(Default)]
pub(crate) struct Batch {
    pub records: Vec<Record>,
    hashes: Vec<SourceHash>,
    pub omissions: Vec<Omission>,
}

impl Source {
    pub fn open(endpoint: &Endpoint) -> Result<Source> {
        let mut connection = Connection::open(endpoint)?;
        // To ask again would only make a busy server do the work twice.
        connection.wait_up_to(PATIENCE)?;
        let data_set = DataSet::of(&mut connection)?;
        let known = connection.call(&["COMMAND", "INFO", "PEXPIRETIME", "HPEXPIRETIME"])?;
        let Some([absolute, fields]) = known.as_array() else {
            bail!("the reply to COMMAND INFO is malformed")
        };
        let (has_absolute_deadlines, has_field_deadlines) =
            (*absolute != Value::Null, *fields != Value::Null);
        Ok(Source {
            connection,
            data_set,
            selected: Database::MAIN,
            confirmed_at: Instant::now(),
            has_absolute_deadlines,
            opened_at: Instant::now(),
            has_field_deadlines,
        })
    }

    /// Stands for the clock of a source that gives only the time left. It is never zero, which means no deadline.
    fn own_time_ms(&self) -> u64 {
        1 + self.opened_at.elapsed().as_millis() as u64
    }

    pub fn select(&mut self, database: Database) -> Result<&mut Source> {
        if self.selected != database {
            self.connection.call(&["SELECT", &database.number().to_string()])?;
            self.selected = database;
        }
        Ok(self)
    }

    pub fn libraries(&mut self) -> Result<Libraries> {
        self.connection.queue(&libraries::LIST);
        let reply = self.connection.receive()?;
        // Before Redis 7 there is neither the command nor the count, and a user needs the right only if there are some.
        if matches!(reply, Value::Error(_))
            && self
                .connection
                .report(&["INFO", "memory"])?
                .field("number_of_libraries")
                .is_none_or(|count| count == "0")
        {
            return Ok(Libraries::new());
        }
        libraries::parse(&reply)
    }

    /// The number of each database that holds keys, and how many.
    pub fn databases(&mut self) -> Result<Vec<(i64, u64)>> {
        let info = self.connection.report(&["INFO", "keyspace"])?;
        let databases = info.fields().filter_map(|(name, counts)| {
            Some((
                name.strip_prefix("db")?.parse().ok()?,
                counts.strip_prefix("keys=")?.split(',').next()?.parse().ok()?,
            ))
        });
        Ok(databases.collect())
    }

    /// Differs after any write by a client, but not after an expiry or an eviction. The count restarts with each save.
    pub fn write_count(&mut self) -> Result<(String, Option<String>)> {
        let info = self.connection.report(&["INFO", "persistence"])?;
        let count =
            info.field("rdb_changes_since_last_save").context("the source does not count its writes")?;
        Ok((count.to_owned(), info.field("rdb_last_save_time").map(str::to_owned)))
    }

    /// Differs after any command that can change a key with no report, as `BITFIELD` does if it only lengthens a string.
    pub fn unreported_writes(&mut self) -> Result<String> {
        let commands = self.connection.report(&["INFO", "commandstats"])?;
        Ok(["cmdstat_bitfield", "cmdstat_pfdebug"].map(|name| commands.field(name).unwrap_or("")).join(" "))
    }

    /// A page of keys, and the next cursor unless this is the last page.
    pub fn scan(&mut self, cursor: &str) -> Result<(Vec<Bytes>, Option<String>)> {
        let reply = self.connection.call(&["SCAN", cursor, "COUNT", SCAN_KEYS])?;
        let Some([next, Value::Array(keys)]) = reply.as_array() else {
            bail!("the reply to SCAN is malformed")
        };
        let next = next.as_text().context("the SCAN cursor is malformed")?;
        let keys = keys.iter().map(|key| key.as_bytes().cloned()).collect::<Option<_>>();
        self.confirm_if_due()?;
        Ok((keys.context("a key from SCAN is not a string")?, (next != "0").then(|| next.to_owned())))
    }

    fn confirm_if_due(&mut self) -> Result<()> {
        if self.confirmed_at.elapsed() >= CONFIRMATION_PAUSE {
            self.data_set.confirm(&mut self.connection)?;
            self.confirmed_at = Instant::now();
        }
        Ok(())
    }

    /// Reads every key as a string first, so that only other types cost more round trips.
    pub fn read(&mut self, keys: &[Bytes]) -> Result<Batch> {
        self.confirm_if_due()?;
        let mut batch = Batch::default();
        let mut others = Vec::new();
        let groups: Vec<_> = keys.chunk_by(|one, other| key_slot(one) == key_slot(other)).collect();
        for (keys, (deadlines, reply)) in
            groups.iter().zip(self.with_deadlines(&groups, |group| naming(b"MGET", groups[group]))?)
        {
            let values =
                Unparsed(&reply).items().map(Vec::from_iter).filter(|values| values.len() == keys.len());
            let values = values.context("the reply to MGET is malformed")?;
            for ((key, deadline), value) in keys.iter().cloned().zip(deadlines).zip(values) {
                match (deadline, value.bytes().map(|value| reply.slice_ref(value))) {
                    (Some(deadline_ms), Some(value)) => {
                        batch.records.push(Record { key, kind: STRING, deadline_ms, value })
                    }
                    (Some(_), None) => others.push(key),
                    (None, _) => {}
                }
            }
        }
        let (hashes, collections): (Vec<_>, _) =
            self.kinds_of(others, &mut batch)?.into_iter().partition(|&(_, kind)| kind == HASH);
        self.read_collections(&collections, &mut batch)?;
        let mut hashes = Vec::from_iter(hashes.into_iter().map(|(key, _)| key));
        for _ in 0..HASH_ATTEMPTS {
            hashes = self.read_hashes(&hashes, &mut batch)?;
        }
        hashes.into_iter().for_each(|key| batch.omit(key, "it kept being replaced while it was read"));
        Ok(batch)
    }

    /// The present, in the terms of this batch's deadlines. It comes from one of its keys or fields, because a user who
    /// may only read is not allowed `TIME`. `None` if none of them has a deadline, or none has one any more.
    pub fn time_of(&mut self, batch: &Batch) -> Result<Option<SourceTime>> {
        let records = batch.records.iter().map(|record| (record.deadline_ms, &record.key, None));
        let hashes = batch.hashes.iter().flat_map(|hash| {
            let fields = hash.latest_fields().map(|(deadline_ms, name)| (deadline_ms, &hash.key, Some(name)));
            fields.chain([(hash.deadline_ms, &hash.key, None)])
        });
        let mut expiring =
            BinaryHeap::from_iter(records.chain(hashes).filter(|&(deadline_ms, ..)| deadline_ms != 0));
        while let Some((_, key, field)) = expiring.pop() {
            let asked = Instant::now();
            if !self.has_absolute_deadlines {
                return Ok(Some(SourceTime { unix_ms: self.own_time_ms() as i64, asked }));
            }
            self.connection.queue(&["MULTI"]);
            for command in ["PEXPIRETIME", "PTTL"] {
                match field {
                    Some(name) => {
                        self.connection.queue(&[format!("H{command}").as_bytes(), key, b"FIELDS", b"1", name])
                    }
                    None => self.connection.queue(&[command.as_bytes(), key]),
                }
            }
            self.connection.queue(&["EXEC"]);
            (0..3).try_for_each(|_| self.receive().map(drop))?;
            let number =
                |reply: &Value| reply.as_array().and_then(<[_]>::first).unwrap_or(reply).as_integer();
            if let Some([deadline, left]) = self.receive()?.as_array()
                && let (Some(deadline_ms @ 1..), Some(left_ms @ 1..)) = (number(deadline), number(left))
            {
                return Ok(Some(SourceTime { unix_ms: deadline_ms - left_ms, asked }));
            }
        }
        Ok(None)
    }

    fn kinds_of(&mut self, keys: Vec<Bytes>, batch: &mut Batch) -> Result<Vec<(Bytes, u8)>> {
        keys.iter().for_each(|key| self.connection.queue(&[b"TYPE", &key[..]]));
        let mut kinds = Vec::new();
        for key in keys {
            let name = self.receive()?;
            let name = name.as_bytes().context("the reply to TYPE is malformed")?;
            match type_named(name) {
                Some(STRING) => batch.omit(key, TYPE_CHANGED),
                Some(kind) => kinds.push((key, kind)),
                None if name == "none" => {}
                None => batch.omit(key, &format!("Tenure has no {} type", printable(name))),
            }
        }
        Ok(kinds)
    }

    fn read_collections(&mut self, keys: &[(Bytes, u8)], batch: &mut Batch) -> Result<()> {
        let replies = self.read_whole(keys)?;
        for ((key, kind), (deadlines, reply)) in keys.iter().cloned().zip(replies) {
            let Some(deadline_ms) = deadlines[0] else { continue };
            match Sheaves::gather(|emit| encode_whole(kind, Unparsed(&reply), emit))? {
                Some(((), value)) => batch.records.push(Record { key, kind, deadline_ms, value }),
                _ if reply.starts_with(b"-WRONGTYPE") => batch.omit(key, TYPE_CHANGED),
                _ if kind == STREAM => {
                    batch.omit(key, "the source cannot describe a whole stream, as Redis 6 can")
                }
                _ => bail!("the source's reply about {} is malformed", printable(&key)),
            }
        }
        Ok(())
    }

    /// Each collection, as [`whole_read`] gives it.
    fn read_whole(&mut self, keys: &[(Bytes, u8)]) -> Result<Vec<Reading>> {
        keys.iter().for_each(|(key, kind)| self.connection.queue(&[ranges::length_command(*kind), key]));
        let lengths = keys.iter().map(|_| self.connection.receive()).collect::<Result<Vec<_>>>()?;
        let (mut readings, mut others) = (Vec::new(), Vec::new());
        for ((key, kind), length) in keys.iter().zip(lengths) {
            let length = length.as_integer().filter(|&length| ranges::suit(*kind, length));
            let reading = length.map_or(Ok(None), |length| self.read_in_ranges(key, *kind, length))?;
            others.extend(reading.is_none().then_some((key, *kind)));
            readings.push(reading);
        }
        let groups = Vec::from_iter(others.iter().map(|&(key, _)| std::slice::from_ref(key)));
        let mut rest = self.with_deadlines(&groups, |at| whole_read(others[at].1, others[at].0))?.into_iter();
        Ok(readings.into_iter().filter_map(|reading| reading.or_else(|| rest.next())).collect())
    }

    /// `None` unless the source shows that the key has not changed meanwhile.
    fn read_in_ranges(&mut self, key: &Bytes, kind: u8, length: i64) -> Result<Option<Reading>> {
        self.connection.queue(&[b"WATCH", &key[..]]);
        if let Value::Error(_) = self.connection.receive()? {
            return Ok(None);
        }
        let whole = ranges::read(&mut self.connection, kind, key, length)?;
        let count = |_| vec![ranges::length_command(kind), key];
        let unchanged = self.transact(&[std::slice::from_ref(key)], count)?.remove(0);
        // The length was read before the watch began.
        let unchanged = unchanged.filter(|(_, last)| last[..] == *format!(":{length}\r\n").as_bytes());
        Ok(unchanged.map(|(deadlines, _)| deadlines).zip(whole))
    }

    /// Fields' deadlines take a second round trip, and a field that is gone by then is left out. Returns the keys to read
    /// again: those that have lost every field, and so may have been replaced.
    fn read_hashes(&mut self, keys: &[Bytes], batch: &mut Batch) -> Result<Vec<Bytes>> {
        let mut hashes = Vec::new();
        let kinds = Vec::from_iter(keys.iter().map(|key| (key.clone(), HASH)));
        for (key, (deadlines, reply)) in keys.iter().cloned().zip(self.read_whole(&kinds)?) {
            let Some(deadline_ms) = deadlines[0] else { continue };
            if reply.starts_with(b"-WRONGTYPE") {
                batch.omit(key, TYPE_CHANGED);
                continue;
            }
            let hash =
                SourceHash::new(key, deadline_ms, reply).context("the reply to HGETALL is malformed")?;
            // Otherwise all its fields have expired, and the source has yet to remove it.
            if hash.fields().next().is_some() {
                hashes.push(hash);
            }
        }
        if !self.has_field_deadlines {
            batch.hashes.append(&mut hashes);
        }
        let questions = hashes.iter().map(|hash| self.ask_for_deadlines(hash)).collect::<Result<Vec<_>>>()?;
        let mut changed = Vec::new();
        for (mut hash, counts) in hashes.into_iter().zip(questions) {
            let (mut deadlines, mut is_whole) = (spill::create(), true);
            for count in counts {
                let reply = self.receive()?;
                let known = reply.as_array().unwrap_or_default().iter();
                let known = known
                    .map_while(Value::as_integer)
                    .map(|ms| if ms < LASTING { GONE } else { ms.max(0) as u64 });
                let known = Vec::from_iter(known.map(u64::to_le_bytes));
                is_whole &= known.len() == count;
                deadlines.write_all(known.as_flattened()).with_context(spill::no_room)?;
            }
            hash.field_deadlines = spill::contents(deadlines).with_context(spill::no_room)?;
            if is_whole && hash.fields().next().is_some() {
                batch.hashes.push(hash)
            } else {
                changed.push(hash.key)
            }
        }
        Ok(changed)
    }

    /// Returns how many fields each question names.
    fn ask_for_deadlines(&mut self, hash: &SourceHash) -> Result<Vec<usize>> {
        let (mut names, mut counts) = (hash.fields().map(|(name, ..)| name).peekable(), Vec::new());
        loop {
            let some = Vec::from_iter(names.by_ref().take(FIELDS_AT_ONCE));
            let count = some.len().to_string();
            self.connection
                .queue(&[&[b"HPEXPIRETIME", &hash.key[..], b"FIELDS", count.as_bytes()], &some[..]].concat());
            counts.push(some.len());
            if names.peek().is_none() {
                return Ok(counts);
            }
            self.connection.flush()?;
        }
    }

    /// Runs a command on each group of keys, which `read` makes from the group's number, in one
    /// transaction with reads of their deadlines.
    fn with_deadlines<'a>(
        &mut self,
        groups: &[&[Bytes]],
        read: impl Fn(usize) -> Vec<&'a [u8]>,
    ) -> Result<Vec<Reading>> {
        self.transact(groups, read)?
            .into_iter()
            .collect::<Option<_>>()
            .context("the source did not run a transaction")
    }

    /// The same, with `None` for a transaction that a watched key's change has stopped.
    fn transact<'a>(
        &mut self,
        groups: &[&[Bytes]],
        read: impl Fn(usize) -> Vec<&'a [u8]>,
    ) -> Result<Vec<Option<Reading>>> {
        let deadline_command = if self.has_absolute_deadlines { "PEXPIRETIME" } else { "PTTL" };
        for (group, keys) in groups.iter().enumerate() {
            self.connection.queue(&["MULTI"]);
            keys.iter().for_each(|key| self.connection.queue(&[deadline_command.as_bytes(), key]));
            self.connection.queue(&read(group));
            self.connection.queue(&["EXEC"]);
        }
        let deadline = |reply: &Unparsed<'_>, origin_ms: u64| match reply.integer() {
            Some(-2) => Ok(None),
            Some(-1) => Ok(Some(0)),
            Some(ms @ 0..) => Ok(Some(origin_ms + ms as u64)),
            _ => bail!("the reply to {deadline_command} is malformed"),
        };
        let mut results = Vec::with_capacity(groups.len());
        for keys in groups {
            (0..keys.len() + 2).try_for_each(|_| self.receive().map(drop))?;
            let whole = self.connection.receive_unparsed()?;
            // The time left counts from when it was read, however long the rest of the batch takes.
            let origin_ms = if self.has_absolute_deadlines { 0 } else { self.own_time_ms() };
            if let Some((Element::Error(text), _)) = Unparsed(&whole).element() {
                return Err(refusal(text));
            }
            let Some(replies) = Unparsed(&whole).items() else {
                results.push(None);
                continue;
            };
            let mut replies = Vec::from_iter(replies);
            let reply = replies
                .pop()
                .filter(|_| replies.len() == keys.len())
                .context("the reply to EXEC is malformed")?;
            let deadlines = replies.iter().map(|reply| deadline(reply, origin_ms)).collect::<Result<_>>()?;
            results.push(Some((deadlines, whole.slice_ref(reply.0))));
        }
        Ok(results)
    }

    /// The next reply. Only `WRONGTYPE` is an answer; any other error ends the import.
    fn receive(&mut self) -> Result<Value> {
        match self.connection.receive()? {
            Value::Error(text) if !text.starts_with(b"WRONGTYPE") => Err(refusal(&text)),
            reply => Ok(reply),
        }
    }
}

fn refusal(text: &[u8]) -> anyhow::Error {
    match text.starts_with(b"MOVED") || text.starts_with(b"ASK") {
        true => anyhow!("the source cluster is moving slots"),
        false => anyhow!("the source answered: {}", printable(text)),
    }
}

fn naming<'a>(command: &'a [u8], keys: &'a [Bytes]) -> Vec<&'a [u8]> {
    [command].into_iter().chain(keys.iter().map(|key| &key[..])).collect()
}

impl Batch {
    pub fn has_deadlines(&self) -> bool {
        self.records.iter().any(|record| record.deadline_ms != 0)
            || self.hashes.iter().any(|hash| hash.deadline_ms != 0 || hash.fields().any(|(.., ms)| ms != 0))
    }

    /// Puts its names and deadlines in the cluster's terms, and makes records of its hashes.
    pub fn translated(mut self, place: Place, lag: Lag) -> Result<Batch> {
        self.records.iter_mut().for_each(|record| record.deadline_ms = lag.translate(record.deadline_ms));
        for hash in std::mem::take(&mut self.hashes) {
            match hash.encode(lag)? {
                Some(record) => self.records.push(record),
                None => self.omit(hash.key, "the hash is too large"),
            }
        }
        let omitted = self.omissions.iter_mut().map(|omission| &mut omission.key);
        self.records
            .iter_mut()
            .map(|record| &mut record.key)
            .chain(omitted)
            .for_each(|key| *key = place.stored(key));
        Ok(self)
    }

    /// Those of the keys that it was read for which the source did not have.
    pub fn absent(&self, keys: impl Iterator<Item = Bytes>) -> Vec<Bytes> {
        let omitted = self.omissions.iter().map(|omission| &omission.key);
        let found: HashSet<_> = self.records.iter().map(|record| &record.key).chain(omitted).collect();
        keys.filter(|key| !found.contains(key)).collect()
    }

    fn omit(&mut self, key: Bytes, reason: &str) {
        self.omissions.push(Omission { key, reason: reason.to_owned() });
    }
}
