use std::fmt::Write;

use bytes::Bytes;
use tenure_resp::{Reply, Request, key_slot, parse_integer};

use crate::command::{Action, Uses};
use crate::key_positions::Keys;
use crate::keyed::{apply, set};
use crate::lookup::find_subcommand;
use crate::{Access, Command, Keyspace, Scope, ServerCommand, find_command};

/// How much of a client's input an error quotes.
const QUOTED_BYTES: usize = 128;
const LIGHT_ARGUMENTS: usize = 16;
/// What a command may keep about each of its arguments while it runs.
const ARGUMENT_BYTES: usize = 64;
/// No value is longer.
const LARGEST_OFFSET: i64 = 4 << 20;

/// Why a request cannot be run at all. Displays as the error reply; inside `MULTI`, it dooms the transaction.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("ERR unknown command {0}")]
    UnknownCommand(Box<str>),
    #[error("ERR unknown subcommand {0}")]
    UnknownSubcommand(Box<str>),
    #[error("ERR wrong number of arguments for '{0}' command")]
    WrongArity(&'static str),
    #[error("CROSSSLOT Keys in request don't hash to the same slot")]
    CrossSlot,
    #[error(
        "ERR only FUNCTION and CONFIG change the cluster's catalog; use the tenure of the cluster's release"
    )]
    Catalog,
}

impl Rejection {
    #[cold]
    fn unknown_command(request: &Request) -> Rejection {
        let mut text = format!("'{}', with args beginning with: ", quote(request.argument(0)));
        let limit = text.len() + QUOTED_BYTES;
        for argument in request.arguments_from(1) {
            if text.len() >= limit {
                break;
            }
            write!(text, "'{}' ", quote(argument)).expect("a string grows");
        }
        Rejection::UnknownCommand(text.into())
    }

    /// For a request whose second argument is not a subcommand of its first.
    pub fn unknown_subcommand(request: &Request) -> Rejection {
        Rejection::UnknownSubcommand(format!("'{}'", quote(request.argument(1))).into())
    }
}

/// The start of a client's argument, made printable.
pub fn quote(argument: &[u8]) -> impl std::fmt::Display {
    argument[..argument.len().min(QUOTED_BYTES)].escape_ascii()
}

/// A request for a known command, with an acceptable number of arguments.
#[derive(Clone)]
pub struct Call {
    command: &'static Command,
    request: Request,
    /// Every layer asks for these.
    key_count: u32,
    first_key: u16,
    access: Access,
    /// Its keys have been renamed, by [`Self::in_database`].
    pub(crate) is_in_database: bool,
}

impl Call {
    #[inline(always)]
    pub fn new(request: Request) -> Result<Call, Rejection> {
        match find_command(request.argument(0)) {
            Some(container @ Command { action: Action::Container, .. }) if request.argument_count() > 1 => {
                Call::of_subcommand(container, request)
            }
            Some(command) if command.accepts(request.argument_count()) => Ok(Call::of(command, request)),
            Some(command) => Err(Rejection::WrongArity(command.name)),
            None => Err(Rejection::unknown_command(&request)),
        }
    }

    #[inline(always)]
    fn of(command: &'static Command, request: Request) -> Call {
        let key_count = command.keys.count(&request, 0);
        let access = match command.action {
            Action::Keyed(..) if matches!(command.keys, Keys::FirstAndStore(_)) && key_count == 1 => {
                Access::Read
            }
            Action::Keyed(access, _) => access,
            Action::Set => set::access(&request),
            Action::Server(_) | Action::Container => Access::Read,
        };
        let first_key = command.keys.position(&request, 0, 0) as u16;
        Call { command, request, key_count: key_count as u32, first_key, access, is_in_database: false }
    }

    #[inline(never)]
    fn of_subcommand(container: &'static Command, request: Request) -> Result<Call, Rejection> {
        match find_subcommand(container, request.argument(1)) {
            Some(command) if command.accepts(request.argument_count()) => Ok(Call::of(command, request)),
            Some(command) => Err(Rejection::WrongArity(command.name)),
            None => Err(Rejection::unknown_subcommand(&request)),
        }
    }

