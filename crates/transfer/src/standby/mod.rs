//! `tenure standby`: keeps another cluster as the archive says that its own was.
//!
//! All that a process needs to go on is in the standby's [state], so any number can run, and each can be killed.

mod copier;
mod goal;
mod marks;
mod requests;
mod round;
mod state;

use std::sync::mpsc::{RecvTimeoutError, channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tenure_archive::{Archive, Second};
use tenure_resp::Value;
use tracing::{info, warn};

use self::copier::{Copier, check_delay};
use self::goal::{Ending, Goal, Limit, SILENCE, Target};
use self::state::{Displaced, State, Term, ask_for_way, must_give_way};
pub use self::state::{Summary, state_key};
use crate::cluster::Cluster;
use crate::follow::lock;
use crate::monitoring;
use crate::options::Options;
use crate::replay::{POLL_PERIOD, Present, Stop, outlasting};
use crate::warnings::Warnings;

const LOSS_PERIOD: Duration = Duration::from_secs(5);
const BEAT_PERIOD: Duration = Duration::from_secs(1);
/// For another writer's next beat. No right answer rests on it.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// Where `tenure archive` keeps the other cluster's history
    #[arg(long, value_name = "URL", required_unless_present_any = ["promote", "demote"])]
    from: Option<String>,
    /// Take no write until it is this old [default: as the standby was last told, and at first 0s]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    delay: Option<Duration>,
    /// End the standby for good. It first takes the rest of the archive, unless it is a delayed one
    #[arg(long)]
    promote: bool,
    /// Promote with no write from this time on, or with all up to "now". It fails if the archive ends sooner
    #[arg(long, value_name = "TIME", requires_all = ["promote", "from"])]
    until: Option<String>,
    /// Copy everything afresh, once, and delete the keys that the archive lacks
    #[arg(long, requires = "from")]
    overwrite: bool,
    /// Let a cluster that has been promoted become a standby again, and exit. It changes no key
    #[arg(long, conflicts_with_all = ["promote", "overwrite"])]
    demote: bool,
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
    generation: u64,
    is_active: bool,
}

struct Standby {
    args: Args,
    archive: Option<Archive>,
    cluster: Cluster,
    stop: Stop,
    status: Arc<Mutex<Status>>,
    /// H45: the archive that the first state which this process saw was of, if there was one. It may replace only that.
    /// `None` once it has had a term, or has seen another.
    first_seen: Option<Option<u64>>,
    target: Target,
    /// For a promotion that takes everything.
    present: Option<Present>,
    /// For one that ends at a time. It can take long to find, and the state changes meanwhile.
    limit: Option<Limit>,
}

pub fn run(args: Args) -> Result<()> {
    let delay = args.delay.map(|it| Duration::from_secs(it.as_secs() + u64::from(it.subsec_nanos() > 0)));
    let args = Args { delay, ..args };
    let mut cluster = Cluster::open(args.options.endpoint()?)?;
    let first = marks::find(&mut cluster)?;
    if args.demote {
        return demote(&cluster, first);
    }
    let is_promoted = first.as_ref().is_some_and(|state| state.is_promoted);
    let target = match args.promote && args.from.is_some() {
        true => Target::fix(&mut cluster, args.until.as_deref(), args.delay, !is_promoted)?,
        false => Target::Unnamed,
    };
    let archive = args.from.as_deref().map(Archive::open).transpose()?;
    if let Some(archive) = &archive {
        ensure!(
            cluster.source()?.pool != archive.pool(),
            "{archive} is this cluster's own archive; give --cluster of the standby"
        );
        let knows = cluster.ask(&[b"COMMAND", b"INFO", b"TENURE.APPLY"])? != Value::Array(vec![Value::Null]);
        ensure!(knows, "the cluster runs an earlier release; upgrade it first");
    }
    let status = Arc::new(Mutex::new(Status { generation: cluster.generation, ..Status::default() }));
    args.metrics_listen.iter().try_for_each(|address| serve_metrics(address, &status))?;
    let (first_seen, stop) = (Some(first.map(|state| state.archive)), Stop::listen()?);
    let mut standby =
        Standby { args, archive, cluster, stop, status, first_seen, target, present: None, limit: None };
    loop {
        // A promotion has somebody waiting for it.
        let outcome = match standby.args.promote {
            true => standby.serve_a_term(),
            false => outlasting(&standby.stop.clone(), || standby.serve_a_term()),
        };
        match outcome {
            Err(error) if error.is::<Displaced>() && standby.is_urgent() => {
                ask_for_way(&mut standby.cluster)?
            }
            Err(error) if error.is::<Displaced>() => info!("{Displaced}"),
            outcome => return outcome,
        }
    }
}

fn demote(cluster: &Cluster, state: Option<State>) -> Result<()> {
    match state.filter(|state| state.is_promoted) {
        Some(promoted) => marks::demote(cluster, &promoted)?,
        None => eprintln!("It had not been promoted."),
    }
    eprintln!("`tenure standby --overwrite` can now replace its keys.");
    Ok(())
}

