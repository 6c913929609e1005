//! A drill of S36. A gateway is cut from one of two owners, just as its clients pipeline a write there and a message elsewhere.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{try_join, try_join_all};
use tenure_host::sleep;
use tenure_resp::Value;

use super::listening::{Stage, address_of, say_at};
use crate::scenario::cluster::Cluster;

/// These two are in different partitions, of two.
const TAGS: [&str; 2] = ["a", "b"];
const LOOK: Duration = Duration::from_millis(20);

/// Whoever hears the message must find the write.
pub async fn publish_behind_an_open_write(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (stage, world) = (Stage::start(cluster).await, &cluster.world);
    let ((gateway, address), way_in) = (stage.start_gateway().await, address_of(&stage.front));
    sleep(Duration::from_secs(3)).await;
    let (cut_at, span) = (world.now() + Duration::from_secs(2), world.dice.millis(5000..=9000));
    let converse = async |(side, form): (usize, usize)| {
        let (key, channel) =
            (format!("{{{}}}{form}", TAGS[side]), format!("{{{}}}news{form}", TAGS[1 - side]));
        let message = match form {
            0 => vec![format!("PUBLISH {channel} 1")],
            1 => vec!["MULTI".into(), format!("PUBLISH {channel} 1"), "EXEC".into()],
            _ => vec![format!("EVAL return(redis.call('publish',KEYS[1],1)) 1 {channel}")],
        };
        let [mut writer, mut subscriber, mut reader] = [(); 3].map(|()| stage.client());
        say_at(&way_in, &mut subscriber, &format!("SUBSCRIBE {channel}")).await;
        say_at(&address, &mut writer, &format!("DEL {key}")).await;
        sleep(cut_at.saturating_sub(world.now()) + Duration::from_millis(1)).await;
        let write = async {
            let requests = [format!("SET {key} 1")].into_iter().chain(message);
            writer
                .exchange(&address, requests.map(|it| it.split(' ').map(Vec::from).collect()).collect())
                .await;
            Ok(())
        };
        let listen = async {
            while world.now() < cut_at + span + Duration::from_secs(2) {
                let heard = say_at(&way_in, &mut subscriber, "PING").await;
                if heard.as_ref().and_then(|it| it.as_array()?.first()?.as_text()) == Some("message") {
                    let found = say_at(&way_in, &mut reader, &format!("GET {key}")).await;
                    sleep(span).await;
                    // A script is saved before its message leaves, so that may follow a write which has come to nothing.
                    let is_final =
                        form == 2 && say_at(&way_in, &mut reader, &format!("GET {key}")).await == found;
                    if found == Some(Value::Null) && !is_final {
                        return Err(format!("a message on {channel} passed the write before it"));
                    }
                    break;
                }
                sleep(LOOK).await;
            }
            Ok(())
        };
        try_join(write, listen).await?;
        say_at(&way_in, &mut reader, &format!("DEL {key}")).await;
        Ok::<(), String>(())
    };
    let cut = async {
        sleep(cut_at - world.now()).await;
        world.network.cut(world, gateway.machine, stage.owner.process.machine, span);
        Ok(())
    };
    let clients = (0..2).flat_map(|side| (0..3).map(move |form| (side, form)));
    try_join(try_join_all(clients.map(converse)), cut).await.map(drop)
}
