//! Which members a read or a confirmation asks, of those that could answer it (C10, C12).
//!
//! Both ask the members with the least drawbacks, and so share frames. A wrong choice costs only time.

use crate::member::Member;
use crate::{Health, Lane, MemberId, Pool};

/// The reasons not to ask a member now, the weightiest first. Among equals the caller's own order decides, which
/// spreads a fleet's reads over the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Drawbacks {
    pub health: Health,
    /// M5: a request has waited long for it, and it has answered nothing since.
    pub(crate) is_stalled: bool,
    is_slow: bool,
    is_far: bool,
    /// No frame for it is waiting to leave. A frame costs as much as thirty further verbs.
    needs_frame: bool,
}

impl Drawbacks {
    /// No member is better than one that has these.
    pub const NONE: Drawbacks = Drawbacks {
        health: Health::Sound,
        is_stalled: false,
        is_slow: false,
        is_far: false,
        needs_frame: false,
    };

    pub fn of_health_alone(self) -> Drawbacks {
        Drawbacks { health: self.health, ..Drawbacks::NONE }
    }

    /// For a question that the member has been asked already.
    #[inline]
    pub(crate) fn once_asked(self) -> Drawbacks {
        Drawbacks { needs_frame: false, ..self }
    }
}

impl Member {
    #[inline]
    pub fn drawbacks(&self) -> Drawbacks {
        let link = self.admitted.live(Lane::Request as usize);
        Drawbacks {
            health: self.health(),
            is_stalled: link.as_ref().is_some_and(|link| self.is_stalled_on(link)),
            is_slow: self.is_slow.get(),
            is_far: self.is_far.get(),
            needs_frame: !link.is_some_and(|link| link.is_filling_frame()),
        }
    }
}

impl Pool {
    #[inline]
    pub fn drawbacks(&self, member: MemberId) -> Drawbacks {
        let untried = Drawbacks { needs_frame: true, ..Drawbacks::NONE };
        self.0.members.borrow().get(&member).map_or(untried, |member| member.drawbacks())
    }
}
