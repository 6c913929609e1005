//! Why a request was denied, and the latest such for `ACL LOG`.

use std::collections::VecDeque;

use tenure_commands::{Message, quote};

const MOST_ENTRIES: usize = 128;
/// Like denials that come closer together than this share an entry.
const GROUPING_MS: u64 = 60_000;
/// Of a message that is a script's denial, on its way back to the script's front. No text in UTF-8 begins so.
const CHANNEL: &[u8] = b"\xff\xffdenied";

/// In the order in which they are checked.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Reason {
    Login,
    Command,
    Database,
    Key,
    Channel,
}

impl Reason {
    const ALL: [Reason; 5] = [Reason::Login, Reason::Command, Reason::Database, Reason::Key, Reason::Channel];

    pub fn name(self) -> &'static str {
        ["auth", "command", "database", "key", "channel"][self as usize]
    }
}

#[derive(Clone, PartialEq)]
pub struct Denial {
    pub reason: Reason,
    /// Shortened, and made printable.
    pub object: String,
}

impl Denial {
    pub fn new(reason: Reason, object: &[u8]) -> Denial {
        Denial { reason, object: quote(object).to_string() }
    }

    pub fn explain(&self, user: &str) -> String {
        let Denial { reason, object } = self;
        match reason {
            Reason::Login | Reason::Command => {
                format!("User {user} has no permissions to run the '{object}' command")
            }
            Reason::Database => format!("User {user} has no permissions to access database {object}"),
            _ => format!("User {user} has no permissions to access the '{object}' {}", reason.name()),
        }
    }

    /// For an error, which programs log. It names no key or channel.
    pub fn tell(&self, user: &str) -> String {
        match self.reason {
            Reason::Login | Reason::Command => self.explain(user),
            Reason::Database => "No permissions to access database".into(),
            reason => format!("No permissions to access a {}", reason.name()),
        }
    }

    pub fn to_message(&self) -> Message {
        let payload = [&[self.reason as u8], self.object.as_bytes()].concat();
        Message { is_sharded: false, channel: CHANNEL.into(), payload: payload.into() }
    }

    pub fn in_message(message: &Message) -> Option<Denial> {
        let (&reason, object) = message.payload.split_first().filter(|_| message.channel == CHANNEL)?;
        Some(Denial::new(*Reason::ALL.get(usize::from(reason))?, object))
    }
}

pub struct Entry {
    pub id: u64,
    pub count: u64,
    pub denial: Denial,
    /// `toplevel`, `multi` or `lua`.
    pub context: &'static str,
    pub user: String,
    /// The latest one's line of `CLIENT LIST`.
    pub client: String,
    pub first_ms: u64,
    pub latest_ms: u64,
}

#[derive(Default)]
pub struct Denials {
    /// Latest first.
    pub entries: VecDeque<Entry>,
    next_id: u64,
}

impl Denials {
    pub fn note(&mut self, denial: Denial, context: &'static str, user: &[u8], client: String, now_ms: u64) {
        let user = quote(user).to_string();
        let is_like = |entry: &Entry| {
            (&entry.denial, entry.context, &entry.user) == (&denial, context, &user)
                && entry.latest_ms.abs_diff(now_ms) < GROUPING_MS
        };
        let like = self.entries.iter().position(is_like).and_then(|at| self.entries.remove(at));
        let (id, count, first_ms) =
            like.map_or((self.next_id, 1, now_ms), |it| (it.id, it.count + 1, it.first_ms));
        self.next_id = self.next_id.max(id + 1);
        self.entries.push_front(Entry {
            id,
            count,
            denial,
            context,
            user,
            client,
            first_ms,
            latest_ms: now_ms,
        });
        self.entries.truncate(MOST_ENTRIES);
    }
}
