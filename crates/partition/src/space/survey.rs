//! Sampling segment headers: to find free segments, to measure fullness, and to sweep.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures_util::lock::Mutex;
use tenure_host::{Instant, Signal, hooks, next_tick, random_below, spawn};
use tenure_pool::{Lane, MemberId};

use super::Space;
use super::candidates::Candidates;
use super::drift::Drift;
use super::stranding::Stranding;
use super::verdict::JUST_EXHAUSTED;
use crate::Partition;
use crate::format::header::{Header, State};
use crate::format::place::{Segment, SegmentCopy};

/// The estimates rest on about this many of the latest headers.
pub(super) const WINDOW: u32 = 512;
const HEADERS_PER_CLAIM: u32 = 6;
const PATROL_INTERVAL: Duration = Duration::from_millis(100);
const IDLE_TICKS: u32 = 10;
const IDLE_HEADERS: u32 = 32;
const HEADERS_PER_TICK: u32 = 128;
/// After a takeover or a restart, this many of a member's headers are swept. Heirs are busiest just then, so unless
/// space is tight, a worker sweeps one member at a time, and only [`IDLE_HEADERS`] a tick.
const SWEEP_AFTER_TAKEOVER: u32 = 8192;

/// What this worker knows of one memory node's segments.
#[derive(Default)]
pub(super) struct Knowledge {
    /// How many it has. Its number may go to a member of another size.
    pub segments: u32,
    position: Cell<u32>,
    /// Coprime with the number of segments, so a lap visits each once. Every worker has its own: one that
    /// followed in another's steps would see only what that one had claimed.
    stride: OnceCell<u64>,
    sampled: Cell<u32>,
    free_share: Cell<f32>,
    pub drift: Drift,
    pub stranding: Stranding,
    pub candidates: RefCell<Candidates>,
    pub exhausted_at: Cell<Option<Instant>>,
    /// The greatest in the list of its reserve.
    pub demand: Cell<usize>,
    /// As much of that as the list has been full for.
    pub met_demand: Cell<usize>,
    /// How many segments the list had then.
    pub listed: Cell<Option<usize>>,
    /// Headers that the patrol still has to read.
    owed: Cell<u32>,
    owed_for_claims: Cell<u32>,
    unswept: Cell<u32>,
    patrolling: Cell<bool>,
    /// The member's, when the patrol last looked.
    boot: Cell<Option<u128>>,
    /// Frees that are under way.
    pub freeing: Cell<usize>,
    pub freeing_ended: Signal,
    pub awaiting: Mutex<()>,
    /// Held by the one claim that is reading headers. What it finds serves the others too.
    pub searching: Mutex<()>,
    /// Held while the list of its reserve is being changed.
    pub listing: std::sync::Arc<Mutex<()>>,
}

impl Knowledge {
    /// Until it is sampled, enough not to clean.
    pub fn free_share(&self) -> f32 {
        if self.sampled.get() > 0 { self.free_share.get() } else { 0.15 }
    }

    pub fn was_just_exhausted(&self) -> bool {
        self.exhausted_at.get().is_some_and(|at| at.elapsed() < JUST_EXHAUSTED)
    }

    fn owe(&self, headers: u32) {
        self.owed.set(self.owed.get().max(headers));
    }
}

impl Space {
    pub(super) fn knowledge(&self, member: MemberId) -> Rc<Knowledge> {
        let (segments, mut members) = (self.segments.pool.segment_count(member), self.members.borrow_mut());
        let start = || {
            Rc::new(Knowledge {
                segments,
                position: (random_below(1 << 32) as u32).into(),
                ..Knowledge::default()
            })
        };
        let known = members.entry(member).or_insert_with(start);
        if known.segments != segments {
            *known = start();
        }
        known.clone()
    }

    /// The estimated share of the node's segments that are free.
    pub fn free_share(&self, member: MemberId) -> f32 {
        self.knowledge(member).free_share()
    }

    pub(super) fn sampled_free_share(&self, member: MemberId) -> Option<f32> {
        let knowledge = self.knowledge(member);
        (knowledge.sampled.get() > 0).then(|| knowledge.free_share.get())
    }

    pub fn estimates(&self) -> (f32, u64) {
        let (mut least_free, mut stranded_segments) = (1f32, 0.0);
        for (&member, knowledge) in
            self.members.borrow().iter().filter(|(_, knowledge)| knowledge.sampled.get() > 0)
        {
            least_free = least_free.min(knowledge.free_share.get());
            stranded_segments +=
                knowledge.stranding.share() * self.segments.pool.segment_count(member) as f32;
        }
        (least_free, stranded_segments as u64 * self.segments.geometry.segment_bytes as u64)
    }

