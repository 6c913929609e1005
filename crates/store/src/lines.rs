//! Jobs that wait for a key's value to load or for room in a batch, and those behind them.
//!
//! A job stands in the line of each of its keys, and runs when it is first in all of them. It joins them all
//! at once, so there is no deadlock.
//!
//! S6: no job on a key runs until its load ends, so only a write that was already pending can change it. If one
//! commits, it gives the line its value and the load counts for nothing. Otherwise the index points at the loaded
//! value for the whole time: every job in the line may share it, and it may enter the cache.

use std::collections::VecDeque;
use std::rc::Rc;

use hashbrown::HashTable;
use slab::Slab;
use smallvec::SmallVec;
use tenure_host::{hooks, next_turn, spawn};
use tenure_partition::{Error, Key, KeyHash, Partition, Value, Write};

use crate::job::Job;
use crate::tenancy::{Book, Finished, Tenancy};
use crate::view::Missing;
use crate::{Access, Operation};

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

impl Line {
    /// A hot key's line may never empty, so those that have left are forgotten now and then.
    #[inline]
    fn let_first_go(&mut self) {
        if self.first > self.jobs.len() / 2 + 32 {
            self.jobs.drain(..std::mem::take(&mut self.first));
        }
        self.first += 1;
    }

    /// What the next job may copy, if the value has already served another.
    #[inline]
    fn shared_bytes(&self) -> usize {
        match &self.loaded {
            Some(Ok(Some(value))) if self.first > 0 => value.bytes.len(),
            _ => 0,
        }
    }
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

    #[inline]
    pub fn key_of(&self, line: usize) -> (&[u8], KeyHash) {
        let line = &self.lines[line];
        (&line.key, line.hash)
    }

    /// Whether a write has committed since this line's load began.
    #[inline]
    pub fn is_overtaken(&self, line: usize) -> bool {
        self.lines[line].loaded.is_some() && !hooks::sabotaged("S6.overtaken")
    }

    pub fn is_awaited(&self, line: usize) -> bool {
        !self.lines[line].jobs.is_empty()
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
        for (hash, key) in job.keys() {
            let line = self.find(hash, key).unwrap_or_else(|| {
                let line = Line {
                    hash,
                    key: Key::from_slice(key),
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
        let overtakes = hooks::sabotaged("S6.load") && job.access == Access::Overwrite;
        if job.keys().any(|(hash, key)| book.lines.find(hash, key).is_some()) && !overtakes {
            self.note_reads(&mut job);
            book.lines.join(job);
            return;
        }
        if book.has_no_room_for(&job) {
            self.note_reads(&mut job);
            let position = book.lines.join(job);
            return book.lines.crowded_out.push_back(book.lines.waiting[position].lines[0]);
        }
        match self.execute(book, &mut job) {
            Ok(dependency) => self.dispatch(partition, book, job, dependency, finished),
            Err(missing) => {
                let position = book.lines.join(job);
                self.start_loads(&mut book.lines, position, &missing);
            }
        }
    }

    /// Fills a fresh batch with the jobs that the last had no room for.
    pub fn admit_crowded_out(self: &Rc<Self>, partition: &Rc<Partition>) {
        self.run_jobs(|book, finished| {
            book.batch_bytes = partition.batch_bytes();
            while book.staged.bytes < book.batch_bytes
                && let Some(line) = book.lines.crowded_out.pop_front()
            {
                hooks::probe("store: a write waited for room in a batch");
                self.advance(partition, book, line as usize, finished);
            }
        });
    }

    /// Runs every job that was waiting only for this line.
    fn advance(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        book: &mut Book<O>,
        line: usize,
        finished: &mut Finished<O>,
    ) {
        // A job of several keys stirs the lines of the others.
        let (mut next, mut stirred) = (Some(line as u32), Vec::new());
        while let Some(line) = next.take().or_else(|| stirred.pop()) {
            let Some(position) = book.lines.next_ready(line as usize) else { continue };
            if book.has_no_room_for(&book.lines.waiting[position].job) {
                book.lines.crowded_out.push_back(line);
                continue;
            }
            if !self.shared.may_copy(book.lines.lines[line as usize].shared_bytes()) {
                hooks::probe("store: a line of large replies waited for the next turn");
                self.advance_next_turn(partition, line as usize);
                continue;
            }
            let Waiting { mut job, lines } = book.lines.waiting.remove(position);
            match self.execute(book, &mut job) {
                Ok(dependency) => {
                    for &line in &lines {
                        book.lines.lines[line as usize].let_first_go();
                        stirred.extend(next.replace(line));
                    }
                    self.dispatch(partition, book, job, dependency, finished);
                }
                Err(missing) => {
                    let again = book.lines.waiting.insert(Waiting { job, lines });
                    assert_eq!(again, position, "a slab reuses the entry that was vacated last");
                    self.start_loads(&mut book.lines, position, &missing);
                }
            }
        }
    }

    #[cold]
    fn advance_next_turn(self: &Rc<Self>, partition: &Rc<Partition>, line: usize) {
        let (tenancy, partition) = (self.clone(), partition.clone());
        spawn(async move {
            next_turn().await;
            tenancy.run_jobs(|book, finished| tenancy.advance(&partition, book, line, finished));
        });
    }

    fn start_loads(self: &Rc<Self>, lines: &mut Lines<O>, position: usize, missing: &Missing) {
        let Waiting { job, lines: joined } = &lines.waiting[position];
        for &number in missing {
            let line = match joined[..] {
                [only] => only as usize,
                _ => lines
                    .find(job.hashes[number as usize], job.work.key(number as usize))
                    .expect("the job stands in this line"),
            };
            lines.lines[line].loading = true;
            self.want_load(line, job.work.is_client_read(job.access));
        }
    }

    /// `None`: the load was given up, because no job waits for it any more.
    #[inline]
    pub fn end_load(self: &Rc<Self>, partition: &Rc<Partition>, line: usize, loaded: Option<Loaded>) {
        self.run_jobs(|book, finished| {
            if loaded.is_some() {
                book.obstacle = None;
            }
            if book.lines.is_overtaken(line) {
                hooks::probe("store: a write committed while its key was being loaded");
            } else {
                book.lines.lines[line].loaded = loaded;
            }
            book.lines.lines[line].loading = false;
            self.advance(partition, book, line, finished);
        });
    }
}
