mod failures;

use std::rc::Rc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::State::{self, Active, Dead, Joining, Leaving};
use crate::intake::FIRST_ROOM;
use crate::plan::Workers;
use crate::testing::assert_noticed;
use crate::worker::tests::worker;
use crate::{Effort, Limit, Rate};

const PARTITIONS: usize = 64;

struct Rig {
    assignments: Assignments,
    /// Of the workers that do not have the usual.
    rooms: BTreeMap<CellId, u8>,
    told: Vec<Reason>,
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
        Rig { assignments, rooms: BTreeMap::new(), told: Vec::new(), now: Instant(0) + UNMEASURED }
    }

    /// Plans once, a tenth of a second later, and returns each move's partition, owner and target.
    fn plan(&mut self, states: &[State]) -> Vec<(PartitionId, CellId, CellId)> {
        self.now = self.now + Duration::from_millis(100);
        let room = |cell| self.rooms.get(&cell).copied().unwrap_or(FIRST_ROOM);
        let fleet = Fleet::new(&workers(states), |worker| room(worker.occupant.cell) == 0);
        self.assignments.note_fleet(&fleet);
        self.assignments.balance(&fleet, &BTreeMap::new(), self.now);
        self.assignments.withdraw(&fleet, room, |_| true, self.now);
        let begun = self.assignments.order_moves(&fleet, room, |_| true, 0, self.now);
        self.told.extend(begun.map(|(reason, _)| reason));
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
fn a_joiner_gets_nothing_until_it_is_active_and_then_what_it_has_room_for() {
    let mut rig = Rig::new(1);
    assert_eq!(rig.plan(&[Active, Joining]), []);
    for room in [1, 1, 3, 3, 6] {
        rig.rooms.insert(1, room);
        assert_eq!(rig.plan(&[Active, Active]).len(), usize::from(room));
    }
    assert_eq!(rig.settle(&[Active, Active]), [32, 32]);
    assert_eq!(rig.told, [Reason::Join]);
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
fn a_move_is_withdrawn_when_either_end_dies() {
    for states in [[Dead, Active], [Active, Dead]] {
        let mut rig = Rig::new(1);
        assert_ne!(rig.plan(&[Active, Active]), []);
        assert_eq!(rig.plan(&states), []);
    }
}

#[test]
fn a_slow_move_is_neither_withdrawn_nor_joined_by_more() {
    let mut rig = Rig::new(2);
    let first = rig.plan(&[Leaving, Active]);
    assert_eq!(first.len(), usize::from(FIRST_ROOM));
    (0..2000).for_each(|_| assert_eq!(rig.plan(&[Leaving, Active]), first));
}

#[test]
fn a_receiver_that_gives_up_is_passed_over_and_gets_its_share_later() {
    let (mut rig, states) = (Rig::new(2), [Leaving, Active, Active]);
    assert!(rig.plan(&states).iter().any(|order| order.2 == 2));
    rig.rooms.insert(2, 0);
    assert_eq!(rig.settle(&states), [0, 64, 0]);
    rig.rooms.clear();
    assert_eq!(rig.settle(&states), [0, 32, 32]);
}

#[test]
fn a_joiner_gets_its_share_of_a_worker_that_was_excluded_when_it_came() {
    let mut rig = Rig::new(1);
    rig.settle(&[Active]);
    rig.rooms.insert(0, 0);
    assert_eq!(rig.settle(&[Active; 2]), [64, 0]);
    rig.rooms.clear();
    assert_eq!(rig.settle(&[Active; 2]), [32, 32]);
}

#[test]
fn a_worker_that_was_given_nothing_as_a_relay_gets_its_share_afterwards() {
    let (mut rig, fleet) = (Rig::new(1), Fleet::new(&workers(&[Active; 2]), |_| false));
    rig.settle(&[Active]);
    rig.assignments.note_fleet(&fleet);
    rig.assignments.balance(&fleet, &[(1, 1e9)].into(), rig.now);
    assert_eq!(rig.settle(&[Active; 2]), [32, 32]);
}

#[test]
fn a_worker_that_has_nothing_gets_its_share_while_a_slot_stays_hot() {
    let (mut rig, fleet) = (Rig::new(1), Fleet::new(&workers(&[Active; 2]), |_| false));
    rig.settle(&[Active]);
    rig.assignments.note_fleet(&fleet);
    // While any slot is hot every worker has a relayed load, which may be none.
    for relayed in [1e9, 0.0] {
        rig.assignments.balance(&fleet, &[(0, 0.0), (1, relayed)].into(), rig.now);
    }
    assert_eq!(rig.assignments.lines.iter().filter(|line| line.goal == Some(1)).count(), 32);
}

#[test]
fn an_unowned_partition_that_is_not_taken_is_offered_afresh() {
    let (mut rig, fleet) = (Rig::new(1), Fleet::new(&workers(&[Active]), |_| false));
    rig.assignments.note_owner(5, None, rig.now);
    rig.plan(&[Active]);
    assert_eq!(rig.assignments.withdraw(&fleet, |_| 1, |_| true, rig.now + STUCK), [0].into());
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
            report(&mut rig, workers as CellId, |_| rate, |_| Limit::Near);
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
fn no_imbalance_moves_anything_while_all_have_capacity_to_spare() {
    let (mut rig, states) = (Rig::new(4), [Active; 4]);
    rig.settle(&states);
    for hot in (0..4).cycle().take(8) {
        report(&mut rig, 4, |cell| if cell == hot { 3000.0 } else { 10.0 }, |_| Limit::None);
        (0..60).for_each(|_| assert_eq!(rig.plan(&states), []));
    }
}

#[test]
fn only_a_worker_that_is_short_of_capacity_is_relieved() {
    let (mut rig, states) = (Rig::new(4), [Active; 4]);
    rig.settle(&states);
    let limit = |cell| if cell == 1 { Limit::Near } else { Limit::None };
    report(&mut rig, 4, |cell| if cell < 2 { 4000.0 } else { 1000.0 }, limit);
    assert_eq!(rig.settle(&states)[..2], [16, 9]);
    assert_eq!(rig.told, [Reason::Shortage(1)]);
}

#[test]
fn a_join_levels_the_fleet_once() {
    let (mut rig, states) = (Rig::new(4), [Active; 8]);
    rig.settle(&states[..4]);
    report(&mut rig, 4, |_| 1000.0, |_| Limit::None);
    assert_eq!(rig.settle(&states), [8; 8]);
    report(&mut rig, 8, |cell| if cell == 0 { 5000.0 } else { 1000.0 }, |_| Limit::None);
    assert_eq!(rig.settle(&states), [8; 8]);
}

/// Each worker reports `rate(cell)` for each of its partitions, and its `limit`.
fn report(rig: &mut Rig, workers: CellId, rate: impl Fn(CellId) -> f32, limit: fn(CellId) -> Limit) {
    let report = |cell| Report {
        requests_per_second: 50_000,
        other_rate: Rate::new(rate(cell)),
        effort: Effort { limit: limit(cell), ..Effort::strained_if(limit(cell) == Limit::Processor) },
        ..Report::new(worker(cell, Active).identity)
    };
    rig.assignments.note_loads((0..).zip(&Vec::from_iter((0..workers).map(report))), rig.now);
}

#[test]
fn a_saturated_worker_that_serves_less_is_not_given_more_nor_while_its_means_recover() {
    let (mut rig, states) = (Rig::new(4), [Active; 4]);
    let first_is_slow = |cell| if cell == 0 { 1000.0 } else { 4000.0 };
    for step in 0..125 {
        report(&mut rig, 4, first_is_slow, if step < 100 { |_| Limit::Processor } else { |_| Limit::Near });
        assert_eq!(rig.plan(&states), []);
    }
    rig.now = rig.now + Duration::from_secs(1);
    report(&mut rig, 4, first_is_slow, |_| Limit::Near);
    assert!(rig.settle(&states)[0] > 20);
}

#[test]
fn a_saturated_fleet_feeds_its_joiners_and_empties_its_leavers() {
    let mut rig = Rig::new(2);
    report(&mut rig, 4, |_| 4000.0, |cell| if cell < 2 { Limit::Processor } else { Limit::None });
    assert_eq!(rig.settle(&[Active; 4]), [16; 4]);
    report(&mut rig, 4, |_| 4000.0, |_| Limit::Processor);
    assert!(matches!(rig.settle(&[Active, Active, Leaving, Leaving])[..], [31..=33, 31..=33, 0, 0]));
}

#[test]
fn an_imbalance_must_last_and_a_gross_one_less_long() {
    for (rate, patience) in [(5600.0, PERSISTENT), (12_000.0, CONFIRMED)] {
        let (mut rig, states) = (Rig::new(4), [Active; 4]);
        for is_lasting in [false, true] {
            report(&mut rig, 4, |_| 4000.0, |_| Limit::Near);
            assert_eq!(rig.plan(&states), []);
            report(&mut rig, 4, |cell| if cell == 0 { rate } else { 4000.0 }, |_| Limit::Near);
            for _ in 0..patience.as_millis() / 100 {
                assert_eq!(rig.plan(&states), []);
            }
            assert!(!is_lasting || !rig.plan(&states).is_empty());
        }
    }
}

/// How many partitions each worker ends with, and how many moved, if one takes `percent(worker, tick)` of its time.
fn with_costs(percent: impl Fn(CellId, u32) -> f32) -> (Vec<usize>, usize) {
    let (mut rig, states, mut moves) = (Rig::new(4), [Active; 4], 0);
    let mut counts = rig.settle(&states);
    for tick in 0..300 {
        let report = |(cell, &partitions): (CellId, &usize)| {
            let demand = partitions as f32 * percent(cell, tick);
            let limit =
                [(100.0, Limit::Processor), (60.0, Limit::Near)].into_iter().find(|it| demand >= it.0);
            let (limit, rate) = (limit.map_or(Limit::None, |it| it.1), 4000.0 * (100.0 / demand).min(1.0));
            Report {
                partitions: partitions as u32,
                other_rate: Rate::new(rate),
                requests_per_second: rate as u32 * partitions as u32,
                effort: Effort { limit, busy_percent: demand.min(100.0) as u8, ..Effort::default() },
                ..Report::new(worker(cell, Active).identity)
            }
        };
        rig.assignments.note_loads((0..).zip(&Vec::from_iter((0..).zip(&counts).map(report))), rig.now);
        for (partition, from, to) in rig.plan(&states) {
            rig.assignments.note_owner(partition, Some(to), rig.now);
            counts[from as usize] -= 1;
            counts[to as usize] += 1;
            moves += 1;
        }
    }
    (counts, moves)
}

#[test]
fn a_worker_with_half_the_speed_keeps_only_what_it_can_serve() {
    let (counts, moves) = with_costs(|cell, _| if cell == 2 { 7.0 } else { 3.5 });
    assert!((8..=11).contains(&counts[2]) && moves <= 12, "{counts:?} after {moves} moves");
}

#[test]
fn slowness_that_strikes_all_together_or_in_turn_moves_nothing() {
    assert_eq!(with_costs(|_, tick| if tick < 100 { 3.5 } else { 7.0 }).1, 0);
    assert_eq!(with_costs(|cell, tick| if tick / 3 % 4 == cell { 6.0 } else { 4.0 }).1, 0);
}

#[test]
fn a_pressed_worker_that_is_a_little_slower_gets_a_little_less() {
    let (counts, moves) = with_costs(|cell, _| if cell == 2 { 5.9 } else { 5.0 });
    assert!(counts[2] < 16 && moves <= 4, "{counts:?} after {moves} moves");
}

#[test]
fn a_shift_is_followed_without_waiting_for_it_to_last() {
    let (mut rig, states) = (Rig::new(4), [Active; 4]);
    let reports = |shifts: u8| {
        let report = |cell| Report {
            requests_per_second: 64_000,
            other_rate: Rate::new(4000.0),
            busiest: vec![(3, Rate::new(4000.0 + 24_000.0 * f32::from(shifts)))],
            shifts: if cell == 0 { shifts } else { 0 },
            effort: Effort { limit: Limit::Near, ..Effort::default() },
            ..Report::new(worker(cell, Active).identity)
        };
        Vec::from_iter((0..4).map(report))
    };
    rig.assignments.note_loads((0..).zip(&reports(0)), rig.now);
    rig.settle(&states);
    let (shifted, then) = (reports(1), rig.now);
    let must_balance = |rig: &Rig, at| rig.assignments.must_balance((0..).zip(&shifted), then, at);
    assert!(must_balance(&rig, then));
    rig.assignments.note_loads((0..).zip(&shifted), then);
    rig.assignments.balance(&Fleet::new(&workers(&states), |_| false), &BTreeMap::new(), then);
    assert!(!must_balance(&rig, then) && must_balance(&rig, then + AFTER_A_SHIFT));
    assert_ne!(rig.plan(&states), []);
}

#[test]
fn a_worker_that_a_shift_has_left_pressed_waits_for_no_budget() {
    let (mut rig, states) = (Rig::new(4), [Active; 4]);
    rig.settle(&states);
    rig.rooms.extend((0..4).map(|cell| (cell, 32)));
    for shifts in [0, 1] {
        let report = |cell| Report {
            requests_per_second: 64_000,
            other_rate: Rate::new(4000.0),
            busiest: vec![(3, Rate::new(4000.0 + 40_000.0 * f32::from(shifts)))],
            shifts,
            effort: Effort::strained_if(cell == 0),
            ..Report::new(worker(cell, Active).identity)
        };
        rig.assignments.note_loads((0..).zip(&Vec::from_iter((0..4).map(report))), rig.now);
    }
    assert!(rig.plan(&states).len() >= 6);
}

/// Each in turn makes up for a stall.
fn catch_up_in_turn(rig: &mut Rig, tick: u32, limit: fn(CellId) -> Limit) {
    report(rig, 4, |cell| if tick / 4 % 4 == cell { 5600.0 } else { 3500.0 }, limit);
}

#[test]
fn brief_shortages_of_different_workers_do_not_add_up() {
    let (mut rig, states) = (Rig::new(4), [Active; 4]);
    rig.settle(&states);
    for tick in 0..100 {
        catch_up_in_turn(&mut rig, tick, |_| Limit::Near);
        assert_eq!(rig.plan(&states), []);
    }
}

#[test]
fn workers_that_are_late_in_turn_do_not_keep_a_levelling_going() {
    let (mut rig, states) = (Rig::new(4), [Active; 4]);
    for tick in 0..400 {
        rig.rooms = (0..4).map(|cell| (cell, if tick / 7 % 4 == cell { 0 } else { 32 })).collect();
        catch_up_in_turn(&mut rig, tick, |_| Limit::None);
        for (partition, _, target) in rig.plan(&states) {
            assert!(tick < 200, "it still moves after {tick} tenths of a second");
            rig.assignments.note_owner(partition, Some(target), rig.now);
        }
    }
}

#[test]
fn queues_that_all_workers_have_move_only_a_gross_imbalance() {
    for (rate, stands_alone, is_relieved) in
        [(5200.0, true, true), (5200.0, false, false), (6400.0, false, true)]
    {
        let (mut rig, states) = (Rig::new(4), [Active; 4]);
        rig.settle(&states);
        let rate = |cell| if cell == 0 { rate } else { 4000.0 };
        let limits: [fn(CellId) -> Limit; 2] = [
            |cell| if cell == 0 { Limit::Pool } else { Limit::None },
            |cell| if cell < 3 { Limit::Pool } else { Limit::None },
        ];
        report(&mut rig, 4, rate, limits[usize::from(!stands_alone)]);
        assert_eq!(rig.settle(&states)[0] < 16, is_relieved);
    }
}

#[test]
fn loads_that_wander_for_seconds_move_nothing() {
    let (mut rig, states, mut random) = (Rig::new(16), [Active; 16], ChaCha8Rng::seed_from_u64(7));
    rig.settle(&states);
    let phases = Vec::from_iter((0..16).map(|_| random.random_range(0.0..std::f32::consts::TAU)));
    for tick in 0..300 {
        let rate = |cell: CellId| 40_000.0 * (1.0 + 0.3 * (phases[cell as usize] + tick as f32 / 7.0).sin());
        report(&mut rig, 16, rate, |_| Limit::Near);
        assert_eq!(rig.plan(&states), [], "after {tick} tenths of a second");
    }
}

#[test]
fn time_without_a_core_is_no_cost_to_a_worker_that_has_time_to_spare() {
    let (mut prices, effort) =
        (Prices::default(), |busy_percent| Effort { busy_percent, ..Effort::default() });
    let report = |busy| Report { effort: effort(busy), ..Report::new(worker(0, Active).identity) };
    let reports = [30, 30, 30, 55, 66].map(report);
    for tenth in 0..100 {
        prices.note_reports((0..).zip(&reports), |_| 1.0, Instant(0) + Duration::from_millis(100 * tenth));
    }
    assert!(prices.of(3, true) == 1.0 && prices.of(4, true) > 2.0);
}

#[test]
fn a_worker_that_has_no_time_is_relieved_though_all_the_others_queue() {
    let (mut rig, states) = (Rig::new(4), [Active; 4]);
    rig.settle(&states);
    let waits = Effort { limit: Limit::Pool, busy_percent: 35, ..Effort::default() };
    let report = |cell| Report {
        other_rate: Rate::new(if cell == 0 { 8000.0 } else { 4000.0 }),
        effort: if cell == 0 { Effort::strained_if(true) } else { waits },
        ..Report::new(worker(cell, Active).identity)
    };
    rig.assignments.note_loads((0..).zip(&Vec::from_iter((0..4).map(report))), rig.now);
    assert!(rig.settle(&states)[0] <= 11);
}

#[test]
fn a_fleet_in_which_all_are_saturated_is_levelled_by_what_is_asked_of_it() {
    let counts = [256, 64, 64, 64, 64];
    let mut plan = Plan::empty(512);
    let owners = (0..).zip(counts).flat_map(|(cell, count)| std::iter::repeat_n(cell, count));
    plan.placements.iter_mut().zip(owners).for_each(|(it, cell)| it.owner = Some(cell));
    (plan.workers, Rc::make_mut(&mut plan.contingency).is_level) = (Rc::new(workers(&[Active; 5])), true);
    let mut rig = Rig { assignments: Assignments::new(&plan, Instant(0)), ..Rig::new(1) };
    // Each serves as many as the others, whatever it has.
    report(&mut rig, 5, |cell| 64_000.0 / counts[cell as usize] as f32, |_| Limit::Processor);
    (0..10).for_each(|_| _ = rig.plan(&[Active; 5]));
    let kept = rig.assignments.lines.iter().filter(|line| line.goal == Some(0)).count();
    assert!((100..110).contains(&kept), "{kept}");
}

#[test]
fn breaking_any_rule_for_loads_is_noticed() {
    assert_noticed("M25", loads_that_wander_for_seconds_move_nothing);
    assert_noticed("M25.delayed", queues_that_all_workers_have_move_only_a_gross_imbalance);
    assert_noticed("M52", a_fleet_that_waits_for_the_pool_stands_still_whichever_workers_stall);
    assert_noticed("M53", a_relief_waits_until_the_last_has_ended_and_been_measured);
    for rule in ["M31", "M31.takers"] {
        assert_noticed(rule, a_fleet_in_which_all_are_saturated_is_levelled_by_what_is_asked_of_it);
    }
}

#[test]
fn one_worker_that_is_behind_is_relieved_though_the_others_are_nearly_as_busy() {
    let (mut rig, states) = (Rig::new(4), [Active; 4]);
    rig.settle(&states);
    let report = |cell| {
        let (limit, busy_percent) = if cell == 0 { (Limit::Processor, 99) } else { (Limit::Near, 94) };
        Report {
            partitions: 16,
            requests_per_second: 640_000,
            other_rate: Rate::new(40_000.0),
            effort: Effort { limit, busy_percent, ..Effort::default() },
            ..Report::new(worker(cell, Active).identity)
        }
    };
    let mut is_relieved = |_| {
        rig.assignments.note_loads((0..).zip(&Vec::from_iter((0..4).map(report))), rig.now);
        !rig.plan(&states).is_empty()
    };
    assert!((0..40).any(&mut is_relieved));
}

/// B942: all are asked as much, and for seconds at a time most serve next to nothing. Each stall looks like a shift.
#[test]
fn a_fleet_that_waits_for_the_pool_stands_still_whichever_workers_stall() {
    let (mut rig, states) = (Rig::new(8), [Active; 8]);
    rig.settle(&states);
    for tick in 0..300 {
        let report = |cell: CellId| Report {
            other_rate: Rate::new(if (cell + tick / 50) % 8 < 5 { 5.0 } else { 400.0 }),
            shifts: (tick / 5) as u8,
            effort: Effort { limit: Limit::Pool, busy_percent: 10, ..Effort::default() },
            ..Report::new(worker(cell, Active).identity)
        };
        rig.assignments.note_loads((0..).zip(&Vec::from_iter((0..8).map(report))), rig.now);
        assert_eq!(rig.plan(&states), [], "after {tick} tenths of a second");
    }
}

#[test]
fn a_joiner_takes_as_much_from_a_stalled_worker_as_from_the_others() {
    let mut rig = Rig::new(8);
    rig.settle(&[Active; 8]);
    report(&mut rig, 8, |cell| if cell < 3 { 5.0 } else { 400.0 }, |_| Limit::Pool);
    assert_eq!(rig.settle(&[Active; 16]), [4; 16]);
}

#[test]
fn a_relief_waits_until_the_last_has_ended_and_been_measured() {
    let (mut rig, states) = (Rig::new(4), [Active; 4]);
    rig.settle(&states);
    let goals = |rig: &Rig| Vec::from_iter(rig.assignments.lines.iter().map(|line| line.goal));
    report(&mut rig, 4, |cell| if cell == 0 { 5600.0 } else { 4000.0 }, |_| Limit::Near);
    let mut moves = (0..50).map(|_| rig.plan(&states)).find(|moves| !moves.is_empty()).unwrap();
    let first = goals(&rig);
    for _ in 0..50 {
        report(&mut rig, 4, |cell| if cell == 2 { 12_000.0 } else { 4000.0 }, |_| Limit::Near);
        moves = rig.plan(&states);
    }
    while !moves.is_empty() {
        moves.iter().for_each(|&(at, _, to)| _ = rig.assignments.note_owner(at, Some(to), rig.now));
        moves = rig.plan(&states);
    }
    (1..UNMEASURED.as_millis() / 100).for_each(|_| _ = rig.plan(&states));
    assert_eq!(goals(&rig), first);
    assert!(rig.settle(&states)[2] < 16);
}
