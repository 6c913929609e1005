//! `ACL`.

use bytes::Bytes;
use tenure_resp::Request;

use super::common::{encode, subcommand, unknown_subcommand};
use crate::client::Connection;
use crate::state::Front;

pub fn answer(front: &Front, connection: &Connection, request: &Request) -> Bytes {
    let (name, arguments) = subcommand(request);
    match (&name[..], &arguments[..]) {
        (b"whoami", []) => encode(front, connection, |reply| reply.bulk(connection.session.borrow().user())),
        _ => unknown_subcommand(front, request),
    }
}
