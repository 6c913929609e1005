//! One partition's receipts, and which sheet holds each.
//!
//! A batch that has new receipts overwrites the emptiest sheet, with those and with what is still needed of that sheet.
//! So a receipt that is soon acknowledged is written once, and one that lingers is seldom written again.
//!
//! S18: a receipt leaves the pool only if its sender has acknowledged it, or in a batch that saves a *floor* above the time at
//! which its write was first sent. A repeat from below the floor that has no receipt is never run. Nor is any,
//! once a sheet has been damaged.
//!
//! S54: while receipts are short of room, writes wait for their senders' acknowledgements, so that no young one is forgotten.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use tenure_host::hooks;
use tenure_partition::Error;

use super::annex::{Annex, Place};
use super::sheet::{self, FLOOR_BYTES, Floor, HEAD_BYTES, Id, SHEETS, Writes, Written};
use super::{Receipt, Senders, Sending};
use crate::view::Dependency;

/// Unless the pool's values are shorter.
const SHEET_BYTES: usize = 128 << 10;
/// More than this is saved without waiting for a write, or deleted without waiting to be overwritten.
pub(super) const TRIFLING_BYTES: usize = 2 << 10;
/// A reply up to this long always goes on a sheet.
const SHORT_REPLY_BYTES: usize = 128;
/// In a crowded ledger a sender may be this many writes ahead of its acknowledgements, or one for so many free bytes.
const LEAST_LEAD: usize = 8;
const FREE_BYTES_PER_LEAD: usize = 4 << 10;

/// What is known of a write's earlier sendings.
pub(crate) enum Earlier {
    NotRun,
    /// With the batch that it depends on.
    Told(Receipt, Dependency),
    /// Its reply is [wanted](Ledger::wanted) from the annex.
    Unread,
}

struct Kept {
    receipt: Written,
    first_sent_ms: u64,
    /// The batch that it would be undone with.
    batch: Dependency,
}

#[derive(Default)]
struct Pile {
    ids: Vec<Id>,
    bytes: usize,
}

impl Pile {
    fn push(&mut self, id: Id, bytes: usize) {
        self.ids.push(id);
        self.bytes += bytes;
    }

    fn discard(
        &mut self,
        kept: &mut FxHashMap<Id, Kept>,
        is_unwanted: impl Fn(Id, &FxHashMap<Id, Kept>) -> bool,
    ) {
        self.ids.retain(|&id| {
            let gone = is_unwanted(id, kept).then(|| kept.remove(&id).expect("each is kept"));
            self.bytes -= gone.as_ref().map_or(0, |gone| sheet::length_of(&gone.receipt));
            gone.is_none()
        });
    }

    fn discard_acknowledged(&mut self, kept: &mut FxHashMap<Id, Kept>, senders: &Senders) {
        self.discard(kept, |(sender, number), _| senders.has_acknowledged(sender, number));
    }
}

/// There is a floor above it.
fn time_of(sending: &Sending) -> u64 {
    sending.first_sent_ms.min(u64::MAX - 1)
}

/// A sheet that a batch in flight writes or deletes.
struct Rewrite {
    sheet: usize,
    added: Pile,
    stored_bytes: usize,
}

/// Each receipt is in exactly one pile.
pub(crate) struct Ledger {
    kept: FxHashMap<Id, Kept>,
    floor: Floor,
    /// No batch that was saved, or is in flight, has this floor.
    is_floor_unsaved: bool,
    /// What is still needed of each.
    sheets: [Pile; SHEETS],
    stored_bytes: [usize; SHEETS],
    flight: Vec<Rewrite>,
    staged: Pile,
    loose: Pile,
    /// No receipt is longer, and nor is the average sheet. So the emptiest sheet always has room for one more.
    half_sheet_bytes: usize,
    last_pruned: usize,
    wants_tidying: bool,
    annex: Annex,
    /// Its part of what all of the worker's receipts may take.
    share_bytes: usize,
    /// Of the senders, when all that they had acknowledged was last dropped.
    swept_edition: Option<u64>,
    /// The replies that repeats wait for.
    pub wanted: Vec<(Id, Place)>,
    /// A task will wake the jobs that wait for it.
    pub is_attended: bool,
}

