//! Whatever answers at an address, before it is known to be a member; and making it one.
//!
//! Formatting only ever swaps zeros for stamped bytes. So it can be repeated, raced or delayed at will: it
//! never overwrites anything, and a word that has been stamped is never zero again.

use std::fmt::Display;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::select;
use tenure_host::{sleep, timeout};
use tenure_verbs::{ConnectError, Link, Secrets};

use crate::layout::Words;
use crate::records::{
    ADDRESS_LIMIT, Arrival, ENTRY_BYTES, Entry, Origin, SUPERBLOCK_BYTES, Stage, Superblock, body_of,
    domain_of,
};
use crate::seat_table::encode_index;
use crate::{AdminError, Layout, MemberId, Pool, Refusal, STAMP_BYTES, fresh_stamp};

const WORDS_PER_VERB: u32 = 256;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const HANG: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) struct Disk {
    pub address: String,
    pub link: Link,
    record: Bytes,
}

impl Disk {
    pub async fn find(address: &str, secrets: &Secrets) -> Result<Disk, ConnectError> {
        let link = Link::connect(address, secrets, Rc::default()).await?;
        let record =
            link.read(0, SUPERBLOCK_BYTES).await.map_err(|lost| ConnectError::Network(lost.to_string()))?;
        Ok(Disk { address: address.into(), link, record })
    }

    /// Finds a disk whose address is to go in the directory.
    pub async fn require(address: &str, secrets: &Secrets) -> Result<Disk, AdminError> {
        if address.len() > ADDRESS_LIMIT {
            return Err(AdminError::Invalid(format!("an address may have at most {ADDRESS_LIMIT} bytes")));
        }
        Disk::find(address, secrets).await.map_err(|error| {
            let (address, cause) = (address.into(), error.to_string());
            if may_pass(&error) {
                AdminError::Unreachable { address, cause }
            } else {
                AdminError::Incompatible { address, cause }
            }
        })
    }

    pub fn identity(&self) -> u128 {
        self.link.greeting().disk
    }

    pub fn size(&self) -> u64 {
        self.link.greeting().size
    }

    pub fn superblock(&self) -> Result<Superblock, Refusal> {
        Superblock::decode(&self.record)
    }

    pub fn superblock_of_any_format(&self) -> Result<(Superblock, Origin), Refusal> {
        Superblock::decode_any_format(&self.record)
    }

    pub fn record(&self) -> &[u8] {
        &self.record
    }

    pub fn is_blank(&self) -> bool {
        self.superblock() == Err(Refusal::Empty)
    }

    pub fn first_entry(&self, stage: Stage, zone: Option<&str>) -> Entry {
        Entry {
            incarnation: 0,
            returns: 0,
            revision: 0,
            stage,
            disk: self.identity(),
            size: self.size(),
            address: self.address.clone(),
            domain: domain_of(zone, &self.address),
            has_plain_zone: true,
            may_return: false,
            has_moved: false,
            has_no_zone: false,
            former_addresses: Default::default(),
            deals: 0,
            arrival: Arrival::default(),
            departure: None,
        }
    }

    pub fn unreachable(&self, cause: impl Display) -> AdminError {
        AdminError::Unreachable { address: self.address.clone(), cause: cause.to_string() }
    }

    pub fn holds_data(&self) -> AdminError {
        let address = self.address.clone();
        match self.superblock() {
            Err(old @ (Refusal::Unmigrated(_) | Refusal::Migrating | Refusal::Newer(_))) => {
                AdminError::Incompatible { address, cause: old.to_string() }
            }
            _ => AdminError::HoldsData(address),
        }
    }

    pub async fn cas(&self, address: u64, expected: &[u8], new: Bytes) -> Result<bool, AdminError> {
        self.link.cas(address, new.len() as u32, expected, new).await.map_err(|lost| self.unreachable(lost))
    }

    /// C30: by a swap that changes nothing.
    pub async fn hangs(&self) -> bool {
        let stamp = self.record.slice(..STAMP_BYTES as usize);
        timeout(HANG, self.cas(0, &stamp, stamp.clone())).await.is_none()
    }

    /// A node whose disk hangs still sends heartbeats, so `work` by itself would wait for ever.
    pub async fn unless_it_hangs<T>(
        self,
        work: impl AsyncFnOnce(Disk) -> Result<T, AdminError>,
    ) -> Result<T, AdminError> {
        let hang = async {
            sleep(PROBE_INTERVAL).await;
            while !self.hangs().await {
                sleep(PROBE_INTERVAL).await;
            }
            Err(self.unreachable("it takes no write; look at its disk"))
        };
        select(Box::pin(work(self.clone())), pin!(hang)).await.factor_first().0
    }

    pub async fn read_words(&self, words: Words) -> Result<Vec<u8>, AdminError> {
        let reads = runs_of(words).map(|run| self.read(run.address, run.count * run.bytes_each));
        Ok(futures_util::future::try_join_all(reads).await?.concat())
    }

