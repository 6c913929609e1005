//! `tenure rewind`. It makes a whole [`plan`] first, so that no error of the archive's can stop it halfway.

mod plan;
mod watch;

use std::ffi::OsString;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tenure_archive::{Archive, Commit, Search, Second, run_jobs};
use tenure_commands::Database;

use self::plan::{ABSENT, Plan};
use self::watch::Watch;
use crate::cluster::Cluster;
use crate::deadlines::time_of;
use crate::destination::{Existing, Loader, delete};
use crate::follow::lock;
use crate::log_page::first_slot;
use crate::options::Options;
use crate::pace::Pace;
use crate::record::{Omission, Record};
use crate::selection::{Selection, parse_database};

/// A running archiver covers a second within this time of it.
const USUAL_LAG: Duration = Duration::from_secs(5);
const PROGRESS_PERIOD: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// Where `tenure archive` keeps this cluster's history
    #[arg(long, value_name = "URL")]
    from: String,
    /// The second to go back to: 2027-01-10T18:02:00Z, "2027-01-10 18:02 Europe/Berlin" or "10m ago"
    #[arg(long, value_name = "TIME")]
    to: String,
    /// The keys to put back, as for SCAN's MATCH; quote it, as in 'trip:*'
    #[arg(long = "match", value_name = "GLOB")]
    pattern: OsString,
    /// The database that they are in
    #[arg(long, value_name = "NUMBER", default_value = "0", value_parser = parse_database)]
    db: Database,
    /// Check everything and list the keys, but write nothing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    options: Options,
}

pub fn run(args: Args) -> Result<()> {
    let selection = Arc::new(Selection::new(&args.pattern, Some(args.db))?);
    Second::parse(&args.to, Second::default())?;
    let archive = Archive::open(&args.from)?;
    let mut cluster = Cluster::open(args.options.endpoint()?)?;
    archive.check_pool(&cluster.source()?.pool)?;
    let now = Second::of_ms(time_of(&mut cluster)? as u64);
    let second = Second::parse(&args.to, now)?;
    ensure!(second <= now, "{second} is in the future: the cluster's time is {now}");
    let newest = newest_for(&archive, second)?;

    let (said_at, jobs) = (Mutex::new(Instant::now()), args.options.jobs);
    let progress = |step: &str, done, all| {
        let said_at = &mut *lock(&said_at);
        if said_at.elapsed() >= PROGRESS_PERIOD {
            eprintln!("{step}: {}%", 100 * done / all);
            *said_at = Instant::now();
        }
    };
    let matches = |key: &[u8]| selection.has(key);
    let mut search = Search::new(&archive, &newest, second, &matches, jobs, &progress)?;
    let places = archive.places(Some(&newest))?;
    let watch = Watch::begin(&cluster, &archive, &places, &selection, &mut search, jobs)?;
    search.choose_bases(&newest, &places)?;
    name_keys_after_gaps(&cluster, &search, archive.partitions(), jobs)?;
    let plan = Plan::make(search, time_of(&mut cluster)? as u64, args.dry_run)?;

    let (restored, deleted) = (HumanCount(plan.restored), HumanCount(plan.deleted));
    eprintln!("To be as at {second}: {restored} keys to restore, and {deleted} to delete");
    if plan.expired > 0 {
        eprintln!("{} keys of that time have expired since, and are not restored", HumanCount(plan.expired));
    }
    if args.dry_run || plan.partitions.is_empty() {
        eprintln!("Nothing was written");
        return Ok(());
    }
    let undo = watch.open_for(&plan.partitions, Second::of_ms(time_of(&mut cluster)? as u64).next());
    eprintln!("To undo this, run it again with --to {undo}");
    if newest.coverage.until < now.less(2 * USUAL_LAG.as_secs()) {
        eprintln!("That needs `tenure archive`, which has covered nothing since {}", newest.coverage.until);
    }
    apply(cluster, &plan, &watch, &args.options, &progress)
}

/// It waits for a second that has only just passed.
pub(crate) fn newest_for(archive: &Archive, second: Second) -> Result<Commit> {
    let began = Instant::now();
    loop {
        let newest = archive.newest()?.unwrap_or_default();
        if second <= newest.coverage.until || began.elapsed() >= USUAL_LAG {
            return Ok(newest);
        }
        sleep(USUAL_LAG / 25);
    }
}

/// H10: where changes may be missing, any key that is there now may be new.
fn name_keys_after_gaps(cluster: &Cluster, search: &Search<'_>, partitions: u16, jobs: u16) -> Result<()> {
    let gaps = Vec::from_iter((0..partitions).filter(|&partition| search.has_gap(partition)));
    if !gaps.is_empty() {
        eprintln!(
            "The history of {} partitions has a later gap, so all their matching keys are rewritten",
            gaps.len()
        );
    }
    run_jobs(jobs, cluster, gaps.into_iter().map(Ok), |cluster, partition| {
        cluster.list(first_slot(partition, partitions), |key| search.note_change(partition, key, false))
    })
}

fn apply(
    mut cluster: Cluster,
    plan: &Plan,
    watch: &Arc<Watch>,
    options: &Options,
    progress: tenure_archive::Progress<'_>,
) -> Result<()> {
    let (loader, done) = (Loader::new(Pace::unseen(options.rate), Existing::Replaced), AtomicU64::new(0));
    let (began, all) = (Instant::now(), plan.restored + plan.deleted);
    cluster.bar = Some(watch.clone());
    run_jobs(options.jobs, &cluster, plan.partitions.iter().map(Ok), |cluster, &partition| {
        for records in plan.read(partition)? {
            let (absent, present): (Vec<Record>, _) =
                records?.into_iter().partition(|record| record.kind == ABSENT);
            let keys = Vec::from_iter(absent.iter().chain(&present).map(|record| record.key.clone()));
            delete(cluster, &keys[..absent.len()])?;
            loader.pace.record(&absent);
            let mut left: Vec<Omission> = watch.take_left(partition, true);
            left.extend(loader.load(cluster, present)?);
            left.extend(watch.take_left(partition, false));
            loader.omit(left)?;
            progress("Writing", done.fetch_add(keys.len() as u64, Relaxed) + keys.len() as u64, all);
            watch.forget(partition, keys);
        }
        watch.close(partition);
        Ok(())
    })
    .and_then(|()| cluster.confirm())
    .context("the rewind is incomplete, and must be run again")?;
    loader.finish().context("every other key was rewound; stop their writers, and run it again")?;
    eprintln!("Rewound {} keys in {:.1} s", HumanCount(all), began.elapsed().as_secs_f64());
    Ok(())
}
