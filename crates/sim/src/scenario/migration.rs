//! A pool of one copy is migrated to two, and its disks go back in time before `repair` has made the second copies.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use tenure_host::sleep;
use tenure_pool::MigrationOptions;
use tenure_verbs::{Link, Secrets};

use super::cluster::{Cluster, MemoryNode};
use crate::world::{Death, Platters};

const RAISED: &str = "migrate: every member was raised";
const POLL: Duration = Duration::from_micros(200);

impl Cluster {
    /// Call in a calm. The fleet is killed, so the notes may lack its last writes.
    pub async fn migrates_and_repairs(self: &Rc<Self>) -> Result<(), String> {
        let (world, dice, node) = (&self.world, &self.world.dice, self.bad_node());
        sleep(dice.millis(100..=1000)).await;
        let old_copy = node.drive.platters.borrow().clone();
        sleep(dice.millis(1..=1500)).await;
        self.is_fleet_stopped.set(true);
        self.compute_nodes().iter().for_each(|node| node.process.kill(world, Death::Kill));
        match dice.one_in(3) {
            true => self.migrate().await?,
            false => self.migrate_despite_an_old_disk(&node, old_copy).await?,
        }
        self.workload.had_one_copy_until.set(world.now());
        self.workload.journals.values_may_move.set(true);
        // The earliest moment that a disk can go back to without being refused.
        node.old_copies.replace(vec![node.drive.platters.borrow().clone()]);
        self.is_fleet_stopped.set(false);
        (0..self.setup.compute_nodes).for_each(|_| self.start_compute_node(None));

        self.make_trouble(self.setup.trouble).await;
        self.calm();
        self.serves_again().await?;
        self.reads_everything().await?;
        self.repairs().await
    }

    /// The disk comes back old in the middle of the command. If that is refused, the operator finds the latest one.
    async fn migrate_despite_an_old_disk(&self, node: &MemoryNode, old_copy: Platters) -> Result<(), String> {
        let (world, dice) = (&self.world, &self.world.dice);
        let roll_back = async {
            while !world.hooks.has_reached(RAISED) {
                sleep(POLL).await;
            }
            sleep(Duration::from_micros(dice.pick(&[0, dice.magnitude(1..=100_000)]))).await;
            world.note(format_args!("FAULT: memory{} goes back to before the migration", node.machine.0));
            node.kill(world, dice.pick(&[Death::Kill, Death::PowerLoss]));
            let latest = node.drive.platters.borrow().clone();
            self.replace_disk(node, old_copy);
            self.supervise();
            latest
        };
        let (_, latest) = join(self.migrate(), roll_back).await;
        if self.migrate().await.is_err() {
            self.replace_disk(node, latest);
            self.migrate().await?;
        }
        Ok(())
    }

    async fn migrate(&self) -> Result<(), String> {
        let (addresses, secrets) = (self.founders(), Secrets::none());
        for address in &addresses {
            while Link::connect(address, &secrets, Rc::default()).await.is_err() {
                sleep(POLL).await;
            }
        }
        self.world.note(format_args!("OPERATOR: migrate"));
        let options = MigrationOptions { copies: Some(2), ..MigrationOptions::default() };
        let outcome = tenure_partition::migrate(&addresses, &secrets, &options).await.map(drop);
        self.world.note(format_args!("OPERATOR: {outcome:?}"));
        outcome.map_err(|failure| format!("the pool could not be migrated: {failure}"))
    }
}
