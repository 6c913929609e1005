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
use crate::replay::{POLL_PERIOD, Stop};

/// A promotion takes an archive that has had nothing new for so long to have ended, and says so.
pub(super) const SILENCE: Duration = Duration::from_secs(5);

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
    /// The same words mean the same time as at their last try, which the cluster keeps. It is printed at once.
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
        let kept = read_keys(cluster, &[target_key()])?.remove(0);
        let kept = kept.and_then(|bytes| postcard::from_bytes::<(String, Second)>(&bytes).ok());
        let fixed = kept.filter(|(kept, _)| *kept == words).map_or(second, |(_, second)| second);
        eprintln!("It takes no write from {fixed} on. To ask for that again, give --until {fixed}");
        if fixed != second {
            eprintln!(
                "An earlier try with {words} fixed that time. Counted from now, it is --until {second}"
            );
        }
        if may_keep {
            write_keys(cluster, &[target_key()], &postcard::to_extend(&(words, fixed), Vec::new())?)?;
        }
        Ok(Target::Before(fixed))
    }
}

#[derive(Clone, Copy)]
pub(super) enum Goal {
    /// The end of this one.
    Commit(u64),
    Present(Present),
}

impl Goal {
    /// For a delayed standby as it is. A round that has been begun is finished (H18).
    pub fn as_it_is(state: &State) -> Goal {
        Goal::Commit(state.intended.commit + u64::from(state.intended.batches > 0))
    }

    /// It is given each commit in turn.
    pub fn is_reached(&mut self, last: &Commit) -> bool {
        match self {
            Goal::Commit(number) => last.number >= *number,
            Goal::Present(present) => {
                present.is_reached(last.number, last.sweeps(), last.coverage.until, last.latest())
            }
        }
    }
}

/// The last commit that is known to have no write from some second on.
#[derive(Clone, Copy)]
pub(super) struct Limit {
    second: Second,
    commit: u64,
    /// The whole archive is from before that second.
    has_ended_before: bool,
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
        Ok(Limit { second, commit: last.number, has_ended_before: newest.latest() < second })
    }

    /// An error if the standby has gone past it.
    pub fn goal_for(&self, state: &State) -> Result<Goal> {
        if state.done.is_none() || state.intended <= (Position { commit: self.commit, batches: 0 }) {
            return Ok(Goal::Commit(self.commit));
        }
        ensure!(
            self.has_ended_before,
            "the standby may already have writes from {} on; add --overwrite to copy it afresh as of then",
            self.second
        );
        Ok(Goal::as_it_is(state))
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

/// H47: finds a commit with every write that was answered before the promotion began, by the order of events.
#[derive(Clone, Copy)]
pub(super) struct Present {
    /// The newest commit at that moment. The next may have been sealed already, but no later one.
    newest: u64,
    /// Of that next one. The sweep that follows ends after the moment, so the one after that begins after it.
    sweeps: Option<u64>,
    /// The latest second of the first commit that was sealed after the moment. An archiver of 0.5.0 counts no sweeps.
    sealed_at: Option<Second>,
    /// By the standby's clock. It only makes the wait longer, for a bucket that is a late copy of the archiver's.
    began_at: Second,
}

impl Present {
    pub fn now(archive: &Archive, cluster: &mut Cluster) -> Result<Present> {
        let newest = archive.newest()?.map_or(0, |newest| newest.number);
        Ok(Present { newest, sweeps: None, sealed_at: None, began_at: second_of(cluster)? })
    }

    fn is_reached(&mut self, number: u64, sweeps: u64, until: Second, latest: Second) -> bool {
        if number <= self.newest {
            return false;
        }
        let before = *self.sweeps.insert(self.sweeps.map_or(sweeps, |before| before.min(sweeps)));
        let has_passed = number > self.newest + 1 && until > self.sealed_at.get_or_insert(latest).next();
        until > self.began_at && if sweeps > 0 { sweeps >= before + 2 } else { has_passed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archiver_that_works_through_a_backlog_has_not_reached_the_present_however_its_seconds_rise() {
        let reached_at = |sweeps: &[u64]| {
            let mut present = Present { newest: 0, sweeps: None, sealed_at: None, began_at: Second(0) };
            let mut is_reached = |(number, &sweeps): (u32, _)| {
                present.is_reached(number.into(), sweeps, Second(10 * number), Second(10 * number))
            };
            (0..).zip(sweeps).position(&mut is_reached)
        };
        assert_eq!(reached_at(&[7, 7, 7, 7, 7, 7, 8, 8, 9]), Some(8));
        // The first of these sweeps may have ended before the promotion began.
        assert_eq!(reached_at(&[7, 8, 9, 10]), Some(3));
        assert_eq!(reached_at(&[0, 0, 0, 0, 0]), Some(3));
        assert_eq!(reached_at(&[7, 7, 0, 1, 2]), Some(4));
    }
}
