//! Leases: how an owner knows that nobody else is serving its partitions. No clock is involved.
//!
//! A lease word is just a stamp. A seat names the word and the stamp of its holder, and an heir revokes the lease
//! by replacing the stamp before it takes the seat.
//!
//! - S12. Stamps never recur, so revocation is final.
//! - C2. A lease is of one boot of its memory node, and ends with it.
//! - C12. A read that finds the stamp was served before any revocation. It *confirms* the lease for every request
//!   that arrived before the read was sent.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::select;
use tenure_host::{Instant, Signal, hooks, latest_reading, spawn, timeout};
use tenure_verbs::{Link, LinkLost, Read};

use crate::member::Member;
use crate::{Drawbacks, Health, Lane, MemberId, Pool, PoolError, STAMP_BYTES};

/// How long a caller waits for a claim.
const PATIENCE: Duration = Duration::from_secs(2);
/// An idle worker learns this late that it has been deposed. No answer depends on it.
const IDLE_LOOK: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LeaseId {
    pub word: u32,
    pub stamp: u128,
}

impl LeaseId {
    /// C3: queues the revocation on `link`. Whatever its outcome, the stamp is gone before any later mutation of
    /// that link applies.
    pub fn revoke(self, pool: &Pool, link: &Link) {
        let words = pool.layout().lease_words();
        if self.word < words.count {
            let stamp = self.stamp.to_le_bytes();
            drop(link.cas(words.at(self.word), STAMP_BYTES, &stamp, stored(tenure_host::random())));
        }
    }
}

/// A point between two of a worker's sends to the pool. A verb that is queued at a moment is sent after all
/// else that happened at that moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(u64);

/// This worker's lease in one boot of one member. It is watched for as long as anyone keeps a handle on it.
pub struct Lease {
    id: LeaseId,
    boot: u128,
    incarnation: u32,
    member: Rc<Member>,
    pool: Pool,
    asked: Cell<Moment>,
    confirmed: Cell<Moment>,
    /// The unanswered reads of the word, oldest first.
    looks: RefCell<VecDeque<(Moment, Read, Instant)>>,
    looked: Signal,
    has_ended: Cell<bool>,
    ended: Signal,
    news: Rc<Signal>,
}

impl Lease {
    pub fn id(&self) -> LeaseId {
        self.id
    }

    pub fn member(&self) -> MemberId {
        self.member.id
    }

    pub fn boot(&self) -> u128 {
        self.boot
    }

    pub fn incarnation(&self) -> u32 {
        self.incarnation
    }

    #[inline]
    pub fn health(&self) -> Health {
        self.member.health()
    }

    /// Whether it is known to be revoked, or its boot to be over.
    #[inline]
    pub fn has_ended(&self) -> bool {
        self.has_ended.get()
    }

    pub async fn ended(&self) {
        self.ended.until(|| self.has_ended()).await;
    }

    /// C2: a link to the lease's own boot.
    pub async fn link(&self) -> Result<Link, PoolError> {
        let link = self.pool.link(self.member.id, Lane::Request).await?;
        if link.greeting().boot != self.boot && !hooks::sabotaged("C2.lease") {
            hooks::probe("lease: ended with its boot");
            self.end();
            return Err(self.member.unreachable("it has restarted"));
        }
        Ok(link)
    }

    /// C12: whether a read that was sent after `moment` has found the stamp.
    #[inline]
    pub fn confirms(&self, moment: Moment) -> bool {
        self.confirmed.get() >= moment
    }

    /// Of asking for such a read.
    #[inline]
    pub fn drawbacks(&self, moment: Moment) -> Drawbacks {
        let drawbacks = self.member.drawbacks();
        if self.was_asked(moment) { drawbacks.once_asked() } else { drawbacks }
    }

    #[inline]
    pub fn was_asked(&self, moment: Moment) -> bool {
        self.asked.get() >= moment
    }

    /// Sees to it that such a read is on its way. False if none can be sent.
    #[inline]
    pub fn ask(&self, moment: Moment) -> bool {
        self.was_asked(moment) || self.look()
    }

