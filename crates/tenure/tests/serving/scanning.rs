//! Commands over all keys, while partitions move.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::{Shutdown, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use tenure_fleet::{Client, NodeId};
use tenure_resp::{Value, key_slot};

use crate::support::{Cluster, PATIENCE, Wire, bulk, error_code, eventually, ok};

const KEYS: usize = 2000;

/// Three nodes, whose keys are written through the any-key port of the last.
fn filled() -> (Cluster, Wire) {
    let mut cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.init_flags) = (2, vec!["--partitions=64".to_owned()])
    });
    let mut any_key = Wire::connect(cluster.add_with_port("--any-key-listen").1);
    for key in names() {
        eventually("a key is written", || any_key.call(&format!("SET {key} v")) == ok());
    }
    (cluster, any_key)
}

fn names() -> Vec<String> {
    Vec::from_iter(BTreeSet::from_iter((0..KEYS).map(|key| format!("{{{}}}{key}", key % 500))))
}

/// Repeats a call that was refused.
fn insist(wire: &mut Wire, command: &str) -> Value {
    let mut reply = Value::Null;
    eventually("a call is answered", || {
        if error_code(&reply) == Some("TRYAGAIN") {
            wire.connect_anew();
        }
        reply = wire.call(command);
        error_code(&reply) != Some("TRYAGAIN")
    });
    reply
}

/// Returns the next cursor.
fn page(wire: &mut Wire, command: &str, keys: &mut Vec<String>) -> String {
    let page = insist(wire, command);
    let Some([next, Value::Array(found)]) = page.as_array() else { panic!("{page:?}") };
    keys.extend(found.iter().map(|key| key.as_text().unwrap().to_owned()));
    next.as_text().unwrap().to_owned()
}

fn finish(wire: &mut Wire, name: &str, cursor: &str, options: &str) -> Vec<String> {
    let (mut cursor, mut keys) = (cursor.to_owned(), Vec::new());
    loop {
        cursor = page(wire, &format!("{name} {cursor} {options}"), &mut keys);
        if cursor == "0" {
            keys.sort();
            return keys;
        }
    }
}

/// As a library that keeps every node of its map, for which only the lister lists.
fn scanner(node: SocketAddr) -> Wire {
    let mut wire = Wire::connect(node);
    assert_eq!(wire.call("CLIENT SETINFO LIB-NAME jedis"), ok());
    wire
}

fn scan(cluster: &Cluster, nodes: Range<usize>) -> Vec<String> {
    nodes.flat_map(|node| finish(&mut scanner(cluster.address(node)), "SCAN", "0", "COUNT 100")).collect()
}

fn mapped_by(node: SocketAddr) -> BTreeSet<SocketAddr> {
    Client::connect(node).unwrap().slots().unwrap().iter().map(|range| range.owner).collect()
}

fn listed_by<'a>(nodes: impl IntoIterator<Item = &'a SocketAddr>) -> Vec<String> {
    let listed = |&node: &SocketAddr| finish(&mut scanner(node), "SCAN", "0", "COUNT 10000");
    Vec::from_iter(BTreeSet::from_iter(nodes.into_iter().flat_map(listed)))
}

/// Kills the node that lists the most, and returns the first map without it.
fn kill_chief_lister(cluster: &mut Cluster) -> BTreeSet<SocketAddr> {
    let mut nodes = cluster.fleet.compute_addresses();
    nodes.sort_by_cached_key(|node| listed_by([node]).len());
    let victim = nodes.pop().unwrap();
    let id = cluster.node_at(victim);
    cluster.fleet.kill(id).unwrap();
    let began = std::time::Instant::now();
    loop {
        let map = mapped_by(nodes[0]);
        if !map.contains(&victim) {
            return map;
        }
        assert!(began.elapsed() < PATIENCE, "the map still names the dead node");
    }
}

fn join(cluster: &mut Cluster) {
    cluster.fleet.add_compute().unwrap();
    cluster.wait_until_all_have_slots();
}

fn replace(cluster: &mut Cluster, node: usize) {
    cluster.fleet.kill(NodeId::Compute(node)).unwrap();
    cluster.fleet.restart(NodeId::Compute(node)).unwrap();
    cluster.wait_until_all_have_slots();
}

