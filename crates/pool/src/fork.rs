//! C19: a pool that runs twice.
//!
//! One disk that a move left behind is only an old disk. Two can be a quorum, with writes of their own, and nothing shows
//! whether they were restarted by mistake or the moves were a clone's. So a worker that finds two uses neither side.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::timeout;
use tenure_verbs::Link;

use crate::Pool;
use crate::disk::Disk;
use crate::member::Member;
use crate::records::Entry;

/// After real moves from machines that are now off, new links wait this long, once.
const PATIENCE: Duration = Duration::from_secs(1);
/// Of a partition's three seats.
const QUORUM: usize = 2;

#[derive(Debug, thiserror::Error)]
#[error(
    "this pool runs twice: the memory nodes at {} are recorded as moved, but still answer. If they did move, stop them. \
     If the pool was copied, stop the copy and any memory node that both use, and restart the compute nodes",
    .0.join(", ")
)]
pub(crate) struct Fork(Vec<Arc<str>>);

impl Pool {
    /// If it fails, every link has been closed. Each new one must pass here.
    pub(crate) async fn insist_on_one_pool(&self) -> Result<(), Fork> {
        let has_moved = |member: &&Rc<Member>| member.former_address.borrow().is_some();
        let moved = Vec::from_iter(self.0.members.borrow().values().filter(has_moved).cloned());
        // With one copy the witnesses refuse a disk that was left behind, and no link to them may be held up.
        if moved.len() < QUORUM || self.needs_witnesses() {
            return Ok(());
        }
        let found = join_all(moved.iter().map(|member| self.find_left_behind(member))).await;
        let running = Vec::from_iter(found.into_iter().flatten());
        if running.len() < QUORUM {
            return Ok(());
        }
        for member in self.0.members.borrow().values() {
            member.doubt();
            member.side.for_each(Link::close);
        }
        Err(Fork(running))
    }

    /// The member's former address, if its disk answers there and knows nothing of the move. Otherwise that is forgotten.
    async fn find_left_behind(&self, member: &Member) -> Option<Arc<str>> {
        let address = member.former_address.borrow().clone()?;
        let is_left_behind = async {
            let disk = Disk::find(&address, &self.0.secrets).await.ok()?;
            let own = Entry::decode(&self.read_own_entry(member, &disk.link).await.ok()?)?;
            let entry = member.entry.borrow();
            Some(disk.identity() == entry.disk && own.address != entry.address && own < *entry)
        };
        if timeout(PATIENCE, is_left_behind).await.flatten() == Some(true) {
            return Some(address);
        }
        member.former_address.borrow_mut().take_if(|former| *former == address);
        None
    }
}
