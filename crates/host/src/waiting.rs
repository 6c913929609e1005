//! How a thread waits for its next events.
//!
//! Waking a sleeping core costs its waker several microseconds, and on a virtual machine the sleeper can take
//! a millisecond to run again. So a thread whose events have lately come close together keeps polling for a
//! moment before it sleeps. A lightly loaded thread never does. Nor does one whose work is being delayed on purpose,
//! unless it works half of the time anyway: then sleeping saves little, and costs much latency (journal/holding-frames.md).
//!
//! A busy thread always finds events, and the kernel would let it keep a shared core for milliseconds. So one
//! that polls gives way to any other thread after every turn.

use std::cell::{Cell, RefCell};
use std::io;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use rustix::event::epoll;
use rustix::time::Timespec;

use crate::cores::OwnCore;
use crate::{Busyness, Instant, latest_reading};

/// The longest that a thread polls, and the longest wait that counts as short.
const BRIEF: Duration = Duration::from_micros(250);
/// A thread that keeps the core for longer does not take turns, and giving way to it again would only starve this one.
const LONGEST_TURN: Duration = Duration::from_millis(2);
/// Giving way takes longer only if another thread has run.
const LONE_YIELD: Duration = Duration::from_micros(20);
/// One short wait earns one point and one long wait costs this many; a thread polls while it has half the most.
const LONG_WAIT_PENALTY: u32 = 4;
const MOST_POINTS: u32 = 64;
/// Several of a worker's ticks.
const EASE: Duration = Duration::from_millis(2);
/// The share of its time that a thread works is of about this long.
const RECENT: Duration = Duration::from_millis(20);

thread_local! {
    static EASY_UNTIL: Cell<Instant> = const { Cell::new(Instant(0)) };
    static IS_MOSTLY_IDLE: Cell<bool> = const { Cell::new(false) };
}

/// Says that this thread's work is being delayed on purpose, so that for a moment it need not poll.
pub fn take_it_easy() {
    EASY_UNTIL.set(latest_reading() + EASE);
}

/// Never on a simulated host.
#[inline]
pub fn is_taking_it_easy() -> bool {
    IS_MOSTLY_IDLE.get() && latest_reading() < EASY_UNTIL.get()
}

#[derive(Default)]
pub(crate) struct Waiter {
    points: u32,
    woke_at: Option<Instant>,
    recent_work: Duration,
    recent_waits: Duration,
    core: OwnCore,
}

impl Waiter {
    fn is_busy(&self) -> bool {
        self.points >= MOST_POINTS / 2 && !is_taking_it_easy()
    }

    fn note_round(&mut self, turn: Duration, wait: Duration) {
        self.points = match wait < BRIEF {
            true => MOST_POINTS.min(self.points + 1),
            false => self.points.saturating_sub(LONG_WAIT_PENALTY),
        };
        let fading = if self.recent_work + self.recent_waits > RECENT { 2 } else { 1 };
        self.recent_work = self.recent_work / fading + turn.min(RECENT);
        self.recent_waits = self.recent_waits / fading + wait.min(RECENT);
        IS_MOSTLY_IDLE.set(self.recent_work < self.recent_waits);
    }

    /// Returns when `ready` has events or `due` has come.
    pub fn wait(
        &mut self,
        poll: BorrowedFd<'_>,
        ready: &mut Vec<epoll::Event>,
        mut due: Option<Instant>,
        has_work_left: bool,
        busyness: &RefCell<Busyness>,
        now: impl Fn() -> Instant,
    ) -> io::Result<()> {
        let mut began = now();
        let turn = self.woke_at.map_or(Duration::ZERO, |then| began - then);
        let ended = began;
        if self.is_busy() {
            std::thread::yield_now();
            let yielded_at = std::mem::replace(&mut began, now());
            if began - yielded_at > LONGEST_TURN {
                self.points = 0;
            }
            self.core.keep(began, began - yielded_at > LONE_YIELD);
        } else if self.points == 0 && self.recent_work < self.recent_waits {
            self.core.give_up();
        }
        busyness.borrow_mut().end_turn(turn, began - ended, has_work_left);
        loop {
            let moment = now();
            let polls = self.is_busy() && moment - began < BRIEF;
            // mio's own wait rounds time-outs up to a millisecond.
            let patience = if polls { Some(Duration::ZERO) } else { due.map(|due| due - moment) };
            let patience = patience.and_then(|patience| Timespec::try_from(patience).ok());
            match epoll::wait(poll, rustix::buffer::spare_capacity(ready), patience.as_ref()) {
                Ok(_) => {}
                // As when the process has been stopped. S23: no turn begins without the events that came before it.
                Err(rustix::io::Errno::INTR) => {
                    due = Some(moment);
                    continue;
                }
                Err(error) => return Err(error.into()),
            }
            if !polls || !ready.is_empty() || due.is_some_and(|due| due <= moment) {
                break;
            }
            std::thread::yield_now();
        }
        let wait = *self.woke_at.insert(now()) - began;
        self.note_round(turn, wait);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{next_turn, os, time_behind};

    #[test]
    fn only_a_thread_that_mostly_waits_stops_polling_when_it_may() {
        for (turn_us, is_eased, polls) in [(30, false, true), (30, true, false), (70, true, true)] {
            let mut waiter = Waiter::default();
            for _ in 0..1000 {
                waiter.note_round(Duration::from_micros(turn_us), Duration::from_micros(100 - turn_us));
            }
            if is_eased {
                take_it_easy();
            }
            assert_eq!(waiter.is_busy(), polls);
        }
    }

    #[test]
    fn a_turn_that_leaves_work_over_counts_as_behind_however_short() {
        let test = async {
            next_turn().await;
            for _ in 0..100 {
                let before = time_behind();
                next_turn().await;
                assert!(time_behind() > before);
            }
        };
        os::block_on(test).unwrap();
    }
}
