//! `MULTI` and `EXEC`, inside one slot. A transaction becomes one operation, so it is atomic.
//! Nothing of it runs before `EXEC`.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;

use bytes::{Bytes, BytesMut};
use tenure_commands::{Call, Database, Message, OTHER_DATABASE, ServerCommand};
use tenure_resp::{Reply, Request};
use tenure_scripts::{Library, Name};

use super::common::{OK, cross_slot, encode, reject};
use super::{checking, functions, keyed, scripts, server, watch};
use crate::client::{Connection, Pending, Quirk};
use crate::state::Front;
use crate::{news, replies};
use tenure_host::hooks;
use tenure_orders::{ScriptChanges, keep_script};
use tenure_orders::{Step, Transaction, Work};

pub fn begin_or_drop(front: &Front, connection: &Connection, command: ServerCommand) -> Bytes {
    let pending = &mut connection.session.borrow_mut().transaction;
    match (command, pending.is_open()) {
        (ServerCommand::Multi, _) => pending.queued = Some(Vec::new()),
        (ServerCommand::Discard, false) => return front.encode_error("ERR DISCARD without MULTI"),
        _ => {
            connection.refusals.borrow_mut().take_failed_watch();
            *pending = Pending::default();
        }
    }
    OK
}

pub fn queue(front: &Rc<Front>, connection: &Rc<Connection>, call: Call) {
    let (request, database) = (call.request(), connection.session.borrow().database);
    let abort = |error| {
        connection.session.borrow_mut().transaction.abort();
        replies::answer_now(front, connection, error);
    };
    let slot = match call.server_command() {
        None | Some(ServerCommand::Eval) => match scripts::slot_of(&call) {
            Ok(slot) => slot,
            Err(_) => return abort(cross_slot(front, connection)),
        },
        // The commands behind it would run in the wrong database.
        Some(ServerCommand::Select)
            if Database::parse(request.argument(1)).is_ok_and(|it| it != database) =>
        {
            return reject(front, connection, OTHER_DATABASE);
        }
        Some(ServerCommand::Script) => match call.check_subcommand() {
            Ok(()) => None,
            Err(rejection) => return reject(front, connection, rejection),
        },
        Some(ServerCommand::Publish) => match Message::check(request, front.config.max_value_bytes) {
            Ok(()) => None,
            Err(error) => return reject(front, connection, error),
        },
        Some(command) if command.is_stateless() => None,
        Some(_) => {
            let name = call.command().name;
            return reject(
                front,
                connection,
                format_args!("ERR Command '{name}' not allowed inside a transaction"),
            );
        }
    };
    // It counts on a script that it has sent, whatever became of that transaction.
    let keeps_script =
        connection.has(Quirk::SendsScriptsOnce) && call.server_command() == Some(ServerCommand::Eval);
    let queued = {
        let pending = &mut connection.session.borrow_mut().transaction;
        pending.make_room(request.frame().len(), call.key_count()).map(|()| {
            slot.into_iter().for_each(|slot| pending.touch(slot));
            front.config.scripts.precompile(&call, &mut pending.precompiled);
            if keeps_script {
                front.config.scripts.prepare_sent_once(call.clone(), &pending.precompiled);
            }
            scripts::note_compiling();
            // The copy lets go of the arena, for a client that is slow to say `EXEC`.
            let copy = Request::from_arguments(&request.arguments_from(0).collect::<Vec<_>>());
            pending.queued.get_or_insert_default().push(Call::new(copy).expect("it was a valid call"));
        })
    };
    match queued {
        Ok(()) => replies::answer_now(front, connection, Bytes::from_static(b"+QUEUED\r\n")),
        Err(error) => reject(front, connection, error),
    }
}

