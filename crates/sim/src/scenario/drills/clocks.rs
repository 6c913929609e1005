//! Drills of S11, in which one machine's clocks are wrong. A real compute node serves a scripted client.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use tenure_host::sleep;
use tenure_resp::{Value, key_slot};

use crate::scenario::cluster::Cluster;
use crate::workload::{Client, Habits};
use crate::world::Death;

const HOUR_MS: i64 = 3_600_000;
const LIFETIME: Duration = Duration::from_secs(8);
/// For the network's delays.
const MARGIN: Duration = Duration::from_secs(2);

struct Script {
    cluster: Rc<Cluster>,
    client: Client,
}

impl Script {
    async fn start(cluster: &Rc<Cluster>) -> Result<Script, String> {
        cluster.start_compute_node(None);
        let client = Client::new(cluster.workload.clone(), Habits::default());
        let mut script = Script { cluster: cluster.clone(), client };
        script.call("DEL key").await?;
        Ok(script)
    }

    async fn call(&mut self, command: &str) -> Result<Value, String> {
        self.call_at(Client::ANY_KEY_PORT, command).await
    }

    async fn call_at(&mut self, port: &str, command: &str) -> Result<Value, String> {
        let end = self.cluster.world.now() + LIFETIME;
        while self.cluster.world.now() < end {
            let address = format!("{}{port}", self.cluster.compute_nodes()[0].process.machine.ip());
            match self
                .client
                .exchange(&address, vec![command.split(' ').map(Vec::from).collect()])
                .await
                .pop()
            {
                None | Some(Value::Error(_)) => sleep(Duration::from_millis(20)).await,
                Some(reply) => return Ok(reply),
            }
        }
        Err(format!("{command} was never answered"))
    }

    async fn set(&mut self, key: &str) -> Result<(), String> {
        self.call(&format!("SET {key} value EX {}", LIFETIME.as_secs())).await.map(drop)
    }

    async fn expect_keys(&mut self, count: i64, when: &str) -> Result<(), String> {
        match self.call("EXISTS {a}1 {a}2").await? {
            Value::Integer(found) if found == count => Ok(()),
            found => Err(format!("{when}, {found:?} keys are left, and not {count}")),
        }
    }

    /// They were set just now.
    async fn expect_keys_to_last_their_lifetime(&mut self) -> Result<(), String> {
        sleep(LIFETIME - MARGIN * 2).await;
        self.expect_keys(2, "before their deadline").await?;
        let expired_before = self.expired_keys().await?;
        sleep(MARGIN * 3).await;
        match self.expired_keys().await? - expired_before {
            2 => self.expect_keys(0, "after their deadline").await,
            deleted => Err(format!("of 2 keys that nobody reads, {deleted} were deleted at their deadline")),
        }
    }

    /// At the thread that has the only partition. `DBSIZE` would not do, since it deletes the expired keys that it lists.
    async fn expired_keys(&mut self) -> Result<u64, String> {
        let map = self.call_at(Client::PORT, "CLUSTER SLOTS").await?;
        let port = || map.as_array()?.first()?.as_array()?.get(2)?.as_array()?.get(1)?.as_integer();
        let port = port().ok_or_else(|| format!("the map names no owner: {map:?}"))?;
        let info = self.call_at(&format!(":{port}"), "INFO stats").await?;
        let count =
            || info.as_text()?.lines().find_map(|line| line.strip_prefix("expired_keys:")?.parse().ok());
        count().ok_or_else(|| format!("INFO has no count of expired keys: {info:?}"))
    }
}

/// The clock of a compute node or a memory node goes hours wrong, in the life of one key and before that of another.
pub async fn outvote_a_wrong_clock(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (mut script, dice) = (Script::start(cluster).await?, &cluster.world.dice);
    for hours in [3, -3] {
        for is_compute in [true, false] {
            script.set("{a}1").await?;
            let process = match is_compute {
                true => cluster.compute_nodes()[0].process.clone(),
                false => dice.pick(&cluster.memory_nodes()).process.borrow().clone().ok_or("it is down")?,
            };
            process.clock.wall_skew_ms.set(hours * HOUR_MS);
            sleep(dice.millis(1..=1500)).await;
            script.set("{a}2").await?;
            script.expect_keys_to_last_their_lifetime().await?;
            process.clock.wall_skew_ms.set(0);
            sleep(MARGIN).await;
        }
    }
    Ok(())
}

