//! S55: after `TRYAGAIN` nothing has changed, and nothing later has passed the request.

use std::io::Write;
use std::time::Duration;

use tenure_commands::{Call, commands};
use tenure_fleet::NodeId;
use tenure_resp::{Request, SLOT_COUNT, Value, key_slot};

use super::outages::another_slot_beside;
use super::start_gateway;
use crate::order::Takeover;
use crate::support::{Cluster, Wire, bulk, encode, error_code, eventually};

#[test]
fn no_command_that_is_refused_changes_anything_or_is_passed() {
    let mut cluster = Cluster::start(1, 1);
    let gateway = start_gateway(&mut cluster, &[]);
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    let mut monitor = Wire::connect(gateway.address());
    assert_eq!(error_code(&monitor.call("GET 1")), Some("TRYAGAIN"));

    // "1" passes for a key, a count of keys and most values.
    let requests = commands().map(|it| {
        let words =
            it.arity.unsigned_abs() as usize + usize::from(it.arity == -3 && !it.name.starts_with("mset"));
        [vec![it.name], vec!["1"; words - 1]].concat()
    });
    let has_key = |words: &Vec<&str>| {
        let call = Call::new(Request::from_arguments(words));
        call.is_ok_and(|call| {
            call.key_count() > 0 && !words[0].contains("subscribe") && words[0] != "clusterscan"
        })
    };
    let mut pipelines =
        Vec::from_iter(requests.filter(has_key).map(|words| words.join(" ") + ";SET 1 later"));
    let others =
        ["SCAN 0", "KEYS *", "RANDOMKEY", "DBSIZE", "MGET 1 2", "DEL 1 2", "PUBLISH 1 m", "FUNCTION FLUSH"];
    pipelines.extend(others.map(|first| format!("{first};SET 1 later")));
    pipelines.extend(["MULTI;FCALL f 1 1;EXEC;SET 1 later".into(), "SET 1 first;PUBLISH other m".into()]);
    let wires = pipelines.iter().map(|pipeline| {
        let (mut wire, commands) = (Wire::connect(gateway.address()), Vec::from_iter(pipeline.split(';')));
        wire.stream.write_all(&encode(&commands)).unwrap();
        (wire, commands)
    });
    let mut wires = Vec::from_iter(wires);
    for (wire, commands) in &mut wires {
        let reply = commands[1..].iter().fold(Value::Null, |_, _| wire.receive().unwrap());
        assert_eq!(error_code(&reply), Some("TRYAGAIN"), "{commands:?}");
    }
    // Whatever is still held would now run.
    cluster.fleet.restart(NodeId::Compute(0)).unwrap();
    wires.retain_mut(|(wire, _)| error_code(&wire.receive().unwrap()) != Some("TRYAGAIN"));
    assert_eq!(Vec::from_iter(wires.iter().map(|(_, commands)| commands.join(";"))), [""; 0]);
    eventually("the node serves, and has no key", || monitor.call("DBSIZE") == Value::Integer(0));
}

#[test]
fn no_refusal_asks_for_a_saved_write_to_be_sent_again() {
    let Takeover { mut cluster, ports, kept, orphan, .. } = Takeover::prepare(Duration::ZERO);
    cluster
        .fleet
        .freeze(NodeId::Memory(usize::from(key_slot(orphan.as_bytes()) / (SLOT_COUNT / 2))))
        .unwrap();
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    let (refused, count) = (format!("GET {orphan}"), format!("INCR {kept}"));
    let reply = format!("{:?}", Wire::connect(ports[1]).call(&refused));
    assert!(reply.contains("TRYAGAIN") && reply.contains("on a new connection"), "{reply}");

    let commands = ["CLIENT SETINFO LIB-NAME go-redis", &refused, &count];
    let replies = Wire::connect(ports[1]).pipeline(&commands).unwrap();
    assert_eq!((error_code(&replies[1]), &replies[2]), (Some("ERR"), &Value::Integer(1)));

    let commands = ["MULTI", &count, &format!("PUBLISH {orphan} m"), "EXEC"];
    let replies = Wire::connect(ports[1]).pipeline(&commands).unwrap();
    let steps = replies[3].as_array().unwrap();
    assert_eq!((&steps[0], error_code(&steps[1])), (&Value::Integer(2), Some("ERR")));

    let commands = ["CLIENT SETINFO LIB-NAME go-redis", &format!("PUBSUB NUMSUB {orphan}"), &count];
    assert_eq!(error_code(&Wire::connect(ports[1]).pipeline(&commands).unwrap()[1]), Some("ERR"));

    let commands = [&format!("SET {orphan} 1"), "MULTI", &count, &format!("PUBLISH {kept} m"), "EXEC"];
    let replies = Wire::connect(ports[1]).pipeline(&commands).unwrap();
    assert_eq!(error_code(&replies[4].as_array().unwrap()[1]), Some("ERR"), "it passed a refused write");

    let publish = format!("PUBLISH {kept} m");
    let replies = Wire::connect(ports[1]).pipeline(&["MULTI", &refused, &publish, "EXEC", &publish]).unwrap();
    assert_eq!([&replies[3], &replies[4]].map(error_code), [Some("TRYAGAIN"); 2]);

    let script = format!("EVAL redis.call('publish',KEYS[1],'m')return(7) 1 {kept}");
    let replies = Wire::connect(ports[1]).pipeline(&[format!("SET {orphan} 1"), script]).unwrap();
    assert_eq!(replies[1], Value::Integer(7), "another slot's refusal cost it its reply");
}