impl Ledger {
    pub fn new(sheets: Vec<Result<Option<Bytes>, Error>>, annex: Annex, value_bytes: usize) -> Ledger {
        let mut ledger = Ledger {
            kept: FxHashMap::default(),
            floor: Floor::default(),
            is_floor_unsaved: false,
            sheets: Default::default(),
            stored_bytes: [0; SHEETS],
            flight: Vec::new(),
            staged: Pile::default(),
            loose: Pile::default(),
            half_sheet_bytes: (value_bytes.min(SHEET_BYTES) - FLOOR_BYTES) / 2,
            last_pruned: 0,
            wants_tidying: false,
            annex,
            share_bytes: usize::MAX,
            swept_edition: None,
            wanted: Vec::new(),
            is_attended: false,
        };
        let (mut stored, mut is_damaged) = (Vec::new(), false);
        for (number, read) in sheets.into_iter().enumerate() {
            let Some(read) = read.transpose() else { continue };
            let decoded = read.ok().and_then(|bytes| Some((bytes.len(), sheet::decode(&bytes)?)));
            is_damaged |= decoded.is_none();
            let (bytes, (floor, receipts)) = decoded.unwrap_or((usize::MAX, Default::default()));
            ledger.stored_bytes[number] = bytes;
            if !hooks::sabotaged("S18.floor") {
                ledger.floor.unix_ms = ledger.floor.unix_ms.max(floor.unix_ms);
                ledger.floor.has_lost |= floor.has_lost;
            }
            stored.extend(receipts.into_iter().map(|receipt| (number, receipt)));
        }
        if is_damaged {
            // That sheet's floor may have been above any of the others' receipts.
            let ends_ms = stored.iter().map(|(_, (_, first_sent_ms, _))| first_sent_ms.saturating_add(1));
            ledger.floor = Floor { unix_ms: ends_ms.fold(ledger.floor.unix_ms, u64::max), has_lost: true };
        }
        // One from below the floor may have been forgotten, and its write run since.
        stored.retain(|&(_, (_, first_sent_ms, _))| first_sent_ms >= ledger.floor.unix_ms);
        for (number, (id, first_sent_ms, receipt)) in stored {
            ledger.kept.entry(id).or_insert_with(|| {
                ledger.sheets[number].push(id, sheet::length_of(&receipt));
                if let Written::Annexed(place) = receipt {
                    ledger.annex.inherit(id, place);
                }
                Kept { receipt, first_sent_ms, batch: Dependency::None }
            });
        }
        ledger
    }

    pub fn bytes(&self) -> usize {
        let flying = self.flight.iter().map(|rewrite| &rewrite.added);
        self.sheets.iter().chain(flying).chain([&self.staged, &self.loose]).map(|pile| pile.bytes).sum()
    }

    fn most_bytes(&self) -> usize {
        SHEETS * self.half_sheet_bytes
    }

    /// Beyond this it is crowded.
    fn ample_bytes(&self) -> usize {
        self.share_bytes.min(self.most_bytes() / 4 * 3)
    }

    /// Long replies get only a part of the sheets, so that they never crowd them.
    pub fn needs_annex(&self, reply_bytes: usize) -> bool {
        reply_bytes > SHORT_REPLY_BYTES
            && (!self.fits_a_sheet(reply_bytes) || self.bytes() + reply_bytes > self.ample_bytes() / 3)
    }

    pub fn fits_a_sheet(&self, reply_bytes: usize) -> bool {
        HEAD_BYTES + reply_bytes <= self.half_sheet_bytes
    }

    pub fn can_annex(&self, reply_bytes: usize) -> bool {
        self.annex.room_for(reply_bytes).is_some()
    }

    /// Whether a write that has not run may do so now. A sender's oldest always may, so nobody waits for a sender that has died,
    /// nor for an acknowledgement that waits for the write itself.
    pub fn admits(&mut self, sending: &Sending, senders: &Senders) -> bool {
        let lead = sending.number.saturating_sub(senders.answered_below(sending.sender));
        let allows = |ledger: &Ledger| {
            let most_lead = || ledger.most_bytes().saturating_sub(ledger.bytes()) / FREE_BYTES_PER_LEAD;
            lead < LEAST_LEAD as u64
                || ledger.bytes() <= ledger.ample_bytes() && !ledger.annex.is_crowded()
                || lead < most_lead() as u64
        };
        // The channel that a repeat is named after has ended, and acknowledges no more.
        if sending.is_repeat || allows(self) {
            return true;
        }
        self.discard_acknowledged(senders);
        allows(self)
    }

