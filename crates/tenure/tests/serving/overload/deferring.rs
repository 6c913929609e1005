//! M9: overload defers connections, and refuses nothing.

use std::io::Write;
use std::thread;

use tenure_resp::Value;

use crate::support::*;

const SENDERS: usize = 16;
/// Nothing is deferred until two million have been taken.
const REQUESTS: i64 = 180_000;

#[test]
fn deferred_connections_get_every_answer_in_order() {
    let (cluster, mut sent) = (Cluster::start(1, 1), 0);
    eventually("a connection is deferred", || {
        thread::scope(|scope| {
            for sender in 0..SENDERS {
                let mut wire = cluster.connect(0);
                let mut stream = wire.stream.try_clone().unwrap();
                let requests = encode(&[format!("INCR count:{sender}")]).repeat(REQUESTS as usize);
                scope.spawn(move || stream.write_all(&requests).unwrap());
                scope.spawn(move || {
                    (1..=REQUESTS)
                        .for_each(|at| assert_eq!(wire.receive().unwrap(), Value::Integer(sent + at)))
                });
            }
        });
        sent += REQUESTS;
        cluster.connect(0).counter("deferred_clients") > 0
    });
}
