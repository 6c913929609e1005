//! The commands that `tenure dev` reads while it runs.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use tenure_fleet::{Fleet, NodeId, State};
use tenure_pool::Wanted;
use tenure_tls::Tls;
use tenure_verbs::Secrets;

use crate::flags::with_pool;

const HELP: &str = "\
Type a command. NODE is a name such as compute-1 or memory-0, a compute node's number, or a port.
  add [COUNT]     start more compute nodes
  add memory      start a memory node and add it to the pool
  remove [NODE]   let a compute node hand its keys over and leave (default: the newest)
  kill NODE       crash it
  freeze NODE     pause it, until: thaw NODE
  restart NODE    start it again, crashing it first if it runs
  nodes           list the nodes
  quit            stop everything (or Ctrl-C); the data stays";

pub struct Console {
    fleet: Fleet,
    directory: PathBuf,
    /// The crashed processes that the user has been told of.
    reported: BTreeSet<u32>,
}

impl Console {
    pub fn new(fleet: Fleet, directory: PathBuf) -> Result<Console> {
        let console = Console { fleet, directory, reported: BTreeSet::new() };
        console.save_pool_addresses()?;
        Ok(console)
    }

    pub fn welcome(&mut self, port: u16, gateway_port: u16) -> String {
        format!(
            "{nodes}\nThe cluster is ready. Connect to its gateway with any Redis client:\n  valkey-cli -p {gateway_port}\n\
             or straight to the nodes with a cluster client:\n  valkey-cli -c -p {port}\n\
             Watch it:\n  tenure top --pool {pool}\nData and logs are in {directory}.\n\n{HELP}",
            nodes = self.list().unwrap_or_default(),
            pool = self.fleet.pool(),
            directory = self.directory.display(),
        )
    }

    /// Returns the answer, or `None` to stop.
    pub fn obey(&mut self, line: &str) -> Result<Option<String>> {
        let words: Vec<&str> = line.split_whitespace().collect();
        let answer = match words[..] {
            ["add"] | ["add", "compute"] => self.add_compute(1)?,
            ["add", "memory"] => self.add_memory()?,
            ["add", count] => {
                self.add_compute(count.parse().context("add takes a count up to 255, or `memory`")?)?
            }
            ["remove"] => {
                let newest = self.fleet.running().pop().filter(|id| id.is_compute());
                self.remove(newest.context("no compute node is running")?)?
            }
            ["remove", node] => self.remove(self.find(node)?)?,
            ["kill", node] => self.apply(node, Fleet::kill, "killed")?,
            ["freeze", node] => self.apply(node, Fleet::freeze, "frozen")?,
            ["thaw", node] => self.apply(node, Fleet::thaw, "thawed")?,
            ["restart", node] => self.apply(node, Fleet::restart, "restarted")?,
            ["nodes" | "status"] => self.list()?,
            ["help"] => HELP.to_owned(),
            ["quit" | "exit"] => return Ok(None),
            _ => bail!("cannot understand {line:?}; try `help`"),
        };
        Ok(Some(answer))
    }

    pub fn new_crashes(&mut self) -> Vec<String> {
        let crashed = self.fleet.crashed().into_iter();
        let new = crashed.filter(|&(id, _)| self.fleet.pid(id).is_ok_and(|pid| self.reported.insert(pid)));
        new.map(|(id, status)| format!("{id} ended ({status}); see {}", self.fleet.log_path(id).display()))
            .collect()
    }

    fn find(&self, name: &str) -> Result<NodeId> {
        let has_port = |id| self.fleet.address(id).is_ok_and(|address| name.parse() == Ok(address.port()));
        let is_named = |&id: &NodeId| {
            id.to_string() == name || Ok(id) == name.parse().map(NodeId::Compute) || has_port(id)
        };
        self.fleet.ids().find(is_named).with_context(|| format!("there is no node {name:?}; try `nodes`"))
    }

    fn apply(
        &mut self,
        name: &str,
        action: fn(&mut Fleet, NodeId) -> Result<()>,
        done: &str,
    ) -> Result<String> {
        let id = self.find(name)?;
        action(&mut self.fleet, id)?;
        Ok(format!("{id} {done}"))
    }

    fn add_compute(&mut self, count: u8) -> Result<String> {
        let add = |_| {
            let id = self.fleet.add_compute()?;
            Ok(format!("{id} started on {}\n", self.fleet.address(id)?))
        };
        (0..count).map(add).collect()
    }

    fn add_memory(&mut self) -> Result<String> {
        let all_running = self.fleet.ids().all(|id| {
            self.fleet.state(id).is_ok_and(|state| match state {
                State::Running | State::Leaving => true,
                State::Stopped(_) => id.is_compute(),
                State::Frozen | State::Crashed(_) => false,
            })
        });
        ensure!(all_running, "first thaw or restart the nodes that are frozen, crashed or holding data");
        let members = self.fleet.pool().split(',').map(str::to_owned).collect();
        let id = self.fleet.add_memory()?;
        self.fleet.wait_until_ready()?;
        let address = self.fleet.address(id)?.to_string();
        self.save_pool_addresses()?;
        with_pool(Tls::default(), Wanted::Any, members, Secrets::none(), async move |pool| {
            tenure_pool::add_member(&pool, &address, None, tenure_partition::format_member).await?;
            Ok(format!("{id} added on {address}"))
        })
    }

    fn remove(&mut self, id: NodeId) -> Result<String> {
        ensure!(id.is_compute(), "a memory node holds data and cannot leave the pool; `kill` stops it");
        self.fleet.terminate(id)?;
        Ok(format!("{id} is leaving"))
    }

    fn list(&mut self) -> Result<String> {
        let ids = self.fleet.ids();
        let describe = |id| {
            let state = match self.fleet.state(id)? {
                State::Running => "running",
                State::Frozen => "frozen",
                State::Leaving => "leaving",
                State::Stopped(_) => "stopped",
                State::Crashed(_) => "crashed",
            };
            Ok(format!("  {id:<11} {:<16} pid {:<8} {state}\n", self.fleet.address(id)?, self.fleet.pid(id)?))
        };
        ids.map(describe).collect()
    }

    /// For `--pool "$(cat DIR/pool)"`.
    fn save_pool_addresses(&self) -> Result<()> {
        Ok(fs::write(self.directory.join("pool"), self.fleet.pool() + "\n")?)
    }
}
