//! One watched update by redis-rs, for check_watches.py. Usage: redis-rs-watch cluster|single HOST:PORT

use std::error::Error;

use redis::aio::ConnectionLike;
use redis::cluster::ClusterClient;
use redis::{Client, RedisResult};

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let url = format!("redis://{}", arguments[2]);
    if arguments[1] == "cluster" {
        serve(async || ClusterClient::new([url.as_str()])?.get_async_connection().await).await
    } else {
        serve(async || Client::open(url.as_str())?.get_multiplexed_async_connection().await).await
    }
}

async fn serve<C: ConnectionLike>(connect: impl AsyncFn() -> RedisResult<C>) -> Result<(), Box<dyn Error>> {
    let mut connection = None;
    for line in std::io::stdin().lines() {
        let answer = match line?.split_once(' ').ok_or("a line has a step and a key")? {
            ("watch", key) => {
                let connection = connection.insert(connect().await?);
                redis::cmd("WATCH").arg(key).exec_async(connection).await.map(|()| "watching")
            }
            (_, key) => {
                let connection = connection.as_mut().ok_or("a watch comes first")?;
                let replies: RedisResult<Option<(String,)>> =
                    redis::pipe().atomic().set(key, "mine").query_async(connection).await;
                replies.map(|replies| replies.map_or("conflict", |_| "committed"))
            }
        };
        println!("{}", answer.map_or_else(|error| format!("! {:?}", error.to_string()), String::from));
    }
    Ok(())
}
