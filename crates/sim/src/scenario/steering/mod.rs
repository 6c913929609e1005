//! The control plane steering real partitions through joins, leaves and faults.

mod fleet;
mod shelf;

use std::cell::RefCell;
use std::time::Duration;

use tenure_host::{now, sleep};

use fleet::{Fleet, HOT_SLOT, LOOK, PARTITIONS, Statuses, is_whole, node, with_fleet};

#[test]
fn a_fleet_grows_and_shrinks_by_handover() {
    with_fleet(1, 2, 2, async |fleet| {
        fleet.add(6);
        let statuses = fleet.until_balanced().await;
        assert!((2..8).all(|joiner| statuses[&joiner].stats.moves_in > 0));
        fleet.dismiss(0..6).await;
        fleet.until_balanced().await;
        fleet.until("the leavers to be delisted", |all| all.values().all(|it| it.workers_listed == 2)).await;
    });
}

#[test]
fn a_leaver_keeps_each_partition_until_a_slow_receiver_has_it() {
    with_fleet(1, 2, 2, async |fleet| {
        let before = fleet.until_balanced().await;
        fleet.tell(1, |_, shelf| shelf.receives_from.set(now() + Duration::from_secs(11)));
        fleet.dismiss(0..1).await;
        let moves = fleet.until_balanced().await[&1].stats.moves_in - before[&1].stats.moves_in;
        assert!(moves >= before[&0].held.len() as u64, "only {moves} were handed over");
    });
}

#[test]
fn a_leavers_partitions_go_round_a_receiver_that_cannot_begin_to_take_them() {
    with_fleet(1, 2, 3, async |fleet| {
        let before = fleet.until_balanced().await;
        let given = before[&0].held.clone();
        fleet.tell(1, move |_, shelf| shelf.leftovers.borrow_mut().extend(given));
        let began = now();
        fleet.dismiss(0..1).await;
        assert!(began.elapsed() < Duration::from_secs(10), "it took {:?} to leave", began.elapsed());
        let has_all = |all: &Statuses| before[&0].held.iter().all(|id| all[&2].held.contains(id));
        let moves = fleet.until("the third to have them", has_all).await[&2].stats.moves_in;
        assert!(moves - before[&2].stats.moves_in >= before[&0].held.len() as u64, "some were taken over");
        fleet.tell(1, |_, shelf| shelf.leftovers.borrow_mut().clear());
        fleet.until_balanced().await;
    });
}

#[test]
fn a_dead_workers_partitions_are_shared_and_its_cell_is_reused() {
    with_fleet(2, 3, 4, async |fleet| {
        fleet.crash([(fleet.planner().await + 1) % 4]);
        let statuses = fleet.until_balanced().await;
        assert!(statuses.values().filter(|status| status.stats.takeovers > 0).count() >= 2);
        let statuses =
            fleet.until_found("its cell to be freed", async |_| fleet.occupied_cells().await == 3).await;
        let lowest_free = (0..).find(|cell| statuses.values().all(|status| status.cell != Some(*cell)));
        fleet.add(1);
        assert_eq!(fleet.until_balanced().await[&4].cell, lowest_free);
    });
}

#[test]
fn a_takeover_is_final_and_a_replacement_gets_what_was_lost_even_with_the_planner() {
    with_fleet(2, 3, 8, async |fleet| {
        for (is_planner, replacement) in [(false, 8), (true, 9)] {
            sleep(Duration::from_secs(3)).await;
            let (before, planner) = (fleet.until_balanced().await, fleet.planner().await);
            let lost = *before.keys().find(|&&number| (number == planner) == is_planner).unwrap();
            fleet.crash([lost]);
            sleep(Duration::from_secs(5)).await;
            let bereft = fleet.until_balanced().await;
            assert!(bereft.iter().all(|(number, it)| it.stats.moves_in == before[number].stats.moves_in));
            fleet.add(1);
            sleep(Duration::from_secs(3)).await;
            for (number, status) in fleet.until_balanced().await {
                assert_eq!(status.held, before[if number == replacement { &lost } else { &number }].held);
            }
        }
    });
}

