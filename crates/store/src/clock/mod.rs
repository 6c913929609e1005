//! The time by which deadlines are set and judged. No single machine decides it (S11).
//!
//! Once a second a worker reads the clocks of a few memory nodes (`time_sources`), and they `vote` with its own.
//! Between readings its monotonic clock carries theirs forward (`span`), so a jump of its wall clock moves nothing.
//!
//! A paused virtual machine has no clock that counts the pause, and wakes with a time that is too early. That
//! could keep an expired key alive, or give one too short a life. So no answer goes by the time until a reading of
//! another machine's clock, asked for after the request arrived, has confirmed it.

mod micros;
mod span;
mod time_sources;
mod vote;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::select;
use futures_util::stream::FuturesUnordered;
use tenure_host::{Instant, Signal, hooks, machine, now, sleep, spawn, timeout, wall_ms};
use tenure_partition::Error;
use tenure_pool::{MemberId, Moment, Pool};

use self::micros::Micros;
use self::span::Span;
use self::time_sources::{Reading, TimeSources};
use self::vote::Verdict;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const POLL_PATIENCE: Duration = Duration::from_secs(1);
/// How long writes wait for a clock that they can do without.
const STRAGGLER_PATIENCE: Duration = Duration::from_millis(50);
const RETRY: Duration = Duration::from_millis(10);
/// A write is executed again if its deadline would be early by more than this.
const EARLINESS_MS: u64 = 100;
/// A clock that is further than this from the cluster's is reported.
const FAR_MS: u64 = 1000;
const UNCONFIRMED: Error = Error::TimedOut("the cluster's time");

/// Unix time. The two are as good as equal unless there are too few clocks to outvote a wrong one. Then each is
/// the choice that keeps data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Time {
    /// Deadlines up to this have passed.
    pub earliest_ms: u64,
    /// New deadlines count from this.
    pub latest_ms: u64,
}

impl Time {
    fn exactly(unix_ms: u64) -> Time {
        Time { earliest_ms: unix_ms, latest_ms: unix_ms }
    }

    pub(crate) fn is_in_doubt(self) -> bool {
        self.latest_ms.abs_diff(self.earliest_ms) > FAR_MS
    }

    fn distance_to(self, unix_ms: u64) -> u64 {
        unix_ms.abs_diff(self.earliest_ms).max(unix_ms.abs_diff(self.latest_ms))
    }
}

/// When a batch's first deadline was set, and the time that it counts from.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    pub at: Instant,
    pub unix_ms: u64,
}

pub struct Clock {
    pool: Pool,
    time_sources: RefCell<TimeSources>,
    /// Of the newest poll that had an answer, the quickest first.
    readings: RefCell<Vec<Reading>>,
    polled_at: Cell<Option<Instant>>,
    /// `None` until a poll has heard a second clock.
    verdict: Cell<Option<Verdict>>,
    /// The last reading of the wall clock, and the time that it stands for.
    recent: Cell<Option<(u64, Time)>>,
    micros: Cell<Micros>,
    /// One reading serves all the requests that arrived before it was asked for.
    wanted: Cell<Moment>,
    confirmed: Cell<Moment>,
    /// The latest that the time can have been when that reading came.
    confirmed_ms: Cell<u64>,
    want_rose: Signal,
    confirmation_came: Signal,
    /// This machine's clock has stood still at some time after this.
    stood_still_after: Cell<Option<Instant>>,
    /// The clocks that have been reported. `None` is this node's.
    far: RefCell<BTreeSet<Option<MemberId>>>,
}

impl Clock {
    pub(crate) fn start(pool: Pool) -> Rc<Clock> {
        let clock = Rc::new(Clock {
            pool,
            time_sources: RefCell::default(),
            readings: RefCell::default(),
            polled_at: Cell::default(),
            verdict: Cell::default(),
            recent: Cell::default(),
            micros: Cell::default(),
            wanted: Cell::default(),
            confirmed: Cell::default(),
            confirmed_ms: Cell::new(u64::MAX),
            want_rose: Signal::default(),
            confirmation_came: Signal::default(),
            stood_still_after: Cell::default(),
            far: RefCell::default(),
        });
        spawn(clock.clone().keep_polling());
        spawn(clock.clone().keep_confirming());
        clock
    }

    /// Costs one reading of the wall clock, but for once in each millisecond.
    #[inline]
    pub fn time(&self) -> Time {
        let own_ms = wall_ms();
        match self.recent.get() {
            Some((recent_ms, time)) if recent_ms == own_ms => time,
            _ => self.work_out_time(own_ms),
        }
    }

