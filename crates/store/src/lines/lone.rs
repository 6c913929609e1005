//! S27: a read of one key that waits only for its load has no line, until anything else concerns that key.
//!
//! Most never get one. Whoever would join the key's line, commit a write of it or take jobs back **lines the read up**
//! first, and then finds what it would have found had the line been there all along.

use std::rc::Rc;

use bytes::Bytes;
use smallvec::smallvec;
use tenure_host::{Carousel, hooks, prefetch};
use tenure_partition::{Error, Found, KeyHash, Partition, Value};

use super::{Lines, Waiting};
use crate::job::Job;
use crate::ownership::Ownership;
use crate::view::{LONG_VALUE_BYTES, Seen};
use crate::{Entry, Operation};

/// What a load is for.
#[derive(Clone, Copy)]
pub(crate) enum Waiter {
    Line(u32),
    Lone(u32),
}

pub(crate) enum Place<J> {
    Alone(J),
    InLine(usize),
}

/// Ends a chain.
const NONE: u32 = u32::MAX;
const BUCKETS_PER_READ: usize = 4;

struct Loner<O> {
    place: Place<Job<O>>,
    /// Of its key's hash. A collision only lines a read up needlessly.
    print: u32,
    /// In its bucket.
    next: u32,
}

pub(super) struct Loners<O> {
    /// Each entry lasts as long as its load.
    reads: Carousel<Loner<O>>,
    /// Chains of those that are still alone. Every job looks here, and mostly finds an empty one.
    buckets: Vec<u32>,
}

impl<O> Default for Loners<O> {
    fn default() -> Self {
        Loners { reads: Carousel::default(), buckets: Vec::new() }
    }
}

impl<O> Loners<O> {
    #[inline(always)]
    fn bucket_of(&self, print: u32) -> usize {
        print as usize & self.buckets.len().wrapping_sub(1)
    }

    #[inline(always)]
    fn find(&self, hash: KeyHash) -> Option<u32> {
        let mut number = *self.buckets.get(self.bucket_of(hash.full as u32))?;
        loop {
            match self.reads.get(number as usize)? {
                loner if loner.print == hash.full as u32 => return Some(number),
                loner => number = loner.next,
            }
        }
    }

    #[inline(always)]
    pub fn add(&mut self, hash: KeyHash, read: Job<O>) -> Waiter {
        if self.reads.len() * BUCKETS_PER_READ >= self.buckets.len() {
            self.refile(4 * (self.reads.len() + 1));
        }
        let (print, bucket) = (hash.full as u32, self.bucket_of(hash.full as u32));
        let number =
            self.reads.insert(Loner { place: Place::Alone(read), print, next: self.buckets[bucket] }) as u32;
        self.buckets[bucket] = number;
        Waiter::Lone(number)
    }

    #[cold]
    fn refile(&mut self, most_reads: usize) {
        self.buckets = vec![NONE; 1 << (most_reads * BUCKETS_PER_READ).ilog2()];
        let mask = self.buckets.len() - 1;
        for (number, loner) in self.reads.iter_mut().filter(|(_, it)| matches!(it.place, Place::Alone(_))) {
            loner.next = std::mem::replace(&mut self.buckets[loner.print as usize & mask], number as u32);
        }
    }

    #[inline(always)]
    fn unfile(&mut self, number: u32, print: u32, next: u32) {
        let bucket = self.bucket_of(print);
        let mut link = &mut self.buckets[bucket];
        while let other = *link
            && other != number
        {
            link = &mut self.reads[other as usize].next;
        }
        *link = next;
    }

    #[inline(always)]
    fn remove(&mut self, number: u32) -> Place<Job<O>> {
        let Loner { place, print, next } = self.reads.remove(number as usize);
        if let Place::Alone(_) = place {
            self.unfile(number, print, next);
        }
        place
    }

