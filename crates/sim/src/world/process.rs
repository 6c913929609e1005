//! Processes and their threads. Each thread is a [`Host`] with a runtime of its own.

use std::cell::{Cell, RefCell};
use std::io::{self, ErrorKind, IoSlice};
use std::net::{IpAddr, Ipv4Addr};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::BytesMut;
use slab::Slab;
use tenure_host::{Direction, Event, Host, Instant, Runtime, SocketId, WakeHandle, sleep};

use super::network::{Endpoint, PipeId};
use super::processor::{Costs, Processor};
use super::{Due, Step, WALL_ORIGIN_MS, World};

pub type ThreadId = usize;
const MILLION: i128 = 1_000_000;

/// A machine outlives its processes. Its number is the last part of its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MachineId(pub u16);

impl MachineId {
    /// Stands for every machine, in a cut or a trap.
    pub const ANY: MachineId = MachineId(0);

    pub fn ip(self) -> Ipv4Addr {
        Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 0).to_bits() | u32::from(self.0))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Death {
    /// The kernel closes the process's connections.
    Kill,
    /// Peers hear nothing.
    PowerLoss,
}

#[derive(Default)]
pub struct Clock {
    pub origin_ns: u64,
    pub drift_ppm: i64,
    pub wall_skew_ms: Cell<i64>,
    /// True time that it has not counted.
    pub stopped_ns: Cell<u64>,
    pub stopped_until: Cell<u64>,
}

impl Clock {
    fn stop_until(&self, now: u64, until: u64) {
        let unspent = self.stopped_until.replace(until).saturating_sub(now);
        self.stopped_ns.update(|stopped| stopped - unspent + (until - now));
    }

    fn reading(&self, time: u64) -> Instant {
        let time = time - self.stopped_ns.get();
        Instant(self.origin_ns + (i128::from(time) * (MILLION + i128::from(self.drift_ppm)) / MILLION) as u64)
    }

    /// A true time by which the clock has reached `reading`.
    fn time_of(&self, reading: Instant) -> u64 {
        let elapsed = i128::from(reading.0.saturating_sub(self.origin_ns));
        let counted = elapsed * MILLION / (MILLION + i128::from(self.drift_ppm)) + 1;
        u64::try_from(counted + i128::from(self.stopped_ns.get())).unwrap_or(u64::MAX)
    }
}

pub struct Process {
    pub name: String,
    pub machine: MachineId,
    pub clock: Clock,
    death: Cell<Option<Death>>,
    threads: RefCell<Vec<ThreadId>>,
}

impl Process {
    pub fn new(name: String, machine: MachineId, clock: Clock) -> Rc<Process> {
        Rc::new(Process { name, machine, clock, death: Cell::new(None), threads: RefCell::default() })
    }

    pub fn death(&self) -> Option<Death> {
        self.death.get()
    }

    pub fn is_alive(&self) -> bool {
        self.death().is_none()
    }

    pub fn spawn_thread(self: &Rc<Process>, world: &Rc<World>, main: impl Future<Output = ()> + 'static) {
        let id = world.threads.borrow().len();
        world.health.mend(world.now(), |machine| machine == self.machine);
        let thread = Rc::new(Thread {
            id,
            name: format!("{}.{}", self.name, self.threads.borrow().len()),
            process: self.clone(),
            runtime: RefCell::default(),
            events: RefCell::default(),
            sockets: RefCell::default(),
            next_turn: Cell::new(u64::MAX),
            frozen_until: Cell::new(0),
            exited: Cell::new(false),
            processor: Processor::default(),
        });
        let bell = Arc::new(Bell { thread: id, rung: world.doorbells.clone() });
        let runtime = Runtime::new(Rc::new(Machine { world: world.clone(), thread: thread.clone(), bell }));
        runtime.enter(|| tenure_host::spawn(main));
        thread.runtime.replace(Some(runtime));
        thread.turn_by(world, 0);
        self.threads.borrow_mut().push(id);
        world.threads.borrow_mut().push(thread);
    }

    pub fn freeze(&self, world: &World, span: Duration) {
        world.health.harm(self.machine, world.now() + span);
        self.pause(world, span);
    }

    fn pause(&self, world: &World, span: Duration) {
        self.threads.borrow().iter().for_each(|&id| world.thread(id).freeze(world, span));
    }

    /// For the threads that it has now.
    pub fn set_costs(&self, world: &World, costs: Costs) {
        self.threads.borrow().iter().for_each(|&id| world.thread(id).processor.costs.set(costs));
    }

    /// Of all its threads.
    pub fn time_running(&self, world: &World) -> Duration {
        self.threads.borrow().iter().map(|&id| world.thread(id).processor.time_running()).sum()
    }

    /// Until it dies, stops it for `percent` of its time, in spells of about `spell`, as a crowded host does. That is no
    /// fault of its own, and excuses no takeover.
    pub async fn withhold_processor(&self, world: &World, percent: u32, spell: Duration) {
        let about = |mean: Duration| mean * world.dice.between(50..=150) as u32 / 100;
        while self.is_alive() && percent > 0 {
            let span = about(spell);
            self.pause(world, span);
            sleep(span + about(spell * (100 - percent) / percent)).await;
        }
    }

