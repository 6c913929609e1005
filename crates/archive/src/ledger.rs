//! Turns owners' answers into the next commit. It does no input or output, and reads no clock.
//!
//! Answers may come from several threads, late or twice. Each counts only if its question is still the one to ask.

use std::mem;
use std::time::Duration;

use tenure_host::hooks;

use crate::dating::{Dating, Hearing, Latest};
use crate::format::{Base, Sequel};
use crate::pack::{Draft, Origin};
use crate::{Change, Commit, Coverage, Place, Second};

/// An archiver reads at most so many commits to find every place.
pub(crate) const WHOLE_EVERY: u64 = 64;

pub struct Batch<'a> {
    pub second: Option<Second>,
    pub changes: Vec<Change<'a>>,
}

/// For `TENURE.CHANGES`.
pub struct Question {
    pub partition: u16,
    /// Empty for the log's present end.
    pub cursor: Vec<u8>,
    /// The last one that is stored, or empty. An archiver that starts now would go on from there.
    pub kept: Vec<u8>,
    stretch: u32,
    /// Of the base whose instant has passed.
    pinned: Option<u64>,
    /// When it was asked: the partition's floor, and the archiver's uptime.
    asked: (Second, Duration),
    sweeps: u64,
}

/// Names one attempt at a base.
#[derive(Clone, Copy)]
pub struct Pin {
    partition: u16,
    id: u64,
}

struct Attempt {
    id: u64,
    begun: u64,
    is_pinned: bool,
    from: Option<Second>,
    is_read: bool,
}

struct Partition {
    place: Place,
    /// Other than in its floor, which the coverage stands in for.
    has_changed: bool,
    kept: Vec<u8>,
    attempt: Option<Attempt>,
    dating: Dating,
    /// For the next of the commits' [sweeps](Commit::sweeps).
    is_swept: bool,
}

/// A commit, until it is stored.
pub struct Sealed {
    pub(crate) commit: Commit,
    pub(crate) drafts: Vec<Draft>,
    pub(crate) places: Vec<(u16, Place)>,
}

pub struct Ledger {
    partitions: Vec<Partition>,
    /// Its coverage still has the seconds that are being repeated.
    next: Commit,
    /// As it was last sealed.
    said: Coverage,
    unstored: u64,
    latest: Latest,
    uptime: Duration,
    /// Something other than a place has changed.
    has_news: bool,
    batches: Vec<Draft>,
    portions: Vec<Draft>,
}

impl Ledger {
    /// `places` are as of `last`.
    pub fn after(last: Option<Commit>, places: Vec<Place>) -> Ledger {
        let next = last.as_ref().map(successor).unwrap_or_default();
        let resume = |mut place: Place| {
            place.floor = place.floor.max(next.coverage.until);
            Partition {
                kept: place.cursor.clone(),
                place,
                has_changed: false,
                attempt: None,
                dating: Dating::default(),
                is_swept: false,
            }
        };
        let partitions = Vec::from_iter(places.into_iter().map(resume));
        let second = partitions.iter().map(|it| it.place.floor).max().unwrap_or_default();
        let latest = Latest { second, asked_at: None };
        let (uptime, has_news, batches, portions) = Default::default();
        Ledger {
            partitions,
            said: next.coverage.clone(),
            unstored: next.number,
            next,
            latest,
            uptime,
            has_news,
            batches,
            portions,
        }
    }

    /// H37: gives up the commits after the last, as far as `newest`. The logs are read again from where they began.
    pub fn pass_over(&mut self, newest: &Commit) {
        if self.next.number <= newest.number {
            let void = &mut self.next.sequel.void;
            void.push((self.next.number, newest.number));
            (self.next.number, self.next.first, self.has_news) = (newest.number + 1, newest.first, true);
            self.next.sequel.leaps.clone_from(&newest.sequel.leaps);
            self.unstored = self.next.number;
            (self.next.sequel.sweeps, self.next.sequel.is_behind_void) = (newest.sweeps(), true);
            self.next.coverage.add_holes_of(&newest.coverage);
        }
    }

    /// To be told before each question and answer. H33: it shows that the cluster's time has leapt.
    pub fn set_uptime(&mut self, uptime: Duration) {
        self.uptime = uptime.max(self.uptime);
    }

    /// H33: the cluster's time has gone back, and no second is covered until it has passed this one again.
    pub fn awaited_second(&self) -> Option<Second> {
        self.partitions.iter().filter_map(|it| Some(it.dating.repeating(&it.place)?.1)).max()
    }

    /// Of the next commit.
    pub fn bytes(&self) -> usize {
        self.batches.iter().chain(&self.portions).map(|draft| draft.bytes).sum()
    }

