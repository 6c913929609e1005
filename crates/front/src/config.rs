//! A front's settings.

use std::sync::Arc;
use std::time::Duration;

use tenure_orders::{Layout, NodeId};
use tenure_scripts::Library;
use tenure_verbs::{LoginDelays, Secrets};

pub struct Config {
    pub id: NodeId,
    /// The `host:port` that slot maps name.
    pub advertise: String,
    pub layout: Layout,
    pub max_value_bytes: usize,
    /// What it proves itself with to owners.
    pub peer_secrets: Secrets,
    /// The passwords that clients may give. With none, they need not log in.
    pub passwords: Secrets,
    /// The passwords that also allow `FLUSHALL` and the like. If there are none of either kind, anyone may.
    pub admin_passwords: Secrets,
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
    pub(crate) fn has_passwords(&self) -> bool {
        !self.passwords.is_empty() || !self.admin_passwords.is_empty()
    }
}
