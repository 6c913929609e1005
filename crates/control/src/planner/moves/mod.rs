//! Ordering the moves that lead to the goals, a window at a time.

mod congestion;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tenure_host::Instant;
use tenure_pool::PartitionId;

use super::fleet::Fleet;
use super::line::Line;
use super::pace::Pace;
use crate::worker::CellId;
use congestion::Congestion;
pub use congestion::STUCK;

/// A partition that has arrived is not moved on for this long, so that its backlog is served first.
const REST: Duration = Duration::from_millis(350);
/// A worker gives or receives at most an eighth of a fair share of partitions at a time, or a thousandth of all of
/// them, or an eighth of what it has yet to give or receive, whichever is most, within these bounds.
pub const WINDOW: Range<usize> = 8..256;

#[derive(Default)]
struct Backlog {
    /// The partitions that await a move. Those of one run have the same owner and goal.
    runs: VecDeque<Range<usize>>,
    /// How many moves each worker is an end of, where the seats can be reached.
    busy: BTreeMap<CellId, usize>,
    /// Some partition has a target, or no owner that stays.
    is_unsettled: bool,
}

impl Backlog {
    fn count_move(&mut self, from: Option<CellId>, to: CellId) {
        from.into_iter().chain([to]).for_each(|cell| *self.busy.entry(cell).or_default() += 1);
    }
}

#[derive(Default)]
pub struct Moves {
    pub congestion: Congestion,
    /// No partition had a move or needed one, when moves were last ordered.
    pub is_settled: bool,
}

impl Moves {
    /// Starts the moves that the windows and the pace allow. It fills one pair's window before the next, beginning
    /// at run number `turn`, so that their verbs share frames.
    pub fn order(
        &mut self,
        lines: &mut [Line],
        fleet: &Fleet,
        pace: &mut Pace,
        may_move: impl Fn(PartitionId) -> bool,
        turn: usize,
        now: Instant,
    ) {
        let mut backlog = Moves::backlog(lines, fleet, &may_move);
        self.is_settled = !backlog.is_unsettled && backlog.runs.is_empty();
        pace.refill(backlog.runs.iter().map(Range::len).sum(), now);
        if self.is_settled {
            self.congestion.rest();
        }
        if backlog.runs.is_empty() {
            return;
        }

        let window = Moves::worker_windows(lines, fleet, &backlog);
        let is_ready = |line: &Line| !line.arrived_within(REST, now);
        let mut room = self
            .congestion
            .fleet_window(fleet.len())
            .saturating_sub(backlog.busy.values().sum::<usize>() / 2);
        backlog.runs.rotate_left(turn % backlog.runs.len());
        while room > 0
            && let Some(mut run) = backlog.runs.pop_front()
        {
            let Some(index) = run.find(|&index| is_ready(&lines[index])) else { continue };
            let line = &mut lines[index];
            let (Some(from), Some(to)) = line.ends() else { continue };
            let busy = |cell| backlog.busy.get(&cell).copied().unwrap_or(0);
            let can_start = busy(from) < window(from)
                && busy(to) < self.congestion.intake(to, window(to))
                && fleet.bin(to).is_some();
            if can_start && pace.admit(line.load.into(), fleet.is_leaving(from)) {
                line.order(Some(to), now);
                backlog.count_move(Some(from), to);
                backlog.runs.push_front(run);
                room -= 1;
            }
        }
    }

    fn backlog(lines: &[Line], fleet: &Fleet, may_move: impl Fn(PartitionId) -> bool) -> Backlog {
        let mut backlog = Backlog::default();
        for (index, line) in lines.iter().enumerate() {
            let (owner, goal) = line.ends();
            backlog.is_unsettled |=
                line.placement.target.is_some() || !owner.is_some_and(|cell| fleet.stays(cell));
            match line.placement.target {
                None if goal.is_none() || goal == owner => {}
                _ if line.is_orphan(fleet) || !may_move(index as PartitionId) => {}
                Some(to) => backlog.count_move(owner, to),
                None => match backlog.runs.back_mut() {
                    Some(run) if run.end == index && lines[run.start].ends() == line.ends() => run.end += 1,
                    _ => backlog.runs.push_back(index..index + 1),
                },
            }
        }
        backlog
    }

    /// How many moves each worker may be an end of at once; see [`WINDOW`].
    fn worker_windows(lines: &[Line], fleet: &Fleet, backlog: &Backlog) -> impl Fn(CellId) -> usize + use<> {
        let mut to_move = BTreeMap::<_, usize>::new();
        for run in &backlog.runs {
            let (from, to) = lines[run.start].ends();
            [from, to].into_iter().for_each(|end| *to_move.entry(end).or_default() += run.len());
        }
        let usual = lines.len() / (8 * fleet.len()).clamp(1, 1024);
        move |cell| {
            usual.max(to_move.get(&Some(cell)).map_or(0, |count| count / 8)).clamp(WINDOW.start, WINDOW.end)
        }
    }
}
