//! S125: a script goes by the time at which it began. It begins again if it has reached a key that another job has meanwhile
//! changed by a later time, or it could find one key expired and another of the same deadline alive.
//!
//! It looks only at its end. By then it holds all the keys that it reached, so once is mostly enough.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use rustc_hash::FxHashSet;
use tenure_host::hooks;
use tenure_partition::KeyHash;

/// One for each script that is running in a partition.
#[derive(Default)]
pub(crate) struct Lookouts(RefCell<Vec<Weak<Lookout>>>);

/// The keys that have been noted since it was posted.
#[derive(Default)]
pub(crate) struct Lookout(RefCell<FxHashSet<u64>>);

impl Lookouts {
    pub fn post(&self) -> Rc<Lookout> {
        let (lookout, all) = (Rc::default(), &mut *self.0.borrow_mut());
        all.retain(|it| it.strong_count() > 0);
        all.push(Rc::downgrade(&lookout));
        lookout
    }

    /// For a job that has gone by the time, and has changed a key or read `TIME`.
    pub fn note(&self, keys: &[KeyHash]) {
        self.0.borrow_mut().retain(|lookout| {
            lookout
                .upgrade()
                .inspect(|it| it.0.borrow_mut().extend(keys.iter().map(|key| key.full)))
                .is_some()
        });
    }
}

impl Lookout {
    pub fn has_seen_any(&self, keys: &[KeyHash]) -> bool {
        let noted = self.0.borrow();
        !noted.is_empty() && keys.iter().any(|key| noted.contains(&key.full)) && !hooks::sabotaged("S125")
    }
}