#[test]
fn scanning_each_node_lists_every_key_once_though_a_joiner_takes_some() {
    let (mut cluster, _) = filled();
    let mut keys = scan(&cluster, 1..3);
    join(&mut cluster);
    keys.extend(scan(&cluster, 0..1));
    keys.extend(scan(&cluster, 3..4));
    keys.sort();
    assert_eq!(keys, names());
}

#[test]
fn scanning_each_node_misses_nothing_when_one_is_replaced_at_its_address() {
    let (mut cluster, _) = filled();
    let (mut second, mut keys) = (scanner(cluster.address(1)), scan(&cluster, 2..3));
    let cursor = page(&mut second, "SCAN 0 COUNT 1", &mut keys);
    replace(&mut cluster, 0);
    if cursor != "0" {
        keys.extend(finish(&mut second, "SCAN", &cursor, "COUNT 100"));
    }
    keys.extend(scan(&cluster, 0..1));
    assert_eq!(Vec::from_iter(BTreeSet::from_iter(keys)), names());
}

#[test]
fn flushing_each_node_leaves_nothing_though_one_takes_keys_after_its_turn() {
    let (mut cluster, mut any_key) = filled();
    (1..3).for_each(|node| assert_eq!(insist(&mut cluster.connect(node), "FLUSHALL"), ok()));
    replace(&mut cluster, 0);
    assert_eq!(insist(&mut cluster.connect(0), "FLUSHDB"), ok());
    assert_eq!(insist(&mut any_key, "DBSIZE"), Value::Integer(0));
}

#[test]
fn the_first_map_without_a_dead_node_leads_to_every_key() {
    let (mut cluster, _) = filled();
    join(&mut cluster);
    for _ in 0..3 {
        assert_eq!(listed_by(&kill_chief_lister(&mut cluster)), names());
    }
}

#[test]
fn flushing_the_first_map_without_a_dead_node_leaves_nothing() {
    let (mut cluster, _) = filled();
    let map = kill_chief_lister(&mut cluster);
    map.iter().for_each(|&node| assert_eq!(insist(&mut Wire::connect(node), "FLUSHALL"), ok()));
    let mut wire = Wire::connect(*map.first().unwrap());
    assert_eq!(finish(&mut wire, "CLUSTERSCAN", "0", "COUNT 1000").len(), 0);
}

#[test]
fn a_map_from_while_a_node_was_away_leads_to_every_key_after_its_return() {
    let (mut cluster, _) = filled();
    let before = cluster.fleet.running();
    let map = kill_chief_lister(&mut cluster);
    let running = cluster.fleet.running();
    cluster.fleet.restart(before.into_iter().find(|node| !running.contains(node)).unwrap()).unwrap();
    cluster.wait_until_all_have_slots();
    assert_eq!(listed_by(&map), names());
}

/// The lister wakes and gets keys back, so no plan ever shows it without any.
#[test]
fn a_map_from_an_heir_that_dies_before_it_can_plan_leads_to_every_key() {
    for _ in 0..3 {
        let mut cluster = Cluster::start_with(|config| {
            (config.compute_nodes, config.init_flags) = (1, vec!["--partitions=16".to_owned()]);
            config.memory_flags = vec!["--delay=10ms".to_owned()];
        });
        assert_eq!(insist(&mut cluster.connect(0), "SET trip 1"), ok());
        join(&mut cluster);
        let (lister, heir) = (cluster.address(0), cluster.address(1));
        eventually("the first node alone lists", || {
            [lister, heir].map(|it| listed_by([&it]).len()) == [1, 0]
        });
        let (mut client, began) = (Client::connect(heir).unwrap(), std::time::Instant::now());
        cluster.fleet.freeze(NodeId::Compute(0)).unwrap();
        while client.slots().unwrap().iter().any(|range| range.owner != heir) {
            assert!(began.elapsed() < PATIENCE, "the map still names the frozen node");
        }
        cluster.fleet.kill(NodeId::Compute(1)).unwrap();
        cluster.fleet.thaw(NodeId::Compute(0)).unwrap();
        eventually("the first node has every slot", || mapped_by(lister) == BTreeSet::from([lister]));
        cluster.fleet.restart(NodeId::Compute(1)).unwrap();
        cluster.wait_until_all_have_slots();
        assert_eq!(listed_by([&heir]), ["trip"]);
    }
}

