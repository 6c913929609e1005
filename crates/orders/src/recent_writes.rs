//! S23: when each [mark](crate::marks) was last left, and by which **writer**: a connection, or a whole front.
//!
//! Its times only put events in order. They are readings of one thread's clock, which may stand still at any point.

use std::cell::RefCell;

use smallvec::SmallVec;
use tenure_host::{Instant, latest_reading, prefetch, prefetch_beyond};
use tenure_resp::SLOT_COUNT;

use crate::marks::{Mark, for_each_mark, meets};
use crate::{Order, PartitionId};

const KEY_BUCKETS: usize = 1 << 15;
const KEYS_AT: usize = DISPLACED_KEYS as usize;
const SLOTS_AT: usize = KEYS_AT + KEY_BUCKETS;
const PARTITIONS_AT: usize = SLOTS_AT + 2 * SLOT_COUNT as usize;
/// Keys that have lost their bucket to another. Of earlier ones it is known only when the last was written.
const DISPLACED_KEYS: u64 = 1 << 17;
/// Different keys in one bucket. Only those that were made to collide are so many.
const LONGEST_WALK: usize = 64;
/// Few enough to stay in the processor's cache, and many more than a turn has writes.
const GLANCES: usize = 1 << 12;
/// Tens of microseconds' work.
const FILED_AT_ONCE: usize = 1024;
const LOOKAHEAD: usize = 12;

/// The print of a mark, its last writer, when that wrote, when any other last did, and the number of the entry that this
/// displaced. As a tuple of zeros it takes no memory until it is used.
type Entry = (u32, u32, u64, u64, u64);

/// It misses no write. It takes one of another key for one of this key only if it has had to forget which that was.
pub struct RecentWrites(RefCell<Table>);

struct Table {
    /// A ring of those that were displaced, by their numbers from 1, and then the buckets.
    entries: Vec<Entry>,
    displaced_count: u64,
    /// All that the ring has lost, as one.
    forgotten: Entry,
    /// The latest marks. One at a time, each would wait for its bucket's page to be looked up. Many share those waits.
    unfiled: Vec<(Mark, u32, Instant)>,
    /// The last write of any slot that leaves this remainder.
    glances: Vec<(u32, u64)>,
    flushed_at: Instant,
}

impl RecentWrites {
    pub fn new(partitions: u16) -> RecentWrites {
        RecentWrites(RefCell::new(Table {
            entries: vec![(0, 0, 0, 0, 0); PARTITIONS_AT + usize::from(partitions)],
            displaced_count: 0,
            forgotten: Entry::default(),
            unfiled: Vec::with_capacity(FILED_AT_ONCE),
            glances: vec![(0, 0); GLANCES],
            flushed_at: Instant::default(),
        }))
    }

    /// As the order takes its place among those of its keys. Gives a **glance** at them, which costs next to nothing: no
    /// other writer has written them later, unless an earlier glance has told this writer of that time.
    #[inline]
    pub fn note(&self, order: &Order, writer: u32) -> Instant {
        let (table, now, mut glance) = (&mut *self.0.borrow_mut(), latest_reading(), 0);
        for_each_mark(order, |mark| match mark {
            Mark::SomeOfPartition(_) => {}
            Mark::AllOfPartition(_) if order.writer() == Order::NO_WRITER => {}
            Mark::AllOfPartition(_) => {
                table.flushed_at = now;
                table.note(mark, order.writer(), now)
            }
            _ => {
                if let Mark::SomeOfSlot(slot) = mark {
                    let last =
                        std::mem::replace(&mut table.glances[usize::from(slot) % GLANCES], (writer, now.0));
                    glance = glance.max(if last.0 == writer { 0 } else { last.1 });
                }
                table.note(mark, writer, now)
            }
        });
        table.flushed_at.max(Instant(glance))
    }

    /// One writer's writes keep their order anyway.
    pub fn has_other_since(&self, write: &Order, writer: u32, since: Instant) -> bool {
        let mut table = self.0.borrow_mut();
        // A front keeps no order between one connection's listings and another's writes.
        let name_for = |mark| if matches!(mark, Mark::AllOfPartition(_)) { write.writer() } else { writer };
        meets(write, |mark| table.has_other_since(mark, name_for(mark), since))
    }

    pub fn has_other_in_slot_since(
        &self,
        (slot, partition): (u16, PartitionId),
        writer: u32,
        since: Instant,
    ) -> bool {
        [Mark::SomeOfSlot(slot), Mark::AllOfPartition(partition)]
            .into_iter()
            .any(|mark| self.0.borrow_mut().has_other_since(mark, writer, since))
    }
}

impl Table {
    #[inline]
    fn note(&mut self, mark: Mark, writer: u32, now: Instant) {
        if self.unfiled.len() == self.unfiled.capacity() {
            self.file();
        }
        prefetch_beyond(self.unfiled.push_mut((mark, writer, now)));
    }

    fn file(&mut self) {
        let mut marks = self.unfiled.drain(..);
        while let Some((mark, writer, now)) = marks.next() {
            marks.as_slice().get(LOOKAHEAD).inspect(|&&(later, ..)| prefetch(&self.entries[place(later).0]));
            let (bucket, print) = place(mark);
            let last @ (last_print, _, last_at, _, earlier) = self.entries[bucket];
            self.entries[bucket] = if last_print == print || last_at == 0 {
                (print, writer, now.0, latest_by_another(last, writer), earlier)
            } else {
                self.displaced_count += 1;
                let lost = std::mem::replace(&mut self.entries[ring_place(self.displaced_count)], last);
                let (older, newer) =
                    if lost.2 < self.forgotten.2 { (lost, self.forgotten) } else { (self.forgotten, lost) };
                self.forgotten = (0, newer.1, newer.2, newer.3.max(latest_by_another(older, newer.1)), 0);
                (print, writer, now.0, 0, self.displaced_count)
            };
        }
    }

