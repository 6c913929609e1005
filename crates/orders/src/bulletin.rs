//! What a node tells a gateway that follows it: a bulletin whenever its routes change, and one for each inquiry.
//!
//! Each message is its length as a `u32`, and then its fields in `postcard`'s format.

use std::time::Duration;

use bytes::BufMut;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tenure_resp::SLOT_COUNT;

use crate::wire::Malformed;
use crate::{Layout, Node, NodeId, PartitionId, Placement, Route, Routes};

/// S293: how long a node tries to confirm the time for a gateway, and a front waits for that.
pub const CLOCK_PATIENCE: Duration = Duration::from_millis(100);

/// From the gateway. It sends no other until this one has been answered.
#[derive(Serialize, Deserialize)]
pub struct Inquiry {
    /// Partitions whose requests are waiting, so that their routes may be out of date.
    pub doubted: Vec<PartitionId>,
}

impl Inquiry {
    pub const MOST_DOUBTS: usize = 256;
    pub const MOST_BYTES: usize = 4 * Inquiry::MOST_DOUBTS;
}

#[derive(Serialize, Deserialize)]
pub struct Bulletin<C = Changes> {
    pub layout: Layout,
    pub max_value_bytes: u32,
    /// The cluster's time, if this answers an inquiry.
    pub time_ms: Option<u64>,
    /// Since the last bulletin on this connection, or else since [`Routes::default`].
    pub changes: Option<C>,
}

/// What follows a bulletin. Earlier releases send and read only its first fields, or none.
#[derive(Serialize, Debug, PartialEq, Eq)]
pub struct Sequel {
    /// S83: the pool's.
    pub generation: u32,
    /// S315: of the node.
    pub lacks_most_keepers: bool,
}

/// The difference between two routes, as far as a gateway needs them.
#[derive(Serialize, Deserialize)]
pub struct Changes {
    version: u64,
    is_complete: bool,
    /// Sorted. A node that has changed goes, and comes again.
    gone: Vec<NodeId>,
    come: Vec<Node>,
    /// With places among the new nodes.
    placements: Vec<(PartitionId, Option<Placement<u16>>)>,
    relays: Vec<(u16, Vec<NodeId>)>,
}

impl Changes {
    pub fn between(old: &Routes, new: &Routes) -> Changes {
        let ids = |route: Route<'_>| (route.owner.id, route.failed, route.target.map(|node| node.id));
        let placements = (0..).zip(new.placements.iter().copied());
        Changes {
            version: new.version,
            is_complete: new.is_complete,
            gone: old
                .nodes
                .iter()
                .filter(|&node| new.node(node.id) != Some(node))
                .map(|node| node.id)
                .collect(),
            come: new.nodes.iter().filter(|&node| old.node(node.id) != Some(node)).cloned().collect(),
            placements: placements
                .filter(|&(at, _)| old.route(at).map(ids) != new.route(at).map(ids))
                .collect(),
            relays: new.relays.clone().into_iter().collect(),
        }
    }

    pub fn apply(self, old: &Routes, layout: Layout) -> Result<Routes, Malformed> {
        let kept = old.nodes.iter().filter(|node| self.gone.binary_search(&node.id).is_err());
        let mut nodes = Vec::from_iter(kept.cloned().chain(self.come));
        nodes.sort_by_key(|node| node.id);
        let place =
            |old: &Node| nodes.binary_search_by_key(&old.id, |node| node.id).map_or(u16::MAX, |at| at as u16);
        let places = Vec::from_iter(old.nodes.iter().map(place));
        let mut placements = old.placements.clone();
        placements.resize(layout.partitions.into(), None);
        for Placement { owner, target, .. } in placements.iter_mut().flatten() {
            target.iter_mut().chain([owner]).for_each(|place| *place = places[usize::from(*place)]);
        }
        for (partition, placement) in self.placements {
            *placements.get_mut(usize::from(partition)).ok_or(Malformed)? = placement;
        }
        let is_sound = layout.partitions.is_power_of_two()
            && layout.partitions <= SLOT_COUNT
            && placements
                .iter()
                .flatten()
                .all(|it| usize::from(it.owner.max(it.target.unwrap_or(0))) < nodes.len())
            && self.relays.iter().all(|&(slot, _)| slot < SLOT_COUNT);
        let Changes { version, is_complete, .. } = self;
        let relays = self.relays.into_iter().collect();
        is_sound
            .then(|| Routes { version, is_complete, nodes, placements, relays, ..Routes::default() })
            .ok_or(Malformed)
    }
}

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(message, vec![0; 4]).expect("a vector grows");
    let length = bytes.len() as u32 - 4;
    (&mut bytes[..4]).put_u32_le(length);
    bytes
}

