//! The search for an order of one group's operations that explains every answer.
//!
//! It is depth-first, with three things that keep it small: an operation that changes nothing is placed as
//! soon as it fits, orders that need fewer unknown writes are tried first, and a position is skipped if it
//! has been reached before without some of them.

use std::hash::Hash;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use siphasher::sip128::{Hasher128, SipHasher13};

use crate::command::{Answer, Request};
use crate::model::Group;
use crate::record::{Operation, Outcome};

const POSITION_LIMIT: usize = 20_000_000;

#[derive(Debug)]
pub struct Unexplained {
    /// The search was cut short, so there may be an order after all.
    pub gave_up: bool,
    /// When the operation ended that no order gets past.
    pub at: u64,
    /// The keys, in the order that got furthest.
    pub state: Box<Group>,
}

#[derive(Clone, Default)]
struct Position {
    state: Group,
    /// Answered operations before this index are placed, unless they are in `open`.
    admitted: usize,
    /// Those that could come next, as far as time goes.
    open: Rc<Vec<usize>>,
    /// The unknown writes that have been placed, in ascending order.
    spent: Vec<usize>,
    /// When the last to be sent of the placed operations was sent. Nothing that ended before can follow.
    floor: u64,
}

struct Search<'a> {
    answered: Vec<(&'a Operation, &'a Answer)>,
    unknown: Vec<&'a Operation>,
    /// Those of them that cannot land after a certain time, and that time.
    closing: Vec<(usize, u64)>,
    clock_error_ms: u64,
}

/// `operations` are one group's, sorted by when they were sent, and with each pipeline together and in order.
pub fn explain(operations: &[&Operation], clock_error_ms: u64) -> Result<(), Unexplained> {
    let mut search =
        Search { answered: Vec::new(), unknown: Vec::new(), closing: Vec::new(), clock_error_ms };
    for &operation in operations {
        match (&operation.outcome, &operation.request) {
            // `EXEC` may report a conflict that there was not.
            (Outcome::Answered(Answer::Nil), Request::Watched(..)) | (Outcome::Refused(_), _) => {}
            (Outcome::Answered(answer), _) => search.answered.push((operation, answer)),
            (Outcome::Unknown(_), request) => {
                search.unknown.extend((!request.is_read()).then_some(operation))
            }
        }
    }
    search.closing.extend(
        search.unknown.iter().enumerate().filter_map(|(index, write)| Some((index, write.latest()?))),
    );
    let mut furthest = Unexplained { gave_up: false, at: 0, state: Box::default() };
    let mut visited = FxHashMap::<u128, Vec<Vec<usize>>>::default();
    // The positions that have spent one more unknown write wait in `costlier`.
    let (mut stack, mut costlier) = (vec![Position::default()], Vec::new());
    for _ in 0..POSITION_LIMIT {
        if stack.is_empty() {
            std::mem::swap(&mut stack, &mut costlier);
            stack.sort_by_key(|position| position.admitted);
        }
        let Some(mut position) = stack.pop() else { return Err(furthest) };
        let Some(horizon) = search.place_observers(&mut position) else { return Ok(()) };
        if horizon > furthest.at {
            (furthest.at, *furthest.state) = (horizon, position.state.clone());
        }
        let mut hasher = SipHasher13::new();
        (&position.state, position.admitted, &position.open).hash(&mut hasher);
        let earlier = visited.entry(hasher.finish128().as_u128()).or_default();
        let is_spent = |index: &usize| position.spent.binary_search(index).is_ok();
        if !earlier.iter().any(|spent| spent.iter().all(is_spent)) {
            earlier.push(position.spent.clone());
            search.push_unknown(&position, horizon, &mut costlier);
            search.push_answered(&position, &mut stack);
        }
    }
    Err(Unexplained { gave_up: true, ..furthest })
}

/// Walks over open operations, and says which are not behind one on the same key in their pipeline.
#[derive(Default)]
struct PipelineOrder {
    pipeline: (usize, u64),
    held_keys: u16,
}

