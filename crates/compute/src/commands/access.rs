//! Who a connection is, and what that lets it do.

use std::time::Duration;

use bytes::Bytes;
use tenure_commands::ServerCommand;
use tenure_host::now;
use tenure_resp::Request;
use tenure_verbs::{LoginDelay, Secrets};

use super::common::is;
use crate::client::{Connection, Role};
use crate::worker::Worker;

/// Makes the connection what a new one is.
pub fn log_out(worker: &Worker, connection: &Connection) {
    let config = &worker.node.config;
    let role = match (config.passwords.is_empty(), config.admin_passwords.is_empty()) {
        (false, _) => Role::Anonymous,
        (true, false) => Role::Client,
        (true, true) => Role::Unrestricted,
    };
    set_role(worker, connection, role);
}

fn set_role(worker: &Worker, connection: &Connection, role: Role) {
    connection.set_role(role);
    match role {
        Role::Anonymous => worker.clients.anonymous.add(connection),
        _ => worker.clients.anonymous.remove(connection),
    }
}

/// The password alone decides the role, so that a client or tool that cannot name a user can be an admin too.
pub(super) fn log_in(
    worker: &Worker,
    connection: &Connection,
    user: &[u8],
    password: &[u8],
) -> Result<(), Bytes> {
    let config = &worker.node.config;
    let is_admin = !config.has_passwords() || is_among(password, &config.admin_passwords);
    let role = match user {
        b"default" if !config.has_passwords() => Role::Unrestricted,
        b"default" | b"admin" if is_admin => Role::Admin,
        b"default" if is_among(password, &config.passwords) => Role::Client,
        _ => {
            worker.counters.failed_logins.add();
            login_delay(worker, connection).note_failure(now());
            return Err(worker.encode_error("WRONGPASS invalid username-password pair or user is disabled."));
        }
    };
    set_role(worker, connection, role);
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
pub(super) fn wait_before(worker: &Worker, connection: &Connection, request: &Request) -> Option<Duration> {
    let has_password = (0..request.argument_count()).any(|index| is(request, index, "auth"));
    has_password.then(|| login_delay(worker, connection).wait(now())).filter(|wait| !wait.is_zero())
}

fn login_delay<'a>(worker: &'a Worker, connection: &Connection) -> LoginDelay<'a> {
    worker.node.process.login_delays.of(connection.address, worker.node.process.id())
}

/// The refusal, if the command destroys data wholesale or reaches other clients, and the connection is no admin's.
pub(super) fn refusal(
    worker: &Worker,
    connection: &Connection,
    command: ServerCommand,
    request: &Request,
) -> Option<Bytes> {
    let name = match command {
        ServerCommand::FlushAll if is(request, 0, "flushdb") => "flushdb",
        ServerCommand::FlushAll => "flushall",
        ServerCommand::SlowLog => "slowlog",
        ServerCommand::Client if is(request, 1, "list") => "client|list",
        ServerCommand::Client if is(request, 1, "kill") => "client|kill",
        _ => return None,
    };
    (!matches!(connection.session.borrow().role, Role::Admin | Role::Unrestricted)).then(|| {
        worker.encode_error(format_args!(
            "NOPERM User default has no permissions to run the '{name}' command; \
             log in with a password from the node's --admin-password-file"
        ))
    })
}
