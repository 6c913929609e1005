//! C19: bringing a member up to date, whatever it missed and whoever saw it away. No command waits for an absent one.
//!
//! A worker exchanges directories with each member that it uses, once for each boot of that member and each change that
//! the worker hears of. It also gives a member that has restarted its vote back.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tenure_host::{hooks, timeout};
use tenure_verbs::{Link, LinkLost};

use crate::member::Member;
use crate::membership::publish_together;
use crate::order::catch_up;
use crate::records::Entry;
use crate::{Lane, MemberId, Pool, PoolError};

const PATIENCE: Duration = Duration::from_secs(2);

/// What one worker has done for one boot of a member.
#[derive(Clone, Copy, Default)]
pub(crate) struct Told {
    boot: u128,
    /// The worker's count of changes when the two last agreed.
    changes: u64,
    may_vote: bool,
}

impl Pool {
    /// Does at once, for every member in reach, what workers do by themselves for those that they use.
    pub async fn catch_up_members(&self) {
        join_all(
            self.members().into_iter().map(|member| timeout(PATIENCE, self.link(member, Lane::Control))),
        )
        .await;
        self.gossip(&mut BTreeMap::new()).await;
    }

    pub(crate) async fn gossip(&self, told: &mut BTreeMap<MemberId, Told>) {
        let tell = async |member: Rc<Member>| {
            let link = member.admitted.any_live()?;
            let (boot, changes) = (link.greeting().boot, self.0.directory_changes.get());
            let before = told.get(&member.id).copied().filter(|told| told.boot == boot).unwrap_or_default();
            if before.changes != changes {
                timeout(PATIENCE, self.exchange_directories(member.id, &link)).await?.ok()?;
            }
            let may_vote = before.may_vote
                || self.needs_witnesses()
                || timeout(PATIENCE, catch_up(self, member.id, &link)).await.flatten().is_some();
            Some((member.id, Told { boot, changes, may_vote }))
        };
        let members = Vec::from_iter(self.0.members.borrow().values().cloned());
        let news = join_all(members.into_iter().map(tell)).await;
        told.extend(news.into_iter().flatten());
    }

    /// Afterwards the member's copy has all that this worker knew, and this worker all that the copy had.
    pub(crate) async fn exchange_directories(&self, member: MemberId, link: &Link) -> Result<(), LinkLost> {
        let (words, mut copy) = (self.layout().directory(), Vec::new());
        // Numbers are given out in order, so the entries end at the first that neither has.
        while copy.len() < (usize::from(self.unused_id().0) + 1).min(words.count as usize) {
            let count = (u32::from(self.unused_id().0) + 1).min(words.count);
            copy = self.read_first_entries(link, count).await?;
            for (id, entry) in (0..).map(MemberId).zip(&copy) {
                entry.iter().for_each(|entry| self.learn(id, entry.clone()));
            }
        }
        // C26: a clone's moves must not be passed on to its original.
        self.note_missed_moves(&copy);
        self.try_former_addresses().await;
        let is_news = |(id, entry): &(MemberId, Entry)| {
            let known = copy.get(usize::from(id.0)).and_then(Option::as_ref);
            // Its own entry is what shows that a move left this disk behind, or that another has replaced it.
            let is_elsewhere = |own: &Entry| {
                (&own.address, own.disk, own.incarnation) != (&entry.address, entry.disk, entry.incarnation)
            };
            known < Some(entry) && !(*id == member && known.is_none_or(is_elsewhere))
        };
        publish_together(self, link, &self.directory().into_iter().filter(is_news).collect()).await
    }

    /// C18: returns once this worker has heard of this many [departures](Pool::departures), or no member has.
    pub async fn hear_of_departures(&self, count: u16) -> Result<(), PoolError> {
        if self.departures() >= count || hooks::sabotaged("C18") {
            return Ok(());
        }
        hooks::probe("pool: an heir had not heard of a departure");
        let read = async |member: Rc<Member>| {
            let read = timeout(PATIENCE, self.read_directory(&self.side_link(&member).await?)).await;
            read.unwrap_or(Err(LinkLost::Silent)).map_err(|lost| member.unreachable(lost))
        };
        let (mut reads, mut outcome) =
            (FuturesUnordered::from_iter(self.first_members(usize::MAX).into_iter().map(read)), Ok(()));
        while let Some(read) = reads.next().await {
            if self.departures() >= count {
                return Ok(());
            }
            outcome =
                outcome.and(read.or_else(|failure| failure.is_permanent().then_some(()).ok_or(failure)));
        }
        outcome
    }
}
