//! Keyspace notifications: what they are, and which are wanted.
//!
//! S88: each handler [tells](crate::Scope::tell) its own events, in Valkey's order. Nothing infers one from a command's name.

use std::borrow::Cow;
use std::fmt;

use tenure_collections::Expiry;

use crate::{Database, Message};

/// In the order in which Valkey shows them. `A` stands for the first ten.
const LETTERS: &[u8] = b"g$lshzxetdnKEm";
const ALL: u16 = (1 << 10) - 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Event {
    /// Its letter in the setting.
    class: u8,
    name: &'static str,
}

impl Event {
    pub const NEW: Event = Event { class: b'n', name: "new" };
    pub const EXPIRED: Event = Event { class: b'x', name: "expired" };
    pub const DEL: Event = Event::generic("del");
    pub const EXPIRE: Event = Event::generic("expire");
    pub const FIELDS_EXPIRED: Event = Event::hash("hexpired");

    pub const fn generic(name: &'static str) -> Event {
        Event { class: b'g', name }
    }

    pub const fn string(name: &'static str) -> Event {
        Event { class: b'$', name }
    }

    pub const fn list(name: &'static str) -> Event {
        Event { class: b'l', name }
    }

    pub const fn set(name: &'static str) -> Event {
        Event { class: b's', name }
    }

    pub const fn hash(name: &'static str) -> Event {
        Event { class: b'h', name }
    }

    pub const fn sorted(name: &'static str) -> Event {
        Event { class: b'z', name }
    }

    pub const fn stream(name: &'static str) -> Event {
        Event { class: b't', name }
    }
}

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

    /// Whether any may come of a deadline's passing.
    pub fn include_expiry(self) -> bool {
        [Event::EXPIRED, Event::FIELDS_EXPIRED].iter().any(|event| self.has(event.class))
    }

    /// Whether those of an overwrite depend on what the key held.
    pub fn need_old_values(self) -> bool {
        self.include_expiry() || [Event::NEW, Event::DEL].iter().any(|event| self.has(event.class))
    }

    pub fn of_expiry(self, expiry: Expiry, stored_key: &[u8]) -> impl Iterator<Item = Message> {
        let events: &[Event] = match expiry {
            Expiry::Key => &[Event::EXPIRED],
            Expiry::SomeFields => &[Event::FIELDS_EXPIRED],
            Expiry::LastFields => &[Event::FIELDS_EXPIRED, Event::DEL],
            Expiry::FieldsThenKey => &[Event::FIELDS_EXPIRED, Event::EXPIRED],
        };
        events.iter().flat_map(move |&event| self.messages(event, stored_key))
    }

    fn has(self, letter: u8) -> bool {
        bit(letter).is_some_and(|bit| self.0 & bit != 0)
    }

    pub(crate) fn messages(
        self,
        Event { class, name }: Event,
        stored_key: &[u8],
    ) -> impl Iterator<Item = Message> {
        let ((database, key), event) = (Database::of(stored_key), name.as_bytes());
        let kinds = [(b'K', "keyspace", key, event), (b'E', "keyevent", event, key)].into_iter();
        let is_wanted = self.has(class) && database != Database::SYSTEM;
        kinds.filter(move |kind| is_wanted && self.has(kind.0)).map(move |(_, kind, name, payload)| Message {
            is_sharded: false,
            channel: [format!("__{kind}@{}__:", database.number()).as_bytes(), name].concat().into(),
            payload: payload.to_vec().into(),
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
