//! The cluster under test: a fleet started for the run, or one that was given.

use std::net::{SocketAddr, ToSocketAddrs};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::{env, fs};

use anyhow::{Context, Result};
use rustix::process::Signal;
use tempfile::TempDir;
use tenure_fleet::{ClientOptions, Config, Fleet, State};

use super::Action;
use crate::args::Args;
use crate::plan::{FleetPlan, Plan};

pub enum Cluster {
    /// The fleet comes first, so that it is dropped before its directory.
    Own {
        fleet: Box<Mutex<Fleet>>,
        _directory: TempDir,
    },
    Given {
        addresses: Vec<SocketAddr>,
        event_command: Option<PathBuf>,
    },
}

impl Cluster {
    pub fn open(plan: &Plan, args: &Args) -> Result<Self> {
        if let Some(fleet) = &plan.fleet {
            return Self::start(fleet, plan, args);
        }
        let resolve = |name: &String| {
            let address = name.to_socket_addrs().ok().and_then(|mut addresses| addresses.next());
            address.with_context(|| format!("{name:?} is not a known HOST:PORT"))
        };
        let addresses = args.given.address.iter().map(resolve).collect::<Result<_>>()?;
        let event_command = args.given.event_command.clone().filter(|_| plan.keys.part.index == 0);
        Ok(Self::Given { addresses, event_command })
    }

    fn start(fleet: &FleetPlan, plan: &Plan, args: &Args) -> Result<Self> {
        // The pool lies beside the results, because /tmp is often not a real disk.
        let directory = tempfile::Builder::new().prefix("pool-").tempdir_in(&args.out)?;
        std::os::unix::fs::symlink(fresh_logs(&args.out)?, directory.path().join("logs"))?;
        let binary = args.fleet.binary.clone().map_or_else(env::current_exe, Ok)?;
        let config = Config {
            memory_nodes: fleet.memory_nodes,
            copies: Some(fleet.copies),
            compute_nodes: fleet.compute_nodes,
            memory_bytes: fleet.memory_bytes,
            cache_bytes: fleet.cache_bytes,
            threads: fleet.compute_threads,
            cpus: fleet.server_cpus.clone(),
            memory_cpus: fleet.memory_cores,
            memory_flags: fleet.memory_flags.clone(),
            init_flags: fleet.init_flags.clone(),
            compute_flags: fleet.compute_flags.clone(),
            client: ClientOptions { trust: args.trust.load()?, ..ClientOptions::default() },
            cuttable_links: plan.events.iter().any(|event| event.action == Action::Cut),
            ..Config::new(binary, directory.path())
        };
        Ok(Self::Own { fleet: Box::new(Mutex::new(Fleet::start(config)?)), _directory: directory })
    }

    pub fn fleet(&self) -> Option<MutexGuard<'_, Fleet>> {
        let Self::Own { fleet, .. } = self else { return None };
        Some(fleet.lock().expect("no thread panics while it holds the fleet"))
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        match self {
            Self::Own { .. } => self.fleet().map(|mut fleet| fleet.compute_addresses()).unwrap_or_default(),
            Self::Given { addresses, .. } => addresses.clone(),
        }
    }

    /// Names the nodes that ended by themselves, or failed when asked to leave.
    pub fn crashes(&self) -> Vec<String> {
        let Some(mut fleet) = self.fleet() else { return Vec::new() };
        // A node that is told to leave as it starts may not be handling the signal yet.
        let sent = [Signal::KILL, Signal::TERM].map(|signal| Some(signal.as_raw()));
        let ids = fleet.ids();
        let crash = |id| match fleet.state(id) {
            Ok(State::Stopped(status)) if status.success() || sent.contains(&status.signal()) => None,
            Ok(State::Stopped(status) | State::Crashed(status)) => Some(format!("{id} ({status})")),
            _ => None,
        };
        ids.filter_map(crash).collect()
    }
}

/// Makes the directory for the nodes' logs, and removes those of an earlier run.
fn fresh_logs(out: &Path) -> Result<PathBuf> {
    let logs = out.canonicalize()?.join("node-logs");
    fs::create_dir_all(&logs)?;
    for entry in fs::read_dir(&logs)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "log") {
            fs::remove_file(path)?;
        }
    }
    Ok(logs)
}
