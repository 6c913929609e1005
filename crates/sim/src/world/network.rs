//! Reliable, ordered byte streams that can be slow, split, cut and reset.
//!
//! Bytes that a socket accepted stay in the network whatever becomes of their sender, and may arrive long
//! after it has closed, died or seen a reset. That is how verbs come to be late.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::net::SocketAddrV4;
use std::ops::Range;
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use tenure_host::{Event, SocketId};
use tenure_pool::STAMP_BYTES;
use tenure_verbs::wire::{Request, Verb};
use zerocopy::FromBytes;

use super::process::{Socket, ThreadId};
use super::{Death, Due, Effect, MachineId, Step, World};

/// One direction of a connection. The other is `id ^ 1`, and the even one leaves the side that connected.
pub type PipeId = usize;

const LONGEST_SPIKE_NS: u64 = 40_000_000;
const UNTIL_THE_CALM: Duration = Duration::from_secs(1000);

#[derive(Clone, Copy, Debug)]
pub struct Weather {
    pub latency_ns: u64,
    /// The longest that a ready thread waits for a processor.
    pub wake_ns: u64,
    pub window_bytes: usize,
    /// One write in this many is split in two, or only partly accepted.
    pub split_odds: usize,
    /// One packet in this many is up to [`LONGEST_SPIKE_NS`] late, so that connections overtake each other.
    pub spike_odds: usize,
}

impl Weather {
    /// Nothing is split or late.
    pub fn steady(latency: Duration) -> Weather {
        Weather {
            latency_ns: latency.as_nanos() as u64,
            wake_ns: 2000,
            window_bytes: 1 << 20,
            split_odds: usize::MAX,
            spike_odds: usize::MAX,
        }
    }
}

/// A link that loses every packet, both ways, during each of its outages, and some at other times.
pub struct BadLink {
    pub outages: Vec<Range<Duration>>,
    pub loss_percent: usize,
    /// As over TCP, a lost packet is sent again after pauses that double, so it can miss many of the link's
    /// returns while other connections work. Otherwise it leaves as soon as the link is back.
    pub backs_off: bool,
}

