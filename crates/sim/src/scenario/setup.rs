//! What a seed decides before the run: the cluster's shape, the keys, and the kind of trouble.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use tenure_store::Policy::{self, Adaptive, ShortcutsOnly, ValuesOnly};

use super::drills::Drill;
use super::evening::Evening;
use super::faults::{FAULTS, Fault, TWO_COPY_FAULTS};
use crate::dice::Dice;
use crate::workload::{Family, Group, STILL_PREFIX};
use crate::world::Weather;

pub const MIXED_CACHE: Policy = Policy::Fixed { pages: 0.01, shortcuts: 0.9 };
const STILL_GROUPS: usize = 16;
/// Room for everything on a member but its segments.
pub const FIXED_BYTES: u64 = (64 << 10) + SPARE_BYTES;
/// Too few for a segment, so the pool leaves them alone.
const SPARE_BYTES: u64 = 512;

/// What happens besides the faults that any run may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Theme {
    Plain,
    FullPool,
    FlippedBits,
    OldDisk,
    EmptyDisk,
    /// In place of the other faults.
    Flapping,
    /// Likewise.
    Lossy,
    /// Likewise.
    Split,
    /// A split that spares the links to one memory node.
    SharedHome,
    /// A split that leaves one side without a keeper.
    LoneHome,
    /// A compute node takes no connections, in place of the other faults.
    Unreachable,
    /// The planner beats and cannot plan, likewise.
    StuckPlanner,
    /// The pool stalls while a node waits for a cell, likewise.
    FullBoard,
    /// Only one memory node has faults, and its last is for good.
    BadNode,
    /// Each memory node fails in turn, in place of the other faults.
    NodesInTurn,
    /// Memory nodes are lost and repaired in turn, while compute nodes fail.
    Losses,
    /// A standing order gives up a memory node and takes it back, in place of the other faults.
    StandingOrder,
    /// The pool begins with one copy, and is migrated before the faults and repaired after them.
    Migrated,
    /// Rival workers in place of the compute nodes and the clients.
    Contest,
    /// In place of the clients and the faults.
    Evening(Evening),
}

#[derive(Clone, Debug)]
pub struct Setup {
    pub theme: Theme,
    /// Played in place of the clients and the faults.
    pub drill: Option<Drill>,
    /// Only some kinds, so that the others do not drown out what these would find.
    pub faults: Vec<Fault>,
    /// Provocations that are surely on.
    pub provoked: Vec<&'static str>,
    /// Of a memory node that has died.
    pub outage_ms: RangeInclusive<u64>,
    /// Between a contender's tries for a partition.
    pub restraint_ms: RangeInclusive<u64>,
    pub stubborn_odds: usize,
    pub any_key_odds: usize,
    pub gateways: usize,
    /// Between a client's requests.
    pub pause_ms: RangeInclusive<u64>,
    /// Each client has one of these.
    pub reads_percents: &'static [usize],
    pub weather: Weather,
    pub pool: tenure_pool::Options,
    pub members: usize,
    /// The only one whose disk loses anything.
    pub damaged_member: u16,
    pub member_bytes: u64,
    pub member_bits_per_second: Option<u64>,
    pub journal_bytes: usize,
    pub disk_latency: Duration,
    pub compute_nodes: usize,
    pub most_compute_nodes: usize,
    pub most_threads: u64,
    pub cache_bytes: usize,
    pub cache_policy: Policy,
    pub clients: u64,
    /// The share of requests that go to one group.
    pub hot_percent: usize,
    pub wall_skew_ms: u64,
    /// Clients work for this long before the first fault.
    pub prelude: Duration,
    pub trouble: Duration,
    pub mean_gap: Duration,
    /// Groups are numbered: busy ones, then still ones, then the ballast that fills the pool.
    pub busy_groups: usize,
    pub lasting_fault_odds: usize,
    /// Logs spill on to a new memory node, and the run's last fault strikes that one.
    pub spills: bool,
    pub fill_percent: u64,
    /// The most that a large value fills.
    pub large_segments: usize,
}

