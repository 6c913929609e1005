//! Measures the load that a worker reports.

use std::collections::BTreeMap;
use std::time::Duration;

use tenure_host::{Instant, hooks, now, time_behind, time_busy, time_running};
use tenure_pool::{PartitionId, Pool};

use crate::bars::Bars;
use crate::board::cell::REPORT_BYTES;
use crate::board::report::{Effort, LEAST_HOT_RATE, LIST_LIMIT, Limit, NEAR_PERCENT, Rate, Report, Visits};
use crate::holder::Holder;
use crate::promptness::Delays;
use crate::shared::Shared;
use crate::succession::timing::{BEAT, LONGEST};

/// A report is made at the first tick after this long: every third, in a busy worker.
const REPORT_PERIOD: Duration = Duration::from_millis(100);
/// A client's visit counts for this long. One from before a cut must have lapsed when that is judged, 1.4 s on.
const VISIT: Duration = Duration::from_millis(750);
/// The longest that a client waits for a request that is passed on.
const WAIT: Duration = Duration::from_secs(5);
/// The weight of the newest sample in a running mean. There is one for each report.
const SMOOTHING: f32 = 0.16;
/// A partition's load has **shifted** if it has grown by half, or halved, beyond what the others have. The change must be this
/// share of its worker's load...
const SHIFT_SHARE: f32 = 0.15;
/// ...and this many standard deviations of a count.
const SHIFT_DEVIATIONS: f32 = 5.0;
/// M25: and this many times what its samples have strayed by. Where it is alone, nothing else tells a stall from a shift.
const SHIFT_STRAYS: f32 = 4.0;
/// A partition that has just arrived has no requests, and then a backlog.
const SETTLED_SAMPLES: u32 = 6;
/// Looking for shifts at each tick must cost little beside the requests, so it takes this many a second for each partition.
const WORTH_WATCHING: f32 = 100.0;
/// A slot has flared up if it reaches [`LEAST_HOT_RATE`] within one tick, and this many times its reported rate.
const FLARE: u32 = 4;
/// A worker is strained once it is behind with its work for this many microseconds of each second.
const STRAINED: f32 = 500_000.0;
/// Clients that wait for the slowest worker send to all the others in bursts, so those are strained too, and yet have room.
const SATURATED: f32 = 900_000.0;
const NEAR: f32 = 10_000.0 * NEAR_PERCENT as f32;
/// The pool holds a worker back once its unfinished requests are this long's worth, and more than a few slow ones.
const QUEUEING: Duration = Duration::from_millis(20);
const SHORTEST_QUEUE: usize = 100;

#[derive(Clone, Copy)]
struct Gauge {
    count: u64,
    samples: u32,
    latest_per_second: f32,
    per_second: f32,
    /// How far samples have been from that, in the mean.
    stray: f32,
}

impl Gauge {
    fn new(count: u64) -> Gauge {
        Gauge { count, samples: 0, latest_per_second: 0.0, per_second: 0.0, stray: 0.0 }
    }

    fn sample(self, count: u64, seconds: f32) -> Gauge {
        let rate = count.checked_sub(self.count).unwrap_or(count) as f32 / seconds;
        let samples = self.samples.saturating_add(1);
        // A plain mean at first, so that a partition that has just arrived does not seem quiet.
        let weight = SMOOTHING.max(1.0 / samples as f32);
        Gauge {
            count,
            samples,
            latest_per_second: rate,
            per_second: self.per_second + weight * (rate - self.per_second),
            stray: if samples == 1 {
                0.0
            } else {
                self.stray + weight * ((rate - self.per_second).abs() - self.stray)
            },
        }
    }

    /// Whether the `next` sample shows a shift. `all` is the worker's rate before that sample, and in it.
    fn shifts(self, next: Gauge, all: (f32, f32), seconds: f32) -> bool {
        let (usual, latest) = (self.per_second, next.latest_per_second);
        // A stall, and the burst after it, strike all partitions alike.
        let others = (all.1 - latest + 1.0) / (all.0 - usual + 1.0).max(1.0);
        let (least, most) = (usual * others.min(1.0), usual * others.max(1.0));
        let change = (latest - most).max(least - latest);
        self.samples >= SETTLED_SAMPLES
            && (latest > 1.5 * most || latest < 0.5 * least)
            && change > (SHIFT_SHARE * all.0).max(SHIFT_DEVIATIONS * (latest.max(usual) / seconds).sqrt())
            && change > SHIFT_STRAYS * self.stray * (REPORT_PERIOD.as_secs_f32() / seconds).sqrt()
    }

