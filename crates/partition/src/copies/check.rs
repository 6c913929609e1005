//! The owner's check of its copies on a memory node that has restarted, perhaps with an old disk.
//!
//! No place in a segment ever holds two different records, so a disk from the past has a prefix of the truth, and a
//! copy that has the last thing needed of it has everything. A check never overlaps a cycle, and begins only once
//! the log has left the node's earlier boot. So all that was written before the restart is in the index by then.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;

use futures_util::future::{Either, join_all, select};
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_host::hooks;
use tenure_pool::{Health, Lane, MemberId, Pool, Sharing};

use super::reading::Readings;
use super::{hash_of_boots, is_gone};
use crate::format::footer::Footer;
use crate::format::header::{HEADER_BYTES, Header};
use crate::format::place::{Location, Segment, UNIT};
use crate::format::record::{self, Kind, Record};
use crate::format::root::{Boots, CopyCheck, Lack};
use crate::log::LogSegment;
use crate::{Error, Partition};

const READS_AT_ONCE: usize = 64;
const PAGES_AT_ONCE: usize = 128;

#[derive(Default)]
pub(crate) struct Checks {
    /// The boot in which each member's copies were last checked.
    boots: BTreeMap<MemberId, u128>,
    pub(super) readings: Readings,
}

/// The last thing that is needed of a segment.
#[derive(Clone, Copy)]
enum End {
    Record(Location),
    /// A log has reached this offset, so a record or a marker starts there.
    Boundary(Segment, u32),
    Footer(Segment),
}

impl End {
    fn segment(self) -> Segment {
        let (End::Record(Location { segment, .. }) | End::Boundary(segment, _) | End::Footer(segment)) = self;
        segment
    }
}

impl CopyCheck {
    pub(super) fn members(self) -> impl Iterator<Item = MemberId> + Clone {
        (0..256).map(MemberId).filter(move |&member| self.has(member))
    }

    /// For a root that is about to name this segment, which was written in `boots`. A member that held nothing before has
    /// nothing else to be checked, so a finished check covers it for as long as that boot lasts.
    pub(crate) fn extend_to(&mut self, segment: Segment, boots: Boots, pool: &Pool) {
        for (member, boot) in segment.members().into_iter().zip(boots) {
            if !self.has(member) && !hooks::sabotaged("C13.newcomer") {
                let present = |member| pool.boot(member);
                let stays_current =
                    self.is_current(present, pool) && present(member) == Some(boot) && !is_gone(pool, member);
                self.add(member);
                self.boots = if stays_current { hash_of_checked(self.members(), present, pool) } else { 0 };
            }
        }
    }

    /// Whether it was finished in the present `boot` of each of its members, by an owner that had heard of every departure.
    pub(super) fn is_current(self, boot: impl Fn(MemberId) -> Option<u128>, pool: &Pool) -> bool {
        self.boots == hash_of_checked(self.members(), boot, pool) && self.boots != 0
    }
}

/// Zero if the boot of a member that is not gone is unknown.
fn hash_of_checked(
    members: impl Iterator<Item = MemberId>,
    boot: impl Fn(MemberId) -> Option<u128>,
    pool: &Pool,
) -> u64 {
    let boot_of = |member| {
        if is_gone(pool, member) { Some((member, None)) } else { Some((member, Some(boot(member)?))) }
    };
    members.map(boot_of).collect::<Option<Vec<_>>>().map_or(0, |boots| hash_of_boots(boots.into_iter(), pool))
}

impl Partition {
    /// Cheap unless something has changed.
    pub fn is_check_due(&self) -> bool {
        let (pool, recorded) = (&self.segments().pool, self.authority.root().check);
        if pool.layout().copies == 1 {
            return false;
        }
        let (index, log) = (self.index.borrow(), self.log.borrow());
        let is_new = |segment: Segment| {
            segment.copies().iter().any(|copy| !recorded.has(copy.member))
                || pool.sharing(&segment.members()) != Sharing::Nothing
        };
        let may_differ = !recorded.is_current(|member| pool.boot(member), pool)
            || self.cleaner.borrow().checks.boots.is_empty()
            || recorded.lack != Lack::None
            || self.segments().bad_copies.has_any(self.id)
            || recorded.colocated_segments > 0
            || pool.is_repair_wanted()
            || self.is_cut_off(recorded)
            || index.checkpoint.segments().chain(log.chain.segments()).any(is_new);
        may_differ && (self.unchecked_members().next().is_some() || self.copy_check() != recorded)
    }

