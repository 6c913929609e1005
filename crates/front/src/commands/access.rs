//! Who a connection is, and what that lets it do.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_commands::{Call, ServerCommand};
use tenure_host::now;
use tenure_resp::Request;
use tenure_verbs::{LoginDelay, Secrets};

use super::common::is;
use crate::client::{Connection, Role};
use crate::replies;
use crate::state::Front;

/// Makes the connection what a new one is.
pub fn log_out(front: &Front, connection: &Connection) {
    let config = &front.config;
    let role = match (config.passwords.is_empty(), config.admin_passwords.is_empty()) {
        (false, _) => Role::Anonymous,
        (true, false) => Role::Client,
        // The cluster has passwords, and its admins are not the gateway's.
        (true, true) if config.logs_in() => Role::Client,
        (true, true) => Role::Unrestricted,
    };
    set_role(front, connection, role);
}

fn set_role(front: &Front, connection: &Connection, role: Role) {
    connection.set_role(role);
    match role {
        Role::Anonymous => front.clients.anonymous.add(connection),
        _ => front.clients.anonymous.remove(connection),
    }
}

/// The password alone decides the role, so that a client or tool that cannot name a user can be an admin too.
pub(super) fn log_in(
    front: &Front,
    connection: &Connection,
    user: &[u8],
    password: &[u8],
) -> Result<(), Bytes> {
    let config = &front.config;
    let is_admin =
        !config.has_passwords() && !config.logs_in() || is_among(password, &config.admin_passwords);
    let role = match user {
        b"default" if !config.has_passwords() && config.logs_in() => Role::Client,
        b"default" if !config.has_passwords() => Role::Unrestricted,
        b"default" | b"admin" if is_admin => Role::Admin,
        b"default" if is_among(password, &config.passwords) => Role::Client,
        _ => {
            front.counters.failed_logins.add();
            login_delay(front, connection).note_failure(now());
            return Err(front.encode_error("WRONGPASS invalid username-password pair or user is disabled."));
        }
    };
    set_role(front, connection, role);
    Ok(())
}

fn is_among(password: &[u8], passwords: &Secrets) -> bool {
    // Comparing proofs takes the same time wherever the passwords differ.
    let proof = Secrets::new([password]).prove("client password", [0, 0]);
    // The proof pads its key with zeros, so it cannot tell those at the end.
    !passwords.is_empty()
        && passwords.accepts("client password", [0, 0], &proof)
        && !password.ends_with(b"\0")
}

/// How long an `AUTH` or a `HELLO` must wait before it is answered, if it must.
pub(super) fn wait_before(front: &Front, connection: &Connection, request: &Request) -> Option<Duration> {
    let has_password = (0..request.argument_count()).any(|index| is(request, index, "auth"));
    has_password.then(|| login_delay(front, connection).wait(now())).filter(|wait| !wait.is_zero())
}

fn login_delay<'a>(front: &'a Front, connection: &Connection) -> LoginDelay<'a> {
    front.config.login_delays.of(connection.address, front.config.login_salt)
}

/// The refusal, if the command destroys data wholesale or reaches other clients, and the connection is no admin's.
pub(super) fn refusal(front: &Front, connection: &Connection, call: &Call) -> Option<Bytes> {
    let request = call.request();
    let name = match call.server_command()? {
        ServerCommand::FlushAll if is(request, 0, "flushdb") => "flushdb",
        ServerCommand::FlushAll => "flushall",
        ServerCommand::SlowLog => "slowlog",
        ServerCommand::Client if is(request, 1, "list") => "client|list",
        ServerCommand::Client if is(request, 1, "kill") => "client|kill",
        _ => return None,
    };
    (!matches!(connection.session.borrow().role, Role::Admin | Role::Unrestricted)).then(|| {
        front.encode_error(format_args!(
            "NOPERM User default has no permissions to run the '{name}' command; \
             log in with a password from the node's --admin-password-file"
        ))
    })
}

pub(super) fn deny(front: &Front, connection: &Rc<Connection>, refusal: Bytes) {
    front.counters.denied_commands.add();
    connection.session.borrow_mut().transaction.abort();
    replies::answer_now(front, connection, refusal);
}

pub(super) fn may_be_gateway(connection: &Connection) -> bool {
    connection.session.borrow().role != Role::Anonymous
}
