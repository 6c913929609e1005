//! S72. The sockets of connections that the front has closed, while their clients read the last replies.
//!
//! A request that meets a closed socket resets it. Its client may then drop the replies that it has not read, and send
//! those requests again. So only the sending half is closed, and what comes is read and dropped.
//!
//! A socket whose client is quiet becomes *dormant*: it delays no stop and gives way to new connections, but has no time limit.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::future::{AbortHandle, abortable};
use tenure_host::{Instant, Stream, hooks, next_turn, now, spawn, timeout};

/// From the last byte that either end has sent.
pub const LINGERING_QUIET: Duration = Duration::from_secs(3);
/// For a client that goes on sending.
const LONGEST: Duration = Duration::from_secs(30);
const READ_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Lingering(Rc<Sockets>);

#[derive(Default)]
struct Sockets {
    active: Cell<usize>,
    /// By their connections' ids, and so the oldest first.
    dormant: RefCell<BTreeMap<u64, AbortHandle>>,
}

impl Lingering {
    /// Of those that a stop waits for.
    pub fn count(&self) -> usize {
        self.0.active.get()
    }

    pub fn count_with_dormant(&self) -> usize {
        self.count() + self.0.dormant.borrow().len()
    }

    /// Closes a dormant one, if there is any.
    pub fn make_room(&self) -> bool {
        self.0.dormant.borrow_mut().pop_first().inspect(|(_, wait)| wait.abort()).is_some()
    }

    pub(super) fn add(&self, id: u64, stream: Stream, used_at: Instant) {
        if hooks::sabotaged("S72") {
            return;
        }
        let sockets = self.0.clone();
        sockets.active.update(|count| count + 1);
        spawn(async move {
            // Only once, so that a client that never reads does learn of the close.
            if timeout(LONGEST, falls_quiet(&stream, used_at)).await == Some(true)
                && sockets.wakes(id, &stream).await
            {
                timeout(LONGEST, falls_quiet(&stream, now())).await;
            }
            sockets.active.update(|count| count - 1);
        });
    }
}

impl Sockets {
    /// Keeps it dormant. Returns whether its client sent anything.
    async fn wakes(&self, id: u64, stream: &Stream) -> bool {
        let (wait, handle) = abortable(drop_next_bytes(stream));
        self.active.update(|count| count - 1);
        self.dormant.borrow_mut().insert(id, handle);
        let has_sent = wait.await == Ok(true);
        self.dormant.borrow_mut().remove(&id);
        self.active.update(|count| count + 1);
        has_sent
    }
}

/// False if the client closes first.
async fn falls_quiet(stream: &Stream, mut used_at: Instant) -> bool {
    loop {
        match timeout(LINGERING_QUIET.saturating_sub(used_at.elapsed()), drop_next_bytes(stream)).await {
            Some(true) => used_at = now(),
            end => return end.is_none(),
        }
        hooks::probe("front: dropped a request that came after the close");
        next_turn().await;
    }
}

/// False if the client has closed.
async fn drop_next_bytes(stream: &Stream) -> bool {
    loop {
        _ = std::future::poll_fn(|context| stream.poll_readable(context)).await;
        // Thousands may wait at once, so none keeps a buffer.
        match stream.try_read(&mut BytesMut::with_capacity(READ_BYTES)) {
            Ok(None) => {}
            read => return matches!(read, Ok(Some(1..))),
        }
    }
}
