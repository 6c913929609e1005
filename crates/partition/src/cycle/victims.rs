//! Which segments are worth cleaning.
//!
//! No partition has a quota. Each sets its bar by how full it measures the memory node to be, so all of
//! them settle at the same bar, and garbage stays where it is dearest to remove.

use smallvec::SmallVec;
use tenure_host::hooks;
use tenure_pool::{Health, MemberId, Members};

use super::allowance::Allowance;
use crate::Partition;
use crate::format::manifest::Holding;
use crate::format::place::Segment;

/// With this share of a node free, only segments that are almost dead are cleaned.
const RELAXED_FREE_SHARE: f32 = 0.12;
/// With this share free, any garbage is. It is above the share at which puts are held back, so that they do not
/// wait for a cleaner that is still passing victims over.
const DESPERATE_FREE_SHARE: f32 = 0.03;
/// With more free, victims that have a copy out of reach wait, even while puts are short of room elsewhere.
const LOW_FREE_SHARE: f32 = 0.05;
const LEAST_LIVE_BAR: f32 = 0.04;
const MOST_LIVE_BAR: f32 = 0.93;
/// A victim this many times better than the bar is no accident of sampling, and needs no allowance.
const BARGAIN: f32 = 3.0;
/// Bounds a cycle's memory, and the burst that it adds to the memory node's journal.
const SURVIVOR_SEGMENTS: usize = 10;
/// For a repair that hurries.
const REPAIR_SEGMENTS: usize = 32;
/// However large the index is.
const MOST_SURVIVOR_SEGMENTS: usize = 128;

#[derive(Default)]
pub(super) struct Victims {
    /// All on one pair of memory nodes.
    pub slots: Vec<u32>,
    pub garbage_bytes: usize,
    /// More would have been worth it.
    pub cut_short: bool,
    /// What is left for the next cycle.
    pub allowance: Allowance,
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
        let (size, cleaner) = (self.segments().geometry.segment_bytes, self.cleaner.borrow());
        let mut worthy = self.rank(table, clock, open_log);
        self.drop_fruitless(table, &mut worthy);
        let Some(&(_, best, starved)) = worthy.first() else { return Victims::default() };