/// The pool has two memory nodes, and one is down, so that a new compute node's wrong clock cannot be outvoted.
pub async fn keep_keys_in_doubt(cluster: &Rc<Cluster>) -> Result<(), String> {
    let mut script = Script::start(cluster).await?;
    script.call("SET {a}1 value EX 600").await?;
    for hours in [3, -3] {
        cluster.compute_nodes()[0].process.kill(&cluster.world, Death::Kill);
        cluster.start_compute_node(None);
        cluster.compute_nodes()[0].process.clock.wall_skew_ms.set(hours * HOUR_MS);
        let absent = cluster.memory_nodes()[1].process.borrow().clone().ok_or("it is down")?;
        script.expect_keys(if hours > 0 { 1 } else { 2 }, "at a start with a wrong clock").await?;
        absent.freeze(&cluster.world, LIFETIME);
        sleep(LIFETIME / 2).await;
        script.call("SET {a}2 value EX 600").await?;
        script.expect_keys(2, "with a clock missing").await?;
        // H30
        let reply = script.call(&changes_after("$")).await?;
        let told_ms = reply.as_array().and_then(|reply| reply[1].as_integer()).ok_or("no time came")?;
        let is_qualified =
            reply.as_array().is_some_and(|reply| reply[2].as_array().is_some_and(|it| !it.is_empty()));
        if !is_qualified && told_ms.abs_diff(cluster.world.wall_ms() as i64) > MARGIN.as_millis() as u64 {
            return Err(format!("a reader was told the time {told_ms}, which is in doubt"));
        }
        sleep(LIFETIME).await;
        script.expect_keys(2, "once that clock is back").await?;
    }
    Ok(())
}

/// No clock of the only compute node counts a pause, so nothing tells it that it has slept.
pub async fn set_deadlines_after_a_pause(cluster: &Rc<Cluster>) -> Result<(), String> {
    let mut script = Script::start(cluster).await?;
    let pause = async || {
        sleep(cluster.world.dice.millis(1..=3000)).await;
        cluster.compute_nodes()[0].process.suspend(&cluster.world, LIFETIME * 2);
        sleep(LIFETIME * 2).await;
    };
    pause().await;
    script.set("{a}1").await?;
    script.set("{a}2").await?;
    script.expect_keys_to_last_their_lifetime().await?;
    script.set("{a}1").await?;
    pause().await;
    script.expect_keys(0, "after a pause that outlasted their deadline").await?;
    // S111. Its wall clock stays behind, and the others' readings are of any age.
    for _ in 0..8 {
        let deadline_ms = cluster.world.wall_ms() + cluster.world.dice.between(500..=1500);
        script.call(&format!("SET {{a}}1 value PXAT {deadline_ms}")).await?;
        while cluster.world.wall_ms() < deadline_ms {
            sleep(Duration::from_millis(1)).await;
        }
        script.expect_keys(0, "just after their deadline").await?;
    }
    date_a_write_after_a_pause(&mut script).await
}

fn changes_after(cursor: &str) -> String {
    format!("TENURE.CHANGES {} 1 {cursor} 65536", key_slot(b"key"))
}

/// H25. A rewind to a second of the pause would keep a write that was dated before it.
async fn date_a_write_after_a_pause(script: &mut Script) -> Result<(), String> {
    let cluster = script.cluster.clone();
    let first = script.call(&changes_after("$")).await?;
    let cursor = first.as_array().and_then(|reply| reply[0].as_text()).ok_or("no cursor came")?;
    cluster.compute_nodes()[0].process.suspend(&cluster.world, LIFETIME);
    sleep(LIFETIME).await;
    let earliest = (cluster.world.wall_ms() - MARGIN.as_millis() as u64) as i64 / 1000;
    script.call("SET key woken").await?;
    // Only the log can tell its heir of the pause.
    if cluster.world.dice.one_in(2) {
        cluster.compute_nodes()[0].process.kill(&cluster.world, Death::Kill);
        cluster.start_compute_node(None);
    }
    let reply = script.call(&changes_after(cursor)).await?;
    let second = || reply.as_array()?[2].as_array()?.last()?.as_array()?[0].as_integer();
    match second() {
        Some(second) if second == -1 || second >= earliest => Ok(()),
        _ => Err(format!("a write that was sent after second {earliest} was told as {reply:?}")),
    }
}

/// A field is seen to have expired. Then its owner dies, and every clock goes back to before its deadline.
pub async fn keep_fields_expired(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (mut script, dice) = (Script::start(cluster).await?, &cluster.world.dice);
    // Enough for the hash to have pages, or not.
    for number in 0..dice.pick(&[1, 80]) {
        script.call(&format!("HSET {{a}}1 lasting:{number} value")).await?;
    }
    script.call("HSETEX {a}1 PX 500 FIELDS 1 brief value").await?;
    sleep(MARGIN).await;
    let question = dice.pick(&["HGET {a}1 brief", "HEXISTS {a}1 brief", "HLEN {a}1", "HKEYS {a}1"]);
    let seen = script.call(question).await?;
    cluster.compute_nodes()[0].process.kill(&cluster.world, Death::Kill);
    cluster.start_compute_node(None);
    let memory = cluster.memory_nodes().into_iter().filter_map(|node| node.process.borrow().clone());
    for process in memory.chain([cluster.compute_nodes()[0].process.clone()]) {
        process.clock.wall_skew_ms.set(-HOUR_MS);
    }
    match (script.call(question).await?, script.call("HGET {a}1 brief").await?) {
        (again, Value::Null) if again == seen => Ok(()),
        found => Err(format!("a field that had expired came back: {found:?}")),
    }
}

