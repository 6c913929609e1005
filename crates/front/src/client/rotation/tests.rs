//! A worker that takes one request in each unit of time, and clients that send at a rate or keep a window full.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use super::{LATE, Rotation, Standing, Visited};

const REQUESTS_PER_VISIT: usize = 128;
const REQUEST_BYTES: u64 = 130;
const SOCKET_EFFORT: u64 = 3;
const SECOND: u64 = 380_000;

#[derive(Clone, Copy)]
enum Habit {
    /// This share of the worker's capacity, whatever becomes of it.
    Sends(f64),
    KeepsUnanswered(usize),
    AwaitsPipelinesOf(usize),
}

#[derive(Default)]
struct Client {
    standing: Standing,
    /// When each request that is still to be taken was sent.
    sent: RefCell<VecDeque<u64>>,
    count: Cell<u64>,
    taken: Cell<u64>,
    is_waiting: Cell<bool>,
    waits: RefCell<Vec<u64>>,
}

impl Visited for Client {
    fn standing(&self) -> &Standing {
        &self.standing
    }

    fn has_requests_left(&self) -> bool {
        self.is_waiting.get()
    }

    fn would_queue_further_on(&self) -> bool {
        false
    }

    fn taken_bytes(&self) -> u64 {
        self.taken.get() * REQUEST_BYTES
    }

    fn arrived_bytes(&self) -> u64 {
        self.taken_bytes() + self.sent.borrow().len() as u64 * REQUEST_BYTES
    }
}

struct Worker {
    rotation: Rotation<Client>,
    clients: Vec<(Habit, Rc<Client>)>,
    time: u64,
    /// How much of its own sending each client can queue.
    queue_seconds: f64,
}

impl Worker {
    fn new(habits: &[(usize, Habit)]) -> Worker {
        let clients =
            habits.iter().flat_map(|&(count, habit)| (0..count).map(move |_| (habit, Rc::default())));
        Worker {
            rotation: Rotation::new(false),
            clients: clients.collect(),
            time: 0,
            queue_seconds: f64::INFINITY,
        }
    }

    /// Keeps only the waits of this spell.
    fn run(&mut self, seconds: u64) {
        let (began, mut next_poll) = (self.time, 0);
        for (_, client) in &self.clients {
            client.waits.take();
            client.count.set(0);
        }
        while self.time < began + seconds * SECOND {
            if self.time >= next_poll {
                self.poll(began);
                next_poll = self.time + 512;
            }
            self.time = self.rotation.next().map_or(next_poll, |client| self.time + self.visit(client));
        }
    }

    fn poll(&self, began: u64) {
        for (habit, client) in &self.clients {
            let sent = &mut *client.sent.borrow_mut();
            match *habit {
                Habit::Sends(share) => {
                    let due = ((self.time - began) as f64 * share) as u64;
                    sent.extend((client.count.replace(due)..due).map(|_| self.time));
                    // It drops what does not fit in its queue.
                    sent.truncate((self.queue_seconds * SECOND as f64 * share) as usize);
                }
                Habit::AwaitsPipelinesOf(_) if !sent.is_empty() => {}
                Habit::KeepsUnanswered(window) | Habit::AwaitsPipelinesOf(window) => {
                    sent.resize(window, self.time)
                }
            }
            if !sent.is_empty() && !client.is_waiting.replace(true) {
                self.rotation.add(client.clone());
            }
        }
    }

    fn visit(&self, client: Rc<Client>) -> u64 {
        let mut sent = client.sent.borrow_mut();
        let taken = sent.len().min(REQUESTS_PER_VISIT);
        client.waits.borrow_mut().extend(sent.drain(..taken).map(|then| self.time - then));
        client.taken.update(|all| all + taken as u64);
        client.is_waiting.set(!sent.is_empty());
        drop(sent);
        if client.is_waiting.get() {
            self.rotation.add(client.clone());
        }
        self.rotation.note_visit(&client, SOCKET_EFFORT + taken as u64);
        SOCKET_EFFORT + taken as u64
    }

    /// Of the capacity, in the next five seconds. Every client must be served in them.
    fn prompt_share(&mut self) -> f64 {
        self.run(5);
        assert!(self.clients.iter().all(|(_, client)| !client.waits.borrow().is_empty()));
        self.taken_within(SECOND / 10) as f64 / (5 * SECOND) as f64
    }

