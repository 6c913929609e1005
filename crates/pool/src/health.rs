//! Which memory nodes this worker should do without for now.
//!
//! A member **lags** if it takes far longer to sync a mutation than a partner has lately, or is silent while the
//! partner syncs one. Nothing lags because all are slow or uneven (C7). This only chooses among copies and seats, so a wrong verdict costs only time.

use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{Either, join, select};
use tenure_host::{Instant, hooks, latest_reading, now, sleep, sleep_until, spawn, timeout};
use tenure_verbs::Link;

use crate::member::Member;
use crate::{Lane, MemberId, Pool, PoolError, STAMP_BYTES};

/// After this long, whoever waits for a member has it tested, and asks another if that can answer too.
pub const SECOND_CHOICE_AFTER: Duration = Duration::from_millis(15);
/// Even a prompt member now and then takes this long.
const SOONEST_HEDGE: Duration = Duration::from_millis(1);
/// A member lags if it takes this long, and [`LAG_FACTOR`] times as long as its partner's slowest recent sync.
const LEAST_LAG: Duration = Duration::from_millis(60);
const LAG_FACTOR: u32 = 4;
/// One that lags is tested this often, and must pass [`PASSES`] tests in a row.
const TEST_INTERVAL: Duration = Duration::from_millis(100);
const PASSES: u32 = 5;
/// One that lags and takes this long to sync is of no more use than one that is down.
const STALL: Duration = Duration::from_secs(1);
/// One that has been out of service for this long is more likely dead than paused or cut off.
const LONG_ABSENCE: Duration = Duration::from_secs(30);
const CHOICE_LIFE: Duration = Duration::from_secs(1);
const HANG: Duration = Duration::from_secs(5);

/// From the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    Sound,
    Lagging,
    Down,
}

/// When work was given to a pair of members, and which of them were sound then.
#[derive(Clone, Copy)]
pub struct Choice {
    pub made_at: Instant,
    were_sound: [bool; 2],
}

impl Member {
    #[inline]
    pub fn health(&self) -> Health {
        if self.admitted.has_failed() && self.admitted.live(Lane::Request as usize).is_none()
            || self.is_lost()
        {
            Health::Down
        } else if self.is_lagging.get() {
            Health::Lagging
        } else {
            Health::Sound
        }
    }

    #[inline]
    pub fn is_stalled_on(&self, link: &Link) -> bool {
        link.answered_at() < self.overdue_at.get() && link.is_owed_replies()
    }

    /// How long a reply now waits behind this worker's own reads. Zero if the member stops answering those.
    async fn time_behind_reads(&self) -> Duration {
        let Some(link) = self.admitted.live(Lane::Request as usize) else { return Duration::ZERO };
        let (began, mut read) = (now(), link.read(0, STAMP_BYTES));
        while let Some(left) = LEAST_LAG.checked_sub(link.answered_at().max(began).elapsed()) {
            if timeout(left.max(SOONEST_HEDGE), &mut read).await.is_some() {
                return began.elapsed();
            }
        }
        Duration::ZERO
    }

    pub fn is_silent(&self) -> bool {
        !self.is_lost() && self.admitted.is_silent([Lane::Request as usize, Lane::Bulk as usize])
    }
}

impl Pool {
    /// A member that has not been tried is sound.
    #[inline]
    pub fn health(&self, member: MemberId) -> Health {
        self.0.members.borrow().get(&member).map_or(Health::Sound, |member| member.health())
    }

    /// M5: it works, and is to be used only for want of another. Unlike lag, that may last for good, and is no outage.
    #[inline]
    pub fn is_slow(&self, member: MemberId) -> bool {
        self.0.members.borrow().get(&member).is_some_and(|member| member.is_slow.get())
    }

    /// M5: after this long, a client's read or confirmation is also sent to another member.
    pub fn hedge_after(&self) -> Duration {
        self.unusual_sync().clamp(SOONEST_HEDGE, SECOND_CHOICE_AFTER)
    }

    /// Few take this long, however loaded the pool or its network is.
    pub fn unusual_sync(&self) -> Duration {
        self.0.usual_sync.get().map_or(SECOND_CHOICE_AFTER, |usual| 2 * usual)
    }

    pub fn note_speeds(&self, slow: &[MemberId], usual_sync: Option<Duration>) {
        self.0.members.borrow().values().for_each(|member| member.is_slow.set(slow.contains(&member.id)));
        self.0.usual_sync.set(usual_sync);
    }

