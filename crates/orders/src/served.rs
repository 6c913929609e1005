//! S220: what an owner says of a request that it has answered, for its node's statistics.

use std::cell::RefCell;
use std::net::{Ipv6Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, BufMut, BytesMut};
use tenure_commands::{Command, find_command};
use tenure_resp::Request;

use crate::wire::{Malformed, put_piece, take_piece};
use crate::{Listing, Work};

/// Who sent a request, as its front tells it. It is only ever shown (S24).
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Client {
    pub address: SocketAddr,
    pub user: String,
    pub name: String,
}

/// Until a caller has said whose an order is, it stands for the client itself.
pub type Attribution = Rc<RefCell<Client>>;

impl Client {
    const LABEL_BYTES: usize = 128;
    /// When it is encoded, with room for its message's head.
    pub const MOST_BYTES: usize = 2 * Client::LABEL_BYTES + 64;

    pub fn new(address: SocketAddr, user: &str, name: &str) -> Client {
        let [user, name] = [user, name].map(|it| it[..it.floor_char_boundary(Client::LABEL_BYTES)].into());
        Client { address, user, name }
    }

    pub(crate) fn put(&self, output: &mut BytesMut) {
        let ip = match self.address {
            SocketAddr::V4(address) => address.ip().to_ipv6_mapped(),
            SocketAddr::V6(address) => *address.ip(),
        };
        output.put_u128_le(ip.into());
        output.put_u16_le(self.address.port());
        [&self.user, &self.name].into_iter().for_each(|label| put_piece(output, label.as_bytes()));
    }

    pub(crate) fn take(body: &mut BytesMut) -> Result<Client, Malformed> {
        let address = (Ipv6Addr::from(body.try_get_u128_le()?).to_canonical(), body.try_get_u16_le()?);
        let mut label = || String::from_utf8(take_piece(body)?.into()).or(Err(Malformed));
        Ok(Client::new(address.into(), &label()?, &label()?))
    }
}

#[derive(Clone, Copy)]
pub enum Asked<'a> {
    /// A [brief read](crate::Get) of this key.
    Get(&'a [u8]),
    Work(&'a Work),
}

#[derive(Clone, Copy)]
pub struct Served<'a> {
    pub asked: Asked<'a>,
    pub reply_bytes: usize,
    pub is_error: bool,
    /// In executing it. That is measured only while somebody asks what requests cost.
    pub spent: Duration,
}

impl<'a> Asked<'a> {
    /// What the client sent, as near as the owner can tell. `None` for a front's own business.
    #[inline]
    pub fn command(self) -> Option<&'static Command> {
        match self {
            Asked::Get(_) => find_command(b"get"),
            Asked::Work(Work::Call(call)) => Some(call.command()),
            Asked::Work(work) => command_of_rarer(work),
        }
    }

    /// The first, as it is stored.
    pub fn key(self) -> Option<&'a [u8]> {
        match self {
            Asked::Get(key) => Some(key),
            Asked::Work(work) => (work.key_count() > 0 && !work.is_keyless()).then(|| work.key(0)),
        }
    }

    pub fn request(self) -> Option<Request> {
        match self {
            Asked::Get(key) => Some(Request::from_arguments(&[b"GET", key])),
            Asked::Work(Work::Escorted(escorted)) => escorted.write.request().cloned(),
            Asked::Work(Work::Question(question)) => Some(question.get.request().clone()),
            Asked::Work(work) => work.request().cloned(),
        }
    }

    #[inline]
    pub fn bytes(self) -> usize {
        const AROUND_KEY: usize = "*2\r\n$3\r\nGET\r\n$10\r\n\r\n".len();
        match self {
            Asked::Get(key) => key.len() + AROUND_KEY,
            Asked::Work(Work::Call(call)) => call.request().frame().len(),
            Asked::Work(work) => bytes_of_rarer(work),
        }
    }
}

fn command_of_rarer(work: &Work) -> Option<&'static Command> {
    find_command(match work {
        Work::Call(call) => return Some(call.command()),
        Work::Eval(eval) => return Some(eval.call.command()),
        Work::Escorted(escorted) => return command_of_rarer(&escorted.write),
        Work::Question(_) => b"get",
        Work::Versions(_) => b"watch",
        Work::Transaction(_) => b"exec",
        Work::Listing(Listing::Scan { .. }) => b"scan",
        Work::Listing(Listing::Count | Listing::CountIn(_)) => b"dbsize",
        Work::Listing(Listing::Snapshot { .. }) => b"tenure.snapshot",
        Work::Listing(Listing::Changes(_)) => b"tenure.changes",
        _ => return None,
    })
}

fn bytes_of_rarer(work: &Work) -> usize {
    match work {
        Work::Transaction(transaction) => {
            transaction.steps.iter().filter_map(|step| Some(step.call()?.request().frame().len())).sum()
        }
        Work::Escorted(escorted) => bytes_of_rarer(&escorted.write),
        Work::Question(question) => question.get.request().frame().len(),
        _ => work.request().map_or(0, |request| request.frame().len()),
    }
}
