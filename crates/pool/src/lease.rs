//! Leases: how an owner knows that nobody else is serving its partitions.
//!
//! A lease word is just a stamp. Its holder renews by reading it, and anyone revokes by replacing it.
//!
//! - S12. Stamps never recur, so revocation is final, and a root that names a word and a stamp names one
//!   lease for ever.
//! - S13. A read that finds the stamp was served before any revocation, and was sent earlier still. So a
//!   lease that runs for L from the *sending* has ended L after the revocation was answered.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{Instant, Signal, hooks, now, sleep_until, spawn, timeout};
use tenure_verbs::LinkLost;

use crate::{Lane, MemberId, Pool, PoolError, STAMP_BYTES, Swapped};

/// The one timing assumption: every compute node's clock runs within 2% of true time's rate.
pub const CLOCK_RATE_TOLERANCE_PPM: u32 = 20_000;
const RENEWALS_PER_LEASE: u32 = 4;
/// How long a caller waits for a claim or a revocation.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LeaseId {
    pub word: u32,
    pub stamp: u128,
}

/// This worker's lease on one member. It is renewed for as long as anyone keeps a handle on it.
pub struct Lease {
    id: LeaseId,
    valid_until: Cell<Instant>,
    revoked: Cell<bool>,
    changed: Signal,
}

impl Lease {
    pub fn id(&self) -> LeaseId {
        self.id
    }

    /// S13: ask after the lookup whose answer the lease is to cover.
    pub fn is_valid(&self) -> bool {
        self.is_valid_at(now())
    }

    pub fn is_valid_at(&self, moment: Instant) -> bool {
        !self.revoked.get() && moment < self.valid_until.get()
    }

    pub fn is_revoked(&self) -> bool {
        self.revoked.get()
    }

    /// Notified when the lease is renewed or revoked.
    pub fn changed(&self) -> &Signal {
        &self.changed
    }

    fn mark_revoked(&self) {
        self.revoked.set(true);
        self.changed.notify();
    }
}

/// This worker's standing on one member.
#[derive(Default)]
struct Tenancy {
    lease: RefCell<Option<Rc<Lease>>>,
    /// Whether a task is claiming or renewing.
    kept: Cell<bool>,
    failure: RefCell<Option<PoolError>>,
    /// Notified when that task has news: a lease, or a failure.
    news: Signal,
}

impl Tenancy {
    fn unrevoked(&self) -> Option<Rc<Lease>> {
        self.lease.borrow().clone().filter(|lease| !lease.is_revoked())
    }

    fn report(&self, failure: Option<PoolError>) {
        self.failure.replace(failure);
        self.news.notify();
    }
}

/// One worker's leases.
#[derive(Clone)]
pub struct Leases(Rc<Shared>);

struct Shared {
    pool: Pool,
    cell: Cell<Option<u32>>,
    tenancies: RefCell<BTreeMap<MemberId, Rc<Tenancy>>>,
}

impl Leases {
    pub fn new(pool: Pool) -> Leases {
        Leases(Rc::new(Shared { pool, cell: Cell::new(None), tenancies: RefCell::default() }))
    }

    /// Names this worker's lease word. Leases on any other word are given up, as if revoked.
    pub fn set_cell(&self, cell: u32) {
        assert!(cell < self.0.pool.layout().cells, "the board has no cell {cell}");
        self.0.cell.set(Some(cell));
        let tenancies = self.0.tenancies.borrow();
        let held = tenancies.values().filter_map(|tenancy| tenancy.unrevoked());
        held.filter(|lease| lease.id.word != cell).for_each(|lease| lease.mark_revoked());
    }

    /// For a lease that is thought to be revoked, on a member that cannot be asked.
    pub fn give_up_if_lapsed(&self, member: MemberId) {
        let held = self.0.tenancies.borrow().get(&member).and_then(|tenancy| tenancy.unrevoked());
        if let Some(lease) = held.filter(|lease| !lease.is_valid()) {
            hooks::probe("lease: given up by an owner that was cut off");
            lease.mark_revoked();
        }
    }

    /// This worker's lease on `member`, unless it has none or knows it to have ended.
    pub fn current(&self, member: MemberId) -> Option<LeaseId> {
        Some(self.0.tenancies.borrow().get(&member)?.unrevoked()?.id)
    }

    pub fn cell(&self) -> Option<u32> {
        self.0.cell.get()
    }

    /// How long after a revocation is answered its lease has surely ended, on this worker's clock.
    pub fn takeover_wait(&self) -> Duration {
        outlasting(self.0.pool.layout().lease)
    }

    /// This worker's lease on `member`, claimed first if it has none that is unrevoked.
    pub async fn hold(&self, member: MemberId) -> Result<Rc<Lease>, PoolError> {
        let tenancy = self.0.tenancies.borrow_mut().entry(member).or_default().clone();
        let confirmed = async {
            loop {
                if !tenancy.kept.replace(true) {
                    spawn(self.clone().keep(member, tenancy.clone()));
                }
                let lease = tenancy.unrevoked();
                if let Some(lease) = lease.clone().filter(|lease| lease.is_valid()) {
                    return Ok(lease);
                }
                tenancy.news.notified().await;
                if let Some(failure) = tenancy.failure.borrow().clone() {
                    return Err(failure);
                }
            }
        };
        timeout(PATIENCE, confirmed)
            .await
            .unwrap_or_else(|| Err(self.0.pool.unreachable(member, LinkLost::Silent)))
    }

