//! Blocking commands. Each try is an ordinary order, so one that takes an element runs at most once (S21). Between tries the
//! client waits here, and so outlasts any owner. `state::waiters` has the rule for waking it.
//!
//! S76: null is the answer only to a try that began at the time-out or later. Having heard no news proves nothing.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_commands::{Access, Call, WOULD_WAIT, Wait, Want};
use tenure_host::{hooks, now, spawn, timeout};
use tenure_orders::news::{Kind, Topic};
use tenure_orders::{Step, Transaction, Work};
use tenure_resp::{Request, Value};

use super::common::{cross_slot, encode};
use super::{checking, keyed, subscribing};
use crate::client::{Connection, Life, Port, Ticket};
use crate::fate::Fate;
use crate::latency::Timing;
use crate::news::{self, Confirmations};
use crate::replies::{self, refuse};
use crate::routing::{self, ask_as};
use crate::state::Front;
use crate::state::waiters::Waiter;

/// How often a waiter looks whether its client or its node is going.
const LOOK: Duration = Duration::from_millis(250);
/// A waiter outlasts any takeover. After this long its front may be the one that is cut off, while its key fills.
const LONGEST_OUTAGE: Duration = Duration::from_secs(10);
const KEY_BYTES: usize = 512;
const CLOSING: Bytes =
    Bytes::from_static(b"-TRYAGAIN this connection is closing, so connect anew; nothing was changed\r\n");

pub fn run(front: &Rc<Front>, connection: &Rc<Connection>, call: Call) {
    let Some(wait) = call.wait() else { return keyed::run(front, connection, call) };
    let Ok(slot) = call.slot() else {
        return replies::answer_now(front, connection, cross_slot(front, connection));
    };
    if connection.output.borrow().awaits_answers() {
        return connection.park(call);
    }
    let bytes = 2 * call.request().frame().len() + wait.key_count * KEY_BYTES;
    let (ticket, work) = (connection.reserve(bytes, true), Work::Call(call.after(b"")));
    if let Some(refusal) = keyed::refusal(front, connection, slot, ticket, &work) {
        return replies::answer(
            front,
            connection,
            ticket,
            refuse(front, connection, slot, ticket, &work, refusal),
        );
    }
    connection.burst.note_admitted(slot, work.access() != Access::Read);
    front.heat.count(slot, call.key(0), false);
    connection.raise_barrier();
    connection.session.borrow_mut().waiting_bytes = bytes;
    let keys = (0..wait.key_count).map(|key| Bytes::copy_from_slice(call.key(key)));
    let waiter = front.waiters.enter(keys.collect(), wait.want.clone());
    front.waiters.places.borrow_mut().insert(connection.id, ticket);
    let (front, connection) = (front.clone(), connection.clone());
    spawn(async move {
        let mut reply = keep_trying(&front, &connection, call, (slot, ticket), &wait, &waiter).await;
        front.waiters.leave(&waiter);
        let place =
            front.waiters.places.borrow_mut().remove(&connection.id).expect("it has one while it waits");
        connection.session.borrow_mut().waiting_bytes = 0;
        let is_alone = connection.burst.first_ticket.get() == ticket && !connection.has_untaken_input();
        if is_alone && connection.expects_restarts() && Fate::of(&reply) >= Fate::Unknown {
            // S114: a broken connection says the same.
            reply.clear();
        }
        if reply.is_empty() {
            front.clients.end(&connection);
        } else if keyed::is_refusal(&reply) {
            reply = refuse(&front, &connection, slot, ticket, &work, reply);
        }
        replies::answer(&front, &connection, place, reply);
    });
}