    /// In a compute node, that is the one that plans.
    pub fn freeze_last_thread(&self, world: &World, span: Duration) {
        self.threads.borrow().last().into_iter().for_each(|&id| world.thread(id).freeze(world, span));
    }

    /// Freezes it as a virtual machine is frozen: none of its clocks counts the pause.
    pub fn suspend(&self, world: &World, span: Duration) {
        self.stop_clock(world, span);
        self.clock.wall_skew_ms.update(|skew| skew - span.as_millis() as i64);
    }

    /// The same, but its wall clock is set right as it wakes.
    pub fn stop_clock(&self, world: &World, span: Duration) {
        self.freeze(world, span);
        self.clock.stop_until(world.now.get(), world.now.get() + span.as_nanos() as u64);
    }

    /// At the end of a run, when nobody is left to tell.
    pub(super) fn abandon(&self) {
        self.death.set(Some(Death::PowerLoss));
    }

    /// A thread that is inside a turn runs on to its end, but nothing that it does leaves the process.
    pub fn kill(&self, world: &World, death: Death) {
        if !self.is_alive() {
            return;
        }
        self.death.set(Some(death));
        world.health.harm(self.machine, Duration::MAX);
        world.network.set_power(world, self.machine, death == Death::Kill);
        for thread in self.threads.borrow().iter().map(|&id| world.thread(id)) {
            for (_, socket) in thread.sockets.borrow().iter() {
                world.network.close(world, socket.clone(), death);
            }
            thread.processor.abandon_work();
            thread.thaw(world);
        }
    }
}

#[derive(Clone)]
pub enum Socket {
    Listener(String, Endpoint),
    /// Named by the pipe that it sends on.
    Stream(PipeId),
}

pub struct Thread {
    id: ThreadId,
    pub name: String,
    pub process: Rc<Process>,
    /// Taken out during a turn.
    runtime: RefCell<Option<Runtime>>,
    events: RefCell<Vec<Event>>,
    sockets: RefCell<Slab<Socket>>,
    next_turn: Cell<u64>,
    frozen_until: Cell<u64>,
    pub exited: Cell<bool>,
    pub processor: Processor,
}

impl Thread {
    pub fn post(&self, world: &World, event: Event) {
        self.events.borrow_mut().push(event);
        self.turn_by(world, 0);
    }

    /// Asks for a turn at `time`, plus the scheduler's whim.
    fn turn_by(&self, world: &World, time: u64) {
        let earliest = time.max(world.now.get()).max(self.frozen_until.get()).max(self.processor.free_at());
        let time = earliest.saturating_add(world.dice.between(1000..=world.network.weather.wake_ns));
        if time < self.next_turn.get() {
            self.next_turn.set(time);
            world.schedule(time, Due::Turn(self.id));
        }
    }

    pub fn freeze(&self, world: &World, span: Duration) {
        if !self.is_frozen(world) {
            self.processor.note_pause(world.now.get(), span);
        }
        // Work that is under way is not done meanwhile.
        let until = world.now.get().max(self.processor.free_at()) + span.as_nanos() as u64;
        self.frozen_until.set(self.frozen_until.get().max(until));
        self.next_turn.set(u64::MAX);
        self.turn_by(world, 0);
    }

    pub fn thaw(&self, world: &World) {
        self.frozen_until.set(0);
        self.process.clock.stop_until(world.now.get(), world.now.get());
        self.turn_by(world, 0);
    }

    pub fn is_frozen(&self, world: &World) -> bool {
        world.now.get() < self.frozen_until.get()
    }

    pub fn turn(self: Rc<Thread>, world: &Rc<World>, scheduled: u64) {
        if scheduled != self.next_turn.get() {
            return;
        }
        self.next_turn.set(u64::MAX);
        let Some(runtime) = self.runtime.take() else { return };
        if self.process.is_alive() {
            let began = self.process.clock.reading(world.now.get());
            let due = self.enter(world, || runtime.turn(self.events.take())).flatten();
            self.processor.end_turn(world.now.get(), due == Some(began));
            if !self.events.borrow().is_empty() {
                self.turn_by(world, 0);
            } else if let Some(due) = due {
                self.turn_by(world, self.process.clock.time_of(due));
            }
        }
        self.runtime.replace(Some(runtime));
        if !self.process.is_alive() || self.exited.get() {
            self.destroy(world);
        }
    }

    pub fn destroy(self: Rc<Thread>, world: &World) {
        self.enter(world, || drop(self.runtime.take()));
    }

    fn enter<T>(self: &Rc<Thread>, world: &World, action: impl FnOnce() -> T) -> Option<T> {
        world.running.borrow_mut().push(self.clone());
        let outcome = catch_unwind(AssertUnwindSafe(action)).map_err(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            world.fail(format_args!("panic: {} (in {})", text.unwrap_or("?"), self.name));
        });
        world.running.borrow_mut().pop();
        outcome.ok()
    }
}

struct Bell {
    thread: ThreadId,
    rung: Arc<Mutex<Vec<ThreadId>>>,
}