    /// Whether its superblock still says what it did when it was found.
    pub async fn is_unchanged(&self) -> Result<bool, AdminError> {
        Ok(body_of(&self.read(0, SUPERBLOCK_BYTES).await?) == body_of(&self.record))
    }

    pub async fn read(&self, address: u64, length: u32) -> Result<Bytes, AdminError> {
        self.link.read(address, length).await.map_err(|lost| self.unreachable(lost))
    }

    /// Gives a blank disk its superblock and the directory's first entries, in one step. Returns the
    /// superblock that it has afterwards, which is another's if it was not blank.
    pub async fn claim(
        &mut self,
        pool: &Pool,
        member: MemberId,
        entries: &[Entry],
    ) -> Result<Superblock, AdminError> {
        let superblock = self.first_superblock(pool, member);
        let records: Vec<Bytes> =
            [superblock.encode()].into_iter().chain(entries.iter().map(Entry::encode)).collect();
        self.cas(0, &[], records.concat().into()).await?;
        self.record = self.read(0, SUPERBLOCK_BYTES).await?;
        self.superblock().map_err(|_| self.holds_data())
    }

    /// As [`Disk::claim`], but it must end as this member of this pool.
    pub async fn claim_exactly(
        &mut self,
        pool: &Pool,
        member: MemberId,
        entries: &[Entry],
    ) -> Result<(), AdminError> {
        let superblock = self.claim(pool, member, entries).await?;
        if (superblock.layout, superblock.member) == (*pool.layout(), member) {
            Ok(())
        } else {
            Err(self.holds_data())
        }
    }

    /// Undoes a claim that was made with so many entries, after which nothing was written.
    pub async fn release(&self, entries: usize) -> Result<(), AdminError> {
        let claim = self.read(0, SUPERBLOCK_BYTES + entries as u32 * ENTRY_BYTES).await?;
        if claim.starts_with(&self.record) && self.superblock().is_ok_and(|superblock| !superblock.ready) {
            self.cas(0, &claim, vec![0; claim.len()].into()).await?;
        }
        Ok(())
    }

    pub async fn replace_superblock(&self, pool: &Pool, member: MemberId) -> Result<(), AdminError> {
        self.cas(0, &self.record, self.first_superblock(pool, member).encode()).await.map(drop)
    }

    fn first_superblock(&self, pool: &Pool, member: MemberId) -> Superblock {
        let (layout, level, naming) = (*pool.layout(), pool.level(), pool.0.naming.get());
        Superblock { layout, member, disk: self.identity(), ready: false, level, naming }
    }

    /// S2: stamps every word of the pool's own that is still zero.
    pub async fn stamp_blank_words(&self, layout: &Layout) -> Result<(), AdminError> {
        // The directory is part filled, so each of its words is tried alone.
        let directory = layout.directory();
        let entries =
            (0..directory.count).map(|index| Words { address: directory.at(index), count: 1, ..directory });
        let runs = [layout.notes(), layout.lease_words(), layout.board()].into_iter().flat_map(runs_of);
        let swaps = entries.chain(runs).map(|run| self.cas(run.address, &[], stamped(run)));
        futures_util::future::try_join_all(swaps).await?;
        self.cas(layout.notice_address(), &[], Bytes::copy_from_slice(&fresh_stamp())).await?;
        self.cas(layout.seat_index_address(), &[], encode_index(0..layout.seat_pages())).await.map(drop)
    }

    /// S15: replaces the stamps that a rollback may have brought back, which revokes every lease. It stops if the
    /// superblock changes: a rival has then finished the same work, and the words may be in use again.
    pub async fn restamp_leases_and_board(&self, layout: &Layout) -> Result<(), AdminError> {
        for run in [layout.lease_words(), layout.board()].into_iter().flat_map(runs_of) {
            let length = run.count * run.bytes_each;
            loop {
                let old = self.read(run.address, length).await?;
                if !self.is_unchanged().await? || self.cas(run.address, &old, stamped(run)).await? {
                    break;
                }
            }
        }
        Ok(())
    }

    /// True if this call made the change.
    pub async fn mark_ready(&self) -> Result<bool, AdminError> {
        match self.superblock().map_err(|_| self.holds_data())? {
            Superblock { ready: true, .. } => Ok(false),
            forming => self.cas(0, &self.record, Superblock { ready: true, ..forming }.encode()).await,
        }
    }
}

/// Whether waiting can mend the failure, with no change of settings.
pub(crate) fn may_pass(error: &ConnectError) -> bool {
    matches!(error, ConnectError::Network(_) | ConnectError::Refused(_) | ConnectError::TimedOut)
}

fn runs_of(words: Words) -> impl Iterator<Item = Words> {
    (0..words.count).step_by(WORDS_PER_VERB as usize).map(move |first| Words {
        address: words.at(first),
        count: WORDS_PER_VERB.min(words.count - first),
        ..words
    })
}

fn stamped(words: Words) -> Bytes {
    let mut bytes = vec![0; (words.count * words.bytes_each) as usize];
    for word in bytes.chunks_mut(words.bytes_each as usize) {
        word[..STAMP_BYTES as usize].copy_from_slice(&fresh_stamp());
    }
    bytes.into()
}
