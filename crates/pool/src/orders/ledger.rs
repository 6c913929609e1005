//! What is written down on the keepers, where a pool of one copy has its notes.
//!
//! - C29: a **tally** for each member says how far its history had come a moment ago. It outlives a power cut, and then
//!   tells a snapshot from a disk that has only restarted. C40: workers that lose the member add its last moment.
//! - C31: the **bulletin** says what the order is waiting for.
//!
//! Each has a checksum, and counts as absent without it. A pool with a tiny limit on members has no room for some.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use tenure_host::{hooks, sleep, spawn, timeout};
use tenure_verbs::{Greeting, Link, Point};
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::member::Member;
use crate::pool::{KEEPERS, LANES, WeakPool};
use crate::{Lane, MemberId, Pool, checksum, checksum_of};

const PATIENCE: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(200);
const BULLETIN_BYTES: usize = 2048;
const TALLY_BYTES: usize = size_of::<Tally>();

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Tally {
    /// The low half.
    boot: U64,
    count: U64,
    /// It covers the disk's identity too, so the tally of a member's earlier disk counts as absent.
    checksum: U64,
}

impl Tally {
    fn new(disk: u128, boot: U64, count: U64) -> Tally {
        let checksum = checksum_of(&[&disk.to_le_bytes(), boot.as_bytes(), count.as_bytes()]).into();
        Tally { boot, count, checksum }
    }

    fn of(history: &Greeting) -> Tally {
        Tally::new(history.disk, (history.boot as u64).into(), history.synced_count.into())
    }

    fn is_of(self, history: &Greeting) -> bool {
        Tally::new(history.disk, self.boot, self.count).checksum == self.checksum
    }

    /// Whether the disk once got this far, and has gone back since. D7: or it is a copy, which may lack what followed.
    fn may_be_lacked_by(self, history: &Greeting) -> bool {
        let start = history.starts.iter().find(|start| start.boot as u64 == self.boot.get());
        let point = Point { boot: start.map_or(0, |start| start.boot), count: self.count.get() };
        let is_copy = history.is_copied_since(point.boot) && !hooks::sabotaged("D7");
        self.is_of(history) && point.boot != history.boot && (is_copy || !history.includes(point))
    }

    /// Whether the end of `history` says more. A tally that it may lack is evidence, and is kept.
    fn is_before(self, history: &Greeting) -> bool {
        if self.is_of(history) && self.boot.get() == history.boot as u64 {
            self.count.get() < history.synced_count
        } else {
            !self.may_be_lacked_by(history)
        }
    }
}

fn history_of(link: &Link) -> Greeting {
    Greeting { synced_count: link.synced_count(), ..link.greeting().clone() }
}

impl Member {
    /// As far as any link has shown it, in the boot that answered last.
    fn last_history(&self) -> Option<Greeting> {
        let links = || (0..LANES).filter_map(|lane| self.admitted.last(lane));
        let boot = links().max_by_key(Link::answered_at)?.greeting().boot;
        let latest = links().filter(|link| link.greeting().boot == boot).max_by_key(Link::synced_count)?;
        Some(history_of(&latest)).filter(|history| history.disk == self.entry.borrow().disk)
    }
}

fn tally_in(tallies: &[u8], member: MemberId) -> Option<Tally> {
    Tally::read_from_bytes(tallies.chunks(TALLY_BYTES).nth(member.0.into())?).ok()
}

/// `checksum 8 | lines | zeros`. Lines that do not fit are left out.
fn encode_bulletin(lines: &[String]) -> Bytes {
    let mut text = Vec::new();
    for line in lines {
        if text.len() + line.len() < BULLETIN_BYTES - size_of::<u64>() {
            text.extend(line.replace(char::is_control, " ").bytes().chain([b'\n']));
        }
    }
    text.resize(BULLETIN_BYTES - size_of::<u64>(), 0);
    [&checksum(&text).to_le_bytes()[..], &text].concat().into()
}

fn decode_bulletin(record: &[u8]) -> Option<Vec<String>> {
    let (sum, text) = record.split_first_chunk()?;
    let text = str::from_utf8(text).ok().filter(|_| checksum(text) == u64::from_le_bytes(*sum))?;
    Some(text.trim_end_matches('\0').lines().map(Into::into).collect())
}