        let pair = table[best as usize].segment.members();
        let index_segments = self.index.borrow().checkpoint.page_bytes() / size;
        let is_hurried = self.needs_repair(table[best as usize].segment) && self.site.is_repair_hurried();
        let least = if is_hurried { REPAIR_SEGMENTS } else { SURVIVOR_SEGMENTS };
        let mut segments = (least + 4 * index_segments).min(MOST_SURVIVOR_SEGMENTS);
        if starved {
            let bundle = pair.iter().map(|&member| self.site.space.bundle(member)).min().unwrap_or(0);
            segments = bundle.saturating_sub(index_segments + 2).clamp(1, segments);
        }
        if self.needs_repair(table[best as usize].segment) {
            segments = segments.min(self.room_for_repair(&pair));
        }
        let mut room = size * segments;
        let allowance = cleaner.allowance.after(log_segments, cleaner.ended_at.elapsed());
        let mut victims = Victims { allowance, ..Victims::default() };
        for (worth, slot, _) in worthy {
            let holding = &table[slot as usize];
            let garbage = size.saturating_sub(holding.live_bytes as usize);
            let is_unpaced = worth >= BARGAIN || self.site.space.is_any_tight(&holding.segment.members());
            let mut allowance = victims.allowance;
            if !allowance.spend(garbage as f32 / size as f32) && !is_unpaced {
                continue;
            }
            match room.checked_sub(holding.live_bytes as usize).filter(|_| holding.segment.is_on(&pair)) {
                Some(left) => {
                    (room, victims.allowance) = (left, allowance);
                    victims.slots.push(slot);
                    victims.garbage_bytes += garbage;
                }
                None => victims.cut_short = true,
            }
        }
        if !victims.cut_short {
            victims.allowance = victims.allowance.without_savings();
        }
        victims
    }

    /// In segments. A cycle that asks for more than its destination has gets none, and other cycles ask too.
    fn room_for_repair(&self, source: &[MemberId]) -> usize {
        let (space, pool) = (&self.site.space, &self.segments().pool);
        let free = |member| (space.free_share(member) * pool.segment_count(member) as f32) as usize;
        let destination = space.pair_for_survivors(self.id, source).unwrap_or_default();
        destination.into_iter().map(|member| free(member) / 4).min().unwrap_or(0).max(1)
    }

    /// S10: a starved pair is cleaned out of its reserve, which deletes need too. So its victims wait until together
    /// they would free a segment more than they take. Nor do they stand in the way of another pair's.
    fn drop_fruitless(&self, table: &[Holding], worthy: &mut Vec<(f32, u32, bool)>) {
        let (size, cleaner) = (self.segments().geometry.segment_bytes, self.cleaner.borrow());
        let mut gains = SmallVec::<[(Members, usize); 3]>::new();
        for &(_, slot, _) in worthy.iter().filter(|(_, _, starved)| *starved) {
            let Holding { segment, live_bytes, .. } = table[slot as usize];
            let known = gains.iter().position(|(pair, _)| segment.is_on(pair)).unwrap_or_else(|| {
                gains.push((segment.members(), cleaner.room_on(&segment.members(), size)));
                gains.len() - 1
            });
            gains[known].1 += size.saturating_sub(live_bytes as usize);
        }
        gains.retain(|(_, gain)| *gain < size);
        worthy.retain(|&(_, slot, starved)| {
            !starved || !gains.iter().any(|(pair, _)| table[slot as usize].segment.is_on(pair))
        });
    }

    /// The segments that clear their node's bar, best first: how many times over, the slot, and whether the node
    /// is starved. Those that are still being written to are spared.
    fn rank(&self, table: &[Holding], clock: u32, open_log: Option<Segment>) -> Vec<(f32, u32, bool)> {
        let size = self.segments().geometry.segment_bytes;
        let (cleaner, ceiling) = (self.cleaner.borrow(), self.live_ceiling());
        let debtors_ceiling = self.debtors_ceiling();
        let mut bars = SmallVec::<[(Members, Option<(f32, bool)>); 3]>::new();
        let (mut worthy, may_repair) = (Vec::new(), self.site.may_repair());
        for (holding, slot) in table.iter().zip(0u32..) {
            if cleaner.has_nothing_to_copy(holding)
                || open_log == Some(holding.segment)
                || cleaner.is_filling(holding.segment)
            {
                continue;
            }
            if may_repair && self.needs_repair(holding.segment) {
                // A cycle takes one pair's victims, and under load some other pair always has a bargain.
                worthy.push((f32::INFINITY, slot, false));
                continue;
            }
            let known = bars.iter().position(|(pair, _)| holding.segment.is_on(pair)).unwrap_or_else(|| {
                bars.push((holding.segment.members(), self.bar(&holding.segment.members())));
                bars.len() - 1
            });
            let Some((bar, starved)) = bars[known].1 else { continue };
            // What has lasted is likely to go on lasting, so old garbage is worth more than young.
            let age = holding.age(clock) as f32 / table.len() as f32;
            let weight = age.sqrt().clamp(if starved { 1.0 } else { 0.35 }, 1.6);
            let live = holding.live_bytes as f32 / size as f32;
            let worth = weight * (1.0 - live) / live / bar;
            if worth >= 1.0 && live <= ceiling {
                worthy.push((worth, slot, starved));
            } else if starved && debtors_ceiling.is_some_and(|ceiling| live <= ceiling) {
                hooks::probe("cycle: thin garbage was worth cleaning, to repay the reserve");
                // After all the others, and by garbage alone: an old segment that is nearly full frees nothing.
                worthy.push((1.0 - live, slot, starved));
            } else if hooks::provoke("cycle: any victim") {
                worthy.push((BARGAIN, slot, starved));
            }
        }
        worthy.sort_by(|left, right| right.0.total_cmp(&left.0));
        worthy
    }

    /// The share of the victims that is garbage, if cleaning alone would pay for rewriting the index.
    pub(super) fn worthwhile_garbage(&self) -> Option<f32> {
        let (checkpoint, log) = (self.index.borrow().checkpoint.clone(), self.log.borrow());
        let victims =
            self.choose_victims(&checkpoint.manifest.table, log.chain.open_slot(), Some(log.end.segment), 0);
        let size = self.segments().geometry.segment_bytes;
        let pays = victims.cut_short || victims.garbage_bytes >= size * 3 / 2 + checkpoint.page_bytes();
        pays.then(|| victims.garbage_bytes as f32 / (victims.slots.len() * size) as f32)
    }

    /// Records are moved whole, so a packed segment may have room for almost one more. Copying a segment
    /// that is fuller than this might gain nothing, again and again.
    fn live_ceiling(&self) -> f32 {
        let (manifest, geometry) = (&self.index.borrow().checkpoint.manifest, self.segments().geometry);
        let live_bytes: u64 = manifest.table.iter().map(|holding| u64::from(holding.live_bytes)).sum();
        let usual_record = (live_bytes / manifest.keys.all().max(1)).min(geometry.largest_fragment() as u64);
        MOST_LIVE_BAR.min(0.99 - usual_record as f32 / geometry.segment_bytes as f32)
    }

    /// The least garbage per live byte that is worth cleaning on this pair, and whether it is starved. `None` if its
    /// victims must wait.
    fn bar(&self, pair: &[MemberId]) -> Option<(f32, bool)> {
        let (space, pool) = (&self.site.space, &self.segments().pool);
        let in_reach: Members =
            pair.iter().copied().filter(|&member| pool.health(member) != Health::Down).collect();
        let (free, starved) =
            (space.least_free_share(&in_reach), in_reach.iter().any(|&member| space.is_starved(member)));
        // C11: a failure alone copies nothing. Nor may a cycle wait for a node that lags, or puts would too.
        let is_ailing = pair.iter().any(|&member| pool.health(member) != Health::Sound);
        if is_ailing && !hooks::sabotaged("C11.waits") {
            space.note_spared();
            if !space.may_relocate() || free >= LOW_FREE_SHARE && !starved {
                return None;
            }
            hooks::probe("cycle: space was too low to wait for a copy");
        }
        let live = ((RELAXED_FREE_SHARE - free) / (RELAXED_FREE_SHARE - DESPERATE_FREE_SHARE))
            .clamp(LEAST_LIVE_BAR, MOST_LIVE_BAR);
        Some(((1.0 - live) / live, starved))
    }
}
