//! Who the members of a cluster are.

use std::fmt;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tenure_host::host_and_port;

/// The longest advertised address, so that a board cell keeps room for loads.
pub const MAX_ADDRESS_BYTES: usize = 100;

/// The number of a worker's board cell, which is also the number of its lease word on every memory node.
pub type CellId = u32;

/// Names one run of one compute node, which is one thread. Displays as the 40 hexadecimal digits that clients expect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u128);

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Tools abbreviate an id to its first digits, so the padding goes last.
        write!(formatter, "{:032x}00000000", self.0)
    }
}

/// Enough to tell one run of a compute process from the others of its fleet. Its nodes are killed, frozen and cut off together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessId([u8; 4]);

impl ProcessId {
    pub fn new(random: u32) -> ProcessId {
        ProcessId(random.to_be_bytes())
    }
}

/// Enough of a zone's name to tell it from the few others of a fleet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Zone([u8; 2]);

impl Zone {
    /// The default stands for none.
    pub(crate) fn new(checksum: Option<u32>) -> Zone {
        checksum.map_or_else(Zone::default, |it| Zone((it as u16).max(1).to_le_bytes()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    pub node: NodeId,
    pub process: ProcessId,
    /// `host:port`, at most [`MAX_ADDRESS_BYTES`] long.
    pub address: String,
}

impl Identity {
    pub(crate) fn host(&self) -> &str {
        host_and_port(&self.address).map_or(&self.address, |(host, _)| host)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    /// Has not yet seen itself in a plan, or been reached by another node, so it is given nothing.
    Joining,
    Active,
    Leaving,
    /// Unheard on the keepers. It stays in the plan while a seat names it.
    Dead,
    /// Only in plans: no other node reaches its address. While any worker is active, it hands over all that it has, and
    /// is the last of heirs.
    Unreachable,
    /// Only in plans: it keeps clients waiting far longer than the others do (M4). It is shunned in the same way.
    Slow,
}

impl State {
    pub fn is_shunned(self) -> bool {
        matches!(self, State::Unreachable | State::Slow)
    }

    /// The state of those among `workers` that are given partitions. Somebody must own the keys.
    pub(crate) fn of_receivers<'a>(mut workers: impl Iterator<Item = &'a Rc<Worker>>) -> State {
        if workers.any(|worker| worker.state == State::Active) { State::Active } else { State::Unreachable }
    }
}

/// One occupancy of a cell. Of two that claim a cell, the greater generation has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occupant {
    pub cell: CellId,
    pub generation: u64,
}

/// A compute node, in one cell. One that is evicted and joins again is another worker.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Worker {
    pub occupant: Occupant,
    pub identity: Identity,
    pub state: State,
}

impl Worker {
    pub fn is_alive(&self) -> bool {
        self.state != State::Dead
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Node `cell`, which has a process and a host to itself.
    pub fn worker(cell: CellId, state: State) -> Worker {
        let identity = Identity {
            node: NodeId(cell.into()),
            process: ProcessId::new(cell),
            address: format!("n{cell}:7000"),
        };
        Worker { occupant: Occupant { cell, generation: 1 << 32 }, identity, state }
    }

    #[test]
    fn a_node_id_has_forty_digits() {
        assert_eq!(NodeId(0xab).to_string().len(), 40);
    }
}
