use std::time::Duration;

use tenure_host::host_and_port;
use tenure_pool::Wanted;
use tenure_users::Acl;
use tenure_verbs::Secrets;

/// The settings of a compute process, or of one of its nodes.
#[derive(Clone)]
pub struct Config {
    /// For cluster clients and for peers. Further nodes take the next ports.
    pub listen: String,
    /// The `host:port` that slot maps name.
    pub advertise: String,
    /// Whether a name or a proxy stands between `advertise` and `listen`, and could be pointed at another node.
    pub advertise_is_indirect: bool,
    /// Addresses of memory nodes.
    pub pool: Vec<String>,
    /// The pool that they must lead to.
    pub wanted_pool: Wanted,
    pub zone: Option<String>,
    pub secrets: Secrets,
    /// The passwords that clients may give. With none, they need not log in.
    pub passwords: Secrets,
    /// The passwords that also allow `FLUSHALL` and the like. If there are none of either kind, anyone may.
    pub admin_passwords: Secrets,
    pub acl: Acl,
    /// Divided among the threads.
    pub cache_bytes: usize,
    /// Each is a node.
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
            wanted_pool: Wanted::Any,
            zone: None,
            secrets: Secrets::none(),
            passwords: Secrets::none(),
            admin_passwords: Secrets::none(),
            acl: Acl::default(),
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

    /// Of each thread's node. Their ports follow `listen`, passing over the process's other ports. `None` if they run out.
    pub(crate) fn of_nodes(&self) -> Option<Vec<Config>> {
        let port_of = |address: &String| Some(host_and_port(address)?.1);
        let (first, others) = (port_of(&self.listen)?, [&self.any_key_listen, &self.metrics_listen]);
        let is_free = |&port: &u16| others.into_iter().flatten().all(|other| port_of(other) != Some(port));
        let mut ports = std::iter::once(first).chain((first..=u16::MAX).skip(1).filter(is_free));
        let node = |port: u16| {
            let shifted = |address: &String| {
                let port = port_of(address)?.checked_add(port - first)?;
                Some(format!("{}:{port}", address.rsplit_once(':')?.0))
            };
            let (listen, advertise) = (shifted(&self.listen)?, shifted(&self.advertise)?);
            Some(Config { listen, advertise, cache_bytes: self.cache_bytes / self.threads, ..self.clone() })
        };
        (0..self.threads).map(|_| node(ports.next()?)).collect()
    }

    /// A peer can reach every key, so where there is no cluster secret it must know a client password.
    pub(crate) fn peer_secrets(&self) -> &Secrets {
        if self.secrets.is_empty() { &self.passwords } else { &self.secrets }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_take_the_next_ports_that_the_process_has_no_other_use_for() {
        let config = Config {
            advertise: "name:9000".into(),
            any_key_listen: Some("[::]:7001".into()),
            threads: 3,
            ..Config::new("[::]:7000", Vec::new())
        };
        let nodes = config.of_nodes().unwrap().into_iter().map(|node| node.listen + " " + &node.advertise);
        assert_eq!(
            Vec::from_iter(nodes),
            ["[::]:7000 name:9000", "[::]:7002 name:9002", "[::]:7003 name:9003"]
        );
        assert!(Config { advertise: "name:65534".into(), ..config }.of_nodes().is_none());
    }
}
