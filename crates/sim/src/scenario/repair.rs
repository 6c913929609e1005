//! C13: an operator declares losses and repairs them, after which any other memory node may be lost.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use tenure_host::{sleep, spawn};
use tenure_partition::{declare_lost, drain, repair, replace_empty_disks};
use tenure_pool::{MemberId, Pool};
use tenure_verbs::{Link, Secrets};

use super::bad_node::Ailment;
use super::cluster::{Cluster, MemoryNode};
use super::drills::{Actor, Cues, Outcome};
use crate::world::Death;

const LOSSES: usize = 3;
const RETRY: Duration = Duration::from_millis(100);
/// Fewer memory nodes have no room to spare for one that leaves, and too few seats.
const SEATS: usize = 3;
const ROOMY_FILL_PERCENT: u64 = 40;

impl Cluster {
    /// Loses one memory node after another, each in its own way, and repairs it while compute nodes fail.
    pub async fn repairs_losses_in_turn(self: &Rc<Self>) -> Result<(), String> {
        let dice = &self.world.dice;
        for _ in 0..LOSSES {
            let node = dice.pick(&self.members());
            let old_copy = node.drive.platters.borrow().clone();
            sleep(dice.millis(10..=1000)).await;
            let lose = async {
                match dice.below(5) {
                    0 => self.replace_disk(&node, old_copy),
                    1 => self.afflict(&node, Ailment::Emptied),
                    2 if self.can_spare_a_member() => self.drain(&node).await?,
                    _ => {
                        self.afflict(&node, self.draw_ailment());
                        self.give_up_on(&node).await?;
                    }
                }
                self.repairs().await
            };
            let trouble = async {
                self.make_trouble(self.setup.trouble / LOSSES as u32).await;
                self.calm();
                self.serves_again().await
            };
            let (repaired, served) = join(lose, trouble).await;
            served.and(repaired)?;
            // One that was declared lost may come back, and changes nothing.
            self.cure(&node);
        }
        Ok(())
    }

    fn can_spare_a_member(&self) -> bool {
        self.members().len().min(self.setup.members - self.retired_founders()) > SEATS
            && self.setup.fill_percent <= ROOMY_FILL_PERCENT
    }

    fn retired_founders(&self) -> usize {
        self.memory_nodes()[..self.setup.members].iter().filter(|node| node.is_retired.get()).count()
    }

    /// A fault: the bad node is declared lost, although it may be running.
    pub fn give_up_on_the_bad_node(self: &Rc<Self>) {
        let (cluster, node) = (self.clone(), self.bad_node());
        if !node.is_retired.get() && !self.is_declaring.replace(true) {
            spawn(async move {
                _ = cluster.give_up_on(&node).await.map_err(|failure| cluster.world.fail(failure));
                cluster.is_declaring.set(false);
            });
        }
    }

    /// Declares it lost. A new machine takes its place, or else the other members do.
    async fn give_up_on(self: &Rc<Self>, node: &Rc<MemoryNode>) -> Result<(), String> {
        let member = self.member_of(node).await;
        let is_replaced = !self.can_spare_a_member() || self.world.dice.one_in(2);
        let successor = is_replaced.then(|| self.add_memory_node());
        let address = successor.as_ref().map(|successor| successor.address());
        self.world.note(format_args!("FAULT: member {member} is declared lost, and followed by {address:?}"));
        self.workload.journals.values_may_move.set(true);
        node.is_spoilt.set(true);
        let has_new_disk = Rc::new(Cell::new(false));
        let outcome = has_new_disk.clone();
        self.operate("declare a loss", async move |pool| {
            outcome.set(declare_lost(pool, member, address.as_deref()).await?);
            Ok(())
        })
        .await?;
        // Its own disk takes its place, if that is empty.
        node.is_retired.set(successor.is_some() || !has_new_disk.get());
        if let Some(successor) = successor {
            successor.is_spoilt.set(true);
            self.swap_places(node, &successor);
        }
        Ok(())
    }

    async fn drain(self: &Rc<Self>, node: &MemoryNode) -> Result<(), String> {
        let member = self.member_of(node).await;
        self.world.note(format_args!("FAULT: member {member} is drained"));
        self.workload.journals.values_may_move.set(true);
        node.is_retired.set(true);
        self.operate("drain", async move |pool| Ok(drain(pool, member).await?)).await
    }

    async fn member_of(&self, node: &MemoryNode) -> MemberId {
        loop {
            if let Ok(pool) = self.open_pool().await {
                let is_it = |&member: &MemberId| pool.address(member).as_deref() == Some(&node.address());
                if let Some(member) = pool.members().into_iter().find(is_it) {
                    return member;
                }
            }
            sleep(RETRY).await;
        }
    }

    pub async fn ends_its_declaration(&self) {
        while self.is_declaring.get() {
            sleep(RETRY).await;
        }
    }

    /// Runs `tenure repair` to its end. No disk is spoilt after that.
    pub async fn repairs(self: &Rc<Self>) -> Result<(), String> {
        self.workload.journals.values_may_move.set(true);
        for node in self.members().iter().filter(|node| node.ailment.get() == Some(Ailment::Emptied)) {
            // The command takes a node that is down, and holds nothing, to need no repair.
            while Link::connect(&node.address(), &Secrets::none(), Rc::default()).await.is_err() {
                sleep(RETRY).await;
            }
        }
        self.operate("repair", async |pool| {
            replace_empty_disks(pool).await?;
            let wholeness = repair(pool, &|_| {}).await?;
            if wholeness.is_whole() { Ok(()) } else { Err(format!("it ended with {wholeness:?}").into()) }
        })
        .await?;
        for node in self.memory_nodes() {
            node.is_spoilt.set(false);
            node.old_copies.take();
            if node.is_retired.get() && self.world.dice.one_in(2) {
                self.afflict(&node, Ailment::Dead(Death::PowerLoss));
            } else if node.ailment.get() == Some(Ailment::Emptied) {
                node.ailment.take();
            }
        }
        Ok(())
    }

    /// Runs a command on a machine of its own, where it may be interrupted, again and again. In a calm, it may fail
    /// once, for what the faults have left behind.
    async fn operate(
        self: &Rc<Self>,
        what: &str,
        command: impl AsyncFn(&Pool) -> Outcome + Clone + 'static,
    ) -> Result<(), String> {
        let (world, dice) = (&self.world, &self.world.dice);
        let mut calm_failures = 0;
        loop {
            let (command, was_calm, is_interrupted) = (command.clone(), world.is_calm(), dice.one_in(3));
            let patience = if is_interrupted { dice.millis(1..=2000) } else { Duration::MAX };
            let run = async move |operator: Actor| {
                let done = tenure_host::timeout(patience, command(&operator.pool)).await;
                operator.process.kill(&operator.cluster.world, Death::Kill);
                done.unwrap_or(Err("it was interrupted".into()))
            };
            world.note(format_args!("OPERATOR: {what}"));
            let Err(failure) = self.cast(&Cues::default(), run).await else { return Ok(()) };
            world.note(format_args!("OPERATOR: {failure}"));
            calm_failures += usize::from(was_calm && !is_interrupted);
            if calm_failures > 1 {
                return Err(format!("the operator could not {what}: {failure}"));
            }
            sleep(10 * RETRY).await;
        }
    }
}
