//! The forms in which Redis Cluster gives a slot map. `cluster` decides what is in it.

use std::collections::BTreeMap;
use std::fmt::Write;

use bytes::{Bytes, BytesMut};
use tenure_orders::{Node, NodeId, Routes};
use tenure_resp::{Protocol, Reply};

use crate::state::Front;
use crate::state::maps::Form;

/// Clients expect an IPv6 host without its brackets.
pub fn host_and_port(address: &str) -> (&str, u16) {
    tenure_host::host_and_port(address).unwrap_or((address, 0))
}

/// Both ends are included.
pub struct Range<'a> {
    pub first: u16,
    pub last: u16,
    pub node: &'a Node,
}

pub fn encode_map(
    front: &Front,
    form: Form,
    protocol: Protocol,
    routes: &Routes,
    ranges: &[Range<'_>],
) -> Bytes {
    let mut map = BytesMut::new();
    let reply = &mut Reply::new(&mut map, protocol);
    match form {
        Form::Slots | Form::SlotsFromLister => write_slots(ranges, reply),
        Form::Nodes => reply.verbatim(&nodes_text(front, routes, ranges)),
        Form::Shards => write_shards(routes, ranges, reply),
        Form::Moves => write_moves(&front.config.advertise, ranges, reply),
    }
    map.freeze()
}

/// Every node that is alive or has slots, with its ranges.
fn by_node<'a>(
    routes: &'a Routes,
    ranges: &'a [Range<'a>],
) -> impl ExactSizeIterator<Item = (&'a Node, Vec<&'a Range<'a>>)> {
    let alive = routes.nodes.iter().filter(|node| node.alive);
    let mut nodes: BTreeMap<_, _> = alive.map(|node| (node.id, (node, Vec::new()))).collect();
    for range in ranges {
        nodes.entry(range.node.id).or_insert((range.node, Vec::new())).1.push(range);
    }
    nodes.into_values()
}

fn write_slots(ranges: &[Range<'_>], reply: &mut Reply<'_>) {
    reply.array(ranges.len());
    for range in ranges {
        let (host, port) = host_and_port(&range.node.address);
        reply.array(3);
        reply.integer(range.first.into());
        reply.integer(range.last.into());
        reply.array(3);
        reply.bulk(host);
        reply.integer(port.into());
        reply.bulk(range.node.id.to_string());
    }
}

/// One row for each destination: this node, that one, and its slots.
fn write_moves(source: &str, ranges: &[Range<'_>], reply: &mut Reply<'_>) {
    let mut slots: BTreeMap<&str, Vec<String>> = BTreeMap::new();
    for Range { first, last, node } in ranges {
        slots.entry(&node.address).or_default().push(format!("{first}-{last}"));
    }
    reply.array(slots.len());
    for (destination, slots) in slots {
        reply.array(3);
        for (host, port) in [source, destination].map(host_and_port) {
            reply.bulk(format!("{host}:{port}"));
        }
        reply.bulk(slots.join(","));
    }
}

fn write_shards(routes: &Routes, ranges: &[Range<'_>], reply: &mut Reply<'_>) {
    let nodes = by_node(routes, ranges);
    reply.array(nodes.len());
    for (node, ranges) in nodes {
        let (host, port) = host_and_port(&node.address);
        reply.map(2);
        reply.bulk("slots");
        reply.array(ranges.len() * 2);
        ranges.iter().flat_map(|range| [range.first, range.last]).for_each(|slot| reply.integer(slot.into()));
        reply.bulk("nodes");
        reply.array(1);
        reply.map(7);
        let health = if node.alive { "online" } else { "fail" };
        for word in
            ["id", &node.id.to_string(), "ip", host, "endpoint", host, "role", "master", "health", health]
        {
            reply.bulk(word);
        }
        for (name, number) in [("port", port), ("replication-offset", 0)] {
            reply.bulk(name);
            reply.integer(number.into());
        }
    }
}

fn nodes_text(front: &Front, routes: &Routes, ranges: &[Range<'_>]) -> String {
    let line = |id: NodeId, address: &str, alive: bool| {
        let (host, port) = host_and_port(address);
        let myself = if id == front.config.id { "myself," } else { "" };
        let (flags, link) = if alive { ("master", "connected") } else { ("master,fail", "disconnected") };
        format!("{id} {host}:{port}@{port} {myself}{flags} - 0 0 0 {link}")
    };
    let (mut text, mut lists_myself) = (String::new(), false);
    for (node, ranges) in by_node(routes, ranges) {
        lists_myself |= node.id == front.config.id;
        text += &line(node.id, &node.address, node.alive);
        for Range { first, last, .. } in ranges {
            if first == last { write!(text, " {first}") } else { write!(text, " {first}-{last}") }
                .expect("it grows");
        }
        text.push('\n');
    }
    // Clients need this line even from a node that is joining, or has left.
    if !lists_myself {
        text += &(line(front.config.id, &front.config.advertise, true) + "\n");
    }
    text
}

pub fn info_text(routes: &Routes, ranges: &[Range<'_>]) -> String {
    let slots = |counted: fn(&Node) -> bool| -> u16 {
        ranges.iter().filter(|range| counted(range.node)).map(|range| range.last - range.first + 1).sum()
    };
    let (assigned, failed) = (slots(|_| true), slots(|node| !node.alive));
    let nodes: Vec<usize> = by_node(routes, ranges).map(|(_, ranges)| ranges.len()).collect();
    format!(
        "cluster_state:{}\r\ncluster_slots_assigned:{assigned}\r\ncluster_slots_ok:{}\r\n\
         cluster_slots_pfail:0\r\ncluster_slots_fail:{failed}\r\ncluster_known_nodes:{}\r\ncluster_size:{}\r\n\
         cluster_current_epoch:{}\r\ncluster_my_epoch:0\r\n",
        if routes.is_complete { "ok" } else { "fail" },
        assigned - failed,
        nodes.len(),
        nodes.iter().filter(|&&ranges| ranges > 0).count(),
        routes.version,
    )
}