    /// S73. Gives `unix_ms` its microseconds, so that it is later than every earlier result.
    pub fn refine(&self, unix_ms: u64) -> u64 {
        self.micros.update(|last| last.next(unix_ms, self.time().latest_ms, now()));
        if hooks::sabotaged("S73") { unix_ms * 1000 } else { self.micros.get().unix_us }
    }

    /// The latest result of [`Clock::refine`].
    pub(crate) fn last_us(&self) -> u64 {
        self.micros.get().unix_us
    }

    /// Counts it among the earlier results.
    pub(crate) fn go_on_from(&self, unix_us: u64) {
        self.micros.update(|last| last.including(unix_us));
    }

    /// S123. Waits until the time is later than another worker's reading, unless that is far ahead.
    pub(crate) async fn pass(&self, unix_us: u64) {
        while let present_ms = self.time().latest_ms
            && present_ms <= unix_us / 1000
            && micros::still_binds(unix_us, present_ms)
        {
            sleep(Duration::from_millis(unix_us / 1000 + 1 - present_ms)).await;
        }
        // The next vote may take the time back a little.
        self.go_on_from(unix_us.min(self.time().latest_ms * 1000));
    }

    fn work_out_time(&self, own_ms: u64) -> Time {
        if hooks::sabotaged("S11.own_clock") {
            return Time::exactly(own_ms);
        }
        let at = now();
        let time = self.verdict.get().unwrap_or(Verdict::undecided(at)).time(own_ms, at);
        self.recent.set(Some((own_ms, time)));
        time
    }

    /// False while the pool has clocks on other machines, and this worker has never heard one.
    pub fn is_known(&self) -> bool {
        self.verdict.get().is_some()
    }

    /// Says whether the fleet has seen one machine run the whole pool. No member's address can show that.
    pub fn recall_one_machine(&self, were_on_one_machine: bool) {
        self.time_sources.borrow_mut().were_on_one_machine = were_on_one_machine;
    }

    /// How far this node's wall clock is from the cluster's time.
    pub fn own_error_ms(&self) -> u64 {
        if self.is_known() { self.time().distance_to(wall_ms()) } else { 0 }
    }

    /// How many of the clocks that this worker last compared, its own included, were far from the cluster's time.
    pub fn far_clocks(&self) -> usize {
        self.far.borrow().len()
    }

    /// How many machines' clocks this worker last compared, its own included.
    pub fn machines(&self) -> usize {
        let readings = self.readings.borrow();
        readings.iter().map(|reading| reading.machine).chain([machine()]).collect::<BTreeSet<_>>().len()
    }

    /// For a worker that is about to serve, and would otherwise take expired keys for live ones.
    pub(crate) async fn learn(&self) {
        if !self.is_known() {
            self.poll(STRAGGLER_PATIENCE).await;
        }
    }

    /// Whether the time counts every pause before `moment`.
    #[inline]
    pub(crate) fn is_confirmed(&self, moment: Moment) -> bool {
        self.confirmed.get() >= moment || hooks::sabotaged("S11.paused")
    }

    /// For a read whose arrival is confirmed: whether the deadline was far off at a moment since then. It reads no clock.
    #[inline]
    pub(crate) fn was_far_off(&self, deadline_ms: u64) -> bool {
        const FAR_MS: u64 = 5000;
        deadline_ms.saturating_sub(FAR_MS) > self.confirmed_ms.get()
    }

    /// Sees to it that a reading for [`Clock::is_confirmed`] is on its way.
    pub(crate) fn ask(&self, moment: Moment) {
        if moment > self.wanted.get() {
            self.wanted.set(moment);
            self.want_rose.notify();
        }
    }

    /// Asks at once, and waits for as long as no memory node answers.
    pub(crate) fn confirmation(&self, moment: Moment) -> impl Future<Output = ()> {
        self.ask(moment);
        self.confirmation_came.until(move || self.confirmed.get() >= moment)
    }

    /// Never resolves, but wakes whoever polled it last at the next confirmation.
    pub(crate) fn news(&self) -> impl Future<Output = ()> {
        self.confirmation_came.until(|| false)
    }

    /// The time, with every pause until now counted.
    pub async fn confirmed_time(&self, patience: Duration) -> Result<Time, Error> {
        timeout(patience, self.confirmation(self.pool.moment())).await.ok_or(UNCONFIRMED)?;
        Ok(self.time())
    }