/// Returns the reply, which is empty if the connection is to end without one.
async fn keep_trying(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    mut call: Call,
    (slot, ticket): (u16, Ticket),
    wait: &Wait,
    waiter: &Waiter,
) -> Bytes {
    let (began, protocol, mut has_waited) = (now(), connection.session.borrow().protocol, false);
    let time_left = || wait.timeout.map_or(LOOK, |timeout| timeout.saturating_sub(began.elapsed()));
    let mut outage_began = None;
    loop {
        let is_last = time_left().is_zero();
        waiter.is_woken.set(false);
        let timing = Timing::begin(call.command());
        let order = front.order(Work::Call(call.clone()), protocol, slot, connection.session_id);
        let mut reply = ask_as(front, order, Some(connection)).await;
        // As in Valkey, a key that gets another type meanwhile is waited for still, until there is something to take.
        let is_other_type =
            has_waited && reply.starts_with(b"-WRONGTYPE") && !matches!(wait.want, Want::Entry(_));
        if is_other_type {
            match has_something_to_take(front, &call, slot, wait).await {
                Ok(true) => {
                    has_waited = false;
                    continue;
                }
                Ok(false) => {}
                Err(refusal) if keyed::is_refusal(&refusal) => reply = refusal,
                Err(error) => return error,
            }
        }
        let is_out_of_reach = keyed::is_refusal(&reply);
        if reply.starts_with(WOULD_WAIT.as_bytes()) {
            call = call.after(&reply);
        } else if !is_other_type && !is_out_of_reach {
            replies::note_latency(front, connection, timing, reply.starts_with(b"-"), || {
                Some(call.request())
            });
            return reply;
        }
        if !is_out_of_reach {
            (reply, has_waited) = (encode(front, connection, |reply| reply.null_array()), true);
            front.waiters.note_nothing_found(waiter);
        }
        outage_began = is_out_of_reach.then(|| outage_began.unwrap_or_else(now));
        if outage_began.is_some_and(|at| at.elapsed() >= LONGEST_OUTAGE) {
            front.waiters.refuse_queues_of(waiter, &reply);
            return reply;
        } else if is_last || is_out_of_reach && time_left().is_zero() {
            return reply;
        } else if let Err(error) = follow_keys(front, waiter) {
            return error;
        }
        loop {
            timeout(time_left().min(LOOK), waiter.woken.until(|| waiter.is_woken.get())).await;
            if waiter.is_woken.get() {
                timeout(time_left().min(LOOK), front.waiters.await_earlier_tries(waiter)).await;
            }
            let denial = checking::await_refusal(front, connection, &call)
                .await
                .filter(|_| !hooks::sabotaged("S47.blocked"));
            if let Some(farewell) =
                farewell(front, connection, slot, ticket).or(denial).or(waiter.refusal.take())
            {
                return farewell;
            } else if time_left().is_zero() || waiter.is_woken.get() || is_out_of_reach {
                break;
            }
        }
        hooks::probe("front: a blocked client tried again");
    }
}

/// Whether any of the awaited keys, taken alone, would end the wait.
async fn has_something_to_take(
    front: &Rc<Front>,
    call: &Call,
    slot: u16,
    wait: &Wait,
) -> Result<bool, Bytes> {
    let request = call.request();
    let look = |key| {
        let words: &[&[u8]] = match wait.want {
            Want::Element => &[b"LLEN", call.key(key)],
            Want::Member => &[b"ZCARD", call.key(key)],
            Want::Look | Want::Entry(_) => {
                let id = request.argument(request.argument_count() - wait.key_count + key);
                &[b"XREAD", b"COUNT", b"1", b"STREAMS", call.key(key), id]
            }
        };
        Step::Call(Call::new(Request::from_arguments(words)).expect("these commands take any key"))
    };
    let looks = Transaction::new(Vec::new(), (0..wait.key_count).map(look).collect());
    let answers = routing::ask(front, slot, Work::Transaction(looks.into())).await?;
    Ok(answers.as_array().into_iter().flatten().any(|it| matches!(it, Value::Integer(1..) | Value::Array(_))))
}

fn follow_keys(front: &Rc<Front>, waiter: &Waiter) -> Result<(), Bytes> {
    for key in &waiter.keys {
        let topic = Topic { kind: Kind::Key, name: key.clone() };
        subscribing::check_room(front, &topic)?;
        if front.waiters.follow(key) {
            news::set_topic(front, &topic, 1, &mut Confirmations::default());
        }
    }
    Ok(())
}

/// A node that leaves sends a cluster client on, and closes the connection of any other. But neither may cut a
/// pipeline whose start has run, since its library may send it all again (S72, S113).
fn farewell(front: &Front, connection: &Connection, slot: u16, ticket: Ticket) -> Option<Bytes> {
    if connection.has_hung_up() || connection.has_given_up() {
        return Some(Bytes::new());
    } else if !matches!(connection.life(), Life::Serving | Life::Considered(_)) {
        let follows_others = connection.burst.first_ticket.get() < ticket;
        return Some(if follows_others { CLOSING } else { Bytes::new() });
    } else if connection.burst.has_write_before(ticket) {
        return None;
    }
    let follows_map = connection.port == Port::Cluster && !connection.session.borrow().has_selected();
    let onwards =
        routing::redirect(front, slot, connection.address).filter(|_| follows_map && front.leaving.get())?;
    Some(routing::moved(front, slot, &onwards))
}
