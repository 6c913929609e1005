//! One thread's event loop.
//!
//! Each node has its own queues and connections, so a node that is slow or frozen delays only its own keys.
//! As in real clients, reads and writes share those in arrival order, and nothing is held back to make a batch.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};

use super::connection::Connection;
use super::exchange::Exchange;
use super::{Context, Incidents, Next, NodeIndex, Request, SlotMap, Source};
use crate::history::{Kind, MILLISECOND, Micros, SECOND};

const TIMER: Token = Token(usize::MAX);
const CHORE_INTERVAL: Micros = 5 * MILLISECOND;
const RECONNECT_PAUSE: Micros = 20 * MILLISECOND;
/// After this much silence the map is fetched again, and a node that has left it is abandoned.
const SUSPICIOUS_SILENCE: Micros = 100 * MILLISECOND;
/// A shorter wait is spent polling, because waking from sleep takes about as long.
const SHORTEST_SLEEP: Micros = 20;
/// On one machine the server that replies pays for waking the generator, which a real client would not cost it.
const POLLING: Micros = 100;
/// A generator that has fallen behind still reads its replies this often.
const REQUESTS_PER_TURN: usize = 1024;

const LANES_PER_NODE: usize = 2;
const TIMED_LANE: usize = 0;
const STRAY_LANE: usize = 1;

/// One node's timed requests, or its stray reads.
#[derive(Default)]
struct Lane {
    unsent: VecDeque<Request>,
    /// A connection's place never changes, because it is part of its token.
    connections: Vec<Option<Connection>>,
    reconnect_at: Micros,
    is_ready: bool,
    /// Since the last chores.
    replies: u64,
}

struct Engine<'a, S> {
    context: Context<'a>,
    thread: usize,
    exchange: Exchange<'a, S>,
    poll: Poll,
    timer: OwnedFd,
    timer_set_for: Micros,
    lanes: Vec<Lane>,
    /// The lanes that may be able to send.
    ready: Vec<usize>,
    map: Arc<SlotMap>,
    /// Requests taken from the source, and how many of those have been reported as ended.
    taken: u64,
    reported: u64,
}

/// Runs `source` until it has finished and all its requests have ended, or the run is stopped.
pub fn run<S: Source>(context: Context<'_>, thread: usize, source: S) -> io::Result<(S, Incidents)> {
    let poll = Poll::new()?;
    let timer = rustix::time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
    poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
    let map = context.topology.map(thread);
    let exchange = Exchange::new(context, thread, source, map.owners.clone());
    let (lanes, ready) = (Vec::new(), Vec::new());
    let mut engine = Engine {
        context,
        thread,
        exchange,
        poll,
        timer,
        timer_set_for: 0,
        lanes,
        ready,
        map,
        taken: 0,
        reported: 0,
    };
    engine.run()?;
    Ok((engine.exchange.source, engine.exchange.incidents))
}

