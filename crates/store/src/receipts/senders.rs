//! How far each sender has acknowledged its receipts. To forget that only makes them last longer.

use rustc_hash::FxHashMap;

/// When this many senders have been heard from, those not heard from since the last time are forgotten.
const GENERATION: usize = 28_000;

#[derive(Default)]
pub(crate) struct Senders {
    young: FxHashMap<u64, u64>,
    old: FxHashMap<u64, u64>,
}

impl Senders {
    pub fn acknowledge(&mut self, sender: u64, answered_below: u64) {
        if self.young.len() >= GENERATION {
            self.old = std::mem::take(&mut self.young);
        }
        let known = self.young.entry(sender).or_insert_with(|| self.old.remove(&sender).unwrap_or(0));
        *known = answered_below.max(*known);
    }

    pub fn has_acknowledged(&self, sender: u64, number: u64) -> bool {
        self.young.get(&sender).or_else(|| self.old.get(&sender)).is_some_and(|&below| number < below)
    }
}