/// S295: the planner reads the board every 25 ms, and a worker the plan every 40. With one more tick the mean was 79 ms.
#[test]
fn every_view_shows_a_takeover_within_a_tick_and_a_beat() {
    async fn until(what: &str, is_reached: impl Fn() -> bool) {
        let began = now();
        while !is_reached() {
            assert!(began.elapsed() < Duration::from_secs(5), "gave up waiting for {what}");
            sleep(Duration::from_millis(1)).await;
        }
    }
    let lags: &RefCell<Vec<Duration>> = Box::leak(Box::default());
    with_fleet(2, 4, 12, async move |fleet| {
        fleet.loads.borrow_mut().extend((0..PARTITIONS).map(|id| (id, [1000, 0])));
        for _ in 0..4 {
            sleep(Duration::from_secs(3)).await;
            let planner = fleet.planner().await;
            let lost = fleet.statuses().into_keys().find(|&number| number != planner).unwrap();
            fleet.crash([lost]);
            let held = || fleet.statuses().values().map(|it| it.held.len()).sum::<usize>();
            until("the takeovers", || held() == usize::from(PARTITIONS)).await;
            let taken_at = now();
            until("the views", || fleet.statuses().values().all(|it| !it.owners.contains(&node(lost)))).await;
            lags.borrow_mut().push(taken_at.elapsed());
            fleet.add(1);
            fleet.until_balanced().await;
        }
    });
    let lags = lags.take();
    let mean = lags.iter().sum::<Duration>() / lags.len() as u32;
    assert!(mean < Duration::from_millis(25 + 40), "{mean:?} is the mean of {lags:?}");
}

#[test]
fn each_planner_in_turn_is_killed() {
    with_fleet(2, 3, 4, async |fleet| {
        for is_suspected in [true, false, true] {
            let planner = fleet.planner().await;
            fleet.crash([planner]);
            for number in fleet.statuses().into_keys().filter(|_| is_suspected) {
                fleet.tell(number, move |control, _| {
                    control.note_break(node(planner));
                    control.suspect(node(planner));
                });
            }
            fleet.until_balanced().await;
        }
    });
}

#[test]
fn a_frozen_planner_is_evicted_and_joins_again() {
    with_fleet(2, 3, 3, async |fleet| {
        let (frozen, world) = (fleet.planner().await, &fleet.cluster.world);
        fleet.process(frozen).freeze(world, Duration::from_secs(1000));
        let is_evicted = |statuses: &Statuses| {
            let others = statuses.iter().filter(|(number, _)| **number != frozen).map(|(_, status)| status);
            is_whole(others.clone()) && others.into_iter().all(|status| status.workers_listed == 2)
        };
        fleet.until("eviction", is_evicted).await;
        world.set_calm(true);
        fleet.until_balanced().await;
        fleet.until("one planner", |all| all.values().filter(|it| it.stats.is_planner).count() == 1).await;
    });
}

#[test]
fn a_fleet_that_crashes_whole_is_replaced() {
    with_fleet(1, 1, 3, async |fleet| {
        fleet.crash(0..3);
        fleet.stop_members(0..1);
        fleet.restart_members();
        fleet.add(2);
        fleet.until_balanced().await;
    });
}

#[test]
fn a_fleet_that_leaves_whole_releases_everything() {
    with_fleet(1, 2, 3, async |fleet| {
        fleet.dismiss(0..3).await;
        assert_eq!((fleet.occupied_cells().await, fleet.owned_partitions().await), (0, 0));
        fleet.add(1);
        fleet.until_balanced().await;
    });
}

#[test]
fn one_board_member_is_enough_to_replace_a_planner() {
    with_fleet(1, 4, 3, async |fleet| {
        let (planner, reachable) = (fleet.planner().await, fleet.homed_on(2..4).await);
        fleet.stop_members(0..2);
        fleet.crash([planner]);
        let are_held =
            |all: &Statuses| reachable.iter().all(|id| all.values().any(|it| it.held.contains(id)));
        fleet.until("the partitions of the live homes", are_held).await;
        fleet.restart_members();
        fleet.until_balanced().await;
    });
}

