//! A gateway has no owner and no part in the control plane, so its front has only what the bulletins say.

use std::io::IoSlice;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::LocalBoxFuture;
use tenure_front::metrics::{Kind, Reading};
use tenure_front::{Backend, Batch, GatewayLogin};
use tenure_host::{Instant, Stream, timeout};
use tenure_orders::{NodeId, PartitionId};
use tenure_resp::Request;

use crate::news::{NO_NEWS, News};

impl Backend for News {
    fn time_ms(&self) -> u64 {
        News::time_ms(self)
    }

    fn confirmed_time_us(&self, patience: Duration) -> LocalBoxFuture<'_, Result<u64, String>> {
        Box::pin(async move {
            timeout(patience, self.refresh()).await.ok_or("no node has told the time")?;
            Ok(News::time_ms(self) * 1000)
        })
    }

    fn take_uncounted_pause(&self) -> Option<Instant> {
        self.paused_after.take()
    }

    fn doubt(&self, partition: PartitionId) {
        News::doubt(self, partition);
    }

    fn obstacle(&self, _: PartitionId) -> Option<String> {
        (!self.is_fresh()).then(|| NO_NEWS.to_owned())
    }

    fn readings(&self) -> Vec<Reading> {
        let age_ms = self.heard_at.get().elapsed().as_millis() as u64;
        let readings = [
            (
                "Cluster",
                Kind::Level,
                "routes_age_ms",
                age_ms,
                "Since a node last confirmed this gateway's routes",
            ),
            (
                "Pool",
                Kind::Level,
                "pool_generation",
                self.generation.get().into(),
                "As the nodes have told it",
            ),
        ];
        readings.map(Reading::new).into()
    }

    fn run(&self, batch: &mut Batch) {
        assert!(batch.is_empty(), "a gateway serves no partition");
    }
    fn bytes(&self) -> usize {
        0
    }
    fn note_draining(&self, _: usize) {}
    fn admit_peer(
        &self,
        stream: Rc<Stream>,
        _: Request,
        _: Option<GatewayLogin>,
    ) -> LocalBoxFuture<'static, bool> {
        drop(stream.try_write(&[IoSlice::new(b"-ERR this is a gateway, not a Tenure compute node\r\n")]));
        Box::pin(async { false })
    }
    fn losses(&self) -> u64 {
        0
    }
    /// Nobody replaces a gateway.
    fn confirm_partitions(&self, _: u64) -> LocalBoxFuture<'_, bool> {
        Box::pin(async { true })
    }
    fn has_fallen_silent(&self) -> bool {
        false
    }
    fn seat_failure(&self, _: PartitionId) -> Option<String> {
        None
    }
    fn node_beyond_split(&self, _: u16) -> Option<String> {
        None
    }
    fn lists_keys(&self) -> LocalBoxFuture<'_, bool> {
        Box::pin(async { true })
    }
    fn watched(&self) -> Vec<NodeId> {
        Vec::new()
    }
    fn note_break(&self, _: NodeId) {}
    fn suspect(&self, _: NodeId) {}
}