    /// A mean would take a second to show a shift. That began within this sample, so the next replaces it too.
    fn shifted(self) -> Gauge {
        Gauge { samples: 0, per_second: self.latest_per_second, ..self }
    }
}

#[derive(Clone, Copy)]
struct PartitionGauges {
    partition: PartitionId,
    requests: Gauge,
    pool_work: Gauge,
}

pub struct Meter {
    sampled_at: Instant,
    looked_at: Instant,
    behind_when_looked: u64,
    busy_when_looked: u64,
    /// By a hot slot, during the last tick.
    is_swamped: bool,
    busy_at: Option<Instant>,
    key_visit_at: Option<Instant>,
    map_visit_at: Option<Instant>,
    passed_on_at: Option<Instant>,
    /// Each slot's requests since the last report.
    slots: BTreeMap<u16, u32>,
    traffic: Gauge,
    behind: Gauge,
    busy: Gauge,
    running: Gauge,
    delays: Delays,
    gauges: Vec<PartitionGauges>,
    /// Of all those.
    usual_rate: f32,
    is_shifting: bool,
}

pub fn pool_bytes(pool: &Pool) -> u64 {
    pool.traffic().bytes_in.get() + pool.traffic().bytes_out.get()
}

fn micros_behind() -> u64 {
    time_behind().as_micros() as u64
}

fn micros_busy() -> u64 {
    time_busy().as_micros() as u64
}

fn micros_running() -> u64 {
    time_running().as_micros() as u64
}

impl Meter {
    pub fn new(pool: &Pool) -> Meter {
        let (traffic, behind) = (Gauge::new(pool_bytes(pool)), Gauge::new(micros_behind()));
        let (busy_at, key_visit_at, map_visit_at, passed_on_at, slots, gauges) = Default::default();
        Meter {
            sampled_at: now(),
            looked_at: now(),
            behind_when_looked: behind.count,
            busy_when_looked: micros_busy(),
            is_swamped: false,
            busy_at,
            key_visit_at,
            map_visit_at,
            passed_on_at,
            slots,
            traffic,
            behind,
            busy: Gauge::new(micros_busy()),
            running: Gauge::new(micros_running()),
            delays: Delays::default(),
            gauges,
            usual_rate: 0.0,
            is_shifting: false,
        }
    }

    /// Whether the worker has had requests lately.
    pub fn is_busy(&self) -> bool {
        self.busy_at.is_some_and(|then| then.elapsed() < LONGEST)
    }

    /// At each tick, which was `due`. True if it has made a new report. A flare is reported at once: until the slot has relays, every
    /// millisecond adds several to a backlog.
    pub fn sample(&mut self, shared: &Shared, holder: &impl Holder, due: Instant) -> bool {
        self.delays.note(due.elapsed() + shared.round_trip.get());
        let latest = holder.take_slot_requests();
        latest.iter().for_each(|&(slot, requests)| *self.slots.entry(slot).or_default() += requests);
        let seconds = std::mem::replace(&mut self.looked_at, now()).elapsed().max(BEAT).as_secs_f32();
        let shifts = self.shifts(holder);
        // The sample after a shift is the first to show all of it.
        let has_shifted = std::mem::replace(&mut self.is_shifting, !shifts.is_empty());
        let is_due = self.sampled_at.elapsed() >= REPORT_PERIOD || self.is_shifting || has_shifted;
        if is_due {
            self.report(shared, holder, &shifts);
        }
        if has_shifted {
            hooks::probe("control: a partition's load shifted");
            let report = &mut *shared.heartbeat.report.borrow_mut();
            report.shifts = report.shifts.wrapping_add(1);
            shared.has_news.set(true);
        }
        let behind = micros_behind() - std::mem::replace(&mut self.behind_when_looked, micros_behind());
        let busy = micros_busy() - std::mem::replace(&mut self.busy_when_looked, micros_busy());
        let report = &mut *shared.heartbeat.report.borrow_mut();
        let has_flared = note_flare(busiest(latest, seconds), report);
        let busy_percent = (busy as f32 / seconds / 1e4) as u8;
        let effort = Effort { limit: Limit::Processor, busy_percent, ..report.effort };
        let is_swamped =
            is_mostly_one_hot_slot(report) && behind as f32 / seconds >= STRAINED && effort.is_overrun();
        if has_flared || is_swamped && !self.is_swamped {
            shared.has_news.set(true);
        }
        if is_swamped {
            report.effort = effort;
        }
        self.is_swamped = is_swamped;
        is_due
    }

