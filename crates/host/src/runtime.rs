//! A one-thread executor that works in turns.
//!
//! A turn delivers the host's events and due timers, runs every task that is ready, then runs those that
//! asked for [`end_of_turn`]. Senders flush there, so one system call carries all that the turn produced
//! and a lone request waits for nothing.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::{Context, Poll, RawWaker, RawWakerVTable, Waker};

use slab::Slab;

use crate::net::Readiness;
use crate::{Event, Host, Instant, Signal};

pub(crate) type TimerKey = (Instant, u64);

struct Task {
    /// Taken out while it runs.
    future: Option<Pin<Box<dyn Future<Output = ()>>>>,
    queued: bool,
}

pub(crate) struct Core {
    id: u32,
    pub host: Rc<dyn Host>,
    tasks: RefCell<Slab<Task>>,
    ready: RefCell<VecDeque<usize>>,
    at_end_of_turn: Suspended,
    at_next_turn: Suspended,
    pub timers: RefCell<BTreeMap<TimerKey, Waker>>,
    pub sockets: RefCell<Vec<Readiness>>,
    pub wake_handle: Rc<Signal>,
    pub turns: Cell<u64>,
    turn_began: Cell<Instant>,
    /// When a task first waited for a tick.
    pub first_tick: OnceCell<Instant>,
    serial: Cell<u64>,
}

thread_local! {
    static CURRENT: Cell<*const Core> = const { Cell::new(std::ptr::null()) };
}

#[inline(always)]
pub(crate) fn try_with<T>(action: impl FnOnce(&Core) -> T) -> Option<T> {
    // SAFETY: it is set only during a call of `Runtime::enter`, which borrows the core, and which this call is within.
    unsafe { CURRENT.get().as_ref() }.map(action)
}

#[inline(always)]
pub(crate) fn with<T>(action: impl FnOnce(&Core) -> T) -> T {
    try_with(action).expect("called outside a runtime")
}

/// Owns a set of tasks. Dropping it drops them, which closes their sockets.
pub struct Runtime {
    core: Box<Core>,
}

impl Runtime {
    pub fn new(host: Rc<dyn Host>) -> Runtime {
        static NEXT_ID: AtomicU32 = AtomicU32::new(1);
        let core = Core {
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
            host,
            tasks: RefCell::default(),
            ready: RefCell::default(),
            at_end_of_turn: Suspended::default(),
            at_next_turn: Suspended::default(),
            timers: RefCell::default(),
            sockets: RefCell::default(),
            wake_handle: Rc::default(),
            turns: Cell::new(0),
            turn_began: Cell::default(),
            first_tick: OnceCell::new(),
            serial: Cell::new(0),
        };
        Runtime { core: Box::new(core) }
    }

    /// Runs `action` with this runtime as the thread's current one.
    pub fn enter<T>(&self, action: impl FnOnce() -> T) -> T {
        struct Restore(*const Core);
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0);
            }
        }
        let _restore = Restore(CURRENT.replace(&*self.core));
        action()
    }

    /// Runs one turn. Returns when the next is due if no event comes first.
    pub fn turn(&self, events: impl IntoIterator<Item = Event>) -> Option<Instant> {
        let core = &*self.core;
        core.turns.update(|turns| turns + 1);
        self.enter(|| {
            events.into_iter().for_each(|event| core.deliver(event));
            while core.at_next_turn.resume_one() {}
            let began = core.now();
            core.turn_began.set(began);
            core.fire_timers(began);
            loop {
                core.run_ready();
                if !core.at_end_of_turn.resume_one() {
                    break;
                }
            }
            if core.at_next_turn.wakers.borrow().is_empty() {
                core.timers.borrow().first_key_value().map(|(key, _)| key.0)
            } else {
                Some(began)
            }
        })
    }

    /// Whether a task has put off work until the next turn.
    pub(crate) fn has_work_left(&self) -> bool {
        !self.core.at_next_turn.wakers.borrow().is_empty()
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        // A task's destructor may spawn another.
        self.enter(|| while !self.core.tasks.take().is_empty() {});
    }
}

impl Core {
    pub fn next_serial(&self) -> u64 {
        self.serial.replace(self.serial.get() + 1)
    }

