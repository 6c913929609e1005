//! `tenure memory`.

use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tenure_memory::{Config, Error, Ports};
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
    /// The array's size, such as 4GiB, over all members. Fixed at the first start
    #[arg(long, value_parser = flags::size)]
    size: u64,
    /// Memory nodes to run, each on a thread of its own, and on the next port after --listen and --metrics-listen
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=64))]
    members: u16,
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
    config.is_dispensable = Some(tenure_partition::is_dispensable);
    config.metrics_listen = args.metrics_listen.clone();
    for listen in [&config.listen].into_iter().chain(&config.metrics_listen) {
        exposure::require_secret(listen, &config.secrets)?;
    }
    let tls = Tls {
        identity: args.tls.load([&config.listen])?,
        plain_listen: args.metrics_listen,
        trust: args.trust.load()?,
    };
    let members = share_out(&config, args.members)?;
    members.iter().try_for_each(Config::check)?;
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
    for config in members.iter().filter(|config| config.metrics_listen.is_some()) {
        readiness::hold_back(config, tls.trust.clone())?;
    }
    if let [only] = &members[..] {
        return serve(only, &tls);
    }
    let (ended, endings) = mpsc::channel();
    let (ports, lobbies) = Ports::new(members.len());
    for number in 0..members.len().min(thread::available_parallelism()?.get()) {
        start_port_thread(number, ports.clone(), members.clone(), tls.clone())?;
    }
    for (number, (config, lobby)) in members.into_iter().zip(lobbies).enumerate() {
        let config = Config { lobby: Some(lobby), ..config };
        let (ended, tls) = (ended.clone(), tls.clone());
        thread::Builder::new()
            .name(format!("member-{number}"))
            .spawn(move || ended.send(serve(&config, &tls)))?;
    }
    // The first failure ends the process.
    endings.recv()?
}

/// Returns once it listens.
fn start_port_thread(number: usize, ports: Ports, members: Vec<Config>, tls: Tls) -> Result<()> {
    let (listening, has_begun) = mpsc::channel();
    let thread = thread::Builder::new().name(format!("ports-{number}")).spawn(move || -> Result<()> {
        Ok(tls.block_on(async move {
            let serving = tenure_memory::start_ports(ports, &members)?;
            _ = listening.send(());
            serving.await;
            Ok::<(), Error>(())
        })??)
    })?;
    has_begun.recv().or_else(|_| thread.join().expect("a panic ends the process"))
}

fn serve(config: &Config, tls: &Tls) -> Result<()> {
    let tls = Tls { plain_listen: config.metrics_listen.clone(), ..tls.clone() };
    loop {
        match tls.clone().block_on(tenure_memory::start(config.clone()))? {
            Err(Error::Dismissed) => {
                tracing::warn!(dir = ?config.dir, "the pool had given this disk up, and has restored all that it held; starting empty");
            }
            Err(error) => return Err(error.into()),
        }
    }
}

/// The first member keeps its files in the directory itself, as a lone one does, and each other in one within that.
fn share_out(whole: &Config, count: u16) -> Result<Vec<Config>> {
    let dir_of = |number: u16| {
        if number == 0 { whole.dir.clone() } else { whole.dir.join(format!("member-{number}")) }
    };
    let has_disk = |number| dir_of(number).join("disk").exists();
    let known = (1..).find(|&number| !dir_of(number).exists()).unwrap_or(u16::MAX);
    ensure!(
        known == count || !(0..known).any(has_disk),
        "{:?} was first started with --members {known}, and that is fixed. To add members, give them another directory",
        whole.dir
    );
    // All are made before any has a disk, so that a first start which is interrupted leaves the count whole.
    for dir in (1..count).map(dir_of) {
        std::fs::create_dir_all(&dir).with_context(|| format!("cannot create {dir:?}"))?;
    }
    let member = |number| {
        Ok(Config {
            listen: flags::later_port(&whole.listen, number)?,
            metrics_listen: whole
                .metrics_listen
                .as_ref()
                .map(|first| flags::later_port(first, number))
                .transpose()?,
            standing: Default::default(),
            dir: dir_of(number),
            size: whole.size / u64::from(count),
            bandwidth_bits: whole.bandwidth_bits.map(|bits| bits / u64::from(count)),
            ..whole.clone()
        })
    };
    (0..count).map(member).collect()
}
