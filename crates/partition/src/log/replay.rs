//! Reading a log that another worker wrote.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_host::hooks;
use tenure_pool::{Lane, MemberId, PartitionId};

use super::Chain;
use crate::Error;
use crate::expiry::review_at_ms;
use crate::format::footer::{Footer, Listing};
use crate::format::header::HEADER_BYTES;
use crate::format::opening::{FIRST_BATCH_AT, OPENING_BYTES, Opening};
use crate::format::place::{Place, Pointer, Segment, SegmentCopy};
use crate::format::record::{self, Kind, MARKER_BYTES, Marker};
use crate::format::root::{LogPosition, Root};
use crate::segments::{Checked, Segments};

/// Holds the footer of a segment of 1 KB records.
const FOOTER_GUESS: usize = 2048;
const FOOTERS_AT_ONCE: usize = 256;
const RUNS_AT_ONCE: usize = 16;

/// The segments of an open run that end in a link on some copy, by their places in the chain.
pub(super) type Closed = Rc<RefCell<BTreeMap<usize, Segment>>>;

/// The log from the replay point, as far as it has been read.
#[derive(Clone)]
pub(crate) struct Replay {
    partition: PartitionId,
    pub chain: Chain,
    /// In the chain's last segment.
    pub position: LogPosition,
    /// What comes before the place where reading began.
    listed: Option<Rc<Listed>>,
    /// Each with its segment's slot in the chain.
    listings: Vec<(u32, Listing)>,
    /// In the run that is being read: where reading began, and the end of each batch since.
    pub(super) boundaries: Vec<Boundary>,
    /// Not counting the zeros after the marker, which replies leave out.
    pub bytes_read: usize,
}

/// C70: the start of a log, as its owner has listed it.
pub(crate) struct Listed {
    /// The records that its index led to, in the order of their segments.
    pub indexed: Vec<(u32, Listing)>,
    pub open_slot: u32,
    /// For the footer of that slot's segment.
    pub open: Vec<Listing>,
    pub records: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Boundary {
    slot: u32,
    offset: u32,
    /// How many records come before it.
    listings: usize,
}

/// Where the reading of one copy of a segment stopped.
#[derive(Clone)]
pub(super) enum Ending {
    Link(Segment),
    /// With the bytes from there to the last that is not zero. Stray bits would make every append fail.
    Marker(Marker, Vec<u8>),
    /// At the offset that was asked for.
    Limit,
    Invalid,
}

/// What was read of one segment.
struct Stretch {
    /// Each record, and where it ends.
    records: Vec<(Listing, u32)>,
    review_at_ms: u64,
    bytes_read: usize,
    ending: Ending,
}

impl LogPosition {
    fn start_of(run: Segment) -> LogPosition {
        LogPosition { run: run.generation, segment: run, offset: FIRST_BATCH_AT as u32 }
    }
}

impl Replay {
    pub fn new(partition: PartitionId, from: LogPosition, slot: u32) -> Replay {
        let (chain, boundary) =
            (Chain::new(slot, from.segment), Boundary { slot, offset: from.offset, listings: 0 });
        Replay {
            partition,
            chain,
            position: from,
            listed: None,
            listings: Vec::new(),
            boundaries: vec![boundary],
            bytes_read: 0,
        }
    }

    /// For reading on from `end`, which is in the last segment of `chain`.
    pub fn after(partition: PartitionId, chain: Chain, end: LogPosition, listed: Listed) -> Replay {
        let begun = Replay::new(partition, end, chain.open_slot());
        Replay { chain, listed: Some(Rc::new(listed)), ..begun }
    }

    /// Whether it stands where the owner's log ended a moment ago.
    pub fn was_listed(&self) -> bool {
        self.listed.is_some()
    }

    /// For reading a run before what precedes it is known. See [`Self::extend`].
    pub fn of_run(partition: PartitionId, start: Segment) -> Replay {
        Replay::new(partition, LogPosition::start_of(start), 0)
    }

