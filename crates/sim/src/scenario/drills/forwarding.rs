//! Drills of S20 to S23, S145, S146, S280, S290 and S301. A scripted client writes one key through a node that does not own it.

use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::future::join;
use tenure_host::{Stream, sleep};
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

    /// Writes the key at its owner. Nothing may change it within `span`.
    async fn write_for_good(&self, value: &str, span: Duration) -> Result<(), String> {
        self.insist(&self.owner, &format!("SET key {value}")).await?;
        sleep(span).await;
        match self.insist(&self.owner, "GET key").await? {
            found if found.as_text() == Some(value) => Ok(()),
            _ => Err(format!("a write that its client had given up on replaced {value:?}")),
        }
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
        script.write_for_good(&round.to_string(), stall * 2).await?;
    }
    close_behind_a_slow_command(&script).await?;
    time_out_in_a_listeners_queue(&script).await?;
    hang_up_behind_a_backlog(&script).await?;
    time_out_as_a_write_is_forwarded(&script).await?;
    time_out_on_a_slow_link(&script).await?;
    time_out_at_a_suspended_gateway(&script).await?;
    hang_up_behind_what_waits_for_a_write(&script).await?;
    hang_up_behind_a_backlog_at_a_suspended_gateway(&script).await?;
    time_out_behind_other_callers(&script).await?;
    time_out_at_a_suspended_owner(&script).await?;
    close_just_before_a_takeover(&script).await
}

/// A write, a request that waits for its answer, and more behind that than the front's socket takes.
async fn send_a_backlog(script: &Script, front: &Process, port: &str) -> Result<(), String> {
    let padding = format!("EXISTS {}\r\n", "x".repeat(1000));
    let padding = padding.repeat(40 + 2 * script.cluster.world.network.weather.window_bytes / padding.len());
    send_and_close(front, port, &["SET key old\r\nTIME\r\n", &padding], Duration::from_millis(3)).await
}

async fn hang_up_behind_what_waits_for_a_write(script: &Script) -> Result<(), String> {
    let (world, front) = (&script.cluster.world, &script.front);
    script.insist(front, "SET key first").await?;
    world.network.stall_connections(world, front.machine, script.owner.machine, TIME_OUT * 8);
    let write_again = async {
        sleep(TIME_OUT).await;
        script.write_for_good("stalled", TIME_OUT * 15).await
    };
    let (sent, kept) = join(send_a_backlog(script, front, Client::ANY_KEY_PORT), write_again).await;
    sent.and(kept)
}

/// By its own clock, the gateway has no cause to search.
async fn hang_up_behind_a_backlog_at_a_suspended_gateway(script: &Script) -> Result<(), String> {
    let gateway = script.cluster.start_gateway(script.cluster.new_machine());
    sleep(TIME_OUT * 7).await;
    gateway.suspend(&script.cluster.world, TIME_OUT * 3);
    let write_again = async {
        sleep(TIME_OUT).await;
        script.write_for_good("unaware", TIME_OUT * 15).await
    };
    let (sent, kept) = join(send_a_backlog(script, &gateway, Client::GATEWAY_PORT), write_again).await;
    sent.and(kept)
}

/// So many wait in the listener's queue that the later write has run before the earlier one's connection is accepted.
async fn time_out_behind_other_callers(script: &Script) -> Result<(), String> {
    let (world, owner, mut later) = (&script.cluster.world, &script.owner, script.client(PATIENCE));
    send(&mut later, owner, &["SET key first"]).await;
    [owner, &script.front].iter().for_each(|node| node.suspend(world, TIME_OUT * 3));
    let address = format!("{}{}", owner.machine.ip(), Client::ANY_KEY_PORT);
    let _others = Vec::from_iter((0..200).map(|_| Stream::connect(&address)));
    sleep(TIME_OUT / 4).await;
    send_and_close(owner, Client::ANY_KEY_PORT, &["SET key old\r\n"], TIME_OUT).await?;
    let reply = send(&mut later, owner, &["SET key accepted"]).await;
    sleep(TIME_OUT * 3).await;
    match (&reply[..], script.insist(owner, "GET key").await?) {
        ([Value::Status(_)], found) if found.as_text() != Some("accepted") => {
            Err(format!("a write from the listener's queue left {found:?}"))
        }
        _ => Ok(()),
    }
}

