//! A drill of S47. A user loses a right while its requests wait, and its scripts try to get round its rights.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use tenure_host::sleep;
use tenure_resp::Value;
use tenure_users::Users;

use super::forwarding::Script;
use crate::scenario::cluster::Cluster;
use crate::workload::Client;
use crate::world::Death;

const PATIENCE: Duration = Duration::from_secs(20);
/// What the manual allows a changed file.
const RELOAD: Duration = Duration::from_secs(2);

pub async fn lose_a_right(cluster: &Rc<Cluster>) -> Result<(), String> {
    let allow = |keys: &str| {
        let file = format!("user default on nopass ~* &* +@all\nuser team on nopass +@all {keys}");
        Users::parse(file.as_bytes()).map(|users| cluster.gateways_acl.replace(users))
    };
    allow("~own ~jobs ~key")?;
    let (script, world) = (Script::start(cluster).await?, &cluster.world);
    let address =
        format!("{}{}", cluster.start_gateway(cluster.new_machine()).machine.ip(), Client::GATEWAY_PORT);
    let say = async |client: &mut Client, command: &str| {
        client.exchange(&address, vec![command.split(' ').map(Vec::from).collect()]).await.pop()
    };
    let [mut operator, mut waiter, mut writer] = [(); 3].map(|()| script.client(PATIENCE));
    while !matches!(say(&mut operator, "GET key").await, Some(Value::Bulk(_))) {
        sleep(Duration::from_millis(20)).await;
    }
    say(&mut waiter, "AUTH team any").await;
    for command in ["AUTH team any", "MULTI", "SET key forbidden"] {
        say(&mut writer, command).await;
    }
    let withdraw = async {
        sleep(world.dice.millis(0..=300)).await;
        allow("~own")?;
        if world.dice.one_in(2) {
            script.owner.kill(world, Death::Kill);
        }
        sleep(RELOAD).await;
        while !matches!(say(&mut operator, "RPUSH jobs secret").await, Some(Value::Integer(_))) {
            sleep(Duration::from_millis(20)).await;
        }
        Ok::<_, String>(())
    };
    let (popped, withdrawn) = join(say(&mut waiter, "BLPOP jobs 0"), withdraw).await;
    withdrawn?;
    let executed = say(&mut writer, "EXEC").await;
    let evaluated = say(&mut writer, "EVAL return(redis.call('set','{own}other',1)) 1 own").await;
    for (what, reply) in [("a blocked pop", popped), ("a transaction", executed), ("a script", evaluated)] {
        if !matches!(&reply, Some(Value::Error(text)) if String::from_utf8_lossy(text).contains("permissions"))
        {
            return Err(format!("{what} that its user may not run got {reply:?}"));
        }
    }
    Ok(())
}
