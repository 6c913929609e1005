//! Jobs that wait for a key's value to load or for room in a batch, and those behind them.
//!
//! A job stands in the line of each of its keys, and runs when it is first in all of them. It joins them all
//! at once, so there is no deadlock.
//!
//! S6: a load starts only when its key has no pending write, and no job on that key runs until it ends. So
//! the index points at the loaded value for the whole time: every job in the line may share it, and it may
//! enter the cache.

use std::collections::VecDeque;
use std::rc::Rc;

use hashbrown::HashTable;
use slab::Slab;
use smallvec::{SmallVec, smallvec};
use tenure_cache::Served;
use tenure_host::{hooks, spawn};
use tenure_partition::{Error, Found, Key, KeyHash, Partition, Value, Write};

use crate::execute::Missing;
use crate::job::Job;
use crate::keys::entry_of;
use crate::stats::count;
use crate::tenancy::{Book, Finished, Tenancy};
use crate::{Access, Operation, Outcome, Refusal};

type Loaded = Result<Option<Value>, Error>;

struct Line {
    hash: KeyHash,
    key: Key,
    loading: bool,
    /// The committed value, once it is known.
    loaded: Option<Loaded>,
    jobs: SmallVec<[u32; 4]>,
    /// The jobs before this one have left.
    first: usize,
}

struct Waiting<O> {
    job: Job<O>,
    lines: SmallVec<[u32; 4]>,
}

pub(crate) struct Lines<O> {
    lines: Slab<Line>,
    by_key: HashTable<u32>,
    waiting: Slab<Waiting<O>>,
    /// Lines whose first job found the staged batch full, oldest first.
    crowded_out: VecDeque<u32>,
}

impl<O> Default for Lines<O> {
    fn default() -> Self {
        Lines {
            lines: Slab::new(),
            by_key: HashTable::new(),
            waiting: Slab::new(),
            crowded_out: VecDeque::new(),
        }
    }
}

impl<O: Operation> Lines<O> {
    #[inline]
    fn find(&self, hash: KeyHash, key: &[u8]) -> Option<usize> {
        self.by_key
            .find(hash.full, |&line| self.lines[line as usize].key[..] == *key)
            .map(|&line| line as usize)
    }

    #[inline]
    pub fn loaded(&self, hash: KeyHash, key: &[u8]) -> Option<&Loaded> {
        self.lines[self.find(hash, key)?].loaded.as_ref()
    }

    pub fn note_committed(&mut self, write: &Write) {
        if let Some(line) = self.find(write.hash, &write.key) {
            self.lines[line].loaded = Some(Ok(write.value.clone()));
        }
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Job<O>> {
        self.waiting.iter().map(|(_, waiting)| &waiting.job)
    }

    /// Takes every job out. Loads that have started go on.
    pub fn drain_into(&mut self, jobs: &mut impl Extend<Job<O>>) {
        jobs.extend(self.waiting.drain().map(|waiting| waiting.job));
        self.crowded_out.clear();
        self.by_key.retain(|&mut line| self.lines[line as usize].loading);
        self.lines.retain(|_, line| {
            (line.jobs, line.first) = (SmallVec::new(), 0);
            line.loading
        });
    }

    pub fn trim(&mut self) {
        if self.lines.is_empty() && self.waiting.capacity().max(self.lines.capacity()) > 32 {
            *self = Lines::default();
        }
    }

    fn join(&mut self, job: Job<O>) -> usize {
        let (position, mut lines) = (self.waiting.vacant_key(), SmallVec::new());
        for (_, hash, key) in job.keys() {
            let line = self.find(hash, key).unwrap_or_else(|| {
                let line = Line {
                    hash,
                    key: key.into(),
                    loading: false,
                    loaded: None,
                    jobs: SmallVec::new(),
                    first: 0,
                };
                let line = self.lines.insert(line);
                self.by_key
                    .insert_unique(hash.full, line as u32, |&line| self.lines[line as usize].hash.full);
                line
            });
            self.lines[line].jobs.push(position as u32);
            lines.push(line as u32);
        }
        self.waiting.insert(Waiting { job, lines })
    }

    /// The job that is first in this line, if it can run. A line that has emptied is removed.
    fn next_ready(&mut self, line: usize) -> Option<usize> {
        let this = self.lines.get(line).filter(|line| !line.loading)?;
        let Some(&position) = this.jobs.get(this.first) else {
            let hash = self.lines.remove(line).hash;
            self.by_key
                .find_entry(hash.full, |&other| other as usize == line)
                .expect("every line is filed")
                .remove();
            return None;
        };
        // Loads end roughly in order, so the last line is the likeliest to say no.
        let mut lines =
            self.waiting[position as usize].lines.iter().rev().map(|&line| &self.lines[line as usize]);
        lines.all(|line| !line.loading && line.jobs[line.first] == position).then_some(position as usize)
    }
}

impl<O: Operation> Tenancy<O> {
    #[inline]
    pub fn enter(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        book: &mut Book<O>,
        mut job: Job<O>,
        finished: &mut Finished<O>,
    ) {
        if job.is_client_read() {
            self.note_reads(&job);
        }
        let overtakes = hooks::sabotaged("S6.load") && job.work.access() == Access::Overwrite;
        if job.keys().any(|(_, hash, key)| book.lines.find(hash, key).is_some()) && !overtakes {
            book.lines.join(job);
            return;
        }
        if book.has_no_room_for(&job) {
            let position = book.lines.join(job);
            return book.lines.crowded_out.push_back(book.lines.waiting[position].lines[0]);
        }
        match self.execute(book, &mut job) {
            Ok(dependency) => self.dispatch(partition, book, job, dependency, finished),
            Err(missing) => {
                let position = book.lines.join(job);
                self.start_loads(partition, &mut book.lines, position, missing);
            }
        }
    }

