//! Which command a request is, whether it may run, and who runs it.

use std::rc::Rc;
use std::task::Poll;

use tenure_commands::{Call, Message, Rejection, ServerCommand, answer_wait, describe_commands};
use tenure_host::{now, sleep, spawn};
use tenure_resp::{ParseError, Request};

use super::common::{OK, Replied, encode, is, reject};
use super::{
    access, acl, blocking, checking, clients, cluster, cluster_scan, costs, databases, functions, keyed,
    keyspace, latency, listing, pages, pipelines, scripts, server, session, spanning, subscribing,
    transaction, watch,
};
use crate::client::{Connection, Role};
use crate::latency::Timing;
use crate::state::Front;
use crate::{news, replies};
use tenure_orders::OPERATION_BYTES;

#[cold]
pub fn reject_malformed(front: &Front, connection: &Rc<Connection>, error: ParseError) {
    // It is dropped unread, so it may have been a `WATCH`.
    watch::spoil(connection);
    reject(front, connection, error);
    if error.is_fatal() {
        front.clients.end(connection);
    }
}

#[inline(never)]
pub fn run_parked(front: &Rc<Front>, connection: &Rc<Connection>, call: Call) {
    run(front, connection, call);
}

/// Sees that the request gets exactly one reply. All that leads to its operation is inlined, so that it is moved only once.
#[inline(always)]
pub fn dispatch(front: &Rc<Front>, connection: &Rc<Connection>, request: Request) {
    front.counters.request_bytes.add_bytes(request.frame().len());
    // A web page can make a browser post to this port, with commands in the body.
    if request.argument(0).eq_ignore_ascii_case(b"host:") {
        return front.clients.end(connection);
    }
    match Call::new(request) {
        Ok(call) => run(front, connection, call),
        Err(Rejection::WrongArity("exec")) => transaction::refuse_exec(front, connection),
        Err(rejection @ Rejection::WrongArity("watch")) => {
            watch::spoil(connection);
            reject(front, connection, rejection)
        }
        Err(rejection) => reject(front, connection, rejection),
    }
}

#[inline(always)]
fn run(front: &Rc<Front>, connection: &Rc<Connection>, call: Call) {
    connection.latest.set(Timing::begin(call.command()));
    let is_plain =
        connection.session.borrow().is_plain() && call.server_command().is_none() && !call.command().blocks;
    if is_plain && call.has_ordinary_keys() && !spanning::applies(connection, &call) {
        keyed::run(front, connection, call);
    } else {
        run_any(front, connection, call);
    }
}

#[inline(never)]
fn run_any(front: &Rc<Front>, connection: &Rc<Connection>, call: Call) {
    use ServerCommand::{Auth, Discard, Exec, Hello, Peer, Ping, Quit, Reset, Subscribe, Unsubscribe};
    let (logged_in, is_queueing, only_listens, database) = {
        let session = connection.session.borrow();
        (
            session.role != Role::Anonymous,
            session.transaction.is_open(),
            session.only_listens(),
            session.database,
        )
    };
    let command = call.server_command();
    command.inspect(|&command| connection.note_greeting(command, call.request()));
    if !logged_in && !matches!(command, Some(Auth | Hello | Peer | Quit | Reset)) {
        return reject(front, connection, "NOAUTH Authentication required.");
    }
    let call = call.in_database(database).map_err(|rejection| front.encode_error(rejection));
    let refusal = match &call {
        Ok(call) => match checking::refusal(front, connection, std::slice::from_ref(call)) {
            Poll::Ready(refusal) => refusal,
            Poll::Pending => return checking::park(front, connection, call.clone(), vec![call.clone()]),
        },
        Err(_) => None,
    };
    let call = match refusal.map_or(call, Err) {
        Ok(call) => call,
        Err(refusal) => {
            if command == Some(ServerCommand::Watch) {
                watch::spoil(connection);
            }
            return access::deny(front, connection, refusal);
        }
    };
    if only_listens && !matches!(command, Some(Subscribe | Unsubscribe | Ping | Quit | Reset)) {
        let (name, allowed) =
            (call.command().name, "(P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET");
        return reject(
            front,
            connection,
            format_args!("ERR Can't execute '{name}': only {allowed} are allowed in this context"),
        );
    }
    if is_queueing && !matches!(command, Some(Discard | Exec | Quit | Reset)) {
        return transaction::queue(front, connection, call);
    }
    match command {
        None if spanning::applies(connection, &call) => {
            let client = connection.clone();
            defer(front, connection, call, async move |front, _, call| {
                spanning::run(front, &client, call).await
            })
        }
        None if call.command().blocks => blocking::run(front, connection, call),
        None => keyed::run(front, connection, call),
        Some(command) => run_server_command(front, connection, command, call),
    }
}

