//! How a connection to another node's client port opens.
//!
//! ```text
//! dialler    TENURE.PEER <version> <challenge, pool id, node id>      (a RESP request)
//! listener   '+' challenge                                            (or a RESP error)
//! dialler    proof
//! listener   '+' proof                                                (or a RESP error)
//! ```
//!
//! An address can pass to any other node, of a cluster with the same secret too. So the dialler names the node that
//! it wants, nobody else answers, and both proofs hold only for that pool and node.
//!
//! The dialler proves itself first, so an outsider learns nothing to test guesses of the secret against.

use std::net::Ipv4Addr;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use tenure_control::NodeId;
use tenure_host::{Stream, random, timeout};
use tenure_pool::Pool;
use tenure_resp::{Request, parse_integer, write_request};
use tenure_verbs::{LoginDelay, Proof, Secrets};

use super::failure::Failure;
use super::wire;
use super::wire::Malformed;
use crate::shared::Shared;
use crate::worker::Worker;

pub(super) const PATIENCE: Duration = Duration::from_secs(2);
const HELLO: &[u8] = b"TENURE.PEER";
const WRONG_NODE: &str = "WRONGNODE";

/// The node that a connection is meant to reach.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Callee {
    pool: u128,
    node: NodeId,
}

impl Callee {
    pub fn new(pool: &Pool, node: NodeId) -> Callee {
        Callee { pool: pool.layout().pool_id, node }
    }

    /// What the dialler's and the listener's proofs are for.
    fn purposes(self) -> [String; 2] {
        ["dialler", "listener"]
            .map(|role| format!("tenure peer: {role} {:032x} {:032x}", self.pool, self.node.0))
    }
}

pub(super) async fn introduce(stream: &Stream, secrets: &Secrets, callee: Callee) -> Result<(), Failure> {
    let (mine, [dialler, listener], mut hello) = (random(), callee.purposes(), BytesMut::new());
    let body = [mine, callee.pool, callee.node.0].map(u128::to_le_bytes);
    write_request(&mut hello, &[HELLO, wire::VERSION.to_string().as_bytes(), body.as_flattened()]);
    stream.write_all(&hello).await?;
    let challenges = [mine, read_acceptance(stream, size_of::<u128>()).await?.get_u128_le()];
    stream.write_all(&secrets.prove(&dialler, challenges)).await?;
    let proof = read_acceptance(stream, size_of::<Proof>()).await?;
    if secrets.accepts(&listener, challenges, &proof) { Ok(()) } else { Err(Failure::WrongSecret) }
}

/// Whether some other node answers at this one's advertised address.
pub async fn leads_to_another_node(node: &Shared, pool: &Pool) -> bool {
    let Ok(stream) = Stream::connect(&node.config.advertise) else { return false };
    let outcome = introduce(&stream, node.config.peer_secrets(), Callee::new(pool, node.id())).await;
    matches!(outcome, Err(Failure::WrongNode))
}

/// Whether `other` answers at `address`.
pub async fn greet(node: &Shared, pool: &Pool, other: NodeId, address: &str) -> Result<(), String> {
    let greeting = async {
        let stream = Stream::connect(address)?;
        introduce(&stream, node.config.peer_secrets(), Callee::new(pool, other)).await
    };
    timeout(PATIENCE, greeting).await.unwrap_or(Err(Failure::Silent)).map_err(|failure| failure.to_string())
}

pub fn is_hello(request: &Request) -> bool {
    request.argument_count() == 3 && request.argument(0) == HELLO
}

/// Whether the caller that sent `hello` is a node of this cluster, and wants this one. If not, it has been told.
pub async fn authenticate(worker: &Worker, stream: &Stream, hello: &Request) -> bool {
    let me = Callee::new(&worker.pool, worker.node.id());
    let caller = stream.ends().map_or(Ipv4Addr::UNSPECIFIED.into(), |ends| ends.remote.ip());
    // Another salt than for passwords, so that a client's mistakes do not delay a node on its machine.
    let delay = worker.node.process.login_delays.of(caller, !worker.node.process.id());
    let handshake = challenge(stream, worker.node.config.peer_secrets(), delay, me, hello);
    let failure = match timeout(PATIENCE, handshake).await {
        Some(Err(failure)) => failure,
        outcome => return outcome.is_some(),
    };
    let refusal = match failure {
        Failure::WrongNode => {
            worker.encode_error(format_args!("{WRONG_NODE} another node has this address now"))
        }
        _ => worker.encode_error(format_args!("ERR this node refuses the caller: {failure}")),
    };
    timeout(PATIENCE, stream.write_all(&refusal)).await;
    false
}

async fn challenge(
    stream: &Stream,
    secrets: &Secrets,
    delay: LoginDelay<'_>,
    me: Callee,
    hello: &Request,
) -> Result<(), Failure> {
    if parse_integer(hello.argument(1)) != Some(wire::VERSION.into()) {
        return Err(Failure::WrongVersion);
    }
    let mut body = hello.argument(2);
    let mut next = || body.try_get_u128_le().map_err(Malformed::from);
    let (challenges, [dialler, listener]) = ([next()?, random()], me.purposes());
    if (Callee { pool: next()?, node: NodeId(next()?) }) != me {
        return Err(Failure::WrongNode);
    }
    stream.write_all(&[&b"+"[..], &challenges[1].to_le_bytes()].concat()).await?;
    let mut proof = BytesMut::with_capacity(size_of::<Proof>());
    while proof.len() < size_of::<Proof>() {
        stream.read(&mut proof).await?;
    }
    if !delay.check(|| secrets.accepts(&dialler, challenges, &proof)).await {
        return Err(Failure::WrongSecret);
    }
    Ok(stream.write_all(&[&b"+"[..], &secrets.prove(&listener, challenges)].concat()).await?)
}

/// Reads `+` and `length` bytes more, or an error.
async fn read_acceptance(stream: &Stream, length: usize) -> Result<BytesMut, Failure> {
    let mut input = BytesMut::with_capacity(256);
    loop {
        stream.read(&mut input).await?;
        if input[0] == b'+' && input.len() > length {
            return Ok(input.split_off(1));
        } else if input[0] != b'+' && input[1..].starts_with(WRONG_NODE.as_bytes()) {
            return Err(Failure::WrongNode);
        } else if input[0] != b'+' {
            return Err(Failure::Refused(input[1..].trim_ascii().escape_ascii().to_string()));
        }
    }
}
