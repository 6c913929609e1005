//! `tenure accept-loss`.

use std::io::{self, Write};

use anyhow::Result;
use tenure_partition::{accept_loss, format_member, lacks_data};
use tenure_pool::MemberId;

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

pub fn run(args: Args) -> Result<()> {
    args.pool.with_pool(async move |pool| {
        let member = MemberId(args.member);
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
