//! The commands that clients send to a group of keys, and their form on the wire.

use serde::{Deserialize, Serialize};

use crate::collection::{self, Action, Collection, Kind};
use crate::text::{self, Piece, Text};
use crate::wire::Reply;

/// The two plain strings of a group. It also has a counter, a hash, a lock that expires, and two of each collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    Left,
    Right,
}

impl Side {
    pub fn other(self) -> Self {
        if self == Self::Left { Self::Right } else { Self::Left }
    }
}

/// An error that is an answer, not a refusal: it says that `RENAME` found nothing.
pub const NO_SUCH_KEY: &str = "ERR no such key";
pub const FIELDS: [&str; 3] = ["x", "y", "z"];
const LOCK_KEY: u16 = 1 << 4;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    Get(Side),
    Length(Side),
    Set(Side, Piece),
    SetEmpty(Side),
    Exchange(Side, Piece),
    SetIfAbsent(Side, Piece),
    SetIfEqual(Side, Piece, Text),
    Append(Side, Piece),
    Delete(Side),
    DeleteIfEqual(Side, Text),
    Take(Side),
    /// From this side to the other, as is `Copy`.
    Rename(Side),
    Copy(Side),
    GetBoth,
    CountBoth,
    SetBoth(Piece, Piece),
    SetBothIfAbsent(Piece, Piece),
    DeleteBoth,
    GetCounter,
    Increment(i64),
    GetFields,
    SetField(usize, Piece),
    DeleteField(usize),
    DeleteHash,
    GetLock,
    GetDeadline,
    Lock {
        holder: Piece,
        until_unix_ms: u64,
        if_absent: bool,
    },
    SetDeadline(u64),
    Persist,
    Collection(Kind, Side, Action),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    Single(Command),
    /// `MULTI` … `EXEC`.
    Transaction(Vec<Command>),
    /// The same, after `WATCH` and a `GET` of the left string that gave this answer.
    Watched(Answer, Vec<Command>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Ok,
    Nil,
    NoSuchKey,
    Number(i64),
    Text(Text),
    List(Vec<Answer>),
    Members(Collection),
    /// No command is ever rightly answered so.
    Garbled(String),
}

impl Command {
    pub fn words(&self, tag: &str) -> Vec<Vec<u8>> {
        let word = |word: &str| word.as_bytes().to_vec();
        let key = |name: &str| format!("{{{tag}}}:{name}").into_bytes();
        let string = |side: &Side| key(["left", "right"][*side as usize]);
        let (left, right) = (string(&Side::Left), string(&Side::Right));
        match self {
            Self::Get(side) => vec![word("GET"), string(side)],
            Self::Length(side) => vec![word("STRLEN"), string(side)],
            Self::SetEmpty(side) => vec![word("SET"), string(side), word("")],
            Self::Exchange(side, piece) => vec![word("SET"), string(side), piece.bytes(), word("GET")],
            Self::Set(side, piece) => vec![word("SET"), string(side), piece.bytes()],
            Self::SetIfAbsent(side, piece) => vec![word("SET"), string(side), piece.bytes(), word("NX")],
            Self::SetIfEqual(side, piece, old) => {
                vec![word("SET"), string(side), piece.bytes(), word("IFEQ"), text::encode(old)]
            }
            Self::Append(side, piece) => vec![word("APPEND"), string(side), piece.bytes()],
            Self::Delete(side) => vec![word("DEL"), string(side)],
            Self::DeleteIfEqual(side, old) => vec![word("DELIFEQ"), string(side), text::encode(old)],
            Self::Take(side) => vec![word("GETDEL"), string(side)],
            Self::Rename(side) => vec![word("RENAME"), string(side), string(&side.other())],
            Self::Copy(side) => vec![word("COPY"), string(side), string(&side.other()), word("REPLACE")],
            Self::GetBoth => vec![word("MGET"), left, right],
            Self::CountBoth => vec![word("EXISTS"), left, right],
            Self::SetBoth(first, second) => vec![word("MSET"), left, first.bytes(), right, second.bytes()],
            Self::SetBothIfAbsent(first, second) => {
                vec![word("MSETNX"), left, first.bytes(), right, second.bytes()]
            }
            Self::DeleteBoth => vec![word("UNLINK"), left, right],
            Self::GetCounter => vec![word("GET"), key("counter")],
            Self::Increment(1) => vec![word("INCR"), key("counter")],
            Self::Increment(step) => vec![word("INCRBY"), key("counter"), word(&step.to_string())],
            Self::GetFields => [word("HMGET"), key("hash")].into_iter().chain(FIELDS.map(word)).collect(),
            Self::SetField(field, piece) => {
                vec![word("HSET"), key("hash"), word(FIELDS[*field]), piece.bytes()]
            }
            Self::DeleteField(field) => vec![word("HDEL"), key("hash"), word(FIELDS[*field])],
            Self::DeleteHash => vec![word("DEL"), key("hash")],
            Self::GetLock => vec![word("GET"), key("lock")],
            Self::GetDeadline => vec![word("PEXPIRETIME"), key("lock")],
            Self::SetDeadline(unix_ms) => vec![word("PEXPIREAT"), key("lock"), word(&unix_ms.to_string())],
            Self::Persist => vec![word("PERSIST"), key("lock")],
            Self::Collection(kind, side, action) => action.words(*kind, *side, tag),
            Self::Lock { holder, until_unix_ms, if_absent } => {
                [word("SET"), key("lock"), holder.bytes(), word("PXAT"), word(&until_unix_ms.to_string())]
                    .into_iter()
                    .chain(if_absent.then(|| word("NX")))
                    .collect()
            }
        }
    }

