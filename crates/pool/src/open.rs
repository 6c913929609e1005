//! Finding a pool from the addresses of some of its members.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tenure_host::{last_resolved, sleep, spawn, timeout};
use tenure_verbs::{ConnectError, Secrets};

use crate::directory::follow_directory;
use crate::disk::{Disk, may_pass};
use crate::fork::watch_former_addresses;
use crate::pool::WeakPool;
use crate::records::Superblock;
use crate::witness::UNSECONDED;
use crate::{Layout, MemberId, Pool, PoolError, Refusal};

const RETRY: Duration = Duration::from_millis(50);
/// How long the other addresses are waited for, once one has shown the pool.
const STRAGGLER_PATIENCE: Duration = Duration::from_millis(300);
const STRAGGLER_RETRY: Duration = Duration::from_millis(500);

type Answer = Result<Disk, ConnectError>;

impl Pool {
    /// Waits until one of the addresses leads to an initialised pool, and logs what it is waiting for.
    /// The addresses may be of any members, in any order.
    pub async fn open(addresses: &[impl AsRef<str>], secrets: &Secrets) -> Result<Pool, PoolError> {
        Pool::open_telling(addresses, secrets, |_| ()).await
    }

    /// As [`Pool::open`], and `tell`s each new reason for waiting.
    pub async fn open_telling(
        addresses: &[impl AsRef<str>],
        secrets: &Secrets,
        tell: impl Fn(&str),
    ) -> Result<Pool, PoolError> {
        let mut awaited = None;
        loop {
            match Pool::try_open(addresses, secrets, true).await {
                Err(PoolError::NotReady(reason)) => {
                    if awaited.replace(reason.clone()).as_ref() != Some(&reason) {
                        tracing::info!("waiting for the pool: {reason}");
                        tell(&reason);
                    }
                    sleep(RETRY).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// For an operator's command. It fails where [`Pool::open`] would wait, but goes by one disk if no other answers.
    pub async fn open_now(addresses: &[impl AsRef<str>], secrets: &Secrets) -> Result<Pool, PoolError> {
        Pool::try_open(addresses, secrets, false).await
    }

    /// For a thread that answers no client, in a process that has the pool open with this layout. So one disk is enough,
    /// and those of other pools are passed over.
    pub async fn open_again(
        addresses: &[impl AsRef<str>],
        secrets: &Secrets,
        layout: Layout,
    ) -> Result<Pool, PoolError> {
        let found = survey(addresses, secrets).await;
        if members(&found).next().is_none() {
            return Err(explain_absence(addresses, &found));
        }
        let pool = Pool::latest_of(&found, layout, secrets).await?;
        pool.keep_to_recorded_disks();
        pool.started(addresses, &found).await
    }

    async fn try_open(
        addresses: &[impl AsRef<str>],
        secrets: &Secrets,
        is_for_serving: bool,
    ) -> Result<Pool, PoolError> {
        let mut found = survey(addresses, secrets).await;
        let Some((first, Superblock { layout, .. })) = members(&found).next() else {
            return Err(explain_absence(addresses, &found));
        };
        if let Some((foreign, _)) = members(&found).find(|(_, other)| other.layout.pool_id != layout.pool_id)
        {
            let reason = format!("{} and {} belong to different pools", first.address, foreign.address);
            return Err(PoolError::Misconfigured(reason.into()));
        }

        let mut pool = Pool::latest_of(&found, layout, secrets).await?;
        if pool.needs_witnesses() && pool.shown_by(&found).len() < 2 {
            let others = pool.other_addresses(addresses, &found);
            let answers = survey(&others, secrets).await;
            let silent = others.iter().zip(&answers).filter(|(_, answer)| answer.is_err());
            let silent = Vec::from_iter(silent.map(|(address, _)| address.as_str())).join(", ");
            found.extend(answers);
            pool = Pool::latest_of(&found, layout, secrets).await?;
            if is_for_serving
                && pool.needs_witnesses()
                && pool.shown_by(&found).len() < 2
                && !silent.is_empty()
            {
                return Err(PoolError::NotReady(format!("{UNSECONDED}; no answer from {silent}").into()));
            }
        }
        pool.0.belief.is_for_serving.set(is_for_serving);
        if is_for_serving {
            pool.keep_to_recorded_disks();
        }
        pool.started(addresses, &found).await
    }

    /// C43: for a migration, which uses disks of any format as it finds them. It names whatever else is wrong by itself.
    pub async fn insist_on_one_side_at(
        addresses: &[impl AsRef<str>],
        secrets: &Secrets,
        declared: Option<MemberId>,
    ) -> Result<(), PoolError> {
        let found = join_all(addresses.iter().map(|address| Disk::find(address.as_ref(), secrets))).await;
        let layout_on = |disk: &Disk| Some(disk.superblock_of_any_format().ok()?.0.layout);
        let Some(layout) = found.iter().flatten().filter_map(layout_on).max_by_key(|layout| layout.copies)
        else {
            return Ok(());
        };
        // With one copy, any two members count as a pool of their own.
        let pool = Pool::of_any_format(Layout { copies: 1, ring: layout.founders, ..layout }, secrets);
        let own = found
            .iter()
            .flatten()
            .filter(|disk| layout_on(disk).is_some_and(|it| it.pool_id == layout.pool_id));
        join_all(own.map(|disk| pool.read_directory(&disk.link))).await;
        declared.inspect(|&member| pool.declare(member));
        pool.consider_given(addresses, &found).await;
        pool.insist_on_one_side().await
    }

    async fn consider_given(&self, addresses: &[impl AsRef<str>], found: &[Answer]) {
        let given = Vec::from_iter(addresses.iter().map(AsRef::as_ref));
        let is_member = async |disk: &Answer| match disk {
            Ok(disk) => self.consider_address(disk).await,
            Err(_) => false,
        };
        let are_members = join_all(found[..given.len()].iter().map(is_member)).await;
        let directory = self.directory();
        let is_listed = |address: &str| directory.values().any(|entry| entry.address == address);
        let unexplained =
            given.iter().zip(are_members).filter(|(it, is_member)| !is_member && !is_listed(it));
        self.0.unexplained_addresses.replace(unexplained.map(|(&address, _)| address.into()).collect());
        for member in self.0.members.borrow().values() {
            member.first_address.replace(Some(member.address()));
            member.was_unnamed.set(!given.contains(&&*member.address()));
        }
    }

    /// C41: another name for a recorded address leads to no copy.
    fn explain_by_name(&self, given: &str) {
        let Some(place) = last_resolved(given) else { return };
        if self.directory().values().any(|entry| last_resolved(&entry.address) == Some(place)) {
            self.explain(given);
        }
    }

    fn explain(&self, given: &str) {
        self.0.unexplained_addresses.borrow_mut().retain(|other| other != given);
    }

    async fn started(self, addresses: &[impl AsRef<str>], found: &[Answer]) -> Result<Pool, PoolError> {
        self.consider_given(addresses, found).await;
        let stragglers = self.0.unexplained_addresses.borrow().clone();
        stragglers.iter().for_each(|address| self.explain_by_name(address));
        self.insist_on_named_moves().await?;
        for address in stragglers {
            spawn(identify_straggler(self.downgrade(), address));
        }
        spawn(follow_directory(self.downgrade()));
        spawn(watch_former_addresses(self.downgrade()));
        self.start_witnessing();
        Ok(self)
    }

    /// By the disks that have come furthest, of the pool that `layout` is or was of.
    async fn latest_of(found: &[Answer], layout: Layout, secrets: &Secrets) -> Result<Pool, PoolError> {
        let layouts = members(found).map(|(_, superblock)| superblock.layout);
        let own = layouts.filter(|other| other.pool_id == layout.pool_id);
        let layout = own.max_by_key(|other| other.copies).unwrap_or(layout);
        let pool = Pool::new(layout, secrets);
        let own = members(found).filter(|(_, other)| other.layout == layout);
        join_all(own.map(|(disk, _)| pool.read_directory(&disk.link))).await;
        if let Some(missing) = (0..layout.ring as u16).find(|&id| pool.member(MemberId(id)).is_err()) {
            return Err(PoolError::NotReady(
                format!("no directory entry for memory node {missing} can be read").into(),
            ));
        }
        found.iter().flatten().for_each(|disk| pool.meet_superblock(disk.record()));
        pool.insist_on_not_superseded()?;
        for disk in found.iter().flatten() {
            if let Ok((Superblock { member, .. }, _)) = disk.superblock_of_any_format()
                && let Ok(member) = pool.member(member)
                && pool
                    .compare_layouts(&member, &disk.link, disk.record())
                    .is_err_and(|it| !it.is_permanent())
            {
                let reason = format!("memory node {}: {}", disk.address, Refusal::Migrating);
                return Err(PoolError::Misconfigured(reason.into()));
            }
        }
        Ok(pool)
    }

    /// The members that were found with this layout.
    fn shown_by(&self, found: &[Answer]) -> BTreeSet<MemberId> {
        let own = members(found).filter(|(_, superblock)| superblock.layout == *self.layout());
        own.map(|(_, superblock)| superblock.member).collect()
    }

    /// Where else a disk of this pool may be. An old directory may lack some of the given addresses.
    fn other_addresses(&self, given: &[impl AsRef<str>], found: &[Answer]) -> Vec<String> {
        let shown = self.shown_by(found);
        let unseen = self.members().into_iter().filter(|member| !shown.contains(member));
        let listed = unseen.filter_map(|member| Some(self.address(member)?.to_string()));
        let all = BTreeSet::from_iter(listed.chain(given.iter().map(|address| address.as_ref().to_owned())));
        all.into_iter()
            .filter(|address| found.iter().flatten().all(|disk| disk.address != *address))
            .collect()
    }
}

/// The disks of the present format that are ready.
fn members(found: &[Answer]) -> impl Iterator<Item = (&Disk, Superblock)> {
    found.iter().flatten().filter_map(|disk| Some((disk, disk.superblock().ok().filter(|it| it.ready)?)))
}

async fn survey(addresses: &[impl AsRef<str>], secrets: &Secrets) -> Vec<Answer> {
    let mut found: Vec<_> = addresses.iter().map(|_| Err(ConnectError::TimedOut)).collect();
    let find = async |(index, address): (usize, &str)| (index, Disk::find(address, secrets).await);
    let mut pending: FuturesUnordered<_> =
        addresses.iter().map(AsRef::as_ref).enumerate().map(find).collect();
    while let Some((index, disk)) = pending.next().await {
        let ready =
            disk.as_ref().is_ok_and(|disk| disk.superblock().is_ok_and(|superblock| superblock.ready));
        found[index] = disk;
        if ready {
            break;
        }
    }
    let stragglers = async {
        while let Some((index, disk)) = pending.next().await {
            found[index] = disk;
        }
    };
    timeout(STRAGGLER_PATIENCE, stragglers).await;
    found
}

fn explain_absence(addresses: &[impl AsRef<str>], found: &[Answer]) -> PoolError {
    let mut hopeless = true;
    let explain = |(address, disk): (&str, &Answer)| {
        let (may_change, reason) = match disk.as_ref().map(Disk::superblock) {
            Err(error) if may_pass(error) => (true, format!("unreachable ({error})")),
            Err(error) => (false, error.to_string()),
            Ok(Err(Refusal::Empty)) => (true, "not initialised (run `tenure init`)".into()),
            Ok(Err(refusal)) => (false, refusal.to_string()),
            Ok(Ok(_)) => (true, "`tenure init` has not finished".into()),
        };
        hopeless &= !may_change;
        format!("memory node {address}: {reason}")
    };
    let reasons: Vec<String> = addresses.iter().map(AsRef::as_ref).zip(found).map(explain).collect();
    let reasons: Arc<str> =
        if found.is_empty() { "no address was given".into() } else { reasons.join("; ").into() };
    if hopeless { PoolError::Misconfigured(reasons) } else { PoolError::NotReady(reasons) }
}

/// Finds out, once it answers, which member is at a given address that the directory does not list.
async fn identify_straggler(weak: WeakPool, address: String) {
    loop {
        sleep(STRAGGLER_RETRY).await;
        let Some(pool) = weak.upgrade() else { return };
        pool.explain_by_name(&address);
        if let Ok(disk) = Disk::find(&address, &pool.0.secrets).await
            && pool.consider_address(&disk).await
        {
            return pool.explain(&address);
        }
    }
}