    #[inline]
    pub fn command(&self) -> &'static Command {
        self.command
    }

    /// For a server command with subcommands, which otherwise checks them only when it runs.
    pub fn check_subcommand(&self) -> Result<(), Rejection> {
        Call::of_subcommand(self.command, self.request.clone()).map(drop)
    }

    /// As [`Self::command`], but a server command's subcommand if the table has it.
    pub fn exact_command(&self) -> &'static Command {
        let name = self.request.arguments_from(1).next().filter(|_| self.server_command().is_some());
        name.and_then(|name| find_subcommand(self.command, name)).unwrap_or(self.command)
    }

    #[inline]
    pub fn request(&self) -> &Request {
        &self.request
    }

    #[inline]
    pub fn is_get(&self) -> bool {
        find_command(b"get").is_some_and(|get| std::ptr::eq(self.command, get))
    }

    /// Whether it deletes its keys unread, and does nothing with those that are absent.
    pub fn only_deletes(&self) -> bool {
        matches!(self.command.name, "del" | "unlink")
    }

    /// `None` for a keyed command.
    #[inline]
    pub fn server_command(&self) -> Option<ServerCommand> {
        if let Action::Server(command) = self.command.action { Some(command) } else { None }
    }

    /// At least one for a keyed command.
    #[inline]
    pub fn key_count(&self) -> usize {
        self.key_count as usize
    }

    #[inline(always)]
    fn key_position(&self, key: usize) -> usize {
        if key == 0 { self.first_key.into() } else { self.command.keys.position(&self.request, 0, key) }
    }

    #[inline(always)]
    pub fn key(&self, key: usize) -> &[u8] {
        self.request.argument(self.key_position(key))
    }

    /// The key as an owned slice of the request; nothing is copied.
    #[inline]
    pub fn key_bytes(&self, key: usize) -> Bytes {
        self.request.argument_bytes(self.key_position(key))
    }

    /// The slot that all the keys share. The call must have keys.
    #[inline(always)]
    pub fn slot(&self) -> Result<u16, Rejection> {
        let slot = key_slot(self.key(0));
        let shared = (1..self.key_count()).all(|key| key_slot(self.key(key)) == slot);
        if shared { Ok(slot) } else { Err(Rejection::CrossSlot) }
    }

    #[inline]
    pub fn access(&self) -> Access {
        self.access
    }

    /// If not, the key's kind and deadline are enough.
    pub fn needs_value(&self, key: usize) -> bool {
        match (self.command.action, self.command.uses) {
            (Action::Set, _) => set::needs_value(&self.request),
            (_, Uses::Presence) => false,
            (_, Uses::Source) => key == 0,
            (_, Uses::Declared) => apply::last_read(&self.request).is_some_and(|last| key <= last),
            _ => true,
        }
    }

    /// Whether it is quick whenever its keys' values are short. Any other call should run in a
    /// [`Sequence`](crate::Sequence).
    #[inline]
    pub fn is_light(&self) -> bool {
        self.request.argument_count() <= LIGHT_ARGUMENTS
            && !matches!(
                self.command.uses,
                Uses::ValueAmplified | Uses::Source | Uses::Counted | Uses::Declared
            )
    }

    /// Roughly what it is about to allocate, as far as the request tells.
    pub(crate) fn expected_bytes(&self) -> usize {
        let offset = (self.command.name == "setrange").then(|| parse_integer(self.request.argument(2)));
        let offset = offset.flatten().map_or(0, |offset| offset.clamp(0, LARGEST_OFFSET) as usize);
        offset + self.request.argument_count() * ARGUMENT_BYTES
    }

    /// Runs a [light](Self::is_light) keyed command, and appends exactly one reply.
    #[inline]
    pub fn execute(&self, keys: &mut impl Keyspace, reply: &mut Reply<'_>) {
        debug_assert!(self.is_light());
        let mut scope = Scope::new(keys, 0);
        self.execute_in(&mut scope, reply);
        if let Some(mut unwritten) = scope.unwritten {
            while unwritten.write_next(keys, reply) {}
        }
    }

    #[inline]
    pub(crate) fn execute_in(&self, keys: &mut Scope<'_>, reply: &mut Reply<'_>) {
        let start = reply.position();
        let outcome = match self.command.action {
            Action::Keyed(_, handler) => handler(&self.request, keys, reply),
            Action::Set => set::set(&self.request, keys, reply),
            Action::Server(_) | Action::Container => {
                unreachable!("{} is not a keyed command", self.command.name)
            }
        };
        if let Err(failure) = outcome {
            debug_assert!(
                keys.events.as_ref().is_none_or(|told| told.is_empty()),
                "S88: it failed after an event"
            );
            keys.unwritten = None;
            reply.rewind(start);
            reply.error(failure);
        }
    }
}
