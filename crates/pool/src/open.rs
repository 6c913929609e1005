//! Finding a pool from the addresses of some of its members.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tenure_host::{sleep, spawn, timeout};
use tenure_verbs::{ConnectError, Secrets};

use crate::directory::follow_directory;
use crate::disk::{Disk, may_pass};
use crate::pool::WeakPool;
use crate::{MemberId, Pool, PoolError, Refusal};

const RETRY: Duration = Duration::from_millis(50);
/// How long the other addresses are waited for, once one has shown the pool.
const STRAGGLER_PATIENCE: Duration = Duration::from_millis(300);
const STRAGGLER_RETRY: Duration = Duration::from_millis(500);

impl Pool {
    /// Waits until one of the addresses leads to an initialised pool, and logs what it is waiting for.
    /// The addresses may be of any members, in any order.
    pub async fn open(addresses: &[impl AsRef<str>], secrets: &Secrets) -> Result<Pool, PoolError> {
        let mut awaited = None;
        loop {
            match Pool::open_now(addresses, secrets).await {
                Err(PoolError::NotReady(reason)) => {
                    if awaited.replace(reason.clone()).as_ref() != Some(&reason) {
                        tracing::info!("waiting for the pool: {reason}");
                    }
                    sleep(RETRY).await;
                }
                outcome => return outcome,
            }
        }
    }

    /// As [`Pool::open`], but fails where that would wait.
    pub async fn open_now(addresses: &[impl AsRef<str>], secrets: &Secrets) -> Result<Pool, PoolError> {
        let found = survey(addresses, secrets).await;
        let disks = || found.iter().flatten();
        let members = || disks().filter_map(|disk| Some((disk, disk.superblock().ok()?)));
        let Some((first, superblock)) = members().find(|(_, superblock)| superblock.ready) else {
            return Err(explain_absence(addresses, &found));
        };
        if let Some((foreign, _)) =
            members().find(|(_, other)| other.ready && other.layout != superblock.layout)
        {
            let reason = format!("{} and {} belong to different pools", first.address, foreign.address);
            return Err(PoolError::Misconfigured(reason.into()));
        }

        let pool = Pool::new(superblock.layout, secrets);
        let own = members().filter(|(_, other)| other.layout == superblock.layout);
        futures_util::future::join_all(own.map(|(disk, _)| pool.read_directory(&disk.link))).await;
        if let Some(missing) =
            (0..superblock.layout.ring as u16).find(|&id| pool.member(MemberId(id)).is_err())
        {
            return Err(PoolError::NotReady(
                format!("no directory entry for memory node {missing} can be read").into(),
            ));
        }
        for (address, disk) in addresses.iter().map(AsRef::as_ref).zip(&found) {
            let listed = pool.0.members.borrow().values().any(|member| *member.address() == *address);
            if !disk.as_ref().is_ok_and(|disk| pool.prefer_address(disk)) && !listed {
                spawn(identify_straggler(pool.downgrade(), address.to_owned()));
            }
        }
        spawn(follow_directory(pool.downgrade()));
        pool.start_witnessing();
        Ok(pool)
    }

    /// An address that this worker was given is known to work from here, which the directory's may not. The disk
    /// there may have been replaced, and be running still.
    fn prefer_address(&self, disk: &Disk) -> bool {
        let superblock = disk.superblock().ok().filter(|superblock| superblock.layout == *self.layout());
        let member = superblock.and_then(|superblock| self.member(superblock.member).ok());
        let member = member.filter(|member| member.entry.borrow().disk == disk.identity());
        member.map(|member| member.address.replace(disk.address.as_str().into())).is_some()
    }
}

async fn survey(addresses: &[impl AsRef<str>], secrets: &Secrets) -> Vec<Result<Disk, ConnectError>> {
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

fn explain_absence(addresses: &[impl AsRef<str>], found: &[Result<Disk, ConnectError>]) -> PoolError {
    let mut hopeless = true;
    let explain = |(address, disk): (&str, &Result<Disk, ConnectError>)| {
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
        if Disk::find(&address, &pool.0.secrets).await.is_ok_and(|disk| pool.prefer_address(&disk)) {
            return;
        }
    }
}
