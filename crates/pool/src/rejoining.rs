//! C24: a member that the standing order gave up comes back empty.
//!
//! The planner **summons** its old disk, by giving the superblock a stamp that says so and changes nothing else. The node then asks
//! the members that its own directory names, from where it is, and erases the disk only on their word. Whoever summoned it may
//! belong to a copy of the pool, which no identity tells from the original.

use std::cmp::Reverse;
use std::fmt::Display;
use std::ops::Range;

use tenure_host::timeout;
use tenure_verbs::{SUMMONS, Secrets};

use crate::departure::format_as;
use crate::disk::Disk;
use crate::membership::{
    PATIENCE, add_disk, announce, copy_directory, decide_and_publish, publish_all, revised,
};
use crate::order::{Change, decide};
use crate::placement::{History, Placement};
use crate::records::{ENTRY_BYTES, Entry, SUPERBLOCK_BYTES, Stage, Superblock, fresh_stamp, restamped};
use crate::seat_table::decode_index;
use crate::{AdminError, MemberId, Pool};

/// What answers where a member was that may return.
pub struct Returner {
    pub member: MemberId,
    entry: Entry,
    disk: Disk,
}

impl Pool {
    /// Those that the standing order gave up, and whose addresses no member has taken. The last to go is first, so that
    /// each would find the seats as it left them.
    pub fn awaited(&self) -> Vec<MemberId> {
        let directory = self.directory();
        let is_taken = |address| self.members().iter().any(|member| directory[member].address == address);
        let is_awaited = |entry: &Entry| {
            entry.stage == Stage::Lost && entry.may_return && !is_taken(entry.address.clone())
        };
        let mut awaited = Vec::from_iter(directory.keys().copied().filter(|id| is_awaited(&directory[id])));
        awaited.sort_by_key(|id| Reverse(directory[id].departure));
        awaited
    }

    /// Whether it was the standing order that gave the member up, so that it may yet be asked to erase its disk.
    pub fn may_return(&self, member: MemberId) -> bool {
        self.member(member).is_ok_and(|member| member.is_lost() && member.entry.borrow().may_return)
    }

    /// Decides that it never will be.
    pub async fn leave_alone(&self, member: MemberId) -> Result<(), AdminError> {
        decide_and_publish(self, None, async || Ok(self.without_return(member))).await
    }

    pub(crate) fn without_return(&self, id: MemberId) -> Option<Change> {
        let entry = self.directory().remove(&id).filter(|entry| entry.may_return)?;
        Some((id, Entry { may_return: false, revision: entry.revision + 1, ..entry }))
    }

    /// Before a loss is accepted. The pool will look sound again, though their disks may have what it has forgotten.
    pub(crate) async fn stop_awaiting(&self) {
        for (id, entry) in self.directory().into_keys().filter_map(|id| self.without_return(id)) {
            publish_all(self, id, entry).await;
        }
    }

    /// For one that is awaited: its own disk, or an empty one. Any other is left alone.
    pub async fn returner(&self, member: MemberId) -> Option<Returner> {
        let entry = self.directory().remove(&member)?;
        let disk = timeout(PATIENCE, Disk::find(&entry.address, &self.0.secrets)).await?.ok()?;
        let own = disk.superblock().ok().filter(|superblock| superblock.layout == *self.layout());
        // An earlier planner may have begun to format it.
        let is_welcome =
            disk.is_blank() || own.is_some_and(|own| !own.ready || disk.identity() == entry.disk);
        is_welcome.then_some(Returner { member, entry, disk })
    }
}

async fn summon(disk: &Disk) -> Result<(), AdminError> {
    let mut stamp = fresh_stamp();
    stamp[..SUMMONS.len()].copy_from_slice(&SUMMONS);
    disk.cas(0, disk.record(), restamped(disk.record(), stamp)).await.map(drop)
}

/// A summoned disk that its own pool has no use for, as its node finds.
pub struct Summoned {
    pub pool: Pool,
    own: Superblock,
    entry: Entry,
}

impl Summoned {
    /// `array` reads the node's own disk, as far as that has been loaded.
    pub async fn ask_own_members(
        array: impl Fn(Range<usize>) -> Option<Vec<u8>>,
        secrets: &Secrets,
    ) -> Result<Summoned, AdminError> {
        let read = |range| array(range).ok_or_else(Summoned::still_loading);
        let own = Superblock::decode(&read(0..SUPERBLOCK_BYTES as usize)?)
            .map_err(|refusal| AdminError::Invalid(refusal.to_string()))?;
        let words = own.layout.directory();
        let directory = read(words.address as usize..words.at(words.count) as usize)?;
        let entries = (0..own.layout.member_limit as u16).zip(directory.chunks(ENTRY_BYTES as usize));
        let others = entries.filter(|&(id, _)| id != own.member.0).filter_map(|(_, it)| Entry::decode(it));
        let addresses = Vec::from_iter(others.filter(|it| it.stage != Stage::Lost).map(|it| it.address));
        let pool = Pool::open_again(&addresses, secrets, own.layout).await?;
        let directory = pool.directory();
        // Once seats have been dealt, nobody can admit one that was being formatted under its old number.
        let is_useless = |entry: &&Entry| {
            entry.disk == own.disk || !own.ready && History(&directory).deals() > entry.deals
        };
        match directory.get(&own.member).filter(is_useless).cloned() {
            Some(entry) if pool.awaited().contains(&own.member) => Ok(Summoned { pool, own, entry }),
            _ => Err(AdminError::Invalid(
                "the memory nodes that it knows do not ask for that. Is a copy of this pool running?".into(),
            )),
        }
    }

