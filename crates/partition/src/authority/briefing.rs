//! C70: a giver has in memory all that its receiver would read from the pool, so it sends that instead.
//!
//! A briefing is a checkpoint that is never stored: the exact index at a saved position. No cut or heir undoes what is saved,
//! so it stays true however late it comes, and the receiver reads on from there as from a replay point. The seats still
//! decide who owns the partition, and where its log ends.

use tenure_host::hooks;
use tenure_pool::PartitionId;

use super::Recovery;
use super::quorum::{Sighting, greatest_epoch, read_root};
use crate::Partition;
use crate::format::briefing::{Briefing, Heading, Logged, StoredLink};
use crate::format::footer::Listing;
use crate::format::manifest::Manifest;
use crate::format::place::{StoredLocation, StoredSegment};
use crate::format::record::{Fragment, Head, Kind};
use crate::format::root::{LogPosition, Root};
use crate::index::{Checkpoint, Newest};
use crate::log::{Chain, Listed, LogSegment, Replay};
use crate::segments::Segments;

/// A briefing is made in one step (S92). Only a hash tag gives a partition more.
const MOST_PAGE_BYTES: usize = 1 << 20;

impl Partition {
    /// With as many of its cached pages as fit in the receiver's `room`, which is told the size of all. `None` for the
    /// moment between a cycle's root and its index.
    pub fn briefing(&self, room: impl FnOnce(usize) -> usize) -> Option<Vec<u8>> {
        let (index, log, root) = (self.index.borrow(), self.log.borrow(), self.authority.root());
        let checkpoint = &index.checkpoint;
        if !checkpoint.is_named_by(&root) && !hooks::sabotaged("C70.between") {
            hooks::probe("authority: a giver was between two checkpoints");
            return None;
        }
        let inherited = index.inherited.all().iter().copied();
        let logged = inherited.chain(index.tail.iter().flat_map(listings_of));
        let link = |&LogSegment { segment, review_at_ms, run_end }| StoredLink {
            segment: segment.into(),
            review_at_ms: review_at_ms.into(),
            run_end: run_end.unwrap_or(0).into(),
        };
        let (page_numbers, pages) =
            checkpoint.copy_resident(room(checkpoint.page_bytes()).min(MOST_PAGE_BYTES));
        let briefing = Briefing {
            heading: &Heading {
                epoch: self.epoch().into(),
                manifest: StoredLocation::new(root.manifest),
                replay: root.replay.into(),
                end: log.end.into(),
                records: (log.records as u32).into(),
            },
            manifest: &checkpoint.manifest.encode(),
            manifest_parts: &Vec::from_iter(
                checkpoint.manifest_parts.iter().map(|&part| StoredLocation::new(Some(part))),
            ),
            links: &Vec::from_iter(log.chain.links.iter().map(link)),
            logged: &Vec::from_iter(logged.map(|(slot, listing)| Logged { slot: slot.into(), listing })),
            open: if hooks::sabotaged("C70.open") { &[] } else { &log.listings },
            page_numbers: &Vec::from_iter(page_numbers.into_iter().map(|page| (page as u32).into())),
            pages: &pages,
        };
        Some(briefing.encode(self.id))
    }
}

fn listings_of(newest: Newest<'_>) -> impl Iterator<Item = (u32, Listing)> {
    let kind = if newest.deleted { Kind::Tombstone } else { Kind::Value };
    newest.pointers.iter().zip(0..).map(move |(&pointer, number)| {
        // A listing says only whether its record starts the value.
        let fragment = Some(Fragment { version: 0, total: 0, offset: number });
        let head = Head { is_hidden: newest.is_hidden, fragment, ..Head::new(kind, newest.key) };
        (pointer.slot, Listing::new(newest.hash, pointer, &head))
    })
}

impl Recovery {
    /// As far as the log's end, with the seats that it was checked against. `seen` may have been read before the briefing
    /// was made. `None` if that is of no use, and everything must be read from the pool.
    pub(super) async fn briefed(
        segments: &Segments,
        id: PartitionId,
        bytes: &[u8],
        seen: (Root, Vec<Sighting>),
    ) -> Option<(Recovery, Vec<Sighting>)> {
        let briefing = Briefing::decode(bytes, id)?;
        let Heading { epoch, manifest, replay, end, .. } = *briefing.heading;
        let is_of = |(root, sightings): &(Root, Vec<Sighting>)| {
            let is_its_checkpoint = (root.manifest, root.replay) == (manifest.get(), replay.into());
            is_its_checkpoint && greatest_epoch(sightings) == epoch.get() || hooks::sabotaged("C70.stale")
        };
        let is_in_last_run = LogPosition::from(end).run == seen.0.run.start.generation;
        let seen =
            if is_of(&seen) && is_in_last_run { seen } else { read_root(&segments.pool, id).await.ok()? };
        if !is_of(&seen) {
            hooks::probe("authority: a briefing was out of date");
            return None;
        }
        let (root, sightings) = seen;
        let checkpoint = checkpoint_in(&briefing, id)?;
        let mut ended = log_in(&briefing, id, checkpoint.manifest.clock)?;
        ended.read_ended_runs(segments, &root).await.ok()?;
        let mut recovery = Recovery { id, root, checkpoint, ended, walks: Vec::new() };
        // This also shows that the log is in reach, before the giver is asked to stop.
        recovery.follow(segments, root).await.ok()?;
        hooks::probe("authority: a receiver was briefed");
        Some((recovery, sightings))
    }
}

fn checkpoint_in(briefing: &Briefing<'_>, id: PartitionId) -> Option<Checkpoint> {
    let manifest = Manifest::decode(briefing.manifest, size_of::<StoredSegment>())?;
    let parts = briefing.manifest_parts.iter().map(|part| part.get()).collect::<Option<_>>()?;
    let numbers = briefing.page_numbers.iter().map(|number| number.get() as usize);
    Checkpoint::new(id, manifest, parts, Vec::new()).with_pages(numbers, briefing.pages)
}

fn log_in(briefing: &Briefing<'_>, id: PartitionId, first_slot: u32) -> Option<Replay> {
    let link = |link: &StoredLink| LogSegment {
        segment: link.segment.into(),
        review_at_ms: link.review_at_ms.get(),
        run_end: Some(link.run_end.get()).filter(|&end| end > 0),
    };
    let chain = Chain { first_slot, links: briefing.links.iter().map(link).collect() };
    let mut indexed = Vec::from_iter(briefing.logged.iter().map(|it| (it.slot.get(), it.listing)));
    indexed.sort_unstable_by_key(|&(slot, _)| chain.position(slot));
    let end = LogPosition::from(briefing.heading.end);
    let is_sound = chain.links.back()?.segment.generation == end.segment.generation
        && indexed.last().is_none_or(|&(slot, _)| chain.position(slot) < chain.links.len());
    let (open, records) = (briefing.open.to_vec(), briefing.heading.records.get() as usize);
    let listed = Listed { indexed, open_slot: chain.open_slot(), open, records };
    is_sound.then(|| Replay::after(id, chain, end, listed))
}
