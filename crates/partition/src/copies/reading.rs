//! Reading all that a partition needs of each copy. Clients read only one, and a [check](super::check) only the end,
//! so nothing else finds damage in the middle of the other.
//!
//! An owner reads every member's copies once for each run of `repair`. It also reads those of a member that an earlier
//! owner found lacking, because a root says how much is bad but not where. Cycles go on meanwhile: each copy that
//! they write is new, and a finding counts only if its copy is still in use afterwards.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join_all;
use tenure_host::{hooks, now, sleep, spawn};
use tenure_pool::{Lane, MemberId, PartitionId};

use super::is_gone;
use crate::error::if_readable;
use crate::format::footer::Footer;
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::place::{Location, Place, Segment, SegmentCopy};
use crate::format::record::{self, Kind, Record};
use crate::format::root::{CopyCheck, Lack, Reading};
use crate::index::{Checkpoint, PAGES_AT_ONCE};
use crate::log::Chain;
use crate::segments::Segments;
use crate::{Error, Partition};

const BYTES_AT_ONCE: usize = 1 << 20;
/// A worker that has clients rests this many times as long as it read.
const BUSY_REST: u32 = 3;
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Readings {
    /// By member that this owner has read: the operator's latest request when it began.
    requests: BTreeMap<MemberId, u64>,
    /// As the root had it before this owner's first check.
    inherited: OnceCell<CopyCheck>,
    is_under_way: bool,
}

/// What is needed of one segment, beside its header.
#[derive(Default)]
struct Needs {
    /// The offset and length of each record that a checkpoint has or points at.
    records: Vec<(u32, u32)>,
    log: Option<LogEnd>,
}

#[derive(Clone, Copy)]
enum LogEnd {
    Footer,
    At(u32),
}

impl Needs {
    /// By segment, for those that have two copies. The log is saved up to `end` in its last.
    async fn of(
        segments: &Segments,
        checkpoint: &Checkpoint,
        (chain, end): (&Chain, u32),
    ) -> Result<Vec<(Segment, Needs)>, Error> {
        let mut all = BTreeMap::<Segment, Needs>::new();
        for (link, slot) in chain.with_slots() {
            let end = if slot == chain.open_slot() { Some(end) } else { link.run_end };
            all.entry(link.segment).or_default().log = Some(end.map_or(LogEnd::Footer, LogEnd::At));
        }
        let mut note = |at: Location| all.entry(at.segment).or_default().records.push((at.offset, at.length));
        checkpoint.own_records().for_each(&mut note);
        let pages = checkpoint.manifest.pages.len();
        for first in (0..pages).step_by(PAGES_AT_ONCE) {
            let entries = checkpoint.entries(segments, first..pages.min(first + PAGES_AT_ONCE)).await?;
            entries.into_iter().for_each(|entry| note(checkpoint.locate(entry.pointer)));
        }
        Ok(all.into_iter().filter(|(segment, _)| segment.copies().len() > 1).collect())
    }

    /// `bytes` is the whole of one copy.
    fn are_in(&self, bytes: &[u8], id: PartitionId, segment: Segment, copy: SegmentCopy) -> bool {
        let place = |offset| Place::new(id, segment, offset);
        let is_held = |header: Header| {
            matches!(header.state, State::Claimed { .. }) && header.generation() == segment.generation
        };
        // An old disk may show the marker that a record replaced.
        let is_whole = |record: &Record<'_>| record.head.kind != Kind::Marker && record.value().is_some();
        let has_record = |&(offset, length): &(u32, u32)| {
            let (start, end) = (offset as usize, bytes.len().min((offset + length) as usize));
            let record = bytes.get(start..end).and_then(|bytes| Record::decode(bytes, place(start)));
            record.is_some_and(|record| is_whole(&record))
        };
        let has_log = |end| {
            let mut log = record::walk(&bytes[HEADER_BYTES..], HEADER_BYTES, place)
                .take_while(|(_, record)| is_whole(record));
            match end {
                LogEnd::At(end) if end as usize <= HEADER_BYTES => true,
                LogEnd::At(end) => log.any(|(offset, record)| offset + record.length() == end as usize),
                LogEnd::Footer => log.any(|(offset, record)| {
                    record.head.kind == Kind::Footer && Footer::hint(bytes) == Some(offset)
                }),
            }
        };
        // A binder's header is checked by every read of it.
        (copy.is_folded()
            || Header::decode(&bytes[..HEADER_BYTES], copy.member, copy.index).is_some_and(is_held))
            && self.records.iter().all(has_record)
            && self.log.is_none_or(has_log)
    }
}

