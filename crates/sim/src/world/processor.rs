//! What a thread's work costs, and the account of its time.
//!
//! A turn runs at one instant of the world. Within it, the thread's own time moves on by each cost: its clocks show that,
//! what it sends leaves that much later, and its next turn waits for the end. So queues, batches and time slices come about
//! as on a real core. See journal/simulated-processor.md.

use std::cell::{Cell, RefCell};
use std::io;
use std::time::Duration;

use tenure_host::hooks::Work;
use tenure_host::{Busyness, Direction, Instant, SocketId};

/// In nanoseconds. By default all work is free.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    pub turn: u64,
    pub receive: u64,
    pub send: u64,
    /// Received or sent.
    pub kibibyte: u64,
    pub verb: u64,
    pub request: u64,
    pub job: u64,
    pub load: u64,
    pub put: u64,
    pub merge: u64,
    pub entry: u64,
}

impl Costs {
    /// As on real nodes, where a cached `GET` takes about 2 µs and a `SET` 14, but each request counts as `weight` of them.
    /// A fleet is then as busy with that many times fewer requests, and its heartbeats cost no more than they really do.
    pub fn weighing(weight: u64) -> Costs {
        Costs {
            turn: 1000,
            receive: 2000,
            send: 6000,
            kibibyte: 250,
            verb: 500,
            request: 1000 * weight,
            job: 1000 * weight,
            load: 3000 * weight,
            put: 10_000 * weight,
            merge: 1500 * weight,
            entry: 25 * weight,
        }
    }

    fn of(&self, work: Work) -> u64 {
        match work {
            Work::Request => self.request,
            Work::Job => self.job,
            Work::Load => self.load,
            Work::Put => self.put,
            Work::Merge => self.merge,
            Work::Entry => self.entry,
            Work::Verb => self.verb,
        }
    }
}

/// Each thread has a core to itself.
#[derive(Default)]
pub struct Processor {
    pub costs: Cell<Costs>,
    /// In nanoseconds, like the next.
    spent_in_turn: Cell<u64>,
    spent_before: Cell<u64>,
    /// The true time at which the last turn's work is done.
    free_at: Cell<u64>,
    pub busyness: RefCell<Busyness>,
}

impl Processor {
    /// How far the thread is ahead of the world.
    pub fn spent_in_turn(&self) -> u64 {
        self.spent_in_turn.get()
    }

    pub fn free_at(&self) -> u64 {
        self.free_at.get()
    }

    pub fn time_running(&self) -> Duration {
        Duration::from_nanos(self.spent_before.get() + self.spent_in_turn.get())
    }

    fn take(&self, nanoseconds: u64) {
        self.spent_in_turn.update(|spent| spent + nanoseconds);
    }

    pub fn spend(&self, work: Work, count: usize) {
        self.take(self.costs.get().of(work) * count as u64);
    }

    /// Makes a `call` that returns how many bytes it moved, at the true time `now`.
    pub fn call(
        &self,
        socket: SocketId,
        direction: Direction,
        now: u64,
        call: impl FnOnce() -> io::Result<usize>,
    ) -> io::Result<usize> {
        let (costs, own_time) = (self.costs.get(), || Instant(now + self.spent_in_turn.get()));
        self.busyness.borrow_mut().call(socket, direction, own_time(), own_time, || {
            self.take(match direction {
                Direction::Read => costs.receive,
                Direction::Write => costs.send,
            });
            call().inspect(|&bytes| self.take(bytes as u64 * costs.kibibyte / 1024))
        })
    }

    pub fn end_turn(&self, now: u64, has_work_left: bool) {
        let spent = self.spent_in_turn.take() + self.costs.get().turn;
        self.spent_before.update(|before| before + spent);
        self.free_at.set(now + spent);
        self.busyness.borrow_mut().end_turn(Duration::from_nanos(spent), Duration::ZERO, has_work_left);
    }

    pub fn abandon_work(&self) {
        self.free_at.set(0);
    }

    /// A real thread times its turns by the clock, so one that loses its core in a turn seems busy meanwhile.
    pub fn note_pause(&self, now: u64, span: Duration) {
        if now < self.free_at.get() {
            self.busyness.borrow_mut().end_turn(span, Duration::ZERO, false);
        }
    }
}

#[cfg(test)]
mod tests;
