//! The pool's own part of a migration: from format 1 or 2 to the present one, or from one copy to two. Format 3 needs
//! only a [`lift`].
//!
//! 1. One CAS on the first member **raises** its superblock and directory, which fixes the new layout. The others follow. No
//!    release uses a disk that has been raised.
//! 2. The caller gives every partition its seats.
//! 3. Leases are revoked and waited out, the board is cleared, and the seat indices replace the old roots.
//! 4. The superblocks are **finished**.
//!
//! The superblocks alone say what is left to do, and no step changes what a rival or an earlier run has done.
//!
//! A pool of two copies has no witnesses (S15), and needs none for what still has one copy. That is never written again,
//! and it reached its disk before the finished superblock did. So a disk that lacks any of it is refused by its superblock.
//! Until then the migration is the witness: it checks and notes each disk's history, and uses that boot alone.
//!
//! An empty disk stops a migration, because the real one may come back. Once an operator has accepted its loss, the
//! migration goes on without it, and leaves the pool as if the disk had been lost just afterwards.

mod homes;
mod laggard;
mod lift;
mod steps;

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::{join_all, try_join_all};
use tenure_host::hooks;
use tenure_verbs::Secrets;

pub use self::lift::lift;
use crate::disk::Disk;
use crate::domains::Domains;
use crate::name::Naming;
use crate::records::{ADDRESS_LIMIT, ENTRY_BYTES, Entry, Origin, Stage, Superblock};
use crate::records::{domain_of, is_sealed};
use crate::{AdminError, Lane, Layout, MemberId, PartitionId, Pool, PoolName, Refusal};

#[derive(Clone, Debug)]
pub struct MigrationOptions {
    /// `None` gives a pool of an earlier format two if it has three members, and leaves any other as it is.
    pub copies: Option<u32>,
    /// The zone of each address, or none.
    pub zones: Vec<String>,
    /// A pool that has a name needs a new one with its second copy, since its disks from before will still have the old.
    pub rename: Option<PoolName>,
    /// How long the board must stand still to show that no compute node runs.
    pub quiet: Duration,
    /// A member whose loss is being accepted, and where its empty disk is if not where the member was.
    pub lost: Option<(MemberId, Option<String>)>,
}

