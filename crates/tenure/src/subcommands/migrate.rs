//! `tenure migrate`.

use std::io::{self, Write};

use anyhow::Result;
use tenure_partition::{Migrated, copy_indices, migrate};
use tenure_pool::{MigrationOptions, Pool};

use super::patience::Patience;
use crate::flags::PoolArgs;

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
    #[command(flatten)]
    patience: Patience,
}

pub fn run(args: Args) -> Result<()> {
    let options = MigrationOptions { copies: args.copies, zones: args.zones, ..MigrationOptions::default() };
    let (tls, addresses, secrets) = (args.pool.tls()?, args.pool.pool, args.pool.secret.load()?);
    let Migrated { layout, has_changed, is_reseated } = tls.block_on(async move {
        let migrated = args.patience.retry(async || migrate(&addresses, &secrets, &options).await).await?;
        if let failures @ [first, ..] = &copy_indices(&Pool::open_now(&addresses, &secrets).await?).await[..]
        {
            tracing::warn!("{} indices are left for the compute nodes to copy: {first}", failures.len());
        }
        anyhow::Ok(migrated)
    })??;
    let outcome = if has_changed { "Migrated the pool" } else { "The pool needs no migration" };
    let advice = match (layout.copies, is_reseated) {
        (1, _) => " It keeps one copy; with three memory nodes or more, --copies 2 gives it a second.",
        (_, true) => " Start the compute nodes, and run `tenure repair` to make the second copies.",
        (_, false) => "",
    };
    Ok(writeln!(io::stdout(), "{outcome}: {layout:?}.{advice}")?)
}
