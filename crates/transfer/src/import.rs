//! `tenure import`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::PathBuf;
use std::thread;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tenure_tls::Trust;
use tenure_verbs::read_password;

use crate::cluster::Cluster;
use crate::connection::{Connection, Endpoint};
use crate::destination::{Loader, open_destination};
use crate::listing::{Job, list_ahead};
use crate::options::Options;
use crate::pace::{Batcher, Pace};
use crate::slot_map::SlotMap;
use crate::source::Source;
use crate::workers::run_jobs;

#[derive(clap::Args)]
pub struct Args {
    /// A Redis or Valkey server, or any node of a cluster of them
    #[arg(long, value_name = "HOST:PORT")]
    from: String,
    /// The source's user, if not the default one
    #[arg(long, value_name = "NAME", requires = "from_password_file")]
    from_user: Option<String>,
    /// A file whose first line is the source's password
    #[arg(long, value_name = "FILE")]
    from_password_file: Option<PathBuf>,
    /// Connect to the source with TLS, and trust the certificate authorities in this file (PEM)
    #[arg(long, value_name = "FILE", help_heading = "TLS")]
    from_tls_ca: Option<PathBuf>,
    /// The name that the source's certificates must have [default: the host in each address]
    #[arg(long, value_name = "NAME", requires = "from_tls_ca", help_heading = "TLS")]
    from_tls_name: Option<String>,
    /// Write into a cluster that already holds keys, replacing those of the same name
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> Result<()> {
    let password = args.from_password_file.as_deref().map(read_password).transpose()?;
    let trust =
        args.from_tls_ca.map(|path| Trust::from_file(&path, args.from_tls_name.as_deref())).transpose()?;
    let seed = Endpoint { address: args.from, user: args.from_user, password, trust };
    let slots = slot_map(&seed)?;
    let nodes: Vec<_> = match &slots {
        Some(slots) => slots.nodes().into_iter().map(|node| seed.at(node)).collect(),
        None => vec![seed.clone()],
    };
    let cluster = open_destination(&args.options, args.overwrite)?;

    let mut sources = nodes.iter().map(Source::open).collect::<Result<Vec<_>>>()?;
    let data_sets: Vec<_> = sources.iter().map(|source| source.data_set.clone()).collect();
    let mut databases = BTreeMap::<String, u64>::new();
    for source in &mut sources {
        source.databases()?.into_iter().for_each(|(name, keys)| *databases.entry(name).or_default() += keys);
    }
    let loader = Loader::new(Pace::new(args.options.rate, databases.remove("db0").unwrap_or(0)));
    for (name, keys) in databases {
        loader.omit_keys(keys, &format!("{keys} keys in {name}"), "Tenure has only database 0")?;
    }

    let worker = Worker { cluster, sources: BTreeMap::new(), batcher: Batcher::default() };
    let copy = |worker: &mut Worker, Job { node, keys }| worker.copy(&nodes[node], &keys, &loader);
    thread::scope(|scope| run_jobs(args.options.jobs, &worker, list_ahead(scope, sources), copy))?;
    for (node, data_set) in nodes.iter().zip(data_sets) {
        data_set.confirm(&mut Connection::open(node)?)?;
    }
    // SCAN misses keys that move to a node whose scan has passed them.
    ensure!(slot_map(&seed)? == slots, "the source's slots moved meanwhile; import again, with --overwrite");
    loader.finish("Imported")
}

/// `None` if the source is not a cluster.
fn slot_map(seed: &Endpoint) -> Result<Option<SlotMap>> {
    let mut connection = Connection::open(seed)?;
    let clustered = connection.report(&["INFO", "cluster"])?.field("cluster_enabled") == Some("1");
    clustered.then(|| SlotMap::fetch(&mut connection, &seed.address)).transpose()
}

struct Worker {
    cluster: Cluster,
    sources: BTreeMap<String, Source>,
    batcher: Batcher,
}

/// A worker with connections of its own.
impl Clone for Worker {
    fn clone(&self) -> Worker {
        Worker { cluster: self.cluster.clone(), sources: BTreeMap::new(), batcher: Batcher::default() }
    }
}

impl Worker {
    fn copy(&mut self, node: &Endpoint, mut keys: &[Bytes], loader: &Loader) -> Result<()> {
        let source = match self.sources.entry(node.address.clone()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Source::open(node)?),
        };
        while let Some(batch) = self.batcher.take(&mut keys) {
            let mut batch = source.read(batch)?;
            if let Some(time) = source.time_of(&batch.records)? {
                time.translate(&mut batch.records, &mut self.cluster)?;
            }
            self.batcher.observe(&batch.records);
            batch.omissions.into_iter().try_for_each(|omission| loader.omit(omission))?;
            loader.load(&mut self.cluster, batch.records)?;
        }
        Ok(())
    }
}
