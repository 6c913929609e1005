//! What a front needs from whatever runs it.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::LocalBoxFuture;
use tenure_host::{Instant, Stream};
use tenure_orders::news::WantedEvents;
use tenure_orders::{NodeId, Order, PartitionId};
use tenure_resp::Request;

use crate::commands::GatewayLogin;
use crate::metrics::Reading;
use crate::operation::Batch;

/// No method calls the front before it returns, but to [spell out](crate::spell_out) a read.
pub trait Backend {
    /// Empties a batch of orders for partitions that are [served here](crate::follow_presences). Each comes back
    /// through [`settle_batch`](crate::settle_batch) or [`settle_gets`](crate::settle_gets).
    fn run(&self, batch: &mut Batch);
    /// S23: whether it has admitted another connection's write of those keys since then, or cannot tell.
    fn has_other_since(&self, _write: &Order, _since: Instant) -> bool {
        false
    }
    /// Of the requests and replies that it holds itself.
    fn bytes(&self) -> usize;
    /// The bytes of replies that clients are reading. It should make no more while those are many.
    fn note_draining(&self, bytes: usize);
    /// For its own owner, if it has one. Any news comes through [`hear`](crate::hear).
    fn want_events(&self, _wanted: WantedEvents) {}
    /// Serves a caller that has sent this hello, if it proves to be a node, or is a gateway that has logged in. Ends with the handshake, and says which.
    fn admit_peer(
        &self,
        stream: Rc<Stream>,
        hello: Request,
        login: Option<GatewayLogin>,
    ) -> LocalBoxFuture<'static, bool>;

    /// How many partitions have been taken from it without a handover.
    fn losses(&self) -> u64;
    /// Looks for losses beyond those that are `known`. Returns whether it surely has some partition still.
    fn confirm_partitions(&self, known: u64) -> LocalBoxFuture<'_, bool>;
    /// Whether the cluster has not heard it lately.
    fn has_fallen_silent(&self) -> bool;

    /// The cluster's time, since the Unix epoch.
    fn time_ms(&self) -> u64;
    /// The same, once another machine's clock has been read, which shows any pause of this machine.
    fn confirmed_time_us(&self, patience: Duration) -> LocalBoxFuture<'_, Result<u64, String>>;
    /// Tells once of a pause that no clock here counted: the last instant that is known to be before it.
    fn take_uncounted_pause(&self) -> Option<Instant>;

    /// A request for the partition is being held or redirected, so its route may be out of date.
    fn doubt(&self, partition: PartitionId);
    /// Why no owner of the partition can be found or confirmed from here, if none can.
    fn seat_failure(&self, partition: PartitionId) -> Option<String>;
    /// That, or whatever else in the pool may be keeping the partition's requests waiting.
    fn obstacle(&self, partition: PartitionId) -> Option<String>;
    /// An address that may serve the slot, if the network seems to have split.
    fn node_beyond_split(&self, slot: u16) -> Option<String>;
    /// Whether this node must list all keys to a client that scans each node. If not, it lists none.
    fn lists_keys(&self) -> LocalBoxFuture<'_, bool>;

    /// The nodes to keep channels to, because a connection that breaks is the quickest sign of a death.
    fn watched(&self) -> Vec<NodeId>;
    fn note_break(&self, node: NodeId);
    /// A new connection to the node was refused.
    fn suspect(&self, node: NodeId);

    /// Its share of those that the cluster's load needs, if it is a node.
    fn nodes_needed(&self) -> Option<f64> {
        None
    }
    fn readings(&self) -> Vec<Reading>;
}
