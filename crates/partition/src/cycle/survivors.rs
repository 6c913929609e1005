//! Copying the live records out of victims. They stay on their own memory nodes, except in a repair.

use std::cmp::Reverse;

use tenure_host::hooks;
use tenure_pool::{Lane, MemberId, Members};

use super::Snapshot;
use super::resolve::Draft;
use super::spool::Spool;
use crate::expiry::review_at_ms;
use crate::format::manifest::Holding;
use crate::format::place::{Place, Pointer, Segment};
use crate::format::record::{self, Record};
use crate::segments::Cursor;
use crate::space::Promise;
use crate::{Error, Pacer, Partition};

pub(super) const BYTES_PER_SLICE: usize = 64 << 10;
/// A smaller record costs as much to copy as one of this size.
const LEAST_COST_BYTES: usize = 512;
/// Bounds the buffers on both sides, and the time for which one read holds up requests.
const BYTES_AT_ONCE: usize = 1 << 20;
const SEARCHED_PER_SLICE: usize = 64 << 10;
const SORTED_PER_SLICE: usize = 8 << 10;

pub(super) struct Survivors {
    pub spool: Spool,
    /// Where their victims are.
    pub source: Members,
    /// Where they go. `None` if there were no victims.
    pub pair: Option<Members>,
    pub rows: Rows,
    pub moved: Vec<(Pointer, Pointer)>,
    /// Of their victims.
    pub garbage_bytes: usize,
}

/// The rows of the draft that wait for the spool's segments to be claimed.
pub(super) enum Rows {
    /// One for each run.
    Whole(Vec<u32>),
    /// Each with the run that is its binder.
    Folded { member: MemberId, rows: Vec<(u32, usize)> },
}

impl Partition {
    pub(super) async fn copy_survivors(
        &self,
        snapshot: &Snapshot,
        draft: &mut Draft,
        promise: &mut Option<Promise>,
        pacer: &Pacer<'_>,
    ) -> Result<Survivors, Error> {
        let is_sound = |&open: &Cursor| {
            !self.segments().has_restarted(open)
                && self.segments().bad_copies.find(self.id, open.segment).is_none()
                && !self.needs_repair(open.segment)
                && !open
                    .segment
                    .members()
                    .into_iter()
                    .any(|member| self.segments().pool.is_out_of_service(member))
        };
        self.cleaner.borrow_mut().survivors.retain(is_sound);
        let replay_segment = Some(snapshot.end.segment).filter(|_| !hooks::sabotaged("S7.victim"));
        // Victims that found no room before promise nothing, or a full pool would never be called so.
        let is_second_try = self.cleaner.borrow().sat_out;
        let table = if self.cleaner.borrow_mut().sits_out() { &[] } else { &draft.table[..] };
        let mut victims =
            self.choose_victims(table, draft.clock, replay_segment, snapshot.chain.links.len() - 1);
        let is_before_replay = |&slot: &u32| draft.table[slot as usize].segment != snapshot.end.segment;
        assert!(
            victims.slots.iter().all(is_before_replay) || hooks::sabotaged("S7.victim"),
            "S7: victims lie wholly before the replay point"
        );
        self.cleaner.borrow_mut().left_victims = victims.cut_short;
        self.cleaner.borrow_mut().allowance = victims.allowance;
        if !victims.slots.is_empty() && !is_second_try {
            *promise = Some(self.site.space.promise_room());
        }
        if let Some(member) = victims.folded_on {
            return Box::pin(self.fold(draft, &victims, member, pacer)).await;
        }
        let source = victims.slots.first().map(|&slot| draft.table[slot as usize].segment.members());
        let pair = source.as_ref().and_then(|source| self.site.space.pair_for_survivors(self.id, source));
        victims.slots.retain(|_| pair.is_some());
        let is_on_pair = |open: &Cursor| pair.as_ref().is_some_and(|pair| open.segment.is_on(pair));
        let open = self.cleaner.borrow().survivors.iter().copied().find(is_on_pair);
        let spool = Spool::new(self.segments().geometry.segment_bytes, open);
        let mut survivors = Survivors {
            spool,
            source: source.unwrap_or_default(),
            pair,
            rows: Rows::Whole(Vec::new()),
            moved: Vec::new(),
            garbage_bytes: victims.garbage_bytes,
        };

        let live = live_records(draft, &victims.slots, pacer).await?;
        let cost = |(pointer, _): &(Pointer, _)| pointer.length().max(LEAST_COST_BYTES);
        let (mut rest, mut rest_bytes) = (&live[..], live.iter().map(cost).sum::<usize>());
        while !rest.is_empty() {
            let (most, mut bytes) = (pacer.take(rest_bytes.min(BYTES_AT_ONCE), BYTES_PER_SLICE).await?, 0);
            let within_bound = |record: &&_| {
                bytes += cost(record);
                bytes <= most
            };
            let count = rest.iter().take_while(within_bound).count().max(1);
            let batch = rest.split_off(..count).expect("they were counted");
            rest_bytes -= batch.iter().map(cost).sum::<usize>();
            let positions: Vec<_> = batch.iter().map(|&(_, position)| position as usize).collect();
            self.copy_records(draft, &positions, &mut survivors).await?;
        }
        let rest = victims.slots.iter().map(|&slot| &draft.table[slot as usize]);
        let unreadable = rest.filter(|left| left.live_bytes > 0).map(|left| (left.segment, left.live_bytes));
        self.cleaner.borrow_mut().left_behind.extend(unreadable);
        Ok(survivors)
    }

