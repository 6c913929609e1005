//! Faults that destroy stored data. With one copy an error is then a right answer, but an old value never is.

use std::convert::Infallible;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use tenure_host::sleep;
use tenure_partition::{accept_loss, format_member, lacks_data};
use tenure_pool::{AdminError, MemberId};

use super::OPERATOR_MACHINE;
use super::bad_node::Ailment;
use super::cluster::{Cluster, MemoryNode};
use super::setup::Theme;
use crate::world::{Death, Effect, MachineId, Platters, Step, Trap};

/// A rollback shows only once another memory node has a note of a later point, which takes this long.
const WITNESS_DELAY: Duration = Duration::from_millis(2500);

/// How long the clients go on after the damage.
const AFTERMATH: Duration = Duration::from_secs(2);

impl Cluster {
    /// Call in a calm. Returns the members that it struck.
    pub async fn damage_a_disk(self: &Rc<Self>) -> Vec<MemberId> {
        let (world, dice) = (&self.world, &self.world.dice);
        let (node, was_whole) = (self.bad_node(), !self.needs_repair());
        let old_copy = node.drive.platters.borrow().clone();
        let is_recent = self.setup.theme == Theme::OldDisk && (self.setup.spills || dice.one_in(2));
        sleep(if is_recent { dice.millis(2..=500) } else { WITNESS_DELAY }).await;
        world.note(format_args!("FAULT {:?} (memory{})", self.setup.theme, node.machine.0));
        let in_journal = self.setup.theme == Theme::FlippedBits && dice.one_in(5);
        match self.setup.theme {
            Theme::OldDisk => self.replace_disk(&node, old_copy),
            Theme::EmptyDisk => self.afflict(&node, Ailment::Emptied),
            _ => {
                self.stop_for_damage(&node);
                self.flip_bits(&mut node.drive.platters.borrow_mut()[usize::from(!in_journal)]);
            }
        }
        let mut lost = vec![MemberId(self.setup.damaged_member)];
        // One keeper must be left, to bear witness and to hold the board.
        // With two copies, nothing could tell that one of two lost disks is old.
        let is_known = !self.setup.has_two_copies() || self.setup.theme == Theme::EmptyDisk && was_whole;
        if self.setup.theme != Theme::FlippedBits && self.setup.members > 2 && is_known && dice.one_in(4) {
            let second = (usize::from(lost[0].0) + 1) % self.setup.members;
            world.note(format_args!("FAULT: member {second} loses its disk too"));
            self.replace_disk(&self.memory_nodes()[second], self.blank_platters());
            self.workload.damaged.set(true);
            lost.insert(dice.below(2), MemberId(second as u16));
        }
        // Only running workers can have witnessed a short rollback. A damaged last batch is one: it looks torn.
        if !in_journal && !is_recent && dice.one_in(2) {
            self.compute_nodes().iter().for_each(|node| node.process.kill(world, Death::Kill));
        }
        if is_recent && (self.setup.spills || dice.one_in(2)) {
            self.outrun_the_witnesses(node.machine);
        }
        if self.setup.theme == Theme::FlippedBits && !in_journal {
            self.make_trouble(AFTERMATH).await;
            self.calm();
        } else {
            sleep(AFTERMATH).await;
        }
        lost
    }

    pub fn replace_disk(&self, node: &MemoryNode, platters: Platters) {
        self.stop_for_damage(node);
        node.drive.platters.replace(platters);
    }

    fn stop_for_damage(&self, node: &MemoryNode) {
        node.kill(&self.world, Death::Kill);
        node.drive.lose_power();
        node.has_forgotten.set(true);
        node.is_spoilt.set(true);
        self.workload.damaged.set(!self.setup.has_two_copies());
    }

