//! A disk that is slow, stalls, fails, and loses or tears what was not synced when the power went.

use std::cell::{Cell, RefCell};
use std::io;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use tenure_host::sleep;
use tenure_memory::{Area, Disk, Extent, Mark, Pages, pieces};

use super::{Step, World};

const SECTOR_BYTES: usize = 512;
const BATCH_HEADER_BYTES: usize = 56;
const ARRAY_OFFSET: usize = 64 << 10;
/// The mark is kept between the superblocks, where the image has nothing, so that a copy of the platters has it too.
const MARK: Range<usize> = 16 << 10..(16 << 10) + size_of::<Mark>();
/// A drive that is this slow lets many commits overtake some writes of the image.
const REORDERING_LATENCY: Duration = Duration::from_millis(3);
const PLACED: usize = 1 << 31;

/// The journal area and the image area.
pub type Platters = [Vec<u8>; 2];

type Watcher = dyn Fn(&[u8]);

struct Unsynced {
    write: u64,
    area: Area,
    range: Range<usize>,
    before: Vec<u8>,
}

/// Outlives the processes that use it.
pub struct Drive {
    world: Rc<World>,
    latency: Duration,
    /// What a read returns, synced or not.
    pub platters: RefCell<Platters>,
    /// D7: a copy of files gets another, and a snapshot of a device does not.
    pub identity: Cell<u32>,
    unsynced: RefCell<Vec<Unsynced>>,
    writes: Cell<u64>,
    in_flight: RefCell<Vec<(Area, Weak<[Extent]>)>>,
    pub stalled_until: Cell<Duration>,
    /// Added to each operation, for as long as it is set.
    pub lag: Cell<Duration>,
    pub fails_next_write: Cell<bool>,
    /// Shown the bytes of each mutation that goes into the journal.
    watcher: Box<Watcher>,
}

impl Drive {
    pub fn new(
        world: Rc<World>,
        platters: Platters,
        latency: Duration,
        watcher: impl Fn(&[u8]) + 'static,
    ) -> Drive {
        Drive {
            world,
            latency,
            platters: RefCell::new(platters),
            identity: Cell::new(0),
            unsynced: RefCell::default(),
            writes: Cell::new(0),
            in_flight: RefCell::default(),
            stalled_until: Cell::default(),
            lag: Cell::default(),
            fails_next_write: Cell::new(false),
            watcher: Box::new(watcher),
        }
    }

    /// Each unsynced write is kept, lost, or torn sector by sector, with garbage where bytes were changing.
    pub fn lose_power(&self) {
        let (dice, mut platters) = (&self.world.dice, self.platters.borrow_mut());
        for Unsynced { area, range, before, .. } in self.unsynced.take().into_iter().rev() {
            let fates: &[u8] = dice.pick(&[&b"k"[..], b"l", b"kl", b"kkklg"]);
            let sectors =
                platters[area as usize][range].chunks_mut(SECTOR_BYTES).zip(before.chunks(SECTOR_BYTES));
            for (sector, before) in sectors {
                match dice.pick(fates) {
                    b'l' => sector.copy_from_slice(before),
                    b'g' => (sector.iter_mut().zip(before))
                        .filter(|(new, old)| **new != **old)
                        .for_each(|(new, _)| *new = dice.bits() as u8),
                    _ => {}
                }
            }
        }
    }

    /// Reads a batch as docs/internals/memory-node.md describes it. Of a placed mutation, the image has all but the front.
    fn show_mutations(&self, batch: &[u8]) {
        let number =
            |at: usize| u32::from_le_bytes(*batch[at..].first_chunk().expect("a whole field")) as usize;
        let (mut at, end) = (BATCH_HEADER_BYTES, BATCH_HEADER_BYTES + number(20));
        while at < end {
            let (address, length, stored) = (number(at), number(at + 8), number(at + 12) & !PLACED);
            let mut bytes = batch[at + 16..][..stored].to_vec();
            if number(at + 12) & PLACED != 0 {
                bytes.extend(
                    &self.platters.borrow()[Area::Image as usize][ARRAY_OFFSET + address..][stored..length],
                );
            }
            (self.watcher)(&bytes);
            at += 16 + stored;
        }
    }

