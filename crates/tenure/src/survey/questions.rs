//! Asking all compute nodes at once, as a client.

use std::collections::BTreeMap;
use std::net::ToSocketAddrs;
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use tenure_fleet::{Client, ClientOptions, Reply};
use tenure_tls::Trust;

use super::{Args, ComputeNode};

const PATIENCE: Duration = Duration::from_millis(500);

pub struct Questioner(ClientOptions);

impl Questioner {
    pub fn new(args: &Args, trust: Option<Trust>) -> Result<Questioner> {
        let password = args.password_file.as_deref().map(tenure_verbs::read_password).transpose()?;
        ensure!(args.user.is_none() || password.is_some(), "--user needs --password-file");
        Ok(Questioner(ClientOptions {
            timeout: PATIENCE,
            user: args.user.clone(),
            password,
            trust,
            source: None,
        }))
    }

    /// `ask` is also given the node's `INFO`. Each answer may take `longer` than usual.
    pub(super) fn ask_all<'a, T: Send>(
        &self,
        nodes: impl Iterator<Item = &'a ComputeNode>,
        longer: Duration,
        ask: impl Fn(&mut Client, BTreeMap<String, String>) -> Result<T> + Sync,
    ) -> Vec<Result<T>> {
        let ask_one = |node: &ComputeNode| {
            let mut client = self.connect(&node.address, longer)?;
            if let Reply::Error(error) = client.call(&["INFO", "server"])? {
                bail!("it refused with {error:?}; give --password-file, and --user if the nodes have users");
            }
            let info = client.fields(&["INFO"])?;
            ensure!(info.get("run_id") == Some(&node.id), "another node has its address");
            ask(&mut client, info)
        };
        thread::scope(|scope| {
            let askers = Vec::from_iter(nodes.map(|node| scope.spawn(|| ask_one(node))));
            askers.into_iter().map(|asker| asker.join().expect("asking does not panic")).collect()
        })
    }

    fn connect(&self, name: &str, longer: Duration) -> Result<Client> {
        let trust = self.0.trust.as_ref().map(|trust| trust.for_address(name)).transpose()?;
        let options = ClientOptions { trust, timeout: PATIENCE + longer, ..self.0.clone() };
        let mut addresses = Vec::from_iter(name.to_socket_addrs()?);
        addresses.sort_by_key(|address| address.is_ipv6());
        let mut first_error = None;
        for address in addresses {
            match Client::connect_with(address, &options) {
                Ok(client) => return Ok(client),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        Err(first_error.unwrap_or_else(|| anyhow!("{name} has no address")))
    }
}

pub fn field<'a>(map: &'a Reply, name: &str) -> Option<&'a Reply> {
    let Reply::Array(items) = map else { return None };
    items.chunks_exact(2).find(|pair| pair[0] == Reply::Bulk(name.into())).map(|pair| &pair[1])
}