#[test]
fn a_map_from_before_a_join_leads_to_every_key_under_a_new_planner() {
    let (mut cluster, _) = filled();
    let map = mapped_by(cluster.address(0));
    join(&mut cluster);
    let is_planner = |&node: &usize| cluster.connect(node).counter("is_planner") == 1;
    let planner = (0..4).find(is_planner).unwrap();
    let others = Vec::from_iter((0..4).filter(|&node| node != planner).map(|node| cluster.address(node)));
    cluster.fleet.freeze(NodeId::Compute(planner)).unwrap();
    eventually("another plans", || others.iter().any(|&node| Wire::connect(node).counter("is_planner") == 1));
    cluster.fleet.thaw(NodeId::Compute(planner)).unwrap();
    cluster.wait_until_all_have_slots();
    assert_eq!(listed_by(&map), names());
}

#[test]
fn a_library_that_drops_a_node_when_its_connection_ends_still_finds_every_key() {
    let (mut cluster, _) = filled();
    join(&mut cluster);
    let mut kept = Vec::from_iter((0..4).map(|node| (node, cluster.connect(node))));
    kept.iter_mut().for_each(|(_, wire)| assert_eq!(wire.call("CLIENT SETINFO LIB-NAME ioredis"), ok()));
    let listed = |kept: &mut [(usize, Wire)]| {
        Vec::from_iter(kept.iter_mut().map(|(_, wire)| finish(wire, "SCAN", "0", "COUNT 10000")))
    };
    assert_eq!(listed(&mut kept), vec![names(); 4]);
    for turn in 0..2 {
        let lister = kept.iter().position(|(node, _)| !listed_by([&cluster.address(*node)]).is_empty());
        let lister = NodeId::Compute(kept.remove(lister.unwrap()).0);
        cluster.fleet.kill(lister).unwrap();
        assert!(listed(&mut kept).contains(&names()), "just after a kill");
        cluster.fleet.restart(lister).unwrap();
        cluster.wait_until_all_have_slots();
        if turn == 0 {
            // The post can then go back to this address.
            std::thread::sleep(Duration::from_secs(4));
        }
        assert!(listed(&mut kept).contains(&names()), "after a restart");
    }
}

/// A cluster client that has a connection to each node, from an address of its own, and never opens another.
struct Ioredis(Vec<Wire>);

impl Ioredis {
    fn connect(cluster: &mut Cluster, host: u8) -> Ioredis {
        let connect = |node| {
            let mut wire = Wire::connect_from([127, 0, 0, host].into(), node).unwrap();
            assert_eq!(wire.call("CLIENT SETINFO LIB-NAME ioredis"), ok());
            wire
        };
        Ioredis(cluster.fleet.compute_addresses().into_iter().map(connect).collect())
    }

    /// The places of the connections that list, each of which lists every key.
    fn listers(&mut self) -> Vec<usize> {
        let lists = |wire: &mut Wire| {
            let keys = finish(wire, "SCAN", "0", "COUNT 10000");
            assert!(keys.is_empty() || keys == names());
            !keys.is_empty()
        };
        (0..self.0.len()).filter(|&place| lists(&mut self.0[place])).collect()
    }

    fn take_lister(&mut self) -> Wire {
        let place = self.listers()[0];
        self.0.remove(place)
    }
}

fn reset(wire: Wire) {
    socket2::SockRef::from(&wire.stream).set_linger(Some(Duration::ZERO)).unwrap();
}

#[test]
fn a_library_that_drops_a_living_lister_still_finds_every_key() {
    let (mut cluster, _) = filled();
    (0..3).for_each(|_| join(&mut cluster));
    let closed_by_the_node = |mut wire: Wire| {
        wire.stream.write_all(b"*x\r\n").unwrap();
        assert!(wire.receive().is_ok() && wire.is_closed());
    };
    let killed = |mut wire: Wire| {
        let kill = format!("CLIENT KILL ADDR {}", wire.stream.local_addr().unwrap());
        assert_eq!(Wire::connect(wire.stream.peer_addr().unwrap()).call(&kill), Value::Integer(1));
        assert!(wire.is_closed());
    };
    let timed_out = |mut wire: Wire| {
        wire.stream.write_all(&b"SCAN 0 COUNT 10000 MATCH none\r\n".repeat(10)).unwrap();
        wire.stream.shutdown(Shutdown::Write).unwrap();
        while wire.receive().is_ok() {}
    };
    // To the node, a proxy that closes an idle connection looks like a program that exits.
    let ends: [fn(Wire); 5] = [closed_by_the_node, killed, timed_out, reset, drop];
    for (host, end) in (2..).zip(ends) {
        let mut client = Ioredis::connect(&mut cluster, host);
        while client.0.len() > 1 {
            end(client.take_lister());
            assert!(!client.listers().is_empty(), "from host {host}");
        }
    }
}