#[inline(never)]
fn run_server_command(front: &Rc<Front>, connection: &Rc<Connection>, command: ServerCommand, call: Call) {
    use ServerCommand::*;
    let request = call.request();
    if command == Ping {
        pipelines::note_ping(front, connection);
    }
    let reply = match command {
        Ping if connection.session.borrow().only_listens() && request.argument_count() <= 2 => {
            encode(front, connection, |reply| {
                reply.array(2);
                reply.bulk("pong");
                reply.bulk(request.arguments_from(1).next().unwrap_or_default());
            })
        }
        Select => databases::select(front, connection, request),
        Publish => return news::publish(front, connection, Message::of(request)),
        Subscribe => return subscribing::subscribe(front, connection, &call),
        Unsubscribe => return subscribing::unsubscribe(front, connection, &call),
        PubSub => return defer(front, connection, call, subscribing::report),
        Function => return defer_on_catalog(front, connection, call, functions::manage),
        Asking | Echo | Ping | ReadMode => {
            encode(front, connection, |reply| server::answer_stateless(connection, command, request, reply))
        }
        Script => encode(front, connection, |reply| {
            front.config.scripts.answer(request, &Default::default(), reply)
        }),
        Time => return defer(front, connection, call, server::time),
        Auth | Hello => {
            let greet = if command == Auth { session::auth } else { session::hello };
            if let Some(wait) = access::wait_before(front, connection, request) {
                return defer(front, connection, call, async move |front, connection, call| {
                    sleep(wait).await;
                    Ok(greet(front, connection, call.request()))
                });
            }
            greet(front, connection, request)
        }
        Reset if connection.session.borrow().subscribed_bytes > 0 => {
            return subscribing::end_all_before(front, connection, call);
        }
        Reset => session::reset(front, connection),
        Quit => {
            front.clients.end(connection);
            OK
        }
        Client if is(request, 1, "list") => return defer(front, connection, call, clients::list),
        Client if is(request, 1, "kill") => return defer(front, connection, call, clients::kill),
        Client => session::client(front, connection, request),
        Acl if is(request, 1, "dryrun") && request.argument_count() > 3 => {
            return defer(front, connection, call, acl::dry_run);
        }
        Acl => acl::answer(front, connection, request),
        Cluster => cluster::answer(front, connection, request),
        Command => encode(front, connection, |reply| describe_commands(request, reply)),
        Config => return defer_on_catalog(front, connection, call, server::config),
        Info => return defer(front, connection, call, server::info),
        Latency => latency::answer(front, connection, request),
        SlowLog => server::slow_log(front, connection, request),
        Hot => return defer(front, connection, call, server::hot),
        Costs => return defer(front, connection, call, costs::report),
        DbSize => return defer(front, connection, call, keyspace::count),
        FlushAll => {
            let client = connection.clone();
            return defer(front, connection, call, async move |front, _, call| {
                keyspace::flush(front, &client, call).await
            });
        }
        Scan => return defer_listing(front, connection, call, keyspace::scan),
        Keys => return defer_listing(front, connection, call, listing::keys),
        RandomKey => return defer_listing(front, connection, call, listing::random_key),
        Wait => encode(front, connection, |reply| answer_wait(request, front.layout.copies, reply)),
        ClusterScan => return defer_listing(front, connection, call, cluster_scan::scan),
        ScanPartition => return pages::scan_partition(front, connection, request),
        Snapshot => return pages::snapshot(front, connection, request),
        Changes => return pages::changes(front, connection, request),
        Feed => return pages::feed(front, connection, request),
        Multi | Discard | Unwatch => transaction::begin_or_drop(front, connection, command),
        Watch => return defer(front, connection, call, watch::watch),
        Eval if functions::is_call(&call) => return functions::call(front, connection, call),
        Eval => return scripts::eval(front, connection, call),
        Exec => return transaction::exec(front, connection, &call),
        Peer => {
            let login = access::GatewayLogin::of(connection.session.borrow().user.clone());
            if let Some(stream) = front.clients.close(connection) {
                let admission = front.backend.admit_peer(stream.into(), request.clone(), login);
                spawn(async { _ = admission.await });
            }
            return;
        }
    };
    note_latency(front, connection, &call, &reply);
    replies::answer_now(front, connection, reply);
}

