//! Leaving requests in their sockets while the front holds too many, and finding the clients that are too slow to be
//! waited for. [`crate::flight`] has the rules.
//!
//! A request gets room for all of itself before it is read on. So those that have begun can finish.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{hooks, sleep, spawn};
use tenure_orders::OPERATION_BYTES;
use tenure_orders::gauge::{Size, TINY_BYTES};
use tenure_resp::Limits;

use crate::client::{Connection, Pace, Reading};

use crate::replies::charge;
use crate::state::Front;

/// While the front holds less than this in all, every connection is simply read.
const EASY_BYTES: usize = 24 << 20;
/// What is read in a crowd from a connection whose next request is of unknown size.
const GLIMPSE_BYTES: usize = TINY_BYTES / 4;
const LOOK: Duration = Duration::from_millis(100);
/// A client keeps up if it would be done within this many looks.
const LOOKS_TO_FINISH: u64 = 32;

/// For a connection that has no whole request left. `None`: it is visited again when it has room.
#[inline]
pub(super) fn how_to_read(front: &Rc<Front>, connection: &Rc<Connection>) -> Option<Reading> {
    let (clients, pacing) = (&front.clients, &connection.pacing);
    if pacing.awaits_pass.get() {
        None
    } else if clients.bytes() < EASY_BYTES && pacing.pass.borrow().is_none() || pacing.sending.is_slow() {
        Some(Reading::Freely)
    } else {
        how_to_read_with_care(front, connection)
    }
}

#[inline(never)]
fn how_to_read_with_care(front: &Rc<Front>, connection: &Rc<Connection>) -> Option<Reading> {
    let (requests, mut pass) = (&front.clients.flight.requests, connection.pacing.pass.borrow_mut());
    let (held, outlook) = connection.input.borrow().outlook();
    let queued = connection.session.borrow().bytes();
    // What is only declared gets no room, or a few bytes from each of many clients could take it all.
    let has_begun = held + queued > GLIMPSE_BYTES;
    let wanted = if has_begun { queued + outlook.likely_bytes + OPERATION_BYTES } else { TINY_BYTES };
    // A transaction declares no size.
    let may_grow = Size::of(wanted) == Size::Large && connection.session.borrow().transaction.is_open();
    let wanted = if may_grow { wanted.max(Limits::DEFAULT.request_bytes as usize) } else { wanted };
    // Room of one size is no way past the queue for another.
    pass.take_if(|pass| Size::of(pass.bytes()) != Size::of(wanted));
    match &mut *pass {
        Some(pass) => pass.grow_to(wanted),
        None if !has_begun && !requests.is_crowded() => return Some(Reading::Freely),
        None => *pass = requests.try_reserve(wanted),
    }
    if pass.is_none() {
        connection.pacing.awaits_pass.set(true);
        connection.input.borrow_mut().compact();
        spawn(await_pass(front.clone(), connection.clone(), wanted));
        return None;
    }
    // What follows the request has no room yet.
    let missing = if has_begun { outlook.least_bytes - held } else { 0 };
    Some(Reading::AtMost(missing.max(held / 8) + GLIMPSE_BYTES))
}

async fn await_pass(front: Rc<Front>, connection: Rc<Connection>, bytes: usize) {
    hooks::probe("front: a request waited for room");
    let pacing = &connection.pacing;
    let pass = front.clients.flight.requests.reserve(bytes).await;
    pacing.awaits_pass.set(false);
    if !connection.is_closed() {
        pacing.pass.replace(Some(pass));
        front.clients.want_visit(&connection);
    }
}

/// After a request has been run, queued or parked.
#[inline]
pub(super) fn end_request(connection: &Connection) {
    let pacing = &connection.pacing;
    if (pacing.pass.borrow().is_some() || pacing.sending.is_slow())
        && !connection.session.borrow().transaction.is_open()
        && connection.parked_bytes() == 0
    {
        pacing.pass.take();
        pacing.sending.reset();
    }
}

/// When there is nothing more to read for now.
#[inline]
pub(super) fn rest(connection: &Connection) {
    connection.input.borrow_mut().let_go_of_arena();
    connection.lift_refusals();
    connection.pacing.pass.borrow_mut().take_if(|pass| pass.bytes() <= TINY_BYTES);
}

pub(super) async fn find_slow_clients(front: Rc<Front>) {
    let flight = &front.clients.flight;
    loop {
        let is_needed = flight.requests.is_crowded() || flight.draining_bytes() >= EASY_BYTES;
        let connections = if is_needed { front.clients.all() } else { Vec::new() };
        let senders = Look::begin(&connections, |it| {
            (
                it.pacing.pass.borrow().as_ref().map_or(0, |pass| pass.bytes()),
                it.input.borrow().received_bytes(),
            )
        });
        let readers = Look::begin(&connections, |it| {
            let output = it.output.borrow();
            (output.ready_bytes(), output.sent_bytes())
        });
        drop(connections);
        sleep(LOOK).await;
        for connection in senders.end(|it| &it.pacing.sending) {
            connection.pacing.pass.borrow_mut().take_if(|_| connection.pacing.sending.is_slow());
        }
        for connection in readers.end(|it| &it.pacing.reading) {
            charge(&front, &connection, connection.buffered_bytes());
        }
    }
}

/// Gives the bytes that a connection holds, and those that it has moved so far.
type Measure = fn(&Connection) -> (usize, u64);

/// At one direction of the connections that hold something.
struct Look {
    measure: Measure,
    before: Vec<(Rc<Connection>, (usize, u64))>,
}

impl Look {
    fn begin(connections: &[Rc<Connection>], measure: Measure) -> Look {
        let holders = connections.iter().filter(|it| measure(it).0 > 0);
        Look { measure, before: holders.map(|it| (it.clone(), measure(it))).collect() }
    }

    /// Returns those that it judged. Sockets move bytes in bursts, so each has some time while the others keep up.
    fn end(mut self, pace: fn(&Connection) -> &Pace) -> Vec<Rc<Connection>> {
        self.before.retain(|(connection, _)| !connection.is_closed());
        let progress = |(connection, (held, moved)): &(Rc<Connection>, (usize, u64))| {
            (*held as u64, (self.measure)(connection).1.saturating_sub(*moved))
        };
        let lags = |(held, moved): (u64, u64)| moved * LOOKS_TO_FINISH < held;
        let awaited = self.before.iter().filter(|(connection, _)| !pace(connection).is_slow());
        let all_lag = lags(awaited.map(progress).fold((0, 0), |all, one| (all.0 + one.0, all.1 + one.1)));
        for holder in &self.before {
            match lags(progress(holder)) && (self.measure)(&holder.0).0 > 0 {
                true => pace(&holder.0).note_lag(all_lag),
                false => pace(&holder.0).reset(),
            }
        }
        self.before.into_iter().map(|(connection, _)| connection).collect()
    }
}
