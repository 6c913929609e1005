//! One thread's share of an import: reading keys at the source and writing them to the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tenure_commands::{Database, STREAM, plain_name};
use tenure_resp::Value;

use crate::cluster::{Cluster, PATIENCE};
use crate::connection::printable;
use crate::deadlines::Lag;
use crate::destination::Loader;
use crate::listing::{Job, Place, list_ahead};
use crate::node::Node;
use crate::pace::Batcher;
use crate::record::Omission;
use crate::source::{Batch, Source};
use crate::workers::run_jobs;

/// A clone has connections of its own.
#[derive(Clone)]
pub(crate) struct Copier {
    pub cluster: Cluster,
    pub nodes: Vec<Node>,
    /// Those that have ever been seen to hold keys.
    pub places: BTreeSet<Place>,
    batcher: Batcher,
}

/// The keys that were not written, and those that need more care.
#[derive(Default)]
pub(crate) struct Remarks {
    pub omissions: Vec<Omission>,
    /// The source no longer has these.
    pub gone: Vec<Bytes>,
    /// As the source names them.
    pub streams: Vec<Bytes>,
}

impl Copier {
    pub fn new(cluster: Cluster, nodes: Vec<Node>) -> Copier {
        let places = (0..nodes.len()).map(|node| Place { node, database: Database::MAIN }).collect();
        Copier { cluster, nodes, places, batcher: Batcher::default() }
    }

    /// Lists all the source's keys, and gives them to `work` on `threads` threads.
    pub fn for_all_keys(
        &mut self,
        threads: u16,
        work: impl Fn(&mut Copier, Job) -> Result<()> + Sync,
    ) -> Result<()> {
        self.databases()?;
        let sources = self.places.iter().map(|&place| (place, self.nodes[place.node].clone())).collect();
        thread::scope(|scope| run_jobs(threads, self, list_ahead(scope, sources), work))
    }

    pub fn copy(&mut self, job: &Job, loader: &Loader) -> Result<Remarks> {
        let (mut keys, mut remarks) = (&job.keys[..], Remarks::default());
        while let Some(names) = self.batcher.take(&mut keys) {
            let batch = self.read(job.place, names)?;
            self.batcher.observe(&batch.records);
            let streams = batch.records.iter().filter(|record| record.kind == STREAM);
            remarks.streams.extend(streams.map(|record| Bytes::copy_from_slice(plain_name(&record.key))));
            remarks.gone.extend(batch.absent(names.iter().map(|name| job.place.stored(name))));
            remarks.omissions.extend(batch.omissions);
            remarks.omissions.extend(loader.load(&mut self.cluster, batch.records)?);
        }
        Ok(remarks)
    }

    /// With its deadlines in the cluster's time.
    fn read(&mut self, place: Place, keys: &[Bytes]) -> Result<Batch> {
        let began = Instant::now();
        loop {
            let (batch, time) = self.nodes[place.node].using(|source| {
                let batch = source.select(place.database)?.read(keys)?;
                source.time_of(&batch).map(|time| (batch, time))
            })?;
            if let Some(lag) = time.map_or(Ok(Some(Lag::default())), |time| time.lag(&mut self.cluster))? {
                return batch.translated(place, lag);
            }
            ensure!(
                began.elapsed() < PATIENCE,
                "the source and the cluster answer too slowly to compare their clocks"
            );
        }
    }

    pub fn ask_each<T>(&mut self, question: fn(&mut Source) -> Result<T>) -> Result<Vec<T>> {
        self.nodes.iter_mut().map(|node| node.using(question)).collect()
    }

    /// The number of each of the source's databases that holds keys, and how many. Adds them to its places.
    pub fn databases(&mut self) -> Result<BTreeMap<i64, u64>> {
        let mut databases = BTreeMap::new();
        for (node, counts) in self.ask_each(Source::databases)?.into_iter().enumerate() {
            for (number, keys) in counts {
                *databases.entry(number).or_default() += keys;
                self.places.extend(Database::numbered(number).map(|database| Place { node, database }));
            }
        }
        Ok(databases)
    }

    /// Copies the libraries of functions, and names the databases that the cluster lacks.
    pub fn finish(&mut self, loader: &Loader) -> Result<()> {
        for (name, text) in BTreeMap::from_iter(self.ask_each(Source::libraries)?.into_iter().flatten()) {
            let load = [&b"FUNCTION"[..], b"LOAD", b"REPLACE", &text];
            if let [Value::Error(error)] = &self.cluster.pipeline(&[0], |_, it| it.queue(&load))?[..] {
                loader.count_omitted(1);
                loader.name_keys(&format!("the library \"{}\"", name.escape_ascii()), &printable(error))?;
            }
        }
        for (number, keys) in self.databases()?.split_off(&Database::COUNT.into()) {
            loader.count_omitted(keys);
            loader.name_keys(&format!("{keys} keys in db{number}"), "Tenure has only databases 0 to 15")?;
        }
        // The cluster counts a database's keys apart from the others only once it has been selected.
        for Place { database, .. } in self.places.iter().filter(|place| place.database != Database::MAIN) {
            let select = ["SELECT", &database.number().to_string()];
            self.cluster.clone().pipeline(&[0], |_, connection| connection.queue(&select))?;
        }
        Ok(())
    }

    /// An error unless the source is whole, and is laid out as it was at the start.
    pub fn confirm(&mut self) -> Result<()> {
        self.nodes.iter_mut().try_for_each(Node::confirm)
    }
}
