//! `tenure gateway`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tenure_gateway::Config;
use tenure_host::{Mailbox, is_path};
use tenure_tls::{Tls, TrustArgs};

use crate::exposure::{self, ListenerTlsArgs, LoginArgs, Logins};
use crate::{flags, process};

/// Three failed checks, 2 s apart, and time for the news to spread.
const BALANCER_NOTICE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// For clients. Each is HOST:PORT, or the path of a Unix socket, which has a / in it
    #[arg(long, value_name = "ADDR,...", default_value = "127.0.0.1:6379", value_delimiter = ',', value_parser = address_or_path)]
    listen: Vec<String>,
    /// Some compute nodes: best, a name that outlives them
    #[arg(long, value_name = "HOST:PORT,...", required = true, value_delimiter = ',', value_parser = flags::addresses)]
    cluster: Vec<flags::Addresses>,
    /// The address that cluster clients are sent to [default: the one that each came to]
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    advertise: Option<String>,
    #[command(flatten)]
    logins: LoginArgs,
    /// The user that the gateway is to the cluster. It needs all keys, channels and commands
    #[arg(long, value_name = "NAME", default_value = "default")]
    cluster_user: String,
    /// A file with the password that the gateway gives to the cluster [default: --password-file]
    #[arg(long, value_name = "FILE")]
    cluster_password_file: Option<PathBuf>,
    /// Serve Prometheus metrics and health checks here, over HTTP
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    metrics_listen: Option<String>,
    /// Requests that take this long go in the slow log
    #[arg(long, value_name = "TIME", default_value = "10ms", value_parser = humantime::parse_duration)]
    slowlog_threshold: Duration,
    #[command(flatten)]
    trust: TrustArgs,
    #[command(flatten)]
    tls: ListenerTlsArgs,
}

fn address_or_path(text: &str) -> Result<String> {
    match text.strip_prefix("unix://").or(text.strip_prefix("unix:")).unwrap_or(text) {
        path if is_path(path) && !path.contains("://") => Ok(path.to_owned()),
        _ => flags::address(text).context("expected HOST:PORT, or a path with a / in it"),
    }
}

pub fn run(args: Args) -> Result<()> {
    process::disable_huge_pages();
    process::survive_reload_signal();
    let (stop, mut is_stopping) = (Mailbox::default(), false);
    let postbox = stop.postbox();
    process::on_stop_signal(move || {
        if std::mem::replace(&mut is_stopping, true) {
            tracing::warn!("stopping at once");
            process::exit(1);
        }
        postbox.send([()]);
    })?;
    let config = configure(&args)?;
    let tls = Tls {
        identity: args.tls.load(&args.listen)?,
        trust: args.trust.load()?,
        plain_listen: args.metrics_listen,
    };
    Ok(tls.block_on(tenure_gateway::run(config, async move { stop.receive(&mut Vec::new()).await }))??)
}

fn configure(args: &Args) -> Result<Config> {
    let cluster = Vec::from_iter(args.cluster.iter().flat_map(|machine| machine.0.clone()));
    ensure!(
        args.listen.iter().all(|listen| !cluster.contains(listen)),
        "--cluster names the gateway itself: give the addresses of compute nodes"
    );
    let Logins { passwords, admin_passwords, acl } = args.logins.load(&args.listen)?;
    let mut config = Config {
        advertise: args.advertise.clone(),
        passwords,
        admin_passwords,
        acl,
        metrics_listen: args.metrics_listen.clone(),
        slowlog_threshold: args.slowlog_threshold,
        ..Config::new(args.listen.clone(), cluster)
    };
    config.login.passwords = match args.cluster_password_file.as_deref() {
        None => config.passwords.clone(),
        file => flags::load_secrets(file)?,
    };
    config.login.user.clone_from(&args.cluster_user);
    for listen in &args.listen {
        if !exposure::is_loopback(listen)? {
            config.balancer_notice = BALANCER_NOTICE;
        }
    }
    Ok(config)
}
