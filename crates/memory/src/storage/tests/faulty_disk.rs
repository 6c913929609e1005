//! A disk in memory that fails at a chosen operation, and then tears what was not synced.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Area, Disk, Extent, Mark, Pages, pieces};

const SECTOR_BYTES: usize = 512;

/// One extent of a write.
struct Unsynced {
    write: u64,
    /// Alive until the write has returned, or its process has died.
    call: Weak<()>,
    area: Area,
    offset: usize,
    old: Vec<u8>,
    new: Vec<u8>,
}

pub struct FaultyDisk {
    /// What reads see, by area.
    pub visible: RefCell<[Vec<u8>; 2]>,
    pub mark: Cell<Mark>,
    /// Oldest first.
    unsynced: RefCell<Vec<Unsynced>>,
    writes: Cell<u64>,
    calls: RefCell<Vec<(Area, Extent, Weak<()>)>>,
    /// Writes to this offset of the image wait.
    pub stalled_at: Cell<Option<u64>>,
    /// How many more operations succeed.
    pub lifetime: Cell<usize>,
    random: RefCell<ChaCha8Rng>,
}

#[derive(Clone, Copy)]
pub enum Fate {
    Kept,
    Lost,
    /// Every byte that was changing ends up neither old nor new.
    Garbled,
}

impl FaultyDisk {
    pub fn holding(areas: [Vec<u8>; 2], seed: u64) -> FaultyDisk {
        FaultyDisk {
            visible: RefCell::new(areas),
            mark: Cell::default(),
            unsynced: RefCell::default(),
            writes: Cell::new(0),
            calls: RefCell::default(),
            stalled_at: Cell::new(None),
            lifetime: Cell::new(usize::MAX),
            random: RefCell::new(ChaCha8Rng::seed_from_u64(seed)),
        }
    }

    pub fn lose_power(&self) {
        let mut random = self.random.borrow_mut();
        let kept_shares = [(); 2].map(|()| [0.0, 0.5, 0.95, 1.0][random.random_range(..4usize)]);
        self.lose_power_with(|area, _| match random.random_bool(kept_shares[area as usize]) {
            true => Fate::Kept,
            false if random.random_bool(0.2) => Fate::Garbled,
            false => Fate::Lost,
        });
    }

    pub fn tear_all_unsynced(&self) {
        self.lose_power_with(|_, _| Fate::Garbled);
    }

    /// `fate` is asked about each sector of each unsynced write, by its offset. So a sector may be left as any of its
    /// writes had it.
    pub fn lose_power_with(&self, mut fate: impl FnMut(Area, usize) -> Fate) {
        let (mut areas, unsynced) = (self.visible.borrow_mut(), self.unsynced.take());
        for Unsynced { area, offset, old, .. } in unsynced.iter().rev() {
            areas[*area as usize][*offset..][..old.len()].copy_from_slice(old);
        }
        for Unsynced { area, offset, old, new, .. } in unsynced {
            let sectors = old.chunks(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES));
            for (offset, (old, new)) in (offset..).step_by(SECTOR_BYTES).zip(sectors) {
                let stored = &mut areas[area as usize][offset..][..SECTOR_BYTES];
                match fate(area, offset) {
                    Fate::Kept => stored.copy_from_slice(new),
                    Fate::Lost => {}
                    Fate::Garbled => (stored.iter_mut().zip(old.iter().zip(new)))
                        .filter(|(_, (old, new))| old != new)
                        .for_each(|(stored, (old, new))| *stored = new ^ if old ^ new == 1 { 2 } else { 1 }),
                }
            }
        }
    }

    pub fn in_flight(&self, area: Area) -> Vec<Extent> {
        self.calls.borrow_mut().retain(|(.., call)| call.strong_count() > 0);
        self.calls.borrow().iter().filter(|call| call.0 == area).map(|call| call.1.clone()).collect()
    }

    fn check_overlap(&self, area: Area, extents: &[Extent]) {
        let meets = |other: &Extent| extents.iter().any(|it| it.start < other.end && other.start < it.end);
        assert!(!self.in_flight(area).iter().any(meets), "no call overlaps a write");
    }

    async fn operate(&self) -> io::Result<()> {
        let turns = self.random.borrow_mut().random_range(1..4);
        for _ in 0..turns {
            tenure_host::next_turn().await;
        }
        self.lifetime.set(self.lifetime.get().checked_sub(1).ok_or(io::ErrorKind::StorageFull)?);
        Ok(())
    }
}

impl Disk for FaultyDisk {
    const LONGEST_TAIL: u64 = super::TAIL_BYTES as u64;

    fn length(&self, area: Area) -> u64 {
        self.visible.borrow()[area as usize].len() as u64
    }

    async fn read(&self, area: Area, extents: &[Extent], mut buffer: Pages) -> io::Result<Pages> {
        self.check_overlap(area, extents);
        self.operate().await?;
        for (offset, place) in pieces(extents) {
            buffer[place.clone()]
                .copy_from_slice(&self.visible.borrow()[area as usize][offset as usize..][..place.len()]);
        }
        Ok(buffer)
    }

    async fn write_unsynced(&self, area: Area, extents: &[Extent], buffer: &Arc<Pages>) -> io::Result<()> {
        let (write, call) = (self.writes.replace(self.writes.get() + 1), Rc::new(()));
        self.check_overlap(area, extents);
        self.calls.borrow_mut().extend(extents.iter().map(|it| (area, it.clone(), Rc::downgrade(&call))));
        if area == Area::Image {
            // Some outlast several commits.
            let mut turns = 0..[0, 0, 3, 30][self.random.borrow_mut().random_range(..4usize)];
            while turns.next().is_some() || extents.iter().any(|it| Some(it.start) == self.stalled_at.get()) {
                tenure_host::next_turn().await;
            }
        }
        for (offset, place) in pieces(extents) {
            let (offset, new) = (offset as usize, buffer[place].to_vec());
            assert!((offset | new.len()).is_multiple_of(crate::BLOCK_BYTES));
            let stored = &mut self.visible.borrow_mut()[area as usize][offset..][..new.len()];
            let old = stored.to_vec();
            stored.copy_from_slice(&new);
            self.unsynced.borrow_mut().push(Unsynced {
                write,
                call: Rc::downgrade(&call),
                area,
                offset,
                old,
                new,
            });
        }
        tenure_host::next_turn().await;
        Ok(())
    }

    async fn sync(&self, area: Area) -> io::Result<()> {
        let covers = |it: &Unsynced| (it.area == area && it.call.strong_count() == 0).then_some(it.write);
        let covered: Vec<u64> = self.unsynced.borrow().iter().filter_map(covers).collect();
        self.operate().await?;
        self.unsynced.borrow_mut().retain(|it| !covered.contains(&it.write));
        Ok(())
    }

    async fn commit(&self, extents: &[Extent], buffer: &Arc<Pages>, mark: Mark) -> io::Result<()> {
        self.write(Area::Journal, extents, buffer).await.map(|()| self.mark.set(mark))
    }

    fn mark(&self) -> io::Result<Mark> {
        Ok(self.mark.get())
    }

    async fn lengthen_image(&self, bytes: u64) -> io::Result<()> {
        self.operate().await?;
        self.visible.borrow_mut()[Area::Image as usize].resize(bytes as usize, 0);
        Ok(())
    }
}
