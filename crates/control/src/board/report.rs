//! What a worker says in its cell.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tenure_pool::MemberId;

use super::cell::REPORT_BYTES;
use crate::ticker::BEAT;
use crate::{CellId, Identity, PartitionId, State};

/// The most entries in each of a report's short lists.
pub const LIST_LIMIT: usize = 4;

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

/// The time that a worker's links to one member have lately been silent, in quarters of a beat. It fades a quarter
/// as fast as it grows, so it falls only while the links work for four fifths of the time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StallLevel(u8);

impl StallLevel {
    const A_BEAT: u8 = 4;
    pub const NONE: StallLevel = StallLevel(0);
    const HARMFUL: StallLevel = StallLevel(6 * Self::A_BEAT);
    pub(crate) const MOST: StallLevel = StallLevel(15 * Self::A_BEAT);

    pub(crate) fn after_a_beat(self, lost_beats: u8) -> StallLevel {
        match lost_beats {
            0 => StallLevel(self.0.saturating_sub(1)),
            _ => StallLevel(self.0 + lost_beats * Self::A_BEAT).min(Self::MOST),
        }
    }

    pub(crate) fn after(self, stall: Duration) -> StallLevel {
        let beats = (stall.as_millis() / BEAT.as_millis()).min(u8::MAX.into()) as u8;
        StallLevel(self.0.saturating_add(beats.saturating_mul(Self::A_BEAT))).min(Self::MOST)
    }

    pub(crate) fn lost_time(self) -> Duration {
        BEAT * self.0.into() / Self::A_BEAT.into()
    }

    /// Whether it is harmful, and far above what another worker has seen. A member's own faults stall everyone.
    pub(crate) fn stands_out_from(self, other: StallLevel) -> bool {
        self.0 >= Self::HARMFUL.0.saturating_add(other.0.saturating_mul(2))
    }
}

/// This worker's partitions of `home` need `member`, and its links there have stalled. With no level, it is the
/// planner, and asks every node to test the member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    pub home: u16,
    pub member: u16,
    pub level: StallLevel,
    /// How long ago the latest stall ended.
    pub calm_beats: u8,
}

impl Stall {
    /// A level that is only fading keeps a node from being given partitions, but costs it nothing more.
    pub(crate) fn is_recent(self) -> bool {
        self.calm_beats <= 3
    }

    /// None once the link has been calm for 0.7 s. A node that has healed must be able to vouch for a member at once.
    pub(crate) fn unhealed_level(self) -> StallLevel {
        if self.calm_beats < 7 { self.level } else { StallLevel::NONE }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Effort {
    /// The worker has lately spent most of its time behind with its work.
    pub is_strained: bool,
    /// Its partitions' rates include [`crate::Holder::pool_work`]. Every worker does as the planner's cell says.
    pub counts_pool_work: bool,
}

/// The order of the fields is the stored format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub identity: Identity,
    pub state: State,
    pub partitions: u32,
    pub requests_per_second: u32,
    pub pool_bytes_per_second: u64,
    /// What receiving a partition has lately read from the pool. Zero if it has received none.
    pub bytes_per_move: u32,
    /// `(slot, requests a second)` from this worker's own clients, busiest first.
    pub busy_slots: Vec<(u16, u32)>,
    /// A worker of each node to which a connection has just broken.
    pub suspects: Vec<CellId>,
    /// `(home, member)`: this worker's partitions of that home need a member that does not answer it.
    pub unreachable: Vec<(u16, u16)>,
    /// Partitions that the plan has in the wrong place, by what this worker knows.
    pub disputed: Vec<PartitionId>,
    /// The mean of the partitions that are not in `busiest`.
    pub other_rate: Rate,
    /// Busiest first. A cell takes as many as fit.
    pub busiest: Vec<(PartitionId, Rate)>,
    /// Worst first. Stored after the rest, and only if there are any: releases up to 0.2.0 stop reading before it.
    #[serde(skip)]
    pub stalls: Vec<Stall>,
    /// Stored next, and only if it is not the default: releases up to 0.2.1 stop reading before it.
    #[serde(skip)]
    pub effort: Effort,
    /// See [`crate::Shares`]. Stored last, and only if true.
    #[serde(skip)]
    pub wants_shares: bool,
}

impl Report {
    pub(crate) fn new(identity: Identity) -> Report {
        Report {
            identity,
            state: State::Joining,
            partitions: 0,
            requests_per_second: 0,
            pool_bytes_per_second: 0,
            bytes_per_move: 0,
            busy_slots: Vec::new(),
            suspects: Vec::new(),
            unreachable: Vec::new(),
            disputed: Vec::new(),
            other_rate: Rate::default(),
            busiest: Vec::new(),
            stalls: Vec::new(),
            effort: Effort::default(),
            wants_shares: false,
        }
    }

    pub(crate) fn has_stalls(&self) -> bool {
        self.stalls.iter().any(|stall| stall.unhealed_level() != StallLevel::NONE)
    }

