use std::rc::Rc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::State::{self, Active, Dead, Joining, Leaving};
use crate::plan::Workers;
use crate::planner::moves::WINDOW;
use crate::planner::traffic::LONGEST_PAUSE;
use crate::worker::tests::worker;
use crate::{Effort, Rate};

const PARTITIONS: usize = 64;

struct Rig {
    assignments: Assignments,
    pace: Pace,
    fleet: Fleet,
    now: Instant,
}

impl Rig {
    /// They have equal shares.
    fn new(workers: usize) -> Rig {
        let mut assignments = Assignments::new(&Plan::empty(PARTITIONS), Instant(0));
        for partition in 0..PARTITIONS {
            let owner = Some((partition * workers / PARTITIONS) as CellId);
            assignments.note_owner(partition as PartitionId, owner, Instant(0));
        }
        Rig {
            assignments,
            pace: Pace::new(Instant(0)),
            fleet: Fleet::default(),
            now: Instant(0) + UNMEASURED,
        }
    }

    /// Plans once, a tenth of a second later, and returns each move's partition, owner and target.
    fn plan(&mut self, states: &[State]) -> Vec<(PartitionId, CellId, CellId)> {
        self.now = self.now + Duration::from_millis(100);
        let fleet = Fleet::new(&workers(states), |_| false);
        if fleet != std::mem::replace(&mut self.fleet, Fleet::new(&workers(states), |_| false)) {
            self.assignments.forget_goals();
        }
        self.assignments.balance(&fleet, &BTreeMap::new(), self.now);
        self.assignments.withdraw(&fleet, |_| true, self.now);
        self.assignments.order_moves(&fleet, &mut self.pace, |_| true, 0, self.now);
        let placements = (0..).zip(self.assignments.placements());
        placements.filter_map(|(at, placement)| Some((at, placement.owner?, placement.target?))).collect()
    }

    /// Obeys every order until none comes, and returns how many partitions each worker has.
    fn settle(&mut self, states: &[State]) -> Vec<usize> {
        for _ in 0..100 {
            for (partition, _, target) in self.plan(states) {
                assert!(!self.assignments.note_owner(partition, Some(target), self.now));
            }
            // Heirs take what the dead had.
            let living = Vec::from_iter((0..).zip(states).filter(|it| *it.1 == Active).map(|it| it.0));
            for partition in 0..PARTITIONS as PartitionId {
                if let Some(dead) =
                    self.assignments.owner(partition).filter(|&it| states[it as usize] == Dead)
                {
                    self.assignments.note_owner(
                        partition,
                        Some(living[dead as usize % living.len()]),
                        self.now,
                    );
                }
            }
        }
        assert!(self.assignments.is_settled());
        let owners = self.assignments.placements();
        (0..states.len() as CellId)
            .map(|cell| owners.iter().filter(|it| it.owner == Some(cell)).count())
            .collect()
    }
}

fn workers(states: &[State]) -> Workers {
    (0..).zip(states).map(|(cell, &state)| (cell, Rc::new(worker(cell, state)))).collect()
}

#[test]
fn a_joiner_gets_nothing_until_it_is_active_and_then_a_window_at_a_time() {
    let mut rig = Rig::new(1);
    assert_eq!(rig.plan(&[Active, Joining]), []);
    for _ in 0..5 {
        assert!((1..=WINDOW.start).contains(&rig.plan(&[Active, Active]).len()));
    }
    assert_eq!(rig.settle(&[Active, Active]), [32, 32]);
}

#[test]
fn a_dead_workers_partitions_are_left_to_its_heirs_and_their_seats_are_watched() {
    let (mut rig, states) = (Rig::new(3), [Active, Active, Dead]);
    assert!(rig.plan(&states).iter().all(|order| order.1 != 2));
    let fleet = Fleet::new(&workers(&states), |_| false);
    assert!(rig.assignments.uncertain(&fleet, [].into_iter(), rig.now).is_superset(&(43..64).collect()));
}

#[test]
fn a_leaver_is_emptied() {
    let mut rig = Rig::new(4);
    rig.assignments.raise_load(3, 1e6);
    assert_eq!(rig.settle(&[Active, Active, Active, Leaving])[3], 0);
}

#[test]
fn a_move_is_withdrawn_when_either_end_dies_or_it_takes_too_long() {
    for states in [[Dead, Active], [Active, Dead]] {
        let mut rig = Rig::new(1);
        assert_ne!(rig.plan(&[Active, Active]), []);
        assert_eq!(rig.plan(&states), []);
    }
    let (mut rig, fleet) = (Rig::new(1), Fleet::new(&workers(&[Active; 2]), |_| false));
    rig.plan(&[Active; 2]);
    assert_eq!(rig.assignments.withdraw(&fleet, |_| true, rig.now + STUCK), [1].into());
}

#[test]
fn a_leaver_is_emptied_even_if_every_move_takes_far_longer_than_usual() {
    let (mut rig, mut since) = (Rig::new(8), BTreeMap::new());
    let mut states = [Active; 8];
    states[0] = Leaving;
    for _ in 0..2000 {
        let orders = rig.plan(&states);
        since.retain(|order, _| orders.contains(order));
        for order in orders {
            if rig.now - *since.entry(order).or_insert(rig.now) > 4 * STUCK {
                rig.assignments.note_owner(order.0, Some(order.2), rig.now);
            }
        }
    }
    assert!(!rig.assignments.owners(8)[0]);
}