    /// Lets this worker sweep the partition's orphans, from now until it drops the partition.
    pub fn watch_over(&self, partition: &Rc<Partition>, is_takeover: bool) {
        partition.expect_readers();
        self.fenced.borrow_mut().insert(partition.id, Rc::downgrade(partition));
        if is_takeover {
            partition.usual_members().into_iter().for_each(|member| self.sweep_soon(member));
        }
    }

    fn sweep_soon(&self, member: MemberId) {
        self.knowledge(member)
            .unswept
            .set(SWEEP_AFTER_TAKEOVER.min(self.segments.pool.segment_count(member)));
    }

    pub(super) fn note_freed(&self, member: MemberId, index: u32, header: Header) {
        self.knowledge(member).candidates.borrow_mut().note_freed((index, header));
        self.knowledge(member).drift.note_freed(1.0);
        self.throttle.wake();
        self.note_room();
    }

    /// The last node with room has no partner, so the pool stays full until a whole pair has some.
    fn note_room(&self) {
        let has_room = |&member: &MemberId| {
            self.is_usable(member) && self.knowledge(member).candidates.borrow().len() > 0
        };
        if self.is_full()
            && !self.holds_room()
            && self.segments.pool.members().into_iter().filter(has_room).count() >= self.copies()
        {
            self.full.set(false);
        }
    }

    /// Keeps the estimate as fresh as this worker's own use of space demands.
    pub(super) fn survey_after_claims(self: &Rc<Self>, member: MemberId, claims: usize) {
        let knowledge = self.knowledge(member);
        let owed = knowledge.owed_for_claims.take() + claims as u32 * HEADERS_PER_CLAIM;
        if owed < IDLE_HEADERS {
            return knowledge.owed_for_claims.set(owed);
        }
        let space = self.clone();
        spawn(async move { _ = space.survey(member, owed.min(WINDOW)).await });
    }

    /// Reads the next `count` headers and acts on them. `None` if the node cannot be reached.
    pub(super) async fn survey(self: &Rc<Self>, member: MemberId, count: u32) -> Option<Sample> {
        let knowledge = self.knowledge(member);
        self.segments.pool.link(member, Lane::Request).await.ok()?;
        let total = self.segments.pool.segment_count(member);
        let stride = *knowledge.stride.get_or_init(|| random_coprime(total.into()));
        let step = |_| {
            knowledge
                .position
                .set(((u64::from(knowledge.position.get()) + stride) % u64::from(total)) as u32);
            knowledge.position.get()
        };
        // A few dozen headers of a healthy node often hold no free one. A joiner that went by so few would
        // take the node for full, and copy segments that are nearly all live.
        let count = if knowledge.sampled.get() == 0 { count.max(WINDOW) } else { count };
        let indices: Vec<u32> = (0..count.min(total)).map(step).collect();
        let (link, headers) = self.read_headers(member, &indices).await?;

        let mut sample = Sample { free: 0, reserved: Vec::new() };
        let (mut suspects, mut orphans) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (index, header) in
            indices.iter().zip(headers).filter_map(|(&index, header)| Some((index, header?)))
        {
            match header.state {
                State::Free => {
                    sample.free += 1;
                    knowledge.candidates.borrow_mut().note_seen((index, header));
                }
                State::Reserved => sample.reserved.push(index),
                State::Claimed { epoch, .. } if self.is_orphan(SegmentCopy { member, index }, header) => {
                    hooks::probe("space: an orphan was swept");
                    orphans
                        .entry(epoch)
                        .or_default()
                        .push(Segment::new(header.generation(), [SegmentCopy { member, index }]));
                }
                State::Claimed { .. } | State::Seats => {}
                // S9: the write that it waits for may still arrive, unless its boot has ended.
                State::Condemned { boot } if boot != link.greeting().boot || hooks::sabotaged("S9.boot") => {
                    self.free_stranded(&link, member, index, header);
                }
                State::Condemned { .. } => suspects.push((index, header)),
            }
        }
        orphans.into_iter().for_each(|(epoch, orphans)| self.free(orphans, epoch));
        if sample.free > 0 {
            self.note_room();
        }

        let count = indices.len() as u32;
        let sampled = (knowledge.sampled.get() + count).min(WINDOW.min(total).max(count));
        knowledge.sampled.set(sampled);
        let free = knowledge.free_share.get() * (sampled - count) as f32 + sample.free as f32;
        knowledge.free_share.set(free / sampled as f32);
        knowledge.drift.note_sample(count as f32 / sampled as f32);
        self.count_stranded(member, link.greeting().boot, suspects, count);
        Some(sample)
    }

