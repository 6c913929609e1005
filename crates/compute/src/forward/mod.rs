//! Forwarding: having another worker run an operation.
//!
//! A channel is an authenticated connection to another node. It serves the any-key port, the moments around a move, and relays.

mod cut_off;
mod failure;
mod flow;
mod handshake;
mod peer;
mod receive;
mod wire;

use std::rc::Rc;

use tenure_host::spawn;

use crate::routing;
use crate::worker::Worker;
use crate::worker::channels::Dial;

pub use handshake::{authenticate as authenticate_peer, greet, is_hello, leads_to_another_node};
pub use peer::{admit as admit_peer, serve as serve_peer};

pub fn start(worker: &Rc<Worker>) {
    spawn(dial_peers(worker.clone()));
}

async fn dial_peers(worker: Rc<Worker>) {
    loop {
        let (Dial { node, address, channel }, worker) =
            (worker.channels.next_to_dial().await, worker.clone());
        spawn(async move {
            peer::dial(&worker, &channel, node, &address).await;
            worker.channels.forget(node);
            routing::connect_to_watched_nodes(&worker);
        });
    }
}
