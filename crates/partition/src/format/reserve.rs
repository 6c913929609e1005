//! A memory node's list of reserved segments (S10). It is advice: each segment's header decides.

use tenure_pool::{Layout, MemberId, PartitionId, Pool, RESERVE_BYTES};
use zerocopy::little_endian::{U16, U32, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::{CHECK_BYTES, VERSION, gaps, is_signed, meet_level_of, sign};

/// A longer list is stored as [`gaps`] in the same room, under [`PACKED_VERSION`].
const MOST_PLAIN: usize = 2000;
const PACKED_VERSION: u16 = 2;
/// Only the greatest counts, and the others stand by for when it is withdrawn.
const MOST_DEMANDS: usize = 32;
/// What the greatest demand leaves of a list, for survivors and deletes.
const BESIDE_DEMANDS: usize = 100;
/// Every member can meet this demand, if it has the room.
pub const SAFE_DEMAND: usize = (MOST_PLAIN - BESIDE_DEMANDS) / 2;
const WORD_BYTES: usize = 4;
const _: () = assert!(
    size_of::<Stored>() + WORD_BYTES * (MOST_PLAIN + MOST_DEMANDS + 1) + CHECK_BYTES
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
    /// As many as its list can name.
    pub most: usize,
}

impl Quota {
    /// Before any demand. Depends only on what never changes, so every node computes the same.
    pub fn new(segments: u32, layout: &Layout) -> Quota {
        let most = gaps::capacity(WORD_BYTES * MOST_PLAIN, segments).max(MOST_PLAIN);
        let segments = segments as usize;
        let share = |members: u32| (layout.partitions * members).div_ceil(layout.ring) as usize;
        let (homed, seated) = (share(layout.copies), share(layout.seats() as u32));
        let survivors = (segments / 64).clamp(4, 10);
        // The index of the smallest records takes a tenth of their space. Most are far smaller, so that a
        // second cycle needs little more than room for its survivors.
        let index = (segments / homed / 10).min(segments / 64).min(500);
        // A partition that it inherits brings its index too.
        let deletes = homed.min(1000).max((2 * seated).min(segments / 24));
        let total = (2 * survivors + index + deletes).min(most);
        Quota { survivors, bundle: survivors + index, total, most }
    }

    /// The largest index that the list can name room for twice.
    pub fn greatest_demand(self) -> usize {
        (self.most - BESIDE_DEMANDS) / 2
    }

    /// For an index of `demand` segments. It is counted twice, because one that comes from another node frees nothing
    /// here, and must still leave room for the next.
    pub fn with_demand(self, demand: usize) -> Quota {
        let bundle = self.survivors + demand.min(self.greatest_demand());
        match bundle.checked_sub(self.bundle) {
            None | Some(0) => self,
            Some(more) => Quota { bundle, total: (self.total + more + demand).min(self.most), ..self },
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
        self.demands
            .extend((segments > 0).then_some((partition, u16::try_from(segments).unwrap_or(u16::MAX))));
        self.demands.sort_unstable_by_key(|&(partition, segments)| std::cmp::Reverse((segments, partition)));
        self.demands.truncate(MOST_DEMANDS);
        self.demands != before
    }

    /// The whole of the list's area.
    pub fn encode(&self, member: MemberId) -> Vec<u8> {
        let (version, mut indices) = match self.indices.len() {
            0..=MOST_PLAIN => (VERSION.into(), self.indices.iter().flat_map(|it| it.to_le_bytes()).collect()),
            _ => (PACKED_VERSION, gaps::encode(&self.indices)),
        };
        assert!(indices.len() <= WORD_BYTES * MOST_PLAIN, "a quota is no more than its list can name");
        indices.resize(indices.len().next_multiple_of(WORD_BYTES), 0);
        let (stamp, count) = (tenure_host::random().into(), (self.indices.len() as u16).into());
        let mut bytes = [Stored { stamp, version: version.into(), count }.as_bytes(), &indices].concat();
        let demands = self.demands.iter().flat_map(|&(partition, segments)| [partition, segments]);
        let demands = demands.chain((self.met > 0).then_some([self.met, 0]).into_iter().flatten());
        bytes.extend(demands.flat_map(u16::to_le_bytes).chain([0; CHECK_BYTES]));
        sign(&mut bytes, member.0.into());
        bytes.resize(RESERVE_BYTES as usize, 0);
        bytes
    }

    /// An empty one if it is damaged. One that is newer stops the worker (C17).
    pub fn read(pool: &Pool, area: &[u8], member: MemberId) -> ReserveList {
        ReserveList::decode(area, member).unwrap_or_else(|| {
            ReserveList::signed(area, member).inspect(|word| meet_level_of(word, member.0.into(), pool));
            ReserveList::default()
        })
    }

    /// Only zeros follow the check, which may itself end in some.
    fn signed(area: &[u8], member: MemberId) -> Option<&[u8]> {
        let used = (area.iter().rposition(|&byte| byte != 0)? + 1).next_multiple_of(WORD_BYTES);
        let mut candidates = [used, used + WORD_BYTES].into_iter().filter_map(|length| area.get(..length));
        candidates.find(|bytes| bytes.len() > CHECK_BYTES && is_signed(bytes, member.0.into()))
    }

    pub fn decode(area: &[u8], member: MemberId) -> Option<ReserveList> {
        let bytes = ReserveList::signed(area, member)?;
        let (stored, rest) = Stored::ref_from_prefix(&bytes[..bytes.len() - CHECK_BYTES]).ok()?;
        let (indices, length) = match (stored.version.get(), usize::from(stored.count.get())) {
            (PACKED_VERSION, count) => gaps::decode(rest, count)?,
            (version, count @ 0..=MOST_PLAIN) if version == u16::from(VERSION) => {
                let (indices, _) = <[U32]>::ref_from_prefix_with_elems(rest, count).ok()?;
                (indices.iter().map(|index| index.get()).collect(), WORD_BYTES * count)
            }
            _ => return None,
        };
        let rest = rest.get(length.next_multiple_of(WORD_BYTES)..)?;
        let demands = <[[U16; 2]]>::ref_from_bytes(rest).ok()?;
        let demands = demands.iter().map(|[partition, segments]| (partition.get(), segments.get()));
        Some(ReserveList {
            indices,
            met: demands.clone().find(|&(_, segments)| segments == 0).map_or(0, |(met, _)| met),
            demands: demands.filter(|&(_, segments)| segments > 0).take(MOST_DEMANDS).collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBER: MemberId = MemberId(3);

    fn layout(ring: u32) -> Layout {
        Layout {
            pool_id: 1,
            partitions: 16384,
            segment_bytes: 128 << 10,
            cells: 4096,
            plan_bytes: 4 << 20,
            hash_key: [0; 16],
            hash_bits: 32,
            copies: 2,
            founders: ring,
            member_limit: 256,
            ring,
        }
    }

    #[test]
    fn the_longest_list_keeps_the_greatest_demands() {
        let quota = Quota::new(1 << 20, &layout(8));
        for count in [MOST_PLAIN, MOST_PLAIN + 1, quota.most] {
            let mut list = ReserveList::new((0..count).map(|it| ((it << 20) / count) as u32).collect());
            (1..100).for_each(|partition| _ = list.set_demand(partition, partition.into()));
            assert!(!list.set_demand(1, 1) && list.set_demand(99, 0));
            list.update_met_demand(Quota { survivors: 4, bundle: 8, total: 16, ..quota });
            assert_eq!((list.greatest_demand(), list.met_demand()), (98, 98));
            let check =
                async move { assert_eq!(ReserveList::decode(&list.encode(MEMBER), MEMBER), Some(list)) };
            tenure_host::os::block_on(check).unwrap();
        }
    }

    #[test]
    fn a_pool_of_a_terabyte_on_few_nodes_has_room_for_the_indexes_that_a_node_inherits() {
        for ring in [6, 8, 16, 116] {
            let (layout, segments) = (layout(ring), (1_200_000_000_000 >> 17) / u64::from(ring));
            let (quota, inherited) = (Quota::new(segments as u32, &layout), layout.partitions.div_ceil(ring));
            // In a pool that is full of values of 1 KB, an index takes two segments.
            assert!(quota.total - quota.bundle > 2 * inherited as usize, "{ring} nodes: {quota:?}");
        }
    }

    /// From a memory node of 190 MiB in a pool of format 3. The whole pool would be a fixture of 6 MB.
    #[test]
    fn a_packed_list_of_format_3_reads_whole() {
        let list = ReserveList::decode(include_bytes!("packed-reserve-list.bin"), MemberId(0)).unwrap();
        assert_eq!(list.indices.len(), 2049);
        assert!(list.indices.array_windows().all(|[one, next]| one + 1 == *next), "{list:?}");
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
