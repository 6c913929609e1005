use std::sync::Mutex;
use std::thread;

use anyhow::Result;

/// Runs every job on one of `count` threads, each with its own copy of `state`. The first error stops them.
pub fn run_jobs<Job, State: Clone + Send>(
    count: u16,
    state: &State,
    jobs: impl Iterator<Item = Result<Job>> + Send,
    work: impl Fn(&mut State, Job) -> Result<()> + Sync,
) -> Result<()> {
    run_jobs_on(&mut vec![state.clone(); count.into()], jobs, work)
}

/// The same with a thread for each of `states`, which outlive the jobs.
pub fn run_jobs_on<Job, State: Send>(
    states: &mut [State],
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
    let worker = |state: &mut State| {
        while let Some(job) = next() {
            work(state, job?).inspect_err(|_| *lock() = None)?;
        }
        Ok(())
    };
    thread::scope(|scope| {
        let threads: Vec<_> = states.iter_mut().map(|state| scope.spawn(|| worker(state))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no worker panics"))
    })
}
