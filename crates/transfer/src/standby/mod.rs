//! `tenure standby`: keeps another cluster as the archive says that its own was.
//!
//! All that a process needs to go on is in the standby's [state], so any number can run, and each can be killed.

mod copier;
mod requests;
mod round;
mod state;

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tenure_archive::Archive;
use tenure_resp::Value;
use tracing::{info, warn};

use self::copier::Copier;
use self::state::{Displaced, State, Term};
pub use self::state::{Summary, state_key};
use crate::cluster::Cluster;
use crate::follow::lock;
use crate::monitoring;
use crate::options::Options;
use crate::replay::{POLL_PERIOD, Stop};
use crate::warnings::Warnings;

const LOSS_PERIOD: Duration = Duration::from_secs(5);
const BEAT_PERIOD: Duration = Duration::from_secs(1);
/// For another writer's next beat. No right answer rests on it.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// Where `tenure archive` keeps the other cluster's history
    #[arg(long, value_name = "URL", required_unless_present = "promote")]
    from: Option<String>,
    /// Take no write until it is this old [default: as the standby was last told, and at first 0s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    delay: Option<Duration>,
    /// Take the rest of the archive, as far as the delay allows, and end the standby for good
    #[arg(long)]
    promote: bool,
    /// Begin in a cluster that holds keys, and delete those that the archive lacks
    #[arg(long, requires = "from")]
    overwrite: bool,
    /// A port for /metrics, /health and /ready
    #[arg(long, value_name = "HOST:PORT")]
    metrics_listen: Option<String>,
    #[command(flatten)]
    options: Options,
}

/// For the metrics.
#[derive(Default)]
struct Status {
    /// As it was last read or written.
    state: Option<State>,
    is_active: bool,
}

struct Standby {
    args: Args,
    archive: Option<Archive>,
    cluster: Cluster,
    stop: Stop,
    status: Arc<Mutex<Status>>,
}

pub fn run(args: Args) -> Result<()> {
    let archive = args.from.as_deref().map(Archive::open).transpose()?;
    let mut cluster = Cluster::open(args.options.endpoint()?)?;
    if let Some(archive) = &archive {
        ensure!(
            cluster.source()?.pool != archive.pool(),
            "{archive} is this cluster's own archive; give --cluster of the standby"
        );
        let knows = cluster.ask(&[b"COMMAND", b"INFO", b"TENURE.APPLY"])? != Value::Array(vec![Value::Null]);
        ensure!(knows, "the cluster runs an earlier release; upgrade it first");
    }
    let status = Arc::default();
    args.metrics_listen.iter().try_for_each(|address| serve_metrics(address, &status))?;
    let mut standby = Standby { args, archive, cluster, stop: Stop::listen()?, status };
    loop {
        match standby.serve_a_term() {
            Err(error) if error.is::<Displaced>() => info!("{Displaced}"),
            outcome => return outcome,
        }
    }
}

impl Standby {
    fn serve_a_term(&mut self) -> Result<()> {
        let stored = self.await_turn()?;
        if self.stop.is_asked() {
            ensure!(!self.args.promote, "stopped before the standby was promoted");
            return Ok(());
        }
        let mut state = self.state_after(stored.clone())?;
        if state.is_promoted {
            ensure!(self.args.promote, "this cluster has been promoted, and follows that archive no more");
            eprintln!("It had been promoted already, with every write before {}", state.until);
            return Ok(());
        }
        let delay = self.args.delay.unwrap_or(Duration::from_secs(state.delay_seconds));
        let delay = Duration::from_secs(delay.as_secs() + u64::from(delay.subsec_nanos() > 0));
        if let Some(newest) = self.archive.as_ref().map(Archive::newest).transpose()?.flatten() {
            let keep = Duration::from_secs(newest.keep_seconds);
            ensure!(
                delay < keep,
                "--delay must be shorter than the archive's --keep, {}",
                humantime::format_duration(keep)
            );
        }
        // A promotion that is interrupted must not hurry the next writer.
        state.delay_seconds = if self.args.promote { state.delay_seconds } else { delay.as_secs() };

        let term = Term::begin(&self.cluster, stored, state)?;
        watch_for_losses(&term, self.cluster.clone());
        lock(&self.status).is_active = true;
        let outcome = thread::scope(|scope| {
            let ((_running, ended), term, status) = (channel::<()>(), &term, &self.status);
            scope.spawn(move || {
                let mut warnings = Warnings::default();
                while ended.recv_timeout(BEAT_PERIOD) == Err(RecvTimeoutError::Timeout) {
                    match term.save(|state| lock(status).state = Some(state.clone())) {
                        Err(error) if error.is::<Displaced>() => return term.fail(error),
                        outcome => outcome.unwrap_or_else(|error| warnings.give(&error)),
                    }
                }
            });
            term.fence_others(&mut term.client(&self.cluster))?;
            let Some(archive) = &self.archive else { return Ok(()) };
            info!(delay = %humantime::format_duration(delay), "following {archive}");
            Copier::new(archive, term, &self.cluster, &self.args.options, &self.stop, delay)
                .run(self.args.promote)
        });
        lock(&self.status).is_active = false;
        outcome?;
        if self.args.promote { self.promote(&term) } else { term.save(|state| state.writer = 0) }
    }

