//! One store with no node around it, for counting what it sends to the pool.

mod floods;
mod frames;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tenure_host::Signal;
use tenure_pool::{Leases, PartitionId, Pool};
use tenure_store::{Access, Keys, Operation, Options, Outcome, Policy, Store};

use super::cluster::Cluster;
use super::setup::Setup;
use crate::dice::Dice;
use crate::world::Weather;

const PARTITIONS: PartitionId = 32;
const NEAR: Duration = Duration::from_micros(40);

struct Request {
    key: [u8; 4],
    /// `None` reads.
    value: Option<Bytes>,
    is_answered: Rc<(Cell<bool>, Signal)>,
}

impl Operation for Request {
    fn key_count(&self) -> usize {
        1
    }

    fn key(&self, _: usize) -> &[u8] {
        &self.key
    }

    fn access(&self) -> Access {
        if self.value.is_some() { Access::Overwrite } else { Access::Read }
    }

    fn session(&self) -> u64 {
        1
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        self.value.iter().for_each(|value| keys.put(0, 0, None, value.clone()));
    }

    fn finish(self, outcome: Outcome) {
        assert_eq!(outcome, Outcome::Done);
        self.is_answered.0.set(true);
        self.is_answered.1.notify();
    }
}

struct Rig {
    cluster: Rc<Cluster>,
    pool: Pool,
    store: Store<Request>,
}

impl Rig {
    /// Submits at once.
    fn ask(&self, key: u32, value: Option<Bytes>) -> impl Future<Output = ()> + use<> {
        let is_answered = Rc::<(Cell<bool>, Signal)>::default();
        let request = Request { key: key.to_le_bytes(), value, is_answered: is_answered.clone() };
        self.store.submit((key % u32::from(PARTITIONS)) as PartitionId, request);
        async move { is_answered.1.until(|| is_answered.0.get()).await }
    }
}

#[derive(Clone, Copy)]
struct Shape {
    members: usize,
    round_trip: Duration,
    bits_per_second: Option<u64>,
}

/// The store owns every partition, and caches no values.
fn with_store<T: 'static>(shape: Shape, test: impl AsyncFnOnce(Rig) -> T + 'static) -> T {
    let dice = Dice::new(1);
    let mut setup = Setup::draw(&dice, 2);
    (setup.members, setup.member_bytes, setup.journal_bytes) = (shape.members, 4 << 20, 4 << 20);
    (setup.pool.partitions, setup.pool.member_limit) = (Some(PARTITIONS.into()), 128);
    setup.pool.hash_bits = Some(32);
    setup.member_bits_per_second = shape.bits_per_second;
    setup.weather = Weather::steady(shape.round_trip / 2);
    let outcome = Rc::new(Cell::new(None));
    let reported = outcome.clone();
    let played = Cluster::without_compute_nodes(dice, setup, async move |cluster| {
        let pool = cluster.open_pool().await.unwrap();
        let leases = Leases::new(pool.clone());
        leases.set_cell(0);
        let cache_policy = Policy::Fixed { pages: 0.0, shortcuts: 1.0 };
        let store = Store::new(pool.clone(), leases, Options { cache_policy, ..Options::default() });
        try_join_all((0..PARTITIONS).map(|partition| store.take_over(partition, u32::MAX))).await.unwrap();
        reported.set(Some(test(Rig { cluster, pool, store }).await));
    });
    played.unwrap();
    outcome.take().expect("the test has ended")
}
