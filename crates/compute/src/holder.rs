//! The store, as the control plane steers it.

use std::cell::OnceCell;
use std::rc::Rc;
use std::time::Duration;

use tenure_control::{Bars, Control, Holder, Intent, NodeId, State};
use tenure_front::Heat;
use tenure_owner::Owner;
use tenure_pool::{PartitionId, Pool};
use tenure_store::{MoveError, Standing};

use crate::common::Setup;
use crate::lines::{Line, Lines};
use crate::node::OwnFront;

pub struct StoreHolder {
    pub owner: Rc<Owner<OwnFront>>,
    pub heat: Rc<Heat>,
    pub setup: Rc<Setup>,
    pub pool: Pool,
    /// That which steers this.
    pub control: Rc<OnceCell<Control>>,
    pub lines: Rc<Lines>,
}

impl StoreHolder {
    fn line_to_owner(&self, partition: PartitionId) -> Option<Rc<Line>> {
        let view = self.control.get()?.view();
        let owner = Some(view.route(partition)?.owner).filter(|owner| owner.state != State::Unreachable)?;
        let owner = &owner.identity;
        Some(self.lines.to(&self.setup, &self.pool, owner.node, &owner.address))
    }
}

impl Holder for StoreHolder {
    type Error = MoveError;

    fn holds(&self, partition: PartitionId) -> bool {
        self.owner.store.standing(partition) != Standing::Absent
    }

    fn held(&self) -> Vec<PartitionId> {
        self.owner.store.held()
    }

    fn stuck(&self) -> Vec<PartitionId> {
        self.owner.store.stuck()
    }

    fn requests(&self, partition: PartitionId) -> u64 {
        self.owner.store.requests(partition)
    }

    fn pool_work(&self, partition: PartitionId) -> u64 {
        self.owner.store.pool_work(partition)
    }

    fn unfinished_requests(&self) -> usize {
        self.owner.store.unfinished_jobs()
    }

    fn take_slot_requests(&self) -> Vec<(u16, u32)> {
        self.heat.take_slot_requests()
    }

    fn take_key_visit(&self) -> bool {
        self.heat.take_visit()
    }

    fn take_map_visit(&self) -> bool {
        self.heat.has_given_a_map.take()
    }

    fn take_passed_on(&self) -> bool {
        self.heat.has_passed_on.take()
    }

    fn bars(&self) -> Bars {
        Bars(self.heat.barred_parts.get())
    }

    fn has_bound_its_address(&self) -> bool {
        !self.setup.config.advertise_is_indirect
    }

    async fn greet(&self, pool: &Pool, node: NodeId, address: &str) -> Result<(), String> {
        self.setup.dial(pool, node, address).await.map(drop).map_err(|failure| failure.to_string())
    }

    fn let_go(&self, partition: PartitionId) {
        self.owner.store.let_go(partition);
    }

    async fn could_serve(&self, partition: PartitionId) -> bool {
        self.owner.store.could_serve(partition).await
    }

    async fn take_over(&self, partition: PartitionId, seen_epoch: u32) -> Result<(), MoveError> {
        self.owner
            .store
            .take_over(partition, seen_epoch)
            .await
            .inspect(|()| self.owner.note_arrival(partition, false))
    }

    async fn receive(
        &self,
        partition: PartitionId,
        patience: Duration,
        intent: impl Fn() -> Intent,
    ) -> Result<u64, MoveError> {
        self.owner
            .store
            .receive_from(self.line_to_owner(partition).as_deref(), partition, patience, intent)
            .await
            .inspect(|_| self.owner.note_arrival(partition, true))
    }

    async fn hand_over(&self, partition: PartitionId, patience: Duration) -> Result<(), MoveError> {
        self.owner.hand_over(partition, patience).await
    }

    async fn release(&self, partition: PartitionId) -> Result<(), MoveError> {
        self.owner.store.release(partition).await
    }
}
