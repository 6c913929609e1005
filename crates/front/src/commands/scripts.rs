//! `EVAL` and its kin. The script is looked up where the request arrives, and travels with it.

use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::Call;
use tenure_scripts::{Library, Precompiled};

use super::common::cross_slot;
use super::keyed;
use crate::client::{Connection, Quirk};
use crate::state::Front;
use crate::{replies, routing};
use tenure_host::hooks;
use tenure_orders::{PartitionId, Work};

const BEHIND_OVERDUE_SCRIPT: Bytes = Bytes::from_static(
    b"-TRYAGAIN an earlier script waits for a channel that is out of reach; nothing was changed\r\n",
);

pub fn eval(front: &Rc<Front>, connection: &Rc<Connection>, call: Call) {
    let slot = match slot_of(&call) {
        Ok(slot) => slot.unwrap_or_else(|| any_slot(front)),
        Err(_) => return replies::answer_now(front, connection, cross_slot(front, connection)),
    };
    let prepare =
        if connection.has(Quirk::SendsScriptsOnce) { Library::prepare_sent_once } else { Library::prepare };
    let eval = prepare(&front.config.scripts, call, &Precompiled::default())
        .under(connection.session.borrow().restrictions().filter(|_| !hooks::sabotaged("S47.script")));
    note_compiling();
    admit(front, connection, slot, eval.bytes(), Work::Eval(Box::new(eval)));
}

/// As [`keyed::admit`], for work that may have a script.
pub fn admit(front: &Rc<Front>, connection: &Rc<Connection>, slot: u16, request_bytes: usize, work: Work) {
    if front.outbox.bars(slot, &work) {
        return keyed::turn_down(front, connection, slot, &work, BEHIND_OVERDUE_SCRIPT);
    }
    keyed::admit(front, connection, slot, request_bytes, work);
}

/// A script may just have taken long to compile. A look at the clock ends the turn's time slice if so.
pub fn note_compiling() {
    tenure_host::now();
}

pub fn slot_of(call: &Call) -> Result<Option<u16>, tenure_commands::Rejection> {
    (call.key_count() > 0).then(|| call.slot()).transpose()
}

/// Where to run scripts that have no keys, since only a store enforces the budget.
pub fn any_slot(front: &Front) -> u16 {
    slot_for_keyless(front, None)
}

/// S115: this front's own if it has one, or else one that the work `needs` anyway, or else one that is not known to be in trouble.
pub fn slot_for_keyless(front: &Front, needs: Option<u16>) -> u16 {
    let first = |suits: &dyn Fn(PartitionId) -> bool| {
        (0..front.layout.partitions).find(|&it| suits(it)).map(|it| front.layout.slots_of(it).start)
    };
    let is_sound = |partition| {
        routing::is_expected_soon(front, partition) && !front.lanes.with(partition, |lane| lane.stalled)
    };
    first(&|it| front.placement.is_served_here(it)).or(needs).or_else(|| first(&is_sound)).unwrap_or(0)
}
