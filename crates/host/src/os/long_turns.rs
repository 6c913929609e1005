//! S92: no turn is long, since heartbeats wait for its end. This measures breaches by processor time, which a busy
//! machine does not lengthen.

use std::cell::Cell;
use std::time::Duration;

use crate::{Host, Instant};

const LONG: Duration = Duration::from_millis(100);
/// Reading that time is a system call. So a turn may be charged with up to this much of earlier ones.
const READING_INTERVAL: Duration = Duration::from_millis(10);

thread_local! {
    static OVERRUN: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// The sum of what this thread's turns have taken beyond 100 ms each.
pub fn turn_overrun() -> Duration {
    OVERRUN.get()
}

pub(super) struct Watch {
    read_at: Instant,
    time_running: Duration,
}

impl Watch {
    pub fn new(host: &impl Host) -> Watch {
        Watch { read_at: host.now(), time_running: host.time_running() }
    }

    pub fn end_turn(&mut self, host: &impl Host) {
        if host.now() - self.read_at >= READING_INTERVAL {
            let before = std::mem::replace(self, Watch::new(host));
            OVERRUN.set(OVERRUN.get() + (self.time_running - before.time_running).saturating_sub(LONG));
        }
    }
}
