//! A pool of one copy may have been migrated to two, and a disk from before that looks like any other. A worker
//! that believed it would serve old values, and take writes that the real pool never sees.
//!
//! - Of the disks of one pool, those with the most copies have the present layout.
//! - A worker of one copy uses a boot of a memory node only after asking the others, which a migration changes too.
//! - It claims no lease without a look at the superblock, and stops for good once it has seen more copies.

use std::cell::{Cell, OnceCell};
use std::cmp::Ordering;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{Either, select};
use futures_util::stream::FuturesUnordered;
use tenure_host::{Signal, sleep};
use tenure_verbs::Link;

use crate::member::Member;
use crate::pool::KEEPERS;
use crate::records::{Origin, SUPERBLOCK_BYTES, Superblock};
use crate::{Pool, PoolError, Refusal};

pub(crate) const UNSECONDED: &str =
    "a pool of one copy needs a second memory node to show that this disk is not from before a migration";
const SUPERSEDED: &str =
    "the pool has been migrated to two copies since this process started; start it again";
/// The keepers are linked to already, so they are asked first.
const KEEPERS_LEAD: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Belief {
    /// Operators' commands answer no client, and must reach a disk whose fellows are down.
    pub is_for_serving: Cell<bool>,
    /// Why the handle is of no more use.
    reason: OnceCell<PoolError>,
    superseded: Signal,
}

impl Pool {
    /// Resolves once the pool is known to have been migrated beyond what this handle can serve.
    pub async fn superseded(&self) -> PoolError {
        let belief = &self.0.belief;
        belief.superseded.until(|| belief.reason.get().is_some()).await;
        self.insist_on_not_superseded().expect_err("it has a reason")
    }

    pub fn insist_on_not_superseded(&self) -> Result<(), PoolError> {
        self.0.belief.reason.get().map_or(Ok(()), |reason| Err(reason.clone()))
    }

    pub(crate) fn supersede(&self, reason: Arc<str>) {
        self.stop(PoolError::Misconfigured(reason));
    }

    /// Closes every link, for good.
    pub fn stop(&self, reason: PoolError) {
        self.0.belief.reason.get_or_init(|| reason);
        self.0.belief.superseded.notify();
        for member in self.0.members.borrow().values() {
            member.doubt();
            member.side.for_each(Link::close);
        }
    }

    /// It is no refusal, since nothing is wrong with the member.
    pub(crate) fn insist_on_use_of(&self, member: &Member) -> Result<(), PoolError> {
        let reason = self.0.belief.reason.get().or_else(|| self.0.fork_news.get()?.get());
        reason.map_or(Ok(()), |reason| Err(member.unreachable(reason)))
    }

    /// Fails if `record` is a superblock from the other side of a migration, or if a later one has ever been seen.
    pub(crate) fn compare_layouts(
        &self,
        member: &Member,
        link: &Link,
        record: &[u8],
    ) -> Result<(), PoolError> {
        let layout = self.layout();
        self.meet_superblock(record);
        if let Ok((found, origin)) = Superblock::decode_any_format(record)
            && found.layout.pool_id == layout.pool_id
            && !self.0.takes_any_format.get()
        {
            // A migration that only a lost disk knew of has never happened.
            let counts = !origin.is_raised || member.entry.borrow().disk == link.greeting().disk;
            match found.layout.copies.cmp(&layout.copies) {
                Ordering::Less => return Err(member.refused(Refusal::BeforeMigration)),
                Ordering::Equal if origin == Origin::LIFTABLE => {
                    return Err(member.refused(Refusal::Unlifted));
                }
                Ordering::Greater if counts => self.supersede(SUPERSEDED.into()),
                _ => {}
            }
        }
        self.insist_on_use_of(member)
    }

    pub(crate) async fn look_at_layout(&self, member: &Member, link: &Link) -> Result<(), PoolError> {
        if !self.needs_witnesses() {
            return Ok(());
        }
        let record = link.read(0, SUPERBLOCK_BYTES).await.map_err(|lost| member.unreachable(lost))?;
        self.compare_layouts(member, link, &record)
    }

    /// Succeeds if another member still has this layout, or if all have answered and none has a later one. Either way
    /// no migration had finished when the boot at `link` began, and it takes part in any that follows.
    pub(crate) async fn have_seconded(&self, member: &Member, link: &Link) -> Result<(), PoolError> {
        let boot = Some(link.greeting().boot);
        if !self.needs_witnesses()
            || !self.0.belief.is_for_serving.get()
            || member.witness.seconded.get() == boot
        {
            return Ok(());
        }
        // An objection to the disk must not wait for a silent member.
        let (asking, is_old) =
            (pin!(self.is_layout_upheld(member)), pin!(self.until_known_to_be_old(member, link)));
        let Either::Left((true, _)) = select(asking, is_old).await else {
            return Err(member.unreachable(UNSECONDED));
        };
        member.witness.seconded.set(boot);
        Ok(())
    }

    async fn is_layout_upheld(&self, apart_from: &Member) -> bool {
        let ask = async |other: Rc<Member>| {
            if usize::from(other.id.0) >= KEEPERS {
                sleep(KEEPERS_LEAD).await;
            }
            self.check_superblock(&other, &self.side_link(&other).await?).await
        };
        let others =
            self.members().into_iter().filter(|&id| id != apart_from.id).flat_map(|id| self.member(id));
        let (mut answers, mut is_in_doubt) = (FuturesUnordered::from_iter(others.map(ask)), false);
        while let Some(answer) = answers.next().await {
            let Err(error) = answer else { return true };
            is_in_doubt |= !error.is_permanent();
        }
        !is_in_doubt
    }
}