    /// A real disk could leave any mixture of two writes that overlap. One is in flight until the result is dropped.
    fn begin_write(&self, area: Area, extents: &[Extent]) -> Rc<[Extent]> {
        let (mut in_flight, write) = (self.in_flight.borrow_mut(), Rc::from(extents));
        in_flight.retain(|(_, other)| other.strong_count() > 0);
        let meets = |other: &Extent| extents.iter().any(|it| it.start < other.end && other.start < it.end);
        let mut others =
            in_flight.iter().filter(|other| other.0 == area).filter_map(|other| other.1.upgrade());
        if others.any(|other| other.iter().any(meets)) {
            self.world.fail("a memory node had two writes of one block in flight");
        }
        in_flight.push((area, Rc::downgrade(&write)));
        write
    }

    async fn take_time(&self) {
        sleep(self.latency.mul_f64(self.world.dice.between(10..=100) as f64 / 100.0)).await;
        let began = self.world.now();
        while self.world.now() < self.stalled_until.get().max(began + self.lag.get()) {
            sleep(Duration::from_millis(5)).await;
        }
    }
}

pub struct Mounted(pub Rc<Drive>);

impl Disk for Mounted {
    const LONGEST_TAIL: u64 = 512 << 10;

    fn length(&self, area: Area) -> u64 {
        self.0.platters.borrow()[area as usize].len() as u64
    }

    fn identity(&self) -> u32 {
        self.0.identity.get()
    }

    async fn read(&self, area: Area, extents: &[Extent], mut buffer: Pages) -> io::Result<Pages> {
        self.0.take_time().await;
        for (offset, place) in pieces(extents) {
            let stored = &self.0.platters.borrow()[area as usize][offset as usize..][..place.len()];
            buffer[place].copy_from_slice(stored);
        }
        Ok(buffer)
    }

    async fn write_unsynced(&self, area: Area, extents: &[Extent], buffer: &Arc<Pages>) -> io::Result<()> {
        let drive = &self.0;
        let _in_flight = drive.begin_write(area, extents);
        let is_overtaken =
            area == Area::Image && drive.latency >= REORDERING_LATENCY && drive.world.dice.one_in(8);
        for _ in 0..if is_overtaken { 40 } else { 1 } {
            drive.take_time().await;
        }
        if !drive.world.is_running_thread_alive() {
            return std::future::pending().await;
        }
        let write = drive.writes.replace(drive.writes.get() + 1);
        for (offset, place) in pieces(extents) {
            let (range, bytes) = (offset as usize..offset as usize + place.len(), &buffer[place]);
            let stored = &mut drive.platters.borrow_mut()[area as usize][range.clone()];
            drive.unsynced.borrow_mut().push(Unsynced { write, area, range, before: stored.to_vec() });
            stored.copy_from_slice(bytes);
        }
        if area == Area::Journal {
            drive.show_mutations(buffer);
        }
        drive.world.step(Step::DiskWrite);
        Ok(())
    }

    async fn sync(&self, area: Area) -> io::Result<()> {
        let (drive, later_writes) = (&self.0, self.0.writes.get());
        drive.take_time().await;
        if !drive.world.is_running_thread_alive() {
            return std::future::pending().await;
        } else if drive.fails_next_write.take() {
            drive.lose_power();
            return Err(io::Error::other("the simulated disk failed"));
        }
        drive
            .unsynced
            .borrow_mut()
            .retain(|unsynced| unsynced.area != area || unsynced.write >= later_writes);
        Ok(())
    }

    async fn commit(&self, extents: &[Extent], buffer: &Arc<Pages>, mark: Mark) -> io::Result<()> {
        self.write(Area::Journal, extents, buffer).await?;
        self.0.platters.borrow_mut()[Area::Image as usize][MARK].copy_from_slice(&mark);
        Ok(())
    }

    fn mark(&self) -> io::Result<Mark> {
        self.0.platters.borrow()[Area::Image as usize][MARK].try_into().map_err(io::Error::other)
    }

    async fn lengthen_image(&self, bytes: u64) -> io::Result<()> {
        let drive = &self.0;
        drive.take_time().await;
        if !drive.world.is_running_thread_alive() {
            return std::future::pending().await;
        }
        drive.platters.borrow_mut()[Area::Image as usize].resize(bytes as usize, 0);
        Ok(())
    }
}
