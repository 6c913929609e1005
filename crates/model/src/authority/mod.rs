//! Who may answer for one partition: S2 to S4 and S12 to S14.
//!
//! A pause is any stretch in which a node takes no step. A lost connection or a crash leaves the verb in
//! flight as a *stray*, which may land at any later time. Time passes in ticks of one lease length: a tick
//! ends every takeover wait, and every lease that was revoked before it.

mod node;
mod pool;

use stateright::{Model, Property};

use crate::OWNERS;
use node::{Node, Phase, Step};
use pool::{Log, Pool, Verb};

/// A way to break one rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// S2: an append is a plain write.
    PlainAppend,
    /// S3: an append whose outcome is unknown counts as refused once the old marker has been read.
    SettleByReading,
    /// S3: a giver that lost the reply to its root CAS goes on serving.
    GiverResumesUnsettled,
    /// S4: a write is acknowledged when its append is sent.
    AcknowledgeEarly,
    /// S12: a revoked node claims its word again under the old stamp.
    RevocationUndone,
    /// S12: a node's new lease covers what it owned under the old one.
    AnyLeaseCovers,
    /// S13: reads need no lease.
    NoLeaseCheck,
    /// S13: a lease runs from the renewal's reply.
    LeaseFromReply,
    /// S14, step 1.
    NoRevocation,
    /// S14, step 2: the root is replaced whatever it has become.
    InexactRoot,
    /// S14, step 3: the successor keeps its predecessor's marker.
    NoRestamp,
    /// S14, step 3: a marker of a higher epoch is re-stamped too.
    RestampHigherEpoch,
    /// S14, step 4.
    NoWait,
    /// S14, step 4: the partition is handed on during the wait.
    HandOnDuringWait,
    /// Handover: the giver answers until its root CAS has returned.
    GiverKeepsAnswering,
    /// Handover: the receiver accepts any root that names its lease, not only the answer to its offer.
    ReceiveAnyRoot,
}

#[derive(Clone, Copy, Debug)]
pub struct Authority {
    pub last_epoch: u8,
    pub writes: u8,
    /// Lost connections and crashes, together.
    pub faults: u8,
    /// False lets a takeover wait end at any moment, as it could if clocks broke their bound.
    pub clocks_within_bound: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pool: Pool,
    nodes: [Node; OWNERS],
    strays: Vec<Verb>,
    writes: u8,
    faults: u8,
    /// Writes that clients were told of, or could have read.
    observed: Log,
    /// Writes that clients were told were not applied.
    refused: Log,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Node(usize, Step),
    LandStray(usize),
    Tick,
}

pub const FRESH: &str = "no node can answer with a value older than one observed";
pub const DURABLE: &str = "every observed write is in the log";
pub const REFUSED: &str = "a refused write is never in the log";
pub const FENCED: &str = "no older epoch fences the owner";

impl Authority {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl Model for Authority {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let pool = Pool::owned_by_first_node();
        let nodes = std::array::from_fn(|index| Node::new(index, &pool));
        vec![State { pool, nodes, strays: Vec::new(), writes: 0, faults: 0, observed: 0, refused: 0 }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Tick);
        actions.extend((0..state.strays.len()).map(Action::LandStray));
        for index in 0..OWNERS {
            actions.extend(Step::ALL.map(|step| Action::Node(index, step)));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Tick => state.nodes.iter_mut().for_each(|node| node.tick(&before.pool)),
            Action::LandStray(index) => drop(state.pool.apply(state.strays.remove(index))),
            Action::Node(index, step) => self.step(&mut state, index, step)?,
        }
        for node in &state.nodes {
            state.observed |= node.answer(self).unwrap_or(0);
        }
        state.strays.sort();
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // Saved data does not depend on clocks; fresh reads do.
            Property::always(FRESH, |model: &Self, state: &State| {
                let mut answers = state.nodes.iter().filter_map(|node| node.answer(model));
                !model.clocks_within_bound || answers.all(|log| log == state.observed)
            }),
            Property::always(DURABLE, |_, state: &State| state.observed & !state.pool.tail.log == 0),
            Property::always(REFUSED, |_, state: &State| state.refused & state.pool.tail.log == 0),
            Property::always(FENCED, |_, state: &State| {
                state.nodes.iter().all(|node| node.tail.epoch <= state.pool.tail.epoch)
            }),
            Property::sometimes("the third node serves the others' writes", |model: &Self, state: &State| {
                state.nodes[OWNERS - 1]
                    .answer(model)
                    .is_some_and(|log| log.count_ones() == u32::from(model.writes))
                    && state.pool.root.epoch == model.last_epoch
            }),
            Property::sometimes("a handover completes", |_, state: &State| {
                state.pool.root.handed
                    && state
                        .nodes
                        .iter()
                        .any(|node| node.phase == Phase::Serving && node.root == state.pool.root)
            }),
            Property::sometimes("a write is refused", |_, state: &State| state.refused != 0),
        ]
    }
}
