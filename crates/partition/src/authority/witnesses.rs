//! S15 at a change of owners, in a pool of one copy: the next owner must not take an old disk for the present one.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::try_join_all;
use tenure_host::{hooks, timeout};
use tenure_pool::MemberId;

use crate::{Error, Partition};

const PATIENCE: Duration = Duration::from_secs(1);

impl Partition {
    /// A log that a rollback has cut short is still valid, so the next owner must be told how much history to expect
    /// of the members that hold it.
    pub(super) async fn testify(&self) -> Result<(), Error> {
        let (pool, Some(home)) = (&self.segments().pool, self.only_seat()) else { return Ok(()) };
        let mut away: BTreeSet<_> =
            self.log.borrow().chain.segments().flat_map(|segment| segment.members()).collect();
        away.retain(|&member| member != home && !hooks::sabotaged("S15.giver"));
        try_join_all(away.into_iter().map(|member| pool.leave_note(home, member))).await?;
        Ok(())
    }

    /// An old disk can hide only a later root, or more log. All else fails validation if it is missing.
    pub(super) async fn check_witnesses(&self, is_takeover: bool) -> Result<(), Error> {
        let (pool, Some(home)) = (&self.segments().pool, self.only_seat()) else { return Ok(()) };
        let last = self.log.borrow().end.segment.members().first().copied().unwrap_or(home);
        if is_takeover && !hooks::sabotaged("S15.keepers") {
            // An owner that is cut off from an old disk cannot object to it, but can tell the keepers.
            try_join_all(BTreeSet::from([home, last]).into_iter().map(|member| pool.check_keepers(member)))
                .await?;
        }
        let mut notes = BTreeSet::from([(home, home), (home, last), (last, last)]);
        // A disk that shows the giver's promise holds all that the giver saw there.
        notes.retain(|_| (is_takeover || last != home) && !hooks::sabotaged("S15.heir"));
        let checking =
            try_join_all(notes.into_iter().map(|(holder, member)| pool.check_note(holder, member)));
        timeout(PATIENCE, checking).await.ok_or(Error::TimedOut("the notes on a memory node"))??;
        Ok(())
    }

    fn only_seat(&self) -> Option<MemberId> {
        let pool = &self.segments().pool;
        pool.needs_witnesses().then(|| pool.seats(self.id)[0])
    }
}
