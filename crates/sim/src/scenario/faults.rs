//! Faults that may cost time, and never an answer or a stored byte.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::sleep;

use super::cluster::{Cluster, MemoryNode};
use super::drills::{Actor, Cues};
use super::setup::Theme;
use crate::world::{Death, Effect, MachineId, Step, Trap};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Join,
    Leave,
    KillCompute,
    KillFleet,
    FreezeCompute,
    /// Its clients still reach it.
    CutFromPool,
    CutOneWay,
    ResetConnections,
    JumpWallClock,
    PauseAtStep,
    DieAtStep,
    DelayVerb,
    DelayRootSwap,
    /// The root changes at once, and the worker that changed it hears late.
    DelayRootReply,
    /// A claim or a revocation.
    DelayLeaseSwap,
    DelayRead,
    /// The verb arrives at once, and its connection breaks.
    LoseReply,
    KillMemory,
    KillMemoryAtStep,
    FreezeMemory,
    StallDisk,
    FailSync,
    PowerCut,
    AddMember,
    /// Only with two copies, and always the same node.
    RollBack,
    /// A worker dies or pauses at a step of settling, cutting or repairing.
    Interrupt,
    /// That node again, although it may be running.
    DeclareLost,
    /// A compute node is frozen, and its monotonic clock does not count the pause.
    StopClock,
    /// One memory node, or each, stops again and again, too briefly for a log to leave it.
    Stutter,
}

pub const TWO_COPY_FAULTS: [Fault; 5] =
    [Fault::RollBack, Fault::RollBack, Fault::Interrupt, Fault::DeclareLost, Fault::StopClock];

/// With repeats for weight.
pub const FAULTS: [Fault; 31] = {
    use Fault::*;
    [
        Join,
        Join,
        Leave,
        Leave,
        KillCompute,
        KillFleet,
        FreezeCompute,
        CutFromPool,
        CutFromPool,
        CutOneWay,
        ResetConnections,
        JumpWallClock,
        PauseAtStep,
        PauseAtStep,
        PauseAtStep,
        DieAtStep,
        DieAtStep,
        DelayVerb,
        DelayVerb,
        DelayVerb,
        DelayRootSwap,
        DelayLeaseSwap,
        DelayRead,
        LoseReply,
        KillMemory,
        KillMemoryAtStep,
        FreezeMemory,
        StallDisk,
        FailSync,
        PowerCut,
        AddMember,
    ]
};

const VERB_STEPS: [Step; 5] =
    [Step::Send, Step::SendWipe, Step::SendRootSwap, Step::SendSegmentSwap, Step::SendSegmentRead];
const OTHER_STEPS: [Step; 5] = [Step::Clock, Step::Random, Step::Receive, Step::RareBranch, Step::RareBranch];

impl Cluster {
    pub async fn make_trouble(self: &Rc<Self>, span: Duration) {
        let (dice, end) = (&self.world.dice, self.world.now() + span);
        self.world.set_calm(false);
        while self.world.now() < end {
            self.inflict(dice.pick(&self.setup.faults));
            let gap = if dice.one_in(3) { dice.millis(1..=400) } else { self.setup.mean_gap };
            sleep(gap.mul_f64(dice.between(0..=200) as f64 / 100.0)).await;
        }
    }

