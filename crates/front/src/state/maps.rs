//! The current routes' slot maps, encoded, because after a move every client asks at once.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use tenure_orders::NodeId;

const MOST_CACHED_BYTES: usize = 2 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Form {
    Slots,
    SlotsFromLister,
    Nodes,
    Shards,
    /// The body of a `SMIGRATED` push.
    Moves,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct MapKey {
    pub form: Form,
    pub is_resp3: bool,
    /// The client's relay for each hot slot.
    pub relays: Vec<(u16, NodeId)>,
}

#[derive(Default)]
pub struct Maps {
    encoded: RefCell<BTreeMap<MapKey, Bytes>>,
}

impl Maps {
    pub fn forget(&self) {
        self.encoded.borrow_mut().clear();
    }

    pub fn get_or_encode(&self, key: MapKey, encode: impl FnOnce(&MapKey) -> Bytes) -> Bytes {
        let mut maps = self.encoded.borrow_mut();
        if let Some(map) = maps.get(&key) {
            return map.clone();
        }
        let map = encode(&key);
        if maps.values().map(Bytes::len).sum::<usize>() > MOST_CACHED_BYTES {
            maps.clear();
        }
        maps.entry(key).or_insert(map).clone()
    }
}
