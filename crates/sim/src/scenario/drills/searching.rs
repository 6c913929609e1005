//! A drill of S74. The node that a gateway follows loses the keepers. Later all nodes but one fall silent.
//! S315: at last one node and one keeper are split from the rest, and a new gateway hears that node first.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::{sleep, timeout};
use tenure_resp::Value;

use super::forwarding::Script;
use crate::scenario::bad_links::KEEPERS;
use crate::scenario::cluster::Cluster;
use crate::workload::Client;

const PROMISED: Duration = Duration::from_secs(5);
const FAULT: Duration = Duration::from_secs(8);

pub async fn find_the_owner(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (script, world, machine) = (Script::start(cluster).await?, &cluster.world, cluster.new_machine());
    let address = format!("{}{}", machine.ip(), Client::GATEWAY_PORT);
    let serves_at = async |address: &str, when: &str| {
        let keys = (0..100).map(|key| key.to_string().into_bytes());
        let (mut client, read) =
            (script.client(PROMISED), Vec::from_iter([b"MGET".into()].into_iter().chain(keys)));
        let insist = async {
            while !matches!(client.exchange(address, vec![read.clone()]).await[..], [Value::Array(_)]) {
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(PROMISED, insist).await.ok_or(format!("a gateway did not serve {when}"))
    };
    let serves = async |when| serves_at(&address, when).await;
    sleep(PROMISED).await;
    // So that it follows the first node.
    world.network.cut(world, machine, script.front.machine, Duration::from_secs(1));
    cluster.start_gateway(machine);
    serves("at its start").await?;
    sleep(PROMISED).await;

    for keeper in &cluster.memory_nodes()[..KEEPERS] {
        world.network.cut(world, script.owner.machine, keeper.machine, FAULT);
    }
    serves("while its node had no keeper").await?;

    (0..4).for_each(|_| cluster.start_compute_node(None));
    sleep(2 * FAULT).await;
    cluster.compute_nodes().iter().rev().skip(1).for_each(|node| node.process.freeze(world, FAULT));
    serves("while all nodes but one were silent").await?;
    sleep(2 * FAULT).await;

    let members = Vec::from_iter(cluster.memory_nodes().iter().map(|node| node.machine));
    let nodes = Vec::from_iter(cluster.compute_nodes().iter().map(|node| node.process.machine));
    for one in [members[0], nodes[0]] {
        for &other in members[1..].iter().chain(&nodes[1..]) {
            world.network.cut(world, one, other, 2 * FAULT);
            world.network.cut(world, other, one, 2 * FAULT);
        }
    }
    sleep(PROMISED).await;
    let second = cluster.new_machine();
    nodes[1..].iter().for_each(|&node| world.network.cut(world, second, node, Duration::from_secs(1)));
    cluster.start_gateway(second);
    // The split heals on the way, and its lesser side has the later term.
    for _ in 0..4 * FAULT.as_secs() {
        serves("in a split, or after it").await?;
        serves_at(&format!("{}{}", second.ip(), Client::GATEWAY_PORT), "from the lesser side of a split")
            .await?;
        sleep(Duration::from_millis(500)).await;
    }
    Ok(())
}
