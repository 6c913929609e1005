//! A node's opt-in HTTP port: `/metrics`, `/health` and `/ready`. One request a connection.

use std::fmt::Display;
use std::io;
use std::time::Duration;

use bytes::BytesMut;

use crate::{Listener, PendingCallers, Stream, sleep, spawn, timeout};

const MAX_REQUEST_BYTES: usize = 8 << 10;
const MAX_CONNECTIONS: usize = 256;
const PATIENCE: Duration = Duration::from_secs(5);
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// What a node says of itself. An error is the reason why it answers 503.
pub trait Monitored: Clone + 'static {
    /// In Prometheus's text format.
    fn metrics(&self) -> impl Future<Output = Result<String, &'static str>>;
    /// Fails only for what a restart would cure.
    fn health(&self) -> impl Future<Output = Result<(), &'static str>>;
    fn readiness(&self) -> impl Future<Output = Result<(), &'static str>>;
}

/// One metric in Prometheus's text format. Each sample has what follows the name: a suffix, labels or nothing.
pub fn exposition(
    name: &str,
    kind: &str,
    help: &str,
    samples: impl IntoIterator<Item = (impl Display, impl Display)>,
) -> String {
    let head = format!("# HELP {name} {help}\n# TYPE {name} {kind}\n");
    samples.into_iter().fold(head, |text, (suffix, value)| text + &format!("{name}{suffix} {value}\n"))
}

pub async fn serve(listener: Listener, node: impl Monitored) {
    // Callers that say nothing give way, or they would make a health check fail.
    let pending_callers = PendingCallers::new(MAX_CONNECTIONS);
    loop {
        pending_callers.make_room().await;
        let Ok((stream, _)) = listener.accept().await else {
            // The process is out of descriptors, which its other ports report.
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        let request = pending_callers
            .attend(PATIENCE, async move { read_request(&stream).await.map(|text| (stream, text)) });
        let node = node.clone();
        spawn(async move {
            if let Some(Ok((stream, request))) = request.await {
                timeout(PATIENCE, respond(&stream, &request, &node)).await;
            }
        });
    }
}

async fn read_request(stream: &Stream) -> io::Result<BytesMut> {
    let mut request = BytesMut::with_capacity(MAX_REQUEST_BYTES);
    while !request.windows(4).any(|window| window == b"\r\n\r\n") {
        if request.len() >= MAX_REQUEST_BYTES {
            return Err(io::ErrorKind::InvalidData.into());
        }
        stream.read(&mut request).await?;
    }
    Ok(request)
}

async fn respond(stream: &Stream, request: &[u8], node: &impl Monitored) -> io::Result<()> {
    let (mut words, ok) = (request.split(|byte| b" ?".contains(byte)), |()| "ok\n".to_owned());
    let (status, body) = match (words.next(), words.next()) {
        (Some(b"GET"), Some(b"/metrics")) => verdict(node.metrics().await.map(|text| text + &release())),
        (Some(b"GET"), Some(b"/health")) => verdict(node.health().await.map(ok)),
        (Some(b"GET"), Some(b"/ready")) => verdict(node.readiness().await.map(ok)),
        (Some(b"GET"), _) => ("404 Not Found", "try /metrics, /health or /ready\n".to_owned()),
        _ => ("405 Method Not Allowed", "only GET is served\n".to_owned()),
    };
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n\
         Content-Length: {}\r\nConnection: close\r\n\r\n{body}",
        body.len()
    );
    stream.write_all(response.as_bytes()).await
}

fn release() -> String {
    let label = concat!("{release=\"", env!("CARGO_PKG_VERSION"), "\"}");
    exposition("tenure_build_info", "gauge", "Its label is this program's release", [(label, 1)])
}

fn verdict(answer: Result<String, &str>) -> (&'static str, String) {
    answer.map_or_else(|problem| ("503 Service Unavailable", format!("{problem}\n")), |body| ("200 OK", body))
}
