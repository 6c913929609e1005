//! `tenure memory`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use tenure_memory::Config;
use tenure_tls::{Tls, TrustArgs};

use crate::exposure::ListenerTlsArgs;
use crate::flags::{self, SecretArgs};
use crate::{exposure, process, readiness, volatility};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7100", value_parser = flags::address)]
    listen: String,
    /// Where the data is kept. Created if missing
    #[arg(long)]
    dir: PathBuf,
    /// Allow a --dir that lives in memory or in a container's own layer, where the data will not last
    #[arg(long)]
    allow_volatile: bool,
    /// The array's size, such as 4GiB. Fixed at the first start
    #[arg(long, value_parser = flags::size)]
    size: u64,
    /// Added to every round trip, to model a slower fabric
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = humantime::parse_duration)]
    delay: Duration,
    /// Caps the link, such as 2Gbit
    #[arg(long, value_name = "RATE", value_parser = flags::rate)]
    bandwidth: Option<u64>,
    /// Serve Prometheus metrics and health checks here, over HTTP
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    metrics_listen: Option<String>,
    #[command(flatten)]
    secret: SecretArgs,
    #[command(flatten)]
    tls: ListenerTlsArgs,
    #[command(flatten)]
    trust: TrustArgs,
}

pub fn run(args: Args) -> Result<()> {
    let mut config = Config::new(args.listen, args.dir, args.size);
    config.delay = args.delay;
    config.bandwidth_bits = args.bandwidth;
    config.secrets = args.secret.load()?;
    config.metrics_listen = args.metrics_listen.clone();
    for listen in [&config.listen].into_iter().chain(&config.metrics_listen) {
        exposure::require_secret(listen, &config.secrets)?;
    }
    let tls = Tls {
        identity: args.tls.load([&config.listen])?,
        plain_listen: args.metrics_listen,
        trust: args.trust.load()?,
    };
    config.check()?;
    match volatility::require_durable(&config.dir) {
        Err(risk) if args.allow_volatile => tracing::warn!("the data may be lost: {risk:#}"),
        Err(risk) => {
            bail!("{risk:#}. Give a --dir on a disk or a volume, or --allow-volatile if the data may be lost")
        }
        Ok(()) => {}
    }
    process::survive_reload_signal();
    // Everything that was answered is synced, so there is nothing to finish.
    process::on_stop_signal(|| process::exit(0))?;
    if config.metrics_listen.is_some() {
        readiness::hold_back(&config, tls.trust.clone())?;
    }
    let Err(error) = tls.block_on(tenure_memory::start(config))?;
    Err(error.into())
}
