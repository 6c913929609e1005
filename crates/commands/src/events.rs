//! Keyspace notifications: which are wanted, and which a command causes.

use std::borrow::Cow;
use std::fmt;

use crate::{Call, Database, Message, Messenger};

/// In the order in which Valkey shows them. `A` stands for the first ten.
const LETTERS: &[u8] = b"g$lshzxetdnKEm";
const ALL: u16 = (1 << 10) - 1;
const GENERIC: u8 = b'g';

/// A value of `notify-keyspace-events`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Events(pub u16);

impl Events {
    pub fn parse(text: &[u8]) -> Option<Events> {
        let bits = |letter| if letter == b'A' { Some(ALL) } else { bit(letter) };
        text.iter().try_fold(0, |all, &letter| Some(all | bits(letter)?)).map(Events)
    }

    /// No events at all, if these have no kind of channel to go on.
    pub fn in_effect(self) -> Events {
        if self.has(b'K') || self.has(b'E') { self } else { Events::default() }
    }

    #[inline]
    pub fn are_none(self) -> bool {
        self.0 == 0
    }

    pub fn include(self, other: Events) -> bool {
        self.0 & other.0 == other.0
    }

    pub fn of_expiry(self, stored_key: &[u8]) -> impl Iterator<Item = Message> {
        self.messages(b'x', "expired", stored_key)
    }

    fn has(self, letter: u8) -> bool {
        bit(letter).is_some_and(|bit| self.0 & bit != 0)
    }

    fn messages<'a>(self, class: u8, event: &'a str, stored_key: &'a [u8]) -> impl Iterator<Item = Message> {
        let ((database, key), event) = (Database::of(stored_key), event.as_bytes());
        let kinds = [(b'K', "keyspace", key, event), (b'E', "keyevent", event, key)].into_iter();
        kinds.filter(move |kind| self.has(class) && self.has(kind.0)).map(move |(_, kind, name, payload)| {
            Message {
                is_sharded: false,
                channel: [format!("__{kind}@{}__:", database.number()).as_bytes(), name].concat().into(),
                payload: payload.to_vec().into(),
            }
        })
    }
}

fn bit(letter: u8) -> Option<u16> {
    LETTERS.iter().position(|&known| known == letter).map(|place| 1 << place)
}

impl fmt::Display for Events {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (all, rest) = if self.include(Events(ALL)) { ("A", Events(self.0 & !ALL)) } else { ("", *self) };
        let rest = String::from_iter(LETTERS.iter().filter(|&&it| rest.has(it)).map(|&it| char::from(it)));
        write!(formatter, "{all}{rest}")
    }
}

/// What a call left under one of its keys.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Left {
    Nothing,
    Lasting,
    Expiring,
}

impl Left {
    pub fn until(deadline_ms: Option<u64>) -> Left {
        if deadline_ms.is_some() { Left::Expiring } else { Left::Lasting }
    }
}

