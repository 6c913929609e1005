//! One thread's share of an import: reading keys at the source and writing them to the cluster.

use std::collections::BTreeMap;
use std::thread;
use std::time::Instant;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tenure_commands::STREAM;

use crate::cluster::{Cluster, PATIENCE};
use crate::deadlines::Lag;
use crate::destination::Loader;
use crate::listing::{Job, list_ahead};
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
    batcher: Batcher,
}

/// The keys that were not written, and those that need more care.
#[derive(Default)]
pub(crate) struct Remarks {
    pub omissions: Vec<Omission>,
    /// The source no longer has these.
    pub gone: Vec<Bytes>,
    pub streams: Vec<Bytes>,
}

impl Copier {
    pub fn new(cluster: Cluster, nodes: Vec<Node>) -> Copier {
        Copier { cluster, nodes, batcher: Batcher::default() }
    }

    /// Lists all the source's keys, and gives them to `work` on `threads` threads.
    pub fn for_all_keys(
        &self,
        threads: u16,
        work: impl Fn(&mut Copier, Job) -> Result<()> + Sync,
    ) -> Result<()> {
        thread::scope(|scope| run_jobs(threads, self, list_ahead(scope, self.nodes.clone()), work))
    }

    pub fn copy(&mut self, job: &Job, loader: &Loader) -> Result<Remarks> {
        let (mut keys, mut remarks) = (&job.keys[..], Remarks::default());
        while let Some(names) = self.batcher.take(&mut keys) {
            let batch = self.read(job.node, names)?;
            self.batcher.observe(&batch.records);
            let streams = batch.records.iter().filter(|record| record.kind == STREAM);
            remarks.streams.extend(streams.map(|record| Bytes::copy_from_slice(&record.key)));
            remarks.gone.extend(batch.absent(names));
            remarks.omissions.extend(batch.omissions);
            remarks.omissions.extend(loader.load(&mut self.cluster, batch.records)?);
        }
        Ok(remarks)
    }

    /// With its deadlines in the cluster's time.
    fn read(&mut self, node: usize, keys: &[Bytes]) -> Result<Batch> {
        let began = Instant::now();
        loop {
            let (batch, time) = self.nodes[node].using(|source| {
                let batch = source.read(keys)?;
                source.time_of(&batch).map(|time| (batch, time))
            })?;
            if let Some(lag) = time.map_or(Ok(Some(Lag::default())), |time| time.lag(&mut self.cluster))? {
                return batch.translated(lag);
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

    /// Each of the source's databases that holds keys, such as `db0`, and how many.
    pub fn databases(&mut self) -> Result<BTreeMap<String, u64>> {
        let mut databases = BTreeMap::new();
        for (name, keys) in self.ask_each(Source::databases)?.into_iter().flatten() {
            *databases.entry(name).or_default() += keys;
        }
        Ok(databases)
    }

    /// An error unless the source is whole, and is laid out as it was at the start.
    pub fn confirm(&mut self) -> Result<()> {
        self.nodes.iter_mut().try_for_each(Node::confirm)
    }
}
