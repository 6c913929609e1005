//! Fingerprints: what a connection's first requests show of its library. No other file looks at them.
//!
//! They refuse `WATCH` to clients that would lose it unnoticed. They also give two clients the name that their defaults
//! leave out: iovalkey and ioredis 5.4 declare none, and redis-rs declares one for both its clients.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tenure_commands::ServerCommand::{self, Auth, Client, Hello, Info, Ping, ReadMode, Select};
use tenure_host::{Instant, now};
use tenure_resp::{Protocol, Request};

use super::quirks::{self, BLOCKING_REDIS_RS, IOREDIS, Quirks};
use super::{Connection, Port, Session};

/// A greeting's `PING` follows its first request within this long. A later one is a program's, or a pool's.
const AT_ONCE: Duration = Duration::from_secs(1);
/// In each list of [`Acquaintances`].
const MOST_NAMES: usize = 256;
/// GLIDE's cluster client opens such a connection to each node, beside the one for keys.
const GLIDES_MANAGER: &str = "glide_management_connection";

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Habit {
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
pub struct Greeting {
    habit: Habit,
    requests: u64,
    began: Option<Instant>,
    /// Whether the client's name came in it, and so is repeated at a reconnection. A program's own command is not.
    has_name: bool,
}

impl Connection {
    /// For a server command that has just been read. Any request that is no part of a greeting ends the greeting.
    pub fn note_greeting(&self, command: ServerCommand, request: &Request) {
        let (earlier, session) = (self.output.borrow().next_ticket(), &mut *self.session.borrow_mut());
        let greeting = &mut session.greeting;
        if earlier != greeting.requests
            || !matches!(command, Auth | Client | Hello | Info | Ping | ReadMode | Select)
        {
            return;
        }
        greeting.requests += 1;
        let began = *greeting.began.get_or_insert_with(now);
        greeting.habit = match (greeting.habit, &Vec::from_iter(request.arguments_from(0).take(3))[..]) {
            (Habit::Unknown, [b"PING"]) if earlier == 0 => Habit::ChecksHealth,
            // Each step of its greeting waits for the program's event loop, for any time.
            (Habit::Unknown, [b"info"] | [b"client", b"MAINT_NOTIFICATIONS", _] | [b"hello", _, b"AUTH"]) => {
                Habit::GreetsAsIoredis
            }
            (Habit::Unknown, [b"ping"]) => Habit::PingsInLowerCase,
            _ if began.elapsed() >= AT_ONCE => return,
            (Habit::Unknown, [b"CLIENT", b"MAINT_NOTIFICATIONS", _]) => Habit::AsksForNotices,
            (Habit::Unknown, [b"INFO", b"REPLICATION"]) => Habit::AsksRole,
            (Habit::Unknown, [b"PING" | b"READONLY"]) => Habit::ChecksOnce,
            (Habit::ChecksOnce, [b"PING"]) => Habit::ChecksTwice,
            _ => return,
        };
        session.quirks = Quirks::of(session.full_library());
    }
}

impl Session {
    /// Libraries give the name before their version, and before the requests that show their habits.
    pub fn set_name(&mut self, name: String) {
        self.greeting.has_name = self.library_version.is_empty() && self.greeting.habit == Habit::Unknown;
        self.name = name;
    }

    pub fn set_library(&mut self, library: String) {
        // The greeting is still going on.
        self.greeting.has_name |= self.library.is_empty();
        self.library = library;
        self.quirks = Quirks::of(self.full_library());
    }

    fn full_library(&self) -> &str {
        match self.greeting.habit {
            Habit::GreetsAsIoredis if self.library.is_empty() => IOREDIS,
            Habit::ChecksTwice if quirks::is_among(&self.library, &["redis-rs"]) => BLOCKING_REDIS_RS,
            _ => &self.library,
        }
    }
}

/// What a front has seen of libraries on other connections.
#[derive(Default)]
pub struct Acquaintances {
    /// The other names and versions that programs have given to GLIDE, newest first. In RESP2 only its manager gives it away.
    glides: RefCell<VecDeque<(String, String)>>,
    /// Those that have asked a gateway for its map. Nothing else tells their cluster clients from their plain ones.
    with_maps: RefCell<BTreeSet<String>>,
}

impl Acquaintances {
    pub fn note_name(&self, session: &Session) {
        if session.name == GLIDES_MANAGER && quirks::is_unknown(&session.library) {
            let glide = (session.library.clone(), session.library_version.clone());
            let glides = &mut self.glides.borrow_mut();
            glides.retain(|known| *known != glide);
            glides.push_front(glide);
            glides.truncate(MOST_NAMES);
        }
    }

    pub fn note_map(&self, Session { library, .. }: &Session) {
        if !library.is_empty() && !self.may_have_map(library) {
            self.with_maps.borrow_mut().insert(library.clone());
        }
    }

    fn may_have_map(&self, library: &str) -> bool {
        let with_maps = self.with_maps.borrow();
        with_maps.len() == MOST_NAMES || with_maps.contains(library)
    }

    /// For a client that may not watch: what it is taken for, and how to avoid being mistaken for that.
    ///
    /// redis-rs reconnects unnoticed as a cluster client, and in RESP3. node-redis's cluster client routes a transaction
    /// anew, and redis-py's health check reconnects.
    pub fn loser_of_watches(&self, connection: &Connection) -> Option<(&'static str, &'static str)> {
        let session = connection.session.borrow();
        let Session { library, library_version, greeting: Greeting { habit, has_name, .. }, .. } = &*session;
        let is = |names| quirks::is_among(library, names);
        let is_cluster = connection.port == Port::Cluster || self.may_have_map(library);
        let is_resp3 = session.protocol == Protocol::Resp3;
        let greets_as_glide = session.name == GLIDES_MANAGER
            || *habit == Habit::AsksRole
            || matches!(habit, Habit::ChecksOnce | Habit::ChecksTwice) && is_resp3
            || is_cluster
                && self.glides.borrow().iter().any(|it| (&it.0, &it.1) == (library, library_version));
        let loser = if library.is_empty() && *habit == Habit::AsksForNotices && is_cluster {
            (
                "this client gives no name and greets as node-redis does, whose cluster client",
                "; if it is not node-redis, send CLIENT SETINFO LIB-NAME with its name",
            )
        } else if library.is_empty() && *habit == Habit::GreetsAsIoredis {
            (
                "this client gives no name and greets as ioredis does, which",
                "; if it is not ioredis, send CLIENT SETINFO LIB-NAME with its name",
            )
        } else if quirks::is_unknown(library) && greets_as_glide {
            (
                "this client greets as GLIDE does, which",
                "; if it is not GLIDE, do not begin with INFO REPLICATION, nor in RESP3 with PING or READONLY",
            )
        } else if is(&[IOREDIS, "iovalkey", "glide"])
            || is(&["redis-rs"]) && (is_cluster || is_resp3)
            || is(&["node-redis"]) && is_cluster
            || is(&["redis-py", "valkey-py"]) && *habit == Habit::ChecksHealth
        {
            ("this client library, as it is set up,", "")
        } else {
            return None;
        };
        match session.always_watches() {
            true => {
                (!has_name).then_some(("this client's name is no part of its greeting, so its library", ""))
            }
            false => Some(loser),
        }
    }
}
