//! Callers that come before the node serves, or when it has no room for another client. S105: nodes and gateways use the clients'
//! port, and must get in all the same. So each caller's first request is read before it is turned away.

use std::io::IoSlice;
use std::net::IpAddr;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use tenure_host::{Listener, PendingCallers, Room, Stream, has_room_for_gateway, room, spawn, timeout};
use tenure_orders::handshake::is_hello;
use tenure_orders::login::Hello;
use tenure_resp::{Parser, Request};

use super::accepting::next_connection;

use crate::commands::log_in_gateway;
use crate::state::Front;

const MOST_WAITING: usize = 1024;
/// A client that sends nothing hears of its refusal after this long.
const PATIENCE: Duration = Duration::from_secs(1);
/// For all of a handshake, whose login may be made to wait.
const INTRODUCTION_PATIENCE: Duration = Duration::from_secs(2);
const LONGEST_HELLO: usize = 16 << 10;
const READ_BYTES: usize = 256;
const NO_ROOM: &str = "-ERR max number of clients reached\r\n";

pub fn pending_callers() -> PendingCallers {
    PendingCallers::new(MOST_WAITING)
}

pub fn is_full(front: &Front) -> bool {
    front.clients.count() + front.clients.lingering.count() >= front.config.max_clients
        || room() != Room::Ample
}

pub fn admit_if_peer(front: &Rc<Front>, pending_callers: &PendingCallers, stream: Stream, address: IpAddr) {
    let (front, stream) = (front.clone(), Rc::new(stream));
    let introduction =
        pending_callers.attend(INTRODUCTION_PATIENCE, identify_peer(front.clone(), stream.clone(), address));
    spawn(async move {
        if introduction.await.flatten().is_none() {
            front.counters.rejected_connections.add();
            turn_away(&stream, NO_ROOM);
        }
    });
}

/// `None` unless the caller has proved to be a node or a gateway, and is being served.
async fn identify_peer(front: Rc<Front>, stream: Rc<Stream>, address: IpAddr) -> Option<()> {
    let mut request = timeout(PATIENCE, next_request(&stream)).await??;
    let is_login = request.argument_count() == 3 && request.argument(0).eq_ignore_ascii_case(b"auth");
    let login = is_login.then(|| [1, 2].map(|index| request.argument(index)));
    let login = if front.config.is_gateway() { None } else { log_in_gateway(&front, address, login).await };
    let may_be_gateway = login.is_some();
    if is_login && may_be_gateway {
        stream.write_all(b"+OK\r\n").await.ok()?;
        request = next_request(&stream).await?;
    }
    if !is_hello(&request) || Hello::parse(&request).is_some() && !(may_be_gateway && has_room_for_gateway())
    {
        return None;
    }
    front.backend.admit_peer(stream, request, login).await.then_some(())
}

async fn next_request(stream: &Stream) -> Option<Request> {
    let (mut parser, mut input, mut received) = (Parser::default(), BytesMut::new(), 0);
    while received < LONGEST_HELLO {
        input.reserve(READ_BYTES);
        received += stream.read(&mut input).await.ok()?;
        if let Some(request) = parser.parse(&mut input).ok()? {
            return Some(request);
        }
    }
    None
}

/// For a node that does not serve yet.
pub async fn turn_all_away(listener: &Listener, notice: impl Fn() -> String) {
    let pending_callers = pending_callers();
    loop {
        pending_callers.make_room().await;
        let (stream, notice) = (Rc::new(next_connection(listener).await.0), notice());
        let caller = stream.clone();
        // TLS can carry the notice only once its handshake has been read.
        let request = pending_callers.attend(PATIENCE, async move { next_request(&caller).await });
        spawn(async move {
            request.await;
            turn_away(&stream, &notice);
        });
    }
}

pub(super) fn turn_away(stream: &Stream, notice: &str) {
    drop(stream.try_write(&[IoSlice::new(notice.as_bytes())]));
}
