//! C26: a pool that runs twice.
//!
//! A clone that was made from copied directories records the same moves as a pool that has really moved. One disk that a move
//! left behind is only an old disk, but two can be a quorum with writes of their own. So a process is never carried across
//! two such moves against the evidence, and it starts across them only on its operator's word.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::{join, join_all, try_join_all};
use tenure_host::{hooks, sleep};
use tenure_verbs::{Greeting, Link, LinkLost, Point};

use crate::disk::Disk;
use crate::member::Member;
use crate::membership::publish_together;
use crate::pool::{LANES, WeakPool};
use crate::records::{ENTRY_BYTES, Entry, Stage};
use crate::{Lane, MemberId, Pool, PoolError};

const WATCH_INTERVAL: Duration = Duration::from_secs(1);
const ADVICE: &str = "If they did move, stop the old nodes and correct --pool. If the pool was copied, stop the copy and \
                      every memory node that both use: only a backup makes a second pool";

/// C42: why no thread of a process may use the pool any more, once one has found that it runs twice.
pub type ForkNews = Arc<OnceLock<PoolError>>;

/// What one process knows of the places that a member has left.
#[derive(Clone, Default)]
pub(crate) struct Moves {
    addresses: Vec<Arc<str>>,
    /// How many of those have been tried at least once.
    tried: usize,
    /// The last that was seen there, until the new disk has been compared with it.
    seen: Vec<Point>,
    /// The new disk lacks some of that, and the pool has yet to make up for it or give it up (D9).
    is_behind: bool,
    /// The last that had been seen of it when a loss was accepted.
    given_up: Option<Point>,
    /// Where another disk than the directory's has run since they parted.
    rival: Option<Arc<str>>,
}

impl Moves {
    fn rival(&self) -> Option<Arc<str>> {
        self.rival.as_ref().or(self.addresses.last().filter(|_| self.is_behind)).cloned()
    }

    fn forget_history(&mut self) {
        (self.seen, self.is_behind) = Default::default();
    }
}

impl Member {
    fn last_point(&self) -> Option<Point> {
        let links = (0..LANES).map(|lane| self.admitted.last(lane)).chain([self.side.last(0)]).flatten();
        let last = links
            .filter(|link| link.greeting().disk == self.entry.borrow().disk)
            .max_by_key(Link::answered_at)?;
        Some(Point { boot: last.greeting().boot, count: last.synced_count() })
    }

    /// Before it is looked for elsewhere.
    pub fn note_move(&self) {
        let moves = &mut *self.moves.borrow_mut();
        moves.addresses.push(self.address());
        moves.seen.extend(self.last_point().filter(|&point| Some(point) != moves.given_up));
    }

    /// D9: what was seen of one disk says nothing of its successor, and one that is given up is compared no more.
    pub fn forget_what_is_outdated_by(&self, next: &Entry) {
        if next.disk != self.entry.borrow().disk {
            self.moves.take();
        } else if next.stage == Stage::Lost {
            self.moves.borrow_mut().forget_history();
        }
    }

    /// D9: the operator has said that writes are gone, so a disk that lacks them is no sign of a clone.
    pub fn note_accepted_loss(&self) {
        let mut moves = self.moves.borrow_mut();
        moves.forget_history();
        moves.given_up = self.last_point();
    }

    pub fn has_rival(&self) -> bool {
        self.rival().is_some()
    }

    pub fn rival(&self) -> Option<Arc<str>> {
        self.moves.borrow().rival()
    }

    /// Its disk answers at two addresses, or at one that it has left and knows nothing of that.
    pub fn note_rival(&self, address: &str) {
        self.moves.borrow_mut().rival.get_or_insert_with(|| address.into());
    }

    fn compare_with_seen(&self, greeting: &Greeting, seen: &[Point]) {
        if greeting.disk == self.entry.borrow().disk {
            let mut moves = self.moves.borrow_mut();
            let is_lacked = |point: &Point| moves.seen.contains(point) && !greeting.includes(*point);
            moves.is_behind |= seen.iter().any(is_lacked) && !hooks::sabotaged("C26.history");
            moves.seen.retain(|point| !seen.contains(point));
        }
    }
}