    /// C14: other owners wait to see this before they suspend a seat, so it does not wait for its turn to be checked.
    pub(crate) fn tend_check(&self) {
        let check = self.authority.root().check;
        if check.boots != 0 && self.is_cut_off(check) && self.is_log_published() {
            self.authority.amend(|root| root.check.boots = 0);
        }
    }

    /// Checks the copies on each member that has restarted, and records in the root what lacks one. It must not run
    /// beside a cycle.
    pub async fn check_copies(&self) -> Result<(), Error> {
        let pool = &self.segments().pool;
        let members: Vec<_> = self.unchecked_members().collect();
        let in_use = Vec::from_iter(self.members_in_use());
        // Cycles wait for a check, and puts for cycles. But checks can themselves make a member lag, and if they gave up
        // whenever it did, none would ever end.
        let is_in_the_way = |member| self.urgency().is_due() || pool.is_out_of_service(member);
        let straggler = pin!(pool.straggler(&in_use, |member| members.contains(&member)
            && pool.health(member) != Health::Sound
            && is_in_the_way(member)));
        let outcome = match select(pin!(self.check_members(&members)), straggler).await {
            Either::Left((outcome, _)) => outcome,
            Either::Right((member, _)) => Err(pool.why_unsound(member).into()),
        };
        let check = self.copy_check();
        if check != self.authority.root().check && self.is_log_published() {
            self.authority.amend(|root| root.check = check);
        }
        outcome
    }

    async fn check_members(&self, members: &[MemberId]) -> Result<(), Error> {
        let pool = &self.segments().pool;
        let links = join_all(members.iter().map(|&member| pool.link(member, Lane::Bulk))).await;
        self.adopt_check();
        let boots = members
            .iter()
            .copied()
            .zip(links)
            .filter_map(|(member, link)| Some((member, link.ok()?.greeting().boot)));
        let boots: Vec<_> = boots
            .filter(|(member, boot)| self.cleaner.borrow().checks.boots.get(member) != Some(boot))
            .collect();
        if !boots.is_empty() {
            hooks::probe("repair: a restarted node's copies were checked");
            self.leave_earlier_boots()?;
            let ends = self.ends().await?;
            for (member, boot) in boots {
                self.check_member(member, &ends).await?;
                self.cleaner.borrow_mut().checks.boots.insert(member, boot);
            }
        }
        Ok(())
    }

    pub(super) fn members_in_use(&self) -> BTreeSet<MemberId> {
        self.segments_in_use().into_iter().flat_map(Segment::members).collect()
    }

    fn unchecked_members(&self) -> impl Iterator<Item = MemberId> {
        let pool = &self.segments().pool;
        self.members_in_use().into_iter().filter(|&member| {
            let checked = self.cleaner.borrow().checks.boots.get(&member).copied();
            !pool.is_out_of_service(member) && (checked.is_none() || checked != pool.boot(member))
        })
    }

    /// An heir repeats the check, unless the root says that it was finished in these boots and found nothing.
    fn adopt_check(&self) {
        let (pool, recorded) = (&self.segments().pool, self.authority.root().check);
        let checks = &mut self.cleaner.borrow_mut().checks.boots;
        let is_current =
            recorded.is_current(|member| pool.boot(member), pool) || hooks::sabotaged("C13.heir");
        if checks.is_empty() && recorded.lack == Lack::None && is_current {
            checks.extend(recorded.members().filter_map(|member| Some((member, pool.boot(member)?))));
        }
    }

    /// Whether a seat or a copy is out of this worker's reach. An operator's tool may reach it all the same.
    fn is_cut_off(&self, check: CopyCheck) -> bool {
        let pool = &self.segments().pool;
        let mut members = self.authority.root().seats.members().into_iter().chain(check.members());
        members.any(|member| pool.is_out_of_service(member) && !is_gone(pool, member))
    }

