//! Ordering the moves that lead to the goals, as their receivers have room for them (M2).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tenure_host::Instant;
use tenure_pool::PartitionId;

use super::fleet::Fleet;
use super::line::Line;
use crate::intake::MOST_ROOM;
use crate::worker::CellId;

/// A partition that has arrived is not moved on for this long, so that its backlog is served first.
const REST: Duration = Duration::from_millis(350);
/// A giver polls for an offer for each partition that it is to give, so it is told of no more than these at a time.
const MOST_GIFTS: usize = MOST_ROOM as usize;

/// The moves that are wanted.
#[derive(Default)]
pub struct Backlog {
    /// The partitions that await one. Those of one run have the same owner and goal.
    runs: VecDeque<Range<usize>>,
    /// How many are under way from each worker and to each, where the seats can be reached.
    giving: BTreeMap<CellId, usize>,
    receiving: BTreeMap<CellId, usize>,
    /// Some partition has a target, or no owner that stays.
    is_unsettled: bool,
}

impl Backlog {
    pub fn new(lines: &[Line], fleet: &Fleet, may_move: impl Fn(PartitionId) -> bool) -> Backlog {
        let mut backlog = Backlog::default();
        for (index, line) in lines.iter().enumerate() {
            let (owner, goal) = line.ends();
            backlog.is_unsettled |=
                line.placement.target.is_some() || !owner.is_some_and(|cell| fleet.stays(cell));
            match (owner, line.placement.target) {
                (_, None) if goal.is_none() || goal == owner => {}
                _ if line.is_orphan(fleet) || !may_move(index as PartitionId) => {}
                (Some(from), Some(to)) => backlog.count_move(from, to),
                _ => match backlog.runs.back_mut() {
                    Some(run) if run.end == index && lines[run.start].ends() == line.ends() => run.end += 1,
                    _ => backlog.runs.push_back(index..index + 1),
                },
            }
        }
        backlog
    }

    fn count_move(&mut self, from: CellId, to: CellId) {
        *self.giving.entry(from).or_default() += 1;
        *self.receiving.entry(to).or_default() += 1;
    }

    /// No partition has a move or needs one.
    pub fn is_settled(&self) -> bool {
        !self.is_unsettled && self.runs.is_empty()
    }

    pub fn waiting(&self) -> usize {
        self.runs.iter().map(Range::len).sum()
    }

    /// Starts the moves that `room` and the pace allow. It serves one pair of workers before the next, beginning at run
    /// number `turn`, so that their verbs share frames. True if it started any.
    pub fn order(
        mut self,
        lines: &mut [Line],
        room: impl Fn(CellId) -> usize,
        mut admit: impl FnMut(&Line) -> bool,
        turn: usize,
        now: Instant,
    ) -> bool {
        self.runs.rotate_left(turn.checked_rem(self.runs.len()).unwrap_or(0));
        let mut has_ordered = false;
        while let Some(mut run) = self.runs.pop_front() {
            let Some(index) = run.find(|&index| !lines[index].arrived_within(REST, now)) else { continue };
            let line = &mut lines[index];
            let (Some(from), Some(to)) = line.ends() else { continue };
            let count = |moves: &BTreeMap<_, usize>, cell| moves.get(&cell).copied().unwrap_or(0);
            if count(&self.giving, from) < MOST_GIFTS && count(&self.receiving, to) < room(to) && admit(line)
            {
                line.order(Some(to), now);
                self.count_move(from, to);
                self.runs.push_front(run);
                has_ordered = true;
            }
        }
        has_ordered
    }
}
