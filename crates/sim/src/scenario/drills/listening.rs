//! Drills of S34 to S36, S39, S46, S63, S93, S119, S135, S141 and S142. Clients wait and listen at one node, while a partition goes from owner to owner.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all, try_join, try_join_all, try_join3};
use tenure_host::{now, sleep, timeout};
use tenure_resp::Value;

use crate::scenario::cluster::{Cluster, ComputeNode};
use crate::workload::{Client, Habits};
use crate::world::{Death, Process};

const PATIENCE: Duration = Duration::from_secs(20);

/// The first node to start has the partition.
pub struct Stage {
    cluster: Rc<Cluster>,
    pub owner: Rc<ComputeNode>,
    pub front: Rc<ComputeNode>,
}

impl Stage {
    pub async fn start(cluster: &Rc<Cluster>) -> Stage {
        let start = || {
            cluster.start_compute_node(None);
            cluster.compute_nodes().pop().expect("it has just started")
        };
        let owner = start();
        let mut stage = Stage { cluster: cluster.clone(), front: owner.clone(), owner };
        stage.await_service().await;
        stage.front = start();
        stage.await_service().await;
        // A leaver that knows of no other node releases its partitions, which is no handover.
        sleep(Duration::from_secs(1)).await;
        stage
    }

    async fn await_service(&self) {
        while self.say(&mut self.client(), "DEL key").await != Some(Value::Integer(0)) {
            sleep(Duration::from_millis(20)).await;
        }
    }

    pub fn client(&self) -> Client {
        Client::new(self.cluster.workload.clone(), Habits { patience: PATIENCE, ..Habits::default() })
    }

    /// Returns the next thing that the client hears.
    async fn say(&self, client: &mut Client, command: &str) -> Option<Value> {
        say_at(&address_of(&self.front), client, command).await
    }

    /// A compute node that pauses is replaced, and drops its clients. A gateway goes on.
    pub async fn start_gateway(&self) -> (Rc<Process>, String) {
        let gateway = self.cluster.start_gateway(self.cluster.new_machine());
        let address = format!("{}{}", gateway.machine.ip(), Client::GATEWAY_PORT);
        while say_at(&address, &mut self.client(), "DEL key").await != Some(Value::Integer(0)) {
            sleep(Duration::from_millis(20)).await;
        }
        (gateway, address)
    }

    /// Returns once the owner has gone, or has lost its connections several times.
    async fn disturb(&self, is_planned: bool) {
        let (world, owner) = (&self.cluster.world, &self.owner.process);
        for _ in (0..4).filter(|_| !is_planned) {
            sleep(world.dice.millis(0..=100)).await;
            world.network.stall_connections(
                world,
                owner.machine,
                self.front.process.machine,
                world.dice.millis(0..=100),
            );
            sleep(world.dice.millis(0..=50)).await;
            world.network.reset_connections(world, owner.machine, 1, Duration::ZERO);
        }
        if is_planned {
            self.owner.leave(world)
        } else {
            owner.kill(world, Death::Kill)
        }
        sleep(Duration::from_millis(if is_planned { 500 } else { 2000 })).await;
    }
}

pub fn address_of(node: &ComputeNode) -> String {
    format!("{}{}", node.process.machine.ip(), Client::ANY_KEY_PORT)
}

pub async fn say_at(address: &str, client: &mut Client, command: &str) -> Option<Value> {
    client.exchange(address, vec![command.split(' ').map(Vec::from).collect()]).await.pop()
}

fn number_in(reply: &Value) -> Option<u64> {
    reply.as_array()?.last()?.as_text()?.parse().ok()
}

