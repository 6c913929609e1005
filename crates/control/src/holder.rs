//! What the control plane asks of the worker that it steers.

use std::fmt::Display;
use std::time::Duration;

use tenure_partition::Intent;
use tenure_pool::{PartitionId, Pool};

use crate::bars::Bars;
use crate::worker::NodeId;

/// One worker's partitions. At most one of the asynchronous calls is pending for a partition, and none but
/// [`Holder::could_serve`] is dropped before it ends.
pub trait Holder: 'static {
    type Error: Display;

    /// Whether the partition is here: arriving, serving or leaving.
    fn holds(&self, partition: PartitionId) -> bool;

    /// Every partition for which [`Holder::holds`] is true.
    fn held(&self) -> Vec<PartitionId>;

    /// The partitions held here that have for a moment been unable to serve.
    fn stuck(&self) -> Vec<PartitionId>;

    /// Requests run on the partition so far. The count may restart when the partition arrives.
    fn requests(&self, partition: PartitionId) -> u64;

    /// What its misses and writes have cost beyond that, counted likewise. One is the cost of a cached read.
    fn pool_work(&self, _: PartitionId) -> u64 {
        0
    }

    /// On all partitions, now.
    fn unfinished_requests(&self) -> usize {
        0
    }

    /// `(slot, requests)` that clients sent to this worker since the last call, whether it served, relayed
    /// or forwarded them. Requests from peers and siblings do not count. Only the busiest few matter.
    fn take_slot_requests(&self) -> Vec<(u16, u32)>;

    /// Whether a client has asked this worker for a key since the last call.
    fn take_key_visit(&self) -> bool {
        false
    }

    /// Whether one has asked it for a slot map, unless that may have been a monitor on this machine.
    fn take_map_visit(&self) -> bool {
        false
    }

    /// Whether it has had a client's request to pass on to another node.
    fn take_passed_on(&self) -> bool {
        false
    }

    fn bars(&self) -> Bars {
        Bars::default()
    }

    /// Whether no other process can have the advertised address while this one runs, as it can a name or a proxy's.
    fn has_bound_its_address(&self) -> bool {
        true
    }

    /// Opens a new connection to `address`, and says why if `node` does not answer there within a few seconds.
    fn greet(&self, _: &Pool, _node: NodeId, _address: &str) -> impl Future<Output = Result<(), String>> {
        async { Ok(()) }
    }

    /// Stops serving a partition that has another owner, and writes nothing.
    fn let_go(&self, partition: PartitionId);

    /// Whether this worker reaches all the partition's data, and enough memory nodes to write.
    fn could_serve(&self, partition: PartitionId) -> impl Future<Output = bool>;

    /// Takes the partition from a silent owner or from none. Fails if a seat is past `seen_epoch`.
    fn take_over(
        &self,
        partition: PartitionId,
        seen_epoch: u32,
    ) -> impl Future<Output = Result<(), Self::Error>>;

    /// Offers to take the partition from its live owner, for as long as that is the `intent`. It is first asked once the
    /// partition has been loaded. Returns the pool bytes that this read.
    fn receive(
        &self,
        partition: PartitionId,
        patience: Duration,
        intent: impl Fn() -> Intent,
    ) -> impl Future<Output = Result<u64, Self::Error>>;

    /// Gives the partition to the worker that offers to take it.
    fn hand_over(
        &self,
        partition: PartitionId,
        patience: Duration,
    ) -> impl Future<Output = Result<(), Self::Error>>;

    /// Leaves the partition unowned.
    fn release(&self, partition: PartitionId) -> impl Future<Output = Result<(), Self::Error>>;
}
