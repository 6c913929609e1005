//! Hazards that need several faults at exact steps, which chance seldom lines up. A script places the faults,
//! and the seed still chooses the timing.

mod actor;
mod clocks;
mod losses;
mod owners;
mod rot;
mod stranding;
mod witnesses;

use std::rc::Rc;
use std::time::Duration;

use clap::ValueEnum;
use futures_util::future::try_join;

use super::cluster::Cluster;
use super::setup::{FIXED_BYTES, Setup};
pub use actor::{Actor, Cues, Outcome};

const SEGMENT_BYTES: u32 = 4 << 10;
const SEGMENTS: u32 = 48;
const LEASE: Duration = Duration::from_secs(1);
/// Long enough for the rest of a drill, and too short for a link to be given up.
const LATE: Duration = Duration::from_millis(1500);
const KEY: u32 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Drill {
    /// A drill: an owner follows a pointer into space that its successor has swept
    SweptCheckpoint,
    /// A drill: a receiver's own takeover lands late
    LateTakeover,
    /// A drill: a renewal's reply arrives long after the lease was revoked
    LateRenewal,
    /// A drill: a busy owner is deposed, and not yet fenced
    DeposedWriter,
    /// A drill: a log is handed over just after a rollback
    ShortLog,
    /// A drill: a rollback outlives its only witness, and its loss is accepted
    UnseenRollback,
    /// A drill: an owner can reach only one of its rolled-back home and the keeper throughout a takeover
    CutWitness,
    /// A drill: an owner frees segments that an accepted rollback has brought back into use
    LateFree,
    /// A drill: an heir competes with a slow `accept-loss`, and then with a silent one
    ContestedMending,
    /// A drill: two disks are lost at once
    TwoLosses,
    /// A drill: records rot in segments that are otherwise dead
    RottenRecords,
    /// A drill: frees are cut short a thousand times
    CutFrees,
    /// A drill: one machine's wall clock after another is hours wrong
    WrongClock,
    /// A drill: a wrong clock meets only one other
    FewClocks,
    /// A drill: a compute node's clocks stand still through a pause
    StoppedClock,
}

impl Drill {
    pub(super) fn only_copies(self) -> Option<u32> {
        Some(1)
    }

    pub(super) fn apply(self, setup: &mut Setup) {
        (setup.drill, setup.compute_nodes) = (Some(self), 0);
        setup.members = match self {
            Drill::TwoLosses => 3,
            Drill::WrongClock | Drill::StoppedClock => setup.members.max(2),
            Drill::FewClocks => 2,
            Drill::ShortLog | Drill::UnseenRollback | Drill::CutWitness | Drill::LateFree => 2,
            _ => 1,
        };
        let segments = if self == Drill::CutFrees { stranding::SEGMENTS } else { SEGMENTS };
        setup.member_bytes = FIXED_BYTES + u64::from(segments * SEGMENT_BYTES);
        setup.pool.partitions = Some(if self == Drill::SweptCheckpoint { 2 } else { 1 });
        setup.pool.segment_bytes = Some(SEGMENT_BYTES);
        if matches!(self, Drill::WrongClock | Drill::FewClocks | Drill::StoppedClock) {
            setup.wall_skew_ms = 0;
        }
    }

    pub(super) async fn play(self, cluster: &Rc<Cluster>) -> Result<(), String> {
        match self {
            Drill::SweptCheckpoint => duet(cluster, owners::commit_unawares, owners::sweep_and_reuse).await,
            Drill::LateTakeover => {
                duet(cluster, owners::own_quietly, owners::receive_from_own_takeover).await
            }
            Drill::LateRenewal => duet(cluster, owners::hear_late, owners::take_over_at_once).await,
            Drill::DeposedWriter => {
                duet(cluster, owners::write_until_refused, owners::take_over_slowly).await
            }
            Drill::ShortLog => {
                duet(cluster, witnesses::give_after_a_rollback, witnesses::receive_a_short_log).await
            }
            Drill::UnseenRollback => losses::unseen_rollback(cluster).await,
            Drill::CutWitness => {
                duet(cluster, witnesses::witness_from_afar, witnesses::take_over_an_old_copy).await
            }
            Drill::LateFree => duet(cluster, losses::free_late, losses::accept_meanwhile).await,
            Drill::ContestedMending => duet(cluster, losses::mend_slowly, losses::contest_the_mending).await,
            Drill::WrongClock => clocks::outvote_a_wrong_clock(cluster).await,
            Drill::FewClocks => clocks::keep_keys_in_doubt(cluster).await,
            Drill::StoppedClock => clocks::set_deadlines_after_a_pause(cluster).await,
            Drill::TwoLosses => losses::two_losses(cluster).await,
            Drill::RottenRecords => cluster.cast(&Cues::default(), rot::own_rotten_records).await,
            Drill::CutFrees => cluster.cast(&Cues::default(), stranding::lose_every_write).await,
        }
    }
}

async fn duet(
    cluster: &Rc<Cluster>,
    owner: impl AsyncFnOnce(Actor) -> Outcome + 'static,
    successor: impl AsyncFnOnce(Actor) -> Outcome + 'static,
) -> Result<(), String> {
    let cues = Cues::default();
    try_join(cluster.cast(&cues, owner), cluster.cast(&cues, successor)).await.map(drop)
}
