//! `tenure backup`.
//!
//! The walk is by partition, not by node, so it misses nothing whatever the fleet does meanwhile. Each partition is
//! saved as it was at one instant, and read again if its owner loses that state.

use std::io::Seek;
use std::path::{self, Path, PathBuf};
use std::sync::Mutex;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tempfile::SpooledTempFile;

use crate::assembly::Assembly;
use crate::backup_file::{Reader, Writer};
use crate::cluster::Cluster;
use crate::options::Options;
use crate::pace::Pace;
use crate::record::{Record, is_copied};
use crate::snapshot::{self, Portion};
use crate::{spill, unnamed_file};
use tenure_archive::run_jobs;

const ATTEMPTS: usize = 20;
/// An owner keeps no snapshot for a second after it has run out of room, so the attempts must last longer.
const PAUSE_BETWEEN_ATTEMPTS: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// The file to create; it appears only once it is whole
    file: PathBuf,
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> Result<()> {
    let path = path::absolute(&args.file)?;
    let unwritable = || format!("cannot write {}", path.display());
    ensure!(!path.exists(), "{} already exists", path.display());
    let directory = path.parent().with_context(unwritable)?;

    let mut cluster = Cluster::open(args.options.endpoint()?)?;
    let pace = Pace::new(args.options.rate, cluster.key_count()?);
    let partial = unnamed_file::create_in(directory).with_context(unwritable)?;
    let writer = Mutex::new(Writer::new(partial).with_context(unwritable)?);

    let first_slots = cluster.partitions()?.into_iter().map(Ok);
    run_jobs(args.options.jobs, &cluster, first_slots, |cluster, slot| {
        let mut saved = save_partition(cluster, slot, &pace, directory)?;
        let mut writer = writer.lock().expect("no worker panics");
        saved.try_for_each(|records| writer.write(&records?).with_context(unwritable))
    })?;

    let whole = writer.into_inner().expect("no worker panics").finish().with_context(unwritable)?;
    unnamed_file::name(whole, directory, &path).with_context(unwritable)?;
    pace.finish("Saved");
    Ok(())
}

/// Returns a backup of just this partition, so that an attempt which fails leaves nothing in the real one.
pub(crate) fn save_partition(
    cluster: &mut Cluster,
    slot: u16,
    pace: &Pace,
    directory: &Path,
) -> Result<Reader<SpooledTempFile>> {
    let unwritable = || format!("cannot write in {}", directory.display());
    for _ in 0..ATTEMPTS {
        let mut spool = Writer::new(spill::create_in(directory))?;
        let mut large = Assembly::new(directory);
        let mut save = |mut records: Vec<Record>| {
            records.retain(|record| is_copied(&record.key));
            spool.write(&records).with_context(unwritable)
        };
        let is_whole = snapshot::read(cluster, slot, pace, |Portion { mut records, pages }, _| {
            large.take(&mut records, &pages).with_context(unwritable)?;
            save(records).map(|()| true)
        })?;
        if is_whole {
            large.finish()?.try_for_each(|record| save(vec![record?]))?;
            let mut whole = spool.finish().with_context(unwritable)?;
            whole.rewind()?;
            return Reader::new(whole);
        }
        sleep(PAUSE_BETWEEN_ATTEMPTS);
    }
    bail!(
        "the partition of slot {slot} could not be read whole in {ATTEMPTS} attempts: it kept changing owner, or the \
         pool is too full to keep its earlier values; raise --rate, or add a memory node"
    )
}
