//! Jobs that wait for a key's value to load, for the time or for room in a batch, and those behind them.
//!
//! A job stands in the line of each of its keys, and runs when it is first in all of them. Each line is in the order of
//! submission, but for a first job that is already running, so there is no deadlock.
//!
//! S6: no job on a key runs until its load ends, so only a write that was already pending can change it. If one
//! commits, it gives the line its value and the load counts for nothing. Otherwise the index points at the loaded
//! value for the whole time: every job in the line may share it, and it may enter the cache.

mod aside;
mod lone;
mod queueing;
mod reaching;

use std::collections::VecDeque;
use std::rc::Rc;

use hashbrown::HashTable;
use slab::Slab;
use smallvec::{SmallVec, smallvec};
use tenure_host::{hooks, spawn};
use tenure_partition::{Error, Found, Key, KeyHash, Partition, Value, Write};
use tenure_pool::Moment;

use self::aside::{Parties, Party};
use self::lone::Loners;
pub(crate) use self::lone::{Place, Waiter};
use self::queueing::Progress;
use crate::costly::{Costly, Executed};
use crate::execute::Delay;
use crate::job::Job;
use crate::loads::Wish;
use crate::meter::CHEAP_BYTES;
use crate::ownership::{Finished, Ownership, Queues};
use crate::view::Seen;
use crate::{Access, Operation};

/// Of an `advance`, before it looks at the clock. Most end sooner.
const UNTIMED_STEPS: usize = 8;

type Stirred = SmallVec<[u32; 4]>;
type Loaded = Result<Option<Value>, Error>;

struct Line {
    hash: KeyHash,
    key: Key,
    loading: bool,
    /// The committed value, once it is known.
    loaded: Option<Loaded>,
    /// If not zero, the value is this long, and `loaded` has only its kind and deadline.
    left_out_bytes: u32,
    jobs: SmallVec<[u32; 4]>,
    /// The jobs before this one have left.
    first: usize,
    /// Zero for a key's line. In [a group's](reaching), the serial of the last job that may reach.
    last_reacher: u64,
    progress: Progress,
}

impl Line {
    #[inline]
    fn keep(&mut self, loaded: Loaded, left_out_bytes: usize) {
        (self.loaded, self.left_out_bytes) = (Some(loaded), left_out_bytes as u32);
    }

    /// A hot key's line may never empty, so those that have left are forgotten now and then.
    #[inline]
    fn let_first_go(&mut self) {
        if self.first > self.jobs.len() / 2 + 32 {
            self.jobs.drain(..std::mem::take(&mut self.first));
        }
        self.first += 1;
        self.progress = self.progress.max(Progress::Moved);
    }
}

struct Waiting<O> {
    job: Job<O>,
    lines: SmallVec<[u32; 4]>,
    /// It is known to be first in this many of them, with no load under way.
    ready_lines: u32,
    costly: Option<Box<Costly>>,
}

pub(crate) struct Lines<O> {
    lines: Slab<Line>,
    by_key: HashTable<u32>,
    waiting: Slab<Waiting<O>>,
    loners: Loners<O>,
    aside: Parties<O>,
    /// Lines whose first job found the staged batch full, or barred to it, oldest first.
    crowded_out: VecDeque<u32>,
    /// Lines whose first job waits for the time to be confirmed. While there are any, a task waits for that.
    untimed: Stirred,
    /// Lines whose first job waits for a receipt to be read, or for room for its own.
    unreceipted: Stirred,
    /// How many of the lines are groups'.
    groups: usize,
}

impl<O> Default for Lines<O> {
    fn default() -> Self {
        Lines {
            lines: Slab::new(),
            by_key: HashTable::new(),
            waiting: Slab::new(),
            loners: Loners::default(),
            aside: Parties::default(),
            crowded_out: VecDeque::new(),
            untimed: Stirred::new(),
            unreceipted: Stirred::new(),
            groups: 0,
        }
    }
}

impl<O: Operation> Lines<O> {
    #[inline]
    fn find(&self, hash: KeyHash, key: &[u8]) -> Option<usize> {
        self.find_by(hash, || key)
    }

