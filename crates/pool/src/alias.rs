//! An **alias** is an address that a process was given for a member, and that is not the directory's.
//!
//! It is known to work from here, which the directory's may not. But a copy of a disk has the original's identity, so an
//! alias may lead to a second memory node with the same disk: a **twin**. All workers must choose the same one, and so the
//! directory decides. An alias is not used if its disk was left behind by a move, or has a twin at the directory's address.
//!
//! An alias is **unproven** until both addresses have led to one process. Two such may lead to a whole copy of the pool, and a
//! process that then finds a twin stops (C26). Until then only an operator's command may use one: see [`crate::sides`].

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::{hooks, sleep, spawn, timeout};
use tenure_verbs::{Link, LinkLost};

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

impl Member {
    pub fn has_unproven_alias(&self) -> bool {
        let address = self.address();
        *address != self.entry.borrow().address && *self.unproven_alias.borrow() == Some(address)
    }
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
        let Ok(own_entry) = self.learn_own_entry(&member, &disk.link).await else { return false };
        let listed = member.entry.borrow().address.clone();
        if listed == disk.address {
            return true;
        }
        if own_entry.is_some_and(|own| own.address != listed) {
            member.note_rival(&disk.address);
            tracing::warn!(
                "memory node {} has moved to {listed}, and the disk at {} is from before that, so it is not used",
                member.id,
                disk.address
            );
            return true;
        }
        let found = timeout(PATIENCE, self.compare_with_listed(&member, &disk.link)).await;
        if found == Some(Listed::Twin) {
            report_twin(&member, &disk.address);
        } else if member.entry.borrow().address == listed {
            member.address.replace(disk.address.as_str().into());
            member.unproven_alias.replace((found != Some(Listed::Same)).then(|| member.address()));
            self.leave_other_side();
            spawn(watch_for_twin(self.downgrade(), member.id, disk.address.clone()));
        }
        if self.0.members.borrow().values().any(|member| member.has_rival()) {
            self.compare_aliases().await;
        }
        true
    }

    /// A move takes effect on the member's own disk, so the others may have missed it, or be out of use until it is known.
    async fn learn_own_entry(&self, member: &Member, link: &Link) -> Result<Option<Entry>, LinkLost> {
        let own = Entry::decode(&self.read_own_entry(member, link).await?);
        Ok(own.inspect(|own| self.learn(member.id, own.clone())))
    }

    /// Stops the process if a twin may be part of a copy of the pool. A lone one gives way to the directory's.
    pub(crate) async fn compare_aliases(&self) {
        let compare = async |member: &Rc<Member>| {
            if let Ok(disk) = Disk::find(&member.address(), &self.0.secrets).await {
                self.compare_alias(member, &disk.link).await;
            }
        };
        let unproven =
            Vec::from_iter(self.0.members.borrow().values().filter(|it| it.has_unproven_alias()).cloned());
        join_all(unproven.iter().map(compare)).await;
        self.stop_if_forked(|member| {
            (member.has_rival() || member.has_unproven_alias()) && !hooks::sabotaged("C26.alias")
        });
        for member in unproven.iter().filter(|member| member.has_rival()) {
            member.relocate(&member.entry.borrow().address);
        }
        self.leave_other_side();
    }

    /// `link` is to the member's unproven alias.
    pub(crate) async fn compare_alias(&self, member: &Member, link: &Link) {
        let alias = member.address();
        _ = self.learn_own_entry(member, link).await;
        match self.compare_with_listed(member, link).await {
            Listed::Same => drop(member.unproven_alias.borrow_mut().take_if(|unproven| *unproven == alias)),
            Listed::Twin => report_twin(member, &alias),
            Listed::Unknown => {}
        }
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

/// A twin may start later. To change over to it is to meet an old disk, which two copies allow, and witnesses refuse.
async fn watch_for_twin(weak: WeakPool, id: MemberId, alias: String) {
    let mut listed_boot = None;
    loop {
        sleep(WATCH_INTERVAL).await;
        let Some(pool) = weak.upgrade() else { return };
        let Some(member) = pool.member(id).ok().filter(|member| *member.address() == *alias) else { return };
        let in_doubt = member.admitted.any_live().filter(|link| listed_boot != Some(link.greeting().boot));
        let Some(link) = in_doubt else { continue };
        match pool.compare_with_listed(&member, &link).await {
            // The link may be older than the alias, and so proves nothing of that.
            Listed::Same if member.has_unproven_alias() => pool.compare_aliases().await,
            Listed::Same => listed_boot = Some(link.greeting().boot),
            Listed::Twin => {
                report_twin(&member, &alias);
                pool.compare_aliases().await;
                return member.relocate(&member.entry.borrow().address);
            }
            Listed::Unknown => {}
        }
    }
}

fn report_twin(member: &Member, alias: &str) {
    member.note_rival(alias);
    let listed = &member.entry.borrow().address;
    tracing::error!(
        "memory node {} runs twice, at {listed} and on a copy of its disk at {alias}, which is not used. Stop one; to \
         keep the copy, run `tenure move-memory --address {alias}`",
        member.id
    );
}
