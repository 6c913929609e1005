//! Runs `GET key` and `SET key value` lines through redis-rs. Usage: redis-rs-driver HOST:PORT default|tuned

use std::error::Error;
use std::time::Duration;

use redis::cluster::ClusterClient;

#[tokio::main(worker_threads = 1)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let mut builder = ClusterClient::builder([format!("redis://{}", arguments[1])]);
    if arguments[2] == "tuned" {
        let timeout = Duration::from_millis(200);
        builder = builder
            .response_timeout(timeout)
            .connection_timeout(timeout)
            .min_retry_wait(10)
            .max_retry_wait(50);
    }
    let client = builder.build()?;
    let mut connection = client.get_async_connection().await?;
    for line in std::io::stdin().lines() {
        let mut command = redis::Cmd::new();
        command.arg(line?.split(' ').collect::<Vec<_>>());
        match command.query_async::<String>(&mut connection).await {
            Ok(answer) => println!("{answer}"),
            Err(error) => {
                // A time-out does not make it fetch the slot map again; connecting does.
                if error.is_timeout()
                    && let Ok(fresh) = client.get_async_connection().await
                {
                    connection = fresh;
                }
                println!("! {:?}", error.to_string());
            }
        }
    }
    Ok(())
}
