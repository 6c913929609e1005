//! Brings the array into memory after a restart, while the node serves.
//!
//! Chunks that verbs wait for come first, and a sweep fetches the rest. Each is read from the image file, and then has
//! its own part of the journal replayed over it. So a start waits for neither file.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;

use futures_util::future::{try_join, try_join_all};
use tenure_host::{Signal, hooks};

use super::recovery::damaged_journal;
use super::replay::{Replay, Step};
use super::{
    BlockMap, CHUNK_BYTES, Mutation, Storage, batch, blocks, chunk_offset, chunk_range, chunks, overlap,
};
use crate::{Area, BLOCK_BYTES, Disk, Error, Extent, Pages};

const DEMAND_LOADERS: usize = 4;
const SWEEPERS: usize = 3;
// Chunks that are loaded together. Those that were filled at the same time lie interleaved in the journal, so a sweep
// takes many, and reads that stretch of it once.
const CHUNKS_PER_DEMAND: usize = 8;
const CHUNKS_PER_SWEEP: usize = 16;
const CHUNKS_PER_JOURNAL_SWEEP: usize = 256;
/// To read this much that is not needed costs about as much as one more read.
const LONGEST_GAP: u64 = 32 << 10;
const SLICES_PER_READ: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    OnDisk,
    Demanded,
    Reading,
    Loaded,
}

#[derive(Default)]
pub struct Loading {
    states: RefCell<Vec<State>>,
    missing: Cell<usize>,
    demanded: RefCell<VecDeque<usize>>,
    demand: Signal,
    replay: RefCell<Replay>,
    /// How many at the front of the replay's order are loaded.
    replayed: Cell<usize>,
    /// How far the sweep has come, through the replay's order and then through all chunks.
    swept: Cell<usize>,
}

impl Loading {
    /// A chunk that holds only zeros is loaded from the start.
    pub fn new(chunk_count: usize, block_map: &BlockMap, replay: Replay) -> Loading {
        let state = |chunk| if block_map.get(chunk) == 0 { State::Loaded } else { State::OnDisk };
        let mut states: Vec<State> = (0..chunk_count).map(state).collect();
        replay.order().iter().for_each(|&chunk| states[chunk] = State::OnDisk);
        Loading {
            missing: Cell::new(states.iter().filter(|&&state| state == State::OnDisk).count()),
            states: RefCell::new(states),
            replay: RefCell::new(replay),
            ..Loading::default()
        }
    }

    /// No chunk that is still to be loaded needs the journal before this position.
    pub fn oldest_needed(&self) -> u64 {
        let replay = self.replay.borrow();
        replay.order().get(self.replayed.get()).map_or(u64::MAX, |&chunk| replay.first_needed(chunk))
    }

    /// Claims chunks for a sweeper. Those with the oldest mutations go first, because write-back waits for them.
    fn next_sweep(&self) -> Option<Vec<usize>> {
        let (mut states, replay, mut claimed) = (self.states.borrow_mut(), self.replay.borrow(), Vec::new());
        let order = replay.order();
        let most = if self.swept.get() < order.len() { CHUNKS_PER_JOURNAL_SWEEP } else { CHUNKS_PER_SWEEP };
        while claimed.len() < most && self.swept.get() < order.len() + states.len() {
            let step = self.swept.replace(self.swept.get() + 1);
            let chunk = order.get(step).copied().unwrap_or_else(|| step - order.len());
            if states[chunk] == State::OnDisk {
                states[chunk] = State::Reading;
                claimed.push(chunk);
            }
        }
        (!claimed.is_empty()).then_some(claimed)
    }

    fn finish(&self, chunks: &[usize]) {
        let (mut states, mut replay) = (self.states.borrow_mut(), self.replay.borrow_mut());
        chunks.iter().for_each(|&chunk| states[chunk] = State::Loaded);
        let waiting = replay.order()[self.replayed.get()..].iter();
        let loaded = waiting.take_while(|&&chunk| states[chunk] == State::Loaded).count();
        self.replayed.update(|replayed| replayed + loaded);
        self.missing.update(|missing| missing - chunks.len());
        if self.missing.get() == 0 {
            *replay = Replay::default();
            self.demand.notify();
        }
    }
}

