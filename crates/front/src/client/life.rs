//! A connection's states and timers. Nothing here does any I/O: `serving` acts on them.
//!
//! ```text
//!            a refused slot         it could be served,          its burst              all sent
//!            is asked for           or the node leaves           has ended
//! Serving <----------------> Considered ------------> Retiring ------------> Ending ----------> Closed
//! ```
//!
//! A state may be skipped, and only `Considered` goes back. Requests are taken until `Ending`, while the [`Intake`] is open.
//! The socket outlives `Closed`: see [`super::lingering`].

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use tenure_host::{Instant, Stream, now};

use super::{Connection, Port, Ticket};

/// Quiet is counted in looks, so that this front's own pause is not taken for the client's.
pub const LOOK: Duration = Duration::from_millis(25);
/// A client that goes on sending gets the replies that have been withheld for this long.
const WITHHOLDING: Duration = Duration::from_millis(50);
/// A slot is refused meanwhile, and ioredis gives up at the sixteenth redirect.
const PATIENCE: Duration = Duration::from_millis(400);
/// M11: a connection that many tasks share falls quiet once each of them has come to it, which takes about ten answers'
/// time. So each look that an answer outlasts adds this to both spans above...
const SLACK: Duration = Duration::from_millis(100);
/// ...up to this, which leaves a request time for two such waits within the promised 5 s.
const MOST_SLACK: Duration = Duration::from_millis(1600);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Life {
    Serving,
    /// It is retired if a new connection could be served this slot.
    Considered(u16),
    /// It is closed at the end of a burst. See `serving::retiring`.
    Retiring(Retirement),
    /// It is closed once its replies have been sent. Whatever its client still sends is dropped.
    Ending,
    Closed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Retirement {
    pub began: Instant,
    /// After this long, a client that shows no end of a burst is cut short.
    pub patience: Duration,
    /// The connection's bytes at the last look.
    pub received: u64,
    pub quiet_looks: u32,
    pub slack: Slack,
    withheld_since: Option<Instant>,
}

/// The time that slow answers have added to a retirement.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Slack {
    pub given: Duration,
    most: Duration,
    /// The next ticket, at the last look.
    taken_until: Ticket,
}