    /// Copies the records of the draft's entries at `positions`.
    async fn copy_records(
        &self,
        draft: &mut Draft,
        positions: &[usize],
        survivors: &mut Survivors,
    ) -> Result<(), Error> {
        let locations: Vec<_> =
            positions.iter().map(|&position| draft.locate(draft.entries[position].pointer)).collect();
        let (records, _) = self.segments().read_many(self.id, &locations, Lane::Bulk).await?;
        for ((&position, location), bytes) in positions.iter().zip(locations).zip(records) {
            let place = location.place(self.id);
            match Record::decode_indexed(&bytes, place).and_then(|record| Some((record, record.bytes()?))) {
                Some((record, bytes)) => {
                    survivors.copy(
                        draft,
                        position,
                        (bytes, place),
                        review_at_ms(&record.head, || record.value()),
                    );
                    let (counters, length) = (&self.segments().counters, bytes.len() as u64);
                    counters.survivor_bytes.update(|total| total + length);
                    if survivors.pair.as_ref().is_some_and(|pair| !location.segment.is_on(pair))
                        || self.needs_repair(location.segment)
                    {
                        counters.relocated_bytes.update(|total| total + length);
                    }
                }
                // It stays, and keeps its segment, so that reading it goes on giving an error.
                None => hooks::probe("cycle: a victim's record was unreadable"),
            }
        }
        Ok(())
    }
}

/// With their positions in the draft. Oldest victims first, so that records of one age stay together.
pub(super) async fn live_records(
    draft: &Draft,
    victims: &[u32],
    pacer: &Pacer<'_>,
) -> Result<Vec<(Pointer, u32)>, Error> {
    let mut by_slot = vec![None; draft.table.len()];
    victims.iter().for_each(|&slot| by_slot[slot as usize] = Some(Vec::new()));
    let (mut rest, mut positions) = (if victims.is_empty() { &[] } else { &draft.entries[..] }, 0..);
    while let Some(entries) = pacer.next(&mut rest, SEARCHED_PER_SLICE).await? {
        for (entry, position) in entries.iter().zip(&mut positions) {
            if let Some(live) = &mut by_slot[entry.pointer.slot as usize] {
                live.push((entry.pointer, position));
            }
        }
    }
    let (mut victims, mut all) = (victims.to_vec(), Vec::new());
    victims.sort_unstable_by_key(|&slot| (Reverse(draft.table[slot as usize].age(draft.clock)), slot));
    for mut live in victims.into_iter().filter_map(|slot| by_slot[slot as usize].take()) {
        pacer.take_all(live.len(), SORTED_PER_SLICE).await?;
        live.sort_unstable();
        all.append(&mut live);
    }
    Ok(all)
}

impl Survivors {
    pub fn folded_on(&self) -> Option<MemberId> {
        if let Rows::Folded { member, .. } = self.rows { Some(member) } else { None }
    }

    /// Once it is known where the spool's `runs` go.
    pub fn name_segments(&self, table: &mut [Holding], runs: &[Cursor]) {
        match &self.rows {
            Rows::Whole(slots) => {
                slots.iter().zip(runs).for_each(|(&slot, run)| table[slot as usize].segment = run.segment)
            }
            Rows::Folded { rows, .. } => {
                for &(slot, run) in rows {
                    let segment = &mut table[slot as usize].segment;
                    *segment = segment.folded_into(runs[run].segment.copies()[0]);
                }
            }
        }
    }

    fn copy(
        &mut self,
        draft: &mut Draft,
        position: usize,
        (record, place): (&[u8], Place),
        review_at_ms: u64,
    ) {
        let Rows::Whole(slots) = &mut self.rows else { unreachable!("a cycle either folds or copies") };
        let (run, offset, output) = self.spool.place(record.len());
        let start = output.len();
        output.extend_from_slice(record);
        record::relocate(&mut output[start..], place, Place::NOWHERE);

        let from = draft.entries[position].pointer;
        let source = &draft.table[from.slot as usize];
        let (written_at, age) = (source.written_at, source.age(draft.clock));
        if run == slots.len() {
            let open = self.spool.open().filter(|_| run == 0).map(|open| open.segment);
            let row =
                draft.table.iter().position(|holding| Some(holding.segment) == open).unwrap_or_else(|| {
                    draft.table.push(Holding::empty(Segment::NONE, written_at));
                    draft.table.len() - 1
                });
            slots.push(row as u32);
        }
        let to = Pointer::new(slots[run], offset, record.len());
        draft.table[from.slot as usize].live_bytes -= from.length() as u32;
        let holding = &mut draft.table[to.slot as usize];
        holding.live_bytes += to.length() as u32;
        if age < holding.age(draft.clock) {
            holding.written_at = written_at;
        }
        holding.review_at_ms.update(|at_ms| at_ms.min(review_at_ms));
        draft.entries[position].pointer = to;
        self.moved.push((from, to));
    }
}
