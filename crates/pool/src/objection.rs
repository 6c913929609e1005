//! S15: a worker that has seen more of a memory node than its disk now holds says so on that very disk.
//!
//! The keepers' notes lag. So after a short rollback, only the workers that were told of the lost writes would
//! refuse the disk, and the others would take over their partitions and serve old values. An objection lies
//! where the member's note about itself would.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{hooks, sleep, spawn};
use tenure_verbs::{Link, LinkLost};

use crate::Pool;
use crate::member::{History, Member};
use crate::notes::doubt_if_contradicted;
use crate::records::{NOTE_BYTES, Point};

/// Shorter than any takeover.
const INTERVAL: Duration = Duration::from_millis(50);
/// A witness that is running reconnects well within this many intervals of a restart.
const LOOKS: usize = 100;

impl Pool {
    /// The objection on the disk, after adding this worker's if it has one and none stands.
    pub(crate) async fn exchange_objections(
        &self,
        member: &Member,
        link: &Link,
        history: &History,
    ) -> Result<Option<Point>, LinkLost> {
        let address = self.layout().notes().at(member.id.0.into());
        let record = link.read(address, NOTE_BYTES).await?;
        let standing = Point::decode(&record).filter(|&point| !history.covers(point));
        let own = member.witnessed().map(|seen| seen.end()).filter(|&point| !history.covers(point));
        if let (None, Some(own)) = (standing, own) {
            hooks::probe("pool: a witness objected to a disk");
            // If this loses a race, it is to another objection.
            link.cas(address, NOTE_BYTES, &record, own.encode()).await?;
        }
        Ok(standing.or(own))
    }

    /// For a member that was admitted just after a restart, perhaps before a witness could object.
    pub(crate) fn listen_for_objections(&self, member: &Rc<Member>, link: &Link) {
        let (address, member, link) =
            (self.layout().notes().at(member.id.0.into()), member.clone(), link.clone());
        spawn(async move {
            for _ in 0..LOOKS {
                sleep(INTERVAL).await;
                let Ok(record) = link.read(address, NOTE_BYTES).await else { return };
                Point::decode(&record).into_iter().for_each(|point| doubt_if_contradicted(&member, point));
            }
        });
    }
}
