//! A drill of S41. A client with many addresses may reach each node from another, and must still come to rest.
//! And of M41: a distant node is left out of the relays.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use tenure_control::{Identity, View, inspect};
use tenure_host::sleep;
use tenure_resp::{Value, key_slot};

use crate::scenario::ailing_fleet::{is_on, owns_any};
use crate::scenario::cluster::Cluster;
use crate::scenario::promises::SERVICE_DEADLINE;
use crate::scenario::setup::Setup;
use crate::workload::{Client, Habits};
use crate::world::{Clock, MachineId, Process};

const NODES: usize = 5;
const ADDRESSES: usize = 16;
/// Between reads of the hot key. They must be enough to be sampled, and too few to make the fleet busy, or M4 would act.
const READ_GAP: Duration = Duration::from_millis(10);
const READS_PER_LOOK: usize = 20;
const PATIENCE: Duration = Duration::from_secs(130);
const DISTANCE: Duration = Duration::from_millis(15);
/// Relays are provoked by chance, after about 30 on average.
const MOST_SURVEYS: usize = 1000;

/// Each is from one node to another.
type Redirects = BTreeSet<(String, String)>;

pub fn apply(setup: &mut Setup) {
    (setup.compute_nodes, setup.most_threads, setup.provoked) =
        (NODES, 1, vec!["control: the busiest slot counts as hot"]);
    setup.pool.partitions = Some(16);
    setup.member_bytes += 512 * u64::from(super::SEGMENT_BYTES);
}

pub async fn come_to_rest(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (machines, mut last) = ([(); ADDRESSES].map(|()| cluster.new_machine()), Redirects::new());
    for _ in 0..MOST_SURVEYS {
        let redirects = survey(cluster, machines).await;
        let is_spread = BTreeSet::from_iter(redirects.iter().map(|(_, to)| to)).len() > 1;
        cluster.world.set_calm(is_spread);
        // One survey may span a change of the plan.
        if redirects == last && is_spread {
            return if has_loop(&redirects) {
                Err(format!("redirects go round: {redirects:?}"))
            } else {
                Ok(())
            };
        }
        last = redirects;
    }
    Err("the hot key's clients were never spread".into())
}

pub async fn leave_out_the_slow(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (world, pool, slot) = (&cluster.world, cluster.open_pool().await?, key_slot(b"hot"));
    world.set_calm(true);
    world.network.is_steady.set(true);
    cluster.start_compute_node(None);
    sleep(SERVICE_DEADLINE).await;

    let owner = |view: &View| Some(view.route(pool.layout().partition_of(slot))?.owner.identity.clone());
    let view = inspect(&pool).await.map_err(|error| error.to_string())?.view;
    let mut near = Vec::from_iter(cluster.compute_nodes().iter().map(|node| node.process.machine));
    let may_relay = |&machine: &MachineId| {
        owns_any(&view, machine) && !owner(&view).is_some_and(|it| is_on(machine, &it))
    };
    let distant = near.remove(near.iter().position(may_relay).ok_or("no node could relay")?);
    world.network.move_away(distant, DISTANCE);
    sleep(SERVICE_DEADLINE).await;

    world.set_calm(false);
    let is_left_out = |view: &View| {
        let is_relay = |node: &Identity| view.relays(slot).contains(&node.node);
        let mut others =
            view.workers().map(|worker| &worker.identity).filter(|&node| Some(node) != owner(view).as_ref());
        owns_any(view, distant) && others.all(|node| is_relay(node) != is_on(distant, node))
    };
    let (mut client, deadline) =
        (Client::new(cluster.workload.clone(), Habits::default()), world.now() + PATIENCE);
    while world.now() < deadline {
        for _ in 0..READS_PER_LOOK {
            for machine in &near {
                let address = format!("{}{}", machine.ip(), Client::PORT);
                client.exchange(&address, vec![vec![b"GET".to_vec(), b"hot".to_vec()]]).await;
            }
            sleep(READ_GAP).await;
        }
        if cluster.plan_comes_to(READ_GAP, is_left_out).await? {
            world.set_calm(true);
            world.network.move_away(distant, Duration::ZERO);
            return Ok(());
        }
    }
    Err("the relays were never all the nodes but the slow one".into())
}

/// Asks every node for the hot key, from each address.
async fn survey(cluster: &Rc<Cluster>, machines: [MachineId; ADDRESSES]) -> Redirects {
    let reports = Rc::new(RefCell::new(Vec::new()));
    for machine in machines {
        let (own, reports) = (cluster.clone(), reports.clone());
        Process::new("client".into(), machine, Clock::default()).spawn_thread(&cluster.world, async move {
            let redirects = ask_every_node(&own).await;
            reports.borrow_mut().push(redirects);
        });
    }
    while reports.borrow().len() < ADDRESSES {
        sleep(Duration::from_millis(150)).await;
    }
    reports.take().into_iter().flatten().collect()
}

async fn ask_every_node(cluster: &Cluster) -> Redirects {
    let (mut client, mut redirects) =
        (Client::new(cluster.workload.clone(), Habits::default()), Redirects::new());
    for node in cluster.compute_nodes() {
        let address = format!("{}{}", node.process.machine.ip(), Client::PORT);
        let replies = client.exchange(&address, vec![vec![b"GET".to_vec(), b"hot".to_vec()]]).await;
        if let [Value::Error(error)] = &replies[..]
            && let ["MOVED", _, to] = Vec::from_iter(String::from_utf8_lossy(error).split(' '))[..]
        {
            redirects.insert((address, to.to_owned()));
        }
    }
    redirects
}

fn has_loop(redirects: &Redirects) -> bool {
    let onwards = |from: BTreeSet<&String>, _| {
        redirects.iter().filter(|redirect| from.contains(&redirect.0)).map(|(_, to)| to).collect()
    };
    !(0..NODES).fold(redirects.iter().map(|(from, _)| from).collect(), onwards).is_empty()
}
