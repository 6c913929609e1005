//! A drill of S33. Scripts move amounts between accounts that they do not declare, in pipelines with plain commands.
//! Then, for S99, they delete absent keys, and one that the commands around them write. For S125 they count keys that
//! expire together, and for S124 they choose keys by the time while their owner dies.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join_all;
use tenure_host::sleep;
use tenure_resp::Value;

use crate::scenario::cluster::Cluster;
use crate::workload::{Client, Habits};
use crate::world::Death;

const ACCOUNTS: [&str; 4] = ["{a}0", "{a}1", "{a}2", "{a}3"];
const TRANSFER: &str =
    "redis.call('incr',ARGV[1]);redis.call('decr',ARGV[2]);return(redis.call('incr',ARGV[3]))";
const CLEAR: &str = "return(redis.call('del',ARGV[1]..1,ARGV[1],ARGV[1]..2))";
const COUNT: &str = "return(redis.call('exists',unpack(ARGV)))";
const DRAW: &str = "return(redis.call('time')[2]%2==0\tand(redis.call('set',ARGV[1],1)))";
const EXPIRING_KEYS: i64 = 24;
/// From this many keys on, a script passes over absent ones.
const MANY_KEYS: usize = 1024;

pub async fn transfer_between_undeclared_keys(cluster: &Rc<Cluster>) -> Result<(), String> {
    cluster.start_compute_node(None);
    let address = format!("{}{}", cluster.compute_nodes()[0].process.machine.ip(), Client::ANY_KEY_PORT);
    let habits = || Habits { patience: Duration::from_secs(8), ..Habits::default() };
    let send = async |client: &mut Client, commands: &[String]| {
        let requests = commands.iter().map(|command| command.split(' ').map(Vec::from).collect());
        client.exchange(&address, requests.collect()).await
    };
    let new_client = || Client::new(cluster.workload.clone(), habits());
    while send(&mut new_client(), &["INCRBY {a}0 0".into()]).await != [Value::Integer(0)] {
        sleep(Duration::from_millis(50)).await;
    }
    let play = async |number: usize| {
        let (dice, mut client, mut count) = (&cluster.world.dice, new_client(), 0);
        for _ in 0..8 {
            let command = |_| {
                let [declared, to, from] = [(); 3].map(|()| dice.pick(&ACCOUNTS));
                match dice.pick(&[0, 0, 1, 2]) {
                    0 => format!("EVAL {TRANSFER} 1 {declared} {to} {from} {{a}}own{number}"),
                    1 => format!("INCR {{a}}own{number}"),
                    _ => format!("MGET {}", ACCOUNTS.join(" ")),
                }
            };
            let commands = Vec::from_iter((0..8).map(command));
            let replies = send(&mut client, &commands).await;
            let amount =
                |value: &Value| value.as_text().map_or(0, |text| text.parse().unwrap_or(i64::from(i32::MAX)));
            let is_right = |reply: &Value| match reply.as_array() {
                Some(amounts) => amounts.iter().map(amount).sum::<i64>() == 0,
                None => {
                    count += 1;
                    reply.as_integer() == Some(count)
                }
            };
            if replies.len() < commands.len() || !replies.iter().all(is_right) {
                return Err(format!("{commands:?} got {replies:?}"));
            }
        }
        Ok(())
    };
    try_join_all((0..4).map(play)).await?;
    let clear = async |number: usize| {
        let (mut commands, mut expected, mut length) = (Vec::new(), Vec::new(), 0_i64);
        for _ in 0..6 {
            if cluster.world.dice.one_in(2) {
                commands
                    .push(format!("EVAL {CLEAR} {MANY_KEYS} {}{{a}}{number}:log", "{a}0 ".repeat(MANY_KEYS)));
                expected.push(Value::Integer(std::mem::take(&mut length).min(1)));
            } else {
                length += 1;
                commands.push(format!("APPEND {{a}}{number}:log x"));
                expected.push(Value::Integer(length));
            }
        }
        let replies = send(&mut new_client(), &commands).await;
        if replies == expected { Ok(()) } else { Err(format!("{commands:?} got {replies:?}")) }
    };
    try_join_all((0..2).map(clear)).await?;

    let keys = Vec::from_iter((0..EXPIRING_KEYS).map(|number| format!("{{a}}brief{number}")));
    let count_down = async |command: String, all: i64| {
        let (mut client, commands) = (new_client(), vec![command; 4]);
        // Where the time is in doubt, they expire much later.
        let end = cluster.world.now() + Duration::from_millis(20);
        while cluster.world.now() < end {
            match send(&mut client, &commands).await.iter().find(|&count| *count != Value::Integer(all)) {
                Some(Value::Integer(0)) => break,
                Some(count) => return Err(format!("{count:?} keys of one deadline were left")),
                None => {}
            }
        }
        Ok(())
    };
    for _ in 0..2 {
        send(&mut new_client(), &[format!("MSETEX {EXPIRING_KEYS} {} x PX 10", keys.join(" x "))]).await;
        let script = count_down(format!("EVAL {COUNT} 1 {{a}}0 {}", keys.join(" ")), EXPIRING_KEYS);
        let readers = keys.iter().rev().take(2).map(|key| count_down(format!("EXISTS {key}"), 1));
        try_join_all(readers.chain([script])).await?;
    }
    draw_through_a_death(cluster).await
}

async fn draw_through_a_death(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (owner, world) = (cluster.compute_nodes()[0].clone(), &cluster.world);
    cluster.start_compute_node(None);
    let address =
        format!("{}{}", cluster.start_gateway(cluster.new_machine()).machine.ip(), Client::GATEWAY_PORT);
    sleep(Duration::from_secs(2)).await;
    let draw = async |number: usize| {
        let mut client = Client::new(
            cluster.workload.clone(),
            Habits { patience: Duration::from_secs(8), ..Habits::default() },
        );
        let commands = [format!("EVAL {DRAW} 1 {{a}}0 {{a}}own{number}"), format!("DEL {{a}}own{number}")];
        for round in 0..8 {
            sleep(world.dice.millis(0..=3)).await;
            if (number, round) == (0, 3) {
                owner.process.kill(world, Death::Kill);
            }
            let requests = commands.iter().map(|command| command.split(' ').map(Vec::from).collect());
            if let [Value::Status(_), Value::Integer(0)] =
                client.exchange(&address, requests.collect()).await[..]
            {
                return Err("a DEL passed the script ahead of it".to_owned());
            }
        }
        Ok(())
    };
    try_join_all((0..16).map(draw)).await.map(drop)
}
