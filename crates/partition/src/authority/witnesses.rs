//! S15 at a change of owners: the next owner must not take an old copy of a memory node for the present one.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use tenure_host::hooks;
use tenure_pool::MemberId;

use crate::{Error, Partition};

impl Partition {
    /// S15: a log that a rollback has cut short is still valid, so the next owner must be told how much
    /// history to expect of the members that hold it.
    pub(super) async fn testify(&self) -> Result<(), Error> {
        let (pool, home) = (&self.segments().pool, self.segments().pool.home(self.id));
        let mut away: BTreeSet<_> =
            self.log.borrow().chain.segments().map(|segment| segment.member).collect();
        away.retain(|&member| member != home && !hooks::sabotaged("S15.giver"));
        try_join_all(away.into_iter().map(|member| pool.leave_note(home, member))).await?;
        Ok(())
    }

    /// S15: an old copy can hide only a later root, or more log. All else fails validation if it is missing.
    pub(super) async fn heed_witnesses(&self) -> Result<(), Error> {
        let (pool, last) = (&self.segments().pool, self.log_end_member());
        let home = pool.home(self.id);
        let mut notes = BTreeSet::from([(home, home), (home, last), (last, last)]);
        notes.retain(|_| !hooks::sabotaged("S15.heir"));
        try_join_all(notes.into_iter().map(|(holder, member)| pool.heed_note(holder, member))).await?;
        Ok(())
    }

    /// S15: an owner that is cut off from an old copy cannot object to it, but can tell the keepers.
    pub(super) async fn heed_keepers(&self) -> Result<(), Error> {
        let pool = &self.segments().pool;
        let mut members = BTreeSet::from([pool.home(self.id), self.log_end_member()]);
        members.retain(|_| !hooks::sabotaged("S15.keepers"));
        try_join_all(members.into_iter().map(|member| pool.heed_keepers(member))).await?;
        Ok(())
    }

    pub(super) fn log_end_member(&self) -> MemberId {
        self.log.borrow().cursor.segment.member
    }
}
