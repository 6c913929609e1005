//! One compute node's side of the protocol.

use super::pool::{Lease, Log, Pool, Root, Tail, Verb};
use super::{Authority, Flaw, State};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    Absent,
    /// Has offered its lease to the owner of `root`, and polls.
    Offering,
    /// S14, step 1 is done for `root`.
    Revoked,
    /// The root is this node's; the tail is not yet.
    Rooted,
    Serving,
    Appending(Log),
    /// The reply to this write's append was lost.
    SettlingAppend(Log),
    /// Has sent the CAS that gives the root to this lease, or to nobody.
    Giving(Option<Lease>),
    SettlingGift,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    pub phase: Phase,
    pub root: Root,
    pub tail: Tail,
    lease: Lease,
    lease_valid: bool,
    waiting: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The reply to a renewal arrives, however long after the read.
    HearRenewal,
    ClaimNewLease,
    TakeOver,
    Offer,
    Write,
    /// Gives the partition to the node this many places on; zero leaves it unowned.
    Give(usize),
    /// The phase's next verb is applied and answered.
    Proceed,
    /// The phase's next verb is sent, and its connection breaks.
    LoseConnection,
    Crash,
    EndWaitEarly,
}

impl Step {
    pub const ALL: [Step; 12] = {
        use Step::*;
        [
            HearRenewal,
            ClaimNewLease,
            TakeOver,
            Offer,
            Write,
            Give(0),
            Give(1),
            Give(2),
            Proceed,
            LoseConnection,
            Crash,
            EndWaitEarly,
        ]
    };
}

impl Node {
    pub fn new(index: usize, pool: &Pool) -> Node {
        let absent = Node::absent(Lease { word: index as u8, stamp: 0 });
        match index {
            0 => Node { phase: Phase::Serving, root: pool.root, tail: pool.tail, ..absent },
            _ => absent,
        }
    }

    fn absent(lease: Lease) -> Node {
        Node {
            phase: Phase::Absent,
            root: Root::default(),
            tail: Tail::default(),
            lease,
            lease_valid: true,
            waiting: false,
        }
    }

    fn drop_partition(&mut self) {
        *self = Node { lease_valid: self.lease_valid, ..Node::absent(self.lease) };
    }

    /// The worst case: every lease was renewed at the last moment before it was revoked.
    pub fn tick(&mut self, pool: &Pool) {
        self.lease_valid = pool.upholds(self.lease);
        self.waiting = false;
    }