impl Standby {
    fn serve_a_term(&mut self) -> Result<()> {
        let stored = self.await_turn()?;
        if let Some(promoted) = stored.as_ref().filter(|state| state.is_promoted) {
            return self.meet_promotion(promoted);
        } else if self.stop.is_asked() {
            ensure!(!self.args.promote, "stopped before the standby was promoted");
            return Ok(());
        }
        self.cluster.confirm()?;
        let mut state = self.state_after(stored.clone())?;
        let goal = if self.args.promote { self.goal_for(&mut state)? } else { None };
        if !self.args.promote {
            state.delay_seconds = self.args.delay.map_or(state.delay_seconds, |delay| delay.as_secs());
            let newest = self.archive.as_ref().map(Archive::newest).transpose()?.flatten();
            newest.iter().try_for_each(|newest| check_delay(state.delay_seconds, newest))?;
        }
        let delay = Duration::from_secs(state.delay_seconds);

        let term = Term::begin(&self.cluster, stored, state)?;
        self.first_seen = None;
        watch_for_losses(&term, self.cluster.clone());
        lock(&self.status).is_active = true;
        let outcome = thread::scope(|scope| {
            let ((_running, ended), term, status) = (channel::<()>(), &term, &self.status);
            let mut onlooker = Some(self.cluster.clone()).filter(|_| !self.args.promote);
            scope.spawn(move || {
                let mut warnings = Warnings::default();
                while ended.recv_timeout(BEAT_PERIOD) == Err(RecvTimeoutError::Timeout) {
                    if onlooker.as_mut().is_some_and(|cluster| must_give_way(cluster).unwrap_or(false)) {
                        return term.fail(anyhow!(Displaced));
                    }
                    match term.save(|state| lock(status).state = Some(state.clone())) {
                        Err(error) if error.is::<Displaced>() => return term.fail(error),
                        outcome => outcome.unwrap_or_else(|error| warnings.give(&error)),
                    }
                }
            });
            let client = &mut term.client(&self.cluster);
            term.fence_others(client)?;
            let Some(archive) = &self.archive else { return Ok(Ending::Reached) };
            marks::write_spares(client, &term.state())?;
            info!(delay = %humantime::format_duration(delay), "following {archive}");
            Copier::new(archive, term, &self.cluster, &self.args.options, &self.stop, goal).run()
        });
        lock(&self.status).is_active = false;
        let ending = outcome?;
        if self.args.promote { self.promote(&term, ending) } else { term.save(|state| state.writer = 0) }
    }

    /// The stored state, once no writer has changed it for a while. A promotion does not wait, nor does an overwrite.
    fn await_turn(&mut self) -> Result<Option<State>> {
        let (mut last, mut heard_at, mut has_waited) = (None, Instant::now(), false);
        loop {
            let stored = marks::find(&mut self.cluster)?;
            lock(&self.status).state.clone_from(&stored);
            self.first_seen.take_if(|first| *first != stored.as_ref().map(|state| state.archive));
            if stored.as_ref().is_some_and(|state| state.is_promoted) {
                return Ok(stored);
            } else if last != stored {
                // Another's standby is refused at once.
                self.state_after(stored.clone())?;
                (last, heard_at) = (stored, Instant::now());
            }
            let is_free =
                last.as_ref().is_none_or(|state| state.writer == 0) || heard_at.elapsed() >= PATIENCE;
            if self.is_urgent() || self.stop.is_asked() || is_free && !must_give_way(&mut self.cluster)? {
                return Ok(last);
            } else if !std::mem::replace(&mut has_waited, true) {
                info!("another process writes the standby; this one goes on when that falls silent");
            }
            sleep(2 * POLL_PERIOD);
        }
    }

    fn is_urgent(&self) -> bool {
        self.args.promote || self.is_to_overwrite()
    }

    fn is_to_overwrite(&self) -> bool {
        self.args.overwrite && self.first_seen.is_some()
    }

    /// H45: all that is left is to say so. It is no error for a promotion that asks for nothing else.
    fn meet_promotion(&mut self, promoted: &State) -> Result<()> {
        if self.args.promote || !marks::has_promotion(&mut self.cluster)? {
            marks::write_promotion(&self.cluster, promoted)?;
        }
        let is_alike = self.archive.as_ref().is_none_or(|archive| archive.id() == promoted.archive)
            && !matches!(self.target, Target::Before(second) if second < promoted.until);
        ensure!(
            self.args.promote && is_alike && !self.is_to_overwrite(),
            "this cluster has been promoted, with the writes before {}, and follows no archive. To give up all \
             that it has taken since, stop its writers and run `tenure standby --demote`",
            promoted.until
        );
        eprintln!("It had been promoted already, with every write before {}", promoted.until);
        Ok(())
    }

