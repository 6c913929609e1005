//! With two copies, one memory node at a time may be in any state, and every key must still be served.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use tenure_host::{sleep, spawn};
use tenure_partition::read_seats;
use tenure_pool::Lane;

use super::cluster::{Cluster, MemoryNode};
use super::promises::SERVICE_DEADLINE;
use crate::workload::{Action, Client, Habits};
use crate::world::{Death, MachineId};

const FOR_EVER: Duration = Duration::from_secs(1000);
/// While no compute node fails, no request waits longer for a memory node.
const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// For a fleet to be balanced, or for its workers to take up a memory node again.
const RESPITE: Duration = Duration::from_secs(3);
const MOST_OLD_COPIES: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ailment {
    Dead(Death),
    Frozen,
    /// It hears nothing.
    Deaf,
    /// Nobody hears it.
    Mute,
    /// Each of its disk's operations takes this much longer.
    Slow(Duration),
    Emptied,
}

impl Cluster {
    pub fn bad_node(&self) -> Rc<MemoryNode> {
        self.memory_nodes().swap_remove(self.setup.damaged_member.into())
    }

    /// One that ends with no help from an operator.
    pub fn draw_ailment(&self) -> Ailment {
        use Ailment::*;
        let (dice, slow) = (&self.world.dice, Slow(self.world.dice.millis(200..=2000)));
        dice.pick(&[Dead(Death::Kill), Dead(Death::PowerLoss), Frozen, Deaf, Mute, slow, Slow(FOR_EVER)])
    }

    /// It outlasts any calm, until [`Cluster::cure`].
    pub fn afflict(&self, node: &MemoryNode, ailment: Ailment) {
        self.world.note(format_args!("LASTING FAULT: memory{} is {ailment:?}", node.machine.0));
        if ailment == Ailment::Emptied {
            self.replace_disk(node, self.blank_platters());
        }
        node.ailment.set(Some(ailment));
        self.keep_ailing(node);
    }

    pub fn keep_ailing(&self, node: &MemoryNode) {
        let (world, machine) = (&self.world, node.machine);
        match node.ailment.get() {
            None | Some(Ailment::Emptied) => {}
            Some(Ailment::Dead(death)) => node.kill(world, death),
            Some(Ailment::Frozen) => node.process.borrow().iter().for_each(|own| own.freeze(world, FOR_EVER)),
            Some(Ailment::Deaf) => world.network.cut(world, MachineId::ANY, machine, FOR_EVER),
            Some(Ailment::Mute) => world.network.cut(world, machine, MachineId::ANY, FOR_EVER),
            Some(Ailment::Slow(lag)) => node.drive.lag.set(lag),
        }
    }

    /// Ends the other faults too.
    pub fn cure(&self, node: &MemoryNode) {
        node.ailment.take();
        node.drive.lag.take();
        self.calm();
    }

    /// Gives the bad node a disk from its past: one of a moment ago, or any that it has had. Owners often die with it.
    pub fn roll_back_soon(self: &Rc<Self>) {
        let (cluster, node) = (self.clone(), self.bad_node());
        let recent = node.drive.platters.borrow().clone();
        spawn(async move {
            let (world, dice) = (&cluster.world, &cluster.world.dice);
            sleep(dice.millis(1..=500)).await;
            if world.is_calm() || node.ailment.get() == Some(Ailment::Emptied) {
                return;
            }
            let mut old_copies = node.old_copies.borrow_mut();
            old_copies.insert(0, recent);
            old_copies.truncate(MOST_OLD_COPIES);
            let age = if dice.one_in(2) { 0 } else { dice.below(old_copies.len()) };
            world.note(format_args!("FAULT: memory{} goes back to old copy {age}", node.machine.0));
            cluster.replace_disk(&node, old_copies[age].clone());
            let odds = dice.pick(&[1, 2, usize::MAX]);
            for owner in cluster.compute_nodes().iter().filter(|_| dice.one_in(odds)) {
                owner.process.kill(world, Death::Kill);
            }
        });
    }