impl Default for MigrationOptions {
    fn default() -> MigrationOptions {
        MigrationOptions {
            copies: None,
            zones: Vec::new(),
            rename: None,
            quiet: Duration::from_millis(600),
            lost: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Nothing has been changed.
    Proposed,
    Raised,
    /// Some members may be in use again. The others may be on snapshots from any earlier step.
    Finishing,
    Finished,
}

struct Found {
    disk: Disk,
    superblock: Superblock,
    origin: Origin,
}

/// A pool as it was found, and as it is to be.
pub struct Migration {
    pub phase: Phase,
    /// With the new layout. It uses disks of any format.
    pub pool: Pool,
    origin: Origin,
    /// As it was, with one copy.
    old: Pool,
    /// All but those whose disks are empty.
    members: BTreeMap<MemberId, Found>,
}

impl Migration {
    /// Reads every member, which must be up. Changes nothing.
    pub async fn find(
        addresses: &[impl AsRef<str>],
        secrets: &Secrets,
        options: &MigrationOptions,
    ) -> Result<Migration, AdminError> {
        loop {
            let (old, members) = find_members(addresses, secrets, options).await?;
            let furthest = members.values().max_by_key(|found| {
                (found.origin.is_raised, found.origin.version, found.superblock.layout.copies)
            });
            let Found { superblock: Superblock { layout, .. }, origin, .. } =
                *furthest.expect("one was found");
            let is_finished =
                |found: &Found| found.origin == Origin::PRESENT && found.superblock.layout == layout;
            let finished = members.values().filter(|found| is_finished(found)).count();

            // It has only just come back.
            if let Some(found) = members.values().find(|found| found.disk.liftable(&layout).is_some()) {
                return Err(found.disk.unreachable(Refusal::Unlifted));
            }
            // Every member is raised before any is finished.
            let mut behind =
                members.iter().filter(|(_, found)| !found.origin.is_raised && !is_finished(found));
            if let Some((&id, found)) = behind.next().filter(|_| finished > 0) {
                if found.disk.is_unchanged().await? {
                    return Err(old.member(id)?.refused(Refusal::OldCopy).into());
                }
                continue;
            }
            let phase = match (origin.is_raised, finished) {
                (true, 0) => Phase::Raised,
                (true, _) => Phase::Finishing,
                (false, 0) => Phase::Proposed,
                (false, _) if options.copies > Some(layout.copies) => Phase::Proposed,
                (false, _) => Phase::Finished,
            };
            insist_on_consent(&old, phase, options)?;
            if matches!(phase, Phase::Proposed | Phase::Raised) {
                insist_on_latest_disks(&old, &members, origin).await?;
            }
            let pool = new_pool(&old, layout, phase, &zones_of(addresses, &members, options)?, options)?;
            pool.0.naming.set(naming_after(&members, phase, options)?);
            if phase == Phase::Finishing {
                // Such a disk may be a snapshot. It is judged like any other once it is finished, and can be mended only then.
                let mut raised = members.iter().filter(|(_, found)| found.origin.is_raised);
                raised.try_for_each(|(&id, _)| pool.member(id).map(|member| member.excused.set(true)))?;
            }
            return Ok(Migration { phase, pool, origin, old, members });
        }
    }

    /// Whether the pool cannot be used until it has been migrated. If a member that is out of reach may hide that, the
    /// migration is left to name it.
    pub async fn is_due(
        addresses: &[impl AsRef<str>],
        secrets: &Secrets,
        options: &MigrationOptions,
    ) -> bool {
        match find_members(addresses, secrets, options).await {
            Ok((_, members)) => {
                let origins = || members.values().map(|found| found.origin);
                origins().any(|origin| origin.is_raised) || origins().all(|origin| !origin.has_seats())
            }
            Err(AdminError::Unreachable { .. }) => Pool::open_now(addresses, secrets).await.is_err(),
            Err(_) => false,
        }
    }

    /// Those that take part. The others are refused as lost.
    pub fn members(&self) -> Vec<MemberId> {
        self.members.keys().copied().collect()
    }

    /// Those that are raised, and not yet finished.
    pub fn unfinished(&self) -> Vec<MemberId> {
        self.raised().map(|(&id, _)| id).collect()
    }

    fn raised(&self) -> impl Iterator<Item = (&MemberId, &Found)> {
        self.members.iter().filter(|(_, found)| found.origin.is_raised)
    }

    /// The format that the pool is migrated from, unless that has seats.
    pub fn earlier_format(&self) -> Option<u32> {
        (!self.origin.has_seats()).then_some(self.origin.version)
    }

    /// The member that has the partition's root, and its address there in an earlier format.
    pub fn home(&self, partition: PartitionId) -> (MemberId, u64) {
        homes::home(self.old.layout(), self.origin.version, partition)
    }
}

/// Also returns the pool as it was, with one copy.
async fn find_members(
    addresses: &[impl AsRef<str>],
    secrets: &Secrets,
    options: &MigrationOptions,
) -> Result<(Pool, BTreeMap<MemberId, Found>), AdminError> {
    let read = async |address: &str| {
        let disk = Disk::require(address, secrets).await?;
        let unusable = |refusal: Refusal| AdminError::Incompatible {
            address: address.into(),
            cause: refusal.to_string(),
        };
        if disk.is_blank() {
            return Ok(None);
        }
        let (superblock, origin) = disk.superblock_of_any_format().map_err(unusable)?;
        Ok::<_, AdminError>(Some(Found { disk, superblock, origin }))
    };
    let (mut unlisted, mut silence) = (Vec::new(), None);
    for outcome in join_all(addresses.iter().map(|address| read(address.as_ref()))).await {
        match outcome {
            Err(failure @ AdminError::Unreachable { .. }) => silence = silence.or(Some(failure)),
            found => unlisted.extend(found?),
        }
    }
    // A silent address may be a former member's, and every present one is looked for below. But it may also be where one has
    // moved, so no disk is rewritten without it.
    let stays = |found: &Found| {
        found.origin == Origin::PRESENT && options.copies <= Some(found.superblock.layout.copies)
    };
    if let Some(failure) = silence.filter(|_| unlisted.is_empty() || !unlisted.iter().all(stays)) {
        return Err(failure);
    }
    let Some(first) = unlisted.iter().find(|found| found.superblock.ready) else {
        return Err(AdminError::Invalid("`tenure init` has not finished on these memory nodes".into()));
    };
    let layout = first.superblock.layout;
    let old = Pool::of_any_format(Layout { copies: 1, ring: layout.founders, ..layout }, secrets);
    let mut members = BTreeMap::new();
    while !unlisted.is_empty() {
        for found in unlisted {
            let (id, address) = (found.superblock.member, found.disk.address.as_str());
            if found.superblock.layout.pool_id != layout.pool_id {
                return Err(AdminError::Invalid(format!("{address} belongs to another pool")));
            }
            read_directory(&old, &found.disk).await?;
            old.member(id)?.address.replace(address.into());
            members.insert(id, found);
        }
        let missing = old.members().into_iter().filter(|id| !members.contains_key(id));
        let find = async |id| {
            let member = old.member(id)?;
            if let Some((_, Some(address))) = options.lost.as_ref().filter(|(lost, _)| *lost == id) {
                member.address.replace(address.as_str().into());
            }
            let found = read(&member.address()).await?;
            member.is_given_up.set(found.is_none());
            match found {
                Some(found) if found.superblock.member != id => {
                    Err(member.refused(Refusal::WrongDisk).into())
                }
                found => Ok::<_, AdminError>(found),
            }
        };
        unlisted = try_join_all(missing.map(find)).await?.into_iter().flatten().collect();
    }
    // One that `add-memory` did not finish holds nothing.
    members.retain(|id, _| old.members().contains(id));
    for (&id, found) in &members {
        let (member, boot) = (old.member(id)?, found.disk.link.greeting().boot);
        member.address.replace(found.disk.address.as_str().into());
        member.only_boot.set(Some(boot).filter(|_| !hooks::sabotaged("C2.migrate")));
    }
    (0..layout.founders as u16).try_for_each(|id| old.member(MemberId(id)).map(drop))?;
    Ok((old, members))
}

/// An entry of an earlier format reads as one of the present with no domain, if its address is short enough.
async fn read_directory(pool: &Pool, disk: &Disk) -> Result<(), AdminError> {
    let directory = disk.read_words(pool.layout().directory()).await?;
    for (id, record) in (0..).map(MemberId).zip(directory.chunks(ENTRY_BYTES as usize)) {
        match Entry::decode(record) {
            Some(entry) => pool.learn(id, entry),
            None if is_sealed(record) => {
                return Err(AdminError::Invalid(format!(
                    "the address of memory node {id} has over {ADDRESS_LIMIT} bytes; give it a shorter one with the \
                     earlier release's `tenure move-memory`"
                )));
            }
            None => {}
        }
    }
    Ok(())
}

/// Only an operator gives up an empty disk. Finishing decides nothing, and so needs no consent.
fn insist_on_consent(old: &Pool, phase: Phase, options: &MigrationOptions) -> Result<(), AdminError> {
    let members = old.0.members.borrow();
    let empty = members.values().find(|member| member.is_given_up.get());
    match (phase, &options.lost, empty) {
        (Phase::Finishing, ..) | (Phase::Finished, Some(_), _) | (_, None, None) => Ok(()),
        (Phase::Finished, None, Some(empty)) => Err(empty.refused(Refusal::Empty).into()),
        (_, None, Some(empty)) => Err(AdminError::Invalid(format!(
            "the disk of memory node {id} ({}) is empty. Bring its latest disk back, or give up its keys with \
             `tenure accept-loss --member {id}`; then run this again",
            empty.address(),
            id = empty.id
        ))),
        (_, Some((id, _)), _) if old.member(*id)?.is_given_up.get() => Ok(()),
        (_, Some((id, _)), _) => Err(AdminError::Invalid(format!(
            "the pool has yet to be migrated; stop the compute nodes and run `tenure migrate`. To do without the \
             disk of memory node {id}, start that with an empty directory, and run this again"
        ))),
    }
}

fn naming_after(
    members: &BTreeMap<MemberId, Found>,
    phase: Phase,
    options: &MigrationOptions,
) -> Result<Naming, AdminError> {
    let naming = members.values().map(|found| found.superblock.naming).max().unwrap_or_default();
    let renamed =
        options.rename.filter(|_| phase == Phase::Proposed).map_or(naming, |name| naming.renamed(name));
    match naming.name {
        Some(name) if phase == Phase::Proposed && renamed == naming => Err(AdminError::Invalid(format!(
            "the pool {name} needs a new name with its second copy, so that no compute node takes a disk from before \
             for the pool; nothing was changed. Add --rename NAME, and then give every node that --pool-name"
        ))),
        _ => Ok(renamed),
    }
}

/// S15: this is the last chance to notice an old disk.
async fn insist_on_latest_disks(
    old: &Pool,
    members: &BTreeMap<MemberId, Found>,
    origin: Origin,
) -> Result<(), AdminError> {
    match try_join_all(members.keys().map(|&id| old.link(id, Lane::Request))).await {
        Err(error) if error.is_permanent() && !origin.has_seats() => Err(AdminError::Invalid(format!(
            "{error} with the release that wrote the pool, before you migrate"
        ))),
        outcome => Ok(outcome.map(drop)?),
    }
}

fn zones_of<'a>(
    addresses: &[impl AsRef<str>],
    members: &BTreeMap<MemberId, Found>,
    options: &'a MigrationOptions,
) -> Result<BTreeMap<MemberId, &'a str>, AdminError> {
    let zone_of = |(&id, found): (&MemberId, &Found)| {
        let position = addresses.iter().position(|address| address.as_ref() == found.disk.address)?;
        Some((id, options.zones.get(position)?.as_str()))
    };
    let zones: BTreeMap<_, _> = members.iter().filter_map(zone_of).collect();
    if options.zones.is_empty() || (zones.len(), addresses.len()) == (members.len(), options.zones.len()) {
        return Ok(zones);
    }
    Err(AdminError::Invalid("list every memory node and name one zone for each, or name none".into()))
}

