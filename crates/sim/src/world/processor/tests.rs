use std::rc::Rc;

use bytes::BytesMut;
use tenure_host::{Listener, Stream, TimeSlice, hooks, now, sleep, time_behind, time_busy, time_running};

use super::*;
use crate::dice::Dice;
use crate::world::{Clock, Hooks, MachineId, Process, Weather, World};

const MILLISECOND: Duration = Duration::from_millis(1);
/// A put takes a millisecond, and nothing else takes any time.
fn costs() -> Costs {
    Costs { put: 1_000_000, ..Costs::default() }
}

fn run(costs: Costs, test: impl AsyncFnOnce(Rc<World>, Rc<Process>) + 'static) {
    let world = World::new(Dice::new(1), Hooks::default(), Weather::steady(Duration::from_micros(20)), false);
    let process = Process::new("worker".into(), MachineId(1), Clock::default());
    let (own_world, own_process) = (world.clone(), process.clone());
    process.spawn_thread(&world, async move {
        own_world.set_calm(true);
        test(own_world.clone(), own_process).await;
        own_world.conclude(Ok(()));
    });
    process.set_costs(&world, costs);
    world.run().unwrap();
}

#[test]
fn work_is_free_unless_it_is_given_a_cost() {
    run(Costs::default(), async |world, _| {
        hooks::spend(Work::Put, 1000);
        tenure_host::next_turn().await;
        assert!(world.now() < MILLISECOND);
        assert_eq!([time_running(), time_busy(), time_behind()], [Duration::ZERO; 3]);
    });
}

#[test]
fn work_delays_what_is_sent_after_it_and_the_next_turn() {
    run(costs(), async |world, _| {
        let (arrived, address) = (Rc::new(Cell::new(Duration::ZERO)), "127.1.0.2:1");
        let (peers_world, noted) = (world.clone(), arrived.clone());
        Process::new("peer".into(), MachineId(2), Clock::default()).spawn_thread(&world, async move {
            let (stream, _) = Listener::bind(address).unwrap().accept().await.unwrap();
            stream.read(&mut BytesMut::with_capacity(8)).await.unwrap();
            noted.set(peers_world.now());
        });
        let stream = Stream::connect(address).unwrap();
        hooks::spend(Work::Put, 3);
        stream.write_all(b"x").await.unwrap();
        hooks::spend(Work::Put, 4);
        sleep(Duration::ZERO).await;
        assert_eq!([arrived.get(), world.now()].map(|time| time.as_millis()), [3, 7]);
        assert_eq!([time_running(), time_busy(), time_behind()], [7 * MILLISECOND; 3]);
    });
}

#[test]
fn work_uses_up_a_time_slice() {
    run(costs(), async |_, _| {
        let (time_slice, mut puts) = (TimeSlice::of(4 * MILLISECOND), 0);
        while puts < 100 && !time_slice.is_over() {
            hooks::spend(Work::Put, 1);
            puts += 1;
        }
        assert_eq!(puts, 4);
    });
}

#[test]
fn a_thread_whose_core_is_withheld_runs_less_and_seems_as_busy() {
    run(costs(), async |world, process| {
        let thiefs_world = world.clone();
        Process::new("thief".into(), MachineId(2), Clock::default()).spawn_thread(&world, async move {
            process.withhold_processor(&thiefs_world, 20, 30 * MILLISECOND).await;
        });
        let began = now();
        while began.elapsed() < Duration::from_secs(60) {
            hooks::spend(Work::Put, 1);
            tenure_host::next_turn().await;
        }
        let [running, busy] =
            [time_running(), time_busy()].map(|time| time.div_duration_f64(began.elapsed()));
        assert!((0.77..0.83).contains(&running) && (0.98..=1.0).contains(&busy), "{running} {busy}");
    });
}
