//! What a request looks like on the wire, and what its reply, or the lack of one, means.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use super::connection::Connection;
use super::reply::{self, Reply};
use super::{Attempt, Context, Incidents, NodeIndex, Request, Source, drivers};
use crate::history::{Kind, MILLISECOND, Micros, Outcome, Record, WriteId, record_time};

/// A request redirected more often than this is going round in circles, and pauses before each new try.
const PROMPT_REDIRECTS: u8 = 4;

pub struct Exchange<'a, S> {
    context: Context<'a>,
    pub source: S,
    pub incidents: Incidents,
    /// This thread's slot map: the last one fetched, patched by redirects.
    pub owners: Vec<NodeIndex>,
    /// Requests to send again: when, and to which node if not the slot's owner.
    pub retries: BinaryHeap<Reverse<(Micros, Request, Option<NodeIndex>)>>,
    /// Requests taken from the source that have not ended. Stray reads do not count.
    pub outstanding: usize,
    pub map_in_doubt: bool,
    last_write: WriteId,
}

impl<'a, S: Source> Exchange<'a, S> {
    pub fn new(context: Context<'a>, thread: usize, source: S, owners: Vec<NodeIndex>) -> Self {
        Self {
            context,
            source,
            incidents: Incidents::default(),
            owners,
            retries: BinaryHeap::new(),
            outstanding: 0,
            map_in_doubt: false,
            last_write: WriteId::origin(context.keys.part.index as usize, thread),
        }
    }

    pub fn send(&mut self, request: Request, connection: &mut Connection, now: Micros) {
        let Context { keys, values, tuning, .. } = &self.context;
        if request.asking {
            connection.prepare(&[b"ASKING"], now);
        }
        let write = match request.kind {
            Kind::Load => WriteId::LOADED,
            Kind::Write | Kind::ExpiringWrite => {
                self.last_write = self.last_write.next(now);
                self.last_write
            }
            _ => WriteId::NONE,
        };
        match request.kind {
            _ if keys.zones > 0 => drivers::send(keys, request, write, connection, now),
            Kind::Read | Kind::StrayRead | Kind::Search | Kind::Delete => {
                let asked = self.keys_of(&request);
                let mut command = connection.attempt(request, WriteId::NONE, 1 + asked.len(), now);
                command.argument(match (request.kind, asked.len()) {
                    (Kind::Delete, _) => b"DEL",
                    (_, 1) => b"GET",
                    _ => b"MGET",
                });
                asked.for_each(|key| command.argument(keys.name(key).as_bytes()));
            }
            Kind::Write | Kind::ExpiringWrite | Kind::Load => {
                let expires = request.kind == Kind::ExpiringWrite;
                let mut command = connection.attempt(request, write, if expires { 5 } else { 3 }, now);
                command.argument(b"SET");
                command.argument(keys.name(request.key).as_bytes());
                command.argument_with(values.size(), |output| values.append(request.key, write, output));
                if expires {
                    command.argument(b"PX");
                    command.argument(itoa::Buffer::new().format(tuning.expiry_milliseconds).as_bytes());
                }
            }
        }
    }

    pub fn answered(&mut self, attempt: Attempt, reply: Reply<'_>, node: NodeIndex, now: Micros) {
        let request = attempt.request;
        let keys = self.keys_of(&request);
        match reply {
            Reply::Error(_) if request.kind == Kind::StrayRead => return,
            Reply::Error(text) => return self.refused(attempt, &String::from_utf8_lossy(text), node, now),
            _ if request.kind == Kind::Search => {
                let search = drivers::found(&self.context.keys, &attempt, reply, now);
                search.inspect(|&search| self.source.observe_search(search));
                self.source.observe(record(
                    &attempt,
                    search.map_or(Outcome::Garbled, |_| Outcome::Done),
                    node,
                    now,
                ));
            }
            Reply::Array(count, items) if count == keys.len() && count > 1 => {
                for (key, item) in keys.zip(reply::items(items)) {
                    self.record_answer(&attempt, key, item, node, now);
                }
            }
            _ if keys.len() > 1 => self.source.observe(record(&attempt, Outcome::Garbled, node, now)),
            _ => self.record_answer(&attempt, request.key, reply, node, now),
        }
        self.outstanding -= usize::from(request.kind != Kind::StrayRead);
    }

    /// The connection ended, or was abandoned, before the reply came. Or the reply was `UNKNOWN`.
    pub fn unanswered(&mut self, attempt: Attempt, node: NodeIndex, now: Micros) {
        self.record_doubt(&attempt, node, now);
        if attempt.request.kind != Kind::StrayRead {
            self.retry_later(attempt.request, now);
        }
    }

