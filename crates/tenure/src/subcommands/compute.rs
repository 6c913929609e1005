//! `tenure compute`.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use tenure_compute::{Config, Handle, Process};
use tenure_store::Policy;
use tenure_tls::Tls;

use crate::exposure::{ListenerTlsArgs, LoginArgs, Logins};
use crate::flags::{self, PoolArgs};
use crate::{exposure, process};

#[derive(clap::Args)]
pub struct Args {
    /// For clients and for other compute nodes
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7000", value_parser = flags::address)]
    listen: String,
    #[command(flatten)]
    pool: PoolArgs,
    /// This node's zone, as `init --zones` named it. It then reads the copies there, and is given partitions that have one
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// The memory for values and pointers, over all threads
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = flags::size)]
    cache: u64,
    /// What the cache may hold. Anything but the default is for comparisons
    #[arg(long, value_name = "POLICY", value_enum, default_value_t = CachePolicy::Adaptive, hide_short_help = true)]
    cache_policy: CachePolicy,
    /// Threads that serve. Each is a node, on the next port after --listen and --advertise. Give each a core
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=255))]
    threads: u16,
    /// The address that clients and peers are sent to [default: --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    advertise: Option<String>,
    #[command(flatten)]
    logins: LoginArgs,
    /// Also serve any key here, for clients with no cluster support
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    any_key_listen: Option<String>,
    /// Serve Prometheus metrics and health checks here, over HTTP
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    metrics_listen: Option<String>,
    /// Requests that take this long go in the slow log
    #[arg(long, value_name = "TIME", default_value = "10ms", value_parser = humantime::parse_duration)]
    slowlog_threshold: Duration,
    #[command(flatten)]
    tls: ListenerTlsArgs,
}

