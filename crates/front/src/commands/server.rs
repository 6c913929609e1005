//! Commands about the node.

use std::fmt::Write;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_commands::{Call, Database, Events, Pattern, Rejection, ServerCommand};
use tenure_orders::{Step, Transaction, Work};
use tenure_resp::{Limits, Reply, Request, parse_integer};

use super::common::{OK, Replied, encode, is, subcommand, unknown_subcommand};
use super::map_forms::host_and_port;
use super::totals;
use crate::client::{Connection, Port};
use crate::heat::Hottest;
use crate::metrics;
use crate::routing::catalog;
use crate::routing::{MALFORMED_REPLY, ask};
use crate::state::Front;
use crate::state::catalog::EVENTS;
use crate::state::slow_log;

/// The Redis version whose protocol this is, for clients that choose features by it.
pub const COMPATIBLE_VERSION: &str = "7.2.4";
const HOTTEST_SHOWN: usize = 10;
const TIME_PATIENCE: Duration = Duration::from_secs(2);

/// The commands whose replies depend on the request alone.
pub fn answer_stateless(
    connection: &Connection,
    command: ServerCommand,
    request: &Request,
    reply: &mut Reply<'_>,
) {
    tenure_commands::answer_stateless(
        command,
        request,
        connection.session.borrow().database,
        || unreachable!("TIME must be confirmed"),
        reply,
    );
}

/// `TIME`. Clients make deadlines of it, so it counts a pause of this machine (S11).
pub async fn time(front: &Rc<Front>, connection: &Connection, _: &Call) -> Replied {
    if front.config.is_gateway() {
        // Only a store can confirm it.
        let work = Work::Transaction(Transaction::new(Vec::new(), vec![Step::Time]).into());
        let answer = ask(front, 0, work).await?;
        let time = answer.as_array().and_then(|steps| steps.first()?.as_array()).ok_or(MALFORMED_REPLY)?;
        return Ok(encode(front, connection, |reply| {
            reply.array(time.len());
            time.iter().for_each(|part| reply.bulk_or_null(part.as_bytes().map(|part| &part[..])));
        }));
    }
    let time = front.backend.confirmed_time_us(TIME_PATIENCE).await;
    let time = time.map_err(|error| front.encode_error(format_args!("TRYAGAIN {error}")))?;
    Ok(encode(front, connection, |reply| tenure_commands::answer_time(time, reply)))
}

const MOST_PATTERNS: usize = 128;

/// Only `notify-keyspace-events` can be set, and it is the cluster's.
pub async fn config(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call) -> Replied {
    let request = call.request();
    if is(request, 1, "set") {
        let mut arguments = request.arguments_from(2).collect();
        let deadline_ms = catalog::take_deadline(&mut arguments);
        if arguments.len() != 2 || !is(request, 2, EVENTS) {
            return Err(front.encode_error(
                "ERR settings cannot be changed while running: restart the node with other flags",
            ));
        }
        let events = Events::parse(request.argument(3)).ok_or_else(|| {
            front.encode_error(format_args!(
                "ERR CONFIG SET failed (possibly related to argument '{EVENTS}') - Invalid event class character. Use 'Ag$lshzxeKEtmdn'."
            ))
        })?;
        return crate::news::set_events(front, connection, deadline_ms, events).await.map(|()| OK);
    }
    let names_events =
        |text: &[u8]| Pattern::new(&text.to_ascii_lowercase()).is_ok_and(|it| it.matches(EVENTS.as_bytes()));
    let is_wanted = request.arguments_from(2).take(MOST_PATTERNS).any(names_events);
    let events = if is_wanted { catalog::current(front).await?.events } else { Events::default() };
    Ok(encode(front, connection, |reply| report_settings(front, request, events, reply)))
}

