//! A memory node's list of reserved segments (S10). It is advice: each segment's header decides.

use tenure_pool::{Layout, MemberId, PartitionId, RESERVE_BYTES};
use zerocopy::little_endian::{U16, U32, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::{CHECK_BYTES, VERSION, is_signed, sign};

const MOST_RESERVED: usize = 2000;
/// Only the greatest counts, and the others stand by for when it is withdrawn.
const MOST_DEMANDS: usize = 32;
/// It leaves a few of [`MOST_RESERVED`] for survivors and deletes.
pub const GREATEST_DEMAND: usize = 1950;
const WORD_BYTES: usize = 4;
const _: () = assert!(
    size_of::<Stored>() + WORD_BYTES * (MOST_RESERVED + MOST_DEMANDS + 1) + CHECK_BYTES
        <= RESERVE_BYTES as usize
);

/// How much a memory node sets aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quota {
    /// Segments for one cycle's survivors.
    pub survivors: usize,
    /// Segments for one whole cleaning cycle.
    pub bundle: usize,
    /// Room for two cycles, and for the deletes of each partition that it serves or may inherit.
    pub total: usize,
}

impl Quota {
    /// Before any demand. Depends only on what never changes, so every node computes the same.
    pub fn new(segments: u32, layout: &Layout) -> Quota {
        let segments = segments as usize;
        let share = |members: u32| (layout.partitions * members).div_ceil(layout.ring) as usize;
        let (homed, seated) = (share(layout.copies), share(layout.seats() as u32));
        let survivors = (segments / 64).clamp(4, 10);
        // The index of the smallest records takes a tenth of their space. Most are far smaller, so that a
        // second cycle needs little more than room for its survivors.
        let index = (segments / homed / 10).min(segments / 64).min(MOST_RESERVED / 4);
        // A partition that it inherits brings its index too.
        let deletes = homed.min(MOST_RESERVED / 2).max((2 * seated).min(segments / 24));
        let total = (2 * survivors + index + deletes).min(MOST_RESERVED);
        Quota { survivors, bundle: survivors + index, total }
    }

    /// For an index of `demand` segments. It is counted twice, because one that comes from another node frees nothing
    /// here, and must still leave room for the next.
    pub fn with_demand(self, demand: usize) -> Quota {
        let bundle = self.survivors + demand.min(GREATEST_DEMAND);
        match bundle.checked_sub(self.bundle) {
            None | Some(0) => self,
            Some(more) => Quota { bundle, total: (self.total + more + demand).min(MOST_RESERVED), ..self },
        }
    }
}

#[derive(Debug, Default, PartialEq)]
pub struct ReserveList {
    pub indices: Vec<u32>,
    /// The segments that the next checkpoints of large partitions need, greatest first.
    demands: Vec<(PartitionId, u16)>,
    /// As much of the greatest demand as the list has ever been full for. It is stored as a demand of no segments.
    met: u16,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Stored {
    stamp: U128,
    version: U16,
    count: U16,
}

impl ReserveList {
    pub fn new(indices: Vec<u32>) -> ReserveList {
        ReserveList { indices, demands: Vec::new(), met: 0 }
    }

    pub fn greatest_demand(&self) -> usize {
        self.demands.first().map_or(0, |&(_, segments)| segments.into())
    }

    pub fn met_demand(&self) -> usize {
        self.met.into()
    }

    /// Must follow each change. `quota` is the one before any demand.
    pub fn update_met_demand(&mut self, quota: Quota) {
        let greatest = self.greatest_demand();
        let is_full = self.indices.len() >= quota.with_demand(greatest).total;
        self.met = if is_full { greatest as u16 } else { self.met.min(greatest as u16) };
    }

    pub fn demanders(&self) -> impl Iterator<Item = PartitionId> {
        self.demands.iter().map(|&(partition, _)| partition)
    }

