//! Which slots an event touched, and how the requests for them and for the others fared.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tenure_fleet::SLOTS;

use super::latencies::{INFINITE, Latencies};
use super::timing::latency;
use crate::client::{Context, NodeIndex};
use crate::history::{History, MILLISECOND, Micros, Record, SECOND};
use crate::scenario::{Action, Event, Occurrence, Victim};

/// An event is watched for this long, unless another comes first.
const LONGEST_WATCH: Micros = 10 * SECOND;
/// Events closer than this are watched together.
const SHORTEST_WATCH: Micros = 2 * SECOND;
const EXCUSE: Micros = SECOND;
/// How far the fetched map may be behind.
const MAP_LAG: Micros = 500 * MILLISECOND;
/// A request that waits longer than this is part of an outage...
const STALL: Micros = 50 * MILLISECOND;
/// ...if that is also this many times the least p99 of the [`USUAL_SECONDS`] before the event...
const STALL_OVER_P99: Micros = 3;
/// ...or if it is longer than this, as every takeover is with the default lease.
const LONGEST_STALL: Micros = 200 * MILLISECOND;
/// They reach back further than an event can be early.
const USUAL_SECONDS: usize = 3;
/// Stalls further apart than this are separate.
const GAP: Micros = 200 * MILLISECOND;
/// A node that is cut off answers from its cache until its lease ends, so an outage may begin this late.
const ONSET: Micros = 300 * MILLISECOND;
const OUTAGE_STEP: Micros = 10 * MILLISECOND;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Unmoved,
    Moved,
    /// Its node was the victim of a fault.
    Struck,
}

/// An event, the time for which it is watched, and the fate of each slot.
pub struct Watch {
    event: Event,
    period: Range<Micros>,
    fates: Vec<Fate>,
    stall: Micros,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Impact {
    pub event: Event,
    pub watched_until: Micros,
    pub slots_moved: usize,
    pub unmoved_reads: Latencies,
    pub unmoved_writes: Latencies,
    /// Of slots that changed owner though no fault struck them.
    pub moved: Latencies,
    /// For each step since the event, when the last stalled request for a struck slot that was due then ended.
    stall_ends: Vec<Micros>,
}

impl Watch {
    pub fn all(
        occurrences: &[Occurrence],
        histories: &[History],
        context: Context<'_>,
        end: Micros,
    ) -> Vec<Self> {
        let mut watches: Vec<Self> = Vec::new();
        for Occurrence { event, victims } in occurrences {
            let next =
                occurrences.iter().map(|other| other.event.at).find(|&at| at >= event.at + SHORTEST_WATCH);
            // Requests that are in flight when the next event strikes say nothing about this one.
            let next = next.map(|at| at - STALL);
            let period = event.at..next.unwrap_or(end).min(event.at + LONGEST_WATCH).max(event.at);
            let mut watch = Self::new(*event, victims.as_deref(), period, context);
            if event.action.is_fault() {
                watch.allow_for_usual_latency(histories);
            }
            if victims.is_none() && event.action.is_fault() {
                watch.start_at_longest_stall(histories);
            }
            watches.push(watch);
        }
        // A slot that a fault struck says nothing about a join or leave at the same time.
        for (one, other) in
            (0..watches.len()).flat_map(|one| (0..occurrences.len()).map(move |other| (one, other)))
        {
            let Ok([watch, other]) = watches.get_disjoint_mut([one, other]) else { continue };
            if !watch.event.action.is_fault() && watch.period.contains(&other.event.at) {
                let struck =
                    watch.fates.iter_mut().zip(&other.fates).filter(|(_, other)| **other == Fate::Struck);
                struck.for_each(|(fate, _)| *fate = Fate::Struck);
            }
        }
        watches
    }

    fn new(event: Event, victims: Option<&[NodeIndex]>, period: Range<Micros>, context: Context<'_>) -> Self {
        let maps_during = |period| context.topology.maps_during(context.clock, period);
        // When somebody else carries an event out, its time is only roughly known.
        let slack = if victims.is_some() { 0 } else { SHORTEST_WATCH };
        let maps = maps_during(period.start.saturating_sub(slack)..period.end + MAP_LAG);
        let has_moved = |slot: usize| maps.iter().any(|map| map.owners[slot] != maps[0].owners[slot]);
        let mut fates: Vec<_> =
            (0..SLOTS).map(|slot| if has_moved(slot) { Fate::Moved } else { Fate::Unmoved }).collect();
        match event.action {
            Action::Join | Action::Leave | Action::Shift => {}
            Action::RestartMemory | Action::KillAll | Action::RestartAll => fates.fill(Fate::Struck),
            Action::Kill | Action::Freeze | Action::Cut | Action::Restart => {
                let vanished = || {
                    let later: Vec<_> = maps.iter().map(|map| map.nodes()).collect();
                    later[0]
                        .iter()
                        .copied()
                        .filter(|node| later.iter().any(|nodes| !nodes.contains(node)))
                        .collect()
                };
                let victims: Vec<_> = victims.map_or_else(vanished, <[_]>::to_vec);
                for map in maps_during(period.start.saturating_sub(slack)..period.start + MAP_LAG) {
                    let owned =
                        fates.iter_mut().zip(&map.owners).filter(|(_, owner)| victims.contains(owner));
                    owned.for_each(|(fate, _)| *fate = Fate::Struck);
                }
                // These maps name only one of its relays.
                if matches!(event.victim, Victim::HotOwner | Victim::HotRelay) {
                    fates[usize::from(context.keys.hot_slot())] = Fate::Struck;
                }
            }
        }
        Self { event, period, fates, stall: STALL }
    }

