//! S220: counting a caller's orders as the node's own, and learning who sent them.
//!
//! No order carries its origin, since all would pay for what is shown of a few. The owner asks about those few, ahead of
//! their answers, while their front still has them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;

use tenure_host::{Instant, Stream};
use tenure_orders::wire::ToFront;
use tenure_orders::{Attribution, Client, Served};

use crate::caller::Caller;
use crate::gateways::Trust;
use crate::owner::{Neighbour, Owner};

/// A caller that owes this many answers is asked no more.
const MOST_QUESTIONS: usize = 1024;

pub struct Origins {
    trust: Trust,
    address: SocketAddr,
    can_be_asked: bool,
    unanswered: RefCell<VecDeque<Attribution>>,
}

impl Origins {
    pub fn new(stream: &Stream, trust: Trust, version: u16) -> Origins {
        let address = stream.ends().map_or((Ipv4Addr::UNSPECIFIED, 0).into(), |ends| ends.remote);
        Origins { trust, address, can_be_asked: version >= 6, unanswered: RefCell::default() }
    }

    pub fn note_answer(&self, client: Option<Box<Client>>) {
        if let Some((attribution, mut client)) = self.unanswered.borrow_mut().pop_front().zip(client) {
            // A gateway's clients are usually on its own machine, which only its caller's address names.
            let (own, callers) = (client.address.ip(), self.address.ip());
            if own.is_unspecified() || own.is_loopback() && !callers.is_loopback() {
                client.address.set_ip(callers);
            }
            attribution.replace(*client);
        }
    }
}

#[cold]
fn attribute(caller: &Caller, id: u32) -> Attribution {
    let Origins { address, can_be_asked, unanswered, .. } = &caller.origins;
    let attribution = Rc::new(RefCell::new(Client::new(*address, "", "")));
    if *can_be_asked && caller.is_open() && unanswered.borrow().len() < MOST_QUESTIONS {
        unanswered.borrow_mut().push_back(attribution.clone());
        caller.push(ToFront::Whose { id });
    }
    attribution
}

impl<N: Neighbour> Owner<N> {
    /// Once for each order that gets a reply, before that is sent.
    #[inline(always)]
    pub(crate) fn note_served(&self, caller: &Caller, id: u32, taken_at: Instant, served: Served<'_>) {
        self.neighbour.note_served(served, taken_at, caller.origins.trust, || attribute(caller, id));
    }
}