    /// Zero withdraws it. False if nothing has changed.
    pub fn set_demand(&mut self, partition: PartitionId, segments: usize) -> bool {
        let before = self.demands.clone();
        self.demands.retain(|&(other, _)| other != partition);
        self.demands.extend((segments > 0).then_some((partition, segments.min(GREATEST_DEMAND) as u16)));
        self.demands.sort_unstable_by_key(|&(partition, segments)| std::cmp::Reverse((segments, partition)));
        self.demands.truncate(MOST_DEMANDS);
        self.demands != before
    }

    /// The whole of the list's area.
    pub fn encode(&self, member: MemberId) -> Vec<u8> {
        assert!(self.indices.len() <= MOST_RESERVED);
        let (stamp, count) = (tenure_host::random().into(), (self.indices.len() as u16).into());
        let mut bytes = Stored { stamp, version: u16::from(VERSION).into(), count }.as_bytes().to_vec();
        bytes.extend(self.indices.iter().flat_map(|index| index.to_le_bytes()));
        let demands = self.demands.iter().flat_map(|&(partition, segments)| [partition, segments]);
        let demands = demands.chain((self.met > 0).then_some([self.met, 0]).into_iter().flatten());
        bytes.extend(demands.flat_map(u16::to_le_bytes).chain([0; CHECK_BYTES]));
        sign(&mut bytes, member.0.into());
        bytes.resize(RESERVE_BYTES as usize, 0);
        bytes
    }

    /// Only zeros follow the check, which may itself end in some.
    pub fn decode(area: &[u8], member: MemberId) -> Option<ReserveList> {
        let used = (area.iter().rposition(|&byte| byte != 0)? + 1).next_multiple_of(WORD_BYTES);
        let mut candidates = [used, used + WORD_BYTES].into_iter().filter_map(|length| area.get(..length));
        let bytes =
            candidates.find(|bytes| bytes.len() > CHECK_BYTES && is_signed(bytes, member.0.into()))?;
        let (stored, rest) = Stored::ref_from_prefix(&bytes[..bytes.len() - CHECK_BYTES]).ok()?;
        let (indices, rest) = <[U32]>::ref_from_prefix_with_elems(rest, stored.count.get().into()).ok()?;
        let demands = <[[U16; 2]]>::ref_from_bytes(rest).ok()?;
        let demands = demands.iter().map(|[partition, segments]| (partition.get(), segments.get()));
        (stored.version == u16::from(VERSION) && indices.len() <= MOST_RESERVED).then(|| ReserveList {
            indices: indices.iter().map(|index| index.get()).collect(),
            met: demands.clone().find(|&(_, segments)| segments == 0).map_or(0, |(met, _)| met),
            demands: demands.filter(|&(_, segments)| segments > 0).take(MOST_DEMANDS).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBER: MemberId = MemberId(3);

    #[test]
    fn the_longest_list_keeps_the_greatest_demands() {
        let mut list = ReserveList::new(Vec::from_iter(0..MOST_RESERVED as u32));
        (1..100).for_each(|partition| _ = list.set_demand(partition, partition.into()));
        assert!(!list.set_demand(1, 1) && list.set_demand(99, 0));
        list.update_met_demand(Quota { survivors: 4, bundle: 8, total: 16 });
        assert_eq!((list.greatest_demand(), list.met_demand()), (98, 98));
        let check = async move { assert_eq!(ReserveList::decode(&list.encode(MEMBER), MEMBER), Some(list)) };
        tenure_host::os::block_on(check).unwrap();
    }

    #[test]
    fn a_list_that_is_padded_to_its_quota_has_no_demands() {
        let stored = Stored { stamp: 9.into(), version: u16::from(VERSION).into(), count: 1.into() };
        let mut bytes = [stored.as_bytes(), &7u32.to_le_bytes(), &[0; 40 + CHECK_BYTES]].concat();
        sign(&mut bytes, MEMBER.0.into());
        bytes.resize(RESERVE_BYTES as usize, 0);
        assert_eq!(ReserveList::decode(&bytes, MEMBER), Some(ReserveList::new(vec![7])));
    }
}