impl Slack {
    /// At each look, with the tickets from the first that awaits its answer.
    pub fn note(&mut self, awaited: Range<Ticket>) {
        if awaited.start < std::mem::replace(&mut self.taken_until, awaited.end) {
            self.given = self.most.min(self.given + SLACK);
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Intake {
    Open,
    /// Until every earlier request has been answered.
    Barrier,
    /// A write waits for a hang-up. See `serving::late`.
    AwaitingHangUp,
}

/// The connection's own task runs them all.
#[derive(Clone, Copy)]
pub enum Timer {
    /// The next look at a client that sends and does not read.
    Backlog,
    /// The end of a look at whether its requests are being answered.
    Stall,
    /// The next step of a state between `Serving` and `Ending`.
    Retirement,
}

const TIMERS: [Timer; 3] = [Timer::Backlog, Timer::Stall, Timer::Retirement];

#[derive(Default)]
pub struct Timers {
    deadlines: [Cell<Option<Instant>>; TIMERS.len()],
    soonest: Cell<Option<Instant>>,
}

impl Timers {
    #[inline]
    pub fn soonest(&self) -> Option<Instant> {
        self.soonest.get()
    }

    pub fn is_set(&self, timer: Timer) -> bool {
        self.deadlines[timer as usize].get().is_some()
    }

    pub fn take_due(&self, at: Instant) -> Option<Timer> {
        let is_due = |&timer: &Timer| self.deadlines[timer as usize].get().is_some_and(|due| due <= at);
        TIMERS.into_iter().find(is_due).inspect(|&timer| self.set(timer, None))
    }

    fn set(&self, timer: Timer, deadline: Option<Instant>) {
        self.deadlines[timer as usize].set(deadline);
        self.soonest.set(self.deadlines.iter().filter_map(Cell::get).min());
    }
}

impl Life {
    fn rank(self) -> u8 {
        match self {
            Life::Serving | Life::Considered(_) => 0,
            Life::Retiring(_) => 1,
            Life::Ending => 2,
            Life::Closed => 3,
        }
    }
}

impl Connection {
    pub fn set_timer(&self, timer: Timer, span: Duration) {
        self.timers.set(timer, Some(now() + span));
        self.waker.borrow().wake_by_ref();
    }

    #[inline]
    pub fn life(&self) -> Life {
        self.life.get()
    }

    pub fn go_to(&self, next: Life) {
        assert!(self.life.replace(next).rank() <= next.rank(), "a connection does not come back");
    }

    /// Whether it will take no more requests.
    #[inline]
    pub fn is_ending(&self) -> bool {
        matches!(self.life(), Life::Ending | Life::Closed)
    }

    #[inline]
    pub fn is_closed(&self) -> bool {
        matches!(self.life(), Life::Closed)
    }

    pub fn consider_retiring(&self, slot: u16) {
        if self.life() == Life::Serving && self.port != Port::Gateway {
            self.go_to(Life::Considered(slot));
            self.set_timer(Timer::Retirement, Duration::ZERO);
        }
    }

    /// So that its client can be served what this connection has refused.
    pub fn retire(&self) {
        if self.port != Port::Gateway || self.has_given_up() {
            self.retire_within(PATIENCE);
        }
    }

    /// Before its transport would cut it, in the middle of a reply.
    #[inline]
    pub fn retire_if_worn(&self) {
        if self.stream.borrow().as_ref().is_some_and(Stream::is_wearing_out) {
            self.retire_within(PATIENCE);
        }
    }

    /// For a slot that it has redirected, and that has come back. No fault has occurred, so nothing should fail.
    pub fn retire_gently(&self) {
        self.retire();
        if let Life::Retiring(mut retirement) = self.life() {
            retirement.slack.most = MOST_SLACK;
            self.go_to(Life::Retiring(retirement));
        }
    }

    pub fn retire_within(&self, patience: Duration) {
        if let Life::Serving | Life::Considered(_) = self.life() {
            let received = self.input.borrow().received_bytes();
            self.go_to(Life::Retiring(Retirement {
                began: now(),
                patience,
                received,
                quiet_looks: 0,
                slack: Slack::default(),
                withheld_since: None,
            }));
            self.set_timer(Timer::Retirement, LOOK);
        }
    }

    /// S72. Takes no more requests, and is closed once all that it took has been answered.
    pub fn cut_short(&self) {
        if !self.is_ending() {
            self.input.borrow_mut().drop_all();
            self.go_to(Life::Ending);
            self.set_timer(Timer::Retirement, Duration::ZERO);
        }
    }

    /// Whether the replies that are ready must wait, so that the client cannot begin another burst. Notes it if so.
    #[inline]
    pub fn withholds_replies(&self) -> bool {
        let may_withhold = match self.life() {
            Life::Considered(_) => !self.has_requests_after(self.output.borrow().first_ticket()),
            Life::Retiring(_) => true,
            _ => return false,
        };
        let withholds = may_withhold && self.owes_replies() && self.is_between_requests();
        if withholds && let Life::Retiring(retirement @ Retirement { withheld_since: None, .. }) = self.life()
        {
            self.go_to(Life::Retiring(Retirement { withheld_since: Some(now()), ..retirement }));
        }
        withholds
    }

    /// Whether the withheld replies are to be sent, now that more requests have come.
    #[inline]
    pub(super) fn ends_withholding(&self) -> bool {
        let Life::Retiring(retirement) = self.life() else { return false };
        let longest = WITHHOLDING + retirement.slack.given;
        let has_ended = retirement.withheld_since.is_some_and(|since| since.elapsed() >= longest);
        if has_ended {
            self.go_to(Life::Retiring(Retirement { withheld_since: None, ..retirement }));
        }
        has_ended
    }

    pub fn raise_barrier(&self) {
        self.catalog_read.take();
        self.intake.update(|intake| if intake == Intake::Open { Intake::Barrier } else { intake });
    }

    pub fn awaits_hang_up(&self) -> bool {
        self.intake.get() == Intake::AwaitingHangUp
    }
}
