//! Threads for the steps of scripts that can neither pause nor be trusted to be short.
//!
//! They never end, because C code on a script's stack may keep the address of a thread's local variable.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

/// For one worker. It bounds the processors and the memory that steps can hold once nobody waits for them.
const MOST_AT_ONCE: usize = 4;
/// A script crosses over twice for each command, and waking a thread takes far longer than most commands.
const SPIN: Duration = Duration::from_micros(50);

type Task = (Box<dyn FnOnce() + Send>, Arc<()>);

static IDLE: Mutex<Vec<Sender<Task>>> = Mutex::new(Vec::new());

thread_local! {
    /// Each of this worker's tasks has a clone.
    static BUSY: Arc<()> = Arc::new(());
}

/// A thread that waits for one task.
pub(crate) struct Aside {
    tasks: Sender<Task>,
    place: Arc<()>,
}

impl Aside {
    /// `None` if no thread can be had now.
    pub fn take() -> Option<Aside> {
        let place =
            BUSY.try_with(|busy| (Arc::strong_count(busy) <= MOST_AT_ONCE).then(|| busy.clone())).ok()??;
        let idle = idle().pop();
        Some(Aside { tasks: idle.or_else(start)?, place })
    }

    pub fn run(self, task: impl FnOnce() + Send + 'static) {
        self.tasks.send((Box::new(task), self.place)).expect("the thread never ends");
    }
}

/// What arrives within a moment.
pub(crate) fn spin_for<T>(receiver: &Receiver<T>) -> Option<T> {
    let began = Instant::now();
    std::iter::repeat(()).take_while(|()| began.elapsed() < SPIN).find_map(|()| receiver.try_recv().ok())
}

fn start() -> Option<Sender<Task>> {
    let (sender, tasks) = channel::<Task>();
    let own = sender.clone();
    let serve = move || {
        while let Some((task, _place)) = spin_for(&tasks).or_else(|| tasks.recv().ok()) {
            task();
            idle().push(own.clone());
        }
    };
    thread::Builder::new().name("script".into()).spawn(serve).ok().map(|_| sender)
}

fn idle() -> MutexGuard<'static, Vec<Sender<Task>>> {
    IDLE.lock().expect("no thread panics with it")
}
