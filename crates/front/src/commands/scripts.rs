//! `EVAL` and its kin. The script is looked up where the request arrives, and travels with it.

use std::rc::Rc;

use tenure_commands::Call;
use tenure_resp::SLOT_COUNT;
use tenure_scripts::{Library, Precompiled};

use super::common::cross_slot;
use super::keyed;
use crate::client::{Connection, Quirk};
use crate::replies;
use crate::state::Front;
use tenure_orders::Work;

pub fn eval(front: &Rc<Front>, connection: &Rc<Connection>, call: Call) {
    let slot = match slot_of(&call) {
        Ok(slot) => slot.unwrap_or_else(|| any_slot(front)),
        Err(_) => return replies::answer_now(front, connection, cross_slot(front, connection)),
    };
    let prepare =
        if connection.has(Quirk::SendsScriptsOnce) { Library::prepare_sent_once } else { Library::prepare };
    let eval = prepare(&front.config.scripts, call, &Precompiled::default())
        .under(connection.session.borrow().restrictions());
    note_compiling();
    keyed::admit(front, connection, slot, eval.bytes(), Work::Eval(Box::new(eval)));
}

/// A script may just have taken long to compile. A look at the clock ends the turn's time slice if so.
pub fn note_compiling() {
    tenure_host::now();
}

pub fn slot_of(call: &Call) -> Result<Option<u16>, tenure_commands::Rejection> {
    (call.key_count() > 0).then(|| call.slot()).transpose()
}

/// Where to run scripts that have no keys, since only a store enforces the budget. This front's own if it has one.
pub fn any_slot(front: &Front) -> u16 {
    let mut slots = (0..SLOT_COUNT).step_by(front.layout.slots_of(0).len());
    slots.find(|&slot| front.placement.is_served_here(front.layout.partition_of(slot))).unwrap_or(0)
}