    /// The stored state, once no writer has changed it for a while. A promotion does not wait.
    fn await_turn(&mut self) -> Result<Option<State>> {
        let (mut last, mut heard_at) = (None, Instant::now());
        loop {
            let stored = State::read(&mut self.cluster)?;
            lock(&self.status).state.clone_from(&stored);
            if last != stored {
                // Another's standby is refused at once.
                self.state_after(stored.clone())?;
                (last, heard_at) = (stored, Instant::now());
            }
            let is_free =
                last.as_ref().is_none_or(|state| state.writer == 0) || heard_at.elapsed() >= PATIENCE;
            if is_free || self.args.promote || self.stop.is_asked() {
                return Ok(last);
            }
            sleep(2 * POLL_PERIOD);
        }
    }

    /// An error if the cluster is not this archive's standby, and may not become that.
    fn state_after(&mut self, stored: Option<State>) -> Result<State> {
        let generation = self.cluster.generation;
        let Some(archive) = self.archive.as_ref().map(Archive::id) else {
            let state = stored.context("this cluster is not a standby")?;
            let is_whole = state.is_promoted || state.is_whole() && state.generation == generation;
            ensure!(is_whole, "the standby is not whole, and needs its archive: give --from");
            return Ok(state);
        };
        match stored {
            Some(state)
                if state.archive == archive && (state.is_promoted || state.generation == generation) =>
            {
                Ok(state)
            }
            Some(state) if state.archive == archive => {
                warn!(
                    "this cluster has accepted a loss, or its pool was renamed, so every partition is copied afresh"
                );
                Ok(State { generation, done: None, ..state })
            }
            _ if self.args.overwrite || !self.cluster.has_keys()? => {
                Ok(State { archive, generation, ..State::default() })
            }
            Some(State { is_promoted: false, .. }) => {
                bail!("this cluster is the standby of another archive; pass --overwrite to replace its keys")
            }
            _ => bail!(
                "the cluster already holds keys; pass --overwrite to replace them, and delete all others"
            ),
        }
    }

    fn promote(&mut self, term: &Term) -> Result<()> {
        ensure!(!self.stop.is_asked(), "stopped before the standby was promoted");
        let state = term.state();
        ensure!(
            state.is_whole(),
            "the archive has no copy yet of {} partitions; the standby is not promoted",
            state.uncopied.len()
        );
        self.cluster.confirm()?;
        term.save(|state| (state.is_promoted, state.writer) = (true, 0))?;
        eprintln!(
            "Promoted, with every write that was answered before {}. Point the applications at it.",
            state.until
        );
        Ok(())
    }
}

/// The next run then finds another generation in the state, and copies everything afresh.
fn watch_for_losses(term: &Arc<Term>, cluster: Cluster) {
    let term = Arc::downgrade(term);
    thread::spawn(move || {
        loop {
            sleep(LOSS_PERIOD);
            let Some(term) = term.upgrade() else { return };
            if let Err(error) = cluster.clone().confirm() {
                return term.fail(error);
            }
        }
    });
}

fn serve_metrics(address: &str, status: &Arc<Mutex<Status>>) -> Result<()> {
    let (status, began) = (status.clone(), Instant::now());
    monitoring::serve(address, "tenure_standby", move || {
        let Status { state, is_active } = &*lock(&status);
        let Summary { until, lag_seconds, delay_seconds, partitions_to_copy, .. } =
            state.as_ref().map(Summary::of).unwrap_or_default();
        let lag = lag_seconds.unwrap_or(began.elapsed().as_secs());
        let readings = vec![
            (
                "lag_seconds",
                "Since the second before which it has every write, or else since this process began",
                lag,
            ),
            ("delay_seconds", "How far behind it is meant to be", delay_seconds),
            (
                "until_seconds",
                "That Unix second, or 0 while it is not whole",
                until.map_or(0, |until| until.0.into()),
            ),
            (
                "partitions_to_copy",
                "It cannot be promoted until these have been copied",
                partitions_to_copy as u64,
            ),
            (
                "active",
                "1 if this process writes, and 0 if it waits for another to fall silent",
                (*is_active).into(),
            ),
        ];
        (readings, state.as_ref().map(drop).ok_or("waiting for the standby's state"))
    })
}
