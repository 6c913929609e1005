//! `tenure accept-loss`.

use std::io::{self, Write};

use anyhow::{Result, bail};
use tenure_partition::{accept_loss, format_member, lacks_data, migrate, migrate_laggard};
use tenure_pool::{MemberId, Migration, MigrationOptions, Pool};

use crate::flags::{self, PoolArgs};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    /// The memory node's number, as errors and `tenure status` give it
    #[arg(long, value_name = "N")]
    member: u16,
    /// Where its old or empty disk is served [default: where the member was]
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    address: Option<String>,
}

/// A disk that was given up too soon may hold what the pool lacks, so it is taken back before anything is forgotten.
async fn insist_on_former_disks(
    pool: &Pool,
    member: MemberId,
    address: Option<&str>,
    listed: &[String],
) -> Result<()> {
    let (former, usual) = (pool.former_disks(listed).await, pool.address(member));
    let is_taken_back =
        former.iter().any(|(id, at)| *id == member && address.or(usual.as_deref()) == Some(at));
    match former.first() {
        Some((id, at)) if pool.layout().copies > 1 && !is_taken_back => bail!(
            "a disk that memory node {id} had still answers at {at}, and may hold what is missing; nothing was changed. \
             Take it back with `tenure accept-loss --member {id} --address {at}`, or stop it if it is out of date"
        ),
        _ => Ok(()),
    }
}

pub fn run(args: Args) -> Result<()> {
    let member = MemberId(args.member);
    migrate_without(member, &args)?;
    let listed = Vec::from_iter(args.pool.pool.iter().chain(&args.address).cloned());
    args.pool.with_pool(async move |pool| {
        insist_on_former_disks(&pool, member, args.address.as_deref(), &listed).await?;
        migrate_laggard(&pool, member, true).await?;
        tenure_pool::accept_loss(
            &pool,
            member,
            args.address.as_deref(),
            lacks_data,
            format_member,
            accept_loss,
        )
        .await?;
        Ok(writeln!(
            io::stdout(),
            "Memory node {member} is in service again. The writes that its disk lacks are lost."
        )?)
    })
}

/// A pool that awaits its migration cannot be opened, and `migrate` gives up no disk.
fn migrate_without(lost: MemberId, args: &Args) -> Result<()> {
    let options =
        MigrationOptions { lost: Some((lost, args.address.clone())), ..MigrationOptions::default() };
    let (addresses, secrets) = (args.pool.pool.clone(), args.pool.secret.load()?);
    args.pool.tls()?.block_on(async move {
        if Migration::is_due(&addresses, &secrets, &options).await {
            let layout = migrate(&addresses, &secrets, &options).await?.layout;
            writeln!(io::stdout(), "Migrated the pool without memory node {lost}: {layout:?}.")?;
        }
        Ok(())
    })?
}
