//! redis-rs's driver for check_gateway.py.

use std::error::Error;

use redis::cluster::{ClusterClient, cluster_pipe};
use redis::{Cmd, Commands, RedisResult};

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let url = format!("redis://{}", arguments[2]);
    let mut single = redis::Client::open(url.clone())?.get_connection()?;
    let (client, mut cluster) = (ClusterClient::new([url])?, None);
    if arguments[1] == "cluster" {
        cluster = Some((client.get_connection()?, client.get_async_connection().await?));
    }
    for line in std::io::stdin().lines() {
        let line = line?;
        let (manner, rest) = line.split_once(' ').ok_or("no command")?;
        let (mut batch, mut spread, mut last) = (redis::pipe(), cluster_pipe(), Cmd::new());
        for words in rest.split(';') {
            last = Cmd::new().arg(Vec::from_iter(words.split(' '))).clone();
            batch.add_command(last.clone());
            spread.add_command(last.clone());
        }
        // The blocking cluster client can neither scan nor run a transaction.
        let replies: RedisResult<Vec<Option<String>>> = match (manner, &mut cluster) {
            ("scan", _) => single.scan_match(rest).and_then(Iterator::collect),
            ("one", None) => last.query(&mut single).map(|reply| vec![reply]),
            ("one", Some((blocking, _))) => last.query(blocking).map(|reply| vec![reply]),
            ("multi", None) => batch.atomic().query(&mut single),
            ("multi", Some((_, other))) => batch.atomic().query_async(other).await,
            (_, None) => batch.query(&mut single),
            (_, Some((blocking, _))) => spread.query(blocking),
        };
        match replies {
            Ok(replies) => println!(
                "{}",
                Vec::from_iter(replies.iter().map(|it| it.as_deref().unwrap_or("null"))).join(" ")
            ),
            Err(error) => println!("! {:?}", error.to_string()),
        }
    }
    Ok(())
}