    pub fn still_loading() -> AdminError {
        AdminError::Invalid("it is still being loaded".into())
    }

    pub fn member(&self) -> MemberId {
        self.own.member
    }

    pub fn seat_pages(
        &self,
        array: impl Fn(Range<usize>) -> Option<Vec<u8>>,
    ) -> Result<Vec<u32>, AdminError> {
        let (start, length) =
            (self.own.layout.seat_index_address() as usize, self.own.layout.seat_index_bytes());
        let index = array(start..start + length as usize).ok_or_else(Summoned::still_loading)?;
        decode_index(&index).ok_or_else(|| AdminError::Invalid("the index of its seats is damaged".into()))
    }

    pub fn has_served(&self) -> bool {
        self.own.disk == self.entry.disk
    }

    /// Fails unless its entry is still as it was found, in the directories of a quorum.
    pub async fn confirm(&self) -> Result<(), AdminError> {
        decide(&self.pool, None, async || Ok::<_, AdminError>(None)).await?;
        let is_unchanged = self.pool.directory()[&self.own.member] == self.entry;
        is_unchanged
            .then_some(())
            .ok_or_else(|| AdminError::Invalid("its place in the pool has changed".into()))
    }
}

impl Returner {
    pub fn has_old_disk(&self) -> bool {
        self.disk.identity() == self.entry.disk
    }

    pub async fn summon(self) -> Result<(), AdminError> {
        self.disk.unless_it_hangs(async |disk| summon(&disk).await).await
    }

    /// It gets its own number and seats again, if that moves no two seats of a partition. Otherwise it is added like any other.
    pub async fn admit<Failure: Display>(
        self,
        pool: &Pool,
        are_seats_placed: impl AsyncFn() -> bool,
        format_member: impl AsyncFn(&Pool, MemberId) -> Result<(), Failure>,
    ) -> Result<MemberId, AdminError> {
        let admit = async |_| self.format_and_enter(pool, are_seats_placed, format_member).await;
        self.disk.clone().unless_it_hangs(admit).await
    }

    async fn format_and_enter<Failure: Display>(
        &self,
        pool: &Pool,
        are_seats_placed: impl AsyncFn() -> bool,
        format_member: impl AsyncFn(&Pool, MemberId) -> Result<(), Failure>,
    ) -> Result<MemberId, AdminError> {
        let (id, lost, disk) = (self.member, self.entry.clone(), self.disk.clone());
        let entry = Entry {
            incarnation: lost.incarnation + 1,
            disk: disk.identity(),
            stage: Stage::Active,
            departure: None,
            may_return: false,
            ..revised(lost.clone(), &disk)
        };
        let fits = || {
            let mut directory = pool.directory();
            let is_remembered = History(&directory).deals() == lost.deals;
            directory.insert(id, entry.clone()).is_some_and(|known| known == lost)
                && is_remembered
                && Placement::new(pool.layout(), &directory).is_one_move_from(&pool.placement())
        };
        let begun_as = disk.superblock().ok().map(|superblock| superblock.member);
        if !fits() && begun_as == Some(id) {
            // After a turn, every decided change is known. Once seats have been dealt, no rival can admit the disk either.
            decide(pool, None, async || Ok::<_, AdminError>(None)).await?;
            let directory = pool.directory();
            if directory[&id].disk == disk.identity() {
                return Ok(id);
            }
            let can_start_again = History(&directory).deals() > lost.deals;
            if can_start_again {
                // It may not yet know whom to ask.
                copy_directory(pool, &disk).await?;
                summon(&disk).await?;
            }
            let next = if can_start_again { "it starts again" } else { "if this lasts, empty its directory" };
            return Err(AdminError::Invalid(format!("the members changed while it rejoined; {next}")));
        } else if !fits() || disk.size() < lost.size || begun_as.is_some_and(|other| other != id) {
            let (domain, has_no_zone) = (lost.domain, !lost.may_have_a_named_zone());
            let first = Entry { domain, has_no_zone, ..disk.first_entry(Stage::Joining, None) };
            return add_disk(pool, first, disk, format_member).await;
        }
        let disk = format_as(pool, id, disk, &format_member).await?;
        let propose =
            async || Ok::<_, AdminError>((fits() && are_seats_placed().await).then(|| (id, entry.clone())));
        if decide(pool, None, propose).await?.is_none() && !pool.is_served_at(id, &disk.address).await {
            return Err(AdminError::Invalid("the members or their seats are changing".into()));
        }
        announce(pool, &disk, id, entry).await?;
        disk.mark_ready().await.map(|_| id)
    }
}
