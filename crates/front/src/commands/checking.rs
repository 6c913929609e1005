//! Checking requests against their user's rules. S91: a long check is spread over turns, while its request waits.

use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use tenure_commands::{Call, ServerCommand};
use tenure_users::{Check, Denial};

use super::access;
use super::common::park_until;
use crate::client::Connection;
use crate::state::Front;

/// The error, if the connection's user may not make the calls of its latest request. `Pending` if that takes a long check.
pub fn refusal(front: &Front, connection: &Connection, calls: &[Call]) -> Poll<Option<Bytes>> {
    let session = connection.session.borrow();
    // Another node proves itself by the cluster's secret.
    let is_peer = matches!(calls, [only] if only.server_command() == Some(ServerCommand::Peer));
    let Some(user) = session.user.as_ref().filter(|_| !is_peer) else { return Poll::Ready(None) };
    let denial = match &session.verdict {
        _ if user.rights.are_quick_for(calls) => {
            calls.iter().find_map(|call| user.rights.check(call, session.database).err())
        }
        Some((at, rights, denial)) if *at == position(connection) && Arc::ptr_eq(rights, &user.rights) => {
            denial.clone()
        }
        _ => return Poll::Pending,
    };
    Poll::Ready(denial.map(|denial| access::error_for(front, connection, user, denial)))
}

/// Runs `request` again once [`refusal`] is ready for `calls`.
pub fn park(front: &Rc<Front>, connection: &Rc<Connection>, request: Call, calls: Vec<Call>) {
    park_until(front, connection, request, async |front, connection| {
        reach_verdict(front, connection, calls).await
    });
}

/// For a request that already holds up its connection.
pub async fn await_refusal(front: &Front, connection: &Connection, call: &Call) -> Option<Bytes> {
    while !connection.is_closed() {
        match refusal(front, connection, std::slice::from_ref(call)) {
            Poll::Ready(refusal) => return refusal,
            Poll::Pending => reach_verdict(front, connection, vec![call.clone()]).await,
        }
    }
    None
}

/// It names the request that was taken last.
fn position(connection: &Connection) -> u64 {
    let input = connection.input.borrow();
    input.received_bytes() - input.bytes() as u64
}

async fn reach_verdict(front: &Front, connection: &Connection, calls: Vec<Call>) {
    let Some(rights) = connection.session.borrow().user.as_ref().map(|user| user.rights.clone()) else {
        return;
    };
    let (at, database) = (position(connection), connection.session.borrow().database);
    if let Some(verdict) = finish(front, connection, Check::new(rights.clone(), calls, database)).await {
        connection.session.borrow_mut().verdict = Some((at, rights, verdict.err()));
    }
}

/// `None` if the connection closes first.
pub async fn finish(front: &Front, connection: &Connection, mut check: Check) -> Option<Result<(), Denial>> {
    while !connection.is_closed() {
        if front.matching.is_over() {
            front.matching.next().await;
        }
        if let Poll::Ready(verdict) = check.step() {
            return Some(verdict);
        }
    }
    None
}
