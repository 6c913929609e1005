//! `tenure export`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tenure_tls::Trust;
use tenure_verbs::read_password;

use crate::cluster::{Cluster, is_tenure, pool_of};
use crate::connection::{Connection, Endpoint};
use crate::deadlines::{AGREEMENT_MS, time_of, unix_ms};
use crate::destination::{Existing, Loader, ensure_apart, open_destination};
use crate::exporter::{Destination, Exporter};
use crate::follow::CutOver;
use crate::foreign::Foreign;
use crate::live_export::LiveExport;
use crate::node::Node;
use crate::options::Options;
use crate::pace::{Batcher, Pace};
use crate::source::Source;
use tenure_archive::run_jobs_on;

#[derive(clap::Args)]
pub struct Args {
    /// A Redis or Valkey server, or any node of a cluster of them, or of another Tenure
    #[arg(long, value_name = "HOST:PORT")]
    to: String,
    /// The destination's user, if not the default one
    #[arg(long, value_name = "NAME", requires = "to_password_file")]
    to_user: Option<String>,
    /// A file whose first line is the destination's password
    #[arg(long, value_name = "FILE")]
    to_password_file: Option<PathBuf>,
    /// Connect to the destination with TLS, and trust the certificate authorities in this file (PEM)
    #[arg(long, value_name = "FILE", help_heading = "TLS")]
    to_tls_ca: Option<PathBuf>,
    /// The name that the destination's certificates must have [default: the host in each address]
    #[arg(long, value_name = "NAME", requires = "to_tls_ca", help_heading = "TLS")]
    to_tls_name: Option<String>,
    /// Show the destination this certificate chain (PEM)
    #[arg(long, value_name = "FILE", requires_all = ["to_tls_ca", "to_tls_key"], help_heading = "TLS")]
    to_tls_cert: Option<PathBuf>,
    /// That certificate's private key (PEM, not encrypted)
    #[arg(long, value_name = "FILE", requires = "to_tls_cert", help_heading = "TLS")]
    to_tls_key: Option<PathBuf>,
    /// Keep copying the cluster's changes. To cut over, stop its writers and send SIGUSR1
    #[arg(long, conflicts_with = "overwrite")]
    follow: bool,
    /// Write into a destination that already holds keys, replacing those of the same name
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> Result<()> {
    let cut_over = args.follow.then(CutOver::listen).transpose()?;
    let password = args.to_password_file.as_deref().map(read_password).transpose()?;
    let (name, own) = (args.to_tls_name.as_deref(), args.to_tls_cert.zip(args.to_tls_key));
    let trust = args.to_tls_ca.map(|path| Trust::presenting(&path, name, own)).transpose()?;
    let seed = Endpoint { address: args.to, user: args.to_user, password, trust };
    let mut source = Cluster::open(args.options.endpoint()?)?;

    let (existing, advice) = match (args.overwrite, args.follow) {
        (true, _) => (Existing::Replaced, ""),
        // A key that is there already could be one that the cluster has since deleted.
        (_, true) => (Existing::Followed, "--follow needs an empty one"),
        _ => (Existing::Unexpected, "pass --overwrite to replace those of the same name"),
    };
    let loader = Loader::new(Pace::unseen(args.options.rate), existing);
    let mut nodes = Vec::new();
    let mut first = Connection::open(&seed)?;
    let destination = if is_tenure(&mut first)? {
        // Its own any-key port would only be called the wrong port.
        ensure_apart(&source.pool, &pool_of(&mut first)?)?;
        let cluster = open_destination(vec![seed], source.pool.clone(), args.overwrite, advice)
            .context("cannot use the destination")?;
        Destination::Tenure(cluster, &loader)
    } else {
        nodes = Node::discover(&seed)?;
        for node in &mut nodes {
            let is_empty = node.using(Source::databases)?.is_empty();
            ensure!(args.overwrite || is_empty, "{} already holds keys; {advice}", node.endpoint.address);
            confirm_clock(node, &mut source)?;
            node.forbid_flushes();
        }
        Destination::Foreign(Foreign::new(nodes.clone()), &loader)
    };

    drop(first);

    let (pace, first_slots) = (Pace::new(args.options.rate, source.key_count()?), source.partitions()?);
    let exporter = Exporter { source, destination, pace: &pace, batcher: Batcher::default() };
    let exporters = &mut vec![exporter; args.options.jobs.into()];
    let Some(cut_over) = cut_over else {
        run_jobs_on(exporters, first_slots.into_iter().map(Ok), Exporter::copy_partition)
            .and_then(|()| exporters[0].confirm(&mut nodes))
            .context("the export is incomplete, and must be run again with --overwrite")?;
        pace.finish("Exported");
        return Ok(());
    };
    LiveExport::run(exporters, &mut nodes, cut_over)
        .and_then(|()| exporters[0].confirm(&mut nodes))
        .context("the destination is not a whole copy, and must be emptied for another export")?;
    eprintln!("The destination is a whole copy of the cluster. Point the applications at it.");
    Ok(())
}

/// Deadlines are copied as they are.
fn confirm_clock(node: &mut Node, source: &mut Cluster) -> Result<()> {
    let before_ms = time_of(source)?;
    let time = node.using(|server| server.connection.call(&["TIME"]))?;
    let (own_ms, after_ms) = (unix_ms(&time).context("the reply to TIME is malformed")?, time_of(source)?);
    let apart_ms = (before_ms - own_ms).max(own_ms - after_ms);
    ensure!(
        apart_ms <= AGREEMENT_MS,
        "the clock of {} is {} s from the cluster's, so keys would expire at the wrong time there",
        node.endpoint.address,
        apart_ms / 1000
    );
    Ok(())
}