    fn look(&self) -> bool {
        let link = self.member.admitted.live(Lane::Request as usize);
        let is_own = |link: &Link| link.greeting().boot == self.boot || hooks::sabotaged("C2.lease");
        let Some(link) = link.filter(|link| is_own(link) && !self.has_ended()) else { return false };
        let read = link.read(self.pool.layout().lease_words().at(self.id.word), STAMP_BYTES);
        self.pool.0.lease_reads.update(|count| count + 1);
        self.asked.set(self.pool.moment());
        let mut looks = self.looks.borrow_mut();
        if looks.is_empty() {
            self.looked.notify();
        }
        looks.push_back((self.asked.get(), read, latest_reading()));
        true
    }

    /// Takes in the answers as they come, until the lease ends.
    async fn take_answers(&self) {
        while !self.has_ended() {
            self.looked.until(|| !self.looks.borrow().is_empty()).await;
            let answer = poll_fn(|context| self.looks.borrow_mut()[0].1.poll_unpin(context)).await;
            let (moment, _, asked_at) = self.looks.borrow_mut().pop_front().expect("it has just answered");
            assert!(
                moment >= self.confirmed.get() || hooks::sabotaged("C12.early"),
                "C12: no moment is confirmed before a read that was sent after it is answered"
            );
            match answer {
                Ok(word) if word == self.id.stamp.to_le_bytes()[..] || hooks::sabotaged("S12.final") => {
                    self.pool.0.waits.borrow_mut().note(latest_reading() - asked_at);
                    self.pool.0.traffic.rounds.note_round_trip(asked_at);
                    self.confirmed.set(if hooks::sabotaged("C12.early") {
                        self.pool.moment()
                    } else {
                        moment
                    });
                }
                Ok(_) => {
                    hooks::probe("lease: found revoked");
                    tracing::info!(member = %self.member.id, "this worker's lease was revoked");
                    self.pool.note_revocation();
                    self.end();
                }
                Err(_) => self.asked.set(self.confirmed.get()),
            }
            self.news.notify();
        }
    }

    /// Until it has ended, or is no longer wanted.
    async fn watch(&self, is_wanted: impl Fn() -> bool) {
        let (answers, links) = (pin!(self.take_answers()), pin!(self.stay_linked(is_wanted)));
        let (end, witness) = (pin!(self.ended()), pin!(self.pool.bear_witness(self.member.id, self)));
        select(select(answers, links), select(end, witness)).await;
        self.looks.take();
        self.asked.set(self.confirmed.get());
    }

    /// Keeps a link up, so that a restart is noticed although nothing is asked (C4).
    async fn stay_linked(&self, is_wanted: impl Fn() -> bool) {
        while is_wanted() && !self.has_ended() {
            if let Ok(link) = self.link().await {
                self.news.notify();
                let confirmed = self.confirmed.get();
                if timeout(IDLE_LOOK, link.lost()).await.is_none() && self.confirmed.get() == confirmed {
                    self.look();
                }
            } else if self.member.is_lost() {
                self.end();
            } else {
                self.news.notify();
            }
        }
    }

    fn end(&self) {
        self.has_ended.set(true);
        self.asked.set(self.confirmed.get());
        self.ended.notify();
        self.news.notify();
    }
}

/// This worker's standing on one member.
#[derive(Default)]
struct Standing {
    lease: RefCell<Option<Rc<Lease>>>,
    /// Whether a task is claiming or watching.
    is_kept: Cell<bool>,
    claimed: Signal,
    failure: RefCell<Option<PoolError>>,
    failed: Signal,
}

impl Standing {
    fn current(&self) -> Option<Rc<Lease>> {
        self.lease.borrow().clone().filter(|lease| !lease.has_ended())
    }
}

/// One worker's leases.
#[derive(Clone)]
pub struct Leases(Rc<Shared>);

struct Shared {
    pool: Pool,
    cell: Cell<Option<u32>>,
    standings: RefCell<BTreeMap<MemberId, Rc<Standing>>>,
    news: Rc<Signal>,
}

impl Pool {
    #[inline]
    pub fn moment(&self) -> Moment {
        Moment(self.0.traffic.sends.get() + 1)
    }
}

impl Leases {
    pub fn new(pool: Pool) -> Leases {
        Leases(Rc::new(Shared {
            pool,
            cell: Cell::new(None),
            standings: RefCell::default(),
            news: Rc::default(),
        }))
    }

