//! An **alias** is an address that a process was given for a member, and that is not the directory's.
//!
//! It is known to work from here, which the directory's may not. But a copy of a disk has the original's identity, so an
//! alias may lead to a second memory node with the same disk: a **twin**. All workers must choose the same one, and so the
//! directory decides. An alias is not used if its disk was left behind by a move, or has a twin at the directory's address.

use std::time::Duration;

use tenure_host::{sleep, spawn, timeout};
use tenure_verbs::Link;

use crate::disk::Disk;
use crate::member::Member;
use crate::pool::WeakPool;
use crate::records::Entry;
use crate::{MemberId, Pool};

/// A start waits this long for an address that may be of no use from here.
const PATIENCE: Duration = Duration::from_millis(300);
const WATCH_INTERVAL: Duration = Duration::from_millis(500);

/// What answers at the directory's address, compared with what answers at an alias.
#[derive(PartialEq)]
pub(crate) enum Listed {
    Same,
    Twin,
    Unknown,
}

impl Pool {
    /// Looks for the disk's member at its address from now on, if that is safe. False if it is no member's present disk.
    pub(crate) async fn consider_address(&self, disk: &Disk) -> bool {
        let superblock = disk.superblock_of_any_format().ok().map(|(superblock, _)| superblock);
        let superblock = superblock.filter(|superblock| superblock.layout.pool_id == self.layout().pool_id);
        let member = superblock.and_then(|superblock| self.member(superblock.member).ok());
        let Some(member) = member.filter(|member| member.entry.borrow().disk == disk.identity()) else {
            return false;
        };
        if member.entry.borrow().address == disk.address {
            return true;
        }
        let Ok(own_entry) = self.read_own_entry(&member, &disk.link).await else { return false };
        let own_entry = Entry::decode(&own_entry);
        // A move takes effect on the member's own disk, so it may be the others that have missed one.
        own_entry.iter().for_each(|own| self.learn(member.id, own.clone()));
        let listed = member.entry.borrow().address.clone();
        if listed == disk.address {
            return true;
        }
        if own_entry.is_some_and(|own| own.address != listed) {
            member.former_address.replace(Some(disk.address.as_str().into()));
            tracing::warn!(
                "memory node {} has moved to {listed}, and the disk at {} is from before that, so it is not used",
                member.id,
                disk.address
            );
        } else if timeout(PATIENCE, self.compare_with_listed(&member, &disk.link)).await == Some(Listed::Twin)
        {
            report_twin(&member, &disk.address);
        } else if member.entry.borrow().address == listed {
            member.address.replace(disk.address.as_str().into());
            // With one copy, the witnesses refuse whichever twin was not used first.
            if !self.needs_witnesses() {
                spawn(watch_for_twin(self.downgrade(), member.id, disk.address.clone()));
            }
        }
        true
    }

    pub(crate) async fn compare_with_listed(&self, member: &Member, alias: &Link) -> Listed {
        let (address, greeting) = (member.entry.borrow().address.clone(), alias.greeting());
        match Disk::find(&address, &self.0.secrets).await {
            Ok(listed) if listed.link.greeting().boot == greeting.boot => Listed::Same,
            // If the alias still answers, the other boot is no restart.
            Ok(listed) if listed.identity() == greeting.disk && alias.read(0, 1).await.is_ok() => {
                Listed::Twin
            }
            _ => Listed::Unknown,
        }
    }
}

/// A twin may start later. To change over to it is to meet an old disk, which two copies allow.
async fn watch_for_twin(weak: WeakPool, id: MemberId, alias: String) {
    let mut listed_boot = None;
    loop {
        sleep(WATCH_INTERVAL).await;
        let Some(pool) = weak.upgrade() else { return };
        let Some(member) = pool.member(id).ok().filter(|member| *member.address() == *alias) else { return };
        let in_doubt = member.admitted.any_live().filter(|link| listed_boot != Some(link.greeting().boot));
        let Some(link) = in_doubt else { continue };
        match pool.compare_with_listed(&member, &link).await {
            Listed::Same => listed_boot = Some(link.greeting().boot),
            Listed::Twin => {
                report_twin(&member, &alias);
                return member.relocate(&member.entry.borrow().address);
            }
            Listed::Unknown => {}
        }
    }
}

fn report_twin(member: &Member, alias: &str) {
    let listed = &member.entry.borrow().address;
    tracing::error!(
        "memory node {} runs twice, at {listed} and on a copy of its disk at {alias}, which is not used. Stop one; to \
         keep the copy, run `tenure move-memory --address {alias}`",
        member.id
    );
}
