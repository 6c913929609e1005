//! What one run of `repair` asks of the owners beyond missing copies: to read both copies of everything, and to
//! separate those that share a host or a zone.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::{Instant, now};
use tenure_pool::{MemberId, Pool, Sharing};

use super::{Wholeness, survey};
use crate::format::root::Reading;
use crate::salvage::{has_invalid_header, orphan_invalid};
use crate::segments::Segments;
use crate::used_segments;

/// Owners separate copies only while there is room, and do not say when there is none. So the wait ends if they have
/// separated nothing for this long, where the other hosts or zones look [`FULL`].
const PATIENCE_IF_FULL: Duration = Duration::from_secs(3);
const PATIENCE: Duration = Duration::from_secs(20);
const FULL: f64 = 0.9;

pub(super) struct Goal<'a> {
    pool: &'a Pool,
    /// The reading that was asked for. A rival's later one serves too.
    request: Cell<u64>,
    /// Found before the reading began, so no partition needs those segments once all are whole.
    with_invalid_headers: Cell<Vec<MemberId>>,
    /// The least that has shared a host or zone since all else was done, and when that was first seen.
    least_shared: Cell<Option<(u64, Instant)>>,
    /// C23: not beside a drain, since more are likely to follow that.
    pub evens_out: bool,
    pub is_evening: Cell<bool>,
    /// C32: the least and the most that may lack a copy.
    owed_bytes: Cell<(u64, u64)>,
}

impl Goal<'_> {
    /// For the repair that was ordered under this number. It joins any reading that began since, whoever asked for that:
    /// a second request would have everything read again.
    pub async fn of_order(pool: &Pool, number: u64) -> Goal<'_> {
        let goal = Goal {
            pool,
            request: Cell::new(number - 1),
            with_invalid_headers: Cell::default(),
            least_shared: Cell::default(),
            evens_out: pool.leaving().is_empty(),
            is_evening: Cell::default(),
            owed_bytes: Cell::new((0, u64::MAX)),
        };
        let joins_reading = async || {
            let request = pool.last_reading_request().await;
            goal.request.update(|own| own.max(request));
            request >= number
        };
        if !joins_reading().await {
            let (damaged, wholeness) = (find_invalid_headers(pool).await.0, survey(pool).await);
            if !joins_reading().await {
                goal.with_invalid_headers.set(damaged);
                goal.choose_reading(&wholeness);
            }
        }
        goal
    }

    async fn begin_reading(&self, wholeness: &Wholeness) {
        let last = self.pool.last_reading_request().await;
        self.request.update(|own| own.max(last));
        self.choose_reading(wholeness);
    }

    /// A root has room for only part of the number, so it is one that no root seems to have done already.
    fn choose_reading(&self, wholeness: &Wholeness) {
        let is_new = |&number: &u64| {
            Reading::of(number) != Reading::default()
                && !wholeness.readings.contains_key(&Reading::of(number))
        };
        let last = self.request.get();
        self.request.set((last + 1..).take(Reading::KINDS).find(is_new).unwrap_or(last + 1));
    }

    /// To be called again and again, for as long as owners are to go on.
    pub async fn ask(&self) {
        let (least, most) = self.owed_bytes.get();
        self.pool.ask_for_repair(self.request.get(), self.is_evening.get(), least..=most).await;
    }

    /// How whole the pool is, with the partitions that have yet to be read counted as unchecked.
    pub async fn survey(&self) -> Wholeness {
        let mut wholeness = survey(self.pool).await;
        let known = wholeness.single_copy_bytes;
        self.owed_bytes.set((known, if wholeness.unchecked == 0 { known } else { u64::MAX }));
        let (first, last) = (self.request.get(), self.pool.reading_request());
        let is_done =
            |reading| (first..=last.max(first)).take(Reading::KINDS / 2).any(|it| Reading::of(it) == reading);
        let unread = wholeness.readings.iter().filter(|(reading, _)| !is_done(**reading));
        wholeness.unchecked = wholeness.unchecked.max(unread.map(|(_, partitions)| partitions).sum());
        wholeness
    }

    /// For a pool in which everything has two sound copies: whether there is no more to wait for.
    pub async fn is_met(&self, wholeness: &Wholeness) -> bool {
        let damaged = self.with_invalid_headers.take();
        if !damaged.is_empty() {
            let segments = Segments::new(self.pool.clone());
            for member in damaged {
                if let Err(error) = orphan_invalid(&segments, member).await {
                    tracing::warn!("damaged segments were not freed: {error}");
                }
            }
            // An owner may have claimed one before it was damaged, and used it since.
            self.begin_reading(wholeness).await;
            return false;
        }
        if !self.is_separated(wholeness).await {
            return false;
        }
        // A member may have been out of reach at first, or have failed to free them.
        let (damaged, has_read_all) = find_invalid_headers(self.pool).await;
        if damaged.is_empty() {
            return has_read_all;
        }
        self.with_invalid_headers.set(damaged);
        self.begin_reading(wholeness).await;
        false
    }

    async fn is_separated(&self, wholeness: &Wholeness) -> bool {
        let shared = wholeness.same_zone_bytes;
        let least = self.least_shared.get().filter(|&(least, _)| least <= shared).unwrap_or((shared, now()));
        self.least_shared.set(Some(least));
        let waited = least.1.elapsed();
        shared == 0 || waited > PATIENCE || waited > PATIENCE_IF_FULL && !self.has_room_apart().await
    }

    async fn has_room_apart(&self) -> bool {
        let pool = self.pool;
        let roomy = async |member| {
            let used = used_segments(pool, member).await.ok().filter(|_| pool.is_active(member))?;
            (f64::from(used) < FULL * f64::from(pool.segment_count(member))).then_some(member)
        };
        let roomy = join_all(pool.members().into_iter().map(roomy)).await;
        pool.least_sharing(roomy.into_iter().flatten()) == Some(Sharing::Nothing)
    }
}

/// The members that have any, and whether every member answered.
async fn find_invalid_headers(pool: &Pool) -> (Vec<MemberId>, bool) {
    let (segments, members) = (Segments::new(pool.clone()), pool.members());
    let found = join_all(members.iter().map(|&member| has_invalid_header(&segments, member))).await;
    let damaged = members.iter().zip(&found).filter(|(_, found)| **found == Ok(true));
    (damaged.map(|(&member, _)| member).collect(), found.iter().all(Result::is_ok))
}
