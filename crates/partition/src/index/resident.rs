//! The pages of a checkpoint that are in memory, laid end to end in the order in which they came.

use tenure_cache::{affordable, allocated, prefetch};

use crate::format::manifest::PageRef;

const MISSING: u32 = u32::MAX;

/// Kept in two pieces, cut between pages: the first nearly fills a size that the allocator offers, so only
/// the short second is rounded up. One piece would waste an eighth of the index.
pub(super) struct Resident {
    /// Where each page of the checkpoint starts.
    places: Box<[u32]>,
    first: Vec<u8>,
    second: Vec<u8>,
    room: usize,
}

impl Resident {
    /// `bytes` are those of the pages that are `present`, in that order.
    pub fn new(pages: &[PageRef], present: impl Iterator<Item = usize>, bytes: Vec<u8>) -> Resident {
        let (mut places, mut end) = (vec![MISSING; pages.len()].into_boxed_slice(), 0);
        for page in present {
            places[page] = end;
            end += u32::from(pages[page].length);
        }
        assert_eq!(end as usize, bytes.len(), "each page has its bytes");
        let mut resident = Resident { places, first: bytes, second: Vec::new(), room: usize::MAX };
        resident.set_room(pages, end as usize);
        resident
    }

    pub fn len(&self) -> usize {
        self.first.len() + self.second.len()
    }

    pub fn room(&self) -> usize {
        self.room
    }

    /// Beyond its room.
    pub fn overhead_bytes(&self) -> usize {
        let pieces = allocated(self.first.capacity()) + allocated(self.second.capacity());
        size_of_val(&*self.places) + pieces.saturating_sub(self.room)
    }

    /// The pages that came last go first. A large index is cut short without being copied.
    pub fn set_room(&mut self, pages: &[PageRef], room: usize) {
        if std::mem::replace(&mut self.room, room) == room {
            return;
        }
        let (snug, mut kept, mut cut) = (affordable(room), 0, 0);
        for (place, page) in self.places.iter_mut().zip(pages).filter(|(place, _)| **place != MISSING) {
            match *place as usize + usize::from(page.length) {
                end if end > room => *place = MISSING,
                end if end > snug => kept = kept.max(end),
                end => (kept, cut) = (kept.max(end), cut.max(end)),
            }
        }
        let (first, second) = (&mut self.first, std::mem::take(&mut self.second));
        let (second, length) = (&second[..kept.saturating_sub(first.len())], first.len().min(kept));
        let (for_first, for_second) = second.split_at(cut.saturating_sub(length));
        self.second = [&first[cut.min(length)..length], for_second].concat();
        first.truncate(cut);
        first.shrink_to(snug);
        first.reserve_exact(snug - first.len());
        first.extend_from_slice(for_first);
    }

    pub fn has(&self, page: usize) -> bool {
        self.places[page] != MISSING
    }

    /// If there is room for it.
    pub fn keep(&mut self, page: usize, bytes: &[u8]) {
        if !self.has(page) && self.len() + bytes.len() <= self.room {
            self.places[page] = self.len() as u32;
            let fits_first = self.second.is_empty() && self.len() + bytes.len() <= self.first.capacity();
            if !fits_first {
                self.second.reserve_exact(self.room - self.len());
            }
            if fits_first { &mut self.first } else { &mut self.second }.extend_from_slice(bytes);
        }
    }

    #[inline]
    pub fn prefetch_place(&self, page: usize) {
        self.places.get(page).inspect(|&place| prefetch(place));
    }

    /// `None` if the page is not here.
    #[inline]
    pub fn page(&self, page: usize, length: u16) -> Option<&[u8]> {
        let (place, length) = (self.places[page] as usize, usize::from(length));
        match place.checked_sub(self.first.len()) {
            None => self.first.get(place..place + length),
            Some(start) => self.second.get(start..start + length),
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn pages_that_come_in_any_order_survive_changes_of_room() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let page = |_| PageRef { first_hash: 0, slot: 0, unit: 0, length: random.random_range(400..700) };
        let pages = Vec::from_iter((0..200).map(page));
        let bytes = |page: usize| vec![page as u8; pages[page].length.into()];
        let (mut resident, mut held) =
            (Resident::new(&pages, [7, 3].into_iter(), [bytes(7), bytes(3)].concat()), vec![7, 3]);
        let total = |held: &[usize]| held.iter().map(|&page| usize::from(pages[page].length)).sum::<usize>();
        for _ in 0..200 {
            let room = random.random_range(0..120_000);
            resident.set_room(&pages, room);
            while total(&held) > room {
                held.pop();
            }
            for _ in 0..random.random_range(0..150) {
                let page = random.random_range(0..pages.len());
                if !held.contains(&page) && total(&held) + bytes(page).len() <= room {
                    held.push(page);
                }
                resident.keep(page, &bytes(page));
            }
            for (page, &PageRef { length, .. }) in pages.iter().enumerate() {
                assert_eq!(resident.page(page, length), held.contains(&page).then(|| bytes(page)).as_deref());
            }
            assert!(resident.overhead_bytes() <= 4 * pages.len() + room / 16 + 1024);
        }
    }
}
