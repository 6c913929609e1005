//! `tenure rewind`. It makes a whole [`plan`] first, so that no error of the archive's can stop it halfway.

mod finding;
mod plan;
mod rights;
mod start;
mod target;
mod watch;

use std::ffi::OsString;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use indicatif::HumanCount;
use tenure_archive::{Archive, Commit, Second, run_jobs};
use tenure_commands::Database;

use self::finding::Finder;
use self::plan::{ABSENT, Plan};
use self::start::Start;
use self::target::Target;
use self::watch::Watch;
use crate::cluster::Cluster;
use crate::deadlines::time_of;
use crate::destination::{Existing, Loader, delete};
use crate::follow::lock;
use crate::options::Options;
use crate::pace::Pace;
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
    let (began, selection) = (Instant::now(), Arc::new(Selection::new(&args.pattern, Some(args.db))?));
    Second::parse(&args.to, Second::default())?;
    let mut cluster = Cluster::open(args.options.endpoint()?)?;
    let (source, start) = (cluster.source()?, Start::at(began, &mut cluster)?);
    let marks = start.mark_logs(&cluster, source.partitions)?;
    let is_late = marks.iter().any(|mark| mark.is_late);
    let watch = Watch::begin(&cluster, start.second, marks, &selection, args.options.jobs);
    let target = Target::fix(&args, &mut cluster, start.second)?;
    eprintln!("Going back to {}", target.second);
    if is_late {
        eprintln!(
            "A node was slow to answer, so keys that may have been written meanwhile are left. If that recurs, take it out \
             of --cluster"
        );
    }
    // Before the archive is opened, since a try that fails there has used up the time too.
    let is_remembered = args.dry_run || target.remember(&mut cluster)?;
    let archive = Archive::open(&args.from)?;
    archive.check_pool(&source.pool)?;
    let is_after_loss = archive.generation() < source.generation;

    let said_at = Mutex::new(Instant::now());
    let progress = |step: &str, done, all| {
        let said_at = &mut *lock(&said_at);
        if said_at.elapsed() >= PROGRESS_PERIOD {
            eprintln!("{step}: {}%", 100 * done / all);
            *said_at = Instant::now();
        }
    };
    let second = target.second;
    let newest = newest_for(&archive, second)?;
    if let Err(uncovered) = check_covered(&newest, second, now(&mut cluster)?) {
        if target.is_relative && !args.dry_run {
            target.forget(&mut cluster)?;
        }
        return Err(uncovered);
    }
    let (options, lists_keys) = (&args.options, args.dry_run);
    let (archive, selection, progress) = (&archive, &*selection, &progress);
    let finder =
        Finder { archive, watch: &watch, selection, second, is_after_loss, lists_keys, options, progress };
    let plan = finder.plan(&mut cluster, &newest)?;
    describe(&plan, second);
    rights::check(&cluster, &plan, args.db)?;
    if args.dry_run {
        eprintln!("Nothing was written. To do it, give --to {second}");
        return Ok(());
    } else if plan.partitions.is_empty() {
        eprintln!("Nothing was written");
    } else {
        let undo = watch.open_for(&plan.partitions, now(&mut cluster)?.next());
        if is_after_loss {
            eprintln!("Only an archive that was begun since can undo this: rewind from that to {undo}");
        } else {
            eprintln!("To undo this, run it again with --to {undo}");
            if newest.coverage.until < start.second.less(2 * USUAL_LAG.as_secs()) {
                eprintln!(
                    "That needs `tenure archive`, which has covered nothing since {}",
                    newest.coverage.until
                );
            }
        }
        apply(cluster.clone(), &plan, second, &watch, options, progress).inspect_err(|_| {
            // Its deletes may have made room.
            _ = is_remembered || target.remember(&mut cluster).is_ok();
        })?;
    }
    ensure!(
        plan.named == 0,
        "{} keys were left, and standard output names them. To put one back, delete it and run this again with --to {second}",
        HumanCount(plan.named)
    );
    target.forget(&mut cluster)
}

fn now(cluster: &mut Cluster) -> Result<Second> {
    time_of(cluster).map(|unix_ms| Second::of_ms(unix_ms as u64))
}

/// H33: an archive that covers the future has not yet heard that the time has gone back.
fn check_covered(newest: &Commit, second: Second, now: Second) -> Result<()> {
    newest.coverage.check(second)?;
    let span = newest.coverage.spans().into_iter().find(|span| span.contains(&second));
    ensure!(span.is_none_or(|span| !now.is_well_before(*span.end())), "{}", went_back(second));
    Ok(())
}

fn went_back(second: Second) -> String {
    format!(
        "the cluster's time has gone back, so {second} may have come twice. Run `tenure archive`, which finds the seconds that \
         can still be had"
    )
}

fn describe(plan: &Plan, second: Second) {
    let (restored, deleted) = (HumanCount(plan.restored), HumanCount(plan.deleted));
    eprintln!("To be as at {second}: {restored} keys to restore, and {deleted} to delete");
    if plan.expired > 0 {
        eprintln!("{} keys of that time have expired since, and are not restored", HumanCount(plan.expired));
    }
    if plan.later > 0 {
        eprintln!("{} keys keep a later write", HumanCount(plan.later));
    }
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

fn apply(
    mut cluster: Cluster,
    plan: &Plan,
    second: Second,
    watch: &Arc<Watch>,
    options: &Options,
    progress: tenure_archive::Progress<'_>,
) -> Result<()> {
    let (loader, done) = (Loader::new(Pace::unseen(options.rate), Existing::Replaced), AtomicU64::new(0));
    let (began, all) = (Instant::now(), plan.restored + plan.deleted);
    cluster.bar = Some(watch.clone());
    let write_all = |deletes: bool| {
        let partitions =
            plan.partitions.iter().filter(|&partition| !deletes || plan.with_deletes.contains(partition));
        run_jobs(options.jobs, &cluster, partitions.map(Ok), |cluster, &partition| {
            for records in plan.read(partition)? {
                let records =
                    Vec::from_iter(records?.into_iter().filter(|it| (it.kind == ABSENT) == deletes));
                let (keys, mut left) = (Vec::from_iter(records.iter().map(|it| it.key.clone())), Vec::new());
                if deletes {
                    delete(cluster, &keys)?;
                    loader.pace.record(&records);
                } else {
                    left = loader.load(cluster, records)?;
                }
                left.extend(watch.take_left(partition, deletes));
                loader.omit(left)?;
                progress("Writing", done.fetch_add(keys.len() as u64, Relaxed) + keys.len() as u64, all);
                watch.forget(partition, keys);
            }
            if !deletes {
                watch.close(partition);
            }
            Ok(())
        })
    };
    // The deletes come first, since a bad deploy may have filled the pool.
    [true, false]
        .into_iter()
        .try_for_each(write_all)
        .and_then(|()| cluster.confirm())
        .with_context(|| format!("the rewind is incomplete, and must be run again with --to {second}"))?;
    let advice =
        || format!("every other key was rewound; stop their writers, and run it again with --to {second}");
    loader.finish().with_context(advice)?;
    eprintln!("Rewound {} keys in {:.1} s", HumanCount(all), began.elapsed().as_secs_f64());
    Ok(())
}
