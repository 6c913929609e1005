//! A drill of S70 to S73. Clients overlook errors, reconnect unnoticed, make names of the time, and send before they read.

use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use tenure_host::{Stream, sleep};
use tenure_resp::Value;

use super::forwarding::Script;
use crate::scenario::cluster::Cluster;
use crate::workload::Client;

const PATIENCE: Duration = Duration::from_secs(20);
const LOOK: Duration = Duration::from_millis(20);

pub async fn be_careless(cluster: &Rc<Cluster>) -> Result<(), String> {
    let script = Script::start(cluster).await?;
    let address =
        format!("{}{}", cluster.start_gateway(cluster.new_machine()).machine.ip(), Client::GATEWAY_PORT);
    let say = async |commands: &[&str]| {
        let (mut client, mut last) = (script.client(PATIENCE), None);
        for command in commands {
            last = client.exchange(&address, vec![command.split(' ').map(Vec::from).collect()]).await.pop();
        }
        last
    };
    while !matches!(say(&["GET key"]).await, Some(Value::Bulk(_))) {
        sleep(LOOK).await;
    }
    let watched = say(&["CLIENT SETINFO LIB-NAME node-redis", "WATCH count"]).await;
    let executed = say(&["WATCH count key", "MULTI", "SET other 1", "EXEC"]).await;
    if !matches!((&watched, &executed), (Some(Value::Error(_)), Some(Value::Null))) {
        return Err(format!("an unsafe watch got {watched:?}, and a spoiled transaction {executed:?}"));
    }

    let stamp =
        Vec::from(["EVAL", "return table.concat(redis.call('TIME'), ' ')", "1", "key"].map(Vec::from));
    let stamps = script.client(PATIENCE).exchange(&address, vec![stamp; 20]).await;
    if stamps.len() != 20 || stamps.windows(2).any(|pair| pair[0] == pair[1]) {
        return Err(format!("scripts saw the times {stamps:?}"));
    }

    let read_late = async {
        let (stream, mut replies) = (Stream::connect(&address)?, BytesMut::with_capacity(100));
        stream.write_all(b"INCR count\r\nCLIENT SETNAME busy\r\n").await?;
        while say(&["CLIENT KILL NAME busy"]).await != Some(Value::Integer(1)) {
            sleep(LOOK).await;
        }
        for _ in 0..3 {
            sleep(cluster.world.dice.millis(100..=2000)).await;
            stream.write_all(b"INCR count\r\n").await?;
        }
        while stream.read(&mut replies).await.is_ok() {}
        std::io::Result::Ok(replies)
    };
    match (read_late.await, say(&["INCR count"]).await) {
        (Ok(replies), Some(Value::Integer(2))) if replies == ":1\r\n+OK\r\n" => {}
        seen => return Err(format!("a client that read its last replies late saw {seen:?}")),
    }
    say(&["DEL count"]).await;
    Ok(())
}
