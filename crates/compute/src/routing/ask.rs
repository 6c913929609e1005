//! Operations that a command sends on its own behalf, and waits for.

use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::Call;
use tenure_resp::{Protocol, ReplyParser, Request, Value};

use super::submit::submit;
use crate::operation::{Awaited, Origin};
use crate::work::{Answer, Work};
use crate::worker::Worker;

pub const MALFORMED_REPLY: Bytes = Bytes::from_static(b"-ERR the owner's reply is malformed\r\n");
/// Has `work` done wherever `slot` is served. Gives its reply, or the error reply to pass on.
pub async fn ask(worker: &Rc<Worker>, slot: u16, work: Work) -> Result<Value, Bytes> {
    ask_in(worker, tenure_host::random() as u64, slot, work, Awaited::default()).await
}

/// As [`ask`], for a write that must not land once its client has gone on without it. It goes in that
/// client's `session`.
pub async fn ask_unless(
    worker: &Rc<Worker>,
    session: u64,
    slot: u16,
    work: Work,
    is_given_up: Rc<dyn Fn() -> bool>,
) -> Result<Value, Bytes> {
    let awaited = Awaited { is_given_up: Some(is_given_up), ..Awaited::default() };
    ask_in(worker, session, slot, work, awaited).await
}

async fn ask_in(
    worker: &Rc<Worker>,
    session: u64,
    slot: u16,
    work: Work,
    awaited: Awaited,
) -> Result<Value, Bytes> {
    let awaited = Rc::new(awaited);
    let answered = awaited.answered.notified();
    let origin = Origin::Task(awaited.clone());
    submit(worker, worker.operation(origin, work, Protocol::Resp2, slot, session));
    answered.await;
    match awaited.answer.take() {
        Some(Answer::Reply(reply)) if !reply.starts_with(b"-") => {
            ReplyParser::default().parse(&mut reply.into()).ok().flatten().ok_or(MALFORMED_REPLY)
        }
        Some(Answer::Reply(error) | Answer::Refused(error)) => Err(error),
        _ => unreachable!("returned work is sent again, and an unknown outcome is told as an error"),
    }
}

/// Succeeds once the owner of the slot's partition has answered, after all writes of `keys` that it had executed in
/// `session`. A read may precede those of other sessions.
pub async fn probe(worker: &Rc<Worker>, session: u64, slot: u16, keys: &[&[u8]]) -> Result<(), Bytes> {
    let exists = Call::new(Request::from_arguments(&[&[&b"EXISTS"[..]], keys].concat()));
    let work = Work::Call(exists.expect("EXISTS takes any keys"));
    ask_in(worker, session, slot, work, Awaited::default()).await.map(drop)
}
