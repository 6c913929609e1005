//! A partition's root: all that a new owner needs to find its data. Its seats keep it.

use tenure_host::hooks;
use tenure_pool::{Level, MemberId, Members, OLDEST_LEVEL};
use zerocopy::little_endian::{U16, U32, U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::header::HEADER_BYTES;
use super::place::{Location, NO_MEMBER, Segment, StoredLocation, StoredSegment};

/// Orders roots: the epoch that wrote one, and its number among that epoch's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub epoch: u32,
    pub sequence: u32,
}

/// C13: a member's new disk is another seat than its old one was.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeatName {
    pub member: MemberId,
    pub incarnation: u32,
}

const NO_SEAT: SeatName = SeatName { member: NO_MEMBER, incarnation: 0 };

/// One or three.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeatNames([SeatName; 3]);

impl SeatNames {
    pub fn iter(self) -> impl Iterator<Item = SeatName> + Clone {
        self.0.into_iter().filter(|&name| name != NO_SEAT)
    }

    pub fn contains(self, name: SeatName) -> bool {
        self.0.contains(&name)
    }

    pub fn members(self) -> Members {
        self.iter().map(|name| name.member).collect()
    }
}

impl FromIterator<SeatName> for SeatNames {
    fn from_iter<Names: IntoIterator<Item = SeatName>>(names: Names) -> SeatNames {
        let mut names = names.into_iter();
        SeatNames(std::array::from_fn(|_| names.next().unwrap_or(NO_SEAT)))
    }
}

/// C14: a seat that has no vote for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Suspension {
    pub seat: SeatName,
    /// Both other seats are known to have had it.
    pub is_firm: bool,
}

/// A boundary between two batches of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogPosition {
    /// The generation of its run's first segment.
    pub run: u64,
    pub segment: Segment,
    pub offset: u32,
}

impl LogPosition {
    /// For a replay point at the end of a closed run. Nothing is ever read there, so it keeps no copy of the segment.
    pub fn without_copies(self) -> LogPosition {
        LogPosition { segment: Segment::new(self.segment.generation, []), ..self }
    }

    /// Of a log that has never had a run.
    pub const NOWHERE: LogPosition =
        LogPosition { run: 0, segment: Segment::NONE, offset: HEADER_BYTES as u32 };
}

/// The boot of each copy's memory node, in the order of a segment's copies.
pub type Boots = [u128; 2];

/// A stretch of the log that lies on one pair of memory nodes, in one boot of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub start: Segment,
    pub boots: Boots,
    /// `None` while it is open, and so ends at its marker.
    pub end: Option<LogPosition>,
}

/// C13: what the owner found when it last checked the copies of its segments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CopyCheck {
    /// A bit for each member that holds a copy.
    pub members: [u8; 32],
    /// A hash of the boots in which those were checked. Zero if the check is unfinished.
    pub boots: u64,
    pub single_copy_bytes: u64,
    pub lack: Lack,
    /// C8: a copy may lack a batch that an heir kept in place. Any owner completes it.
    pub has_lone_batch: bool,
    /// The segments with both copies on one host or in one zone, where the pool has others.
    pub colocated_segments: u32,
    /// Whether any of those has them on one host.
    pub shares_a_host: bool,
    /// The last for which both copies of everything were read.
    pub reading: Reading,
    /// How many departures its owners had heard of. An heir must have heard of as many.
    pub departures: u16,
}

/// The low bits of the number of an operator's request to read the copies. Zero for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reading(u16);

impl Reading {
    pub const KINDS: usize = 1 << 12;

    pub fn of(number: u64) -> Reading {
        Reading((number % Reading::KINDS as u64) as u16)
    }
}

/// A check's counts share one word: `shares a host 1 | colocated segments 23 | bytes with one copy 28 | reading 12`.
/// The bytes are a multiple of 4 KiB, so they stand there unshifted.
const COLOCATED_AT: u32 = 40;
const MOST_COLOCATED: u32 = (1 << 23) - 1;
const SINGLE_COPY_MASK: u64 = (1 << COLOCATED_AT) - Reading::KINDS as u64;

