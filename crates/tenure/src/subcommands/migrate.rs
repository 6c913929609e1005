//! `tenure migrate`.

use std::io::{self, Write};

use anyhow::{Result, ensure};
use tenure_partition::{Migrated, copy_indices, migrate};
use tenure_pool::{MigrationOptions, Pool, PoolError, PoolName, Wanted, newest_level};

use super::patience::Patience;
use crate::flags::PoolArgs;
use crate::survey::nodes_below;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    /// Of all data. Two need three memory nodes or more [default: as it is, but 2 for a pool from before 0.3.0 that has them]
    #[arg(long, value_name = "1|2", value_parser = clap::value_parser!(u32).range(1..=2))]
    copies: Option<u32>,
    /// The zone of each memory node, in the order of --pool. Copies share one only if no other is up with room [default: each host is a zone]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    zones: Vec<String>,
    /// Give the pool this name, which compute nodes then need as --pool-name. Those that are running go on
    #[arg(long, value_name = "NAME")]
    rename: Option<PoolName>,
    #[command(flatten)]
    patience: Patience,
}

pub fn run(args: Args) -> Result<()> {
    let Args { copies, rename, .. } = args;
    let options = MigrationOptions { copies, zones: args.zones, rename, ..MigrationOptions::default() };
    let (tls, wanted, secrets) = (args.pool.tls()?, args.pool.wanted(), args.pool.secret.load()?);
    let addresses = args.pool.addresses();
    let (migrated, is_revised, level) = tls.block_on(async move {
        let attempt = async || {
            // One that cannot be opened has no name yet, or is in a migration that was checked when it began.
            if let Ok(pool) = Pool::open_now(&addresses, &secrets).await {
                insist_on(&pool, wanted, rename)?;
            }
            migrate(&addresses, &secrets, &options).await
        };
        let migrated = args.patience.retry(attempt).await?;
        let pool = Pool::open_now(&addresses, &secrets).await?;
        insist_on(&pool, wanted, rename)?;
        pool.insist_on_one_side().await?;
        insist_on_readers(&pool).await?;
        let is_renamed = match rename {
            Some(name) => pool.rename(name).await?,
            None => false,
        };
        if let failures @ [first, ..] = &copy_indices(&pool).await[..] {
            tracing::warn!("{} indices are left for the compute nodes to copy: {first}", failures.len());
        }
        let is_raised = pool.raise_level().await?;
        anyhow::Ok((migrated, is_renamed || is_raised, pool.level()))
    })??;
    let Migrated { layout, has_changed, is_reseated } = migrated;
    let outcome = if has_changed || is_revised { "Migrated the pool" } else { "The pool needs no migration" };
    let advice = match (layout.copies, is_reseated) {
        (1, _) => " It keeps one copy; with three memory nodes or more, --copies 2 gives it a second.",
        (_, true) => " Start the compute nodes, and run `tenure repair` to make the second copies.",
        (_, false) => "",
    };
    let naming =
        rename.map(|name| format!(" Give every node and command --pool-name {name}.")).unwrap_or_default();
    Ok(writeln!(io::stdout(), "{outcome}: level {level}, {layout:?}.{naming}{advice}")?)
}

/// This only spares clients an error: a node that it misses stops by itself (C17).
async fn insist_on_readers(pool: &Pool) -> Result<()> {
    let level = newest_level();
    let behind = if pool.level() < level { nodes_below(pool, level).await? } else { Vec::new() };
    ensure!(
        behind.is_empty(),
        "these compute nodes cannot read level {level}: {}. Restart them with this release, and run this again; the \
         pool stays at level {}. If they have stopped, start one of this release, which will find them dead",
        behind.join(", "),
        pool.level()
    );
    Ok(())
}

/// A pool that is being renamed may have no name yet, or its new one already.
fn insist_on(pool: &Pool, wanted: Wanted, rename: Option<PoolName>) -> Result<(), PoolError> {
    if rename.is_some() && [None, rename].contains(&pool.name()) {
        Ok(())
    } else {
        pool.insist_on(wanted, &[])
    }
}
