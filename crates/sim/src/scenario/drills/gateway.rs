//! Drills of S23 to S25, and S44. A scripted client uses one key through a gateway.

use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::future::join;
use tenure_host::{Stream, sleep, timeout};
use tenure_orders::NodeId;
use tenure_orders::handshake::Callee;
use tenure_orders::link::SILENCE_PATIENCE;
use tenure_orders::login::{Login, Purpose, dial};
use tenure_orders::wire::{self, Notice};
use tenure_resp::Value;
use tenure_verbs::Secrets;

use super::forwarding::Script;
use crate::scenario::cluster::Cluster;
use crate::workload::Client;
use crate::world::{Death, Process, World};

const ROUNDS: i64 = 4;
const TIME_OUT: Duration = Duration::from_millis(200);
const PATIENCE: Duration = Duration::from_secs(8);
/// For a client whose gateway also stands still for 3 to 5 s.
const STARVED_PATIENCE: Duration = Duration::from_secs(12);

pub async fn keep_order(cluster: &Rc<Cluster>, starves: bool) -> Result<(), String> {
    let (script, world) = (Script::start(cluster).await?, &cluster.world);
    let gateway = cluster.start_gateway(cluster.new_machine());
    let mut client = script.client(if starves { STARVED_PATIENCE } else { PATIENCE });
    while !matches!(send(&mut client, &gateway, &["GET key"]).await[..], [Value::Bulk(_)]) {
        sleep(TIME_OUT).await;
    }
    tell_of_its_death(&script).await?;
    // A new channel's first write has the gateway check its clock (S290), and S23 must hold without that.
    sleep(TIME_OUT).await;
    send(&mut client, &gateway, &["SET key 0"]).await;
    for _ in 0..ROUNDS {
        time_out_and_resend(world, &gateway)
            .await
            .map_err(|error| format!("a connection failed: {error}"))?;
        let value = script.insist(&script.owner, "GET key").await?;
        if value.as_text() != Some("0") {
            return Err(format!("a write that its client had given up on changed the key to {value:?}"));
        }
    }
    for round in 0..ROUNDS {
        world.network.stall_connections(world, script.owner.machine, gateway.machine, TIME_OUT);
        let lose_answers = async {
            sleep(world.dice.millis(0..=100)).await;
            let is_starved = round + 1 == ROUNDS && starves;
            if is_starved {
                gateway.freeze(world, world.dice.millis(3000..=5000));
            }
            if round + 1 < ROUNDS || is_starved {
                world.network.reset_connections(world, script.owner.machine, 1, Duration::ZERO);
            }
            if round + 1 == ROUNDS {
                script.owner.kill(world, Death::Kill);
            }
        };
        let commands = ["GET key", "INCR key"].repeat(4);
        let (replies, ()) = join(send(&mut client, &gateway, &commands), lose_answers).await;
        let pair = |count: i64| [Value::Bulk(count.to_string().into()), Value::Integer(count + 1)];
        if !replies.iter().cloned().eq((4 * round..4 * round + 4).flat_map(pair)) {
            return Err(format!("from {}, reads and increments got {replies:?}", 4 * round));
        }
        sleep(TIME_OUT).await;
    }
    Ok(())
}

