//! redis-rs-pipes ADDRESS: a default blocking client. It increments each line's keys in one pipeline, and prints `ok` or the error.
use redis::cluster::*;

fn main() {
    let address = std::env::args().nth(1).unwrap();
    let mut connection =
        ClusterClient::new([format!("redis://{address}")]).unwrap().get_connection().unwrap();
    for line in std::io::stdin().lines() {
        let mut pipe = cluster_pipe();
        for key in line.unwrap().split(' ') {
            pipe.incr(key, 1);
        }
        println!("{}", pipe.exec(&mut connection).map_or_else(|error| error.to_string(), |()| "ok".into()));
    }
}
