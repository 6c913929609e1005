//! `tenure add-memory`.

use std::io::{self, Write};

use anyhow::Result;
use tenure_pool::AdminError;

use super::patience::Patience;
use crate::flags::{self, PoolArgs};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolArgs,
    /// The new memory node, already running on an empty directory. HOST:7100-7107 adds those eight
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::addresses)]
    address: flags::Addresses,
    /// Its zone, which is required if `init` was given zones. TENURE_ZONE does not set it: that is the caller's own
    #[arg(long = "zone", value_name = "NAME")]
    zone_of_node: Option<String>,
    #[command(flatten)]
    patience: Patience,
}

pub fn run(args: Args) -> Result<()> {
    args.patience.await_pool(&args.pool)?;
    args.pool.with_pool(async move |pool| {
        pool.insist_on_one_side().await?;
        let addresses = args.address.0;
        args.patience.retry(async || tenure_partition::insist_on_room_at(&pool, &addresses).await).await?;
        for address in &addresses {
            let add = async || {
                tenure_pool::add_member(
                    &pool,
                    address,
                    args.zone_of_node.as_deref(),
                    tenure_partition::format_member,
                )
                .await
            };
            match args.patience.retry(add).await {
                Ok(member) => writeln!(io::stdout(), "Added {address} as memory node {member}.")?,
                // An earlier run was interrupted.
                Err(AdminError::IsMember { .. }) if Some(address) != addresses.last() => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    })
}
