//! M22 to M24 and M26, in a fleet of twelve whose zones take turns. Partition 33 is hot, so a levelling would show.

use super::*;
use crate::plan::contingency::Contingency;
use crate::worker::Zone;

const PARTITIONS: usize = 384;
const ZONE_A: [CellId; 4] = [0, 3, 6, 9];

struct Zoned {
    assignments: Assignments,
    plan: Plan,
    /// By cell.
    reports: Vec<Report>,
    now: Instant,
    told: BTreeSet<String>,
}

impl Zoned {
    fn new() -> Zoned {
        let mut plan = Plan::empty(PARTITIONS);
        (0..).zip(&mut plan.placements).for_each(|(at, it)| it.owner = Some(at / 32));
        let assignments = Assignments::new(&plan, Instant(0));
        let mut rig =
            Zoned { assignments, plan, reports: Vec::new(), now: Instant(0), told: BTreeSet::new() };
        (0..12).for_each(|cell| rig.add(cell % 3));
        assert_eq!(rig.run(), 0);
        rig.reports.iter_mut().for_each(|report| report.busiest = vec![(33, Rate::new(20_000.0))]);
        assert_eq!(rig.run(), 0);
        rig
    }

    fn add(&mut self, zone: u32) {
        self.reports.push(Report {
            state: Active,
            zone: Some(Zone::new(Some(1 + zone))),
            requests_per_second: 32_000,
            other_rate: Rate::new(1000.0),
            ..Report::new(worker(self.reports.len() as CellId, Active).identity)
        });
    }

    fn set(&mut self, cells: &[CellId], state: State) {
        cells.iter().for_each(|&cell| self.reports[cell as usize].state = state);
    }

    /// Their partitions go to `heir(planned)`.
    fn fail(&mut self, cells: &[CellId], heir: impl Fn(CellId) -> CellId) {
        self.assignments.note_loads((0..).zip(&self.reports), self.now);
        for (at, placement) in self.plan.placements().filter(|(_, it)| cells.contains(&it.owner.unwrap())) {
            let planned = self.plan.contingency.provisions[usize::from(at)].heir.unwrap();
            assert_ne!(planned % 3, placement.owner.unwrap() % 3);
            self.assignments.note_owner(at, Some(heir(planned)), self.now);
        }
        self.set(cells, Dead);
    }

    fn elect(&mut self) {
        self.assignments = Assignments::new(&self.plan, self.now);
    }

    /// Plans once, and obeys. Returns how many partitions moved.
    fn step(&mut self) -> usize {
        self.now = self.now + Duration::from_millis(100);
        let Zoned { assignments, plan, now, .. } = self;
        plan.workers = Rc::new(workers(&Vec::from_iter(self.reports.iter().map(|report| report.state))));
        let fleet = Fleet::new(&plan.workers, |_| false);
        assignments.note_fleet(&fleet);
        assignments.note_loads((0..).zip(&self.reports), *now);
        assignments.balance(&fleet, &BTreeMap::new(), *now);
        let begun = assignments.order_moves(&fleet, |_| 32, |_| true, 0, *now);
        self.told.extend(begun.map(|(reason, _)| format!("{reason:?}")));
        let moves = Vec::from_iter((0..).zip(assignments.placements()).filter(|(_, it)| it.target.is_some()));
        moves.iter().for_each(|&(at, placement)| _ = assignments.note_owner(at, placement.target, *now));
        plan.placements = assignments.placements();
        plan.contingency = Rc::new(assignments.contingency(plan, &fleet, *now));
        moves.len()
    }

    fn run(&mut self) -> usize {
        self.told.clear();
        (0..150).map(|_| self.step()).sum()
    }

    fn count(&self, cell: CellId) -> usize {
        self.plan.placements.iter().filter(|it| it.owner == Some(cell)).count()
    }

    /// Three quarters of a thirteenth of the load.
    fn has_share(&self, cell: CellId) -> bool {
        self.count(cell) + if self.plan.placement(33).owner == Some(cell) { 19 } else { 0 } >= 23
    }

    fn was_told(&self, reasons: &[&str]) -> bool {
        self.told.iter().eq(reasons)
    }
}

