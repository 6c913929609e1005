//! Drills of S11, in which one machine's clocks are wrong. A real compute node serves a scripted client.

use std::rc::Rc;
use std::time::Duration;

use tenure_host::sleep;
use tenure_resp::Value;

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
        let end = self.cluster.world.now() + LIFETIME;
        while self.cluster.world.now() < end {
            let address =
                format!("{}{}", self.cluster.compute_nodes()[0].process.machine.ip(), Client::ANY_KEY_PORT);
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
        sleep(MARGIN * 3).await;
        match self.call("DBSIZE").await? {
            Value::Integer(0) => self.expect_keys(0, "after their deadline").await,
            left => Err(format!("{left:?} keys that nobody reads have outlived their deadline")),
        }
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
    script.expect_keys(0, "after a pause that outlasted their deadline").await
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