    /// What a read would return now, if the node would answer one.
    pub fn answer(&self, model: &Authority) -> Option<Log> {
        let serving = match self.phase {
            Phase::Serving | Phase::Appending(_) | Phase::SettlingAppend(_) => !self.waiting,
            Phase::Giving(_) | Phase::SettlingGift => model.has(Flaw::GiverKeepsAnswering),
            _ => false,
        };
        (serving && (self.lease_valid || model.has(Flaw::NoLeaseCheck))).then_some(self.tail.log)
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Authority {
    /// `None` when the step is not possible now.
    pub(super) fn step(&self, state: &mut State, index: usize, step: Step) -> Option<()> {
        let receiver = |distance: usize| {
            let other = &state.nodes[(index + distance) % state.nodes.len()];
            (other.phase == Phase::Offering).then_some(other.lease)
        };
        let gift = match step {
            Step::Give(distance) if distance > 0 => Some(receiver(distance)?),
            _ => None,
        };
        let (node, pool) = (&mut state.nodes[index], &mut state.pool);
        match step {
            Step::HearRenewal => node.lease_valid |= self.has(Flaw::LeaseFromReply),
            Step::ClaimNewLease => {
                require(!pool.upholds(node.lease))?;
                self.claim_new_lease(node, pool);
            }
            Step::TakeOver => {
                require(node.phase == Phase::Absent && pool.root.epoch < self.last_epoch)?;
                (node.phase, node.root) = (Phase::Revoked, pool.root);
                if let Some(lease) = pool.root.owner.filter(|lease| *lease != node.lease)
                    && !self.has(Flaw::NoRevocation)
                {
                    pool.revoke(lease);
                }
            }
            Step::Offer => {
                require(node.phase == Phase::Absent && pool.root.epoch < self.last_epoch)?;
                (node.phase, node.root) = (Phase::Offering, pool.root);
            }
            Step::Write => {
                require(
                    node.phase == Phase::Serving && node.answer(self).is_some() && state.writes < self.writes,
                )?;
                let write = 1 << state.writes;
                state.writes += 1;
                node.phase = Phase::Appending(write);
                if self.has(Flaw::AcknowledgeEarly) {
                    state.observed |= write;
                }
            }
            Step::Give(_) => {
                require(node.phase == Phase::Serving && node.root.epoch < self.last_epoch)?;
                require(!node.waiting || self.has(Flaw::HandOnDuringWait))?;
                node.phase = Phase::Giving(gift);
            }
            Step::EndWaitEarly => {
                require(!self.clocks_within_bound)?;
                node.waiting = false;
            }
            Step::Proceed => self.proceed(state, index)?,
            Step::LoseConnection | Step::Crash => self.fail(state, index, step == Step::Crash)?,
        }
        Some(())
    }

    fn claim_new_lease(&self, node: &mut Node, pool: &mut Pool) {
        if !self.has(Flaw::RevocationUndone) {
            node.lease.stamp += 1;
            if !self.has(Flaw::AnyLeaseCovers) {
                *node = Node::absent(node.lease);
            }
        }
        node.lease_valid = true;
        pool.words[usize::from(node.lease.word)] = Some(node.lease.stamp);
    }

    /// The CAS that the node's phase calls for.
    fn verb(&self, node: &Node, pool: &Pool) -> Option<Verb> {
        let next_root = |owner, handed| Root { epoch: node.root.epoch + 1, restamps: 0, owner, handed };
        Some(match node.phase {
            Phase::Revoked => Verb::Root {
                expected: Some(node.root).filter(|_| !self.has(Flaw::InexactRoot)),
                new: next_root(Some(node.lease), false),
            },
            Phase::Rooted => {
                require(pool.tail.epoch <= node.root.epoch || self.has(Flaw::RestampHigherEpoch))?;
                let restamped = Tail { log: pool.tail.log, epoch: node.root.epoch, restamps: 0 };
                let new = if self.has(Flaw::NoRestamp) { pool.tail } else { restamped };
                Verb::Tail { expected: Some(pool.tail), new }
            }
            Phase::Appending(write) => Verb::Tail {
                expected: Some(node.tail).filter(|_| !self.has(Flaw::PlainAppend)),
                new: Tail { log: node.tail.log | write, ..node.tail },
            },
            Phase::SettlingAppend(_) => {
                let restamps = node.tail.restamps + u8::from(!self.has(Flaw::SettleByReading));
                Verb::Tail { expected: Some(node.tail), new: Tail { restamps, ..node.tail } }
            }
            Phase::Giving(to) => Verb::Root { expected: Some(node.root), new: next_root(to, to.is_some()) },
            Phase::SettlingGift => Verb::Root {
                expected: Some(node.root),
                new: Root { restamps: node.root.restamps + 1, ..node.root },
            },
            Phase::Absent | Phase::Offering | Phase::Serving => return None,
        })
    }

    fn proceed(&self, state: &mut State, index: usize) -> Option<()> {
        let (node, pool) = (&mut state.nodes[index], &mut state.pool);
        if node.phase == Phase::Offering {
            let answers_offer = pool.root.handed && pool.root.epoch > node.root.epoch;
            if pool.root.owner == Some(node.lease) && (answers_offer || self.has(Flaw::ReceiveAnyRoot)) {
                (node.phase, node.root) = (Phase::Rooted, pool.root);
            } else {
                node.drop_partition();
            }
            return Some(());
        }
        let swapped = pool.apply(self.verb(node, pool)?);
        match (node.phase, swapped) {
            (Phase::Revoked, true) => {
                node.waiting = node.root.owner.is_some() && !self.has(Flaw::NoWait);
                (node.phase, node.root) = (Phase::Rooted, pool.root);
            }
            (Phase::Rooted, true) => (node.phase, node.tail) = (Phase::Serving, pool.tail),
            // S13: the append's success backs the acknowledgement, whatever has become of the lease.
            (Phase::Appending(write), true) => {
                state.observed |= write;
                (node.phase, node.tail) = (Phase::Serving, pool.tail);
            }
            (Phase::SettlingAppend(write), true) => {
                state.refused |= write;
                (node.phase, node.tail) = (Phase::Serving, pool.tail);
            }
            (Phase::Appending(write), false) => {
                state.refused |= write;
                node.drop_partition();
            }
            (Phase::SettlingAppend(write), false)
                if pool.tail == (Tail { log: node.tail.log | write, ..node.tail }) =>
            {
                state.observed |= write;
                (node.phase, node.tail) = (Phase::Serving, pool.tail);
            }
            (Phase::SettlingGift, true) => (node.phase, node.root) = (Phase::Serving, pool.root),
            _ => node.drop_partition(),
        }
        Some(())
    }

    fn fail(&self, state: &mut State, index: usize, crash: bool) -> Option<()> {
        require(state.faults < self.faults)?;
        state.faults += 1;
        let (node, pool) = (&mut state.nodes[index], &mut state.pool);
        // A crash with nothing in flight is a pause that never ends.
        state.strays.push(self.verb(node, pool)?);
        match node.phase {
            _ if crash => {
                *node = Node::absent(node.lease);
                self.claim_new_lease(node, pool);
            }
            Phase::Appending(write) => node.phase = Phase::SettlingAppend(write),
            Phase::Giving(_) if self.has(Flaw::GiverResumesUnsettled) => node.phase = Phase::Serving,
            Phase::Giving(_) => node.phase = Phase::SettlingGift,
            // Giving the partition up is always safe: the next owner's CASes settle what was in flight.
            _ => node.drop_partition(),
        }
        Some(())
    }
}