    fn recovers_within(&mut self, seconds: u64) {
        let clients = self.clients.len();
        self.clients.iter_mut().for_each(|(habit, _)| *habit = Habit::Sends(0.2 / clients as f64));
        self.run(seconds);
        self.run(1);
        assert!(self.longest_wait(0..clients) < LATE);
    }

    fn taken_within(&self, limit: u64) -> u64 {
        let prompt = |client: &Client| client.waits.borrow().iter().filter(|&&wait| wait <= limit).count();
        self.clients.iter().map(|(_, client)| prompt(client) as u64).sum()
    }

    fn longest_wait(&self, clients: std::ops::Range<usize>) -> u64 {
        let longest =
            |(_, client): &(_, Rc<Client>)| *client.waits.borrow().iter().max().expect("it is served");
        self.clients[clients].iter().map(longest).max().unwrap()
    }
}

/// Clients, what they send in capacities, and the least share of the capacity that must be prompt.
const CASES: [(usize, f64, f64); 5] =
    [(14, 1.2, 0.8), (14, 2.0, 0.7), (100, 2.0, 0.8), (100, 4.0, 0.7), (1000, 2.0, 0.7)];

#[test]
fn under_overload_most_of_the_capacity_is_prompt_and_all_recover_afterwards() {
    for (clients, overload, least) in CASES {
        let mut worker = Worker::new(&[(clients, Habit::Sends(overload / clients as f64))]);
        worker.queue_seconds = 2.0;
        worker.run(20);
        let prompt = worker.prompt_share();
        assert!(prompt >= least, "{clients} clients at {overload} times the capacity: {prompt:.2}");
        worker.recovers_within(15);
    }
}

#[test]
fn most_is_prompt_after_ten_seconds_though_clients_drop_nothing() {
    for (clients, overload, least) in CASES {
        let mut worker = Worker::new(&[(clients, Habit::Sends(overload / clients as f64))]);
        worker.run(10);
        let prompt = worker.prompt_share();
        assert!(prompt >= least, "{clients} clients at {overload} times the capacity: {prompt:.2}");
    }
}

#[test]
fn clients_that_drop_nothing_recover_too() {
    for (clients, overload, _) in CASES {
        let mut worker = Worker::new(&[(clients, Habit::Sends(overload / clients as f64))]);
        worker.run(10);
        worker.prompt_share();
        worker.recovers_within(25 * (overload - 0.8) as u64 + 10);
    }
}

#[test]
fn clients_that_await_their_answers_are_served_alike() {
    for (clients, window) in [(14, 512), (14, 5000), (1000, 64), (5000, 1)] {
        let mut worker = Worker::new(&[(clients, Habit::KeepsUnanswered(window))]);
        worker.run(3);
        let (longest, round) =
            (worker.longest_wait(0..clients), clients as u64 * (window as u64 + SOCKET_EFFORT));
        assert!(longest <= round * 3 / 2, "{clients} windows of {window}: {longest}");
    }
}

/// Such a window looks like a backlog, and until all are deferred the first to be get little.
#[test]
fn deep_windows_wait_three_rounds_at_most_once_all_are_deferred() {
    let mut worker = Worker::new(&[(14, Habit::KeepsUnanswered(5000))]);
    worker.run(10);
    worker.run(3);
    let longest = worker.longest_wait(0..14);
    assert!(longest <= 3 * 14 * (5000 + SOCKET_EFFORT), "{longest}");
}

#[test]
fn a_light_client_does_not_wait_for_a_round_of_heavy_ones() {
    for heavy in [Habit::KeepsUnanswered(64), Habit::Sends(0.002)] {
        let mut worker = Worker::new(&[(1, Habit::KeepsUnanswered(1)), (1000, heavy)]);
        worker.run(3);
        assert!(worker.longest_wait(0..1) < LATE, "{}", worker.longest_wait(0..1));
    }
}

#[test]
fn light_clients_do_not_shut_a_heavy_one_out() {
    let mut worker = Worker::new(&[(20, Habit::KeepsUnanswered(128)), (2000, Habit::KeepsUnanswered(1))]);
    worker.run(2);
    assert!(worker.longest_wait(0..20) < 2 * LATE, "{}", worker.longest_wait(0..20));
}

#[test]
fn no_pipeline_is_deferred_that_would_be_answered_within_seconds() {
    let mut worker =
        Worker::new(&[(2, Habit::AwaitsPipelinesOf(10_000)), (150, Habit::AwaitsPipelinesOf(3000))]);
    worker.run(20);
    assert!(worker.rotation.deferrals() == 0 && worker.longest_wait(0..152) < 5 * SECOND);
}