#[test]
fn a_busy_partition_gets_a_worker_to_itself_only_once_that_is_short_of_capacity() {
    with_fleet(1, 2, 3, async |fleet| {
        // The levelling that follows a join is over by then.
        sleep(Duration::from_secs(3)).await;
        let before = fleet.until_balanced().await;
        let load = |id| (id, [if id == 30 { 100_000 } else { 1000 }, 0]);
        fleet.loads.borrow_mut().extend((0..PARTITIONS).map(load));
        sleep(Duration::from_secs(3)).await;
        assert!(fleet.statuses().iter().all(|(number, status)| status.held == before[number].held));
        fleet.hold_back((0..3).find(|number| before[number].held.contains(&30)).unwrap());
        let is_cleared = |all: &Statuses| is_whole(all.values()) && all.values().any(|it| it.held == [30]);
        fleet.until("its owner to be cleared", is_cleared).await;
    });
}

#[test]
fn costly_partitions_are_spread_once_their_worker_is_strained() {
    with_fleet(1, 2, 4, async |fleet| {
        let statuses = fleet.until_balanced().await;
        let strained = (fleet.planner().await + 1) % 4;
        let costly = &statuses[&strained].held;
        let load = |id| (id, [10_000, if costly.contains(&id) { 90_000 } else { 0 }]);
        fleet.loads.borrow_mut().extend((0..PARTITIONS).map(load));
        fleet.hold_back(strained);
        let has_few = |held: &[u16]| 2 * held.iter().filter(|id| costly.contains(id)).count() <= costly.len();
        let are_spread = |all: &Statuses| is_whole(all.values()) && all.values().all(|it| has_few(&it.held));
        fleet.until("no worker to have over half of them", are_spread).await;
    });
}

#[test]
fn a_lone_survivor_takes_all_that_it_reaches_with_no_keeper_and_no_planner() {
    with_fleet(1, 7, 12, async |fleet| {
        let (survivor, reachable) = ((fleet.planner().await + 1) % 12, fleet.homed_on(3..7).await);
        fleet.stop_members(0..3);
        fleet.crash((0..12).filter(|&number| number != survivor));
        let has_them = |all: &Statuses| reachable.iter().all(|id| all[&survivor].routed_here.contains(id));
        fleet.until("the partitions of the live homes", has_them).await;
        fleet.restart_members();
        fleet.until_balanced().await;
    });
}

#[test]
fn a_relay_that_is_cut_from_the_owner_is_none_until_it_reaches_it_again() {
    with_fleet(1, 2, 6, async |fleet| {
        let owner_in = |statuses: &Statuses| (0..6).find(|it| statuses[it].held.contains(&0));
        let owner = owner_in(&fleet.until_balanced().await).unwrap();
        fleet.hold_back(owner);
        fleet.tell(owner, |_, shelf| *shelf.slot_requests.borrow_mut() = vec![(HOT_SLOT, 10_000)]);
        // It is not one of the owner's witnesses.
        let relay = (owner + 1) % 6;
        let is_relay = |statuses: &Statuses| statuses[&relay].relays.contains(&relay);
        assert_eq!(owner_in(&fleet.until("it to be a relay", is_relay).await), Some(owner));
        fleet.tell(relay, move |_, shelf| _ = shelf.out_of_reach.borrow_mut().insert(node(owner)));
        fleet.until("it to be dropped", |statuses| !is_relay(statuses)).await;
        for _ in 0..100 {
            sleep(LOOK).await;
            let statuses = fleet.statuses();
            assert!(!is_relay(&statuses) && !statuses[&relay].relays.is_empty(), "{statuses:?}");
        }
        fleet.tell(relay, |_, shelf| shelf.out_of_reach.borrow_mut().clear());
        fleet.until("it to be a relay again", is_relay).await;
    });
}

/// Starts a hot slot in a fleet of eight, and returns its owner once all the others relay it.
async fn heat_a_slot(fleet: &Fleet) -> usize {
    let statuses = fleet.until_balanced().await;
    let owner = (0..8).find(|it| statuses[it].held.contains(&0)).unwrap();
    fleet.loads.borrow_mut().insert(0, [10_000, 0]);
    fleet.hold_back(owner);
    for number in 0..8 {
        fleet.tell(number, |_, shelf| *shelf.slot_requests.borrow_mut() = vec![(HOT_SLOT, 10_000)]);
    }
    let statuses = fleet.until("seven relays", |all| all.values().all(|it| it.relays.len() == 7)).await;
    assert!(statuses[&owner].held.contains(&0));
    owner
}

