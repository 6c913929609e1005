//! `TENURE.COSTS milliseconds`: watches for so long, and then says what cost this node most (S221).

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tenure_commands::{Call, Database};
use tenure_host::{now, sleep, time_busy};
use tenure_orders::Client;
use tenure_resp::parse_integer;

use super::common::{Replied, encode};
use crate::client::Connection;
use crate::state::Front;
use crate::state::costs::{Cost, LONGEST_LOOK};

/// For callers to say whose the last samples were.
const LAST_ORIGINS: Duration = Duration::from_millis(100);
/// A lone request takes about this many times as long to carry as one of a batch. Any more is the node's own work.
const MOST_NS_PER_CARRIED_BYTE: f64 = 8.0;

pub async fn report(front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    let most = LONGEST_LOOK.as_millis() as i64;
    let Some(span) = parse_integer(call.request().argument(1)).filter(|span| (1..=most).contains(span))
    else {
        return Err(front.encode_error(format_args!("ERR the time must be from 1 to {most} milliseconds")));
    };
    if front.config.is_gateway() {
        return Err(front.encode_error("ERR a gateway runs no requests itself: use `tenure costs`"));
    }
    let (look, busy_before) = (front.costs.look(), time_busy());
    sleep(Duration::from_millis(span as u64)).await;
    let (ended, busy) = (now(), time_busy().saturating_sub(busy_before));
    sleep(LAST_ORIGINS).await;

    let (mut rows, mut all) = (BTreeMap::<_, Cost>::new(), Cost::default());
    look.each_sample(ended, |sample| {
        let client = sample.client.as_ref().map(|client| client.borrow().clone());
        let [host, user, name] = client.map_or_else(Default::default, |Client { address, user, name }| {
            [address.ip().to_string(), user, name]
        });
        rows.entry((sample.command.name, sample.key.clone(), host, user, name)).or_default().add(sample.cost);
        all.add(sample.cost);
    });
    let price =
        ((busy.as_nanos() as f64 - all.executing_ns) / all.carrying()).clamp(0.0, MOST_NS_PER_CARRIED_BYTE);
    let microseconds = |cost: &Cost| (cost.executing_ns + price * cost.carrying()) / 1e3;
    let mut rows = Vec::from_iter(rows);
    rows.sort_by(|(_, one), (_, other)| microseconds(other).total_cmp(&microseconds(one)));
    // The node may have been late to wake.
    let scale = span as f64 / 1e3 / (ended - look.began()).as_secs_f64();
    Ok(encode(front, connection, |reply| {
        reply.array(rows.len());
        for ((command, key, host, user, name), cost) in &rows {
            let (database, key) = Database::of(key.as_deref().unwrap_or_default());
            reply.map(9);
            let texts = [("command", command.as_bytes()), ("key", key)].into_iter();
            let labels =
                [("host", host), ("user", user), ("name", name)].map(|(it, text)| (it, text.as_bytes()));
            for (field, text) in texts.chain(labels) {
                reply.bulk(field);
                reply.bulk(text);
            }
            reply.bulk("database");
            reply.integer(database.number().into());
            for (field, number) in
                [("requests", cost.requests), ("microseconds", microseconds(cost)), ("bytes", cost.bytes)]
            {
                reply.bulk(field);
                reply.integer((number * scale).round() as i64);
            }
        }
    }))
}
