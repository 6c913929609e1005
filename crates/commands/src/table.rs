//! Every command that Tenure knows.

use crate::Access::{self, Overwrite, Read, Update};
use crate::command::Keys::{self, All, CountedPairs, First, FirstTwo, Pairs};
use crate::command::Uses::{self, Deadline, Fields, Presence, Source, ValueAmplified};
use crate::command::{Action, Handler};
use crate::keyed::{counter, dump, expire, generic, hash_read, hash_write, set, string};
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
    Command { name, arity, group, summary, keys, action: Action::Keyed(access, handler), uses: Uses::Value }
}

const fn server(
    group: &'static str,
    name: &'static str,
    arity: i8,
    which: Server,
    summary: &'static str,
) -> Command {
    let keys = match which {
        Server::Watch => All,
        Server::ClusterScan => First,
        Server::Eval => Keys::Script,
        _ => Keys::None,
    };
    let uses = if matches!(which, Server::Eval) { Uses::Value } else { Presence };
    Command { name, arity, group, summary, keys, action: Action::Server(which), uses }
}

/// `GET` and `SET` must stay first: [`find_command`] tries them before anything else.
#[rustfmt::skip]
const ROWS: &[Command] = &[
    keyed("string", "get", 2, First, Read, string::get, "Read a string"),
    Command { name: "set", arity: -3, group: "string", summary: "Write a string, optionally on a condition", keys: First, action: Action::Set, uses: Uses::Value },
    keyed("string", "mget", -2, All, Read, string::mget, "Read several strings at one instant").using(ValueAmplified),
    keyed("string", "mset", -3, Pairs, Overwrite, set::mset, "Write several strings atomically").using(Presence),
    keyed("string", "msetnx", -3, Pairs, Update, set::msetnx, "Write several strings if none of the keys exists").using(Presence),
    keyed("string", "msetex", -4, CountedPairs, Update, set::msetex, "Write several strings with one deadline and condition").using(Presence),
    keyed("string", "setnx", 3, First, Update, set::setnx, "Write a string if the key is absent").using(Presence),
    keyed("string", "setex", 4, First, Overwrite, set::setex, "Write a string that lasts some seconds").using(Presence),
    keyed("string", "psetex", 4, First, Overwrite, set::psetex, "Write a string that lasts some milliseconds").using(Presence),
    keyed("string", "getset", 3, First, Update, set::getset, "Write a string and return the old one"),
    keyed("string", "getex", -2, First, Update, expire::getex, "Read a string and change its deadline"),
    keyed("string", "getdel", 2, First, Update, string::getdel, "Read a string and delete it"),
    keyed("string", "delifeq", 3, First, Update, string::delifeq, "Delete a string if it has the given value"),
    keyed("string", "append", 3, First, Update, string::append, "Add to the end of a string"),
    keyed("string", "strlen", 2, First, Read, string::strlen, "Measure a string"),
    keyed("string", "getrange", 4, First, Read, string::getrange, "Read part of a string"),
    keyed("string", "substr", 4, First, Read, string::getrange, "Read part of a string"),
    keyed("string", "setrange", 4, First, Update, string::setrange, "Overwrite part of a string").using(ValueAmplified),
    keyed("string", "incr", 2, First, Update, counter::incr, "Add one to an integer"),
    keyed("string", "decr", 2, First, Update, counter::decr, "Take one from an integer"),
    keyed("string", "incrby", 3, First, Update, counter::incrby, "Add to an integer"),
    keyed("string", "decrby", 3, First, Update, counter::decrby, "Take from an integer"),
    keyed("string", "incrbyfloat", 3, First, Update, counter::incrbyfloat, "Add to a decimal number"),

    keyed("generic", "del", -2, All, Update, generic::del, "Delete keys").using(Presence),
    keyed("generic", "unlink", -2, All, Update, generic::del, "Delete keys").using(Presence),
    keyed("generic", "exists", -2, All, Read, generic::exists, "Count the keys that exist").using(Presence),
    keyed("generic", "touch", -2, All, Read, generic::exists, "Count the keys that exist").using(Presence),
    keyed("generic", "type", 2, First, Read, generic::kind, "Name a key's type").using(Presence),
    keyed("generic", "rename", 3, FirstTwo, Update, generic::rename, "Rename a key within its slot").using(Source),
    keyed("generic", "renamenx", 3, FirstTwo, Update, generic::renamenx, "Rename a key unless the new name is taken").using(Source),
    keyed("generic", "copy", -3, FirstTwo, Update, generic::copy, "Copy a key within its slot").using(Source),
    keyed("generic", "expire", -3, First, Update, expire::expire, "Make a key last some seconds").using(Deadline),
    keyed("generic", "pexpire", -3, First, Update, expire::pexpire, "Make a key last some milliseconds").using(Deadline),
    keyed("generic", "expireat", -3, First, Update, expire::expireat, "Set a key's deadline in Unix seconds").using(Deadline),
    keyed("generic", "pexpireat", -3, First, Update, expire::pexpireat, "Set a key's deadline in Unix milliseconds").using(Deadline),
    keyed("generic", "persist", 2, First, Update, expire::persist, "Remove a key's deadline").using(Deadline),
    keyed("generic", "ttl", 2, First, Read, expire::ttl, "Read the seconds that a key has left").using(Presence),
    keyed("generic", "pttl", 2, First, Read, expire::pttl, "Read the milliseconds that a key has left").using(Presence),
    keyed("generic", "expiretime", 2, First, Read, expire::expiretime, "Read a key's deadline in Unix seconds").using(Presence),
    keyed("generic", "pexpiretime", 2, First, Read, expire::pexpiretime, "Read a key's deadline in Unix milliseconds").using(Presence),
    keyed("generic", "tenure.digest", 2, First, Update, dump::digest, "Read a key's deadline and a hash of its value, after all writes that have begun"),
    keyed("generic", "tenure.dump", 2, First, Read, dump::dump, "Read a key's kind, deadline and stored value at one instant"),
    keyed("generic", "tenure.load", -5, First, Overwrite, dump::load, "Write a key from what TENURE.DUMP returned").using(Presence),
    keyed("generic", "tenure.loadnx", -5, First, Update, dump::loadnx, "Write a key from what TENURE.DUMP returned, if it is absent").using(Presence),
    keyed("generic", "tenure.unload", 3, First, Overwrite, dump::unload, "Delete a key that still has a version").using(Presence),
    keyed("generic", "tenure.version", 2, First, Overwrite, dump::version, "Get a word that any write of the key changes").using(Presence),

    keyed("hash", "hset", -4, First, Update, hash_write::hset, "Write fields").using(Fields),
    keyed("hash", "hmset", -4, First, Update, hash_write::hmset, "Write fields").using(Fields),
    keyed("hash", "hsetnx", 4, First, Update, hash_write::hsetnx, "Write a field if it is absent").using(Fields),
    keyed("hash", "hdel", -3, First, Update, hash_write::hdel, "Delete fields").using(Fields),
    keyed("hash", "hgetdel", -5, First, Update, hash_write::hgetdel, "Read fields and delete them").using(Fields),
    keyed("hash", "hincrby", 4, First, Update, counter::hincrby, "Add to an integer field").using(Fields),
    keyed("hash", "hincrbyfloat", 4, First, Update, counter::hincrbyfloat, "Add to a decimal field").using(Fields),
    keyed("hash", "hget", 3, First, Read, hash_read::hget, "Read a field").using(Fields),
    keyed("hash", "hmget", -3, First, Read, hash_read::hmget, "Read several fields").using(Fields),
    keyed("hash", "hgetall", 2, First, Read, hash_read::hgetall, "Read all fields and values").using(Fields),
    keyed("hash", "hkeys", 2, First, Read, hash_read::hkeys, "List the fields").using(Fields),
    keyed("hash", "hvals", 2, First, Read, hash_read::hvals, "List the values").using(Fields),
    keyed("hash", "hlen", 2, First, Read, hash_read::hlen, "Count the fields").using(Fields),
    keyed("hash", "hexists", 3, First, Read, hash_read::hexists, "Check for a field").using(Fields),
    keyed("hash", "hstrlen", 3, First, Read, hash_read::hstrlen, "Measure a field's value").using(Fields),
    keyed("hash", "hscan", -3, First, Read, hash_read::hscan, "List the fields that match a pattern").using(Fields),

    server("generic", "scan", -2, Server::Scan, "List this node's share of the keys, a page at a time"),
    server("transactions", "multi", 1, Server::Multi, "Start a transaction within one slot"),
    server("transactions", "exec", 1, Server::Exec, "Run the queued commands atomically"),
    server("transactions", "discard", 1, Server::Discard, "Drop the queued commands"),
    server("transactions", "watch", -2, Server::Watch, "Make EXEC fail if these keys change"),
    server("transactions", "unwatch", 1, Server::Unwatch, "Forget the watched keys"),
    server("scripting", "eval", -3, Server::Eval, "Run a Lua script atomically, within one slot"),
    server("scripting", "eval_ro", -3, Server::Eval, "Run a Lua script that only reads"),
    server("scripting", "evalsha", -3, Server::Eval, "Run a script that this node knows by its digest"),
    server("scripting", "evalsha_ro", -3, Server::Eval, "Run a known script that only reads"),
    server("scripting", "script", -2, Server::Script, "Load, look up or forget this node's scripts"),
    server("connection", "auth", -2, Server::Auth, "Log in"),
    server("connection", "client", -2, Server::Client, "Name this connection, or list or close this node's"),
    server("connection", "echo", 2, Server::Echo, "Send a message back"),
    server("connection", "hello", -1, Server::Hello, "Choose the protocol version, and log in"),
    server("connection", "ping", -1, Server::Ping, "Check the connection"),
    server("connection", "quit", -1, Server::Quit, "Close the connection"),
    server("connection", "reset", 1, Server::Reset, "Make the connection as new"),
    server("connection", "select", 2, Server::Select, "Choose database 0, the only one"),
    server("cluster", "asking", 1, Server::Asking, "Accepted; no effect"),
    server("cluster", "cluster", -2, Server::Cluster, "Describe the nodes and their slots"),
    server("cluster", "clusterscan", -2, Server::ClusterScan, "List the whole cluster's keys, a page at a time"),
    server("cluster", "readonly", 1, Server::ReadMode, "Accepted; no effect"),
    server("cluster", "readwrite", 1, Server::ReadMode, "Accepted; no effect"),
    server("server", "command", -1, Server::Command, "Describe the commands"),
    server("server", "config", -2, Server::Config, "Read the settings that tools ask for"),
    server("server", "dbsize", 1, Server::DbSize, "Count this node's keys"),
    server("server", "flushall", -1, Server::FlushAll, "Delete this node's share of the keys"),
    server("server", "flushdb", -1, Server::FlushAll, "Delete this node's share of the keys"),
    server("server", "info", -1, Server::Info, "Report this node's state and counters"),
    server("server", "slowlog", -2, Server::SlowLog, "List this node's latest slow requests"),
    server("server", "time", 1, Server::Time, "Read this node's clock"),
    server("server", "tenure.hot", 1, Server::Hot, "List this node's hottest keys and slots, and their relays"),
    server("server", "tenure.peer", 3, Server::Peer, "Used between nodes, to forward requests"),
    server("server", "tenure.scan", 4, Server::ScanPartition, "List the keys of a slot's partition"),
    server("server", "tenure.snapshot", 5, Server::Snapshot, "Read a slot's partition as it was at one instant"),
];

static TABLE: &[Command] = ROWS;

pub fn commands() -> impl Iterator<Item = &'static Command> {
    TABLE.iter()
}

impl Command {
    /// Enough for any command's number.
    pub const NUMBER_BITS: u32 = 9;

    /// Its place among [`commands`].
    #[inline]
    pub fn number(&'static self) -> u16 {
        ((std::ptr::from_ref(self).addr() - TABLE.as_ptr().addr()) / size_of::<Command>()) as u16
    }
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

const BUCKET_COUNT: usize = 1024;
const EMPTY: u16 = u16::MAX;

/// An open-addressed index of the table's rows, built at compile time.
static BUCKETS: [u16; BUCKET_COUNT] = {
    assert!(ROWS.len() <= 1 << Command::NUMBER_BITS);
    let mut buckets = [EMPTY; BUCKET_COUNT];
    let mut row = 0;
    while row < ROWS.len() {
        let mut bucket = first_bucket(ROWS[row].name.as_bytes());
        while buckets[bucket] != EMPTY {
            bucket = (bucket + 1) % BUCKET_COUNT;
        }
        buckets[bucket] = row as u16;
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
