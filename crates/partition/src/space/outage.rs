//! C11: when values may leave a pair that has a member away.
//!
//! A segment's garbage can be reclaimed only by copying its survivors, and they need two copies. So such segments are
//! left alone for as long as free space and the garbage on whole pairs serve the puts. A worker has two signs that they
//! no longer do. Its own writes are about to be refused for want of room. Or, since the garbage may be its own and the
//! puts another's, no pair has shown a free segment for a while.

use std::cell::Cell;
use std::cmp::Reverse;
use std::rc::{Rc, Weak};
use std::time::Duration;

use tenure_host::{Instant, next_tick, now, timeout};
use tenure_pool::{Health, MemberId};

use super::Space;

const WATCH_INTERVAL: Duration = Duration::from_millis(100);
/// Longer than a partition goes without weighing its victims.
const INTEREST: Duration = Duration::from_secs(3);
/// Soon enough to free something before another worker's puts are refused.
const DROUGHT: Duration = Duration::from_millis(600);
/// The first nearly always holds a free segment. The second is read if it does not.
const SAMPLES: [u32; 2] = [32, 256];
const SAMPLE_PATIENCE: Duration = Duration::from_secs(1);
/// After the last sign. Puts wait again each time that this runs out, if the need is still there.
const RELOCATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Outage {
    /// When a segment was last left alone.
    spared_at: Cell<Option<Instant>>,
    dry_since: Cell<Option<Instant>>,
    pressed_at: Cell<Option<Instant>>,
}

impl Space {
    /// Whether victims that have a copy out of reach may be cleaned onto another pair.
    pub fn may_relocate(&self) -> bool {
        self.outage.pressed_at.get().is_some_and(|then| then.elapsed() < RELOCATION)
    }

    /// This worker has segments that wait for a member, so others may come to need their room.
    pub fn note_spared(&self) {
        self.outage.spared_at.set(Some(now()));
    }

    /// Whole pairs have failed to serve the puts.
    pub(super) fn note_pressure(&self) {
        if !self.has_ailing_member() {
            return;
        }
        if !self.may_relocate() {
            tracing::debug!("space has run out while a memory node is away, so values may move");
            // The pool is not full until this has had its chance too.
            self.throttle.forget_shortage();
        }
        self.outage.pressed_at.set(Some(now()));
    }

    pub(super) fn has_ailing_member(&self) -> bool {
        let pool = &self.segments.pool;
        pool.members().into_iter().any(|member| pool.health(member) != Health::Sound)
    }

    /// By fresh samples: an idle worker's estimates are many seconds old.
    async fn is_dry(self: &Rc<Self>) -> bool {
        let (mut members, mut with_room) = (self.segments.pool.members(), Vec::new());
        members.sort_by_cached_key(|&member| Reverse(self.sampled_free_share(member).map(f32::to_bits)));
        for member in members {
            if self.is_fit(member) && self.shows_free_segment(member).await {
                with_room.push(member);
                if self.has_pair_among(with_room.iter().copied()) {
                    return false;
                }
            }
        }
        true
    }

    async fn shows_free_segment(self: &Rc<Self>, member: MemberId) -> bool {
        for count in SAMPLES {
            match timeout(SAMPLE_PATIENCE, self.survey(member, count)).await.flatten() {
                Some(sample) if sample.free > 0 => return true,
                Some(_) => {}
                None => break,
            }
        }
        false
    }
}

pub(super) async fn watch(space: Weak<Space>) {
    loop {
        next_tick(WATCH_INTERVAL).await;
        let Some(space) = space.upgrade() else { return };
        let Outage { spared_at, dry_since, pressed_at } = &space.outage;
        if !space.has_ailing_member() {
            // The next outage must show its own need.
            [spared_at, pressed_at].into_iter().for_each(|moment| moment.set(None));
        }
        let has_spared = spared_at.get().is_some_and(|then| then.elapsed() < INTEREST);
        let is_dry = has_spared && !space.cleaning_pays() && space.is_dry().await;
        dry_since.update(|since| is_dry.then(|| since.unwrap_or_else(now)));
        if dry_since.get().is_some_and(|since| since.elapsed() >= DROUGHT) {
            space.note_pressure();
        }
    }
}