fn report_settings(front: &Front, request: &Request, events: Events, reply: &mut Reply<'_>) {
    if !is(request, 1, "get") {
        return reply.error(Rejection::unknown_subcommand(request));
    }
    let patterns = request.arguments_from(2).map(|text| Pattern::new(&text.to_ascii_lowercase()));
    let mut settings = [
        ("appendfsync", "always".to_owned()),
        ("appendonly", "yes".to_owned()),
        ("cluster-require-full-coverage", "no".to_owned()),
        ("databases", Database::COUNT.to_string()),
        ("maxclients", front.config.max_clients.to_string()),
        ("maxmemory-policy", "noeviction".to_owned()),
        (EVENTS, events.to_string()),
        ("proto-max-bulk-len", front.config.max_value_bytes.to_string()),
        ("client-query-buffer-limit", Limits::DEFAULT.request_bytes.to_string()),
        ("save", String::new()),
        ("slowlog-log-slower-than", front.config.slowlog_threshold.as_micros().to_string()),
        ("slowlog-max-len", slow_log::MOST_ENTRIES.to_string()),
        ("timeout", "0".to_owned()),
    ]
    .map(|setting| (false, setting));
    if patterns.len() == 0 {
        return reply.error(Rejection::WrongArity("config|get"));
    }
    if patterns.len() > MOST_PATTERNS {
        return reply.error(format_args!("ERR at most {MOST_PATTERNS} patterns can be given"));
    }
    for pattern in patterns.flatten() {
        settings.iter_mut().for_each(|(wanted, (name, _))| *wanted |= pattern.matches(name.as_bytes()));
    }
    reply.map(settings.iter().filter(|(wanted, _)| *wanted).count());
    for (_, (name, value)) in settings.iter().filter(|(wanted, _)| *wanted) {
        reply.bulk(name);
        reply.bulk(value);
    }
}

pub async fn info(front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    let config = &front.config;
    let is_cluster = connection.port == Port::Cluster;
    let has_map = is_cluster || config.is_gateway() && !connection.session.borrow().has_selected();
    let port =
        if config.is_gateway() { connection.ends.local.port() } else { host_and_port(&config.advertise).1 };
    let mut fields = vec![
        ("Server", "redis_version", COMPATIBLE_VERSION.to_owned()),
        ("Server", "server_name", "tenure".to_owned()),
        ("Server", "tenure_version", env!("CARGO_PKG_VERSION").to_owned()),
        ("Server", "redis_mode", if is_cluster { "cluster" } else { "standalone" }.to_owned()),
        ("Server", "arch_bits", usize::BITS.to_string()),
        ("Server", "run_id", front.config.id.to_string()),
        ("Server", "pool_id", format!("{:032x}", front.layout.pool_id)),
        ("Server", "tcp_port", port.to_string()),
        ("Server", "threads", config.threads.to_string()),
        ("Server", "uptime_in_seconds", front.started.elapsed().as_secs().to_string()),
        ("Memory", "maxmemory_policy", "noeviction".to_owned()),
        ("Persistence", "loading", "0".to_owned()),
        ("Replication", "role", "master".to_owned()),
        ("Replication", "connected_slaves", "0".to_owned()),
        ("Cluster", "cluster_enabled", u8::from(has_map).to_string()),
    ];
    fields
        .extend(front.backend.nodes_needed().map(|share| ("Cluster", "nodes_needed", format!("{share:.4}"))));
    let readings = metrics::read(front);
    fields.extend(readings.iter().map(|reading| (reading.section, reading.name, reading.value.to_string())));
    if let Some(keys) = readings.iter().find(|reading| reading.name == "checkpointed_keys") {
        fields.push(("Keyspace", "db0", totals::keyspace(keys.value)));
    }
    let hottest = front.heat.hottest(HOTTEST_SHOWN);
    if let Some((slot, rate)) = hottest.slots.first() {
        fields.push(("Hotkeys", "hottest_slot", format!("slot={slot},requests_per_second={rate}")));
    }

    let mut wanted = call.request().arguments_from(1).map(<[u8]>::to_ascii_lowercase).collect::<Vec<_>>();
    let wants = |names: &[&str]| names.iter().any(|name| wanted.iter().any(|each| each == name.as_bytes()));
    let command_stats = match wants(&["all", "everything", "commandstats"]) {
        true => metrics::command_stats(front),
        false => Vec::new(),
    };
    fields.extend(command_stats.iter().map(|(name, value)| ("Commandstats", name.as_str(), value.clone())));
    if config.is_gateway()
        && (wanted.is_empty() || wants(&["all", "default", "everything", "stats", "memory", "keyspace"]))
    {
        fields.extend(totals::fields(front).await);
    }
    if wants(&["all", "default", "everything"]) {
        wanted.clear();
    }
    fields.retain(|(section, ..)| {
        wanted.is_empty() || wanted.contains(&section.to_ascii_lowercase().into_bytes())
    });
    fields.sort_by_key(|&(section, ..)| (section != "Server", section));
    let mut text = String::new();
    for section in fields.chunk_by(|one, next| one.0 == next.0) {
        write!(text, "{}# {}\r\n", if text.is_empty() { "" } else { "\r\n" }, section[0].0)
            .expect("it grows");
        section.iter().for_each(|(_, name, value)| write!(text, "{name}:{value}\r\n").expect("it grows"));
    }
    Ok(encode(front, connection, |reply| reply.verbatim(&text)))
}

