//! S27: a read of one key that waits only for its load has no line, until anything else concerns that key.
//!
//! Most never get one. Whoever would join the key's line, commit a write of it or take jobs back **lines the read up**
//! first, and then finds what it would have found had the line been there all along.

use std::rc::Rc;

use hashbrown::HashTable;
use slab::Slab;
use smallvec::smallvec;
use tenure_host::hooks;
use tenure_partition::{Error, Found, KeyHash, Partition};

use super::{Lines, Waiting};
use crate::Operation;
use crate::job::Job;
use crate::keys::entry_of;
use crate::ownership::Ownership;
use crate::view::{LONG_VALUE_BYTES, Seen};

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

pub(super) struct Loners<O> {
    /// Each entry lasts as long as its load.
    reads: Slab<Place<Job<O>>>,
    /// Those that are still alone, each with its key's hash.
    by_key: HashTable<(u64, u32)>,
}

impl<O> Default for Loners<O> {
    fn default() -> Self {
        Loners { reads: Slab::new(), by_key: HashTable::new() }
    }
}

impl<O> Loners<O> {
    /// A collision only lines a read up needlessly.
    #[inline]
    pub fn may_have(&self, hash: KeyHash) -> bool {
        !self.by_key.is_empty() && self.by_key.find(hash.full, |&(full, _)| full == hash.full).is_some()
    }

    #[inline]
    pub fn add(&mut self, hash: KeyHash, read: Job<O>) -> Waiter {
        let number = self.reads.insert(Place::Alone(read)) as u32;
        self.by_key.insert_unique(hash.full, (hash.full, number), |&(full, _)| full);
        Waiter::Lone(number)
    }

    #[inline]
    fn remove(&mut self, number: u32, hash: KeyHash) -> Place<Job<O>> {
        _ = self.by_key.find_entry(hash.full, |&(_, other)| other == number).map(|entry| entry.remove());
        self.reads.remove(number as usize)
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Job<O>> {
        self.reads
            .iter()
            .filter_map(|(_, place)| if let Place::Alone(read) = place { Some(read) } else { None })
    }

    pub fn trim(&mut self) {
        self.reads.shrink_to_fit();
        self.by_key.shrink_to_fit(|&(full, _)| full);
    }
}

impl<O: Operation> Lines<O> {
    #[inline]
    pub fn place_of(&self, waiter: Waiter) -> Place<&Job<O>> {
        match waiter {
            Waiter::Line(line) => Place::InLine(line as usize),
            Waiter::Lone(number) => match &self.loners.reads[number as usize] {
                Place::Alone(read) => Place::Alone(read),
                Place::InLine(line) => Place::InLine(*line),
            },
        }
    }

    #[inline]
    pub(super) fn line_up(&mut self, hash: KeyHash) {
        if self.loners.may_have(hash) && !hooks::sabotaged("S27") {
            self.line_up_by(hash.full);
        }
    }

    pub(super) fn line_up_all(&mut self) {
        let hashes = Vec::from_iter(self.loners.by_key.iter().map(|&(full, _)| full));
        hashes.into_iter().for_each(|full| self.line_up_by(full));
    }

    /// No two have one hash, since each lined the other up when it came.
    #[cold]
    fn line_up_by(&mut self, hash: u64) {
        hooks::probe("store: a lone read was lined up");
        let filed = self.loners.by_key.find_entry(hash, |&(full, _)| full == hash);
        let number = filed.expect("it has just been found").remove().0.1 as usize;
        let in_line = Place::InLine(self.lines.vacant_key());
        match std::mem::replace(&mut self.loners.reads[number], in_line) {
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
    #[inline]
    pub fn end_load(
        self: &Rc<Self>,
        partition: &Rc<Partition>,
        (waiter, hash): (Waiter, KeyHash),
        found: Option<Result<&Found, Error>>,
    ) {
        self.run_jobs(|queues, finished| {
            if found.is_some() && queues.obstacle.is_some() {
                queues.obstacle = None;
            }
            let place = match waiter {
                Waiter::Line(line) => Place::InLine(line as usize),
                Waiter::Lone(number) => queues.lines.loners.remove(number, hash),
            };
            let line = match place {
                Place::InLine(line) => line,
                Place::Alone(mut read) => {
                    // A long value is sent from the line that holds it.
                    if let Some(Ok(Found { value, left_out_bytes: 0, .. })) = found
                        && value.as_ref().is_none_or(|value| value.bytes.len() < LONG_VALUE_BYTES)
                        && let seen = Seen::Committed(value.as_ref().map(entry_of))
                        && let Ok(dependency) = self.execute(queues, &mut read, seen)
                    {
                        return self.dispatch(partition, queues, read, dependency, finished);
                    }
                    queues.lines.open_for(read)
                }
            };
            self.end_load_of_line(partition, queues, line, found, finished);
        });
    }
}