/// `changes` has the number of each key that the call changed.
pub(crate) fn announce(call: &Call, changes: &[(usize, Left)], messenger: &dyn Messenger) {
    let tell = |class, event: &str, key| {
        messenger.events().messages(class, event, call.key(key)).for_each(|it| messenger.deliver(it));
    };
    let (name, request) = (call.command().name, call.request());
    let is_at = |at: usize, word: &str| request.argument(at).eq_ignore_ascii_case(word.as_bytes());
    let has_option = |from, word| (from..request.argument_count()).any(|at| is_at(at, word));
    let after_keys = 2 + usize::from(name.starts_with('b')) + call.key_count();
    let class = match call.command().group {
        "string" | "bitmap" | "hyperloglog" => b'$',
        "list" => b'l',
        "set" => b's',
        "hash" => b'h',
        "sorted-set" | "geo" => b'z',
        "stream" => b't',
        _ if name == "sort" => b'l',
        _ => GENERIC,
    };
    if matches!(name, "lmove" | "blmove" | "rpoplpush" | "brpoplpush") && !changes.is_empty() {
        tell(class, if name.ends_with("move") && is_at(4, "right") { "rpush" } else { "lpush" }, 1);
    }
    let mut changes = changes.to_vec();
    changes.sort_by_key(|&(key, _)| key);
    for (key, left) in changes {
        let event = match (name, key) {
            ("setnx" | "setex" | "psetex" | "getset" | "mset" | "msetnx" | "msetex" | "bitop", _) => "set",
            ("incr" | "decr" | "decrby", _) => "incrby",
            ("bitfield", _) => "setbit",
            ("pfmerge", _) => "pfadd",
            ("getex", _) if left == Left::Lasting => "persist",
            ("getex" | "pexpire" | "expireat" | "pexpireat", _) => "expire",
            ("rename" | "renamenx", 0) => "rename_from",
            ("rename" | "renamenx", _) => "rename_to",
            ("copy", _) => "copy_to",
            ("sort", _) => "sortstore",
            ("lpushx" | "rpushx" | "hsetnx", _) => name.trim_end_matches(['n', 'x']),
            ("blpop" | "brpop" | "bzpopmin" | "bzpopmax", _) => &name[1..],
            ("lmpop" | "blmpop", _) if is_at(after_keys, "left") => "lpop",
            ("lmove" | "blmove" | "rpoplpush" | "brpoplpush", 1) => continue,
            ("lmove" | "blmove", _) if is_at(3, "left") => "lpop",
            ("lmpop" | "blmpop" | "lmove" | "blmove" | "rpoplpush" | "brpoplpush", _) => "rpop",
            ("zmpop" | "bzmpop", _) if is_at(after_keys, "min") => "zpopmin",
            ("zmpop" | "bzmpop", _) => "zpopmax",
            ("smove", 0) => "srem",
            ("smove", _) => "sadd",
            ("zincrby", _) => "zincr",
            ("geoadd", _) => "zadd",
            ("georadius" | "georadiusbymember", _) => "georadiusstore",
            ("hmset" | "hsetex", _) => "hset",
            ("hgetdel", _) => "hdel",
            ("hgetex", _) if is_at(2, "persist") => "hpersist",
            ("hgetex" | "hpexpire" | "hexpireat" | "hpexpireat", _) => "hexpire",
            ("xreadgroup" | "xack" | "xclaim" | "xautoclaim", _) => continue,
            _ if call.access() == crate::Access::Read => "hexpired",
            _ if name.starts_with("tenure.") => "restore",
            _ => &name.replace('|', "-"),
        };
        let only_deletes = matches!(class, b'$' | GENERIC) || event.ends_with("store");
        if left != Left::Nothing || !only_deletes || event == "rename_from" {
            tell(if name == "getex" { GENERIC } else { class }, event, key);
        }
        match left {
            Left::Nothing if event != "rename_from" => tell(GENERIC, "del", key),
            Left::Expiring if event == "set" && !has_option(3, "keepttl") => tell(GENERIC, "expire", key),
            _ => {}
        }
    }
}

/// The stored key whose events go to this channel, if it is such a one.
pub fn key_of_events(channel: &[u8]) -> Option<Cow<'_, [u8]>> {
    after_database(channel.strip_prefix(b"__keyspace@")?).map(|(database, key)| database.stored(key))
}

fn after_database(text: &[u8]) -> Option<(Database, &[u8])> {
    let (number, rest) = text.split_at(text.iter().position(|&byte| byte == b'_')?);
    Some((Database::parse(number).ok()?, rest.strip_prefix(b"__:")?))
}

impl Message {
    /// If it is a keyspace event, its key's database and name.
    pub fn subject(&self) -> Option<(Database, &[u8])> {
        match self.channel.strip_prefix(b"__keyevent@") {
            Some(rest) => Some((after_database(rest)?.0, &self.payload)),
            None => after_database(self.channel.strip_prefix(b"__keyspace@")?),
        }
    }
}