    pub fn can_leave_loose(&self, bytes: usize) -> bool {
        self.loose.bytes + bytes <= TRIFLING_BYTES
    }

    pub fn find(&mut self, sending: &Sending, senders: &Senders) -> Earlier {
        let &Sending { sender, number, is_repeat, .. } = sending;
        let id = (sender, number);
        match self.kept.get(&id) {
            Some(Kept { receipt: Written::Whole(receipt), batch, .. }) => {
                Earlier::Told(receipt.clone(), *batch)
            }
            Some(&Kept { receipt: Written::Annexed(place), batch, .. }) => {
                let Some(receipt) = self.annex.take(id, batch == Dependency::None) else {
                    self.wanted.push((id, place));
                    return Earlier::Unread;
                };
                Earlier::Told(receipt, batch)
            }
            None if is_repeat && (self.floor.has_lost || time_of(sending) < self.floor.unix_ms)
                || senders.has_acknowledged(sender, number) =>
            {
                hooks::probe("store: a write's receipt may have been forgotten");
                Earlier::Told(Receipt::Forgotten, Dependency::None)
            }
            None => Earlier::NotRun,
        }
    }

    pub fn note_read(&mut self, id: Id, place: Place, receipt: Receipt) {
        self.annex.note_read(id, place, receipt);
    }

    /// The receipt that is returned must be issued at once, in the staged batch.
    pub fn annex(&mut self, sending: &Sending, reply: Bytes) -> Option<Written> {
        hooks::probe("store: a reply went to the annex");
        self.annex.add((sending.sender, sending.number), reply).map(Written::Annexed)
    }

    pub fn issue(&mut self, sending: &Sending, receipt: Written, batch: Dependency) {
        let (id, bytes) = ((sending.sender, sending.number), sheet::length_of(&receipt));
        assert!(bytes <= self.half_sheet_bytes, "the emptiest sheet has room for any receipt");
        let pile = if batch == Dependency::None { &mut self.loose } else { &mut self.staged };
        self.kept.entry(id).or_insert_with(|| {
            pile.push(id, bytes);
            Kept { receipt, first_sent_ms: time_of(sending), batch }
        });
    }

    /// Whether the next batch may leave before those in flight have ended: one sheet that they leave alone must suffice.
    pub fn can_overlap(&self) -> bool {
        let new_bytes = self.staged.bytes + self.loose.bytes;
        (0..SHEETS).any(|sheet| {
            self.sheets[sheet].bytes + new_bytes <= self.half_sheet_bytes && self.is_at_rest(sheet)
        })
    }

    /// What the next batch must write, or delete. It is in flight until [`Self::commit`] or [`Self::undo_flight`].
    pub fn launch(&mut self, senders: &Senders, must_write: bool) -> Writes {
        self.loose.discard_acknowledged(&mut self.kept, senders);
        let has_news = self.is_floor_unsaved || self.staged.bytes + self.loose.bytes > 0;
        if !(must_write || has_news) {
            return Vec::new();
        }
        let mut turns = (1..=SHEETS).map(|ahead| (self.last_pruned + ahead) % SHEETS);
        self.last_pruned = turns.find(|&sheet| self.sheets[sheet].bytes > 0).unwrap_or(0);
        self.sheets[self.last_pruned].discard_acknowledged(&mut self.kept, senders);
        if self.annex.replies() > 0 {
            self.discard_acknowledged(senders);
        }
        self.fit_within(self.most_bytes(), senders);
        self.sweep_annex();

        (self.is_floor_unsaved, self.wants_tidying) = (false, false);
        let mut new = std::mem::take(&mut self.loose.ids);
        new.append(&mut self.staged.ids);
        (self.loose.bytes, self.staged.bytes) = (0, 0);
        let mut writes = Vec::new();
        // The floor is saved even if there is nothing else to write.
        while writes.is_empty() || !new.is_empty() {
            writes.push(self.fill_emptiest(&mut new, senders));
        }
        for sheet in 0..SHEETS {
            if self.is_untidy(sheet) && self.is_at_rest(sheet) {
                self.flight.push(Rewrite { sheet, added: Pile::default(), stored_bytes: 0 });
                writes.push((sheet::key(sheet), None));
            }
        }
        self.annex.launch(&mut writes);
        writes
    }