impl PipelineOrder {
    fn allows(&mut self, operation: &Operation) -> bool {
        if self.pipeline != (operation.client, operation.sent) {
            *self = Self { pipeline: (operation.client, operation.sent), held_keys: 0 };
        }
        self.held_keys & operation.request.keys() == 0
    }

    fn leave_open(&mut self, operation: &Operation) {
        self.held_keys |= operation.request.keys();
    }
}

impl Search<'_> {
    fn clock_ms(&self, from: u64, to: u64) -> (u64, u64) {
        ((from / 1000).saturating_sub(self.clock_error_ms), to / 1000 + self.clock_error_ms)
    }

    fn states_after(&self, index: usize, state: &Group) -> impl Iterator<Item = Group> {
        let (operation, answer) = self.answered[index];
        let outcomes = state.outcomes(&operation.request, self.clock_ms(operation.sent, operation.ended));
        outcomes.filter(move |outcome| outcome.1 == *answer).map(|outcome| outcome.0)
    }

    /// Placing such an operation is a choice, even if it changes nothing.
    fn would_rule_out_a_write(&self, operation: &Operation, floor: u64, spent: &[usize]) -> bool {
        let mut passed = self.closing.iter().filter(|(_, latest)| (floor..operation.sent).contains(latest));
        passed.any(|(index, _)| spent.binary_search(index).is_err())
    }

    /// Returns when the first open operation ended, or `None` if all are placed.
    fn place_observers(&self, position: &mut Position) -> Option<u64> {
        let open = Rc::make_mut(&mut position.open);
        loop {
            let mut horizon = open.iter().map(|&index| self.answered[index].0.ended).min();
            while let Some((next, _)) = self.answered.get(position.admitted)
                && horizon.is_none_or(|horizon| next.sent <= horizon)
            {
                horizon = Some(horizon.unwrap_or(u64::MAX).min(next.ended));
                open.push(position.admitted);
                position.admitted += 1;
            }
            let (count, mut order) = (open.len(), PipelineOrder::default());
            open.retain(|&index| {
                let (operation, answer) = self.answered[index];
                let is_placed = order.allows(operation)
                    && (operation.request.is_read() || *answer == Answer::Nil)
                    && !self.would_rule_out_a_write(operation, position.floor, &position.spent)
                    && self.states_after(index, &position.state).any(|state| state == position.state);
                if is_placed {
                    position.floor = position.floor.max(operation.sent);
                } else {
                    order.leave_open(operation);
                }
                !is_placed
            });
            if open.len() == count {
                return horizon;
            }
        }
    }

    fn push_answered(&self, position: &Position, stack: &mut Vec<Position>) {
        let (mut order, mut choices) = (PipelineOrder::default(), Vec::new());
        for &index in position.open.iter() {
            let operation = self.answered[index].0;
            if order.allows(operation) {
                choices.extend(self.states_after(index, &position.state).map(|state| (index, state)));
            }
            order.leave_open(operation);
        }
        // What was answered first probably ran first.
        choices.sort_by_key(|&(index, _)| std::cmp::Reverse(self.answered[index].0.ended));
        stack.extend(choices.into_iter().map(|(index, state)| Position {
            state,
            admitted: position.admitted,
            open: Rc::new(position.open.iter().copied().filter(|&other| other != index).collect()),
            spent: position.spent.clone(),
            floor: position.floor.max(self.answered[index].0.sent),
        }));
    }

    fn push_unknown(&self, position: &Position, horizon: u64, stack: &mut Vec<Position>) {
        let mut tried = Vec::new();
        for (index, operation) in self.unknown.iter().take_while(|write| write.sent <= horizon).enumerate() {
            let Err(place) = position.spent.binary_search(&index) else { continue };
            let write = (&operation.request, operation.latest());
            if write.1.is_some_and(|latest| latest < position.floor) || tried.contains(&write) {
                continue;
            }
            tried.push(write);
            for (state, _) in
                position.state.outcomes(&operation.request, self.clock_ms(operation.sent, horizon))
            {
                if state != position.state {
                    let mut next =
                        Position { state, floor: position.floor.max(operation.sent), ..position.clone() };
                    next.spent.insert(place, index);
                    stack.push(next);
                }
            }
        }
    }
}
