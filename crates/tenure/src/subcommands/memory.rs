//! `tenure memory`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use tenure_memory::Config;
use tenure_tls::{IdentityArgs, Tls};

use crate::flags::{self, SecretArgs};
use crate::process;

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7100", value_parser = flags::address)]
    listen: String,
    /// Where the data is kept. Created if missing
    #[arg(long)]
    dir: PathBuf,
    /// The array's size, such as 4GiB. Fixed at the first start
    #[arg(long, value_parser = flags::size)]
    size: u64,
    /// Added to every round trip, to model a slower fabric
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = humantime::parse_duration)]
    delay: Duration,
    /// Caps the link, such as 2Gbit
    #[arg(long, value_name = "RATE", value_parser = flags::rate)]
    bandwidth: Option<u64>,
    #[command(flatten)]
    secret: SecretArgs,
    #[command(flatten)]
    identity: IdentityArgs,
}

pub fn run(args: Args) -> Result<()> {
    let mut config = Config::new(args.listen, args.dir, args.size);
    config.delay = args.delay;
    config.bandwidth_bits = args.bandwidth;
    config.secrets = args.secret.load()?;
    let tls = Tls { identity: args.identity.load()?, ..Tls::default() };
    process::survive_reload_signal();
    // Everything that was answered is synced, so there is nothing to finish.
    process::on_stop_signal(|| std::process::exit(0))?;
    let Err(error) = tls.block_on(tenure_memory::start(config))?;
    Err(error.into())
}
