//! What a front needs to know of a blocking command. No command waits in a store: one that finds nothing says so, and its
//! front tries it again.

use std::time::Duration;

use bytes::Bytes;
use tenure_resp::{Reply, Request};

use crate::Call;
use crate::key_positions::Keys;
use crate::keyed::arguments::timeout_ms;
use crate::keyed::stream::read::{RETRY_MS, Reading};

/// Begins the reply of a command that found nothing. For `XREAD`, the id after which it read each stream follows.
pub const WOULD_WAIT: &str = "-WOULDWAIT";

/// What a waiter wants of a key. Waiters that want the same can be woken in turn, until one finds nothing.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Want {
    Element,
    Member,
    /// For this group.
    Entry(Bytes),
    /// It takes nothing away, so all such waiters are woken together.
    Look,
}

pub struct Wait {
    pub timeout: Option<Duration>,
    /// It waits for this many of the call's keys, from the first.
    pub key_count: usize,
    pub want: Want,
}

impl Call {
    /// `None` if it never waits, or is malformed.
    pub fn wait(&self) -> Option<Wait> {
        let (command, request) = (Some(self.command()).filter(|command| command.blocks)?, self.request());
        let (ms, want) = if matches!(command.keys, Keys::Streams(_)) {
            let reading = Reading::parse(request, command.name == "xreadgroup").ok()?;
            let group = reading.group.map(|(group, _)| Bytes::copy_from_slice(group));
            (reading.timeout_ms?, group.map_or(Want::Look, Want::Entry))
        } else {
            let at = if command.keys == Keys::Counted(2) { 1 } else { request.argument_count() - 1 };
            let want = if command.group == "list" { Want::Element } else { Want::Member };
            (timeout_ms(request.argument(at)).ok()?, want)
        };
        let key_count = if command.keys == Keys::FirstTwo { 1 } else { self.key_count() };
        Some(Wait { timeout: (ms > 0).then(|| Duration::from_millis(ms)), key_count, want })
    }

    /// What to try after a reply that began with [`WOULD_WAIT`]. It is a copy, and `$` means what it did the first time.
    pub fn after(&self, would_wait: &[u8]) -> Call {
        let mut arguments = Vec::from_iter(self.request().arguments_from(0));
        let ids = Vec::from_iter(would_wait.trim_ascii_end().split(|&byte| byte == b' ').skip(1));
        arguments[1..].iter_mut().rev().zip(ids.into_iter().rev()).for_each(|(argument, id)| *argument = id);
        let retry = RETRY_MS.to_string();
        if !would_wait.is_empty()
            && let Some(Wait { timeout, key_count, want: Want::Entry(_) }) = self.wait()
            && timeout != Some(Duration::from_millis(RETRY_MS))
        {
            let streams = arguments.len() - 2 * key_count - 1;
            arguments.splice(streams..streams, [b"BLOCK", retry.as_bytes()]);
        }
        Call::new(Request::from_arguments(&arguments)).expect("it is the same command")
    }
}

pub(crate) fn would_wait(ids: impl Iterator<Item = impl std::fmt::Display>, reply: &mut Reply<'_>) {
    reply.raw(WOULD_WAIT.as_bytes());
    ids.for_each(|id| reply.raw(format!(" {id}").as_bytes()));
    reply.raw(b"\r\n");
}