#[test]
fn slow_moves_are_not_joined_by_more() {
    let mut rig = Rig::new(1);
    for _ in 0..25 {
        assert!(rig.plan(&[Active, Active]).len() <= WINDOW.start);
    }
    let (before, (partition, ..)) =
        (rig.assignments.moves.congestion.fleet_window(0), rig.plan(&[Active, Active])[0]);
    rig.assignments.note_owner(partition, Some(1), rig.now);
    assert!(rig.assignments.moves.congestion.fleet_window(0) < before);
}

#[test]
fn the_seats_overrule_the_plan() {
    let mut rig = Rig::new(2);
    assert!(rig.assignments.note_owner(31, Some(1), rig.now));
    assert_eq!(rig.settle(&[Active, Active]), [31, 33]);
}

#[test]
fn nothing_is_ordered_when_everyone_is_leaving() {
    assert_eq!(Rig::new(2).plan(&[Leaving, Leaving]), []);
}

#[test]
fn an_even_load_that_cannot_be_divided_evenly_moves_nothing() {
    let mut random = ChaCha8Rng::seed_from_u64(7);
    for (workers, rate) in [(20, 30.0), (20, 600.0), (27, 100.0), (14, 20_000.0)] {
        let (mut rig, states) = (Rig::new(workers), vec![Active; workers]);
        for _ in 0..500 {
            for line in &mut rig.assignments.lines {
                // As wide as the error of a second's count.
                let error = random.random_range(-1.7..1.7) * f32::sqrt(rate);
                line.load = Rate::new(rate + error).per_second();
            }
            assert_eq!(rig.plan(&states), [], "{workers} workers at {rate}");
        }
    }
}

#[test]
fn a_pause_in_traffic_moves_nothing_until_it_has_lasted() {
    const STATES: [State; 2] = [Active; 2];
    // Reports these rates, with a third of the load on partition 0.
    let run = |rig: &mut Rig, per_second: u32| {
        let report = |cell| Report {
            requests_per_second: per_second / 2,
            other_rate: Rate::new(per_second as f32 / 96.0),
            busiest: vec![(0, Rate::new(per_second as f32 / 3.0))],
            ..Report::new(worker(cell, Active).identity)
        };
        rig.assignments.note_loads((0..).zip(&[report(0), report(1)]), rig.now);
        rig.settle(&STATES)
    };
    let mut rig = Rig::new(2);
    let busy = run(&mut rig, 100_000);
    assert!(busy[0] < 24, "{busy:?}");
    for per_second in [0, 0, 100_000, 0] {
        assert_eq!(run(&mut rig, per_second), busy);
    }
    rig.now = rig.now + LONGEST_PAUSE;
    assert!(run(&mut rig, 0)[0] > 27);
}

/// Each worker reports `rate(cell)` for each of its partitions, and whether it `is_strained`.
fn report(rig: &mut Rig, workers: CellId, rate: impl Fn(CellId) -> f32, is_strained: fn(CellId) -> bool) {
    let report = |cell| Report {
        requests_per_second: 50_000,
        other_rate: Rate::new(rate(cell)),
        effort: Effort::strained_if(is_strained(cell)),
        ..Report::new(worker(cell, Active).identity)
    };
    rig.assignments.note_loads((0..).zip(&Vec::from_iter((0..workers).map(report))), rig.now);
}

#[test]
fn a_saturated_worker_that_serves_less_is_not_given_more_nor_while_its_means_recover() {
    let (mut rig, states) = (Rig::new(4), [Active; 4]);
    let first_is_slow = |cell| if cell == 0 { 1000.0 } else { 4000.0 };
    for step in 0..125 {
        report(&mut rig, 4, first_is_slow, if step < 100 { |_| true } else { |_| false });
        assert_eq!(rig.plan(&states), []);
    }
    rig.now = rig.now + Duration::from_secs(1);
    report(&mut rig, 4, first_is_slow, |_| false);
    assert!(rig.settle(&states)[0] > 20);
}

#[test]
fn a_saturated_fleet_feeds_its_joiners_and_empties_its_leavers() {
    let mut rig = Rig::new(2);
    report(&mut rig, 4, |_| 4000.0, |cell| cell < 2);
    assert_eq!(rig.settle(&[Active; 4]), [16; 4]);
    report(&mut rig, 4, |_| 4000.0, |_| true);
    assert!(matches!(rig.settle(&[Active, Active, Leaving, Leaving])[..], [31..=33, 31..=33, 0, 0]));
}

#[test]
fn an_imbalance_must_last_and_a_gross_one_less_long() {
    for (rate, patience) in [(5600.0, PERSISTENT), (12_000.0, CONFIRMED)] {
        let (mut rig, states) = (Rig::new(4), [Active; 4]);
        for is_lasting in [false, true] {
            report(&mut rig, 4, |_| 4000.0, |_| false);
            assert_eq!(rig.plan(&states), []);
            report(&mut rig, 4, |cell| if cell == 0 { rate } else { 4000.0 }, |_| false);
            for _ in 0..patience.as_millis() / 100 {
                assert_eq!(rig.plan(&states), []);
            }
            assert!(!is_lasting || !rig.plan(&states).is_empty());
        }
    }
}
