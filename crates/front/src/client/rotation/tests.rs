//! A worker that takes one request in each unit of time, and clients that send at a rate or keep a window full.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use super::{Rotation, Visited};

const REQUESTS_PER_VISIT: usize = 128;
const SOCKET_EFFORT: u64 = 3;
const SECOND: u64 = 380_000;
const LATE: u64 = 16 << 10;

#[derive(Clone, Copy)]
enum Habit {
    /// This share of the worker's capacity, whatever becomes of it.
    Sends(f64),
    KeepsUnanswered(usize),
}

#[derive(Default)]
struct Client {
    effort: Cell<u64>,
    /// When each request that is still to be taken was sent.
    sent: RefCell<VecDeque<u64>>,
    count: Cell<u64>,
    is_waiting: Cell<bool>,
    waits: RefCell<Vec<u64>>,
}

impl Visited for Client {
    fn effort(&self) -> &Cell<u64> {
        &self.effort
    }
}

struct Worker {
    rotation: Rotation<Client>,
    clients: Vec<(Habit, Rc<Client>)>,
    time: u64,
}

impl Worker {
    fn new(habits: &[(usize, Habit)]) -> Worker {
        let clients =
            habits.iter().flat_map(|&(count, habit)| (0..count).map(move |_| (habit, Rc::default())));
        Worker { rotation: Rotation::new(false), clients: clients.collect(), time: 0 }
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
                }
                Habit::KeepsUnanswered(window) => sent.resize(window, self.time),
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
        client.is_waiting.set(!sent.is_empty());
        drop(sent);
        if client.is_waiting.get() {
            self.rotation.add(client.clone());
        }
        self.rotation.note_visit(&client, SOCKET_EFFORT + taken as u64);
        SOCKET_EFFORT + taken as u64
    }

    fn longest_wait(&self, clients: std::ops::Range<usize>) -> u64 {
        let longest =
            |(_, client): &(_, Rc<Client>)| *client.waits.borrow().iter().max().expect("it is served");
        self.clients[clients].iter().map(longest).max().unwrap()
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