impl BadLink {
    fn departure(&self, world: &World, packet: &Packet) -> Duration {
        let mut time = world.now();
        let mut pause = Duration::from_millis(if matches!(packet, Packet::Open(_)) { 1000 } else { 200 });
        loop {
            time = match self.outages.iter().find(|outage| outage.contains(&time)) {
                Some(outage) if !self.backs_off => outage.end,
                Some(_) => time + pause,
                None if self.loss_percent > 0 && world.dice.below(100) < self.loss_percent => time + pause,
                None => return time,
            };
            pause *= 2;
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Endpoint {
    pub thread: ThreadId,
    pub socket: SocketId,
}

enum Packet {
    Open(String),
    Data(Bytes),
    End,
    Reset,
}

struct Pipe {
    from: MachineId,
    to: MachineId,
    in_flight: VecDeque<(u64, Packet)>,
    held_until: u64,
    arrived: BytesMut,
    /// Bytes written and not yet read.
    backlog: usize,
    written: u64,
    writer_blocked: bool,
    /// `None` before the accept and after the close.
    reader: Option<Endpoint>,
    reader_closed: bool,
    ended: bool,
    reset: bool,
    /// The reset says that nobody listened.
    refused: bool,
}

#[derive(Default)]
struct State {
    /// In nanoseconds.
    distances: BTreeMap<MachineId, u64>,
    jitters: BTreeMap<MachineId, u64>,
    held_up_until: BTreeMap<MachineId, u64>,
    pipes: Vec<Pipe>,
    /// For each address, the threads that listen there and the connections that each has yet to accept.
    listeners: BTreeMap<String, BTreeMap<Endpoint, VecDeque<PipeId>>>,
    /// When each one-way cut heals.
    cuts: BTreeMap<(MachineId, MachineId), u64>,
    /// By the lesser machine, and then the greater.
    bad_links: BTreeMap<(MachineId, MachineId), BadLink>,
    unpowered: BTreeSet<MachineId>,
    /// The machines that take no connections, and whether each refuses them.
    hidden: BTreeMap<MachineId, bool>,
}

pub struct Network {
    pub weather: Weather,
    /// While so, the weather splits and delays nothing.
    pub is_steady: Cell<bool>,
    /// Where the seats and the other segments begin on a memory node, so that traps can tell verbs apart.
    pub landmarks: Cell<(u64, u64)>,
    state: RefCell<State>,
}

impl Network {
    pub fn new(weather: Weather) -> Network {
        Network { weather, is_steady: Cell::default(), landmarks: Cell::default(), state: RefCell::default() }
    }

    /// Nothing passes from `from` to `to` for `span`; then it all arrives.
    pub fn cut(&self, world: &World, from: MachineId, to: MachineId, span: Duration) {
        [from, to].into_iter().for_each(|machine| world.health.harm(machine, world.now() + span));
        self.state.borrow_mut().cuts.insert((from, to), world.now.get() + span.as_nanos() as u64);
    }

    /// From now on, each packet to or from the machine takes this much longer.
    pub fn move_away(&self, machine: MachineId, delay: Duration) {
        self.state.borrow_mut().distances.insert(machine, delay.as_nanos() as u64);
    }

    /// And each is later still, at random, by this much in the mean. One in a hundred is by seven times as much.
    pub fn jitter(&self, machine: MachineId, mean: Duration) {
        self.state.borrow_mut().jitters.insert(machine, mean.as_nanos() as u64);
    }

    /// All that the machine sends or is sent in the next `span` waits until its end. That is no fault of the machine.
    pub fn hold_up(&self, world: &World, machine: MachineId, span: Duration) {
        self.state.borrow_mut().held_up_until.insert(machine, world.now.get() + span.as_nanos() as u64);
    }

    pub fn spoil(&self, world: &World, one: MachineId, other: MachineId, link: BadLink) {
        world.health.harm(one, Duration::MAX);
        self.state.borrow_mut().bad_links.insert((one.min(other), one.max(other)), link);
    }

    /// What `from` sends to `to` on the connections that it has now arrives after `span`. New ones work.
    pub fn stall_connections(&self, world: &World, from: MachineId, to: MachineId, span: Duration) {
        let pipes = &mut self.state.borrow_mut().pipes;
        pipes
            .iter_mut()
            .filter(|pipe| (pipe.from, pipe.to) == (from, to))
            .for_each(|pipe| pipe.hold(world, span));
    }

    /// Until the calm, connections to the machine are refused or go silent, old ones too. Those that it makes work.
    pub fn hide(&self, world: &World, machine: MachineId, refuses: bool) {
        let mut state = self.state.borrow_mut();
        state.hidden.insert(machine, refuses);
        (0..state.pipes.len()).step_by(2).for_each(|id| state.block_if_hidden(world, id));
    }

    /// A machine without power neither accepts nor refuses what is sent to it.
    pub fn set_power(&self, world: &World, machine: MachineId, on: bool) {
        let mut state = self.state.borrow_mut();
        if !on {
            state.unpowered.insert(machine);
        } else if state.unpowered.remove(&machine) {
            state.retry_deliveries(world);
        }
    }

    /// All that has been sent to or by these machines.
    pub fn bytes_of(&self, machines: &[MachineId]) -> u64 {
        let is_theirs = |pipe: &&Pipe| machines.contains(&pipe.from) || machines.contains(&pipe.to);
        self.state.borrow().pipes.iter().filter(is_theirs).map(|pipe| pipe.written).sum()
    }

    pub(super) fn heal(&self, world: &World) {
        let mut state = self.state.borrow_mut();
        state.cuts.clear();
        state.bad_links.clear();
        state.hidden.clear();
        state.pipes.iter_mut().for_each(|pipe| pipe.held_until = 0);
        state.retry_deliveries(world);
    }

    /// Resets each connection that `machine` made, with these odds. What it had sent arrives `late`.
    pub fn reset_connections(&self, world: &World, machine: MachineId, odds: usize, late: Duration) {
        world.health.harm(machine, world.now() + late);
        let mut state = self.state.borrow_mut();
        for id in (0..state.pipes.len()).step_by(2) {
            if state.pipes[id].from == machine
                && state.pipes[id ^ 1].reader.is_some()
                && world.dice.one_in(odds)
            {
                state.strand(world, id, late);
            }
        }
    }

    pub(super) fn listen(&self, address: &str, endpoint: Endpoint) {
        self.state
            .borrow_mut()
            .listeners
            .entry(address.to_owned())
            .or_default()
            .insert(endpoint, VecDeque::new());
    }

    pub(super) fn connect(
        &self,
        world: &World,
        from: MachineId,
        own: Endpoint,
        address: &str,
    ) -> io::Result<PipeId> {
        let target: SocketAddrV4 = address.parse().map_err(|_| ErrorKind::InvalidInput)?;
        let to = MachineId(target.ip().to_bits() as u16);
        let mut state = self.state.borrow_mut();
        let id = state.pipes.len();
        state.pipes.extend([Pipe::new(from, to, None), Pipe::new(to, from, Some(own))]);
        state.send(world, id, Packet::Open(address.to_owned()));
        state.block_if_hidden(world, id);
        Ok(id)
    }

    pub(super) fn accept(&self, address: &str, listener: Endpoint) -> Option<(PipeId, MachineId)> {
        let mut state = self.state.borrow_mut();
        let id = state.listeners.get_mut(address)?.get_mut(&listener)?.pop_front()?;
        Some((id, state.pipes[id].to))
    }

    /// Whether the other end's hang-up has arrived.
    pub(super) fn has_ended(&self, sending: PipeId) -> bool {
        self.state.borrow().pipes[sending ^ 1].ended
    }

    pub(super) fn attach(&self, world: &World, sending: PipeId, endpoint: Endpoint) {
        let pipe = &mut self.state.borrow_mut().pipes[sending ^ 1];
        pipe.reader = Some(endpoint);
        if pipe.ended || pipe.reset {
            pipe.tell_reader(world, Event::HungUp);
        }
    }

    pub(super) fn read(&self, world: &World, sending: PipeId, buffer: &mut BytesMut) -> io::Result<usize> {
        let pipes = &mut self.state.borrow_mut().pipes;
        let pipe = &mut pipes[sending ^ 1];
        let count = pipe.arrived.len().min(buffer.capacity() - buffer.len());
        match count {
            _ if pipe.reset && pipe.refused => return Err(ErrorKind::ConnectionRefused.into()),
            _ if pipe.reset => return Err(ErrorKind::ConnectionReset.into()),
            0 if !pipe.ended => return Err(ErrorKind::WouldBlock.into()),
            _ => buffer.extend_from_slice(&pipe.arrived[..count]),
        }
        pipe.arrived.advance(count);
        pipe.backlog -= count;
        if std::mem::take(&mut pipe.writer_blocked) {
            pipes[sending].tell_reader(world, Event::Writable);
        }
        Ok(count)
    }

    pub(super) fn write(
        &self,
        world: &World,
        id: PipeId,
        mut bytes: Bytes,
        effect: Option<Effect>,
    ) -> io::Result<usize> {
        let mut state = self.state.borrow_mut();
        let (reset, ended) = (state.pipes[id ^ 1].reset, state.pipes[id ^ 1].ended);
        let pipe = &mut state.pipes[id];
        let room = self.weather.window_bytes.saturating_sub(pipe.backlog);
        if reset || (room == 0 && ended) {
            return Err(ErrorKind::BrokenPipe.into());
        } else if room == 0 {
            pipe.writer_blocked = true;
            return Err(ErrorKind::WouldBlock.into());
        }
        bytes.truncate(room);
        let split = bytes.len() > 1 && !self.is_steady.get() && world.dice.one_in(self.weather.split_odds);
        let rest = split.then(|| bytes.split_off(1 + world.dice.below(bytes.len() - 1)));
        let rest = rest.filter(|_| world.dice.one_in(2));
        let count = bytes.len() + rest.as_ref().map_or(0, Bytes::len);
        pipe.backlog += count;
        pipe.written += count as u64;
        for part in [bytes].into_iter().chain(rest) {
            state.send(world, id, Packet::Data(part));
        }
        match effect {
            Some(Effect::Delay(late)) => state.pipes[id].hold(world, late),
            Some(Effect::DelayReply(late)) => state.pipes[id ^ 1].hold(world, late),
            Some(Effect::Strand(late)) => state.strand(world, id, late),
            _ => {}
        }
        Ok(count)
    }

    pub(super) fn close(&self, world: &World, socket: Socket, death: Death) {
        let mut state = self.state.borrow_mut();
        let (pipes, last) = match socket {
            Socket::Stream(id) => (VecDeque::from([id]), true),
            Socket::Listener(address, endpoint) => (
                state.listeners.get_mut(&address).and_then(|all| all.remove(&endpoint)).unwrap_or_default(),
                false,
            ),
        };
        for id in pipes {
            let inbound = &mut state.pipes[id ^ 1];
            (inbound.reader, inbound.reader_closed) = (None, true);
            let orderly = last && std::mem::take(&mut inbound.arrived).is_empty();
            if death == Death::Kill {
                state.send(world, id, if orderly { Packet::End } else { Packet::Reset });
            }
        }
    }

    pub(super) fn unread_bytes(&self, id: PipeId) -> u64 {
        self.state.borrow().pipes[id ^ 1].arrived.len() as u64
    }

    pub(super) fn finish_sending(&self, world: &World, id: PipeId) {
        self.state.borrow_mut().send(world, id, Packet::End);
    }

    pub(super) fn deliver(&self, world: &World, id: PipeId) {
        let state = &mut *self.state.borrow_mut();
        while let Some(&(time, _)) = state.pipes[id].in_flight.front() {
            let pipe = &mut state.pipes[id];
            if state.unpowered.contains(&pipe.to) {
                return;
            }
            let ways = [(pipe.from, pipe.to), (MachineId::ANY, pipe.to), (pipe.from, MachineId::ANY)];
            let cuts = ways.iter().filter_map(|way| state.cuts.get(way).copied());
            let time = cuts.fold(time.max(pipe.held_until), u64::max);
            if time > world.now.get() {
                return world.schedule(time, Due::Delivery(id));
            }
            let (_, packet) = pipe.in_flight.pop_front().expect("it has a front");
            state.arrive(world, id, packet);
        }
    }

    /// The kinds of step that sending these bytes amounts to. Bytes that are not verbs are just a send.
    pub(super) fn steps_in(&self, mut bytes: &[u8]) -> Vec<Step> {
        let (seats, segments) = self.landmarks.get();
        let mut steps = vec![Step::Send];
        while let Ok((request, _)) = Request::ref_from_prefix(bytes)
            && let Some(verb) = request.verb()
        {
            steps.extend(match (verb, request.address.get()) {
                // The rest of a partly sent verb can pass for a write, but hardly for one of a whole segment.
                (Verb::Write, address) if address >= segments && request.length.get().is_power_of_two() => {
                    Some(Step::SendWipe)
                }
                (Verb::Cas, address) if address >= segments => Some(Step::SendSegmentSwap),
                (Verb::Read, address) if address >= segments => Some(Step::SendSegmentRead),
                (Verb::Cas, address) if address >= seats => Some(Step::SendRootSwap),
                (Verb::Cas, _) if request.length.get() == STAMP_BYTES => Some(Step::SendLeaseSwap),
                _ => None,
            });
            bytes = bytes.get(request.message_bytes()..).unwrap_or_default();
        }
        steps
    }
}

impl State {
    fn send(&mut self, world: &World, id: PipeId, packet: Packet) {
        let Weather { latency_ns, spike_odds, .. } = world.network.weather;
        let spikes = !world.is_calm() && !world.network.is_steady.get() && world.dice.one_in(spike_odds);
        let latency = if spikes { world.dice.magnitude(latency_ns..=LONGEST_SPIKE_NS) } else { latency_ns };
        let pipe = &mut self.pipes[id];
        let distance: u64 = [pipe.from, pipe.to].iter().filter_map(|end| self.distances.get(end)).sum();
        let jitter = match [pipe.from, pipe.to].iter().filter_map(|end| self.jitters.get(end)).sum() {
            0 => 0,
            mean @ 1_u64.. => (mean as f64 * (-world.dice.fraction().ln()).powf(1.5) / 1.33) as u64,
        };
        let held_up =
            [pipe.from, pipe.to].into_iter().filter_map(|end| self.held_up_until.get(&end).copied());
        let time = held_up.fold(world.own_time(), u64::max)
            + distance
            + jitter
            + world.dice.between(latency / 2..=latency);
        if let Some(link) = self.bad_links.get(&(pipe.from.min(pipe.to), pipe.from.max(pipe.to)))
            && pipe.held_until <= world.now.get()
        {
            pipe.hold(world, link.departure(world, &packet) - world.now());
        }
        if self.pipes[id].in_flight.is_empty() {
            world.schedule(time, Due::Delivery(id));
        }
        self.pipes[id].in_flight.push_back((time, packet));
    }

    fn arrive(&mut self, world: &World, id: PipeId, packet: Packet) {
        let pipe = &mut self.pipes[id];
        match packet {
            Packet::Open(address) => match self.listeners.get_mut(&address).filter(|all| !all.is_empty()) {
                Some(all) => {
                    let chosen = world.dice.below(all.len());
                    let (listener, waiting) = all.iter_mut().nth(chosen).expect("chosen among them");
                    waiting.push_back(id ^ 1);
                    world.thread(listener.thread).post(world, Event::Readable(listener.socket));
                }
                None => {
                    pipe.reader_closed = true;
                    self.pipes[id ^ 1].refused = true;
                    self.send(world, id ^ 1, Packet::Reset);
                }
            },
            Packet::Data(_) if pipe.reader_closed => self.send(world, id ^ 1, Packet::Reset),
            Packet::Data(bytes) => {
                pipe.arrived.extend_from_slice(&bytes);
                pipe.tell_reader(world, Event::Readable);
            }
            Packet::End | Packet::Reset => {
                pipe.ended = true;
                pipe.reset |= matches!(packet, Packet::Reset);
                pipe.tell_reader(world, Event::HungUp);
            }
        }
    }

    fn block_if_hidden(&mut self, world: &World, id: PipeId) {
        match self.hidden.get(&self.pipes[id].to) {
            Some(true) => self.strand(world, id, UNTIL_THE_CALM),
            Some(false) => [id, id ^ 1].into_iter().for_each(|id| self.pipes[id].hold(world, UNTIL_THE_CALM)),
            None => {}
        }
    }

    /// As a middlebox might: the sender is reset at once, and the receiver gets everything, late.
    fn strand(&mut self, world: &World, id: PipeId, late: Duration) {
        self.pipes[id].hold(world, late);
        self.arrive(world, id ^ 1, Packet::Reset);
    }

    fn retry_deliveries(&self, world: &World) {
        for (id, _) in self.pipes.iter().enumerate().filter(|(_, pipe)| !pipe.in_flight.is_empty()) {
            world.schedule(world.now.get(), Due::Delivery(id));
        }
    }
}

impl Pipe {
    fn new(from: MachineId, to: MachineId, reader: Option<Endpoint>) -> Pipe {
        Pipe {
            from,
            to,
            in_flight: VecDeque::new(),
            held_until: 0,
            arrived: BytesMut::new(),
            backlog: 0,
            written: 0,
            writer_blocked: false,
            reader,
            reader_closed: false,
            ended: false,
            reset: false,
            refused: false,
        }
    }

    fn hold(&mut self, world: &World, span: Duration) {
        self.held_until = self.held_until.max(world.now.get() + span.as_nanos() as u64);
    }

    fn tell_reader(&self, world: &World, event: fn(SocketId) -> Event) {
        if let Some(reader) = self.reader {
            world.thread(reader.thread).post(world, event(reader.socket));
        }
    }
}