pub fn slow_log(front: &Front, connection: &Connection, request: &Request) -> Bytes {
    let (name, arguments) = subcommand(request);
    let entries = &mut front.slow_log.newest_first.borrow_mut();
    let count = match (&name[..], &arguments[..]) {
        (b"len", []) => return encode(front, connection, |reply| reply.count(entries.len())),
        (b"reset", []) => {
            entries.clear();
            return OK;
        }
        (b"get", []) => 10,
        (b"get", [count]) => match parse_integer(count) {
            Some(count @ -1..) => usize::try_from(count).unwrap_or(usize::MAX),
            _ => return front.encode_error("ERR count should be greater than or equal to -1"),
        },
        (b"len" | b"reset" | b"get", _) => return front.encode_error(Rejection::WrongArity("slowlog")),
        _ => return unknown_subcommand(front, request),
    };
    encode(front, connection, |reply| {
        reply.array(entries.len().min(count));
        for entry in entries.iter().take(count) {
            reply.array(6);
            [entry.id, entry.unix_seconds, entry.microseconds]
                .into_iter()
                .for_each(|number| reply.integer(number as i64));
            reply.array(entry.arguments.len());
            entry.arguments.iter().for_each(|argument| reply.bulk(argument));
            reply.bulk(entry.client.borrow().address.to_string());
            reply.bulk(&entry.client.borrow().name);
        }
    })
}

/// `TENURE.HOT`.
pub async fn hot(front: &Rc<Front>, connection: &Connection, _: &Call) -> Replied {
    let Hottest { keys, mut slots } = front.heat.hottest(HOTTEST_SHOWN);
    let routes = front.placement.routes();
    for slot in routes.hot_slots() {
        if slots.iter().all(|&(shown, _)| shown != slot) {
            slots.push((slot, 0));
        }
    }
    let number = |reply: &mut Reply<'_>, name: &str, number: u32| {
        reply.bulk(name);
        reply.integer(number.into());
    };
    Ok(encode(front, connection, |reply| {
        reply.map(2);
        reply.bulk("keys");
        reply.array(keys.len());
        for key in &keys {
            reply.map(4);
            reply.bulk("key");
            reply.bulk(&key.key);
            number(reply, "slot", key.slot.into());
            number(reply, "reads_per_second", key.reads);
            number(reply, "writes_per_second", key.writes);
        }
        reply.bulk("slots");
        reply.array(slots.len());
        for (slot, rate) in slots {
            reply.map(4);
            number(reply, "slot", slot.into());
            number(reply, "requests_per_second", rate);
            reply.bulk("owner");
            let route = routes.route(front.layout.partition_of(slot));
            reply.bulk_or_null(route.map(|route| route.owner.address.as_bytes()));
            reply.bulk("relays");
            let relays: Vec<_> =
                routes.relays(slot).chunk_by(PartialEq::eq).filter_map(|same| routes.node(same[0])).collect();
            reply.array(relays.len());
            relays.iter().for_each(|relay| reply.bulk(&relay.address));
        }
    }))
}
