//! Who gets in and who leaves. An entry's worth is its recent reads per byte.
//!
//! A hand goes round the arena and names the least worthy of the next few entries as the victim. A
//! candidate that is worth more takes its place. Where sizes differ that leaves holes, which are filled
//! or compacted away as the hand meets them.

use tenure_host::hooks;

use super::arena::{LARGEST_SHARED_SEGMENT, Location};
use super::entry::{Candidate, Entry};
use super::frequency::LARGEST_GHOST_COUNT;
use super::{REPEATED, Values};
use crate::footprint::{affordable, allocated};

/// Entries compared to choose one victim.
const SAMPLE: usize = 8;
/// Bounds the work of one admission. Its evictions still count towards the next.
const MOST_VICTIMS: usize = 64;
/// Bounds the work of making room for one large entry. The room is kept for its next miss.
const MOST_RELEASES: usize = 3;
/// One in this many candidates below the bar moves the hand anyway, so that the bar follows the entries.
const DECLINES_PER_SEARCH: u32 = 32;
/// How far a key's second miss advances the clock.
const HITS_PER_REPEATED_MISS: usize = 32;
/// Bounds the work of one step of giving memory back.
const MOST_DRAINED: usize = 64;
const SMALLEST_SEGMENT: usize = 256;
const GHOST_BYTES_PER_ENTRY: usize = 4;
/// Enough ghosts to tell the popular keys even when only a few large values fit.
const LEAST_GHOST_BYTES: usize = 4096;

#[derive(Clone, Copy)]
struct Victim {
    location: Location,
    worth: f32,
}

fn worth(count: u8, span: usize) -> f32 {
    f32::from(count) / span as f32
}

impl Values {
    /// Caches the candidate if there is room or it deserves some.
    pub(super) fn consider(&mut self, candidate: Candidate<'_>) {
        let span = candidate.span();
        if !candidate.is_encodable() || !self.could_hold(span) {
            return;
        }
        let claim = match candidate.count {
            ..REPEATED => 0.0,
            // A ghost's count stops here, and a hot large value must still be able to beat small ones.
            LARGEST_GHOST_COUNT.. => worth(u8::MAX, span),
            count => worth(count, span),
        };
        let limit = self.bytes().max(self.budget);
        let may_have_room = self.bytes() + span <= self.budget || self.arena.spare_for(span).is_some();
        let room = if may_have_room { self.free_room(span) } else { None };
        if room.is_none() && self.declines(claim) {
            return;
        }
        if let Some(hole) = room.or_else(|| self.contest(span, claim)) {
            self.insert(hole, candidate);
            self.ghosts.remove(candidate.name);
            self.ghosts.approach(self.ghost_allowance());
        }
        // The tables or the ghosts may have grown.
        while self.bytes() > limit {
            self.release_memory();
        }
    }

    /// Keys that miss again and again show that the cached counts are out of date, and so age them, steeply:
    /// under steady traffic the cache remembers for long, and under shifting traffic it goes by recency.
    /// A scan's keys miss once each, and age nothing. A key counts for less the larger it is, since it may
    /// have been kept out for its size.
    pub(super) fn age_for_miss(&mut self, candidate: &Candidate<'_>) {
        let repeats = usize::from(candidate.count.saturating_sub(1));
        if repeats > 0 && self.could_hold(candidate.span()) {
            let usual_span = self.arena.bytes() / self.tables.len().max(1);
            let repeats = repeats.min(repeats * 2 * usual_span / candidate.span()).max(1);
            self.pass_time(repeats.pow(4) * HITS_PER_REPEATED_MISS);
        }
    }

    pub(super) fn evict(&mut self, location: Location) {
        let entry = self.arena.entry(location);
        let (name, count) = (entry.name(), entry.count(self.clock.epoch));
        if self.tables.remove(name, location) && count > 0 {
            self.ghosts.add(name, count, self.clock.epoch);
        }
        self.arena.free(location);
    }

    /// One step of emptying a segment, whose entries compete for places in the others. Repeated calls free
    /// everything.
    pub(super) fn release_memory(&mut self) {
        self.ghosts.approach(self.ghost_allowance().min(self.ghosts.bucket_bytes()));
        if self.arena.next_to_drain().is_none() {
            let Some(Victim { location, .. }) = self.next_victim() else { return };
            if !self.arena.is_shared(location.segment) {
                return self.evict(location);
            }
            hooks::probe("cache: a segment is given back");
            self.arena.start_draining(location.segment);
        }
        let mut copy = Vec::new();
        for _ in 0..MOST_DRAINED {
            let Some(location) = self.arena.next_to_drain() else { return };
            let entry = self.arena.entry(location);
            entry.0[..entry.span()].clone_into(&mut copy);
            let candidate = Entry(&copy).candidate(self.clock.epoch);
            let filed = self.tables.remove(candidate.name, location);
            self.arena.free(location);
            if filed
                && let Some(hole) =
                    self.displace(copy.len(), worth(candidate.count, copy.len()), Self::spare_room)
            {
                self.insert(hole, candidate);
            }
        }
    }

