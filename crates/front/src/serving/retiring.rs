//! Closing a connection so that its client sends nothing again that has run.
//!
//! Everything that ran is answered first. But some libraries send a whole pipeline again if any of it is unanswered, so
//! the close must also fall between two bursts. A busy client leaves no longer a gap there than within one. So its
//! replies are withheld, and it cannot begin another: once it has fallen quiet, it gets them, and the close.
//!
//! A sender may also stall within a long burst. So that needs a longer quiet, if waiting for it cannot time the client out.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{Instant, hooks, now, sleep, spawn};

use crate::client::{Connection, LINGERING_QUIET, LOOK, Life, Quirk, Retirement, Timer};
use crate::fate::Fate;
use crate::routing::probe;
use crate::state::Front;

/// Replies are withheld for under the 200 ms after which a tuned client would send its requests again.
const QUIET_LOOKS: u32 = 4;
/// After a long burst. Only a leaver has no refused request to keep waiting.
const LONG_QUIET: Duration = Duration::from_secs(1);
const LEAVERS_LONG_QUIET: Duration = Duration::from_secs(3);
/// For a transaction, a watch, or a pipeline that would be sent again whole.
const LONGEST_PATIENCE: Duration = Duration::from_secs(10);
/// A leaver serves as usual meanwhile.
const LEAVERS_PATIENCE: Duration = Duration::from_secs(5);
/// For the answers to the last requests.
const LAST_ANSWERS: Duration = Duration::from_secs(4);

/// Takes no more requests on any connection after `deadline`, and returns when the process may exit. It waits only a few
/// seconds for clients that read no replies.
pub async fn retire_all(front: &Rc<Front>, deadline: Instant) {
    let deadline = deadline.min(now() + LONGEST_PATIENCE + 2 * QUIET_LOOKS * LOOK);
    while front.clients.count() > 0 && now() < deadline {
        front.clients.all().iter().for_each(|connection| connection.retire_within(LEAVERS_PATIENCE));
        sleep(LOOK).await;
    }
    front.clients.all().iter().for_each(|connection| end(front, connection, true));
    let deadline = now() + LAST_ANSWERS + LINGERING_QUIET;
    while front.clients.count() + front.clients.lingering.count() > 0 && now() < deadline {
        sleep(LOOK).await;
    }
}

pub(super) fn go_on(front: &Rc<Front>, connection: &Rc<Connection>) {
    match connection.life() {
        Life::Considered(slot) => spawn(consider(front.clone(), connection.clone(), slot)),
        Life::Retiring(retirement) => look_for_end_of_burst(front, connection, retirement),
        Life::Serving | Life::Ending | Life::Closed => {}
    }
    front.clients.want_write(connection);
}

async fn consider(front: Rc<Front>, connection: Rc<Connection>, slot: u16) {
    let outcome = probe(&front, connection.session_id, slot, &[b""]).await;
    if !outcome.is_err_and(|error| Fate::of(&error) == Fate::Refused) {
        connection.retire();
    } else if connection.life() == Life::Considered(slot) {
        connection.go_to(Life::Serving);
        front.clients.want_write(&connection);
    }
}

fn look_for_end_of_burst(front: &Front, connection: &Rc<Connection>, mut retirement: Retirement) {
    let Retirement { began, patience, received, quiet_looks, slack, .. } = &mut retirement;
    let awaited = connection.output.borrow().first_awaited()..connection.output.borrow().next_ticket();
    slack.note(awaited.clone());
    let before = std::mem::replace(received, connection.input.borrow().received_bytes());
    let is_quiet = *received == before && connection.is_between_requests() && !connection.is_readable();
    *quiet_looks = if is_quiet { *quiet_looks + 1 } else { 0 };
    let long_quiet = if *patience == LEAVERS_PATIENCE { LEAVERS_LONG_QUIET } else { LONG_QUIET };
    let minds_a_close =
        connection.session.borrow().is_in_transaction() || connection.has(Quirk::ResendsWholePipelines);
    let patience = if minds_a_close { LONGEST_PATIENCE } else { *patience };
    if !is_quiet && began.elapsed() >= patience + slack.given {
        return end(front, connection, false);
    }
    // What came between the end and the last answer would be dropped.
    let awaits_answers = !awaited.is_empty() && began.elapsed() < slack.given;
    if *quiet_looks >= QUIET_LOOKS && !awaits_answers {
        let may_have_stalled =
            connection.has_long_burst() && connection.latest.get().began().elapsed() < long_quiet;
        if !may_have_stalled || !buy_time(connection) {
            return end(front, connection, true);
        }
        *quiet_looks = 0;
    }
    connection.go_to(Life::Retiring(retirement));
    connection.set_timer(Timer::Retirement, LOOK);
}

/// Whether the client can be left for another spell of quiet. One that times each reply by itself gets one for that.
fn buy_time(connection: &Connection) -> bool {
    !connection.owes_replies()
        || connection.has(Quirk::TimesEachReply) && connection.write_one_of_several().unwrap_or(false)
}

fn end(front: &Front, connection: &Rc<Connection>, is_quiet: bool) {
    hooks::probe("front: retired a connection");
    let (refused_slots, is_leaving) =
        (connection.refusals.borrow().past_slots().count(), front.leaving.get());
    tracing::debug!(client = %connection.address, refused_slots, is_leaving, is_quiet, "retiring a connection");
    front.clients.end(connection);
}
