//! The evening's events, and the measuring of each.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{sleep, spawn};

use super::{Evening, FEWEST_NODES, KEYS, MOST_NODES, Phase, ZONES, zone_of};
use crate::scenario::cluster::{Cluster, ComputeNode};
use crate::workload::{Crowd, Manners, PROMPT};
use crate::world::{Clock, Costs, Death, Process, World};

pub const CALLERS: usize = 4;
const WITHHELD_SPELL: Duration = Duration::from_millis(30);
const PERSISTENCE: Duration = Duration::from_secs(5);
/// In seconds, like the next: how long a change of the load takes.
const RAMP: u32 = 2;
/// For the moves that follow an event. Only a planner that never rests takes so long.
const LONGEST_PHASE: u32 = 12;
/// At the count of moves, each second.
const LOOKS: u32 = 10;
const SECOND: Duration = Duration::from_secs(1);

pub(super) struct Stage {
    pub cluster: Rc<Cluster>,
    pub evening: Evening,
    pub crowd: Rc<Crowd>,
    /// The compute nodes that should serve.
    present: RefCell<Vec<Rc<ComputeNode>>>,
}

impl Cluster {
    /// The world stays calm, so the only faults are the evening's own.
    pub async fn pass_an_evening(self: &Rc<Self>, evening: Evening) -> Result<(), String> {
        self.world.most_events.update(|most| most * 400 / evening.weight);
        self.load().await?;
        let patience = Duration::from_millis(evening.patience_ms);
        let manners = Manners { writes_percent: evening.writes as usize, patience, persistence: PERSISTENCE };
        let crowd = Crowd::new(self.workload.clone(), KEYS, manners);
        for machine in (0..CALLERS).map(|_| self.new_machine()) {
            let caller = Process::new(format!("caller{}", machine.0), machine, Clock::default());
            caller.spawn_thread(&self.world, crowd.clone().call());
        }
        Stage { cluster: self.clone(), evening, crowd: crowd.clone(), present: RefCell::default() }
            .play()
            .await;

        crowd.requests_per_second.set(0.0);
        while crowd.unfinished.get() > 0 {
            sleep(PROMPT).await;
        }
        self.phases.borrow_mut().iter_mut().for_each(|phase| phase.count(&crowd.fates.borrow()));
        self.place_the_pool(Evening::USUAL);
        self.survives_a_blackout().await
    }

    fn place_the_pool(&self, evening: Evening) {
        for node in self.memory_nodes() {
            self.world.network.move_away(node.machine, Duration::from_micros(evening.pool_delay_us) / 2);
            self.world.network.jitter(node.machine, Duration::from_micros(evening.pool_jitter_us) / 2);
        }
    }
}

/// As `tests/known-bugs/harness/wire.c` does to real nodes.
async fn hold_up_packets(world: Rc<World>, process: Rc<Process>, mean: Duration) {
    let around = |mean: Duration| mean.mul_f64(-world.dice.fraction().ln());
    while process.is_alive() {
        sleep(around(SECOND)).await;
        let span = around(mean).min(5 * mean);
        world.network.hold_up(&world, process.machine, span);
        sleep(span).await;
    }
}

impl Stage {
    async fn play(&self) {
        let (cluster, evening) = (&self.cluster, self.evening);
        let mut costs = Costs::weighing(evening.weight);
        costs.kibibyte = evening.member_rate.map_or(costs.kibibyte, |kilobytes| 1_024_000_000 / kilobytes);
        cluster.place_the_pool(evening);
        for node in cluster.memory_nodes() {
            node.process.borrow().iter().for_each(|it| self.charge(it, costs, evening.withheld_from_pool));
        }
        self.admit(0);
        self.ramp_to(FEWEST_NODES);
        sleep((RAMP + 1) * SECOND).await;
        self.watch("afternoon", 2..=2).await;
        if let Some(rate) = evening.hot_rate {
            return self.heat_one_key(rate).await;
        }
        match evening.burst {
            Some(load) => self.burst(load).await,
            None => {
                self.start_nodes(MOST_NODES - FEWEST_NODES);
                self.ramp_to(MOST_NODES);
                self.watch("growth", RAMP + 2..=LONGEST_PHASE).await;
                self.watch("peak", evening.peak_seconds..=evening.peak_seconds).await;
                if !evening.stays_at_peak {
                    if !evening.has_no_faults {
                        self.fail().await;
                    }
                    self.shrink().await;
                }
            }
        }
        self.watch("night", 2..=2).await;
    }

    async fn burst(&self, load: u32) {
        let usual = self.crowd.requests_per_second.replace(self.rate_of_a_caller(FEWEST_NODES, load));
        self.watch("burst", 3..=3).await;
        self.crowd.requests_per_second.set(usual);
        self.watch("aftermath", 3..=3).await;
        self.watch("recovery", 3..=3).await;
    }

    async fn fail(&self) {
        let (cluster, world, evening) = (&self.cluster, &self.cluster.world, self.evening);
        self.take_any().process.kill(world, Death::Kill);
        self.watch("kill", 2..=LONGEST_PHASE).await;
        self.start_nodes(1);
        self.watch("new node", 2..=LONGEST_PHASE).await;

        self.stop_for_a_while(vec![self.take_any()], 2, ["freeze", "thaw"]).await;
        if evening.loses_a_zone {
            let (zone, seconds) = (world.dice.below(ZONES.len()), 5);
            for node in cluster.memory_nodes().iter().skip(zone).step_by(ZONES.len()) {
                node.process.borrow().iter().for_each(|process| process.freeze(world, seconds * SECOND));
            }
            let is_there = |node: &mut Rc<ComputeNode>| zone_of(node.process.machine) == ZONES[zone];
            let lost = self.present.borrow_mut().extract_if(.., is_there).collect();
            self.stop_for_a_while(lost, seconds, ["zone lost", "zone back"]).await;
        }
    }

