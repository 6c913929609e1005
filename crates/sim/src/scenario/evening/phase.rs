//! The figures of an evening.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use crate::workload::{Fate, PROMPT};

/// What happened from one event to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Phase {
    pub name: &'static str,
    pub span: Range<Duration>,
    pub nodes: usize,
    /// Changes of owner, by handover or takeover.
    pub moves: u64,
    pub takeovers: u64,
    /// The partitions of the nodes that went, or an even share for each that came.
    pub necessary_moves: u64,
    /// Until nine tenths as many had been made, or else just over its whole span.
    pub moving_time: Duration,
    /// At its end, every node that should serve had partitions, and no other had any.
    pub is_dealt: bool,
    /// Those that came due in it, however much later they ended.
    pub requests: usize,
    /// Failed ones too.
    pub late: usize,
    pub failed: usize,
    /// Those that came in it, however much earlier they were due.
    pub answers: usize,
    pub p99: Duration,
    pub longest_wait: Duration,
    pub pool_bytes: u64,
    /// Of its last second, on a core.
    pub mean_running_percent: u32,
    pub most_running_percent: u32,
}

impl Phase {
    pub const HEADINGS: &str = "phase       s nodes  moves needed  in s  taken requests  answers   late failed  p99 ms  max ms  \
        pool B/req  CPU % mean most";

    pub(super) fn count(&mut self, fates: &[Fate]) {
        let came_in_it = |fate: &&Fate| fate.is_answered && self.span.contains(&(fate.due + fate.waited));
        self.answers = fates.iter().filter(came_in_it).count();
        let mut fates = Vec::from_iter(fates.iter().filter(|fate| self.span.contains(&fate.due)));
        fates.sort_unstable_by_key(|fate| std::cmp::Reverse(fate.waited));
        let wait = |rank: usize| fates.get(rank).map_or(Duration::ZERO, |fate| fate.waited);
        (self.requests, self.longest_wait, self.p99) = (fates.len(), wait(0), wait(fates.len() / 100));
        self.late = fates.partition_point(|fate| fate.waited > PROMPT);
        self.failed = fates.iter().filter(|fate| !fate.is_answered).count();
    }
}

/// A row under [`Phase::HEADINGS`].
impl fmt::Display for Phase {
    fn fmt(&self, row: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Phase { name, nodes, moves, necessary_moves, takeovers, requests, answers, late, failed, .. } =
            self;
        let seconds = (self.span.end - self.span.start).as_secs();
        write!(row, "{name:<10} {seconds:2} {nodes:5} {moves:6} {necessary_moves:6} ")?;
        write!(row, "{:5.1} {takeovers:6} ", self.moving_time.as_secs_f64())?;
        let [p99, longest] = [self.p99, self.longest_wait].map(|wait| wait.as_secs_f64() * 1000.0);
        write!(row, "{requests:8} {answers:8} {late:6} {failed:6} {p99:7.1} {longest:7.0} ")?;
        let bytes = self.pool_bytes / (*requests).max(1) as u64;
        write!(row, "{bytes:11} {:11} {:4}", self.mean_running_percent, self.most_running_percent)
    }
}
