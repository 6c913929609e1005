//! S93: telling a partition's receiver who has subscribed to it. `tenure_orders::news` has the rule.

use std::rc::Rc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tenure_host::spawn;
use tenure_orders::PartitionId;
use tenure_orders::news::{Bequest, Listening};
use tenure_store::MoveError;

use crate::owner::{Neighbour, Owner};

const BEQUESTS_AT_ONCE: usize = 32;

impl<N: Neighbour> Owner<N> {
    /// As [`tenure_store::Store::hand_over`].
    pub async fn hand_over(
        self: &Rc<Self>,
        partition: PartitionId,
        patience: Duration,
    ) -> Result<(), MoveError> {
        self.store.hand_over(partition, patience).await?;
        // No other task has run since the partition left, so its board has not been taken down.
        let (owner, Some(board)) = (self.clone(), self.boards.of(partition)) else { return Ok(()) };
        board.in_turn(async move |board| {
            spawn(owner.bequeath(partition, board.epoch, board.bequests().await))
        });
        Ok(())
    }

    async fn bequeath(self: Rc<Self>, partition: PartitionId, epoch: u32, bequests: Vec<Bequest>) {
        let send =
            async |bequest| self.neighbour.tell_owner(partition, Listening::Bequest(bequest)).await.is_some();
        if stream::iter(bequests).map(&send).buffered(BEQUESTS_AT_ONCE).all(std::future::ready).await {
            send(Bequest { epoch, ..Bequest::default() }).await;
        }
    }
}
