//! Many seeds on many cores.

use std::ops::{ControlFlow, Range};
use std::sync::Mutex;

/// Pauses nest on the stack.
const STACK_BYTES: usize = 64 << 20;

/// Gives each seed's report to `collect`, until the seeds run out or it breaks.
pub fn run_seeds<Report>(
    seeds: Range<u64>,
    threads: usize,
    run: impl Fn(u64) -> Report + Sync,
    collect: impl FnMut(Report) -> ControlFlow<()> + Send,
) {
    let shared = Mutex::new((seeds, collect));
    let lock = || shared.lock().expect("no collector panics");
    let next_seed = || lock().0.next();
    let work = || {
        while let Some(report) = next_seed().map(&run) {
            let (seeds, collect) = &mut *lock();
            if collect(report).is_break() {
                *seeds = 0..0;
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..threads {
            std::thread::Builder::new()
                .stack_size(STACK_BYTES)
                .spawn_scoped(scope, work)
                .expect("a thread starts");
        }
    });
}
