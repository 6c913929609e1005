//! Writing records into Tenure, for restore, import and export.

use std::collections::BTreeSet;
use std::io::{Write, stdout};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use indicatif::HumanCount;
use tenure_commands::Database;
use tenure_resp::Value;

use crate::catalog::{Catalog, Copied, LeftOut};
use crate::cluster::Cluster;
use crate::connection::{Endpoint, printable};
use crate::follow::lock;
use crate::libraries::{LIST, Shelf};
use crate::pace::Pace;
use crate::parts;
use crate::record::{Omission, Record, quoted};
use crate::writing::{Runs, change_catalog, write};

/// Connects to the cluster, which must be empty unless it `may_hold_keys`. `source_pool`: if the source is Tenure too.
pub(crate) fn open_destination(
    seeds: Vec<Endpoint>,
    source_pool: Option<String>,
    may_hold_keys: bool,
    advice: &str,
) -> Result<Cluster> {
    let mut cluster = Cluster::open(seeds)?;
    ensure_apart(&source_pool, &cluster.pool)?;
    // No key has this version, so nothing is written.
    let load = ["TENURE.LOAD", "", "0", "0", "", "none", "0", "0", "0", "0", "0"];
    let answer = cluster.pipeline(&[0], |_, connection| connection.queue(&load))?;
    ensure!(
        !matches!(&answer[0], Value::Error(text) if text.starts_with(b"ERR syntax") || text.starts_with(b"ERR wrong number")),
        "the cluster runs an earlier release; upgrade it first"
    );
    ensure!(may_hold_keys || !cluster.has_keys()?, "the cluster already holds keys; {advice}");
    Ok(cluster)
}

/// A copy onto itself would write the values that it has read over newer ones.
pub(crate) fn ensure_apart(source_pool: &Option<String>, pool: &Option<String>) -> Result<()> {
    ensure!(
        source_pool.is_none() || source_pool != pool,
        "the source and the destination are the same cluster"
    );
    Ok(())
}

pub(crate) fn delete(cluster: &mut Cluster, keys: &[Bytes]) -> Result<()> {
    let replies = write(cluster, &Vec::from_iter(keys), Runs::AtLeastOnce, |index, _| {
        vec![b"TENURE.UNLOAD", &keys[index]]
    })?;
    for (key, reply) in keys.iter().zip(replies) {
        match reply {
            Value::Status(_) | Value::Null => {}
            // Such a key was never written.
            Value::Error(text) if printable(&text).contains("is larger than the limit") => {}
            Value::Error(text) => bail!("cannot delete \"{}\": {}", key.escape_ascii(), printable(&text)),
            _ => bail!("the reply to TENURE.UNLOAD is malformed"),
        }
    }
    Ok(())
}

/// Returns what `TENURE.LOAD` answered for each, or would have.
pub(crate) fn load(
    cluster: &mut Cluster,
    records: &[Record],
    existing: Existing,
    pace: &Pace,
) -> Result<Vec<Value>> {
    let small = Vec::from_iter(records.iter().filter(|record| !parts::is_large(record)));
    let numbers = |record: &Record| [record.kind.to_string(), record.deadline_ms.to_string()];
    let (keys, numbers): (Vec<_>, Vec<_>) = small.iter().map(|record| (&record.key, numbers(record))).unzip();
    let runs = if existing == Existing::Followed { Runs::AtLeastOnce } else { Runs::Once };
    let replies = write(cluster, &keys, runs, |index, is_repeat| {
        let command = if existing.is_kept(is_repeat) { "TENURE.LOADNX" } else { "TENURE.LOAD" };
        let [kind, deadline_ms] = numbers[index].each_ref().map(String::as_bytes);
        vec![command.as_bytes(), keys[index], kind, deadline_ms, &small[index].value]
    })?;
    let mut replies = replies.into_iter();
    let reply_to = |record| match parts::is_large(record) {
        true => parts::load(cluster, record, existing, pace),
        false => Ok(replies.next().expect("each has one")),
    };
    records.iter().map(reply_to).collect()
}

fn is_over_a_limit(refusal: &str) -> bool {
    refusal.starts_with("ERR ") && refusal.contains("limit")
}

/// What becomes of a key that the cluster has.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Existing {
    Replaced,
    Kept,
    /// It had none. So one that is there once its version has changed is an application's.
    Unexpected,
    /// It is an earlier copy. Nothing else uses the cluster, so any write may be repeated.
    Followed,
}

impl Existing {
    /// `is_repeat`: the key's version has changed since the load was first sent.
    pub fn is_kept(self, is_repeat: bool) -> bool {
        self == Existing::Kept || (self == Existing::Unexpected && is_repeat)
    }
}

