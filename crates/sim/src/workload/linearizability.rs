//! Looks for one order of a group's operations that explains every reply.
//!
//! The order must respect real time, and each connection's order on a cell. A value may vanish once some
//! clock could have passed its deadline, must once all have, and never returns. Refused operations are not
//! in the history, so one that took effect shows as a token that nobody wrote.
//!
//! The search is depth-first with a memory of dead ends. Unanswered operations would make it exponential,
//! so one whose token was revealed is treated as answered by then, and the rest, *ghosts*, lose their tokens,
//! which makes ghosts with equal steps interchangeable.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::history::{CELLS, Content, Operation, Step, Token};
use crate::world::WALL_ORIGIN_MS;

const GHOST_TOKEN: Token = 0;
const SHORT_SEARCH: usize = 3_000_000;
const LONG_SEARCH: usize = 150_000_000;
const OPERATIONS_REPORTED: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Held {
    content: Content,
    deadline: Option<u64>,
}

type Cells = [Option<Held>; CELLS];

struct Answered<'a> {
    operation: &'a Operation,
    returned: Duration,
    /// For each of its cells, the connection's previous operation there.
    after: Vec<usize>,
    done: bool,
}

impl Answered<'_> {
    fn span(&self) -> Span {
        (self.operation.called, self.returned)
    }
}

struct Ghosts {
    steps: Vec<(usize, Step)>,
    called: Vec<Duration>,
}

/// When the search tries ghosts. Any order that it finds is a proof; only the last and slowest misses none.
#[derive(Clone, Copy)]
enum GhostPolicy<'a> {
    /// Only if that lets an answered operation go next which overlaps one of these spans.
    During(&'a [Span]),
    /// Only if that lets any go next.
    WhenNeeded,
    Freely,
}

type Span = (Duration, Duration);

struct Failure {
    report: String,
    /// Of the operation that no order gets past, unless the search gave up.
    dead_end: Option<Span>,
}

#[derive(Clone, Copy)]
enum Move {
    Answered(usize),
    Ghost(usize),
}

struct Frame {
    made_by: Option<Move>,
    first_undone: usize,
    untried: Vec<(Move, Cells)>,
}

struct Search<'a> {
    skew_ms: u64,
    ghost_policy: GhostPolicy<'a>,
    answered: Vec<Answered<'a>>,
    ghosts: Vec<Ghosts>,
    ghosts_used: Vec<u16>,
    /// A hash of the set of operations done.
    done: u64,
    readers_left: FxHashMap<(usize, Content), usize>,
    /// When the last of those readers was called.
    last_read: FxHashMap<(usize, Content), Duration>,
    /// Where reads found each token, and how far they saw each list. They spare the search wrong orders.
    places: FxHashMap<Token, u64>,
    known_lengths: [u64; CELLS],
    /// By a hash of the state. A collision could hide an order, but never invent one.
    visited: FxHashMap<u64, Vec<Vec<u16>>>,
}

/// What a history is judged by.
#[derive(Clone, Copy)]
pub struct Terms {
    /// No wall clock was ever further than this from the truth.
    pub skew_ms: u64,
    /// The cells are fields of one key, so a connection's order holds across them.
    pub is_one_key: bool,
    /// A long search follows if short ones find no order. Overlapping pipelines now and then need that.
    pub is_thorough: bool,
}

/// `history` is in call order.
pub fn check(history: &[Operation], terms: Terms) -> Result<(), String> {
    let within = |most_visits| {
        search_sparingly(history, terms, most_visits)
            .or_else(|_| search(history, terms, GhostPolicy::WhenNeeded, most_visits))
            .or_else(|_| search(history, terms, GhostPolicy::Freely, most_visits))
    };
    let thoroughly = |failure| if terms.is_thorough { within(LONG_SEARCH) } else { Err(failure) };
    within(SHORT_SEARCH).or_else(thoroughly).map_err(|failure| failure.report)
}

/// Tries ghosts only where there is no order without them. Elsewhere they would multiply every wrong turn.
fn search_sparingly(history: &[Operation], terms: Terms, most_visits: usize) -> Result<(), Failure> {
    let mut spans = Vec::new();
    loop {
        match search(history, terms, GhostPolicy::During(&spans), most_visits) {
            Err(Failure { dead_end: Some(span), .. }) if !spans.contains(&span) => spans.push(span),
            outcome => return outcome,
        }
    }
}