    pub(crate) fn stall(&self, member: MemberId) -> Option<Stall> {
        self.stalls.iter().copied().find(|stall| stall.member == member.0)
    }

    pub(crate) fn stall_level(&self, member: MemberId) -> StallLevel {
        self.stall(member).map_or(StallLevel::NONE, |stall| stall.level)
    }

    pub(super) fn decode(bytes: &[u8]) -> Option<Report> {
        let (report, rest) = postcard::take_from_bytes(bytes).ok()?;
        let (stalls, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        let (effort, rest) = postcard::take_from_bytes(rest).unwrap_or_default();
        Some(Report {
            stalls,
            effort,
            wants_shares: postcard::from_bytes(rest).unwrap_or_default(),
            ..report
        })
    }

    pub(crate) fn sum_of_rates(&self) -> f32 {
        let unlisted = (self.partitions as usize).saturating_sub(self.busiest.len());
        let listed: f32 = self.busiest.iter().map(|(_, rate)| rate.per_second()).sum();
        listed + unlisted as f32 * self.other_rate.per_second()
    }

    /// How many entries of `busiest` a cell usually has room for.
    pub(crate) fn room_for_busiest(&self) -> usize {
        const OTHER_FIELDS_BYTES: usize = 64;
        (REPORT_BYTES - OTHER_FIELDS_BYTES - self.identity.address.len()) / 3
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let bytes = match &self.stalls[..] {
            stalls if self.wants_shares => postcard::to_stdvec(&(self, stalls, self.effort, true)),
            stalls if self.effort != Effort::default() => postcard::to_stdvec(&(self, stalls, self.effort)),
            [] => postcard::to_stdvec(self),
            stalls => postcard::to_stdvec(&(self, stalls)),
        };
        let bytes = bytes.expect("a report has only plain fields");
        if bytes.len() <= REPORT_BYTES {
            return bytes;
        }
        let mut shorter = self.clone();
        if shorter.busiest.is_empty() && std::mem::take(&mut shorter.effort) == Effort::default() {
            shorter.stalls.pop().expect("the other fields are bounded");
        }
        // An entry takes two bytes or more.
        shorter.busiest.truncate(self.busiest.len().saturating_sub((bytes.len() - REPORT_BYTES).div_ceil(2)));
        shorter.encode()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::{MAX_ADDRESS_BYTES, NodeId};

    const STALLS: [Stall; LIST_LIMIT] =
        [Stall { home: 4095, member: 4095, level: StallLevel::MOST, calm_beats: 0 }; LIST_LIMIT];

    const EFFORT: Effort = Effort { is_strained: true, counts_pool_work: true };

    pub fn largest_report() -> Report {
        let address = "a".repeat(MAX_ADDRESS_BYTES);
        Report {
            partitions: 16384,
            requests_per_second: u32::MAX,
            pool_bytes_per_second: 1 << 40,
            bytes_per_move: u32::MAX,
            busy_slots: vec![(16383, u32::MAX); LIST_LIMIT],
            suspects: vec![1 << 20; LIST_LIMIT],
            unreachable: vec![(4095, 4095); LIST_LIMIT],
            disputed: vec![16383; LIST_LIMIT],
            busiest: vec![(16383, Rate(200)); 100],
            ..Report::new(Identity { node: NodeId(u128::MAX), address, thread: u16::MAX, threads: u16::MAX })
        }
    }

    #[test]
    fn the_largest_report_is_cut_to_fit() {
        assert!(largest_report().encode().len() <= REPORT_BYTES);
        assert!(
            Report { stalls: STALLS.into(), effort: EFFORT, wants_shares: true, ..largest_report() }
                .encode()
                .len()
                <= REPORT_BYTES
        );
    }

    #[test]
    fn stalls_are_read_back_and_earlier_releases_pass_over_them() {
        let plain = Report::new(largest_report().identity);
        let stalled = Report { stalls: STALLS.into(), ..plain.clone() };
        assert_eq!(Report::decode(&stalled.encode()), Some(stalled.clone()));
        assert_eq!(postcard::from_bytes(&stalled.encode()), Ok(plain.clone()));
        assert_eq!(Report::decode(&postcard::to_stdvec(&plain).unwrap()), Some(plain));
    }

    #[test]
    fn effort_is_read_back_and_earlier_releases_pass_over_it() {
        let plain = Report::new(largest_report().identity);
        for stalls in [Vec::new(), STALLS.into()] {
            let strained = Report { stalls: stalls.clone(), effort: EFFORT, ..plain.clone() };
            assert_eq!(Report::decode(&strained.encode()), Some(strained.clone()));
            assert_eq!(postcard::from_bytes(&strained.encode()), Ok((plain.clone(), stalls)));
        }
    }

    #[test]
    fn rates_are_close() {
        assert_eq!(Rate::new(0.0).per_second(), 0.0);
        for rate in [1.0, 7.0, 1234.0, 200_000.0, 40e6] {
            assert!((Rate::new(rate).per_second() / rate - 1.0).abs() < 0.04, "{rate}");
        }
    }
}