    /// Most keys have no line, and then the hash alone tells.
    #[inline]
    fn find_by<'a>(&self, hash: KeyHash, key: impl Fn() -> &'a [u8]) -> Option<usize> {
        // An empty table would still be read, and is seldom in the processor's cache.
        if self.by_key.is_empty() {
            return None;
        }
        let is_its = |line: &Line| line.hash.full == hash.full && line.key[..] == *key();
        self.by_key.find(hash.full, |&line| is_its(&self.lines[line as usize])).map(|&line| line as usize)
    }

    /// The job is about to wait or to run.
    #[inline(always)]
    fn makes_wait(&mut self, job: &Job<O>) -> bool {
        job.hashes.iter().for_each(|&hash| self.line_up(hash));
        !self.by_key.is_empty() && self.has_line_for(job)
    }

    #[inline(never)]
    fn has_line_for(&self, job: &Job<O>) -> bool {
        let mut hashes = job.hashes.iter().enumerate();
        hashes.any(|(number, &hash)| self.find_by(hash, || job.work.key(number)).is_some())
            || self.groups > 0 && self.has_group_line(job)
    }

    #[inline]
    pub fn loaded(&self, hash: KeyHash, key: &[u8]) -> Option<&Loaded> {
        self.loaded_in_part(hash, key).filter(|&(_, left_out_bytes)| left_out_bytes == 0).map(|whole| whole.0)
    }

    /// With the length of the value, if that was left out.
    #[inline]
    pub fn loaded_in_part(&self, hash: KeyHash, key: &[u8]) -> Option<(&Loaded, usize)> {
        let line = &self.lines[self.find(hash, key)?];
        Some((line.loaded.as_ref()?, line.left_out_bytes as usize))
    }

    pub fn job(&self, position: usize) -> &Job<O> {
        &self.waiting[position].job
    }

    pub fn job_mut(&mut self, position: usize) -> &mut Job<O> {
        &mut self.waiting[position].job
    }

    /// How many wait behind a job that is first in its lines, in the longest of them.
    pub fn followers(&self, position: usize) -> usize {
        let lines = self.waiting[position].lines.iter().map(|&line| &self.lines[line as usize]);
        lines.map(|line| line.jobs.len() - line.first - 1).max().unwrap_or(0)
    }

    /// Only for a job of one key: what lines keep is charged to nobody.
    pub fn share_with_followers(&mut self, position: usize, found: &Found) {
        if let [only] = self.waiting[position].lines[..] {
            self.lines[only as usize].keep(Ok(found.value.clone()), found.left_out_bytes);
        }
    }

    /// For a job that has to wait with no room of its own. Longer values are loaded again when it goes on.
    pub fn leave_out_values(&mut self, position: usize, most_bytes: usize) {
        for &line in &self.waiting[position].lines {
            let line = &mut self.lines[line as usize];
            if let Some(Ok(Some(value))) = &mut line.loaded
                && value.bytes.len() > most_bytes
            {
                line.left_out_bytes = std::mem::take(&mut value.bytes).len() as u32;
            }
        }
    }

    #[inline(always)]
    pub fn key_of(&self, waiter: Waiter) -> &[u8] {
        match self.place_of(waiter) {
            Place::Alone(read) => read.work.key(0),
            Place::InLine(line) => &self.lines[line].key,
        }
    }

    /// Whether a write has committed since this load began.
    #[inline]
    pub fn is_overtaken(&self, waiter: Waiter) -> bool {
        matches!(self.place_of(waiter), Place::InLine(line) if self.lines[line].loaded.is_some())
            && !hooks::sabotaged("S6.overtaken")
    }

    pub fn is_awaited(&self, waiter: Waiter) -> bool {
        !matches!(self.place_of(waiter), Place::InLine(line) if self.lines[line].jobs.is_empty())
    }

    pub fn note_committed(&mut self, write: &Write) {
        self.line_up(write.hash);
        if let Some(line) = self.find(write.hash, &write.key) {
            self.lines[line].keep(Ok(write.value.clone()), 0);
        }
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Job<O>> {
        let aside = self.aside.values().flatten().flat_map(|party| &party.jobs);
        self.waiting.iter().map(|(_, waiting)| &waiting.job).chain(self.loners.jobs()).chain(aside)
    }

    /// Those that are being loaded for or executed, and so do not just wait for other jobs.
    pub fn busy_jobs(&self) -> impl Iterator<Item = &Job<O>> {
        let is_busy = |waiting: &&Waiting<O>| {
            waiting.costly.as_ref().is_some_and(|costly| costly.executed.is_none())
                || waiting.lines.iter().any(|&line| self.lines[line as usize].loading)
        };
        self.waiting
            .iter()
            .map(|(_, waiting)| waiting)
            .filter(is_busy)
            .map(|waiting| &waiting.job)
            .chain(self.loners.jobs())
    }

    /// Takes every job out. Loads that have started go on.
    pub fn drain_into(&mut self, jobs: &mut impl Extend<Job<O>>) {
        self.line_up_all();
        jobs.extend(self.waiting.drain().map(|waiting| waiting.job));
        jobs.extend(self.aside.drain().flat_map(|(_, parties)| parties).flat_map(Party::disband));
        self.crowded_out.clear();
        self.unreceipted.clear();
        self.groups = 0;
        self.by_key.retain(|&mut line| self.lines[line as usize].loading);
        self.lines.retain(|_, line| {
            (line.jobs, line.first) = (SmallVec::new(), 0);
            line.loading
        });
    }

    pub fn trim(&mut self) {
        if self.lines.is_empty()
            && self.aside.is_empty()
            && self.waiting.capacity().max(self.lines.capacity()) > 32
        {
            *self = Lines { loners: std::mem::take(&mut self.loners), ..Lines::default() };
        }
        self.loners.trim();
    }

    #[inline]
    fn find_or_open(&mut self, hash: KeyHash, key: &[u8]) -> usize {
        self.find(hash, key).unwrap_or_else(|| self.open(hash, key))
    }

    fn open(&mut self, hash: KeyHash, key: &[u8]) -> usize {
        let line = Line {
            hash,
            key: Key::from_slice(key),
            loading: false,
            loaded: None,
            left_out_bytes: 0,
            jobs: SmallVec::new(),
            first: 0,
            last_reacher: 0,
            progress: Progress::None,
        };
        let line = self.lines.insert(line);
        self.by_key.insert_unique(hash.full, line as u32, |&line| self.lines[line as usize].hash.full);
        line
    }

    #[inline(never)]
    fn join(&mut self, job: Job<O>) -> usize {
        let (position, mut lines) = (self.waiting.vacant_key(), SmallVec::new());
        if job.is_wide() {
            self.lines.reserve(job.hashes.len());
            self.by_key.reserve(job.hashes.len(), |&line| self.lines[line as usize].hash.full);
        }
        for (hash, key) in job.keys() {
            let line = self.find_or_open(hash, key);
            self.lines[line].jobs.push(position as u32);
            lines.push(line as u32);
        }
        if self.groups > 0 || job.work.may_reach() {
            self.join_groups(&job, position as u32, &mut lines);
        }
        self.waiting.insert(Waiting { job, lines, ready_lines: 0, costly: None })
    }

    /// The job that is first in this line, if it can run. A line that has emptied is removed.
    fn next_ready(&mut self, line: usize) -> Option<usize> {
        let this = self.lines.get(line).filter(|line| !line.loading)?;
        let Some(&position) = this.jobs.get(this.first) else {
            let Line { hash, last_reacher, .. } = self.lines.remove(line);
            self.groups -= usize::from(last_reacher > 0);
            self.by_key
                .find_entry(hash.full, |&other| other as usize == line)
                .expect("every line is filed")
                .remove();
            return None;
        };
        let waiting = &mut self.waiting[position as usize];
        for &line in &waiting.lines[waiting.ready_lines as usize..] {
            let line = &self.lines[line as usize];
            if line.loading || line.jobs[line.first] != position {
                return None;
            }
            waiting.ready_lines += 1;
        }
        waiting.costly.as_ref().is_none_or(|costly| costly.executed.is_some()).then_some(position as usize)
    }
}