/// Each round has as many elements as waiters, so one that is not woken is never served.
pub async fn pop_through_faults(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (stage, dice, is_over) = (Stage::start(cluster).await, &cluster.world.dice, Cell::new(false));
    let pop = async |_| {
        let reply = stage.say(&mut stage.client(), "BLPOP jobs 0").await;
        reply.as_ref().and_then(number_in).ok_or(format!("a waiter got {reply:?}"))
    };
    // A waiter that gets an error writes nothing, so only its leaving can wake the next.
    let say_after = async |ms, command| {
        sleep(Duration::from_millis(ms)).await;
        stage.say(&mut stage.client(), command).await.ok_or(format!("{command} got no reply"))
    };
    let commands = ["SET {jobs}text 1", "BLMOVE jobs {jobs}text LEFT LEFT 5", "BLPOP jobs 0", "RPUSH jobs 0"];
    try_join_all((0..).step_by(100).zip(commands).map(|(ms, command)| say_after(ms, command))).await?;
    let rounds = async {
        for first in (0..).step_by(3).take_while(|_| !is_over.get()) {
            let push = async {
                sleep(dice.millis(0..=60)).await;
                match stage
                    .say(&mut stage.client(), &format!("RPUSH jobs {first} {} {}", first + 1, first + 2))
                    .await
                {
                    Some(Value::Integer(3)) => Ok(()),
                    reply => Err(format!("a push got {reply:?}")),
                }
            };
            let (mut taken, ()) = try_join(try_join_all((0..3).map(pop)), push).await?;
            taken.sort_unstable();
            if taken != [first, first + 1, first + 2] {
                return Err(format!("of three elements from {first}, waiters got {taken:?}"));
            }
        }
        Ok(())
    };
    let faults = async {
        stage.disturb(dice.one_in(3)).await;
        is_over.set(true);
        Ok(())
    };
    try_join(rounds, faults).await.map(drop)
}

/// A connection must get consecutive messages up to the last, unless it is closed. A planned move must neither close it, nor
/// leave it out of a count.
pub async fn listen_through_faults(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (stage, dice) = (Stage::start(cluster).await, &cluster.world.dice);
    leave_behind_a_message(&stage).await?;
    let (is_planned, is_over, published) = (dice.one_in(2), Cell::new(false), Cell::new(0));
    let subscribe = async || {
        let mut client = stage.client();
        stage.say(&mut client, dice.pick(&["SUBSCRIBE news", "PSUBSCRIBE n*"])).await;
        (client, published.get() + 1)
    };
    let (mut client, mut latest_first) = subscribe().await;
    let listen = async {
        let mut next = None;
        while !is_over.get() {
            match stage.say(&mut client, "PING").await.map(|heard| number_in(&heard)) {
                None if is_planned => return Err("a planned move disconnected a subscriber".to_owned()),
                None => ((client, latest_first), next) = (subscribe().await, None),
                Some(None) => sleep(Duration::from_micros(500)).await,
                Some(Some(number)) if next.map_or(number <= latest_first, |next| number == next) => {
                    next = Some(number + 1)
                }
                Some(Some(number)) => {
                    return Err(format!("a subscriber got {number}, and expected {next:?}"));
                }
            }
        }
        Ok(())
    };
    let publish = async {
        let mut client = stage.client();
        while !is_over.get() {
            let reply = stage.say(&mut client, &format!("PUBLISH news {}", published.get())).await;
            let count = reply.as_ref().and_then(Value::as_integer).filter(|&count| count == 1 || !is_planned);
            count.ok_or(format!("a publisher got {reply:?}"))?;
            published.update(|count| count + 1);
            sleep(dice.millis(0..=if is_planned { 0 } else { 4 })).await;
        }
        Ok(())
    };
    let faults = async {
        stage.disturb(is_planned).await;
        is_over.set(true);
        Ok(())
    };
    try_join3(listen, publish, faults).await.map(drop)
}

