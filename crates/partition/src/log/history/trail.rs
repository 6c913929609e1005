//! The **trail**: the log's segments, from the earliest that a reader holds. Unlike the chain, it outlasts checkpoints.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;
use tenure_host::{Instant, now};

use super::{GRACE, LONGEST_SILENCE};
use crate::format::place::Segment;
use crate::log::Log;

/// Of one partition. A further reader takes the place of the one that has been silent for longest.
const MOST_HOLDS: usize = 8;

#[derive(Clone, Copy, Debug)]
pub(super) struct Link {
    pub run: u64,
    /// It has no copies if a checkpoint was made at its run's end, and no cursor has named them since.
    pub segment: Segment,
    /// Where its run was ended, if a later run follows it.
    pub run_end: Option<u32>,
}

struct Hold {
    /// Of the first link that it keeps.
    number: i64,
    /// Of the link that its reader is in. The earlier ones are only for going back to.
    reading: i64,
    asked_at: Instant,
}

/// It has links exactly while it has holds.
#[derive(Default)]
pub(super) struct Trail {
    links: VecDeque<Link>,
    first_number: i64,
    /// By generation.
    numbers: FxHashMap<u64, i64>,
    /// By reader.
    holds: BTreeMap<u64, Hold>,
}

impl Trail {
    pub fn has(&self, generation: u64) -> bool {
        self.numbers.contains_key(&generation)
    }

    fn index(&self, generation: u64) -> Option<usize> {
        Some((self.numbers.get(&generation)? - self.first_number) as usize)
    }

    pub fn link(&self, generation: u64) -> Option<Link> {
        Some(self.links[self.index(generation)?])
    }

    pub fn link_after(&self, generation: u64) -> Option<Link> {
        self.links.get(self.index(generation)? + 1).copied()
    }

    fn push(&mut self, link: Link) {
        self.numbers.insert(link.segment.generation, self.first_number + self.links.len() as i64);
        self.links.push_back(link);
    }

    /// Takes in the segments that the log has gained. It must do so before a checkpoint drops them from the chain.
    pub fn follow(&mut self, log: &Log) {
        let Some(last) = self.links.back() else { return };
        let (chain, generation) = (&log.chain.links, last.segment.generation);
        let known = chain.iter().rposition(|link| link.segment.generation == generation);
        let known = known.expect("H3: a trail follows the log before each checkpoint");
        for (before, link) in chain.range(known..).zip(chain.range(known + 1..)) {
            let last = self.links.back_mut().expect("it has links");
            last.run_end = before.run_end;
            let run = if before.run_end.is_some() { link.segment.generation } else { last.run };
            self.push(Link { run, segment: link.segment, run_end: None });
        }
    }

    /// Sees to it that the reader has a hold, at the log's end if it had none.
    pub fn admit(&mut self, reader: u64, log: &Log) {
        if self.links.is_empty() {
            self.push(Link { run: log.end.run, segment: log.end.segment, run_end: None });
        }
        self.follow(log);
        if self.holds.len() >= MOST_HOLDS && !self.holds.contains_key(&reader) {
            self.end_least_by(|hold| hold.asked_at);
        }
        let (number, asked_at) = (self.first_number + self.links.len() as i64 - 1, now());
        self.holds.entry(reader).or_insert(Hold { number, reading: number, asked_at }).asked_at = asked_at;
    }

    /// `way` is a stretch of the log that must reach the trail. False if it does so no longer.
    pub fn prepend(&mut self, way: &[Link]) -> bool {
        let Some(joint) = way.iter().position(|link| self.has(link.segment.generation)) else { return false };
        let index = self.index(way[joint].segment.generation).expect("it is there");
        if self.links[index].segment.copies().is_empty() {
            self.links[index].segment = way[joint].segment;
        }
        assert!(joint == 0 || index == 0, "H1: a log has one order");
        for &link in way[..joint].iter().rev() {
            self.first_number -= 1;
            self.numbers.insert(link.segment.generation, self.first_number);
            self.links.push_front(link);
        }
        true
    }

    /// Moves the reader's hold to the earliest of these segments that the trail has. It is reading the latest.
    pub fn hold(&mut self, reader: u64, generations: &[u64]) {
        let numbers = || generations.iter().filter_map(|generation| self.numbers.get(generation));
        if let Some((hold, (&number, &reading))) =
            self.holds.get_mut(&reader).zip(numbers().min().zip(numbers().max()))
        {
            (hold.number, hold.reading) = (number, reading);
        }
        self.trim();
    }

    /// Keeps only what readers that are at work have yet to read.
    pub fn narrow_holds(&mut self) {
        self.holds.retain(|_, hold| hold.asked_at.elapsed() < GRACE);
        self.holds.values_mut().for_each(|hold| hold.number = hold.reading);
        self.trim();
    }

    pub fn end_hindmost_hold(&mut self) {
        self.end_least_by(|hold| hold.number);
        self.trim();
    }

    fn end_least_by<Key: Ord>(&mut self, key: impl Fn(&Hold) -> Key) {
        if let Some((&reader, _)) = self.holds.iter().min_by_key(|(_, hold)| key(hold)) {
            self.holds.remove(&reader);
        }
    }

    /// Ends the holds of readers that have gone, and forgets what no hold keeps.
    pub fn trim(&mut self) {
        self.holds.retain(|_, hold| hold.asked_at.elapsed() < LONGEST_SILENCE);
        let Some(earliest) = self.holds.values().map(|hold| hold.number).min() else {
            return *self = Trail::default();
        };
        for link in self.links.drain(..(earliest - self.first_number) as usize) {
            self.numbers.remove(&link.segment.generation);
        }
        self.first_number = earliest;
    }
}
