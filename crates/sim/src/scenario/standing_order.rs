//! C20 and C24: with nobody awake, a memory node fails in any way, is given up, and returns. The pool ends whole.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{sleep, timeout};
use tenure_partition::survey;
use tenure_pool::Pool;

use super::bad_node::Ailment;
use super::cluster::Cluster;
use crate::world::Death;

const POLL: Duration = Duration::from_millis(500);
/// Beyond the order's own time: for a new planner, and for each step that waits for a silent node.
const TIME_TO_DECLARE: Duration = Duration::from_secs(25);
const TIME_TO_REJOIN: Duration = Duration::from_secs(70);
const HUNG: Ailment = Ailment::Slow(Duration::from_secs(1000));

async fn within(patience: Duration, what: &str, is_done: impl AsyncFn() -> bool) -> Result<(), String> {
    let wait = async {
        while !is_done().await {
            sleep(POLL).await;
        }
    };
    timeout(patience, wait).await.ok_or(format!("under a standing order, {what} took over {patience:?}"))
}

async fn is_whole(pool: &Pool, members: usize) -> bool {
    pool.members().len() == members
        && pool.orders().await.is_some_and(|orders| orders.open_repair().is_none())
        && survey(pool).await.is_whole()
}

impl Cluster {
    pub async fn mends_itself(self: &Rc<Self>) -> Result<(), String> {
        use Ailment::*;
        let (world, dice, pool) = (&self.world, &self.world.dice, self.open_pool().await?);
        let order =
            async |patience| pool.order_repair_after(patience).await.map_err(|error| error.to_string());
        let (nodes, patience) = (self.memory_nodes(), Duration::from_secs(dice.pick(&[5, 5, 20])));
        self.workload.journals.values_may_move.set(true);
        order(Some(patience)).await?;
        sleep(dice.millis(2000..=4000)).await;

        let member = dice.pick(&pool.members());
        let node = &nodes[usize::from(member.0)];
        let ailment = dice.pick(&[Dead(Death::Kill), Dead(Death::PowerLoss), Frozen, HUNG, Emptied]);
        self.afflict(node, ailment);
        if matches!(ailment, Dead(_)) && !dice.one_in(4) {
            world.note(format_args!("FAULT: others lose power with it"));
            let odds = dice.pick(&[1, 2]);
            nodes.iter().filter(|_| dice.one_in(odds)).for_each(|other| other.kill(world, Death::PowerLoss));
            for owner in self.compute_nodes().iter().filter(|_| dice.one_in(odds)) {
                owner.process.kill(world, Death::PowerLoss);
            }
            self.calm();
        }
        let is_given_up = async || pool.is_lost(member) || pool.incarnation(member) > 0;
        within(patience + TIME_TO_DECLARE, "a declaration", is_given_up).await?;
        sleep(POLL).await;
        self.serves_again().await?;

        sleep(dice.millis(0..=8000)).await;
        self.cure(node);
        let has_more =
            || world.hooks.probes().contains_key("pool: a disk that was given up had more than the pool");
        within(TIME_TO_REJOIN, "a return", async || has_more() || is_whole(&pool, nodes.len()).await).await?;
        if has_more() {
            // C28: a batch was in flight when the power failed, and only an operator may give that up.
            self.replace_disk(node, self.blank_platters());
            within(TIME_TO_REJOIN, "an empty node's return", async || is_whole(&pool, nodes.len()).await)
                .await?;
        }
        node.is_spoilt.set(false);
        order(None).await
    }
}
