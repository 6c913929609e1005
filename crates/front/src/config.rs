//! A front's settings.

use std::sync::Arc;
use std::time::Duration;

use tenure_orders::login::Login;
use tenure_orders::{Layout, NodeId};
use tenure_scripts::Library;
use tenure_users::Acl;
use tenure_verbs::{LoginDelays, Secrets};

/// What a front proves itself with to owners.
pub enum Credentials {
    Node(Secrets),
    Gateway(Login),
}

pub struct Config {
    pub id: NodeId,
    /// The `host:port` that slot maps name. If a gateway's is empty, each client is given the address that it came to.
    pub advertise: String,
    pub layout: Layout,
    pub max_value_bytes: usize,
    pub credentials: Credentials,
    /// The passwords that clients may give. With none, they need not log in.
    pub passwords: Secrets,
    /// The passwords that also allow `FLUSHALL` and the like. If there are none of either kind, anyone may.
    pub admin_passwords: Secrets,
    pub acl: Acl,
    /// How long the ports stay open once a leave has begun, for a load balancer to notice.
    pub balancer_notice: Duration,
    /// Requests that take this long go in the slow log.
    pub slowlog_threshold: Duration,
    pub max_clients: usize,
    /// Requests and replies in transit. Beyond it, the connections that hold the most are closed.
    pub client_buffer_bytes: usize,
    /// Its number among the fronts of its process, which share the any-key port, and so all that follows.
    pub thread: usize,
    pub threads: usize,
    pub scripts: Arc<Library>,
    pub login_delays: Arc<LoginDelays>,
    pub login_salt: u128,
}

impl Config {
    #[inline]
    pub(crate) fn is_gateway(&self) -> bool {
        matches!(self.credentials, Credentials::Gateway(_))
    }

    pub(crate) fn logs_in(&self) -> bool {
        matches!(&self.credentials, Credentials::Gateway(login) if !login.passwords.is_empty())
    }

    pub(crate) fn has_passwords(&self) -> bool {
        !self.passwords.is_empty() || !self.admin_passwords.is_empty()
    }
}