    fn inflict(self: &Rc<Self>, fault: Fault) {
        let (world, dice, network) = (&self.world, &self.world.dice, &self.world.network);
        let fleet = self.compute_nodes();
        if fleet.is_empty() {
            return;
        }
        let (compute, memory) = (dice.pick(&fleet), dice.pick(&self.memory_nodes()));
        let has_one_bad_node = self.setup.theme == Theme::BadNode;
        let memory = if has_one_bad_node { self.bad_node() } else { memory };
        let (process, machine) = (&compute.process, compute.process.machine);
        let span = if dice.one_in(3) { dice.millis(1..=500) } else { dice.millis(500..=4000) };
        let death = dice.pick(&[Death::Kill, Death::Kill, Death::PowerLoss]);
        let fleet_machines = || fleet.iter().map(|node| node.process.machine).collect::<Vec<_>>();
        let delay = || dice.pick(&[Effect::Delay(span), Effect::DelayReply(span), Effect::Strand(span)]);
        let any_step = || dice.pick(&[VERB_STEPS, OTHER_STEPS].concat());
        world.note(format_args!(
            "FAULT {fault:?} ({}, memory{}, {span:?}, {death:?})",
            process.name, memory.machine.0
        ));
        match fault {
            Fault::Join => (0..dice.between(1..=2)).for_each(|_| self.start_compute_node(None)),
            Fault::Leave => fleet
                .iter()
                .filter(|node| node.process.machine == machine || dice.one_in(4))
                .for_each(|node| node.leave(world)),
            Fault::KillCompute => process.kill(world, death),
            Fault::KillFleet => fleet.iter().for_each(|node| node.process.kill(world, death)),
            Fault::FreezeCompute => process.freeze(world, span),
            Fault::CutFromPool => {
                for member in self.memory_nodes() {
                    self.cut_either_way(machine, member.machine, span);
                }
            }
            Fault::CutOneWay => {
                self.cut_either_way(
                    machine,
                    dice.pick(&[memory.machine, dice.pick(&fleet_machines())]),
                    span,
                );
            }
            Fault::ResetConnections => network.reset_connections(world, machine, dice.pick(&[1, 3]), span),
            Fault::JumpWallClock => process.clock.wall_skew_ms.set(self.draw_wall_skew()),
            Fault::PauseAtStep => {
                let effect = dice.pick(&[Effect::PauseThread(span), Effect::PauseProcess(span)]);
                self.arm(fleet_machines(), any_step(), effect);
            }
            Fault::DieAtStep => self.arm(fleet_machines(), any_step(), Effect::Die(death)),
            Fault::DelayVerb => self.arm(fleet_machines(), dice.pick(&VERB_STEPS), delay()),
            Fault::DelayRootSwap => self.arm(fleet_machines(), Step::SendRootSwap, delay()),
            Fault::DelayRootReply => {
                self.arm(fleet_machines(), Step::SendRootSwap, Effect::DelayReply(span / 8))
            }
            Fault::DelayLeaseSwap => self.arm(fleet_machines(), Step::SendLeaseSwap, delay()),
            Fault::DelayRead => self.arm(
                fleet_machines(),
                Step::SendSegmentRead,
                dice.pick(&[Effect::Delay, Effect::DelayReply])(span / 4),
            ),
            Fault::LoseReply => {
                self.arm(fleet_machines(), dice.pick(&VERB_STEPS), Effect::Strand(Duration::ZERO))
            }
            Fault::KillMemory => memory.kill(world, death),
            Fault::KillMemoryAtStep => {
                let step = dice.pick(&[Step::DiskWrite, Step::DiskWrite, Step::Send, Step::RareBranch]);
                self.arm(vec![memory.machine], step, Effect::Die(dice.pick(&[death, Death::PowerLoss])));
            }
            Fault::FreezeMemory => {
                memory.process.borrow().iter().for_each(|process| process.freeze(world, span))
            }
            Fault::StallDisk => memory.drive.stalled_until.set(world.now() + span),
            Fault::FailSync => memory.drive.fails_next_write.set(true),
            Fault::PowerCut if has_one_bad_node => memory.kill(world, Death::PowerLoss),
            Fault::PowerCut => self.memory_nodes().iter().for_each(|node| node.kill(world, Death::PowerLoss)),
            Fault::AddMember if self.memory_nodes().len() == self.setup.members => {
                for _ in 0..self.setup.pool.copies {
                    tenure_host::spawn(self.clone().add_member(self.add_memory_node().address()));
                }
            }
            Fault::AddMember => {}
            Fault::Interrupt => {
                let effect = dice.pick(&[Effect::Die(death), Effect::PauseProcess(span)]);
                self.arm(vec![MachineId::ANY], Step::Milestone, effect);
            }
            Fault::DeclareLost => self.give_up_on_the_bad_node(),
            Fault::StopClock => {
                self.clocks_stopped.update(|total| total + span);
                process.stop_clock(world, span);
            }
            Fault::RollBack => self.roll_back_soon(),
            Fault::Stutter => {
                let victims = if dice.one_in(2) { vec![memory] } else { self.memory_nodes() };
                victims.into_iter().for_each(|node| tenure_host::spawn(self.clone().stutter(node, span)));
            }
        }
    }

