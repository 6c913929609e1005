//! The counters and gauges of a node's store, pool and control plane.

use std::sync::atomic::Ordering::Relaxed;

use tenure_front::metrics::Kind::{Counter, Gauge, Level};
use tenure_front::metrics::Reading;
use tenure_store::MOST_KEYS;

use crate::common::traffic_counts;
use crate::node::Node;

#[rustfmt::skip]
pub fn read(node: &Node) -> Vec<Reading> {
    let (pool, clock, mut traffic) = (&node.pool, node.owner.store.clock(), traffic_counts(&node.pool));
    for (count, planners) in traffic.iter_mut().zip(&node.setup.process.planner_traffic).filter(|_| node.setup.thread == 0) {
        *count += planners.load(Relaxed);
    }
    let [frames, verbs, bytes_in, bytes_out] = traffic;
    let (store, control, layout) = (node.owner.store.stats(), node.control.stats(), pool.layout());
    let unreachable = pool.members().into_iter().filter(|&member| pool.failure(member).is_some()).count();
    let capacity = store.pool_capacity_bytes;
    let rows = [
        ("Clients", Gauge, "gateway_connections", node.owner.neighbour.get().gateways.count() as u64, "Open connections of gateways"),
        ("Stats", Counter, "keyspace_hits", node.owner.lookups[1].get(), "Keys that reads found"),
        ("Stats", Counter, "keyspace_misses", node.owner.lookups[0].get(), "Keys that reads did not find"),
        ("Stats", Counter, "expired_keys", store.expired_keys, "Keys deleted at their deadlines"),
        ("Memory", Gauge, "used_memory", store.live_bytes, "The same as live_bytes, for tools that know Redis"),
        ("Memory", Gauge, "maxmemory", capacity / layout.partitions as u64 * store.partitions, "The share of pool_capacity_bytes of this node's partitions"),
        ("Pool", Counter, "pool_round_trips", frames, "Frames sent to memory nodes"),
        ("Pool", Counter, "pool_verbs", verbs, "Verbs in those frames"),
        ("Pool", Counter, "pool_bytes_in", bytes_in, "Bytes received from memory nodes"),
        ("Pool", Counter, "pool_bytes_out", bytes_out, "Bytes sent to memory nodes"),
        ("Pool", Counter, "pool_read_verbs", store.read_verbs, "Verbs issued to answer reads"),
        ("Pool", Counter, "pool_confirmations", pool.lease_reads(), "Verbs that confirmed ownership"),
        ("Pool", Counter, "pool_bytes_written", store.bytes_written, "Bytes of records, survivors and checkpoints"),
        ("Pool", Counter, "survivor_bytes", store.survivor_bytes, "Bytes of live records that cleaning copied"),
        ("Pool", Counter, "cleaning_microseconds", store.cycle_microseconds, "How long checkpoints and their cleaning took. A thread runs up to four at once"),
        ("Pool", Counter, "room_wait_microseconds", store.room_wait_microseconds, "How long batches of writes waited for room in the pool"),
        ("Pool", Counter, "relocated_bytes", store.relocated_bytes, "Of those, the bytes that went to other memory nodes than they came from"),
        ("Pool", Counter, "reappended_bytes", store.reappended_bytes, "Bytes of writes that were in flight when their owner and a copy failed together, and were written again"),
        ("Pool", Counter, "log_cuts", store.cuts, "Times that a log left a pair of memory nodes"),
        ("Pool", Counter, "bridged_batches", store.bridged_batches, "Batches that went round a stalled memory node"),
        ("Pool", Gauge, "single_copy_bytes", store.single_copy_bytes, "Segments of this node's partitions that lack their second copy"),
        ("Pool", Gauge, "exposed_bytes", store.exposed_bytes, "Those, and segments whose other copy is out of this node's reach"),
        ("Pool", Gauge, "same_zone_bytes", store.same_zone_bytes, "Segments of this node's partitions with both copies on one host or in one zone"),
        ("Pool", Level, "pool_zones", pool.zones().len() as u64, "The pool's zones, or else its hosts"),
        ("Pool", Level, "pool_zones_in_doubt", pool.doubt_of_zones().is_some().into(), "1 if one machine passes for two zones or hosts, or a memory node lacks a zone"),
        ("Pool", Level, "pool_capacity_without_a_zone_bytes", store.capacity_without_a_zone, "The live bytes up to which writes go on without any one zone; 0 with under three"),
        ("Pool", Gauge, "exposed_partitions", store.exposed_partitions, "This node's partitions that could not spare another memory node now"),
        ("Pool", Counter, "checkpoints", store.checkpoints, "Checkpoints committed"),
        ("Pool", Counter, "cleaned_segments", store.segments_freed, "Segments freed"),
        ("Pool", Gauge, "live_bytes", store.live_bytes, "One copy of the live records in this node's partitions, as of their checkpoints"),
        ("Pool", Level, "pool_capacity_bytes", capacity, "The whole pool's space for one copy"),
        ("Pool", Level, "pool_used_percent", ((1.0 - store.pool_free_share) * 100.0).round() as u64, "Segments in use on the fullest memory node that this node uses, from samples"),
        ("Pool", Level, "pool_full", store.pool_full.into(), "Whether puts are being refused"),
        ("Pool", Level, "pool_stranded_bytes", store.stranded_bytes, "Space whose freeing a crash cut short, until its memory node restarts; from samples"),
        ("Pool", Level, "pool_generation", pool.generation().into(), "Rises when a loss is accepted, or the pool is renamed"),
        ("Pool", Level, "pool_members_unreachable", unreachable as u64, "Memory nodes that this node cannot use"),
        ("Cache", Counter, "cache_value_hits", store.cache_value_hits, "Reads answered with no pool access"),
        ("Cache", Counter, "cache_pointer_hits", store.cache_pointer_hits, "Reads that needed only the record"),
        ("Cache", Counter, "cache_misses", store.cache_misses, "Reads that needed the index too"),
        ("Cache", Gauge, "cache_budget_bytes", store.cache_budget_bytes, "The cache's budget"),
        ("Cache", Gauge, "cache_value_bytes", store.cache_value_bytes, "Cached values"),
        ("Cache", Gauge, "cache_page_bytes", store.cache_page_bytes, "Cached index pages"),
        ("Cache", Gauge, "cache_pointer_bytes", store.cache_pointer_bytes, "Per-key pointers, and bookkeeping"),
        ("Cluster", Gauge, "checkpointed_keys", store.keys, "Keys in this node's partitions, as of their checkpoints"),
        ("Cluster", Level, "fullest_partition_keys", store.fullest_partition_keys, "The most in one partition, with the pages of its collections"),
        ("Cluster", Gauge, "unreaped_collections", store.unreaped_collections, "Deleted collections whose pages are still being freed"),
        ("Cluster", Counter, "receipts_replayed", store.receipts_replayed, "Writes that were sent again, and got their first answer"),
        ("Cluster", Counter, "receipts_forgotten", store.receipts_forgotten, "Writes that were sent again, and whose first answer was not kept"),
        ("Cluster", Level, "partition_key_limit", MOST_KEYS, "The keys that one partition may have"),
        ("Cluster", Gauge, "partitions", store.partitions, "Partitions that this node holds"),
        ("Cluster", Counter, "takeovers", control.takeovers, "Partitions taken from failed owners"),
        ("Cluster", Counter, "moves_in", control.moves_in, "Partitions received from live owners"),
        ("Cluster", Counter, "moves_briefed", store.briefed_moves, "Of those, the ones whose index came straight from that owner"),
        ("Cluster", Counter, "moves_out", control.moves_out, "Partitions handed over"),
        ("Cluster", Level, "is_planner", control.is_planner.into(), "Whether this node is the planner"),
        ("Cluster", Level, "clock_error_ms", clock.own_error_ms(), "How far this node's wall clock is from the cluster's time"),
        ("Cluster", Level, "clock_machines", clock.machines() as u64, "Machines whose clocks this node compares, its own included; three outvote a wrong one"),
        ("Cluster", Level, "clocks_wrong", clock.far_clocks() as u64, "Compared clocks that are over a second from the cluster's time; the log names them"),
    ];
    rows.map(Reading::new).into()
}