impl<O: Operation> Ownership<O> {
    #[inline]
    pub fn enter(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        queues: &mut Queues<O>,
        mut job: Job<O>,
        finished: &mut Finished<O>,
    ) {
        if !queues.lines.aside.is_empty() {
            self.recall_for(partition, queues, &job);
        }
        let must_wait = queues.lines.makes_wait(&job);
        if job.is_wide() {
            let position = queues.lines.join(job);
            // Whoever is resuming held jobs looks at the clock only now and then, unless made to.
            self.shared.resuming.is_over();
            return self.advance(partition, queues, queues.lines.waiting[position].lines[0], finished);
        }
        let overtakes = hooks::sabotaged("S6.load") && job.access == Access::Overwrite;
        if must_wait && !overtakes {
            self.note_reads(&mut job);
            let position = queues.lines.join(job);
            if queues.lines.groups > 0 {
                self.load_ahead(queues, position);
            }
            return;
        }
        if self.has_no_room_for(partition, queues, &job) {
            self.note_reads(&mut job);
            let position = queues.lines.join(job);
            return queues.lines.crowded_out.push_back(queues.lines.waiting[position].lines[0]);
        }
        match self.execute(queues, &mut job, Seen::Nothing) {
            Ok(dependency) => self.dispatch(partition, queues, job, dependency, finished),
            Err(Delay::Loads(_))
                if job.hashes.len() == 1 && job.access == Access::Read && !job.work.may_reach() =>
            {
                let (hash, wish) = (job.hashes[0], Wish::of(&job));
                self.want_load(queues.lines.loners.add(hash, job), hash, wish);
            }
            Err(delay) => {
                let position = queues.lines.join(job);
                self.delay(partition, queues, position, delay);
            }
        }
    }

