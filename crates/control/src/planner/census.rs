//! Who is on the board, and whether they are alive. Pure: [`super::roll_call`] feeds it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::Instant;
use tenure_pool::MemberId;

use crate::board::cell::Mark;
use crate::board::silence::{BeatTime, Hearing, LATE, fatal_silence};
use crate::plan::Workers;
use crate::{CellId, NodeId, PartitionId, Report, Seat, State, Worker};

/// A dead worker keeps its cell this long, so that one that was only paused can carry on in it.
const GRACE: Duration = Duration::from_secs(2);

/// After a verdict that a broken connection hastened, beats that appear this soon were sent before the end.
const LAST_BEATS: Duration = Duration::from_millis(400);
/// While this many nodes are strained, the others are presumed to be, since they share the cause.
const STRAINED_NODES: usize = 3;

/// A worker says that its partitions of `home` need `member`, which does not answer it.
#[derive(Clone, Copy)]
pub struct Complaint {
    pub home: MemberId,
    pub member: MemberId,
    pub since: Instant,
}

struct Entry {
    worker: Rc<Worker>,
    hearing: Hearing,
    /// `None` for a worker known only from the last planner's plan.
    report: Option<Report>,
    complaints: Vec<Complaint>,
    /// Its cell has been freed.
    vacated: bool,
    revivable_from: BeatTime,
}

impl Entry {
    fn new(worker: Rc<Worker>, time: BeatTime) -> Entry {
        let hearing = Hearing::new(Mark { generation: worker.seat.generation, beat: 0 }, time);
        Entry { worker, hearing, report: None, complaints: Vec::new(), vacated: false, revivable_from: time }
    }

    fn set_state(&mut self, state: State) -> bool {
        let changed = self.worker.state != state;
        if changed {
            Rc::make_mut(&mut self.worker).state = state;
        }
        changed
    }
}

pub struct Census {
    entries: BTreeMap<CellId, Entry>,
}

impl Census {
    pub fn new(workers: &Workers, time: BeatTime) -> Census {
        Census {
            entries: workers.iter().map(|(&cell, worker)| (cell, Entry::new(worker.clone(), time))).collect(),
        }
    }

    /// One past the last cell that has had a worker lately.
    pub fn extent(&self) -> CellId {
        self.entries.last_key_value().map_or(0, |(&cell, _)| cell + 1)
    }

    pub fn cells(&self) -> impl Iterator<Item = CellId> {
        self.entries.keys().copied()
    }

    /// Whether the copy is of a live worker's beat. Only those count at an outpost, which may keep others for ever.
    pub fn is_of_the_living(&self, cell: CellId, mark: Mark) -> bool {
        let worker = self.entries.get(&cell).map(|entry| &entry.worker);
        worker.is_some_and(|worker| worker.is_alive() && worker.seat.generation == mark.generation)
    }

    /// Takes in one copy of a cell. True if the workers have changed.
    pub fn observe(
        &mut self,
        cell: CellId,
        mark: Mark,
        report: impl FnOnce() -> Option<Report>,
        time: BeatTime,
        now: Instant,
    ) -> bool {
        let known = self.entries.get_mut(&cell);
        let same = known.as_ref().is_some_and(|entry| entry.worker.seat.generation == mark.generation);
        if known.is_some_and(|entry| !entry.hearing.observe(mark, time)) {
            return false;
        }
        let Some(report) = report() else {
            let Some(entry) = self.entries.get_mut(&cell) else { return false };
            entry.vacated = true;
            return entry.set_state(State::Dead);
        };
        if !same {
            let seat = Seat { cell, generation: mark.generation };
            let worker = Worker { seat, identity: report.identity.clone(), state: report.state };
            self.entries.insert(
                cell,
                Entry { hearing: Hearing::new(mark, time), ..Entry::new(Rc::new(worker), time) },
            );
        }
        let entry = self.entries.get_mut(&cell).expect("it was found or made");
        let complaint = |&(home, member): &(u16, u16)| {
            let (home, member) = (MemberId(home), MemberId(member));
            let old = entry.complaints.iter().find(|old| (old.home, old.member) == (home, member));
            old.copied().unwrap_or(Complaint { home, member, since: now })
        };
        entry.complaints = report.unreachable.iter().map(complaint).collect();
        let state = report.state;
        // The first sight of an inherited worker's cell shows its last beat, not a new one.
        let is_first_sight = entry.report.replace(report).is_none();
        if !entry.worker.is_alive() && (is_first_sight || time < entry.revivable_from) {
            return false;
        }
        if !entry.worker.is_alive() {
            tracing::info!(
                cell,
                address = entry.worker.identity.address,
                "a worker thought dead is beating again"
            );
        }
        entry.set_state(state) || !same
    }

