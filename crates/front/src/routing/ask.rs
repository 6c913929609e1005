//! Operations that a command sends on its own behalf, and waits for.

use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::Call;
use tenure_resp::{Limits, ParseError, Protocol, ReplyParser, Request, Value};

use super::submit::submit;
use crate::client::Connection;
use crate::latency::Timing;
use crate::operation::{Awaited, Operation, Origin};
use crate::state::Front;
use tenure_orders::wire::REQUEST_LIMITS;
use tenure_orders::{Answer, Order, Work};

pub const MALFORMED_REPLY: Bytes = Bytes::from_static(b"-ERR the owner's reply is malformed\r\n");
/// Has `work` done wherever `slot` is served. Gives its reply, or the error reply to pass on.
pub async fn ask(front: &Rc<Front>, slot: u16, work: Work) -> Result<Value, Bytes> {
    ask_in(front, tenure_host::random() as u64, slot, work, None).await
}

/// As [`ask`], for a write that must not land once its `client` has gone on without it.
pub async fn ask_for(
    front: &Rc<Front>,
    client: &Rc<Connection>,
    slot: u16,
    work: Work,
) -> Result<Value, Bytes> {
    ask_in(front, client.session_id, slot, work, Some(client)).await
}

pub async fn ask_in(
    front: &Rc<Front>,
    session: u64,
    slot: u16,
    work: Work,
    client: Option<&Rc<Connection>>,
) -> Result<Value, Bytes> {
    match ask_as(front, front.order(work, Protocol::Resp2, slot, session), client).await {
        error if error.starts_with(b"-") => Err(error),
        reply => ReplyParser::default().parse(&mut reply.into()).ok().flatten().ok_or(MALFORMED_REPLY),
    }
}

/// Gives the reply as it is, or the refusal.
pub async fn ask_as(front: &Rc<Front>, order: Order, client: Option<&Rc<Connection>>) -> Bytes {
    ask_with(front, order, Awaited { client: client.cloned(), ..Awaited::default() }).await
}

pub async fn ask_with(front: &Rc<Front>, order: Order, awaited: Awaited) -> Bytes {
    // S57: a script's message was never a client's request, and an owner would not read one of any length.
    if order.work.request().is_some_and(|it| it.frame().len() > REQUEST_LIMITS.request_bytes as usize) {
        return front.encode_error(ParseError::TooLarge(Limits::DEFAULT.request_bytes));
    }
    let awaited = Rc::new(awaited);
    let answered = awaited.answered.notified();
    submit(
        front,
        Operation::new(order, Origin::Task(awaited.clone()), front.lanes.next_serial(), Timing::of_step()),
    );
    answered.await;
    match awaited.answer.take() {
        Some(Answer::Reply(reply) | Answer::Refused(reply)) => reply,
        _ => unreachable!("returned work is sent again, and an unknown outcome is told as an error"),
    }
}

/// Succeeds once the owner of the slot's partition has answered, after all writes of `keys` that it had executed in
/// `session`. A read may precede those of other sessions.
pub async fn probe(front: &Rc<Front>, session: u64, slot: u16, keys: &[&[u8]]) -> Result<(), Bytes> {
    let exists = Call::new(Request::from_arguments(&[&[&b"EXISTS"[..]], keys].concat()));
    let work = Work::Call(exists.expect("EXISTS takes any keys"));
    ask_in(front, session, slot, work, None).await.map(drop)
}
