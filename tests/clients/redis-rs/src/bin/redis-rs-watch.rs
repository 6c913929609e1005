//! One watched update by redis-rs, for check_watches.py. Usage: redis-rs-watch cluster|single HOST:PORT [NAME]

use std::error::Error;

use redis::aio::ConnectionLike;
use redis::cluster::ClusterClient;
use redis::{Client, IntoConnectionInfo, RedisResult};

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let mut server = format!("redis://{}", arguments[2]).into_connection_info()?;
    if let Some(name) = arguments.get(3) {
        let settings = server.redis_settings().clone().set_lib_name(name, "1");
        server = server.set_redis_settings(settings);
    }
    if arguments[1] == "cluster" {
        serve(async || ClusterClient::new([server.clone()])?.get_async_connection().await).await
    } else {
        serve(async || Client::open(server.clone())?.get_multiplexed_async_connection().await).await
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
