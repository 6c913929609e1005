//! What a client has told its connection: who it is, its protocol, and its open transaction.

use bytes::Bytes;
use tenure_commands::{Call, Database};
use tenure_host::Instant;
use tenure_orders::Transaction;
use tenure_resp::Protocol;
use tenure_scripts::Precompiled;

const TOO_LARGE: &str =
    "ERR a transaction is limited to 16 MiB, 131072 commands and 65536 keys, watched ones included";
/// The memory that a command or a key takes beyond its bytes. It does not count towards the limits.
const ITEM_BYTES: usize = 128;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Role {
    /// Has yet to log in.
    #[default]
    Anonymous,
    Client,
    /// The default user of a node with no passwords, who may do what an admin may.
    Unrestricted,
    Admin,
}

/// The libraries that are told by their names, whatever their habits.
const NAMES: [&str; 9] = [
    "redis-py",
    "valkey-py",
    "redis-rs",
    "go-redis",
    "node-redis",
    "ioredis",
    "iovalkey",
    "jedis",
    "lettuce",
];

/// What a library's first requests show of it. See `commands::greeting`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Habit {
    #[default]
    Unknown,
    /// A `PING` before the greeting, as from redis-py's health check.
    ChecksHealth,
    /// A `PING` after it, as from GLIDE's cluster client.
    ChecksOnce,
    /// Two, as from redis-rs's blocking one, and sometimes GLIDE's.
    ChecksTwice,
    /// As GLIDE's plain client does.
    AsksRole,
    /// As redis-py and node-redis do, and GLIDE does not.
    AsksForNotices,
    /// Its ready check, or its mix of lower and upper case.
    GreetsAsIoredis,
    /// No library that needs to be known has that in its greeting, so what follows is the program's.
    PingsInLowerCase,
}

#[derive(Default)]
pub struct Session {
    pub role: Role,
    pub protocol: Protocol,
    pub database: Database,
    pub transaction: Pending,
    /// What the front holds for its subscriptions, and for a command that is blocked.
    pub subscribed_bytes: usize,
    pub waiting_bytes: usize,
    /// For the request that was parked until the catalog had been read.
    pub catalog_renewal: Option<Result<(), Bytes>>,
    pub name: String,
    /// Whether it came in the library's greeting, which is repeated at a reconnection. A program's own command is not.
    pub is_name_repeated: bool,
    pub library: String,
    pub library_version: String,
    pub habit: Habit,
    /// How many requests it began with that were parts of a greeting.
    pub greetings: u64,
    pub greeted_at: Option<Instant>,
    /// Wants to be told where the slots went when the node leaves. See `leaving`.
    pub awaits_announcement: bool,
}

impl Session {
    /// For `RESET`. The library is the same as before.
    pub fn reset(&mut self) {
        let Session { library, library_version, habit, .. } = std::mem::take(self);
        *self = Session { library, library_version, habit, ..Session::default() };
    }

    /// Libraries give the name before their version, and before the requests that show their habits.
    pub fn set_name(&mut self, name: String) {
        self.is_name_repeated = self.library_version.is_empty() && self.habit == Habit::Unknown;
        self.name = name;
    }

    /// Whether the client has declared, by its name, that it watches for every transaction.
    pub fn always_watches(&self) -> bool {
        self.name.starts_with("watch:")
    }