impl Args {
    fn client_ports(&self) -> impl Iterator<Item = &String> {
        [&self.listen].into_iter().chain(&self.any_key_listen)
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum CachePolicy {
    /// Values, per-key shortcuts and index pages, as the traffic rewards them
    Adaptive,
    // These gain nothing, and are the baselines of journal/cache.md: 0.55 and 0.67 verbs a read, against 0.42.
    /// Values and per-key shortcuts
    NoPages,
    ValuesOnly,
}

pub fn run(args: Args) -> Result<()> {
    process::disable_huge_pages();
    process::survive_reload_signal();
    let running = Arc::new(OnceLock::<Handle>::new());
    let (to_stop, mut leaving) = (running.clone(), false);
    process::on_stop_signal(move || {
        let Some(handle) = to_stop.get() else { process::exit(0) };
        if std::mem::replace(&mut leaving, true) {
            tracing::warn!("stopping at once; other nodes will take over what is left");
            process::exit(1);
        }
        handle.leave();
    })?;
    let config = configure(&args)?;
    let tls = Tls {
        identity: args.tls.load(args.client_ports())?,
        plain_listen: args.metrics_listen.clone(),
        ..args.pool.tls()?
    };
    ensure!(
        tls.identity.is_some() == tls.trust.is_some(),
        "compute nodes connect to each other, so TLS needs all of --tls-cert, --tls-key and --tls-ca"
    );
    let Process { nodes, planner, handle } = Process::new(config)?;
    running.get_or_init(|| handle);

    let (ended, endings) = mpsc::channel();
    let (planner_ended, planner_tls) = (ended.clone(), tls.clone());
    let plan = move || planner_ended.send(planner_tls.block_on(planner.run()).map(Ok));
    thread::Builder::new().name("planner".into()).spawn(plan)?;
    for (index, node) in nodes.into_iter().enumerate() {
        let (ended, tls) = (ended.clone(), tls.clone());
        let work = move || ended.send(tls.block_on(node.run()));
        thread::Builder::new().name(format!("worker-{index}")).spawn(work)?;
    }
    drop(ended);
    // The first failure ends the process.
    endings.into_iter().try_for_each(|ending| Ok(ending??))
}

fn configure(args: &Args) -> Result<Config> {
    let secrets = args.pool.secret.load()?;
    args.client_ports()
        .chain(&args.metrics_listen)
        .try_for_each(|listen| exposure::require_secret(listen, &secrets))?;
    let Logins { passwords, admin_passwords, acl } = args.logins.load(args.client_ports())?;
    let advertise_is_indirect = args.advertise.as_ref().is_some_and(|advertise| *advertise != args.listen);
    let advertise =
        args.advertise.clone().map_or_else(|| reachable_address(&args.listen, &args.pool.addresses()), Ok)?;
    let mut defaults = Config::new(&args.listen, args.pool.addresses());
    defaults.store.cache_policy = match args.cache_policy {
        CachePolicy::Adaptive => Policy::Adaptive,
        CachePolicy::NoPages => Policy::ShortcutsOnly,
        CachePolicy::ValuesOnly => Policy::ValuesOnly,
    };
    Ok(Config {
        advertise,
        advertise_is_indirect,
        zone: args.zone.clone(),
        wanted_pool: exposure::wanted_pool(args.client_ports(), args.pool.wanted())?,
        secrets,
        passwords,
        acl,
        admin_passwords,
        slowlog_threshold: args.slowlog_threshold,
        cache_bytes: args.cache as usize,
        threads: args.threads.into(),
        any_key_listen: args.any_key_listen.clone(),
        metrics_listen: args.metrics_listen.clone(),
        ..defaults
    })
}

/// Nobody can connect to a wildcard, so it stands for this machine's address on the way to the pool.
fn reachable_address(listen: &str, members: &[String]) -> Result<String> {
    const RETRY: Duration = Duration::from_secs(1);
    const TRIES_PER_WARNING: u64 = 10;
    let Some(wildcard) = listen.parse().ok().filter(|address: &SocketAddr| address.ip().is_unspecified())
    else {
        return Ok(listen.to_owned());
    };
    ensure!(
        wildcard.is_ipv6() || !members.iter().all(|member| member.starts_with('[')),
        "cannot tell this node's address from {listen}, since the pool's are IPv6: listen on [::], or give --advertise"
    );
    // At a boot, the route or the pool's names may not be there yet.
    let mut tries = 0_u64;
    loop {
        // Connecting a datagram socket only picks a route; nothing is sent.
        let route = |member: &String| {
            let socket = UdpSocket::bind((wildcard.ip(), 0))?;
            socket.connect(member).and_then(|()| Ok(socket.local_addr()?.ip().to_canonical()))
        };
        let routes = Vec::from_iter(members.iter().map(|member| (member.as_str(), route(member))));
        match own_address(&routes) {
            Ok(own) => {
                if own.is_loopback() {
                    tracing::warn!(
                        "the whole pool is at loopback addresses, so clients are sent to {own}; for other machines' give --advertise"
                    );
                }
                return Ok(SocketAddr::new(own, wildcard.port()).to_string());
            }
            Err((member, error)) if tries.is_multiple_of(TRIES_PER_WARNING) => {
                tracing::warn!(member, %error, "waiting for the pool: no route yet tells this node's address");
            }
            Err(_) => {}
        }
        tries += 1;
        thread::sleep(RETRY);
    }
}

/// A machine's own name often leads to loopback. So that counts only if the pool can be nowhere else, or was written so.
fn own_address<'a>(routes: &'a [(&'a str, io::Result<IpAddr>)]) -> Result<IpAddr, (&'a str, &'a io::Error)> {
    let known = || routes.iter().filter_map(|(member, route)| Some((*member, *route.as_ref().ok()?)));
    let unknown = routes.iter().find_map(|(member, route)| Some((*member, route.as_ref().err()?)));
    let is_meant = |member: &str| member.parse::<SocketAddr>().is_ok() || member.starts_with("localhost:");
    let found = known()
        .find(|(_, own)| !own.is_loopback())
        .or_else(|| known().find(|(it, _)| unknown.is_none() || is_meant(it)));
    found.map(|(_, own)| own).ok_or_else(|| unknown.expect("a pool has a member"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loopback_is_advertised_only_if_no_member_can_be_elsewhere() {
        let choose = |routes: &[(&str, &str)]| {
            let routes = Vec::from_iter(
                routes.iter().map(|&(member, own)| (member, own.parse().map_err(io::Error::other))),
            );
            own_address(&routes).ok().map(|own| own.to_string())
        };
        let own_name = ("ash:1", "127.0.0.1");
        assert_eq!(choose(&[own_name, ("oak:1", "none"), ("elm:1", "10.0.0.1")]).unwrap(), "10.0.0.1");
        assert_eq!(choose(&[own_name, ("elm:1", "none")]), None);
        assert_eq!(choose(&[own_name, own_name]).unwrap(), "127.0.0.1");
        assert_eq!(choose(&[("elm:1", "none"), ("127.0.0.1:1", "127.0.0.1")]).unwrap(), "127.0.0.1");
    }
}
