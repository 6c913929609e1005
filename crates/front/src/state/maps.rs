//! The current routes's slot maps, encoded, because after a move every client asks at once.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tenure_orders::NodeId;

/// Beyond this, any library may have asked.
const MOST_LIBRARIES: usize = 256;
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
    /// Of a gateway: the libraries that have asked it for one. Nothing else tells their cluster clients from their plain ones.
    libraries: RefCell<BTreeSet<String>>,
}

impl Maps {
    pub fn note_given_to(&self, library: &str) {
        if !library.is_empty() && !self.were_given_to(library) {
            self.libraries.borrow_mut().insert(library.to_owned());
        }
    }

    pub fn were_given_to(&self, library: &str) -> bool {
        let libraries = self.libraries.borrow();
        libraries.len() == MOST_LIBRARIES || libraries.contains(library)
    }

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
