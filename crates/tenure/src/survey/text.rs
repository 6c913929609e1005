//! A survey as tables.

use std::cmp::Reverse;
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use bytesize::ByteSize;

use super::counters::HotKey;
use super::{ComputeNode, HotSlot, MemoryNode, Partitions, Survey};
use crate::table::table;

impl Survey {
    pub fn busiest_first(mut self) -> Survey {
        self.compute_nodes.sort_by_key(|node| Reverse(node.requests_per_second));
        self
    }
}

impl Display for Survey {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Partitions { total, served, moving, short_of_seats, unchecked } = self.partitions;
        writeln!(
            formatter,
            "Cluster {}{}: {served} of {total} partitions served, {moving} moving; {} compute nodes; {} requests/s",
            if self.ok { "ok" } else { "DEGRADED" },
            if self.pool_full == Some(true) { ", but FULL" } else { "" },
            self.compute_nodes.iter().filter(|node| node.is_beating()).count(),
            self.compute_nodes.iter().map(|node| node.requests_per_second).sum::<u64>(),
        )?;
        match (self.copies, self.safe_to_stop_a_memory_node) {
            (1, _) => writeln!(formatter, "One copy: a memory node that stops takes its keys with it")?,
            (_, true) if self.can_lose_a_zone => {
                let unit = if self.zones_are_named { "zone" } else { "host" };
                writeln!(formatter, "Two copies: any one memory node can be stopped, or a whole {unit}")?
            }
            (_, true) => writeln!(formatter, "Two copies: any one memory node can be stopped")?,
            (_, false) => writeln!(
                formatter,
                "Two copies: NO memory node can be spared; {} has one copy in reach, {short_of_seats} partitions are short of a seat, \
                 and {unchecked} are unchecked",
                ByteSize(self.exposed_bytes)
            )?,
        }
        if let Some(needed) = self.nodes_needed {
            writeln!(formatter, "Compute nodes that this load needs: {needed}")?;
        }
        if self.pool_full == Some(true) {
            writeln!(formatter, "! the pool is full, so writes get OOM: delete keys, or add memory nodes")?;
        }
        if self.repairing {
            writeln!(formatter, "A repair is under way")?;
        }
        if let Some(seconds) = self.repair_after_seconds {
            let time = humantime::format_duration(Duration::from_secs(seconds));
            writeln!(formatter, "A memory node that is away for {time} is declared lost, and repaired")?;
        }
        if let Some(warning) =
            self.zone_warning.as_ref().filter(|_| self.zones > 1 && self.safe_to_stop_a_memory_node)
        {
            writeln!(formatter, "! no zone can be spared: {warning}")?;
        }
        if self.same_zone_bytes > 0 {
            writeln!(
                formatter,
                "! {} has both copies on one host or in one zone",
                ByteSize(self.same_zone_bytes)
            )?;
        }
        let errors = self.memory_nodes.iter().filter_map(|node| node.error.as_ref());
        errors
            .chain(&self.repair_waits)
            .chain(&self.host_warning)
            .chain(&self.member_warning)
            .chain(&self.fleet_warnings)
            .chain(&self.slow_node_warnings)
            .chain(&self.figures_warning)
            .chain(&self.board_error)
            .try_for_each(|error| writeln!(formatter, "! {error}"))?;
        // The list that can be long comes last, where a short terminal cuts it.
        [
            table("MEMORY\tADDRESS\tSTATE\tSEATS\tCAPACITY\tFILL", self.memory_nodes.iter().map(memory_row)),
            table("HOT SLOT\tREQUESTS/S\tOWNER\tRELAYS", self.hot_slots.iter().map(slot_row)),
            table("SLOT\tREADS/S\tWRITES/S\tHOT KEY", self.hot_keys.iter().map(key_row)),
            table(
                "COMPUTE\tSTATE\tTHREADS\tPARTITIONS\tREQUESTS/S\tPOOL/S\tVALUE HITS\tPOINTER HITS\tMOVES IN\tTAKEOVERS\tRELEASE",
                self.compute_nodes.iter().map(compute_row),
            ),
        ]
        .iter()
        .try_for_each(|table| formatter.write_str(table))
    }
}

fn memory_row(node: &MemoryNode) -> String {
    let MemoryNode { id, address, state, partitions, capacity_bytes, .. } = node;
    let fill = percent(node.used_bytes.map(|used| used as f64 / *capacity_bytes as f64));
    format!("{id}\t{address}\t{state}\t{partitions}\t{}\t{fill}", ByteSize(*capacity_bytes))
}

fn compute_row(node: &ComputeNode) -> String {
    let ComputeNode { address, state, threads, partitions, requests_per_second, counters, .. } = node;
    format!(
        "{address}\t{state}{}\t{threads}\t{partitions}\t{requests_per_second}\t{}\t{}\t{}\t{}\t{}\t{}",
        if node.planner { ", planner" } else { "" },
        ByteSize(node.pool_bytes_per_second),
        percent(counters.value_hit_rate),
        percent(counters.pointer_hit_rate),
        or_dash(counters.moves_in),
        or_dash(counters.takeovers),
        or_dash(counters.release.as_ref()),
    )
}

fn slot_row(HotSlot { slot, requests_per_second, owner, relays }: &HotSlot) -> String {
    format!("{slot}\t{requests_per_second}\t{}\t{}", or_dash(owner.as_ref()), relays.join(" "))
}

fn key_row(HotKey { key, slot, reads_per_second, writes_per_second }: &HotKey) -> String {
    format!("{slot}\t{reads_per_second}\t{writes_per_second}\t\"{key}\"")
}

fn percent(share: Option<f64>) -> String {
    or_dash(share.map(|share| format!("{:.0}%", share * 100.0)))
}

fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}
