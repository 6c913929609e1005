//! A long-running tool's port for monitoring.

use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{Context, Result};
use tenure_host::monitoring::{self, Monitored, exposition};
use tenure_host::{Listener, os};

/// Each metric's name, help and value, and then why the tool is not ready, if so.
pub(crate) type Readings = (Vec<(&'static str, &'static str, u64)>, Result<(), &'static str>);

/// The metrics' names begin with `prefix`.
pub(crate) fn serve(
    address: &str,
    prefix: &'static str,
    read: impl Fn() -> Readings + Send + Sync + 'static,
) -> Result<()> {
    let (own_address, (bound, outcome)) = (address.to_owned(), mpsc::channel());
    thread::spawn(move || {
        os::block_on(async move {
            match Listener::bind(&own_address) {
                Ok(listener) => {
                    _ = bound.send(Ok(()));
                    monitoring::serve(listener, Subject { prefix, read: Arc::new(read) }).await;
                }
                Err(error) => _ = bound.send(Err(error)),
            }
        })
    });
    outcome.recv()?.with_context(|| format!("cannot listen on {address}"))
}

#[derive(Clone)]
struct Subject {
    prefix: &'static str,
    read: Arc<dyn Fn() -> Readings>,
}

impl Monitored for Subject {
    async fn metrics(&self) -> Result<String, &'static str> {
        let expose = |(name, help, value): (&str, _, _)| {
            let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
            exposition(&format!("{}_{name}", self.prefix), kind, help, [("", value)])
        };
        Ok((self.read)().0.into_iter().map(expose).collect())
    }

    async fn health(&self) -> Result<(), &'static str> {
        Ok(())
    }

    async fn readiness(&self) -> Result<(), &'static str> {
        (self.read)().1
    }
}
