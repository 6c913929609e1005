//! One run, from `init` to the last check.

mod ailing_fleet;
mod bad_links;
mod bad_node;
mod cluster;
mod contest;
mod damage;
mod drills;
mod evening;
mod faults;
#[cfg(test)]
mod lone_store;
mod migration;
mod promises;
mod raw_verbs;
mod recipe;
mod repair;
mod setup;
mod standing_order;
#[cfg(test)]
mod steering;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Arguments;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{sleep, spawn};
use tenure_pool::MemberId;
use tenure_verbs::Secrets;

use crate::dice::Dice;
use crate::workload::{Client, Habits, Workload};
use crate::world::{Clock, Hooks, MachineId, Process, World};
use cluster::Cluster;
pub use evening::{Evening, EveningReport, Phase};
pub use recipe::Recipe;
use setup::{Setup, Theme};

const OPERATOR_MACHINE: MachineId = MachineId(u16::MAX);
/// By then a log has recorded that its last batch is saved, and no heir appends that again (C6).
const QUIET_LOG: Duration = Duration::from_millis(300);
/// No run that is making progress lasts this long.
const LONGEST_RUN: Duration = Duration::from_secs(180);

#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub seed: u64,
    /// `None` leaves it to the seed.
    pub recipe: Option<Recipe>,
    /// `None` leaves it to the seed. Some recipes allow only one number.
    pub copies: Option<u32>,
    /// The safety rules to break, joined by `+`.
    pub sabotage: Option<&'a str>,
    /// Whether to print the run's story.
    pub trace: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Report {
    pub seed: u64,
    pub recipe: Recipe,
    pub copies: u32,
    pub verdict: Result<(), String>,
    pub probes: BTreeMap<&'static str, u64>,
    /// The probes at which a fault struck.
    pub interrupted: BTreeSet<&'static str>,
    pub operations: usize,
    pub simulated: Duration,
    pub slowest_recovery: Duration,
    /// From owners that no fault had lately touched.
    pub takeovers_from_the_healthy: u64,
    pub events: u64,
    /// The dice's next roll, which differs between runs that differed anywhere.
    pub fingerprint: u128,
}

impl Run<'_> {
    pub fn new(seed: u64) -> Self {
        Run { seed, recipe: None, copies: None, sabotage: None, trace: false }
    }

    /// One that presses on the rule, and has yet to break it.
    pub fn exposing(seed: u64, rule: &str) -> Self {
        // A second copy would hide the breaks of some S rules.
        let copies = Some(if rule.starts_with(['C', 'H', 'M']) { 2 } else { 1 });
        Run { recipe: Some(Recipe::exposing(rule)), copies, ..Run::new(seed) }
    }

    /// The failure that the sabotage causes, if any. A seed that fails anyway shows nothing about the rule.
    pub fn expose(seed: u64, rule: &str) -> Option<String> {
        let (cover, broken) = (cover_of(rule), with_cover(rule));
        let run = Run { sabotage: cover, ..Run::exposing(seed, rule) };
        Run { sabotage: Some(&broken), ..run }
            .simulate()
            .verdict
            .err()
            .filter(|_| run.simulate().verdict.is_ok())
    }

    pub fn simulate(self) -> Report {
        let dice = Dice::new(self.seed);
        let drawn = if dice.one_in(4) { 1 } else { 2 };
        let copies = self.recipe.and_then(Recipe::only_copies).or(self.copies).unwrap_or(drawn);
        let mut setup = Setup::draw(&dice, copies);
        let drawn = match dice.below(100) {
            ..25 => Recipe::Mixed,
            roll => dice.pick(&Recipe::of_kind(copies, roll == 99)),
        };
        let recipe = self.recipe.unwrap_or(drawn);
        recipe.apply(&mut setup);
        let (cluster, verdict) = self.play(dice, setup, format_args!("{recipe:?}"));
        let Cluster { world, workload, .. } = &*cluster;
        Report {
            seed: self.seed,
            recipe,
            copies,
            verdict,
            probes: world.hooks.probes(),
            interrupted: world.hooks.interrupted.take(),
            operations: workload.operations(),
            simulated: world.now(),
            slowest_recovery: cluster.slowest_recovery.get(),
            takeovers_from_the_healthy: world.health.takeovers_from_the_healthy.get(),
            events: world.events(),
            fingerprint: world.dice.bits(),
        }
    }

    fn play(self, dice: Dice, setup: Setup, title: Arguments<'_>) -> (Rc<Cluster>, Result<(), String>) {
        let (groups, skew_ms) = (setup.draw_groups(&dice), setup.wall_skew_ms);
        let world = World::new(dice, Hooks::new(self.sabotage, &setup.provoked), setup.weather, self.trace);
        world.note(format_args!("{title} {setup:?}"));
        let workload = Rc::new(Workload::new(world.clone(), groups, setup.pool.copies));
        let cluster = Cluster::new(workload.clone(), setup);
        let directed = cluster.clone();
        Process::new("operator".into(), OPERATOR_MACHINE, Clock::default()).spawn_thread(
            &world,
            async move {
                let verdict = tenure_host::timeout(LONGEST_RUN, directed.direct()).await;
                directed.world.conclude(verdict.unwrap_or(Err("the run never ended".into())));
            },
        );
        let verdict = world.run();
        let skew_ms = skew_ms + cluster.clocks_stopped.get().as_millis() as u64;
        // A run that was cut short has requests outstanding, so its history is incomplete.
        let verdict = verdict.and_then(|()| workload.check(skew_ms, self.sabotage.is_none()));
        (cluster, verdict)
    }
}