impl WakeHandle for Bell {
    fn ring(&self) {
        self.rung.lock().expect("only this thread locks it").push(self.thread);
    }
}

/// What one thread sees of the world.
struct Machine {
    world: Rc<World>,
    thread: Rc<Thread>,
    bell: Arc<Bell>,
}

impl Machine {
    fn own_time(&self) -> u64 {
        self.world.now.get() + self.thread.processor.spent_in_turn()
    }

    fn socket(&self, id: SocketId) -> io::Result<Socket> {
        match self.thread.process.is_alive() {
            true => Ok(self.thread.sockets.borrow()[id].clone()),
            false => Err(ErrorKind::WouldBlock.into()),
        }
    }

    fn pipe(&self, id: SocketId) -> io::Result<PipeId> {
        let Socket::Stream(pipe) = self.socket(id)? else { return Err(ErrorKind::NotConnected.into()) };
        Ok(pipe)
    }

    fn open(&self, open: impl FnOnce(Endpoint) -> io::Result<Socket>) -> io::Result<SocketId> {
        if !self.thread.process.is_alive() {
            return Err(ErrorKind::NetworkDown.into());
        }
        let socket = self.thread.sockets.borrow().vacant_key();
        let opened = open(Endpoint { thread: self.thread.id, socket })?;
        Ok(self.thread.sockets.borrow_mut().insert(opened))
    }
}

impl Host for Machine {
    fn now(&self) -> Instant {
        let reading = self.thread.process.clock.reading(self.own_time());
        self.world.step(Step::Clock);
        reading
    }

    fn wall_ms(&self) -> u64 {
        let true_ms = WALL_ORIGIN_MS + self.own_time() / 1_000_000;
        true_ms.saturating_add_signed(self.thread.process.clock.wall_skew_ms.get())
    }

    fn time_running(&self) -> Duration {
        self.thread.processor.time_running()
    }

    fn time_busy(&self) -> Duration {
        self.thread.processor.busyness.borrow().busy
    }

    fn time_behind(&self) -> Duration {
        self.thread.processor.busyness.borrow().behind
    }

    fn machine(&self) -> u128 {
        self.thread.process.machine.0.into()
    }

    fn random(&self) -> u128 {
        self.world.step(Step::Random);
        self.world.dice.bits()
    }

    fn connect(&self, address: &str) -> io::Result<SocketId> {
        let from = self.thread.process.machine;
        self.open(|endpoint| {
            self.world.network.connect(&self.world, from, endpoint, address).map(Socket::Stream)
        })
    }

    fn listen(&self, address: &str) -> io::Result<SocketId> {
        self.open(|endpoint| {
            self.world.network.listen(address, endpoint);
            Ok(Socket::Listener(address.to_owned(), endpoint))
        })
    }

    fn accept(&self, listener: SocketId) -> io::Result<(SocketId, IpAddr)> {
        let Socket::Listener(address, listening) = self.socket(listener)? else {
            return Err(ErrorKind::InvalidInput.into());
        };
        let (pipe, peer) = self.world.network.accept(&address, listening).ok_or(ErrorKind::WouldBlock)?;
        let socket = self.open(|endpoint| {
            self.world.network.attach(&self.world, pipe, endpoint);
            Ok(Socket::Stream(pipe))
        })?;
        Ok((socket, peer.ip().into()))
    }

    fn read(&self, socket: SocketId, buffer: &mut BytesMut) -> io::Result<usize> {
        self.world.step(Step::Receive);
        let read = || self.world.network.read(&self.world, self.pipe(socket)?, buffer);
        self.thread.processor.call(socket, Direction::Read, self.world.now.get(), read)
    }

    fn write(&self, socket: SocketId, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        let (world, mut bytes) = (&self.world, BytesMut::new());
        pieces.iter().for_each(|piece| bytes.extend_from_slice(piece));
        let steps = if world.is_armed() { world.network.steps_in(&bytes) } else { Vec::new() };
        let effect = steps.into_iter().find_map(|step| world.step(step));
        let write = || world.network.write(world, self.pipe(socket)?, bytes.freeze(), effect);
        self.thread.processor.call(socket, Direction::Write, world.now.get(), write)
    }

    fn close(&self, id: SocketId) {
        if let Ok(socket) = self.socket(id) {
            self.thread.sockets.borrow_mut().remove(id);
            self.world.network.close(&self.world, socket, Death::Kill);
        }
    }

    fn unread_bytes(&self, socket: SocketId) -> u64 {
        self.pipe(socket).map_or(0, |pipe| self.world.network.unread_bytes(pipe))
    }

    fn finish_sending(&self, socket: SocketId) -> io::Result<()> {
        self.pipe(socket).into_iter().for_each(|pipe| self.world.network.finish_sending(&self.world, pipe));
        Ok(())
    }

    fn has_hung_up(&self, socket: SocketId) -> bool {
        self.pipe(socket).is_ok_and(|pipe| self.world.network.has_ended(pipe))
    }

    fn wake_handle(&self) -> Arc<dyn WakeHandle> {
        self.bell.clone()
    }
}