    /// Fills a fresh batch with the jobs that the last had no room for.
    pub fn admit_crowded_out(self: &Rc<Self>, partition: &Rc<Partition>) {
        let mut finished = Finished::new();
        {
            let book = &mut *self.book.borrow_mut();
            book.batch_bytes = partition.batch_bytes();
            while book.staged.bytes < book.batch_bytes
                && let Some(line) = book.lines.crowded_out.pop_front()
            {
                hooks::probe("store: a write waited for room in a batch");
                self.advance(partition, book, line as usize, &mut finished);
            }
        }
        finished.tell(&Outcome::Done);
    }

    /// Runs every job that was waiting only for this line.
    fn advance(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        book: &mut Book<O>,
        line: usize,
        finished: &mut Finished<O>,
    ) {
        let mut stirred: SmallVec<[u32; 4]> = smallvec![line as u32];
        while let Some(line) = stirred.pop() {
            let Some(position) = book.lines.next_ready(line as usize) else { continue };
            if book.has_no_room_for(&book.lines.waiting[position].job) {
                book.lines.crowded_out.push_back(line);
                continue;
            }
            let Waiting { mut job, lines } = book.lines.waiting.remove(position);
            match self.execute(book, &mut job) {
                Ok(dependency) => {
                    lines.iter().for_each(|&line| book.lines.lines[line as usize].first += 1);
                    stirred.extend(lines);
                    self.dispatch(partition, book, job, dependency, finished);
                }
                Err(missing) => {
                    let again = book.lines.waiting.insert(Waiting { job, lines });
                    assert_eq!(again, position, "a slab reuses the entry that was vacated last");
                    self.start_loads(partition, &mut book.lines, position, missing);
                }
            }
        }
    }

    fn start_loads(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        lines: &mut Lines<O>,
        position: usize,
        missing: Missing,
    ) {
        let job = &lines.waiting[position].job;
        for number in missing {
            let (hash, key) = (job.hashes[number as usize], job.work.key(number as usize));
            let line = lines.find(hash, key).expect("the job stands in this line");
            lines.lines[line].loading = true;
            let (tenancy, partition, key, for_client) =
                (self.clone(), partition.clone(), Key::from(key), job.is_client_read());
            spawn(async move {
                let loaded = loop {
                    match partition.get(&key, hash).await {
                        Ok(found) => break Some(Ok(tenancy.note_found(&key, hash, found, for_client))),
                        Err(error) if matches!(error.clone().into(), Refusal::Broken(_)) => {
                            break Some(Err(error));
                        }
                        Err(error) => {
                            let mut book = tenancy.book.borrow_mut();
                            book.obstacle = Some(error);
                            if book.lines.lines[line].jobs.is_empty() {
                                break None;
                            }
                        }
                    }
                };
                tenancy.end_load(&partition, line, loaded);
            });
        }
    }

    fn note_found(&self, key: &[u8], hash: KeyHash, found: Found, for_client: bool) -> Option<Value> {
        if for_client {
            let (cache, counters) = (&mut *self.shared.cache.borrow_mut(), &self.shared.counters);
            let found_bytes = found.value.as_ref().map(|value| (key.len() + value.bytes.len()) as u32);
            cache.split.record(hash.full, found_bytes, found.served);
            if let Some(value) = found.value.as_ref().filter(|_| self.serving().is_some()) {
                cache.values.offer(self.number, hash.full, key, entry_of(value));
            }
            count(&counters.read_verbs, found.verbs);
            match found.served {
                Served::Missed => count(&counters.misses, 1),
                _ => count(&counters.pointer_hits, (found.verbs > 0).into()),
            }
        }
        found.value
    }

    fn end_load(self: &Rc<Self>, partition: &Rc<Partition>, line: usize, loaded: Option<Loaded>) {
        let mut finished = Finished::new();
        {
            let book = &mut *self.book.borrow_mut();
            book.obstacle = book.obstacle.take().filter(|_| loaded.is_none());
            (book.lines.lines[line].loading, book.lines.lines[line].loaded) = (false, loaded);
            self.advance(partition, book, line, &mut finished);
        }
        finished.tell(&Outcome::Done);
    }
}
