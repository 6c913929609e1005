//! The state of client connections: their buffers, their sessions and the order of their replies.

mod anonymous;
mod arena;
pub mod backlog;
mod burst;
mod clients;
mod connection;
mod description;
mod greeting;
mod input;
mod lateness;
mod life;
mod lingering;
mod output;
mod overtaking;
mod pacing;
mod pauses;
mod quirks;
mod refusals;
mod rotation;
mod search_turn;
mod session;
mod sharing;

pub use clients::Clients;
pub use connection::{Connection, Port, Reading};
pub use description::protocol_number;
pub use lateness::{Lateness, Search};
pub use life::{Intake, LOOK, Life, Retirement, Timer};
pub use lingering::LINGERING_QUIET;
pub use output::{Encoded, Ticket};
pub use pacing::Pace;
pub use quirks::{LONGEST_MAP_LIFE, Quirk};
pub use refusals::{BEHIND_A_REFUSAL, EVERY_SLOT};
pub use session::{Pending, Role, Session};
