//! A disk in memory that fails at a chosen operation, and then tears what was not synced.

use std::cell::{Cell, RefCell};
use std::io;
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Area, Disk, Extent, Pages, pieces};

const SECTOR_BYTES: usize = 512;

pub struct FaultyDisk {
    /// What reads see, by area.
    pub visible: RefCell<[Vec<u8>; 2]>,
    durable: RefCell<[Vec<u8>; 2]>,
    /// How many more operations succeed.
    pub lifetime: Cell<usize>,
    random: RefCell<ChaCha8Rng>,
}

impl FaultyDisk {
    pub fn holding(areas: [Vec<u8>; 2], seed: u64) -> FaultyDisk {
        FaultyDisk {
            visible: RefCell::new(areas.clone()),
            durable: RefCell::new(areas),
            lifetime: Cell::new(usize::MAX),
            random: RefCell::new(ChaCha8Rng::seed_from_u64(seed)),
        }
    }

    pub fn lose_power(&self) {
        let (mut visible, mut durable) = (self.visible.borrow_mut(), self.durable.borrow_mut());
        let mut random = self.random.borrow_mut();
        for (visible, durable) in visible.iter().zip(durable.iter_mut()) {
            let kept_share = [0.0, 0.5, 0.95, 1.0][random.random_range(..4usize)];
            for (new, old) in visible.chunks(SECTOR_BYTES).zip(durable.chunks_mut(SECTOR_BYTES)) {
                if new == old || random.random_bool(kept_share) {
                    old.copy_from_slice(new);
                } else if random.random_bool(0.2) {
                    old.iter_mut()
                        .zip(new)
                        .filter(|(old, new)| old != new)
                        .for_each(|(old, _)| *old = random.random());
                }
            }
        }
        visible.clone_from(&durable);
    }

    /// The worst power cut: every byte that was changing ends up neither old nor new.
    pub fn tear_all_unsynced(&self) {
        let (mut visible, mut durable) = (self.visible.borrow_mut(), self.durable.borrow_mut());
        for (new, old) in visible.iter().flatten().zip(durable.iter_mut().flatten()) {
            if new != old {
                *old = (0..3).find(|byte| byte != new && byte != old).expect("two bytes exclude two");
            }
        }
        visible.clone_from(&durable);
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
        self.operate().await?;
        for (offset, place) in pieces(extents) {
            buffer[place.clone()]
                .copy_from_slice(&self.visible.borrow()[area as usize][offset as usize..][..place.len()]);
        }
        Ok(buffer)
    }

    async fn write_unsynced(&self, area: Area, extents: &[Extent], buffer: &Arc<Pages>) -> io::Result<()> {
        for (offset, place) in pieces(extents) {
            assert!((offset as usize | place.len()).is_multiple_of(crate::BLOCK_BYTES));
            self.visible.borrow_mut()[area as usize][offset as usize..][..place.len()]
                .copy_from_slice(&buffer[place]);
        }
        tenure_host::next_turn().await;
        Ok(())
    }

    async fn sync(&self, area: Area) -> io::Result<()> {
        self.operate().await?;
        self.durable.borrow_mut()[area as usize].clone_from(&self.visible.borrow()[area as usize]);
        Ok(())
    }

    async fn lengthen_image(&self, bytes: u64) -> io::Result<()> {
        self.operate().await?;
        for areas in [&self.visible, &self.durable] {
            areas.borrow_mut()[Area::Image as usize].resize(bytes as usize, 0);
        }
        Ok(())
    }
}
