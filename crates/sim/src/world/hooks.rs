//! The simulator's side of [`tenure_host::hooks`].

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use tenure_host::hooks::{Observer, Work};

use super::{Step, World};
use crate::hook_names::is_milestone;

pub const RIVALS: &str = "control: a rival takes a partition";
const PROVOKED_ODDS: usize = 10;

#[derive(Default)]
pub struct Hooks {
    pub sabotage: RefCell<Option<String>>,
    probes: RefCell<BTreeMap<&'static str, u64>>,
    pub interrupted: RefCell<BTreeSet<&'static str>>,
    /// Each site's odds, drawn when it is first asked. Most sites are off in most runs.
    provocations: RefCell<BTreeMap<&'static str, Option<usize>>>,
}

impl Hooks {
    pub fn new(sabotage: Option<&str>, provoked: &[&'static str]) -> Hooks {
        let provocations = RefCell::new(provoked.iter().map(|&name| (name, Some(PROVOKED_ODDS))).collect());
        Hooks { sabotage: sabotage.map(str::to_owned).into(), provocations, ..Hooks::default() }
    }

    pub fn has_reached(&self, probe: &str) -> bool {
        self.probes.borrow().contains_key(probe)
    }

    pub fn probes(&self) -> BTreeMap<&'static str, u64> {
        self.probes.borrow().clone()
    }
}

struct Watcher(Rc<World>);

impl Observer for Watcher {
    fn probe(&self, name: &'static str) {
        let world = &self.0;
        world.note(format_args!("probe: {name}"));
        let count = *world.hooks.probes.borrow_mut().entry(name).and_modify(|count| *count += 1).or_insert(1);
        world.step(Step::Probe(name));
        // A fault is most telling just after a rare branch, so common ones seldom count as steps.
        if world.dice.one_in(count as usize) {
            world.step(Step::RareBranch);
            if is_milestone(name) {
                world.pass_milestone(name);
            }
        }
    }

    fn provoke(&self, name: &'static str) -> bool {
        let dice = &self.0.dice;
        let mut provocations = self.0.hooks.provocations.borrow_mut();
        let odds =
            provocations.entry(name).or_insert_with(|| dice.one_in(5).then(|| dice.pick(&[10, 30, 100])));
        let is_provoked = !self.0.calm.get() && odds.is_some_and(|odds| dice.one_in(odds));
        if is_provoked && name == RIVALS {
            self.0.health.harm_all(self.0.now());
        }
        is_provoked
    }

    fn sabotaged(&self, rule: &'static str) -> bool {
        self.0
            .hooks
            .sabotage
            .borrow()
            .as_deref()
            .is_some_and(|rules| rules.split('+').any(|broken| broken == rule))
    }

    fn spend(&self, work: Work, count: usize) {
        self.0.running.borrow().last().inspect(|thread| thread.processor.spend(work, count));
    }

    /// These counts pass 32 bits unnoticed, so every run can take them there.
    fn is_near_limit(&self, counter: &'static str) -> bool {
        ["log segments", "beats"].contains(&counter)
    }
}

thread_local! {
    static INSTALLED: RefCell<Option<Rc<World>>> = const { RefCell::new(None) };
}

pub fn install(world: Option<&Rc<World>>) {
    INSTALLED.set(world.cloned());
    tenure_host::hooks::observe(world.map(|world| Rc::new(Watcher(world.clone())) as Rc<dyn Observer>));
}

pub fn installed() -> Option<Rc<World>> {
    INSTALLED.with_borrow(Clone::clone)
}