#[test]
fn a_client_may_pause_and_keep_its_map_for_long_after_a_join() {
    let (mut cluster, mut any_key) = filled();
    let mut keys = scan(&cluster, 0..1);
    join(&mut cluster);
    std::thread::sleep(Duration::from_secs(35));
    keys.extend(scan(&cluster, 1..3));
    assert_eq!(Vec::from_iter(BTreeSet::from_iter(keys)), names());
    (0..3).for_each(|node| assert_eq!(insist(&mut cluster.connect(node), "FLUSHALL"), ok()));
    assert_eq!(insist(&mut any_key, "DBSIZE"), Value::Integer(0));
}

#[test]
fn keys_can_be_deleted_where_they_were_listed() {
    let (cluster, mut any_key) = filled();
    for mut wire in (0..3).map(|node| scanner(cluster.address(node))) {
        let deletes = Vec::from_iter(
            finish(&mut wire, "SCAN", "0", "COUNT 100").iter().map(|key| format!("UNLINK {key}")),
        );
        assert!(wire.pipeline(&deletes).unwrap().iter().all(|reply| *reply == Value::Integer(1)));
    }
    assert_eq!(insist(&mut any_key, "DBSIZE"), Value::Integer(0));
}

#[test]
fn keys_that_a_pool_has_listed_can_be_deleted_on_any_of_its_connections() {
    let (cluster, mut any_key) = filled();
    let lister = (0..3).map(|node| cluster.address(node)).find(|node| !listed_by([node]).is_empty()).unwrap();
    let connect = |host: u8| {
        let mut wire = Wire::connect_from([127, 0, 0, host].into(), lister).unwrap();
        assert_eq!(wire.call("CLIENT SETINFO LIB-NAME go-redis"), ok());
        wire
    };
    let keys = finish(&mut connect(2), "SCAN", "0", "COUNT 10000");
    let for_each = |command| Vec::from_iter(keys.iter().map(|key| format!("{command} {key}")));
    eventually("other clients are redirected", || {
        connect(3).pipeline(&for_each("GET")).unwrap().iter().any(|reply| error_code(reply) == Some("MOVED"))
    });
    assert_eq!(connect(2).pipeline(&for_each("DEL")).unwrap(), vec![Value::Integer(1); KEYS]);
    assert_eq!(insist(&mut any_key, "DBSIZE"), Value::Integer(0));
}

#[test]
fn a_long_flush_that_came_with_a_hang_up_deletes_nothing_that_is_written_afterwards() {
    let cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.init_flags) = (1, vec!["--partitions=16".to_owned()]);
        config.memory_flags = vec!["--delay=10ms".to_owned()];
    });
    let mut other = cluster.connect(0);
    // One partition's keys are deleted page after page.
    let pairs = String::from_iter((0..KEYS).map(|key| format!(" {{one}}{key} v")));
    assert_eq!(insist(&mut other, &format!("MSET{pairs}")), ok());
    let mut wire = cluster.connect(0);
    // The request and the half-close leave together.
    socket2::SockRef::from(&wire.stream).set_tcp_cork(true).unwrap();
    wire.stream.write_all(b"FLUSHALL\r\n").unwrap();
    wire.stream.shutdown(Shutdown::Write).unwrap();
    assert_eq!(insist(&mut other, &format!("MSET{pairs}")), ok());
    let reply = wire.receive().unwrap();
    let has_stopped = matches!(&reply, Value::Error(text) if text.starts_with(b"ERR the flush stopped"));
    assert!(has_stopped || reply == ok(), "{reply:?}");
    assert_eq!(insist(&mut other, "DBSIZE"), Value::Integer(KEYS as i64));
    assert_eq!(other.call("FLUSHALL"), ok());
}