impl Pool {
    /// C42: no handle that shares `news` gets another reply from a memory node, once any has found a second pool. Every
    /// answer to a client needs one (C12).
    pub fn share_forks(&self, news: &ForkNews) {
        let news = self.0.fork_news.get_or_init(|| news.clone()).clone();
        self.0.traffic.is_halted.get_or_init(|| Box::new(move || news.get().is_some()));
    }

    /// The entries of all the members known, as one disk has them.
    pub(crate) async fn read_entries(&self, link: &Link) -> Result<Vec<Option<Entry>>, LinkLost> {
        let count = self.0.members.borrow().values().last().map_or(0, |last| u32::from(last.id.0) + 1);
        self.read_first_entries(link, count).await
    }

    /// The superblock is taken in too, so that an accepted loss is known before the moves that followed it (D9).
    pub(crate) async fn read_first_entries(
        &self,
        link: &Link,
        count: u32,
    ) -> Result<Vec<Option<Entry>>, LinkLost> {
        let words = self.layout().directory();
        let bytes = link.read(0, words.at(count) as u32).await?;
        let (superblock, records) = bytes.split_at(words.address as usize);
        self.meet_superblock(superblock);
        Ok(records.chunks(ENTRY_BYTES as usize).map(Entry::decode).collect())
    }

    /// Before a worker uses a disk, each hears of the moves that the other knows of. So whoever finds a clone's writes on a
    /// disk finds its moves there too. False if that took time, and what else was read of the disk must be read again.
    pub(crate) async fn agree_on_moves(
        &self,
        member: &Member,
        link: &Link,
        entries: &[Option<Entry>],
    ) -> Result<bool, PoolError> {
        if !self.0.belief.is_for_serving.get() {
            return Ok(true);
        }
        self.learn_moves(entries);
        self.note_missed_moves(entries);
        let had_to_ask = self.try_former_addresses().await;
        self.insist_on_use_of(member)?;
        // On a busy machine, every one of those tries may have timed out.
        if !member.has_rival() && !member.moves.borrow().seen.is_empty() && !self.moved_quorum().is_empty() {
            return Err(member.unreachable("it has moved, and its disk has yet to be compared with the last"));
        }
        let is_news = |(id, entry): &(MemberId, Entry)| {
            let known = entries.get(usize::from(id.0)).and_then(Option::as_ref);
            let is_elsewhere = known.is_some_and(|known| known < entry && known.address != entry.address);
            entry.has_moved && is_elsewhere && *id != member.id
        };
        let news = BTreeMap::from_iter(self.directory().into_iter().filter(is_news));
        publish_together(self, link, &news).await.map_err(|lost| member.unreachable(lost))?;
        Ok(news.is_empty() && !had_to_ask)
    }

    /// C45: a disk that has missed some moves may be the original's, and this process a clone's. It is told nothing until the
    /// addresses that it has were tried.
    pub(crate) fn note_missed_moves(&self, entries: &[Option<Entry>]) {
        for member in self.0.members.borrow().values().filter(|_| !hooks::sabotaged("C45")) {
            let (entry, mut moves) = (member.entry.borrow(), member.moves.borrow_mut());
            if let Some(Some(old)) = entries.get(usize::from(member.id.0))
                && (entry.has_moved
                    && old.disk == entry.disk
                    && old.address != entry.address
                    && *old < *entry)
                && !moves.addresses.iter().any(|address| **address == old.address)
            {
                hooks::probe("pool: a disk had missed a move");
                moves.addresses.push(old.address.as_str().into());
            }
        }
    }

    /// C46: for a new owner that has read a seat there. A clone may have written that, but not before its moves.
    pub async fn hear_of_moves(&self, id: MemberId, link: &Link) -> Result<(), PoolError> {
        // It overlaps that part of C26.
        if hooks::sabotaged("C46") || hooks::sabotaged("C26.root") {
            return Ok(());
        }
        self.learn_moves(&self.read_entries(link).await.map_err(|lost| self.unreachable(id, lost))?);
        self.try_former_addresses().await;
        self.insist_on_use_of(&*self.member(id)?)
    }

