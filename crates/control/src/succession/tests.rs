//! One heir against scripted owners and seats, on a clock that jumps from tick to tick.

use tenure_pool::LeaseId;

use super::timing::{OUT_OF_REACH, SILENCE};
use super::*;
use crate::board::cell::{Marks, Serial};
use crate::plan::{Placement, Plan};
use crate::testing::assert_noticed;
use crate::worker::State;
use crate::worker::tests::worker;

const PARTITIONS: PartitionId = 1024;
const ALL: [u16; 3] = [0, 1, 2];

fn seating(seats: &[u16], partitions: PartitionId) -> Rc<Seating> {
    let members = seats.iter().map(|&member| MemberId(member)).collect();
    Rc::new(Seating { runs: vec![(0..partitions, members)], majority: seats.len() / 2 + 1 })
}

/// Equal runs, in order of cell.
fn fleet(workers: u32, partitions: PartitionId) -> Plan {
    let mut plan = Plan::empty(partitions.into());
    plan.version.sequence = 1;
    plan.workers = Rc::new((0..workers).map(|cell| (cell, Rc::new(worker(cell, State::Active)))).collect());
    (0..)
        .zip(&mut plan.placements)
        .for_each(|(at, it)| it.owner = Some(at * workers / u32::from(partitions)));
    plan
}

fn heir(cell: CellId) -> Heir {
    Heir { cell, identity: Rc::new(worker(cell, State::Active).identity), is_leaving: false }
}

struct Rig {
    watch: Watch,
    now: Instant,
    count: u64,
    /// Whom each seat names for every partition, if not the planned owner.
    named: BTreeMap<u16, Option<CellId>>,
    /// By seat, if not 1.
    epochs: BTreeMap<u16, u32>,
    /// `(member, cell)` whose beats have stopped, or carry marks.
    still: BTreeSet<(u16, CellId)>,
    marked: BTreeSet<(u16, CellId)>,
    /// Where the heir's own beats do not land.
    cut: BTreeSet<u16>,
    taken: BTreeMap<PartitionId, Cause>,
    seats_read: usize,
}

impl Rig {
    /// Worker 1 is the heir.
    fn new(seats: &[u16], workers: u32) -> Rig {
        let (plan, now) = (Rc::new(View::new(fleet(workers, PARTITIONS))), Instant(1 << 40));
        let watch = Watch::new(heir(1), plan, seating(seats, PARTITIONS), now);
        let (named, epochs, still, marked, cut, taken) = Default::default();
        let mut rig = Rig { watch, now, count: 0, named, epochs, still, marked, cut, taken, seats_read: 0 };
        rig.run(BEAT * 3);
        rig
    }

    fn review(&mut self) {
        let plan = self.watch.plan.clone();
        let is_held = |at| self.taken.contains_key(&at) || plan.plan.placement(at).owner == Some(1);
        let actions =
            self.watch.poll_actions(|at| if is_held(at) { Local::Held } else { Local::Absent }, self.now);
        for (partition, action) in actions {
            if let Action::TakeOver { cause, .. } = action {
                self.taken.insert(partition, cause);
            }
        }
    }

    /// The heir's beats take `landing` to land.
    fn tick(&mut self, landing: Duration) {
        self.now = self.now + self.watch.poll_period(self.now).min(BEAT);
        self.review();
        self.watch.handle_tick(self.now);
        (self.now, self.count) = (self.now + landing, self.count + 1);
        let members = Vec::from_iter(self.watch.members().filter(|member| !self.cut.contains(&member.0)));
        for &member in &members {
            let beat = |cell| {
                let count = if self.still.contains(&(member.0, cell)) { 0 } else { self.count };
                let marks = Marks::of((0..PARTITIONS).filter(|_| self.marked.contains(&(member.0, cell))));
                (cell, Beat { serial: Serial { generation: 1, count }, marks, ..Beat::default() })
            };
            let beats = self.watch.wards(member).into_iter().map(beat).collect();
            self.watch.handle_round(member, beats, self.now);
        }
        self.review();
        for member in members {
            for at in Vec::from_iter(self.watch.poll_readings(member, self.now)) {
                self.seats_read += 1;
                let planned = self.watch.plan.plan.placement(at).owner;
                let named = self.named.get(&member.0).copied().unwrap_or(planned);
                let holder = if self.taken.contains_key(&at) { Some(1) } else { named };
                let holder = holder.map(|word| LeaseId { word, stamp: 0 });
                self.watch.handle_reading(
                    member,
                    at,
                    Some(SeatState {
                        epoch: self.epochs.get(&member.0).copied().unwrap_or(1),
                        holder,
                        is_trusted: true,
                    }),
                    self.now,
                );
            }
        }
        self.review();
    }