pub(crate) struct Loader {
    pub pace: Pace,
    pub existing: Existing,
    pub copied: Mutex<Copied>,
    /// The numbered databases that the cluster has been told of.
    announced: Mutex<BTreeSet<Database>>,
    omitted: AtomicU64,
    /// Libraries and settings.
    omitted_others: AtomicU64,
    /// The keys that were not written because they exist.
    present: AtomicU64,
}

impl Loader {
    pub fn new(pace: Pace, existing: Existing) -> Loader {
        let (copied, announced, omitted, omitted_others, present) = Default::default();
        Loader { pace, existing, copied, announced, omitted, omitted_others, present }
    }

    pub fn load_catalog(&self, cluster: &mut Cluster, catalog: &Catalog) -> Result<LeftOut> {
        let mut copied = lock(&self.copied);
        let libraries = copied.copy_libraries(
            &catalog.libraries,
            Shelf(&mut |command| {
                if command == LIST { cluster.ask(command) } else { change_catalog(cluster, command) }
            }),
            self.existing,
        )?;
        Ok([libraries, copied.copy_events(&catalog.events, cluster)?].concat())
    }

    /// The cluster counts a database's keys apart from the others only once it has been selected.
    fn announce(&self, cluster: &Cluster, database: Database) -> Result<()> {
        assert_ne!(database, Database::SYSTEM, "S62");
        let mut announced = lock(&self.announced);
        if database != Database::MAIN
            && announced.insert(database)
            && let Value::Error(text) =
                cluster.clone().ask(&[b"SELECT", database.number().to_string().as_bytes()])?
        {
            bail!("cannot select database {}: {}", database.number(), printable(&text));
        }
        Ok(())
    }

    /// Returns the keys that are over a limit. Any other refusal, such as a full pool, is an error.
    pub fn load(&self, cluster: &mut Cluster, mut records: Vec<Record>) -> Result<Vec<Omission>> {
        records.iter().try_for_each(|record| self.announce(cluster, Database::of(&record.key).0))?;
        let replies = load(cluster, &records, self.existing, &self.pace)?;
        // A large one's parts have been paid for.
        records.iter_mut().filter(|record| parts::is_large(record)).for_each(|record| record.value.clear());
        let (mut loaded, mut omissions) = (Vec::with_capacity(records.len()), Vec::new());
        for (record, reply) in records.into_iter().zip(replies) {
            let refusal = match reply {
                Value::Status(_) => None,
                Value::Null => {
                    self.present.fetch_add(1, Relaxed);
                    None
                }
                Value::Error(text) => Some(printable(&text)),
                _ => bail!("the reply to TENURE.LOAD is malformed"),
            };
            match refusal {
                None => loaded.push(record),
                Some(reason) if is_over_a_limit(&reason) => {
                    omissions.push(Omission { key: record.key, reason });
                }
                Some(reason) => bail!("cannot write \"{}\": {reason}", record.key.escape_ascii()),
            }
        }
        self.pace.record(&loaded);
        Ok(omissions)
    }

    /// Names the keys, and counts them as left out.
    pub fn omit(&self, omissions: Vec<Omission>) -> Result<()> {
        self.count_omitted(omissions.len() as u64);
        omissions.iter().try_for_each(|omission| self.name(omission))
    }

    /// The same for what is no key.
    pub fn omit_others(&self, left_out: LeftOut) -> Result<()> {
        self.omitted_others.fetch_add(left_out.len() as u64, Relaxed);
        left_out.iter().try_for_each(|(what, reason)| self.name_keys(what, reason))
    }

    pub fn count_omitted(&self, count: u64) {
        self.omitted.fetch_add(count, Relaxed);
    }

    pub fn name(&self, Omission { key, reason }: &Omission) -> Result<()> {
        self.name_keys(&quoted(key), reason)
    }

    /// Names what is left out on standard output, a line each.
    pub fn name_keys(&self, what: &str, reason: &str) -> Result<()> {
        let named = self.pace.without_bar(|| writeln!(stdout(), "{what}\t{reason}"));
        named.map_err(|error| anyhow!("stopped, as the keys that are left out cannot be named: {error}"))
    }

    pub fn summarise(&self, verb: &str) {
        self.pace.finish(verb);
        if self.existing == Existing::Kept {
            eprintln!(
                "{} of them existed, and were left as they are",
                HumanCount(self.present.load(Relaxed))
            );
        }
    }

    /// An error if anything was left out.
    pub fn finish(self) -> Result<()> {
        let omitted = self.omitted.into_inner();
        ensure!(omitted == 0, "{omitted} keys were left out; standard output names them");
        ensure!(
            self.omitted_others.into_inner() == 0,
            "libraries or settings were left out; standard output names them"
        );
        Ok(())
    }
}