    /// Whether the member is down, or lags so far that its disk may hang for good.
    pub fn is_out_of_service(&self, member: MemberId) -> bool {
        self.member(member).is_ok_and(|member| match member.health() {
            Health::Sound => false,
            Health::Lagging => member.syncing_since.get().is_some_and(|since| since.elapsed() >= STALL),
            Health::Down => true,
        })
    }

    /// Whether the member's boot has most likely ended, so that it would have to be trusted afresh anyway (C14).
    pub fn has_stopped(&self, member: MemberId) -> bool {
        let is_long_ago = |since: Option<Instant>| since.is_some_and(|since| since.elapsed() >= LONG_ABSENCE);
        self.member(member).is_ok_and(|member| match member.health() {
            Health::Sound => false,
            Health::Lagging => is_long_ago(member.syncing_since.get()),
            Health::Down => {
                member.is_port_closed.get()
                    || member.admitted.failure().is_some_and(|failure| failure.is_permanent())
                    || is_long_ago(member.admitted.failing_since.get())
            }
        })
    }

    /// Whether the member has owed requests an answer or a link for half a second, and sent not even a heartbeat.
    pub fn is_silent(&self, member: MemberId) -> bool {
        self.member(member).is_ok_and(|member| member.is_silent())
    }

    /// Whether reads that wait for `member` should go to another of `holders`.
    pub fn is_worth_leaving(&self, member: MemberId, holders: &[MemberId]) -> bool {
        let is_failing = |member| self.drawbacks(member).is_stalled_or_unsound();
        self.health(member) != Health::Sound || is_failing(member) && !holders.iter().copied().all(is_failing)
    }

    /// For one who has waited long for some of `members`. Those that have stalled are avoided until they answer (M5), and
    /// each is tested against the next, in the background.
    pub fn compare(&self, members: &[MemberId]) {
        let is_overdue =
            |link: Link| link.is_owed_replies() && link.answered_at().elapsed() >= self.hedge_after();
        for member in members.iter().filter_map(|&member| self.member(member).ok()) {
            if member.admitted.live(Lane::Request as usize).is_some_and(is_overdue) {
                member.overdue_at.set(now());
            }
        }
        let partners = members.iter().cycle().skip(1);
        for (&member, &partner) in members.iter().zip(partners).filter(|(member, partner)| member != partner)
        {
            if let (Ok(member), Ok(partner)) = (self.member(member), self.member(partner))
                && !member.is_being_tested.replace(true)
            {
                spawn(self.clone().test_until_prompt(member, partner));
            }
        }
    }

    /// Resolves with the first of `members` that `is_wanted` and is not sound. It has them tested meanwhile.
    pub async fn straggler(&self, members: &[MemberId], is_wanted: impl Fn(MemberId) -> bool) -> MemberId {
        let is_straggler = |member: &MemberId| is_wanted(*member) && self.health(*member) != Health::Sound;
        loop {
            if let Some(member) = members.iter().copied().find(is_straggler) {
                return member;
            }
            if timeout(SECOND_CHOICE_AFTER, self.0.found_lagging.notified()).await.is_none() {
                self.compare(members);
            }
        }
    }

    /// Drops `work`, which needs all of `members`, if one of them begins to lag. One that lags already was chosen
    /// for want of a better. It is waited for, but only for a while if there is now a choice: its disk may hang for good.
    pub async fn unless_one_lags<T>(
        &self,
        members: &[MemberId],
        work: impl Future<Output = T>,
    ) -> Result<T, PoolError> {
        self.unless_one_lags_since(self.choose(members), members, work).await
    }

    #[inline]
    pub fn choose(&self, members: &[MemberId]) -> Choice {
        let is_sound = |at| members.get(at).is_none_or(|&member| self.health(member) == Health::Sound);
        Choice { made_at: latest_reading(), were_sound: [0, 1].map(is_sound) }
    }

    /// The same, for work that began at `choice`, and that nobody has watched since.
    pub async fn unless_one_lags_since<T>(
        &self,
        Choice { made_at, were_sound }: Choice,
        members: &[MemberId],
        work: impl Future<Output = T>,
    ) -> Result<T, PoolError> {
        let &[_, second] = members else { return Ok(work.await) };
        let chosen_at = (were_sound != [true; 2]).then_some(made_at);
        let is_better = |&other: &MemberId| !members.contains(&other) && self.health(other) == Health::Sound;
        let may_choose_again = || {
            chosen_at.is_some_and(|at| at.elapsed() >= CHOICE_LIFE) && self.members().iter().any(is_better)
        };
        let straggler = async {
            if latest_reading() >= made_at + SECOND_CHOICE_AFTER {
                self.compare(members);
            }
            self.straggler(members, |member| were_sound[usize::from(member == second)] || may_choose_again())
                .await
        };
        match select(pin!(work), pin!(straggler)).await {
            Either::Left((output, _)) => Ok(output),
            Either::Right((member, _)) => Err(self.why_unsound(member)),
        }
    }