    async fn stutter(self: Rc<Self>, node: Rc<MemoryNode>, span: Duration) {
        let (world, dice, end) = (&self.world, &self.world.dice, self.world.now() + span);
        while world.now() < end && !world.is_calm() {
            let stop = dice.millis(5..=80);
            match dice.below(3) {
                0 => node.process.borrow().iter().for_each(|process| process.freeze(world, stop)),
                1 => node.drive.stalled_until.set(world.now() + stop),
                _ => world.network.cut(world, MachineId::ANY, node.machine, stop),
            }
            sleep(stop + dice.millis(10..=150)).await;
        }
    }

    fn cut_either_way(&self, one: MachineId, other: MachineId, span: Duration) {
        let (from, to) = self.world.dice.pick(&[(one, other), (other, one)]);
        self.world.network.cut(&self.world, from, to, span);
    }

    fn arm(&self, machines: Vec<MachineId>, step: Step, effect: Effect) {
        let most_spared = match step {
            Step::SendWipe | Step::SendLeaseSwap | Step::SendRootSwap | Step::RareBranch => 4,
            Step::Milestone => 1,
            _ => 200,
        };
        self.world.arm(Trap { machines, step, spared: self.world.dice.magnitude(0..=most_spared), effect });
    }

    /// As an operator would: again and again until it works. It runs on a machine of its own, where it may be killed.
    async fn add_member(self: Rc<Self>, address: String) {
        loop {
            let address = address.clone();
            let add = async move |operator: Actor| match tenure_pool::add_member(
                &operator.pool,
                &address,
                None,
                tenure_partition::format_member,
            )
            .await
            {
                Ok(_) | Err(tenure_pool::AdminError::Invalid(_)) => Ok(()),
                Err(error) => Err(error.into()),
            };
            let Err(failure) = self.cast(&Cues::default(), add).await else { return };
            self.world.note(format_args!("add_member: {failure}"));
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// Disables one compute node until the next calm, if another can take its place.
    pub fn inflict_lasting_fault(&self) {
        let (world, dice, fleet) = (&self.world, &self.world.dice, self.staying_nodes());
        if fleet.len() < 2 {
            return;
        }
        let (process, span) = (dice.pick(&fleet).process.clone(), Duration::from_secs(1000));
        let cut_from = match dice.below(3) {
            _ if self.setup.spills => Vec::from_iter(self.memory_nodes().pop()),
            0 => Vec::new(),
            1 => self.memory_nodes(),
            _ => vec![dice.pick(&self.memory_nodes())],
        };
        let members: Vec<MachineId> = cut_from.iter().map(|node| node.machine).collect();
        world.note(format_args!("LASTING FAULT: {} is frozen, or cut from {members:?}", process.name));
        if members.is_empty() {
            process.freeze(world, span);
        }
        members.into_iter().for_each(|member| self.cut_either_way(process.machine, member, span));
        self.unlisted.set(Some(process.machine));
        self.supervise();
    }

    /// Ends every fault but the ailments of memory nodes, and restarts what is down.
    pub fn calm(&self) {
        self.end_faults();
        if self.staying_nodes().is_empty() {
            self.start_compute_node(None);
        }
    }

    pub fn end_faults(&self) {
        self.world.note(format_args!("CALM"));
        self.world.set_calm(true);
        self.unlisted.take();
        for node in self.memory_nodes() {
            node.drive.stalled_until.take();
            node.drive.fails_next_write.take();
            self.keep_ailing(&node);
        }
        self.supervise();
    }
}