    /// M10: the partitions whose load has shifted since the last report.
    fn shifts(&self, holder: &impl Holder) -> Vec<PartitionId> {
        let (gauges, since) = (&self.gauges, self.sampled_at.elapsed());
        if since < BEAT / 2 || since < REPORT_PERIOD && self.usual_rate < WORTH_WATCHING * gauges.len() as f32
        {
            return Vec::new();
        }
        let seconds = since.as_secs_f32();
        let next = Vec::from_iter(
            gauges.iter().map(|it| it.requests.sample(holder.requests(it.partition), seconds)),
        );
        let all = (self.usual_rate, next.iter().map(|it| it.latest_per_second).sum());
        let shifted =
            gauges.iter().zip(next).filter(|(last, next)| last.requests.shifts(*next, all, seconds));
        shifted.map(|(last, _)| last.partition).collect()
    }

    fn report(&mut self, shared: &Shared, holder: &impl Holder, shifts: &[PartitionId]) {
        let (slots, gauges) = (std::mem::take(&mut self.slots), &self.gauges);
        let seconds = std::mem::replace(&mut self.sampled_at, now()).elapsed().as_secs_f32();
        let mut held = holder.held();
        held.sort_unstable();
        let sample = |partition| {
            let (requests, pool_work) = (holder.requests(partition), holder.pool_work(partition));
            let (requests, pool_work) = match gauges.binary_search_by_key(&partition, |last| last.partition) {
                Ok(index) => (
                    gauges[index].requests.sample(requests, seconds),
                    gauges[index].pool_work.sample(pool_work, seconds),
                ),
                Err(_) => (Gauge::new(requests), Gauge::new(pool_work)),
            };
            let follow = |gauge: Gauge| if shifts.contains(&partition) { gauge.shifted() } else { gauge };
            PartitionGauges { partition, requests: follow(requests), pool_work: follow(pool_work) }
        };
        self.gauges = held.into_iter().map(sample).collect();
        self.usual_rate = self.gauges.iter().map(|it| it.requests.per_second).sum();
        self.traffic = self.traffic.sample(pool_bytes(&shared.pool), seconds);
        self.behind = self.behind.sample(micros_behind(), seconds);
        self.busy = self.busy.sample(micros_busy(), seconds);
        self.running = self.running.sample(micros_running(), seconds);

        let Meter { gauges, traffic, behind, busy, running, delays, .. } = self;
        let report = &mut *shared.heartbeat.report.borrow_mut();
        report.bars = holder.bars();
        report.far = Bars::of_far_partitions(&shared.pool);
        let counts_pool_work = shared.log.view().plan.counts_pool_work;
        let rate = |PartitionGauges { partition, requests, pool_work }: &_| {
            (*partition, requests.per_second + if counts_pool_work { pool_work.per_second } else { 0.0 })
        };
        summarise(gauges.iter().map(rate).collect(), report);
        // Not smoothed, because slots' rates are not: else a load that is rising would make slots seem hot.
        report.requests_per_second =
            gauges.iter().map(|latest| latest.requests.latest_per_second).sum::<f32>() as u32;
        let limit = limit(behind, busy, holder.unfinished_requests(), report.requests_per_second);
        let [busy_percent, running_percent] = [busy, running].map(|micros| (micros.per_second / 1e4) as u8);
        report.effort = Effort { limit, counts_pool_work, busy_percent, running_percent };
        report.promptness = delays.promptness();
        report.pool_bytes_per_second = traffic.per_second as u64;
        report.busy_slots = busiest(slots, seconds);
        if report.requests_per_second > 0 || !report.busy_slots.is_empty() {
            self.busy_at = Some(now());
        }
        self.key_visit_at = holder.take_key_visit().then(now).or(self.key_visit_at);
        self.map_visit_at = holder.take_map_visit().then(now).or(self.map_visit_at);
        self.passed_on_at = holder.take_passed_on().then(now).or(self.passed_on_at);
        let is_recent = |visit: Option<Instant>| visit.is_some_and(|then| then.elapsed() < VISIT);
        report.visits = match (is_recent(self.map_visit_at), is_recent(self.key_visit_at)) {
            (true, _) => Visits::Maps,
            (false, true) => Visits::Keys,
            _ if self.passed_on_at.is_some_and(|then| then.elapsed() < WAIT) => Visits::Waiting,
            _ => Visits::None,
        };
    }
}

