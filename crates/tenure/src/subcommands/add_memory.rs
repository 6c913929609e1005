//! `tenure add-memory`.

use std::io::{self, Write};

use anyhow::Result;

use super::patience::Patience;
use crate::flags::{self, PoolArgs};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    /// The new memory node, already running on an empty directory
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    address: String,
    /// Its zone, if `init` was given zones
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    #[command(flatten)]
    patience: Patience,
}

pub fn run(args: Args) -> Result<()> {
    args.pool.with_pool(async move |pool| {
        let add = async || {
            tenure_partition::insist_on_room_at(&pool, &args.address).await?;
            tenure_pool::add_member(
                &pool,
                &args.address,
                args.zone.as_deref(),
                tenure_partition::format_member,
            )
            .await
        };
        let member = args.patience.retry(add).await?;
        Ok(writeln!(io::stdout(), "Added {} as memory node {member}.", args.address)?)
    })
}
