//! `tenure archive`.
//!
//! ```text
//! a thread for each node ──batches──┐
//!                                   ├──> ledger ──a commit each second──> archive
//! --jobs threads, and one more ──bases┘
//! ```
//!
//! H4: an archiver's **term** begins with what the archive says, and ends when another one takes the next commit's
//! number. All that it had read is then thrown away, and it waits for the other to fall silent.

mod bases;
mod metrics;
mod retention;
mod tailing;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Error, Result, anyhow, ensure};
use tenure_archive::{Archive, Commit, Ledger, Missing, StoreFailure};
use tracing::{info, warn};

use self::metrics::Status;
use crate::cluster::Cluster;
use crate::follow::lock;
use crate::options::Options;
use crate::replay::Stop;
use crate::warnings::Warnings;

const COMMIT_PERIOD: Duration = Duration::from_secs(1);
/// A commit that has this much does not wait for its time.
const FULL_COMMIT_BYTES: usize = 64 << 20;
const TICK: Duration = Duration::from_millis(20);
/// For another archiver's next commit. It doubles with each term that is lost, so that two never take turns for long.
const FIRST_PATIENCE: Duration = Duration::from_secs(3);
const MOST_PATIENCE: Duration = Duration::from_secs(24);
const USUAL_KEEP: Duration = Duration::from_secs(7 * 24 * 3600);
const SHORTEST_KEEP: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// A folder, s3://BUCKET/PATH, gs://BUCKET/PATH or az://CONTAINER/PATH
    #[arg(value_name = "URL")]
    url: String,
    /// How far back a rewind can go [default: as the archive was last told, and at first 7d]
    #[arg(long, value_name = "DURATION", value_parser = parse_keep)]
    keep: Option<Duration>,
    /// A port for /metrics, /health and /ready
    #[arg(long, value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
    #[command(flatten)]
    options: Options,
}

fn parse_keep(text: &str) -> Result<Duration> {
    let keep = humantime::parse_duration(text)?;
    ensure!(keep >= SHORTEST_KEEP, "the least is {SHORTEST_KEEP:?}");
    Ok(keep)
}

struct Archiver {
    archive: Archive,
    cluster: Cluster,
    args: Args,
    stop: Stop,
    status: Arc<Mutex<Status>>,
}

/// What the threads of one term share. They end soon after it does, and nothing waits for them.
struct Term {
    archiver: Arc<Archiver>,
    ledger: Mutex<Ledger>,
    keep: Duration,
    began: Instant,
    /// When each partition's log is to be read next.
    due: Mutex<Vec<Instant>>,
    is_over: AtomicBool,
    /// One that no further try will mend.
    failure: Mutex<Option<Error>>,
}

pub fn run(args: Args) -> Result<()> {
    let status = Arc::default();
    args.metrics_listen.iter().try_for_each(|address| metrics::serve(address, &status))?;
    let mut cluster = Cluster::open(args.options.endpoint()?)?;
    let archive = Archive::open_to_append(&args.url, &cluster.source()?)?;
    let archiver = Arc::new(Archiver { archive, cluster, args, stop: Stop::listen()?, status });

    let (mut patience, mut has_begun, mut warnings) = (FIRST_PATIENCE, false, Warnings::default());
    while !archiver.is_stopping() {
        let term = match Term::begin(&archiver) {
            // Another archiver may have deleted what was being read.
            Err(error) if has_begun && (error.is::<StoreFailure>() || error.is::<Missing>()) => {
                warnings.give(&error);
                sleep(COMMIT_PERIOD);
                continue;
            }
            term => Arc::new(term?),
        };
        has_begun = true;
        let outcome = term.serve();
        term.is_over.store(true, Relaxed);
        lock(&archiver.status).is_active = false;
        let next = lock(&term.ledger).unstored();
        drop(term);
        outcome?;
        archiver.stand_by(next, patience);
        patience = MOST_PATIENCE.min(2 * patience);
    }
    Ok(())
}

impl Archiver {
    fn is_stopping(&self) -> bool {
        self.stop.is_asked()
    }

    /// Returns once nobody has appended for so long. `next` is the commit that it did not get to make.
    fn stand_by(&self, mut next: u64, patience: Duration) {
        let (mut heard_at, mut warnings) = (Instant::now(), Warnings::default());
        while heard_at.elapsed() < patience && !self.is_stopping() {
            match self.archive.find_commit(next) {
                Ok(Some(commit)) => {
                    lock(&self.status).last = Some(commit);
                    (next, heard_at) = (next + 1, Instant::now());
                    continue;
                }
                Ok(None) => {}
                Err(error) => {
                    warnings.give(&error);
                    heard_at = Instant::now();
                }
            }
            sleep(COMMIT_PERIOD / 4);
        }
    }

