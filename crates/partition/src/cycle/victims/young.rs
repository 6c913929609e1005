//! S191: a segment that is mostly dead while it is still in its memory nodes' journals is cleaned before it leaves them.
//!
//! Otherwise they would write all of it a second time, to their images. Its survivors are less to write than that.

use std::ops::Range;

use tenure_host::hooks;
use tenure_verbs::journal_bytes;

use crate::Partition;

/// Bounds what the rule costs where it misjudges a journal: half a byte of survivors for each byte put.
const MOST_LIVE: f32 = 0.5;
/// Write-back keeps up to this much of a journal clear. In a shorter one an append hardly outlasts a cycle.
const MARGIN_BYTES: u64 = 128 << 20;

/// The ages, in log segments, at which the rule takes a segment.
pub(super) struct LastChance(Range<u32>);

impl LastChance {
    pub fn takes(&self, age: u32, live_share: f32) -> bool {
        let is_taken = self.0.contains(&age) && live_share <= MOST_LIVE;
        if is_taken {
            hooks::probe("cycle: a young segment was worth cleaning");
        }
        is_taken
    }
}

impl Partition {
    /// As if all partitions wrote alike. A hot one is early, but its segments die sooner too.
    pub(super) fn last_chance(&self) -> LastChance {
        // The simulator's members are far too small for the rule.
        if hooks::provoke("cycle: long journals") {
            return LastChance(0..u32::MAX);
        }
        let (pool, layout) = (&self.segments().pool, self.segments().pool.layout());
        let segment_bytes = u64::from(layout.segment_bytes);
        let size = |member| u64::from(pool.segment_count(member)) * segment_bytes;
        let usable = |member| journal_bytes(size(member)).saturating_sub(MARGIN_BYTES) / segment_bytes;
        let segments: u64 = pool.members().into_iter().map(usable).sum();
        // Until the later half of its stay, it pays to let more records die.
        let stay = (segments / u64::from(layout.copies * layout.partitions)) as u32;
        LastChance(stay.div_ceil(2)..stay)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::space::testing::with_partition_of;
    use crate::{Value, Write};

    const MIB: u64 = 1 << 20;

    /// Puts 16 MiB, which is as long as appends stay in this pool's journal. Of each four records, `lasting` are never replaced.
    /// `check` is told, after each cycle, the bytes put and the survivors' so far.
    fn put(lasting: u64, check: fn(u64, u64)) {
        with_partition_of(216 * MIB, async move |partition, _| {
            for batch in 0..128 {
                for round in 0..4 {
                    let write = |place| {
                        let number =
                            if place % 4 < lasting { (batch * 4 + round + 1) * 128 + place } else { place };
                        let (key, bytes) = (u64::to_le_bytes(number), vec![1; 220].into());
                        let value = Some(Value { kind: 0, deadline_ms: None, bytes });
                        Write { key: key[..].into(), hash: partition.site.hash(&key), value }
                    };
                    let writes = Vec::from_iter((0..128).map(write));
                    partition.append(&writes, Duration::from_secs(60), |_| false).await.unwrap();
                    if partition.tail_urgency().is_due() {
                        partition.cycle().await.unwrap();
                    }
                }
                check((batch + 1) * MIB / 8, partition.site.counters().survivor_bytes.get());
            }
        });
    }

    #[test]
    fn a_roomy_pool_cleans_what_is_mostly_dead_once_it_is_half_way_through_the_journal() {
        put(1, |put, survivors| {
            let [least, most] = [11, 6].map(|spared| put.saturating_sub(spared * MIB) / 4);
            assert!((least..=most).contains(&survivors), "{survivors} bytes of {put}");
        });
    }

    #[test]
    fn a_roomy_pool_copies_nothing_that_is_mostly_alive() {
        put(3, |_, survivors| assert_eq!(survivors, 0));
    }
}