    fn run(&mut self, span: Duration) {
        let end = self.now + span;
        while self.now < end {
            self.tick(Duration::ZERO);
        }
    }

    /// How long the first takeover takes to begin.
    fn wait(&mut self) -> Option<Duration> {
        let began = self.now;
        while self.taken.is_empty() && self.now - began < 4 * LONGEST {
            self.tick(Duration::ZERO);
        }
        (!self.taken.is_empty()).then_some(self.now - began)
    }

    /// The plan gives everything to worker 0, and has not heard that it has taken any.
    fn appoint(&mut self) {
        let mut plan = fleet(2, PARTITIONS);
        plan.placements.fill(Placement { owner: None, target: Some(0) });
        self.watch.handle_plan(heir(1), Rc::new(View::new(plan)), self.watch.seating.clone(), self.now);
    }

    fn silence(&mut self, cell: CellId, members: &[u16]) {
        self.still.extend(members.iter().map(|&member| (member, cell)));
    }
}

#[test]
fn a_silent_owner_is_replaced_within_five_beats_and_one_that_has_gone_within_one() {
    for seats in [&ALL[..1], &ALL] {
        let mut rig = Rig::new(seats, 2);
        rig.silence(0, seats);
        assert!((SILENCE..=5 * BEAT).contains(&rig.wait().unwrap()));
        assert!(rig.taken.len() == 512 && rig.taken[&0] == Cause::Silent);

        let mut rig = Rig::new(seats, 2);
        rig.silence(0, seats);
        rig.watch.handle_gone(0, rig.now);
        assert!(rig.wait().unwrap() <= 2 * HASTE && rig.taken[&0] == Cause::Gone);
    }
}

/// Each seat is in one of four states, as far as the heir can tell.
#[test]
fn it_takes_two_seats_that_the_heir_reaches_and_that_are_still_or_marked() {
    for states in (0..64).map(|bits| ALL.map(|seat| bits >> (2 * seat) & 3)) {
        let mut rig = Rig::new(&ALL, 2);
        for (member, state) in ALL.into_iter().zip(states) {
            match state {
                0 => false,
                1 => rig.still.insert((member, 0)),
                2 => rig.marked.insert((member, 0)),
                _ => rig.cut.insert(member),
            };
        }
        let count = |wanted: &[i32]| states.iter().filter(|state| wanted.contains(state)).count();
        assert_eq!(rig.wait().is_some(), count(&[1, 2]) >= 2, "{states:?}");
        assert!(
            rig.taken.values().all(|&cause| (cause == Cause::Silent) == (count(&[1]) >= 2)),
            "{states:?}"
        );
    }
}

#[test]
fn beats_that_are_as_slow_as_the_heirs_own_depose_nobody() {
    let mut rig = Rig::new(&ALL, 2);
    for stall_ms in [100, 1000, 60_000] {
        rig.silence(0, &ALL);
        (0..3).for_each(|_| rig.tick(Duration::from_millis(stall_ms)));
        rig.still.clear();
        rig.run(8 * LONGEST);
    }
    assert!(rig.taken.is_empty());
}

#[test]
fn an_heir_that_has_been_late_waits_longer_but_not_for_ever() {
    let mut rig = Rig::new(&ALL, 2);
    rig.tick(Duration::from_secs(60));
    rig.silence(0, &ALL);
    assert!((LONGEST / 2..LONGEST + SILENCE).contains(&rig.wait().unwrap()));
}

#[test]
fn an_heir_that_finds_a_quicker_one_in_the_seats_sends_clients_there_and_watches_it() {
    let mut rig = Rig::new(&ALL, 3);
    rig.silence(0, &ALL);
    rig.named.extend(ALL.map(|member| (member, Some(2))));
    assert_eq!(rig.wait(), None);
    assert_eq!(
        rig.watch.findings().next(),
        Some((0, Finding { owner: Some(2), has_failed: false, is_here: false }))
    );
    rig.silence(2, &ALL);
    assert!(rig.wait().is_some());
}

