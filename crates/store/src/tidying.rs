//! S49: removing the entries of expired fields, in hashes that nobody changes. [`crate::expiry`] finds those.

use crate::keys::lifetime_of;
use crate::{Keys, Operation};

/// Of one job, which holds up its key's other requests.
const MOST_STEPS: u32 = 16;
/// It takes no further step once it has written this much, since its batch needs all its room at once.
const MOST_BYTES: usize = 512 << 10;
const BYTES_IN_SHORTAGE: usize = 32 << 10;

/// The store's operation on such a key. Returns whether it left work for another.
pub(crate) fn tidy_some<O: Operation>(keys: &mut Keys<'_>) -> bool {
    let mut steps = keys.resume::<u32>().unwrap_or_default();
    let most_bytes = if keys.is_short_of_room() { BYTES_IN_SHORTAGE } else { MOST_BYTES };
    while *steps < MOST_STEPS && keys.meter.put_bytes < most_bytes {
        let is_due = |untidy_ms| keys.has_passed(untidy_ms);
        let Some(entry) = keys.get(0).filter(|entry| lifetime_of(entry).untidy_ms.is_some_and(is_due)) else {
            return false;
        };
        match O::tidy(entry, keys) {
            Some(update) => {
                keys.put_collection(0, entry.kind, entry.deadline_ms, update);
                *steps += 1;
            }
            None if keys.pages.has_missed() => {}
            None => return false,
        }
        if keys.must_stop(0) {
            keys.suspend(steps);
            break;
        }
    }
    true
}
