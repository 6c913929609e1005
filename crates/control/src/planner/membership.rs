//! Who is on the keepers' board. Pure.
//!
//! It decides who is listed and who may be given partitions, never who loses any. Its clock runs only while the beats
//! of the planner's own worker land, so a slow disk or a pause of the planner strikes nobody off.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::Instant;

use crate::board::cell::{Beat, BoardCell, Serial};
use crate::board::report::{Dispute, Report};
use crate::intake::FIRST_ROOM;
use crate::plan::Workers;
use crate::succession::timing::IDLE_BEAT;
use crate::worker::{CellId, Occupant, State, Worker};

/// With the grace that it asks for, after this long a worker is listed as dead. It reports to the keepers in turn,
/// and the planner may reach only one.
const DEAD: Duration = Duration::from_millis(600);
/// A dead worker keeps its cell this long, so that one that was only paused can carry on in it.
const EVICTED: Duration = Duration::from_secs(3);

struct Entry {
    worker: Rc<Worker>,
    beat: Beat,
    heard_at: Duration,
    /// `None` for a worker known only from the last planner's plan.
    report: Option<Report>,
    /// Its cell has been freed.
    vacated: bool,
}

impl Entry {
    fn new(worker: Rc<Worker>, heard_at: Duration) -> Entry {
        let serial = Serial { generation: worker.occupant.generation, count: 0 };
        Entry { worker, beat: Beat { serial, ..Beat::default() }, heard_at, report: None, vacated: false }
    }

    fn set_state(&mut self, state: State) -> bool {
        let changed = self.worker.state != state;
        if changed {
            Rc::make_mut(&mut self.worker).state = state;
        }
        changed
    }
}

pub struct Membership {
    entries: BTreeMap<CellId, Entry>,
    host: Occupant,
    time: Duration,
    host_heard_at: Option<Instant>,
    has_been_read: bool,
    has_changed: bool,
}

impl Membership {
    pub fn new(workers: &Workers, host: Occupant) -> Membership {
        let time = Duration::ZERO;
        // Only a keeper that is now lost may have known the cell's last occupant, whose generation can then be the greater.
        let workers = workers.iter().filter(|(cell, worker)| **cell != host.cell || worker.occupant == host);
        let entries = workers.map(|(&cell, worker)| (cell, Entry::new(worker.clone(), time))).collect();
        Membership { entries, host, time, host_heard_at: None, has_been_read: false, has_changed: false }
    }

    /// One past the last cell that has had a worker lately.
    pub fn extent(&self) -> CellId {
        self.entries.last_key_value().map_or(0, |(&cell, _)| cell).max(self.host.cell) + 1
    }

    /// Those that have had a worker lately, in runs.
    pub fn known_cells(&self) -> Vec<Range<CellId>> {
        let cells = Vec::from_iter(self.entries.keys().copied());
        cells.chunk_by(|one, next| one + 1 == *next).map(|run| run[0]..run[run.len() - 1] + 1).collect()
    }

    /// Takes in one copy of a cell.
    pub fn observe(&mut self, cell: CellId, copy: &BoardCell, now: Instant) {
        let beat = copy.beat();
        if self.entries.get(&cell).is_some_and(|entry| beat.serial <= entry.beat.serial) {
            return;
        }
        if copy.is_free() {
            if let Some(entry) = self.entries.get_mut(&cell) {
                (entry.beat, entry.heard_at, entry.vacated) = (beat, self.time, true);
                self.has_changed |= entry.set_state(State::Dead);
            }
            return;
        }
        let Some(report) = copy.report() else { return };
        let occupant = Occupant { cell, generation: beat.serial.generation };
        if occupant == self.host {
            self.time +=
                self.host_heard_at.replace(now).map_or(Duration::ZERO, |last| (now - last).min(IDLE_BEAT));
        }
        if self.entries.get(&cell).is_none_or(|entry| entry.worker.occupant != occupant) {
            let worker = Worker { occupant, identity: report.identity.clone(), state: report.state };
            self.entries.insert(cell, Entry::new(Rc::new(worker), self.time));
            self.has_changed = true;
        }
        let (entry, state) = (self.entries.get_mut(&cell).expect("it was found or made"), report.state);
        (entry.beat, entry.heard_at) = (beat, self.time);
        self.has_changed |= entry.report.as_ref().is_some_and(|last| last.reach != report.reach);
        // The first sight of an inherited worker's cell shows its last beat, not a new one.
        if entry.report.replace(report).is_some() || entry.worker.is_alive() {
            self.has_changed |= entry.set_state(state);
        }
    }