    /// One bit for each key that it names.
    fn keys(&self) -> u16 {
        match self {
            Self::Get(side)
            | Self::Length(side)
            | Self::Set(side, _)
            | Self::SetEmpty(side)
            | Self::Exchange(side, _)
            | Self::SetIfAbsent(side, _)
            | Self::SetIfEqual(side, ..)
            | Self::Append(side, _)
            | Self::Delete(side)
            | Self::DeleteIfEqual(side, _)
            | Self::Take(side) => 1 << *side as u8,
            Self::Rename(_)
            | Self::Copy(_)
            | Self::GetBoth
            | Self::CountBoth
            | Self::SetBoth(..)
            | Self::SetBothIfAbsent(..)
            | Self::DeleteBoth => 0b11,
            Self::GetCounter | Self::Increment(_) => 1 << 2,
            Self::GetFields | Self::SetField(..) | Self::DeleteField(_) | Self::DeleteHash => 1 << 3,
            Self::GetLock | Self::GetDeadline | Self::Lock { .. } | Self::SetDeadline(_) | Self::Persist => {
                LOCK_KEY
            }
            Self::Collection(kind, side, action) => {
                let sides = if action.names_both_sides() { 0b11 } else { 1 << *side as u8 };
                sides << (5 + 2 * *kind as u8)
            }
        }
    }

    pub fn names_lock(&self) -> bool {
        self.keys() == LOCK_KEY
    }

    fn is_read(&self) -> bool {
        matches!(
            self,
            Self::Get(_)
                | Self::Length(_)
                | Self::GetBoth
                | Self::CountBoth
                | Self::GetCounter
                | Self::GetFields
                | Self::GetLock
                | Self::GetDeadline
        ) || matches!(self, Self::Collection(.., action) if action.is_read())
    }
}

impl Request {
    pub fn commands(&self) -> &[Command] {
        match self {
            Self::Single(command) => std::slice::from_ref(command),
            Self::Transaction(commands) | Self::Watched(_, commands) => commands,
        }
    }

    pub fn keys(&self) -> u16 {
        self.commands().iter().fold(0, |keys, command| keys | command.keys())
    }

    pub fn is_read(&self) -> bool {
        self.commands().iter().all(Command::is_read)
    }

    /// What to send. The reply to the last line is the request's.
    pub fn lines(&self, tag: &str) -> Vec<Vec<Vec<u8>>> {
        let lines = self.commands().iter().map(|command| command.words(tag));
        match self {
            Self::Single(_) => lines.collect(),
            _ => [vec![b"MULTI".to_vec()]].into_iter().chain(lines).chain([vec![b"EXEC".to_vec()]]).collect(),
        }
    }
}

impl From<Reply> for Answer {
    fn from(reply: Reply) -> Self {
        match reply {
            Reply::Status(status) if status == "OK" => Self::Ok,
            Reply::Error(error) if error == NO_SUCH_KEY => Self::NoSuchKey,
            Reply::Status(other) | Reply::Error(other) => Self::Garbled(other),
            Reply::Nil => Self::Nil,
            Reply::Integer(number) => Self::Number(number),
            Reply::Array(replies) => collection::read_members(&replies)
                .unwrap_or_else(|| Self::List(replies.into_iter().map(Self::from).collect())),
            Reply::Bulk(bytes) => {
                let number = str::from_utf8(&bytes).ok().and_then(|digits| digits.parse().ok());
                number.map(Self::Number).or_else(|| text::decode(&bytes).map(Self::Text)).unwrap_or_else(
                    || {
                        let start = bytes[..bytes.len().min(32)].escape_ascii();
                        Self::Garbled(format!("{} bytes, from {start}", bytes.len()))
                    },
                )
            }
        }
    }
}