    async fn shrink(&self) {
        self.ramp_to(FEWEST_NODES);
        self.watch("ebb", RAMP..=RAMP).await;
        (FEWEST_NODES..MOST_NODES).for_each(|_| self.take_any().leave(&self.cluster.world));
        self.watch("shrink", 2..=LONGEST_PHASE).await;
    }

    async fn stop_for_a_while(
        &self,
        nodes: Vec<Rc<ComputeNode>>,
        seconds: u32,
        [away, back]: [&'static str; 2],
    ) {
        nodes.iter().for_each(|node| node.process.freeze(&self.cluster.world, seconds * SECOND));
        self.watch(away, seconds..=seconds).await;
        self.present.borrow_mut().extend(nodes);
        self.watch(back, 2..=LONGEST_PHASE).await;
    }

    fn charge(&self, process: &Rc<Process>, costs: Costs, withheld_percent: u32) {
        let (world, process) = (self.cluster.world.clone(), process.clone());
        process.set_costs(&world, costs);
        if self.evening.hold_up_ms > 0 {
            spawn(hold_up_packets(
                world.clone(),
                process.clone(),
                Duration::from_millis(self.evening.hold_up_ms),
            ));
        }
        spawn(async move { process.withhold_processor(&world, withheld_percent, WITHHELD_SPELL).await });
    }

    fn admit(&self, first: usize) {
        for (earlier, node) in self.cluster.compute_nodes().into_iter().enumerate().skip(first) {
            self.charge(
                &node.process,
                Costs::weighing(self.evening.weight_of(earlier)),
                self.evening.withheld,
            );
            self.present.borrow_mut().push(node);
        }
    }

    pub fn start_nodes(&self, count: usize) {
        let before = self.cluster.compute_nodes().len();
        (0..count).for_each(|_| self.cluster.start_compute_node(None));
        self.admit(before);
    }

    fn take_any(&self) -> Rc<ComputeNode> {
        let present = &mut *self.present.borrow_mut();
        present.remove(self.cluster.world.dice.below(present.len()))
    }

    fn rate_of_a_caller(&self, nodes: usize, load: u32) -> f64 {
        self.evening.requests_per_second(nodes, load) / CALLERS as f64
    }

    /// To the load that suits so many nodes.
    fn ramp_to(&self, nodes: usize) {
        const STEPS: u32 = 100;
        let (crowd, goal) = (self.crowd.clone(), self.rate_of_a_caller(nodes, self.evening.load));
        let step = (goal - crowd.requests_per_second.get()) / f64::from(STEPS);
        spawn(async move {
            for _ in 0..STEPS {
                crowd.requests_per_second.update(|rate| rate + step);
                sleep(RAMP * SECOND / STEPS).await;
            }
        });
    }

    /// From now on, for the nodes that are present, and no others, to have partitions.
    fn necessary_moves(&self) -> u64 {
        let owners = self.cluster.world.health.owners.borrow();
        let present = BTreeSet::from_iter(self.present.borrow().iter().map(|node| node.process.machine));
        let newcomers = present.difference(&owners.values().copied().collect()).count();
        let orphans = owners.values().filter(|owner| !present.contains(owner)).count();
        orphans.max(newcomers * owners.len() / present.len()) as u64
    }

    /// Measures a phase that begins now. It goes on until no move is necessary, and none has been made for a second.
    pub async fn watch(&self, name: &'static str, seconds: RangeInclusive<u32>) {
        let (cluster, world, health) = (&self.cluster, &self.cluster.world, &self.cluster.world.health);
        world.note(format_args!("PHASE: {name}"));
        let members = Vec::from_iter(cluster.memory_nodes().iter().map(|node| node.machine));
        let moves = || health.handovers.get() + health.takeovers.get();
        let counts = || [moves(), health.takeovers.get(), world.network.bytes_of(&members)];
        let running =
            || Vec::from_iter(self.present.borrow().iter().map(|it| it.process.time_running(world)));
        let (began, before, necessary_moves) = (world.now(), counts(), self.necessary_moves());
        let (mut ran_before, mut progress) = (Vec::new(), Vec::new());
        for second in 1..=*seconds.end() {
            let moves_before = moves();
            ran_before = running();
            for _ in 0..LOOKS {
                sleep(SECOND / LOOKS).await;
                progress.push(moves() - before[0]);
            }
            if seconds.contains(&second) && moves() == moves_before && self.necessary_moves() == 0 {
                break;
            }
        }
        let percent = |(now, then): (Duration, Duration)| (now - then).as_millis() as u32 / 10;
        let (percents, after) =
            (Vec::from_iter(running().into_iter().zip(ran_before).map(percent)), counts());
        let [moves, takeovers, pool_bytes] = std::array::from_fn(|at| after[at] - before[at]);
        let looks = progress.partition_point(|&moves| 10 * moves < 9 * necessary_moves);
        cluster.phases.borrow_mut().push(Phase {
            name,
            span: began..world.now(),
            nodes: percents.len(),
            moves,
            takeovers,
            necessary_moves,
            moving_time: SECOND / LOOKS * (looks as u32 + u32::from(necessary_moves > 0)),
            is_dealt: self.necessary_moves() == 0,
            pool_bytes,
            mean_running_percent: percents.iter().sum::<u32>() / percents.len() as u32,
            most_running_percent: percents.into_iter().max().unwrap_or(0),
            ..Phase::default()
        });
    }
}
