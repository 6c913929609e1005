//! Host names, looked up without holding up a serving thread. A name's first use is told to come back. Later uses
//! get the last answer at once, and renew it in the background if it is old. A renewal that fails changes
//! nothing, so an outage of the name service does not become the store's.
//!
//! S223: a name may have several addresses, of which any may be dead. The one that failed last is tried last.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

use crate::WakeHandle;

const FRESH_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Name {
    /// `None` until the first lookup ends.
    answer: Option<(Result<Vec<SocketAddr>, String>, Instant)>,
    /// Those of its addresses that have not connected, the latest last.
    failed: Vec<SocketAddr>,
    is_being_looked_up: bool,
    /// Rung when the first lookup ends.
    waiting: Vec<Arc<dyn WakeHandle>>,
}

fn names() -> MutexGuard<'static, BTreeMap<String, Name>> {
    static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());
    NAMES.lock().expect("no thread panics while it holds the names")
}

/// Never waits for the name service. After `None`, `answered` is rung when it is worth asking again. There is at least one
/// address, and they are in the order in which to try them.
pub(crate) fn resolve(
    text: &str,
    answered: &Arc<impl WakeHandle + 'static>,
) -> io::Result<Option<Vec<SocketAddr>>> {
    if let Ok(address) = text.parse() {
        return Ok(Some(vec![address]));
    }
    let mut names = names();
    let name = names.entry(text.to_owned()).or_default();
    let is_fresh = name.answer.as_ref().is_some_and(|(_, received)| received.elapsed() <= FRESH_FOR);
    if !is_fresh && !name.is_being_looked_up {
        let text = text.to_owned();
        thread::Builder::new().name("lookup".into()).spawn(move || look_up(&text))?;
        name.is_being_looked_up = true;
    }
    let answered: Arc<dyn WakeHandle> = answered.clone();
    if name.answer.is_none() && !name.waiting.iter().any(|waiting| Arc::ptr_eq(waiting, &answered)) {
        name.waiting.push(answered);
    }
    let Some((answer, _)) = &name.answer else { return Ok(None) };
    let mut addresses = answer.clone().map_err(io::Error::other)?;
    addresses.sort_by_key(|address| name.failed.iter().position(|failed| failed == address));
    Ok(Some(addresses))
}

pub(crate) fn note_failure(text: &str, address: SocketAddr) {
    if let Some(Name { failed, answer: Some((Ok(all), _)), .. }) = names().get_mut(text) {
        failed.retain(|other| *other != address && all.contains(other));
        failed.push(address);
    }
}

struct Nobody;

impl WakeHandle for Nobody {
    fn ring(&self) {}
}

/// Never waits for the name service, so a name's first use gives `None`. Of several addresses it is always the same.
pub fn last_resolved(text: &str) -> Option<SocketAddr> {
    resolve(text, &Arc::new(Nobody)).ok()??.into_iter().min()
}