/// The first, second or third keeper, whichever member that is.
pub struct Ledger<'a> {
    pool: &'a Pool,
    position: usize,
}

impl Ledger<'_> {
    async fn link(&self) -> Option<Link> {
        self.pool.side_link(self.pool.keepers().get(self.position)?).await.ok()
    }

    /// By what this worker has seen.
    pub async fn update_tallies(&self) -> Option<()> {
        let advance = |member, tally: Tally| {
            let seen = self.pool.member(member).ok()?.last_history()?;
            tally.is_before(&seen).then(|| Tally::of(&seen))
        };
        self.pool.revise_tallies(self.pool.keepers().get(self.position)?, advance).await
    }

    pub async fn post(&self, lines: &[String]) -> Option<()> {
        let (address, link, new) =
            (self.pool.bulletin_address()?, self.link().await?, encode_bulletin(lines));
        let old = link.read(address, BULLETIN_BYTES as u32).await.ok().filter(|old| *old != new)?;
        link.cas(address, BULLETIN_BYTES as u32, &old, new).await.ok().map(drop)
    }
}

impl Pool {
    pub const LEDGERS: usize = KEEPERS;

    pub fn ledger(&self, position: usize) -> Ledger<'_> {
        assert!(!self.needs_witnesses(), "with one copy, the notes are there");
        Ledger { pool: self, position }
    }

    /// C29: the members that answer, and may lack a tally on some keeper. Each comes with its present history.
    pub async fn old_disks(&self) -> BTreeMap<MemberId, Greeting> {
        let keepers = self.keepers();
        let read = async |keeper| self.read_tallies(&self.side_link(keeper).await.ok()?).await;
        let copies = BTreeSet::from_iter(self.ask_keepers(&keepers, read).await);
        let judge = async |member| {
            let own = history_of(&timeout(PATIENCE, self.link(member, Lane::Request)).await?.ok()?);
            let mut tallies = copies.iter().filter_map(|tallies| tally_in(tallies, member));
            tallies.any(|tally| tally.may_be_lacked_by(&own)).then_some((member, own))
        };
        join_all(self.members().into_iter().map(judge)).await.into_iter().flatten().collect()
    }

    /// C47: whether most keepers have a tally of the member's disk, and that lacks none of them.
    pub async fn has_its_tallies(&self, member: MemberId) -> bool {
        self.tallies_of(member).await.is_some_and(|(own, tallies)| {
            tallies.len() >= self.majority() && !tallies.iter().any(|tally| tally.may_be_lacked_by(&own))
        })
    }

    /// D9: whether most keepers tally the member's present boot. For an old disk, the pool has then been whole with it.
    pub(crate) async fn is_tallied_afresh(&self, member: MemberId) -> bool {
        self.tallies_of(member).await.is_some_and(|(own, tallies)| {
            tallies.iter().filter(|tally| tally.boot.get() == own.boot as u64).count() >= self.majority()
        })
    }

    /// With the history of its disk, if this worker uses that.
    async fn tallies_of(&self, member: MemberId) -> Option<(Greeting, Vec<Tally>)> {
        let link = self.member(member).ok()?.admitted.any_live().filter(|_| !self.needs_witnesses())?;
        let (own, keepers) = (history_of(&link), self.keepers());
        let read = async |keeper| {
            let tallies = self.read_tallies(&self.side_link(keeper).await.ok()?).await?;
            tally_in(&tallies, member).filter(|tally| tally.is_of(&own))
        };
        let tallies = self.ask_keepers(&keepers, read).await;
        (!link.is_lost()).then_some((own, tallies))
    }

    /// Those disks are the members' own from now on. False unless most keepers know that.
    pub async fn forgive(&self, old: &BTreeMap<MemberId, Greeting>) -> bool {
        let revise =
            |member, tally: Tally| old.get(&member).filter(|own| tally.may_be_lacked_by(own)).map(Tally::of);
        self.revise_most_tallies(revise).await
    }

    /// C40: for a worker whose link to the member was lost. `present` is the new one, if it got any.
    pub(crate) fn tally_last_moment(&self, member: &Member, present: Option<&Link>) {
        if self.needs_witnesses() || !self.0.belief.is_for_serving.get() {
            return;
        }
        let Some(seen) = member.last_history() else { return };
        let is_news = match present.map(Link::greeting) {
            Some(own) => own.disk == seen.disk && Tally::of(&seen).may_be_lacked_by(own),
            None => member.tallied.replace(seen.point()) != seen.point(),
        };
        if is_news {
            spawn(tell_keepers(self.downgrade(), member.id, seen, present.map(history_of)));
        }
    }

    async fn revise_most_tallies(&self, revise: impl Fn(MemberId, Tally) -> Option<Tally>) -> bool {
        let keepers = self.keepers();
        let tell = async |keeper| self.revise_tallies(keeper, &revise).await;
        self.ask_keepers(&keepers, tell).await.len() >= self.majority()
    }

    async fn revise_tallies(
        &self,
        keeper: &Rc<Member>,
        revise: impl Fn(MemberId, Tally) -> Option<Tally>,
    ) -> Option<()> {
        let (address, link) = (self.layout().notes().address, self.side_link(keeper).await.ok()?);
        loop {
            let old = self.read_tallies(&link).await?;
            let mut new = old.to_vec();
            for (member, place) in (0..).map(MemberId).zip(new.as_chunks_mut::<TALLY_BYTES>().0) {
                if let Some(tally) = revise(member, tally_in(&old, member)?) {
                    place.copy_from_slice(tally.as_bytes());
                }
            }
            if new == old || link.cas(address, old.len() as u32, &old, new.into()).await.ok()? {
                return Some(());
            }
        }
    }

    /// C31: as most keepers have it. One whose disk hangs has an earlier one.
    pub async fn bulletin(&self) -> Vec<String> {
        let read = async |keeper| {
            let (address, link) = (self.bulletin_address()?, self.side_link(keeper).await.ok()?);
            decode_bulletin(&link.read(address, BULLETIN_BYTES as u32).await.ok()?)
        };
        let keepers = self.keepers();
        let copies = self.ask_keepers(&keepers, read).await;
        let votes = |copy: &&Vec<String>| copies.iter().filter(|other| other == copy).count();
        copies.iter().max_by_key(votes).cloned().unwrap_or_default()
    }

    async fn read_tallies(&self, link: &Link) -> Option<Bytes> {
        let (start, count) = (self.layout().notes().address, usize::from(self.members().last()?.0) + 1);
        let length = (self.layout().ballot_address() - start).min((count * TALLY_BYTES) as u64);
        link.read(start, Some(length as u32).filter(|&length| length > 0)?).await.ok()
    }

    fn bulletin_address(&self) -> Option<u64> {
        let layout = self.layout();
        let address = layout.notes().address + u64::from(layout.member_limit) * TALLY_BYTES as u64;
        (!self.needs_witnesses() && address + BULLETIN_BYTES as u64 <= layout.ballot_address())
            .then_some(address)
    }
}

