//! What a client has told its connection: who it is, its protocol, and its open transaction.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use tenure_commands::{Call, Database};
use tenure_orders::Transaction;
use tenure_resp::Protocol;
use tenure_scripts::Precompiled;
use tenure_users::{Denial, Rights, User};

use super::greeting::Greeting;
use super::quirks::Quirks;

const TOO_LARGE: &str =
    "ERR a transaction is limited to 16 MiB, 131072 commands and 65536 keys, watched ones included";
/// The memory that a command or a key takes beyond its bytes. It does not count towards the limits.
const ITEM_BYTES: usize = 128;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Role {
    /// Has yet to log in.
    #[default]
    Anonymous,
    /// Each of its commands is checked.
    Restricted,
    /// It may use all data, so only its server commands are.
    Whole,
}

#[derive(Default)]
pub struct Session {
    pub role: Role,
    pub user: Option<Arc<User>>,
    /// Of its last long check: where that request ends, by which rights, and what they deny. See `commands::checking`.
    pub verdict: Option<(u64, Arc<Rights>, Option<Denial>)>,
    pub protocol: Protocol,
    pub database: Database,
    pub transaction: Pending,
    /// What the front holds for its subscriptions, and for a command that is blocked.
    pub subscribed_bytes: usize,
    pub waiting_bytes: usize,
    pub name: String,
    pub library: String,
    pub library_version: String,
    pub(super) quirks: Quirks,
    pub(super) greeting: Greeting,
    /// Wants to be told where the slots went when the node leaves. See `leaving`.
    pub awaits_announcement: bool,
}

impl Session {
    /// For `RESET`. The library is the same as before.
    pub fn reset(&mut self) {
        let Session { library, library_version, quirks, greeting, .. } = std::mem::take(self);
        *self = Session { library, library_version, quirks, greeting, ..Session::default() };
        self.set_name(String::new());
    }

    pub fn user_name(&self) -> &str {
        self.user.as_deref().map_or("default", User::name)
    }

    /// Its user's rights, if they keep it from any data.
    pub fn restrictions(&self) -> Option<Arc<Rights>> {
        self.user.as_ref().filter(|_| self.role == Role::Restricted).map(|user| user.rights.clone())
    }

    /// Whether a keyed command is taken as it is.
    #[inline]
    pub fn is_plain(&self) -> bool {
        self.role == Role::Whole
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
    /// A `WATCH` failed, so not all that the client means to watch is watched.
    pub is_watch_broken: bool,
    /// The slots of `WATCH` commands that were refused. A transaction on another cannot be theirs.
    pub unwatched_slots: BTreeSet<u16>,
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

    /// S71.
    pub fn is_spoiled(&self) -> bool {
        self.is_watch_broken
            || self.unwatched_slots.iter().any(|&slot| self.slot.is_none_or(|own| own == slot))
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
