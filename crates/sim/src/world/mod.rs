//! Machines, a network and disks, driven by one queue of events on one thread.
//!
//! The world knows nothing of Tenure but the [`tenure_host::Host`] that it gives each simulated thread. All
//! order comes from the queue and all chance from the dice, so a seed replays exactly.

mod disk;
mod health;
mod hooks;
mod network;
mod process;
mod processor;
mod trace;
mod trap;

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fmt::Display;
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

pub use disk::{Drive, Mounted, Platters};
pub use hooks::{Hooks, RIVALS};
pub use network::{BadLink, Network, Weather};
pub use process::{Clock, Death, MachineId, Process};
pub use processor::Costs;
pub use trap::{Effect, Step, Trap};

use crate::dice::Dice;
use network::PipeId;
use process::{Thread, ThreadId};

/// What the wall clocks would read at time zero, if they were right.
pub const WALL_ORIGIN_MS: u64 = 1_800_000_000_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    Turn(ThreadId),
    Delivery(PipeId),
}

pub struct World {
    pub dice: Dice,
    pub hooks: Hooks,
    pub health: health::Health,
    pub network: Network,
    /// True time, in nanoseconds.
    now: Cell<u64>,
    queue: RefCell<BinaryHeap<Reverse<(u64, Due)>>>,
    events: Cell<u64>,
    /// A run that takes more is spinning.
    pub most_events: Cell<u64>,
    threads: RefCell<Vec<Rc<Thread>>>,
    /// The threads that are inside a turn. All but the last are paused there.
    running: RefCell<Vec<Rc<Thread>>>,
    doorbells: Arc<Mutex<Vec<ThreadId>>>,
    traps: RefCell<Vec<Trap>>,
    /// While set, no process is paused and no data is held back.
    calm: Cell<bool>,
    verdict: RefCell<Option<Result<(), String>>>,
    tracing: bool,
}

impl World {
    pub fn new(dice: Dice, hooks: Hooks, weather: Weather, tracing: bool) -> Rc<World> {
        Rc::new(World {
            dice,
            hooks,
            health: health::Health::default(),
            network: Network::new(weather),
            now: Cell::new(0),
            queue: RefCell::default(),
            events: Cell::new(0),
            most_events: Cell::new(30_000_000),
            threads: RefCell::default(),
            running: RefCell::default(),
            doorbells: Arc::default(),
            traps: RefCell::default(),
            calm: Cell::new(false),
            verdict: RefCell::default(),
            tracing,
        })
    }

    pub fn now(&self) -> Duration {
        Duration::from_nanos(self.now.get())
    }

    pub fn wall_ms(&self) -> u64 {
        WALL_ORIGIN_MS + self.now.get() / 1_000_000
    }

    pub fn events(&self) -> u64 {
        self.events.get()
    }

    /// Ends the run. The first verdict stands.
    pub fn conclude(&self, verdict: Result<(), String>) {
        self.note(format_args!("verdict: {verdict:?}"));
        self.verdict.borrow_mut().get_or_insert(verdict);
    }

    pub fn fail(&self, reason: impl Display) {
        self.conclude(Err(reason.to_string()));
    }

    /// Runs until there is a verdict, then destroys every process.
    pub fn run(self: &Rc<World>) -> Result<(), String> {
        let _subscriber = trace::subscribe(self.tracing);
        hooks::install(Some(self));
        self.run_while(|| true);
        for thread in self.threads.take() {
            thread.process.abandon();
            thread.destroy(self);
        }
        hooks::install(None);
        self.traps.take();
        self.verdict.take().expect("the loop ends with a verdict")
    }

    /// Ends every pause, cut and delay that is in force, and disarms the traps.
    pub fn set_calm(&self, calm: bool) {
        self.calm.set(calm);
        if calm {
            self.traps.take();
            self.network.heal(self);
            let threads = self.threads.borrow();
            let runs_on =
                |machine| threads.iter().any(|it| it.process.machine == machine && it.process.is_alive());
            self.health.mend(self.now(), runs_on);
            threads.iter().for_each(|thread| thread.thaw(self));
        }
    }

    pub fn is_calm(&self) -> bool {
        self.calm.get()
    }

    /// Drops the running thread's runtime when this turn is over.
    pub fn exit_thread(&self) {
        self.running.borrow().last().inspect(|thread| thread.exited.set(true));
    }

    fn is_running_thread_alive(&self) -> bool {
        self.running.borrow().last().is_some_and(|thread| thread.process.is_alive())
    }

    /// True time for the running thread, which is ahead by the work that it has done in this turn.
    fn own_time(&self) -> u64 {
        self.now.get() + self.running.borrow().last().map_or(0, |thread| thread.processor.spent_in_turn())
    }

    fn schedule(&self, time: u64, due: Due) {
        self.queue.borrow_mut().push(Reverse((time, due)));
    }

    fn thread(&self, id: ThreadId) -> Rc<Thread> {
        self.threads.borrow()[id].clone()
    }

    /// Re-entered by a thread that pauses in the middle of a turn.
    fn run_while(self: &Rc<World>, unfinished: impl Fn() -> bool) {
        while self.verdict.borrow().is_none() && unfinished() {
            let rung = std::mem::take(&mut *self.doorbells.lock().expect("only this thread locks it"));
            for id in rung {
                self.thread(id).post(self, tenure_host::Event::WakeHandle);
            }
            let next = self.queue.borrow_mut().pop();
            let Some(Reverse((time, due))) = next else { return self.fail("every thread waits for ever") };
            self.now.set(time.max(self.now.get()));
            self.events.set(self.events.get() + 1);
            match due {
                _ if self.events.get() > self.most_events.get() => self.fail("something spins"),
                Due::Turn(id) => self.thread(id).turn(self, time),
                Due::Delivery(pipe) => self.network.deliver(self, pipe),
            }
        }
    }
}
