//! The checkpoint cycle, which is also the cleaner. [`urgency`] says when one is due.
//!
//! 1. [`resolve`]: merge the log into the old checkpoint, giving the exact state at the log's present end.
//! 2. [`victims`]: choose mostly dead segments, judged by that state.
//! 3. [`survivors`]: copy their live records out, on both members or, by [`folding`], on one.
//! 4. [`packing`]: encode the new pages and manifest.
//! 5. [`publish`]: write survivors, pages and manifest; commit them by a new root; free what is left.
//!
//! Appends and lookups go on meanwhile. Until the root changes, nothing that a cycle wrote counts (S7), so it can be
//! abandoned. Each step takes its time from the worker's [scheduler](crate::background).

mod allowance;
mod debt;
mod folding;
mod losses;
mod packing;
mod publish;
mod resolve;
mod room;
mod shortcuts;
mod spool;
mod survivors;
mod terms;
mod urgency;
mod victims;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_host::{Instant, hooks, now, random_below, sleep};
use tenure_pool::MemberId;

use self::allowance::Allowance;
pub(crate) use self::losses::Losses;
pub(crate) use self::terms::RELAXED_HEADROOM;
pub(crate) use self::urgency::MOST_CYCLES;
pub use self::urgency::Urgency;
use crate::copies::Checks;
use crate::format::manifest::Holding;
use crate::format::place::Segment;
use crate::format::root::LogPosition;
use crate::index::{Checkpoint, Inherited, Pins, Tail};
use crate::log::Chain;
use crate::segments::{Cursor, RETRY_PAUSE};
use crate::{Error, Partition, Timing};

/// What one cycle leaves for the next.
pub(crate) struct Cleaner {
    /// Segments with room left. Survivors and pages are kept apart, because pages die with their checkpoint.
    /// Survivors have one on each pair that holds any: a segment that was left part empty would be
    /// the next victim, and cycles would copy a few records on one node after another for ever.
    survivors: Vec<Cursor>,
    pages: Option<Cursor>,
    pub checks: Checks,
    /// Or when the partition arrived.
    ended_at: Instant,
    /// Scales the tail at which the next is due. Partitions that are written to evenly would otherwise keep in step.
    interval: f32,
    allowance: Allowance,
    /// T10: the garbage that is still to be cleaned at any price.
    debt_bytes: usize,
    failure: Option<Error>,
    /// The cycle before failed in the same way.
    failed_again: bool,
    /// The last cycle had more victims than it could take.
    left_victims: bool,
    sat_out: bool,
    /// A record's key could not be read, so its entry may now stand for other keys with the same hash.
    met_unreadable: bool,
    /// The bytes that could not be copied out of each victim, because they were unreadable.
    left_behind: FxHashMap<Segment, u32>,
    pub pins: Pins,
}

impl Default for Cleaner {
    fn default() -> Cleaner {
        Cleaner {
            survivors: Vec::new(),
            pages: None,
            checks: Checks::default(),
            ended_at: now(),
            interval: 1.0,
            allowance: Allowance::default(),
            debt_bytes: 0,
            failure: None,
            failed_again: false,
            left_victims: false,
            sat_out: false,
            met_unreadable: false,
            left_behind: FxHashMap::default(),
            pins: Pins::default(),
        }
    }
}

impl Cleaner {
    fn is_filling(&self, segment: Segment) -> bool {
        self.survivors.iter().any(|open| open.segment == segment)
    }

    /// What survivors can fill on `pair` without a new segment.
    fn room_on(&self, pair: &[MemberId], segment_bytes: usize) -> usize {
        let open = self.survivors.iter().find(|open| open.segment.is_on(pair));
        open.map_or(0, |open| segment_bytes - open.offset)
    }

    /// A segment with only unreadable records left looks like the best of victims, and would be cleaned for ever.
    fn has_nothing_to_copy(&self, holding: &Holding) -> bool {
        holding.live_bytes <= self.left_behind.get(&holding.segment).copied().unwrap_or(0)
    }

    pub fn was_left_behind(&self, segment: Segment) -> bool {
        self.left_behind.contains_key(&segment)
    }

    /// Whether this cycle takes no victims. S10: survivors need room on their own node, but a checkpoint can
    /// go anywhere. So while cycles find no room, every other one only shortens the log and frees the dead.
    fn sits_out(&mut self) -> bool {
        self.sat_out = self.failure == Some(Error::Full) && !self.sat_out;
        self.sat_out
    }

    fn note_end(&mut self, failure: Option<Error>) {
        self.interval = (80 + random_below(41)) as f32 / 100.0;
        self.failed_again = failure == self.failure;
        (self.ended_at, self.failure) = (now(), failure);
    }

    /// For puts that wait for a cycle. Clients do not retry a member's refusal, so it is given only once the next cycle
    /// has failed to go round that member.
    pub fn last_failure(&self) -> Option<Error> {
        let is_refusal = |failure: &Error| matches!(failure, Error::Pool(cause) if cause.is_permanent());
        self.failure.clone().filter(|failure| self.failed_again || !is_refusal(failure))
    }
}

/// The committed state at one moment.
struct Snapshot {
    tail: Tail,
    inherited: Rc<Inherited>,
    checkpoint: Rc<Checkpoint>,
    chain: Chain,
    end: LogPosition,
    records: usize,
}

impl Partition {
    /// Runs one cycle. It must not be dropped before it ends.
    pub async fn cycle(&self) -> Result<(), Error> {
        self.cycle_unless(|| false).await
    }