    fn numbered(&self) -> impl Iterator<Item = (u32, &Job<O>)> {
        self.reads.iter().filter_map(|(number, loner)| match &loner.place {
            Place::Alone(read) => Some((number as u32, read)),
            Place::InLine(_) => None,
        })
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Job<O>> {
        self.numbered().map(|(_, read)| read)
    }

    pub fn trim(&mut self) {
        if self.reads.is_empty() {
            *self = Loners::default();
        }
    }
}

impl<O: Operation> Lines<O> {
    #[inline]
    pub fn place_of(&self, waiter: Waiter) -> Place<&Job<O>> {
        match waiter {
            Waiter::Line(line) => Place::InLine(line as usize),
            Waiter::Lone(number) => match &self.loners.reads[number as usize].place {
                Place::Alone(read) => Place::Alone(read),
                Place::InLine(line) => Place::InLine(*line),
            },
        }
    }

    #[inline]
    pub fn prefetch(&self, hash: KeyHash) {
        self.loners.buckets.get(self.loners.bucket_of(hash.full as u32)).inspect(|&bucket| prefetch(bucket));
    }

    #[inline]
    pub fn prefetch_place(&self, waiter: Waiter) {
        if let Waiter::Lone(number) = waiter {
            self.loners.reads.prefetch(number as usize);
        }
    }

    #[inline]
    pub(super) fn line_up(&mut self, hash: KeyHash) {
        if let Some(number) = self.loners.find(hash).filter(|_| !hooks::sabotaged("S27")) {
            self.line_up_one(number);
        }
    }

    pub(super) fn line_up_all(&mut self) {
        let numbers = Vec::from_iter(self.loners.numbered().map(|(number, _)| number));
        numbers.into_iter().for_each(|number| self.line_up_one(number));
    }

    /// No two have one print, since each lined the other up when it came.
    #[inline(never)]
    fn line_up_one(&mut self, number: u32) {
        hooks::probe("store: a lone read was lined up");
        let Loner { print, next, .. } = self.loners.reads[number as usize];
        self.loners.unfile(number, print, next);
        let in_line = Place::InLine(self.lines.vacant_key());
        match std::mem::replace(&mut self.loners.reads[number as usize].place, in_line) {
            Place::Alone(read) => self.open_for(read),
            Place::InLine(_) => unreachable!("only those that are alone are filed"),
        };
    }

    /// It joins no group's line, since any job there came after it.
    fn open_for(&mut self, read: Job<O>) -> usize {
        let line = self.open(read.hashes[0], read.work.key(0));
        let waiting = Waiting { job: read, lines: smallvec![line as u32], ready_lines: 0, costly: None };
        self.lines[line].jobs.push(self.waiting.insert(waiting) as u32);
        self.lines[line].loading = true;
        line
    }
}

impl<O: Operation> Ownership<O> {
    /// `None`: the load was given up, because no job waits for it any more.
    #[inline(always)]
    pub fn end_load(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        waiter: Waiter,
        found: Option<Result<&Found<Entry<'_>>, Error>>,
        share: &dyn Fn(&[u8]) -> Bytes,
    ) {
        self.run_jobs(|queues, finished| {
            if found.is_some() && queues.obstacle.is_some() {
                queues.obstacle = None;
            }
            let place = match waiter {
                Waiter::Line(line) => Place::InLine(line as usize),
                Waiter::Lone(number) => queues.lines.loners.remove(number),
            };
            let line = match place {
                Place::InLine(line) => line,
                Place::Alone(mut read) => {
                    // A long value is sent from the line that holds it.
                    if let Some(Ok(Found { value, left_out_bytes: 0, .. })) = found
                        && value.is_none_or(|entry| entry.value.len() < LONG_VALUE_BYTES)
                        && let Ok(dependency) = self.execute(queues, &mut read, Seen::Committed(*value))
                    {
                        return self.dispatch(partition, queues, read, dependency, finished);
                    }
                    queues.lines.open_for(read)
                }
            };
            let keep = |&Entry { kind, deadline_ms, value }| Value { kind, deadline_ms, bytes: share(value) };
            let kept = found.map(|found| found.map(|found| found.map(keep)));
            let kept = kept.as_ref().map(|kept| kept.as_ref().map_err(Error::clone));
            self.end_load_of_line(partition, queues, line, kept, finished);
        });
    }
}