/// A second guard, under which breaking this rule does no harm.
fn cover_of(rule: &str) -> Option<&'static str> {
    match rule {
        "S7.victim" => Some("S8.replay"),
        "C14.ignored" => Some("C14.counts"),
        "C3.look" => Some("C15"),
        _ => None,
    }
}

/// All that must be broken to expose the rule.
pub fn with_cover(rule: &str) -> String {
    cover_of(rule).map_or_else(|| rule.to_owned(), |cover| format!("{rule}+{cover}"))
}

/// Lets the operator stop the clients, and wait until each has recorded its last request.
type Shift = Rc<Cell<bool>>;

impl Cluster {
    async fn direct(self: &Rc<Self>) -> Result<(), String> {
        self.world.set_calm(true);
        self.start().await?;
        if let Some(drill) = self.setup.drill {
            return drill.play(self).await;
        }
        if self.setup.theme == Theme::Contest {
            return self.hold_a_contest().await;
        }
        if let Theme::Evening(evening) = self.setup.theme {
            return self.pass_an_evening(evening).await;
        }
        self.load().await?;
        if self.setup.has_two_copies() {
            sleep(QUIET_LOG).await;
            self.workload.journals.values_may_move.set(false);
        }
        let shift = Rc::new(Cell::new(true));
        (0..self.setup.clients).for_each(|_| self.start_client(shift.clone()));
        if self.setup.theme == Theme::FullPool {
            spawn(self.clone().fill_the_pool(shift.clone()));
        }
        if !self.setup.prelude.is_zero() {
            sleep(self.setup.prelude).await;
        }
        match self.setup.theme {
            Theme::Flapping => self.serves_while_links_flap().await?,
            Theme::Lossy => self.serves_while_packets_are_lost().await?,
            Theme::Split | Theme::SharedHome => self.serves_while_split().await?,
            Theme::LoneHome => self.serves_while_a_side_has_no_keeper().await?,
            Theme::Unreachable => self.serves_while_a_node_is_unreachable().await?,
            Theme::StuckPlanner => self.plans_while_the_planner_cannot().await?,
            Theme::FullBoard => self.evicts_nobody_from_a_full_board().await?,
            Theme::BadNode => self.serves_without_the_bad_node().await?,
            Theme::NodesInTurn => self.serves_while_nodes_fail_in_turn().await?,
            Theme::Losses => self.repairs_losses_in_turn().await?,
            Theme::StandingOrder => self.mends_itself().await?,
            Theme::Migrated => self.migrates_and_repairs().await?,
            _ => self.make_trouble(self.setup.trouble).await,
        }
        self.calm();
        self.serves_again().await?;
        self.ends_its_declaration().await;
        if self.setup.theme == Theme::Plain && self.world.dice.one_in(self.setup.lasting_fault_odds) {
            self.inflict_lasting_fault();
            self.serves_again().await?;
            self.calm();
        }
        let lost = match self.setup.theme {
            Theme::FlippedBits | Theme::OldDisk | Theme::EmptyDisk => self.damage_a_disk().await,
            _ => Vec::new(),
        };
        shift.set(false);
        while Rc::strong_count(&shift) > 1 {
            sleep(Duration::from_millis(10)).await;
        }
        if self.workload.damaged.get() {
            let is_beyond_repair = self.setup.theme == Theme::FlippedBits && self.cannot_start().await;
            self.reads_what_is_left().await?;
            return if is_beyond_repair { Ok(()) } else { self.accept_the_loss(&lost).await };
        }
        self.takes_writes_again().await?;
        if self.setup.has_two_copies() {
            self.survives_losing_a_node().await?;
        }
        if self.needs_repair() {
            if self.setup.theme == Theme::FlippedBits {
                // A check of copies looks only at their ends, so a disk that rots is replaced.
                self.bad_node().has_given_up.set(false);
                self.afflict(&self.bad_node(), bad_node::Ailment::Emptied);
            }
            self.repairs().await?;
            self.survives_losing_a_node().await?;
        }
        self.leaks_no_space().await?;
        self.survives_a_blackout().await?;
        // Every memory node has restarted, so not even S9's stranded frees may remain.
        self.accounts_for_its_space(|space| space.orphaned + space.stranded).await
    }

