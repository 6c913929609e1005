//! `tenure move-memory`.

use std::io::{self, Write};

use anyhow::Result;

use super::patience::Patience;
use crate::flags::{self, PoolArgs};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    /// Where the memory node is now running. Its disk says which member it is
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::addresses)]
    address: flags::Addresses,
    #[command(flatten)]
    patience: Patience,
}

pub fn run(mut args: Args) -> Result<()> {
    args.pool.pool.push(args.address.clone());
    for address in args.address.0 {
        let wanted = address.clone();
        let member = args.patience.reopening(&args.pool, async move |pool| {
            let check = async || tenure_partition::insist_on_room_after_moves(pool).await;
            tenure_pool::set_address(pool, &wanted, check).await
        })?;
        writeln!(io::stdout(), "Memory node {member} is now at {address}.")?;
    }
    Ok(writeln!(
        io::stdout(),
        "This declares the old directory gone for good: erase it, and correct --pool wherever it is set. To copy a pool, \
         restore a backup instead."
    )?)
}