    /// Tells once of a pause that no clock here counted: the last instant that is known to be before it.
    pub fn take_uncounted_pause(&self) -> Option<Instant> {
        self.stood_still_after.take()
    }

    /// Succeeds if deadlines that were set from `origin` until now are not too early.
    pub(crate) async fn confirm(&self, origin: Origin, patience: Duration) -> Result<(), Error> {
        if !hooks::sabotaged("S11.paused") {
            self.confirmed_time(patience).await?;
        }
        self.vouch_for(origin)
    }

    /// The same, for one who has seen the time confirmed since the last of those deadlines was set.
    pub(crate) fn vouch_for(&self, origin: Origin) -> Result<(), Error> {
        let then_ms = self.time().latest_ms.saturating_sub(origin.at.elapsed().as_millis() as u64);
        if then_ms > origin.unix_ms.saturating_add(EARLINESS_MS) && !hooks::sabotaged("S11.paused") {
            hooks::probe("store: deadlines had been set by a time that was too early");
            return Err(UNCONFIRMED);
        }
        Ok(())
    }

    async fn keep_polling(self: Rc<Self>) {
        loop {
            self.poll(POLL_PATIENCE).await;
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn keep_confirming(self: Rc<Self>) {
        loop {
            self.want_rose.until(|| self.wanted.get() > self.confirmed.get()).await;
            let moment = self.pool.moment();
            if (!self.is_outvoted() && self.has_kept_pace().await) || self.poll(STRAGGLER_PATIENCE).await {
                self.confirmed.set(moment);
                // S51: a wall clock that has been set back may show that reading again.
                self.recent.update(|recent| recent.filter(|_| hooks::sabotaged("S51")));
                self.confirmed_ms.set(self.time().latest_ms);
                self.confirmation_came.notify();
            } else {
                sleep(RETRY).await;
            }
        }
    }

    /// S111. Whether the time is not what this machine's wall clock shows. It is then the nearest that the others' last
    /// readings allow, which is further off the older they are, so only a new vote confirms it.
    fn is_outvoted(&self) -> bool {
        let own_ms = wall_ms();
        // In doubt it is one of the two, and a vote would only wait for the clock that is missing.
        let excludes_it = |time: Time| !(time.earliest_ms..=time.latest_ms).contains(&own_ms);
        self.verdict.get().is_some_and(|verdict| excludes_it(verdict.time(own_ms, now())))
            && !hooks::sabotaged("S111")
            // A vote would hide that rule's absence.
            && !hooks::sabotaged("S51")
    }

    /// Whether one clock, on another machine if any answers, has advanced as this worker's has since the last poll.
    /// Writes wait for this (H25), so a second is asked if the first is slow.
    async fn has_kept_pace(&self) -> bool {
        let (first, second) = {
            let readings = self.readings.borrow();
            let is_all_here = readings.iter().all(|reading| reading.machine == machine());
            let witnesses = readings.iter().filter(|reading| is_all_here || reading.machine != machine());
            let mut witnesses = witnesses.map(|reading| (reading.member, reading.span));
            (witnesses.next(), witnesses.next())
        };
        let ask = async |(member, polled): (MemberId, Span)| {
            let round_trip = Duration::from_millis(polled.most_ms - polled.least_ms);
            let reading =
                timeout(STRAGGLER_PATIENCE + round_trip * 2, time_sources::read(&self.pool, member)).await;
            reading.flatten().is_some_and(|reading| polled.followed_by(reading.span).is_some())
        };
        let Some(first) = first else { return false };
        let Some(second) = second else { return ask(first).await };
        let hedge = async {
            sleep(self.pool.hedge_after()).await;
            let has_kept_pace = ask(second).await;
            self.readings.borrow_mut().sort_by_key(|reading| reading.member == first.0);
            has_kept_pace
        };
        select(pin!(ask(first)), pin!(hedge)).await.factor_first().0
    }

    /// False if nobody answered.
    async fn poll(&self, straggling: Duration) -> bool {
        let mut began = now();
        let (mut readings, mut is_enough) = self.read_clocks(straggling).await;
        // S294: a pause may have come between two of those readings. It cannot come between two of the next.
        if self.paused_after(&readings).is_none() && self.leaps(&readings).iter().any(Option::is_some) {
            began = now();
            (readings, is_enough) = self.read_clocks(straggling).await;
        }
        let is_answered = !readings.is_empty();
        // An older poll may have been answered before a pause.
        if is_answered && self.polled_at.get() <= Some(began) {
            self.polled_at.set(Some(began));
            self.adopt(readings, is_enough);
        }
        is_answered
    }

    /// Once the clocks that it has heard agree, it waits only `straggling` for the rest. Also says if they are enough to vote.
    async fn read_clocks(&self, straggling: Duration) -> (Vec<Reading>, bool) {
        let (began, members) = (now(), self.time_sources.borrow_mut().choose(&self.pool));
        let mut answers: FuturesUnordered<_> =
            members.into_iter().map(|member| time_sources::read(&self.pool, member)).collect();
        let (mut readings, mut end, mut is_enough) = (Vec::new(), began + POLL_PATIENCE, false);
        while let Some(Some(answer)) = timeout(end - now(), answers.next()).await {
            let Some(reading) = answer else { continue };
            let mut time_sources = self.time_sources.borrow_mut();
            time_sources.note(&reading);
            is_enough |= reading.machine != machine() || time_sources.is_all_here(&self.pool);
            readings.push(reading);
            if is_enough && !verdict_of(&readings).time(wall_ms(), now()).is_in_doubt() {
                end = end.min(now() + straggling);
            }
        }
        (readings, is_enough)
    }

    /// For each clock that could show a pause: when it was last read, if it has leapt since.
    fn leaps(&self, readings: &[Reading]) -> Vec<Option<Instant>> {
        // A memory node on this machine stands still with it.
        let is_all_here = readings.iter().all(|reading| reading.machine == machine());
        let earlier = self.readings.borrow();
        let leap = |reading: &Reading| {
            let previous = earlier.iter().find(|previous| previous.member == reading.member)?.span;
            let most_ms = previous.aged(reading.span.at).most_ms.saturating_add(EARLINESS_MS);
            Some((reading.span.least_ms > most_ms).then_some(previous.at))
        };
        readings
            .iter()
            .filter(|reading| is_all_here || reading.machine != machine())
            .filter_map(leap)
            .collect()
    }

    /// One clock that leaps alone has been set.
    fn paused_after(&self, readings: &[Reading]) -> Option<Instant> {
        self.leaps(readings).into_iter().min().flatten()
    }

    /// With too few readings the last verdict stays, and goes on limiting this machine's wall clock.
    fn adopt(&self, mut readings: Vec<Reading>, is_enough: bool) {
        let paused_after = self.paused_after(&readings);
        for reading in &mut readings {
            let previous = self.readings.borrow();
            let previous = previous.iter().find(|previous| previous.member == reading.member);
            // A slow answer says little, and must not replace what a quick one said.
            let narrowed = previous.and_then(|previous| previous.span.followed_by(reading.span));
            reading.span = narrowed.unwrap_or(reading.span);
        }
        self.stood_still_after.update(|known| known.or(paused_after));
        if is_enough {
            self.verdict.set(Some(verdict_of(&readings)));
            self.recent.set(None);
            self.report_far_clocks(&readings);
        }
        self.readings.replace(readings);
    }

    fn report_far_clocks(&self, readings: &[Reading]) {
        let (time, at) = (self.time(), now());
        let others = readings
            .iter()
            .map(|reading| (Some(reading.member), reading.span.aged(at).nearest_to(time.latest_ms)));
        let reported = self.far.take();
        for (member, unix_ms) in others.chain([(None, wall_ms())]) {
            let error_ms = time.distance_to(unix_ms);
            let clock = || match member.and_then(|member| self.pool.address(member)) {
                Some(address) => format!("memory node {address}"),
                None => "this node".to_owned(),
            };
            // The margin keeps a clock that is at the limit from filling the log.
            let was_far = reported.contains(&member);
            let is_far = error_ms > if was_far { FAR_MS / 2 } else { FAR_MS };
            self.far.borrow_mut().extend(is_far.then_some(member));
            match (was_far, is_far) {
                (false, true) if time.is_in_doubt() => tracing::warn!(
                    of = clock(),
                    error_ms,
                    "clocks differ, and are too few to outvote one: keys expire late until they are set right"
                ),
                (false, true) => {
                    tracing::warn!(
                        of = clock(),
                        error_ms,
                        "a wall clock is far from the cluster's time, and is outvoted"
                    )
                }
                (true, false) => {
                    tracing::info!(of = clock(), "a wall clock agrees with the cluster's time again")
                }
                _ => {}
            }
        }
    }
}

fn verdict_of(readings: &[Reading]) -> Verdict {
    let votes: Vec<_> = readings.iter().map(|reading| (reading.machine, reading.span)).collect();
    Verdict::of(machine(), &votes, now())
}