/// S48, S49: a hash goes with its last field, whatever its key's deadline. One that lives on gives back the room of those
/// that have expired, though nobody reads it and its owner dies, and its feed is silent about that.
pub async fn end_unread_fields(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (mut script, dice) = (Script::start(cluster).await?, &cluster.world.dice);
    for question in ["EXISTS h", "TYPE h", "KEYS *", "DEL h", "SETNX h 1", "INCR h", "HSET h new 1"] {
        let mut answers = Vec::new();
        for ending in ["HDEL h old", "HPEXPIRE h 1 FIELDS 1 old"] {
            for command in ["HSET h old 1", "EXPIRE h 1000", ending] {
                script.call(command).await?;
            }
            script.call("SET timer 1 PX 1").await?;
            while script.call("EXISTS timer").await? != Value::Integer(0) {}
            answers.push([script.call(question).await?, script.call("TTL h").await?]);
            script.call("DEL h").await?;
        }
        if answers[0] != answers[1] {
            return Err(format!("{question} tells a deleted hash from an expired one: {answers:?}"));
        }
    }

    script.call("HSET {a}1 lasting value").await?;
    for number in 0..dice.pick(&[1, 30]) {
        let fields = String::from_iter((0..20).map(|field| format!(" {number}:{field} v")));
        script.call(&format!("HSETEX {{a}}1 EX {} FIELDS 20{fields}", LIFETIME.as_secs())).await?;
    }
    let slot = key_slot(b"a");
    let feed = script.call(&format!("TENURE.FEED {slot} 0 0")).await?;
    let Some([Value::Integer(id), Value::Integer(end), ..]) = feed.as_array() else {
        return Err(format!("no feed began: {feed:?}"));
    };
    if dice.one_in(2) {
        cluster.compute_nodes()[0].process.kill(&cluster.world, Death::Kill);
        cluster.start_compute_node(None);
    }
    // A segment with few deadlines is left for up to five times as long as the first.
    sleep(6 * LIFETIME).await;
    let dump = script.call("TENURE.DUMP {a}1").await?;
    if !matches!(dump.as_array(), Some([_, _, Value::Bulk(stored)]) if stored.len() < 64) {
        return Err("expired fields have kept their room".into());
    }
    match script.call(&format!("TENURE.FEED {slot} {id} {end}")).await? {
        later if later == feed => Ok(()),
        later => Err(format!("a feed told of a change that no command made: {later:?}")),
    }
}

/// S51: the compute node's wall clock keeps being set back to one reading, and is outvoted.
pub async fn repeat_a_reading(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (mut script, world) = (Script::start(cluster).await?, &cluster.world);
    let (process, began_ms) = (cluster.compute_nodes()[0].process.clone(), world.wall_ms());
    let set_back = async {
        loop {
            process.clock.wall_skew_ms.set(began_ms as i64 - world.wall_ms() as i64);
            sleep(Duration::from_micros(100)).await;
        }
    };
    let expire = async {
        for _ in 0..5 {
            script.call("SET {a}1 value PX 100").await?;
            sleep(Duration::from_millis(400)).await;
            script.expect_keys(0, "long after a deadline").await?;
        }
        Ok(())
    };
    select(pin!(set_back), pin!(expire)).await.factor_first().0
}

/// S123: a memory node's clock is ahead, and so an owner's that agrees with it is not outvoted. Its heir's is right.
pub async fn move_to_an_earlier_time(cluster: &Rc<Cluster>) -> Result<(), String> {
    const AHEAD_MS: i64 = 900;
    let (mut script, world) = (Script::start(cluster).await?, &cluster.world);
    let memory = cluster.memory_nodes()[0].process.borrow().clone().ok_or("it is down")?;
    memory.clock.wall_skew_ms.set(AHEAD_MS);
    for write in ["", "redis.call('INCR',KEYS[1]);"] {
        let question = format!("EVAL {write}local\tt=redis.call('TIME');return(t[1]*1e6+t[2]) 1 {{a}}1");
        let owner = cluster.compute_nodes()[0].clone();
        owner.process.clock.wall_skew_ms.set(AHEAD_MS);
        cluster.start_compute_node(None);
        sleep(MARGIN).await;
        let mut last_us = 0;
        for round in 0..100 {
            match script.call(&question).await? {
                Value::Integer(unix_us) if unix_us > last_us => last_us = unix_us,
                told => return Err(format!("TIME went from {last_us} to {told:?}")),
            }
            match round {
                5 if world.dice.one_in(2) => owner.process.kill(world, Death::Kill),
                5 => owner.leave(world),
                _ => sleep(Duration::from_millis(20)).await,
            }
        }
        owner.process.kill(world, Death::Kill);
    }
    script.call("DEL {a}1").await.map(drop)
}