    /// Fills a fresh batch with the jobs that the last had no room for.
    pub fn admit_crowded_out(self: &Rc<Self>, partition: &Rc<Partition>) {
        self.run_jobs(|queues, finished| {
            if queues.bars_puts {
                // Any of them may be a delete. The puts come back, in the same order.
                let stirred = queues.lines.crowded_out.drain(..).rev().collect();
                return self.advance_all(partition, queues, stirred, finished);
            }
            while !self.is_batch_full(partition, queues)
                && let Some(line) = queues.lines.crowded_out.pop_front()
            {
                hooks::probe("store: a write waited for room in a batch");
                self.advance(partition, queues, line, finished);
            }
        });
    }

    /// Runs every job that was waiting only for this line.
    #[inline]
    fn advance(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        queues: &mut Queues<O>,
        line: u32,
        finished: &mut Finished<O>,
    ) {
        self.advance_all(partition, queues, smallvec![line], finished);
    }

    /// A job of several keys stirs the lines of the others.
    fn advance_all(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        queues: &mut Queues<O>,
        mut stirred: Stirred,
        finished: &mut Finished<O>,
    ) {
        for step in 0.. {
            if step >= UNTIMED_STEPS && !stirred.is_empty() && self.shared.advancing.seems_over() {
                return self.advance_later(partition, stirred);
            }
            let Some(line) = stirred.pop() else { return };
            let Some(position) = queues.lines.next_ready(line as usize) else { continue };
            let Waiting { job, costly, .. } = &queues.lines.waiting[position];
            let executed = costly.as_ref().and_then(|costly| costly.executed.as_ref());
            // One that has a sender looks for its receipt first.
            if executed.is_none() && job.is_wide() && !job.has_sender {
                self.delay(partition, queues, position, Delay::Costly);
                continue;
            }
            if executed.is_none_or(Executed::writes) && self.has_no_room_for(partition, queues, job) {
                queues.lines.leave_out_values(position, CHEAP_BYTES);
                queues.lines.crowded_out.push_back(line);
                continue;
            }
            let Waiting { mut job, lines, costly, .. } = queues.lines.waiting.remove(position);
            let outcome = match costly.and_then(|mut costly| costly.executed.take()) {
                Some(executed) => Ok(self.stage_costly(queues, &mut job, executed)),
                None => self.execute(queues, &mut job, Seen::Nothing),
            };
            match outcome {
                Ok(dependency) => {
                    lines.iter().for_each(|&line| queues.lines.lines[line as usize].let_first_go());
                    stirred.extend_from_slice(&lines);
                    if queues.lines.groups > 0 {
                        self.load_further_ahead(queues, &lines);
                    }
                    self.dispatch(partition, queues, job, dependency, finished);
                }
                Err(delay) => {
                    let again =
                        queues.lines.waiting.insert(Waiting { job, lines, ready_lines: 0, costly: None });
                    assert_eq!(again, position, "a slab reuses the entry that was vacated last");
                    self.delay(partition, queues, position, delay);
                }
            }
        }
    }