    /// After a keeper's whole board has been observed. True if the workers have changed.
    pub fn conclude(&mut self) -> bool {
        for (&cell, entry) in &mut self.entries {
            let silence = self.time - entry.heard_at;
            if silence >= DEAD + entry.beat.grace && entry.set_state(State::Dead) {
                let (identity, silent_ms) = (&entry.worker.identity, silence.as_millis() as u64);
                tracing::warn!(cell, node = %identity.node, address = identity.address, silent_ms, "a worker is dead");
                self.has_changed = true;
            }
        }
        self.has_changed |= !std::mem::replace(&mut self.has_been_read, true);
        self.has_changed
    }

    /// It advances whenever the board shows a new beat of the planner's own worker.
    pub fn time(&self) -> Duration {
        self.time
    }

    pub fn has_been_read(&self) -> bool {
        self.has_been_read
    }

    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_changed)
    }

    pub fn has_left(&self, occupant: Occupant) -> bool {
        self.entries
            .get(&occupant.cell)
            .is_some_and(|entry| entry.beat.serial.generation > occupant.generation)
    }

    /// Whether any worker has requests, or is coming or going.
    pub fn is_busy(&self) -> bool {
        self.entries
            .values()
            .any(|it| it.worker.is_alive() && (it.beat.is_busy || it.worker.state != State::Active))
    }

    /// Evicts the dead whose cells can be freed now. They are remembered for a while longer, so that a keeper
    /// whose copy is late does not bring them back.
    pub fn evict_unless(&mut self, named: impl Fn(CellId) -> bool) {
        self.entries.retain(|&cell, entry| {
            if entry.worker.is_alive() || named(cell) || self.time - entry.heard_at < EVICTED {
                return true;
            }
            (entry.beat.serial, entry.heard_at) =
                (Serial::vacated(entry.worker.occupant.generation), self.time);
            !std::mem::replace(&mut entry.vacated, true)
        });
    }

    /// The evicted worker that this copy of a cell still shows. Its beats no longer count, so if it is alive
    /// after all, it is of no use until the cell has been freed and it has joined again.
    pub fn squatter(&self, cell: CellId, serial: Serial) -> Option<Occupant> {
        let occupant = self.entries.get(&cell).filter(|entry| entry.vacated)?.worker.occupant;
        (occupant.generation == serial.generation).then_some(occupant)
    }

    /// Everyone with a cell, and everyone whom seats still name.
    pub fn workers(&self, named: impl Fn(CellId) -> bool) -> Workers {
        let listed = self.entries.iter().filter(|&(&cell, entry)| !entry.vacated || named(cell));
        listed.map(|(&cell, entry)| (cell, entry.worker.clone())).collect()
    }

    /// Of the dead too: a new planner has no other measure of its predecessor's partitions.
    pub fn last_reports(&self) -> impl Iterator<Item = (CellId, &Report)> + Clone {
        self.entries.iter().filter_map(|(&cell, entry)| Some((cell, entry.report.as_ref()?)))
    }

    /// Of live workers only.
    pub fn reports(&self) -> impl Iterator<Item = (CellId, &Report)> + Clone {
        let alive = self.entries.iter().filter(|(_, entry)| entry.worker.is_alive());
        alive.filter_map(|(&cell, entry)| Some((cell, entry.report.as_ref()?)))
    }

    /// How many partitions the worker would be receiving at once.
    pub fn room(&self, cell: CellId) -> u8 {
        self.entries
            .get(&cell)
            .and_then(|entry| entry.report.as_ref())
            .map_or(FIRST_ROOM, |report| report.room)
    }

    /// Whether the worker has been heard lately, whatever grace it asks for. The first beats that a planner sees may be old ones.
    pub fn is_beating(&self, cell: CellId) -> bool {
        self.entries.get(&cell).is_some_and(|it| it.heard_at >= IDLE_BEAT && self.time - it.heard_at < DEAD)
    }

    /// Whether the worker lives, and says that it reaches the seats of all that it owns.
    pub fn reaches_its_seats(&self, cell: CellId) -> bool {
        let entry = self.entries.get(&cell).filter(|entry| entry.worker.is_alive());
        entry.and_then(|entry| entry.report.as_ref()).is_some_and(|report| !report.lacks_seats)
    }

    pub fn disputes(&self) -> impl Iterator<Item = (CellId, &Dispute)> {
        self.reports().flat_map(|(cell, report)| report.disputes.iter().map(move |dispute| (cell, dispute)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::worker::tests::worker;

    /// Cell 0 is the planner's.
    fn pair() -> Membership {
        let workers = (0..2).map(|cell| (cell, Rc::new(worker(cell, State::Active)))).collect();
        Membership::new(&workers, worker(0, State::Active).occupant)
    }

    /// These cells beat at each of these times. Returns the state of cell 1.
    fn beat(
        membership: &mut Membership,
        cells: &[CellId],
        times_ms: impl IntoIterator<Item = u64>,
    ) -> Option<State> {
        for ms in times_ms {
            for &cell in cells {
                let Worker { occupant, identity, state } = worker(cell, State::Active);
                let serial = Serial { generation: occupant.generation, count: ms + 1 };
                let copy = BoardCell::occupied(
                    Beat { serial, ..Beat::default() },
                    &Report { state, ..Report::new(identity) },
                );
                membership.observe(cell, &copy, Instant(0) + Duration::from_millis(ms));
            }
            membership.conclude();
        }
        membership.workers(|_| false).get(&1).map(|worker| worker.state)
    }

    fn run(test: fn()) {
        tenure_host::os::block_on(async move { test() }).unwrap();
    }

    #[test]
    fn a_silent_worker_is_listed_dead_until_it_beats() {
        run(|| {
            let mut membership = pair();
            beat(&mut membership, &[0, 1], [0]);
            assert_eq!(beat(&mut membership, &[0], [200, 400, 599]), Some(State::Active));
            assert_eq!(beat(&mut membership, &[0], [600]), Some(State::Dead));
            assert_eq!(beat(&mut membership, &[1], [700]), Some(State::Active));
        });
    }

    #[test]
    fn a_pause_of_the_planners_own_beats_strikes_nobody_off() {
        run(|| assert_eq!(beat(&mut pair(), &[0], [0, 60_000, 60_100]), Some(State::Active)));
    }

    #[test]
    fn a_planner_has_not_left_because_the_last_plan_had_another_in_its_cell() {
        let host = Occupant { generation: 0, ..worker(0, State::Active).occupant };
        let occupant = Occupant { generation: 1, ..host };
        let workers = Workers::from([(0, Rc::new(Worker { occupant, ..worker(0, State::Dead) }))]);
        assert!(!Membership::new(&workers, host).has_left(host));
    }

    #[test]
    fn an_inherited_verdict_stands_until_a_new_beat() {
        run(|| {
            let workers = Workers::from([(1, Rc::new(worker(1, State::Dead)))]);
            let mut membership = Membership::new(&workers, worker(0, State::Active).occupant);
            assert_eq!(beat(&mut membership, &[1], [10]), Some(State::Dead));
            assert_eq!(beat(&mut membership, &[1], [110]), Some(State::Active));
        });
    }

    #[test]
    fn a_cell_is_freed_only_once_no_seat_names_it_and_a_late_beat_does_not_undo_that() {
        run(|| {
            let (mut membership, occupant) = (pair(), worker(1, State::Dead).occupant);
            let serial = Serial { generation: occupant.generation, count: 1 };
            beat(&mut membership, &[0], (0..=3000).step_by(100));
            membership.evict_unless(|cell| cell == 1);
            assert_eq!(membership.squatter(1, serial), None);
            membership.evict_unless(|_| false);
            assert_eq!(beat(&mut membership, &[1], [3100]), None);
            assert_eq!(membership.squatter(1, serial), Some(occupant));
            assert_eq!(membership.squatter(1, Serial::vacated(occupant.generation)), None);
        });
    }
}