    pub fn user(&self) -> &'static str {
        if self.role == Role::Admin { "admin" } else { "default" }
    }

    /// These route each redirected command anew while later ones go ahead, so they have no order to lose. And they
    /// fail whatever is unanswered when a connection closes, or for ioredis when its last one does.
    pub fn scatters_redirects(&self) -> bool {
        self.is_library(&["node-redis", "glide"]) || self.is_ioredis()
    }

    /// Whether a close within a burst would do harm. These send a whole pipeline again, even what has been answered.
    pub fn minds_a_close(&self) -> bool {
        self.is_in_transaction() || self.is_library(&["redis-py", "valkey-py", "go-redis"])
    }

    /// These try only a few of a pool's connections for a command, but renew those that have been closed.
    pub fn has_few_tries(&self) -> bool {
        self.is_library(&["go-redis", "redis-py", "valkey-py"])
    }

    /// These scan the owner of the first slot that is left, and then take all that node's slots for done, whatever it
    /// listed. So their maps give slot 0 to the lister, and any node serves them that slot.
    pub fn scans_from_first_slot(&self) -> bool {
        self.is_glide() || self.has_unknown_name() && self.checks_as_glide()
    }

    /// A program can give GLIDE any name. In RESP2, too many others begin with a `PING`.
    pub fn is_glide(&self) -> bool {
        let greets_so = self.is_glides_manager()
            || self.habit == Habit::AsksRole
            || self.checks_as_glide() && self.protocol == Protocol::Resp3;
        self.is_library(&["glide"]) || greets_so && self.has_unknown_name()
    }

    /// Its cluster client opens such a connection to each node, beside the one for keys.
    pub fn is_glides_manager(&self) -> bool {
        self.name == "glide_management_connection"
    }

    fn checks_as_glide(&self) -> bool {
        matches!(self.habit, Habit::ChecksOnce | Habit::ChecksTwice)
    }

    pub fn has_unknown_name(&self) -> bool {
        !self.library.is_empty() && !self.is_library(&NAMES) && !self.is_library(&["glide"])
    }

    /// It can be set to give no name.
    pub fn is_ioredis(&self) -> bool {
        self.is_library(&["ioredis", "iovalkey"])
            || self.library.is_empty() && self.habit == Habit::GreetsAsIoredis
    }

    pub fn is_library(&self, names: &[&str]) -> bool {
        names
            .iter()
            .any(|name| self.library.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name)))
    }

    /// Whether a keyed command is taken as it is.
    #[inline]
    pub fn is_plain(&self) -> bool {
        self.role != Role::Anonymous
            && !self.transaction.is_open()
            && !self.has_selected()
            && self.subscribed_bytes == 0
    }

    #[inline]
    pub fn has_selected(&self) -> bool {
        self.database != Database::MAIN
    }

    /// Its client could not tell most replies from messages.
    #[inline]
    pub fn only_listens(&self) -> bool {
        self.subscribed_bytes > 0 && self.protocol == Protocol::Resp2
    }

    pub fn is_in_transaction(&self) -> bool {
        self.transaction.is_open() || self.watched_slot().is_some()
    }

    pub fn is_redis_py(&self) -> bool {
        self.is_library(&["redis-py", "valkey-py"])
    }

    #[inline]
    pub fn is_blocking_redis_rs(&self) -> bool {
        self.habit == Habit::ChecksTwice && self.is_library(&["redis-rs"])
    }

    #[inline]
    pub fn is_node_redis(&self) -> bool {
        self.library.starts_with("node-redis")
    }

    pub fn watched_slot(&self) -> Option<u16> {
        self.transaction.watched_slot()
    }

    pub fn bytes(&self) -> usize {
        self.transaction.bytes() + self.subscribed_bytes + self.waiting_bytes
    }
}

/// A connection's watched keys and queued commands.
#[derive(Default)]
pub struct Pending {
    pub slot: Option<u16>,
    pub watched: Vec<(Bytes, u128)>,
    /// A further `WATCH` failed, so not all that the client means to watch is watched.
    pub is_watch_broken: bool,
    /// How many `WATCH` commands have succeeded.
    pub watches: usize,
    /// Present after `MULTI`.
    pub queued: Option<Vec<Call>>,
    pub precompiled: Precompiled,
    pub is_aborted: bool,
    pub crosses_slots: bool,
    /// The memory that it takes.
    pub bytes: usize,
    request_bytes: usize,
    keys: usize,
}

impl Pending {
    #[inline]
    pub fn is_open(&self) -> bool {
        self.queued.is_some()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn watched_slot(&self) -> Option<u16> {
        self.slot.filter(|_| !self.watched.is_empty())
    }

    pub fn abort(&mut self) {
        self.is_aborted |= self.is_open();
    }

    /// For one command, or one `WATCH`.
    pub fn make_room(&mut self, bytes: usize, keys: usize) -> Result<(), &'static str> {
        let commands = self.queued.as_ref().map_or(0, Vec::len);
        if commands == Transaction::MOST_STEPS || self.keys + keys > Transaction::MOST_KEYS {
            return Err(TOO_LARGE);
        }
        self.grow(bytes)?;
        self.bytes += ITEM_BYTES * keys.max(1);
        self.keys += keys;
        Ok(())
    }

    pub fn grow(&mut self, bytes: usize) -> Result<(), &'static str> {
        if self.request_bytes + bytes > Transaction::MOST_BYTES {
            return Err(TOO_LARGE);
        }
        self.request_bytes += bytes;
        self.bytes += bytes;
        Ok(())
    }

    pub fn touch(&mut self, slot: u16) {
        self.crosses_slots |= *self.slot.get_or_insert(slot) != slot;
    }
}