    /// For cells whose latest beats the planner was late to read, which is no sign that they came late.
    pub fn forget_strain(&mut self, cells: Range<CellId>) {
        self.entries.range_mut(cells).for_each(|(_, entry)| entry.hearing.forget_strain());
    }

    fn suspected_nodes(&self) -> BTreeSet<NodeId> {
        let suspects = self.reports().flat_map(|(_, report)| &report.suspects);
        suspects.filter_map(|cell| self.entries.get(cell)).map(|entry| entry.worker.identity.node).collect()
    }

    fn is_strained(&self, time: BeatTime) -> bool {
        let strained =
            self.entries.values().filter(|entry| entry.worker.is_alive() && entry.hearing.is_strained(time));
        BTreeSet::from_iter(strained.map(|entry| entry.worker.identity.node)).len() >= STRAINED_NODES
    }

    /// Whether a live worker is suspected.
    pub fn has_suspects(&self) -> bool {
        let mut suspects = self.reports().flat_map(|(_, report)| &report.suspects);
        suspects.any(|cell| self.entries.get(cell).is_some_and(|entry| entry.worker.is_alive()))
    }

    /// Whether some live worker's beat is late, so that a verdict may be on its way.
    pub fn has_latecomers(&self, time: BeatTime) -> bool {
        self.entries
            .values()
            .any(|entry| entry.worker.is_alive() && entry.hearing.silence_until(time) >= LATE)
    }

    /// The live workers that will be dead if they prove to have been silent until `time`.
    pub fn overdue(&self, time: BeatTime, lag: impl Fn(CellId) -> Duration) -> Vec<CellId> {
        let (suspected, all_strained) = (self.suspected_nodes(), self.is_strained(time));
        let late = |entry: &Entry| {
            let strained = all_strained || entry.hearing.is_strained(time);
            let limit = fatal_silence(suspected.contains(&entry.worker.identity.node), strained);
            entry.worker.is_alive()
                && entry.hearing.silence_until(time) >= limit + lag(entry.worker.seat.cell)
        };
        self.entries.iter().filter(|(_, entry)| late(entry)).map(|(&cell, _)| cell).collect()
    }

    /// For reads that were sent once one of the planner's own beats of time `witnessed` had landed there. Those
    /// of a cell's outpost may be older by its `lag`. True if anyone was found dead.
    pub fn judge(&mut self, witnessed: BeatTime, lag: impl Fn(CellId) -> Duration) -> bool {
        let (dead, suspected) = (self.overdue(witnessed, lag), self.suspected_nodes());
        for &cell in &dead {
            let entry = self.entries.get_mut(&cell).expect("it is overdue");
            let identity = &entry.worker.identity;
            let connection_broke = suspected.contains(&identity.node);
            if connection_broke {
                entry.revivable_from = BeatTime(witnessed.0 + LAST_BEATS);
            }
            tracing::warn!(
                cell,
                node = %identity.node,
                address = identity.address,
                silent_ms = entry.hearing.silence_until(witnessed).as_millis() as u64,
                connection_broke,
                "a worker is dead; its partitions will be taken over"
            );
            entry.set_state(State::Dead);
        }
        !dead.is_empty()
    }

    /// Evicts the dead whose cells can be freed now. They are remembered for a while longer, so that a member
    /// whose copy is late does not bring them back.
    pub fn evict_unless(&mut self, named: impl Fn(CellId) -> bool, time: BeatTime) {
        self.entries.retain(|&cell, entry| {
            if entry.worker.is_alive() || named(cell) || entry.hearing.silence_until(time) < GRACE {
                return true;
            }
            entry.hearing.observe(Mark::vacated(entry.worker.seat.generation), time);
            !std::mem::replace(&mut entry.vacated, true)
        });
    }

