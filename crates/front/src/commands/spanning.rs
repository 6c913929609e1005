//! `MGET`, `DEL`, `UNLINK`, `EXISTS` and `TOUCH` over several slots, for clients that know of none. Each slot's part is atomic.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use tenure_commands::{Access, Call, Message};
use tenure_resp::{Request, Value, key_slot};

use super::common::{Replied, encode};
use super::gathering::{ITEM_BYTES, Room, gather};
use super::keyed::in_order_of_keys;
use super::keyspace::stopped_part_way;
use crate::client::{Connection, Port};
use crate::fate::gravest;
use crate::routing::{MALFORMED_REPLY, STALE, ask_for};
use crate::state::Front;
use tenure_orders::{OPERATION_BYTES, Transaction, Work};

const PARTS_AT_ONCE: usize = 128;
const TOO_MANY: Bytes = Bytes::from_static(b"-ERR a command over several slots is limited to 65536 keys\r\n");

#[inline]
pub fn applies(connection: &Connection, call: &Call) -> bool {
    connection.port != Port::Cluster
        && call.key_count() > 1
        && matches!(call.command().name, "mget" | "del" | "unlink" | "exists" | "touch")
        && call.slot().is_err()
}

pub async fn run(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call) -> Replied {
    if call.key_count() > Transaction::MOST_KEYS {
        return Err(TOO_MANY);
    }
    // Its owner would refuse it only once the other slots' keys had been deleted.
    let limit = Message::max_channel_bytes(front.config.max_value_bytes);
    if (0..call.key_count()).any(|key| call.key(key).len() > limit) {
        return Err(front.encode_error(format_args!("ERR the key is larger than the limit of {limit} bytes")));
    }
    let mut keys = Vec::from_iter((0..call.key_count()).map(|key| (key_slot(call.key(key)), key)));
    keys.sort_unstable();
    let covers = |slot| keys.binary_search_by_key(&slot, |&(slot, _)| slot).is_ok();
    let reply = async {
        match call.command().name {
            "mget" => gather(front, async |room| get(front, connection, call, &keys, room).await).await,
            _ => count(front, connection, call, &keys).await,
        }
    };
    in_order_of_keys(front, connection, call.access() != Access::Read, covers, reply).await
}

/// Each key's slot and number, sorted.
type Keys = [(u16, usize)];

async fn get(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    call: &Call,
    keys: &Keys,
    room: &Room<'_>,
) -> Replied {
    let item_bytes = keys.len() * ITEM_BYTES;
    room.add(item_bytes)?;
    let (values, seen_keys) = (RefCell::new(vec![None; keys.len()]), Cell::new(0));
    let run = async |part: &Keys| {
        if room.check().is_err() {
            return Ok(());
        }
        let reply = run_keys(front, connection, call, part).await?;
        let found = reply.as_array().filter(|it| it.len() == part.len()).ok_or(MALFORMED_REPLY)?;
        seen_keys.update(|seen| seen + part.len());
        if room.add(found.iter().filter_map(Value::as_bytes).map(Bytes::len).sum()).is_ok() {
            for (&(_, key), value) in part.iter().zip(found) {
                values.borrow_mut()[key] = value.as_bytes().cloned();
            }
        }
        Ok(())
    };
    for_each_part(keys, run).await?;
    room.expect(item_bytes + (room.seen_bytes() - item_bytes) * keys.len() / seen_keys.get());
    room.check()?;
    Ok(encode(front, connection, |reply| {
        reply.array(keys.len());
        values.take().into_iter().for_each(|value| reply.bulk_or_null(value.as_deref()));
    }))
}

async fn count(front: &Rc<Front>, connection: &Rc<Connection>, call: &Call, keys: &Keys) -> Replied {
    let (is_write, count) = (call.access() != Access::Read, Cell::new(0));
    let run = async |part: &Keys| {
        if is_write && connection.has_given_up() {
            return Err(STALE);
        }
        let more = run_keys(front, connection, call, part).await?.as_integer().ok_or(MALFORMED_REPLY)?;
        count.update(|count| count + more);
        Ok(())
    };
    match for_each_part(keys, run).await {
        Err(error) if is_write && count.get() > 0 => {
            Err(front.encode_error(stopped_part_way("deletion", &error)))
        }
        outcome => outcome.map(|()| encode(front, connection, |reply| reply.integer(count.get()))),
    }
}

/// Begins no part after one has failed, and returns only when every part that it began has its answer.
async fn for_each_part(keys: &Keys, run: impl AsyncFn(&Keys) -> Result<(), Bytes>) -> Result<(), Bytes> {
    let failures = RefCell::new(Vec::new());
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
    gravest(failures.take()).map_or(Ok(()), Err)
}

async fn run_keys(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    call: &Call,
    part: &Keys,
) -> Result<Value, Bytes> {
    let words = [call.request().argument(0)].into_iter().chain(part.iter().map(|&(_, key)| call.key(key)));
    run_part(front, connection, part[0].0, &Vec::from_iter(words)).await
}

/// `words` are a command that takes any keys, and some of one partition.
pub async fn run_part(
    front: &Rc<Front>,
    connection: &Rc<Connection>,
    slot: u16,
    words: &[impl AsRef<[u8]>],
) -> Result<Value, Bytes> {
    let part = Call::new(Request::from_arguments(words)).expect("it takes any keys");
    // While many parts are under way, further requests stay in their sockets.
    let _charge = front.clients.flight.requests.take(OPERATION_BYTES);
    ask_for(front, connection, slot, Work::Call(part)).await
}
