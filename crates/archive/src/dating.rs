//! H6, H33: the second under which a partition's batches are filed, and the holes that unknown or repeated seconds make.

use std::mem;
use std::time::Duration;

use tenure_host::hooks;

use crate::format::Leap;
use crate::{Commit, Place, Second};

/// Two owners' clocks may differ by this much, and so may a whole second from the instant at which it is read.
const SLACK_SECONDS: u32 = 1;
const MOST_LEAPS: usize = 8;
/// An archiver at work is told each partition's time within this long.
const LONGEST_SILENCE: Duration = Duration::from_secs(3);

/// What one archiver has heard of one partition's time.
#[derive(Default)]
pub(crate) struct Dating {
    /// Of its last batch that had one.
    last_stamp: Second,
    /// When it last asked, and was told the time.
    told_at: Option<Duration>,
    repeat: Option<Repeat>,
}

/// The time has gone back, and has not passed the floor again.
struct Repeat {
    first: Second,
    /// The latest time that its owner has told since, and when that was asked for.
    told: Option<(Second, Duration)>,
}

/// The latest second of any partition.
#[derive(Clone, Copy, Default)]
pub(crate) struct Latest {
    pub second: Second,
    /// If an owner has told this archiver of it: when that was asked for.
    pub asked_at: Option<Duration>,
}

/// One answer of an owner. Its durations are the archiver's uptime.
pub(crate) struct Hearing<'a> {
    pub dating: &'a mut Dating,
    pub place: &'a mut Place,
    pub commit: &'a mut Commit,
    pub latest: &'a mut Latest,
    pub uptime: Duration,
}

impl Second {
    /// By more than right clocks differ.
    pub fn is_well_before(self, other: Second) -> bool {
        self.0.saturating_add(SLACK_SECONDS) < other.0
    }

    /// The latest second that a right clock can show so long after this one.
    pub fn at_most_after(self, time: Duration) -> Second {
        Second(self.0.saturating_add(time.as_secs() as u32 + 1 + SLACK_SECONDS))
    }
}

impl Dating {
    /// The seconds that may yet be shown a second time.
    pub fn repeating(&self, place: &Place) -> Option<(Second, Second)> {
        self.repeat.as_ref().map(|repeat| (repeat.first, place.floor))
    }
}

impl Hearing<'_> {
    pub fn batch(&mut self, second: Option<Second>) {
        let Some(second) = second else { return self.place.is_untimed = true };
        // One that was slow to be saved is below the floor too, but follows no later one, and no leap.
        let follows_later = second.is_well_before(mem::replace(&mut self.dating.last_stamp, second));
        let follows_leap = || self.leap_over(second).is_some_and(|leap| leap.is_sure);
        if second.is_well_before(self.place.floor) && (follows_later || follows_leap()) {
            self.go_back(second);
        }
        // While nobody listened, the time may have gone back and returned.
        let was_heard = self.dating.told_at.is_some_and(|told_at| self.uptime - told_at <= LONGEST_SILENCE);
        self.place.is_untimed |= second.is_well_before(self.place.floor) && !was_heard;
        self.reach(second, None);
    }

    /// `floor` was the floor when the question was asked, at `asked_at`.
    pub fn told(&mut self, second: Second, floor: Second, asked_at: Duration) {
        self.dating.told_at = Some(asked_at);
        if second.is_well_before(floor) {
            self.go_back(second);
            self.dating.repeat.iter_mut().for_each(|it| it.told = it.told.max(Some((second, asked_at))));
        }
        self.reach(second, Some(asked_at));
    }

    fn leap_over(&self, second: Second) -> Option<Leap> {
        self.commit
            .sequel
            .leaps
            .iter()
            .copied()
            .find(|leap| !second.is_well_before(leap.from) && second < leap.to)
    }

    fn go_back(&mut self, second: Second) {
        if hooks::sabotaged("H33") {
            return;
        }
        // What was written since the leap is dated too late.
        let first = self.leap_over(second).map_or(second, |leap| leap.from.next().min(second));
        let repeat = self.dating.repeat.get_or_insert(Repeat { first, told: None });
        repeat.first = repeat.first.min(first);
    }

    fn reach(&mut self, second: Second, asked_at: Option<Duration>) {
        let floor = self.place.floor;
        if let Some(Repeat { first, told }) = self.dating.repeat.take_if(|_| second > floor) {
            // A time that has been set right again has not shown the rest twice.
            let shown = told.map(|(told, asked_at)| told.at_most_after(self.uptime - asked_at));
            self.commit.coverage.add_hole(first, shown.map_or(floor, |shown| shown.min(floor)));
        }
        if self.dating.repeat.is_some() || second.is_well_before(floor) && self.place.is_untimed {
            // Its batches since may belong to any second until the time is above the floor again.
            self.place.is_untimed = true;
            return;
        }
        if mem::take(&mut self.place.is_untimed) && !hooks::sabotaged("H6") {
            self.commit.coverage.add_hole(floor.next(), second);
        }
        self.place.floor = floor.max(second);
        self.note_leap(Latest { second, asked_at });
    }

    fn note_leap(&mut self, new: Latest) {
        let (last, leaps) = (*self.latest, &mut self.commit.sequel.leaps);
        let passed = last.asked_at.map_or(Duration::ZERO, |asked_at| self.uptime - asked_at);
        if last.second > Second(0) && new.second > last.second.at_most_after(passed) {
            leaps.drain(..leaps.len().saturating_sub(MOST_LEAPS - 1));
            let is_sure = last.asked_at.and(new.asked_at).is_some();
            leaps.push(Leap { from: last.second, to: new.second, is_sure });
        }
        if (new.second, new.asked_at) > (last.second, last.asked_at) {
            *self.latest = new;
        }
    }
}
