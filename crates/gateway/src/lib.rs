//! The gateway: a front with no owner beside it. It needs neither the pool nor its secret, and logs in as a client does.
//!
//! | Module | Job |
//! |---|---|
//! | `lifecycle` | Its start, its monitoring port and its graceful end |
//! | `following` | Has some node send it the routes and the time |
//! | `backend` | Gives those to its front |
//! | `news`, `config` | Plain data |

mod backend;
mod config;
mod following;
mod lifecycle;
mod news;
mod search;

pub use config::Config;
pub use lifecycle::{CannotListen, run};