/// `found` is the layout of the member that has come furthest.
fn new_pool(
    old: &Pool,
    found: Layout,
    phase: Phase,
    zones: &BTreeMap<MemberId, &str>,
    options: &MigrationOptions,
) -> Result<Pool, AdminError> {
    // Two copies are for good, so accepting a loss never chooses them.
    let wanted = options.copies.or(options.lost.as_ref().map(|_| 1));
    let layout = if phase == Phase::Proposed { propose(old, wanted)? } else { found };
    let pool = Pool::of_any_format(layout, &old.0.secrets);
    let mut is_as_asked = options.copies.is_none_or(|copies| copies == layout.copies);
    let domains = Domains::new(old.layout(), &old.directory());
    for member in old.0.members.borrow().values() {
        let mut entry = member.entry.borrow().clone();
        let zone = zones.get(&member.id).copied();
        let is_kept = zone.is_none() && entry.domain != 0 && domains.has_named_zone(member.id);
        let domain = if is_kept { entry.domain } else { domain_of(zone, &entry.address) };
        if phase == Phase::Proposed {
            (entry.domain, entry.revision) = (domain, entry.revision + 1);
            entry.has_no_zone &= zone.is_none();
        }
        is_as_asked &= zone.is_none() || entry.domain == domain;
        pool.learn(member.id, entry);
        pool.member(member.id)?.address.replace(member.address());
        pool.member(member.id)?.only_boot.set(member.only_boot.get());
        pool.member(member.id)?.is_given_up.set(member.is_given_up.get());
    }
    is_as_asked.then_some(pool).ok_or_else(|| {
        let copies = layout.copies;
        AdminError::Invalid(format!(
            "this pool's copies ({copies}) and zones have been fixed; leave out --copies and --zones"
        ))
    })
}

fn propose(old: &Pool, copies: Option<u32>) -> Result<Layout, AdminError> {
    let is_active =
        |id| old.member(MemberId(id)).is_ok_and(|member| member.entry.borrow().stage == Stage::Active);
    let ring = (0..).take_while(|&id| is_active(id)).count() as u32;
    match copies.unwrap_or(if ring < 3 { 1 } else { 2 }) {
        // Only the founders had roots, so each partition's seat stays beside its data.
        1 => Ok(*old.layout()),
        2 if ring >= 3 => Ok(Layout { copies: 2, ring, ..*old.layout() }),
        2 if old.member(MemberId(ring as u16)).is_ok() => Err(AdminError::Invalid(format!(
            "two copies need memory nodes 0 to 2, and {ring} never finished joining. Start it, and run `tenure add-memory` \
             for it again. If its disk is gone, restore a backup into a new pool"
        ))),
        2 => Err(AdminError::Invalid(format!(
            "two copies need three memory nodes or more, and this pool has {ring}; migrate with --copies 1, run \
             `tenure add-memory`, and migrate again with --copies 2"
        ))),
        other => Err(AdminError::Invalid(format!("the number of copies must be 1 or 2, not {other}"))),
    }
}