    fn struck<'a>(&self, histories: &'a [History]) -> impl Iterator<Item = &'a Record> {
        let records = histories.iter().flat_map(History::iter);
        records.filter(|record| record.timed && self.fate(record) == Fate::Struck)
    }

    /// Goes by the quietest second, since another may hold an earlier fault, or this one if it came early.
    fn allow_for_usual_latency(&mut self, histories: &[History]) {
        let end = self.period.start.saturating_sub(SECOND / 2);
        let mut seconds: [Latencies; USUAL_SECONDS] = Default::default();
        for record in self.struck(histories) {
            let earlier = end.checked_sub(record.ended.into());
            if let Some(second) = earlier.and_then(|earlier| seconds.get_mut((earlier / SECOND) as usize)) {
                second.record(latency(record), 1);
            }
        }
        let p99s = seconds.iter().filter(|second| second.count() > 0).map(|second| second.quantile(0.99));
        self.stall = (STALL_OVER_P99 * p99s.min().unwrap_or(0)).clamp(STALL, LONGEST_STALL);
    }

    /// Of the runs of stalled requests near the event's time, the longest is taken to be the fault. Grave stalls
    /// are tried first, because chance stalls just before a fault would make it start early.
    fn start_at_longest_stall(&mut self, histories: &[History]) {
        let near = self.period.start.saturating_sub(SHORTEST_WATCH)..self.period.end;
        let longest_run = |least_latency| {
            let stalled = self.struck(histories).filter(|record| latency(record) > least_latency);
            let mut waits: Vec<Range<Micros>> = stalled
                .map(|record| record.due.into()..record.ended.into())
                .filter(|wait| near.contains(&wait.start))
                .collect();
            waits.sort_unstable_by_key(|wait| wait.start);
            waits.dedup_by(|wait, run| {
                let is_part = wait.start <= run.end + GAP;
                run.end = if is_part { run.end.max(wait.end) } else { run.end };
                is_part
            });
            waits
                .into_iter()
                .max_by_key(|run| (run.start <= self.period.start + SHORTEST_WATCH, run.end - run.start))
        };
        if let Some(run) = longest_run(3 * STALL + self.stall).or_else(|| longest_run(self.stall)) {
            (self.event.at, self.period.start) = (run.start, run.start);
        }
    }

    fn fate(&self, record: &Record) -> Fate {
        self.fates[usize::from(record.slot)]
    }

    /// The latency that counts against the limits. A killed or frozen node's slots are excused for a second.
    pub fn excuse(&self, record: &Record, latency: Micros) -> Micros {
        let (ended, excused) = (Micros::from(record.ended), self.event.at..self.event.at + EXCUSE);
        let applies = Micros::from(record.due) < excused.end
            && ended >= excused.start
            && self.fate(record) == Fate::Struck
            && self.event.action.is_fault()
            && self.event.action != Action::RestartMemory;
        match applies {
            true if latency == INFINITE && ended > excused.end => INFINITE,
            true => latency.min(ended.saturating_sub(excused.end)),
            false => latency,
        }
    }

    pub fn empty_impact(&self) -> Impact {
        Impact {
            event: self.event,
            watched_until: self.period.end,
            slots_moved: self.fates.iter().filter(|&&fate| fate != Fate::Unmoved).count(),
            unmoved_reads: Latencies::default(),
            unmoved_writes: Latencies::default(),
            moved: Latencies::default(),
            stall_ends: vec![0; (LONGEST_WATCH / OUTAGE_STEP) as usize],
        }
    }

    pub fn observe(&self, record: &Record, latency: Micros, impact: &mut Impact) {
        let due = Micros::from(record.due);
        if due >= self.period.end || Micros::from(record.ended) < self.period.start {
            return;
        }
        match self.fate(record) {
            Fate::Unmoved if record.kind.is_read() => impact.unmoved_reads.record(latency, 1),
            Fate::Unmoved => impact.unmoved_writes.record(latency, 1),
            Fate::Moved => impact.moved.record(latency, 1),
            Fate::Struck if latency > self.stall => {
                let step = (due.saturating_sub(self.period.start) / OUTAGE_STEP) as usize;
                if let Some(end) = impact.stall_ends.get_mut(step) {
                    *end = Micros::max(*end, record.ended.into());
                }
            }
            Fate::Struck => {}
        }
    }
}