    pub fn is_overdue(&self, request: &Request, now: Micros) -> bool {
        now > request.due + self.context.tuning.give_up
    }

    pub fn give_up(&mut self, request: Request, now: Micros) {
        self.fail(request, "no answer in time", now);
    }

    fn fail(&mut self, request: Request, reason: &str, now: Micros) {
        if request.kind != Kind::StrayRead {
            let attempt = Attempt { request, write: WriteId::NONE, sent: now };
            self.source.observe(record(
                &attempt,
                Outcome::Failed,
                self.owners[usize::from(request.slot)],
                now,
            ));
            self.incidents.add_error(reason, 1);
            self.outstanding -= 1;
        }
    }

    fn keys_of(&self, request: &Request) -> Range<u32> {
        let key = request.key;
        if request.kind.is_read() { self.context.keys.read_with(key) } else { key..key + 1 }
    }

    fn record_answer(&mut self, attempt: &Attempt, key: u32, reply: Reply<'_>, node: NodeIndex, now: Micros) {
        let garbled = (Outcome::Garbled, attempt.write);
        let (outcome, write) = match (attempt.request.kind, reply) {
            _ if self.context.keys.zones > 0 => {
                drivers::identify(attempt, reply).map_or(garbled, |write| (Outcome::Done, write))
            }
            (Kind::Read | Kind::StrayRead, Reply::Bulk(value)) => {
                self.context.values.identify(key, value).map_or(garbled, |write| (Outcome::Done, write))
            }
            (Kind::Read | Kind::StrayRead, Reply::Nil) | (Kind::Delete, Reply::Integer(0)) => {
                (Outcome::Absent, WriteId::NONE)
            }
            (Kind::Write | Kind::ExpiringWrite | Kind::Load, Reply::Status(b"OK"))
            | (Kind::Delete, Reply::Integer(1)) => (Outcome::Done, attempt.write),
            _ => garbled,
        };
        let record = record(attempt, outcome, node, now);
        self.source.observe(Record { key, write, timed: record.timed && key == record.key, ..record });
    }

    fn record_doubt(&mut self, attempt: &Attempt, node: NodeIndex, now: Micros) {
        if !attempt.request.kind.is_read() {
            self.source.observe(record(attempt, Outcome::Unknown, node, now));
        }
    }

    /// A redirect or a hint to retry promises that nothing was applied. Such an attempt leaves no record,
    /// so a read that sees its value is a wrong answer.
    fn refused(&mut self, attempt: Attempt, text: &str, node: NodeIndex, now: Micros) {
        let request = attempt.request;
        let mut words = text.split(' ');
        match words.next() {
            Some(code @ ("MOVED" | "ASK")) => {
                let Some(target) = words.nth(1).and_then(|target| self.context.topology.named(target, node))
                else {
                    return self.fail(request, "a redirect to no usable address", now);
                };
                self.incidents.redirects += 1;
                let asking = code == "ASK";
                if !asking {
                    self.owners[usize::from(request.slot)] = target;
                    self.map_in_doubt = true;
                }
                if request.redirects < PROMPT_REDIRECTS {
                    let request = Request { redirects: request.redirects + 1, asking, ..request };
                    self.retries.push(Reverse((0, request, Some(target))));
                } else {
                    self.retry_later(request, now);
                }
            }
            Some("TRYAGAIN" | "CLUSTERDOWN" | "LOADING" | "MASTERDOWN") => {
                self.incidents.refusals += 1;
                self.map_in_doubt = true;
                if self.is_overdue(&request, now) {
                    self.fail(request, &text.escape_debug().to_string(), now);
                } else {
                    self.retry_later(request, now);
                }
            }
            Some("UNKNOWN") => {
                self.map_in_doubt = true;
                self.unanswered(attempt, node, now);
            }
            _ => {
                self.record_doubt(&attempt, node, now);
                self.fail(request, &text.escape_debug().to_string(), now);
            }
        }
    }

    /// Pauses in proportion to the wait so far, so that an outage does not multiply the load.
    fn retry_later(&mut self, request: Request, now: Micros) {
        let pause = (now.saturating_sub(request.due) / 4).clamp(MILLISECOND, 40 * MILLISECOND);
        self.retries.push(Reverse((now + pause, Request { redirects: 0, asking: false, ..request }, None)));
    }
}

fn record(attempt: &Attempt, outcome: Outcome, node: NodeIndex, now: Micros) -> Record {
    let Attempt { request: Request { due, key, slot, kind, retried, .. }, write, sent } = *attempt;
    let (due, sent, ended) = (record_time(due), record_time(sent), record_time(now));
    let timed = kind != Kind::StrayRead && outcome != Outcome::Unknown;
    Record { write, key, due, sent, ended, slot, node, kind, outcome, timed, retried }
}
