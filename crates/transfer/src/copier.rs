//! One thread's share of an import: reading keys at the source and writing them to the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tenure_commands::{Database, STREAM, plain_name};

use crate::catalog::Catalog;
use crate::cluster::{Cluster, PATIENCE};
use crate::deadlines::Lag;
use crate::destination::Loader;
use crate::listing::{Job, Place, list_ahead};
use crate::node::Node;
use crate::pace::Batcher;
use crate::record::Omission;
use crate::source::{Batch, Source};
use tenure_archive::run_jobs;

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
            // If every deadline has gone before it could tell the time, the batch is read again.
            let no_lag = || Ok((!batch.has_deadlines()).then(Lag::default));
            if let Some(lag) = time.map_or_else(no_lag, |time| time.lag(&mut self.cluster))? {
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
        let mut catalog = Catalog::default();
        for node in &mut self.nodes {
            match node.using(Source::libraries) {
                Ok(libraries) => {
                    for (name, text) in libraries {
                        if *catalog.libraries.entry(name.clone()).or_insert(text.clone()) != text {
                            let what = format!(
                                "the library \"{}\" of {}",
                                name.escape_ascii(),
                                node.endpoint.address
                            );
                            loader.omit_others(vec![(
                                what,
                                "another primary has a different one of that name".into(),
                            )])?;
                        }
                    }
                }
                Err(error) => loader.omit_others(vec![(
                    format!("the libraries of {}", node.endpoint.address),
                    format!("{error:#}"),
                )])?,
            }
        }
        loader.omit_others(loader.load_catalog(&mut self.cluster, &catalog)?)?;
        for (number, keys) in self.databases()?.split_off(&Database::COUNT.into()) {
            loader.count_omitted(keys);
            loader.name_keys(&format!("{keys} keys in db{number}"), "Tenure has only databases 0 to 15")?;
        }
        Ok(())
    }

    /// An error unless the source is whole, and is laid out as it was at the start.
    pub fn confirm(&mut self) -> Result<()> {
        self.nodes.iter_mut().try_for_each(Node::confirm)
    }
}