    /// Reads on through all the runs that have been ended. Stops at the start of the last if that is open.
    ///
    /// C72: each run's opening names the run before, which is read while the next opening is.
    pub async fn read_ended_runs(&mut self, segments: &Segments, root: &Root) -> Result<(), Error> {
        let (so_far, present) = (&*self, self.position.run);
        let run_before = async |start: Segment| {
            if start.generation == present {
                return Ok(None);
            }
            let Opening { previous_start, previous_end } = so_far.read_opening(segments, start).await?;
            Ok(Some(((previous_start, Some(previous_end)), previous_start)))
        };
        let runs = stream::iter([Ok((root.run.start, root.run.end))]);
        let read = async |(start, end): (Segment, Option<LogPosition>)| {
            let is_present = start.generation == present;
            let mut run = if is_present { so_far.clone() } else { Replay::of_run(so_far.partition, start) };
            // A log that has never had a run starts nowhere.
            let outcome = match end.filter(|_| is_present || start != Segment::NONE) {
                Some(end) => run.read_until(segments, end).await,
                None => Ok(()),
            };
            Ok::<_, Error>((start, run, outcome))
        };
        let runs = runs.chain(stream::try_unfold(root.run.start, run_before));
        let runs: Vec<_> = runs.map_ok(read).try_buffered(RUNS_AT_ONCE).try_collect().await?;
        for (start, run, outcome) in runs.into_iter().rev() {
            if start.generation == present {
                *self = run;
            } else {
                self.enter_run(start);
                self.extend(run);
            }
            outcome?;
        }
        Ok(())
    }

    /// `later` was read from where this stands, with no batch of this run behind it.
    pub fn extend(&mut self, later: Replay) {
        let (shift, earlier) =
            (self.chain.open_slot().wrapping_sub(later.chain.first_slot), self.listings.len());
        let last = self.chain.links.pop_back().expect("a chain has an open segment");
        assert!(
            self.boundaries.len() == 1 && last.segment == later.chain.links[0].segment,
            "C72: the stretches of a log meet"
        );
        self.chain.links.extend(later.chain.links);
        self.listings.extend(later.listings.iter().map(|&(slot, it)| (slot.wrapping_add(shift), it)));
        if hooks::sabotaged("C72") {
            self.listings.rotate_left(earlier);
        }
        let shifted = |Boundary { slot, offset, listings }| Boundary {
            slot: slot.wrapping_add(shift),
            offset,
            listings: earlier + listings,
        };
        self.boundaries = later.boundaries.into_iter().map(shifted).collect();
        (self.position, self.bytes_read) = (later.position, self.bytes_read + later.bytes_read);
    }

    pub(super) async fn read_opening(&self, segments: &Segments, start: Segment) -> Result<Opening, Error> {
        let location = start.at(HEADER_BYTES, OPENING_BYTES);
        let invalid = || Error::damaged_at(self.partition, location, "the first record of a run");
        if start == Segment::NONE {
            return Err(invalid());
        }
        let bytes = segments.read(self.partition, location, Lane::Bulk).await?;
        Opening::decode(&bytes, location.place(self.partition)).ok_or_else(invalid)
    }

    pub fn enter_run(&mut self, start: Segment) {
        self.chain.open().run_end = Some(self.position.offset);
        self.chain.push(start);
        self.position = LogPosition::start_of(start);
        self.boundaries = vec![self.boundary()];
    }

    /// C8: a run that has been ended is read exactly to that end, whatever a marker or a footer says. A copy that
    /// stops short is a failed read, and never the end of the log (S5).
    pub(super) async fn read_until(&mut self, segments: &Segments, end: LogPosition) -> Result<(), Error> {
        while self.position.without_copies() != end.without_copies() {
            let limit =
                (self.position.segment.generation == end.segment.generation).then_some(end.offset as usize);
            let attempt = async |copy| {
                let stretch = self.read_stretch(segments, copy, limit, true).await?;
                let is_whole = match stretch.ending {
                    Ending::Link(_) | Ending::Limit => true,
                    Ending::Marker(..) => hooks::sabotaged("C10.short"),
                    Ending::Invalid => false,
                };
                Ok(Checked::new(is_whole, stretch))
            };
            let checked = segments.either(self.partition, self.position.segment, attempt).await?;
            let is_whole = matches!(checked, Checked::Valid(_));
            match self.take(checked.into_inner()) {
                _ if !is_whole => return Err(self.broken_off()),
                Ending::Marker(..) => break,
                _ => {}
            }
        }
        Ok(())
    }

