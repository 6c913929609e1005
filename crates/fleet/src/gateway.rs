//! A gateway in front of a fleet.

use std::net::SocketAddr;
use std::process::ExitStatus;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::client::{Client, ClientOptions};
use crate::fleet::{Fleet, POLL_INTERVAL, comma_separated, wait_for_exit};
use crate::port::Port;
use crate::process::{Process, Usage};

const PATIENCE: Duration = Duration::from_secs(60);

/// Dropping it kills it.
pub struct Gateway {
    process: Process,
    port: Port,
}

impl Gateway {
    /// Returns once it serves a client with these `options`.
    pub fn start(fleet: &mut Fleet, port: Port, flags: &[&str], options: &ClientOptions) -> Result<Gateway> {
        let (name, listen) = (format!("gateway-{}", port.address.port()), port.address.to_string());
        let cluster = comma_separated(&fleet.compute_addresses());
        let arguments = [&["gateway", "--listen", &listen, "--cluster", &cluster], flags].concat();
        let mut process = fleet.spawn(&name, &Vec::from_iter(arguments.into_iter().map(String::from)))?;
        let deadline = Instant::now() + PATIENCE;
        while let Err(error) = Client::connect_with(port.address, options).and_then(|mut it| it.slots()) {
            let may_yet = Instant::now() < deadline && process.state().exit_status().is_none();
            ensure!(may_yet, "{name} is not ready: {error:#}\n{}", fleet.log_tail(&name));
            thread::sleep(POLL_INTERVAL);
        }
        Ok(Gateway { process, port })
    }

    pub fn address(&self) -> SocketAddr {
        self.port.address
    }

    pub fn usage(&mut self) -> Usage {
        self.process.usage()
    }

    pub fn freeze(&mut self) -> Result<()> {
        self.process.freeze()
    }

    pub fn thaw(&mut self) -> Result<()> {
        self.process.thaw()
    }

    /// Sends SIGTERM and returns at once.
    pub fn terminate(&mut self) -> Result<()> {
        self.process.terminate()
    }

    pub fn wait_for_exit(&mut self) -> Result<ExitStatus> {
        wait_for_exit(&mut self.process, PATIENCE).context("the gateway did not exit")
    }

    /// Returns its port, for a successor.
    pub fn kill(self) -> Port {
        self.port
    }
}