/// The latest sample counts at once, since the planner believes rates until it hears of a limit.
fn limit(behind: &Gauge, busy: &Gauge, unfinished: usize, requests_per_second: u32) -> Limit {
    let behind = behind.per_second.max(behind.latest_per_second);
    let is_queueing =
        unfinished >= SHORTEST_QUEUE.max((requests_per_second as f32 * QUEUEING.as_secs_f32()) as usize);
    match (behind >= STRAINED, is_queueing || behind >= SATURATED) {
        (true, true) => Limit::Processor,
        (true, false) => Limit::Strain,
        (false, true) => Limit::Pool,
        (false, false) if busy.per_second >= NEAR => Limit::Near,
        (false, false) => Limit::None,
    }
}

fn is_mostly_one_hot_slot(report: &Report) -> bool {
    let rate = report.busy_slots.first().map_or(0, |busiest| busiest.1);
    f64::from(rate) >= LEAST_HOT_RATE && rate >= report.requests_per_second / 2
}

/// `rates` are those of one tick. False, and no change, unless the busiest slot has flared up.
fn note_flare(rates: Vec<(u16, u32)>, report: &mut Report) -> bool {
    let Some(&(slot, rate)) = rates.first() else { return false };
    let reported = report.busy_slots.iter().find(|busy| busy.0 == slot).map_or(0, |busy| busy.1);
    let has_flared = f64::from(rate) >= LEAST_HOT_RATE && rate / FLARE >= reported;
    if has_flared {
        report.requests_per_second = report.requests_per_second.saturating_add(rate - reported);
        report.busy_slots = rates;
    }
    has_flared
}

fn busiest(requests: impl IntoIterator<Item = (u16, u32)>, seconds: f32) -> Vec<(u16, u32)> {
    let mut slots = Vec::from_iter(requests);
    slots.sort_unstable_by_key(|&(slot, requests)| (std::cmp::Reverse(requests), slot));
    slots
        .iter()
        .take(LIST_LIMIT)
        .map(|&(slot, requests)| (slot, (requests as f32 / seconds) as u32))
        .collect()
}

