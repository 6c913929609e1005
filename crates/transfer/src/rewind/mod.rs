//! `tenure rewind`. It makes a whole [`plan`] first, so that no error of the archive's can stop it halfway.

mod plan;
mod start;
mod target;
mod watch;

use std::ffi::OsString;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::HumanCount;
use tenure_archive::{Archive, Commit, Missing, Search, Second, Value, run_jobs};
use tenure_commands::Database;

use self::plan::{ABSENT, Plan};
use self::start::Start;
use self::target::Target;
use self::watch::Watch;
use crate::cluster::Cluster;
use crate::deadlines::time_of;
use crate::destination::{Existing, Loader, delete};
use crate::follow::lock;
use crate::log_page::first_slot;
use crate::options::Options;
use crate::pace::Pace;
use crate::record::Record;
use crate::selection::{Selection, parse_database};
use crate::snapshot;

/// A running archiver covers a second within this time of it.
const USUAL_LAG: Duration = Duration::from_secs(5);
const SNAPSHOT_TRIES: usize = 20;
/// An owner keeps no snapshot for a second after it has run out of room.
const SNAPSHOT_PAUSE: Duration = Duration::from_millis(250);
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
    let watch = Watch::begin(&cluster, start.second, marks, &selection, args.options.jobs);
    let target = Target::fix(&args, &mut cluster, start.second)?;
    eprintln!("Going back to {}", target.second);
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
    let (second, jobs) = (target.second, args.options.jobs);
    let newest = newest_for(&archive, second)?;
    if let Err(uncovered) = check_covered(&newest, second, now(&mut cluster)?) {
        if target.is_relative && !args.dry_run {
            target.forget(&mut cluster)?;
        }
        return Err(uncovered);
    }
    let plan_at = |end: &Commit, cluster: &mut Cluster| {
        let matches = |key: &[u8]| selection.has(key);
        let mut search = Search::new(&archive, end, second, &matches, jobs, &progress)?;
        let places = archive.places(Some(end))?;
        if is_after_loss {
            eprintln!(
                "The cluster has accepted a loss, or its pool was renamed. Keys that are missing come back, and what was \
                 written from {} on is kept",
                end.coverage.until
            );
            search.choose_bases(end, &places)?;
            search.follow_loss();
            show_present_keys(cluster, &search, archive.partitions(), &args.options)?;
        } else {
            watch.complete(cluster, &places, second, &mut search, jobs)?;
            search.choose_bases(end, &places)?;
            name_keys_after_gaps(cluster, &search, archive.partitions(), jobs)?;
        }
        Plan::make(search, &watch, time_of(cluster)? as u64, args.dry_run)
    };
    let plan = match plan_at(&newest, &mut cluster) {
        // H37: the logs, or else H10, stand in for the commits from that object on.
        Err(error) if error.is::<Missing>() => {
            let first = archive.start_for(&newest, second)?;
            let whole = archive.last_whole(newest.clone(), |end| first.min(end.first_with_places()));
            let Some(end) = whole.ok().filter(|end| end.coverage.check(second).is_ok()) else {
                return Err(error);
            };
            eprintln!("Going by the archive as it was at {}: {error:#}", end.coverage.until);
            plan_at(&end, &mut cluster)?
        }
        plan => plan?,
    };
    describe(&plan, second);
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
        apply(cluster.clone(), &plan, second, &watch, &args.options, &progress).inspect_err(|_| {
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
        cluster.list(first_slot(partition, partitions), |key| search.note_change(partition, key, false, None))
    })
}

/// H36
fn show_present_keys(
    cluster: &Cluster,
    search: &Search<'_>,
    partitions: u16,
    options: &Options,
) -> Result<()> {
    let pace = Pace::unseen(options.rate);
    run_jobs(options.jobs, cluster, (0..partitions).map(Ok), |cluster, partition| {
        let show = |Record { key, kind, deadline_ms, value }: &Record| {
            search.note_present(
                partition,
                key,
                Value { kind: *kind, deadline_ms: *deadline_ms, bytes: value },
            )
        };
        for _ in 0..SNAPSHOT_TRIES {
            let take =
                |portion: snapshot::Portion, _| portion.records.iter().try_for_each(show).map(|()| true);
            if snapshot::read(cluster, first_slot(partition, partitions), &pace, take)? {
                return Ok(());
            }
            sleep(SNAPSHOT_PAUSE);
        }
        bail!("the owner of partition {partition} keeps losing its snapshot")
    })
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
