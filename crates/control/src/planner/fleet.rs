//! What each worker can do for a partition, indexed by cell.

use tenure_pool::PartitionId;

use super::balance::Bin;
use crate::plan::Workers;
use crate::worker::{CellId, State, Worker};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Absent,
    Receiver(Bin),
    /// Hands over all that it has: it is leaving, unreachable or slow.
    Leaver,
    /// Would be a receiver, but is given nothing new for now.
    Excluded,
    Joiner,
}

#[derive(Default, PartialEq, Eq)]
pub struct Fleet {
    roles: Vec<Role>,
    receivers: Vec<CellId>,
}

impl Fleet {
    pub fn new(workers: &Workers, is_excluded: impl Fn(&Worker) -> bool) -> Fleet {
        let (mut fleet, receiving) = (Fleet::default(), State::of_receivers(workers.values()));
        for (&cell, worker) in workers.iter().filter(|(_, worker)| worker.is_alive()) {
            fleet.roles.resize(cell as usize, Role::Absent);
            fleet.roles.push(match worker.state {
                state if state == receiving && is_excluded(worker) => Role::Excluded,
                state if state == receiving => {
                    fleet.receivers.push(cell);
                    Role::Receiver(fleet.receivers.len() - 1)
                }
                State::Leaving | State::Unreachable | State::Slow => Role::Leaver,
                _ => Role::Joiner,
            });
        }
        fleet
    }

    fn role(&self, cell: CellId) -> Role {
        self.roles.get(cell as usize).copied().unwrap_or(Role::Absent)
    }

    /// Those that are to have a share, whether or not they may be given any just now.
    pub fn members(&self) -> impl Iterator<Item = CellId> {
        (0..self.roles.len() as CellId).filter(|&cell| self.is_member(cell))
    }

    pub fn is_member(&self, cell: CellId) -> bool {
        matches!(self.role(cell), Role::Receiver(_) | Role::Excluded)
    }

    /// The members, and those that soon will be.
    pub fn stayers(&self) -> impl Iterator<Item = CellId> {
        (0..self.roles.len() as CellId).filter(|&cell| self.stays(cell))
    }

    /// Whether some worker has begun to join, become a member or begun to leave. Failures do not count.
    pub fn has_news_of_the_living(&self, before: &Fleet) -> bool {
        let part = |fleet: &Fleet, cell| (fleet.stays(cell), fleet.is_member(cell));
        (0..self.roles.len() as CellId)
            .any(|cell| self.is_alive(cell) && part(self, cell) != part(before, cell))
    }

    /// The cell of each bin.
    pub fn receivers(&self) -> &[CellId] {
        &self.receivers
    }

    pub fn any_receiver(&self, partition: PartitionId) -> Option<CellId> {
        self.receivers.get(usize::from(partition).checked_rem(self.receivers.len())?).copied()
    }

    pub fn bin(&self, cell: CellId) -> Option<Bin> {
        if let Role::Receiver(bin) = self.role(cell) { Some(bin) } else { None }
    }

    pub fn is_alive(&self, cell: CellId) -> bool {
        self.role(cell) != Role::Absent
    }

    pub fn is_leaving(&self, cell: CellId) -> bool {
        self.role(cell) == Role::Leaver
    }

    pub fn stays(&self, cell: CellId) -> bool {
        self.is_alive(cell) && !self.is_leaving(cell)
    }
}