#[test]
fn seats_that_a_giver_left_in_disagreement_are_taken_or_marked() {
    let outcome = |named: [Option<CellId>; 3]| {
        let mut rig = Rig::new(&ALL, 4);
        rig.silence(0, &ALL);
        rig.named.extend(ALL.into_iter().zip(named));
        rig.run(LONGEST);
        (rig.taken.contains_key(&0), rig.watch.marks().any(|at| at == 0))
    };
    assert_eq!(outcome([Some(0), None, Some(2)]), (true, false));
    assert_eq!(outcome([Some(0), Some(1), Some(2)]), (true, false));
    assert_eq!(outcome([Some(1), Some(2), Some(3)]), (false, true));
    assert_eq!(outcome([Some(1), Some(2), Some(2)]), (false, false));
}

#[test]
fn a_worker_that_one_seat_names_goes_on_marking_when_the_plan_names_a_fourth() {
    let mut rig = Rig::new(&ALL, 5);
    rig.silence(0, &ALL);
    rig.named.extend(ALL.into_iter().zip([1, 2, 3].map(Some)));
    rig.run(LONGEST);
    let mut plan = fleet(5, PARTITIONS);
    plan.placements[0].owner = Some(4);
    rig.watch.handle_plan(heir(1), Rc::new(View::new(plan)), rig.watch.seating.clone(), rig.now);
    rig.run(2 * LONGEST);
    assert!(rig.watch.marks().any(|at| at == 0));
}

#[test]
fn a_marked_seat_and_a_silent_predecessors_suffice_while_the_third_is_slow() {
    let mut rig = Rig::new(&ALL, 4);
    rig.named.insert(1, Some(9));
    rig.silence(9, &ALL);
    rig.marked.extend(ALL.map(|member| (member, 0)));
    // A mark counts only after three times the heir's own lateness there.
    let late = rig.now + LONGEST;
    rig.watch.heard_beats.posts.get_mut(&MemberId(2)).unwrap().lateness.note(rig.now, late);
    assert!(rig.wait().is_some_and(|wait| wait < OUT_OF_REACH));
}

#[test]
fn the_order_runs_through_every_worker() {
    let mut rig = Rig::new(&ALL, 200);
    (0..200).for_each(|cell| rig.silence(cell, &ALL));
    rig.run(2 * LONGEST);
    assert!(
        (0..PARTITIONS)
            .all(|at| rig.taken.contains_key(&at) || rig.watch.plan.plan.placement(at).owner == Some(1))
    );
}

#[test]
fn a_worker_watches_as_many_in_any_fleet() {
    assert_eq!([24, 1000].map(|workers| Rig::new(&ALL, workers).watch.wards(MemberId(0)).len()), [HEIRS; 2]);
}

#[test]
fn the_first_heirs_have_a_turn_each_share_the_watched_range_and_are_in_other_processes_or_on_other_hosts() {
    // The last is how many nodes fail together.
    for (workers, to_a_process, to_a_host, threads) in
        [(2, 1, 1, 1), (5, 1, 5, 1), (24, 1, 1, 1), (24, 12, 24, 12), (32, 4, 4, 4), (32, 2, 16, 16)]
    {
        let mut plan = fleet(workers, PARTITIONS);
        for worker in Rc::make_mut(&mut plan.workers).values_mut().map(Rc::make_mut) {
            let cell = worker.occupant.cell;
            worker.identity.process = crate::ProcessId::new(cell / to_a_process);
            worker.identity.address = format!("host{}:{}", cell / to_a_host, 7000 + cell);
        }
        let (mut heirs, sharers) =
            (BTreeMap::<_, BTreeMap<_, _>>::new(), HEIRS.min((workers - threads) as usize));
        for (&cell, worker) in plan.workers.iter() {
            for watched_range in
                order::watched_ranges(&plan, &seating(&ALL, PARTITIONS), cell, &worker.identity)
            {
                for at in watched_range.partitions.clone().filter(|_| watched_range.distance < sharers) {
                    assert_ne!(watched_range.owner.unwrap() / threads, cell / threads);
                    assert_eq!(heirs.entry(at).or_default().insert(watched_range.rank(at), cell), None);
                }
            }
        }
        assert!(heirs.len() == usize::from(PARTITIONS) && heirs.values().all(|turns| turns.len() == sharers));
        let firsts = BTreeSet::from_iter(plan.owners().next().unwrap().0.map(|at| heirs[&at][&0]));
        assert!(firsts.len() + 1 >= sharers, "{workers} workers: {firsts:?}");
    }
}

