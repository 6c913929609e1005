//! S15: a worker that has seen more of a memory node than its disk now holds says so on that very disk.
//!
//! The keepers' notes lag. So after a short rollback, only the workers that were told of the lost writes would
//! refuse the disk, and the others would take over their partitions and serve old values. An objection lies
//! where the member's note about itself would.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use tenure_host::{hooks, sleep, spawn};
use tenure_verbs::{Link, LinkLost};

use super::history::History;
use super::notes::doubt_if_contradicted;
use crate::Pool;
use crate::member::Member;
use crate::pool::WeakPool;
use crate::records::{NOTE_BYTES, Point};

const INTERVAL: Duration = Duration::from_millis(50);
/// A witness that is running reconnects well within this many intervals of a restart.
const LOOKS: usize = 100;
const PATROL_INTERVAL: Duration = Duration::from_millis(500);

impl Pool {
    /// The objection on the disk, after adding this worker's if it has one and none stands.
    pub(super) async fn exchange_objections(
        &self,
        member: &Member,
        link: &Link,
        history: &History,
        noted_elsewhere: Option<Point>,
    ) -> Result<Option<Point>, LinkLost> {
        let address = self.note_address(member.id);
        let record = link.read(address, NOTE_BYTES).await?;
        let standing = Point::decode(&record).filter(|&point| !history.covers(point));
        let seen = member.witnessed().map(|seen| seen.end());
        let own = seen.into_iter().chain(noted_elsewhere).find(|&point| !history.covers(point));
        if let (None, Some(own)) = (standing, own) {
            hooks::probe("pool: a witness objected to a disk");
            // If this loses a race, it is to another objection.
            link.cas(address, NOTE_BYTES, &record, own.encode()).await?;
        }
        Ok(standing.or(own))
    }

    /// For a member that was admitted just after a restart, perhaps before a witness could object.
    pub(crate) fn listen_for_objections(&self, member: &Rc<Member>, link: &Link) {
        let (address, member, link) = (self.note_address(member.id), member.clone(), link.clone());
        spawn(async move {
            for _ in 0..LOOKS {
                sleep(INTERVAL).await;
                let Ok(()) = look_for_objection(&member, &link, address).await else { return };
            }
        });
    }
}

async fn look_for_objection(member: &Member, link: &Link, address: u64) -> Result<(), LinkLost> {
    let objection = Point::decode(&link.read(address, NOTE_BYTES).await?);
    objection.into_iter().for_each(|point| doubt_if_contradicted(member, point));
    Ok(())
}

/// Visits the members in use in turn, because a worker that started after a restart cannot know to listen. One
/// that holds no lease learns here of a migration.
pub(crate) async fn patrol_for_objections(weak: WeakPool) {
    for turn in 0usize.. {
        sleep(PATROL_INTERVAL).await;
        let Some(pool) = weak.upgrade() else { return };
        let members = pool.0.members.borrow();
        let in_use =
            members.values().filter_map(|member| Some((member.clone(), member.admitted.any_live()?)));
        let mut in_use: Vec<_> = in_use.collect();
        if let Some(index) = turn.checked_rem(in_use.len()) {
            let (member, link) = in_use.swap_remove(index);
            let address = pool.note_address(member.id);
            let pool = pool.clone();
            spawn(async move {
                _ = join(look_for_objection(&member, &link, address), pool.look_at_layout(&member, &link))
                    .await
            });
        }
    }
}
