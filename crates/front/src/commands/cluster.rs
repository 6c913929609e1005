//! `CLUSTER`: the plan, as Redis Cluster's slot map.
//!
//! A map names, for each slot, the node that serves it, or for a hot slot this client's relay. It is the same
//! from every node that has the same plan.

use std::collections::BTreeMap;
use std::net::IpAddr;

use bytes::Bytes;
use tenure_host::hooks;
use tenure_orders::{Node, NodeId, Routes};
use tenure_resp::{Protocol, Request, SLOT_COUNT, key_slot};

use super::common::{SYNTAX_ERROR, encode, subcommand, unknown_subcommand};
use super::map_forms::{Range, encode_map, host_and_port, info_text};
use crate::client::{Connection, Port, Quirk};
use crate::routing::relay_for;
use crate::state::Front;
use crate::state::maps::{Form, MapKey};

pub fn answer(front: &Front, connection: &Connection, request: &Request) -> Bytes {
    if connection.port == Port::AnyKey {
        return front.encode_error("ERR This instance has cluster support disabled");
    }
    let protocol = connection.session.borrow().protocol;
    let map = |form| {
        if connection.port == Port::Gateway {
            return gateways_map(front, form, protocol, connection);
        }
        if !may_be_a_local_monitor(front, connection) {
            front.heat.has_given_a_map.set(true);
        }
        encoded_map(front, form, protocol, connection)
    };
    let (name, arguments) = subcommand(request);
    match (&name[..], &arguments[..]) {
        (b"slots", []) if connection.has(Quirk::ScansInOrder) => map(Form::SlotsFromLister),
        (b"slots", []) => map(Form::Slots),
        (b"nodes", []) => map(Form::Nodes),
        (b"shards", []) => map(Form::Shards),
        (b"info", []) if connection.port == Port::Gateway => {
            let routes =
                Routes { is_complete: front.routes().is_complete, ..gateways_routes(front, connection) };
            encode(front, connection, |reply| reply.verbatim(&info_text(&routes, &every_slot(&routes))))
        }
        (b"info", []) => {
            let routes = front.routes();
            encode(front, connection, |reply| {
                reply.verbatim(&info_text(&routes, &ranges(front, &routes, &[])))
            })
        }
        (b"myid" | b"myshardid", []) => {
            encode(front, connection, |reply| reply.bulk(front.config.id.to_string()))
        }
        (b"keyslot", [key]) => encode(front, connection, |reply| reply.integer(key_slot(key).into())),
        (b"slots" | b"nodes" | b"shards" | b"info" | b"myid" | b"myshardid" | b"keyslot", _) => SYNTAX_ERROR,
        _ => unknown_subcommand(front, request),
    }
}

/// It would reach this node though no client did, unless the whole cluster is on this machine.
fn may_be_a_local_monitor(front: &Front, connection: &Connection) -> bool {
    let (host, _) = host_and_port(&front.config.advertise);
    let is_all_here = host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
    !is_all_here && connection.ends.remote.ip() == connection.ends.local.ip()
}

fn encoded_map(front: &Front, form: Form, protocol: Protocol, connection: &Connection) -> Bytes {
    let (routes, client) = (front.placement.routes(), connection.address);
    let relay = |slot| Some((slot, routes.relays(slot)[relay_for(routes.relays(slot), slot, client)?]));
    let mut relays = BTreeMap::from_iter(routes.hot_slots().filter_map(relay));
    if connection.has(Quirk::ScansFromFirstSlot) {
        relays.extend(routes.lister.as_ref().map(|lister| (0, lister.node.id)));
    }
    let relays = relays.into_iter().collect();
    let key = MapKey { form, is_resp3: protocol == Protocol::Resp3, relays };
    front.maps.get_or_encode(key, |key| {
        let mut ranges = ranges_with_lister(front, &routes, &key.relays);
        if form == Form::SlotsFromLister {
            ranges.sort_by_key(|range| !routes.listing_addresses.contains(&range.node.address));
        }
        encode_map(front, form, protocol, &routes, &ranges)
    })
}