    /// Runs `test` in a calm world, on a new pool that has no keys.
    #[cfg(test)]
    fn without_compute_nodes(
        dice: Dice,
        setup: Setup,
        test: impl AsyncFnOnce(Rc<Cluster>) + 'static,
    ) -> Result<(), String> {
        let world = World::new(dice, Hooks::default(), setup.weather, false);
        let cluster =
            Cluster::new(Rc::new(Workload::new(world.clone(), Vec::new(), setup.pool.copies)), setup);
        cluster.is_fleet_stopped.set(true);
        Process::new("operator".into(), OPERATOR_MACHINE, Clock::default()).spawn_thread(
            &world,
            async move {
                cluster.world.set_calm(true);
                cluster.start().await.unwrap();
                test(cluster.clone()).await;
                cluster.world.conclude(Ok(()));
            },
        );
        world.run()
    }

    async fn start(self: &Rc<Self>) -> Result<(), String> {
        (0..self.setup.members).for_each(|_| drop(self.add_memory_node()));
        spawn(self.clone().supervise_forever());
        (0..self.setup.compute_nodes).for_each(|_| self.start_compute_node(None));
        sleep(Duration::from_millis(100)).await;
        let copies = if self.setup.theme == Theme::Migrated { 1 } else { self.setup.pool.copies };
        let options = tenure_pool::Options { copies, ..self.setup.pool.clone() };
        tenure_pool::init(&self.founders(), &Secrets::none(), &options, tenure_partition::found_member)
            .await
            .map_err(|error| format!("init failed: {error}"))?;
        spawn(self.clone().race_on_a_spare_word());
        let pool = self.open_pool().await?;
        let segment = |index| pool.segment_address(MemberId(0), index);
        self.world.network.landmarks.set((segment(0), segment(pool.layout().seat_pages())));
        Ok(())
    }

    fn start_client(self: &Rc<Self>, shift: Shift) {
        let dice = &self.world.dice;
        let habits = Habits {
            patience: dice.millis(200..=4000),
            longest_pipeline: dice.pick(&[1, 4, 16]),
            pause: dice.millis(self.setup.pause_ms.clone()),
            reads_percent: dice.pick(self.setup.reads_percents),
            stubborn: dice.one_in(self.setup.stubborn_odds),
            any_key: dice.one_in(self.setup.any_key_odds),
            ..Habits::default()
        };
        let (machine, busy_groups) = (self.new_machine(), self.setup.busy_groups as u64);
        let (world, mut client) = (self.world.clone(), Client::new(self.workload.clone(), habits));
        let (cluster, hot_percent) = (self.clone(), self.setup.hot_percent);
        let choose = move || match world.dice.below(100) {
            roll if roll < hot_percent => 0,
            roll if roll % 3 == 0 => world.dice.below(busy_groups as usize),
            _ => world.dice.magnitude(0..=busy_groups - 1) as usize,
        };
        Process::new(format!("client{}", machine.0), machine, Clock::default()).spawn_thread(
            &self.world,
            async move {
                while shift.get() {
                    // Thousands of unanswered writes would make the search for an order take hours.
                    match cluster.is_fleet_stopped.get() {
                        true => sleep(Duration::from_millis(10)).await,
                        false => client.act(&choose).await,
                    }
                }
            },
        );
    }

    fn ballast(&self) -> std::ops::Range<usize> {
        self.setup.still_groups().end..self.workload.groups.len()
    }

    async fn fill_the_pool(self: Rc<Self>, shift: Shift) {
        let mut client = Client::new(self.workload.clone(), Habits::default());
        for group in self.ballast().cycle().take_while(|_| shift.get()) {
            client.attempt(self.workload.write(group, 0)).await;
            sleep(Duration::from_millis(1)).await;
        }
    }
}