/// For a server command, which is its connection's latest until it is answered.
fn note_latency(front: &Front, connection: &Connection, call: &Call, reply: &[u8]) {
    // It may have worked for long since the clock was last read.
    now();
    // One that failed may have been meant for another server, as `CONFIG SET requirepass` is.
    let is_error = reply.starts_with(b"-");
    let may_hold_password =
        is_error || matches!(call.server_command(), Some(ServerCommand::Auth | ServerCommand::Hello));
    let request = || (!may_hold_password).then(|| call.request());
    replies::note_latency(front, connection, connection.latest.get(), is_error, request);
}

/// As [`defer`], for a command that lists all keys.
fn defer_listing(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    call: Call,
    list: impl AsyncFnOnce(&Rc<Front>, &Connection, &Call) -> Replied + 'static,
) {
    defer(front, connection, call, async move |front, connection, call| {
        keyed::in_order(front, connection, false, |_| true, list(front, connection, call)).await
    });
}

/// As [`defer`], for a command that may change the catalog, on which a request of any slot may depend.
fn defer_on_catalog(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    call: Call,
    command: impl AsyncFnOnce(&Rc<Front>, &Rc<Connection>, &Call) -> Replied + 'static,
) {
    let is_change = ["load", "delete", "flush", "set"].iter().any(|word| is(call.request(), 1, word));
    let client = connection.clone();
    defer(front, connection, call, async move |front, _, call| {
        let reply = command(front, &client, call);
        if is_change { keyed::in_order(front, &client, true, |_| true, reply).await } else { reply.await }
    });
}

/// Runs a command that has to wait for something. It starts when the connection's earlier requests have been
/// answered, and later ones start when it has.
fn defer(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    call: Call,
    command: impl AsyncFnOnce(&Rc<Front>, &Connection, &Call) -> Replied + 'static,
) {
    // A subscriber may always have some messages to be sent.
    let is_subscribed = connection.session.borrow().subscribed_bytes > 0;
    if connection.output.borrow().awaits_answers() || connection.owes_replies() && !is_subscribed {
        return connection.park(call);
    }
    let request_bytes = call.request().frame().len();
    let ticket = connection.reserve(request_bytes, true);
    let charge = front.clients.flight.requests.take(request_bytes + OPERATION_BYTES);
    connection.raise_barrier();
    let (front, connection) = (front.clone(), connection.clone());
    spawn(async move {
        let outcome = command(&front, &connection, &call).await;
        let reply =
            outcome.unwrap_or_else(|error| replies::bar(&front, &connection, None, ticket, false, error));
        note_latency(&front, &connection, &call, &reply);
        drop(charge);
        replies::answer(&front, &connection, ticket, reply);
    });
}