    fn fill_emptiest(&mut self, new: &mut Vec<Id>, senders: &Senders) -> (sheet::Key, Option<Bytes>) {
        let at_rest = (0..SHEETS).filter(|&sheet| self.is_at_rest(sheet));
        let sheet = at_rest
            .min_by_key(|&sheet| self.sheets[sheet].bytes)
            .expect("each that was filled is over half full");
        self.sheets[sheet].discard_acknowledged(&mut self.kept, senders);
        let (mut bytes, mut added) = (sheet::begin(self.floor), Pile::default());
        for id in &self.sheets[sheet].ids {
            sheet::add(&mut bytes, *id, self.kept[id].first_sent_ms, &self.kept[id].receipt);
        }
        while bytes.len() <= FLOOR_BYTES + self.half_sheet_bytes
            && let Some(id) = new.pop()
        {
            let kept = self.kept.get_mut(&id).expect("each is kept");
            sheet::add(&mut bytes, id, kept.first_sent_ms, &kept.receipt);
            added.push(id, sheet::length_of(&kept.receipt));
            kept.batch = kept.batch.min(Dependency::Flying);
        }
        self.flight.push(Rewrite { sheet, added, stored_bytes: bytes.len() });
        (sheet::key(sheet), Some(bytes.into()))
    }

    fn is_at_rest(&self, sheet: usize) -> bool {
        self.flight.iter().all(|rewrite| rewrite.sheet != sheet)
    }

    fn is_untidy(&self, sheet: usize) -> bool {
        self.sheets[sheet].bytes == 0 && self.stored_bytes[sheet] > TRIFLING_BYTES
    }

    pub fn wants_tidying(&self) -> bool {
        self.wants_tidying
    }

    /// For the oldest batch in flight, which wrote this many.
    pub fn commit(&mut self, writes: usize) {
        if writes == 0 {
            return;
        }
        let sheets = writes - self.annex.commit();
        self.swept_edition = None;
        for Rewrite { sheet, added, stored_bytes } in self.flight.drain(..sheets) {
            added
                .ids
                .iter()
                .for_each(|id| self.kept.get_mut(id).expect("each is kept").batch = Dependency::None);
            self.sheets[sheet].ids.extend(added.ids);
            self.sheets[sheet].bytes += added.bytes;
            self.stored_bytes[sheet] = stored_bytes;
        }
    }

    /// Loose receipts stand, since their writes may have been answered.
    pub fn undo_flight(&mut self) {
        self.is_floor_unsaved |= !self.flight.is_empty();
        self.annex.undo_flight();
        for Rewrite { mut added, .. } in self.flight.drain(..) {
            added.discard(&mut self.kept, |id, kept| kept[&id].batch != Dependency::None);
            self.loose.ids.extend(added.ids);
            self.loose.bytes += added.bytes;
        }
    }

    pub fn undo_staged(&mut self) {
        if !hooks::sabotaged("S18.undone") {
            self.staged.discard(&mut self.kept, |_, _| true);
        }
    }

    /// Drops what is acknowledged, and what was first sent before `old_ms`, or before `stale_ms` if it is crowded.
    /// Returns whether a batch should leave, to give the pool its space back.
    pub fn prune(&mut self, senders: &Senders, [old_ms, stale_ms]: [u64; 2], share_bytes: usize) -> bool {
        (self.share_bytes, self.swept_edition) = (share_bytes, None);
        self.discard_acknowledged(senders);
        let is_crowded = self.bytes() > self.ample_bytes() || self.annex.is_crowded();
        self.forget_before(if is_crowded { stale_ms } else { old_ms });
        self.sweep_annex();
        self.kept.shrink_to(2 * self.kept.len());
        self.sheets.iter_mut().for_each(|pile| pile.ids.shrink_to(2 * pile.ids.len()));
        self.wants_tidying = (0..SHEETS).any(|sheet| self.is_untidy(sheet)) || self.annex.is_untidy();
        self.wants_tidying
    }