    /// S14, step 1. Success means that the lease is revoked for good, by this call or an earlier one.
    pub async fn revoke(&self, member: MemberId, id: LeaseId) -> Result<(), PoolError> {
        let pool = &self.0.pool;
        let words = pool.layout().lease_words();
        if id.word >= words.count || hooks::sabotaged("S14.revoke") {
            return Ok(());
        }
        // Every outcome of a settled CAS means that the old stamp is gone.
        let stamp = id.stamp.to_le_bytes();
        let swap = pool.swap(
            member,
            Lane::Request,
            words.at(id.word),
            STAMP_BYTES,
            &stamp,
            stored(tenure_host::random()),
        );
        timeout(PATIENCE, swap).await.ok_or_else(|| pool.unreachable(member, LinkLost::Silent))??;
        // S15: a rollback to before this moment would revive the lease, for a holder that saw nothing amiss.
        pool.0.urgent_news.notify();
        Ok(())
    }

    /// Claims if need be, then renews until the lease is revoked or nobody wants it.
    async fn keep(self, member: MemberId, tenancy: Rc<Tenancy>) {
        let held = match tenancy.unrevoked() {
            Some(lease) => Ok(lease),
            None => {
                self.claim(member).await.inspect(|lease| drop(tenancy.lease.replace(Some(lease.clone()))))
            }
        };
        let mut has_testified = false;
        match held {
            Ok(lease) => loop {
                let began = now();
                let outcome = self.renew_or_testify(member, &lease, &mut has_testified).await;
                tenancy.report(outcome.clone().err());
                if lease.is_revoked() {
                    break;
                }
                // After a pause or a slow reply this is already due, so a lapsed lease resumes at once.
                let pause = self.0.pool.layout().lease / RENEWALS_PER_LEASE;
                sleep_until(if outcome.is_ok() { began + pause } else { began }).await;
                // The tenancy and this task hold one handle each.
                if Rc::strong_count(&lease) == 2 {
                    break;
                }
            },
            Err(error) => tenancy.report(Some(error)),
        }
        tenancy.kept.set(false);
    }

    /// Takes this worker's word, which revokes whoever had it before.
    async fn claim(&self, member: MemberId) -> Result<Rc<Lease>, PoolError> {
        let pool = &self.0.pool;
        loop {
            let id = LeaseId { word: self.cell().ok_or(PoolError::NoCell)?, stamp: tenure_host::random() };
            let address = pool.layout().lease_words().at(id.word);
            let old = pool.read(member, Lane::Request, address, STAMP_BYTES).await?;
            let swapped =
                pool.swap(member, Lane::Request, address, STAMP_BYTES, &old, stored(id.stamp)).await?;
            if swapped == Swapped::Applied && self.cell() == Some(id.word) {
                let (valid_until, revoked, changed) = Default::default();
                return Ok(Rc::new(Lease { id, valid_until, revoked, changed }));
            }
        }
    }

    /// S15: an owner that is losing its lease notes what it has seen, in time for an heir to read that after
    /// its wait. Once is enough until a renewal succeeds.
    async fn renew_or_testify(
        &self,
        member: MemberId,
        lease: &Lease,
        has_testified: &mut bool,
    ) -> Result<(), PoolError> {
        let pool = &self.0.pool;
        let mut renewal = pin!(self.renew(member, lease));
        let prompt = timeout(pool.layout().lease / 3, &mut renewal).await;
        let is_in_trouble = !matches!(prompt, Some(Ok(())));
        if lease.is_revoked() {
            // Its logs may end on any member.
            pool.0.urgent_news.notify();
        } else if is_in_trouble && !*has_testified {
            pool.note_soon(member);
        }
        *has_testified = is_in_trouble;
        match prompt {
            Some(outcome) => outcome,
            None => renewal.await,
        }
    }

    async fn renew(&self, member: MemberId, lease: &Lease) -> Result<(), PoolError> {
        let pool = &self.0.pool;
        let link = pool.link(member, Lane::Lease).await?;
        let sent = now();
        let read = link.read(pool.layout().lease_words().at(lease.id.word), STAMP_BYTES);
        let word = read.await.map_err(|lost| pool.unreachable(member, lost))?;
        if word != lease.id.stamp.to_le_bytes()[..] && !hooks::sabotaged("S12.final") {
            hooks::probe("lease: found revoked");
            tracing::warn!(%member, word = lease.id.word, "this worker's lease was revoked");
            lease.mark_revoked();
            return Ok(());
        }
        if lease.valid_until.get() != Instant::default() && !lease.is_valid() {
            hooks::probe("lease: resumed after a lapse");
        }
        let start = if hooks::sabotaged("S13.from_reply") { now() } else { sent };
        lease.valid_until.set(start + pool.layout().lease);
        lease.changed.notify();
        Ok(())
    }
}

/// A slow holder's clock and a fast successor's differ by 1.02 / 0.98, which is under 5%.
pub(crate) fn outlasting(lease: Duration) -> Duration {
    lease + lease / 20
}

fn stored(stamp: u128) -> Bytes {
    Bytes::copy_from_slice(&stamp.to_le_bytes())
}
