//! Carries the [`Watch`]'s beats and reads to the pool. Each member has its own, so that a slow one delays no other.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::TryFutureExt;
use futures_util::future::{try_join, try_join_all};
use tenure_host::{now, sleep, spawn, timeout};
use tenure_partition::read_seats;
use tenure_pool::{Lane, Lease, Leases, MemberId, PoolError};

use crate::board;
use crate::hold_ups::HoldUps;
use crate::shared::Shared;
use crate::slow_members::SlowMembers;
use crate::succession::Watch;
use crate::succession::timing::{BEAT, SILENCE};

const SEATS_A_READ: usize = 512;
/// With each slower beat, the quickest counts as slower by one part in this many. So it follows a pool that has become distant.
const FORGETTING: u32 = 8;

pub struct Rounds {
    shared: Rc<Shared>,
    leases: Leases,
    /// The members with a round under way, and whether another is owed.
    beating: RefCell<BTreeMap<MemberId, bool>>,
    reading: RefCell<BTreeSet<MemberId>>,
    /// The members whose last round was refused at once, or reset.
    refusing: RefCell<BTreeSet<MemberId>>,
    slow_members: RefCell<SlowMembers>,
    hold_ups: RefCell<HoldUps>,
    /// Held so that a takeover need not claim one first. `None` while it is being claimed.
    ready: RefCell<BTreeMap<MemberId, Option<Rc<Lease>>>>,
}

impl Rounds {
    pub fn new(shared: Rc<Shared>, leases: Leases) -> Rc<Rounds> {
        let (beating, reading, refusing, slow_members, hold_ups, ready) = Default::default();
        Rc::new(Rounds { shared, leases, beating, reading, refusing, slow_members, hold_ups, ready })
    }

    pub fn is_beating_on(&self, member: MemberId) -> bool {
        self.beating.borrow().contains_key(&member)
    }

    /// Then it has stopped, or its disk is refused. A member across a split would be silent.
    pub fn is_refused_by(&self, member: MemberId) -> bool {
        self.refusing.borrow().contains(&member)
            || self.shared.pool.failure(member).is_some_and(|it| it.is_permanent())
    }

    /// Beats on the member and reads the wards there: now, or when the last round has ended.
    pub fn start(self: &Rc<Self>, member: MemberId) {
        if *self.beating.borrow_mut().entry(member).and_modify(|is_owed| *is_owed = true).or_default() {
            return;
        }
        let rounds = self.clone();
        spawn(async move {
            // To the watch, a failure is just a beat that has not landed.
            let mut round = pin!(rounds.round(member));
            match timeout(SILENCE, &mut round).await {
                Some(Err(_)) => _ = rounds.refusing.borrow_mut().insert(member),
                prompt => {
                    rounds.refusing.borrow_mut().remove(&member);
                    if prompt.is_none() {
                        _ = round.await;
                    }
                }
            }
            if rounds.beating.borrow_mut().remove(&member) == Some(true) {
                rounds.start(member);
            }
        });
    }

    async fn round(self: &Rc<Self>, member: MemberId) -> Result<(), PoolError> {
        let (shared, pool) = (&self.shared, &self.shared.pool);
        let read = async |cell| Ok((cell, board::read_beat(pool, member, cell).await?));
        let (wards, began) = (shared.with_watch(|watch| watch.wards(member)), now());
        let reads = try_join_all(wards.into_iter().map(read)).map_ok(|beats| (beats, began.elapsed()));
        let (has_landed, (beats, read_in)) = try_join(shared.heartbeat.beat_on(member), reads).await?;
        if has_landed {
            if !beats.is_empty() {
                self.hold_ups.borrow_mut().note_read(member, read_in, now());
            }
            shared.round_trip.update(|least| (least + least / FORGETTING).min(began.elapsed()));
            self.slow_members.borrow_mut().note_beat(member, began.elapsed(), now());
            shared.with_watch(|watch| watch.handle_round(member, beats, now()));
            shared.news.notify();
            self.prepare(member);
        } else {
            shared.with_watch(|watch| watch.handle_rejection(member));
            self.ready.borrow_mut().remove(&member);
        }
        Ok(())
    }

    /// M47: what this worker's beats should ask for, on account of its network.
    pub fn grace(&self) -> Duration {
        self.hold_ups.borrow_mut().grace(now())
    }

    /// Tells the pool, and the next report, what the beats have shown of the members.
    pub fn judge_members(&self) {
        let (pool, mut slow_members) = (&self.shared.pool, self.slow_members.borrow_mut());
        // With one copy there is no choice.
        if pool.layout().copies > 1 {
            let usual = slow_members.review(now());
            pool.note_speeds(&Vec::from_iter(slow_members.slow()), usual);
            self.shared.heartbeat.report.borrow_mut().slow_member = slow_members.slow().next().map(|it| it.0);
        }
    }

    pub fn keep_leases_on(&self, members: &[MemberId]) {
        self.ready.borrow_mut().retain(|member, _| members.contains(member));
    }

    /// Only after a beat has landed there, for until then the lease word may be another worker's.
    fn prepare(self: &Rc<Self>, member: MemberId) {
        let mut ready = self.ready.borrow_mut();
        if !self.shared.with_watch(|watch| watch.members().any(|watched| watched == member)) {
            return;
        }
        let is_current = |lease: &Rc<Lease>| self.leases.current(member) == Some(lease.id());
        if ready.get(&member).is_some_and(|lease| lease.as_ref().is_none_or(is_current)) {
            return;
        }
        ready.insert(member, None);
        let rounds = self.clone();
        spawn(async move {
            let lease = rounds.leases.hold(member).await;
            _ = rounds.shared.pool.link(member, Lane::Bulk).await;
            match lease {
                Ok(lease) => rounds.ready.borrow_mut().insert(member, Some(lease)),
                Err(_) => rounds.ready.borrow_mut().remove(&member),
            };
        });
    }

    /// Starts to read the seats that the watch asks for.
    pub fn read_seats(self: &Rc<Self>, watch: &Watch) {
        let asked_at = now();
        for member in watch.members().filter(|member| !self.reading.borrow().contains(member)) {
            let partitions = Vec::from_iter(watch.poll_readings(member, asked_at).take(SEATS_A_READ));
            if partitions.is_empty() {
                continue;
            }
            self.reading.borrow_mut().insert(member);
            let rounds = self.clone();
            spawn(async move {
                match read_seats(&rounds.shared.pool, member, &partitions, Lane::Control).await {
                    Ok(states) => rounds.shared.with_watch(|watch| {
                        for (partition, state) in partitions.into_iter().zip(states) {
                            watch.handle_reading(member, partition, state, asked_at);
                        }
                    }),
                    Err(_) => sleep(BEAT).await,
                }
                rounds.reading.borrow_mut().remove(&member);
                rounds.shared.news.notify();
            });
        }
    }
}
