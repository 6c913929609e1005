//! Deadlines in a pool whose nodes share one machine but not one address, as containers do.

use std::net::SocketAddr;

use tempfile::TempDir;
use tenure_fleet::{Port, Reply};

use crate::support::*;

struct Containers {
    memory: Vec<Tenure>,
    pool: String,
    listen: SocketAddr,
    _kept: ([Port; 4], TempDir),
}

impl Containers {
    fn start() -> Containers {
        let (directory, ports) = (TempDir::new().unwrap(), [(); 4].map(|()| port()));
        let line = |node: usize| memory_line(ports[node].address, &directory.path().join(node.to_string()));
        let memory = (0..3).map(|node| Tenure::start(&line(node))).collect();
        // All lead to loopback, but only the first looks it.
        let hosts = ["127.0.0.1", "127.1", "0.0.0.0"].iter().zip(&ports);
        let pool =
            Vec::from_iter(hosts.map(|(host, port)| format!("{host}:{}", port.address.port()))).join(",");
        succeeds(&format!("init --pool {pool} --wait 60s"));
        Containers { memory, pool, listen: ports[3].address, _kept: (ports, directory) }
    }

    fn compute(&self) -> Tenure {
        Tenure::start(&format!("compute --pool {} --listen {}", self.pool, self.listen))
    }
}

#[test]
fn a_node_that_starts_while_a_memory_node_is_down_still_expires_keys() {
    let mut nodes = Containers::start();
    let (first, ok) = (nodes.compute(), Reply::Status("OK".into()));
    assert_eq!(call(nodes.listen, &["SET", "lock", "first", "PX", "1000"]), ok);
    eventually("a well pool", || {
        succeeds(&format!("status --json --pool {}", nodes.pool)).contains("\"ok\": true").then_some(())
    });

    drop((nodes.memory.pop(), first));
    let _second = nodes.compute();
    assert_eq!(call(nodes.listen, &["SET", "other", "value", "EX", "60"]), ok);
    let take = || call(nodes.listen, &["SET", "lock", "second", "NX", "PX", "1000"]);
    eventually("the lock to expire", || (take() == ok).then_some(()));
}

/// The third may be on another machine, whose clock would keep this one's from deleting live keys.
#[test]
fn a_pool_that_has_not_been_seen_whole_is_not_taken_for_one_machine() {
    let mut nodes = Containers::start();
    nodes.memory.pop();
    let _compute = nodes.compute();
    let reply = call(nodes.listen, &["SET", "lock", "first", "PX", "1000"]);
    assert!(matches!(&reply, Reply::Error(error) if error.contains("another machine")), "{reply:?}");
}
