//! A front's copy of the **catalog**: one hash in the pool, with the cluster's settings and libraries. See `routing::catalog`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::Events;
use tenure_host::Signal;
use tenure_resp::parse_integer;
use tenure_scripts::Functions;

pub const VERSION: &[u8] = b"version";
pub const EVENTS: &str = "notify-keyspace-events";
pub const EVENTS_VERSION: &str = "events-version";
pub const EVENTS_IN_FORCE: &str = "events-in-force";

#[derive(Default)]
pub struct Catalog {
    pub version: u64,
    pub events: Events,
    /// Rises when `events` changes.
    pub events_version: u64,
    /// The latest such version whose change may have been answered.
    pub events_in_force: u64,
    pub functions: Functions,
}

impl Catalog {
    pub fn new(fields: &BTreeMap<Bytes, Bytes>, functions: Functions) -> Catalog {
        Catalog {
            version: version_in(fields.get(VERSION)),
            events: fields.get(EVENTS.as_bytes()).and_then(|text| Events::parse(text)).unwrap_or_default(),
            events_version: version_in(fields.get(EVENTS_VERSION.as_bytes())),
            events_in_force: version_in(fields.get(EVENTS_IN_FORCE.as_bytes())),
            functions,
        }
    }
}

pub fn version_in(field: Option<&Bytes>) -> u64 {
    field.and_then(|text| parse_integer(text)).unwrap_or(0) as u64
}

#[derive(Default)]
pub struct CatalogCopy {
    pub latest: RefCell<Rc<Catalog>>,
    /// Reads are made one at a time, until as many are done as are wanted.
    pub reads_wanted: Cell<u64>,
    pub reads_done: Cell<u64>,
    /// Of the last read.
    pub failure: RefCell<Option<Bytes>>,
    pub was_read: Signal,
    /// The version of the setting for events that the owners of all subscribers' topics had in time.
    pub followed_events: Cell<u64>,
    pub has_followed: Signal,
}
