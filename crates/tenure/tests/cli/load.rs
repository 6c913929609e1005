//! Clients that keep counting while an operator works.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tenure_fleet::{Client, ClientOptions, Reply};

use crate::support::eventually;

const CLIENTS: usize = 4;
const KEYS_EACH: usize = 16;

struct Shared {
    nodes: Vec<SocketAddr>,
    options: Mutex<ClientOptions>,
    stopped: AtomicBool,
    /// How often each client has been through all its keys.
    rounds: [AtomicUsize; CLIENTS],
}

/// Each client increments its own keys, and panics if a counter ever lacks an acknowledged increment. It
/// reconnects at every redirection, so logins and handshakes go on all the time.
pub struct Load {
    shared: Arc<Shared>,
    clients: Vec<JoinHandle<Vec<String>>>,
}

impl Load {
    pub fn start(nodes: Vec<SocketAddr>, options: ClientOptions) -> Load {
        let (stopped, rounds) = Default::default();
        let shared = Arc::new(Shared { nodes, options: Mutex::new(options), stopped, rounds });
        let start = |number| {
            let shared = shared.clone();
            thread::spawn(move || Counter { shared, connection: None, failures: Vec::new() }.run(number))
        };
        Load { clients: (0..CLIENTS).map(start).collect(), shared }
    }

    pub fn use_password(&self, password: &str) {
        self.shared.options.lock().unwrap().password = Some(password.to_owned());
    }

    /// Returns once every key has been incremented, and so checked, since the call.
    #[track_caller]
    pub fn see_progress(&self) {
        for (rounds, client) in self.shared.rounds.iter().zip(&self.clients) {
            let goal = rounds.load(Ordering::SeqCst) + 2;
            eventually("the load to advance", || {
                assert!(!client.is_finished(), "a client saw a wrong answer");
                (rounds.load(Ordering::SeqCst) >= goal).then_some(())
            });
        }
    }

    /// Returns why connections failed, if any did.
    pub fn finish(mut self) -> Vec<String> {
        self.see_progress();
        self.shared.stopped.store(true, Ordering::SeqCst);
        self.clients.drain(..).flat_map(|client| client.join().unwrap()).collect()
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.stopped.store(true, Ordering::SeqCst);
    }
}

struct Counter {
    shared: Arc<Shared>,
    connection: Option<Client>,
    failures: Vec<String>,
}

impl Counter {
    fn run(mut self, number: usize) -> Vec<String> {
        // Each key's last answer, and how many increments of unknown outcome may still be added to it.
        let mut counts = [(0, 0); KEYS_EACH];
        while !self.shared.stopped.load(Ordering::SeqCst) {
            for (key, (last, unknown)) in counts.iter_mut().enumerate() {
                let key = format!("counter {number} {key}");
                let count = eventually("an answer", || self.increment(&key, unknown));
                assert!((*last + 1..=*last + 1 + *unknown).contains(&count), "{key}: {count} after {last}");
                (*last, *unknown) = (count, *unknown - (count - *last - 1));
            }
            self.shared.rounds[number].fetch_add(1, Ordering::SeqCst);
            thread::sleep(Duration::from_millis(5));
        }
        self.failures
    }

    fn increment(&mut self, key: &str, unknown: &mut i64) -> Option<i64> {
        let mut node = self.shared.nodes[self.failures.len() % self.shared.nodes.len()];
        for _ in 0..self.shared.nodes.len() {
            let mut client = self.connection.take().or_else(|| self.connect(node))?;
            match client.call(&["INCR", key]) {
                Ok(Reply::Integer(count)) => {
                    self.connection = Some(client);
                    return Some(count);
                }
                Ok(Reply::Error(error)) => match error.split(' ').collect::<Vec<_>>()[..] {
                    ["MOVED", _, owner] => node = owner.parse().unwrap(),
                    ["TRYAGAIN" | "CLUSTERDOWN", ..] => return None,
                    _ => panic!("{key}: {error}"),
                },
                Ok(reply) => panic!("{key}: {reply:?}"),
                Err(error) => {
                    self.failures.push(format!("{error:#}"));
                    *unknown += 1;
                    return None;
                }
            }
        }
        None
    }

    fn connect(&mut self, node: SocketAddr) -> Option<Client> {
        let options = self.shared.options.lock().unwrap().clone();
        Client::connect_with(node, &options).map_err(|error| self.failures.push(format!("{error:#}"))).ok()
    }
}
