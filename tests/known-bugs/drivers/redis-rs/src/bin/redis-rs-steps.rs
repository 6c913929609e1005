//! redis-rs-steps ADDRESS: a default blocking client. For each line, `pipe` or `singles`, it increments 100 keys, and prints
//! how many of them failed. Any other line names the keys for single commands.
use redis::{cluster::*, cmd};

fn main() {
    let address = std::env::args().nth(1).unwrap();
    let mut connection =
        ClusterClient::new([format!("redis://{address}")]).unwrap().get_connection().unwrap();
    let keys = Vec::from_iter((0..100).map(|n| format!("key:{n}")));
    for line in std::io::stdin().lines() {
        let line = line.unwrap();
        let failed = if line == "pipe" {
            let mut pipe = cluster_pipe();
            for key in &keys {
                pipe.incr(key, 1);
            }
            pipe.exec(&mut connection).map_or(keys.len(), |()| 0)
        } else {
            let keys = if line == "singles" { keys.join(" ") } else { line };
            keys.split(' ').filter(|key| cmd("INCR").arg(key).exec(&mut connection).is_err()).count()
        };
        println!("{failed}");
    }
}
