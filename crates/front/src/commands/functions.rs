//! `FUNCTION` and `FCALL`. Libraries are in the catalog, so they belong to the cluster, and are saved like any key.

use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::{Call, Pattern, quote};
use tenure_orders::Work;
use tenure_resp::Protocol;
use tenure_scripts::Functions;

use super::common::{
    OK, Replied, SYNTAX_ERROR, cross_slot, encode, park_until, subcommand, unknown_subcommand,
};
use super::{keyed, scripts};
use crate::client::{Connection, Port};
use crate::replies;
use crate::routing::{ask_as, catalog};
use crate::state::Front;
use crate::state::catalog::Catalog;

/// Whether the front's catalog will do for a request that has just been read or unparked. Unless a read of it has begun
/// since the request arrived, the request is parked for one. That serves the rest of its pipeline too.
pub fn catalog_for(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call) -> Option<Result<(), Bytes>> {
    let (received, untaken) = {
        let input = connection.input.borrow();
        (input.received_bytes(), input.bytes() as u64)
    };
    if let Some((covered, outcome)) = &*connection.catalog_read.borrow()
        && received - untaken <= *covered
    {
        return Some(outcome.clone());
    }
    park_until(front, connection, call.clone(), async move |front, connection| {
        let outcome = catalog::current(front).await.map(drop);
        connection.catalog_read.replace(Some((received, outcome)));
    });
    None
}

pub fn is_call(call: &Call) -> bool {
    call.command().name.starts_with("fcall")
}

pub fn call(front: &Rc<Front>, connection: &Rc<Connection>, call: Call) {
    let Ok(slot) = scripts::slot_of(&call) else {
        return replies::answer_now(front, connection, cross_slot(front, connection));
    };
    let Some(read) = catalog_for(front, connection, &call) else { return };
    let eval = front.catalog.latest.borrow().functions.prepare(call);
    let eval = Box::new(eval.under(connection.session.borrow().restrictions()));
    let slot = slot.unwrap_or_else(|| scripts::any_slot(front));
    match read {
        Ok(()) => scripts::admit(front, connection, slot, eval.bytes(), Work::Eval(eval)),
        Err(error) => keyed::turn_down(front, connection, slot, &Work::Eval(eval), error),
    }
}

/// A cluster client sends a change to every node, and expects each to succeed. So on the cluster port, one that has
/// already been made is no error.
pub async fn manage(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call) -> Replied {
    let ((name, mut arguments), may_repeat) = (subcommand(call.request()), connection.port == Port::Cluster);
    let deadline_ms = catalog::take_deadline(&mut arguments);
    let (is, refuse) = (
        |word: &[u8], option: &str| word.eq_ignore_ascii_case(option.as_bytes()),
        |text| front.encode_error(text),
    );
    match (&name[..], &arguments[..]) {
        (b"load", [options @ .., text]) => {
            if let Some(unknown) = options.iter().find(|word| !is(word, "replace")) {
                return Err(refuse(format!("ERR Unknown option given: {}", quote(unknown))));
            }
            let (name, trial) = Functions::trial(text).map_err(refuse)?;
            scripts::note_compiling();
            let order = front.order(
                Work::Eval(Box::new(trial)),
                Protocol::Resp2,
                scripts::any_slot(front),
                connection.session_id,
            );
            let listing = ask_as(front, order, None).await;
            if listing.starts_with(b"-") {
                return Err(listing);
            }
            let add = |catalog: &Catalog| match catalog.functions.has(&name, text) {
                true if may_repeat || !options.is_empty() => Ok(Vec::new()),
                _ => catalog.functions.adding(&name, text, &listing, !options.is_empty()).map_err(refuse),
            };
            catalog::change(front, Some(connection), deadline_ms, add)
                .await
                .map(|()| encode(front, connection, |reply| reply.bulk(name)))
        }
        (b"delete", [name]) => {
            let remove = |catalog: &Catalog| {
                let changes = Some(catalog.functions.removing(|other| other == *name));
                changes
                    .filter(|changes| may_repeat || !changes.is_empty())
                    .ok_or_else(|| refuse("ERR Library not found".into()))
            };
            catalog::change(front, Some(connection), deadline_ms, remove).await.map(|()| OK)
        }
        (b"flush", modes @ ([] | [_])) if modes.iter().all(|mode| is(mode, "sync") || is(mode, "async")) => {
            catalog::change(front, Some(connection), deadline_ms, |catalog| {
                Ok(catalog.functions.removing(|_| true))
            })
            .await
            .map(|()| OK)
        }
        (b"list", options) => {
            let (mut options, mut pattern, mut with_code) = (options.iter(), &b"*"[..], false);
            while let Some(option) = options.next() {
                match option {
                    _ if is(option, "withcode") => with_code = true,
                    _ if is(option, "libraryname") => pattern = options.next().ok_or(SYNTAX_ERROR)?,
                    _ => return Err(refuse(format!("ERR Unknown argument {}", quote(option)))),
                }
            }
            let (pattern, catalog) = (
                Pattern::new(pattern).map_err(|error| front.encode_error(error))?,
                catalog::current(front).await?,
            );
            Ok(encode(front, connection, |reply| catalog.functions.list(&pattern, with_code, reply)))
        }
        (b"stats", []) => {
            let catalog = catalog::current(front).await?;
            Ok(encode(front, connection, |reply| catalog.functions.count(reply)))
        }
        // No function keeps a node busy: the budget ends it.
        (b"kill", []) => Err(refuse("NOTBUSY No scripts in execution right now.".into())),
        (b"load" | b"delete" | b"flush" | b"stats" | b"kill", _) => Err(SYNTAX_ERROR),
        _ => Err(unknown_subcommand(front, call.request())),
    }
}
