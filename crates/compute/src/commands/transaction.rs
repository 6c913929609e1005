//! `MULTI` and `EXEC`, inside one slot. A transaction becomes one operation, so it is atomic.

use std::rc::Rc;
use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use tenure_commands::{Call, Rejection, ServerCommand};
use tenure_resp::{Reply, Request};

use super::common::{OK, encode, reject};
use super::{keyed, scripts, server};
use crate::client::{Connection, Pending};
use crate::replies;
use crate::work::{Step, Transaction, Work};
use crate::worker::Worker;

pub fn begin_or_drop(worker: &Worker, connection: &Connection, command: ServerCommand) -> Bytes {
    let pending = &mut connection.session.borrow_mut().transaction;
    match (command, pending.is_open()) {
        (ServerCommand::Multi, _) => pending.steps = Some(Vec::new()),
        (ServerCommand::Discard, false) => return worker.encode_error("ERR DISCARD without MULTI"),
        _ => {
            connection.refusals.borrow_mut().take_failed_watch();
            *pending = Pending::default();
        }
    }
    OK
}

pub fn queue(worker: &Rc<Worker>, connection: &Rc<Connection>, call: Call) {
    let request = call.request();
    let (step, slot) = match call.server_command() {
        command @ (None | Some(ServerCommand::Eval)) => {
            let slot = match scripts::slot_of(&call) {
                Ok(slot) => slot,
                Err(rejection) => return reject(worker, connection, rejection),
            };
            // The copy lets go of the arena, for a client that is slow to say `EXEC`.
            let copy = Request::from_arguments(&request.arguments_from(0).collect::<Vec<_>>());
            let copy = Call::new(copy).expect("it was a valid call");
            match command {
                None => (Step::Call(copy), slot),
                Some(_) => (Step::Eval(Box::new(worker.node.scripts.prepare(copy))), slot),
            }
        }
        Some(command) if command.is_stateless() || command == ServerCommand::Script => {
            let mut reply = BytesMut::new();
            let protocol = connection.session.borrow().protocol;
            server::answer_stateless(worker, command, request, &mut Reply::new(&mut reply, protocol));
            (Step::Answered(reply.freeze()), None)
        }
        Some(_) => {
            let name = call.command().name;
            return reject(
                worker,
                connection,
                format_args!("ERR Command '{name}' not allowed inside a transaction"),
            );
        }
    };
    let bytes = match &step {
        Step::Call(_) => request.frame().len(),
        Step::Eval(eval) => eval.bytes(),
        Step::Answered(reply) => request.frame().len().max(reply.len()),
    };
    let queued = {
        let pending = &mut connection.session.borrow_mut().transaction;
        pending.make_room(bytes, call.key_count()).map(|()| {
            slot.into_iter().for_each(|slot| pending.touch(slot));
            pending.steps.get_or_insert_default().push(step);
        })
    };
    match queued {
        Ok(()) => replies::answer_now(worker, connection, Bytes::from_static(b"+QUEUED\r\n")),
        Err(error) => reject(worker, connection, error),
    }
}

/// A client that is in the wrong place, and watches nothing, hears so from `EXEC`. Nothing was applied then.
pub fn exec(worker: &Rc<Worker>, connection: &Rc<Connection>) {
    if !connection.session.borrow().transaction.is_open() {
        return reject(worker, connection, "ERR EXEC without MULTI");
    }
    let pending = std::mem::take(&mut connection.session.borrow_mut().transaction);
    let watch_has_failed = connection.refusals.borrow_mut().take_failed_watch() || pending.is_watch_broken;
    if pending.is_aborted {
        return reject(worker, connection, "EXECABORT Transaction discarded because of previous errors.");
    }
    if pending.crosses_slots {
        return reject(worker, connection, Rejection::CrossSlot);
    }
    if watch_has_failed {
        return replies::answer_now(
            worker,
            connection,
            encode(worker, connection, |reply| reply.null_array()),
        );
    }
    let steps = pending.steps.unwrap_or_default();
    let has_script = || steps.iter().any(|step| matches!(step, Step::Eval(_)));
    if let Some(slot) = pending.slot.or_else(|| has_script().then(|| scripts::any_slot(worker))) {
        let work = Work::Transaction(Arc::new(Transaction::new(pending.watched, steps)));
        return keyed::admit(worker, connection, slot, pending.bytes, work);
    }
    let reply = encode(worker, connection, |reply| {
        reply.array(steps.len());
        for step in &steps {
            if let Step::Answered(answer) = step {
                reply.raw(answer);
            }
        }
    });
    replies::answer_now(worker, connection, reply);
}