    /// C8: walks one copy of the open run by its own links, to its marker or to the first place that is invalid.
    pub(super) async fn walk(
        &mut self,
        segments: &Segments,
        member: MemberId,
        is_resumed: bool,
        closed: &Closed,
    ) -> Result<Ending, Error> {
        // A segment that was open a moment ago most likely still is.
        let mut expects_footer = !is_resumed;
        loop {
            if self.catch_up(segments, member, closed).await? {
                continue;
            }
            let (place, segment) = (self.chain.links.len(), self.position.segment);
            let Some(copy) = segment.copy_on(member) else { return Ok(Ending::Invalid) };
            let stretch = self.read_stretch(segments, copy, None, expects_footer).await?;
            match self.take(stretch) {
                Ending::Link(_) => expects_footer = true,
                ending => return Ok(ending),
            }
            closed.borrow_mut().insert(place, segment);
        }
    }

    /// Reads at once the footers that the other copy is known to have, or a slower copy would cost its round trip for
    /// each. One counts only if this copy's own links lead to it. True if any did.
    async fn catch_up(
        &mut self,
        segments: &Segments,
        member: MemberId,
        closed: &Closed,
    ) -> Result<bool, Error> {
        let first = self.chain.links.len();
        let ahead = Vec::from_iter(
            (first..).map_while(|place| closed.borrow().get(&place).copied()).take(FOOTERS_AT_ONCE),
        );
        let read = async |&segment: &Segment| {
            let start =
                if segment == self.position.segment { self.position.offset as usize } else { HEADER_BYTES };
            let Some(copy) = segment.copy_on(member) else { return Ok(None) };
            self.read_footer(segments, segment, copy, start).await
        };
        let footers = try_join_all(ahead.iter().map(read)).await?;
        for (segment, footer) in ahead.into_iter().zip(footers) {
            let Some(stretch) = footer.filter(|_| segment == self.position.segment) else { break };
            self.take(stretch);
        }
        Ok(self.chain.links.len() > first)
    }

    pub fn broken_off(&self) -> Error {
        Error::damaged_at(
            self.partition,
            self.position.segment.at(self.position.offset as usize, 0),
            "its log",
        )
    }

    async fn read_stretch(
        &self,
        segments: &Segments,
        copy: SegmentCopy,
        limit: Option<usize>,
        expects_footer: bool,
    ) -> Result<Stretch, Error> {
        let (segment, from) = (self.position.segment, self.position.offset as usize);
        if limit.is_none()
            && expects_footer
            && let Some(stretch) = self.read_footer(segments, segment, copy, from).await?
        {
            return Ok(stretch);
        }
        let length = limit.unwrap_or(segments.geometry.segment_bytes).saturating_sub(from);
        // Only the last few writes are expected, and keys are waiting for them.
        let lane = if expects_footer { Lane::Bulk } else { Lane::Request };
        let bytes = segments.read_copy(copy, segment.at(from, length), lane).await?;
        let place = |offset| Place::new(self.partition, segment, offset);
        let mut stretch =
            Stretch { records: Vec::new(), review_at_ms: u64::MAX, bytes_read: 0, ending: Ending::Invalid };
        for (offset, record) in record::walk(&bytes, from, place) {
            let rest = &bytes[offset - from..];
            if let Some(marker) = record.as_marker() {
                let used = rest.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
                stretch.ending = Ending::Marker(marker, rest[..used.max(MARKER_BYTES)].to_vec());
            } else if let Some(footer) = Footer::decode(rest, place(offset)) {
                hooks::probe("replay: a segment was closed while it was being read");
                stretch.ending = Ending::Link(footer.next);
            } else if matches!(record.head.kind, Kind::Value | Kind::Tombstone) {
                let hash = segments.geometry.hash(record.head.key, record.head.is_hidden).filed;
                let end = offset + record.length();
                let listing = Listing::new(hash, Pointer::new(0, offset, record.length()), &record.head);
                stretch.records.push((listing, end as u32));
                stretch.review_at_ms =
                    review_at_ms(&record.head, || record.value()).min(stretch.review_at_ms);
                stretch.bytes_read += record.length();
                if limit == Some(end) {
                    stretch.ending = Ending::Limit;
                }
                continue;
            }
            break;
        }
        Ok(stretch)
    }

