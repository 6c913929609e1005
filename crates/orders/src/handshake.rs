//! How a connection to another node's client port opens.
//!
//! ```text
//! dialler    TENURE.PEER <versions> <challenge, pool id, node id>      (a RESP request; an `m` after the ids asks for a line)
//! listener   '+' challenge                                            (or a RESP error)
//! dialler    proof
//! listener   '+' proof versions                                       (or a RESP error)
//! ```
//!
//! An address can pass to any other node, of a cluster with the same secret too. So the dialler names the node that
//! it wants, nobody else answers, and both proofs hold only for that pool and node.
//!
//! The dialler proves itself first, so an outsider learns nothing to test guesses of the secret against.

use std::time::Duration;

use bytes::{Buf, BytesMut};
use tenure_host::{Stream, random, timeout};
use tenure_resp::{Request, parse_integer, write_request};
use tenure_verbs::{LoginDelay, Proof, Secrets, Versions};

use crate::wire::{Malformed, SPOKEN};
use crate::{Failure, NodeId, moving};

pub(crate) const PATIENCE: Duration = Duration::from_secs(2);
pub(crate) const HELLO: &[u8] = b"TENURE.PEER";
const FOR_MOVES: &[u8] = b"m";
const WRONG_NODE: &str = "WRONGNODE";

/// The node that a connection is meant to reach.
#[derive(Clone, Copy, PartialEq)]
pub struct Callee {
    pub pool: u128,
    pub node: NodeId,
}

impl Callee {
    /// What the dialler's and the listener's proofs are for.
    fn purposes(self) -> [String; 2] {
        ["dialler", "listener"]
            .map(|role| format!("tenure peer: {role} {:032x} {:032x}", self.pool, self.node.0))
    }
}

pub async fn dial(address: &str, secrets: &Secrets, callee: Callee) -> Result<Stream, Failure> {
    Ok(connect(address, secrets, callee, &[]).await?.0)
}

/// Opens a [line](moving).
pub async fn dial_line(address: &str, secrets: &Secrets, callee: Callee) -> Result<Stream, Failure> {
    let (stream, version) = connect(address, secrets, callee, FOR_MOVES).await?;
    if version >= moving::VERSION { Ok(stream) } else { Err(Failure::WrongVersion) }
}

pub fn is_for_line(hello: &Request) -> bool {
    hello.argument(2).get(3 * size_of::<u128>()..) == Some(FOR_MOVES)
}

async fn connect(
    address: &str,
    secrets: &Secrets,
    callee: Callee,
    end: &[u8],
) -> Result<(Stream, u16), Failure> {
    let stream = Stream::connect(address)?;
    let version =
        timeout(PATIENCE, introduce(&stream, secrets, callee, end)).await.ok_or(Failure::Silent)??;
    Ok((stream, version))
}

async fn introduce(stream: &Stream, secrets: &Secrets, callee: Callee, end: &[u8]) -> Result<u16, Failure> {
    let (mine, [dialler, listener], mut hello) = (random(), callee.purposes(), BytesMut::new());
    let body = [[mine, callee.pool, callee.node.0].map(u128::to_le_bytes).as_flattened(), end].concat();
    write_request(&mut hello, &[HELLO, SPOKEN.encode().to_string().as_bytes(), &body]);
    stream.write_all(&hello).await?;
    let challenges = [mine, read_acceptance(stream, size_of::<u128>()).await?.get_u128_le()];
    stream.write_all(&secrets.prove(&dialler, challenges)).await?;
    let mut acceptance = read_acceptance(stream, size_of::<Proof>() + size_of::<u32>()).await?;
    if !secrets.accepts(&listener, challenges, &acceptance.split_to(size_of::<Proof>())) {
        return Err(Failure::WrongSecret);
    }
    SPOKEN.agree(Versions::decode(acceptance.get_u32_le())).ok_or(Failure::WrongVersion)
}

pub fn is_hello(request: &Request) -> bool {
    request.argument_count() == 3 && request.argument(0) == HELLO
}

/// The version to speak, if the caller that sent `hello` is a node of this cluster and wants this one. If not, it has been told.
pub async fn authenticate(
    stream: &Stream,
    secrets: &Secrets,
    delay: LoginDelay<'_>,
    me: Callee,
    hello: &Request,
) -> Option<u16> {
    let handshake = challenge(stream, secrets, delay, me, hello);
    match timeout(PATIENCE, handshake).await? {
        Ok(version) => return Some(version),
        Err(failure) => refuse(stream, failure).await,
    }
    None
}

/// Tells a caller why it is not served.
pub async fn refuse(stream: &Stream, failure: Failure) {
    let refusal = match failure {
        Failure::Refused(error) => format!("-{error}\r\n"),
        Failure::WrongNode => format!("-{WRONG_NODE} another node has this address now\r\n"),
        _ => format!("-ERR this node refuses the caller: {failure}\r\n"),
    };
    timeout(PATIENCE, stream.write_all(refusal.as_bytes())).await;
}

pub(crate) fn check_versions(hello: &Request) -> Result<u16, Failure> {
    let word = parse_integer(hello.argument(1)).and_then(|word| word.try_into().ok());
    word.and_then(|word| SPOKEN.agree(Versions::decode(word))).ok_or(Failure::WrongVersion)
}

async fn challenge(
    stream: &Stream,
    secrets: &Secrets,
    delay: LoginDelay<'_>,
    me: Callee,
    hello: &Request,
) -> Result<u16, Failure> {
    let version = check_versions(hello)?;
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
    let proof = secrets.prove(&listener, challenges);
    stream.write_all(&[&b"+"[..], &proof, &SPOKEN.encode().to_le_bytes()].concat()).await?;
    Ok(version)
}

/// Reads `+` and `length` bytes more, or an error.
pub(crate) async fn read_acceptance(stream: &Stream, length: usize) -> Result<BytesMut, Failure> {
    let mut input = BytesMut::with_capacity(256);
    loop {
        stream.read(&mut input).await?;
        if input[0] == b'+' && input.len() > length {
            return Ok(input.split_off(1));
        } else if input[0] != b'+' && input[1..].starts_with(WRONG_NODE.as_bytes()) {
            return Err(Failure::WrongNode);
        } else if !b"+-".contains(&input[0]) || input.starts_with(b"-ERR unknown command") {
            return Err(Failure::Foreign);
        } else if input[0] != b'+' {
            return Err(Failure::Refused(input[1..].trim_ascii().escape_ascii().to_string()));
        }
    }
}
