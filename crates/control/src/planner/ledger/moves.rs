//! Ordering the moves that lead to the goals, a window at a time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tenure_host::Instant;
use tenure_pool::MemberId;

use super::{Fleet, Ledger, Line};
use crate::CellId;
use crate::plan::Transfer;
use crate::planner::pace::Pace;

/// A partition that has arrived is not moved on for this long: its heir may still be waiting out a lease.
const REST: Duration = Duration::from_millis(350);
/// A takeover holds up moves for at most this long.
const PRECEDENCE: Duration = Duration::from_secs(1);
/// A worker gives or receives an eighth of a fair share of partitions at a time, or a thousandth of all of
/// them, or an eighth of what it has yet to give, whichever is most, within these bounds.
pub(super) const WINDOW: Range<usize> = 8..256;
/// Moves under way in the whole fleet. Both ends of a move poll the pool quickly, so too many slow one another
/// until none finishes in time. The limit falls with each move that is [`SLOW`], and rises with each other.
/// A large fleet may always have one for each worker, or a slow network would hold it to a small fleet's pace.
pub(super) const FLEET_WINDOW: Range<usize> = 32..512;
pub(super) const SLOW: Duration = Duration::from_millis(400);

#[derive(Default)]
struct Backlog {
    /// The partitions that await a move. Those of one run have the same owner and goal.
    runs: VecDeque<Range<usize>>,
    /// How many moves each worker is an end of, on homes that can be reached.
    busy: BTreeMap<CellId, usize>,
    /// Some partition has a transfer, or needs an heir.
    has_transfers: bool,
    has_fresh_takeovers: bool,
}

impl Backlog {
    fn count_move(&mut self, from: Option<CellId>, to: CellId) {
        from.into_iter().chain([to]).for_each(|cell| *self.busy.entry(cell).or_default() += 1);
    }
}

impl Line {
    fn ends(&self) -> (Option<CellId>, Option<CellId>) {
        (self.placement.owner, self.goal)
    }
}

impl Ledger {
    /// Starts the moves that the windows and the pace allow, unless takeovers are under way. It fills one
    /// pair's window before the next, beginning at run number `turn`, so that their verbs share frames.
    pub fn order_moves(
        &mut self,
        fleet: &Fleet,
        pace: &mut Pace,
        reachable: impl Fn(MemberId) -> bool,
        turn: usize,
        now: Instant,
    ) {
        let mut backlog = self.backlog(fleet, &reachable, now);
        self.settled = !backlog.has_transfers && backlog.runs.is_empty();
        pace.refill(backlog.runs.iter().map(Range::len).sum(), now);
        if backlog.has_fresh_takeovers || backlog.runs.is_empty() {
            return;
        }

        let window = self.worker_windows(fleet, &backlog);
        let is_ready = |line: &Line| reachable(line.home) && !line.arrived_within(REST, now);
        let mut room =
            self.fleet_window.max(fleet.len()).saturating_sub(backlog.busy.values().sum::<usize>() / 2);
        backlog.runs.rotate_left(turn % backlog.runs.len());
        while room > 0
            && let Some(mut run) = backlog.runs.pop_front()
        {
            let Some(index) = run.find(|&index| is_ready(&self.lines[index])) else { continue };
            let line = &mut self.lines[index];
            let (Some(from), Some(to)) = line.ends() else { continue };
            let has_room = |cell| backlog.busy.get(&cell).is_none_or(|&moves| moves < window(cell));
            let can_start = has_room(from) && has_room(to) && fleet.bin(to).is_some();
            if can_start && pace.admit(line.load.into(), fleet.is_leaving(from)) {
                line.order(Some(Transfer::Move { to }), now);
                backlog.count_move(Some(from), to);
                backlog.runs.push_front(run);
                room -= 1;
            }
        }
    }

    fn backlog(&self, fleet: &Fleet, reachable: impl Fn(MemberId) -> bool, now: Instant) -> Backlog {
        let mut backlog = Backlog::default();
        for (index, line) in self.lines.iter().enumerate() {
            let (owner, goal) = line.ends();
            backlog.has_transfers |= line.placement.transfer.is_some() || line.is_orphan(fleet);
            match line.placement.transfer {
                Some(_) if !reachable(line.home) => {}
                Some(Transfer::Takeover { .. }) => {
                    backlog.has_fresh_takeovers |= line.ordered_within(PRECEDENCE, now)
                }
                Some(Transfer::Move { to }) => backlog.count_move(owner, to),
                None if goal.is_none() || goal == owner || line.is_orphan(fleet) => {}
                None => match backlog.runs.back_mut() {
                    Some(run) if run.end == index && self.lines[run.start].ends() == line.ends() => {
                        run.end += 1
                    }
                    _ => backlog.runs.push_back(index..index + 1),
                },
            }
        }
        backlog
    }

    /// How many moves each worker may be an end of at once; see [`WINDOW`].
    fn worker_windows(&self, fleet: &Fleet, backlog: &Backlog) -> impl Fn(CellId) -> usize + use<> {
        let mut to_give = BTreeMap::<_, usize>::new();
        for run in &backlog.runs {
            *to_give.entry(self.lines[run.start].placement.owner).or_default() += run.len();
        }
        let usual = self.lines.len() / (8 * fleet.len()).clamp(1, 1024);
        move |cell| {
            usual.max(to_give.get(&Some(cell)).map_or(0, |count| count / 8)).clamp(WINDOW.start, WINDOW.end)
        }
    }
}
