//! Making a connection. S223: to a name, it goes from one address to the next until one answers.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::Duration;

use socket2::Socket;

use super::{Endpoint, Os, socket_for};
use crate::descriptors::Counted;
use crate::{Event, SocketId, names};

/// For an address that is not the last. The kernel looks when it would send its first packet again, after a second.
const PATIENCE: Duration = Duration::from_millis(900);

/// Of one among a name's addresses.
pub(super) struct Attempt {
    name: String,
    /// `None` once it has answered.
    address: Option<SocketAddr>,
    others: Vec<SocketAddr>,
}

/// A caller that gives up first tries another address next time.
impl Drop for Attempt {
    fn drop(&mut self) {
        self.address.inspect(|&address| names::note_failure(&self.name, address));
    }
}

impl Os {
    pub(super) fn dial(&self, id: SocketId, name: &str) -> io::Result<Endpoint> {
        match names::resolve(name, &self.lookups)?.as_deref() {
            None => Ok(Endpoint::AwaitingLookup(name.to_owned())),
            Some(&[only]) => self.register(id, begin(only)?, Counted::own()),
            Some(several) => self.try_each(id, name, several),
        }
    }

    fn try_each(&self, id: SocketId, name: &str, addresses: &[SocketAddr]) -> io::Result<Endpoint> {
        let (&address, others) = addresses.split_first().expect("an address is left");
        let attempt =
            Box::new(Attempt { name: name.to_owned(), address: Some(address), others: others.into() });
        let opened = begin(address).and_then(|socket| {
            socket.set_tcp_user_timeout((!others.is_empty()).then_some(PATIENCE))?;
            self.register(id, socket, Counted::own())
        });
        match opened {
            Ok(endpoint) => {
                self.attempts.borrow_mut().push(id);
                Ok(Endpoint::Trying(endpoint.into(), attempt))
            }
            Err(error) if others.is_empty() => Err(error),
            Err(_) => self.try_each(id, name, others),
        }
    }

    /// Before each turn. Takes the events of failed attempts out of `ready`, and returns one for each connection that has failed for good.
    pub(super) fn follow_dialling(&self, ready: &mut Vec<rustix::event::epoll::Event>) -> Vec<Event> {
        let (mut failures, have_news) = (Vec::new(), &self.lookups.have_news);
        let mut fail = |id, error| {
            failures.push(Event::HungUp(id));
            Endpoint::Failed(error)
        };
        for id in self.attempts.take() {
            let mut sockets = self.sockets.borrow_mut();
            let Some(place @ Endpoint::Trying(..)) = sockets.get_mut(id) else { continue };
            let Some(event) = ready.iter().position(|event| event.data.u64() == id as u64) else {
                // Its id may have been listed for an earlier socket too.
                self.attempts.borrow_mut().retain(|&other| other != id);
                self.attempts.borrow_mut().push(id);
                continue;
            };
            let Endpoint::Trying(open, mut attempt) =
                std::mem::replace(place, Endpoint::AwaitingLookup(String::new()))
            else {
                unreachable!("it was just seen")
            };
            let Endpoint::Open { socket, .. } = &*open else { unreachable!("an attempt has a socket") };
            *place = match socket
                .take_error()
                .unwrap_or_else(Some)
                .map_or_else(|| socket.set_tcp_user_timeout(None), Err)
            {
                Ok(()) => {
                    attempt.address = None;
                    *open
                }
                Err(error) => {
                    ready.remove(event);
                    let next = if attempt.others.is_empty() {
                        Err(error)
                    } else {
                        self.try_each(id, &attempt.name, &attempt.others)
                    };
                    next.unwrap_or_else(|error| fail(id, error))
                }
            };
        }
        if have_news.load(Ordering::SeqCst) {
            have_news.store(false, Ordering::SeqCst);
            for (id, endpoint) in self.sockets.borrow_mut().iter_mut() {
                if let Endpoint::AwaitingLookup(name) = endpoint {
                    *endpoint = self.dial(id, name).unwrap_or_else(|error| fail(id, error));
                }
            }
        }
        failures
    }
}

fn begin(address: SocketAddr) -> io::Result<Socket> {
    let socket = socket_for(address)?;
    socket.set_nonblocking(true)?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(rustix::io::Errno::INPROGRESS.raw_os_error()) => {
            Err(error)
        }
        _ => Ok(socket),
    }
}
