//! A channel to another node, over a connection to its client port.
//!
//! ```text
//! dialler    TENURE.PEER <version> <challenge>      (a RESP request)
//! listener   '+' challenge                          (or a RESP error)
//! dialler    proof
//! listener   '+' proof                              (or a RESP error)
//! ```
//!
//! Then both send [`wire`] messages. The dialler proves itself first, so a stranger learns nothing to test
//! guesses of the secret against.

use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use futures_util::future::select;
use tenure_control::NodeId;
use tenure_host::{Stream, hooks, next_turn, now, random, sleep, timeout};
use tenure_resp::{Request, parse_integer, write_request};
use tenure_verbs::{Proof, Secrets};

use super::Channel;
use super::wire::{self, Malformed};
use crate::exile;
use crate::worker::Worker;

const DIALLER: &str = "tenure peer: dialler";
const LISTENER: &str = "tenure peer: listener";
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(2);
/// A node that owes answers is given up after this much silence...
const SILENCE_PATIENCE: Duration = Duration::from_secs(4);
/// ...or after this much, once the plan says that it is dead.
const SILENCE_CHECK: Duration = Duration::from_millis(50);
const REDIAL_AFTER_BREAK: Duration = Duration::from_millis(20);
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_secs(2);
const READ_BYTES: usize = 64 << 10;
/// No more orders are read while this much waits to be sent.
const BACKLOG_BYTES: usize = 4 << 20;

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Broken(#[from] io::Error),
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("it does not answer")]
    Silent,
    #[error("it said: {0}")]
    Refused(String),
    #[error("it has a different cluster secret")]
    WrongSecret,
    #[error("it speaks another version of the peer protocol")]
    WrongVersion,
    #[error("it is not reading its answers")]
    NotReading,
}

/// Carries `channel` until that fails, and returns when the node may be dialled again.
pub async fn dial(worker: &Rc<Worker>, channel: &Rc<Channel>, node: NodeId, address: &str) {
    let mut reached = false;
    let failure = {
        let converse = async {
            let stream = Stream::connect(address)?;
            let handshake = introduce(&stream, worker.node.config.peer_secrets());
            timeout(HANDSHAKE_PATIENCE, handshake).await.ok_or(Failure::Silent)??;
            reached = true;
            let announce = async { exile::announce(worker, channel, address).await };
            select(pin!(carry(worker, channel, &stream)), pin!(announce)).await.factor_first().0
        };
        let (converse, silence) = (pin!(converse), pin!(notice_silence(worker, channel, node)));
        let Err(failure) = select(converse, silence).await.factor_first().0;
        failure
    };
    hooks::probe("compute: a channel to another node failed");
    channel.close(worker, reached);
    let pause = match failure {
        // A node that fails the TLS handshake is alive, and misconfigured.
        Failure::Broken(error) if error.kind() != io::ErrorKind::InvalidData => {
            worker.control.suspect(node);
            REDIAL_AFTER_BREAK
        }
        Failure::Silent => REDIAL_AFTER_BREAK,
        _ => {
            tracing::warn!(peer = address, "cannot forward to a node: {failure}");
            REDIAL_AFTER_REFUSAL
        }
    };
    sleep(pause).await;
}

/// Serves a node that has sent `hello` on what was until then a client's connection.
pub async fn admit(worker: Rc<Worker>, stream: Stream, hello: Request) {
    let handshake = challenge(&stream, worker.node.config.peer_secrets(), &hello);
    match timeout(HANDSHAKE_PATIENCE, handshake).await {
        Some(Ok(())) => {
            let channel = Rc::new(Channel::default());
            let Err(failure) = carry(&worker, &channel, &stream).await;
            tracing::debug!("a node that forwarded to this one is gone: {failure}");
            channel.close(&worker, true);
        }
        Some(Err(failure)) => {
            let refusal = worker.encode_error(format_args!("ERR this node refuses the caller: {failure}"));
            timeout(HANDSHAKE_PATIENCE, stream.write_all(&refusal)).await;
        }
        None => {}
    }
}

async fn introduce(stream: &Stream, secrets: &Secrets) -> Result<(), Failure> {
    let mine = random();
    let mut hello = BytesMut::new();
    write_request(
        &mut hello,
        &[&b"TENURE.PEER"[..], wire::VERSION.to_string().as_bytes(), &mine.to_le_bytes()],
    );
    stream.write_all(&hello).await?;
    let challenges = [mine, read_consent(stream, size_of::<u128>()).await?.get_u128_le()];
    stream.write_all(&secrets.prove(DIALLER, challenges)).await?;
    let proof = read_consent(stream, size_of::<Proof>()).await?;
    if secrets.accepts(LISTENER, challenges, &proof) { Ok(()) } else { Err(Failure::WrongSecret) }
}