impl<S: Source> Engine<'_, S> {
    fn run(&mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(1024);
        let mut next_chores = 0;
        let mut next_due = Some(0);
        while (next_due.is_some() || self.exchange.outstanding > 0) && !self.context.topology.is_stopped() {
            let now = self.context.clock.now();
            if now >= next_chores {
                self.do_chores(now);
                next_chores = now + CHORE_INTERVAL;
            }
            self.route_retries(now);
            if next_due.is_some() {
                next_due = self.take_requests(now);
            }
            while let Some(lane) = self.ready.pop() {
                self.send(lane)?;
            }

            let next_retry = self.exchange.retries.peek().map_or(Micros::MAX, |retry| retry.0.0);
            let next_request = next_due.unwrap_or(Micros::MAX);
            self.wait(&mut events, next_request.min(next_retry).min(next_chores))?;
            for event in events.iter().filter(|event| event.token() != TIMER) {
                self.handle(event);
            }
        }
        self.do_chores(self.context.clock.now());
        Ok(())
    }

    /// Returns when the next request is due, unless the source has finished.
    fn take_requests(&mut self, now: Micros) -> Option<Micros> {
        for _ in 0..REQUESTS_PER_TURN {
            let (kind, key, due) = match self.exchange.source.next(now, self.exchange.outstanding) {
                Next::Request { kind, key, due } => (kind, key, due),
                Next::WaitUntil(due) => return Some(due),
                Next::Finished => return None,
            };
            let slot = self.context.keys.name(key).slot();
            let request = Request { due, key, slot, kind, redirects: 0, asking: false, retried: false };
            if kind == Kind::StrayRead {
                let node = crate::load::scramble(self.taken) as usize % self.context.topology.node_count();
                self.enqueue(request, node as NodeIndex);
                continue;
            }
            self.taken += 1;
            self.exchange.outstanding += 1;
            let late = now > due + MILLISECOND;
            self.exchange.incidents.generated_late += u64::from(late);
            self.route(request, None, now);
        }
        Some(now)
    }

    fn route_retries(&mut self, now: Micros) {
        while let Some(&Reverse((_, request, node))) =
            self.exchange.retries.peek().filter(|retry| retry.0.0 <= now)
        {
            self.exchange.retries.pop();
            self.route(Request { retried: true, ..request }, node, now);
        }
    }

    fn route(&mut self, request: Request, node: Option<NodeIndex>, now: Micros) {
        // A request that is only just overdue gets one more try, so that it fails with the node's own reason.
        if self.exchange.is_overdue(&request, now.saturating_sub(SUSPICIOUS_SILENCE)) {
            self.exchange.give_up(request, now);
        } else {
            self.enqueue(request, node.unwrap_or(self.exchange.owners[usize::from(request.slot)]));
        }
    }

    fn enqueue(&mut self, request: Request, node: NodeIndex) {
        let lane = if request.kind == Kind::StrayRead { STRAY_LANE } else { TIMED_LANE };
        let lane = usize::from(node) * LANES_PER_NODE + lane;
        if lane >= self.lanes.len() {
            self.lanes.resize_with(lane + 1, Lane::default);
        }
        self.lanes[lane].unsent.push_back(request);
        self.mark_ready(lane);
    }

    fn mark_ready(&mut self, index: usize) {
        let lane = &mut self.lanes[index];
        if !lane.is_ready && !lane.unsent.is_empty() {
            lane.is_ready = true;
            self.ready.push(index);
        }
    }

    fn send(&mut self, index: usize) -> io::Result<()> {
        let depth = if index % LANES_PER_NODE == STRAY_LANE { usize::MAX } else { self.context.tuning.depth };
        let now = self.context.clock.now();
        self.lanes[index].is_ready = false;
        for place in 0..self.lanes[index].connections.len() {
            let lane = &mut self.lanes[index];
            let Some(connection) = &mut lane.connections[place] else { continue };
            let mut flushed = Ok(());
            while flushed.is_ok() && connection.has_room(depth) && !lane.unsent.is_empty() {
                while connection.has_room(depth)
                    && let Some(request) = lane.unsent.pop_front()
                {
                    self.exchange.send(request, connection, now);
                }
                flushed = connection.flush();
            }
            if flushed.is_err() {
                self.close(index, place);
            }
            if self.lanes[index].unsent.is_empty() {
                return Ok(());
            }
        }
        self.connect(index, now)
    }

    /// Opens one more connection, if the lane may have one and is not opening one already.
    fn connect(&mut self, index: usize, now: Micros) -> io::Result<()> {
        let Context { topology, tuning, .. } = self.context;
        let lane = &mut self.lanes[index];
        let place = lane.connections.iter().position(Option::is_none).unwrap_or(lane.connections.len());
        if place >= tuning.connections
            || now < lane.reconnect_at
            || lane.connections.iter().flatten().any(|connection| !connection.established)
        {
            return Ok(());
        }
        if place == lane.connections.len() {
            lane.connections.push(None);
        }
        let options = topology.options(self.thread);
        let (address, token) = (topology.address(node_of(index)), Token(index << 16 | place));
        match Connection::open(address, options, self.poll.registry(), token, now) {
            Ok(connection) => lane.connections[place] = Some(connection),
            Err(error) if is_the_nodes_fault(&error) => self.close(index, place),
            Err(error) => return Err(error),
        }
        Ok(())
    }

    fn wait(&mut self, events: &mut Events, until: Micros) -> io::Result<()> {
        let stop_polling = until.min(self.context.clock.now() + POLLING);
        while self.exchange.outstanding > 0 && self.context.clock.now() < stop_polling {
            self.look(events, Some(Duration::ZERO))?;
            if !events.is_empty() {
                return Ok(());
            }
            std::thread::yield_now();
        }
        let sleep = until.saturating_sub(self.context.clock.now());
        // The poll's own time-out counts in milliseconds.
        if sleep >= SHORTEST_SLEEP && until != self.timer_set_for {
            let it_value =
                Timespec { tv_sec: (sleep / SECOND) as i64, tv_nsec: (sleep % SECOND * 1000) as i64 };
            let setting = Itimerspec { it_value, it_interval: Timespec::default() };
            rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
            self.timer_set_for = until;
        }
        self.look(events, (sleep < SHORTEST_SLEEP).then_some(Duration::ZERO))
    }

    fn look(&mut self, events: &mut Events, patience: Option<Duration>) -> io::Result<()> {
        match self.poll.poll(events, patience) {
            Err(error) if error.kind() == ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    fn handle(&mut self, event: &mio::event::Event) {
        let (index, place) = (event.token().0 >> 16, event.token().0 & 0xffff);
        let Lane { connections, replies, .. } = &mut self.lanes[index];
        let Some(connection) = &mut connections[place] else { return };
        if !connection.established {
            connection.establish(self.context.clock.now());
        }
        let mut result = Ok(());
        if event.is_readable() {
            result = connection.receive(self.context.clock, |attempt, reply, now| {
                *replies += 1;
                self.exchange.answered(attempt, reply, node_of(index), now);
            });
        }
        if let Err(error) = &result
            && error.kind() == ErrorKind::InvalidData
        {
            self.exchange.incidents.add_error(&error.to_string(), 1);
        }
        if result.and_then(|()| connection.flush()).is_err() || event.is_read_closed() || event.is_error() {
            self.close(index, place);
        }
        self.mark_ready(index);
    }

    fn close(&mut self, index: usize, place: usize) {
        let now = self.context.clock.now();
        let lane = &mut self.lanes[index];
        lane.reconnect_at = now + RECONNECT_PAUSE;
        let mut attempts =
            lane.connections[place].take().into_iter().flat_map(Connection::into_attempts).peekable();
        if index % LANES_PER_NODE != STRAY_LANE {
            self.exchange.map_in_doubt = true;
            self.exchange.incidents.connections_lost += u64::from(attempts.peek().is_some());
        } else {
            lane.unsent.clear();
        }
        attempts.for_each(|attempt| self.exchange.unanswered(attempt, node_of(index), now));
    }

    fn do_chores(&mut self, now: Micros) {
        let topology = self.context.topology;
        let map = topology.map(self.thread);
        let remapped = !Arc::ptr_eq(&map, &self.map) && map.owners != self.exchange.owners;
        if remapped {
            self.exchange.owners.copy_from_slice(&map.owners);
        }
        self.map = map;
        for index in 0..self.lanes.len() {
            if index % LANES_PER_NODE != STRAY_LANE {
                topology.count_replies(node_of(index), std::mem::take(&mut self.lanes[index].replies));
                if remapped {
                    for _ in 0..self.lanes[index].unsent.len() {
                        let Some(request) = self.lanes[index].unsent.pop_front() else { break };
                        self.route(Request { asking: false, ..request }, None, now);
                    }
                }
            }
            while let Some(request) =
                self.lanes[index].unsent.pop_front_if(|request| self.exchange.is_overdue(request, now))
            {
                self.exchange.give_up(request, now);
            }
            self.close_silent_connections(index, now);
            self.mark_ready(index);
        }
        if std::mem::take(&mut self.exchange.map_in_doubt) {
            topology.doubt_map(self.thread);
        }
        let ended = self.taken - self.exchange.outstanding as u64;
        self.context.ended.fetch_add(ended - std::mem::replace(&mut self.reported, ended), Relaxed);
    }

    fn close_silent_connections(&mut self, index: usize, now: Micros) {
        let Context { topology, tuning, .. } = self.context;
        for place in 0..self.lanes[index].connections.len() {
            let Some(connection) = &self.lanes[index].connections[place] else { continue };
            let silence = connection.silence(now);
            let abandon = if index % LANES_PER_NODE == STRAY_LANE {
                // What a node answers when it wakes is the point of these.
                silence > tuning.give_up
            } else if silence > SUSPICIOUS_SILENCE {
                topology.suspect(node_of(index));
                self.exchange.map_in_doubt = true;
                // A node that has only given some slots away is busy, not gone.
                silence > tuning.reply_timeout || !self.map.owners.contains(&node_of(index))
            } else {
                false
            };
            if abandon {
                self.close(index, place);
            }
        }
    }
}

fn node_of(lane: usize) -> NodeIndex {
    (lane / LANES_PER_NODE) as NodeIndex
}

/// Any other failure to connect, such as having too many files open, would make the measurement false.
fn is_the_nodes_fault(error: &io::Error) -> bool {
    use ErrorKind::{ConnectionRefused, HostUnreachable, NetworkUnreachable};
    matches!(error.kind(), ConnectionRefused | HostUnreachable | NetworkUnreachable)
}
