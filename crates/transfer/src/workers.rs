use std::sync::Mutex;
use std::thread;

use anyhow::Result;

/// Runs every job on one of `count` threads, each with its own copy of `state`. The first error stops them.
pub(crate) fn run_jobs<Job, State: Clone + Send>(
    count: u16,
    state: &State,
    jobs: impl Iterator<Item = Result<Job>> + Send,
    work: impl Fn(&mut State, Job) -> Result<()> + Sync,
) -> Result<()> {
    let jobs = Mutex::new(Some(jobs.fuse()));
    let lock = || jobs.lock().expect("no worker panics");
    // A failed iterator must not be asked again, so it is dropped before the lock is released.
    let next = || {
        let mut jobs = lock();
        jobs.as_mut()?.next().map(|job| job.inspect_err(|_| *jobs = None))
    };
    let worker = |mut state: State| {
        while let Some(job) = next() {
            work(&mut state, job?).inspect_err(|_| *lock() = None)?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let states = (0..count).map(|_| state.clone());
        let threads: Vec<_> = states.map(|state| scope.spawn(|| worker(state))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no worker panics"))
    })
}