    /// For a root that too few trusted seats stand for, which a clone may have written. Fails if one of them has moved.
    pub async fn insist_on_no_move_of(&self, seats: impl Iterator<Item = MemberId>) -> Result<(), PoolError> {
        if hooks::sabotaged("C26.root") {
            return Ok(());
        }
        let read = async |id| {
            let link = self.link(id, Lane::Request).await?;
            self.learn_moves(&self.read_entries(&link).await.map_err(|lost| self.unreachable(id, lost))?);
            Ok::<_, PoolError>((id, link))
        };
        let links = try_join_all(seats.map(read)).await?;
        let lost = links.into_iter().find(|(_, link)| link.is_lost());
        lost.map_or(Ok(()), |(id, _)| Err(self.unreachable(id, "it has just moved or restarted")))
    }

    pub(crate) fn learn_moves(&self, entries: &[Option<Entry>]) {
        for (id, entry) in (0..).map(MemberId).zip(entries) {
            entry.iter().filter(|entry| entry.has_moved).for_each(|entry| self.learn(id, entry.clone()));
        }
    }

    /// Returns once all that matter have been tried, and says whether any had to be.
    pub(crate) async fn try_former_addresses(&self) -> bool {
        let is_untried = |member: &Rc<Member>| {
            let moves = member.moves.borrow();
            moves.tried < moves.addresses.len()
        };
        let had_to = self.moved_quorum().iter().any(is_untried);
        while self.moved_quorum().iter().any(is_untried) {
            self.look_for_rivals().await;
        }
        had_to
    }

    /// D9: one old disk that the pool has been whole with is no part of a clone, whatever moves later.
    async fn forget_mended_disks(&self) {
        let may_be_behind = |member: &&Rc<Member>| {
            let moves = member.moves.borrow();
            moves.is_behind || !moves.seen.is_empty()
        };
        let doubted = Vec::from_iter(self.0.members.borrow().values().filter(may_be_behind).cloned());
        for member in doubted {
            if self.is_tallied_afresh(member.id).await {
                member.moves.borrow_mut().forget_history();
            }
        }
    }

    async fn look_for_rivals(&self) {
        self.forget_mended_disks().await;
        join_all(self.moved_quorum().iter().map(|member| self.look_for_rival(member))).await;
        // A new disk that could not be compared may be a clone's too.
        self.stop_if_forked(|member| {
            let moves = member.moves.borrow();
            moves.rival().is_some() || moves.tried == moves.addresses.len() && !moves.seen.is_empty()
        });
    }

    async fn look_for_rival(&self, member: &Member) {
        let Moves { addresses, seen, rival, .. } = member.moves.borrow().clone();
        let compare = async {
            if !seen.is_empty()
                && let Ok(disk) = Disk::find(&member.address(), &self.0.secrets).await
            {
                member.compare_with_seen(disk.link.greeting(), &seen);
            }
        };
        let visit = async |address: &Arc<str>| {
            let disk = Disk::find(address, &self.0.secrets).await.ok()?;
            let own = Entry::decode(&self.read_own_entry(member, &disk.link).await.ok()?)?;
            let entry = member.entry.borrow().clone();
            let is_left_behind = disk.identity() == entry.disk && own.address != entry.address && own < entry;
            (is_left_behind && !hooks::sabotaged("C26.watch")).then(|| member.note_rival(address))
        };
        if rival.is_none() {
            join(compare, join_all(addresses.iter().map(visit))).await;
        }
        let mut moves = member.moves.borrow_mut();
        moves.tried = moves.tried.max(addresses.len());
    }

