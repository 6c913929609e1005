//! Whether other owners miss a memory node too. One worker cannot tell a node that has stopped from a broken link to it.
//!
//! An owner that is cut off from a seat marks its check of copies as unfinished (C13), and the other seats show that.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::{Instant, now, spawn, timeout};
use tenure_pool::{Health, Lane, MemberId, PartitionId, Pool};

use super::quorum::Sighting;

/// Spread over the partitions that have a seat there, since neighbours have the same owner.
const SAMPLE: usize = 32;
/// Between inquiries. A broken link may last for hours.
const PAUSE: Duration = Duration::from_millis(200);
/// For an inquiry, and then for its answer to be used.
const PATIENCE: Duration = Duration::from_secs(1);
/// A check is also unfinished for a moment after a partition's first writes, so all must stay so for this long.
const STEADY: Duration = Duration::from_millis(600);

#[derive(Clone, Copy)]
enum Inquiry {
    Running,
    Ended { at: Instant, missed_since: Option<Instant> },
}

/// One worker's.
#[derive(Default)]
pub(crate) struct Hearsay(RefCell<BTreeMap<MemberId, Inquiry>>);

impl Hearsay {
    /// False until that has been seen, so the caller keeps asking. `cell` is this worker's.
    pub fn do_others_miss(self: &Rc<Self>, pool: &Pool, cell: Option<u32>, member: MemberId) -> bool {
        let since = match self.0.borrow().get(&member).copied() {
            Some(Inquiry::Running) => return false,
            Some(Inquiry::Ended { at, missed_since }) if at.elapsed() < PATIENCE => {
                let is_steady = missed_since.is_some_and(|since| at - since >= STEADY);
                if is_steady || at.elapsed() < PAUSE {
                    return is_steady;
                }
                missed_since
            }
            _ => None,
        };
        self.0.borrow_mut().insert(member, Inquiry::Running);
        let (hearsay, pool) = (self.clone(), pool.clone());
        spawn(async move {
            let seated = pool.seated_on(member);
            let sample = seated.iter().step_by(seated.len().div_ceil(SAMPLE).max(1));
            let answers =
                timeout(PATIENCE, join_all(sample.map(|&id| is_heard_by_owner(&pool, cell, member, id))));
            let is_missed = answers.await.is_some_and(|answers| !answers.contains(&Some(true)));
            let missed_since = is_missed.then(|| since.unwrap_or_else(now));
            hearsay.0.borrow_mut().insert(member, Inquiry::Ended { at: now(), missed_since });
        });
        false
    }
}

/// Whether the partition has another owner, which reaches all its seats. `None` if no seat tells.
async fn is_heard_by_owner(
    pool: &Pool,
    cell: Option<u32>,
    member: MemberId,
    id: PartitionId,
) -> Option<bool> {
    let other =
        pool.seats(id).into_iter().find(|&other| other != member && pool.health(other) == Health::Sound)?;
    let seat = Sighting::read(pool, id, other, &pool.link(other, Lane::Request).await.ok()?).await.ok()?.seat;
    // Its seat may have yet to move there.
    let root = seat.root.filter(|root| root.seats.members().contains(&member))?;
    Some(Some(seat.promise.lease?.word) != cell && root.check.boots != 0)
}