    fn note_commit(&self, commit: &Commit) {
        let spans = commit.coverage.spans();
        let before = lock(&self.status).last.replace(commit.clone());
        let last_start = before.and_then(|before| before.coverage.spans().pop()).map(|span| *span.end());
        if let Some(span) =
            spans.last().filter(|span| last_start.is_none_or(|end| end < span.start().previous()))
        {
            info!("the archive covers every second from {}", span.start());
        }
    }
}

impl Term {
    fn begin(archiver: &Arc<Archiver>) -> Result<Term> {
        let newest = archiver.archive.newest()?;
        let last = newest.clone().map(|newest| archiver.archive.recent_whole(newest)).transpose()?;
        let places = archiver.archive.places(last.as_ref())?;
        let kept = last.as_ref().map(|last| Duration::from_secs(last.keep_seconds));
        let keep = archiver.args.keep.or(kept).unwrap_or(USUAL_KEEP);
        let due = Mutex::new(vec![Instant::now(); places.len()]);
        let mut ledger = Ledger::after(last.clone(), places);
        if let Some((newest, last)) = newest.zip(last.as_ref()).filter(|(newest, last)| newest != *last) {
            warn!("an object is missing, so commits {} to {} are given up", last.number + 1, newest.number);
            ledger.pass_over(&newest);
        }
        ledger.set_keep(keep.as_secs());
        info!(keep = %humantime::format_duration(keep), "archiving to {}", archiver.archive);
        *lock(&archiver.status) = Status { last, is_active: true, bases_lacking: ledger.bases_lacking() };
        let (is_over, failure) = Default::default();
        Ok(Term {
            archiver: archiver.clone(),
            ledger: ledger.into(),
            keep,
            began: Instant::now(),
            due,
            is_over,
            failure,
        })
    }

    fn timed_ledger(&self) -> MutexGuard<'_, Ledger> {
        let mut ledger = lock(&self.ledger);
        ledger.set_uptime(self.began.elapsed());
        ledger
    }

    fn is_over(&self) -> bool {
        self.is_over.load(Relaxed)
    }

    fn fail(&self, error: Error) {
        lock(&self.failure).get_or_insert(error);
    }

    fn spawn(self: &Arc<Term>, work: impl FnOnce(&Arc<Term>) + Send + 'static) {
        let term = self.clone();
        thread::spawn(move || work(&term));
    }

    /// Returns when another archiver has won, or after a last commit when this one is told to stop.
    fn serve(self: &Arc<Term>) -> Result<()> {
        self.spawn(tailing::oversee);
        bases::start(self);
        let covered = lock(&self.archiver.status).last.as_ref().and_then(|last| last.coverage.last());
        self.spawn(move |term| retention::enforce(term, covered));
        let (archiver, mut sealed_at, mut warnings) = (&self.archiver, Instant::now(), Warnings::default());
        while !self.is_over() {
            sleep(TICK);
            lock(&self.failure).take().map_or(Ok(()), Err)?;
            let is_last = archiver.is_stopping();
            if !is_last
                && sealed_at.elapsed() < COMMIT_PERIOD
                && lock(&self.ledger).bytes() < FULL_COMMIT_BYTES
            {
                continue;
            }
            let sealed = lock(&self.ledger).seal();
            if let Some(sealed) = sealed {
                sealed_at = Instant::now();
                let last = lock(&archiver.status).last.clone();
                let stored = loop {
                    lock(&self.failure).take().map_or(Ok(()), Err)?;
                    match archiver.archive.append(last.as_ref(), &sealed) {
                        Err(error) if !archiver.is_stopping() => warnings.give(&error),
                        outcome => break outcome?,
                    }
                    sleep(COMMIT_PERIOD);
                };
                let Some(stored) = stored else {
                    info!("another archiver is at work; this one goes on when that falls silent");
                    return Ok(());
                };
                archiver.note_commit(&stored);
                let ledger = &mut *lock(&self.ledger);
                ledger.note_stored(sealed);
                lock(&archiver.status).bases_lacking = ledger.bases_lacking();
            }
            if let Some(second) = lock(&self.ledger).awaited_second() {
                warnings.give(&anyhow!(
                    "the cluster's time has gone back, so no second is covered until {second}"
                ));
            }
            if is_last {
                break;
            }
        }
        Ok(())
    }
}
