//! A connection between two threads: from a port thread to a member's, for one strand.

use std::io::{self, ErrorKind, IoSlice};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker};

use bytes::{Buf, BytesMut};
use tenure_host::{Mailbox, Postbox};
use tenure_verbs::buffers::Conduit;

const LARGEST_IDLE_BUFFER: usize = 16 << 10;

/// Wakes the tasks of one thread from any other.
#[derive(Clone)]
pub struct Bell(Postbox<Waker>);

impl Bell {
    pub fn of_this_thread() -> Bell {
        let (mailbox, mut wakers) = (Mailbox::default(), Vec::new());
        let bell = Bell(mailbox.postbox());
        tenure_host::spawn(async move {
            loop {
                mailbox.receive(&mut wakers).await;
                wakers.drain(..).for_each(Waker::wake);
            }
        });
        bell
    }
}

type Sleeper = Option<(Bell, Waker)>;

/// Once the lock is free, since the sleeper needs it.
fn wake(mut flow: MutexGuard<'_, Flow>, which: fn(&mut Flow) -> &mut Sleeper) {
    let sleeper = which(&mut flow).take();
    drop(flow);
    sleeper.into_iter().for_each(|(bell, waker)| bell.0.send([waker]));
}

/// One direction.
#[derive(Default)]
struct Flow {
    bytes: BytesMut,
    /// A write is taken whole while there is less than this.
    room_bytes: usize,
    is_closed: bool,
    reader: Sleeper,
    writer: Sleeper,
}

/// An end that no thread has taken yet. Dropping either closes the pipe, behind what has been written.
pub struct End {
    incoming: Arc<Mutex<Flow>>,
    outgoing: Arc<Mutex<Flow>>,
}

fn lock(flow: &Mutex<Flow>) -> MutexGuard<'_, Flow> {
    flow.lock().expect("no thread panics while it holds a pipe")
}

impl End {
    /// With the room for what each one writes.
    pub fn pair(room_bytes: [usize; 2]) -> [End; 2] {
        let [there, back] =
            room_bytes.map(|room_bytes| Arc::new(Mutex::new(Flow { room_bytes, ..Flow::default() })));
        [End { incoming: back.clone(), outgoing: there.clone() }, End { incoming: there, outgoing: back }]
    }
}

impl Drop for End {
    fn drop(&mut self) {
        let [incoming, outgoing] = [&self.incoming, &self.outgoing].map(|flow| {
            move || {
                let mut flow = lock(flow);
                flow.is_closed = true;
                flow
            }
        });
        wake(incoming(), |flow| &mut flow.writer);
        wake(outgoing(), |flow| &mut flow.reader);
    }
}

pub struct Pipe {
    pub end: End,
    /// Of the thread that uses it.
    pub bell: Bell,
}

impl Conduit for Pipe {
    fn poll_readable(&self, context: &Context<'_>) -> Poll<()> {
        let mut flow = lock(&self.end.incoming);
        if flow.is_closed || !flow.bytes.is_empty() {
            return Poll::Ready(());
        }
        flow.reader = Some((self.bell.clone(), context.waker().clone()));
        Poll::Pending
    }

    fn poll_writable(&self, context: &Context<'_>) -> Poll<()> {
        let mut flow = lock(&self.end.outgoing);
        if flow.is_closed || flow.bytes.len() < flow.room_bytes {
            return Poll::Ready(());
        }
        flow.writer = Some((self.bell.clone(), context.waker().clone()));
        Poll::Pending
    }

    fn try_read(&self, buffer: &mut BytesMut) -> io::Result<Option<usize>> {
        let mut flow = lock(&self.end.incoming);
        let count = flow.bytes.len().min(buffer.capacity() - buffer.len());
        if count == 0 {
            return Ok(flow.is_closed.then_some(0));
        }
        buffer.extend_from_slice(&flow.bytes[..count]);
        flow.bytes.advance(count);
        if flow.bytes.is_empty() && flow.bytes.try_reclaim(LARGEST_IDLE_BUFFER) {
            flow.bytes = BytesMut::new();
        }
        wake(flow, |flow| &mut flow.writer);
        Ok(Some(count))
    }

    fn try_write(&self, pieces: &[IoSlice<'_>]) -> io::Result<Option<usize>> {
        let mut flow = lock(&self.end.outgoing);
        let held = flow.bytes.len();
        if flow.is_closed {
            return Err(ErrorKind::BrokenPipe.into());
        } else if held >= flow.room_bytes {
            return Ok(None);
        }
        pieces.iter().for_each(|piece| flow.bytes.extend_from_slice(piece));
        let count = flow.bytes.len() - held;
        wake(flow, |flow| &mut flow.reader);
        Ok(Some(count))
    }
}
