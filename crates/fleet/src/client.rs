//! A blocking RESP2 client for questions to one node: topology, counters, and single commands in tests.

use std::collections::BTreeMap;
use std::io::Write;
use std::net::{IpAddr, SocketAddr, TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use tenure_resp::{Value, write_request};
use tenure_tls::{Trust, Wire, requires_tls};

use crate::wire::{Replies, dial};

/// The number of Redis Cluster slots.
pub const SLOTS: usize = 16_384;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Status(String),
    Error(String),
    Integer(i64),
    Bulk(Vec<u8>),
    Nil,
    Array(Vec<Reply>),
}

impl From<Value> for Reply {
    fn from(value: Value) -> Reply {
        match value {
            Value::Status(text) => Reply::Status(String::from_utf8_lossy(&text).into_owned()),
            Value::Error(text) => Reply::Error(String::from_utf8_lossy(&text).into_owned()),
            Value::Integer(number) => Reply::Integer(number),
            Value::Bulk(bytes) => Reply::Bulk(bytes.into()),
            Value::Null => Reply::Nil,
            Value::Array(items) => Reply::Array(items.into_iter().map(Reply::from).collect()),
        }
    }
}

/// One entry of `CLUSTER SLOTS`. Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotRange {
    pub first: u16,
    pub last: u16,
    pub owner: SocketAddr,
}

#[derive(Clone)]
pub struct ClientOptions {
    /// For connecting, and for each read and write.
    pub timeout: Duration,
    /// `None` for the default one.
    pub user: Option<String>,
    pub password: Option<String>,
    pub source: Option<IpAddr>,
    /// Set to use TLS.
    pub trust: Option<Trust>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { timeout: Duration::from_secs(10), user: None, password: None, source: None, trust: None }
    }
}

pub struct Client {
    stream: Wire<TcpStream>,
    replies: Replies,
}

impl Client {
    pub fn connect(address: SocketAddr) -> Result<Self> {
        Self::connect_with(address, &ClientOptions::default())
    }

    pub fn connect_with(address: SocketAddr, options: &ClientOptions) -> Result<Self> {
        let socket = dial(address, options.source, options.timeout)
            .with_context(|| format!("cannot connect to {address}"))?;
        let wire = Wire::new(socket, &address.to_string(), options.trust.as_ref())?;
        let mut client = Self { stream: wire, replies: Replies::default() };
        if let Some(password) = &options.password {
            // Any other answer shows that the password may be sent.
            if let Reply::Error(error) = client.call(&["PING"])? {
                ensure!(!requires_tls(error.as_bytes()), "{address} requires TLS; give --tls-ca");
            }
            // The reply is not shown: a server that does not know AUTH would quote the password.
            let reply = client.call(&Vec::from_iter(
                ["AUTH"].into_iter().chain(options.user.as_deref()).chain([&**password]),
            ))?;
            ensure!(matches!(reply, Reply::Status(_)), "{address} did not accept the password");
        }
        Ok(client)
    }

    /// Sends one command. A refusal is a [`Reply::Error`]. After an `Err` its outcome is unknown, and the client is
    /// unusable.
    pub fn call(&mut self, arguments: &[impl AsRef<[u8]>]) -> Result<Reply> {
        let mut request = BytesMut::new();
        write_request(&mut request, arguments);
        self.stream.write_all(&request)?;
        self.stream.flush()?;
        match self.replies.read(&mut self.stream).context("no reply")?.into() {
            Reply::Error(error) if error.starts_with("UNKNOWN ") => bail!(error),
            reply => Ok(reply),
        }
    }

    /// The `name:value` lines of a command such as `INFO` or `CLUSTER INFO`.
    pub fn fields(&mut self, command: &[&str]) -> Result<BTreeMap<String, String>> {
        let reply = self.call(command)?;
        let Reply::Bulk(text) = &reply else { bail!("{} answered {reply:?}", command.join(" ")) };
        let text = String::from_utf8_lossy(text);
        let pairs = text.lines().filter_map(|line| line.split_once(':'));
        Ok(pairs.map(|(name, value)| (name.to_owned(), value.to_owned())).collect())
    }

    pub fn slots(&mut self) -> Result<Vec<SlotRange>> {
        let asked = self.stream.socket.peer_addr()?.ip();
        let reply = self.call(&["CLUSTER", "SLOTS"])?;
        let Reply::Array(entries) = &reply else { bail!("CLUSTER SLOTS answered {reply:?}") };
        let parse = |entry| slot_range(entry, asked).with_context(|| format!("bad slot range {entry:?}"));
        entries.iter().map(parse).collect()
    }
}

fn slot_range(entry: &Reply, asked: IpAddr) -> Option<SlotRange> {
    use Reply::{Array, Bulk, Integer};
    let Array(entry) = entry else { return None };
    let [Integer(first), Integer(last), Array(node), ..] = &entry[..] else { return None };
    let [Bulk(host), Integer(port), ..] = &node[..] else { return None };
    let port = u16::try_from(*port).ok()?;
    let owner = match str::from_utf8(host).ok()? {
        "" => SocketAddr::new(asked, port),
        host => (host, port).to_socket_addrs().ok()?.next()?,
    };
    let valid = 0 <= *first && first <= last && *last < SLOTS as i64;
    valid.then_some(SlotRange { first: *first as u16, last: *last as u16, owner })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slot_range_without_a_host_names_the_node_that_was_asked() {
        let reply = Replies::default()
            .read(&mut &b"*3\r\n:0\r\n:99\r\n*2\r\n$0\r\n\r\n:7000\r\n"[..])
            .unwrap()
            .into();
        let range = slot_range(&reply, "127.0.0.9".parse().unwrap());
        assert_eq!(range, Some(SlotRange { first: 0, last: 99, owner: "127.0.0.9:7000".parse().unwrap() }));
    }

    #[test]
    fn truncated_and_foreign_replies_are_errors() {
        for bytes in ["", "$5\r\nab", "*2\r\n:1\r\n", "HTTP/1.1 400\r\n"] {
            assert!(Replies::default().read(&mut bytes.as_bytes()).is_err(), "{bytes:?}");
        }
    }
}