impl Storage {
    #[inline]
    pub fn is_loaded(&self, range: &Range<usize>) -> bool {
        self.loading.missing.get() == 0
            || self.loading.states.borrow()[chunks(range)].iter().all(|&state| state == State::Loaded)
    }

    pub fn unloaded_bytes(&self) -> u64 {
        (self.loading.missing.get() * CHUNK_BYTES) as u64
    }

    /// Whether the range is loaded. If not, it soon will be.
    pub fn demand(&self, range: &Range<usize>) -> bool {
        if self.is_loaded(range) {
            return true;
        }
        let mut states = self.loading.states.borrow_mut();
        for chunk in chunks(range) {
            if states[chunk] == State::OnDisk {
                states[chunk] = State::Demanded;
                self.loading.demanded.borrow_mut().push_back(chunk);
                self.loading.demand.notify();
            }
        }
        false
    }

    pub(super) async fn load_all(&self, disk: &impl Disk) -> Result<(), Error> {
        if self.loading.missing.get() > 0 {
            let began = tenure_host::now();
            let loaders = try_join_all((0..DEMAND_LOADERS).map(|_| self.load_demanded(disk)));
            try_join(loaders, try_join_all((0..SWEEPERS).map(|_| self.sweep(disk)))).await?;
            tracing::info!(took = ?began.elapsed(), "the whole array is in memory");
        }
        Ok(())
    }

    /// One read takes this much, or else one mutation.
    fn read_bytes(&self) -> usize {
        (SLICES_PER_READ * self.slice_bytes()).next_multiple_of(CHUNK_BYTES)
    }

    fn read_buffer(&self) -> Result<Pages, Error> {
        Pages::zeroed(self.read_bytes().max(batch::longest_mutation(self.tail_bytes) + 2 * BLOCK_BYTES))
    }

    async fn load_demanded(&self, disk: &impl Disk) -> Result<(), Error> {
        let (loading, mut buffer) = (&self.loading, self.read_buffer()?);
        loop {
            loading
                .demand
                .until(|| loading.missing.get() == 0 || !loading.demanded.borrow().is_empty())
                .await;
            let next = std::iter::from_fn(|| loading.demanded.borrow_mut().pop_front());
            let chunks: Vec<usize> = next.take(CHUNKS_PER_DEMAND).collect();
            if chunks.is_empty() {
                return Ok(());
            }
            buffer = self.load(disk, chunks, buffer).await?;
        }
    }

    async fn sweep(&self, disk: &impl Disk) -> Result<(), Error> {
        let mut buffer = self.read_buffer()?;
        while let Some(chunks) = self.loading.next_sweep() {
            buffer = self.load(disk, chunks, buffer).await?;
        }
        Ok(())
    }

    async fn load(
        &self,
        disk: &impl Disk,
        mut chunks: Vec<usize>,
        mut buffer: Pages,
    ) -> Result<Pages, Error> {
        chunks.sort_unstable();
        for chunks in chunks.chunks(self.read_bytes() / CHUNK_BYTES) {
            buffer = self.install(disk, chunks, buffer).await?;
        }
        let steps = self.loading.replay.borrow().steps(&chunks);
        let mut steps = &steps[..];
        while !steps.is_empty() {
            let (stretches, count) = self.stretches_for(steps);
            let ring = self.superblock.borrow().ring;
            let extents: Vec<Extent> =
                stretches.iter().flat_map(|stretch| ring.extents(stretch.clone())).collect();
            if !extents.is_empty() {
                buffer = disk.read(Area::Journal, &extents, buffer).await.map_err(Error::Disk)?;
            }
            self.replay(&steps[..count], &stretches, &buffer).await?;
            steps = &steps[count..];
        }
        self.loading.finish(&chunks);
        self.progress.notify();
        self.write_back_due.notify();
        Ok(buffer)
    }