    /// The evicted worker that this copy of a cell still shows. Its beats no longer count, so if it is alive
    /// after all, it is of no use until the cell has been freed and it has joined again.
    pub fn squatter(&self, cell: CellId, mark: Mark) -> Option<Seat> {
        let seat = self.entries.get(&cell).filter(|entry| entry.vacated)?.worker.seat;
        (seat.generation == mark.generation).then_some(seat)
    }

    /// Everyone with a cell, and everyone whom a root still names.
    pub fn workers(&self, named: impl Fn(CellId) -> bool) -> Workers {
        let listed = self.entries.iter().filter(|&(&cell, entry)| !entry.vacated || named(cell));
        listed.map(|(&cell, entry)| (cell, entry.worker.clone())).collect()
    }

    /// Of the dead too: a new planner has no other measure of its predecessor's partitions.
    pub fn last_reports(&self) -> impl Iterator<Item = (CellId, &Report)> + Clone {
        self.entries.iter().filter_map(|(&cell, entry)| Some((cell, entry.report.as_ref()?)))
    }

    /// Of live workers only, as are the lists below.
    pub fn reports(&self) -> impl Iterator<Item = (CellId, &Report)> + Clone {
        let alive = self.entries.iter().filter(|(_, entry)| entry.worker.is_alive());
        alive.filter_map(|(&cell, entry)| Some((cell, entry.report.as_ref()?)))
    }

    /// Of the workers whose beats are not late.
    pub fn recent_reports(&self, time: BeatTime) -> impl Iterator<Item = (CellId, &Report)> {
        self.reports().filter(move |(cell, _)| self.entries[cell].hearing.silence_until(time) < LATE)
    }

    pub fn disputed(&self) -> impl Iterator<Item = PartitionId> {
        self.reports().flat_map(|(_, report)| report.disputed.iter().copied())
    }

    pub fn complaints(&self) -> impl Iterator<Item = (CellId, Complaint)> {
        let alive = self.entries.iter().filter(|(_, entry)| entry.worker.is_alive());
        alive.flat_map(|(&cell, entry)| entry.complaints.iter().map(move |&complaint| (cell, complaint)))
    }