impl Partition {
    /// Has the copies that are due read, in their turn among this worker's partitions.
    pub(crate) fn tend_reading(self: &Rc<Self>) {
        if self.cleaner.borrow().checks.readings.is_under_way || self.members_to_read().is_empty() {
            return;
        }
        self.cleaner.borrow_mut().checks.readings.is_under_way = true;
        let (site, weak) = (self.site.clone(), Rc::downgrade(self));
        spawn(async move {
            let turn = site.repair_pace.reading.lock().await;
            let Some(partition) = weak.upgrade() else { return };
            let (members, request) = (partition.members_to_read(), site.segments.pool.reading_request());
            let outcome = partition.read_copies(&members).await;
            drop(turn);
            match outcome {
                Ok(()) => {
                    let read = members.into_iter().map(|member| (member, request));
                    partition.cleaner.borrow_mut().checks.readings.requests.extend(read);
                }
                Err(error) => {
                    tracing::debug!(partition = partition.id, "a reading of copies was put off: {error}");
                    sleep(PAUSE_AFTER_FAILURE).await;
                }
            }
            partition.cleaner.borrow_mut().checks.readings.is_under_way = false;
        });
    }

    /// The members in use that are not gone, and that this owner has not read for a request that `suffices`.
    fn unread_members(&self, suffices: impl Fn(u64) -> bool) -> BTreeSet<MemberId> {
        let (mut members, pool, cleaner) =
            (self.members_in_use(), &self.segments().pool, self.cleaner.borrow());
        let is_read = |member| cleaner.checks.readings.requests.get(&member).copied().is_some_and(&suffices);
        members.retain(|&member| !is_gone(pool, member) && !is_read(member));
        members
    }

    /// Those where an earlier owner may have found bad copies that this one does not know of.
    pub(super) fn suspects(&self) -> BTreeSet<MemberId> {
        let inherited =
            *self.cleaner.borrow().checks.readings.inherited.get_or_init(|| self.authority.root().check);
        if inherited.lack == Lack::None {
            return BTreeSet::new();
        }
        let mut members = self.unread_members(|_| true);
        members.retain(|&member| inherited.lack.may_be_on(member) && inherited.has(member));
        members
    }

    /// The operator's latest request, if it has been carried out.
    pub(super) fn finished_reading(&self) -> Option<Reading> {
        let request = self.segments().pool.reading_request();
        self.unread_members(|read| read == request).is_empty().then(|| Reading::of(request))
    }

    fn members_to_read(&self) -> BTreeSet<MemberId> {
        let (pool, request) = (&self.segments().pool, self.segments().pool.reading_request());
        let is_asked = pool.is_repair_wanted() && self.authority.root().check.reading != Reading::of(request);
        let mut members =
            if is_asked { self.unread_members(|read| read == request) } else { self.suspects() };
        members.retain(|&member| !pool.is_out_of_service(member) && pool.layout().copies > 1);
        members
    }

    async fn read_copies(&self, members: &BTreeSet<MemberId>) -> Result<(), Error> {
        let (segments, size) = (self.segments(), self.segments().geometry.segment_bytes);
        if members.is_empty() {
            return Ok(());
        }
        let list = async || {
            let checkpoint = self.index.borrow().checkpoint.clone();
            let (chain, end) = (self.log.borrow().chain.clone(), self.log.borrow().end.offset);
            Needs::of(segments, &checkpoint, (&chain, end)).await
        };
        let needs = self.despite_cleaning(list).await?;
        let may_complete = self.authority.root().check.has_lone_batch && !hooks::sabotaged("C8.complete");
        let is_due = |&(segment, _, copy): &(Segment, &Needs, SegmentCopy)| {
            members.contains(&copy.member)
                && (may_complete || !segments.bad_copies.lack(self.id, segment).may_be_on(copy.member))
        };
        let copies = needs
            .iter()
            .flat_map(|(segment, needs)| segment.copies().iter().map(move |&copy| (*segment, needs, copy)));
        let read = async |&(segment, needs, copy): &(Segment, &Needs, SegmentCopy)| {
            let is_sound = async || {
                let bytes = segments.read_copy(copy, segment.at(0, size), Lane::Bulk).await?;
                Ok::<_, Error>(needs.are_in(&bytes, self.id, segment, copy))
            };
            if is_sound().await? || hooks::sabotaged("C13.check") {
                return Ok(());
            }
            // An heir may have freed it. After that wait, a copy that was only short may have been completed (C8).
            self.confirm_now().await?;
            if let Some(other) = segment
                .members()
                .into_iter()
                .find(|&other| may_complete && !segment.is_folded() && other != copy.member)
            {
                let completing =
                    self.complete_copy(segment.at(HEADER_BYTES, size - HEADER_BYTES), (other, copy.member));
                let is_mended = if_readable(completing.await)? == Some(true) && is_sound().await?;
                if is_mended && segments.bad_copies.lack(self.id, segment) == Lack::On(copy.member) {
                    segments.bad_copies.forget(self.id, &[segment]);
                }
            }
            if !is_sound().await? && self.reaches(copy, segment.generation) {
                hooks::probe("copies: a reading found a bad copy");
                segments.bad_copies.note(self.id, segment, copy.member);
            }
            Ok::<_, Error>(())
        };
        for copies in Vec::from_iter(copies.filter(is_due)).chunks(BYTES_AT_ONCE.div_ceil(size)) {
            let began = now();
            try_join_all(copies.iter().map(read)).await?;
            if self.is_deposed() {
                return Err(Error::Deposed);
            }
            if self.site.repair_pace.is_busy(now()) {
                sleep(began.elapsed() * BUSY_REST).await;
            }
        }
        Ok(())
    }
}
