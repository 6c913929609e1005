//! Drills of S20 to S22. A scripted client writes one key through a node that does not own it.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use tenure_host::sleep;
use tenure_resp::Value;

use crate::scenario::cluster::Cluster;
use crate::workload::{Client, Habits};
use crate::world::{Death, Process};

const ROUNDS: i64 = 6;
const TIME_OUT: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(8);

/// The pool has one partition, which the first of two processes to start has taken.
pub struct Script {
    cluster: Rc<Cluster>,
    pub owner: Rc<Process>,
    pub front: Rc<Process>,
}

impl Script {
    pub async fn start(cluster: &Rc<Cluster>) -> Result<Script, String> {
        let start = || {
            cluster.start_compute_node(None);
            cluster.compute_nodes().last().expect("it has just started").process.clone()
        };
        let owner = start();
        let mut script = Script { cluster: cluster.clone(), front: owner.clone(), owner };
        script.insist(&script.owner, "SET key 0").await?;
        script.front = start();
        script.insist(&script.front, "GET key").await?;
        Ok(script)
    }

    pub fn client(&self, patience: Duration) -> Client {
        Client::new(self.cluster.workload.clone(), Habits { patience, ..Habits::default() })
    }

    pub async fn insist(&self, process: &Process, command: &str) -> Result<Value, String> {
        let end = self.cluster.world.now() + PATIENCE;
        while self.cluster.world.now() < end {
            match send(&mut self.client(PATIENCE), process, &[command]).await.pop() {
                None | Some(Value::Error(_)) => sleep(Duration::from_millis(20)).await,
                Some(reply) => return Ok(reply),
            }
        }
        Err(format!("{command} was never answered"))
    }
}

async fn send(client: &mut Client, process: &Process, commands: &[&str]) -> Vec<Value> {
    let requests = commands.iter().map(|command| command.split(' ').map(Vec::from).collect());
    client.exchange(&format!("{}{}", process.machine.ip(), Client::ANY_KEY_PORT), requests.collect()).await
}

pub async fn give_up_and_write_again(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (script, world) = (Script::start(cluster).await?, &cluster.world);
    for round in 0..ROUNDS {
        let mut client = script.client(TIME_OUT);
        send(&mut client, &script.front, &["SET key first"]).await;
        sleep(world.dice.millis(0..=300)).await;
        let stall = world.dice.millis(500..=1500);
        world.network.stall_connections(world, script.front.machine, script.owner.machine, stall);
        let before = world.dice.pick(&["PING", "GET key", "TIME"]);
        let writes = vec!["SET key old"; world.dice.pick(&[1, 10, 1300])];
        send(&mut client, &script.front, &[&[before], &writes[..]].concat()).await;
        drop(client);
        script.insist(&script.owner, &format!("SET key {round}")).await?;
        sleep(stall * 2).await;
        let value = script.insist(&script.owner, "GET key").await?;
        if value.as_text() != Some(&round.to_string()) {
            return Err(format!("a write that its client had given up on changed the key to {value:?}"));
        }
    }
    Ok(())
}

/// The answers are lost, with the connection or with the owner, whose heir may then be out of reach of the pool.
pub async fn count_through_lost_answers(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (script, world) = (Script::start(cluster).await?, &cluster.world);
    let (Script { owner, front, .. }, mut count) = (&script, 0);
    for round in 1..=ROUNDS {
        let is_outage = round == ROUNDS && world.dice.one_in(2);
        let mut client = script.client(PATIENCE);
        send(&mut client, front, &["GET key"]).await;
        world.network.stall_connections(world, owner.machine, front.machine, TIME_OUT);
        let fault = async {
            sleep(world.dice.millis(0..=100)).await;
            if round < ROUNDS {
                return world.network.reset_connections(world, front.machine, 1, Duration::ZERO);
            }
            owner.kill(world, Death::Kill);
            for member in cluster.memory_nodes().iter().filter(|_| is_outage) {
                world.network.cut(world, front.machine, member.machine, Duration::from_secs(5));
            }
        };
        let (replies, ()) = join(send(&mut client, front, &["INCR key"; 8]), fault).await;
        let (before, mut unknown) = (count, 0);
        for reply in &replies {
            match reply {
                Value::Integer(number) if *number == count + 1 && unknown == 0 => count += 1,
                Value::Error(error) if is_outage => unknown += i64::from(error.starts_with(b"UNKNOWN ")),
                _ => return Err(format!("after {before}, increments got {replies:?}")),
            }
        }
        let value = script.insist(front, "INCRBY key 0").await?;
        if !value.as_integer().is_some_and(|value| (count..=count + unknown).contains(&value)) {
            return Err(format!("after {before}, increments got {replies:?}, and left {value:?}"));
        }
    }
    Ok(())
}
