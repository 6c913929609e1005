//! Brings the image into memory after a restart, while the node serves.
//!
//! Chunks that verbs wait for come first, and a sweep fetches the rest. The journal is replayed a chunk at a
//! time, as each arrives, so a start waits for no part of the image.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use futures_util::future::{try_join, try_join_all};
use tenure_host::Signal;

use super::{BlockMap, CHUNK_BYTES, Mutation, Storage, chunk_offset, chunk_range, chunks};
use crate::{Area, Disk, Error, Pages};

const DEMAND_LOADERS: usize = 6;
const SWEEPERS: usize = 2;
const CHUNKS_PER_SWEEP: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    OnDisk,
    Demanded,
    Reading,
    Loaded,
}

/// The journal as recovery read it, and for each chunk where its mutations lie in that, oldest first.
pub struct Replay {
    pub journal: Pages,
    pub mutations: BTreeMap<usize, Vec<u32>>,
}

#[derive(Default)]
pub struct Loading {
    states: RefCell<Vec<State>>,
    missing: Cell<usize>,
    demanded: RefCell<VecDeque<usize>>,
    demand: Signal,
    replay: RefCell<Option<Replay>>,
    swept: Cell<usize>,
}

impl Loading {
    /// A chunk that holds only zeros is loaded from the start.
    pub fn new(chunk_count: usize, block_map: &BlockMap, replay: Replay) -> Loading {
        let state = |chunk| if block_map.get(chunk) == 0 { State::Loaded } else { State::OnDisk };
        let mut states: Vec<State> = (0..chunk_count).map(state).collect();
        replay.mutations.keys().for_each(|&chunk| states[chunk] = State::OnDisk);
        Loading {
            missing: Cell::new(states.iter().filter(|&&state| state == State::OnDisk).count()),
            states: RefCell::new(states),
            replay: RefCell::new(Some(replay).filter(|replay| !replay.mutations.is_empty())),
            ..Loading::default()
        }
    }

    pub fn has_replayed_all(&self) -> bool {
        self.replay.borrow().is_none()
    }

    /// Claims the next run of chunks for a sweeper. Those with journaled mutations go first, because
    /// write-back waits for them.
    fn next_run(&self) -> Option<Range<usize>> {
        let mut states = self.states.borrow_mut();
        let is_on_disk = |chunk: &usize| states[*chunk] == State::OnDisk;
        let replay = self.replay.borrow();
        let start = match replay.as_ref().and_then(|replay| replay.mutations.keys().copied().find(is_on_disk))
        {
            Some(chunk) => chunk,
            None => {
                (self.swept.get()..states.len()).find(is_on_disk).inspect(|&chunk| self.swept.set(chunk))?
            }
        };
        let run = start..start + (start..states.len()).take(CHUNKS_PER_SWEEP).take_while(is_on_disk).count();
        states[run.clone()].fill(State::Reading);
        Some(run)
    }
}

impl Storage {
    #[inline]
    pub fn is_loaded(&self, range: &Range<usize>) -> bool {
        self.loading.missing.get() == 0
            || self.loading.states.borrow()[chunks(range)].iter().all(|&state| state == State::Loaded)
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
            tracing::info!(took = ?began.elapsed(), "the whole image is in memory");
        }
        Ok(())
    }

    async fn load_demanded(&self, disk: &impl Disk) -> Result<(), Error> {
        let (loading, mut buffer) = (&self.loading, Pages::zeroed(CHUNK_BYTES)?);
        loop {
            loading
                .demand
                .until(|| loading.missing.get() == 0 || !loading.demanded.borrow().is_empty())
                .await;
            let Some(chunk) = loading.demanded.borrow_mut().pop_front() else { return Ok(()) };
            buffer = self.load(disk, chunk..chunk + 1, buffer).await?;
        }
    }

    async fn sweep(&self, disk: &impl Disk) -> Result<(), Error> {
        let mut buffer = Pages::zeroed(CHUNKS_PER_SWEEP * CHUNK_BYTES)?;
        while let Some(run) = self.loading.next_run() {
            buffer = self.load(disk, run, buffer).await?;
        }
        Ok(())
    }

    async fn load(&self, disk: &impl Disk, run: Range<usize>, buffer: Pages) -> Result<Pages, Error> {
        let extent = chunk_offset(run.start)..chunk_offset(run.end);
        let buffer = disk.read(Area::Image, &[extent], buffer).await.map_err(Error::Disk)?;
        for (chunk, file) in run.clone().zip(buffer.chunks(CHUNK_BYTES)) {
            self.image.borrow_mut().install(chunk, file, self.block_map.borrow().get(chunk));
            self.replay_chunk(chunk);
        }
        self.loading.missing.update(|missing| missing - run.len());
        self.loading.states.borrow_mut()[run].fill(State::Loaded);
        if self.loading.missing.get() == 0 {
            self.loading.demand.notify();
        }
        self.progress.notify();
        Ok(buffer)
    }

    fn replay_chunk(&self, chunk: usize) {
        let (mut replay, mut image) = (self.loading.replay.borrow_mut(), self.image.borrow_mut());
        let Some(Replay { journal, mutations }) = &mut *replay else { return };
        for encoded_at in mutations.remove(&chunk).unwrap_or_default() {
            let mutation = Mutation::decode(&journal[encoded_at as usize..]).expect("recovery decoded it");
            image.apply(&mutation.within(&chunk_range(chunk)));
        }
        if mutations.is_empty() {
            *replay = None;
        }
    }
}