    /// Runs `reads` on the member's bulk link, unless that answers nothing for seconds. A node whose disk hangs in a read
    /// still sends heartbeats, so the link itself would wait for ever.
    pub async fn unless_reads_hang<T, Failure: From<PoolError>>(
        &self,
        member: MemberId,
        reads: impl AsyncFnOnce(&Link) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let hangs = || self.unreachable(member, "it does not answer reads; look at its disk");
        let link = timeout(HANG, self.link(member, Lane::Bulk)).await.ok_or_else(hangs)??;
        let (began, mut reads) = (now(), pin!(reads(&link)));
        while let Some(left) = HANG.checked_sub(link.answered_at().max(began).elapsed()) {
            if let Some(outcome) = timeout(left.max(SECOND_CHOICE_AFTER), reads.as_mut()).await {
                return outcome;
            }
        }
        Err(hangs().into())
    }

    pub fn why_unsound(&self, member: MemberId) -> PoolError {
        self.failure(member)
            .unwrap_or_else(|| self.unreachable(member, "it answers far later than the others"))
    }

    async fn test_until_prompt(self, member: Rc<Member>, partner: Rc<Member>) {
        let mut passes_due = 1;
        while !member.is_lost() {
            if self.is_prompt(&member, &partner).await {
                passes_due -= 1;
            } else {
                passes_due = PASSES;
                if member.syncing_since.get().is_none() {
                    member.syncing_since.set(Some(now()));
                    spawn(self.clone().await_sync(member.clone()));
                }
                if !member.is_lagging.replace(true) {
                    hooks::probe("pool: a memory node lagged");
                    tracing::warn!(member = %member.id, "a memory node lags, and is avoided");
                    self.0.found_lagging.notify();
                }
            }
            if passes_due == 0 {
                break;
            }
            sleep(TEST_INTERVAL).await;
        }
        member.is_lagging.set(false);
        member.is_being_tested.set(false);
    }

    /// It waits for as long as the member's disk hangs.
    pub async fn takes_a_write(&self, member: MemberId) -> bool {
        let Ok(member) = self.member(member) else { return false };
        self.sync(&member).await
    }

    /// As [`Pool::takes_a_write`], for a verdict that an operator acts on. An idle member with a hung disk answers every read.
    pub async fn prove_writable(&self, member: MemberId) -> Result<(), PoolError> {
        match timeout(HANG, self.takes_a_write(member)).await {
            Some(true) => Ok(()),
            _ => Err(self
                .failure(member)
                .unwrap_or_else(|| self.unreachable(member, "it does not take writes; look at its disk"))),
        }
    }

    async fn await_sync(self, member: Rc<Member>) {
        self.sync(&member).await;
        member.syncing_since.set(None);
    }

    async fn is_prompt(&self, member: &Member, partner: &Member) -> bool {
        let began = now();
        let note = |member: &Member| member.slowest_sync.update(|it| it.with(began.elapsed(), now()));
        let usual = async {
            if !self.sync(partner).await {
                pending::<()>().await;
            }
            note(partner);
            began.elapsed().max(partner.slowest_sync.get().at(now()))
        };
        let overtaken = async {
            let (usual, queued) = join(usual, member.time_behind_reads()).await;
            // A slow disk holds up no heartbeat, so it cannot excuse silence.
            let excused_until = began + queued + LEAST_LAG.max(usual * LAG_FACTOR);
            while now() < excused_until && !member.is_silent() {
                sleep_until(excused_until.min(now() + SECOND_CHOICE_AFTER)).await;
            }
        };
        let is_prompt =
            matches!(select(pin!(self.sync(member)), pin!(overtaken)).await, Either::Left((true, _)));
        note(member);
        is_prompt
    }

    /// Swaps the superblock's stamp for itself, which changes nothing but waits for the disk as an append does.
    async fn sync(&self, member: &Member) -> bool {
        let Ok(link) = self.link(member.id, Lane::Request).await else { return false };
        let stamp = member.superblock_stamp.get();
        link.cas(0, STAMP_BYTES, &stamp, Bytes::copy_from_slice(&stamp)).await.is_ok()
    }
}
