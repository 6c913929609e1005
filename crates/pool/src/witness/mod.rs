//! S15: noticing that a memory node has come back with an old disk, in a pool that keeps one copy.
//!
//! With two copies an old disk is harmless, and none of this runs. With one, it is refused. `history` decides, by
//! what this worker has seen, by the `notes` that any worker has left on other members, and by an `objection` on
//! the disk itself. `testimony` carries that knowledge from one owner of a partition to the next. `layouts` deals with
//! disks from before a migration.

mod history;
mod layouts;
mod notes;
mod objection;
mod testimony;

use std::time::Duration;

use tenure_host::spawn;

pub(crate) use self::history::Witness;
pub(crate) use self::layouts::{Belief, UNSECONDED};
use crate::pool::KEEPERS;
use crate::{MemberId, Pool};

/// An owner that loses touch with a member has noted what it saw there within this time.
const TIME_TO_TESTIFY: Duration = Duration::from_millis(260);

impl Pool {
    pub fn needs_witnesses(&self) -> bool {
        self.layout().copies == 1
    }

    pub(crate) fn start_witnessing(&self) {
        if self.needs_witnesses() {
            spawn(objection::patrol_for_objections(self.downgrade()));
            (0..KEEPERS as u16)
                .for_each(|keeper| spawn(notes::keep_notes(self.downgrade(), MemberId(keeper))));
        }
    }
}
