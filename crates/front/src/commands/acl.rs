//! `ACL`. Users come from a file, so it only reports.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use tenure_commands::{Call, Categories, Rejection, find_by_full_name, quote};
use tenure_resp::{Reply, Request, parse_integer};
use tenure_users::{Check, Entry, Selector, User};

use super::access::user_named;
use super::checking;
use super::common::{NOT_AN_INTEGER, OK, Replied, encode, subcommand, unknown_subcommand};
use crate::client::Connection;
use crate::state::Front;

const MOST_PASSWORD_BITS: i64 = 4096;

pub fn answer(front: &Front, connection: &Connection, request: &Request) -> Bytes {
    let (name, arguments) = subcommand(request);
    let list = |items: Vec<String>| encode(front, connection, |reply| write_list(&items, reply));
    match (&name[..], &arguments[..]) {
        (b"whoami", []) => {
            encode(front, connection, |reply| reply.bulk(connection.session.borrow().user_name()))
        }
        (b"users", []) => list(all_users(front).iter().map(|user| user.name().into()).collect()),
        (b"list", []) => list(all_users(front).iter().map(|user| user.to_string()).collect()),
        (b"getuser", [name]) => encode(front, connection, |reply| match user_named(front, name) {
            Some(user) => write_user(&user, reply),
            None => reply.null(),
        }),
        (b"cat", []) => encode(front, connection, |reply| write_list(Categories::all_names(), reply)),
        (b"cat", [name]) => match str::from_utf8(name).ok().and_then(Categories::named) {
            Some(category) => list(category.commands().map(|command| command.name.into()).collect()),
            None => front.encode_error(format_args!("ERR Unknown category '{}'", quote(name))),
        },
        (b"log", [reset]) if reset.eq_ignore_ascii_case(b"reset") => {
            front.config.acl.denials().entries.clear();
            OK
        }
        (b"log", [] | [_]) => match arguments.first().map_or(Some(10), |count| parse_integer(count)) {
            None => NOT_AN_INTEGER,
            Some(count) => encode(front, connection, |reply| {
                let denials = front.config.acl.denials();
                let entries = denials.entries.iter().take(count.max(0) as usize);
                reply.array(entries.len());
                entries.for_each(|entry| write_entry(entry, reply));
            }),
        },
        (b"genpass", [] | [_]) => match arguments.first().map_or(Some(256), |bits| parse_integer(bits)) {
            Some(bits @ 1..=MOST_PASSWORD_BITS) => {
                let digits = (0..bits).step_by(4).map(|_| format!("{:x}", tenure_host::random_below(16)));
                encode(front, connection, |reply| reply.bulk(String::from_iter(digits)))
            }
            _ => front.encode_error(format_args!("ERR a password has 1 to {MOST_PASSWORD_BITS} bits")),
        },
        (b"setuser" | b"deluser" | b"load" | b"save", _) => front
            .encode_error("ERR users come only from --acl-file: change the file, which is read every second"),
        _ => match find_by_full_name(&[b"acl|", &name[..]].concat()) {
            Some(command) => front.encode_error(Rejection::WrongArity(command.name)),
            None => unknown_subcommand(front, request),
        },
    }
}

fn all_users(front: &Front) -> Vec<Arc<User>> {
    let users = front.config.acl.users();
    let names = BTreeSet::from_iter(users.0.keys().map(String::as_str).chain(["admin", "default"]));
    names.into_iter().filter_map(|name| user_named(front, name.as_bytes())).collect()
}

/// In the database that the asking connection has selected.
pub async fn dry_run(front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    let (name, words) = (call.request().argument(2), &Vec::from_iter(call.request().arguments_from(3)));
    let missing = |kind, name| front.encode_error(format_args!("ERR {kind} '{}' not found", quote(name)));
    let user = user_named(front, name).ok_or_else(|| missing("User", name))?;
    let call = Call::new(Request::from_arguments(words)).map_err(|rejection| match rejection {
        Rejection::WrongArity(_) => front.encode_error(rejection),
        _ => missing("Command", words[0]),
    })?;
    let database = connection.session.borrow().database;
    let call = call.in_database(database).map_err(|rejection| front.encode_error(rejection))?;
    let check = Check::new(user.rights.clone(), vec![call], database);
    let Some(verdict) = checking::finish(front, connection, check).await else { return Ok(Bytes::new()) };
    Ok(verdict
        .err()
        .map_or(OK, |denial| encode(front, connection, |reply| reply.bulk(denial.explain(user.name())))))
}

fn write_list(items: &[impl AsRef<[u8]>], reply: &mut Reply<'_>) {
    reply.array(items.len());
    items.iter().for_each(|item| reply.bulk(item));
}

fn write_user(user: &User, reply: &mut Reply<'_>) {
    let write_rules = |selector: &Selector, reply: &mut Reply<'_>| {
        for (name, rules) in selector.rules() {
            reply.bulk(name);
            reply.bulk(rules);
        }
    };
    let (root, further) = user.rights.selectors.split_first().expect("there is a selector");
    reply.map(3 + root.rules().len());
    reply.bulk("flags");
    reply.set(user.flags().len());
    user.flags().into_iter().for_each(|flag| reply.bulk(flag));
    reply.bulk("passwords");
    write_list(&user.password_hashes, reply);
    write_rules(root, reply);
    reply.bulk("selectors");
    reply.array(further.len());
    for selector in further {
        reply.map(selector.rules().len());
        write_rules(selector, reply);
    }
}

fn write_entry(entry: &Entry, reply: &mut Reply<'_>) {
    let Entry { id, count, denial, context, user, client, first_ms, latest_ms } = entry;
    reply.map(10);
    reply.bulk("count");
    reply.integer(*count as i64);
    let texts =
        ["reason", denial.reason.name(), "context", context, "object", &denial.object, "username", user];
    texts.into_iter().for_each(|text| reply.bulk(text));
    reply.bulk("age-seconds");
    reply.double(&(tenure_host::wall_ms().saturating_sub(*latest_ms) as f64 / 1000.0).to_string());
    reply.bulk("client-info");
    reply.bulk(client.trim_end());
    for (name, number) in
        [("entry-id", id), ("timestamp-created", first_ms), ("timestamp-last-updated", latest_ms)]
    {
        reply.bulk(name);
        reply.integer(*number as i64);
    }
}
