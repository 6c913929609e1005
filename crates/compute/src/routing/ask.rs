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
    ask_in(worker, tenure_host::random() as u64, slot, work).await
}

async fn ask_in(worker: &Rc<Worker>, session: u64, slot: u16, work: Work) -> Result<Value, Bytes> {
    let awaited = Rc::new(Awaited::default());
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
    ask_in(worker, session, slot, Work::Call(exists.expect("EXISTS takes any keys"))).await.map(drop)
}
