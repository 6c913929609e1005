//! What the store counts.

use std::cell::Cell;

use tenure_partition::Footprint;

use crate::pages::Paging;
use crate::{Operation, Store};

#[derive(Default)]
pub(crate) struct Counters {
    pub reads: Cell<u64>,
    reported_value_hits: Cell<u64>,
    pub pointer_hits: Cell<u64>,
    pub misses: Cell<u64>,
    pub read_verbs: Cell<u64>,
    pub receipts_replayed: Cell<u64>,
    pub receipts_forgotten: Cell<u64>,
    pub expired_keys: Cell<u64>,
    pub briefed_moves: Cell<u64>,
}

#[inline]
pub(crate) fn count(counter: &Cell<u64>, amount: usize) {
    counter.set(counter.get() + amount as u64);
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    pub pool_capacity_bytes: u64,
    /// Reads that made no pool access of their own. This and the fields up to `segments_freed` are cumulative.
    pub cache_value_hits: u64,
    /// Reads that needed only the record.
    pub cache_pointer_hits: u64,
    /// Reads that needed the index too.
    pub cache_misses: u64,
    /// Verbs issued to answer reads.
    pub read_verbs: u64,
    /// Writes that were sent again, and got their first answer.
    pub receipts_replayed: u64,
    /// Those that could not be told it.
    pub receipts_forgotten: u64,
    pub expired_keys: u64,
    /// Partitions that were received without reading their index from the pool.
    pub briefed_moves: u64,
    /// Records, survivors and checkpoints.
    pub bytes_written: u64,
    pub survivor_bytes: u64,
    pub cycle_microseconds: u64,
    pub room_wait_microseconds: u64,
    /// Of the survivors, those that went to other memory nodes than they came from.
    pub relocated_bytes: u64,
    /// Of writes that were in flight when their owner and one of their copies failed together.
    pub reappended_bytes: u64,
    /// Times that a log left a pair of memory nodes.
    pub cuts: u64,
    pub bridged_batches: u64,
    pub checkpoints: u64,
    pub segments_freed: u64,

    pub partitions: u64,
    /// As of the partitions' checkpoints, like the next two.
    pub keys: u64,
    /// Hidden ones too, since they count towards the limit.
    pub fullest_partition_keys: u64,
    pub live_bytes: u64,
    /// They have lost their keys, and their pages are still being deleted.
    pub unreaped_collections: u64,
    pub cache_budget_bytes: u64,
    pub cache_value_bytes: u64,
    pub cache_page_bytes: u64,
    /// Shortcuts, the tails' pointers, and all bookkeeping.
    pub cache_pointer_bytes: u64,
    /// Puts are being refused.
    pub pool_full: bool,
    /// Of the fullest memory node that this worker uses, estimated from samples.
    pub pool_free_share: f32,
    /// Condemned but not yet zeroed, estimated from samples (S9).
    pub stranded_bytes: u64,
    /// Of segments that are known to lack their second copy.
    pub single_copy_bytes: u64,
    /// Those, and segments with a copy that this worker cannot reach.
    pub exposed_bytes: u64,
    /// Of segments with both copies on one host or in one zone, where the pool has others.
    pub same_zone_bytes: u64,
    /// Of the pool: the live bytes with which it could take writes without any one zone.
    pub capacity_without_a_zone: u64,
    /// Partitions that the stopping of one more memory node might stop.
    pub exposed_partitions: u64,
}

impl Counters {
    /// Reads still in flight pass for hits here, so the difference can fall, and a counter must not.
    fn value_hits(&self) -> u64 {
        let hits = self.reads.get().saturating_sub(self.pointer_hits.get() + self.misses.get());
        self.reported_value_hits.update(|reported| reported.max(hits));
        self.reported_value_hits.get()
    }
}

impl<O: Operation> Store<O> {
    /// Whether puts are refused at once.
    pub fn is_pool_full(&self) -> bool {
        self.0.shared.site.is_full()
    }

    pub fn stats(&self) -> Stats {
        let (shared, footprints) = (&self.0.shared, self.footprints());
        let (cache, counters, written) = (shared.cache.borrow(), &shared.counters, shared.site.counters());
        let total = |part: fn(&Footprint) -> usize| {
            footprints.iter().map(|(_, footprint)| part(footprint) as u64).sum::<u64>()
        };
        let (pool_free_share, stranded_bytes) = shared.site.free_share_and_stranded_bytes();
        let (pool, layout) = (&shared.pool, shared.pool.layout());
        let active = pool.members().into_iter().filter(|&member| pool.is_active(member));
        let segments: u64 = active.map(|member| u64::from(pool.segment_count(member))).sum();
        Stats {
            pool_capacity_bytes: segments * u64::from(layout.segment_bytes) / u64::from(layout.copies),
            cache_value_hits: counters.value_hits(),
            cache_pointer_hits: counters.pointer_hits.get(),
            cache_misses: counters.misses.get(),
            read_verbs: counters.read_verbs.get(),
            receipts_replayed: counters.receipts_replayed.get(),
            expired_keys: counters.expired_keys.get(),
            briefed_moves: counters.briefed_moves.get(),
            receipts_forgotten: counters.receipts_forgotten.get(),
            bytes_written: written.bytes_written.get(),
            survivor_bytes: written.survivor_bytes.get(),
            cycle_microseconds: written.time_in_cycles.get().as_micros() as u64,
            room_wait_microseconds: written.time_awaiting_room.get().as_micros() as u64,
            relocated_bytes: written.relocated_bytes.get(),
            reappended_bytes: written.reappended_bytes.get(),
            cuts: written.cuts.get(),
            bridged_batches: written.bridged_batches.get(),
            checkpoints: written.checkpoints.get(),
            segments_freed: written.segments_freed.get(),
            partitions: footprints.len() as u64,
            keys: total(|footprint| footprint.keys as usize),
            fullest_partition_keys: footprints
                .iter()
                .map(|(_, footprint)| footprint.keys + footprint.hidden_keys)
                .max()
                .unwrap_or(0),
            live_bytes: footprints.iter().map(|(partition, _)| partition.live_bytes()).sum(),
            unreaped_collections: self
                .ownerships()
                .iter()
                .filter_map(|it| it.paging.get())
                .map(Paging::grave_count)
                .sum(),
            cache_budget_bytes: cache.budget as u64,
            cache_value_bytes: cache.values.bytes() as u64,
            cache_page_bytes: total(|footprint| footprint.resident_page_bytes),
            cache_pointer_bytes: total(|footprint| footprint.fixed_bytes + footprint.shortcut_bytes)
                + cache.split.bytes() as u64,
            pool_full: self.is_pool_full(),
            pool_free_share,
            stranded_bytes,
            single_copy_bytes: footprints.iter().map(|(partition, _)| partition.single_copy_bytes()).sum(),
            exposed_bytes: footprints.iter().map(|(partition, _)| partition.exposed_bytes()).sum(),
            same_zone_bytes: footprints.iter().map(|(partition, _)| partition.same_zone_bytes()).sum(),
            capacity_without_a_zone: tenure_partition::capacity_without_a_zone(&shared.pool),
            exposed_partitions: footprints
                .iter()
                .filter(|(partition, _)| !partition.can_spare_a_node())
                .count() as u64,
        }
    }
}