    /// A node that saw nothing joins and is given partitions, while those that saw the lost writes are slow to
    /// reach the disk, often for longer than a takeover. They can reach the other memory nodes throughout.
    fn outrun_the_witnesses(&self, disk: MachineId) {
        let (world, witnesses) = (&self.world, self.staying_nodes());
        let longest = if world.dice.one_in(2) { 600 } else { 1900 };
        let delay = Duration::from_millis(world.dice.between(20..=longest));
        world.note(format_args!("FAULT: the witnesses are cut from the disk for {delay:?}"));
        witnesses.iter().for_each(|node| world.network.cut(world, node.process.machine, disk, delay));
        self.start_compute_node(None);
        witnesses.iter().filter(|_| world.dice.one_in(2)).for_each(|node| node.leave(world));
    }

    fn flip_bits(&self, area: &mut [u8]) {
        let dice = &self.world.dice;
        for _ in 0..dice.magnitude(1..=250) {
            // Most of a disk is zeros that nobody reads.
            let tries = [(); 4].map(|()| dice.below(area.len()));
            let offset = tries.into_iter().find(|&offset| area[offset] != 0).unwrap_or(tries[0]);
            self.world.note(format_args!("flips a bit at {offset} of {}", area.len()));
            area[offset] ^= 1 << dice.below(8);
        }
    }

    /// The operator's way forward (S15), after which the pool must be sound and take every key again.
    pub async fn accept_the_loss(&self, lost: &[MemberId]) -> Result<(), String> {
        if let [first, second] = *lost {
            // The first may lack nothing that can be seen while the second is refused. The command then says to
            // accept that loss. Either way, partitions that need both are passed over for now.
            let advice = format!("accept-loss --member {second}");
            match self.accept_despite_hindrance(first).await {
                Err(failure) if !failure.contains(&advice) => return Err(failure),
                _ => self.accept_despite_hindrance(second).await?,
            }
        }
        self.accept_despite_hindrance(lost[0]).await?;
        self.workload.begin_new_histories();
        self.stores_afresh().await?;
        self.accounts_for_its_space(|space| space.orphaned).await
    }

    /// May first begin a run of the command and interrupt it, and may slow the run that counts.
    async fn accept_despite_hindrance(&self, member: MemberId) -> Result<(), String> {
        let (world, dice) = (&self.world, &self.world.dice);
        let arm = |step, spared, delay| {
            world.arm(Trap { machines: vec![OPERATOR_MACHINE], step, spared, effect: Effect::Delay(delay) });
        };
        if dice.one_in(3) {
            arm(Step::SendRootSwap, dice.magnitude(0..=16), Duration::ZERO);
            let interruption = async {
                select(pin!(world.until_sprung()), pin!(sleep(dice.millis(1..=4000)))).await;
                sleep(dice.millis(1..=20)).await;
            };
            if let Either::Left((outcome, _)) =
                select(pin!(self.run_accept_loss(member)), pin!(interruption)).await
            {
                outcome?;
            }
            sleep(dice.millis(1..=3000)).await;
        }
        let slow_down = async {
            if dice.one_in(3) {
                // By then it holds a partition, which heirs come to want.
                arm(Step::SendRootSwap, dice.magnitude(0..=8), Duration::ZERO);
                world.until_sprung().await;
                (0..2).for_each(|_| arm(Step::SendSegmentRead, dice.between(0..=3), dice.millis(10..=900)));
            }
            pending::<Infallible>().await
        };
        let Either::Left((outcome, _)) = select(pin!(self.run_accept_loss(member)), pin!(slow_down)).await;
        outcome
    }

    pub async fn run_accept_loss(&self, member: MemberId) -> Result<(), String> {
        let pool = self.open_pool().await?;
        self.world.note(format_args!("ACCEPT LOSS"));
        match tenure_pool::accept_loss(&pool, member, None, lacks_data, format_member, accept_loss).await {
            // An old copy of a disk that was never written to since has lost nothing.
            Ok(()) | Err(AdminError::Invalid(_)) => Ok(()),
            Err(error) => Err(format!("the loss could not be accepted: {error}")),
        }
    }
}