fn search(
    history: &[Operation],
    terms: Terms,
    ghost_policy: GhostPolicy<'_>,
    most_visits: usize,
) -> Result<(), Failure> {
    let mut search =
        Search::new(history, terms, ghost_policy).map_err(|report| Failure { report, dead_end: None })?;
    let mut stack = vec![search.frame(None, 0, Cells::default())];
    let (mut furthest, mut visits) = (0, 0);
    while let Some(frame) = stack.last_mut() {
        if frame.first_undone == search.answered.len() {
            return Ok(());
        }
        furthest = furthest.max(frame.first_undone);
        visits += 1;
        if visits > most_visits {
            let report = report("the search for an order gave up", history, &search.answered[furthest]);
            return Err(Failure { report, dead_end: None });
        }
        if let Some((next, cells)) = frame.untried.pop() {
            let first_undone = frame.first_undone;
            search.set(next, true);
            stack.push(search.frame(Some(next), first_undone, cells));
        } else if let Some(last) = stack.pop().and_then(|frame| frame.made_by) {
            search.set(last, false);
        }
    }
    let stuck = &search.answered[furthest];
    Err(Failure { report: report("not linearizable", history, stuck), dead_end: Some(stuck.span()) })
}

fn report(problem: &str, history: &[Operation], stuck: &Answered<'_>) -> String {
    let position = history.iter().position(|operation| std::ptr::eq(operation, stuck.operation)).unwrap_or(0);
    let nearby =
        history.iter().skip(position.saturating_sub(OPERATIONS_REPORTED / 2)).take(OPERATIONS_REPORTED);
    nearby.fold(format!("{problem}: no order gets past {}", stuck.operation), |text, operation| {
        format!("{text}\n  {operation}")
    })
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

fn sightings(operation: &Operation) -> impl Iterator<Item = ((usize, Content), Duration)> {
    operation.steps.iter().filter_map(|&(cell, step)| match step {
        Step::Saw(content) => Some(((cell, content?), operation.called)),
        _ => None,
    })
}

impl<'a> Search<'a> {
    fn new(
        history: &'a [Operation],
        terms: Terms,
        ghost_policy: GhostPolicy<'a>,
    ) -> Result<Search<'a>, String> {
        let tokens = |operation: &'a Operation| operation.steps.iter().filter_map(|(_, step)| step.token());
        let mut revealed_by: FxHashMap<Token, Option<Duration>> =
            history.iter().flat_map(tokens).map(|token| (token, None)).collect();
        for operation in history {
            for (token, _) in &operation.revealed {
                let earliest = revealed_by
                    .get_mut(token)
                    .ok_or_else(|| format!("a refused or foreign write was read: {token} in {operation}"))?;
                *earliest = earliest.iter().copied().chain(operation.returned).min();
            }
        }
        let mut search = Search {
            skew_ms: terms.skew_ms,
            ghost_policy,
            answered: Vec::new(),
            ghosts: Vec::new(),
            ghosts_used: Vec::new(),
            done: 0,
            readers_left: FxHashMap::default(),
            last_read: history.iter().flat_map(sightings).collect(),
            places: history.iter().flat_map(|operation| operation.revealed.iter().copied()).collect(),
            known_lengths: [0; CELLS],
            visited: FxHashMap::default(),
        };
        let mut previous = FxHashMap::default();
        for operation in history {
            let revealed = || {
                let seen = tokens(operation).filter_map(|token| revealed_by[&token]).min()?;
                Some(operation.ended.map_or(seen, |ended| ended.min(seen)))
            };
            let Some(returned) = operation.returned.or_else(revealed) else {
                search.add_ghost(operation);
                continue;
            };
            let index = search.answered.len();
            let cells = operation
                .steps
                .iter()
                .map(|&(cell, _)| (operation.connection, if terms.is_one_key { 0 } else { cell }));
            let after =
                cells.filter_map(|cell| previous.insert(cell, index)).filter(|&at| at != index).collect();
            search.answered.push(Answered { operation, returned, after, done: false });
            search.count_readers(index, 1);
        }
        Ok(search)
    }

    fn add_ghost(&mut self, operation: &Operation) {
        let anonymous = |&(cell, step): &(usize, Step)| match step {
            Step::Put(_, deadline) => (cell, Step::Put(GHOST_TOKEN, deadline.map(|_| 0))),
            Step::PutIfAbsent(_) => (cell, Step::PutIfAbsent(GHOST_TOKEN)),
            Step::Append(_) => (cell, Step::Append(GHOST_TOKEN)),
            _ => (cell, step),
        };
        let steps: Vec<_> = operation.steps.iter().map(anonymous).collect();
        match self.ghosts.iter_mut().find(|ghosts| ghosts.steps == steps) {
            Some(ghosts) => ghosts.called.push(operation.called),
            None => {
                self.ghosts.push(Ghosts { steps, called: vec![operation.called] });
                self.ghosts_used.push(0);
            }
        }
    }

    fn count_readers(&mut self, index: usize, change: isize) {
        for (cell, step) in &self.answered[index].operation.steps {
            if let Step::Saw(Some(content)) = step {
                self.known_lengths[*cell] = self.known_lengths[*cell].max(content.1);
                let readers = self.readers_left.entry((*cell, *content)).or_default();
                *readers = readers.strict_add_signed(change);
            }
        }
    }

    fn set(&mut self, made: Move, done: bool) {
        let change = if done { 1 } else { -1 };
        match made {
            Move::Ghost(class) => self.ghosts_used[class] = self.ghosts_used[class].strict_add_signed(change),
            Move::Answered(index) => {
                self.answered[index].done = done;
                self.done ^= hash(index);
                self.count_readers(index, -isize::from(change));
            }
        }
    }

    fn frame(&mut self, made_by: Option<Move>, from: usize, cells: Cells) -> Frame {
        let first_undone = from + self.answered[from..].iter().take_while(|answered| answered.done).count();
        let tried = self.visited.entry(hash((self.done, cells))).or_default();
        // Having spent more ghosts to reach the same place cannot help.
        if tried.iter().any(|used| used.iter().zip(&self.ghosts_used).all(|(then, now)| then <= now)) {
            return Frame { made_by, first_undone, untried: Vec::new() };
        }
        tried.push(self.ghosts_used.clone());
        Frame { made_by, first_undone, untried: self.moves(first_undone, cells) }
    }

    /// The legal next moves, the most promising last.
    fn moves(&self, first_undone: usize, cells: Cells) -> Vec<(Move, Cells)> {
        let (mut horizon, mut moves, mut stuck) = (Duration::MAX, Vec::new(), Vec::new());
        for (index, answered) in self.answered.iter().enumerate().skip(first_undone) {
            let Answered { operation, returned, after, done } = answered;
            if operation.called > horizon {
                break;
            } else if *done {
                continue;
            }
            horizon = horizon.min(*returned);
            if after.iter().any(|&earlier| !self.answered[earlier].done) {
                continue;
            }
            let before = moves.len();
            for next in self.outcomes(cells, &operation.steps, (operation.called, *returned)) {
                // A read that fits now loses nothing by going now.
                if next == cells && operation.steps.iter().all(|(_, step)| step.is_read()) {
                    return vec![(Move::Answered(index), next)];
                }
                if !self.is_premature(index, first_undone, cells, next) {
                    moves.push((*returned, Move::Answered(index), next));
                }
            }
            stuck.extend((moves.len() == before).then_some(answered));
        }
        if let GhostPolicy::During(spans) = self.ghost_policy {
            stuck.retain(|it| {
                spans.iter().any(|&(from, to)| it.operation.called <= to && from <= it.returned)
            });
        }
        let is_worth_trying = |next: &Cells| match self.ghost_policy {
            GhostPolicy::During(_) | GhostPolicy::WhenNeeded => {
                stuck.iter().any(|it| self.outcomes(*next, &it.operation.steps, it.span()).next().is_some())
            }
            GhostPolicy::Freely => *next != cells,
        };
        for (class, ghosts) in self.ghosts.iter().enumerate() {
            if let Some(&called) = ghosts.called.get(usize::from(self.ghosts_used[class]))
                && called <= horizon
            {
                let outcomes = self.outcomes(cells, &ghosts.steps, (called, horizon)).filter(is_worth_trying);
                moves.extend(outcomes.map(|next| (Duration::MAX, Move::Ghost(class), next)));
            }
        }
        moves.sort_by_key(|&(returned, ..)| returned);
        moves.into_iter().rev().map(|(_, next, cells)| (next, cells)).collect()
    }

    /// Whether the operation writes something that another must overwrite before its last reader comes.
    fn is_premature(&self, index: usize, first_undone: usize, before: Cells, after: Cells) -> bool {
        (0..CELLS).filter(|&cell| before[cell] != after[cell]).any(|cell| {
            let last_read = after[cell].and_then(|held| self.last_read.get(&(cell, held.content)));
            let Some(&last_read) = last_read else { return false };
            let overwrites =
                |&(at, step): &(usize, Step)| at == cell && matches!(step, Step::Put(..) | Step::Delete);
            let rivals = (first_undone..).zip(&self.answered[first_undone..]);
            rivals
                .take_while(|(_, rival)| rival.operation.called < last_read)
                .filter(|&(other, rival)| other != index && !rival.done && rival.returned < last_read)
                .any(|(_, rival)| rival.operation.steps.iter().any(overwrites))
        })
    }

    /// The states that the steps can lead to. Each cell's conditional put may or may not find that a value has expired.
    fn outcomes(
        &self,
        cells: Cells,
        steps: &[(usize, Step)],
        span: (Duration, Duration),
    ) -> impl Iterator<Item = Cells> {
        let conditional = steps.iter().filter(|(_, step)| matches!(step, Step::PutIfAbsent(_)));
        let undecided = conditional.fold(0, |set, (cell, _)| set | 1 << cell);
        let mut outcomes = [None; 1 << CELLS];
        for expiring in (0..outcomes.len()).filter(|set| set & !undecided == 0) {
            outcomes[expiring] =
                self.apply(cells, steps, span, expiring).filter(|&next| !outcomes.contains(&Some(next)));
        }
        outcomes.into_iter().flatten()
    }

    /// Values that nobody read are all alike, so the order of their writes makes no new states.
    fn content_of(&self, token: Token) -> Content {
        Content(if self.places.contains_key(&token) { token } else { GHOST_TOKEN }, 1)
    }

    /// `expiring` has a bit for each cell.
    fn apply(
        &self,
        mut cells: Cells,
        steps: &[(usize, Step)],
        span: (Duration, Duration),
        expiring: usize,
    ) -> Option<Cells> {
        let (called, by) = span;
        let wall = |time: Duration| WALL_ORIGIN_MS.saturating_add(time.as_millis() as u64);
        for &(cell, step) in steps {
            let held = cells[cell];
            let content = held.map(|held| held.content);
            let deadline = held.and_then(|held| held.deadline).unwrap_or(u64::MAX);
            let may_expire = deadline <= wall(by).saturating_add(self.skew_ms);
            let must_expire = deadline != 0 && deadline < wall(called) - self.skew_ms;
            let changed = |content| Some(Held { content, deadline: None });
            cells[cell] = match step {
                Step::Saw(None) | Step::SawLength(0) if held.is_none() || may_expire => None,
                Step::Saw(seen) if seen == content && !must_expire => held,
                Step::SawLength(length) if content.is_some_and(|held| held.1 == length) && !must_expire => {
                    held
                }
                Step::Saw(_) | Step::SawLength(_) => return None,
                Step::Put(token, deadline) => Some(Held { content: self.content_of(token), deadline }),
                Step::PutIfAbsent(token) if held.is_some() && !(may_expire && expiring >> cell & 1 == 1) => {
                    Some(held.filter(|_| !self.places.contains_key(&token))?)
                }
                Step::PutIfAbsent(token) => changed(self.content_of(token)),
                Step::Delete => None,
                Step::Increment => changed(Content(content.unwrap_or_default().0 + 1, 0)),
                Step::Append(token) => {
                    let longer = content.unwrap_or_default().appended(token);
                    let unseen = longer.1 > self.known_lengths[cell];
                    Some(
                        changed(longer)
                            .filter(|_| self.places.get(&token).map_or(unseen, |&at| at == longer.1))?,
                    )
                }
            };
            // No content recurs, so losing one that others have yet to read is a dead end.
            if let Some(lost) = content.filter(|_| cells[cell] != held) {
                let own = steps.iter().filter(|&&other| other == (cell, Step::Saw(content))).count();
                if self.readers_left.get(&(cell, lost)).is_some_and(|&readers| readers > own) {
                    return None;
                }
            }
        }
        Some(cells)
    }
}

#[cfg(test)]
mod tests;