#[test]
fn a_planned_heir_goes_first_from_anywhere_and_the_ring_follows_it() {
    // Worker 1 comes first in the ring after worker 0, and last after worker 2.
    let wait = |owner, planned, state| {
        let (mut rig, mut plan) = (Rig::new(&ALL, 24), fleet(24, PARTITIONS));
        Rc::make_mut(&mut plan.contingency).provisions.iter_mut().for_each(|it| it.heir = planned);
        Rc::make_mut(&mut plan.workers).insert(7, Rc::new(worker(7, state)));
        rig.watch.handle_plan(heir(1), Rc::new(View::new(plan)), seating(&ALL, PARTITIONS), rig.now);
        rig.run(3 * BEAT);
        rig.silence(owner, &ALL);
        rig.wait()
    };
    let first = wait(0, None, State::Active).unwrap();
    assert_eq!([wait(2, Some(1), State::Active), wait(2, None, State::Active)], [Some(first), None]);
    assert_eq!(
        [wait(0, Some(7), State::Active), wait(0, Some(7), State::Dead)],
        [first + 2 * BEAT, first].map(Some)
    );
}

#[test]
fn a_member_where_a_rival_has_the_cell_is_in_reach_and_convicts_nobody() {
    let mut rig = Rig::new(&ALL, 4);
    rig.silence(0, &ALL);
    rig.cut.extend([0, 1]);
    for _ in 0..100 {
        rig.tick(Duration::ZERO);
        rig.watch.handle_rejection(MemberId(1));
    }
    assert_eq!(Vec::from_iter(rig.watch.members_out_of_reach(rig.now)), [MemberId(0)]);
    assert!(rig.taken.is_empty());
}

#[test]
fn unowned_partitions_are_left_to_their_appointee_unless_it_is_silent_or_keeps_a_client_waiting() {
    let mut rig = Rig::new(&ALL, 2);
    rig.appoint();
    assert_eq!((rig.wait(), rig.seats_read), (None, 0));

    let began = rig.now;
    while rig.taken.is_empty() && rig.now - began < 2 * LONGEST {
        rig.watch.handle_doubt(7, rig.now);
        rig.tick(Duration::ZERO);
    }
    assert!(rig.now - began > LONGEST && rig.taken.keys().eq([&7]));

    rig.silence(0, &ALL);
    rig.run(LONGEST);
    assert_eq!(rig.taken.len(), PARTITIONS.into());
}

#[test]
fn seats_that_a_stale_plan_is_wrong_about_are_reread_at_a_bounded_rate() {
    let mut rig = Rig::new(&ALL, 3);
    rig.silence(0, &ALL);
    rig.named.extend(ALL.map(|member| (member, Some(2))));
    rig.run(LONGEST);
    rig.seats_read = 0;
    rig.run(20 * LONGEST);
    assert!(rig.watch.findings().count() > 300);
    assert!((1..=20 * IDLE_READINGS * ALL.len()).contains(&rig.seats_read), "{}", rig.seats_read);
}

#[test]
fn the_seats_of_a_partition_that_is_changing_hands_here_are_not_read() {
    let Rig { mut watch, now, .. } = Rig::new(&ALL, 2);
    watch.handle_doubt(0, now);
    watch.poll_actions(|_| Local::Changing, now);
    assert_eq!(watch.poll_readings(MemberId(0), now).count(), 0);
    watch.poll_actions(|_| Local::Absent, now);
    assert_eq!(watch.poll_readings(MemberId(0), now).count(), 1);
}

