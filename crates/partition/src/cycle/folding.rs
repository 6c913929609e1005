//! C21: reclaiming garbage on one member of a pair, and leaving the other's copy as it is.
//!
//! The live records of the victims are packed into [binders](crate::format::binder) on the same member. They keep their
//! generation and offset, so one pointer still leads to both copies, and only its row of the table changes. So no value
//! goes to another member, and none has fewer copies at any time.

use futures_util::future::try_join_all;
use rustc_hash::FxHashMap;
use tenure_host::hooks;
use tenure_pool::{Lane, MemberId, Members, PoolError};

use super::resolve::Draft;
use super::spool::Spool;
use super::survivors::{BYTES_PER_SLICE, Rows, Survivors, live_records};
use super::victims::Victims;
use crate::format::binder::{Binder, Contents};
use crate::format::manifest::Holding;
use crate::format::place::{Pointer, SegmentCopy};
use crate::format::record::Record;
use crate::{Error, Pacer, Partition};

/// Bounds the time for which one read holds up requests.
const BYTES_AT_ONCE: usize = 256 << 10;

/// An entry's pointer, and its position in the draft.
type Live = (Pointer, u32);

struct Folding<'a> {
    partition: &'a Partition,
    member: MemberId,
    draft: &'a mut Draft,
    binders: Vec<Binder>,
    /// By victim's slot and binder, the row that its records there have now.
    rows: FxHashMap<(u32, usize), u32>,
    moved: Vec<(Pointer, Pointer)>,
}

impl Partition {
    /// Reads nothing from any other member.
    pub(super) async fn fold(
        &self,
        draft: &mut Draft,
        victims: &Victims,
        member: MemberId,
        pacer: &Pacer<'_>,
    ) -> Result<Survivors, Error> {
        let (segments, size) = (self.segments(), self.segments().geometry.segment_bytes);
        let live = live_records(draft, &victims.slots, pacer).await?;
        let mut holders = Vec::<(SegmentCopy, Vec<&[Live]>)>::new();
        for of_row in live.chunk_by(|left, right| left.0.slot == right.0.slot) {
            let copy = draft.locate(of_row[0].0).segment.copy_on(member).expect("victims are on one pair");
            match holders.iter_mut().rfind(|(known, _)| *known == copy) {
                Some((_, rows)) => rows.push(of_row),
                None => holders.push((copy, vec![of_row])),
            }
        }
        let (binders, rows, moved) = Default::default();
        let mut folding = Folding { partition: self, member, draft, binders, rows, moved };
        for holders in holders.chunks(BYTES_AT_ONCE.div_ceil(size)) {
            pacer.take_all(holders.len() * size, BYTES_PER_SLICE).await?;
            let reads =
                holders.iter().map(|(copy, _)| segments.read_span(copy.holder(), 0, size, Lane::Bulk));
            let all_bytes = self.unless_it_lags(Some(member), try_join_all(reads)).await??;
            for ((copy, rows), bytes) in holders.iter().zip(all_bytes) {
                let contents =
                    copy.is_folded().then(|| Contents::decode(&bytes, copy.holder()).unwrap_or_default());
                rows.iter().for_each(|live| folding.add_row(live, &bytes, contents.as_ref()));
            }
        }
        Ok(folding.finish(victims.garbage_bytes))
    }

    /// Drops work that needs only this `member` if that begins to lag, as work on a pair is dropped.
    pub(super) async fn unless_it_lags<T>(
        &self,
        member: Option<MemberId>,
        work: impl Future<Output = T>,
    ) -> Result<T, PoolError> {
        let (pool, mut compared) = (&self.segments().pool, Members::from_iter(member));
        if let Some(member) = member {
            compared.extend(
                pool.members().into_iter().find(|&other| other != member && self.site.space.is_fit(other)),
            );
        }
        pool.unless_one_lags(&compared, work).await
    }
}

impl Folding<'_> {
    /// `bytes` is the whole of the segment that holds the row's copy, with its `contents` if that is a binder.
    fn add_row(&mut self, live: &[Live], bytes: &[u8], contents: Option<&Contents>) {
        let (id, segment) = (self.partition.id, self.draft.locate(live[0].0).segment);
        let record_at = |&(pointer, _): &Live| {
            let location = pointer.within(segment);
            let offset = contents.map_or(Some(pointer.offset()), |contents| contents.offset_of(location))?;
            let record = Record::decode_indexed(bytes.get(offset..)?, location.place(id))?;
            record.value().and(record.bytes())
        };
        match live.iter().map(record_at).collect::<Option<Vec<_>>>() {
            Some(records) => live.iter().zip(records).for_each(|(&live, record)| self.add(live, record)),
            // C13: the copy stays as it is, and is counted, until a repair replaces it from the other.
            None => self.partition.segments().bad_copies.note(id, segment, self.member),
        }
    }

    fn add(&mut self, (from, position): Live, record: &[u8]) {
        let (segments, location) = (self.partition.segments(), self.draft.locate(from));
        let add_to = |binder: &mut Binder| binder.add(location, record, segments.geometry.segment_bytes);
        if !self.binders.last_mut().is_some_and(add_to) {
            self.binders.push(Binder::default());
            assert!(self.binders.last_mut().is_some_and(add_to), "a record fits an empty binder");
        }
        let table = &mut self.draft.table;
        let slot = *self.rows.entry((from.slot, self.binders.len() - 1)).or_insert_with(|| {
            let segment = location.segment.folded_into(SegmentCopy::unclaimed(self.member));
            table.push(Holding { segment, live_bytes: 0, ..table[from.slot as usize].clone() });
            table.len() as u32 - 1
        });
        table[from.slot as usize].live_bytes -= from.length() as u32;
        table[slot as usize].live_bytes += from.length() as u32;
        let to = Pointer { slot, ..from };
        self.draft.entries[position as usize].pointer = to;
        self.moved.push((from, to));
        segments.counters.survivor_bytes.update(|total| total + record.len() as u64);
    }

    fn finish(self, garbage_bytes: usize) -> Survivors {
        hooks::probe("cycle: copies were folded");
        let mut spool = Spool::new(self.partition.segments().geometry.segment_bytes, None);
        for (number, binder) in self.binders.into_iter().enumerate() {
            let (run, _, output) = spool.place(binder.length());
            assert_eq!(run, number, "a binder begins with what the last had no room for");
            binder.encode(output);
        }
        let rows = self.rows.into_iter().map(|((_, run), slot)| (slot, run)).collect();
        let members = Members::from_slice(&[self.member]);
        let rows = Rows::Folded { member: self.member, rows };
        Survivors {
            spool,
            source: members.clone(),
            pair: Some(members),
            rows,
            moved: self.moved,
            garbage_bytes,
        }
    }
}