fn summarise(mut rates: Vec<(PartitionId, f32)>, report: &mut Report) {
    let sum = |rates: &[(PartitionId, f32)]| rates.iter().map(|(_, rate)| rate).sum::<f32>();
    let busier = |a: &(PartitionId, f32), b: &(PartitionId, f32)| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0));
    report.partitions = rates.len() as u32;
    let exact = sum(&rates);

    let listed =
        report.room_for_busiest(REPORT_BYTES).min(rates.iter().filter(|(_, rate)| *rate >= 1.0).count());
    if listed < rates.len() {
        rates.select_nth_unstable_by(listed, busier);
    }
    let (busiest, others) = rates.split_at_mut(listed);
    busiest.sort_unstable_by(busier);
    report.busiest = busiest.iter().map(|&(partition, rate)| (partition, Rate::new(rate))).collect();
    report.other_rate = Rate::new(sum(others) / others.len().max(1) as f32);
    report.note_exact_sum(exact);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::State;
    use crate::worker::tests::worker;

    #[test]
    fn a_gauge_is_right_from_its_first_sample_and_survives_a_restarted_count() {
        let gauge = Gauge::new(1000).sample(1200, 0.2);
        assert_eq!(gauge.per_second, 1000.0);
        assert_eq!(gauge.sample(200, 0.2).per_second, 1000.0);
    }

    #[test]
    fn a_shift_is_a_large_change_that_the_other_partitions_do_not_share() {
        let shifts = |before: u64, after: u64, others: f32| {
            let gauge = Gauge { samples: SETTLED_SAMPLES, ..Gauge::new(0).sample(before / 10, 0.1) };
            let all = (before as f32 + 15_000.0, after as f32 + others * 15_000.0);
            gauge.shifts(gauge.sample((before + after) / 10, 0.1), all, 0.1)
        };
        assert!(shifts(1000, 5000, 1.0) && shifts(5000, 1000, 1.0) && shifts(1000, 9000, 0.5));
        assert!(!shifts(1000, 2000, 1.0) && !shifts(10_000, 30_000, 3.0) && !shifts(10_000, 1000, 0.1));
        let shifted = Gauge::new(0).sample(100, 0.1).sample(600, 0.1).shifted();
        assert_eq!([shifted, shifted.sample(1500, 0.1)].map(|it| it.per_second.round()), [5000.0, 9000.0]);
    }

    #[test]
    fn the_stalls_and_bursts_of_a_lone_partition_are_no_shifts() {
        let add = |gauge: Gauge, more: u64| gauge.sample(gauge.count + more, 0.1);
        let shifts = |counts: [u64; 2], next| {
            let gauge = counts.into_iter().cycle().take(20).fold(Gauge::new(0), add);
            gauge.shifts(add(gauge, next), (gauge.per_second, 10.0 * next as f32), 0.1)
        };
        assert!(shifts([4000, 4000], 500) && shifts([4000, 4000], 8000));
        assert!(!shifts([2800, 5200], 500) && !shifts([2800, 5200], 8000) && shifts([2800, 5200], 12_000));
    }

    #[test]
    fn a_gauge_follows_a_ripple_slowly() {
        let add = |gauge: Gauge, more| gauge.sample(gauge.count + more, 0.1);
        assert_eq!([100; 20].iter().chain(&[200]).fold(Gauge::new(0), add).per_second.round(), 1160.0);
    }

    #[test]
    fn a_queue_is_a_limit_only_if_it_is_long_for_the_rate() {
        let idle = Gauge::new(0);
        let limits =
            [(900, 200_000), (15_000, 20_000), (5, 10)].map(|(queue, rate)| limit(&idle, &idle, queue, rate));
        assert_eq!(limits, [Limit::None, Limit::Pool, Limit::None]);
        let after = |behind| limit(&idle.sample(0, 0.1).sample(0, 0.1).sample(behind, 0.1), &idle, 0, 0);
        assert_eq!([70_000, 95_000].map(after), [Limit::Strain, Limit::Processor]);
        let when_busy = |micros| limit(&idle, &idle.sample(micros, 0.1), 0, 0);
        assert_eq!([50_000, 65_000].map(when_busy), [Limit::None, Limit::Near]);
    }

    #[test]
    fn a_flare_is_reported_once() {
        let mut report = Report::new(worker(0, State::Active).identity);
        (report.requests_per_second, report.busy_slots) = (20_000, vec![(5, 12_000)]);
        assert!(!note_flare(vec![(5, 40_000)], &mut report) && !note_flare(vec![(6, 20_000)], &mut report));
        assert!(note_flare(vec![(6, 40_000)], &mut report) && !note_flare(vec![(6, 90_000)], &mut report));
        assert_eq!((report.requests_per_second, report.busy_slots), (60_000, vec![(6, 40_000)]));
    }

    #[test]
    fn a_summary_lists_the_busiest_and_averages_the_rest() {
        let mut report = Report::new(worker(0, State::Active).identity);
        summarise(
            (0..700).map(|partition| (partition, if partition == 400 { 4096.0 } else { 8.0 })).collect(),
            &mut report,
        );
        assert_eq!(report.partitions, 700);
        assert_eq!((report.busiest[0], report.other_rate), ((400, Rate::new(4096.0)), Rate::new(8.0)));
        assert_eq!(report.busiest.len(), report.room_for_busiest(REPORT_BYTES));
    }
}
