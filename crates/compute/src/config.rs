use std::time::Duration;

use tenure_verbs::Secrets;

/// A compute node's settings.
#[derive(Clone)]
pub struct Config {
    /// For cluster clients and for peers.
    pub listen: String,
    /// The `host:port` that slot maps name.
    pub advertise: String,
    /// Whether a name or a proxy stands between `advertise` and `listen`, and could be pointed at another node.
    pub advertise_is_indirect: bool,
    /// Addresses of memory nodes.
    pub pool: Vec<String>,
    pub secrets: Secrets,
    /// The passwords that clients may give. With none, they need not log in.
    pub passwords: Secrets,
    /// The passwords that also allow `FLUSHALL` and the like. If there are none of either kind, anyone may.
    pub admin_passwords: Secrets,
    /// Divided among the threads.
    pub cache_bytes: usize,
    pub threads: usize,
    /// A port that serves every key and never redirects, for clients without cluster support.
    pub any_key_listen: Option<String>,
    /// How long that port stays open once a leave has begun, for a load balancer to notice.
    pub balancer_notice: Duration,
    /// A port for `/metrics`, `/health` and `/ready`.
    pub metrics_listen: Option<String>,
    /// Requests that take this long go in the slow log.
    pub slowlog_threshold: Duration,
    pub max_clients: usize,
    /// Requests and replies in transit, on each thread. Beyond it, the connections that hold the most are closed.
    pub client_buffer_bytes: usize,
    /// Its `cache_bytes` is ignored in favour of the node's.
    pub store: tenure_store::Options,
}

impl Config {
    pub fn new(listen: impl Into<String>, pool: Vec<String>) -> Config {
        let listen = listen.into();
        Config {
            advertise: listen.clone(),
            advertise_is_indirect: false,
            listen,
            pool,
            secrets: Secrets::none(),
            passwords: Secrets::none(),
            admin_passwords: Secrets::none(),
            cache_bytes: 64 << 20,
            threads: 1,
            any_key_listen: None,
            // Three failed checks, 2 s apart, and time for the news to spread.
            balancer_notice: Duration::from_secs(10),
            metrics_listen: None,
            slowlog_threshold: Duration::from_millis(10),
            max_clients: 50_000,
            client_buffer_bytes: 256 << 20,
            store: tenure_store::Options::default(),
        }
    }

    pub(crate) fn has_passwords(&self) -> bool {
        !self.passwords.is_empty() || !self.admin_passwords.is_empty()
    }

    /// A peer can reach every key, so where there is no cluster secret it must know a client password.
    pub(crate) fn peer_secrets(&self) -> &Secrets {
        if self.secrets.is_empty() { &self.passwords } else { &self.secrets }
    }
}
