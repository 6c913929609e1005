//! Which segments are worth cleaning, on the [terms](super::terms) of their pair.

mod young;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tenure_host::hooks;
use tenure_pool::{MemberId, Members};

use super::allowance::Allowance;
use super::terms::{MOST_LIVE_BAR, Terms};
use crate::Partition;
use crate::format::binder::Binder;
use crate::format::manifest::Holding;
use crate::format::place::{Segment, SegmentCopy};

/// A victim this many times better than the bar is no accident of sampling, and needs no allowance.
const BARGAIN: f32 = 3.0;
/// Bounds a cycle's memory, and the burst that it adds to the memory node's journal.
const SURVIVOR_SEGMENTS: usize = 10;
/// One that is late has a longer log to make up for, and may take up to twice that.
const SURVIVORS_PER_LOG_SEGMENT: usize = 2;
/// For folding, and for a repair that hurries.
const LARGE_CYCLE_SEGMENTS: usize = 32;
/// However large the index is.
const MOST_SURVIVOR_SEGMENTS: usize = 128;

#[derive(Default)]
pub(super) struct Victims {
    /// All on one pair of memory nodes.
    pub slots: Vec<u32>,
    /// C21: the member whose copies are to be folded, if the other's stay.
    pub folded_on: Option<MemberId>,
    pub live_bytes: usize,
    pub garbage_bytes: usize,
    /// More would have been worth it.
    pub cut_short: bool,
    /// What is left for the next cycle.
    pub allowance: Allowance,
}

/// What a cycle's log adds to its partition.
#[derive(Clone, Copy, Default)]
struct Growth {
    log_segments: usize,
    rows: usize,
}

impl Growth {
    /// As a share of the partition, once so many segments' worth of garbage is reclaimed.
    fn after(self, reclaimed: f32) -> f32 {
        (self.log_segments as f32 - reclaimed) / self.rows.max(1) as f32
    }
}

/// One member's segment, with the rows that keep it in use. There are several only where copies are folded.
struct Candidate {
    slots: SmallVec<[u32; 4]>,
    live_bytes: usize,
    /// How many times over it clears the bar.
    worth: f32,
}

/// Candidates that one cycle can take together.
struct Class {
    pair: Members,
    is_folded: bool,
    is_repair: bool,
    /// `None` for a repair, and for those that must wait.
    terms: Option<Terms>,
    /// The best first.
    worthy: Vec<Candidate>,
}

impl Partition {
    /// Takes the worthiest segments that fit one cycle and its allowance. `clock` counts log segments, as
    /// `written_at` does. The cycle covers `log_segments` of the log.
    pub(super) fn choose_victims(
        &self,
        table: &[Holding],
        clock: u32,
        open_log: Option<Segment>,
        log_segments: usize,
    ) -> Victims {
        let cleaner = self.cleaner.borrow();
        let allowance = cleaner.allowance.after(log_segments, cleaner.ended_at.elapsed());
        let growth = Growth { log_segments, rows: table.len() };
        let mut classes = self.rank(table, clock, open_log, growth).into_iter().peekable();
        if classes.peek().is_none() {
            return Victims::default();
        }
        let taken = classes.find_map(|class| self.take_from(&class, allowance, growth));
        let mut victims = taken.unwrap_or(Victims { allowance, ..Victims::default() });
        victims.cut_short = victims.cut_short
            || classes.any(|class| self.take_from(&class, victims.allowance, Growth::default()).is_some());
        if !victims.cut_short {
            victims.allowance = victims.allowance.without_savings();
        }
        victims
    }

    /// `None` if they must wait, so that they do not stand in the way of another class's.
    fn take_from(&self, class: &Class, allowance: Allowance, growth: Growth) -> Option<Victims> {
        let (size, terms) = (self.segments().geometry.segment_bytes, class.terms.as_ref());
        let folded_on = terms.filter(|terms| terms.folds).map(|terms| terms.member);
        let room = size * self.room_for_survivors(class, growth.log_segments);
        let mut victims = Victims { folded_on, allowance, ..Victims::default() };
        for Candidate { slots, live_bytes, worth } in &class.worthy {
            let (garbage, mut allowance) = (size.saturating_sub(*live_bytes), victims.allowance);
            let growth = growth.after(victims.garbage_bytes as f32 / size as f32);
            if terms.is_some_and(|terms| !terms.is_starved && worth * terms.bar(0.0) < terms.bar(growth)) {
                break;
            }
            let is_unpaced = *worth >= BARGAIN || terms.is_some_and(|terms| terms.is_tight || terms.folds);
            if !allowance.spend(garbage as f32 / size as f32) && !is_unpaced {
                break;
            }
            if victims.live_bytes + size.min(*live_bytes) > room {
                victims.cut_short = true;
                continue;
            }
            victims.slots.extend(slots);
            victims.live_bytes += live_bytes;
            victims.garbage_bytes += garbage;
            victims.allowance = allowance;
        }
        (!victims.slots.is_empty() && self.gains_room(class, &victims)).then_some(victims)
    }

