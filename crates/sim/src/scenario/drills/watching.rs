//! A drill of S320. A cluster client abandons a watch at one node, watches at another, and sends its transaction to the first.

use std::rc::Rc;

use tenure_resp::Value;

use super::listening::{Stage, address_of, say_at};
use crate::scenario::cluster::{Cluster, ComputeNode};
use crate::workload::Client;

pub async fn abandon_a_watch(cluster: &Rc<Cluster>) -> Result<(), String> {
    let stage = Stage::start(cluster).await;
    let (way_in, mut rival) = (address_of(&stage.front), stage.client());
    say_at(&way_in, &mut rival, "SET {trip}other 1").await;
    let say = async |node: &ComputeNode, client: &mut Client, commands: &[&str]| {
        let (address, mut last) = (format!("{}{}", node.process.machine.ip(), Client::PORT), None);
        for command in commands {
            last = say_at(&address, client, command).await;
        }
        last
    };
    let (mut nodes, mut has_committed) = ([&stage.owner, &stage.front], false);
    for round in 0..12 {
        let (has_rival, mut client) = (round % 3 == 0, stage.client());
        for (node, watch) in nodes.iter().zip(["WATCH {trip}first", "WATCH {trip}second"]) {
            // A connection that has listed keys is served them, as at a relay.
            let reply = say(node, &mut client, &["CLIENT SETNAME watch:", "SCAN 0 COUNT 1000", watch]).await;
            if reply.as_ref().and_then(Value::as_text) != Some("OK") {
                return Err(format!("{watch} got {reply:?}"));
            }
        }
        if has_rival {
            say_at(&way_in, &mut rival, "SET {trip}second rival").await;
        }
        let reply = say(nodes[0], &mut client, &["MULTI", "DEL {trip}second", "EXEC"]).await;
        if matches!(reply, Some(Value::Array(_))) && has_rival {
            return Err("a transaction committed over a rival's write".into());
        }
        has_committed |= matches!(reply, Some(Value::Array(_)));
        nodes.reverse();
    }
    say_at(&way_in, &mut rival, "DEL {trip}other {trip}second").await;
    has_committed.then_some(()).ok_or("no transaction committed, even without a rival".into())
}
