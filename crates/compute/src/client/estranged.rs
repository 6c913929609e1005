//! The addresses from which an ioredis may have dropped this node. See `commands::elders`.
//!
//! That is so once a connection has ended, unless its client chose that with nothing unanswered. No node can see that the
//! client has since fetched a map, since an address may have many clients. So an address is never forgotten.

use std::cell::RefCell;
use std::net::IpAddr;

use rustc_hash::FxHashSet;
use tenure_host::Instant;

use super::connection::{Connection, Port};

/// With this many, every address counts.
const MOST_ADDRESSES: usize = 4096;

#[derive(Default)]
pub struct Estranged(RefCell<FxHashSet<IpAddr>>);

impl Estranged {
    pub fn includes(&self, client: IpAddr) -> bool {
        let addresses = self.0.borrow();
        addresses.len() == MOST_ADDRESSES || addresses.contains(&client.to_canonical())
    }

    pub fn add(&self, client: IpAddr) {
        if !self.includes(client) {
            self.0.borrow_mut().insert(client.to_canonical());
        }
    }

    /// Before the client can see the close.
    pub(super) fn note_close(&self, connection: &Connection) {
        let has_quit = || connection.latest.get().command().name == "quit";
        if !(connection.ending.get() && (connection.input.borrow().has_ended() || has_quit())) {
            self.note_loss(connection);
        }
    }

    /// A client that hangs up before its reply has timed out, and goes on.
    #[inline]
    pub fn note_write(&self, connection: &Connection) {
        if connection.hung_up_at().is_some() && connection.owes_replies() {
            self.note_loss(connection);
        }
    }

    fn note_loss(&self, connection: &Connection) {
        let session = connection.session.borrow();
        let has_yet_to_greet = connection.latest.get().began() == Instant::default();
        // It fetches each map on a further connection.
        let is_for_keys = session.is_ioredis() && !session.name.starts_with("ioredis-cluster(");
        if connection.port == Port::Cluster && (is_for_keys || has_yet_to_greet) {
            self.add(connection.address);
        }
    }
}
