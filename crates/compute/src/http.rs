//! The opt-in port for monitoring: `/metrics`, `/health` and `/ready`. One request a connection.

use std::cell::OnceCell;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use tenure_host::{Listener, Lobby, Stream, spawn, timeout};

use crate::client::next_connection;
use crate::metrics;
use crate::worker::Worker;

const MAX_REQUEST_BYTES: usize = 8 << 10;
const MAX_CONNECTIONS: usize = 256;
const PATIENCE: Duration = Duration::from_secs(5);
const OK: &str = "200 OK";
const UNAVAILABLE: &str = "503 Service Unavailable";

/// `worker` is empty while the node waits for its pool.
pub async fn serve(listener: Listener, worker: Rc<OnceCell<Rc<Worker>>>) {
    // Callers that say nothing give way, or they would make a health check fail.
    let lobby = Lobby::new(MAX_CONNECTIONS);
    loop {
        lobby.make_room().await;
        let ((stream, _), worker) = (next_connection(&listener).await, worker.get().cloned());
        let request =
            lobby.attend(PATIENCE, async move { read_request(&stream).await.map(|text| (stream, text)) });
        spawn(async move {
            if let Some(Ok((stream, request))) = request.await {
                timeout(PATIENCE, respond(&stream, &request, worker.as_deref())).await;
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

async fn respond(stream: &Stream, request: &[u8], worker: Option<&Worker>) -> io::Result<()> {
    let mut words = request.split(|byte| b" ?".contains(byte));
    let (status, body) = match (words.next(), words.next()) {
        (Some(b"GET"), Some(b"/metrics")) => prometheus(worker).await,
        (Some(b"GET"), Some(b"/health")) => verdict(why_unhealthy(worker).await),
        (Some(b"GET"), Some(b"/ready")) => verdict(why_not_ready(worker)),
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

async fn prometheus(worker: Option<&Worker>) -> (&'static str, String) {
    let Some(worker) = worker else { return verdict(why_not_ready(None)) };
    match metrics::read_node(worker).await {
        Some(readings) => (OK, readings.iter().map(metrics::Reading::exposition).collect()),
        None => verdict(Some(SILENT_THREAD)),
    }
}

const SILENT_THREAD: &str = "a thread is not answering";

fn verdict(problem: Option<&str>) -> (&'static str, String) {
    (if problem.is_some() { UNAVAILABLE } else { OK }, format!("{}\n", problem.unwrap_or("ok")))
}

/// Only what a restart would cure. Waiting for the pool is not that.
async fn why_unhealthy(worker: Option<&Worker>) -> Option<&'static str> {
    worker?.gather(|_| ()).await.is_none().then_some(SILENT_THREAD)
}

fn why_not_ready(worker: Option<&Worker>) -> Option<&'static str> {
    let Some(worker) = worker else { return Some("waiting for the pool") };
    let view = worker.placement.view();
    if worker.leaving.get() {
        Some("leaving")
    } else if worker.is_exiled() {
        Some("cut off from the pool")
    } else if !view.node(worker.node.id()).is_some_and(|node| node.alive) {
        Some("not yet in the plan")
    } else {
        (!view.is_complete()).then_some("some slots have no owner")
    }
}