/// Waits for the name service, so it is not for a thread that is serving. Later connections use its answer.
pub fn look_up(text: &str) -> io::Result<SocketAddr> {
    let found = text.to_socket_addrs().map_err(|error| error.to_string());
    let found = found.map(Vec::from_iter).and_then(|mut all| {
        all.sort_by_key(SocketAddr::is_ipv6);
        if all.is_empty() { Err("the name has no address".into()) } else { Ok(all) }
    });
    let mut names = names();
    let name = names.entry(text.to_owned()).or_default();
    let found = found.or_else(|error| name.answer.take().and_then(|(old, _)| old.ok()).ok_or(error));
    (name.answer, name.is_being_looked_up) = (Some((found.clone(), Instant::now())), false);
    name.waiting.drain(..).for_each(|waiting| waiting.ring());
    found.map(|all| all[0]).map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::net::TcpListener;

    use bytes::BytesMut;

    use super::*;
    use crate::os::block_on;
    use crate::{Stream, timeout};

    fn known(name: &str) -> SocketAddr {
        resolve(name, &Arc::new(Nobody)).unwrap().unwrap()[0]
    }

    fn remember(name: &str, addresses: &[SocketAddr]) {
        names().insert(
            name.into(),
            Name { answer: Some((Ok(addresses.into()), Instant::now())), ..Name::default() },
        );
    }

    #[test]
    fn a_thread_goes_on_while_the_name_service_is_silent_and_connects_when_it_answers() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let name = format!("localhost:{}", listener.local_addr().unwrap().port());
        names().insert(name.clone(), Name { is_being_looked_up: true, ..Name::default() });
        let test = async move {
            let (stream, mut input) = (Stream::connect(&name).unwrap(), BytesMut::with_capacity(8));
            drop(Stream::connect(&name).unwrap());
            assert!(timeout(Duration::from_millis(50), stream.write_all(b"?")).await.is_none());
            thread::spawn(move || {
                look_up(&name).unwrap();
                listener.accept().unwrap().0.write_all(b"hello").unwrap();
            });
            timeout(Duration::from_secs(60), stream.read(&mut input)).await.unwrap().unwrap();
            input
        };
        assert_eq!(block_on(test).unwrap(), "hello");
    }

    #[test]
    fn every_address_of_a_name_is_tried_and_the_live_one_is_then_first() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let live = listener.local_addr().unwrap();
        // Its queue is full, so it drops what comes, as a dead machine would.
        let silent = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        let [refusing, dropping] = [2, 3].map(|host| SocketAddr::from(([127, 0, 0, host], live.port())));
        silent.bind(&dropping.into()).and_then(|()| silent.listen(0)).unwrap();
        let _queued = std::net::TcpStream::connect(dropping).unwrap();
        let (name, dead_name) = ("three addresses", "one refuses");
        remember(name, &[refusing, dropping, live]);
        remember(dead_name, &[refusing, refusing]);
        let test = async move {
            let [stream, dead] = [name, dead_name].map(|name| Stream::connect(name).unwrap());
            timeout(Duration::from_secs(60), stream.write_all(b"?")).await.unwrap().unwrap();
            let error = timeout(Duration::from_secs(60), dead.write_all(b"?")).await.unwrap().unwrap_err();
            (stream.ends().unwrap().remote, error.kind())
        };
        assert_eq!(block_on(test).unwrap(), (live, io::ErrorKind::ConnectionRefused));
        assert_eq!((known(name), last_resolved(name)), (live, Some(live)));
    }

    #[test]
    fn an_address_that_was_given_up_on_is_tried_last() {
        let (name, addresses) = ("given up", ["127.0.0.2:1", "127.0.0.3:1"].map(|it| it.parse().unwrap()));
        remember(name, &addresses);
        block_on(async move { drop(Stream::connect(name)) }).unwrap();
        assert_eq!(known(name), addresses[1]);
    }

    #[test]
    fn a_failed_first_lookup_fails_the_connection() {
        let test = async {
            let stream = Stream::connect("no port").unwrap();
            timeout(Duration::from_secs(60), stream.write_all(b"?")).await.unwrap().unwrap_err()
        };
        assert!(block_on(test).unwrap().to_string().contains("invalid socket address"));
    }

    #[test]
    fn an_old_answer_is_used_while_it_is_renewed() {
        let (name, old) = ("localhost:1", "127.0.0.9:1".parse().unwrap());
        remember(name, &[old]);
        thread::sleep(FRESH_FOR * 2);
        assert_eq!(known(name), old);
        let renewed = (0..3000).any(|_| {
            thread::sleep(Duration::from_millis(10));
            known(name) != old
        });
        assert!(renewed);
    }

    #[test]
    fn a_failed_renewal_keeps_the_last_address() {
        let (name, old) = ("a name with no port", "127.0.0.9:1".parse().unwrap());
        assert!(look_up(name).is_err());
        remember(name, &[old]);
        assert_eq!(look_up(name).unwrap(), old);
        assert_eq!(known(name), old);
    }
}
