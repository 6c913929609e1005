//! A drill of S33. Scripts move amounts between accounts that they do not declare, in pipelines with plain commands.
//! Then, for S99, they delete absent keys, and one that the commands around them write.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join_all;
use tenure_host::sleep;
use tenure_resp::Value;

use crate::scenario::cluster::Cluster;
use crate::workload::{Client, Habits};

const ACCOUNTS: [&str; 4] = ["{a}0", "{a}1", "{a}2", "{a}3"];
const TRANSFER: &str =
    "redis.call('incr',ARGV[1]);redis.call('decr',ARGV[2]);return(redis.call('incr',ARGV[3]))";
const CLEAR: &str = "return(redis.call('del',ARGV[1]..1,ARGV[1],ARGV[1]..2))";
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
    try_join_all((0..2).map(clear)).await.map(drop)
}
