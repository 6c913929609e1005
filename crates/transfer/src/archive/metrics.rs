//! The archiver's port for monitoring.

use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use anyhow::{Context, Result};
use tenure_archive::{Commit, Second};
use tenure_host::monitoring::{self, Monitored, exposition};
use tenure_host::{Listener, os, wall_ms};

use crate::follow::lock;

#[derive(Default)]
pub(super) struct Status {
    /// The newest that is known to be stored, whoever made it.
    pub last: Option<Commit>,
    pub is_active: bool,
    pub bases_lacking: usize,
}

pub(super) fn serve(address: &str, status: &Arc<Mutex<Status>>) -> Result<()> {
    let (own_address, status, (bound, outcome)) = (address.to_owned(), status.clone(), mpsc::channel());
    thread::spawn(move || {
        os::block_on(async move {
            match Listener::bind(&own_address) {
                Ok(listener) => {
                    _ = bound.send(Ok(()));
                    monitoring::serve(listener, Subject { status, began: Second::of_ms(wall_ms()) }).await;
                }
                Err(error) => _ = bound.send(Err(error)),
            }
        })
    });
    outcome.recv()?.with_context(|| format!("cannot listen on {address}"))
}

#[derive(Clone)]
struct Subject {
    status: Arc<Mutex<Status>>,
    began: Second,
}

impl Monitored for Subject {
    async fn metrics(&self) -> Result<String, &'static str> {
        let (status, none) = (lock(&self.status), Commit::default());
        let last = status.last.as_ref().unwrap_or(&none);
        let spans = last.coverage.spans();
        let [from, until] = [spans.first().map(|span| *span.start()), spans.last().map(|span| *span.end())];
        let lag = Second::of_ms(wall_ms()).0.saturating_sub(until.unwrap_or(self.began).0);
        let uncovered: u32 = spans.windows(2).map(|pair| pair[1].start().0 - pair[0].end().0 - 1).sum();
        let readings: [(_, _, u64); _] = [
            (
                "lag_seconds",
                "How long ago the last covered second was, or else the archiver's start",
                lag.into(),
            ),
            (
                "covered_from_seconds",
                "The first Unix second that a rewind can go to, or 0",
                from.unwrap_or_default().0.into(),
            ),
            ("covered_until_seconds", "The last such second, or 0", until.unwrap_or_default().0.into()),
            ("uncovered_seconds", "The seconds between those two that no rewind can go to", uncovered.into()),
            ("gaps_total", "How often a partition's log was freed before it was read", last.all_gaps),
            (
                "partitions_to_copy",
                "The coverage stands still until these have been copied",
                status.bases_lacking as u64,
            ),
            (
                "active",
                "1 if this archiver writes, and 0 if it waits for another to fall silent",
                status.is_active.into(),
            ),
        ];
        let expose = |(name, help, value): (&str, _, _)| {
            let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
            exposition(&format!("tenure_archive_{name}"), kind, help, [("", value)])
        };
        Ok(readings.map(expose).concat())
    }

    async fn health(&self) -> Result<(), &'static str> {
        Ok(())
    }

    async fn readiness(&self) -> Result<(), &'static str> {
        lock(&self.status).last.as_ref().map(drop).ok_or("waiting for the archive's first commit")
    }
}
