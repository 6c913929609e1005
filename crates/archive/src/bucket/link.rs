//! Requests to a store that is reached over a network. H50: only a lack of progress ends one, however slow the link is.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use futures_util::TryStreamExt;
use object_store::path::Path;
use object_store::{Error, GetOptions, ObjectStore, Result};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

/// A request that fails is tried again for so long. A wrong endpoint is then reported.
pub(super) const PATIENCE: Duration = Duration::from_secs(15);
/// Besides the library's own, which leave out a reply that is cut short.
const TRIES: u32 = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(200);
const SILENCE: Duration = if cfg!(test) { Duration::from_secs(1) } else { Duration::from_secs(30) };
const MOST_DOUBLINGS: u32 = 6;
const MOST_REQUESTS: usize = 64;
/// Writes share the link, so more of them would only all end later.
const MOST_SENT_BYTES: usize = 64 << 20;
/// A shorter write says little about the link.
const TELLING_BYTES: usize = 1 << 20;

pub(super) struct Link {
    requests: Semaphore,
    sent_bytes: Semaphore,
    /// Of [`SILENCE`], for a write. Nothing shows how much of one has arrived, so this is learnt from earlier ones.
    doublings: AtomicU32,
}

impl Link {
    pub fn new() -> Link {
        let (requests, sent_bytes) = (Semaphore::new(MOST_REQUESTS), Semaphore::new(MOST_SENT_BYTES));
        Link { requests, sent_bytes, doublings: AtomicU32::new(0) }
    }

    /// For a request that sends so many bytes, and has a short answer. It must be safe to repeat.
    pub async fn ask<T>(&self, bytes: usize, request: impl AsyncFn() -> Result<T>) -> Result<T> {
        let _room = self.sent_bytes.acquire_many(bytes.min(MOST_SENT_BYTES) as u32).await;
        let (_turn, mut tries) = (self.requests.acquire().await, Tries::new());
        loop {
            let doublings = if bytes > 0 { self.doublings.load(Relaxed) } else { 0 };
            let (limit, began) = (SILENCE * (1 << doublings), Instant::now());
            let Ok(outcome) = timeout(limit, request()).await else {
                if bytes >= TELLING_BYTES {
                    self.doublings.fetch_max(MOST_DOUBLINGS.min(doublings + 1), Relaxed);
                }
                return Err(silent(limit));
            };
            if outcome.is_ok() && bytes >= TELLING_BYTES && 8 * began.elapsed() < limit {
                self.doublings.fetch_min(doublings.saturating_sub(1), Relaxed);
            }
            match outcome {
                Err(error) => tries.pause(error).await?,
                done => return done,
            }
        }
    }

    /// After a break it asks only for the rest. No object is ever changed.
    pub async fn read(
        &self,
        store: &dyn ObjectStore,
        path: &Path,
        range: Option<Range<u64>>,
    ) -> Result<Bytes> {
        let (_turn, mut tries) = (self.requests.acquire().await, Tries::new());
        let (mut bytes, mut rest) = (BytesMut::new(), range);
        loop {
            let before = bytes.len();
            let read_on = async {
                let answer = heard(store.get_opts(path, GetOptions::new().with_range(rest.clone()))).await?;
                let (mut range, mut pieces) = (answer.range.clone(), answer.into_stream());
                while !range.is_empty()
                    && let Some(piece) = heard(pieces.try_next()).await?
                {
                    bytes.extend_from_slice(&piece);
                    range.start += piece.len() as u64;
                    rest = Some(range.clone());
                }
                // Its end lets the connection be used again.
                _ = heard(pieces.try_next()).await;
                Ok(())
            };
            let Err(error) = read_on.await else { return Ok(bytes.freeze()) };
            if bytes.len() > before {
                tries = Tries::new();
            }
            tries.pause(error).await?;
        }
    }
}

async fn heard<T>(step: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(SILENCE, step).await.unwrap_or_else(|_| Err(silent(SILENCE)))
}

fn silent(time: Duration) -> Error {
    Error::Generic { store: "network", source: format!("no answer for {time:?}").into() }
}

/// Since the last progress.
struct Tries {
    began: Instant,
    count: u32,
}

impl Tries {
    fn new() -> Tries {
        Tries { began: Instant::now(), count: 0 }
    }

    /// Gives the error back unless another try is due. Any other kind of error is the store's answer.
    async fn pause(&mut self, error: Error) -> Result<()> {
        self.count += 1;
        if !matches!(error, Error::Generic { .. }) || self.count >= TRIES || self.began.elapsed() >= PATIENCE
        {
            return Err(error);
        }
        sleep(RETRY_PAUSE).await;
        Ok(())
    }
}