    #[inline(always)]
    fn deliver(&self, event: Event) {
        match event {
            Event::WakeHandle => self.wake_handle.notify(),
            Event::Readable(socket) | Event::Writable(socket) | Event::HungUp(socket) => {
                if let Some(readiness) = self.sockets.borrow_mut().get_mut(socket) {
                    readiness.note(event, self.turn_began.get());
                }
            }
        }
    }

    fn fire_timers(&self, now: Instant) {
        let mut timers = self.timers.borrow_mut();
        while let Some(timer) = timers.first_entry().filter(|timer| timer.key().0 <= now) {
            timer.remove().wake();
        }
    }

    fn schedule(&self, index: usize) {
        if let Some(task) = self.tasks.borrow_mut().get_mut(index)
            && !std::mem::replace(&mut task.queued, true)
        {
            self.ready.borrow_mut().push_back(index);
        }
    }

    fn run_ready(&self) {
        loop {
            let Some(index) = self.ready.borrow_mut().pop_front() else { return };
            let taken = self.tasks.borrow_mut().get_mut(index).and_then(|task| {
                task.queued = false;
                task.future.take()
            });
            let Some(mut future) = taken else { continue };
            let waker = waker(self.id, index);
            if future.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
                self.tasks.borrow_mut()[index].future = Some(future);
            } else {
                self.tasks.borrow_mut().remove(index);
            }
        }
    }
}

/// A waker is the two numbers and nothing else, so cloning one is free. It works only while its runtime is
/// current; other threads use a [`crate::Postbox`]. A stale one causes at worst a needless poll.
fn waker(runtime: u32, task: usize) -> Waker {
    fn wake(data: *const ()) {
        try_with(|core| {
            if data.addr() >> 32 == core.id as usize {
                core.schedule(data.addr() & u32::MAX as usize);
            }
        });
    }
    static VTABLE: RawWakerVTable =
        RawWakerVTable::new(|data| RawWaker::new(data, &VTABLE), wake, wake, |_| ());
    // SAFETY: the data is an integer that is never dereferenced, and `wake` touches only thread-local state.
    unsafe { Waker::new(std::ptr::without_provenance((runtime as usize) << 32 | task), &VTABLE) }
}

/// Starts a task, which runs until it ends or its runtime is dropped.
pub fn spawn(future: impl Future<Output = ()> + 'static) {
    let task = Task { future: Some(Box::pin(future)), queued: false };
    with(|core| {
        let index = core.tasks.borrow_mut().insert(task);
        core.schedule(index);
    });
}

/// The number of this turn. The first is 1.
#[inline]
pub fn turn() -> u64 {
    with(|core| core.turns.get())
}

/// The turn's events tell of all that came to any socket before anything that was done earlier than this.
#[inline]
pub fn turn_began() -> Instant {
    with(|core| core.turn_began.get())
}

/// Resumes after the tasks that are ready now.
pub fn give_way() -> impl Future<Output = ()> {
    let mut has_given_way = false;
    poll_fn(move |context| {
        if std::mem::replace(&mut has_given_way, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
}

/// Resumes in this turn, once no task is ready.
pub async fn end_of_turn() {
    suspend(|core| &core.at_end_of_turn).await;
}

/// Resumes after the host has been asked for new events. Long work calls this to let requests through.
pub async fn next_turn() {
    suspend(|core| &core.at_next_turn).await;
}

fn suspend(queue: fn(&Core) -> &Suspended) -> impl Future<Output = ()> {
    let mut place = None;
    poll_fn(move |context| {
        with(|core| {
            let Suspended { wakers, resumed } = queue(core);
            let place = *place.get_or_insert_with(|| {
                wakers.borrow_mut().push_back(context.waker().clone());
                resumed.get() + wakers.borrow().len()
            });
            if resumed.get() >= place { Poll::Ready(()) } else { Poll::Pending }
        })
    })
}

/// Futures that wait for a point in the turn. Each knows its place, so it stays suspended if its task is woken
/// for the sake of another future.
#[derive(Default)]
struct Suspended {
    wakers: RefCell<VecDeque<Waker>>,
    resumed: Cell<usize>,
}

impl Suspended {
    /// False if none is waiting.
    fn resume_one(&self) -> bool {
        let Some(waker) = self.wakers.borrow_mut().pop_front() else { return false };
        self.resumed.update(|count| count + 1);
        waker.wake();
        true
    }
}