#[test]
fn a_library_that_skips_departed_nodes_is_sent_to_the_lister_first() {
    let (mut cluster, _) = filled();
    // The lister may have the first slots anyway, so it changes several times.
    for _ in 0..5 {
        let survivor = *kill_chief_lister(&mut cluster).first().unwrap();
        cluster.fleet.add_compute().unwrap();
        let running = BTreeSet::from_iter(cluster.fleet.compute_addresses());
        eventually("the map names the joiner, and not the dead node", || mapped_by(survivor) == running);
        let mut wire = Wire::connect(survivor);
        wire.call("CLIENT SETINFO LIB-NAME node-redis");
        eventually("the first node lists every key", || {
            let first = &wire.call("CLUSTER SLOTS").as_array().unwrap()[0].as_array().unwrap()[2].clone();
            let port = first.as_array().unwrap()[1].as_integer().unwrap() as u16;
            let others = mapped_by(survivor).into_iter().filter(|node| node.port() != port);
            listed_by(&Vec::from_iter(others)).is_empty()
        });
    }
}

#[test]
fn a_library_that_scans_by_slots_is_sent_to_whichever_node_lists_and_is_served_there() {
    let (mut cluster, _) = filled();
    let first_key = (0..).map(|key: u32| key.to_string()).find(|key| key_slot(key.as_bytes()) == 0).unwrap();
    let connect = |address, greeting: &[&str]| {
        let mut wire = Wire::connect(address);
        wire.pipeline(greeting).unwrap();
        wire
    };
    let (named, other_name) = (&["CLIENT SETINFO LIB-NAME GlideJS"][..], "CLIENT SETINFO LIB-NAME dispatch");
    let for_maps = [other_name, "CLIENT SETNAME glide_management_connection"];
    let for_keys = ["HELLO 3", other_name, "PING"];
    // The lister may have the first slot anyway, so it changes several times.
    for _ in 0..5 {
        let survivor = *kill_chief_lister(&mut cluster).first().unwrap();
        cluster.fleet.add_compute().unwrap();
        let running = BTreeSet::from_iter(cluster.fleet.compute_addresses());
        eventually("the map names the joiner, and not the dead node", || mapped_by(survivor) == running);
        for (for_maps, for_keys) in [(named, named), (&for_maps, &for_keys), (&for_maps, &for_keys[1..])] {
            let first = connect(survivor, for_maps).call("CLUSTER SLOTS").as_array().unwrap()[0].clone();
            let port = first.as_array().unwrap()[2].as_array().unwrap()[1].as_integer().unwrap() as u16;
            let mut wire =
                connect(mapped_by(survivor).into_iter().find(|node| node.port() == port).unwrap(), for_keys);
            assert_eq!(insist(&mut wire, &format!("EXISTS {first_key}")), Value::Integer(0));
            assert_eq!(finish(&mut wire, "SCAN", "0", "COUNT 10000"), names());
        }
    }
}

#[test]
fn scans_that_begin_together_share_their_reads_of_the_pool() {
    const SCANS: u64 = 400;
    let cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.init_flags) = (3, vec!["--partitions=128".to_owned()]);
        config.memory_flags = vec!["--delay=5ms".to_owned()];
    });
    let is_idle =
        |&node: &usize| scanner(cluster.address(node)).call("SCAN 0").as_array().unwrap()[0] == bulk("0");
    let idle = (0..3).find(is_idle).unwrap();
    let mut wires = Vec::from_iter((0..SCANS).map(|_| scanner(cluster.address(idle))));
    let before = wires[0].counter("pool_verbs");
    wires.iter_mut().for_each(|wire| wire.stream.write_all(b"SCAN 0\r\n").unwrap());
    wires.iter_mut().for_each(|wire| assert!(wire.receive().unwrap().as_array().is_some()));
    // One check alone takes over 40.
    let verbs = wires[0].counter("pool_verbs") - before;
    assert!(verbs < 20 * SCANS, "{verbs} verbs");
}

#[test]
fn each_key_is_listed_once_while_a_memory_node_is_frozen() {
    let (mut cluster, _) = filled();
    cluster.fleet.freeze(NodeId::Memory(0)).unwrap();
    let mut keys = scan(&cluster, 0..3);
    keys.sort();
    assert_eq!(keys, names());
}

