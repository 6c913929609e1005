//! Where the simulator looks into, and interferes with, the shipped code.
//!
//! Unless they are [`ENABLED`], hooks are constants that the compiler removes. When they are, they do
//! nothing until a thread installs an [`Observer`], which only the simulator and tests do.

/// Never in a release build, even one of the whole workspace, where Cargo gives every crate the simulator's
/// features.
pub const ENABLED: bool = cfg!(all(feature = "simulation", debug_assertions));

/// What takes a processor's time, besides turns, system calls and bytes, which a host sees for itself.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// Parsing a client's request, routing it and writing its reply.
    Request,
    /// Running a request in its partition, if the cache has all that it needs.
    Job,
    /// Looking for a key that the cache lacks.
    Load,
    /// Logging and indexing a key's change.
    Put,
    /// Merging a changed key into a checkpoint.
    Merge,
    /// Copying an entry of the old checkpoint into the new.
    Entry,
    /// At either end.
    Verb,
}

/// The simulator's side of the hooks.
pub trait Observer {
    fn probe(&self, name: &'static str);
    fn provoke(&self, name: &'static str) -> bool;
    fn sabotaged(&self, rule: &'static str) -> bool;
    fn is_near_limit(&self, counter: &'static str) -> bool;
    fn spend(&self, _work: Work, _count: usize) {}
}

#[cfg(feature = "simulation")]
thread_local! {
    static OBSERVER: std::cell::RefCell<Option<std::rc::Rc<dyn Observer>>> = const { std::cell::RefCell::new(None) };
}

#[cfg(feature = "simulation")]
pub fn observe(observer: Option<std::rc::Rc<dyn Observer>>) {
    OBSERVER.set(observer);
}

#[inline(always)]
fn ask(_question: impl FnOnce(&dyn Observer) -> bool) -> bool {
    #[cfg(feature = "simulation")]
    return ENABLED && OBSERVER.with_borrow(Clone::clone).is_some_and(|observer| _question(&*observer));
    #[cfg(not(feature = "simulation"))]
    false
}

/// Marks a rare branch, so that the simulator can show that it was reached.
#[inline(always)]
pub fn probe(name: &'static str) {
    ask(|observer| {
        observer.probe(name);
        false
    });
}

/// Simulated code takes no time, so the simulator's processor is told what the thread has just done.
#[inline(always)]
pub fn spend(work: Work, count: usize) {
    ask(|observer| {
        observer.spend(work, count);
        false
    });
}

/// True when the simulator wants a rare but legal path taken now.
#[inline(always)]
pub fn provoke(name: &'static str) -> bool {
    ask(|observer| observer.provoke(name))
}

/// True when the simulator is breaking this safety rule on purpose, to show that its checks notice.
#[inline(always)]
pub fn sabotaged(rule: &'static str) -> bool {
    ask(|observer| observer.sabotaged(rule))
}

/// Where a counter starts: at zero, unless the simulator wants it to run out soon.
#[inline(always)]
pub fn first_count(counter: &'static str) -> u32 {
    if ask(|observer| observer.is_near_limit(counter)) { u32::MAX - 8 } else { 0 }
}