    fn has_other_since(&mut self, mark: Mark, writer: u32, since: Instant) -> bool {
        self.file();
        let ((mut here, print), since) = (place(mark), since.0.max(1));
        let mut walked = SmallVec::<[usize; LONGEST_WALK]>::new();
        while walked.len() < LONGEST_WALK {
            let entry @ (its_print, _, at, _, earlier) = self.entries[here];
            if its_print == print && latest_by_another(entry, writer) >= since {
                return true;
            } else if at < since {
                return false;
            }
            // Two busy keys displace each other all the time. So each key's entries are merged as they are met.
            match walked.iter().find(|&&later| self.entries[later].0 == its_print) {
                Some(&later) => {
                    let (_, later_writer, _, others_at, _) = &mut self.entries[later];
                    *others_at = latest_by_another(entry, *later_writer).max(*others_at);
                    self.entries[walked[walked.len() - 1]].4 = earlier;
                }
                None => walked.push(here),
            }
            if earlier == 0 {
                return false;
            } else if earlier + DISPLACED_KEYS <= self.displaced_count {
                return latest_by_another(self.forgotten, writer) >= since;
            }
            here = ring_place(earlier);
        }
        true
    }
}

#[inline]
fn latest_by_another((_, last_writer, at, others_at, _): Entry, writer: u32) -> u64 {
    if last_writer == writer { others_at } else { at }
}

#[inline]
fn ring_place(number: u64) -> usize {
    (number % DISPLACED_KEYS) as usize
}

/// A mark's bucket, and what tells it from others there.
#[inline]
fn place(mark: Mark) -> (usize, u32) {
    match mark {
        Mark::Key(hash) => (KEYS_AT + hash as usize % KEY_BUCKETS, (hash >> 32) as u32),
        Mark::SomeOfSlot(slot) => (SLOTS_AT + 2 * usize::from(slot), 0),
        Mark::AllOfSlot(slot) => (SLOTS_AT + 2 * usize::from(slot) + 1, 0),
        Mark::AllOfPartition(partition) => (PARTITIONS_AT + usize::from(partition), 0),
        Mark::SomeOfPartition(_) => unreachable!("only a listing meets it, and none is ever too late"),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Compares each answer with the whole history's. Returns how many were needless.
    fn count_false_alarms(hash_of: fn(u64) -> u64, keys: u64, oldest: u64) -> usize {
        let (mut table, mut history) = (RecentWrites::new(1).0.into_inner(), BTreeMap::new());
        let mut seed = 1u64;
        let mut below = |limit: u64| {
            seed = seed.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
            (seed >> 33) % limit
        };
        let is_false_alarm = |at: &u64| {
            let [(written, writer), (asked, asker)] =
                [(); 2].map(|()| (hash_of(below(keys)), below(2) as u32 + 1));
            table.note(Mark::Key(written), writer, Instant(*at));
            history.insert((written, writer), *at);
            let since = at.saturating_sub(below(oldest));
            let is_so = history.get(&(asked, 3 - asker)).is_some_and(|&at| at >= since);
            let answer = table.has_other_since(Mark::Key(asked), asker, Instant(since));
            assert!(answer || !is_so, "a write was missed");
            answer != is_so
        };
        (1..=3 * DISPLACED_KEYS).filter(is_false_alarm).count()
    }

    #[test]
    fn no_write_is_missed_and_none_is_imagined_while_its_key_is_remembered() {
        let spread = |key: u64| key.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(20);
        assert_eq!(count_false_alarms(|key| key << 32, 5, 1000), 0);
        assert_eq!(count_false_alarms(|key| (key << 32) | (key % 50), 1000, DISPLACED_KEYS / 2), 0);
        assert_eq!(count_false_alarms(spread, 200_000, DISPLACED_KEYS / 2), 0);
        assert!(count_false_alarms(spread, 200_000, 3 * DISPLACED_KEYS) > 0);
    }

    #[test]
    fn keys_that_keep_displacing_each_other_raise_no_alarm() {
        let mut table = RecentWrites::new(1).0.into_inner();
        (1..1000).for_each(|at| table.note(Mark::Key((at % 3) << 32), (at % 3) as u32, Instant(at)));
        let alarms = [(1, 1), (7, 1), (2, 1)]
            .map(|(key, writer)| table.has_other_since(Mark::Key(key << 32), writer, Instant(1)));
        assert_eq!(alarms, [false, false, true]);
    }

    #[test]
    fn a_writers_own_keys_are_not_held_against_it_once_they_are_forgotten() {
        let mut table = RecentWrites::new(1).0.into_inner();
        table.note(Mark::Key(0), 2, Instant(1));
        (1..3 * DISPLACED_KEYS).for_each(|key| table.note(Mark::Key(key << 32 | key), 1, Instant(1 + key)));
        assert_eq!([1, 2].map(|since| table.has_other_since(Mark::Key(0), 1, Instant(since))), [true, false]);
    }
}
