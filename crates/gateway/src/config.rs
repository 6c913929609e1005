//! A gateway's settings.

use std::time::Duration;

use tenure_orders::login::Login;
use tenure_users::Acl;
use tenure_verbs::Secrets;

pub struct Config {
    /// For clients: each is a `host:port`, or the path of a Unix socket.
    pub listen: Vec<String>,
    /// The `host:port` that its slot map names. By default, whichever the client came to.
    pub advertise: Option<String>,
    /// Addresses of some compute nodes.
    pub cluster: Vec<String>,
    /// What it gives to those.
    pub login: Login,
    /// Those that its clients may give. With none, they need not log in.
    pub passwords: Secrets,
    pub admin_passwords: Secrets,
    pub acl: Acl,
    /// A port for `/metrics`, `/health` and `/ready`.
    pub metrics_listen: Option<String>,
    /// How long the ports stay open once a stop has begun, for a load balancer to notice.
    pub balancer_notice: Duration,
    pub slowlog_threshold: Duration,
}

impl Config {
    pub fn new(listen: Vec<String>, cluster: Vec<String>) -> Config {
        assert!(!cluster.is_empty(), "a gateway needs a node to begin with");
        Config {
            listen,
            advertise: None,
            cluster,
            login: Login { user: "default".into(), passwords: Secrets::none() },
            passwords: Secrets::none(),
            admin_passwords: Secrets::none(),
            acl: Acl::default(),
            metrics_listen: None,
            balancer_notice: Duration::ZERO,
            slowlog_threshold: Duration::from_millis(10),
        }
    }
}
