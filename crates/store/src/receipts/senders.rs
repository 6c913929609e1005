//! How far each sender has acknowledged its receipts. To forget that only makes them last longer.

use std::rc::Rc;

use rustc_hash::FxHashMap;
use tenure_host::Signal;

/// When this many senders have been heard from, those not heard from since the last time are forgotten.
const GENERATION: usize = 28_000;

#[derive(Default)]
pub(crate) struct Senders {
    young: FxHashMap<u64, u64>,
    old: FxHashMap<u64, u64>,
    /// Counts the acknowledgements that said something new.
    pub edition: u64,
    pub has_news: Rc<Signal>,
}

impl Senders {
    pub fn acknowledge(&mut self, sender: u64, answered_below: u64) {
        if self.young.len() >= GENERATION {
            self.old = std::mem::take(&mut self.young);
        }
        let known = self.young.entry(sender).or_insert_with(|| self.old.remove(&sender).unwrap_or(0));
        if answered_below > *known {
            *known = answered_below;
            self.edition += 1;
            self.has_news.notify();
        }
    }

    pub fn answered_below(&self, sender: u64) -> u64 {
        self.young.get(&sender).or_else(|| self.old.get(&sender)).copied().unwrap_or(0)
    }

    pub fn has_acknowledged(&self, sender: u64, number: u64) -> bool {
        number < self.answered_below(sender)
    }
}