    /// The bad node fails for good at some moment of the trouble.
    pub async fn serves_without_the_bad_node(self: &Rc<Self>) -> Result<(), String> {
        let before = self.setup.trouble.mul_f64(self.world.dice.between(0..=100) as f64 / 100.0);
        self.make_trouble(before).await;
        let ailment = if self.world.dice.one_in(4) { Ailment::Emptied } else { self.draw_ailment() };
        self.afflict(&self.bad_node(), ailment);
        self.make_trouble(self.setup.trouble - before).await;
        self.calm();
        self.serves_again().await?;
        if ailment != Ailment::Emptied {
            self.cure(&self.bad_node());
        }
        Ok(())
    }

    /// Each memory node fails in turn, with no repair, and no request waits for it.
    pub async fn serves_while_nodes_fail_in_turn(&self) -> Result<(), String> {
        sleep(RESPITE).await;
        let (dice, is_over) = (&self.world.dice, std::cell::Cell::new(false));
        let fail_in_turn = async {
            for node in self.memory_nodes() {
                let old_copy = node.drive.platters.borrow().clone();
                sleep(dice.millis(1..=300)).await;
                let ailment = self.draw_ailment();
                self.afflict(&node, ailment);
                sleep(dice.millis(100..=4000)).await;
                if matches!(ailment, Ailment::Dead(_)) && node.machine == self.bad_node().machine {
                    self.replace_disk(&node, old_copy);
                }
                self.cure(&node);
                self.trusts_every_seat().await?;
                sleep(RESPITE).await;
            }
            is_over.set(true);
            Ok(())
        };
        let watch = async |group| {
            let mut client = Client::new(self.workload.clone(), Habits::default());
            client.fetch_map().await;
            while !is_over.get() {
                self.answers_promptly(&mut client, || self.workload.read(group, 0)).await?;
                self.answers_promptly(&mut client, || self.workload.write(group, 0)).await?;
                sleep(dice.millis(10..=200)).await;
            }
            Ok(())
        };
        let groups = self.one_in_each_partition(0..self.setup.busy_groups);
        try_join(fail_in_turn, try_join_all(groups.into_iter().map(watch))).await.map(drop)
    }

    async fn answers_promptly(&self, client: &mut Client, action: impl Fn() -> Action) -> Result<(), String> {
        let answered = client.insist(self.world.now() + LONGEST_WAIT, action).await;
        answered.map_err(|failure| format!("a request waited over 250 ms for one memory node: {failure}"))
    }

    /// C4: owners see to that as soon as a node is back, for idle partitions too. Then another may fail.
    pub async fn trusts_every_seat(&self) -> Result<(), String> {
        let (pool, deadline) = (self.open_pool().await?, self.world.now() + SERVICE_DEADLINE);
        for member in pool.members() {
            loop {
                let seats = read_seats(&pool, member, &pool.seated_on(member), Lane::Request).await;
                if seats.iter().any(|seats| seats.iter().all(|seat| seat.is_some_and(|seat| seat.is_trusted)))
                {
                    break;
                } else if self.world.now() > deadline {
                    return Err(format!("the seats of memory node {member} stayed untrusted: {seats:?}"));
                }
                sleep(Duration::from_millis(50)).await;
            }
        }
        Ok(())
    }

    async fn admits_every_member(&self) -> Result<bool, String> {
        let pool = self.open_pool().await?;
        let links = pool.members().into_iter().map(|member| pool.link(member, Lane::Request));
        Ok(try_join_all(links).await.is_ok())
    }

    pub fn needs_repair(&self) -> bool {
        self.memory_nodes().iter().any(|node| node.is_spoilt.get())
    }

    /// Every acknowledged write is on two machines, so it is read back without any one, and without its owner.
    pub async fn survives_losing_a_node(&self) -> Result<(), String> {
        let node = if self.needs_repair() { self.bad_node() } else { self.world.dice.pick(&self.members()) };
        // Another may just have restarted, and its seats become trusted only while this one is up.
        if !self.needs_repair() || node.ailment.get().is_none() && self.admits_every_member().await? {
            self.trusts_every_seat().await?;
        }
        let ailment = node.ailment.get();
        self.compute_nodes().iter().for_each(|node| node.process.kill(&self.world, Death::Kill));
        self.afflict(&node, Ailment::Dead(self.world.dice.pick(&[Death::Kill, Death::PowerLoss])));
        self.calm();
        let read = self.reads_everything().await;
        read.map_err(|failure| format!("without memory{}, {failure}", node.machine.0))?;
        self.cure(&node);
        node.ailment.set(ailment);
        Ok(())
    }
}
