//! The pool's three verbs: `READ`, `WRITE` and `CAS` on a remote, durable byte array.
//!
//! A client uses a [`Link`]. The public modules are what a memory node shares with it.

pub mod buffers;
mod clock;
mod greeting;
pub mod handshake;
mod journal;
mod link;
mod login_delays;
mod pace;
mod secrets;
mod versions;
pub mod wire;

pub use clock::ClockRegister;
pub use greeting::{Greeting, Point, SUMMONS};
pub use handshake::ConnectError;
pub use journal::journal_bytes;
pub use link::{Link, LinkLost, Read, Received, Rounds, Swap, Traffic};
pub use login_delays::{LoginDelay, LoginDelays};
pub use pace::Pace;
pub use secrets::{Proof, Secrets, SecretsError, read_password};
pub use versions::Versions;
pub use wire::MAX_VERB_BYTES;
