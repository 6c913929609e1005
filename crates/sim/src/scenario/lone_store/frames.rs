//! S250: how many frames a worker sends, and how long its clients wait, on near and far networks.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::{now, random_below, sleep, sleep_until, spawn};

use super::{NEAR, PARTITIONS, Rig, Shape, with_store};

const FAR: Duration = Duration::from_millis(1);
const SLOW: Duration = Duration::from_millis(14);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug)]
enum Load {
    EachSecond(u32),
    /// Each awaits its reply.
    Clients(usize),
}

/// For a second. Returns the number of requests, and their mean wait.
async fn offer(rig: &Rig, load: Load) -> (u32, Duration) {
    let (began, requests, waited) = (now(), Cell::new(0), Rc::new(Cell::new(Duration::ZERO)));
    let read = || {
        requests.update(|count| count + 1);
        let (asked_at, answer) = (now(), rig.ask(random_below(PARTITIONS.into()) as u32, None));
        let waited = waited.clone();
        async move {
            answer.await;
            waited.update(|sum| sum + asked_at.elapsed());
        }
    };
    let client = async |_| {
        sleep(Duration::from_micros(random_below(1000))).await;
        while began.elapsed() < SECOND {
            read().await;
            sleep(Duration::from_micros(random_below(40))).await;
        }
    };
    match load {
        Load::Clients(count) => drop(join_all((0..count).map(client)).await),
        Load::EachSecond(rate) => {
            for number in 0..rate {
                sleep_until(began + SECOND * number / rate).await;
                spawn(read());
            }
        }
    }
    (requests.get(), waited.get() / requests.get())
}

/// In the load's third second: frames for each request, and its mean wait in round trips.
fn measure(members: usize, round_trip: Duration, load: Load) -> (f64, f64) {
    with_store(Shape { members, round_trip, bits_per_second: None }, async move |rig| {
        offer(&rig, load).await;
        offer(&rig, load).await;
        let before = rig.pool.traffic().round_trips.get();
        let (requests, wait) = offer(&rig, load).await;
        let frames = (rig.pool.traffic().round_trips.get() - before) as f64;
        let figures = (frames / f64::from(requests), wait.div_duration_f64(round_trip));
        println!("{members} members, {round_trip:?} away, {load:?}: {figures:.3?}");
        figures
    })
}

#[test]
fn a_slower_pool_gets_fuller_frames_for_a_small_share_of_its_round_trip() {
    for (members, round_trip, most_frames) in [(3, FAR, 0.25), (3, SLOW, 0.05), (24, SLOW, 0.4)] {
        let (frames, wait) = measure(members, round_trip, Load::EachSecond(20_000));
        let (_, least_wait) = measure(members, round_trip, Load::Clients(1));
        assert!(frames < most_frames && wait < 1.4 * least_wait);
    }
}

#[test]
fn clients_that_await_replies_wait_less_than_a_further_round_trip_and_a_lone_one_not_at_all() {
    for round_trip in [NEAR, FAR, SLOW] {
        let (_, least_wait) = measure(3, round_trip, Load::Clients(1));
        assert!(least_wait < 1.0);
        assert!(measure(3, round_trip, Load::Clients(8)).1 < 2.0 * least_wait);
    }
}