/// A client that is in the wrong place, and watches nothing, hears so from `EXEC`. Nothing was applied then.
pub fn exec(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call) {
    if !connection.session.borrow().transaction.is_open() {
        return reject(front, connection, "ERR EXEC without MULTI");
    }
    let session = connection.session.borrow();
    let queued = session.transaction.queued.as_deref().unwrap_or_default();
    let has_function = queued.iter().any(functions::is_call);
    // The user's rights may have changed since the commands were queued.
    let Poll::Ready(refusal) = checking::refusal(front, connection, queued) else {
        let queued = queued.to_vec();
        drop(session);
        return checking::park(front, connection, call.clone(), queued);
    };
    let refusal = refusal.filter(|_| !hooks::sabotaged("S47.exec"));
    drop(session);
    let needs_catalog = has_function && refusal.is_none();
    let catalog_read =
        if needs_catalog { functions::catalog_for(front, connection, call) } else { Some(Ok(())) };
    let Some(catalog_read) = catalog_read else { return };
    if let Some(error) = refusal {
        begin_or_drop(front, connection, ServerCommand::Discard);
        return replies::answer_now(front, connection, error);
    }
    let mut pending = std::mem::take(&mut connection.session.borrow_mut().transaction);
    let watch_has_failed = connection.refusals.borrow_mut().take_failed_watch() || pending.is_spoiled();
    if pending.is_aborted {
        return reject(front, connection, "EXECABORT Transaction discarded because of previous errors.");
    }
    let breach = watch::breach(&connection.session.borrow(), &pending);
    if let Some(error) = breach.filter(|_| !watch_has_failed) {
        return reject(front, connection, error);
    }
    if pending.crosses_slots {
        return replies::answer_now(front, connection, cross_slot(front, connection));
    }
    if watch_has_failed && let Some(error) = watch::prohibition(front, connection) {
        // A null would have it try again for ever, if it overlooked the error in a pipeline.
        return replies::answer_now(front, connection, error);
    }
    if watch_has_failed {
        return replies::answer_now(front, connection, encode(front, connection, |reply| reply.null_array()));
    }
    let (calls, library) = (pending.queued.take().unwrap_or_default(), &*front.config.scripts);
    let has_script_command = calls.iter().any(|call| call.server_command() == Some(ServerCommand::Script));
    let changes_scripts = has_script_command || !library.has_all_of(&pending.precompiled);
    let draft = changes_scripts.then(|| (library.draft(), calls.clone()));
    let scripts = draft.as_ref().map_or(library, |draft| &draft.0);
    let publishes =
        (0..).zip(&calls).filter(|(_, call)| call.server_command() == Some(ServerCommand::Publish));
    let messages = Vec::from_iter(publishes.map(|(step, call)| (step, Message::of(call.request()))));
    let mut charged = BTreeSet::new();
    let steps =
        calls.into_iter().map(|call| step_of(front, connection, call, scripts, &mut pending, &mut charged));
    let steps = match steps.collect::<Result<Vec<_>, _>>() {
        Ok(steps) => steps,
        Err(error) => return reject(front, connection, error),
    };
    let script_changes = draft.map(|(_, calls)| ScriptChanges { calls, precompiled: pending.precompiled });
    if let Some(changes) = script_changes.as_ref().filter(|_| pending.watched.is_empty()) {
        // Only a redirect or a refusal can stop it now, and a lone `EVAL` leaves its script through those too.
        changes.calls.iter().for_each(|call| keep_script(call, &changes.precompiled, library));
    }
    let needs_store = || !messages.is_empty() || steps.iter().any(|step| !matches!(step, Step::Answered(_)));
    if pending.slot.is_some() || needs_store() {
        if script_changes.is_some() {
            // A later request may name a script that this loads.
            connection.raise_barrier();
        }
        if !messages.is_empty() {
            news::inherit_doubt(connection);
        }
        let mut transaction = Transaction::new(pending.watched, steps);
        (transaction.script_changes, transaction.messages) = (script_changes, messages);
        let work = Work::Transaction(Arc::new(transaction));
        let slot = pending.slot.unwrap_or_else(|| scripts::slot_for_keyless(front, work.slot_of_message()));
        return match catalog_read {
            Ok(()) => scripts::admit(front, connection, slot, pending.bytes, work),
            Err(error) => keyed::turn_down(front, connection, slot, &work, error),
        };
    }
    let reply = encode(front, connection, |reply| {
        reply.array(steps.len());
        for step in &steps {
            if let Step::Answered(answer) = step {
                reply.raw(answer);
            }
        }
    });
    script_changes.inspect(|changes| changes.apply_if_committed(&reply, library));
    replies::answer_now(front, connection, reply);
}

/// An `EXEC` with arguments still ends the transaction, so that the client's later commands are not queued.
pub fn refuse_exec(front: &Front, connection: &Rc<Connection>) {
    begin_or_drop(front, connection, ServerCommand::Unwatch);
    let error = "EXECABORT Transaction discarded because of: wrong number of arguments for 'exec' command";
    reject(front, connection, error);
}

/// Charges the transaction for what the step holds beyond its request. S101: not for a script that has been `charged`.
fn step_of(
    front: &Front,
    connection: &Connection,
    call: Call,
    scripts: &Library,
    pending: &mut Pending,
    charged: &mut BTreeSet<Name>,
) -> Result<Step, &'static str> {
    let (request_bytes, mut answer) = (call.request().frame().len(), BytesMut::new());
    let reply = &mut Reply::new(&mut answer, connection.session.borrow().protocol);
    match call.server_command() {
        None => return Ok(Step::Call(call)),
        Some(ServerCommand::Time) => return Ok(Step::Time),
        Some(ServerCommand::Eval) => {
            let eval = match functions::is_call(&call) {
                true => front.catalog.latest.borrow().functions.prepare(call),
                false => scripts.prepare(call, &pending.precompiled),
            };
            let eval = Box::new(eval.under(connection.session.borrow().restrictions()));
            let is_new = eval.script_name().is_none_or(|name| charged.insert(name));
            return pending
                .grow(if is_new { eval.bytes() - request_bytes } else { 0 })
                .map(|()| Step::Eval(eval));
        }
        Some(ServerCommand::Script) => scripts.answer(call.request(), &pending.precompiled, reply),
        Some(ServerCommand::Publish) => reply.raw(&front.outbox.blank),
        Some(command) => server::answer_stateless(connection, command, call.request(), reply),
    }
    pending.grow(answer.len().saturating_sub(request_bytes)).map(|()| Step::Answered(answer.freeze()))
}