/// The write waits behind a slow command until its own node has the partition, which knows nothing of the later one.
async fn close_just_before_a_takeover(script: &Script) -> Result<(), String> {
    let (world, front) = (&script.cluster.world, &script.front);
    // After their pause either may have the partition.
    script.insist(&script.owner, "SET key first").await?;
    world.network.stall_connections(world, front.machine, script.owner.machine, PATIENCE);
    send_and_close(front, Client::ANY_KEY_PORT, &["DBSIZE\r\nSET key old\r\n"], Duration::ZERO).await?;
    sleep(TIME_OUT / 4).await;
    script.insist(&script.owner, "SET key inherited").await?;
    script.owner.kill(world, Death::Kill);
    sleep(PATIENCE / 2).await;
    match script.insist(front, "GET key").await? {
        found if found.as_text() == Some("inherited") => Ok(()),
        found => Err(format!("an heir ran a write that had been given up, and left {found:?}")),
    }
}

/// The owner has never heard this gateway, and so has not heard it fall silent.
async fn time_out_at_a_suspended_gateway(script: &Script) -> Result<(), String> {
    let (world, gateway) =
        (&script.cluster.world, script.cluster.start_gateway(script.cluster.new_machine()));
    sleep(TIME_OUT * 5).await;
    let pause = TIME_OUT + world.dice.millis(100..=800);
    gateway.suspend(world, pause);
    send_and_close(&gateway, Client::GATEWAY_PORT, &["SET key old\r\n"], TIME_OUT).await?;
    script.write_for_good("woken", pause * 2).await
}

/// Nobody replaces it, so the client writes again at the same node, and passes its own slow command.
async fn time_out_at_a_suspended_owner(script: &Script) -> Result<(), String> {
    let (world, owner) = (&script.cluster.world, &script.owner);
    script.insist(owner, "SET key first").await?;
    let pause = TIME_OUT + world.dice.millis(100..=800);
    [owner, &script.front].iter().for_each(|node| node.suspend(world, pause));
    let slow = world.dice.pick(&["DBSIZE", "WATCH key", "SCAN 0"]);
    send_and_close(owner, Client::ANY_KEY_PORT, &[&format!("{slow}\r\nSET key old\r\n")], TIME_OUT).await?;
    script.write_for_good("again", pause).await
}

/// Each request is answered before the next arrives, so the last passes for a new pipeline, and the close for a half-close.
async fn time_out_on_a_slow_link(script: &Script) -> Result<(), String> {
    const STEP: Duration = Duration::from_millis(5);
    let (world, front) = (&script.cluster.world, &script.front);
    script.insist(front, "SET key first").await?;
    let trickle = async {
        let stream = Stream::connect(&format!("{}{}", front.machine.ip(), Client::ANY_KEY_PORT))?;
        for _ in 0..TIME_OUT.div_duration_f32(STEP) as usize {
            stream.write_all(b"GET key\r\n").await?;
            sleep(STEP).await;
        }
        world.network.stall_connections(
            world,
            front.machine,
            script.owner.machine,
            world.dice.millis(15..=35),
        );
        stream.write_all(b"SET key old\r\n").await?;
        sleep(STEP).await;
        // Unread replies would make the close a reset.
        stream.try_read(&mut BytesMut::with_capacity(4096))
    };
    trickle.await.map_err(|error| format!("sending failed: {error}"))?;
    script.write_for_good("slow", TIME_OUT).await
}