    fn copy_check(&self) -> CopyCheck {
        let (segments, members, checks) =
            (self.segments(), self.members_in_use(), &self.cleaner.borrow().checks.boots);
        let mut check = CopyCheck { departures: segments.pool.departures(), ..CopyCheck::default() };
        members.iter().for_each(|&member| check.add(member));
        if !self.is_cut_off(check) {
            check.boots =
                hash_of_checked(members.into_iter(), |member| checks.get(&member).copied(), &segments.pool);
        }
        for segment in self.segments_in_use() {
            let (lack, sharing) = (self.lack_of(segment), segments.pool.sharing(&segment.members()));
            check.lack = check.lack.and(lack);
            check.single_copy_bytes +=
                if lack == Lack::None { 0 } else { segments.geometry.segment_bytes as u64 };
            check.colocated_segments += u32::from(sharing != Sharing::Nothing);
            check.shares_a_host |= sharing == Sharing::Host;
        }
        let recorded = self.authority.root().check;
        check.reading =
            self.finished_reading().filter(|_| segments.pool.is_repair_wanted()).unwrap_or(recorded.reading);
        // What an earlier owner found stands until this one has read all that is there.
        if !self.suspects().is_empty() {
            check.lack = check.lack.and(recorded.lack);
            check.has_lone_batch = recorded.has_lone_batch;
            check.single_copy_bytes = check.single_copy_bytes.max(recorded.single_copy_bytes);
        }
        check
    }

    async fn ends(&self) -> Result<Vec<End>, Error> {
        let (checkpoint, mut ends) = {
            let log = self.log.borrow();
            let end_of = |(number, link): (usize, &LogSegment)| match link.run_end {
                _ if number + 1 == log.chain.links.len() => End::Boundary(link.segment, log.end.offset),
                Some(offset) => End::Boundary(link.segment, offset),
                None => End::Footer(link.segment),
            };
            (
                self.index.borrow().checkpoint.clone(),
                log.chain.links.iter().enumerate().map(end_of).collect::<Vec<_>>(),
            )
        };
        let (mut last_records, pages) =
            (BTreeMap::<Segment, Location>::new(), checkpoint.manifest.pages.len());
        let mut note = |location: Location| {
            last_records
                .entry(location.segment)
                .and_modify(|last| *last = location.max(*last))
                .or_insert(location);
        };
        checkpoint.own_records().for_each(&mut note);
        for first in (0..pages).step_by(PAGES_AT_ONCE) {
            let entries =
                checkpoint.entries(self.segments(), first..pages.min(first + PAGES_AT_ONCE)).await?;
            entries.into_iter().for_each(|entry| note(checkpoint.locate(entry.pointer)));
        }
        ends.extend(last_records.into_values().map(End::Record));
        Ok(ends)
    }

    async fn check_member(&self, member: MemberId, ends: &[End]) -> Result<(), Error> {
        let segments = self.segments();
        let check = async |&end: &End| {
            let Some(copy) = end.segment().copy_on(member) else { return Ok(()) };
            let read = async |location| segments.read_copy(copy, location, Lane::Bulk).await;
            let is_whole = match end {
                End::Record(location) => Record::decode(&read(location).await?, location.place(self.id))
                    .is_some_and(|record| record.head.kind != Kind::Marker && record.value().is_some()),
                End::Boundary(segment, offset) => {
                    let location = segment.at(offset as usize, record::LONGEST_HEAD_BYTES);
                    Record::decode(&read(location).await?, location.place(self.id)).is_some()
                }
                End::Footer(segment) => {
                    let header =
                        Header::decode(&read(segment.at(0, HEADER_BYTES)).await?, member, copy.index);
                    let last_bytes = read(segment.at(segments.geometry.segment_bytes - UNIT, UNIT)).await?;
                    header.is_some_and(|header| header.generation() == segment.generation)
                        && Footer::hint(&last_bytes).is_some()
                }
            };
            if !is_whole && !hooks::sabotaged("C13.check") {
                hooks::probe("copies: a copy was missing or short");
                segments.bad_copies.note(self.id, end.segment(), member);
            }
            Ok(())
        };
        stream::iter(ends).map(check).buffer_unordered(READS_AT_ONCE).try_collect().await
    }
}
