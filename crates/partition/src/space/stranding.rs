//! How much of a memory node crashes have stranded (S9), as estimated from the headers that surveys read.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{hooks, sleep, spawn};
use tenure_pool::MemberId;

use super::Space;
use crate::format::header::Header;

/// Above this share, segments are freed in the dearer way that strands none.
const TOLERATED_SHARE: f32 = 0.004;
/// Enough headers to hold 16 stranded ones at the tolerated share.
const WINDOW: u32 = 4096;
/// A live worker's free takes a commit or two. One that has not moved after this long counts as stranded.
const PATIENCE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Stranding {
    /// A restart ends all stranding, so the estimate is of one boot.
    boot: Cell<u128>,
    sampled: Cell<u32>,
    sampled_share: Cell<f32>,
    /// Left by this worker's lost connections. Its surveys, which run ahead of its claims, see these a lap late.
    own_share: Cell<f32>,
    was_reported: Cell<bool>,
}

impl Stranding {
    pub fn share(&self) -> f32 {
        self.sampled_share.get().max(self.own_share.get())
    }

    /// A small sample is easily too hopeful, so less is tolerated until the window is full.
    pub fn is_excessive(&self) -> bool {
        let tolerated = TOLERATED_SHARE * self.sampled.get() as f32 / WINDOW as f32;
        self.share() > tolerated && !hooks::sabotaged("S9.bound") || hooks::provoke("space: much is stranded")
    }

    /// True once in a boot, when a full window first shows too much.
    fn is_news(&self) -> bool {
        self.sampled.get() >= WINDOW && self.share() > TOLERATED_SHARE && !self.was_reported.replace(true)
    }

    /// This worker's free of one of `total` segments was cut short.
    pub fn note_own(&self, total: u32) {
        self.own_share.update(|share| share + 1.0 / total as f32);
    }

    /// Until a boot's first sample has had its second look, all its suspects count. Otherwise workers that
    /// crash young would go on stranding.
    fn suspect(&self, boot: u128, suspects: usize, among: u32) {
        if self.boot.replace(boot) != boot {
            self.sampled.set(0);
            self.own_share.set(0.0);
            self.was_reported.set(false);
            self.sampled_share.set(suspects as f32 / among as f32);
        }
    }

    fn confirm(&self, boot: u128, stranded: usize, among: u32) {
        if self.boot.get() == boot {
            let earlier = self.sampled.get().min(WINDOW.saturating_sub(among));
            self.sampled.set(earlier + among);
            self.sampled_share
                .update(|share| (share * earlier as f32 + stranded as f32) / (earlier + among) as f32);
        }
    }
}

impl Space {
    /// `suspects` are those of a sample of `among` headers that were condemned in the present `boot`.
    pub(super) fn count_stranded(
        self: &Rc<Self>,
        member: MemberId,
        boot: u128,
        suspects: Vec<(u32, Header)>,
        among: u32,
    ) {
        let (space, knowledge) = (Rc::downgrade(self), self.knowledge(member));
        knowledge.stranding.suspect(boot, suspects.len(), among);
        spawn(async move {
            // Samples with no suspect wait too, or the newest would always be the cleanest.
            sleep(PATIENCE).await;
            let Some(space) = space.upgrade() else { return };
            let (indices, before): (Vec<u32>, Vec<Header>) = suspects.into_iter().unzip();
            if let Some((_, after)) = space.read_headers(member, &indices).await {
                let unchanged =
                    before.into_iter().zip(after).filter(|&(before, after)| Some(before) == after);
                knowledge.stranding.confirm(boot, unchanged.count(), among);
                if knowledge.stranding.is_news() {
                    tracing::warn!(%member, "crashes have stranded space; writes cost more until this memory node restarts");
                }
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_suspects_count_until_they_turn_out_to_be_live_frees() {
        let stranding = Stranding::default();
        stranding.suspect(1, 5, 512);
        assert!(stranding.is_excessive());
        stranding.confirm(1, 0, 512);
        stranding.suspect(1, 30, 32);
        assert_eq!(stranding.share(), 0.0);
    }

    #[test]
    fn one_stranded_segment_is_too_many_only_in_a_small_sample() {
        let stranding = Stranding::default();
        stranding.suspect(1, 1, 512);
        stranding.confirm(1, 1, 512);
        assert!(stranding.is_excessive());
        stranding.confirm(1, 0, 1024);
        assert!(!stranding.is_excessive());
    }

    #[test]
    fn a_restart_ends_the_estimate() {
        let stranding = Stranding::default();
        stranding.suspect(1, 40, 512);
        stranding.confirm(1, 40, 512);
        assert!(stranding.is_excessive());
        stranding.confirm(1, 40, WINDOW);
        assert!(stranding.is_news() && !stranding.is_news());
        stranding.suspect(2, 0, 32);
        stranding.confirm(1, 40, 512);
        assert_eq!(stranding.share(), 0.0);
    }
}
