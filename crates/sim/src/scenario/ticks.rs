//! What holding frames saves one worker, and what it costs its clients, on near and far networks.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use tenure_host::{Signal, now, random_below, sleep, sleep_until};
use tenure_pool::{Leases, PartitionId};
use tenure_store::{Access, Keys, Operation, Options, Outcome, Store};

use super::cluster::Cluster;
use super::setup::Setup;
use crate::dice::Dice;
use crate::world::Weather;

const PARTITIONS: PartitionId = 32;
const NEAR: Duration = Duration::from_micros(40);
const FAR: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
enum Load {
    EachSecond(u32),
    /// Each awaits its reply.
    Clients(usize),
}

struct Read(Rc<Signal>);

impl Operation for Read {
    fn key_count(&self) -> usize {
        1
    }

    fn key(&self, _: usize) -> &[u8] {
        b"key"
    }

    fn access(&self) -> Access {
        Access::Read
    }

    fn session(&self) -> u64 {
        1
    }

    fn execute(&mut self, _: &mut Keys<'_>) {}

    fn finish(self, outcome: Outcome) {
        assert_eq!(outcome, Outcome::Done);
        self.0.notify();
    }
}

/// For a second. Returns the number of requests.
async fn offer(store: &Store<Read>, load: Load) -> u32 {
    let (began, requests) = (now(), Cell::new(0));
    let submit = |answered| {
        requests.update(|count| count + 1);
        store.submit(random_below(PARTITIONS.into()) as PartitionId, Read(answered));
    };
    let client = async |_| {
        let signal = Rc::new(Signal::default());
        sleep(Duration::from_micros(random_below(1000))).await;
        while began.elapsed() < SECOND {
            let answered = signal.notified();
            submit(signal.clone());
            answered.await;
            sleep(Duration::from_micros(random_below(40))).await;
        }
    };
    match load {
        Load::Clients(count) => drop(join_all((0..count).map(client)).await),
        Load::EachSecond(rate) => {
            for number in 0..rate {
                sleep_until(began + SECOND * number / rate).await;
                submit(Rc::default());
            }
        }
    }
    requests.get()
}

/// In the load's second second: frames for each request, and the share of frames that were held.
fn measure(members: usize, round_trip: Duration, load: Load) -> (f64, f64) {
    let dice = Dice::new(1);
    let mut setup = Setup::draw(&dice, 2);
    (setup.members, setup.member_bytes) = (members, 4 << 20);
    (setup.pool.partitions, setup.pool.member_limit) = (Some(PARTITIONS.into()), 32);
    setup.journal_bytes = 4 << 20;
    setup.weather = Weather::steady(round_trip / 2);
    let outcome = Rc::new(Cell::default());
    let reported = outcome.clone();
    let played = Cluster::without_compute_nodes(dice, setup, async move |cluster| {
        let pool = cluster.open_pool().await.unwrap();
        let leases = Leases::new(pool.clone());
        leases.set_cell(0);
        let store = Store::new(pool.clone(), leases, Options::default());
        try_join_all((0..PARTITIONS).map(|partition| store.take_over(partition, u32::MAX))).await.unwrap();
        offer(&store, load).await;
        let holds = || cluster.world.hooks.probes().get("link: a frame was held").copied().unwrap_or(0);
        let (frames_before, holds_before) = (pool.traffic().round_trips.get(), holds());
        let requests = offer(&store, load).await;
        let frames = (pool.traffic().round_trips.get() - frames_before) as f64;
        reported.set((frames / f64::from(requests), (holds() - holds_before) as f64 / frames));
        println!("{members} members, {round_trip:?} away, {requests} requests: {:.3?}", reported.get());
    });
    played.unwrap();
    outcome.get()
}

#[test]
fn an_open_load_shares_few_frames() {
    for (members, round_trip, most) in [(3, NEAR, 0.2), (3, FAR, 0.2), (24, NEAR, 0.75), (24, FAR, 0.75)] {
        assert!(measure(members, round_trip, Load::EachSecond(35_000)).0 < most);
    }
}

#[test]
fn clients_that_await_replies_are_seldom_delayed_and_a_lone_one_never() {
    assert!(measure(3, NEAR, Load::Clients(8)).1 < 0.01);
    for round_trip in [NEAR, FAR] {
        assert_eq!(measure(3, round_trip, Load::Clients(1)).1, 0.0);
    }
}