    /// Names this worker's lease word. Leases on any other word are given up, as if revoked.
    pub fn set_cell(&self, cell: u32) {
        assert!(cell < self.0.pool.layout().cells, "the board has no cell {cell}");
        self.0.cell.set(Some(cell));
        let standings = self.0.standings.borrow();
        let held = standings.values().filter_map(|standing| standing.current());
        held.filter(|lease| lease.id.word != cell).for_each(|lease| lease.end());
    }

    pub fn cell(&self) -> Option<u32> {
        self.0.cell.get()
    }

    /// This worker's lease on `member`, unless it has none or knows it to have ended.
    pub fn current(&self, member: MemberId) -> Option<LeaseId> {
        Some(self.0.standings.borrow().get(&member)?.current()?.id)
    }

    /// Notified when any lease is confirmed, ends, or loses or regains its link.
    pub fn news(&self) -> &Signal {
        &self.0.news
    }

    /// This worker's lease on `member`, claimed first if it has none.
    pub async fn hold(&self, member: MemberId) -> Result<Rc<Lease>, PoolError> {
        let standing = self.standing(member);
        let failure = async {
            let failure = match timeout(PATIENCE, standing.failed.notified()).await {
                Some(()) => standing.failure.borrow().clone(),
                None => None,
            };
            Err(failure.unwrap_or_else(|| self.0.pool.unreachable(member, LinkLost::Silent)))
        };
        select(pin!(self.await_lease(member).map(Ok)), pin!(failure)).await.factor_first().0
    }

    /// As [`Leases::hold`], for however long the member is away.
    pub async fn await_lease(&self, member: MemberId) -> Rc<Lease> {
        let standing = self.standing(member);
        loop {
            if !standing.is_kept.replace(true) {
                spawn(self.clone().keep(member, standing.clone()));
            }
            if let Some(lease) = standing.current() {
                return lease;
            }
            standing.claimed.notified().await;
        }
    }

    fn standing(&self, member: MemberId) -> Rc<Standing> {
        self.0.standings.borrow_mut().entry(member).or_default().clone()
    }

    /// Claims a lease and watches it, and so on, until nobody holds or awaits one.
    async fn keep(self, member: MemberId, standing: Rc<Standing>) {
        // The map and this task have a handle each on the standing; the standing and this task on the lease.
        let is_awaited = || Rc::strong_count(&standing) > 2;
        loop {
            if let Some(lease) = standing.current() {
                let is_wanted = || is_awaited() || Rc::strong_count(&lease) > 2;
                lease.watch(is_wanted).await;
                if !is_wanted() {
                    break;
                }
            }
            match self.claim(member).await {
                Ok(lease) => {
                    standing.lease.replace(Some(lease));
                    standing.claimed.notify();
                }
                Err(_) if !is_awaited() => break,
                Err(error) => {
                    standing.failure.replace(Some(error));
                    standing.failed.notify();
                }
            }
        }
        standing.is_kept.set(false);
    }

    /// Takes this worker's word, which revokes whoever had it before. Failure takes some milliseconds.
    async fn claim(&self, member: MemberId) -> Result<Rc<Lease>, PoolError> {
        let pool = &self.0.pool;
        loop {
            let link = pool.link(member, Lane::Request).await?;
            let incarnation = pool.incarnation(member);
            let Some(word) = self.cell() else {
                tenure_host::sleep(crate::line::RETRY).await;
                return Err(PoolError::NoCell);
            };
            let (id, address) =
                (LeaseId { word, stamp: tenure_host::random() }, pool.layout().lease_words().at(word));
            let Ok(old) = link.read(address, STAMP_BYTES).await else { continue };
            // A migration changes the superblock and then this word, so no lease of the earlier layout outlives it.
            pool.look_at_layout(&*pool.member(member)?, &link).await?;
            if link.cas(address, STAMP_BYTES, &old, stored(id.stamp)).await == Ok(true)
                && self.cell() == Some(word)
            {
                return Ok(Rc::new(Lease {
                    id,
                    boot: link.greeting().boot,
                    incarnation,
                    member: pool.member(member)?,
                    pool: pool.clone(),
                    asked: Cell::default(),
                    confirmed: Cell::default(),
                    looks: RefCell::default(),
                    looked: Signal::default(),
                    has_ended: Cell::new(false),
                    ended: Signal::default(),
                    news: self.0.news.clone(),
                }));
            }
        }
    }
}

fn stored(stamp: u128) -> Bytes {
    Bytes::copy_from_slice(&stamp.to_le_bytes())
}
