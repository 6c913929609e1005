//! Faults that leave every node beating, and last until the fleet itself deals with them.

use std::time::Duration;

use futures_util::future::try_join;
use tenure_control::{Identity, State, View, inspect};
use tenure_host::sleep;

use super::bad_links::{PRELUDE, SPAN};
use super::cluster::Cluster;
use super::promises::SERVICE_DEADLINE;
use crate::world::{Death, MachineId};

const FOR_GOOD: Duration = Duration::from_secs(1000);
/// For a new planner to be elected, and then to do as it should.
const PLANNING_DEADLINE: Duration = Duration::from_secs(10);
const LOOK: Duration = Duration::from_millis(100);
const WATCH: &str = "control: a joiner began to watch a full board";
const VERDICT: &str = "control: a node was found unreachable";

pub fn is_on(machine: MachineId, identity: &Identity) -> bool {
    identity.address.starts_with(&format!("{}:", machine.ip()))
}

pub fn owns_any(view: &View, machine: MachineId) -> bool {
    let mut routes = (0..view.partitions() as u16).filter_map(|partition| view.route(partition));
    routes.any(|route| is_on(machine, &route.owner.identity))
}

impl Cluster {
    /// One node takes no connections, or joins so, or two nodes are cut from each other.
    pub async fn serves_while_a_node_is_unreachable(&self) -> Result<(), String> {
        let (world, dice, network) = (&self.world, &self.world.dice, &self.world.network);
        sleep(PRELUDE).await;
        let (_, fleet) = self.machines();
        let (kind, refuses) = (dice.pick(&["hidden", "isolated", "joiner", "pair"]), dice.one_in(2));
        let node = if kind == "joiner" { self.new_machine() } else { fleet[0] };
        world.note(format_args!("UNREACHABLE: {node:?}, {kind}, refuses {refuses}"));
        let cut_from = match kind {
            "isolated" => &fleet[1..],
            "pair" => &fleet[1..2],
            _ => &[],
        };
        for &other in cut_from {
            network.cut(world, node, other, FOR_GOOD);
            network.cut(world, other, node, FOR_GOOD);
        }
        if kind != "pair" {
            network.hide(world, node, refuses);
        }
        if kind == "joiner" {
            self.start_compute_node(Some(node));
        }
        let is_given_nothing = async {
            if kind != "joiner" {
                return Ok(());
            }
            let has_keys = self.plan_comes_to(SPAN, |view| owns_any(view, node)).await?;
            if has_keys { Err("the joiner was given keys".to_owned()) } else { Ok(()) }
        };
        let served = try_join(self.keeps_serving(self.watched_groups()), is_given_nothing).await;
        served.map_err(|failure| format!("while a node was unreachable ({kind}): {failure}"))?;
        // A third node speaks for both ends of a cut. Each new planner may have to judge again, but there is none.
        let verdicts = world.hooks.probes().get(VERDICT).copied().unwrap_or(0);
        if verdicts > u64::from(kind != "pair" || fleet.len() == 2) {
            return Err(format!("one fault ({kind}) had nodes found unreachable {verdicts} times"));
        }
        self.calm();
        let all_are_active = |view: &View| view.workers().all(|worker| worker.state == State::Active);
        let is_mended = self.plan_comes_to(PLANNING_DEADLINE, all_are_active).await?;
        if is_mended { Ok(()) } else { Err("a node was still shunned once it could be reached".into()) }
    }

    /// The planning thread stops, or its node reaches only one memory node. Then a node joins, and another leaves.
    pub async fn plans_while_the_planner_cannot(&self) -> Result<(), String> {
        let (world, dice) = (&self.world, &self.world.dice);
        sleep(PRELUDE).await;
        let view = inspect(&self.open_pool().await?).await.map_err(|error| error.to_string())?.view;
        let planner = view.planner().ok_or("there is no planner")?;
        let (planners, others): (Vec<_>, Vec<_>) =
            self.compute_nodes().into_iter().partition(|node| is_on(node.process.machine, &planner.identity));
        let process = &planners[0].process;
        if self.setup.members == 1 || dice.one_in(2) {
            world.note(format_args!("STUCK PLANNER: {} loses its planning thread", process.name));
            process.freeze_last_thread(world, FOR_GOOD);
        } else {
            world.note(format_args!("STUCK PLANNER: {} reaches one memory node", process.name));
            for member in &self.machines().0[1..] {
                world.network.cut(world, process.machine, *member, FOR_GOOD);
            }
            self.unlisted.set(Some(process.machine));
        }
        sleep(dice.millis(0..=3000)).await;
        let joiner = self.new_machine();
        self.start_compute_node(Some(joiner));
        let has_joined =
            |view: &View| view.workers().any(|it| is_on(joiner, &it.identity) && it.state == State::Active);
        let is_replaced =
            |view: &View| view.planner().is_some_and(|it| !is_on(process.machine, &it.identity));
        if !self.plan_comes_to(PLANNING_DEADLINE, |view| has_joined(view) && is_replaced(view)).await? {
            return Err("a planner that could not plan kept its post, or no node could join".into());
        }
        let leaver = dice.pick(&others);
        leaver.leave(world);
        match self.plan_comes_to(PLANNING_DEADLINE, |view| !owns_any(view, leaver.process.machine)).await? {
            true => Ok(()),
            false => Err("a leaver kept its keys after the planner was replaced".into()),
        }
    }

    /// A node waits for a cell while all disks, or all memory nodes, stall again and again, each time just after it has
    /// read the board.
    pub async fn evicts_nobody_from_a_full_board(&self) -> Result<(), String> {
        let (world, dice) = (&self.world, &self.world.dice);
        sleep(PRELUDE).await;
        let count = |probe| world.hooks.probes().get(probe).copied();
        // Meanwhile every count of beats has passed 32 bits.
        if count("control: a silent planner was replaced").is_some() {
            return Err("a planner was taken for silent before any fault".into());
        }
        let evictions = || count("control: evicted from the board");
        let (before, waiter) = (evictions(), self.new_machine());
        self.unlisted.set(Some(waiter));
        self.start_compute_node(Some(waiter));
        for _ in 0..6 {
            sleep(dice.millis(0..=2000)).await;
            let watches = count(WATCH);
            while count(WATCH) == watches {
                sleep(Duration::from_millis(5)).await;
            }
            let (span, stalls_disks) = (dice.millis(1500..=4000), dice.one_in(2));
            for node in self.memory_nodes() {
                match stalls_disks {
                    true => node.drive.stalled_until.set(world.now() + span),
                    false => node.process.borrow().iter().for_each(|process| process.freeze(world, span)),
                }
            }
            sleep(span).await;
        }
        sleep(SERVICE_DEADLINE).await;
        let waiters = self.compute_nodes().into_iter().filter(|node| node.process.machine == waiter);
        waiters.for_each(|node| node.process.kill(world, Death::Kill));
        if count("control: a planner resigned").is_some() {
            Err("a planner resigned, though nothing was wrong with it".into())
        } else if evictions() == before {
            Ok(())
        } else {
            Err("a live worker lost its cell to one that waited".into())
        }
    }

    /// Whether the plan is ever as `is_so` says, within `span`.
    pub async fn plan_comes_to(&self, span: Duration, is_so: impl Fn(&View) -> bool) -> Result<bool, String> {
        let (pool, deadline) = (self.open_pool().await?, self.world.now() + span);
        while self.world.now() < deadline {
            if is_so(&inspect(&pool).await.map_err(|error| error.to_string())?.view) {
                return Ok(true);
            }
            sleep(LOOK).await;
        }
        Ok(false)
    }
}
