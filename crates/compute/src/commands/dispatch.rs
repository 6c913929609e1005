//! Which command a request is, whether it may run, and who runs it.

use std::rc::Rc;

use tenure_commands::{Call, Rejection, ServerCommand, describe_commands};
use tenure_host::{now, sleep, spawn};
use tenure_resp::{ParseError, Request};

use super::common::{OK, Replied, encode, is, reject};
use super::{
    access, clients, cluster, cluster_scan, greeting, keyed, keyspace, pages, pipelines, scripts, server,
    session, transaction, watch,
};
use crate::client::{Connection, Role};
use crate::flight::OPERATION_BYTES;
use crate::latency::Timing;
use crate::worker::Worker;
use crate::{forward, replies};

/// Sees that the request gets exactly one reply.
#[inline]
pub fn dispatch(worker: &Rc<Worker>, connection: &Rc<Connection>, request: Result<Request, ParseError>) {
    worker.counters.commands.add();
    let request = match request {
        Ok(request) => request,
        Err(error) => {
            reject(worker, connection, error);
            if error.is_fatal() {
                worker.clients.end(connection);
            }
            return;
        }
    };
    // A web page can make a browser post to this port, with commands in the body.
    if request.argument(0).eq_ignore_ascii_case(b"host:") {
        return worker.clients.end(connection);
    }
    match Call::new(request) {
        Ok(call) => run(worker, connection, call),
        Err(Rejection::WrongArity("exec")) => transaction::refuse_exec(worker, connection),
        Err(rejection) => reject(worker, connection, rejection),
    }
}

#[inline]
pub fn run(worker: &Rc<Worker>, connection: &Rc<Connection>, call: Call) {
    use ServerCommand::{Auth, Discard, Exec, Hello, Peer, Quit, Reset};
    let (logged_in, is_queueing) = {
        let session = connection.session.borrow();
        (session.role != Role::Anonymous, session.transaction.is_open())
    };
    let command = call.server_command();
    connection.latest.set(Timing::begin(call.command()));
    if !logged_in && !matches!(command, Some(Auth | Hello | Peer | Quit | Reset)) {
        return reject(worker, connection, "NOAUTH Authentication required.");
    }
    if is_queueing && !matches!(command, Some(Discard | Exec | Quit | Reset)) {
        return transaction::queue(worker, connection, call);
    }
    match command {
        None => keyed::run(worker, connection, call),
        Some(command) => run_server_command(worker, connection, command, call),
    }
}

fn run_server_command(worker: &Rc<Worker>, connection: &Rc<Connection>, command: ServerCommand, call: Call) {
    use ServerCommand::*;
    let request = call.request();
    if let Some(refusal) = access::refusal(worker, connection, command, request) {
        worker.counters.denied_commands.add();
        return replies::answer_now(worker, connection, refusal);
    }
    greeting::note(connection, command, request);
    if command == Ping {
        pipelines::note_ping(worker, connection);
    }
    let reply = match command {
        Asking | Echo | Ping | ReadMode | Select => {
            encode(worker, connection, |reply| server::answer_stateless(command, request, reply))
        }
        Script => encode(worker, connection, |reply| {
            worker.node.scripts.answer(request, &Default::default(), reply)
        }),
        Time => return defer(worker, connection, call, server::time),
        Auth | Hello => {
            let greet = if command == Auth { session::auth } else { session::hello };
            if let Some(wait) = access::wait_before(worker, connection, request) {
                return defer(worker, connection, call, async move |worker, connection, call| {
                    sleep(wait).await;
                    Ok(greet(worker, connection, call.request()))
                });
            }
            greet(worker, connection, request)
        }
        Reset => session::reset(worker, connection),
        Quit => {
            worker.clients.end(connection);
            OK
        }
        Client if is(request, 1, "list") => return defer(worker, connection, call, clients::list),
        Client if is(request, 1, "kill") => return defer(worker, connection, call, clients::kill),
        Client => session::client(worker, connection, request),
        Cluster => cluster::answer(worker, connection, request),
        Command => encode(worker, connection, |reply| describe_commands(request, reply)),
        Config => encode(worker, connection, |reply| server::config(worker, request, reply)),
        Info => return defer(worker, connection, call, server::info),
        SlowLog => server::slow_log(worker, connection, request),
        Hot => return defer(worker, connection, call, server::hot),
        DbSize => return defer(worker, connection, call, keyspace::count),
        FlushAll => {
            let client = connection.clone();
            return defer(worker, connection, call, async move |worker, _, call| {
                keyspace::flush(worker, &client, call).await
            });
        }
        Scan => return defer_listing(worker, connection, call, keyspace::scan),
        ClusterScan => return defer_listing(worker, connection, call, cluster_scan::scan),
        ScanPartition => return pages::scan_partition(worker, connection, request),
        Snapshot => return pages::snapshot(worker, connection, request),
        Multi | Discard | Unwatch => transaction::begin_or_drop(worker, connection, command),
        Watch => return defer(worker, connection, call, watch::watch),
        Eval => return scripts::eval(worker, connection, call),
        Exec => return transaction::exec(worker, connection),
        Peer => {
            if let Some(stream) = worker.clients.close(connection) {
                spawn(forward::admit_peer(worker.clone(), stream, request.clone()));
            }
            return;
        }
    };
    note_latency(worker, connection, &call, &reply);
    replies::answer_now(worker, connection, reply);
}

/// For a server command, which is its connection's latest until it is answered.
fn note_latency(worker: &Worker, connection: &Connection, call: &Call, reply: &[u8]) {
    // It may have worked for long since the clock was last read.
    now();
    // One that failed may have been meant for another server, as `CONFIG SET requirepass` is.
    let is_error = reply.starts_with(b"-");
    let may_hold_password =
        is_error || matches!(call.server_command(), Some(ServerCommand::Auth | ServerCommand::Hello));
    let request = || (!may_hold_password).then(|| call.request());
    replies::note_latency(worker, connection, connection.latest.get(), is_error, request);
}

/// As [`defer`], for a command that lists all keys.
fn defer_listing(
    worker: &Rc<Worker>,
    connection: &Rc<Connection>,
    call: Call,
    list: impl AsyncFnOnce(&Rc<Worker>, &Connection, &Call) -> Replied + 'static,
) {
    defer(worker, connection, call, async move |worker, connection, call| {
        keyed::in_order(connection, false, |_| true, list(worker, connection, call)).await
    });
}

/// Runs a command that has to wait for something. It starts when the connection's earlier requests have been
/// answered, and later ones start when it has.
fn defer(
    worker: &Rc<Worker>,
    connection: &Rc<Connection>,
    call: Call,
    command: impl AsyncFnOnce(&Rc<Worker>, &Connection, &Call) -> Replied + 'static,
) {
    if connection.owes_replies() {
        return connection.park(call);
    }
    let request_bytes = call.request().frame().len();
    let ticket = connection.reserve(request_bytes, true);
    let charge = worker.clients.flight.requests.take(request_bytes + OPERATION_BYTES);
    connection.raise_barrier();
    let (worker, connection) = (worker.clone(), connection.clone());
    spawn(async move {
        let (Ok(reply) | Err(reply)) = command(&worker, &connection, &call).await;
        note_latency(&worker, &connection, &call, &reply);
        drop(charge);
        replies::answer(&worker, &connection, ticket, reply);
    });
}
