//! Blocking commands. Each try is an ordinary order, so one that takes an element runs at most once (S21). Between tries the
//! client waits here, and so outlasts any owner. `state::waiters` has the rule for waking it.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_commands::{Call, WOULD_WAIT, Wait, Want};
use tenure_host::{hooks, now, spawn, timeout};
use tenure_orders::Work;
use tenure_orders::news::{Kind, Topic};

use super::common::{cross_slot, encode};
use super::{access, keyed, subscribing};
use crate::client::{Connection, Life, Port};
use crate::latency::Timing;
use crate::news::{self, Confirmations};
use crate::replies::{self, refuse};
use crate::routing::{self, ask_as};
use crate::state::Front;
use crate::state::waiters::Waiter;

/// How often a waiter looks whether its client or its node is going.
const LOOK: Duration = Duration::from_millis(250);
const KEY_BYTES: usize = 512;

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
    front.heat.count(slot, call.key(0), false);
    connection.raise_barrier();
    connection.session.borrow_mut().waiting_bytes = bytes;
    let keys = (0..wait.key_count).map(|key| Bytes::copy_from_slice(call.key(key)));
    let waiter = front.waiters.enter(keys.collect(), wait.want.clone());
    let (front, connection) = (front.clone(), connection.clone());
    spawn(async move {
        let (mut reply, owed) = keep_trying(&front, &connection, call, slot, &wait, &waiter).await;
        front.waiters.leave(&waiter, owed);
        connection.session.borrow_mut().waiting_bytes = 0;
        if reply.is_empty() {
            front.clients.end(&connection);
        } else if keyed::is_refusal(&reply) {
            reply = refuse(&front, &connection, slot, ticket, &work, reply);
        }
        replies::answer(&front, &connection, ticket, reply);
    });
}

/// Returns the reply, which is empty if the connection is to end without one, and how many others the waiter must wake.
async fn keep_trying(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    mut call: Call,
    slot: u16,
    wait: &Wait,
    waiter: &Waiter,
) -> (Bytes, usize) {
    let (began, protocol, mut has_waited) = (now(), connection.session.borrow().protocol, false);
    let time_left = || wait.timeout.map_or(LOOK, |timeout| timeout.saturating_sub(began.elapsed()));
    loop {
        let (mut owed, timing) = (waiter.owed.take(), Timing::begin(call.command()));
        let order = front.order(Work::Call(call.clone()), protocol, slot, connection.session_id);
        let mut reply = ask_as(front, order, Some(connection)).await;
        // As in Valkey, a key that gets another type meanwhile is waited for still.
        let is_other_type =
            has_waited && reply.starts_with(b"-WRONGTYPE") && !matches!(wait.want, Want::Entry(_));
        let is_out_of_reach = keyed::is_refusal(&reply);
        if reply.starts_with(WOULD_WAIT.as_bytes()) {
            call = call.after(&reply);
        } else if !is_other_type && !is_out_of_reach {
            replies::note_latency(front, connection, timing, reply.starts_with(b"-"), || {
                Some(call.request())
            });
            return (reply, owed);
        }
        if !is_out_of_reach {
            (reply, owed, has_waited) = (encode(front, connection, |reply| reply.null_array()), 0, true);
        }
        if let Err(error) = follow_keys(front, waiter) {
            return (error, owed);
        }
        loop {
            timeout(time_left().min(LOOK), waiter.woken.until(|| waiter.owed.get() > 0)).await;
            if let Some(farewell) =
                farewell(front, connection, slot).or_else(|| access::refusal(front, connection, &call))
            {
                return (farewell, owed);
            } else if time_left().is_zero() {
                return (reply, owed);
            } else if waiter.owed.get() > 0 || is_out_of_reach {
                break;
            }
        }
        hooks::probe("front: a blocked client tried again");
        waiter.owed.update(|again| again.max(owed));
    }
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

/// A node that leaves sends a cluster client on, and closes the connection of any other.
fn farewell(front: &Front, connection: &Connection, slot: u16) -> Option<Bytes> {
    if connection.has_hung_up()
        || connection.has_given_up()
        || !matches!(connection.life(), Life::Serving | Life::Considered(_))
    {
        return Some(Bytes::new());
    }
    let follows_map = connection.port == Port::Cluster && !connection.session.borrow().has_selected();
    let onwards =
        routing::redirect(front, slot, connection.address).filter(|_| follows_map && front.leaving.get())?;
    Some(routing::moved(front, slot, &onwards))
}
