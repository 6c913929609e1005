//! S15: a memory node is used only if it is the right disk, and holds all that the cluster has seen there.

use std::future::pending;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{join, join_all, select};
use tenure_host::{hooks, now};
use tenure_verbs::{Link, Read};

use crate::member::{History, Member};
use crate::records::{ENTRY_BYTES, Entry, SUPERBLOCK_BYTES, Superblock};
use crate::{Lane, Pool, PoolError, Refusal};

impl Pool {
    pub(crate) async fn connect_and_admit(self, member: Rc<Member>, lane: Lane) -> Result<Link, PoolError> {
        let outcome = async {
            let seen = member.witnessed().map(|history| history.end());
            let link = self.connect(&member, member.admitted.last(lane as usize)).await?;
            if !member.admitted.failure().is_some_and(|failure| failure.is_permanent()) {
                member.greeted_at.set(Some(now()));
            }
            let greeting = link.greeting();
            let same_run =
                seen.is_some_and(|seen| seen.boot == greeting.boot && seen.count <= greeting.synced_count);
            if !(same_run && member.vouched.get()) {
                self.admit(&member, &link).await?;
            }
            Ok(link)
        }
        .await;
        report_change(&member, &outcome);
        outcome
    }

    pub(crate) async fn side_link(&self, member: &Rc<Member>) -> Result<Link, PoolError> {
        let attempt = || {
            let (pool, member) = (self.clone(), member.clone());
            async move { pool.connect_aside(&member, member.side.last(0)).await }
        };
        member.side.link(0, attempt).await
    }

    /// A link to the right disk, whose history has not been checked.
    pub(crate) async fn connect_aside(
        &self,
        member: &Member,
        previous: Option<Link>,
    ) -> Result<Link, PoolError> {
        let link = self.connect(member, previous).await?;
        self.check_superblock(member, &link).await?;
        Ok(link)
    }

    async fn connect(&self, member: &Member, previous: Option<Link>) -> Result<Link, PoolError> {
        let (address, secrets) = (member.address(), &self.0.secrets);
        let link = match previous {
            Some(previous) => previous.reconnect(&address, secrets).await,
            None => Link::connect(&address, secrets, self.0.traffic.clone()).await,
        };
        link.map_err(|error| member.unreachable(error))
    }

    async fn check_superblock(&self, member: &Member, link: &Link) -> Result<(), PoolError> {
        let record = link.read(0, SUPERBLOCK_BYTES).await.map_err(|lost| member.unreachable(lost))?;
        let superblock = Superblock::decode(&record).map_err(|refusal| member.refused(refusal))?;
        let expected = Superblock {
            layout: *self.layout(),
            member: member.id,
            disk: link.greeting().disk,
            ..superblock
        };
        if superblock == expected { Ok(()) } else { Err(member.refused(Refusal::WrongDisk)) }
    }

    async fn admit(&self, member: &Rc<Member>, link: &Link) -> Result<(), PoolError> {
        // The notes come first. The reads that follow show that the same run of the memory node outlived
        // them, and bring its count up to date, so an honest disk covers every note.
        let keepers = self.keepers();
        let others = keepers.iter().filter(|keeper| keeper.id != member.id);
        let consulting = join_all(others.map(|keeper| self.consult(keeper)));
        select(consulting, pin!(self.until_known_to_be_old(member, link))).await;
        let (notes, hearsay) = (member.notes.each_ref().map(|note| note.get()), member.hearsay.get());

        let own_entry = self.read_own_entry(member, link);
        let (identity, own_entry) = join(self.check_superblock(member, link), own_entry).await;
        identity?;
        let own_entry = own_entry.map_err(|lost| member.unreachable(lost))?;
        if member.excused.get() {
            return Ok(());
        }
        let history = self
            .identify(member, link, Entry::decode(&own_entry))
            .map_err(|refusal| member.refused(refusal))?;
        let incarnation = member.entry.borrow().incarnation;

        // Links to an earlier run close first, so that nothing more can be witnessed through them.
        member.doubt();
        let objection = self
            .exchange_objections(member, link, &history, hearsay)
            .await
            .map_err(|lost| member.unreachable(lost))?;
        let covers_all = notes.into_iter().chain([objection]).flatten().all(|point| history.covers(point));
        let is_latest = covers_all && history.incarnation == incarnation;
        if !is_latest && !hooks::sabotaged("S15") {
            hooks::probe("pool: refused an old disk");
            return Err(member.refused(Refusal::OldCopy));
        }
        let boot = history.greeting.boot;
        let boot_before = member.witnessed().map(|before| before.greeting.boot);
        if boot_before != Some(boot) {
            member.restarted_at.set(boot_before.map(|_| now()));
            let is_unnoted = notes.iter().flatten().all(|note| note.boot != boot);
            if is_unnoted {
                self.begin_probation(member);
            }
            if is_unnoted || boot_before.is_some() {
                self.listen_for_objections(member, link);
            }
        }
        member.vouch(history);
        Ok(())
    }

    /// The disk's history, if it is the disk that the latest entry names. `own_entry` is its own copy of that.
    fn identify(&self, member: &Member, link: &Link, own_entry: Option<Entry>) -> Result<History, Refusal> {
        let disk = link.greeting().disk;
        own_entry.iter().for_each(|entry| self.learn(member.id, entry.clone()));
        match (own_entry, member.entry.borrow().disk == disk) {
            (Some(own_entry), true) => Ok(History::of(link, own_entry.incarnation)),
            (None, true) => Err(Refusal::Damaged),
            (Some(own_entry), false) if own_entry.disk == disk => Err(Refusal::WrongDisk),
            // `accept-loss` has begun to format it, and names it in its directory only as the last step.
            (_, false) => Err(Refusal::Empty),
        }
    }

    /// Ends only if the disk lacks what this worker saw itself. Its objection must not wait for a silent keeper.
    async fn until_known_to_be_old(&self, member: &Member, link: &Link) {
        let seen = member.witnessed().map(|seen| seen.end()).filter(|_| !hooks::sabotaged("S15.prompt"));
        if let Some(seen) = seen.filter(|seen| seen.boot != link.greeting().boot)
            && !History::of(link, seen.incarnation).covers(seen)
            && let Ok(entry) = self.read_own_entry(member, link).await
            && Entry::decode(&entry).is_some_and(|entry| entry.incarnation <= seen.incarnation)
        {
            return;
        }
        pending().await
    }

    fn read_own_entry(&self, member: &Member, link: &Link) -> Read {
        link.read(self.layout().directory().at(member.id.0.into()), ENTRY_BYTES)
    }
}

/// Logs a member's coming and going, but not each attempt.
fn report_change(member: &Member, outcome: &Result<Link, PoolError>) {
    match (member.admitted.failure(), outcome) {
        (Some(_), Ok(_)) => {
            tracing::info!(member = %member.id, address = %member.address(), "a memory node is back")
        }
        (before, Err(error)) if error.is_permanent() && before.as_ref() != Some(error) => {
            tracing::error!("{error}")
        }
        (None, Err(error)) => tracing::warn!("{error}"),
        _ => {}
    }
}