    fn insert(&mut self, hole: Location, candidate: Candidate<'_>) {
        candidate.write(self.arena.fill(hole, candidate.span()), self.clock.epoch);
        self.tables.insert(candidate.name, hole);
    }

    fn spare_room(&mut self, span: usize) -> Option<Location> {
        self.arena.spare_for(span)
    }

    /// A hole that costs no eviction.
    fn free_room(&mut self, span: usize) -> Option<Location> {
        let unspent = self.budget.saturating_sub(self.bytes());
        if self.is_large(span) {
            let size = allocated(span);
            return (size <= unspent).then(|| self.arena.grow(size, false))?;
        }
        self.spare_room(span).or_else(|| {
            // The margin lets tables grow without the new segment having to be given straight back.
            let unspent = unspent.saturating_sub(self.reserved + self.tables.bytes() / 16);
            if unspent < span {
                return None;
            }
            let size = self.segment_size().min(affordable(unspent));
            (size >= span.max(self.segment_size() / 4)).then(|| self.arena.grow(size, true))?
        })
    }

    fn declines(&mut self, claim: f32) -> bool {
        self.declined = self.declined.wrapping_add((claim <= self.bar).into());
        claim <= self.bar && !self.declined.is_multiple_of(DECLINES_PER_SEARCH)
    }

    /// Makes a hole at the expense of entries worth less than `claim`.
    fn contest(&mut self, span: usize, claim: f32) -> Option<Location> {
        if !self.is_large(span) {
            return self.displace(span, claim, Self::free_room);
        }
        for _ in 0..MOST_RELEASES {
            let victim = self.next_victim().filter(|victim| victim.worth < claim)?;
            self.reserved = allocated(span);
            if self.arena.is_shared(victim.location.segment) {
                self.release_memory();
            } else {
                self.evict(victim.location);
            }
            if let Some(hole) = self.free_room(span) {
                self.reserved = 0;
                return Some(hole);
            }
        }
        None
    }

    /// Evicts entries worth less than `claim`, and compacts, until `room` finds a hole.
    fn displace(
        &mut self,
        span: usize,
        claim: f32,
        room: fn(&mut Self, usize) -> Option<Location>,
    ) -> Option<Location> {
        for _ in 0..MOST_VICTIMS {
            if let Some(hole) = room(self, span) {
                return Some(hole);
            }
            let victim = self.next_victim()?;
            let segment = victim.location.segment;
            if self.arena.spare_for(span).is_some() {
                continue;
            } else if self.arena.is_worth_compacting(segment, span) {
                hooks::probe("cache: a segment was compacted");
                self.arena.compact(segment, |name, from, to| self.tables.relocate(name, from, to));
            } else if victim.worth < claim {
                self.evict(victim.location);
            } else {
                return None;
            }
        }
        None
    }

    /// `None` only if the arena is empty. A forgotten owner's entry is worth less than any claim.
    fn next_victim(&mut self) -> Option<Victim> {
        let mut least: Option<Victim> = None;
        let mut compared = 0;
        while compared < SAMPLE {
            let location = self.arena.advance()?;
            let entry = self.arena.entry(location);
            if entry.is_hole() {
                continue;
            }
            if !self.tables.has_owner(entry.name().owner) {
                self.bar = -1.0;
                return Some(Victim { location, worth: -1.0 });
            }
            let worth = worth(entry.count(self.clock.epoch), entry.span());
            if least.is_none_or(|least| worth < least.worth) {
                least = Some(Victim { location, worth });
            }
            compared += 1;
        }
        // The bar falls at once and rises slowly: a needless search costs less than a wrongly declined key.
        self.bar = (self.bar.max(0.0) * 0.875 + least?.worth * 0.125).min(least?.worth);
        least
    }

    fn segment_size(&self) -> usize {
        affordable(self.budget / 8).clamp(SMALLEST_SEGMENT, LARGEST_SHARED_SEGMENT)
    }

    fn could_hold(&self, span: usize) -> bool {
        allocated(span) <= self.budget - self.budget / 16
    }

    fn is_large(&self, span: usize) -> bool {
        span > self.segment_size() / 4
    }

    fn ghost_allowance(&self) -> usize {
        (self.tables.len() * GHOST_BYTES_PER_ENTRY).max(LEAST_GHOST_BYTES).min(self.budget / 32)
    }
}
