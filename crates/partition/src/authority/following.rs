//! M3: a receiver follows the log while the giver serves, and serves as soon as the seats are its own.
//!
//! An heir must fence the log and wait for a root of its own, because it cannot know what its owner still has in
//! flight. A giver has nothing in flight on the log, all that it appended is on both copies, and it writes its last root
//! with each promise that it moves. So one copy shows where the log ends, and no root that ranks higher can turn up.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use tenure_host::hooks;
use tenure_pool::{Health, MemberId, Pool};

use super::Recovery;
use super::quorum::Held;
use crate::format::root::Root;
use crate::format::seat::Bid;
use crate::log::{Log, Walk};
use crate::segments::Segments;
use crate::{Error, Partition, Site};

/// Several beats. A member that is only slow, or behind a full link, answers something sooner.
const SILENCE: Duration = Duration::from_millis(150);

fn is_of_no_use(pool: &Pool, member: MemberId) -> bool {
    let is_silent = || pool.answered_at(member).is_none_or(|then| then.elapsed() >= SILENCE);
    pool.is_out_of_service(member) || pool.health(member) != Health::Sound && is_silent()
}

impl Recovery {
    /// Reads on to the end of `root`'s log, through one copy of its open run. It may be dropped at any point.
    pub(super) async fn follow(&mut self, segments: &Segments, root: Root) -> Result<(), Error> {
        if self.root.has_checkpoint_of(&root) && self.root.run != root.run {
            let mut ended = self.walks.first().map_or_else(|| self.ended.clone(), Walk::saved);
            if ended.read_ended_runs(segments, &root).await.is_ok() {
                hooks::probe("authority: a receiver followed a cut");
                (self.root, self.ended, self.walks) = (root, ended, Vec::new());
            }
        }
        self.adopt(segments, root).await?;
        if root.run.end.is_some() {
            return Ok(());
        }
        // A copy that only lags is kept to, because the other would have to be read from the start.
        let pool = &segments.pool;
        self.walks.retain(|walk| !is_of_no_use(pool, walk.member));
        if self.walks.is_empty() {
            let best = segments.by_preference(self.id, root.run.start).0.member;
            self.walks
                .extend(Walk::begin(&self.ended, &root.run).into_iter().find(|walk| walk.member == best));
        }
        self.walks.sort_by_key(|walk| walk.cursor(segments, &root.run).is_none());
        self.walks.truncate(1);
        let (member, members) = (self.walks[0].member, root.run.start.members());
        let failure = pool.straggler(&members, |it| it == member && is_of_no_use(pool, it));
        let walk = &mut self.walks[0];
        match select(pin!(failure), pin!(walk.read(segments))).await {
            Either::Left((member, _)) => return Err(pool.why_unsound(member).into()),
            Either::Right((read, _)) => read?,
        }
        match walk.cursor(segments, &root.run) {
            Some(_) => Ok(()),
            None => Err(Error::TimedOut("a trusted copy of its log")),
        }
    }

    /// Whether the seats that were given show that the root which was followed counts (C1), and no heir has come since.
    pub(super) fn may_go_on(&self, segments: &Segments, (bid, root, held): &(Bid, Root, Vec<Held>)) -> bool {
        let pool = &segments.pool;
        let has_it = |Held { sighting, .. }: &&Held| {
            sighting.is_trusted() && sighting.seat.root == Some(*root) && !root.suspends(pool, sighting.name)
        };
        let ends_in_givers_marker = |walk: &Walk| {
            walk.cursor(segments, &root.run).is_some_and(|cursor| cursor.marker.epoch < bid.epoch)
        };
        self.root == *root
            && held.iter().filter(has_it).count() >= pool.majority()
            && (root.run.end.is_some() || self.walks.first().is_some_and(ends_in_givers_marker))
    }

    /// For a receiver that [may](Recovery::may_go_on), and has followed the log since the giver stopped.
    pub(super) fn go_on(mut self, site: &Rc<Site>, choice: (Bid, Root, Vec<Held>)) -> Rc<Partition> {
        hooks::probe("authority: a receiver went on where its giver stopped");
        let walk = self.walks.pop();
        let cursor = walk.as_ref().and_then(|walk| walk.cursor(&site.segments, &self.root.run));
        assert_eq!(cursor.is_none(), self.root.run.end.is_some(), "M3: the run goes on as its root says");
        let replay = walk.map_or(self.ended, |walk| walk.replay);
        let log = Log::new(&replay, cursor);
        let partition = Partition::assemble(site, self.id, choice, self.checkpoint, &replay, log);
        // It means the same as the giver's, so nothing waits for it but what would free space (C11).
        partition.authority.amend(|root| *root = root.after_its_bridge());
        site.space.watch_over(&partition, false);
        partition
    }
}
