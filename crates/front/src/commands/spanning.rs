//! `MGET`, `DEL`, `UNLINK`, `EXISTS` and `TOUCH` over several slots, for clients that know of none. Each slot's part is atomic.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tenure_commands::{Access, Call};
use tenure_resp::{Request, Value, key_slot};

use super::common::{Replied, encode};
use super::keyed::in_order;
use super::keyspace::stopped_part_way;
use crate::client::{Connection, Port};
use crate::fate::gravest;
use crate::routing::{MALFORMED_REPLY, STALE, ask_for};
use crate::state::Front;
use tenure_orders::{Transaction, Work};

const PARTS_AT_ONCE: usize = 128;
const MOST_REPLY_BYTES: usize = 64 << 20;
const TOO_LARGE: Bytes = Bytes::from_static(
    b"-ERR a command over several slots is limited to 65536 keys, and a reply of 64 MiB\r\n",
);

#[inline]
pub fn applies(connection: &Connection, call: &Call) -> bool {
    connection.port != Port::Cluster
        && call.key_count() > 1
        && matches!(call.command().name, "mget" | "del" | "unlink" | "exists" | "touch")
        && call.slot().is_err()
}

pub async fn run(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call) -> Replied {
    if call.key_count() > Transaction::MOST_KEYS {
        return Err(TOO_LARGE);
    }
    let mut keys = Vec::from_iter((0..call.key_count()).map(|key| (key_slot(call.key(key)), key)));
    keys.sort_unstable();
    let covers = |slot| keys.binary_search_by_key(&slot, |&(slot, _)| slot).is_ok();
    in_order(front, connection, call.access() != Access::Read, covers, gather(front, connection, call, &keys))
        .await
}

/// `keys` has each one's slot and number, sorted. Returns only when every part that it began has its answer.
async fn gather(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    call: &Call,
    keys: &[(u16, usize)],
) -> Replied {
    let (is_write, is_get) = (call.access() != Access::Read, call.command().name == "mget");
    let values = RefCell::new(vec![None; if is_get { keys.len() } else { 0 }]);
    let (count, bytes, failures, charges) =
        (Cell::new(0), Cell::new(0), RefCell::new(Vec::new()), RefCell::new(Vec::new()));
    let run = async |part: &[(u16, usize)]| {
        let slot = part[0].0;
        if is_write {
            front.last_writes.vet(connection, slot);
            if connection.has_given_up() {
                return Err(STALE);
            }
        }
        let words =
            [call.request().argument(0)].into_iter().chain(part.iter().map(|&(_, key)| call.key(key)));
        let reply = run_part(front, connection, slot, &Vec::from_iter(words)).await?;
        if !is_get {
            count.set(count.get() + reply.as_integer().ok_or(MALFORMED_REPLY)?);
            return Ok(());
        }
        let before = bytes.get();
        for (&(_, key), value) in part.iter().zip(reply.as_array().ok_or(MALFORMED_REPLY)?) {
            bytes.update(|bytes| bytes + value.as_bytes().map_or(0, Bytes::len));
            values.borrow_mut()[key] = value.as_bytes().cloned();
        }
        charges.borrow_mut().push(front.clients.flight.requests.take(bytes.get() - before));
        if bytes.get() > MOST_REPLY_BYTES { Err(TOO_LARGE) } else { Ok(()) }
    };
    let attempt = async |part| {
        if failures.borrow().is_empty()
            && let Err(error) = run(part).await
        {
            failures.borrow_mut().push(error);
        }
    };
    stream::iter(keys.chunk_by(|one, next| one.0 == next.0))
        .for_each_concurrent(PARTS_AT_ONCE, attempt)
        .await;
    match gravest(failures.take()) {
        Some(error) if is_write && count.get() > 0 => {
            Err(front.encode_error(stopped_part_way("deletion", &error)))
        }
        Some(error) => Err(error),
        None if !is_get => Ok(encode(front, connection, |reply| reply.integer(count.get()))),
        None => Ok(encode(front, connection, |reply| {
            reply.array(keys.len());
            values.take().iter().for_each(|value| reply.bulk_or_null(value.as_deref()));
        })),
    }
}

/// `words` are a command that takes any keys, and some of one partition.
pub async fn run_part(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    slot: u16,
    words: &[impl AsRef<[u8]>],
) -> Result<Value, Bytes> {
    let part = Call::new(Request::from_arguments(words)).expect("it takes any keys");
    ask_for(front, connection, slot, Work::Call(part)).await
}
