//! The store, as the control plane steers it.

use std::rc::Rc;
use std::time::Duration;

use tenure_control::{Holder, NodeId};
use tenure_pool::{PartitionId, Pool};
use tenure_store::{MoveError, Standing, Store};

use crate::forward;
use crate::heat::Heat;
use crate::shared::Shared;
use crate::worker::Submitted;

pub struct StoreHolder {
    pub store: Store<Submitted>,
    pub heat: Rc<Heat>,
    pub node: Rc<Shared>,
}

impl Holder for StoreHolder {
    type Error = MoveError;

    fn holds(&self, partition: PartitionId) -> bool {
        self.store.standing(partition) != Standing::Absent
    }

    fn held(&self) -> Vec<PartitionId> {
        self.store.held()
    }

    fn stuck(&self) -> Vec<PartitionId> {
        self.store.stuck()
    }

    fn requests(&self, partition: PartitionId) -> u64 {
        self.store.requests(partition)
    }

    fn pool_work(&self, partition: PartitionId) -> u64 {
        self.store.pool_work(partition)
    }

    fn unfinished_requests(&self) -> usize {
        self.store.unfinished_jobs()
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

    fn has_bound_its_address(&self) -> bool {
        !self.node.config.advertise_is_indirect
    }

    async fn greet(&self, pool: &Pool, node: NodeId, address: &str) -> Result<(), String> {
        forward::greet(&self.node, pool, node, address).await
    }

    fn let_go(&self, partition: PartitionId) {
        self.store.let_go(partition);
    }

    async fn could_serve(&self, partition: PartitionId) -> bool {
        self.store.could_serve(partition).await
    }

    async fn take_over(&self, partition: PartitionId, seen_epoch: u32) -> Result<(), MoveError> {
        self.store
            .take_over(partition, seen_epoch)
            .await
            .inspect(|()| self.node.fences.note_arrival(partition))
    }

    async fn receive(
        &self,
        partition: PartitionId,
        patience: Duration,
        is_wanted: impl Fn() -> bool,
    ) -> Result<u64, MoveError> {
        self.store
            .receive(partition, patience, is_wanted)
            .await
            .inspect(|_| self.node.fences.note_arrival(partition))
    }

    async fn hand_over(&self, partition: PartitionId, patience: Duration) -> Result<(), MoveError> {
        self.store.hand_over(partition, patience).await
    }

    async fn release(&self, partition: PartitionId) -> Result<(), MoveError> {
        self.store.release(partition).await
    }
}