impl Setup {
    pub fn draw(dice: &Dice, copies: u32) -> Setup {
        let members = dice.between(if copies == 1 { 1..=4 } else { 3..=5 });
        let fault_odds = dice.pick(&[1, 2, 4]);
        let (partitions, segment_bytes) =
            (dice.pick(&[1, 2, 4, 4, 8]), dice.pick(&[4 << 10, 4 << 10, 8 << 10, 16 << 10]));
        let segments = 64 + u64::from(partitions * copies) * dice.between(16..=48) / members;
        Setup {
            theme: Theme::Plain,
            drill: None,
            faults: FAULTS
                .into_iter()
                .chain(TWO_COPY_FAULTS.into_iter().filter(|_| copies > 1))
                .filter(|_| dice.one_in(fault_odds))
                .chain([dice.pick(&FAULTS)])
                .collect(),
            provoked: Vec::new(),
            outage_ms: 1..=2500,
            restraint_ms: 100..=2000,
            stubborn_odds: 3,
            any_key_odds: 6,
            gateways: 0,
            pause_ms: 4..=40,
            reads_percents: &[20, 50, 50, 95],
            weather: Weather {
                latency_ns: dice.magnitude(20_000..=2_000_000),
                wake_ns: dice.magnitude(2000..=300_000),
                window_bytes: dice.pick(&[8 << 10, 64 << 10, 1 << 20, 1 << 20]),
                spike_odds: dice.pick(&[10, 100, 10_000]),
                split_odds: dice.pick(&[3, 20, 1000]),
            },
            pool: tenure_pool::Options {
                name: None,
                partitions: Some(partitions),
                segment_bytes: Some(segment_bytes),
                cells: Some(64),
                plan_bytes: Some(dice.pick(&[8 << 10, 16 << 10])),
                copies,
                zones: Vec::new(),
                hash_bits: dice.pick(&[Some(6), Some(10), None]),
                member_limit: 8,
            },
            members: members as usize,
            damaged_member: dice.below(members as usize) as u16,
            member_bytes: FIXED_BYTES + segments * u64::from(segment_bytes),
            member_bits_per_second: None,
            journal_bytes: dice.pick(&[128 << 10, 512 << 10, 4 << 20]),
            disk_latency: Duration::from_micros(dice.magnitude(50..=3000)),
            compute_nodes: dice.between(2..=4) as usize,
            most_compute_nodes: 6,
            most_threads: dice.pick(&[1, 1, 2, 3]),
            cache_bytes: dice.magnitude(2 << 10..=512 << 10) as usize,
            cache_policy: dice.pick(&[Adaptive, Adaptive, ValuesOnly, ShortcutsOnly, MIXED_CACHE]),
            clients: dice.between(3..=7),
            hot_percent: dice.pick(&[0, 0, 0, 70]),
            wall_skew_ms: dice.pick(&[0, 50, 2000]),
            prelude: Duration::ZERO,
            trouble: Duration::from_millis(dice.between(3000..=9000)),
            mean_gap: dice.millis(100..=1500),
            busy_groups: dice.magnitude(4..=300) as usize,
            lasting_fault_odds: 2,
            spills: false,
            fill_percent: dice.between(5..=40),
            large_segments: 3,
        }
    }

    pub fn has_two_copies(&self) -> bool {
        self.pool.copies == 2
    }

    pub fn still_groups(&self) -> Range<usize> {
        self.busy_groups..self.busy_groups + STILL_GROUPS
    }

    pub fn draw_groups(&self, dice: &Dice) -> Vec<Group> {
        use Family::*;
        let segment_bytes = self.pool.segment_bytes.expect("every setup chooses it") as usize;
        let pool_bytes =
            (self.member_bytes - FIXED_BYTES) as usize * self.members / self.pool.copies as usize;
        let share = (pool_bytes * self.fill_percent as usize / 100 / self.busy_groups / 2)
            .clamp(16, segment_bytes / 2);
        let large = (0..dice.below(3)).map(|_| dice.below(self.busy_groups.min(12))).collect::<Vec<_>>();
        let strings = |tag, longest_value| Group { tag, family: Strings, cells: 1, longest_value };
        let busy = (0..self.busy_groups).map(|index| {
            let tag = format!("{index}.{:x}", dice.bits() as u8);
            if let Theme::Evening(_) = self.theme {
                return strings(tag, 256);
            } else if large.contains(&index) {
                return strings(tag, segment_bytes * self.large_segments.min(segment_bytes / 1024));
            }
            let family = dice.pick(&[Strings, Strings, Strings, Strings, Strings, Fields, Counters, Lists]);
            let family = if self.theme == Theme::Contest || self.drill.is_some() { Strings } else { family };
            Group { tag, family, cells: dice.between(1..=3) as usize, longest_value: share }
        });
        let still = (0..STILL_GROUPS).map(|index| strings(format!("{STILL_PREFIX}{index:02}"), 64));
        let ballast_groups = if self.theme == Theme::FullPool { 4 * pool_bytes / segment_bytes } else { 0 };
        let ballast = (0..ballast_groups).map(|index| strings(format!("ballast:{index}"), segment_bytes / 2));
        busy.chain(still).chain(ballast).collect()
    }
}