    /// S8 and C11: only a segment of this epoch or an earlier one, which the owner neither reaches nor may yet name,
    /// and only while its newest root counts. No later owner can reach it either: only `accept-loss` adopts segments,
    /// and under a later epoch.
    fn is_orphan(&self, copy: SegmentCopy, header: Header) -> bool {
        let State::Claimed { partition, epoch } = header.state else { return false };
        let owned = self.fenced.borrow().get(&partition).and_then(Weak::upgrade);
        // An owner that has lost touch with its seats may be judging by a history that an operator has since undone.
        owned.filter(|owned| owned.authority.may_sweep() && owned.can_confirm()).is_some_and(|owned| {
            (epoch <= owned.epoch() || hooks::sabotaged("S8.epoch"))
                && (!self.unreached.borrow().contains(&header.generation())
                    || hooks::sabotaged("C11.unnamed"))
                && !owned.reaches(copy, header.generation())
                && !owned.holds_orphan(copy.member, header.generation())
        })
    }

    async fn patrol_member(self: Rc<Self>, member: MemberId, knowledge: Rc<Knowledge>) {
        let (count, expected) = (knowledge.owed.get().min(HEADERS_PER_TICK), self.free_share(member));
        knowledge.owed.set(knowledge.owed.get() - count);
        if let Some(sample) = self.survey(member, count).await {
            // An idle worker must notice soon that others have filled the node: it may hold the garbage.
            let expected = expected * count as f32;
            if (sample.free as f32) < (expected - 3.0 * expected.sqrt()).max(0.5) && expected > 2.0 {
                knowledge.owe(WINDOW);
            }
            self.enlist(member, sample.reserved).await;
        }
        knowledge.patrolling.set(false);
    }
}

fn random_coprime(modulus: u64) -> u64 {
    loop {
        let candidate = random_below(modulus);
        let (mut divisor, mut rest) = (modulus, candidate);
        while rest > 0 {
            (divisor, rest) = (rest, divisor % rest);
        }
        if divisor == 1 {
            return candidate;
        }
    }
}

pub(super) struct Sample {
    pub free: u32,
    reserved: Vec<u32>,
}

/// Surveys even when nothing is being claimed. Sweeps must repeat, because claims arrive late (S8).
pub(super) async fn patrol(space: Weak<Space>) {
    for tick in 0u32.. {
        next_tick(PATROL_INTERVAL).await;
        let Some(space) = space.upgrade() else { return };
        let pool = &space.segments.pool;
        space.measure_density();
        if space.is_full() {
            pool.members().into_iter().for_each(|member| space.knowledge(member).owe(HEADERS_PER_TICK));
        } else if pool.is_evening_wanted() {
            let seats = BTreeSet::from_iter(
                space.fenced.borrow().keys().flat_map(|&partition| pool.seats(partition)),
            );
            seats.into_iter().for_each(|member| space.knowledge(member).owe(IDLE_HEADERS));
        } else if tick % IDLE_TICKS == 0 {
            space.fenced.borrow_mut().retain(|_, partition| partition.strong_count() > 0);
            space.count_holdings();
            let due: BTreeSet<_> =
                space.fenced.borrow().keys().flat_map(|&partition| space.usual_members(partition)).collect();
            due.into_iter().for_each(|member| space.knowledge(member).owe(IDLE_HEADERS));
            // Orphans may lie on any member. One is visited at a time, for what it would have had meanwhile.
            let members = pool.members();
            let share = HEADERS_PER_TICK.min(IDLE_HEADERS * members.len() as u32);
            space.knowledge(members[(tick / IDLE_TICKS) as usize % members.len()]).owe(share);
        }
        let (mut leisurely, known) = (IDLE_HEADERS, space.members.borrow().clone());
        for (member, knowledge) in known {
            // An old disk brings back segments that were freed.
            if let Some(boot) = pool.boot(member)
                && knowledge.boot.replace(Some(boot)).is_some_and(|before| before != boot)
            {
                space.sweep_soon(member);
            }
            if knowledge.unswept.get() > 0 && space.room_on(member).is_tight {
                knowledge.owe(knowledge.unswept.take());
            } else if knowledge.unswept.get() > 0 && !knowledge.patrolling.get() {
                let count = knowledge.unswept.get().min(std::mem::take(&mut leisurely));
                knowledge.unswept.update(|unswept| unswept - count);
                knowledge.owe(count);
            }
            if knowledge.owed.get() > 0 && !knowledge.patrolling.replace(true) {
                spawn(space.clone().patrol_member(member, knowledge.clone()));
            }
        }
    }
}
