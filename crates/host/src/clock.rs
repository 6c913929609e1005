//! Time, and waiting for it.

use std::cell::Cell;
use std::ops::{Add, Sub};
use std::pin::{Pin, pin};
use std::sync::LazyLock;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::{Either, select};

use crate::runtime::{self, Core, TimerKey};

/// Nanoseconds on one machine's boot clock. Instants of different machines cannot be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub u64);

impl Instant {
    pub fn elapsed(self) -> Duration {
        now() - self
    }
}

impl Add<Duration> for Instant {
    type Output = Instant;

    #[inline]
    fn add(self, span: Duration) -> Instant {
        Instant(self.0.saturating_add(u64::try_from(span.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Instant) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

pub fn now() -> Instant {
    runtime::with(Core::now)
}

thread_local! {
    static LATEST_READING: Cell<Instant> = const { Cell::new(Instant(0)) };
}

/// What the clock said when this thread last looked, which is in this turn. For statistics and hints only.
#[inline]
pub fn latest_reading() -> Instant {
    LATEST_READING.get()
}

impl Core {
    pub fn now(&self) -> Instant {
        let now = self.host.now();
        LATEST_READING.set(now);
        now
    }
}

/// Milliseconds since the Unix epoch, by this machine alone. It may be wrong, and may jump either way.
pub fn wall_ms() -> u64 {
    runtime::with(|core| core.host.wall_ms())
}

/// Names the machine whose clock [`wall_ms`] reads.
pub fn machine() -> u128 {
    runtime::with(|core| core.host.machine())
}

/// Zero where the kernel does not say. All such nodes then count as one machine, which errs towards fewer votes.
pub(crate) static BOOT_ID: LazyLock<u128> = LazyLock::new(|| {
    let text = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
    u128::from_str_radix(&text.trim().replace('-', ""), 16).unwrap_or(0)
});

pub fn sleep(span: Duration) -> impl Future<Output = ()> + Unpin {
    sleep_until(now() + span)
}

/// Sleeps for up to `period`. Periodic tasks that use this share a thread's wake-ups, and their verbs share frames.
pub fn next_tick(period: Duration) -> impl Future<Output = ()> + Unpin {
    let now = now();
    let first = runtime::with(|core| *core.first_tick.get_or_init(|| now));
    sleep_until(Instant(first.0 + (now.0 - first.0 + 1).next_multiple_of(period.as_nanos() as u64)))
}

pub fn sleep_until(deadline: Instant) -> impl Future<Output = ()> + Unpin {
    Sleep { deadline, timer: None }
}

/// Runs `work` for at most `span`, then drops it and returns `None`.
pub async fn timeout<T>(span: Duration, work: impl Future<Output = T>) -> Option<T> {
    match select(pin!(work), sleep(span)).await {
        Either::Left((output, _)) => Some(output),
        Either::Right(_) => None,
    }
}

struct Sleep {
    deadline: Instant,
    timer: Option<TimerKey>,
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        runtime::with(|core| {
            let mut timers = core.timers.borrow_mut();
            match self.timer {
                // Only the runtime fires timers, after it has delivered the turn's socket events. So a
                // thread that wakes from a pause sees waiting replies before it sees their time-outs.
                Some(key) => match timers.get_mut(&key) {
                    Some(waker) => waker.clone_from(context.waker()),
                    None => return Poll::Ready(()),
                },
                None => {
                    let key = (self.deadline, core.next_serial());
                    timers.insert(key, context.waker().clone());
                    self.timer = Some(key);
                }
            }
            Poll::Pending
        })
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some(key) = self.timer {
            runtime::try_with(|core| core.timers.borrow_mut().remove(&key));
        }
    }
}