    /// Takes from the image file those of the chunks' blocks that the journal does not replace.
    async fn install(&self, disk: &impl Disk, chunks: &[usize], mut buffer: Pages) -> Result<Pages, Error> {
        let stored = |chunk| self.block_map.borrow().get(chunk);
        let wanted = |chunk| stored(chunk) & !self.loading.replay.borrow().replaced(chunk);
        let read: Vec<usize> = chunks.iter().copied().filter(|&chunk| wanted(chunk) != 0).collect();
        let runs = read.chunk_by(|chunk, next| chunk + 1 == *next);
        let extents: Vec<Extent> =
            runs.map(|run| chunk_offset(run[0])..chunk_offset(run[0] + run.len())).collect();
        if !extents.is_empty() {
            buffer = disk.read(Area::Image, &extents, buffer).await.map_err(Error::Disk)?;
        }
        let (mut files, mut work) = (buffer.chunks(CHUNK_BYTES), self.long_work());
        for &chunk in chunks {
            let file = (wanted(chunk) != 0).then(|| files.next()).flatten().unwrap_or_default();
            self.image().install(chunk, file, stored(chunk), wanted(chunk));
            work.add(file.len()).await;
        }
        Ok(buffer)
    }

    /// The positions to read for as many of the first steps as one read takes, and how many that is.
    fn stretches_for(&self, steps: &[Step]) -> (Vec<Range<u64>>, usize) {
        let (mut stretches, mut total) = (Vec::<Range<u64>>::new(), 0);
        let fitting = steps.iter().map(|step| step.entry.stored()).take_while(|stored| {
            if stored.is_empty() {
                return true;
            }
            let (start, end) = (
                stored.start - stored.start % BLOCK_BYTES as u64,
                stored.end.next_multiple_of(BLOCK_BYTES as u64),
            );
            let last = stretches.last_mut().filter(|last| start <= last.end + LONGEST_GAP);
            let added = end - last.as_ref().map_or(start, |last| last.end);
            if total > 0 && added > 0 && total + added > self.read_bytes() as u64 {
                return false;
            }
            total += added;
            match last {
                Some(last) => last.end = end,
                None => stretches.push(start..end),
            }
            true
        });
        let count = fitting.count();
        (stretches, count)
    }

    /// `buffer` holds the stretches, one after another.
    async fn replay(&self, steps: &[Step], stretches: &[Range<u64>], buffer: &[u8]) -> Result<(), Error> {
        let (mut stretches, mut work) = (crate::pieces(stretches).peekable(), self.long_work());
        for steps in steps.chunk_by(|one, other| one.entry.position() == other.entry.position()) {
            let (entry, mut bytes) = (steps[0].entry, &[][..]);
            let stored = entry.stored();
            if !stored.is_empty() {
                while stretches.next_if(|(start, place)| start + (place.len() as u64) < stored.end).is_some()
                {
                }
                let (start, place) = stretches.peek().expect("a stretch was read for every step");
                bytes =
                    &buffer[place.clone()][(stored.start - start) as usize..(stored.end - start) as usize];
            }
            let Some(mutation) = entry.with(bytes) else {
                hooks::probe("memory: loading met a damaged mutation");
                return Err(damaged_journal(entry.position(), &self.superblock.borrow()));
            };
            for step in steps {
                work.add(self.take_step(step, &mutation.unplaced())).await;
            }
        }
        Ok(())
    }

    /// Returns the work done, as bytes copied.
    fn take_step(&self, step: &Step, mutation: &Mutation<'_>) -> usize {
        let (mut image, start) = (self.image(), chunk_range(step.chunk).start);
        let blocks = blocks(!step.spared).map(|(_, place)| start + place.start..start + place.end);
        blocks
            .filter(|block| overlap(block, &mutation.range))
            .map(|block| image.apply(&mutation.within(&block), step.entry.position()))
            .sum()
    }
}