async fn challenge(stream: &Stream, secrets: &Secrets, hello: &Request) -> Result<(), Failure> {
    if parse_integer(hello.argument(1)) != Some(wire::VERSION.into()) {
        return Err(Failure::WrongVersion);
    }
    let challenges = [hello.argument(2).try_get_u128_le().map_err(Malformed::from)?, random()];
    stream.write_all(&[&b"+"[..], &challenges[1].to_le_bytes()].concat()).await?;
    let mut proof = BytesMut::with_capacity(size_of::<Proof>());
    while proof.len() < size_of::<Proof>() {
        stream.read(&mut proof).await?;
    }
    if !secrets.accepts(DIALLER, challenges, &proof) {
        return Err(Failure::WrongSecret);
    }
    Ok(stream.write_all(&[&b"+"[..], &secrets.prove(LISTENER, challenges)].concat()).await?)
}

/// Reads `+` and `length` bytes more, or an error.
async fn read_consent(stream: &Stream, length: usize) -> Result<BytesMut, Failure> {
    let mut input = BytesMut::with_capacity(256);
    loop {
        stream.read(&mut input).await?;
        if input[0] != b'+' {
            return Err(Failure::Refused(input[1..].trim_ascii().escape_ascii().to_string()));
        }
        if input.len() > length {
            return Ok(input.split_off(1));
        }
    }
}

type Never = std::convert::Infallible;

async fn carry(worker: &Rc<Worker>, channel: &Rc<Channel>, stream: &Stream) -> Result<Never, Failure> {
    select(pin!(send(channel, stream)), pin!(receive(worker, channel, stream))).await.factor_first().0
}

async fn send(channel: &Channel, stream: &Stream) -> Result<Never, Failure> {
    let (mut batch, mut output) = (Vec::new(), BytesMut::new());
    loop {
        channel.next_batch(&mut batch).await;
        for message in batch.drain(..) {
            wire::encode(&message, &mut output);
            if output.len() >= READ_BYTES {
                write(stream, &mut output).await?;
            }
        }
        write(stream, &mut output).await?;
    }
}

async fn write(stream: &Stream, output: &mut BytesMut) -> Result<(), Failure> {
    timeout(SILENCE_PATIENCE, stream.write_all(output)).await.ok_or(Failure::NotReading)??;
    output.clear();
    if output.capacity() > 4 * READ_BYTES {
        *output = BytesMut::new();
    }
    Ok(())
}

async fn receive(worker: &Rc<Worker>, channel: &Rc<Channel>, stream: &Stream) -> Result<Never, Failure> {
    let (mut input, mut since_yield, stint) = (BytesMut::new(), 0, &worker.channels.receiving);
    loop {
        if input.capacity() - input.len() < READ_BYTES / 8 {
            input.reserve(READ_BYTES);
        }
        since_yield += stream.read(&mut input).await?;
        while let Some(message) = wire::decode(&mut input)? {
            if stint.seems_over() {
                stint.next().await;
            }
            channel.receive(worker, message);
            channel.activity.until(|| channel.outgoing_bytes() < BACKLOG_BYTES).await;
        }
        if since_yield >= READ_BYTES {
            since_yield = 0;
            next_turn().await;
        }
    }
}

async fn notice_silence(worker: &Worker, channel: &Channel, node: NodeId) -> Result<Never, Failure> {
    let mut silence = Duration::ZERO;
    loop {
        channel.activity.until(|| channel.is_waiting()).await;
        let before = channel.answers_received();
        channel.quiet_since.update(|since| since.or(Some(now())));
        sleep(SILENCE_CHECK).await;
        // Counted in checks, so that this worker's own pause is not held against the other node.
        silence = if channel.answers_received() == before { silence + SILENCE_CHECK } else { Duration::ZERO };
        channel.quiet_since.update(|since| since.filter(|_| !silence.is_zero()));
        let is_alive = worker.placement.view().node(node).is_some_and(|node| node.alive);
        if channel.given_up.get() || silence >= if is_alive { SILENCE_PATIENCE } else { SILENCE_CHECK } {
            return Err(Failure::Silent);
        }
    }
}