    /// C22: whether the victims would free a segment more than their survivors take. A pair that has room need not do so in
    /// each cycle, since the next goes on in the same segment. A starved one is cleaned out of its reserve, which deletes need too.
    fn gains_room(&self, class: &Class, victims: &Victims) -> bool {
        let size = self.segments().geometry.segment_bytes;
        match class.terms {
            Some(Terms { folds: true, .. }) => {
                let record = self.usual_record_bytes().max(1.0);
                let held = self.fullest_segment() * size as f32 * record
                    / (record + Binder::BYTES_PER_EXTENT as f32);
                let binders = (victims.live_bytes as f32 / held).ceil() as usize;
                binders < (victims.live_bytes + victims.garbage_bytes) / size
                    || hooks::provoke("cycle: any victim")
            }
            Some(Terms { is_starved: true, .. }) => {
                let garbage = class.worthy.iter().map(|candidate| size.saturating_sub(candidate.live_bytes));
                garbage.sum::<usize>() + self.cleaner.borrow().room_on(&class.pair, size) >= size
            }
            _ => true,
        }
    }

    /// In segments.
    fn room_for_survivors(&self, class: &Class, log_segments: usize) -> usize {
        let index_segments =
            self.index.borrow().checkpoint.page_bytes() / self.segments().geometry.segment_bytes;
        let is_hurried = class.is_repair && self.site.is_repair_hurried();
        // The last binder is left part empty, so folding takes more victims to gain.
        let folds = class.terms.as_ref().is_some_and(|terms| terms.folds);
        let least = if is_hurried || folds { LARGE_CYCLE_SEGMENTS } else { SURVIVOR_SEGMENTS };
        let for_log = (SURVIVORS_PER_LOG_SEGMENT * log_segments).min(2 * SURVIVOR_SEGMENTS);
        let segments = (least + 4 * index_segments).clamp(for_log, MOST_SURVIVOR_SEGMENTS);
        match class.terms {
            Some(Terms { is_starved: true, member, .. }) => {
                let written = if folds { &[member] } else { &class.pair[..] };
                let bundle = written.iter().map(|&member| self.site.space.bundle(member)).min().unwrap_or(0);
                bundle.saturating_sub(index_segments + 2).clamp(1, segments)
            }
            Some(_) => segments,
            None => segments.min(self.room_for_repair(&class.pair)),
        }
    }

    /// In segments. A cycle that asks for more than its destination has gets none, and other cycles ask too.
    fn room_for_repair(&self, source: &[MemberId]) -> usize {
        let (space, pool) = (&self.site.space, &self.segments().pool);
        let free = |member| (space.free_share(member) * pool.segment_count(member) as f32) as usize;
        let destination = space.pair_for_survivors(self.id, source).unwrap_or_default();
        destination.into_iter().map(|member| free(member) / 4).min().unwrap_or(0).max(1)
    }