#[test]
fn a_transactions_message_does_not_pass_one_that_is_refused_while_both_wait() {
    let Takeover { mut cluster, ports, kept, orphan, .. } = Takeover::prepare(Duration::ZERO);
    let seat = NodeId::Memory(usize::from(key_slot(orphan.as_bytes()) / (SLOT_COUNT / 2)));
    cluster.fleet.freeze(seat).unwrap();
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    let (mut wire, publish) = (Wire::connect(ports[1]), format!("PUBLISH {orphan} m"));
    Wire::connect(ports[1]).call(&format!("GET {orphan}"));
    // For a second after that refusal, pipelined requests are refused without waiting. The pauses only make the case likely.
    std::thread::sleep(Duration::from_millis(2000));
    wire.stream.write_all(&encode(&[&publish])).unwrap();
    std::thread::sleep(Duration::from_millis(800));
    wire.stream.write_all(&encode(&["MULTI", &format!("INCR {kept}"), &publish, "EXEC"])).unwrap();
    assert_eq!(error_code(&wire.receive().unwrap()), Some("TRYAGAIN"));
    cluster.fleet.thaw(seat).unwrap();
    let replies = [(); 4].map(|()| wire.receive().unwrap());
    let steps = replies[3].as_array().unwrap_or_else(|| panic!("{replies:?}"));
    assert_eq!((&steps[0], error_code(&steps[1])), (&Value::Integer(1), Some("ERR")));
}

/// S119, S141 and S142.
#[test]
fn a_script_whose_channel_is_out_of_reach_keeps_its_reply_or_changes_nothing() {
    let Takeover { mut cluster, ports, kept, orphan, .. } = Takeover::prepare(Duration::ZERO);
    let gateway = start_gateway(&mut cluster, &[]);
    let seat = NodeId::Memory(usize::from(key_slot(orphan.as_bytes()) / (SLOT_COUNT / 2)));
    cluster.fleet.freeze(seat).unwrap();
    cluster.fleet.kill(NodeId::Compute(0)).unwrap();
    let idle_script = |way, key: &str| Wire::connect(way).call(&format!("EVAL return(7) 1 {key}"));
    // Returns the connection on which the first job is awaited. Over 16 MiB of messages stop all slots' scripts.
    let pop_by = |way: std::net::SocketAddr, messages: usize, bytes: usize| {
        let (mut wire, jobs) = (Wire::connect(way), format!("{kept}{way}"));
        let pop_and =
            |rest: &str| format!("EVAL local\tjob=redis.call('lpop',KEYS[1]){rest} 1 {jobs} {orphan}");
        assert_eq!(wire.call(&format!("RPUSH {jobs} first second")), Value::Integer(2));
        let uncounted = format!("{:?}", wire.call(&pop_and("return(redis.call('publish',ARGV[1],job))")));
        assert!(uncounted.contains("counted in time; nothing was changed"), "{uncounted}");
        let publish = format!("redis.call('publish',ARGV[1],string.rep('m',{bytes}))");
        let announcing = pop_and(&format!("for\ti=1,{messages}\tdo\t{publish}end\treturn(job)"));
        wire.stream.write_all(&encode(&[&announcing])).unwrap();
        eventually("the slot's scripts are refused", || {
            error_code(&idle_script(way, &jobs)) == Some("TRYAGAIN")
        });
        let in_another_slot = idle_script(way, &another_slot_beside(&kept));
        assert_eq!(error_code(&in_another_slot), (messages * bytes > 16 << 20).then_some("TRYAGAIN"));
        assert_eq!(error_code(&Wire::connect(way).call(&announcing)), Some("TRYAGAIN"));
        let read = format!("EVAL_RO return(redis.call('lindex',KEYS[1],0)) 1 {jobs}");
        let replies = Wire::connect(way).pipeline(&[read, format!("LPOP {jobs}")]).unwrap();
        assert_eq!(replies, [bulk("second"), bulk("second")]);
        wire.stream.set_nonblocking(true).unwrap();
        assert!(wire.stream.peek(&mut [0]).is_err(), "it was answered before its messages were posted");
        wire.stream.set_nonblocking(false).unwrap();
        (way, wire)
    };
    let waiting = std::thread::scope(|scope| {
        let at_node = scope.spawn(|| pop_by(ports[1], 2000, 1));
        [pop_by(gateway.address(), 400, 100_000), at_node.join().unwrap()]
    });
    cluster.fleet.thaw(seat).unwrap();
    for (way, mut wire) in waiting {
        assert_eq!(wire.receive().unwrap(), bulk("first"));
        assert_eq!(idle_script(way, &kept), Value::Integer(7));
    }
}
