//! Threads that wait for the disk, so that the serving thread never does.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};

use tenure_host::Mailbox;

use super::scatter::Scatterer;

type Job = Box<dyn FnOnce(&mut Scatterer) + Send>;

pub struct Threads {
    queue: Arc<Queue>,
    threads: Vec<JoinHandle<()>>,
}

/// A job wakes one thread. A channel's receivers would also spin, and wake each other to pass on its lock.
#[derive(Default)]
struct Queue {
    /// `None` ends the thread that takes it.
    jobs: Mutex<VecDeque<Option<Job>>>,
    more: Condvar,
}

impl Queue {
    fn jobs(&self) -> MutexGuard<'_, VecDeque<Option<Job>>> {
        self.jobs.lock().expect("no job runs under the lock")
    }

    fn push(&self, job: Option<Job>) {
        self.jobs().push_back(job);
        self.more.notify_one();
    }

    fn next(&self) -> Option<Job> {
        let jobs = self.more.wait_while(self.jobs(), |jobs| jobs.is_empty());
        jobs.expect("no job runs under the lock").pop_front().flatten()
    }
}

impl Threads {
    pub fn start(name: &str, count: usize) -> io::Result<Threads> {
        let mut started = Threads { queue: Arc::default(), threads: Vec::new() };
        for _ in 0..count {
            let queue = started.queue.clone();
            started.threads.push(thread::Builder::new().name(name.to_owned()).spawn(move || {
                let mut scatterer = Scatterer::default();
                std::iter::from_fn(|| queue.next()).for_each(|job| job(&mut scatterer));
            })?);
        }
        Ok(started)
    }

    pub async fn run<T: Send + 'static>(&self, job: impl FnOnce(&mut Scatterer) -> T + Send + 'static) -> T {
        let (mailbox, mut outcome) = (Mailbox::default(), Vec::new());
        let postbox = mailbox.postbox();
        self.queue.push(Some(Box::new(move |scatterer| postbox.send([job(scatterer)]))));
        mailbox.receive(&mut outcome).await;
        outcome.remove(0)
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.threads.iter().for_each(|_| self.queue.push(None));
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
