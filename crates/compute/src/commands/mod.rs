//! What is done with each request: keyed commands are admitted or redirected, and the rest are answered here.

mod access;
mod clients;
mod cluster;
mod cluster_scan;
mod keyed;
mod keyspace;
mod pages;
mod scripts;
mod server;
mod session;
mod transaction;
mod watch;

use std::fmt::Display;
use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::{Call, Rejection, ServerCommand, describe_commands};
use tenure_host::{now, sleep, spawn};
use tenure_resp::{ParseError, Reply, Request};

pub use access::{Role, log_out};
pub use cluster::{Maps, announcement, is_in_map};
pub use keyed::refuse;
pub use session::Session;

use crate::client::{self, Connection};
use crate::forward;
use crate::latency::{self, Timing};
use crate::worker::Worker;

/// A command's reply, or the error reply that cut it short.
type Replied = Result<Bytes, Bytes>;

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
        Err(rejection) => reject(worker, connection, rejection),
    }
}

#[inline]
pub fn run(worker: &Rc<Worker>, connection: &Rc<Connection>, call: Call) {
    use ServerCommand::{Auth, Discard, Exec, Hello, Peer, Quit, Reset};
    let (logged_in, is_queueing) = {
        let session = connection.session.borrow();
        (session.role != Role::Stranger, session.transaction.is_open())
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
        return client::answer_now(worker, connection, refusal);
    }
    let reply = match command {
        Asking | Echo | Ping | ReadMode | Script | Select | Time => {
            encode(worker, connection, |reply| server::answer_stateless(worker, command, request, reply))
        }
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
        FlushAll => return defer(worker, connection, call, flush),
        Scan => return defer(worker, connection, call, keyspace::scan),
        ClusterScan => return defer(worker, connection, call, cluster_scan::scan),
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
    client::answer_now(worker, connection, reply);
}

/// For a server command, which is its connection's latest until it is answered.
fn note_latency(worker: &Worker, connection: &Connection, call: &Call, reply: &[u8]) {
    // It may have worked for long since the clock was last read.
    now();
    let may_hold_password = matches!(call.server_command(), Some(ServerCommand::Auth | ServerCommand::Hello));
    let request = || (!may_hold_password).then(|| call.request());
    latency::note(worker, connection, connection.latest.get(), reply.starts_with(b"-"), request);
}

async fn flush(worker: &Rc<Worker>, connection: &Connection, call: &Call) -> Replied {
    keyed::in_order(connection, call, keyspace::flush(worker, connection, call)).await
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
    let ticket = connection.reserve(call.request().frame().len(), true);
    connection.raise_barrier();
    let (worker, connection) = (worker.clone(), connection.clone());
    spawn(async move {
        let (Ok(reply) | Err(reply)) = command(&worker, &connection, &call).await;
        note_latency(&worker, &connection, &call, &reply);
        client::answer(&worker, &connection, ticket, reply);
    });
}

/// Refuses a request that cannot be run. Inside `MULTI`, that dooms the transaction.
#[cold]
fn reject(worker: &Worker, connection: &Rc<Connection>, error: impl Display) {
    connection.session.borrow_mut().transaction.doom();
    client::answer_now(worker, connection, worker.encode_error(error));
}

const OK: Bytes = Bytes::from_static(b"+OK\r\n");
const SYNTAX_ERROR: Bytes = Bytes::from_static(b"-ERR syntax error\r\n");
const NOT_AN_INTEGER: Bytes = Bytes::from_static(b"-ERR value is not an integer or out of range\r\n");
const THREAD_IS_SILENT: Bytes = Bytes::from_static(b"-TRYAGAIN a thread of this node is not answering\r\n");

fn encode(worker: &Worker, connection: &Connection, write: impl FnOnce(&mut Reply<'_>)) -> Bytes {
    let protocol = connection.session.borrow().protocol;
    worker.encode(protocol, write)
}

/// Whether the request has this word, in any case, as argument `index`.
fn is(request: &Request, index: usize, word: &str) -> bool {
    request
        .arguments_from(index)
        .next()
        .is_some_and(|argument| argument.eq_ignore_ascii_case(word.as_bytes()))
}

/// The subcommand in lower case, and the arguments after it.
fn subcommand(request: &Request) -> (Vec<u8>, Vec<&[u8]>) {
    (request.argument(1).to_ascii_lowercase(), request.arguments_from(2).collect())
}

fn unknown_subcommand(worker: &Worker, request: &Request) -> Bytes {
    worker.encode_error(Rejection::unknown_subcommand(request))
}