    /// For the records from `start` on. `None` if this copy of the segment does not end in one.
    async fn read_footer(
        &self,
        segments: &Segments,
        segment: Segment,
        copy: SegmentCopy,
        start: usize,
    ) -> Result<Option<Stretch>, Error> {
        let size = segments.geometry.segment_bytes;
        let mut from = (size - FOOTER_GUESS).max(start);
        let mut bytes = segments.read_copy(copy, segment.at(from, size), Lane::Bulk).await?;
        let Some(hint) = Footer::hint(&bytes).filter(|hint| (start..size).contains(hint)) else {
            return Ok(None);
        };
        if hint < from {
            (from, bytes) = (hint, segments.read_copy(copy, segment.at(hint, size), Lane::Bulk).await?);
        }
        let footer = Footer::decode(&bytes[hint - from..], Place::new(self.partition, segment, hint));
        Ok(footer.map(|footer| {
            let offset = |listing: &Listing| listing.pointer(0).offset();
            let unread =
                &footer.listings[footer.listings.partition_point(|listing| offset(listing) < start)..];
            let ends = unread.iter().skip(1).map(offset).chain([hint]).map(|end| end as u32);
            Stretch {
                records: unread.iter().copied().zip(ends).collect(),
                review_at_ms: footer.earliest_deadline_ms,
                bytes_read: bytes.len(),
                ending: Ending::Link(footer.next),
            }
        }))
    }

    fn take(&mut self, stretch: Stretch) -> Ending {
        for (listing, end) in stretch.records {
            self.listings.push((self.chain.open_slot(), listing));
            self.position.offset = end;
            if listing.ends_batch() {
                self.boundaries.push(self.boundary());
            }
        }
        let open = self.chain.open();
        open.review_at_ms = open.review_at_ms.min(stretch.review_at_ms);
        self.bytes_read += stretch.bytes_read;
        if let Ending::Link(next) = stretch.ending {
            self.chain.push(next);
            (self.position.segment, self.position.offset) = (next, HEADER_BYTES as u32);
        }
        stretch.ending
    }

    fn boundary(&self) -> Boundary {
        Boundary { slot: self.chain.open_slot(), offset: self.position.offset, listings: self.listings.len() }
    }

    /// Forgets all that follows one of the boundaries.
    pub(super) fn cut_at(&mut self, boundary: usize) {
        let Boundary { slot, offset, listings } = self.boundaries[boundary];
        self.boundaries.truncate(boundary + 1);
        self.listings.truncate(listings);
        self.chain.links.truncate(self.chain.position(slot) + 1);
        (self.position.segment, self.position.offset) = (self.chain.open().segment, offset);
    }

    /// The records of complete batches.
    pub fn committed(&self) -> Vec<(u32, Listing)> {
        let listed = self.listed.as_ref().map_or(&[][..], |listed| &listed.indexed);
        [listed, &self.whole_batches(0..self.listings.len())].concat()
    }

    /// The same, after one of the boundaries.
    pub(super) fn committed_after(&self, boundary: usize) -> Vec<(u32, Listing)> {
        self.whole_batches(self.boundaries[boundary].listings..self.listings.len())
    }

    /// A batch that its owner left unfinished is followed by the start of another, or by nothing.
    fn whole_batches(&self, range: Range<usize>) -> Vec<(u32, Listing)> {
        let (mut records, mut complete) = (Vec::new(), 0);
        for &(slot, listing) in &self.listings[range] {
            if listing.starts_batch() && records.len() > complete {
                hooks::probe("replay: an unfinished batch was dropped");
                records.truncate(complete);
            }
            records.push((slot, listing));
            if listing.ends_batch() {
                complete = records.len();
            }
        }
        records.truncate(complete);
        records
    }

    pub(super) fn records(&self) -> usize {
        self.listed.as_ref().map_or(0, |listed| listed.records) + self.listings.len()
    }

    /// For the footer of the chain's last segment.
    pub(super) fn open_listings(&self) -> Vec<Listing> {
        let in_open = self.listings.iter().filter(|&&(slot, _)| slot == self.chain.open_slot());
        let listed = self.listed.iter().filter(|listed| listed.open_slot == self.chain.open_slot());
        listed.flat_map(|listed| &listed.open).chain(in_open.map(|(_, listing)| listing)).copied().collect()
    }
}
