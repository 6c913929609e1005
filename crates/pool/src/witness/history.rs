//! What a worker has seen of a memory node's history, and the refusal of a disk that lacks some of it.

use std::cell::{Cell, RefCell};
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{join_all, select};
use tenure_host::{Instant, hooks, now};
use tenure_verbs::{Greeting, Link};

use super::notes::PROBATION;
use crate::member::Member;
use crate::pool::KEEPERS;
use crate::records::{Entry, Point};
use crate::{Pool, PoolError, Refusal};

#[derive(Default)]
pub(crate) struct Witness {
    history: RefCell<Option<History>>,
    /// The note about this member that each keeper last showed.
    pub(super) notes: [Cell<Option<Point>>; KEEPERS],
    /// A note from elsewhere that this worker has set against the member, as if it had seen that itself.
    pub(super) noted_elsewhere: Cell<Option<Point>>,
    /// When this worker admitted the member's present run, if the notes did not know of that run.
    pub(super) probation_began: Cell<Option<Instant>>,
    /// The boot that is known not to be of a disk from before a migration.
    pub(super) seconded: Cell<Option<u128>>,
}

/// What others had seen of a member before it was asked.
pub(crate) struct Notes {
    kept: [Option<Point>; KEEPERS],
    noted_elsewhere: Option<Point>,
}

/// A disk's history, up to the latest count that it has reported.
#[derive(Clone)]
pub(super) struct History {
    pub incarnation: u32,
    pub greeting: Greeting,
}

impl History {
    pub fn of(link: &Link, incarnation: u32) -> History {
        History {
            incarnation,
            greeting: Greeting { synced_count: link.synced_count(), ..link.greeting().clone() },
        }
    }

    pub fn end(&self) -> Point {
        Point { incarnation: self.incarnation, boot: self.greeting.boot, count: self.greeting.synced_count }
    }

    /// Whether the disk owes nothing to a witness of `point`. An accepted loss cancels all earlier debts.
    pub fn covers(&self, point: Point) -> bool {
        let Point { incarnation, boot, count } = point;
        incarnation < self.incarnation
            || incarnation == self.incarnation && self.greeting.includes(tenure_verbs::Point { boot, count })
    }
}

impl Member {
    pub fn seen(&self) -> Option<Point> {
        self.witnessed().map(|history| history.end())
    }

    pub fn greatest_noted_incarnation(&self) -> Option<u32> {
        self.witness.notes.iter().filter_map(|note| Some(note.get()?.incarnation)).max()
    }

    /// All that this worker has seen of the member's history.
    pub(super) fn witnessed(&self) -> Option<History> {
        let mut history = self.witness.history.borrow_mut();
        let greeting = &mut history.as_mut()?.greeting;
        self.admitted.for_each(|link| {
            if link.greeting().boot == greeting.boot {
                greeting.synced_count = greeting.synced_count.max(link.synced_count());
            }
        });
        history.clone()
    }

    /// A note of a run that this worker never met means that the member has restarted since, or that it is
    /// an old copy that was admitted for want of a witness. A fresh admission tells which.
    pub(super) fn is_contradicted_by(&self, note: Point) -> bool {
        self.witnessed().is_some_and(|history| note.boot != history.greeting.boot && !history.covers(note))
    }

    /// When its probation began, if that was lately and a keeper last showed a note of another run.
    pub(super) fn unnoted_start(&self) -> Option<Instant> {
        let boot = self.witnessed()?.greeting.boot;
        let is_unnoted = self.witness.notes.iter().filter_map(Cell::get).any(|note| note.boot != boot);
        self.witness.probation_began.get().filter(|&since| is_unnoted && now() < since + PROBATION * 2)
    }

    pub(super) fn vouch(&self, history: History) {
        self.witness.history.replace(Some(history));
    }
}

impl Pool {
    /// The notes come first. The reads that follow show that the same run of the memory node outlived them, and
    /// bring its count up to date, so an honest disk covers every note.
    pub(crate) async fn gather_notes(&self, member: &Member, link: &Link) -> Option<Notes> {
        if !self.needs_witnesses() {
            return None;
        }
        let keepers = self.keepers();
        let others = keepers.iter().filter(|keeper| keeper.id != member.id);
        let consulting = join_all(others.map(|keeper| self.consult(keeper)));
        select(consulting, pin!(self.until_known_to_be_old(member, link))).await;
        let Witness { notes, noted_elsewhere, .. } = &member.witness;
        Some(Notes { kept: notes.each_ref().map(Cell::get), noted_elsewhere: noted_elsewhere.get() })
    }

    /// S15: fails unless the disk holds all that the cluster has seen there.
    pub(crate) async fn check_history(
        &self,
        member: &Rc<Member>,
        link: &Link,
        incarnation: u32,
        notes: Option<Notes>,
    ) -> Result<(), PoolError> {
        let Some(Notes { kept, noted_elsewhere }) = notes else { return Ok(()) };
        let history = History::of(link, incarnation);
        let objection = self.exchange_objections(member, link, &history, noted_elsewhere).await;
        let objection = objection.map_err(|lost| member.unreachable(lost))?;
        let covers_all = kept.into_iter().chain([objection]).flatten().all(|point| history.covers(point));
        if !(covers_all && incarnation == member.entry.borrow().incarnation || hooks::sabotaged("S15")) {
            hooks::probe("pool: refused an old disk");
            return Err(member.refused(Refusal::OldCopy));
        }
        let (boot, boot_before) = (history.greeting.boot, member.seen().map(|seen| seen.boot));
        if boot_before != Some(boot) {
            let is_unnoted = kept.iter().flatten().all(|note| note.boot != boot);
            if is_unnoted {
                self.begin_probation(member);
            }
            if is_unnoted || boot_before.is_some() {
                self.listen_for_objections(member, link);
            }
        }
        member.vouch(history);
        Ok(())
    }

    /// Ends only if the disk lacks what this worker saw itself. Its objection must not wait for a silent keeper.
    pub(super) async fn until_known_to_be_old(&self, member: &Member, link: &Link) {
        let seen = member.witnessed().map(|seen| seen.end()).filter(|_| !hooks::sabotaged("S15.prompt"));
        if let Some(seen) = seen.filter(|seen| seen.boot != link.greeting().boot)
            && !History::of(link, seen.incarnation).covers(seen)
            && let Ok(entry) = self.read_own_entry(member, link).await
            && Entry::decode(&entry).is_some_and(|entry| entry.incarnation <= seen.incarnation)
        {
            return;
        }
        pending().await
    }
}
