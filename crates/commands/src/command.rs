//! What the table says about a command.

use tenure_resp::{Reply, Request, parse_integer};

use crate::Scope;
use crate::failure::Outcome;

/// What a keyed call needs from the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Changes nothing.
    Read,
    /// Never looks at the old values, so they need not be fetched.
    Overwrite,
    /// Reads its keys and may change them.
    Update,
}

/// The commands that concern the connection, the node or the cluster. Those with subcommands check them
/// themselves. Only `Watch` and `Eval` have keys, though clients route `ClusterScan` by its cursor as if that were one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServerCommand {
    Asking,
    Auth,
    Client,
    Cluster,
    ClusterScan,
    /// Answered by [`describe_commands`](crate::describe_commands).
    Command,
    Config,
    DbSize,
    Discard,
    Echo,
    /// `EVAL`, `EVALSHA` and their read-only forms.
    Eval,
    Exec,
    /// `FLUSHALL` and `FLUSHDB`.
    FlushAll,
    Hello,
    /// `TENURE.HOT`.
    Hot,
    Info,
    Multi,
    /// `TENURE.PEER version challenge`.
    Peer,
    Ping,
    Quit,
    /// `READONLY` and `READWRITE`.
    ReadMode,
    Reset,
    Scan,
    /// `TENURE.SCAN slot cursor count`.
    ScanPartition,
    Script,
    Select,
    SlowLog,
    /// `TENURE.SNAPSHOT slot id cursor count`.
    Snapshot,
    Time,
    Unwatch,
    Watch,
}

pub(crate) type Handler = fn(&Request, &mut Scope<'_>, &mut Reply<'_>) -> Outcome;

#[derive(Clone, Copy)]
pub(crate) enum Action {
    Keyed(Access, Handler),
    /// The access depends on the options.
    Set,
    Server(ServerCommand),
}

/// Which arguments are keys.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Keys {
    None,
    First,
    FirstTwo,
    All,
    /// Keys and values in turn.
    Pairs,
    /// A count, then that many keys and values in turn.
    CountedPairs,
    /// A script, a count, then that many keys.
    Script,
}

/// What a keyed command uses of the values that its keys had.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Uses {
    Value,
    /// As `Value`, and it may make far more bytes than it reads.
    ValueAmplified,
    /// Only the first key's value.
    Source,
    /// Only whether they exist, their kinds and their deadlines.
    Presence,
    /// It stores its key's value again, unread.
    Deadline,
    /// The fields of its key's hash.
    Fields,
}

pub struct Command {
    /// In lower case.
    pub name: &'static str,
    /// The number of arguments, the name included; if negative, at least that many.
    pub arity: i8,
    pub group: &'static str,
    pub summary: &'static str,
    pub(crate) keys: Keys,
    pub(crate) action: Action,
    pub(crate) uses: Uses,
}

impl Command {
    pub(crate) const fn using(self, uses: Uses) -> Command {
        Command { uses, ..self }
    }

    #[inline]
    pub(crate) fn accepts(&self, argument_count: usize) -> bool {
        let needed = usize::from(self.arity.unsigned_abs());
        if self.arity < 0 { argument_count >= needed } else { argument_count == needed }
    }
}

impl Keys {
    /// The number of keys of the command whose name is argument `name` of `request`.
    #[inline]
    pub(crate) fn count(self, request: &Request, name: usize) -> usize {
        let operands = request.argument_count() - name - 1;
        match self {
            Keys::None => 0,
            Keys::First => 1,
            Keys::FirstTwo => 2,
            Keys::All => operands,
            Keys::Pairs => operands / 2,
            // A bad count is the handler's to report, wherever the first key sends the request.
            Keys::CountedPairs => declared_pairs(request, name).unwrap_or(1),
            Keys::Script => {
                let declared =
                    parse_integer(request.argument(name + 2)).and_then(|count| count.try_into().ok());
                declared.filter(|&count| count <= operands - 2).unwrap_or(0)
            }
        }
    }

    /// How far after the command's name key number `key` is.
    #[inline]
    pub(crate) fn position(self, key: usize) -> usize {
        match self {
            Keys::Pairs => 1 + key * 2,
            Keys::CountedPairs => 2 + key * 2,
            Keys::Script => 3 + key,
            _ => 1 + key,
        }
    }
}

/// The count that follows the command's name, if it is positive and that many pairs follow.
pub(crate) fn declared_pairs(request: &Request, name: usize) -> Option<usize> {
    let declared = usize::try_from(parse_integer(request.argument(name + 1))?).ok()?;
    (1..=request.arguments_from(name + 2).len() / 2).contains(&declared).then_some(declared)
}
