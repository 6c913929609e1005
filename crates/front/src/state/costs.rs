//! S221: what the requests that this node's owner answers cost it, from a sample that is taken while somebody asks.
//!
//! A request is sampled with a chance that grows with its **weight**, and stands for as many as that chance leaves out.
//! So one heavy request is never missed among a million light ones, and the samples are few at any load.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use tenure_commands::Command;
use tenure_host::{Instant, latest_reading, now, random};
use tenure_orders::{Attribution, Served};

pub const LONGEST_LOOK: Duration = Duration::from_secs(60);
/// To carry a request takes about as long as to carry this many bytes, and about a nanosecond for each.
const BYTES_PER_REQUEST: f64 = 4096.0;
/// The gaps follow the load, so that there are about this many samples a second, after some more at the start.
const SAMPLES_PER_SECOND: f64 = 200.0;
const FIRST_SAMPLES: f64 = 50.0;
const MOST_SAMPLES: usize = 32 << 10;
const SHOWN_KEY_BYTES: usize = 128;

pub struct Sample {
    pub at: Instant,
    pub command: &'static Command,
    /// As it is stored, and cut short if it is long.
    pub key: Option<Vec<u8>>,
    pub client: Option<Attribution>,
    /// Of all the requests that it stands for.
    pub cost: Cost,
}

#[derive(Clone, Copy, Default)]
pub struct Cost {
    pub requests: f64,
    pub bytes: f64,
    pub executing_ns: f64,
}

impl Cost {
    /// What is not executing: reading it, finding its keys, and sending its reply.
    pub fn carrying(self) -> f64 {
        self.requests * BYTES_PER_REQUEST + self.bytes
    }

    fn weight(self) -> f64 {
        self.carrying() + self.executing_ns
    }

    pub fn add(&mut self, other: Cost) {
        self.requests += other.requests;
        self.bytes += other.bytes;
        self.executing_ns += other.executing_ns;
    }
}

#[derive(Default)]
pub struct Costs {
    lookers: Cell<u32>,
    began: Cell<Instant>,
    /// Of all requests since then.
    weight: Cell<f64>,
    /// That total at which the next sample is due, and the mean of the gap that was drawn for it.
    next: Cell<(f64, f64)>,
    samples: RefCell<VecDeque<Sample>>,
}

/// Samples are taken while one of these lasts.
pub struct Look<'a>(&'a Costs, Instant);

impl Costs {
    #[inline]
    pub fn are_wanted(&self) -> bool {
        self.lookers.get() > 0
    }

    pub(crate) fn look(&self) -> Look<'_> {
        if self.lookers.replace(self.lookers.get() + 1) == 0 {
            self.began.set(now());
            self.weight.set(0.0);
            self.next.set((0.0, 0.0));
        }
        Look(self, now())
    }

    #[inline]
    pub(crate) fn weigh(&self, served: Served<'_>, whose: impl FnOnce() -> Option<Attribution>) {
        let bytes = (served.asked.bytes() + served.reply_bytes) as f64;
        let cost = Cost { requests: 1.0, bytes, executing_ns: served.spent.as_nanos() as u64 as f64 };
        self.weight.update(|weight| weight + cost.weight());
        if self.weight.get() >= self.next.get().0 {
            self.sample(served, cost, whose());
        }
    }

    #[cold]
    fn sample(&self, served: Served<'_>, one: Cost, client: Option<Attribution>) {
        let (at, weight) = (latest_reading(), self.weight.get());
        // Gaps are exponential, so a request's chance depends on its own weight alone.
        let requests = -1.0 / (-one.weight() / self.next.get().1).exp_m1();
        let gap = weight / (FIRST_SAMPLES + SAMPLES_PER_SECOND * (at - self.began.get()).as_secs_f64());
        let uniform = (f64::from(random() as u32) + 1.0) / (f64::from(u32::MAX) + 1.0);
        self.next.set((weight - gap * uniform.ln(), gap));

        let Some(command) = served.asked.command() else { return };
        let key = served.asked.key().map(|key| key[..key.len().min(SHOWN_KEY_BYTES)].to_vec());
        let cost = Cost { requests, bytes: one.bytes * requests, executing_ns: one.executing_ns * requests };
        let mut samples = self.samples.borrow_mut();
        if samples.len() == MOST_SAMPLES {
            samples.pop_front();
        }
        samples.push_back(Sample { at, command, key, client, cost });
    }
}

impl Look<'_> {
    pub fn began(&self) -> Instant {
        self.1
    }

    pub fn each_sample(&self, until: Instant, take: impl FnMut(&Sample)) {
        self.0.samples.borrow().iter().filter(|sample| (self.1..until).contains(&sample.at)).for_each(take);
    }
}

impl Drop for Look<'_> {
    fn drop(&mut self) {
        if self.0.lookers.replace(self.0.lookers.get() - 1) == 1 {
            self.0.samples.take();
        }
    }
}

#[cfg(test)]
mod tests {
    use tenure_orders::Asked;

    use super::*;

    #[test]
    fn few_samples_give_the_costs_of_a_heavy_key_and_of_a_million_light_requests() {
        let test = async {
            let (costs, mut found, mut samples) = (Costs::default(), [Cost::default(); 2], 0);
            let look = costs.look();
            for number in 1..=1_000_000 {
                let (key, spent) =
                    if number % 100_000 == 0 { (&b"heavy"[..], 1) } else { (&b"light"[..], 0) };
                let spent = Duration::from_secs(spent);
                costs.weigh(
                    Served { asked: Asked::Get(key), reply_bytes: 1000, is_error: false, spent },
                    || None,
                );
            }
            look.each_sample(Instant(u64::MAX), |sample| {
                found[usize::from(sample.key.as_deref() == Some(b"heavy"))].add(sample.cost);
                samples += 1;
            });
            drop(look);
            assert!(!costs.are_wanted() && costs.samples.borrow().is_empty());
            (found, samples)
        };
        let ([light, heavy], samples) = tenure_host::os::block_on(test).unwrap();
        assert!(samples < 2000, "{samples}");
        assert!((9.0..11.0).contains(&(heavy.executing_ns / 1e9)), "{}", heavy.executing_ns);
        // About 30 samples stand for most of them.
        assert!((2e5..3e6).contains(&light.requests), "{}", light.requests);
    }
}