    /// S176: a cycle that `is_in_the_way` ends at its next slice, unless it is late or has sent its root.
    pub async fn cycle_unless(&self, is_in_the_way: impl Fn() -> bool) -> Result<(), Error> {
        self.cycle_after_loss(None, &is_in_the_way).await
    }

    /// S10: in a full pool, the partitions' cycles take turns at the reserve. A tool has no later cycle, so it waits.
    pub(crate) async fn cycle_in_turn(&self, losses: Option<&Losses>) -> Result<(), Error> {
        const SPACE_PATIENCE: Duration = Duration::from_secs(5);
        let deadline = now() + SPACE_PATIENCE;
        loop {
            match self.cycle_after_loss(losses, &|| false).await {
                Err(Error::Full) if now() < deadline => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    /// After `losses`, only the values that can be read whole are kept.
    async fn cycle_after_loss(
        &self,
        losses: Option<&Losses>,
        is_in_the_way: &dyn Fn() -> bool,
    ) -> Result<(), Error> {
        let (began, is_repair) = (now(), self.is_repair_due());
        if is_repair {
            hooks::probe("repair: a cycle began");
        }
        if is_repair && self.open_cursor().is_some_and(|open| self.needs_repair(open.segment)) {
            self.authority.close_run();
        }
        self.give_back_log_segment().await;
        let lacks_copies = is_repair && self.site.is_repair_hurried() || self.awaits_index();
        let was_late = Cell::new(None);
        let timing = || match if lacks_copies { Some("copies") } else { self.lateness() } {
            Some(why) => {
                was_late.set(Some(why));
                Timing::Late
            }
            None if is_in_the_way() => Timing::Abandoned,
            None => Timing::InTime,
        };
        let (pacer, mut copied) = (self.site.pacer(&timing), 0);
        let outcome = async {
            let snapshot = self.snapshot();
            // With no log to shorten, a cycle that sat out would only borrow what deletes are waiting for.
            if snapshot.records == 0 && snapshot.chain.links.len() == 1 && !is_repair && losses.is_none() {
                let mut cleaner = self.cleaner.borrow_mut();
                cleaner.sat_out |= cleaner.failure == Some(Error::Full);
            }
            let mut draft = self.resolve(&snapshot, &pacer).await?;
            self.cleaner.borrow_mut().met_unreadable |= draft.unreadable;
            if let Some(losses) = losses {
                Box::pin(self.drop_losses(&mut draft, losses)).await?;
            }
            let mut promise = None;
            let survivors = self.copy_survivors(&snapshot, &mut draft, &mut promise, &pacer).await?;
            copied = survivors.moved.iter().map(|(from, _)| from.length() as u64).sum();
            let garbage_bytes = survivors.garbage_bytes;
            self.publish_checkpoint(&snapshot, draft, survivors, &pacer)
                .await
                .inspect(|()| self.repay(garbage_bytes))
        };
        self.site.space.cycles.update(|cycles| cycles + 1);
        let outcome = outcome.await;
        self.site.space.cycles.update(|cycles| cycles - 1);
        let forgo =
            |some: usize| if outcome == Err(Error::Full) { MOST_CYCLES - 1 } else { some.saturating_sub(1) };
        self.site.space.cycles_forgone.update(forgo);
        self.segments().counters.time_in_cycles.update(|total| total + began.elapsed());
        if is_repair {
            self.site.repair_pace.note_cycle(began, copied, now());
        }
        tracing::debug!(partition = self.id, took = ?began.elapsed(), late = was_late.get(), "a cycle ended");
        if outcome == Err(Error::ABANDONED) {
            hooks::probe("cycle: a move abandoned it");
        } else {
            self.cleaner.borrow_mut().note_end(outcome.clone().err());
        }
        outcome
    }

    /// The exact number of visible keys, counting those that have expired but are not yet deleted.
    pub async fn key_count(&self) -> Result<u64, Error> {
        self.await_bridged().await?;
        self.despite_cleaning(async || {
            let snapshot = self.snapshot();
            if snapshot.records == 0 {
                return Ok(snapshot.checkpoint.manifest.keys.visible.into());
            }
            match self.tally(&snapshot, &self.site.pacer(&|| Timing::Late)).await? {
                draft
                    if draft.unreadable
                        && !Rc::ptr_eq(&snapshot.checkpoint, &self.index.borrow().checkpoint) =>
                {
                    Err(Error::damaged(self.id, "a record moved"))
                }
                draft => Ok(draft.keys.visible.into()),
            }
        })
        .await
    }

    fn snapshot(&self) -> Snapshot {
        let (index, log) = (self.index.borrow(), self.log.borrow());
        Snapshot {
            tail: index.tail.clone(),
            inherited: index.inherited.clone(),
            checkpoint: index.checkpoint.clone(),
            chain: log.chain.clone(),
            end: if self.open_cursor().is_some() { log.end } else { log.end.without_copies() },
            records: log.records,
        }
    }
}

#[cfg(test)]
mod tests {
    use tenure_pool::{PoolError, Refusal};

    use super::*;

    #[test]
    fn puts_are_told_of_a_refused_member_only_once_two_cycles_have_met_it() {
        let refused = PoolError::Refused { member: MemberId(2), address: "".into(), refusal: Refusal::Lost };
        let (refused, full) = (Some(Error::Pool(refused)), Some(Error::Full));
        let failures = [refused.clone(), refused.clone(), None, refused.clone(), full.clone()];
        let told = tenure_host::os::block_on(async {
            let mut cleaner = Cleaner::default();
            failures.map(|failure| {
                cleaner.note_end(failure);
                cleaner.last_failure()
            })
        });
        assert_eq!(told.unwrap(), [None, refused, None, None, full]);
    }
}
