//! `CLIENT LIST` and `CLIENT KILL`.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use tenure_commands::{Call, Rejection};
use tenure_host::{Instant, next_turn, now};
use tenure_resp::parse_integer;

use super::access::user_named;
use super::common::{OK, Replied, SYNTAX_ERROR, encode, subcommand};
use crate::client::Connection;
use crate::state::Front;

/// Closing ten thousand sockets in one turn takes long enough for the front to lose its partitions.
const CLOSES_PER_TURN: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Normal,
    Subscriber,
    /// No connection is a primary's or a replica's.
    Replication,
}

/// The connections that meet every condition given.
#[derive(Clone, Default)]
struct Filter {
    ids: Option<FxHashSet<u64>>,
    skipped_id: Option<u64>,
    kind: Option<Kind>,
    user: Option<String>,
    address: Option<String>,
    local_address: Option<String>,
    name: Option<String>,
    library: Option<String>,
    library_version: Option<String>,
    least_age: Duration,
    least_idleness: Duration,
}

impl Filter {
    fn parse(mut self, front: &Front, caller: &Connection, words: &[&[u8]]) -> Result<Filter, Bytes> {
        let positive = |what: &str, word: &[u8]| {
            let number = parse_integer(word).filter(|&number| number > 0).map(|number| number as u64);
            number.ok_or_else(|| front.encode_error(format_args!("ERR {what} should be greater than 0")))
        };
        let mut words = words.iter().peekable();
        while let Some(option) = words.next() {
            let value = words.next().ok_or(SYNTAX_ERROR)?;
            match (&option.to_ascii_lowercase()[..], &value.to_ascii_lowercase()[..]) {
                (b"id", _) => {
                    let ids = self.ids.get_or_insert_default();
                    ids.insert(positive("client-id", value)?);
                    while let Some(id) = words.next_if(|word| parse_integer(word).is_some()) {
                        ids.insert(positive("client-id", id)?);
                    }
                }
                (b"type", b"normal") => self.kind = Some(Kind::Normal),
                (b"type", b"pubsub") => self.kind = Some(Kind::Subscriber),
                (b"type", b"master" | b"primary" | b"replica" | b"slave") => {
                    self.kind = Some(Kind::Replication)
                }
                (b"type", _) => return Err(front.encode_error("ERR Unknown client type")),
                (b"user", _) if *value == b"admin" || user_named(front, value).is_some() => {
                    self.user = text(value)
                }
                (b"user", _) => return Err(front.encode_error("ERR No such user")),
                (b"addr", _) => self.address = text(value),
                (b"laddr", _) => self.local_address = text(value),
                (b"name", _) => self.name = text(value),
                (b"lib-name", _) => self.library = text(value),
                (b"lib-ver", _) => self.library_version = text(value),
                (b"maxage", _) => self.least_age = Duration::from_secs(positive("maxage", value)?),
                (b"idle", _) => self.least_idleness = Duration::from_secs(positive("idle", value)?),
                (b"skipme", b"yes") => self.skipped_id = Some(caller.id),
                (b"skipme", b"no") => self.skipped_id = None,
                _ => return Err(SYNTAX_ERROR),
            }
        }
        Ok(self)
    }

    fn select(&self, front: &Front) -> Vec<Rc<Connection>> {
        let (mut connections, now) = (front.clients.all(), now());
        connections.retain(|connection| self.matches(connection, now));
        connections
    }

    fn matches(&self, connection: &Connection, now: Instant) -> bool {
        let session = connection.session.borrow();
        let is = |wanted: &Option<String>, actual: &dyn ToString| {
            wanted.as_ref().is_none_or(|wanted| *wanted == actual.to_string())
        };
        let kind = if session.subscribed_bytes > 0 { Kind::Subscriber } else { Kind::Normal };
        // One that is ending is gone, unless it is kept by a client that does not read.
        (!connection.is_ending() || is_stuck(connection))
            && self.kind.is_none_or(|wanted| wanted == kind)
            && self.ids.as_ref().is_none_or(|ids| ids.contains(&connection.id))
            && self.skipped_id != Some(connection.id)
            && is(&self.user, &session.user_name())
            && is(&self.address, &connection.ends.remote)
            && is(&self.local_address, &connection.ends.local)
            && is(&self.name, &session.name)
            && is(&self.library, &session.library)
            && is(&self.library_version, &session.library_version)
            && now - connection.opened >= self.least_age
            && connection.idleness(now) >= self.least_idleness
    }
}

fn is_stuck(connection: &Connection) -> bool {
    !connection.is_writable()
}

/// Longer than any label, so that it matches none.
fn text(word: &[u8]) -> Option<String> {
    Some(String::from_utf8_lossy(&word[..word.len().min(1024)]).into_owned())
}

pub async fn list(front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    let (words, now) = (subcommand(call.request()).1, now());
    let filter = Filter::default().parse(front, connection, &words)?;
    let mut text = String::from_iter(filter.select(front).iter().map(|each| each.describe(now)));
    if words.is_empty() {
        text += &front.gateways.describe(now);
    }
    Ok(encode(front, connection, |reply| reply.verbatim(&text)))
}

pub async fn kill(front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    let (caller, words) = (connection.id, subcommand(call.request()).1);
    let filter = match words[..] {
        [] => return Err(front.encode_error(Rejection::WrongArity("client|kill"))),
        [address] => Filter { address: text(address), ..Filter::default() },
        _ => Filter { skipped_id: Some(caller), ..Filter::default() }.parse(front, connection, &words)?,
    };
    let chosen = filter.select(front);
    for some in chosen.chunks(CLOSES_PER_TURN) {
        for each in some {
            if is_stuck(each) { drop(front.clients.close(each)) } else { front.clients.end(each) }
        }
        next_turn().await;
    }
    match (words.len(), chosen.len()) {
        (1, 0) => Err(front.encode_error("ERR No such client")),
        (1, _) => Ok(OK),
        (_, count) => Ok(encode(front, connection, |reply| reply.integer(count as i64))),
    }
}
