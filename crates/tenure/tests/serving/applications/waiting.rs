use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::thread;
use std::time::{Duration, Instant};

use tenure_fleet::NodeId;
use tenure_resp::Value;

use super::{owner_of, send, with_gateway, words};
use crate::support::{Cluster, Wire, bulk, encode, error_code, eventually, moved_to};

fn block(address: std::net::SocketAddr, command: &str) -> Wire {
    let (mut observer, mut wire) = (Wire::connect(address), Wire::connect(address));
    let before = observer.counter("blocked_clients");
    send(&mut wire, command);
    eventually("the client is blocked", || observer.counter("blocked_clients") > before);
    wire
}

#[test]
fn one_push_of_many_elements_serves_as_many_waiters_and_none_that_has_hung_up() {
    let (_cluster, gateway) = with_gateway(2);
    let mut wire = Wire::connect(gateway.address());
    drop(block(gateway.address(), "BLPOP jobs 0"));
    eventually("the hang-up is noticed", || wire.counter("blocked_clients") == 0);
    let mut waiters = Vec::from_iter((0..40).map(|_| block(gateway.address(), "BLPOP jobs 0")));
    wire.call(&format!("RPUSH jobs {}", Vec::from_iter((0..41).map(|job| job.to_string())).join(" ")));
    let taken = BTreeSet::from_iter(waiters.iter_mut().map(|waiter| waiter.receive().unwrap()));
    assert_eq!(taken, BTreeSet::from_iter((0..40).map(|job| words(&format!("jobs {job}")))));

    let began = Instant::now();
    let replies = wire.pipeline(&["BLPOP jobs 0", "BLPOP jobs 0.3", "RPUSH jobs late"]).unwrap();
    assert_eq!(replies, [words("jobs 40"), Value::Null, Value::Integer(1)]);
    assert!(began.elapsed() >= Duration::from_millis(300));
}

#[test]
fn pushes_in_quick_succession_serve_waiters_in_order_of_arrival() {
    let (_cluster, gateway) = with_gateway(1);
    let mut wire = Wire::connect(gateway.address());
    let mut waiters = Vec::from_iter((0..32).map(|_| block(gateway.address(), "BLPOP jobs 0")));
    for next in waiters.chunks_mut(4) {
        (0..4).for_each(|job| _ = wire.call(&format!("RPUSH jobs {job}")));
        for (job, waiter) in next.iter_mut().enumerate() {
            assert_eq!(waiter.receive().unwrap(), words(&format!("jobs {job}")));
        }
    }
}

#[test]
fn a_waiter_that_is_woken_for_one_key_passes_nobody_on_another() {
    let cluster = Cluster::start(1, 1);
    let mut waiters = ["BLPOP {q}high 0", "BLPOP {q}high {q}low 0"].map(|it| block(cluster.address(0), it));
    // A command that is still new may take an element first. This one's time-out comes after the others' first tries.
    assert_eq!(cluster.connect(0).call("BLPOP {q}high {q}low 0.3"), Value::Null);
    cluster.connect(0).pipeline(&["MULTI", "RPUSH {q}low 1", "RPUSH {q}high 1", "EXEC"]).unwrap();
    assert_eq!(waiters[1].receive().unwrap(), words("{q}low 1"));
    assert_eq!(waiters[0].receive().unwrap(), words("{q}high 1"));
}

#[test]
fn no_element_is_lost_or_taken_twice_while_its_owners_are_killed_and_frozen() {
    let (mut cluster, gateway) = with_gateway(3);
    let (address, mut pushed) = (gateway.address(), 0);
    let work = || {
        let (mut wire, mut taken) = (Wire::connect(address), Vec::new());
        loop {
            let reply = wire.call("BRPOP jobs 0");
            match reply.as_array().unwrap_or_else(|| panic!("{reply:?}"))[1].as_text().unwrap() {
                "stop" => return taken,
                job => taken.push(job.parse::<usize>().unwrap()),
            }
        }
    };
    let mut taken = thread::scope(|scope| {
        let (workers, mut wire) = (Vec::from_iter((0..8).map(|_| scope.spawn(work))), Wire::connect(address));
        for is_kill in [true, false, true] {
            let owner = owner_of(&mut cluster, "jobs");
            for round in 0..3 {
                // Long elements, whose receipts are kept only while there is room.
                wire.pipeline(&Vec::from_iter(
                    (pushed..pushed + 200).map(|job| format!("LPUSH jobs {job:0500}")),
                ))
                .unwrap();
                pushed += 200;
                if round == 1 {
                    if is_kill { cluster.fleet.kill(owner) } else { cluster.fleet.freeze(owner) }.unwrap();
                }
                eventually("the queue is empty", || wire.call("LLEN jobs") == Value::Integer(0));
            }
            if is_kill { cluster.fleet.restart(owner) } else { cluster.fleet.thaw(owner) }.unwrap();
            cluster.wait_until_all_have_slots();
        }
        wire.pipeline(&["LPUSH jobs stop"; 8]).unwrap();
        Vec::from_iter(workers.into_iter().flat_map(|worker| worker.join().unwrap()))
    });
    taken.sort_unstable();
    assert_eq!(taken, Vec::from_iter(0..pushed));
}

#[test]
fn a_node_that_leaves_sends_its_blocked_cluster_clients_on() {
    let mut cluster = Cluster::start(1, 1);
    let mut waiter = block(cluster.address(0), "BZPOPMIN jobs 0");
    cluster.fleet.add_compute().unwrap();
    cluster.wait_until_all_have_slots();
    cluster.fleet.terminate(NodeId::Compute(0)).unwrap();
    assert_eq!(moved_to(&waiter.receive().unwrap()), Some(cluster.address(1)));
}

