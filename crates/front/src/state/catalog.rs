//! A front's copy of the **catalog**: one hash in the pool, with the cluster's settings and libraries. See `routing::catalog`.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use tenure_commands::Events;
use tenure_host::{Instant, Signal};
use tenure_resp::parse_integer;
use tenure_scripts::Functions;

pub const VERSION: &[u8] = b"version";
pub const EVENTS: &str = "notify-keyspace-events";

#[derive(Default)]
pub struct Catalog {
    pub version: u64,
    pub events: Events,
    pub functions: Functions,
}

impl Catalog {
    pub fn new(fields: &BTreeMap<Bytes, Bytes>) -> Catalog {
        Catalog {
            version: version_in(fields.get(VERSION)),
            events: fields.get(EVENTS.as_bytes()).and_then(|text| Events::parse(text)).unwrap_or_default(),
            functions: Functions::stored_in(fields),
        }
    }
}

pub fn version_in(field: Option<&Bytes>) -> u64 {
    field.and_then(|text| parse_integer(text)).unwrap_or(0) as u64
}

#[derive(Default)]
pub struct CatalogCopy {
    pub latest: RefCell<Rc<Catalog>>,
    /// When the read began that last found it current.
    pub read_at: Cell<Option<Instant>>,
    pub is_being_read: Cell<bool>,
    /// Of the last read.
    pub failure: RefCell<Option<Bytes>>,
    pub was_read: Signal,
    /// A bit for each database that this front has noted as used.
    pub noted_databases: Cell<u16>,
}
