use std::net::{SocketAddr, TcpStream};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tenure_fleet::Port;

use crate::{Connection, Server};

/// A `valkey-server` from PATH, on loopback, stopped when dropped.
pub struct Valkey {
    process: Child,
    port: Port,
    _directory: TempDir,
}

impl Valkey {
    pub fn start(flags: &[&str]) -> Valkey {
        let (port, directory) = (free_port(), TempDir::new().expect("there is a temporary directory"));
        let address = port.address;
        let process = Command::new("valkey-server")
            .args(["--bind", "127.0.0.1", "--port", &address.port().to_string(), "--save", ""])
            // Or a blocking command's shortest wait would be 100 ms.
            .args(["--hz", "500"])
            .args(flags)
            .current_dir(&directory)
            .stdout(Stdio::null())
            .spawn()
            .expect("valkey-server is on PATH");
        let valkey = Valkey { process, port, _directory: directory };
        wait_until("Valkey listens", || TcpStream::connect(address).is_ok());
        valkey
    }

    /// A cluster of two nodes, each with half of the slots.
    pub fn start_cluster() -> [Valkey; 2] {
        let reserved = [(); 2].map(|()| free_port());
        let buses = reserved.each_ref().map(|bus| bus.address.port().to_string());
        let nodes =
            buses.each_ref().map(|bus| Valkey::start(&["--cluster-enabled", "yes", "--cluster-port", bus]));
        nodes[0].connect().say("CLUSTER ADDSLOTSRANGE 0 8191");
        nodes[1].connect().say("CLUSTER ADDSLOTSRANGE 8192 16383");
        nodes[0].connect().say(&format!("CLUSTER MEET 127.0.0.1 {} {}", nodes[1].address().port(), buses[1]));
        for mut connection in nodes.iter().map(Valkey::connect) {
            wait_until("the Valkey cluster forms", || {
                connection.say("CLUSTER INFO").as_text().is_some_and(|text| text.contains("cluster_state:ok"))
            });
        }
        nodes
    }

    pub fn address(&self) -> SocketAddr {
        self.port.address
    }

    pub fn connect(&self) -> Connection {
        Connection::open(self.address())
    }
}

impl Drop for Valkey {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

fn free_port() -> Port {
    Port::reserve(0).expect("a port is free")
}

fn wait_until(what: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        sleep(Duration::from_millis(20));
    }
}