    fn discard_acknowledged(&mut self, senders: &Senders) {
        if self.swept_edition.replace(senders.edition) != Some(senders.edition) {
            let piles = self.sheets.iter_mut().chain([&mut self.loose]);
            piles.for_each(|pile| pile.discard_acknowledged(&mut self.kept, senders));
            self.sweep_annex();
        }
    }

    fn sweep_annex(&mut self) {
        self.annex.retain(|id| matches!(self.kept.get(&id), Some(Kept { receipt: Written::Annexed(_), .. })));
    }

    /// For more senders than [`Self::admits`] allows for.
    /// The oldest go first, by their senders' clocks. So one that is far ahead raises the floor only as a last resort.
    fn fit_within(&mut self, most_bytes: usize, senders: &Senders) {
        if self.bytes() <= most_bytes {
            return;
        }
        self.discard_acknowledged(senders);
        let lengths = self.kept.values().map(|kept| (kept.first_sent_ms, sheet::length_of(&kept.receipt)));
        let (mut lengths, mut bytes) = (Vec::from_iter(lengths), 0);
        lengths.sort_unstable();
        // With some to spare, so that this is seldom done.
        let is_beyond = |&(_, length): &(u64, usize)| {
            bytes += length;
            bytes > most_bytes / 4 * 3
        };
        if let Some((first_sent_ms, _)) = lengths.into_iter().rev().find(is_beyond) {
            self.forget_before(first_sent_ms + 1);
        }
    }

    /// The floor rises only as far as the receipts that go.
    fn forget_before(&mut self, unix_ms: u64) {
        let times = self.kept.values().map(|kept| kept.first_sent_ms);
        let Some(newest_ms) = times.filter(|&first_sent_ms| first_sent_ms < unix_ms).max() else { return };
        self.floor.unix_ms = self.floor.unix_ms.max(newest_ms + 1);
        self.is_floor_unsaved = true;
        for pile in self.sheets.iter_mut().chain([&mut self.loose, &mut self.staged]) {
            pile.discard(&mut self.kept, |id, kept| kept[&id].first_sent_ms < unix_ms);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Sheets = Vec<Result<Option<Bytes>, Error>>;

    fn read(sheets: &Sheets) -> Ledger {
        Ledger::new(sheets.clone(), Annex::new::<Error>(Ok(None), SHEET_BYTES), SHEET_BYTES)
    }

    /// Runs a write on an owner of its own, which saves its receipt.
    fn run(sheets: &mut Sheets, sending: &Sending) {
        let mut ledger = read(sheets);
        assert!(matches!(ledger.find(sending, &Senders::default()), Earlier::NotRun));
        ledger.issue(sending, Written::Whole(Receipt::Reply("done".into())), Dependency::Staged);
        for (key, bytes) in ledger.launch(&Senders::default(), true) {
            sheets[usize::from(key[1])] = Ok(bytes);
        }
    }

    fn repeat(sheets: &Sheets, sending: Sending) -> Option<Receipt> {
        match read(sheets).find(&Sending { is_repeat: true, ..sending }, &Senders::default()) {
            Earlier::Told(receipt, _) => Some(receipt),
            _ => None,
        }
    }

    #[test]
    fn no_time_ends_the_doubt_about_a_damaged_sheet_and_later_receipts_still_count() {
        let sent = |sender, first_sent_ms| Sending {
            sender,
            number: 0,
            first_sent_ms,
            is_repeat: false,
            answered_below: 0,
        };
        for first_sent_ms in [0, 1 << 41, 1 << 62, u64::MAX] {
            let (lost, later) = (sent(1, first_sent_ms), sent(2, 1 << 40));
            let mut sheets = vec![Ok(None); SHEETS];
            assert_eq!(repeat(&sheets, lost), None);
            run(&mut sheets, &lost);
            sheets[0] = Ok(Some("rot".into()));
            assert_eq!(repeat(&sheets, lost), Some(Receipt::Forgotten));
            run(&mut sheets, &later);
            assert!(sheets.iter().flatten().flatten().all(|sheet| sheet::decode(sheet).is_some()));
            assert_eq!(repeat(&sheets, lost), Some(Receipt::Forgotten));
            assert_eq!(repeat(&sheets, later), Some(Receipt::Reply("done".into())));
        }
    }
}
