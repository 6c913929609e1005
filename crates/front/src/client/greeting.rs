//! Fingerprints: what a connection's first requests show of its library. No other file looks at them.
//!
//! They tell which clients may watch (S70). They also give some clients the name that they leave out: iovalkey
//! and ioredis 5.4 declare none, go-redis and redis-rs may be told not to, and redis-rs declares one for both its clients.
//!
//! Libraries ignore the errors that their greetings get. So what a request declares counts even if it is refused.

use tenure_commands::ServerCommand::{self, Auth, Client, Hello, Info, Ping, ReadMode, Select};
use tenure_resp::Request;

use super::quirks::{self, BLOCKING_REDIS_RS, IOREDIS, NAMELESS_GO_REDIS, NAMELESS_REDIS_RS, Quirks};
use super::{Connection, Session};

const WATCHERS_PREFIX: &str = "watch:";
/// Of a library's name. Only its start is ever compared.
const LIBRARY_BYTES: usize = 32;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Habit {
    #[default]
    Unknown,
    /// A `PING` before the greeting, as from redis-py's health check.
    ChecksHealth,
    /// A `PING` after it.
    ChecksOnce,
    /// Two, as from redis-rs's blocking cluster client.
    ChecksTwice,
    /// As GLIDE's plain client does.
    AsksRole,
    /// As redis-py and node-redis do.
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
    library: String,
    has_version: bool,
    /// As go-redis's does, whatever its options.
    begins_with_lower_hello: bool,
    /// As redis-rs's cluster client does, whatever its options. Tenure's tools check only before they log in.
    checks_after_login: bool,
    /// The client has asked for a name that begins with `watch:`.
    always_watches: bool,
    /// It has given its library such a name.
    library_watches: bool,
    /// Whether that name came in it, and so is repeated at a reconnection. A program's own command is not.
    has_name: bool,
}

impl Greeting {
    fn note_declarations(&mut self, command: ServerCommand, request: &Request, earlier: u64) {
        let is = |word: &[u8], text: &str| word.eq_ignore_ascii_case(text.as_bytes());
        match (command, &Vec::from_iter(request.arguments_from(1).take(6))[..]) {
            (Client, &[option, name]) | (Hello, &[_, option, name, ..] | &[_, _, _, _, option, name])
                if is(option, "setname") && name.starts_with(WATCHERS_PREFIX.as_bytes()) =>
            {
                self.always_watches = true;
                // Libraries give the name before their version, and before the requests that show their habits.
                self.has_name |=
                    earlier == self.requests && !self.has_version && self.habit == Habit::Unknown;
            }
            (Client, &[option, field, text]) if is(option, "setinfo") && !text.is_empty() => {
                self.has_version |= is(field, "lib-ver");
                if is(field, "lib-name") {
                    // redis-rs has no option for a client's name, but has one for its own.
                    let declared = text.strip_prefix(WATCHERS_PREFIX.as_bytes());
                    self.library_watches = declared.is_some();
                    self.always_watches |= self.library_watches;
                    let text = declared.filter(|rest| !rest.is_empty()).unwrap_or(text);
                    // The greeting is still going on.
                    self.has_name |= self.always_watches && self.library.is_empty();
                    self.library = String::from_utf8_lossy(&text[..text.len().min(LIBRARY_BYTES)]).into();
                }
            }
            _ => {}
        }
    }

    fn full_library(&self) -> &str {
        match self.habit {
            Habit::GreetsAsIoredis if self.library.is_empty() => IOREDIS,
            Habit::ChecksTwice if self.is(&["redis-rs"]) => BLOCKING_REDIS_RS,
            _ if self.library.is_empty() && self.begins_with_lower_hello => NAMELESS_GO_REDIS,
            _ if self.library.is_empty() && self.checks_after_login => NAMELESS_REDIS_RS,
            _ => &self.library,
        }
    }

    fn is(&self, libraries: &[&str]) -> bool {
        quirks::is_among(&self.library, libraries)
    }

    /// Only a request that is no part of a greeting ends the greeting. Time does not, since either end may stand still
    /// between two of its steps.
    fn note_habit(&mut self, command: ServerCommand, request: &Request, earlier: u64) {
        if earlier != self.requests
            || !matches!(command, Auth | Client | Hello | Info | Ping | ReadMode | Select)
        {
            return;
        }
        self.requests += 1;
        self.begins_with_lower_hello |= earlier == 0 && request.argument(0) == b"hello";
        self.checks_after_login &= command != Auth;
        self.checks_after_login |= matches!(request.argument(0), b"PING" | b"READONLY");
        self.habit = match (self.habit, &Vec::from_iter(request.arguments_from(0).take(3))[..]) {
            (Habit::Unknown, [b"PING"]) if earlier == 0 => Habit::ChecksHealth,
            (Habit::Unknown, [b"info"] | [b"client", b"MAINT_NOTIFICATIONS", _] | [b"hello", _, b"AUTH"]) => {
                Habit::GreetsAsIoredis
            }
            (Habit::Unknown, [b"ping"]) => Habit::PingsInLowerCase,
            (Habit::Unknown, [b"CLIENT", b"MAINT_NOTIFICATIONS", _]) => Habit::AsksForNotices,
            (Habit::Unknown, [b"INFO", b"REPLICATION"]) => Habit::AsksRole,
            (Habit::Unknown, [b"PING" | b"READONLY"]) => Habit::ChecksOnce,
            (Habit::ChecksOnce, [b"PING"]) => Habit::ChecksTwice,
            _ => return,
        };
    }
}

impl Connection {
    /// For a server command that has just been read, whether or not it may run.
    pub fn note_greeting(&self, command: ServerCommand, request: &Request) {
        let (earlier, session) = (self.output.borrow().next_ticket(), &mut *self.session.borrow_mut());
        if earlier == session.greeting.requests || matches!(command, Client | Hello) {
            session.greeting.note_declarations(command, request, earlier);
            session.greeting.note_habit(command, request, earlier);
            session.quirks = Quirks::of(session.greeting.full_library());
        }
    }
}

impl Session {
    pub fn set_name(&mut self, name: String) {
        self.greeting.always_watches = name.starts_with(WATCHERS_PREFIX) || self.greeting.library_watches;
        self.name = name;
    }

    /// Whether the client has declared, by its name, that it watches for every transaction.
    pub fn always_watches(&self) -> bool {
        self.greeting.always_watches
    }

    /// S70. For a client that may not watch: what it is taken for.
    pub fn loser_of_watches(&self) -> Option<&'static str> {
        let greeting = &self.greeting;
        // redis-py's health check reconnects unnoticed. So does redis-rs's manager, which greets as its plain client does.
        let reports_lost_watches = greeting.is(&["go-redis"])
            || greeting.is(&["redis-py", "valkey-py"]) && greeting.habit != Habit::ChecksHealth;
        let loser = match greeting.habit {
            _ if reports_lost_watches => return None,
            _ if !greeting.library.is_empty() => "this client library, as it is set up,",
            Habit::AsksForNotices => "this client gives no library name and greets as node-redis does, which",
            Habit::GreetsAsIoredis => "this client gives no library name and greets as ioredis does, which",
            _ => return None,
        };
        match (greeting.always_watches, greeting.has_name) {
            (true, true) => None,
            (true, false) => Some("this client's name is no part of its greeting, so its library"),
            (false, _) => Some(loser),
        }
    }
}
