//! `tenure import`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use tenure_tls::Trust;
use tenure_verbs::read_password;

use crate::cluster::{is_tenure, pool_of};
use crate::connection::{Connection, Endpoint};
use crate::copier::Copier;
use crate::destination::{Existing, Loader, open_destination};
use crate::follow::{CutOver, Follower};
use crate::node::Node;
use crate::options::Options;
use crate::pace::Pace;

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
    /// Show the source this certificate chain (PEM)
    #[arg(long, value_name = "FILE", requires_all = ["from_tls_ca", "from_tls_key"], help_heading = "TLS")]
    from_tls_cert: Option<PathBuf>,
    /// That certificate's private key (PEM, not encrypted)
    #[arg(long, value_name = "FILE", requires = "from_tls_cert", help_heading = "TLS")]
    from_tls_key: Option<PathBuf>,
    /// Keep copying the source's changes. To cut over, stop its writers and send SIGUSR1
    #[arg(long, conflicts_with = "overwrite")]
    follow: bool,
    /// Write into a cluster that already holds keys, replacing those of the same name
    #[arg(long)]
    overwrite: bool,
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> Result<()> {
    let cut_over = args.follow.then(CutOver::listen).transpose()?;
    let password = args.from_password_file.as_deref().map(read_password).transpose()?;
    let (name, own) = (args.from_tls_name.as_deref(), args.from_tls_cert.zip(args.from_tls_key));
    let trust = args.from_tls_ca.map(|path| Trust::presenting(&path, name, own)).transpose()?;
    let seed = Endpoint { address: args.from, user: args.from_user, password, trust };
    let mut source = Connection::open(&seed)?;
    if is_tenure(&mut source)? {
        open_destination(args.options.endpoint()?, pool_of(&mut source)?, true, "")?;
        // Its INFO does not list its databases, or show that it is whole.
        bail!("{} is a Tenure; copy it with `tenure export --to`", seed.address);
    }
    drop(source);
    let nodes = Node::discover(&seed)?;
    let advice = match args.follow {
        // A key that is here already could be one that the source has since deleted.
        true => "--follow needs an empty one",
        false => "pass --overwrite to replace those of the same name",
    };
    let mut copier =
        Copier::new(open_destination(args.options.endpoint()?, None, args.overwrite, advice)?, nodes);

    let existing = match (args.overwrite, args.follow) {
        (true, _) => Existing::Replaced,
        (_, true) => Existing::Followed,
        _ => Existing::Unexpected,
    };
    let loader = Loader::new(Pace::new(args.options.rate, copier.databases()?.values().sum()), existing);
    let Some(cut_over) = cut_over else {
        copier
            .for_all_keys(args.options.jobs, |copier, job| loader.omit(copier.copy(&job, &loader)?.omissions))
            .and_then(|()| copier.finish(&loader))
            .and_then(|()| copier.confirm())
            .and_then(|()| copier.cluster.confirm())
            .context("the import is incomplete, and must be run again with --overwrite")?;
        loader.summarise("Imported");
        return loader.finish();
    };

    Follower::subscribe(&copier, &loader, cut_over)?
        .run(&mut copier, args.options.jobs)
        .and_then(|()| copier.finish(&loader))
        .and_then(|()| copier.cluster.confirm())
        .context(
            "do not cut over: the cluster is not a whole copy, and must be emptied for another import",
        )?;
    loader.finish().context("every other key is up to date")?;
    eprintln!("The cluster is a whole copy of the source. Point the applications at it.");
    Ok(())
}
