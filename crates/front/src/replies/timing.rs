//! Recording how long a request took, and what it cost.

use std::cell::LazyCell;
use std::rc::Rc;

use tenure_host::{Instant, latest_reading};
use tenure_orders::{Answer, Answered, Asked, Attribution, Served, Work};
use tenure_resp::Request;

use crate::client::Connection;
use crate::latency::Timing;
use crate::operation::{BriefRead, Operation};
use crate::state::Front;
use crate::state::slow_log::{Entry, abridge};

/// Notes that a client's request has its reply. `request` is what the slow log may show of it.
#[inline]
pub fn note_latency<'a>(
    front: &Front,
    connection: &Connection,
    timing: Timing,
    is_error: bool,
    request: impl FnOnce() -> Option<&'a Request>,
) {
    let microseconds = front.latencies.count(timing, is_error);
    if front.slow_log.takes(microseconds) {
        log_slow_request(front, attribute(connection), timing, microseconds, request());
    }
}

#[cold]
fn attribute(connection: &Connection) -> Attribution {
    Rc::new(connection.client().into())
}

/// S220, for an order that another front has sent to this node's owner. A node has counted its own clients' already.
#[inline(always)]
pub fn note_served(
    front: &Front,
    served: Served<'_>,
    taken_at: Instant,
    is_from_gateway: bool,
    whose: impl FnOnce() -> Attribution,
) {
    let Some(command) = served.asked.command() else { return };
    let (timing, client) = (Timing::since(taken_at, command), LazyCell::new(whose));
    // One command makes any number of listings.
    let microseconds = if is_from_gateway && !matches!(served.asked, Asked::Work(Work::Listing(_))) {
        front.counters.commands.add();
        front.counters.request_bytes.add_bytes(served.asked.bytes());
        front.counters.reply_bytes.add_bytes(served.reply_bytes);
        front.latencies.count(timing, served.is_error)
    } else {
        latest_reading().0.saturating_sub(taken_at.0) / 1000
    };
    if front.slow_log.takes(microseconds) {
        log_slow_request(front, client.clone(), timing, microseconds, served.asked.request().as_ref());
    }
    if front.costs.are_wanted() {
        front.costs.weigh(served, || Some(client.clone()));
    }
}

/// For the answers of this node's own owner, before they are settled.
#[inline]
pub fn weigh_answers(front: &Front, batch: &[Answered<Operation>]) {
    if front.costs.are_wanted() {
        for Answered { ordered, answer } in batch {
            let Answer::Reply(reply) = answer else { continue };
            let served = ordered.made.served(&ordered.order, reply);
            front.costs.weigh(served, || ordered.client().map(|client| attribute(client)));
        }
    }
}

/// As [`weigh_answers`].
#[inline]
pub fn weigh_gets(front: &Front, batch: &[BriefRead]) {
    if front.costs.are_wanted() {
        for get in batch {
            let served = get.served(get.reply.as_deref().map_or(0, <[u8]>::len));
            front.costs.weigh(served, || Some(attribute(&get.reader.connection)));
        }
    }
}

/// Without the `request`, only the command's name is logged.
#[cold]
fn log_slow_request(
    front: &Front,
    client: Attribution,
    timing: Timing,
    microseconds: u64,
    request: Option<&Request>,
) {
    let entry = Entry {
        id: 0,
        unix_seconds: front.backend.time_ms() / 1000,
        microseconds,
        arguments: request.map_or_else(|| vec![timing.command().name.to_uppercase().into()], abridge),
        client,
    };
    front.slow_log.add(entry);
}