/// `body` is what follows the length.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(body).map_err(|_| Malformed)
}

/// S293: an inquiry is followed by whether it wants the time confirmed, which earlier releases neither send nor read.
pub fn decode_inquiry(body: &[u8]) -> Result<(Inquiry, bool), Malformed> {
    decode_with_sequel(body)
}

pub fn decode_bulletin(body: &[u8]) -> Result<(Bulletin, Sequel), Malformed> {
    let (bulletin, rest) = postcard::take_from_bytes(body).map_err(|_| Malformed)?;
    let (generation, lacks_most_keepers) =
        if rest.is_empty() { Default::default() } else { decode_with_sequel(rest)? };
    Ok((bulletin, Sequel { generation, lacks_most_keepers }))
}

fn decode_with_sequel<T: DeserializeOwned, S: DeserializeOwned + Default>(
    body: &[u8],
) -> Result<(T, S), Malformed> {
    let (message, rest) = postcard::take_from_bytes(body).map_err(|_| Malformed)?;
    Ok((message, if rest.is_empty() { S::default() } else { decode(rest)? }))
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAYOUT: Layout = Layout { pool_id: 1, partitions: 4096, copies: 2 };

    fn routes(ids: std::ops::Range<u16>, owner_of: impl Fn(u16) -> u16) -> Routes {
        let node = |id: u16| Node { id: NodeId(id.into()), address: format!("node-{id}:7000"), alive: true };
        let placement = |at| Some(Placement { owner: owner_of(at) - ids.start, failed: false, target: None });
        let placements = (0..LAYOUT.partitions).map(placement).collect();
        Routes { nodes: ids.clone().map(node).collect(), placements, ..Routes::default() }
    }

    fn owners(routes: &Routes) -> Vec<&str> {
        routes.all().map(|(_, route)| route.owner.address.as_str()).collect()
    }

    #[test]
    fn a_change_names_only_what_moved_though_every_node_has_another_place() {
        let old = routes(0..96, |at| at % 96);
        let new = routes(1..97, |at| if at % 96 == 0 { 96 } else { at % 96 });
        let first = Changes::between(&Routes::default(), &old).apply(&Routes::default(), LAYOUT).unwrap();
        let bytes = encode(&Changes::between(&old, &new));
        assert!(bytes.len() < 400, "{}", bytes.len());
        let second = decode::<Changes>(&bytes[4..]).unwrap().apply(&first, LAYOUT).unwrap();
        assert_eq!([owners(&first), owners(&second)], [owners(&old), owners(&new)]);
    }

    #[test]
    fn each_release_reads_the_bulletins_of_the_others() {
        let bulletin =
            || Bulletin::<Changes> { layout: LAYOUT, max_value_bytes: 1, time_ms: None, changes: None };
        let sequel = |generation, lacks_most_keepers| Sequel { generation, lacks_most_keepers };
        let forms =
            [encode(&bulletin()), encode(&(bulletin(), 300_u32)), encode(&(bulletin(), sequel(300, true)))];
        let read = forms.each_ref().map(|bytes| decode_bulletin(&bytes[4..]).unwrap().1);
        assert_eq!(read, [sequel(0, false), sequel(300, false), sequel(300, true)]);
        assert_eq!(decode_with_sequel::<Bulletin, u32>(&forms[2][4..]).unwrap().1, 300);
    }

    #[test]
    fn changes_that_name_what_is_not_there_are_malformed() {
        let (old, new) = (routes(0..2, |_| 0), routes(0..2, |_| 1));
        assert!(Changes::between(&old, &new).apply(&Routes::default(), LAYOUT).is_err());
        assert!(Changes::between(&old, &new).apply(&old, Layout { partitions: 2, ..LAYOUT }).is_err());
    }
}