/// M46: as when a zone is lost, the planner goes too, and takeovers are slow.
#[test]
fn relays_outlast_an_owner_that_falls_silent() {
    with_fleet(2, 3, 8, async |fleet| {
        let lost = [heat_a_slot(fleet).await, fleet.planner().await];
        let survivors = Vec::from_iter((0..8).filter(|number| !lost.contains(number)));
        for &number in &survivors {
            fleet.tell(number, |_, shelf| shelf.inherits_from.set(now() + Duration::from_secs(3)));
        }
        // So it asks for grace, and is still listed as alive when its relays miss it.
        fleet.process(lost[0]).freeze(&fleet.cluster.world, Duration::from_millis(450));
        sleep(Duration::from_millis(700)).await;
        for &number in &survivors {
            fleet.tell(number, move |_, shelf| shelf.out_of_reach.borrow_mut().extend(lost.map(node)));
        }
        fleet.crash(lost);
        for _ in 0..250 {
            sleep(LOOK).await;
            let all = fleet.statuses();
            let has_a_part = |it: &usize| all[it].relays.contains(it) || all[it].held.contains(&0);
            assert!(survivors.iter().all(has_a_part), "{all:?}");
        }
        assert!(is_whole(fleet.statuses().values()));
    });
}

/// Its clients may still reach it, and would wait at the relays for ever.
#[test]
fn an_owner_that_beats_loses_its_relays_even_if_none_reaches_it() {
    with_fleet(2, 3, 8, async |fleet| {
        let (owner, began) = (heat_a_slot(fleet).await, now());
        for number in (0..8).filter(|&number| number != owner) {
            fleet.tell(number, move |_, shelf| _ = shelf.out_of_reach.borrow_mut().insert(node(owner)));
        }
        let all = fleet.until("no relays", |all| all.values().all(|it| it.relays.is_empty())).await;
        assert!(all[&owner].held.contains(&0), "{all:?}");
        assert!(began.elapsed() < Duration::from_millis(2500), "{:?}", began.elapsed());
    });
}

/// How long the others take to replace a frozen worker.
async fn time_to_replace(fleet: &Fleet, frozen: usize) -> Duration {
    let (began, lost) = (now(), fleet.statuses().remove(&frozen).unwrap().held);
    fleet.process(frozen).freeze(&fleet.cluster.world, Duration::from_secs(1000));
    let has_heir =
        |all: &Statuses, id| all.iter().any(|(&number, it)| number != frozen && it.held.contains(id));
    fleet.until("the takeovers", |all| lost.iter().all(|id| has_heir(all, id))).await;
    began.elapsed()
}

/// M47. Its heirs' networks are quiet throughout.
#[test]
fn an_owner_whose_packets_are_often_held_up_keeps_its_partitions_until_it_freezes() {
    with_fleet(2, 3, 6, async |fleet| {
        let (network, planner) = (&fleet.cluster.world.network, fleet.planner().await);
        let (ailing, sound) = ((planner + 1) % 6, (planner + 2) % 6);
        network.is_steady.set(true);
        fleet.loads.borrow_mut().extend((0..PARTITIONS).map(|id| (id, [100, 0])));
        sleep(Duration::from_secs(5)).await;
        let takeovers = || fleet.statuses().values().map(|it| it.stats.takeovers).sum::<u64>();
        let (before, machine) = (takeovers(), fleet.process(ailing).machine);
        for span in [80, 140, 200, 250, 250].map(Duration::from_millis) {
            network.move_away(machine, span);
            sleep(Duration::from_millis(50)).await;
            network.move_away(machine, Duration::ZERO);
            sleep(Duration::from_secs(3)).await;
            assert_eq!(takeovers(), before, "after a hold-up of {span:?}");
        }
        let times = [time_to_replace(fleet, sound).await, time_to_replace(fleet, ailing).await];
        assert!(times[0] < Duration::from_millis(300) && times[1] < Duration::from_millis(700), "{times:?}");
    });
}
