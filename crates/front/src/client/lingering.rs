//! S72. The sockets of connections that the front has closed, while their clients read the last replies.
//!
//! A request that meets a closed socket resets it. Its client may then drop the replies that it has not read, and send
//! those requests again. So only the sending half is closed, and what comes is read and dropped. That ends early if the
//! client is seen to have read them all, or one idle connection would keep a stopping process for seconds.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use tenure_host::{Instant, Stream, hooks, next_turn, now, spawn, timeout};

/// From the last byte that either end has sent.
pub const LINGERING_QUIET: Duration = Duration::from_secs(3);
/// For a client that goes on sending.
const LONGEST: Duration = Duration::from_secs(30);
const FIRST_LOOK: Duration = Duration::from_millis(100);
const READ_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Lingering(Rc<Cell<usize>>);

impl Lingering {
    pub fn count(&self) -> usize {
        self.0.get()
    }

    pub(super) fn add(&self, stream: Stream, used_at: Instant) {
        if hooks::sabotaged("S72") {
            return;
        }
        let count = self.0.clone();
        count.update(|count| count + 1);
        spawn(async move {
            timeout(LONGEST, read_on(&stream, used_at)).await;
            count.update(|count| count - 1);
        });
    }
}

async fn read_on(stream: &Stream, mut used_at: Instant) {
    let mut look = FIRST_LOOK;
    loop {
        let readable = std::future::poll_fn(|context| stream.poll_readable(context));
        let left = LINGERING_QUIET.saturating_sub(used_at.elapsed());
        if timeout(left.min(look), readable).await.is_none() {
            if left <= look || stream.has_been_read() {
                return;
            }
            look *= 4;
            continue;
        }
        // Thousands may wait at once, so none keeps a buffer.
        match stream.try_read(&mut BytesMut::with_capacity(READ_BYTES)) {
            Ok(Some(0)) | Err(_) => return,
            Ok(None) => continue,
            Ok(Some(_)) => used_at = now(),
        }
        hooks::probe("front: dropped a request that came after the close");
        next_turn().await;
    }
}
