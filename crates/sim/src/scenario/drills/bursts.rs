//! S10: every key of a full pool is deleted at once, and each delete saves the value that it found as its reply.
//!
//! The replies are most of the pool's size, so they pass in many small batches with cleaning between. So this bounds
//! the cleaner's speed, which a test on a real clock cannot do without judging the machine's.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{now, sleep, wall_ms};
use tenure_store::{Access, Keys, Operation, Outcome, Receipt, Refusal, Sending, Store};

use super::server::{POLL, Server};
use crate::scenario::cluster::Cluster;
use crate::scenario::setup::{FIXED_BYTES, Setup};
use crate::world::Weather;

const VALUE: &[u8] = &[7; 2000];
const SEGMENT_BYTES: u32 = 16 << 10;
const SEGMENTS: u32 = 40;
/// Half of what a job may wait, since the processor takes no time here.
const LONGEST_BURST: Duration = Duration::from_secs(1);

/// Nodes on one host, with a quick disk.
pub fn apply(setup: &mut Setup) {
    (setup.members, setup.pool.segment_bytes) = (2, Some(SEGMENT_BYTES));
    setup.member_bytes = FIXED_BYTES + u64::from(SEGMENTS * SEGMENT_BYTES);
    (setup.cache_bytes, setup.disk_latency) = (0, Duration::from_micros(100));
    setup.weather = Weather { latency_ns: 20_000, wake_ns: 10_000, window_bytes: 1 << 20, ..setup.weather };
}

/// Puts `value`, or deletes if there is none. Its reply is the value that it found.
struct Swap {
    key: [u8; 4],
    value: Option<&'static [u8]>,
    sending: Sending,
    found: Bytes,
    answers: Rc<RefCell<Vec<(Outcome, Bytes)>>>,
}

impl Operation for Swap {
    fn key_count(&self) -> usize {
        1
    }

    fn key(&self, _: usize) -> &[u8] {
        &self.key
    }

    fn access(&self) -> Access {
        Access::Update
    }

    fn session(&self) -> u64 {
        self.sending.sender
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        self.found = keys.get(0).map_or_else(Bytes::new, |entry| Bytes::copy_from_slice(entry.value));
        match self.value {
            Some(value) => keys.put(0, 0, None, Bytes::from_static(value)),
            None => keys.delete(0),
        }
    }

    fn sending(&self) -> Option<Sending> {
        Some(self.sending)
    }

    fn reply(&self) -> Option<&Bytes> {
        Some(&self.found)
    }

    fn replay(&mut self, _: Receipt) {
        unreachable!("nothing is sent twice");
    }

    fn finish(self, outcome: Outcome) {
        self.answers.borrow_mut().push((outcome, self.found));
    }
}

async fn swap_all(
    store: &Store<Swap>,
    keys: Range<u32>,
    value: Option<&'static [u8]>,
) -> Vec<(Outcome, Bytes)> {
    let answers = Rc::<RefCell<Vec<_>>>::default();
    for key in keys.clone() {
        let (sender, number) = (1 + u64::from(value.is_none()), key.into());
        let sending =
            Sending { sender, number, first_sent_ms: wall_ms(), is_repeat: false, answered_below: 0 };
        let answers = answers.clone();
        store.submit(0, Swap { key: key.to_le_bytes(), value, sending, found: Bytes::new(), answers });
    }
    while answers.borrow().len() < keys.len() {
        sleep(POLL).await;
    }
    answers.take()
}

pub async fn delete_everything(cluster: &Rc<Cluster>) -> Result<(), String> {
    let fill_and_empty = async |store| {
        let mut keys = 0;
        loop {
            match swap_all(&store, keys..keys + 1, Some(VALUE)).await.remove(0).0 {
                Outcome::Done => keys += 1,
                Outcome::Refused(Refusal::Busy(_)) => {}
                Outcome::Refused(Refusal::Full) => break,
                outcome => return Err(format!("a put was answered {outcome:?}")),
            }
        }
        let began = now();
        let answers = swap_all(&store, 0..keys, None).await;
        match answers.iter().position(|(outcome, found)| *outcome != Outcome::Done || found != VALUE) {
            Some(done) => Err(format!("after {done} deletes of {keys}, one got {:?}", answers[done].0)),
            None if began.elapsed() > LONGEST_BURST => Err(format!("the deletes took {:?}", began.elapsed())),
            None => Ok(()),
        }
    };
    Server::heir(cluster).await?.order(fill_and_empty).await?
}
