//! Making a pool out of empty memory nodes.
//!
//! 1. The first CAS, on the disk with the lowest identity, fixes the layout and the members. An `init` that
//!    finds them fixed, by a rival or by an interrupted run, adopts them and does the same work.
//! 2. Every disk is claimed and formatted, by swaps from zero that overwrite nothing. Claims go in the order of
//!    identities, so of two runs whose lists overlap one gets them all, and the other gives back what it has.
//! 3. Only then are the superblocks marked ready, in order. Whoever marks the last has won.

use std::fmt::Display;

use futures_util::future::{join_all, try_join_all};
use tenure_verbs::Secrets;

use crate::disk::Disk;
use crate::name::Naming;
use crate::records::{Entry, Stage};
use crate::{AdminError, Layout, MemberId, Options, Pool, newest_level};

/// Members are numbered in the order given. `format_member` lays out a member's seats, reserve and segment
/// headers; it may be run again, or by a rival at the same time, so it too must only swap from zero.
pub async fn init<Failure: Display>(
    addresses: &[impl AsRef<str>],
    secrets: &Secrets,
    options: &Options,
    format_member: impl AsyncFn(&Pool, MemberId) -> Result<(), Failure>,
) -> Result<Layout, AdminError> {
    let found = join_all(addresses.iter().map(|address| Disk::require(address.as_ref(), secrets))).await;
    let mut disks = found.into_iter().collect::<Result<Vec<Disk>, AdminError>>()?;
    let proposed_entries: Vec<Entry> = (disks.iter().enumerate())
        .map(|(number, disk)| disk.first_entry(Stage::Active, options.zones.get(number).map(String::as_str)))
        .collect();
    disks.sort_by_key(Disk::identity);
    check_usable(&disks)?;
    let proposed = options.lay_out(&disks.iter().map(Disk::size).collect::<Vec<u64>>())?;

    let were_blank = Vec::from_iter(disks.iter().map(Disk::is_blank));
    let anchor = &mut disks[0];
    let position = proposed_entries.iter().position(|entry| entry.disk == anchor.identity());
    let anchor_id = MemberId(position.expect("every disk has an entry") as u16);
    let proposal = Pool::new(proposed, secrets);
    proposal.meet_level(newest_level());
    proposal.0.naming.set(Naming { renamings: 0, name: options.name });
    let layout = anchor.claim(&proposal, anchor_id, &proposed_entries).await?.layout;
    let pool = Pool::new(layout, secrets);
    pool.read_directory(&anchor.link).await.map_err(|lost| anchor.unreachable(lost))?;
    let members: Vec<_> = pool.0.members.borrow().values().take(layout.founders as usize).cloned().collect();
    let entries: Vec<Entry> = members.iter().map(|member| member.entry.borrow().clone()).collect();
    let member_on = |disk: &Disk| members.iter().find(|member| member.entry.borrow().disk == disk.identity());
    let Layout { pool_id, hash_key, .. } = layout;
    let same_settings = Layout { pool_id, hash_key, ..proposed } == layout && pool.name() == options.name;
    if !same_settings || disks.iter().any(|disk| member_on(disk).is_none()) {
        let addresses: Vec<&str> = entries.iter().map(|entry| entry.address.as_str()).collect();
        let name = pool.name().map_or("no name".into(), |name| format!("the name {name}"));
        return Err(AdminError::OtherSettings(format!("{layout:?}, {name}, on {}", addresses.join(","))));
    }

    for position in 0..disks.len() {
        let disk = &mut disks[position];
        let member = member_on(disk).expect("checked above");
        member.address.replace(disk.address.as_str().into());
        let claimed = disk.claim_exactly(&pool, member.id, &entries).await;
        if let Err(AdminError::HoldsData(_)) = claimed {
            // Another pool has it, so no run can have begun to format these, and none ever will.
            let own = disks[..position].iter().zip(&were_blank).filter(|(_, was_blank)| **was_blank);
            try_join_all(own.map(|(disk, _)| disk.release(entries.len()))).await?;
        }
        claimed?;
    }
    try_join_all(disks.iter().map(|disk| disk.stamp_blank_words(&layout))).await?;
    try_join_all(members.iter().map(|member| prepare(&pool, member.id, &format_member))).await?;

    let mut won = false;
    for disk in &disks {
        won = disk.mark_ready().await?;
    }
    if won { Ok(layout) } else { Err(AdminError::AlreadyInitialised) }
}

pub(crate) async fn prepare<T, Failure: Display>(
    pool: &Pool,
    member: MemberId,
    step: &impl AsyncFn(&Pool, MemberId) -> Result<T, Failure>,
) -> Result<T, AdminError> {
    step(pool, member).await.map_err(|failure| AdminError::Preparing { member, cause: failure.to_string() })
}

/// Refuses, before anything is written, all but distinct disks that are blank or part of one unfinished pool.
fn check_usable(disks: &[Disk]) -> Result<(), AdminError> {
    if let Some([first, second]) =
        disks.array_windows().find(|[first, second]| first.identity() == second.identity())
    {
        return Err(AdminError::ListedTwice { first: first.address.clone(), second: second.address.clone() });
    }
    let is_ready = |disk: &Disk| disk.superblock().is_ok_and(|superblock| superblock.ready);
    if !disks.is_empty() && disks.iter().all(is_ready) {
        return Err(AdminError::AlreadyInitialised);
    }
    let pool_of = |disk: &Disk| disk.superblock().ok().map(|superblock| superblock.layout.pool_id);
    let any_blank = disks.iter().any(Disk::is_blank);
    // A rival may have claimed the first disk after it was read, and another before that one was.
    let first_pool = disks.iter().find_map(pool_of);
    let in_use = |disk: &&Disk| {
        !disk.is_blank()
            && (pool_of(disk).is_none() || pool_of(disk) != first_pool || any_blank && is_ready(disk))
    };
    disks.iter().find(in_use).map_or(Ok(()), |disk| Err(disk.holds_data()))
}