    /// For good, if one member has a rival, and those in doubt could decide something.
    pub(crate) fn stop_if_forked(&self, is_in_doubt: impl Fn(&Member) -> bool) {
        let doubted = self.quorum_among(is_in_doubt);
        if doubted.iter().any(|member| member.has_rival()) {
            hooks::probe("pool: found that it runs twice");
            let describe = |member: &Rc<Member>| {
                let other = member.rival().or(member.moves.borrow().addresses.last().cloned());
                let (listed, other) =
                    (&member.entry.borrow().address, other.unwrap_or_else(|| member.address()));
                format!("memory node {} is recorded at {listed}, and has also run at {other}", member.id)
            };
            let sides = Vec::from_iter(doubted.iter().map(describe)).join("; ");
            let error = PoolError::RunsTwice(format!("{sides}. {ADVICE}. Then start this again").into());
            if self.0.fork_news.get().is_some_and(|news| news.set(error.clone()).is_ok()) {
                tracing::error!("{error}");
            }
            self.stop(error);
        }
    }

    /// A given address that is unexplained may be where a pool is stopped, of which this is the clone. So its silence is no
    /// evidence, however long it lasts.
    pub(crate) async fn insist_on_named_moves(&self) -> Result<(), PoolError> {
        self.stop_if_forked(Member::has_rival);
        self.insist_on_not_superseded()?;
        let is_unnamed = |member: &Member| member.was_unnamed.get() && !member.is_lost();
        let unnamed = self.quorum_among(|member| member.entry.borrow().has_moved && is_unnamed(member));
        if unnamed.is_empty() || !self.0.belief.is_for_serving.get() || hooks::sabotaged("C26") {
            return Ok(());
        }
        // C41: but not by a disk that has moved, since that may be the clone's.
        let directory = self.directory();
        let was_replaced =
            |at: &str| directory.values().any(|it| !it.has_moved && it.may_have_had_a_disk_at(at));
        let unexplained = self.0.unexplained_addresses.borrow().iter().filter(|at| !was_replaced(at)).count();
        let is_outdated = match unexplained {
            _ if unnamed.iter().any(|member| member.has_rival()) => true,
            0 => false,
            // Any one member may be down, and this may be another name for it.
            1 => {
                let sought = Vec::from_iter(
                    self.0.members.borrow().values().filter(|it| is_unnamed(it)).map(|it| it.address()),
                );
                try_join_all(sought.iter().map(|address| Disk::find(address, &self.0.secrets))).await.is_ok()
            }
            _ => true,
        };
        if !is_outdated {
            return Ok(());
        }
        let reason = format!(
            "--pool is from before memory nodes {} moved, or this pool runs twice. {ADVICE}",
            numbers(&unnamed)
        );
        Err(PoolError::NotReady(reason.into()))
    }

    fn moved_quorum(&self) -> Vec<Rc<Member>> {
        self.quorum_among(|member| {
            let moves = member.moves.borrow();
            moves.rival.is_some() || !moves.addresses.is_empty()
        })
    }

    /// All the chosen members, or none if no two of them share a partition. With one copy any two may be each other's
    /// witnesses, and one that has departed may have shared with any.
    pub(crate) fn quorum_among(&self, is_chosen: impl Fn(&Member) -> bool) -> Vec<Rc<Member>> {
        let chosen = Vec::from_iter(self.0.members.borrow().values().filter(|it| is_chosen(it)).cloned());
        let has_two_seats = |partition| {
            let seats = self.seats(partition as u16);
            chosen.iter().filter(|member| seats.contains(&member.id)).count() > 1
        };
        let is_quorum = chosen.len() >= self.0.members.borrow().values().count().min(2)
            && (self.needs_witnesses()
                || chosen.iter().any(|member| !self.is_active(member.id))
                || (0..self.layout().partitions).any(has_two_seats));
        if is_quorum { chosen } else { Vec::new() }
    }
}

fn numbers(members: &[Rc<Member>]) -> String {
    Vec::from_iter(members.iter().map(|member| member.id.to_string())).join(", ")
}

/// An original that was stopped or out of reach may come back at any time.
pub(crate) async fn watch_former_addresses(weak: WeakPool) {
    loop {
        sleep(WATCH_INTERVAL).await;
        let Some(pool) = weak.upgrade() else { return };
        pool.look_for_rivals().await;
    }
}