/// The pipeline trickles in, so its write is taken just before the time-out, and is held up only briefly.
async fn time_out_as_a_write_is_forwarded(script: &Script) -> Result<(), String> {
    const STEP: Duration = Duration::from_millis(5);
    let (world, front) = (&script.cluster.world, &script.front);
    script.insist(front, "SET key first").await?;
    let reads = vec![" key\r\nGET"; TIME_OUT.div_duration_f32(STEP) as usize];
    let pipeline = [&["GET"], &reads[..], &[" key\r\nSET key old\r\n"]].concat();
    let stall = async {
        sleep(TIME_OUT).await;
        world.network.stall_connections(
            world,
            front.machine,
            script.owner.machine,
            world.dice.millis(15..=35),
        );
    };
    join(send_and_close(front, Client::ANY_KEY_PORT, &pipeline, STEP), stall).await.0?;
    script.write_for_good("overtaking", TIME_OUT).await
}

/// The hang-up comes at once, as a half-close does.
async fn close_behind_a_slow_command(script: &Script) -> Result<(), String> {
    let (world, front) = (&script.cluster.world, &script.front);
    script.insist(front, "SET key first").await?;
    let stall = world.dice.millis(400..=1000);
    world.network.stall_connections(world, front.machine, script.owner.machine, stall);
    let slow = world.dice.pick(&["GET key\r\nDBSIZE", "WATCH key", "EVAL_RO return(1) 1 key"]);
    send_and_close(front, Client::ANY_KEY_PORT, &[&format!("{slow}\r\nSET key old\r\n")], Duration::ZERO)
        .await?;
    sleep(TIME_OUT).await;
    script.write_for_good("behind", stall * 2).await
}

/// A gateway accepts nobody until it has reached the cluster.
async fn time_out_in_a_listeners_queue(script: &Script) -> Result<(), String> {
    let (world, machine) = (&script.cluster.world, script.cluster.new_machine());
    let cut = world.dice.millis(500..=1000);
    for node in [&script.owner, &script.front] {
        world.network.cut(world, machine, node.machine, cut);
    }
    let gateway = script.cluster.start_gateway(machine);
    sleep(TIME_OUT / 2).await;
    send_and_close(&gateway, Client::GATEWAY_PORT, &["SET key old\r\n"], TIME_OUT).await?;
    script.write_for_good("queued", cut * 2).await
}

/// The sender stands for a proxy whose client has gone, and which holds more than the front's socket takes.
async fn hang_up_behind_a_backlog(script: &Script) -> Result<(), String> {
    const PADDING_BYTES: usize = 40_000;
    let (world, front) = (&script.cluster.world, &script.front);
    script.insist(front, "SET key first").await?;
    let padding = "x".repeat(PADDING_BYTES);
    let write = format!("*3\r\n$4\r\nSREM\r\n$3\r\nset\r\n${PADDING_BYTES}\r\n{padding}\r\nSET key old\r\n");
    let mut pipeline = vec![&write[..]; 20 + 2 * world.network.weather.window_bytes / PADDING_BYTES];
    pipeline.insert(0, "GET key\r\nTIME\r\n");
    world.network.stall_connections(world, front.machine, script.owner.machine, TIME_OUT * 2);
    let write_again = async {
        sleep(TIME_OUT).await;
        script.write_for_good("hidden", TIME_OUT * 10).await
    };
    let sending = send_and_close(front, Client::ANY_KEY_PORT, &pipeline, Duration::from_millis(3));
    let (sent, kept) = join(sending, write_again).await;
    sent.and(kept)
}

/// Pauses after each of the `pieces`.
async fn send_and_close(front: &Process, port: &str, pieces: &[&str], pause: Duration) -> Result<(), String> {
    let stream = Stream::connect(&format!("{}{port}", front.machine.ip())).map_err(|it| it.to_string())?;
    for piece in pieces {
        stream.write_all(piece.as_bytes()).await.map_err(|error| format!("sending failed: {error}"))?;
        sleep(pause).await;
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