    pub fn troubled_members(&self) -> BTreeSet<MemberId> {
        let stalled =
            self.reports().flat_map(|(_, report)| &report.stalls).map(|stall| MemberId(stall.member));
        self.complaints().map(|(_, complaint)| complaint.member).chain(stalled).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::worker::tests::worker;

    fn at(ms: u64) -> BeatTime {
        BeatTime(Duration::from_millis(ms))
    }

    fn beat(census: &mut Census, cell: CellId, ms: u64, suspects: &[CellId]) -> bool {
        let Worker { seat, identity, state } = worker(cell, State::Active);
        let report = Report { state, suspects: suspects.to_vec(), ..Report::new(identity) };
        let mark = Mark { generation: seat.generation, beat: ms as u32 + 1 };
        census.observe(cell, mark, || Some(report), at(ms), Instant(0))
    }

    fn states(census: &Census) -> Vec<State> {
        census.workers(|_| false).values().map(|worker| worker.state).collect()
    }

    fn squatters(census: &Census) -> Vec<Seat> {
        let mark = Mark { generation: worker(0, State::Dead).seat.generation, beat: 1 };
        (0..2).filter_map(|cell| census.squatter(cell, mark)).collect()
    }

    fn judge(census: &mut Census, ms: u64) -> bool {
        census.judge(at(ms), |_| Duration::ZERO)
    }

    fn pair() -> Census {
        let mut census = Census::new(&Workers::new(), at(0));
        assert!(beat(&mut census, 0, 0, &[]) && beat(&mut census, 1, 0, &[]));
        census
    }

    #[test]
    fn a_silent_worker_dies_and_revives_when_it_beats() {
        let mut census = pair();
        beat(&mut census, 0, 400, &[]);
        assert!(!judge(&mut census, 499) && judge(&mut census, 500));
        assert_eq!(states(&census), [State::Active, State::Dead]);
        assert!(beat(&mut census, 1, 900, &[]));
        assert_eq!(states(&census), [State::Active, State::Active]);
    }

    #[test]
    fn a_verdict_waits_for_the_workers_outpost() {
        let (mut census, lag) = (pair(), |cell| Duration::from_millis(300) * cell);
        assert!(census.judge(at(799), lag));
        assert_eq!(states(&census), [State::Dead, State::Active]);
        assert!(census.judge(at(800), lag));
    }

    #[test]
    fn suspicion_hastens_a_verdict_but_never_kills_a_beating_worker() {
        let mut census = pair();
        for ms in (100..=1000).step_by(100) {
            assert!(!judge(&mut census, ms));
            beat(&mut census, 0, ms, &[1]);
            beat(&mut census, 1, ms, &[]);
        }
        assert!(judge(&mut census, 1125));
        assert_eq!(states(&census), [State::Active, State::Dead]);
    }

    #[test]
    fn a_beat_that_was_only_read_late_earns_no_patience() {
        let mut census = pair();
        assert!(!census.has_latecomers(at(299)) && census.has_latecomers(at(300)));
        beat(&mut census, 0, 400, &[]);
        beat(&mut census, 1, 400, &[]);
        census.forget_strain(1..2);
        assert!(judge(&mut census, 900));
        assert_eq!(states(&census), [State::Active, State::Dead]);
    }

    /// Workers below `late` skip their beats from 100 to 300 ms. Returns when `victim`, whose last beat is at
    /// `last_ms`, is found dead.
    fn verdict_ms(late: CellId, victim: CellId, last_ms: u64) -> Option<u64> {
        let mut census = Census::new(&Workers::new(), at(0));
        (0..10_000).step_by(100).find(|&ms| {
            for cell in (0..5).filter(|&cell| cell >= late || !(100..400).contains(&ms)) {
                if cell != victim || ms <= last_ms {
                    beat(&mut census, cell, ms, &[]);
                }
            }
            judge(&mut census, ms)
        })
    }

    #[test]
    fn lateness_earns_patience_for_a_while_and_for_all_if_it_is_common() {
        assert_eq!(verdict_ms(1, 0, 1000), Some(2500));
        assert_eq!(verdict_ms(2, 4, 1000), Some(1500));
        assert_eq!(verdict_ms(3, 4, 0), Some(1500));
        assert_eq!(verdict_ms(3, 4, 4000), Some(4500));
    }

    #[test]
    fn a_killed_workers_last_beat_does_not_revive_it() {
        let mut census = pair();
        beat(&mut census, 0, 100, &[1]);
        assert!(judge(&mut census, 125));
        assert!(!beat(&mut census, 1, 200, &[]));
        assert!(beat(&mut census, 1, 600, &[]));
    }

    #[test]
    fn an_inherited_verdict_stands_until_a_new_beat() {
        let mut census = Census::new(&Workers::from([(0, Rc::new(worker(0, State::Dead)))]), at(0));
        assert!(!beat(&mut census, 0, 10, &[]));
        assert_eq!(states(&census), [State::Dead]);
        assert!(beat(&mut census, 0, 110, &[]));
    }

    #[test]
    fn a_cell_is_reclaimed_only_once_no_root_names_it() {
        let mut census = pair();
        judge(&mut census, 500);
        census.evict_unless(|_| false, at(1000));
        assert_eq!(squatters(&census), []);
        census.evict_unless(|cell| cell == 0, at(2000));
        assert_eq!(squatters(&census), [worker(1, State::Dead).seat]);
        assert!(!beat(&mut census, 1, 2100, &[]), "a late copy brought it back");
        assert_eq!(states(&census), [State::Dead]);
    }

    #[test]
    fn an_evicted_worker_that_beats_on_is_a_squatter_until_its_cell_is_free() {
        let (mut census, seat) = (pair(), worker(1, State::Dead).seat);
        judge(&mut census, 500);
        census.evict_unless(|cell| cell == 0, at(2000));
        beat(&mut census, 1, 2100, &[]);
        assert_eq!(squatters(&census), [seat]);
        assert_eq!(census.squatter(1, Mark::vacated(seat.generation)), None);
    }
}
