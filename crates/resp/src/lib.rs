//! The Redis wire protocol, RESP2 and RESP3. No sockets: bytes in, bytes out.
//!
//! A server turns bytes into [`Request`]s with a [`Parser`], routes them by [`key_slot`] and answers through
//! a [`Reply`]. A tool sends [`write_request`] and reads [`Value`]s with a [`ReplyParser`],
//! or each [`Element`] in place.

mod element;
mod inline;
mod integer;
mod parser;
mod reply;
mod request;
mod slot;
mod value;

pub use element::{Element, MalformedReply};
pub use integer::parse_integer;
pub use parser::{Limits, MAX_LINE_BYTES, Outlook, ParseError, Parser, split_get};
pub use reply::{Protocol, Reply};
pub use request::{Request, write_request};
pub use slot::{SLOT_COUNT, key_slot, tag_of};
pub use value::{ReplyParser, Value};
