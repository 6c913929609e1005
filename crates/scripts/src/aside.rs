//! Threads for the steps of scripts that can neither pause nor be trusted to be short.
//!
//! They never end, because C code on a script's stack may keep the address of a thread's local variable.

use std::os::unix::thread::JoinHandleExt;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

/// For one worker. It bounds the processors and the memory that steps can hold once nobody waits for them.
const MOST_AT_ONCE: usize = 4;
/// A script crosses over twice for each command, and waking a thread takes far longer than most commands.
const SPIN: Duration = Duration::from_micros(50);

type Task = Box<dyn FnOnce() + Send>;

static IDLE: Mutex<Vec<(Sender<Task>, ThreadClock)>> = Mutex::new(Vec::new());

thread_local! {
    /// Each of this worker's tasks has a clone.
    static BUSY: Arc<()> = Arc::new(());
}

/// Tells how long one of these threads has had a processor.
#[derive(Clone, Copy)]
pub(crate) struct ThreadClock(libc::pthread_t);

impl ThreadClock {
    pub fn read(self) -> Duration {
        let (mut clock, mut time) = (0, libc::timespec::default());
        // SAFETY: the thread never ends, and the pointers are to local variables.
        let failure = unsafe {
            libc::pthread_getcpuclockid(self.0, &mut clock) | libc::clock_gettime(clock, &mut time)
        };
        assert_eq!(failure, 0, "a living thread has a clock");
        Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
    }
}

/// A thread that waits for one task.
pub(crate) struct Aside {
    tasks: Sender<Task>,
    pub clock: ThreadClock,
    place: Arc<()>,
}

impl Aside {
    /// `None` if no thread can be had now.
    pub fn take() -> Option<Aside> {
        let place =
            BUSY.try_with(|busy| (Arc::strong_count(busy) <= MOST_AT_ONCE).then(|| busy.clone())).ok()??;
        let idle = idle().pop();
        let (tasks, clock) = idle.or_else(start)?;
        Some(Aside { tasks, clock, place })
    }

    pub fn run(self, task: impl FnOnce() + Send + 'static) {
        let Aside { tasks, clock, place } = self;
        let own = tasks.clone();
        let task = move || {
            task();
            idle().push((own, clock));
            drop(place);
        };
        tasks.send(Box::new(task)).expect("the thread never ends");
    }
}

/// What arrives within a moment.
pub(crate) fn spin_for<T>(receiver: &Receiver<T>) -> Option<T> {
    let began = Instant::now();
    std::iter::repeat(()).take_while(|()| began.elapsed() < SPIN).find_map(|()| receiver.try_recv().ok())
}

fn start() -> Option<(Sender<Task>, ThreadClock)> {
    let (sender, tasks) = channel::<Task>();
    let serve = move || {
        while let Some(task) = spin_for(&tasks).or_else(|| tasks.recv().ok()) {
            task();
        }
    };
    thread::Builder::new()
        .name("script".into())
        .spawn(serve)
        .ok()
        .map(|thread| (sender, ThreadClock(thread.into_pthread_t())))
}

fn idle() -> MutexGuard<'static, Vec<(Sender<Task>, ThreadClock)>> {
    IDLE.lock().expect("no thread panics with it")
}