async fn tell_keepers(weak: WeakPool, id: MemberId, seen: Greeting, present: Option<Greeting>) {
    // The planner may have tallied the old disk's new boot already.
    let passes_old_disk = |tally: Tally| present.as_ref().is_some_and(|own| !tally.may_be_lacked_by(own));
    let revise = |member, tally: Tally| {
        (member == id && (tally.is_before(&seen) || passes_old_disk(tally))).then(|| Tally::of(&seen))
    };
    let matters = |member: Rc<Member>| {
        let is_latest = present.is_some() || member.tallied.get() == seen.point();
        is_latest && !member.is_lost() && member.entry.borrow().disk == seen.disk
    };
    while let Some(pool) = weak.upgrade()
        && pool.member(id).is_ok_and(matters)
        && !pool.revise_most_tallies(revise).await
    {
        drop(pool);
        sleep(RETRY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bulletin_keeps_the_lines_that_fit_and_no_control_character() {
        let lines = ["one\nline\u{1b}".into(), "x".repeat(BULLETIN_BYTES), "another".into()];
        assert_eq!(decode_bulletin(&encode_bulletin(&lines)).unwrap(), ["one line ", "another"]);
        assert_eq!(decode_bulletin(&encode_bulletin(&[])), Some(Vec::new()));
        assert_eq!(decode_bulletin(&[0; BULLETIN_BYTES]), None);
    }
}
