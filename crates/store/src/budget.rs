//! Keeping values, shortcuts and pages within the worker's one byte budget.

use std::rc::Rc;

use futures_util::{StreamExt, stream};
use tenure_cache::{Demand, Split, Values};
use tenure_host::{next_turn, sleep};
use tenure_partition::{Footprint, Partition};

use crate::upkeep::TICK;
use crate::{Operation, Options, Store};

const LOADS_AT_ONCE: usize = 4;

pub(crate) struct Cache {
    pub budget: usize,
    pub values: Values,
    pub split: Split,
    /// The share of each partition's pages that is kept in memory.
    page_share: f64,
}

impl Cache {
    pub fn new(options: &Options) -> Cache {
        let budget = options.cache_bytes;
        Cache {
            budget,
            values: Values::new(0),
            split: Split::with_policy(budget, options.cache_policy),
            page_share: 1.0,
        }
    }

    /// How much of an arriving partition's pages to load before it serves.
    pub fn room_for_pages(&self, page_bytes: usize) -> usize {
        ((page_bytes as f64 * self.page_share) as usize).min(self.budget / 2)
    }
}

impl<O: Operation> Store<O> {
    pub(crate) async fn keep_to_budget(self) {
        loop {
            let loads = self.divide_budget();
            while self.0.shared.cache.borrow_mut().values.shrink_step() {
                next_turn().await;
            }
            // Pages that cannot be loaded now are tried again in the next round.
            let load = async |(partition, bytes): (Rc<Partition>, usize)| {
                _ = partition.load_pages_up_to(bytes).await
            };
            stream::iter(loads).for_each_concurrent(LOADS_AT_ONCE, load).await;
            sleep(TICK).await;
        }
    }

    pub(crate) fn footprints(&self) -> Vec<(Rc<Partition>, Footprint)> {
        let partitions = self.tenancies().into_iter().filter_map(|tenancy| tenancy.fenced().cloned());
        partitions.map(|partition| (partition.clone(), partition.footprint())).collect()
    }

    /// Shrinks what is over its share, and returns the pages to load.
    fn divide_budget(&self) -> Vec<(Rc<Partition>, usize)> {
        let (footprints, cache) = (self.footprints(), &mut *self.0.shared.cache.borrow_mut());
        let total = |part: fn(&Footprint) -> usize| {
            footprints.iter().map(|(_, footprint)| part(footprint)).sum::<usize>()
        };
        let (index_bytes, keys) =
            (total(|footprint| footprint.page_bytes), total(|footprint| footprint.keys as usize) as u64);
        let fixed_bytes = total(|footprint| footprint.fixed_bytes);
        let shares = cache.split.advise(Demand { budget: cache.budget, fixed_bytes, index_bytes, keys });
        cache.values.set_budget(shares.values);
        cache.page_share =
            if shares.pages >= index_bytes { 1.0 } else { shares.pages as f64 / index_bytes as f64 };

        let mut loads = Vec::new();
        for (partition, footprint) in footprints {
            let pages = (footprint.page_bytes as f64 * cache.page_share) as usize;
            let slack = if cache.page_share < 1.0 { footprint.page_bytes / 16 } else { 0 };
            let shortcuts = shares.shortcuts * footprint.page_bytes / index_bytes.max(1);
            if shortcuts < footprint.shortcut_bytes || shortcuts > footprint.shortcut_bytes * 9 / 8 {
                partition.resize_shortcuts(shortcuts);
            }
            if pages < footprint.resident_page_bytes {
                partition.drop_pages_beyond(pages);
            } else if pages > footprint.resident_page_bytes + slack {
                loads.push((partition, pages));
            }
        }
        loads
    }
}