impl Impact {
    pub fn add(&mut self, other: &Self) {
        self.unmoved_reads.add(&other.unmoved_reads);
        self.unmoved_writes.add(&other.unmoved_writes);
        self.moved.add(&other.moved);
        self.stall_ends.iter_mut().zip(&other.stall_ends).for_each(|(end, other)| *end = (*end).max(*other));
    }

    /// From the fault until the backlog that it caused had been answered. Later, separate stalls do not count.
    pub fn outage(&self) -> Micros {
        let mut back = self.event.at;
        for (step, &end) in self.stall_ends.iter().enumerate() {
            if self.event.at + step as Micros * OUTAGE_STEP <= (back + GAP).max(self.event.at + ONSET) {
                back = back.max(end);
            }
        }
        back - self.event.at
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::{Kind, Outcome, WriteId};

    fn kill_at_ten_seconds() -> Watch {
        let event = Event::new(10 * SECOND, Action::Kill, 1);
        Watch {
            event,
            period: 10 * SECOND..20 * SECOND,
            fates: vec![Fate::Struck, Fate::Unmoved],
            stall: STALL,
        }
    }

    fn read(slot: u16, due_milliseconds: u32, ended_milliseconds: u32) -> Record {
        let (due, ended) = (due_milliseconds * 1000, ended_milliseconds * 1000);
        let (write, kind, outcome) = (WriteId::LOADED, Kind::Read, Outcome::Done);
        Record {
            write,
            key: 0,
            due,
            sent: due,
            ended,
            slot,
            node: 0,
            kind,
            outcome,
            timed: true,
            retried: false,
        }
    }

    #[test]
    fn only_the_victims_slots_are_excused_and_only_for_a_second() {
        let judged = |record| kill_at_ten_seconds().excuse(&record, latency(&record)) / MILLISECOND;
        assert_eq!(judged(read(0, 9_999, 10_600)), 0);
        assert_eq!(judged(read(0, 10_500, 11_300)), 300);
        assert_eq!(judged(read(0, 11_100, 11_300)), 200);
        assert_eq!(judged(read(0, 9_000, 9_400)), 400);
        assert_eq!(judged(read(1, 10_100, 10_600)), 500);
    }

    #[test]
    fn an_outage_ends_with_its_backlog() {
        let watch = kill_at_ten_seconds();
        let mut impact = watch.empty_impact();
        for record in [
            read(0, 10_010, 10_400),
            read(0, 10_350, 10_450),
            read(0, 15_000, 15_100),
            read(1, 10_000, 12_000),
        ] {
            watch.observe(&record, latency(&record), &mut impact);
        }
        assert_eq!(impact.outage(), 450 * MILLISECOND);
    }

    /// A read every 10 ms for 20 s. Each takes `usual`, or until the end of the stall in which it is due.
    fn reads(usual: u32, stalls: &[(u32, u32)]) -> [History; 1] {
        let mut history = History::with_room_for(0);
        for due in (0..20_000).step_by(10) {
            let stall = stalls.iter().find(|&&(start, end)| (start..end).contains(&due));
            history.push(read(0, due, stall.map_or(due + usual, |stall| stall.1)));
        }
        [history]
    }

    fn outage_milliseconds(histories: &[History], is_time_known: bool) -> Micros {
        let mut watch = kill_at_ten_seconds();
        watch.allow_for_usual_latency(histories);
        if !is_time_known {
            watch.start_at_longest_stall(histories);
        }
        let mut impact = watch.empty_impact();
        histories[0].iter().for_each(|record| watch.observe(record, latency(record), &mut impact));
        impact.outage() / MILLISECOND
    }

    #[test]
    fn a_slow_clusters_usual_latency_is_no_outage() {
        assert_eq!(outage_milliseconds(&reads(60, &[(10_000, 10_400)]), true), 400);
    }

    #[test]
    fn an_earlier_fault_does_not_hide_a_short_outage() {
        assert_eq!(outage_milliseconds(&reads(1, &[(8_600, 9_000), (10_000, 10_130)]), true), 130);
    }

    #[test]
    fn an_outage_that_begins_when_a_lease_ends_is_seen() {
        assert_eq!(outage_milliseconds(&reads(1, &[(10_240, 10_800)]), true), 800);
    }

    #[test]
    fn a_fault_of_uncertain_time_is_found_whether_early_late_or_after_a_chance_stall() {
        let outages = [
            reads(1, &[(8_800, 9_130)]),
            reads(70, &[(11_000, 11_330)]),
            reads(1, &[(11_000, 11_130)]),
            reads(1, &[(8_100, 8_350), (10_500, 11_400)]),
        ];
        assert_eq!(outages.map(|histories| outage_milliseconds(&histories, false)), [330, 330, 130, 900]);
    }
}
