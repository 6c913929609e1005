//! Who has lately been given keys by `SCAN`. A program that scans each node takes a node's keys for its own, and follows no
//! redirect when it uses them there.

use std::cell::RefCell;
use std::net::IpAddr;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tenure_host::{Instant, now};

use crate::client::{Connection, Quirk};

const LONGEST_USE_OF_A_PAGE: Duration = Duration::from_secs(30);

/// go-redis's client of a node is a pool, so all its connections from one address count as one. It can do without
/// redirects, since its maps expire.
#[derive(Default)]
pub struct Sweepers(RefCell<FxHashMap<IpAddr, Instant>>);

impl Sweepers {
    pub fn note_page(&self, connection: &Connection) {
        connection.listed_at.set(Some(now()));
        if connection.has(Quirk::ScansByPool) {
            let mut pools = self.0.borrow_mut();
            pools.retain(|_, at| is_in_use(*at));
            pools.insert(connection.address, now());
        }
    }

    pub fn includes(&self, connection: &Connection) -> bool {
        let of_pool = || self.0.borrow_mut().get(&connection.address).copied();
        if connection.has(Quirk::ScansByPool) { of_pool() } else { connection.listed_at.get() }
            .is_some_and(is_in_use)
    }
}

fn is_in_use(listed_at: Instant) -> bool {
    now() < listed_at + LONGEST_USE_OF_A_PAGE
}
