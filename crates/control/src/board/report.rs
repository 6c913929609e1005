//! What a worker tells the planner in its cell.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tenure_pool::{Level, PartitionId, newest_level};

use crate::bars::Bars;
use crate::intake::FIRST_ROOM;
use crate::promptness::Promptness;
use crate::reach::Reach;
use crate::worker::{Identity, State, Zone};

/// The most entries in each of a report's short lists.
pub const LIST_LIMIT: usize = 4;
/// Below this many requests a second for one slot, any node copes alone.
pub const LEAST_HOT_RATE: f64 = 30_000.0;
/// A worker will soon be short once it is this busy. See journal/busyness.md.
pub const NEAR_PERCENT: u8 = 60;
const OVERRUN_PERCENT: u8 = 85;

/// Requests a second in one byte: ten steps to a doubling, so within 4% from 1 to 44 million.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rate(u8);

impl Rate {
    pub fn new(per_second: f32) -> Rate {
        Rate((per_second.log2() * 10.0 + 1.5) as u8)
    }

    pub fn per_second(self) -> f32 {
        self.0.checked_sub(1).map_or(0.0, |step| (f32::from(step) / 10.0).exp2())
    }
}

/// What keeps a worker from serving more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Limit {
    #[default]
    None,
    /// It has lately spent nearly all its time behind with its work.
    Processor,
    /// Its requests queue for the pool.
    Pool,
    /// Nothing yet, but it is behind for most of its time.
    Strain,
    /// Nothing yet, but it could not take much more.
    Near,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effort {
    pub limit: Limit,
    /// Its partitions' rates include [`crate::Holder::pool_work`], as the plan asked.
    pub counts_pool_work: bool,
    /// Of its time lately: see [`tenure_host::time_busy`].
    pub busy_percent: u8,
    /// Of its time lately, on a core.
    pub running_percent: u8,
}

impl Effort {
    pub fn is_strained(self) -> bool {
        matches!(self.limit, Limit::Processor | Limit::Strain)
    }

    /// Its requests queue, or it is behind, though it has time to spare.
    pub fn is_held_up(self) -> bool {
        !matches!(self.limit, Limit::None | Limit::Near) && self.busy_percent < NEAR_PERCENT
    }

    /// It is within about a tenth of its capacity (journal/busyness.md).
    pub fn is_pressed(self) -> bool {
        self.is_strained() || self.busy_percent >= 75
    }

    /// So its own work does not explain why it is slower than that other.
    pub fn does_little_more_than(self, running_percent: u8) -> bool {
        f32::from(self.running_percent) <= 1.25 * f32::from(running_percent) + 5.0
    }

    /// Larger batches would not get it through its work.
    pub fn is_overrun(self) -> bool {
        self.is_strained() && self.busy_percent >= OVERRUN_PERCENT
    }

    /// Its rates may be any amount less than what is asked of it.
    pub fn is_saturated(self) -> bool {
        matches!(self.limit, Limit::Processor | Limit::Pool)
    }

    #[cfg(test)]
    pub fn strained_if(is_strained: bool) -> Effort {
        Effort {
            limit: if is_strained { Limit::Processor } else { Limit::None },
            busy_percent: 100 * u8::from(is_strained),
            ..Effort::default()
        }
    }
}

/// Partitions that the plan has in the wrong place.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dispute {
    pub partitions: Range<PartitionId>,
    /// The reporting worker holds them.
    pub is_here: bool,
}

/// What clients have lately asked a worker for. Its rates cannot say: they count expiry and other nodes' requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Visits {
    None,
    /// Perhaps only from its own machine.
    Keys,
    /// As clients do whose requests fail elsewhere.
    Maps,
    /// Nothing just now, but they may be waiting for requests that it had to pass on.
    Waiting,
}

/// The order of the fields is the stored format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// C17: that in which the rest is written.
    pub level: Level,
    /// The highest that its program knows.
    pub newest_level: Level,
    pub identity: Identity,
    pub state: State,
    pub partitions: u32,
    pub requests_per_second: u32,
    pub pool_bytes_per_second: u64,
    /// Always one, so that a planner of 513b6629 holds no move back for its bytes.
    pub bytes_per_move: u32,
    /// M2: how many partitions it would be receiving at once. None if it has just failed to.
    pub room: u8,
    /// How late its beats have been.
    pub lateness_ms: u16,
    pub effort: Effort,
    /// Its node gave up the planner's post because it did not plan, and has not planned since.
    pub has_failed_to_plan: bool,
    /// `(slot, requests a second)` from this worker's own clients, busiest first.
    pub busy_slots: Vec<(u16, u32)>,
    pub disputes: Vec<Dispute>,
    /// The mean of the partitions that are not in `busiest`.
    pub other_rate: Rate,
    /// Busiest first. A cell takes as many as fit.
    pub busiest: Vec<(PartitionId, Rate)>,
    /// The seats of some partition that it owns are out of its reach.
    pub lacks_seats: bool,
    pub reach: Reach,
    pub visits: Visits,
    /// M4: how long its ticks have waited for its thread, and then for the nearest memory node.
    pub promptness: Option<Promptness>,
    /// M5: one that it avoids.
    pub slow_member: Option<u16>,
    pub bars: Bars,
    /// C25: the slots that have no copy in its zone.
    pub far: Bars,
    /// M10: changes whenever the load of some partition has shifted.
    pub shifts: u8,
    /// By how many thousandths the rates' exact sum is more than that of the rounded ones.
    pub rounding: i8,
    /// It follows the rest, where earlier releases do not look. `None` from those, which know of no planned heirs either.
    #[serde(skip)]
    pub zone: Option<Zone>,
}