impl CopyCheck {
    fn counts(self) -> u64 {
        u64::from(self.shares_a_host) << 63
            | u64::from(self.colocated_segments.min(MOST_COLOCATED)) << COLOCATED_AT
            | self.single_copy_bytes.min(SINGLE_COPY_MASK) & SINGLE_COPY_MASK
            | u64::from(self.reading.0)
    }

    pub fn add(&mut self, member: MemberId) {
        self.members[usize::from(member.0) / 8] |= 1 << (member.0 % 8);
    }

    pub fn has(self, member: MemberId) -> bool {
        self.members[usize::from(member.0) / 8] >> (member.0 % 8) & 1 == 1
    }
}

/// The lack shares a word: `lone batch 1 | firm 1 | suspended seat, from one 2 | lack 12`.
const LONE_BATCH: u16 = 1 << 15;
const FIRM: u16 = 1 << 14;
const SUSPENDED_AT: u32 = 12;

/// Where copies are missing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Lack {
    #[default]
    None,
    On(MemberId),
    /// Or some segment never had a second.
    Several,
}

impl Lack {
    pub fn may_be_on(self, member: MemberId) -> bool {
        self == Lack::Several || self == Lack::On(member)
    }

    pub fn and(self, other: Lack) -> Lack {
        match (self, other) {
            (Lack::None, lack) | (lack, Lack::None) => lack,
            _ if self == other => self,
            _ => Lack::Several,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Root {
    pub rank: Rank,
    /// C16: nothing that it leads to is newer. A seat stores it as its version.
    pub level: Level,
    pub seats: SeatNames,
    pub suspension: Option<Suspension>,
    /// C15: the boot that is admitted for each seat, in their order. Zero until a seat's first restart.
    pub admitted: [u64; 3],
    /// `None` until the first checkpoint.
    pub manifest: Option<Location>,
    pub replay: LogPosition,
    /// The last. Its first record leads to the one before.
    pub run: Run,
    pub check: CopyCheck,
    /// C63: the number of the one bridge whose entries count.
    pub bridge: u32,
}

/// Boot ids are random.
fn shortened(boot: u128) -> u64 {
    boot as u64 | 1
}

impl Root {
    /// Of a partition that has never been written to.
    pub fn first(seats: SeatNames) -> Root {
        Root {
            rank: Rank::default(),
            level: OLDEST_LEVEL,
            seats,
            suspension: None,
            admitted: [0; 3],
            manifest: None,
            replay: LogPosition::NOWHERE,
            run: Run { start: Segment::NONE, boots: [0; 2], end: Some(LogPosition::NOWHERE) },
            check: CopyCheck::default(),
            bridge: 0,
        }
    }

    /// C15: false only if it names another boot for that seat.
    pub fn admits(&self, name: SeatName, boot: u128) -> bool {
        self.admitted_for(name) == 0 || self.names_boot(name, boot)
    }

    pub fn names_boot(&self, name: SeatName, boot: u128) -> bool {
        self.admitted_for(name) == shortened(boot)
    }

    fn admitted_for(&self, name: SeatName) -> u64 {
        self.seats.0.iter().position(|&own| own == name).map_or(0, |at| self.admitted[at])
    }

    pub fn admit(&mut self, name: SeatName, boot: u128) {
        let position = self.seats.0.iter().position(|&own| own == name);
        position.into_iter().for_each(|at| self.admitted[at] = shortened(boot));
    }

    /// The seats that stay keep their boots.
    pub fn reseat(&mut self, seats: SeatNames) {
        (self.admitted, self.seats) = (seats.0.map(|name| self.admitted_for(name)), seats);
    }

    pub fn has_checkpoint_of(&self, other: &Root) -> bool {
        (self.manifest, self.replay) == (other.manifest, other.replay)
    }

    /// C11: if not, what the earlier led to may have been freed. A cut frees the segments that its unsaved batches had linked.
    pub fn has_segments_of(&self, earlier: &Root) -> bool {
        self.has_checkpoint_of(earlier) && (self.run == earlier.run || hooks::sabotaged("C84"))
    }
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredSeatName {
    member: U16,
    incarnation: U32,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(super) struct StoredRoot {
    epoch: U32,
    sequence: U32,
    seats: [StoredSeatName; 3],
    manifest: StoredLocation,
    replay_run: U64,
    replay_segment: StoredSegment,
    replay_offset: U32,
    run_start: StoredSegment,
    run_boots: [U128; 2],
    end_segment: StoredSegment,
    /// Zero while the run is open.
    end_offset: U32,
    checked_members: [u8; 32],
    checked_boots: U64,
    counts: U64,
    /// Zero for none, one for several, or else two more than the member. See [`LONE_BATCH`] for the top bits.
    lack: U16,
    /// Zero in a root of format 3, as is all that follows.
    departures: U16,
    admitted: [U64; 3],
    /// Zero below level 5.
    bridge: U32,
}

impl From<Root> for StoredRoot {
    fn from(
        Root { rank, seats, suspension, admitted, manifest, replay, run, check, bridge, .. }: Root,
    ) -> StoredRoot {
        let suspension = suspension.map_or(0, |Suspension { seat, is_firm }| {
            let position =
                seats.0.iter().position(|&name| name == seat).expect("C14: it is one of the seats");
            (position as u16 + 1) << SUSPENDED_AT | if is_firm { FIRM } else { 0 }
        });
        let stored_name = |name: SeatName| StoredSeatName {
            member: name.member.0.into(),
            incarnation: name.incarnation.into(),
        };
        StoredRoot {
            epoch: rank.epoch.into(),
            sequence: rank.sequence.into(),
            seats: seats.0.map(stored_name),
            manifest: StoredLocation::new(manifest),
            replay_run: replay.run.into(),
            replay_segment: replay.segment.into(),
            replay_offset: replay.offset.into(),
            run_start: run.start.into(),
            run_boots: run.boots.map(Into::into),
            end_segment: run.end.map_or(Segment::NONE, |end| end.segment).into(),
            end_offset: run.end.map_or(0, |end| end.offset).into(),
            checked_members: check.members,
            checked_boots: check.boots.into(),
            counts: check.counts().into(),
            departures: check.departures.into(),
            admitted: admitted.map(Into::into),
            bridge: bridge.into(),
            lack: U16::new(
                if check.has_lone_batch { LONE_BATCH } else { 0 }
                    | suspension
                    | match check.lack {
                        Lack::None => 0,
                        Lack::Several => 1,
                        Lack::On(member) => member.0 + 2,
                    },
            ),
        }
    }
}

impl Root {
    pub(super) fn from_stored(stored: &StoredRoot, level: Level) -> Root {
        let name = |stored: StoredSeatName| SeatName {
            member: MemberId(stored.member.get()),
            incarnation: stored.incarnation.get(),
        };
        let (start, counts) = (Segment::from(stored.run_start), stored.counts.get());
        let end = LogPosition {
            run: start.generation,
            segment: stored.end_segment.into(),
            offset: stored.end_offset.get(),
        };
        let (seats, lack) = (stored.seats.map(name), stored.lack.get());
        let suspended = usize::from(lack >> SUSPENDED_AT & 3).checked_sub(1);
        Root {
            rank: Rank { epoch: stored.epoch.get(), sequence: stored.sequence.get() },
            level,
            seats: SeatNames(seats),
            suspension: suspended.map(|at| Suspension { seat: seats[at], is_firm: lack & FIRM != 0 }),
            admitted: stored.admitted.map(U64::get),
            bridge: stored.bridge.get(),
            manifest: stored.manifest.get(),
            replay: LogPosition {
                run: stored.replay_run.get(),
                segment: stored.replay_segment.into(),
                offset: stored.replay_offset.get(),
            },
            run: Run { start, boots: stored.run_boots.map(U128::get), end: (end.offset > 0).then_some(end) },
            check: CopyCheck {
                members: stored.checked_members,
                boots: stored.checked_boots.get(),
                single_copy_bytes: counts & SINGLE_COPY_MASK,
                colocated_segments: (counts >> COLOCATED_AT) as u32 & MOST_COLOCATED,
                shares_a_host: counts >> 63 == 1,
                reading: Reading::of(counts),
                departures: stored.departures.get(),
                has_lone_batch: lack & LONE_BATCH != 0,
                lack: match lack % (1 << SUSPENDED_AT) {
                    0 => Lack::None,
                    1 => Lack::Several,
                    code => Lack::On(MemberId(code - 2)),
                },
            },
        }
    }
}
