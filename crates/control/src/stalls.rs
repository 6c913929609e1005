//! Measures how much time this worker has lately lost to links that say nothing, or that lose its packets.
//!
//! A link that fails and returns is never out of reach for long. But TCP waits twice as long after each lost
//! retransmission, so any one connection can be silent for seconds while its neighbours work. So each lane is
//! watched by itself, and its silences add up.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, hooks, now, sleep, spawn};
use tenure_pool::{Lane, MemberId, Pool};
use tenure_verbs::{Link, LinkLost};

use crate::Holder;
use crate::board::report::{LIST_LIMIT, Stall, StallLevel};
use crate::control::Shared;
use crate::ticker::BEAT;

/// No request waits for the bulk lane.
const LANES: [Lane; 3] = [Lane::Request, Lane::Lease, Lane::Control];
/// Silence is counted in beats, so that this worker's own pause counts as one. That alone is no stall.
const SILENT_BEATS: u8 = 2;
/// A test read leaves this long after its beat. Two whole beats are just what TCP takes to send a lost packet again,
/// so a worker whose clock ran slow would miss every such stall.
const SOUNDING_DELAY: Duration = Duration::from_millis(10);
/// A memory node may stop reading a link that has sent it much, and then says so only with its heartbeats.
const LADEN_SILENT_BEATS: u8 = 9;
/// Twice as long as Linux holds one back.
const LATEST_ACKNOWLEDGEMENT: Duration = Duration::from_millis(80);
/// A member that is tested for the planner's sake is known to be sound only after this many beats.
const VOUCHING_BEATS: u8 = 4;

#[derive(Default)]
struct LaneWatch {
    received_bytes: Option<u64>,
    /// Whether a read is out to test the lane. A read waits for no disk, so a slow one explains no silence.
    is_sounding: Rc<Cell<bool>>,
    silent_beats: u8,
    /// What the kernel was waiting to have acknowledged, and since when.
    unacknowledged: Option<(u64, Instant)>,
}

impl LaneWatch {
    /// Called at each beat. Returns how many beats have newly proved to be lost.
    fn look(&mut self, pool: &Pool, member: MemberId, lane: Lane, is_doubted: bool, is_asked: bool) -> u8 {
        let link = pool.live_link(member, lane);
        let received_bytes = link.as_ref().map(Link::received_bytes);
        let is_quiet =
            std::mem::replace(&mut self.received_bytes, received_bytes) == received_bytes || link.is_none();
        let is_laden = link.as_ref().is_some_and(Link::is_laden);
        self.silent_beats =
            if is_quiet && self.is_sounding.get() { self.silent_beats.saturating_add(1) } else { 0 };
        let is_losing_packets = self.is_losing_packets(link.as_ref());
        let is_due = is_asked || link.as_ref().is_some_and(|link| is_doubted || link.is_owed_replies());
        if is_quiet && is_due && !self.is_sounding.replace(true) {
            let (pool, is_sounding) = (pool.clone(), self.is_sounding.clone());
            spawn(async move {
                sleep(SOUNDING_DELAY).await;
                sound(&pool, member, lane, link).await;
                is_sounding.set(false);
            });
        }
        match self.silent_beats {
            beats if beats < if is_laden { LADEN_SILENT_BEATS } else { SILENT_BEATS } => {
                is_losing_packets.into()
            }
            SILENT_BEATS => SILENT_BEATS,
            _ => 1,
        }
    }

    /// A busy lane that loses packets is silent half of the time, yet seldom for long enough to fail a test read.
    /// Kernels acknowledge whatever their processes and disks are doing, so this sign needs no such patience.
    fn is_losing_packets(&mut self, link: Option<&Link>) -> bool {
        let oldest = link.filter(|link| link.is_owed_replies()).and_then(Link::unacknowledged);
        let same = self.unacknowledged.filter(|&(before, _)| Some(before) == oldest);
        self.unacknowledged = same.or(oldest.map(|oldest| (oldest, now())));
        let is_overdue = same.is_some_and(|(_, since)| since.elapsed() > LATEST_ACKNOWLEDGEMENT);
        if is_overdue {
            hooks::probe("control: a lane's packets went unacknowledged");
        }
        is_overdue
    }
}

/// Ends when the lane answers, or is closed from the other end. One that is lost to silence must be remade.
async fn sound(pool: &Pool, member: MemberId, lane: Lane, link: Option<Link>) {
    if let Some(link) = link
        && link.read(0, 1).await != Err(LinkLost::Silent)
    {
        return;
    }
    while pool.link(member, lane).await.is_err_and(|error| !error.is_permanent()) {}
}

#[derive(Default)]
struct MemberWatch {
    lanes: [LaneWatch; LANES.len()],
    level: StallLevel,
    calm_beats: u8,
    /// For how long the planner has wanted this worker's opinion of the member.
    asked_beats: u8,
}

impl MemberWatch {
    /// A member is tested for as long as its level lasts, so that the level outlives the partitions there.
    fn look(&mut self, pool: &Pool, member: MemberId, is_asked: bool) {
        self.asked_beats = if is_asked { self.asked_beats.saturating_add(1) } else { 0 };
        let is_doubted = self.level != StallLevel::NONE;
        let lanes = self.lanes.iter_mut().zip(LANES);
        let lost_beats =
            lanes.map(|(watch, lane)| watch.look(pool, member, lane, is_doubted, is_asked)).max();
        self.calm_beats = if lost_beats > Some(0) { 0 } else { self.calm_beats.saturating_add(1) };
        self.level = self.level.after_a_beat(lost_beats.unwrap_or(0));
    }
}

pub async fn measure_stalls(shared: Rc<Shared>, holder: Rc<impl Holder>) {
    let (pool, mut watches) = (&shared.pool, BTreeMap::<MemberId, MemberWatch>::new());
    while !shared.heartbeat.is_retired() {
        shared.ticker.next(BEAT).await;
        let asked = shared.second_opinion.wanted_of(&shared.heartbeat.report.borrow());
        let asking = shared.second_opinion.asking_about();
        for member in pool.members() {
            let is_asked = asking == Some(member) || asked.iter().any(|stall| stall.member == member.0);
            watches.entry(member).or_default().look(pool, member, is_asked);
        }
        let tested = watches.iter().filter(|(_, watch)| watch.asked_beats > VOUCHING_BEATS);
        shared.second_opinion.tested.replace(tested.map(|(&member, _)| member).collect());
        let mut troubled = Vec::from_iter(
            watches
                .iter()
                .filter(|&(&member, watch)| watch.level != StallLevel::NONE || asking == Some(member)),
        );
        troubled.sort_by_key(|(_, watch)| std::cmp::Reverse(watch.level));
        let stall = |home: MemberId, (member, watch): &(&MemberId, &MemberWatch)| Stall {
            home: home.0,
            member: member.0,
            level: watch.level,
            calm_beats: watch.calm_beats,
        };
        let mut stalls = Vec::from_iter(troubled.iter().map(|entry| stall(*entry.0, entry)));
        // A stuck partition's segments can be on any member.
        if let Some(worst) = troubled.iter().find(|(_, watch)| watch.calm_beats == 0) {
            let mut homes = Vec::from_iter(holder.stuck().into_iter().map(|partition| pool.home(partition)));
            homes.sort_unstable();
            homes.dedup();
            stalls.extend(homes.into_iter().filter(|home| home != worst.0).map(|home| stall(home, worst)));
        }
        stalls.truncate(LIST_LIMIT);
        shared.heartbeat.report.borrow_mut().stalls = stalls;
    }
}