/// S151.
#[test]
fn a_scan_for_one_hash_tag_is_whole_wherever_its_client_may_send_it() {
    let (mut cluster, _) = filled();
    join(&mut cluster);
    let nodes = cluster.fleet.compute_addresses();
    let lists = |node: SocketAddr, library: &str, pattern: &str, all: &[String]| {
        let mut wire = Wire::connect(node);
        assert_eq!(wire.call(&format!("CLIENT SETINFO LIB-NAME {library}")), ok());
        let keys = finish(&mut wire, "SCAN", "0", &format!("MATCH {pattern} COUNT 1000"));
        assert!(keys.is_empty() || keys == all, "{keys:?}");
        (keys.len(), insist(&mut wire, &format!("KEYS {pattern}")).as_array().unwrap().len()) == (4, 4)
    };
    for tag in (0..8).map(|tag| format!("{{{tag}}}")) {
        let all = Vec::from_iter(names().into_iter().filter(|key| key.starts_with(&tag)));
        for pattern in [format!("{tag}*"), format!("*{tag}*")] {
            // An old map may name any node for the slot.
            for library in ["jedis", "redis-py", "node-redis", "GlideJS", "lettuce"] {
                assert!(
                    nodes.iter().all(|&node| lists(node, library, &pattern, &all)),
                    "{library} {pattern}"
                );
            }
        }
    }
    // It reads only its slot's partition, in which one page has room for every key.
    assert_eq!(page(&mut cluster.connect(0), "SCAN 0 MATCH {7}* COUNT 500", &mut Vec::new()), "0");
}

/// S151. It may be an ioredis, which can have dropped all other nodes.
#[test]
fn every_node_lists_for_a_library_that_is_not_known() {
    let (cluster, _) = filled();
    for greeting in ["PING", "hello 3", "CLIENT SETINFO LIB-NAME dispatch"] {
        for mut wire in (0..3).map(|node| cluster.connect(node)) {
            wire.call(greeting);
            assert_eq!(finish(&mut wire, "SCAN", "0", "COUNT 10000"), names(), "{greeting}");
        }
    }
}

#[test]
fn a_cursor_is_good_on_any_node_and_a_foreign_one_is_refused() {
    let (cluster, mut any_key) = filled();
    let mut keys = Vec::new();
    let cursor = page(&mut any_key, "SCAN 0 COUNT 1", &mut keys);
    keys.extend(finish(&mut cluster.connect(2), "SCAN", &cursor, "COUNT 100"));
    keys.sort();
    assert_eq!(keys, names());
    let cursor: u64 = cursor.parse().unwrap();
    for mut wire in (0..3).map(|node| cluster.connect(node)).chain([any_key]) {
        for foreign in (46..64).flat_map(|bit| [1 << bit, 1 << bit | cursor]) {
            assert_eq!(error_code(&wire.call(&format!("SCAN {foreign}"))), Some("ERR"), "{foreign}");
        }
    }
}

#[test]
fn the_any_key_port_counts_exactly_while_a_node_joins() {
    let (mut cluster, mut any_key) = filled();
    let joiner = cluster.fleet.add_compute().unwrap();
    let (address, mut wire) = (cluster.fleet.address(joiner).unwrap(), cluster.connect(0));
    let sample = &names()[..200];
    eventually("the joiner has its part", || {
        (0..20).for_each(|_| assert_eq!(insist(&mut any_key, "DBSIZE"), Value::Integer(KEYS as i64)));
        sample.iter().filter(|key| wire.named_for(key) == Some(address)).count() > 10
    });
}

#[test]
fn clusterscan_lists_every_key_once_through_a_join_and_a_kill_whichever_node_is_asked() {
    let (mut cluster, _) = filled();
    let (mut cursor, mut keys) = ("0".to_owned(), Vec::new());
    for call in 0..12 {
        match call {
            4 => join(&mut cluster),
            8 => replace(&mut cluster, 0),
            _ => {}
        }
        cursor = page(&mut cluster.connect(call % 2), &format!("CLUSTERSCAN {cursor} COUNT 70"), &mut keys);
    }
    keys.extend(finish(&mut cluster.connect(3), "CLUSTERSCAN", &cursor, "COUNT 70"));
    keys.sort();
    assert_eq!(keys, names());

    let mut wire = cluster.connect(0);
    let mut listed = |options: &str| finish(&mut wire, "CLUSTERSCAN", "0", options);
    let tagged = ["{7}1007", "{7}1507", "{7}507", "{7}7"];
    assert_eq!(listed(&format!("SLOT {} COUNT 3", key_slot(b"7"))), tagged);
    assert_eq!(listed("MATCH {7}*"), tagged);
    assert_eq!(listed("MATCH ?7}* COUNT 500"), tagged);
    assert!(listed("TYPE hash COUNT 500").is_empty());
}
