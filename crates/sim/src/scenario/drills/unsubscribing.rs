//! A drill of S135 and S155. A message is published, and a subscriber that cannot get it unsubscribes.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::sleep;
use tenure_resp::Value;

use super::listening::{Stage, address_of, say_at};
use crate::scenario::cluster::Cluster;

const OUTAGE: Duration = Duration::from_secs(8);

/// It may get the message, an error or a close, but no confirmation.
pub async fn unsubscribe_across_a_gap(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (stage, world) = (Stage::start(cluster).await, &cluster.world);
    let [owner, front] = [&stage.owner, &stage.front].map(|node| node.process.machine);
    let (mut subscriber, is_replaced) = (stage.client(), world.dice.one_in(2));
    let (gateway, at_gateway) = stage.start_gateway().await;
    let (subscribers_way, publishers_way) = match is_replaced {
        true => (address_of(&stage.owner), address_of(&stage.front)),
        false => (at_gateway, address_of(&stage.owner)),
    };
    say_at(&subscribers_way, &mut subscriber, "SUBSCRIBE news").await;
    if is_replaced {
        for other in cluster.memory_nodes().iter().map(|node| node.machine).chain([front]) {
            world.network.cut(world, owner, other, OUTAGE);
            world.network.cut(world, other, owner, OUTAGE);
        }
        // The heir has taken over, and the owner has yet to doubt itself (S75).
        sleep(world.dice.millis(400..=900)).await;
    } else {
        world.network.stall_connections(world, owner, gateway.machine, world.dice.millis(500..=8000));
    }
    while !matches!(
        say_at(&publishers_way, &mut stage.client(), "PUBLISH news 7").await,
        Some(Value::Integer(_))
    ) {
        sleep(Duration::from_millis(20)).await;
    }
    let command = world.dice.pick(&["UNSUBSCRIBE", "UNSUBSCRIBE news", "RESET"]);
    let heard = say_at(&subscribers_way, &mut subscriber, command).await;
    match heard.as_ref().map(|heard| (heard, heard.as_array())) {
        None | Some((Value::Error(_), _)) => Ok(()),
        Some((_, Some([kind, ..]))) if kind.as_text() == Some("message") => Ok(()),
        _ => Err(format!("in place of its last message, a subscriber got {heard:?}")),
    }
}
