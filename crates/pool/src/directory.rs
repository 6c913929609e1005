//! Following the directory: which members there are, and where.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all, join3};
use tenure_host::{sleep, timeout};
use tenure_verbs::{Link, LinkLost};

use crate::member::Member;
use crate::placement::History;
use crate::pool::WeakPool;
use crate::records::{ENTRY_BYTES, Entry, Stage};
use crate::{MemberId, Pool, STAMP_BYTES};

const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);
/// Numbers are given out in order, so a directory ends where half this many entries in a row are vacant. Reading all would cost
/// each joining process 128 KiB for each address that it is given.
const SPARE_ENTRIES: u32 = 16;
const LOOK_UP_PATIENCE: Duration = Duration::from_millis(500);
const LEAST_LOOK_UP: Duration = Duration::from_millis(10);

impl Pool {
    /// Takes in one copy of a member's entry, unless a later one is known.
    pub(crate) fn learn(&self, id: MemberId, entry: Entry) {
        let new = || {
            self.note_directory_change();
            Rc::new(Member::new(id, entry.clone()))
        };
        let member = self.0.members.borrow_mut().get_or_insert_with(id, new).clone();
        let known = member.entry.borrow().clone();
        if entry <= known {
            return;
        }
        if entry.address != known.address {
            tracing::info!(member = %id, address = entry.address, "a memory node has moved");
            if entry.disk == known.disk && *member.address() != entry.address {
                member.note_move();
            }
            member.relocate(&entry.address);
        }
        member.forget_what_is_outdated_by(&entry);
        self.note_directory_change();
        if entry.incarnation != known.incarnation || entry.stage == Stage::Lost {
            member.doubt();
            // The disk that has gone may still be running, and nobody posts notices there.
            member.side.for_each(Link::close);
        }
        member.entry.replace(entry);
    }

    /// For a private handle, which acts as if the member were at this stage.
    pub(crate) fn suppose(&self, member: &Member, stage: Stage) {
        member.entry.borrow_mut().stage = stage;
        self.0.summary.take();
    }

    fn note_directory_change(&self) {
        self.0.placement.take();
        self.0.summary.take();
        self.0.directory_changes.update(|changes| changes + 1);
    }

    /// Takes in a member's whole copy of the directory, and its level.
    pub(crate) async fn read_directory(&self, link: &Link) -> Result<(), LinkLost> {
        let words = self.layout().directory();
        let mut used = u32::from(self.unused_id().0).max(self.layout().ring);
        // C45: all are learnt from one read.
        let records = loop {
            let count = (used + SPARE_ENTRIES).min(words.count);
            let records = link.read(0, words.at(count) as u32).await?;
            let is_used = |entry: &[u8]| entry[STAMP_BYTES as usize..].iter().any(|&byte| byte != 0);
            let last = records[words.address as usize..].chunks(ENTRY_BYTES as usize).rposition(is_used);
            match last.map_or(0, |last| last as u32 + 1) {
                found if count < words.count && found + SPARE_ENTRIES / 2 > count => used = 2 * found,
                _ => break records,
            }
        };
        let (superblock, directory) = records.split_at(words.address as usize);
        self.meet_superblock(superblock);
        for (id, record) in (0..).map(MemberId).zip(directory.chunks(ENTRY_BYTES as usize)) {
            Entry::decode(record).into_iter().for_each(|entry| self.learn(id, entry));
        }
        Ok(())
    }

    /// Takes in every copy of the directory that is in reach.
    pub async fn refresh_directory(&self) {
        let members: Vec<_> =
            self.0.members.borrow().values().filter(|member| !member.is_lost()).cloned().collect();
        let read = async |member| self.read_directory(&self.side_link(member).await.ok()?).await.ok();
        timeout(LOOK_UP_PATIENCE, join_all(members.iter().map(read))).await;
    }

    /// Asks the keepers for these members' entries. It never ends at once, so that it can be retried.
    pub(crate) async fn look_up(&self, ids: &[MemberId]) {
        let keepers = self.keepers();
        let words = self.layout().directory();
        let ask = async |keeper| {
            let link = self.side_link(keeper).await.ok()?;
            let ids = ids.iter().filter(|id| u32::from(id.0) < words.count);
            let reads: Vec<_> = ids.map(|&id| (id, link.read(words.at(id.0.into()), ENTRY_BYTES))).collect();
            for (id, read) in reads {
                let Some(entry) = Entry::decode(&read.await.ok()?) else { continue };
                // C45: one move is not learnt without the others.
                if entry.has_moved && self.member(id).is_ok_and(|known| *known.entry.borrow() < entry) {
                    self.learn_moves(&self.read_entries(&link).await.ok()?);
                }
                self.learn(id, entry);
            }
            Some(())
        };
        join(timeout(LOOK_UP_PATIENCE, join_all(keepers.iter().map(ask))), sleep(LEAST_LOOK_UP)).await;
    }

    /// The lowest that no known member has had.
    pub(crate) fn unused_id(&self) -> MemberId {
        (0..).map(MemberId).find(|&id| self.member(id).is_err()).expect("a pool has few members")
    }

    /// That, or at the limit one whose member is [forgotten](History::forgotten).
    pub(crate) fn vacant_id(&self) -> Option<MemberId> {
        let unused = Some(self.unused_id()).filter(|id| u32::from(id.0) < self.layout().member_limit);
        let directory = self.directory();
        let by_loss = |id: &MemberId| (directory[id].may_return, directory[id].departure);
        unused.or_else(|| History(&directory).forgotten().into_iter().min_by_key(by_loss))
    }

    pub(crate) fn numbers_left(&self) -> u32 {
        let directory = self.directory();
        self.layout().member_limit - (directory.len() - History(&directory).forgotten().len()) as u32
    }

    /// The members that may have moved or finished joining. A keeper that was away may have missed the notice.
    fn unsettled_ids(&self) -> Vec<MemberId> {
        let members = self.0.members.borrow();
        let unsettled = members.values().filter(|member| {
            let has_failed = member.admitted.has_failed() || member.side.has_failed();
            !member.is_lost() && (member.entry.borrow().stage != Stage::Active || has_failed)
        });
        unsettled.map(|member| member.id).collect()
    }
}

pub(crate) async fn follow_directory(weak: WeakPool) {
    let (mut notices, mut told) = (BTreeMap::new(), BTreeMap::new());
    loop {
        let Some(pool) = weak.upgrade() else { return };
        let unsettled = pool.unsettled_ids();
        let look_up = async {
            if !unsettled.is_empty() {
                pool.look_up(&unsettled).await;
            }
        };
        join3(pool.check_notices(&mut notices), look_up, pool.gossip(&mut told)).await;
        drop(pool);
        sleep(FOLLOW_INTERVAL).await;
    }
}
