use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::SeqCst};
use std::thread;

use tenure_fleet::Strain;
use tenure_resp::Value;

use crate::support::*;

const CLIENTS: u8 = 8;

fn source(client: u8) -> IpAddr {
    [127, 0, 0, 2 + client].into()
}

fn relays_of_hot(wire: &mut Wire) -> BTreeSet<SocketAddr> {
    let report = wire.call("TENURE.HOT");
    let slots = field(&report, "slots").as_array().unwrap();
    let relays = slots.iter().flat_map(|slot| field(slot, "relays").as_array().unwrap());
    relays.map(|relay| relay.as_text().unwrap().parse().unwrap()).collect()
}

/// Counts the key up and reads it, wherever the slot map says. `newest` is the highest count that any client
/// has seen, so no reply to a request sent after that may be lower.
fn hammer(client: u8, seeds: &[SocketAddr], newest: &AtomicI64, stop: &AtomicBool) {
    let mut commands = vec!["GET hot"; 400];
    commands[200] = "INCR hot";
    for &seed in seeds.iter().cycle().take_while(|_| !stop.load(SeqCst)) {
        let connect = |address| Wire::connect_from(source(client), address).ok();
        let Some(mut wire) = connect(seed).and_then(|mut wire| wire.named_for("hot")).and_then(connect)
        else {
            thread::sleep(std::time::Duration::from_millis(10));
            continue;
        };
        let mut is_served = true;
        while is_served && !stop.load(SeqCst) {
            let mut floor = newest.load(SeqCst);
            let Ok(replies) = wire.pipeline(&commands) else { break };
            for reply in replies {
                match reply {
                    Value::Integer(count) => {
                        assert!(count > floor, "counted {count} after {floor}");
                        floor = count;
                    }
                    Value::Bulk(_) => {
                        let count = reply.as_text().unwrap().parse().unwrap();
                        assert!(count >= floor, "read {count} after {floor}");
                        floor = count;
                    }
                    _ => {
                        assert!(
                            matches!(error_code(&reply), Some("MOVED" | "TRYAGAIN" | "UNKNOWN")),
                            "{reply:?}"
                        );
                        is_served = false;
                    }
                }
            }
            newest.fetch_max(floor, SeqCst);
        }
    }
}

#[test]
fn a_hot_key_gets_relays_stays_linearizable_through_deaths_and_loses_them_when_it_cools() {
    let mut cluster = Cluster::start(5, 1);
    let seeds = cluster.fleet.compute_addresses();
    eventually("the key is set", || {
        Wire::connect(cluster.connect(0).named_for("hot").unwrap()).call("SET hot 0") == ok()
    });
    let (newest, stop) = (AtomicI64::new(0), AtomicBool::new(false));
    let await_progress = || {
        let before = newest.load(SeqCst);
        eventually("the key is served", || newest.load(SeqCst) > before + 200);
    };
    thread::scope(|scope| {
        let _stop = SetOnDrop(&stop);
        for client in 0..CLIENTS {
            let (seeds, newest, stop) = (&seeds, &newest, &stop);
            scope.spawn(move || hammer(client, seeds, newest, stop));
        }
        // An owner that copes gets no relays.
        let strain = Strain::on(&seeds).unwrap();
        let mut busy_relay = None;
        eventually("a relay shares reads", || {
            let mut relays = relays_of_hot(&mut cluster.connect(0)).into_iter();
            busy_relay = relays.find(|&relay| Wire::connect(relay).counter("shared_reads") > 1000);
            busy_relay.is_some()
        });
        drop(strain);
        let mut relay = Wire::connect(busy_relay.unwrap());
        let mut owner = None;
        eventually("operators see the key", || {
            let report = relay.call("TENURE.HOT");
            let hottest = |list, name| Some(field(field(&report, list).as_array()?.first()?, name).clone());
            owner = hottest("slots", "owner").map(|owner| owner.as_text().unwrap().parse().unwrap());
            hottest("keys", "key") == Some(bulk("hot"))
        });
        eventually("every node names the same relay to a client", || {
            (0..CLIENTS).all(|client| {
                let named = |&seed| Wire::connect_from(source(client), seed).unwrap().named_for("hot");
                seeds.iter().map(named).collect::<BTreeSet<_>>().len() == 1
            })
        });
        for victim in BTreeSet::from([owner.unwrap(), busy_relay.unwrap()]) {
            let victim = cluster.node_at(victim);
            cluster.fleet.kill(victim).unwrap();
            await_progress();
        }
    });
    let mut survivor = Wire::connect(cluster.fleet.compute_addresses()[0]);
    eventually("the relays are gone", || relays_of_hot(&mut survivor).is_empty());
}

#[test]
fn any_read_of_a_hot_key_is_shared_but_only_with_its_like_and_in_order() {
    let mut cluster = Cluster::start(1, 1);
    // One of them at least does not have the key.
    let mut wires = [0, 1].map(|_| Wire::connect(cluster.add_with_port("--any-key-listen").1));
    cluster.wait_until_all_have_slots();
    wires[0].call(&format!("HSET hot count 0{}", String::from_iter((0..100).map(|it| format!(" {it} x")))));
    let reads = ["HGET hot count", "HGET hot 7", "HLEN hot", "HRANDFIELD hot"].map(|read| [read; 20]);
    let round = [&["HINCRBY hot count 1"], reads.as_flattened()].concat();
    let shares = |wire: &mut Wire| {
        for replies in wire.pipeline(&round.repeat(10)).unwrap().chunks(round.len()) {
            let Value::Integer(count) = replies[0] else { panic!("{:?}", replies[0]) };
            let expected = [bulk(count.to_string()), bulk("x"), Value::Integer(101)];
            assert_eq!(replies[1..61], expected.map(|reply| vec![reply; 20]).concat());
            assert!(replies[62..].iter().any(|field| *field != replies[61]), "a random choice was shared");
        }
        wire.counter("shared_reads") > 5000
    };
    eventually("reads of a hash are shared", || wires.iter_mut().any(shares));
}

#[test]
fn a_shared_read_does_not_pass_a_script_that_has_not_declared_its_key() {
    let mut cluster = Cluster::start(1, 1);
    let mut wires = [0, 1].map(|_| Wire::connect(cluster.add_with_port("--any-key-listen").1));
    cluster.wait_until_all_have_slots();
    let script = "EVAL return(redis.call('INCR','{hot}count')) 1 {hot}other";
    let round = [&[script][..], &["GET {hot}count"; 20]].concat();
    let shares = |wire: &mut Wire| {
        for replies in wire.pipeline(&round.repeat(20)).unwrap().chunks(round.len()) {
            let Value::Integer(count) = replies[0] else { panic!("{:?}", replies[0]) };
            assert_eq!(replies[1..], vec![bulk(count.to_string()); 20]);
        }
        wire.counter("shared_reads") > 5000
    };
    eventually("reads are shared", || wires.iter_mut().any(shares));
}
