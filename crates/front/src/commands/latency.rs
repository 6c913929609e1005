//! `LATENCY`. Its one event, `command`, is whatever the slow log holds.

use std::collections::BTreeMap;

use bytes::Bytes;
use tenure_commands::{Rejection, commands};
use tenure_resp::{Reply, Request};

use super::common::{encode, subcommand, unknown_subcommand};
use crate::client::Connection;
use crate::latency::{FIRST_BOUND, Histogram};
use crate::state::Front;

const EVENT: &str = "command";
const MOST_NAMES: usize = 1024;

pub fn answer(front: &Front, connection: &Connection, request: &Request) -> Bytes {
    let (name, arguments) = subcommand(request);
    // The most milliseconds in each second.
    let mut spikes = BTreeMap::<i64, i64>::new();
    for entry in front.slow_log.newest_first.borrow().iter() {
        let most = spikes.entry(entry.unix_seconds as i64).or_default();
        *most = (entry.microseconds as i64 / 1000).max(*most);
    }
    match (&name[..], &arguments[..]) {
        (b"latest", []) => encode(front, connection, |reply| {
            reply.array(spikes.len().min(1));
            if let Some(((&second, &latest), &most)) = spikes.last_key_value().zip(spikes.values().max()) {
                reply.array(4);
                reply.bulk(EVENT);
                [second, latest, most].into_iter().for_each(|number| reply.integer(number));
            }
        }),
        (b"history", [event]) => encode(front, connection, |reply| {
            spikes.retain(|_, _| *event == EVENT.as_bytes());
            reply.array(spikes.len());
            for (second, milliseconds) in spikes {
                reply.array(2);
                reply.integer(second);
                reply.integer(milliseconds);
            }
        }),
        (b"histogram", names) if names.len() <= MOST_NAMES => encode(front, connection, |reply| {
            let is_wanted = |name: &str| {
                names.is_empty() || names.iter().any(|it| it.eq_ignore_ascii_case(name.as_bytes()))
            };
            let all = commands().map(|command| command.name).zip(front.latencies.read());
            let wanted =
                Vec::from_iter(all.filter(|(name, histogram)| histogram.calls() > 0 && is_wanted(name)));
            reply.map(wanted.len());
            wanted.iter().for_each(|(name, histogram)| write_histogram(name, histogram, reply));
        }),
        (b"latest" | b"history" | b"histogram", _) => front.encode_error(Rejection::WrongArity("latency")),
        _ => unknown_subcommand(front, request),
    }
}

/// Each bucket that is not empty has its bound in microseconds, and the count of all up to that.
fn write_histogram(name: &str, histogram: &Histogram, reply: &mut Reply<'_>) {
    reply.bulk(name);
    reply.map(2);
    reply.bulk("calls");
    reply.integer(histogram.calls() as i64);
    reply.bulk("histogram_usec");
    let (used, mut count) = (histogram.buckets.iter().enumerate().filter(|(_, more)| **more > 0), 0);
    reply.map(used.clone().count());
    for (bucket, &more) in used {
        count += more as i64;
        reply.integer(((FIRST_BOUND.as_nanos() as u64) << bucket).div_ceil(1000) as i64);
        reply.integer(count);
    }
}
