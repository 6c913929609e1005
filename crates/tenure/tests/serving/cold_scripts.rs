//! S33: scripts of one slot wait for each other, and load their keys meanwhile.

use std::thread;

use tenure_resp::Value;

use crate::support::*;

const KEYS: usize = 2000;
const CLIENTS: usize = 4;
const ADD_TO_BOTH: &str = "EVAL redis.call('incr',ARGV[1])return(redis.call('incr',KEYS[1])) 1";

#[test]
fn a_key_that_was_loaded_early_shows_what_earlier_scripts_then_wrote() {
    let cluster = Cluster::start(1, 1);
    cluster.await_plan();
    let for_each_key = |request: &dyn Fn(usize) -> String| {
        let (mut wire, requests) = (cluster.connect(0), Vec::from_iter((0..KEYS).map(request)));
        move || Vec::from_iter(requests.chunks(100).flat_map(|some| wire.pipeline(some).unwrap()))
    };
    // A key that has only been written is not cached.
    assert_eq!(for_each_key(&|key| format!("SET {{t}}{key} 100"))(), vec![ok(); KEYS]);
    thread::scope(|scope| {
        for client in 1..=CLIENTS {
            let mut run =
                for_each_key(&|key| format!("{ADD_TO_BOTH} {{t}}{key} {{t}}{}", (key + 7 * client) % KEYS));
            scope.spawn(move || {
                assert_eq!(run().iter().find(|reply| !matches!(reply, Value::Integer(_))), None)
            });
        }
    });
    assert_eq!(
        for_each_key(&|key| format!("GET {{t}}{key}"))(),
        vec![bulk((100 + 2 * CLIENTS).to_string()); KEYS]
    );
}