/// S119, S141 and S142: each of two partitions has scripts that publish in the other. Their gateway is cut from one node, and
/// later that node leaves while the scripts count their subscribers.
pub async fn publish_from_scripts(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (stage, world) = (Stage::start(cluster).await, &cluster.world);
    let (gateway, address) = stage.start_gateway().await;
    sleep(Duration::from_secs(3)).await;
    let (counts, is_over) = (Cell::new(false), Cell::new(false));
    let converse = async |key, channel| {
        let (mut subscriber, mut publisher, mut saved) = (stage.client(), stage.client(), Vec::new());
        stage.say(&mut subscriber, &format!("SUBSCRIBE {channel}")).await;
        while !is_over.get() {
            let publish = format!("redis.call('publish','{channel}',n)");
            let publish = if counts.get() { format!("assert({publish}==1)") } else { publish };
            let script = format!("EVAL local\tn=redis.call('incr',KEYS[1]){publish}return(n) 1 {key}");
            match say_at(&address, &mut publisher, &script).await {
                Some(Value::Integer(number)) => saved.push(number as u64),
                Some(Value::Error(error)) if !error.starts_with(b"ERR") => {}
                reply => return Err(format!("a script got {reply:?}")),
            }
            sleep(world.dice.millis(0..=40)).await;
        }
        sleep(Duration::from_secs(1)).await;
        let mut heard = 0;
        for number in saved {
            while heard < number {
                let next = stage.say(&mut subscriber, "PING").await.as_ref().and_then(number_in);
                heard = next
                    .filter(|&next| heard < next && next <= number)
                    .ok_or(format!("a subscriber got {next:?} for {number}"))?;
            }
        }
        Ok(())
    };
    // A worker with the usual time-out misses one reply at most, however long the outage.
    let work = async |key, channel| {
        let habits = Habits { patience: Duration::from_secs(5), ..Habits::default() };
        let (mut worker, mut last) = (Client::new(cluster.workload.clone(), habits), 0);
        let script = format!(
            "EVAL redis.call('publish','{{{channel}}}done',1)return(redis.call('incr',KEYS[1])) 1 {{{key}}}jobs"
        );
        while !counts.get() {
            match say_at(&address, &mut worker, &script).await {
                Some(Value::Integer(job)) if job > last + 2 => {
                    return Err(format!("a worker got job {job} after {last}"));
                }
                Some(Value::Integer(job)) => last = job,
                _ => {}
            }
            sleep(world.dice.millis(0..=40)).await;
        }
        Ok(())
    };
    let faults = async {
        sleep(world.dice.millis(100..=200)).await;
        let span = world.dice.millis(1000..=16_000);
        world.network.cut(world, gateway.machine, stage.owner.process.machine, span);
        sleep(span + Duration::from_secs(8)).await;
        counts.set(true);
        sleep(world.dice.millis(100..=200)).await;
        stage.disturb(true).await;
        is_over.set(true);
        Ok(())
    };
    let workers = try_join(work("a", "b"), work("b", "a"));
    try_join(try_join3(converse("a", "b"), converse("b", "a"), faults), workers).await.map(drop)
}

/// S135: a message is still on its way to the front when its subscriber leaves.
async fn leave_behind_a_message(stage: &Stage) -> Result<(), String> {
    let (world, mut subscriber) = (&stage.cluster.world, stage.client());
    stage.say(&mut subscriber, "SUBSCRIBE last").await;
    let [owner, front] = [&stage.owner, &stage.front].map(|node| node.process.machine);
    world.network.stall_connections(world, owner, front, world.dice.millis(0..=30));
    say_at(&address_of(&stage.owner), &mut stage.client(), "PUBLISH last 7").await;
    match stage.say(&mut subscriber, world.dice.pick(&["UNSUBSCRIBE", "RESET"])).await {
        Some(heard) if number_in(&heard) == Some(7) => Ok(()),
        heard => Err(format!("in place of its last message, a subscriber got {heard:?}")),
    }
}

/// A library is replaced while a front's clock stands still. The front may have a read of the old one in flight.
pub async fn call_after_a_pause(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (stage, world) = (Stage::start(cluster).await, &cluster.world);
    let (gateway, address) = stage.start_gateway().await;
    let (mut loader, mut early, mut late) = (stage.client(), stage.client(), stage.client());
    for version in 0..6 {
        let (owner, stall) = (stage.owner.process.machine, Duration::from_millis(450));
        world.network.stall_connections(world, owner, gateway.machine, stall);
        let replace_and_call = async {
            sleep(world.dice.millis(1..=10)).await;
            gateway.stop_clock(world, Duration::from_millis(400));
            let function = format!("redis.register_function('f',function()return({version})end)");
            let load = format!("FUNCTION LOAD REPLACE #!lua\tname=it\n{function}");
            say_at(&address_of(&stage.owner), &mut loader, &load)
                .await
                .filter(|it| it.as_text() == Some("it"))?;
            say_at(&address, &mut late, "FCALL f 0").await?.as_integer()
        };
        let (_, ran) = join(say_at(&address, &mut early, "FCALL f 0"), replace_and_call).await;
        if ran.is_some_and(|ran| ran != version) {
            return Err(format!("version {ran:?} of a function ran after {version} had been loaded"));
        }
    }
    Ok(())
}

