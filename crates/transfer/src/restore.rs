//! `tenure restore`.

use std::fs::File;
use std::io::Seek;
use std::path::PathBuf;

use anyhow::{Context, Result};
use indicatif::HumanCount;

use crate::backup_file::Reader;
use crate::catalog::Catalog;
use crate::destination::{Existing, Loader, open_destination};
use crate::options::Options;
use crate::pace::{Pace, progress_bar};
use crate::record::count_keys;
use tenure_archive::run_jobs;

#[derive(clap::Args)]
pub struct Args {
    /// A file made by `tenure backup`
    file: PathBuf,
    /// Only check that the file is whole; needs no cluster
    #[arg(long)]
    check: bool,
    /// Write into a cluster that already holds keys, replacing those of the same name
    #[arg(long)]
    overwrite: bool,
    /// Write into a cluster that already holds keys, adding only those that it lacks
    #[arg(long, conflicts_with = "overwrite")]
    only_missing: bool,
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> Result<()> {
    let unusable = || format!("cannot restore {}", args.file.display());
    let mut file = File::open(&args.file).with_context(unusable)?;
    if !args.check {
        file.rewind().context("it is read twice, so it cannot be a pipe").with_context(unusable)?;
    }
    let may_hold_keys = args.overwrite || args.only_missing;
    let advice = "pass --only-missing to keep those of the same name, or --overwrite to replace them";
    // The destination is looked at first, because checking a large file takes a while.
    let cluster = if args.check {
        None
    } else {
        Some(open_destination(args.options.endpoint()?, None, may_hold_keys, advice)?)
    };
    let keys = check(&file).with_context(unusable)?;
    let Some(mut cluster) = cluster else {
        eprintln!("{} is whole, and holds {} keys", args.file.display(), HumanCount(keys));
        return Ok(());
    };

    file.rewind().with_context(unusable)?;
    let existing = match (args.overwrite, args.only_missing) {
        (true, _) => Existing::Replaced,
        (_, true) => Existing::Kept,
        _ => Existing::Unexpected,
    };
    let loader = Loader::new(Pace::new(args.options.rate, keys), existing);
    let flag = if args.overwrite { "--overwrite" } else { "--only-missing" };
    run_jobs(args.options.jobs, &cluster, Reader::new(file)?, |cluster, mut records| {
        if let Some(catalog) = Catalog::take_from(&mut records)? {
            loader.omit_others(loader.load_catalog(cluster, &catalog)?)?;
        }
        loader.omit(loader.load(cluster, records)?)
    })
    .and_then(|()| cluster.confirm())
    .with_context(|| format!("the restore is incomplete, and must be run again with {flag}"))?;
    loader.summarise(if args.only_missing { "Offered" } else { "Restored" });
    loader.finish()
}

/// Reads the whole file, so that a bad one is refused before anything is written. Returns its number of keys.
fn check(file: &File) -> Result<u64> {
    let bar = progress_bar(file.metadata()?.len(), "checking {wide_bar} {bytes}/{total_bytes}");
    Reader::new(bar.wrap_read(file))?.map(|records| Ok(count_keys(&records?))).sum()
}
