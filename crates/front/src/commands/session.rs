//! Commands about the connection itself: logging in, the protocol version, and its name.

use bytes::Bytes;
use tenure_host::now;
use tenure_resp::{Protocol, Request, parse_integer};

use super::access::{has_default_password, log_in, log_out};
use super::common::{OK, SYNTAX_ERROR, encode, subcommand, unknown_subcommand};
use super::server::COMPATIBLE_VERSION;
use crate::client::{Connection, Port, Quirk, Role, Session, protocol_number};
use crate::state::Front;

const MAX_LABEL_BYTES: usize = 256;

pub fn auth(front: &Front, connection: &Connection, request: &Request) -> Bytes {
    let outcome = match request.arguments_from(1).collect::<Vec<_>>()[..] {
        [_] if !has_default_password(front) => Err(front.encode_error(
            "ERR AUTH <password> called without any password configured for the default user. \
             Are you sure your configuration is correct?",
        )),
        [password] => log_in(front, connection, b"default", password),
        [user, password] => log_in(front, connection, user, password),
        _ => Err(SYNTAX_ERROR),
    };
    outcome.err().unwrap_or(OK)
}

pub fn hello(front: &Front, connection: &Connection, request: &Request) -> Bytes {
    if let Err(error) = apply_hello(front, connection, request) {
        return error;
    }
    encode(front, connection, |reply| {
        let mode = if connection.port == Port::Cluster { "cluster" } else { "standalone" };
        reply.map(7);
        for (name, value) in [("server", "redis"), ("version", COMPATIBLE_VERSION)] {
            reply.bulk(name);
            reply.bulk(value);
        }
        reply.bulk("proto");
        reply.integer(protocol_number(reply.protocol()));
        reply.bulk("id");
        reply.integer(connection.id as i64);
        for word in ["mode", mode, "role", "master", "modules"] {
            reply.bulk(word);
        }
        reply.array(0);
    })
}

fn apply_hello(front: &Front, connection: &Connection, request: &Request) -> Result<(), Bytes> {
    let mut words = request.arguments_from(1);
    let protocol = match words.next().map(parse_integer) {
        None => connection.session.borrow().protocol,
        Some(Some(2)) => Protocol::Resp2,
        Some(Some(3)) => Protocol::Resp3,
        Some(Some(_)) => return Err(front.encode_error("NOPROTO unsupported protocol version")),
        Some(None) => {
            return Err(front.encode_error("ERR Protocol version is not an integer or out of range"));
        }
    };
    let (mut login, mut name) = (None, None);
    while let Some(option) = words.next() {
        let mut value = || words.next().ok_or(SYNTAX_ERROR);
        match &option.to_ascii_lowercase()[..] {
            b"auth" => login = Some((value()?, value()?)),
            b"setname" => name = Some(label(front, value()?)?),
            _ => return Err(SYNTAX_ERROR),
        }
    }
    if let Some((user, password)) = login {
        log_in(front, connection, user, password)?;
    }
    let mut session = connection.session.borrow_mut();
    if session.role == Role::Anonymous {
        return Err(
            front.encode_error("NOAUTH HELLO needs an earlier AUTH, or the option AUTH <user> <pass>")
        );
    }
    session.protocol = protocol;
    session.awaits_announcement &= protocol == Protocol::Resp3;
    if let Some(name) = name {
        session.set_name(name);
    }
    Ok(())
}

pub fn reset(front: &Front, connection: &Connection) -> Bytes {
    connection.session.borrow_mut().reset();
    connection.refusals.borrow_mut().take_failed_watch();
    log_out(front, connection);
    Bytes::from_static(b"+RESET\r\n")
}

pub fn client(front: &Front, connection: &Connection, request: &Request) -> Bytes {
    let set = |text: &[u8], keep: fn(&mut Session, String)| {
        label(front, text).map(|text| keep(&mut connection.session.borrow_mut(), text)).err().unwrap_or(OK)
    };
    let (name, arguments) = subcommand(request);
    match (&name[..], &arguments[..]) {
        (b"id", []) => encode(front, connection, |reply| reply.integer(connection.id as i64)),
        (b"info", []) => encode(front, connection, |reply| reply.verbatim(&connection.describe(now()))),
        (b"getname", []) => encode(front, connection, |reply| {
            reply.bulk_or_null(
                Some(connection.session.borrow().name.as_bytes()).filter(|name| !name.is_empty()),
            );
        }),
        (b"setname", [name]) => set(name, Session::set_name),
        (b"setinfo", [field, text]) if field.eq_ignore_ascii_case(b"lib-name") => {
            set(text, |session, text| session.library = text)
        }
        (b"setinfo", [field, text]) if field.eq_ignore_ascii_case(b"lib-ver") => {
            set(text, |session, text| session.library_version = text)
        }
        (b"maint_notifications", [switch, ..]) if takes_announcements(connection) => {
            connection.session.borrow_mut().awaits_announcement = switch.eq_ignore_ascii_case(b"on");
            OK
        }
        (b"id" | b"info" | b"getname" | b"setname" | b"setinfo", _) => SYNTAX_ERROR,
        _ => unknown_subcommand(front, request),
    }
}

/// Other libraries ask too. They need no announcement, and redis-py would fetch the map for each connection that got one.
fn takes_announcements(connection: &Connection) -> bool {
    let session = connection.session.borrow();
    connection.port == Port::Cluster
        && session.protocol == Protocol::Resp3
        && connection.has(Quirk::FailsLeaversRequests)
}

/// Labels go into lines of space-separated fields.
fn label(front: &Front, text: &[u8]) -> Result<String, Bytes> {
    if text.len() > MAX_LABEL_BYTES {
        return Err(
            front.encode_error(format_args!("ERR a client's name is limited to {MAX_LABEL_BYTES} bytes"))
        );
    }
    if !text.iter().all(u8::is_ascii_graphic) {
        return Err(
            front.encode_error("ERR Client names cannot contain spaces, newlines or special characters.")
        );
    }
    Ok(String::from_utf8_lossy(text).into_owned())
}
