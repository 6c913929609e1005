//! A bandwidth cap on one direction of the node's link, on which short transfers go first.
//!
//! Connections take turns of at most a quantum. When several wait, the turn goes to the one that would finish
//! soonest if it had a small share of the link to itself. So a bulk transfer gets what the requests leave, and
//! a quantum now and then however busy they are.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, Signal, now, sleep_until, spawn};

const QUANTA_PER_SECOND: u64 = 4000;
/// Unused time that the link keeps, so that late timers do not lower its rate.
const BURST_NANOSECONDS: u64 = 2_000_000;
/// A waiting connection is passed by shorter ones for at most this many times its backlog's time on the link...
const PATIENCE: usize = 4;
/// ...where a backlog counts as at most this many quanta, so that no connection falls silent.
const LONGEST_BACKLOG: usize = 16;

pub struct Pacer {
    bits_per_second: u64,
    free_at: Cell<Instant>,
    /// By when each turn is due, and then by arrival.
    waiting: RefCell<BTreeMap<(Instant, u64), Rc<Turn>>>,
    arrivals: Cell<u64>,
    arrived: Signal,
}

#[derive(Default)]
struct Turn {
    bytes: usize,
    has_come: Cell<bool>,
    came: Signal,
}

impl Pacer {
    pub fn start(bits_per_second: u64) -> Rc<Pacer> {
        let pacer = Rc::new(Pacer {
            bits_per_second,
            free_at: Cell::default(),
            waiting: RefCell::default(),
            arrivals: Cell::default(),
            arrived: Signal::default(),
        });
        spawn(pacer.clone().deal_turns());
        pacer
    }

    pub fn quantum_bytes(&self) -> usize {
        (self.bits_per_second / 8 / QUANTA_PER_SECOND).clamp(256, 256 << 10) as usize
    }

    /// Returns when `bytes`, at most a quantum, may cross the link. The connection has `backlog` to move in all.
    pub async fn take_turn(&self, bytes: usize, backlog: usize) {
        if self.free_at.get() <= now() && self.waiting.borrow().is_empty() {
            return self.occupy(bytes);
        }
        let due = now() + self.time_for(PATIENCE * backlog.min(LONGEST_BACKLOG * self.quantum_bytes()));
        let turn = Rc::new(Turn { bytes, ..Turn::default() });
        self.arrivals.update(|count| count + 1);
        self.waiting.borrow_mut().insert((due, self.arrivals.get()), turn.clone());
        self.arrived.notify();
        turn.came.until(|| turn.has_come.get()).await;
    }

    async fn deal_turns(self: Rc<Self>) {
        loop {
            self.arrived.until(|| !self.waiting.borrow().is_empty()).await;
            if self.free_at.get() > now() {
                sleep_until(self.free_at.get()).await;
            }
            let (_, turn) = self.waiting.borrow_mut().pop_first().expect("only this task takes turns out");
            self.occupy(turn.bytes);
            turn.has_come.set(true);
            turn.came.notify();
        }
    }

    fn occupy(&self, bytes: usize) {
        let earliest = Instant(now().0.saturating_sub(BURST_NANOSECONDS));
        self.free_at.update(|free_at| free_at.max(earliest) + self.time_for(bytes));
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_nanos(bytes as u64 * 8_000_000_000 / self.bits_per_second)
    }
}
