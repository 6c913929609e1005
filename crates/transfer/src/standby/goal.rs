//! Where a promotion ends. H46: that is fixed once, so neither a slow copy nor a second try takes a later write.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use tenure_archive::{Archive, Commit, Second};
use tenure_commands::{Database, StandbyKey};

use super::state::{Position, State, read_keys, write_keys};
use crate::cluster::Cluster;
use crate::deadlines::time_of;
use crate::replay::{POLL_PERIOD, Present, Stop};

/// A promotion takes an archive that has had nothing new for so long to have ended, and says so.
pub(super) const SILENCE: Duration = Duration::from_secs(5);

/// So much before its time is left out, rather than give up the standby's position for it.
const USUAL_SHORTFALL_SECONDS: u64 = 2;

pub(super) fn target_key() -> Bytes {
    StandbyKey::Target.with_tag(Database::COUNT)
}

pub(super) fn second_of(cluster: &mut Cluster) -> Result<Second> {
    time_of(cluster).map(|unix_ms| Second::of_ms(unix_ms as u64))
}

/// What the operator has asked a promotion for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Target {
    /// A delayed standby as it is, and all of the archive for any other.
    Unnamed,
    Everything,
    /// No write of this second, or of a later one.
    Before(Second),
}

impl Target {
    /// It is printed at once. The cluster keeps it, and refuses the same words once they mean another time.
    pub fn fix(
        cluster: &mut Cluster,
        until: Option<&str>,
        delay: Option<Duration>,
        may_keep: bool,
    ) -> Result<Target> {
        let now = second_of(cluster)?;
        let (words, second) = match (until, delay) {
            (None, None) => return Ok(Target::Unnamed),
            (Some("now"), _) | (None, Some(Duration::ZERO)) => return Ok(Target::Everything),
            (Some(time), _) => (format!("--until {time:?}"), Second::parse(time, now)?),
            (None, Some(delay)) => {
                (format!("--delay {}", humantime::format_duration(delay)), now.less(delay.as_secs()))
            }
        };
        if may_keep {
            let kept = read_keys(cluster, &[target_key()])?.remove(0);
            let kept = kept.and_then(|bytes| postcard::from_bytes::<(String, Second)>(&bytes).ok());
            if let Some((_, earlier)) = kept.filter(|kept| kept.0 == words && kept.1 != second) {
                bail!(
                    "at an earlier try, {words} meant {earlier}. Give --until {earlier} for that time, or --until {second} \
                     to count from now"
                );
            }
            write_keys(cluster, &[target_key()], &postcard::to_extend(&(words, second), Vec::new())?)?;
        }
        eprintln!("It takes no write from {second} on. To ask for that again, give --until {second}");
        Ok(Target::Before(second))
    }
}

/// How a promotion's copying has ended.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ending {
    /// The archive fell silent, or the process was told to stop.
    Short,
    Reached,
    /// It has every batch before this second, and no other. No position can say so, so the state calls every partition uncopied.
    Cut(Second),
}

#[derive(Clone, Copy)]
pub(super) enum Goal {
    /// The end of this one. With a second, also the later commits' batches from before that.
    Commit(u64, Option<Second>),
    Present(Present),
}

impl Goal {
    /// For a delayed standby as it is. A round that has been begun is finished (H18).
    pub fn as_it_is(state: &State) -> Goal {
        Goal::Commit(state.intended.commit + u64::from(state.intended.batches > 0), None)
    }

    /// It is given each commit in turn.
    pub fn is_reached(&mut self, last: &Commit) -> bool {
        match self {
            Goal::Commit(number, _) => last.number >= *number,
            Goal::Present(present) => present.is_reached(last),
        }
    }
}

/// The last commit that is known to have no write from some second on.
#[derive(Clone, Copy)]
pub(super) struct Limit {
    second: Second,
    commit: u64,
    /// The last covered second up to that one, if the commit ends well before it, as after an archiver's break.
    rest_before: Option<Second>,
}

impl Limit {
    /// Unless it `must_be_covered`, the last covered second before it will do.
    pub fn find(archive: &Archive, second: Second, must_be_covered: bool, stop: &Stop) -> Result<Limit> {
        let newest = await_cover(archive, second, stop)?;
        let span = newest.coverage.spans().into_iter().rfind(|span| *span.start() <= second);
        let covered = span.filter(|_| !must_be_covered).map_or(second, |span| second.min(*span.end()));
        let last = archive.kept_commit(archive.commit_before(&newest, covered)?)?;
        let last = last.with_context(|| format!("{second} is about to be older than the archive keeps"))?;
        ensure!(last.is_begun(), "the archive was still making its first copy of the keys at {second}");
        let rest_before =
            Some(covered).filter(|covered| last.coverage.until < covered.less(USUAL_SHORTFALL_SECONDS));
        Ok(Limit { second, commit: last.number, rest_before })
    }

    /// An error if the standby has gone past it. Even where the archive's seconds end sooner, it may have undated writes.
    pub fn goal_for(&self, state: &State) -> Result<Goal> {
        let Limit { second, commit, rest_before } = *self;
        ensure!(
            state.done.is_none() || state.intended <= (Position { commit, batches: 0 }),
            "the standby may already have writes from {second} on. To copy it afresh as of then, add --overwrite to \
             --until {second}; to keep them, give no time"
        );
        Ok(Goal::Commit(commit, rest_before))
    }
}

/// The newest commit, once that covers `second`, or else once the archive is silent.
fn await_cover(archive: &Archive, second: Second, stop: &Stop) -> Result<Commit> {
    let (mut number, mut heard_at) = (None, Instant::now());
    loop {
        let is_last_look = heard_at.elapsed() >= SILENCE;
        let newest = archive.newest()?.with_context(|| format!("{archive} has no commit yet"))?;
        let is_new = number.replace(newest.number) != Some(newest.number);
        if newest.coverage.until >= second || is_last_look && !is_new {
            return archive.recent_whole(newest);
        } else if stop.is_asked() {
            bail!("stopped before the standby was promoted");
        } else if is_new {
            heard_at = Instant::now();
        }
        sleep(5 * POLL_PERIOD);
    }
}
