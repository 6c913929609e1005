//! `tenure accept-loss`.

use std::io::{self, Write};

use anyhow::{Result, bail, ensure};
use tenure_partition::{
    accept_loss, format_member, give_up_last_writes, lacks_data, mend_values, migrate, migrate_laggard,
};
use tenure_pool::{MemberId, Migration, MigrationOptions, Pool, PoolError};

use crate::flags::{self, PoolArgs};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    /// The memory node's number, as errors and `tenure status` give it. Repeat it, each time with --address, if several machines have been replaced
    #[arg(long, value_name = "N", required = true)]
    member: Vec<u16>,
    /// Where its old or empty disk is served [default: where the member was]
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    address: Vec<String>,
}

/// A disk that was given up too soon may hold what the pool lacks, so it is taken back before anything is forgotten.
/// Returns its address, if this command names one.
async fn insist_on_former_disks(
    pool: &Pool,
    member: MemberId,
    address: Option<&str>,
    listed: &[String],
) -> Result<Option<String>> {
    let (former, usual) = (pool.former_disks(listed).await, pool.address(member));
    let named = former.iter().find(|(id, at)| *id == member && address.or(usual.as_deref()) == Some(at));
    match former.first() {
        Some((id, at)) if pool.layout().copies > 1 && named.is_none() => bail!(
            "a disk that memory node {id} had still answers at {at}, and may hold what is missing; nothing was changed. \
             Take it back with `tenure accept-loss --member {id} --address {at}`, or stop it if it is out of date"
        ),
        _ => Ok(named.filter(|_| pool.layout().copies > 1).map(|(_, at)| at.clone())),
    }
}

/// A member, and where its disk is if not where the member was.
type Loss = (MemberId, Option<String>);

pub fn run(args: Args) -> Result<()> {
    ensure!(
        args.address.is_empty() || args.address.len() == args.member.len(),
        "give one --address for each --member, or none"
    );
    let mut addresses = args.address.iter().cloned();
    let losses = Vec::from_iter(args.member.iter().map(|&member| (MemberId(member), addresses.next())));
    migrate_without(losses[0].clone(), &args)?;
    let listed = Vec::from_iter(args.pool.addresses().iter().chain(&args.address).cloned());
    for done in 0..losses.len() {
        let (losses, listed) = (losses.clone(), listed.clone());
        let (tls, secrets) = (args.pool.tls()?, args.pool.secret.load()?);
        flags::with_pool(tls, args.pool.wanted(), args.pool.addresses(), secrets, async move |pool| {
            // Those that are done too, since an old disk of a pool of two copies gets no new entry.
            losses
                .iter()
                .filter(|(_, address)| address.is_some())
                .for_each(|(member, _)| pool.declare(*member));
            pool.insist_on_one_side().await?;
            accept_first(&pool, &losses[done..], &listed).await
        })?;
    }
    Ok(())
}

/// It needs every member to answer, so the later losses' replacements stand in for those.
async fn accept_first(pool: &Pool, losses: &[Loss], listed: &[String]) -> Result<()> {
    let ((member, address), later) = losses.split_first().expect("--member is required");
    let (member, address) = (*member, address.as_deref());
    if let Some(former) = insist_on_former_disks(pool, member, address, listed).await?
        && let mended @ 1.. = mend_values(pool, member, &former).await?
    {
        writeln!(io::stdout(), "Restored {mended} damaged values from the disk at {former}.")?;
        if !lacks_data(pool, member).await? {
            return Ok(writeln!(
                io::stdout(),
                "Nothing was given up. Run `tenure repair`, and then `tenure check`."
            )?);
        }
    }
    if let Some(partner) = give_up_last_writes(pool, member).await? {
        return Ok(writeln!(
            io::stdout(),
            "Any last writes that memory node {member} lacks are given up. Run `tenure repair --lost {partner}`."
        )?);
    }
    for (other, address) in later {
        if let Some(address) = address {
            pool.look_for_replacement(*other, address).await?;
        }
    }
    migrate_laggard(pool, member, true).await?;
    let salvage = async |pool: &Pool, lost| {
        pool.raise_generation(lost).await?;
        accept_loss(pool, lost).await
    };
    let accepted = tenure_pool::accept_loss(pool, member, address, lacks_data, format_member, salvage).await;
    let is_absent = |&other: &MemberId| {
        other != member && matches!(pool.failure(other), Some(PoolError::Unreachable { .. }))
    };
    if let (Err(error), Some(absent)) = (&accepted, pool.members().into_iter().find(is_absent)) {
        bail!(
            "{error}. Start memory node {absent}. If it is gone too, start an empty replacement, and add \
             `--member {absent} --address NEW`"
        );
    }
    accepted?;
    // S83: the others may be lost next. If this fails, the clock still orders the generations.
    _ = pool.revise_superblock(member).await;
    Ok(writeln!(
        io::stdout(),
        "Memory node {member} is in service again. The writes that its disk lacks are lost."
    )?)
}

/// A pool that awaits its migration cannot be opened, and `migrate` gives up no disk.
fn migrate_without((lost, address): Loss, args: &Args) -> Result<()> {
    let options = MigrationOptions { lost: Some((lost, address)), ..MigrationOptions::default() };
    let (addresses, secrets) = (args.pool.addresses(), args.pool.secret.load()?);
    args.pool.tls()?.block_on(async move {
        if Migration::is_due(&addresses, &secrets, &options).await {
            let layout = migrate(&addresses, &secrets, &options).await?.layout;
            writeln!(io::stdout(), "Migrated the pool without memory node {lost}: {layout:?}.")?;
        }
        Ok(())
    })?
}