#[test]
fn a_lost_zone_moves_one_partition_more_and_its_return_none_whoever_plans() {
    for elects in [false, true] {
        let mut rig = Zoned::new();
        if elects {
            rig.elect();
        }
        rig.fail(&ZONE_A, |planned| planned);
        assert!(rig.run() == 1 && rig.was_told(&["Alert"]), "{:?}", rig.told);
        rig.set(&ZONE_A, Joining);
        for cell in ZONE_A {
            if elects {
                rig.elect();
            }
            rig.set(&[cell], Active);
            assert!(rig.run() == 32 && rig.count(cell) == 32 && rig.was_told(&["Return"]), "{:?}", rig.told);
        }
        assert!(rig.plan.contingency.provisions.iter().all(|it| it.home.is_none() && it.heir.is_some()));
    }
}

#[test]
fn a_new_worker_takes_a_lost_ones_place_only_in_its_zone() {
    for (zone, reason) in [(0, "Return"), (1, "Join")] {
        let mut rig = Zoned::new();
        rig.fail(&[3], |planned| planned);
        rig.run();
        rig.add(zone);
        assert!((rig.run() == 32) == (zone == 0) && rig.was_told(&[reason]), "{:?}", rig.told);
        rig.set(&[3], Active);
        rig.run();
        assert!(rig.has_share(3) && rig.has_share(12) && rig.was_told(&["Join"]));
    }
}

#[test]
fn a_worker_gets_other_partitions_than_those_that_it_has_redirected() {
    let mut rig = Zoned::new();
    rig.fail(&[3], |planned| planned);
    rig.run();
    (96..128).for_each(|at| rig.reports[3].bars.add(at, PARTITIONS));
    rig.set(&[3], Active);
    rig.run();
    assert!(rig.has_share(3) && rig.plan.placements[96..128].iter().all(|it| it.owner != Some(3)));
}

#[test]
fn a_worker_that_has_lost_only_a_few_partitions_does_not_get_them_back() {
    let mut rig = Zoned::new();
    (96..100).for_each(|at| _ = rig.assignments.note_owner(at, Some(4), rig.now));
    assert!(rig.run() == 0 && rig.plan.contingency.provisions.iter().all(|it| it.home.is_none()));
}

#[test]
fn an_heir_that_took_far_too_much_passes_on_only_what_it_inherited() {
    let mut rig = Zoned::new();
    rig.fail(&ZONE_A, |_| 2);
    rig.run();
    assert!(
        rig.count(2) < 60 && rig.plan.placements[64..96].iter().filter(|it| it.owner != Some(2)).count() <= 1
    );
    rig.set(&ZONE_A, Active);
    assert_eq!(rig.run(), 128);
}

#[test]
fn a_new_planner_or_a_failure_leaves_no_levelling_unfinished() {
    for elects in [false, true] {
        let mut rig = Zoned::new();
        (0..12).for_each(|cell| rig.add(cell % 3));
        while (12..24).any(|cell| rig.count(cell) == 0) {
            rig.step();
        }
        assert!((12..24).any(|cell| rig.count(cell) < 12) && !rig.plan.contingency.is_level);
        match elects {
            true => rig.elect(),
            false => rig.fail(&[11], |_| 10),
        }
        rig.run();
        assert!((12..24).all(|cell| rig.count(cell) >= 12) && rig.plan.contingency.is_level);
    }
}

#[test]
fn a_planner_that_follows_an_earlier_release_levels_the_fleet() {
    let mut rig = Zoned::new();
    rig.plan.contingency = Rc::new(Contingency::empty(PARTITIONS));
    rig.elect();
    assert!(rig.run() > 0 && rig.was_told(&["Election"]));
}

#[test]
fn the_moves_of_a_join_go_on_through_a_failure() {
    let mut rig = Zoned::new();
    (0..12).for_each(|cell| rig.add(cell % 3));
    rig.step();
    rig.fail(&[11], |planned| planned);
    assert!((0..3).all(|_| rig.step() > 0));
}

#[test]
fn breaking_any_rule_for_failures_is_noticed() {
    for rule in ["M23", "M24", "M26"] {
        assert_noticed(rule, a_lost_zone_moves_one_partition_more_and_its_return_none_whoever_plans);
    }
    assert_noticed("M32", the_moves_of_a_join_go_on_through_a_failure);
}