    /// A hot key's line may never empty, so lines that have been stopped go on in rotation.
    #[cold]
    fn advance_later(self: &Rc<Self>, partition: &Rc<Partition>, stirred: Stirred) {
        hooks::probe("store: a line waited for its turn");
        let (ownership, partition) = (self.clone(), partition.clone());
        spawn(async move {
            ownership.shared.advancing.next().await;
            ownership
                .run_jobs(|queues, finished| ownership.advance_all(&partition, queues, stirred, finished));
        });
    }

    /// Starts what a job waits for, now that it is first in all its lines.
    #[inline(never)]
    fn delay(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        queues: &mut Queues<O>,
        position: usize,
        delay: Delay,
    ) {
        let lines = &mut queues.lines;
        let Waiting { job, lines: joined, .. } = &lines.waiting[position];
        let is_too_long = |&line: &u32| lines.lines[line as usize].left_out_bytes > 0;
        let missing = match delay {
            Delay::Loads(missing) if !joined.iter().any(is_too_long) => missing,
            Delay::Barred => return lines.crowded_out.push_back(joined[0]),
            Delay::Receipts => {
                lines.unreceipted.push(joined[0]);
                return self.read_receipts(partition, &mut queues.receipts);
            }
            Delay::Time => return self.await_time(partition, lines, joined[0], job.arrived),
            Delay::Pages(wanted) => {
                return lines.waiting[position].costly = Some(self.start_costly(partition, position, wanted));
            }
            _ => {
                return lines.waiting[position].costly =
                    Some(self.start_costly(partition, position, Vec::new()));
            }
        };
        for number in missing {
            let line = match joined[..] {
                [only] => only as usize,
                _ => lines
                    .find(job.hashes[number as usize], job.work.key(number as usize))
                    .expect("the job stands in this line"),
            };
            lines.lines[line].loading = true;
            self.want_load(Waiter::Line(line as u32), job.hashes[number as usize], Wish::of(job));
        }
    }

    fn await_time(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        lines: &mut Lines<O>,
        line: u32,
        arrived: Moment,
    ) {
        // A read will need this too, and the two round trips can overlap.
        partition.confirm(arrived);
        self.shared.clock.ask(arrived);
        lines.untimed.push(line);
        if lines.untimed.len() == 1 {
            let (ownership, partition) = (self.clone(), partition.clone());
            spawn(async move {
                ownership.shared.clock.confirmation(arrived).await;
                ownership.run_jobs(|queues, finished| {
                    let stirred = std::mem::take(&mut queues.lines.untimed);
                    ownership.advance_all(&partition, queues, stirred, finished);
                });
            });
        }
    }

    pub fn end_reading_receipts(self: &Rc<Self>, partition: &Rc<Partition>) {
        self.run_jobs(|queues, finished| {
            let stirred = queues.lines.unreceipted.drain(..).rev().collect();
            self.advance_all(partition, queues, stirred, finished);
        });
    }

    pub fn end_costly(self: &Rc<Self>, partition: &Rc<Partition>, position: usize, executed: Executed) {
        self.run_jobs(|queues, finished| {
            let Waiting { job, costly, lines, .. } = &mut queues.lines.waiting[position];
            job.puts = executed.puts();
            costly.as_mut().expect("a job that is taken back loses its task").executed = Some(executed);
            let line = lines[0];
            self.advance(partition, queues, line, finished);
        });
    }

    #[inline(never)]
    fn end_load_of_line(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        queues: &mut Queues<O>,
        line: usize,
        found: Option<Result<&Found, Error>>,
        finished: &mut Finished<O>,
    ) {
        if queues.lines.is_overtaken(Waiter::Line(line as u32)) {
            hooks::probe("store: a write committed while its key was being loaded");
        } else if let Some(found) = found {
            let left_out_bytes = found.as_ref().map_or(0, |found| found.left_out_bytes);
            queues.lines.lines[line].keep(found.map(|found| found.value.clone()), left_out_bytes);
        }
        queues.lines.lines[line].loading = false;
        self.advance(partition, queues, line as u32, finished);
    }
}