impl Report {
    pub(crate) fn new(identity: Identity) -> Report {
        Report {
            level: 0,
            newest_level: newest_level(),
            identity,
            state: State::Joining,
            partitions: 0,
            requests_per_second: 0,
            pool_bytes_per_second: 0,
            bytes_per_move: 1,
            room: FIRST_ROOM,
            lateness_ms: 0,
            effort: Effort::default(),
            has_failed_to_plan: false,
            busy_slots: Vec::new(),
            disputes: Vec::new(),
            other_rate: Rate::default(),
            busiest: Vec::new(),
            lacks_seats: false,
            reach: Reach::default(),
            visits: Visits::None,
            promptness: None,
            slow_member: None,
            bars: Bars::default(),
            far: Bars::default(),
            shifts: 0,
            rounding: 0,
            zone: Some(Zone::default()),
        }
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Report> {
        let (report, rest) = postcard::take_from_bytes(bytes).ok()?;
        Some(Report { zone: postcard::from_bytes(rest).ok(), ..report })
    }

    pub(crate) fn sum_of_rates(&self) -> f32 {
        let unlisted = (self.partitions as usize).saturating_sub(self.busiest.len());
        let listed: f32 = self.busiest.iter().map(|(_, rate)| rate.per_second()).sum();
        listed + unlisted as f32 * self.other_rate.per_second()
    }

    pub(crate) fn note_exact_sum(&mut self, exact: f32) {
        self.rounding = (1000.0 * (exact / self.sum_of_rates() - 1.0)).clamp(-40.0, 40.0) as i8;
    }

    /// What its rates are to be multiplied by.
    pub(crate) fn correction(&self) -> f32 {
        1.0 + f32::from(self.rounding) / 1000.0
    }

    /// How many entries of `busiest` usually fit.
    pub(crate) fn room_for_busiest(&self, most_bytes: usize) -> usize {
        const OTHER_FIELDS_BYTES: usize = 95;
        let bars_bytes = self.bars.0.checked_ilog2().unwrap_or(0) as usize / 7;
        most_bytes.saturating_sub(OTHER_FIELDS_BYTES + self.identity.address.len() + bars_bytes) / 3
    }

    pub(super) fn encode(&self, most_bytes: usize) -> Vec<u8> {
        let bytes = postcard::to_stdvec(&(self, self.zone.unwrap_or_default()));
        let bytes = bytes.expect("a report has only plain fields");
        if bytes.len() <= most_bytes {
            return bytes;
        }
        let mut shorter = self.clone();
        if shorter.busiest.is_empty()
            && shorter.disputes.pop().is_none()
            && shorter.busy_slots.pop().is_none()
        {
            (shorter.bars, shorter.far, shorter.promptness, shorter.slow_member) = Default::default();
            shorter.pool_bytes_per_second = self.pool_bytes_per_second.min(u32::MAX.into());
            assert_ne!(shorter, *self, "the other fields are bounded");
        }
        // An entry takes two bytes or more.
        shorter.busiest.truncate(self.busiest.len().saturating_sub((bytes.len() - most_bytes).div_ceil(2)));
        shorter.encode(most_bytes)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::Delay;
    use crate::worker::{MAX_ADDRESS_BYTES, NodeId, ProcessId};

    pub fn largest_report() -> Report {
        let address = "a".repeat(MAX_ADDRESS_BYTES);
        Report {
            partitions: 16384,
            requests_per_second: u32::MAX,
            pool_bytes_per_second: u64::MAX,
            lateness_ms: u16::MAX,
            busy_slots: vec![(16383, u32::MAX); LIST_LIMIT],
            disputes: vec![Dispute { partitions: 16383..16384, is_here: true }; LIST_LIMIT],
            busiest: vec![(16383, Rate(200)); 100],
            reach: Reach::largest(),
            promptness: Some(Promptness {
                mostly: Delay::default(),
                often: Delay::default(),
                seldom: Delay::default(),
            }),
            slow_member: Some(u16::MAX),
            bars: Bars(u128::MAX),
            far: Bars(u128::MAX),
            ..Report::new(Identity { node: NodeId(u128::MAX), process: ProcessId::new(0), address })
        }
    }

    #[test]
    fn the_zone_follows_what_earlier_releases_read_and_write() {
        let report = Report { zone: Some(Zone::new(Some(7))), ..largest_report() };
        let (earlier, bytes) = (Report { zone: None, ..report.clone() }, report.encode(usize::MAX));
        assert_eq!(Report::decode(&bytes), Some(report));
        assert_eq!(postcard::from_bytes(&bytes), Ok(earlier.clone()));
        assert_eq!(Report::decode(&postcard::to_stdvec(&earlier).unwrap()), Some(earlier));
    }

    #[test]
    fn rates_are_close() {
        assert_eq!(Rate::new(0.0).per_second(), 0.0);
        for rate in [1.0, 7.0, 1234.0, 200_000.0, 40e6] {
            assert!((Rate::new(rate).per_second() / rate - 1.0).abs() < 0.04, "{rate}");
        }
    }
}
