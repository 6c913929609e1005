//! Ordering the moves that lead to the goals, a window at a time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tenure_host::Instant;
use tenure_pool::PartitionId;

use super::fleet::Fleet;
use super::line::Line;
use super::pace::Pace;
use crate::worker::CellId;

/// A partition that has arrived is not moved on for this long, so that its backlog is served first.
const REST: Duration = Duration::from_millis(350);
/// A worker gives or receives an eighth of a fair share of partitions at a time, or a thousandth of all of
/// them, or an eighth of what it has yet to give, whichever is most, within these bounds.
pub const WINDOW: Range<usize> = 8..256;
/// Moves under way in the whole fleet. Both ends of a move poll the pool quickly, so too many slow one another
/// until none finishes in time. The limit falls with each move that is [`SLOW`], and rises with each other.
/// A large fleet may always have one for each worker, or a slow network would hold it to a small fleet's pace.
pub const FLEET_WINDOW: Range<usize> = 32..512;
pub const SLOW: Duration = Duration::from_millis(400);

#[derive(Default)]
struct Backlog {
    /// The partitions that await a move. Those of one run have the same owner and goal.
    runs: VecDeque<Range<usize>>,
    /// How many moves each worker is an end of, where the seats can be reached.
    busy: BTreeMap<CellId, usize>,
    /// Some partition has a target, or no live owner.
    is_unsettled: bool,
}

impl Backlog {
    fn count_move(&mut self, from: Option<CellId>, to: CellId) {
        from.into_iter().chain([to]).for_each(|cell| *self.busy.entry(cell).or_default() += 1);
    }
}

pub struct Moves {
    pub fleet_window: usize,
    /// No partition had a move or needed one, when moves were last ordered.
    pub is_settled: bool,
}

impl Moves {
    pub fn new() -> Moves {
        Moves { fleet_window: FLEET_WINDOW.end / 4, is_settled: false }
    }

    pub fn note_arrival(&mut self, line: &Line, now: Instant) {
        let window =
            if line.ordered_within(SLOW, now) { self.fleet_window + 1 } else { self.fleet_window - 1 };
        self.fleet_window = window.clamp(FLEET_WINDOW.start, FLEET_WINDOW.end);
    }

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
        if backlog.runs.is_empty() {
            return;
        }

        let window = Moves::worker_windows(lines, fleet, &backlog);
        let is_ready = |line: &Line| !line.arrived_within(REST, now);
        let mut room =
            self.fleet_window.max(fleet.len()).saturating_sub(backlog.busy.values().sum::<usize>() / 2);
        backlog.runs.rotate_left(turn % backlog.runs.len());
        while room > 0
            && let Some(mut run) = backlog.runs.pop_front()
        {
            let Some(index) = run.find(|&index| is_ready(&lines[index])) else { continue };
            let line = &mut lines[index];
            let (Some(from), Some(to)) = line.ends() else { continue };
            let has_room = |cell| backlog.busy.get(&cell).is_none_or(|&moves| moves < window(cell));
            let can_start = has_room(from) && has_room(to) && fleet.bin(to).is_some();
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
            backlog.is_unsettled |= line.placement.target.is_some() || line.is_orphan(fleet);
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
        let mut to_give = BTreeMap::<_, usize>::new();
        for run in &backlog.runs {
            *to_give.entry(lines[run.start].placement.owner).or_default() += run.len();
        }
        let usual = lines.len() / (8 * fleet.len()).clamp(1, 1024);
        move |cell| {
            usual.max(to_give.get(&Some(cell)).map_or(0, |count| count / 8)).clamp(WINDOW.start, WINDOW.end)
        }
    }
}