#[test]
fn a_stall_of_the_pool_takes_nothing_from_a_new_owner_that_the_plan_has_yet_to_name() {
    for (owner, target, is_kept) in [(None, Some(1), true), (Some(0), Some(1), true), (Some(0), None, false)]
    {
        let (mut rig, mut plan) = (Rig::new(&ALL, 2), fleet(2, PARTITIONS));
        plan.placements[0] = Placement { owner, target };
        rig.watch.handle_plan(heir(1), Rc::new(View::new(plan)), rig.watch.seating.clone(), rig.now);
        rig.cut.extend(ALL);
        rig.run(2 * OUT_OF_REACH);
        rig.watch.handle_discrepancy(0, rig.now);
        assert_eq!(
            rig.watch.poll_actions(|_| Local::Held, rig.now).is_empty(),
            is_kept,
            "{owner:?}, {target:?}"
        );
    }
}

#[test]
fn an_heir_with_a_bar_lets_the_next_go_first_if_there_is_one() {
    let deference = |workers| {
        let [plain, barred] = [0, u128::MAX].map(|bars| {
            let mut rig = Rig::new(&[0], workers);
            rig.watch.handle_bars(Bars(bars));
            rig.still.insert((0, 0));
            rig.wait().unwrap()
        });
        barred - plain
    };
    assert_eq!(deference(2), Duration::ZERO);
    assert!((BEAT..=2 * BEAT).contains(&deference(4)));
}

#[test]
fn a_receiver_does_not_go_on_believing_that_its_giver_has_failed() {
    let (mut rig, mut plan) = (Rig::new(&ALL, 3), fleet(3, PARTITIONS));
    plan.placements[0].target = Some(1);
    rig.watch.handle_plan(heir(1), Rc::new(View::new(plan)), seating(&ALL, PARTITIONS), rig.now);
    rig.watch.handle_doubt(0, rig.now);
    rig.watch.cases.get_mut(&0).unwrap().finding.has_failed = true;
    rig.watch.poll_actions(|_| Local::Changing, rig.now);
    assert_eq!(rig.watch.findings().count(), 0);
}

/// The heir has lost a race for partition 0, whose owner and middle seat have gone. Returns whether it then takes it, and marks it.
fn after_a_race(named: [CellId; 2], epochs: [u32; 2], failures: usize) -> (bool, bool) {
    let mut rig = Rig::new(&ALL, 3);
    rig.cut.insert(1);
    rig.silence(0, &ALL);
    rig.named.extend([0, 2].into_iter().zip(named.map(Some)));
    rig.epochs.extend([0, 2].into_iter().zip(epochs));
    rig.run(OUT_OF_REACH);
    (0..failures).for_each(|_| rig.watch.handle_takeover(0, false, rig.now));
    for _ in 0..5 {
        rig.tick(Duration::ZERO);
        if !rig.taken.is_empty() {
            break;
        }
    }
    (rig.taken.contains_key(&0), rig.watch.marks().any(|at| at == 0))
}

fn one_rival_mends_a_split() {
    assert_eq!([after_a_race([1, 2], [2, 2], 1), after_a_race([2, 1], [2, 3], 1)], [(true, false); 2]);
    assert_eq!([after_a_race([2, 1], [2, 2], 1), after_a_race([1, 2], [2, 3], 1)], [(false, true); 2]);
    assert_eq!(after_a_race([1, 2], [2, 2], 2), (true, true));
}

#[test]
fn split_seats_are_mended_at_once_by_one_rival_which_marks_them_only_if_it_fails_again() {
    one_rival_mends_a_split();
    assert_noticed("M51", one_rival_mends_a_split);
}

fn a_rival_is_waited_for() {
    let deference = |landing_ms| {
        let [alone, second] = [0, 2].map(|named| {
            let mut rig = Rig::new(&ALL, 3);
            rig.silence(0, &ALL);
            rig.named.insert(2, Some(named));
            rig.epochs.insert(2, 2);
            let has_taken = |_: &u32| {
                rig.tick(Duration::from_millis(landing_ms));
                rig.taken.contains_key(&0)
            };
            (0..100).find(has_taken).unwrap()
        });
        second - alone
    };
    assert!(deference(0) <= 2 && (3..=8).contains(&deference(100)), "{:?}", [0, 100].map(deference));
}

#[test]
fn a_rival_with_one_later_promise_is_given_time_for_the_next() {
    a_rival_is_waited_for();
    assert_noticed("M51.defers", a_rival_is_waited_for);
}