/// A gateway shows itself as the only node.
fn gateways_map(front: &Front, form: Form, protocol: Protocol, connection: &Connection) -> Bytes {
    if front.config.advertise.is_empty() && connection.ends.local.port() == 0 {
        return front
            .encode_error("ERR a slot map cannot name a Unix socket: use a plain client, or a TCP address");
    }
    let routes = gateways_routes(front, connection);
    encode_map(front, form, protocol, &routes, &every_slot(&routes))
}

fn gateways_routes(front: &Front, connection: &Connection) -> Routes {
    let told = Some(front.config.advertise.clone()).filter(|address| !address.is_empty());
    let address = told.unwrap_or_else(|| connection.ends.local.to_string());
    Routes { nodes: vec![Node { id: front.config.id, address, alive: true }], ..Routes::default() }
}

fn every_slot(routes: &Routes) -> [Range<'_>; 1] {
    [Range { first: 0, last: SLOT_COUNT - 1, node: &routes.nodes[0] }]
}

/// Whether a client's map can lead it to this node's address.
pub fn is_in_map(front: &Front) -> bool {
    let routes = front.placement.routes();
    let relays =
        routes.hot_slots().flat_map(|slot| routes.relays(slot)).filter_map(|&relay| routes.node(relay));
    let mut nodes = ranges(front, &routes, &[]).into_iter().map(|range| range.node).chain(relays);
    nodes.any(|node| node.address == front.config.advertise)
}

/// The `SMIGRATED` push of a node that has no slots left. It gives every slot, because the client's map may be of any age.
pub fn announcement(front: &Front, connection: &Connection) -> Bytes {
    let moves = encoded_map(front, Form::Moves, Protocol::Resp3, connection);
    front.encode(Protocol::Resp3, |reply| {
        reply.raw(b">3\r\n");
        reply.status("SMIGRATED");
        // A client ignores a number that it has had from any node. JavaScript's integers have 53 bits.
        reply.integer(tenure_host::random_below(1 << 53) as i64);
        reply.raw(&moves);
    })
}

/// A client may scan by a map at any later time, so each must name an address that lists. Maps follow the seats, and only a
/// plan appoints a successor. Until then a lister that has lost everything is left one slot, so that a scan fails or is complete.
fn ranges_with_lister<'a>(front: &Front, routes: &'a Routes, relays: &[(u16, NodeId)]) -> Vec<Range<'a>> {
    let all = ranges(front, routes, relays);
    if all.iter().any(|range| routes.listing_addresses.contains(&range.node.address)) {
        return all;
    }
    let Some(lister) = routes.lister.as_ref() else { return Vec::new() };
    hooks::probe("front: a map left a slot with a fallen lister");
    let mut relays = BTreeMap::from_iter(relays.iter().copied());
    relays.insert(front.layout.slots_of(lister.partition).start, lister.node.id);
    ranges(front, routes, &Vec::from_iter(relays))
}

fn ranges<'a>(front: &Front, routes: &'a Routes, relays: &[(u16, NodeId)]) -> Vec<Range<'a>> {
    let mut ranges: Vec<Range<'a>> = Vec::new();
    let mut add = |slots: std::ops::Range<u16>, node: Option<&'a Node>| {
        let Some(node) = node.filter(|_| !slots.is_empty()) else { return };
        match ranges.last_mut() {
            Some(range) if range.node.id == node.id && range.last + 1 == slots.start => {
                range.last = slots.end - 1
            }
            _ => ranges.push(Range { first: slots.start, last: slots.end - 1, node }),
        }
    };
    let mut relays = relays.iter().peekable();
    for partition in 0..front.layout.partitions {
        let mut slots = front.layout.slots_of(partition);
        let owner = routes.route(partition).map(|route| route.owner);
        while let Some(&(slot, relay)) = relays.next_if(|(slot, _)| *slot < slots.end) {
            add(slots.start..slot, owner);
            let lister =
                routes.lister.as_ref().map(|lister| &lister.node).filter(|lister| lister.id == relay);
            add(slot..slot + 1, routes.node(relay).or(lister));
            slots.start = slot + 1;
        }
        add(slots, owner);
    }
    ranges
}