/// S113.
#[test]
fn a_node_that_leaves_redirects_no_part_of_a_pipeline_that_blocks_beside_a_write() {
    let (mut cluster, gateway) = with_gateway(1);
    let pipelines = [["INCR {q}first", "BLPOP {q}jobs 0"], ["BLPOP {q}early 0", "INCR {q}second"]];
    let [ending, beginning] = pipelines.map(|pipeline| {
        let mut wire = cluster.connect(0);
        wire.stream.write_all(&encode(&pipeline)).unwrap();
        wire
    });
    eventually("both are blocked", || cluster.connect(0).counter("blocked_clients") == 2);
    let mut lone = block(cluster.address(0), "BLPOP {q}jobs 0");
    cluster.fleet.add_compute().unwrap();
    cluster.wait_until_all_have_slots();
    let serve = |mut wire: Wire, queue: &str| {
        assert_eq!(Wire::connect(gateway.address()).call(&format!("RPUSH {queue} job")), Value::Integer(1));
        let replies = BTreeSet::from([(); 2].map(|()| wire.receive().unwrap()));
        assert_eq!(replies, [Value::Integer(1), words(&format!("{queue} job"))].into());
    };
    cluster.await_plan();
    serve(beginning, "{q}early");
    cluster.fleet.terminate(NodeId::Compute(0)).unwrap();
    assert_eq!(moved_to(&lone.receive().unwrap()), Some(cluster.address(1)));
    serve(ending, "{q}jobs");
}

#[test]
fn a_script_wakes_a_waiter_and_may_use_thousands_of_keys_that_it_did_not_declare() {
    let cluster = Cluster::start(1, 1);
    let (mut waiter, mut wire) = (block(cluster.address(0), "BLPOP {q}list 0"), cluster.connect(0));
    let script =
        "for\ti=1,3000\tdo\tredis.call('incr','{q}'..i)end\treturn(redis.call('rpush','{q}list','done'))";
    let replies = wire
        .pipeline(&["SET {q}7 10", &format!("EVAL {script} 1 {{q}}"), "GET {q}7", "GET {q}3000"])
        .unwrap();
    assert_eq!(replies[1..], [Value::Integer(1), bulk("11"), bulk("1")]);
    assert_eq!(waiter.receive().unwrap(), words("{q}list done"));
}

#[test]
fn a_time_out_with_the_key_out_of_reach_is_no_null() {
    let (mut cluster, gateway) = with_gateway(1);
    // A pop would rightly get `UNKNOWN` if the kill met the try that follows its feed's opening.
    let mut waiter = block(gateway.address(), "XREAD BLOCK 4000 STREAMS jobs 0");
    // Its first try is answered before this is.
    Wire::connect(gateway.address()).call("SET {jobs}other 1");
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    assert_eq!(error_code(&waiter.receive().unwrap()), Some("TRYAGAIN"));
}

#[test]
fn a_waiter_that_meets_a_wrong_type_gets_the_error_and_leaves_the_element_to_the_next() {
    let cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    for command in ["BLMOVE {q}in {q}out LEFT RIGHT 0", "BRPOPLPUSH {q}in {q}out 0", "BLPOP {q}out {q}in 0"] {
        wire.call("DEL {q}out");
        let [mut first, mut second] = [command, "BLPOP {q}in 0"].map(|it| block(cluster.address(0), it));
        for write in ["SET {q}in text", "DEL {q}in", "SET {q}out text", "RPUSH {q}in job"] {
            wire.call(write);
        }
        assert_eq!(error_code(&first.receive().unwrap()), Some("WRONGTYPE"));
        assert_eq!(second.receive().unwrap(), words("{q}in job"));
    }
}

#[test]
fn a_blocked_consumer_that_is_deleted_comes_back_only_with_an_entry() {
    let cluster = Cluster::start(1, 1);
    let mut wire = cluster.connect(0);
    wire.call("XGROUP CREATE jobs all $ MKSTREAM");
    let mut waiter = block(cluster.address(0), "XREADGROUP GROUP all ann BLOCK 0 STREAMS jobs >");
    let consumers = |wire: &mut Wire| wire.call("XINFO CONSUMERS jobs all").as_array().unwrap().len();
    eventually("it is a consumer", || consumers(&mut wire) == 1);
    wire.call("XGROUP DELCONSUMER jobs all ann");
    wire.call("BLPOP {jobs}pause 0.2");
    assert_eq!(consumers(&mut wire), 0);
    wire.call("XADD jobs * job 1");
    assert!(waiter.receive().unwrap().as_array().is_some());
    assert_eq!(consumers(&mut wire), 1);
}

#[test]
fn a_blocked_subscriber_hears_its_messages() {
    let cluster = Cluster::start(1, 1);
    let (mut subscriber, mut wire) = (cluster.connect(0), cluster.connect(0));
    // A `Wire` parses only RESP2.
    let mut lines = BufReader::new(subscriber.stream.try_clone().unwrap()).lines();
    let mut hears = |text: &str| lines.any(|line| line.unwrap() == text);
    for command in ["HELLO 3", "SUBSCRIBE news", "BLPOP jobs 0", "ECHO behind"] {
        send(&mut subscriber, command);
    }
    eventually("the client is blocked", || wire.counter("blocked_clients") == 1);
    for text in ["one", "two"] {
        wire.call(&format!("PUBLISH news {text}"));
        assert!(hears(text));
    }
    wire.call("RPUSH jobs job");
    assert!(hears("job") && hears("behind"));
}