    pub fn question(&self, partition: u16) -> Question {
        let Partition { place, kept, attempt, .. } = &self.partitions[usize::from(partition)];
        let pinned = attempt.as_ref().filter(|attempt| attempt.is_pinned).map(|attempt| attempt.id);
        Question {
            partition,
            cursor: place.cursor.clone(),
            kept: kept.clone(),
            stretch: place.stretch,
            pinned,
            asked: (place.floor, self.uptime),
            sweeps: self.next.sweeps(),
        }
    }

    fn is_open(&self, question: &Question) -> bool {
        let place = &self.partitions[usize::from(question.partition)].place;
        (place.stretch, &place.cursor) == (question.stretch, &question.cursor)
    }

    /// `told` is the owner's time, if the answer reaches the log's end and that is known.
    pub fn take_answer(
        &mut self,
        question: &Question,
        cursor: &[u8],
        told: Option<Second>,
        batches: &[Batch<'_>],
    ) {
        if !self.is_open(question) {
            return;
        }
        let Partition { place, has_changed, attempt, dating, is_swept, .. } =
            &mut self.partitions[usize::from(question.partition)];
        *is_swept |= told.is_some() && question.sweeps == self.next.sweeps();
        let (was_untimed, (floor, asked_at)) = (place.is_untimed, question.asked);
        let mut hearing =
            Hearing { dating, place, commit: &mut self.next, latest: &mut self.latest, uptime: self.uptime };
        for Batch { second, changes } in batches {
            hearing.batch(*second);
            let Place { stretch, floor, is_untimed, .. } = *hearing.place;
            let origin = Origin::Batch { stretch, second: floor, is_timed: !is_untimed };
            open_draft(&mut self.batches).add(question.partition, origin, changes);
        }
        // The owner read its clock before its log, so that time bounds no batch of the same answer.
        if let Some(told) = told.filter(|_| batches.is_empty() || !hearing.place.is_untimed) {
            hearing.told(told, floor, asked_at);
            if let Some(attempt) = attempt.as_mut().filter(|attempt| Some(attempt.id) == question.pinned) {
                attempt.from.get_or_insert(if hooks::sabotaged("H7") {
                    place.floor
                } else {
                    place.floor.next()
                });
            }
        }
        *has_changed |= place.cursor != cursor || place.is_untimed != was_untimed;
        cursor.clone_into(&mut place.cursor);
        self.adopt_base(question.partition);
    }

    /// H3: the owner cannot read on from the cursor. Returns whether that is news.
    pub fn take_gap(&mut self, question: &Question) -> bool {
        if !self.is_open(question) {
            return false;
        }
        let partition = &mut self.partitions[usize::from(question.partition)];
        let Place { stretch, floor, lost_after, base, .. } = partition.place;
        let covered = lost_after.unwrap_or(floor);
        let place =
            Place { stretch: stretch + 1, floor, lost_after: Some(covered), base, ..Place::default() };
        (partition.place, partition.has_changed, partition.kept, partition.attempt) =
            (place, true, Vec::new(), None);
        partition.is_swept = false;
        self.next.gaps.push((question.partition, covered));
        self.next.all_gaps += 1;
        true
    }

    /// Whether the archive covers no more seconds until this partition has a base.
    pub fn lacks_base(&self, partition: u16) -> bool {
        self.partitions[usize::from(partition)].place.lost_after.is_some()
    }

    pub fn bases_lacking(&self) -> usize {
        self.partitions.iter().filter(|partition| partition.place.lost_after.is_some()).count()
    }

    /// Of the partition's newest base, in seconds.
    pub fn age_of_base(&self, partition: u16) -> Option<u64> {
        let place = &self.partitions[usize::from(partition)].place;
        place.base.map(|base| place.floor.0.saturating_sub(base.from.0).into())
    }

    /// To be called before the snapshot is asked for. `None` if the stretch has not begun, or a base is under way.
    pub fn begin_base(&mut self, partition: u16) -> Option<Pin> {
        let Partition { place, attempt, .. } = &mut self.partitions[usize::from(partition)];
        (attempt.is_none() && !place.cursor.is_empty()).then(|| {
            let (id, begun) = (rand::random(), self.next.number);
            *attempt = Some(Attempt { id, begun, is_pinned: false, from: None, is_read: false });
            Pin { partition, id }
        })
    }

    fn attempt(&mut self, pin: Pin) -> Option<&mut Attempt> {
        self.partitions[usize::from(pin.partition)].attempt.as_mut().filter(|attempt| attempt.id == pin.id)
    }

    /// False if a gap has made the base useless.
    pub fn take_portion(&mut self, pin: Pin, changes: &[Change<'_>], is_last: bool) -> bool {
        let Some(attempt) = self.attempt(pin) else { return false };
        (attempt.is_pinned, attempt.is_read) = (true, is_last);
        if !changes.is_empty() {
            open_draft(&mut self.portions).add(pin.partition, Origin::Portion { base: pin.id }, changes);
        }
        self.adopt_base(pin.partition);
        true
    }

    pub fn abandon_base(&mut self, pin: Pin) {
        if self.attempt(pin).is_some() {
            self.partitions[usize::from(pin.partition)].attempt = None;
        }
    }

    fn adopt_base(&mut self, partition: u16) {
        let Partition { place, has_changed, attempt, .. } = &mut self.partitions[usize::from(partition)];
        let Some(Attempt { id, begun, from: Some(from), is_read: true, .. }) = *attempt else { return };
        let base = Base { id, stretch: place.stretch, begun, from };
        if let Some(covered) =
            place.lost_after.take().filter(|_| place.base.is_none() || !hooks::sabotaged("H8"))
        {
            let first = if place.base.is_some() { covered.next() } else { Second(0) };
            self.next.coverage.add_hole(first, from.previous());
        }
        (place.base, *has_changed, *attempt) = (Some(base), true, None);
        self.next.bases.push((partition, base));
        self.next.newest_base = self.next.newest_base.max(from);
    }

    pub fn set_keep(&mut self, seconds: u64) {
        self.has_news |= mem::replace(&mut self.next.keep_seconds, seconds) != seconds;
    }

    /// H9: gives up the seconds before `oldest`, which need no commit before `first`.
    pub fn forget(&mut self, oldest: Second, first: u64) {
        self.next.coverage.add_hole(Second(0), oldest.previous());
        self.next.first = self.next.first.max(first + u64::from(hooks::sabotaged("H9")));
        self.next.sequel.void.retain(|&(_, last)| last >= first);
    }

    /// `None` if there is nothing to say. So an archiver that cannot reach its cluster falls silent, and another takes over.
    pub fn seal(&mut self) -> Option<Sealed> {
        if self.partitions.iter().all(|it| it.is_swept && it.place.lost_after.is_none()) {
            self.partitions.iter_mut().for_each(|partition| partition.is_swept = false);
            (self.next.sequel.sweeps, self.has_news) = (self.next.sweeps() + 1, true);
            self.next.sequel.is_behind_void = false;
        }
        let places = || self.partitions.iter().map(|partition| &partition.place);
        let until = places().map(|place| place.lost_after.unwrap_or(place.floor)).min()?;
        assert!(until >= self.next.coverage.until, "H8: the coverage never goes back");
        self.next.replay_from = places().map(|place| place.base.map_or(0, |base| base.begun)).min()?;
        let has_changes = self.partitions.iter().any(|partition| partition.has_changed) || self.bytes() > 0;
        self.next.coverage.until = until;
        let mut coverage = self.next.coverage.clone();
        for (first, last) in self.partitions.iter().filter_map(|it| it.dating.repeating(&it.place)) {
            coverage.add_hole(first, last);
        }
        let has_other_seconds = until > self.said.until || coverage.last() != self.said.last();
        if !(mem::take(&mut self.has_news) || has_changes || has_other_seconds) {
            return None;
        }
        self.said = coverage.clone();
        let is_due =
            self.next.whole_at / WHOLE_EVERY < self.next.number / WHOLE_EVERY || self.next.number == 0;
        let is_whole = is_due || self.next.whole_at < self.next.first;
        if is_whole {
            self.next.whole_at = self.next.number;
        }
        let mut places = Vec::new();
        for (number, partition) in (0..).zip(&mut self.partitions) {
            if mem::take(&mut partition.has_changed) || is_whole {
                places.push((number, partition.place.clone()));
            }
        }
        let mut drafts = mem::take(&mut self.batches);
        drafts.append(&mut self.portions);
        if drafts.is_empty() && !places.is_empty() {
            drafts.push(Draft::new());
        }
        let next = successor(&self.next);
        Some(Sealed { commit: Commit { coverage, ..mem::replace(&mut self.next, next) }, drafts, places })
    }

    /// The number of its first commit that is not known to be stored.
    pub fn unstored(&self) -> u64 {
        self.unstored
    }

    /// Lets the owners free what it holds.
    pub fn note_stored(&mut self, sealed: Sealed) {
        self.unstored = sealed.commit.number + 1;
        for (number, stored) in sealed.places {
            let partition = &mut self.partitions[usize::from(number)];
            if stored.stretch == partition.place.stretch {
                partition.kept = stored.cursor;
            }
        }
    }
}

impl Sealed {
    pub fn commit(&self) -> &Commit {
        &self.commit
    }
}

fn successor(commit: &Commit) -> Commit {
    let (packs, places, bases, gaps) = Default::default();
    Commit {
        number: commit.number + 1,
        coverage: commit.coverage.clone(),
        packs,
        places,
        bases,
        gaps,
        sequel: Sequel { previous: None, ..commit.sequel.clone() },
        ..*commit
    }
}

fn open_draft(drafts: &mut Vec<Draft>) -> &mut Draft {
    if drafts.last().is_none_or(Draft::is_full) {
        drafts.push(Draft::new());
    }
    drafts.last_mut().expect("it has one")
}