/// S25: the reads are a script's, or have long replies.
pub async fn lose_uncarried_reads(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (script, world) = (Script::start(cluster).await?, &cluster.world);
    let (gateway, mut client) = (cluster.start_gateway(cluster.new_machine()), script.client(PATIENCE));
    let padding = format!("SET {{key}}pad {}", "x".repeat(100));
    while !matches!(send(&mut client, &gateway, &[&padding]).await[..], [Value::Status(_)]) {
        sleep(TIME_OUT).await;
    }
    let long_read = format!("MGET key{}", " {key}pad".repeat(400));
    for round in 0..ROUNDS {
        world.network.stall_connections(world, script.owner.machine, gateway.machine, TIME_OUT);
        let lose_answers = async {
            sleep(world.dice.millis(0..=100)).await;
            if round + 1 < ROUNDS {
                world.network.reset_connections(world, script.owner.machine, 1, Duration::ZERO);
            } else {
                script.owner.kill(world, Death::Kill);
            }
        };
        let read = world.dice.pick(&[&long_read, "EVAL_RO return{redis.call('get',KEYS[1])} 1 key"]);
        let commands = [read, "INCR key", "INCR key"].repeat(2);
        let (replies, ()) = join(send(&mut client, &gateway, &commands), lose_answers).await;
        let count =
            |reply: &Value| reply.as_integer().or_else(|| reply.as_array()?[0].as_text()?.parse().ok());
        let counts = Vec::from_iter(replies.iter().map(count));
        if counts != [0, 1, 2, 2, 3, 4].map(|count| Some(4 * round + count)) {
            return Err(format!("from {}, reads and increments got {counts:?}", 4 * round));
        }
        sleep(TIME_OUT).await;
    }
    Ok(())
}

/// Where the owner is dialled, and who it is.
pub async fn find_owner(script: &Script) -> Result<(String, Callee), String> {
    let address = format!("{}{}", script.owner.machine.ip(), Client::PORT);
    let info = script.client(PATIENCE).exchange(&address, vec![vec!["INFO".into()]]).await;
    let field = |name| {
        let text = info.first()?.as_text()?.lines().find_map(|line| line.strip_prefix(name))?;
        u128::from_str_radix(text.get(..32)?, 16).ok()
    };
    let (pool, node) = field("pool_id:").zip(field("run_id:").map(NodeId)).ok_or("INFO names no node")?;
    Ok((address, Callee { pool, node }))
}

/// S24: anybody who has a client's login can pass for a gateway.
async fn tell_of_its_death(script: &Script) -> Result<(), String> {
    let (address, callee) = find_owner(script).await?;
    let (login, mut bytes) = (Login { user: "default".into(), passwords: Secrets::none() }, BytesMut::new());
    let stream = dial(&address, &login, callee, Purpose::Orders).await;
    let stream = stream.map_err(|error| error.to_string())?;
    wire::put_notice(&mut bytes, &Notice::Replaced { plan_version: u64::MAX });
    stream.write_all(&bytes).await.map_err(|error| error.to_string())?;
    let end = async { while stream.read(&mut BytesMut::with_capacity(256)).await.is_ok() {} };
    timeout(SILENCE_PATIENCE / 2, end).await.ok_or("a node heard a gateway's news of its death".into())
}

fn address_of(gateway: &Process) -> String {
    format!("{}{}", gateway.machine.ip(), Client::GATEWAY_PORT)
}

pub async fn send(client: &mut Client, gateway: &Process, commands: &[&str]) -> Vec<Value> {
    let requests = commands.iter().map(|command| command.split(' ').map(Vec::from).collect());
    client.exchange(&address_of(gateway), requests.collect()).await
}

/// No clock tells the gateway that it has stood still. It wakes to find the later connection ready first.
async fn time_out_and_resend(world: &World, gateway: &Process) -> io::Result<()> {
    let (first, later) = (Stream::connect(&address_of(gateway))?, Stream::connect(&address_of(gateway))?);
    for stream in [&later, &first] {
        stream.write_all(b"PING\r\n").await?;
        stream.read(&mut BytesMut::with_capacity(64)).await?;
    }
    gateway.stop_clock(world, 4 * TIME_OUT);
    later.write_all(b"PING\r\n").await?;
    sleep(TIME_OUT).await;
    first.write_all(b"SET key old\r\n").await?;
    sleep(TIME_OUT).await;
    drop(first);
    later.write_all(b"SET key old\r\nSET key 0\r\n").await?;
    sleep(6 * TIME_OUT).await;
    Ok(())
}
