//! Carrying channels to other nodes' owners. They serve the any-key port, the moments around a move, and relays.

mod cut_off;
mod dialling;
mod receiving;
mod sending;

use std::rc::Rc;

use tenure_host::spawn;

use crate::routing;
use crate::state::Front;
use crate::state::channels::Dial;

pub use cut_off::note_replaced;

pub fn start(front: &Rc<Front>) {
    let front = front.clone();
    spawn(async move {
        loop {
            let (Dial { node, address, channel }, front) =
                (front.channels.next_to_dial().await, front.clone());
            spawn(async move {
                dialling::dial(&front, &channel, node, &address).await;
                front.channels.forget(node);
                routing::connect_to_watched_nodes(&front);
            });
        }
    });
}
