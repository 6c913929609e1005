//! The front: everything between a client's socket and whichever owner serves its key. It knows clients, RESP, order and
//! routes. All else, its own node's owner included, is behind its [`Backend`].
//!
//! The modules are layers, and each uses only those below it:
//!
//! | Module | Job |
//! |---|---|
//! | `leaving` | Keeps the ports open for as long as clients' maps name the node |
//! | `serving` | Accepts connections, reads their requests and writes their replies |
//! | `commands`, `metrics` | Answers a request about the node; redirects one that has keys, or admits it as an operation |
//! | `forward` | Carries channels to other nodes' owners |
//! | `news` | Publishes messages, and has owners tell of those and of awaited keys |
//! | `routing` | Gives an operation to the backend or to a channel, or holds it until its partition is served |
//! | `replies` | Puts its answer in its connection's queue, which the layer that owns the socket empties |
//! | `state` | The [`Front`] itself, for all the layers above |
//! | `operation`, `escort`, `channel`, `client` | The parts of that state |
//! | `backend`, `door`, `fate`, `flight`, `heat`, `latency`, `config` | Plain data, and one trait |

mod backend;
mod channel;
mod client;
mod commands;
mod config;
mod door;
mod escort;
mod fate;
mod flight;
mod forward;
mod heat;
mod latency;
mod leaving;
pub mod metrics;
mod news;
mod operation;
mod replies;
mod routing;
mod serving;
mod state;

use std::rc::Rc;

use tenure_orders::Routes;

pub use backend::Backend;
pub use client::Port;
pub use commands::GatewayLogin;
pub use config::{Config, Credentials};
pub use forward::note_replaced;
pub use heat::Heat;
pub use leaving::{LONGEST_LINGER, linger};
pub use news::{hear, room_for_news, tell_owner};
pub use operation::{Batch, BriefRead, Operation};
pub use replies::{note_served, settle_batch, settle_gets, spell_out, weigh_answers, weigh_gets};
pub use routing::{follow_presences, follow_routes, relay};
pub use serving::{accept, retire_all, turn_all_away};
pub use state::Front;
pub use state::costs::LONGEST_LOOK;
pub use state::placement::Presence;

/// Starts a front's standing tasks on this thread's runtime. It has no clients until it [`accept`]s some.
pub fn start(config: Config, routes: Routes, heat: Rc<Heat>, backend: Rc<dyn Backend>) -> Rc<Front> {
    let front = Rc::new(Front::new(config, routes, heat, backend));
    serving::start(&front);
    routing::start(&front);
    news::start(&front);
    forward::start(&front);
    front
}