/// A client gives up on loading a library, at any step of that, and removes all libraries by another way. None may come back.
pub async fn abandon_a_load(cluster: &Rc<Cluster>) -> Result<(), String> {
    const LOAD: &str = "FUNCTION LOAD REPLACE #!lua\tname=it\nredis.register_function('f',function()end)--";
    let (stage, world) = (Stage::start(cluster).await, &cluster.world);
    let ((gateway, address), direct) = (stage.start_gateway().await, address_of(&stage.owner));
    let mut steady = stage.client();
    for round in 0..24 {
        let began = now();
        say_at(&address, &mut stage.client(), LOAD).await;
        let (usual, patience) = (began.elapsed(), Duration::from_millis(world.dice.pick(&[60, 200])));
        if world.dice.one_in(2) {
            say_at(&direct, &mut steady, "FUNCTION FLUSH").await;
        }
        let stall = async {
            // Most of that time is the last step.
            sleep(usual.mul_f64(0.85_f64.powi(round))).await;
            let owner = stage.owner.process.machine;
            world.network.stall_connections(world, gateway.machine, owner, 2 * patience);
        };
        let load = async { say_at(&address, &mut stage.client(), &format!("{LOAD}late")).await };
        join(timeout(patience, load), stall).await;
        sleep(patience / 4).await;
        let flushed = say_at(&direct, &mut steady, "FUNCTION FLUSH").await;
        sleep(Duration::from_secs(1)).await;
        match say_at(&direct, &mut steady, "FUNCTION LIST").await {
            Some(Value::Array(all)) if all.is_empty() => {}
            left => return Err(format!("after a flush that got {flushed:?}, the libraries were {left:?}")),
        }
    }
    Ok(())
}

/// Events are turned on behind a subscriber. It must get them, or be disconnected if its front was paused.
pub async fn listen_for_new_events(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (stage, world) = (Stage::start(cluster).await, &cluster.world);
    let (gateway, address) = stage.start_gateway().await;
    let (mut subscriber, mut writer, is_paused) = (stage.client(), stage.client(), world.dice.one_in(2));
    say_at(&address, &mut subscriber, "SUBSCRIBE __keyevent@0__:set").await;
    if is_paused {
        sleep(world.dice.millis(0..=200)).await;
        gateway.stop_clock(world, world.dice.millis(300..=900));
    }
    for command in ["CONFIG SET notify-keyspace-events E$", "SET 7 value"] {
        let reply = say_at(&address_of(&stage.owner), &mut writer, command).await;
        if reply.as_ref().and_then(Value::as_text) != Some("OK") {
            return Err(format!("{command} got {reply:?}"));
        }
    }
    sleep(Duration::from_secs(3)).await;
    match say_at(&address, &mut subscriber, "PING").await {
        None if is_paused => Ok(()),
        Some(heard) if number_in(&heard) == Some(7) => Ok(()),
        heard => Err(format!("in place of an event, a subscriber got {heard:?}")),
    }
}

/// S89 and S90: one key is written while its deadline passes. Then one that nobody reads expires between two others.
pub async fn listen_for_expiries(cluster: &Rc<Cluster>) -> Result<(), String> {
    let stage = &Stage::start(cluster).await;
    let mut writer = stage.client();
    stage.say(&mut writer, "CONFIG SET notify-keyspace-events K$x").await;
    let write_until_gone = async |_| {
        let mut writer = stage.client();
        while stage.say(&mut writer, "SET key 1 XX KEEPTTL").await != Some(Value::Null) {
            sleep(cluster.world.dice.millis(0..=1)).await;
        }
    };
    // A batch spans the deadline only if it waits to leave, as it does behind many others.
    for (writers, life_ms) in [(16, 300), (128, 60), (128, 60)] {
        let mut subscriber = stage.client();
        stage.say(&mut subscriber, "SUBSCRIBE __keyspace@0__:key").await;
        stage.say(&mut writer, &format!("SET key 0 PX {life_ms}")).await;
        join_all((0..writers).map(write_until_gone)).await;
        expect_expired_last(stage, subscriber).await?;
    }

    let mut subscriber = stage.client();
    stage.say(&mut subscriber, "SUBSCRIBE __keyspace@0__:key").await;
    for command in ["SET lock 1 EX 2", "SET key 1 EX 8", "SET session 1 EX 3600"] {
        stage.say(&mut writer, command).await;
    }
    // Only a full segment's read is put off.
    for number in 0..40 {
        stage.say(&mut writer, &format!("SET filler{number} {}", "x".repeat(500))).await;
    }
    sleep(Duration::from_secs(9)).await;
    expect_expired_last(stage, subscriber).await
}

async fn expect_expired_last(stage: &Stage, mut subscriber: Client) -> Result<(), String> {
    sleep(Duration::from_secs(2)).await;
    let mut last = None;
    while let Some([_, _, event]) =
        stage.say(&mut subscriber, "PING").await.as_ref().and_then(Value::as_array)
    {
        last = event.as_text().map(String::from);
    }
    if last.as_deref() == Some("expired") {
        Ok(())
    } else {
        Err(format!("a key that is gone last had the event {last:?}"))
    }
}