    /// The classes that have segments which clear their bar, the one with the best first. Segments that are still being
    /// written to are spared.
    fn rank(&self, table: &[Holding], clock: u32, open_log: Option<Segment>, growth: Growth) -> Vec<Class> {
        let size = self.segments().geometry.segment_bytes;
        let (cleaner, ceiling) = (self.cleaner.borrow(), self.fullest_segment().min(MOST_LIVE_BAR));
        let (debtors_ceiling, last_chance) = (self.debtors_ceiling(), self.last_chance());
        let weigh = |class: &mut Class, slots: &[u32]| {
            let rows = || slots.iter().map(|&slot| &table[slot as usize]);
            let live_bytes = rows().map(|holding| holding.live_bytes as usize).sum();
            let live = live_bytes as f32 / size as f32;
            // A cycle takes one class, and under load some other always has a bargain.
            let worth = class.terms.as_ref().map_or(f32::INFINITY, |terms| {
                // What has lasted is likely to go on lasting, so old garbage is worth more than young.
                let age = table[slots[0] as usize].age(clock);
                let weight = (age as f32 / table.len() as f32)
                    .sqrt()
                    .clamp(if terms.is_starved { 1.0 } else { 0.35 }, 1.6);
                let is_bad = |row: &Holding| {
                    self.segments().bad_copies.lack(self.id, row.segment).may_be_on(terms.member)
                };
                match weight * (1.0 - live) / live / terms.bar(0.0) {
                    _ if terms.folds && rows().any(is_bad) => 0.0,
                    worth if worth * terms.bar(0.0) >= terms.bar(growth.after(0.0)) && live <= ceiling => {
                        worth
                    }
                    _ if !terms.is_tight
                        && !terms.is_starved
                        && !terms.folds
                        && live <= ceiling
                        && last_chance.takes(age, live) =>
                    {
                        // It just clears the bar, so it is paced.
                        2.0 - live
                    }
                    _ if terms.is_starved && debtors_ceiling.is_some_and(|ceiling| live <= ceiling) => {
                        hooks::probe("cycle: thin garbage was worth cleaning, to repay the reserve");
                        // After all the others, and by garbage alone: an old segment that is nearly full frees nothing.
                        1.0 - live
                    }
                    _ if hooks::provoke("cycle: any victim") => BARGAIN,
                    _ => 0.0,
                }
            });
            class.worthy.extend((worth > 0.0).then(|| Candidate { slots: slots.into(), live_bytes, worth }));
        };
        let (mut classes, may_repair) = (Vec::<Class>::new(), self.site.may_repair());
        let mut shared = FxHashMap::<(usize, SegmentCopy), SmallVec<[u32; 4]>>::default();
        for (holding @ &Holding { segment, .. }, slot) in table.iter().zip(0u32..) {
            if cleaner.has_nothing_to_copy(holding)
                || open_log == Some(segment)
                || cleaner.is_filling(segment)
            {
                continue;
            }
            let (is_folded, is_repair) = (segment.is_folded(), may_repair && self.needs_repair(segment));
            let is_its = |class: &Class| {
                (class.is_folded, class.is_repair) == (is_folded, is_repair) && segment.is_on(&class.pair)
            };
            let number = classes.iter().position(is_its).unwrap_or_else(|| {
                let pair = segment.members();
                let terms = if is_repair { None } else { self.terms(&pair, is_folded) };
                classes.push(Class { pair, is_folded, is_repair, terms, worthy: Vec::new() });
                classes.len() - 1
            });
            match classes[number].terms.as_ref().and_then(|terms| segment.copy_on(terms.member)) {
                Some(copy) if is_folded => shared.entry((number, copy)).or_default().push(slot),
                None if !is_repair => {}
                _ => weigh(&mut classes[number], &[slot]),
            }
        }
        shared.into_iter().for_each(|((number, _), slots)| weigh(&mut classes[number], &slots));
        classes.retain(|class| !class.worthy.is_empty());
        let best_first = |left: &Candidate, right: &Candidate| right.worth.total_cmp(&left.worth);
        classes.iter_mut().for_each(|class| class.worthy.sort_by(best_first));
        classes.sort_by(|left, right| best_first(&left.worthy[0], &right.worthy[0]));
        classes
    }

    /// The share of the victims that is garbage, if cleaning alone would pay for rewriting the index.
    pub(super) fn worthwhile_garbage(&self) -> Option<f32> {
        let (checkpoint, log) = (self.index.borrow().checkpoint.clone(), self.log.borrow());
        let victims =
            self.choose_victims(&checkpoint.manifest.table, log.chain.open_slot(), Some(log.end.segment), 0);
        let size = self.segments().geometry.segment_bytes;
        let pays = victims.cut_short || victims.garbage_bytes >= size * 3 / 2 + checkpoint.page_bytes();
        pays.then(|| victims.garbage_bytes as f32 / (victims.garbage_bytes + victims.live_bytes) as f32)
    }

    /// Records are moved whole, so a packed segment may have room for almost one more. Copying a segment
    /// that is fuller than this might gain nothing, again and again.
    fn fullest_segment(&self) -> f32 {
        0.99 - self.usual_record_bytes() / self.segments().geometry.segment_bytes as f32
    }

    fn usual_record_bytes(&self) -> f32 {
        let (manifest, geometry) = (&self.index.borrow().checkpoint.manifest, self.segments().geometry);
        let live_bytes: u64 = manifest.table.iter().map(|holding| u64::from(holding.live_bytes)).sum();
        (live_bytes / manifest.keys.all().max(1)).min(geometry.largest_fragment() as u64) as f32
    }
}
