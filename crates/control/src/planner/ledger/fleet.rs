//! What each worker can do for a partition, indexed by cell.

use std::collections::BTreeSet;

use tenure_pool::MemberId;

use crate::plan::Workers;
use crate::planner::balance::Bin;
use crate::{CellId, State, Worker};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Absent,
    Receiver(Bin),
    Leaver,
    /// Keeps what it can serve, but is given nothing: it is joining, doubted, or cut off from a home.
    Bystander,
}

#[derive(Default, PartialEq, Eq)]
pub struct Fleet {
    roles: Vec<Role>,
    receivers: Vec<CellId>,
    cuts: BTreeSet<(CellId, MemberId)>,
    alive: usize,
}

impl Fleet {
    /// `cuts` are homes that a worker cannot reach though others can.
    pub fn new(workers: &Workers, cuts: BTreeSet<(CellId, MemberId)>) -> Fleet {
        Fleet::with_doubts(workers, cuts, |_| false)
    }

    /// A worker that `is_doubted` keeps what it has, and is given nothing.
    pub fn with_doubts(
        workers: &Workers,
        cuts: BTreeSet<(CellId, MemberId)>,
        is_doubted: impl Fn(&Worker) -> bool,
    ) -> Fleet {
        let mut fleet = Fleet { cuts, ..Fleet::default() };
        for (&cell, worker) in workers.iter().filter(|(_, worker)| worker.is_alive()) {
            let whole = fleet.cuts.range((cell, MemberId(0))..=(cell, MemberId(u16::MAX))).next().is_none();
            fleet.roles.resize(cell as usize, Role::Absent);
            fleet.roles.push(match worker.state {
                State::Active if whole && !is_doubted(worker) => {
                    fleet.receivers.push(cell);
                    Role::Receiver(fleet.receivers.len() - 1)
                }
                State::Leaving => Role::Leaver,
                _ => Role::Bystander,
            });
            fleet.alive += 1;
        }
        fleet
    }

    fn role(&self, cell: CellId) -> Role {
        self.roles.get(cell as usize).copied().unwrap_or(Role::Absent)
    }

    pub fn len(&self) -> usize {
        self.alive
    }

    /// The cell of each bin.
    pub fn receivers(&self) -> &[CellId] {
        &self.receivers
    }

    pub fn bin(&self, cell: CellId) -> Option<Bin> {
        if let Role::Receiver(bin) = self.role(cell) { Some(bin) } else { None }
    }

    /// Another receiver than this one, unless it is alone.
    pub fn receiver_after(&self, receiver: CellId) -> CellId {
        self.receivers[self.receivers.partition_point(|&cell| cell <= receiver) % self.receivers.len()]
    }

    pub fn is_leaving(&self, cell: CellId) -> bool {
        self.role(cell) == Role::Leaver
    }

    pub fn serves(&self, cell: CellId, home: MemberId) -> bool {
        match self.role(cell) {
            Role::Absent => false,
            Role::Receiver(_) => true,
            Role::Leaver | Role::Bystander => !self.cuts.contains(&(cell, home)),
        }
    }
}
