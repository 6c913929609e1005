//! S230: two threads that poll never share a core for long while one that they may use has none.
//!
//! A thread that has slept is often woken on its waker's core. If both then poll, each runs at half speed, and every client
//! of a memory node waits. The kernel takes up to half a second to part them: both are always warm in the cache, and on a full
//! machine it stops looking for idle cores. So a thread that polls claims its core, by a name that all processes see, and leaves
//! a core that another has claimed as soon as it has had to wait there.
//!
//! Nothing stays pinned. The kernel may move a thread away from any other program, and the claim follows it.
//! See journal/sharing-cores.md.

use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::Instant;
use crate::descriptors::Counted;

/// Trying one core takes about 5 µs, so a thread that finds none spends under 1% of its time on that.
const REST_PER_TRY: Duration = Duration::from_millis(1);

/// The kernel frees the name when the socket closes, however its process ends.
struct Claim {
    core: usize,
    _name: UnixDatagram,
    _counted: Counted,
}

/// One thread's hold on a core.
pub(crate) struct OwnCore {
    /// Of the names. Threads that share it keep apart.
    prefix: String,
    claim: Option<Claim>,
    next_try: Instant,
    has_waited: bool,
}

impl Default for OwnCore {
    fn default() -> OwnCore {
        OwnCore::among("tenure-core".to_owned())
    }
}

impl OwnCore {
    fn among(prefix: String) -> OwnCore {
        OwnCore { prefix, claim: None, next_try: Instant::default(), has_waited: false }
    }

    /// For each turn of a thread that polls. `has_waited` is whether another thread has just had its core.
    pub fn keep(&mut self, now: Instant, has_waited: bool) {
        let here = sched_getcpu();
        if self.claim.as_ref().is_some_and(|claim| claim.core == here) {
            self.has_waited = false;
            return;
        }
        self.has_waited |= has_waited;
        if now < self.next_try {
            return;
        }
        self.next_try = now + REST_PER_TRY;
        if !self.try_to_claim(here) && std::mem::take(&mut self.has_waited) {
            // It is only tuning, so a sandbox that forbids it will do.
            _ = self.leave();
        }
    }

    pub fn give_up(&mut self) {
        self.claim = None;
    }

    fn try_to_claim(&mut self, core: usize) -> bool {
        let name = SocketAddr::from_abstract_name(format!("{}-{core}", self.prefix));
        let Ok(name) = name.and_then(|name| UnixDatagram::bind_addr(&name)) else { return false };
        self.claim = Some(Claim { core, _name: name, _counted: Counted::own() });
        true
    }

    /// Goes back to the core that it has claimed, or else to one that nobody has.
    fn leave(&mut self) -> io::Result<()> {
        let allowed = sched_getaffinity(None)?;
        self.claim.take_if(|claim| !allowed.is_set(claim.core));
        let mut cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
        while self.claim.is_none() {
            let Some(core) = cores.next() else { return Ok(()) };
            self.next_try = self.next_try + REST_PER_TRY;
            self.try_to_claim(core);
        }
        self.claim.as_ref().map_or(Ok(()), |claim| move_to(claim.core, &allowed))
    }
}

/// The thread is there when this returns, and free to be moved again.
fn move_to(core: usize, allowed: &CpuSet) -> io::Result<()> {
    let mut only = CpuSet::new();
    only.set(core);
    sched_setaffinity(None, &only)?;
    // The kernel remembers the set. So unless it was narrowed on purpose, it must let a container's share of cores grow.
    let mut all = CpuSet::new();
    (0..CpuSet::MAX_CPU).for_each(|core| all.set(core));
    sched_setaffinity(None, &all)?;
    if sched_getaffinity(None)? != *allowed {
        sched_setaffinity(None, allowed)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn threads<const COUNT: usize>() -> [OwnCore; COUNT] {
        let prefix = format!("tenure-test-{}", rand::random::<u64>());
        [(); COUNT].map(|()| OwnCore::among(prefix.clone()))
    }

    fn core_of(thread: &OwnCore) -> Option<usize> {
        thread.claim.as_ref().map(|claim| claim.core)
    }

    #[test]
    fn threads_that_wait_take_a_core_each_while_there_are_any_and_stay_unpinned() {
        let allowed = sched_getaffinity(None).unwrap();
        let mut few = CpuSet::new();
        (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(3).for_each(|core| few.set(core));
        sched_setaffinity(None, &few).unwrap();
        let mut threads = threads::<4>();
        threads.iter_mut().for_each(|thread| thread.keep(Instant(0), true));
        let mut cores = Vec::from_iter(threads.iter().filter_map(core_of));
        cores.sort();
        assert_eq!(cores, Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| few.is_set(core))));
        assert_eq!(sched_getaffinity(None).unwrap(), few);

        let freed = core_of(&threads[0]);
        threads[0].give_up();
        // A process that another test is starting holds a copy of the socket until it runs its program.
        let name =
            SocketAddr::from_abstract_name(format!("{}-{}", threads[0].prefix, freed.unwrap())).unwrap();
        let is_free = || UnixDatagram::unbound().unwrap().connect_addr(&name).is_err();
        assert!((0..5000).inspect(|_| std::thread::sleep(Duration::from_millis(1))).any(|_| is_free()));
        threads[3].keep(Instant(0), true);
        assert_eq!(core_of(&threads[3]), None, "it rests after a search");
        threads[3].keep(Instant(0) + Duration::from_secs(1), true);
        assert_eq!(core_of(&threads[3]), freed);
    }
}
