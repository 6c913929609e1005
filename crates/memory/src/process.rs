//! A memory node on the real machine.

use std::convert::Infallible;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tenure_host::Listener;
use tenure_verbs::Secrets;

use crate::files::Files;
use crate::serving::serve_monitored;
use crate::{Entrance, Error, IsDispensable, Lobby, Options, Ports, Standing};

/// About what it costs to sleep and wake.
const LONGEST_SPIN: Duration = Duration::from_micros(20);
const POPULATING_THREADS: usize = 4;
const LONGEST_DELAY: Duration = Duration::from_millis(500);
const SLOWEST_BANDWIDTH_BITS: u64 = 100_000;
const LARGEST_SIZE: u64 = 1 << 46;

#[derive(Clone, Debug)]
pub struct Config {
    pub listen: String,
    /// If the process's port threads listen there for it.
    pub lobby: Option<Lobby>,
    /// For metrics and health checks, over HTTP.
    pub metrics_listen: Option<String>,
    pub standing: Arc<Standing>,
    pub dir: PathBuf,
    /// The array's length in bytes, fixed at the first start.
    pub size: u64,
    pub delay: Duration,
    /// Bits a second, in each direction.
    pub bandwidth_bits: Option<u64>,
    pub secrets: Secrets,
    pub is_dispensable: Option<IsDispensable>,
}

impl Config {
    pub fn new(listen: String, dir: PathBuf, size: u64) -> Config {
        Config {
            listen,
            lobby: None,
            metrics_listen: None,
            standing: Arc::default(),
            dir,
            size,
            delay: Duration::ZERO,
            bandwidth_bits: None,
            secrets: Secrets::none(),
            is_dispensable: None,
        }
    }

    pub fn check(&self) -> Result<(), Error> {
        if !(1..=LARGEST_SIZE).contains(&self.size) {
            Err(Error::Setting("--size must be above zero, and at most 64TiB"))
        } else if self.delay > LONGEST_DELAY {
            Err(Error::Setting("--delay must be at most 500ms, or clients would take the node for dead"))
        } else if self.bandwidth_bits.is_some_and(|bits| bits < SLOWEST_BANDWIDTH_BITS) {
            Err(Error::Setting("--bandwidth must be at least 100Kbit"))
        } else {
            Ok(())
        }
    }
}

/// Runs a memory node on this thread, and returns only if it fails. It needs no shutdown: to kill the process
/// at any moment is safe.
pub fn run(config: Config) -> Result<(), Error> {
    let Err(error) = tenure_host::os::block_on(start(config)).map_err(Error::Events)?;
    Err(error)
}

fn bind(address: &str) -> Result<Listener, Error> {
    Listener::bind(address).map_err(|cause| Error::Listen(address.to_owned(), cause))
}

/// Listens for these members, in the order of their lobbies. The result makes this thread one of their port threads.
pub fn start_ports(ports: Ports, members: &[Config]) -> Result<impl Future<Output = ()> + use<>, Error> {
    let listeners = members.iter().map(|member| bind(&member.listen)).collect::<Result<_, _>>()?;
    Ok(ports.serve(listeners, members[0].secrets.clone()))
}

/// As [`run`], on the caller's runtime. After [`Error::Dismissed`] the directory has no disk.
pub async fn start(config: Config) -> Result<Infallible, Error> {
    config.check()?;
    let entrance = match config.lobby {
        Some(lobby) => Entrance::Lobby(lobby),
        None => bind(&config.listen)?.into(),
    };
    let monitor = config.metrics_listen.as_deref().map(bind).transpose()?;
    let files = Files::open(&config.dir, config.size)?;
    if config.delay > LONGEST_SPIN {
        // By default the kernel may add 50 µs to a sleep.
        rustix::thread::set_current_timer_slack(Some(NonZeroU64::MIN))
            .map_err(|cause| Error::Events(cause.into()))?;
    }
    tracing::info!(listen = ?config.listen, dir = ?config.dir, size = config.size, "memory node starting");
    let Config { size, delay, bandwidth_bits, secrets, is_dispensable, .. } = config;
    let Err(error) = serve_monitored(
        entrance,
        monitor,
        config.standing,
        files,
        Options {
            size,
            delay,
            spin: delay <= LONGEST_SPIN,
            bandwidth_bits,
            secrets,
            populating_threads: POPULATING_THREADS,
            is_dispensable,
        },
    )
    .await;
    if let Error::Dismissed = error {
        // One step, so a crash leaves the old disk or none. The next start discards a draft.
        let path = config.dir.join("disk");
        std::fs::rename(&path, config.dir.join("disk.new")).map_err(|cause| Error::File {
            action: "erase",
            path,
            cause,
        })?;
    }
    Err(error)
}