    /// An error if the cluster is not this archive's standby, and may not become that.
    fn state_after(&mut self, stored: Option<State>) -> Result<State> {
        let generation = self.cluster.generation;
        let Some(archive) = self.archive.as_ref().map(Archive::id) else {
            let state = stored.filter(|state| state.archive != 0).context("this cluster is not a standby")?;
            let is_whole = state.is_whole() && state.generation == generation;
            ensure!(is_whole, "the standby is not whole, and needs its archive: give --from");
            return Ok(state);
        };
        let other = stored.as_ref().map(|state| state.archive).filter(|&other| other != 0);
        let delay_seconds = stored.as_ref().map_or(0, |state| state.delay_seconds);
        match stored.filter(|state| state.archive == archive) {
            Some(state) if self.is_to_overwrite() => Ok(State { generation, done: None, ..state }),
            Some(state) if state.generation == generation => Ok(state),
            Some(state) => {
                warn!(
                    "this cluster has accepted a loss, or its pool was renamed, so every partition is copied afresh"
                );
                Ok(State { generation, done: None, ..state })
            }
            None if other.is_some() && self.first_seen.is_none() => {
                bail!("this cluster has become the standby of another archive")
            }
            None if self.is_to_overwrite() || !self.cluster.has_keys()? => {
                Ok(State { archive, generation, delay_seconds, ..State::default() })
            }
            None if other.is_some() => {
                bail!("this cluster is the standby of another archive; pass --overwrite to replace its keys")
            }
            None if self.args.overwrite => bail!("the standby's state has been deleted, and it holds keys"),
            None => bail!(
                "the cluster already holds keys; pass --overwrite to replace them, and delete all others"
            ),
        }
    }

    /// H46: it is refused before anything is changed. `None` without an archive.
    fn goal_for(&mut self, state: &mut State) -> Result<Option<Goal>> {
        let Some(archive) = &self.archive else {
            ensure!(
                self.args.delay.is_none_or(|delay| delay.as_secs() <= state.delay_seconds),
                "without --from, the standby can only be promoted as it is; leave out --delay"
            );
            return Ok(None);
        };
        let second = match self.target {
            Target::Before(second) => second,
            Target::Unnamed if state.delay_seconds > 0 && state.done.is_some() => {
                eprintln!("It is a delayed standby, and is promoted as it is, as of {}", state.until);
                return Ok(Some(Goal::as_it_is(state)));
            }
            Target::Unnamed if state.delay_seconds > 0 => {
                ensure!(
                    state.until > Second(0),
                    "this is a delayed standby with no copy of that archive; give --until, or --delay 0s for everything"
                );
                eprintln!("It is a delayed standby, and is copied afresh as of {}", state.until);
                state.until
            }
            Target::Unnamed | Target::Everything => {
                let now = || Present::at(archive, goal::second_of(&mut self.cluster)?);
                let present = self.present.map_or_else(now, Ok)?;
                return Ok(Some(Goal::Present(*self.present.insert(present))));
            }
        };
        let find = || Limit::find(archive, second, self.args.until.is_some(), &self.stop);
        let goal = self.limit.insert(self.limit.map_or_else(find, Ok)?).goal_for(state)?;
        if state.done.is_none() {
            // For another try, if this one ends before it has a position.
            state.until = second;
        }
        Ok(Some(goal))
    }

    fn promote(&mut self, term: &Term, ending: Ending) -> Result<()> {
        ensure!(!self.stop.is_asked(), "stopped before the standby was promoted");
        let State { until, uncopied, .. } = term.state();
        ensure!(
            term.state().is_whole() || matches!(ending, Ending::Cut(_)),
            "the archive has no copy yet of {} partitions; the standby is not promoted",
            uncopied.len()
        );
        if ending == Ending::Short {
            let ended = format!("the archive ends at {until}, and has had nothing new for {SILENCE:?}");
            ensure!(
                self.args.until.is_none(),
                "{ended}; the standby is not promoted. See to `tenure archive`, or leave out --until to give up later writes"
            );
            warn!("{ended}; any later writes are left out");
        }
        let until = match (ending, self.target) {
            (Ending::Cut(second), _) => second,
            (_, Target::Before(second)) => until.min(second),
            _ => until,
        };
        self.cluster.confirm()?;
        term.save(|state| {
            (state.is_promoted, state.writer, state.until, state.uncopied) = (true, 0, until, Vec::new())
        })?;
        marks::write_promotion(&self.cluster, &term.state())?;
        eprintln!(
            "Promoted, with every write that was answered before {until}. Point the applications at it."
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
        let Status { state, generation, is_active } = &*lock(&status);
        let Summary { until, lag_seconds, delay_seconds, partitions_to_copy, .. } =
            state.as_ref().map(|state| Summary::of(state, *generation)).unwrap_or_default();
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
