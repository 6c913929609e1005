//! Which members a read or a confirmation asks, of those that could answer it (C10, C12).
//!
//! Both ask the members with the least drawbacks, and so share frames. A wrong choice costs only time.

use crate::member::Member;
use crate::{Lane, MemberId, Pool};

/// The reasons not to ask a member now, the weightiest first. Among equals the caller's own order decides, which
/// spreads a fleet's reads over the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Drawbacks(u8);

const HEALTH_SHIFT: u8 = 4;
/// M5: a request has waited long for it, and it has answered nothing since.
const IS_STALLED: u8 = 8;
const IS_SLOW: u8 = 4;
const IS_FAR: u8 = 2;
/// No frame for it is waiting to leave. A frame costs as much as thirty further verbs.
const NEEDS_FRAME: u8 = 1;

impl Drawbacks {
    #[inline]
    pub fn of_health_alone(self) -> Drawbacks {
        Drawbacks(self.0 >> HEALTH_SHIFT << HEALTH_SHIFT)
    }

    /// For a member that has been asked something already.
    #[inline]
    pub fn once_asked(self) -> Drawbacks {
        Drawbacks(self.0 & !NEEDS_FRAME)
    }

    /// In the same order. No member is better than one that has zero.
    #[inline]
    pub fn weight(self) -> u8 {
        self.0
    }

    pub(crate) fn is_stalled_or_unsound(self) -> bool {
        self.0 >= IS_STALLED
    }
}

impl Member {
    #[inline]
    pub fn drawbacks(&self) -> Drawbacks {
        let (link, flag) = (self.admitted.live(Lane::Request as usize), |is_set, bit| u8::from(is_set) * bit);
        Drawbacks(
            (self.health() as u8) << HEALTH_SHIFT
                | flag(link.as_ref().is_some_and(|link| self.is_stalled_on(link)), IS_STALLED)
                | flag(self.is_slow.get(), IS_SLOW)
                | flag(self.is_far.get(), IS_FAR)
                | flag(!link.is_some_and(|link| link.is_filling_frame()), NEEDS_FRAME),
        )
    }
}

impl Pool {
    #[inline]
    pub fn drawbacks(&self, member: MemberId) -> Drawbacks {
        self.0.members.borrow().get(&member).map_or(Drawbacks(NEEDS_FRAME), |member| member.drawbacks())
    }
}
