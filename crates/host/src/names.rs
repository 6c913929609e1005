//! Host names, looked up without holding up a serving thread: only a name's first use waits. Later uses
//! get the last answer at once, and renew it in the background if it is old. A renewal that fails changes
//! nothing, so an outage of the name service does not become the store's.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant};

const FRESH_FOR: Duration = Duration::from_millis(500);

struct Answer {
    address: Result<SocketAddr, String>,
    /// `None` while it is being renewed.
    received: Option<Instant>,
}

fn answers() -> MutexGuard<'static, BTreeMap<String, Answer>> {
    static ANSWERS: Mutex<BTreeMap<String, Answer>> = Mutex::new(BTreeMap::new());
    ANSWERS.lock().expect("no thread panics while it holds the names")
}

pub(crate) fn resolve(name: &str) -> io::Result<SocketAddr> {
    if let Ok(address) = name.parse() {
        return Ok(address);
    }
    let known = answers().get_mut(name).map(|answer| {
        if answer.received.take_if(|received| received.elapsed() > FRESH_FOR).is_some() {
            let name = name.to_owned();
            thread::spawn(move || look_up(&name));
        }
        answer.address.clone()
    });
    known.unwrap_or_else(|| look_up(name)).map_err(io::Error::other)
}

fn look_up(name: &str) -> Result<SocketAddr, String> {
    let found = name.to_socket_addrs().map_err(|error| error.to_string());
    let address =
        found.and_then(|all| all.min_by_key(SocketAddr::is_ipv6).ok_or("the name has no address".into()));
    let mut answers = answers();
    let address =
        address.or_else(|error| answers.get(name).and_then(|old| old.address.clone().ok()).ok_or(error));
    answers.insert(name.to_owned(), Answer { address: address.clone(), received: Some(Instant::now()) });
    address
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_answer_is_used_while_it_is_renewed() {
        let (name, old) = ("localhost:1", "127.0.0.9:1".parse().unwrap());
        answers().insert(name.into(), Answer { address: Ok(old), received: Some(Instant::now()) });
        thread::sleep(FRESH_FOR * 2);
        assert_eq!(resolve(name).unwrap(), old);
        let renewed = (0..3000).any(|_| {
            thread::sleep(Duration::from_millis(10));
            resolve(name).unwrap() != old
        });
        assert!(renewed);
    }

    #[test]
    fn a_failed_renewal_keeps_the_last_address() {
        let (name, old) = ("a name with no port", "127.0.0.9:1".parse().unwrap());
        assert!(resolve(name).is_err());
        answers().insert(name.into(), Answer { address: Ok(old), received: None });
        assert_eq!(look_up(name), Ok(old));
        assert_eq!(resolve(name).unwrap(), old);
    }
}
