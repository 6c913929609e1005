//! What the plan means for a request: whether its client is redirected, and where admitted work is sent.

use std::cell::Ref;
use std::net::IpAddr;

use bytes::Bytes;
use tenure_host::{hooks, host_and_port, now};
use tenure_orders::{Node, NodeId, PartitionId, Route, Routes};

use crate::state::Front;
use crate::state::placement::Presence;

/// The address that a cluster client must be sent to, or `None` if its request is admitted here.
///
/// It is always the node that this front's slot map names for that client, and is believed to serve.
///
/// A partition that is arriving is not redirected. Other nodes may learn of the move first and send clients here, and a
/// connection that sent them back could never serve the slot (see `client::refusals`).
#[inline]
pub fn redirect(front: &Front, slot: u16, client: IpAddr) -> Option<Ref<'_, str>> {
    let partition = front.layout.partition_of(slot);
    let is_here = front.placement.is_served_here(partition);
    let routes = front.placement.routes();
    if front.placement.presence(partition) != Presence::Absent && routes.relays(slot).is_empty() {
        return None;
    }
    let address = Ref::filter_map(routes, |routes| elsewhere(front, routes, slot, is_here, client)).ok()?;
    (now() >= front.placement.changes(partition).settled_at).then_some(address)
}

pub fn moved(front: &Front, slot: u16, address: &str) -> Bytes {
    debug_assert_ne!(address, front.config.advertise, "no node redirects to itself");
    front.counters.redirects.add();
    let (host, port) = host_and_port(address).unwrap_or((address, 0));
    front.encode_error(format_args!("MOVED {slot} {host}:{port}"))
}

/// A redirect to the owner, unless that is not known to be another node.
pub fn moved_to_owner(front: &Front, slot: u16) -> Option<Bytes> {
    let routes = front.placement.routes();
    let owner = live_route(front, &routes, front.layout.partition_of(slot))?.owner;
    (owner.id != front.config.id).then(|| moved(front, slot, &owner.address))
}

/// The other node to forward to. After the owner has returned work, `try_receiver` prefers the receiver
/// of a move under way, which may be serving already.
pub fn remote_server(front: &Front, partition: PartitionId, try_receiver: bool) -> Option<NodeId> {
    let routes = front.placement.routes();
    // Work can go to a node that has this one's address, as no client can: the handshake finds out who is there.
    let route = routes.route(partition).filter(|route| !route.failed)?;
    let mut candidates = [Some(route.owner), route.target];
    if try_receiver {
        candidates.reverse();
    }
    let mut nodes = candidates.into_iter().flatten().map(|candidate| candidate.id);
    nodes.find(|&node| node != front.config.id)
}

/// Whether the wait for a partition is that of a planned move, not of a takeover.
pub fn is_expected_soon(front: &Front, partition: PartitionId) -> bool {
    let owner = live_route(front, &front.placement.routes(), partition).map(|route| route.owner.id);
    // A broken channel tells of a death before the plan does.
    let has_live_owner = owner.is_some_and(|owner| !front.channels.has_failed(owner));
    front.placement.is_served_here(partition)
        || has_live_owner && now() >= front.placement.changes(partition).recovered_at
}

fn live_route<'a>(front: &Front, routes: &'a Routes, partition: PartitionId) -> Option<Route<'a>> {
    routes.route(partition).filter(|route| !route.failed && !has_our_address(front, route.owner))
}

/// Of two nodes with one address, one is dead or about to leave, whatever the plan says.
fn has_our_address(front: &Front, other: &Node) -> bool {
    other.id != front.config.id && other.address == front.config.advertise
}

fn elsewhere<'a>(
    front: &Front,
    routes: &'a Routes,
    slot: u16,
    is_here: bool,
    client: IpAddr,
) -> Option<&'a str> {
    let owner = live_route(front, routes, front.layout.partition_of(slot))?.owner;
    let (me, relays) = (front.config.id, routes.relays(slot));
    let Some(chosen) = relay_for(relays, slot, client) else {
        return (owner.id != me).then_some(&owner.address);
    };
    // S41: a client with several addresses could be passed round for ever. So a relay passes clients only to a
    // relay that is listed after it, which is all that growing and shedding need, and never to the owner.
    let stays = match relays.iter().position(|&relay| relay == me) {
        Some(mine) if !is_here && !hooks::sabotaged("S41") => chosen <= mine || relays[chosen] == owner.id,
        mine => mine == Some(chosen),
    };
    let address = &routes.node(relays[chosen])?.address;
    (!stays && *address != front.config.advertise).then_some(address)
}

/// Which of a slot's relays is a client's, by rendezvous hashing: every node gives the same answer, and a
/// change to the set moves only the clients that it must.
pub fn relay_for(relays: &[NodeId], slot: u16, client: IpAddr) -> Option<usize> {
    let client = match client {
        IpAddr::V4(address) => u128::from(address.to_bits()),
        IpAddr::V6(address) => address.to_bits(),
    };
    let seed = mix(mix((client >> 64) as u64 ^ u64::from(slot)) ^ client as u64);
    // A draw is a fraction, and the square of one wins half as often.
    let halved = |draw: u64, _: &NodeId| (u128::from(draw).pow(2) >> u64::BITS) as u64;
    let draw = |mentions: &&[NodeId]| mentions[1..].iter().fold(mix(seed ^ mentions[0].0 as u64), halved);
    let chosen = relays.chunk_by(NodeId::eq).max_by_key(draw)?[0];
    relays.iter().position(|&relay| relay == chosen)
}

/// SplitMix64's finaliser. Nodes of every version must agree on it.
fn mix(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_halved_relay_loses_about_half_its_clients_and_no_others_move() {
        let (whole, mut counts) = (Vec::from_iter((0..10).map(NodeId)), [0; 2]);
        let halved = [&whole[..1], &whole].concat();
        for client in (0..10_000_u32).map(|host| IpAddr::from(host.to_be_bytes())) {
            match [&whole, &halved].map(|relays| relays[relay_for(relays, 99, client).unwrap()].0) {
                [0, after] => counts[usize::from(after == 0)] += 1,
                [before, after] => assert_eq!(before, after),
            }
        }
        assert!(counts.iter().all(|count| (400..600).contains(count)), "{counts:?}");
    }

    #[test]
    fn clients_spread_evenly_and_move_only_to_a_new_relay() {
        let relays: Vec<NodeId> = (1..=5).map(NodeId).collect();
        let mut shares = [0; 4];
        for host in 0..4000_u32 {
            let client = IpAddr::from((0x0a00_0000 + host).to_be_bytes());
            let before = relay_for(&relays[..4], 99, client).unwrap();
            assert!([before, 4].contains(&relay_for(&relays, 99, client).unwrap()));
            shares[before] += 1;
        }
        assert!(shares.iter().all(|share| (900..1100).contains(share)), "{shares:?}");
    }
}
