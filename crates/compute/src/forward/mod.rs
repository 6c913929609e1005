//! Forwarding: having another worker run an operation.
//!
//! It is one mechanism, the channel, with two transports: a mailbox to a sibling thread, and an
//! authenticated connection to another node. It serves a node's threads, the any-key port, the moments around
//! a move, and relays.

mod cut_off;
mod failure;
mod flow;
mod handshake;
mod peer;
mod receive;
mod wire;

use std::rc::Rc;

use tenure_host::{now, spawn};

use crate::routing;
use crate::worker::channels::Dial;
use crate::worker::{ThreadMessage, Worker};

pub use handshake::{authenticate as authenticate_peer, greet, is_hello, leads_to_another_node};
pub use peer::{admit as admit_peer, serve as serve_peer};
pub use receive::receive_from_sibling;

pub fn start(worker: &Rc<Worker>) {
    start_sibling_channels(worker);
    spawn(dial_peers(worker.clone()));
}

fn start_sibling_channels(worker: &Rc<Worker>) {
    let from = worker.thread;
    for thread in (0..worker.postboxes.len() as u16).filter(|&thread| thread != from) {
        let channel = worker.channels.sibling(thread).clone();
        let postbox = worker.postboxes[usize::from(thread)].clone();
        spawn(async move {
            let mut batch = Vec::new();
            loop {
                channel.next_batch(&mut batch).await;
                let posted = now();
                postbox.send(batch.drain(..).map(|message| ThreadMessage::Forwarded {
                    from,
                    posted,
                    message,
                }));
            }
        });
    }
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
