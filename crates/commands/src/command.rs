//! What the table says about a command.

use tenure_resp::{Reply, Request};

use crate::failure::Outcome;
use crate::key_positions::Keys;
use crate::{Categories, KeyUse, Scope};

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
/// themselves. Only `Watch` and `Eval` have keys, though clients route by a cursor or a sharded channel as if that were one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ServerCommand {
    Acl,
    Asking,
    Auth,
    Client,
    Cluster,
    ClusterScan,
    /// Answered by [`describe_commands`](crate::describe_commands).
    Command,
    Config,
    /// `TENURE.COSTS milliseconds`.
    Costs,
    DbSize,
    Discard,
    Echo,
    /// `EVAL`, `EVALSHA`, `FCALL` and their read-only forms.
    Eval,
    Exec,
    /// `FLUSHALL` and `FLUSHDB`.
    FlushAll,
    Function,
    Hello,
    /// `TENURE.HOT`.
    Hot,
    Info,
    Keys,
    Multi,
    /// `TENURE.PEER version challenge`.
    Peer,
    Ping,
    /// `PUBLISH` and `SPUBLISH`.
    Publish,
    PubSub,
    Quit,
    RandomKey,
    /// `READONLY` and `READWRITE`.
    ReadMode,
    Reset,
    Scan,
    /// `TENURE.SCAN slot cursor count`.
    ScanPartition,
    Script,
    Select,
    SlowLog,
    Latency,
    /// `TENURE.SNAPSHOT slot id cursor count [WITHCURSOR]`.
    Snapshot,
    /// `TENURE.CHANGES slot reader cursor bytes [KEEP cursor]`.
    Changes,
    /// `TENURE.FEED slot id position`.
    Feed,
    /// Of channels, patterns or sharded channels, as is `Unsubscribe`.
    Subscribe,
    Time,
    Unsubscribe,
    Unwatch,
    Wait,
    Watch,
}

pub(crate) type Handler = fn(&Request, &mut Scope<'_>, &mut Reply<'_>) -> Outcome;

#[derive(Clone, Copy)]
pub(crate) enum Action {
    Keyed(Access, Handler),
    /// The access depends on the options.
    Set,
    Server(ServerCommand),
    /// Its subcommands are rows of their own, named as in `xgroup|create`.
    Container,
}

/// What a keyed command uses of the values that its keys had.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Uses {
    Value,
    /// As `Value`, and it may make far more bytes than it reads.
    ValueAmplified,
    /// Only the first key's value, which it may have to count.
    Source,
    /// Only whether they exist, their kinds and their deadlines.
    Presence,
    /// As much of them as it needs, which it counts, so that it can [pause](crate::lengthy).
    Counted,
    /// The same of the keys that it says, and only the presence of the others.
    Declared,
}

pub struct Command {
    /// In lower case.
    pub name: &'static str,
    /// The number of arguments, the name included; if negative, at least that many.
    pub arity: i8,
    pub group: &'static str,
    pub summary: &'static str,
    /// It may [wait](crate::Call::wait).
    pub blocks: bool,
    pub(crate) keys: Keys,
    pub(crate) action: Action,
    pub(crate) uses: Uses,
    /// Of its first key, and of the others.
    pub(crate) key_uses: [KeyUse; 2],
    pub(crate) marks: Categories,
}

impl Command {
    pub(crate) const fn using(self, uses: Uses) -> Command {
        Command { uses, ..self }
    }

    pub(crate) const fn blocking(self) -> Command {
        Command { blocks: true, ..self }
    }

    pub(crate) const fn that(self, key_use: KeyUse) -> Command {
        Command { key_uses: [key_use; 2], ..self }
    }

    pub(crate) const fn and_others(self, key_use: KeyUse) -> Command {
        Command { key_uses: [self.key_uses[0], key_use], ..self }
    }

    pub(crate) const fn marked(self, categories: Categories) -> Command {
        Command { marks: self.marks.and(categories), ..self }
    }

    pub(crate) const fn fast(self) -> Command {
        self.marked(Categories::FAST)
    }

    pub(crate) const fn admin(self) -> Command {
        self.marked(Categories::ADMIN).marked(Categories::DANGEROUS)
    }

    pub fn is_tenures_own(&self) -> bool {
        self.name.starts_with("tenure.")
    }

    pub fn needs_no_login(&self) -> bool {
        use ServerCommand::{Auth, Hello, Quit, Reset};
        matches!(self.action, Action::Server(Auth | Hello | Quit | Reset))
    }

    pub fn runs_in_scripts(&self) -> bool {
        self.is_keyed()
            || matches!(self.action, Action::Server(it) if it.is_stateless() || it == ServerCommand::Publish)
    }

    /// Whether a read-only script may call it. As in Valkey, the command decides, whatever its arguments.
    pub fn only_reads(&self) -> bool {
        match self.action {
            // Valkey's stores its result in the value.
            Action::Keyed(access, _) => access == Access::Read && self.name != "pfcount",
            Action::Set | Action::Server(ServerCommand::Publish) => false,
            Action::Server(_) | Action::Container => true,
        }
    }

    /// Whether it concerns the keys of the connection's database, without naming any.
    pub fn spans_database(&self) -> bool {
        use ServerCommand::{ClusterScan, DbSize, FlushAll, Keys, RandomKey, Scan};
        matches!(self.action, Action::Server(ClusterScan | DbSize | FlushAll | Keys | RandomKey | Scan))
    }

    /// Some commands are routed by an argument that is no key.
    pub(crate) fn has_stored_keys(&self) -> bool {
        !matches!(self.group, "pubsub" | "cluster")
    }

    pub fn is_keyed(&self) -> bool {
        matches!(self.action, Action::Keyed(..) | Action::Set)
    }

    pub const fn is_subcommand(&self) -> bool {
        let mut rest = self.name.as_bytes();
        while let [first, others @ ..] = rest
            && *first != b'|'
        {
            rest = others;
        }
        !rest.is_empty()
    }

    #[inline]
    pub(crate) fn accepts(&self, argument_count: usize) -> bool {
        let needed = usize::from(self.arity.unsigned_abs());
        if self.arity < 0 { argument_count >= needed } else { argument_count == needed }
    }
}
