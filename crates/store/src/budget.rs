//! Keeping values, shortcuts and pages within the worker's one byte budget.

use std::rc::Rc;

use futures_util::{StreamExt, stream};
use tenure_cache::{Demand, Served, Shares, Split, Values, affordable};
use tenure_host::{next_tick, next_turn};
use tenure_partition::{Footprint, KeyHash, Partition};

use crate::upkeep::TICK;
use crate::{Entry, Operation, Options, PageRoom, Store};

const LOADS_AT_ONCE: usize = 4;
/// S260: pages that nobody has asked for are loaded only after this many rounds with no request and no handover.
const IDLE_ROUNDS: u32 = 3;
/// The room kept for fixed bytes falls by one part in this many each round.
const FIXED_ROOM_DECAY: usize = 32;

pub(crate) struct Cache {
    pub budget: usize,
    pub values: Values,
    pub split: Split,
    /// The share of each partition's pages that is kept in memory.
    page_share: f64,
    /// The recent peak of the fixed bytes. Tails grow and vanish with each checkpoint, and shares that
    /// followed them would keep dropping what they had just loaded.
    fixed_room: usize,
    /// Rounds until the worker counts as idle.
    busy_rounds: u32,
}

impl Cache {
    pub fn new(options: &Options) -> Cache {
        let budget = options.cache_bytes;
        Cache {
            budget,
            values: Values::new(0),
            split: Split::with_policy(budget, options.cache_policy),
            page_share: 1.0,
            fixed_room: 0,
            busy_rounds: 0,
        }
    }

    /// Looks up a key that a client reads, and learns from that.
    #[inline]
    pub fn read(&mut self, owner: u32, hash: KeyHash, key: &[u8]) -> (Option<Entry<'_>>, &Values) {
        let (entry, values) = self.values.get_and_lend(owner, hash.full, key);
        if let Some(entry) = entry {
            self.split.record(hash.full, Some((key.len() + entry.value.len()) as u32), Served::Value);
        }
        (entry, values)
    }

    /// How much of an arriving partition's pages to ask its giver for.
    pub fn room_for_pages(&self) -> PageRoom {
        PageRoom {
            share: self.page_share as f32,
            most_bytes: (self.budget / 2).try_into().unwrap_or(u32::MAX),
        }
    }

    /// Requests have come, or are about to.
    pub fn note_activity(&mut self) {
        self.busy_rounds = IDLE_ROUNDS + 1;
    }

    fn shares(&mut self, footprints: &[(Rc<Partition>, Footprint)]) -> Shares {
        let mut demand = Demand { budget: self.budget, ..Demand::default() };
        for (_, footprint) in footprints {
            demand.fixed_bytes += footprint.fixed_bytes;
            demand.index_bytes += footprint.page_bytes;
            demand.keys += footprint.keys + footprint.hidden_keys;
        }
        self.fixed_room = demand.fixed_bytes.max(self.fixed_room - self.fixed_room / FIXED_ROOM_DECAY);
        let shares = self.split.advise(Demand { fixed_bytes: self.fixed_room, ..demand });
        self.page_share = if shares.pages >= demand.index_bytes {
            1.0
        } else {
            shares.pages as f64 / demand.index_bytes as f64
        };
        shares
    }
}

/// Deals bytes out to partitions, in sizes that the allocator does not round up. What one leaves goes to
/// the next.
struct BudgetDivider {
    bytes: usize,
    /// Of the partitions still to come.
    weight: usize,
}

impl BudgetDivider {
    /// A partition keeps what it `has` if that is near its due, since every change costs pool reads.
    fn deal(&mut self, weight: usize, has: usize, can_use: usize) -> usize {
        let due = ((self.bytes as u128 * weight as u128 / self.weight.max(1) as u128) as usize).min(can_use);
        let is_near = (due - due / 4..=due + due / 4).contains(&has) && has <= self.bytes.min(can_use);
        let dealt = if due == can_use {
            due
        } else if is_near {
            has
        } else {
            affordable(due)
        };
        self.bytes -= dealt;
        self.weight -= weight;
        dealt
    }
}

impl<O: Operation> Store<O> {
    pub(crate) async fn keep_to_budget(self) {
        let (cache, mut requests) = (&self.0.shared.cache, 0);
        loop {
            let loads = self.divide_budget();
            while cache.borrow_mut().values.shrink_step() {
                next_turn().await;
            }
            if std::mem::replace(&mut requests, self.requests_so_far()) < requests {
                cache.borrow_mut().note_activity();
            }
            let busy_rounds = cache.borrow().busy_rounds.saturating_sub(1);
            cache.borrow_mut().busy_rounds = busy_rounds;
            let loads =
                loads.into_iter().take_while(|_| busy_rounds == 0 && self.requests_so_far() <= requests);
            // Pages that cannot be loaded now are tried again in the next round.
            let load = async |partition: Rc<Partition>| _ = partition.load_pages().await;
            stream::iter(loads).for_each_concurrent(LOADS_AT_ONCE, load).await;
            next_tick(TICK).await;
        }
    }

    pub(crate) fn footprints(&self) -> Vec<(Rc<Partition>, Footprint)> {
        let partitions = self.ownerships().into_iter().filter_map(|ownership| ownership.fenced().cloned());
        partitions.map(|partition| (partition.clone(), partition.footprint())).collect()
    }

    /// Shrinks what is over its share, and returns the partitions with room for more pages.
    fn divide_budget(&self) -> Vec<Rc<Partition>> {
        let (footprints, cache) = (self.footprints(), &mut *self.0.shared.cache.borrow_mut());
        let shares = cache.shares(&footprints);
        let weight = footprints.iter().map(|(_, footprint)| footprint.page_bytes).sum();
        let mut pages = BudgetDivider { bytes: shares.pages, weight };
        let mut shortcuts = BudgetDivider { bytes: shares.shortcuts, weight };
        let mut loads = Vec::new();
        for (partition, footprint) in footprints {
            let (all, resident) = (footprint.page_bytes, footprint.resident_page_bytes);
            let room = pages.deal(all, footprint.page_room, all);
            partition.set_page_room(room);
            partition.resize_shortcuts(shortcuts.deal(all, footprint.shortcut_bytes, usize::MAX));
            if room > resident {
                loads.push(partition);
            }
        }
        cache.values.set_budget(shares.values + pages.bytes + shortcuts.bytes);
        loads
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn deal(bytes: usize, held: [usize; 4]) -> [usize; 4] {
        let mut budget_divider = BudgetDivider { bytes, weight: 4 * 40_960 };
        held.map(|has| budget_divider.deal(40_960, has, 40_960))
    }

    #[test]
    fn enough_bytes_give_every_partition_all_that_it_can_use() {
        assert_eq!(deal(4 * 40_960, [0, 32_768, 40_960, 49_152]), [40_960; 4]);
    }

    #[test]
    fn rounding_is_passed_on_and_a_small_change_moves_little() {
        let dealt = deal(78_000, [0; 4]);
        assert_eq!(dealt, [16_384, 20_480, 20_480, 20_480]);
        assert_eq!(deal(80_000, dealt), dealt);
        assert_eq!(deal(76_000, dealt), [16_384, 20_480, 20_480, 16_384]);
    }
}
