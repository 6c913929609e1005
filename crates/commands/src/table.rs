//! Every command that Tenure knows.

use crate::Access::{self, Overwrite, Read, Update};
use crate::command::Keys::{self, All, First, Pairs};
use crate::command::{Action, Handler};
use crate::keyed::{generic, set, string};
use crate::{Command, ServerCommand as Server};

const fn keyed(
    group: &'static str,
    name: &'static str,
    arity: i8,
    keys: Keys,
    access: Access,
    handler: Handler,
    summary: &'static str,
) -> Command {
    Command { name, arity, group, summary, keys, action: Action::Keyed(access, handler) }
}

const fn server(
    group: &'static str,
    name: &'static str,
    arity: i8,
    which: Server,
    summary: &'static str,
) -> Command {
    let keys = if matches!(which, Server::Watch) { All } else { Keys::None };
    Command { name, arity, group, summary, keys, action: Action::Server(which) }
}

/// `GET` and `SET` must stay first: [`find_command`] tries them before anything else.
#[rustfmt::skip]
const ROWS: &[Command] = &[
    keyed("string", "get", 2, First, Read, string::get, "Read a string"),
    Command { name: "set", arity: -3, group: "string", summary: "Write a string, optionally on a condition", keys: First, action: Action::Set },
    keyed("string", "mget", -2, All, Read, string::mget, "Read several strings at one instant"),
    keyed("string", "mset", -3, Pairs, Overwrite, set::mset, "Write several strings atomically"),
    keyed("generic", "del", -2, All, Update, generic::del, "Delete keys"),

    server("generic", "scan", -2, Server::Scan, "List this node's keys, a page at a time"),
    server("transactions", "multi", 1, Server::Multi, "Start a transaction within one slot"),
    server("transactions", "exec", 1, Server::Exec, "Run the queued commands atomically"),
    server("transactions", "discard", 1, Server::Discard, "Drop the queued commands"),
    server("transactions", "watch", -2, Server::Watch, "Make EXEC fail if these keys change"),
    server("transactions", "unwatch", 1, Server::Unwatch, "Forget the watched keys"),
    server("connection", "auth", -2, Server::Auth, "Log in"),
    server("connection", "client", -2, Server::Client, "Name or identify this connection"),
    server("connection", "echo", 2, Server::Echo, "Send a message back"),
    server("connection", "hello", -1, Server::Hello, "Choose the protocol version, and log in"),
    server("connection", "ping", -1, Server::Ping, "Check the connection"),
    server("connection", "quit", -1, Server::Quit, "Close the connection"),
    server("connection", "reset", 1, Server::Reset, "Make the connection as new"),
    server("connection", "select", 2, Server::Select, "Choose database 0, the only one"),
    server("cluster", "asking", 1, Server::Asking, "Accepted; no effect"),
    server("cluster", "cluster", -2, Server::Cluster, "Describe the nodes and their slots"),
    server("cluster", "readonly", 1, Server::ReadMode, "Accepted; no effect"),
    server("cluster", "readwrite", 1, Server::ReadMode, "Accepted; no effect"),
    server("server", "command", -1, Server::Command, "Describe the commands"),
    server("server", "config", -2, Server::Config, "Read the settings that tools ask for"),
    server("server", "dbsize", 1, Server::DbSize, "Count this node's keys"),
    server("server", "flushall", -1, Server::FlushAll, "Delete this node's keys"),
    server("server", "flushdb", -1, Server::FlushAll, "Delete this node's keys"),
    server("server", "info", -1, Server::Info, "Report this node's state and counters"),
    server("server", "time", 1, Server::Time, "Read this node's clock"),
    server("server", "tenure.scan", 4, Server::ScanPartition, "List the keys of a slot's partition"),
];

static TABLE: &[Command] = ROWS;

pub fn commands() -> impl Iterator<Item = &'static Command> {
    TABLE.iter()
}

/// Finds a command by its name, in any case.
#[inline]
pub fn find_command(name: &[u8]) -> Option<&'static Command> {
    match name {
        [b'G' | b'g', b'E' | b'e', b'T' | b't'] => Some(&TABLE[0]),
        [b'S' | b's', b'E' | b'e', b'T' | b't'] => Some(&TABLE[1]),
        _ => {
            let probes = (first_bucket(name)..).map(|bucket| BUCKETS[bucket % BUCKET_COUNT]);
            let mut candidates = probes.map_while(|row| TABLE.get(usize::from(row)));
            candidates.find(|command| command.name.as_bytes().eq_ignore_ascii_case(name))
        }
    }
}

const BUCKET_COUNT: usize = 512;
const EMPTY: u8 = u8::MAX;

/// An open-addressed index of the table's rows, built at compile time.
static BUCKETS: [u8; BUCKET_COUNT] = {
    assert!(ROWS.len() < EMPTY as usize);
    let mut buckets = [EMPTY; BUCKET_COUNT];
    let mut row = 0;
    while row < ROWS.len() {
        let mut bucket = first_bucket(ROWS[row].name.as_bytes());
        while buckets[bucket] != EMPTY {
            bucket = (bucket + 1) % BUCKET_COUNT;
        }
        buckets[bucket] = row as u8;
        row += 1;
    }
    buckets
};

const fn first_bucket(name: &[u8]) -> usize {
    let [first, second, .., last] = *name else { return 0 };
    let letters = u32::from_le_bytes([first, second, last, name.len() as u8]) | 0x2020_2020;
    (letters.wrapping_mul(0x9e37_79b1) >> 16) as usize % BUCKET_COUNT
}

#[cfg(test)]
mod tests {
    use super::{commands, find_command};

    #[test]
    fn every_command_is_found_in_either_case() {
        for command in commands() {
            for name in [command.name.to_owned(), command.name.to_uppercase()] {
                assert!(std::ptr::eq(find_command(name.as_bytes()).unwrap(), command), "{name}");
            }
        }
        assert!(["", "g", "gets", "lpush"].iter().all(|name| find_command(name.as_bytes()).is_none()));
    }
}
