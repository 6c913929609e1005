//! What a memory node reports of its disk, by which an old or empty one is told from the right one (S15).

use bytes::{Buf, BufMut};

/// A moment in a disk's history: during this boot, this many mutations had ever been synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Point {
    pub boot: u128,
    pub count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Greeting {
    /// Chosen at random when the disk was formatted.
    pub disk: u128,
    /// The array's length in bytes.
    pub size: u64,
    /// Chosen at this start, by [`Self::new_boot`]. It is also the last of `starts`.
    pub boot: u128,
    /// Each start's boot id and the count it began with, oldest first: the latest [`Self::MAX_STARTS`].
    pub starts: Vec<Point>,
    pub synced_count: u64,
}

/// C24: an array that starts with these bytes asks its node whether the disk is still needed. Each new value of the next
/// eight asks again.
pub const SUMMONS: [u8; 8] = *b"RETURNED";

/// Earlier releases leave random bits in its place.
const FILES_MARK: u128 = 0xF11E_5B07;
const FIXED_BYTES: usize = 32;
const POINT_BYTES: usize = 24;

impl Greeting {
    pub const MAX_STARTS: usize = 256;
    pub(crate) const MAX_BYTES: usize = FIXED_BYTES + Self::MAX_STARTS * POINT_BYTES;

    /// D7: `mark 32 | the identity of the files 32 | random 64`.
    pub fn new_boot(files: u32) -> u128 {
        (FILES_MARK << 32 | u128::from(files)) << 64 | u128::from(tenure_host::random() as u64)
    }

    /// D7: whether it ran on other files in that boot. These are then a copy, which may be of any moment.
    pub fn is_copied_since(&self, boot: u128) -> bool {
        let files = |boot: u128| (boot >> 96 == FILES_MARK).then_some((boot >> 64) as u32);
        files(boot).zip(files(self.boot)).is_some_and(|(then, now)| then != now)
    }

    /// The disk's position when it greeted.
    pub fn point(&self) -> Point {
        Point { boot: self.boot, count: self.synced_count }
    }

    /// Whether the disk holds everything that it held at `seen`, which must predate this greeting.
    ///
    /// Once the list of starts is full, a boot that is not in it may have been forgotten, and is judged by
    /// its count alone. That still refuses an old copy, however often it has been restarted.
    pub fn includes(&self, seen: Point) -> bool {
        let next_start = match self.starts.iter().position(|start| start.boot == seen.boot) {
            Some(index) => index + 1,
            None if self.starts.len() == Self::MAX_STARTS => 0,
            None => return false,
        };
        seen.count <= self.starts.get(next_start).map_or(self.synced_count, |start| start.count)
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.put_u128_le(self.disk);
        output.put_u64_le(self.size);
        output.put_u64_le(self.synced_count);
        for start in &self.starts {
            output.put_u128_le(start.boot);
            output.put_u64_le(start.count);
        }
    }

    /// Its length u32, and then itself.
    pub fn counted(&self) -> Vec<u8> {
        let mut body = Vec::new();
        self.encode(&mut body);
        [&(body.len() as u32).to_le_bytes()[..], &body].concat()
    }

    /// Of what [`Self::counted`] made, and any bytes after it.
    pub(crate) fn decode_counted(bytes: &[u8]) -> Option<Greeting> {
        let (length, rest) = bytes.split_first_chunk()?;
        Greeting::decode(rest.get(..u32::from_le_bytes(*length) as usize)?)
    }

    pub fn decode(mut bytes: &[u8]) -> Option<Greeting> {
        let start_bytes = bytes.len().checked_sub(FIXED_BYTES)?;
        if bytes.len() > Self::MAX_BYTES || !start_bytes.is_multiple_of(POINT_BYTES) {
            return None;
        }
        let (disk, size, synced_count) = (bytes.get_u128_le(), bytes.get_u64_le(), bytes.get_u64_le());
        let starts: Vec<Point> = bytes
            .chunks(POINT_BYTES)
            .map(|mut point| Point { boot: point.get_u128_le(), count: point.get_u64_le() })
            .collect();
        Some(Greeting { disk, size, boot: starts.last()?.boot, starts, synced_count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn greeting(starts: impl IntoIterator<Item = (u128, u64)>, synced_count: u64) -> Greeting {
        let starts: Vec<Point> = starts.into_iter().map(|(boot, count)| Point { boot, count }).collect();
        Greeting { disk: 9, size: 4096, boot: starts.last().unwrap().boot, starts, synced_count }
    }

    #[test]
    fn a_boot_includes_counts_up_to_the_next_start() {
        let disk = greeting([(1, 0), (2, 100)], 150);
        for (boot, count, included) in
            [(1, 100, true), (1, 101, false), (2, 150, true), (2, 151, false), (3, 0, false)]
        {
            assert_eq!(disk.includes(Point { boot, count }), included, "boot {boot}, count {count}");
        }
    }

    #[test]
    fn a_forgotten_boot_is_judged_by_its_count() {
        let disk = greeting((0..Greeting::MAX_STARTS as u128).map(|index| (1000 + index, 100)), 500);
        assert!(disk.includes(Point { boot: 1, count: 100 }));
        assert!(!disk.includes(Point { boot: 1, count: 101 }));
    }

    #[test]
    fn only_whole_greetings_decode() {
        let (original, mut bytes) = (greeting([(1, 0)], 7), Vec::new());
        original.encode(&mut bytes);
        assert_eq!(Greeting::decode(&bytes), Some(original));
        assert!((0..bytes.len()).all(|length| Greeting::decode(&bytes[..length]).is_none()));
    }
}
