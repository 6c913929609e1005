//! How a connection opens: both ends name their versions and prove that they hold the cluster secret.
//!
//! ```text
//! client: Hello         node: Hello
//! client: Credentials   node: Verdict, greeting, Kin
//! ```
//!
//! The client proves first, so a stranger learns nothing against which to test guesses.

use std::io;
use std::time::Duration;

use bytes::BytesMut;
use tenure_host::{Stream, TLS_REQUIRED};
use zerocopy::little_endian::{U16, U32, U128};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::{Greeting, LoginDelay, Proof, Secrets, Versions};

/// Version 2 has the frames of version 1, whose compute nodes would take newer formats for damage (C17) and so are shut out.
const SPOKEN: Versions = Versions { oldest: 2, newest: WITH_STRANDS };
const WITH_STRANDS: u16 = 3;
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);

const MAGIC: [u8; 8] = *b"TNRverbs";
const CLIENT: &str = "pool client";
const NODE: &str = "memory node";

/// The same in every version, so that versions can refuse each other by name.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Hello {
    magic: [u8; 8],
    versions: U32,
    challenge: U128,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Credentials {
    proof: Proof,
    replaces: U128,
}

/// All zeros if the client's proof was refused.
#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Verdict {
    proof: Proof,
    greeting_bytes: U32,
}

/// Tells a client which of its connections lead to the same process.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Kin {
    /// Random for each start of a process that has several members, and otherwise zero.
    pub process: U128,
    /// The member's number within it.
    pub number: U16,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConnectError {
    #[error("{0}")]
    Network(String),
    /// The machine answers, and nothing listens at that port.
    #[error("{0}")]
    Refused(String),
    #[error("no answer within {PATIENCE:?}")]
    TimedOut,
    #[error("the other end does not speak the memory-node protocol")]
    Foreign,
    #[error("the other end speaks {0} of the memory-node protocol, and this one {SPOKEN}; upgrade the older")]
    Version(Versions),
    #[error("the two ends do not hold the same cluster secret (see --secret-file)")]
    Secret,
    /// Unlike a failure of the network, it will not pass.
    #[error("{0}")]
    Tls(String),
}

impl From<io::Error> for ConnectError {
    fn from(error: io::Error) -> ConnectError {
        match error.kind() {
            io::ErrorKind::InvalidData => ConnectError::Tls(error.to_string()),
            io::ErrorKind::ConnectionRefused => ConnectError::Refused(error.to_string()),
            _ => ConnectError::Network(error.to_string()),
        }
    }
}

impl Hello {
    fn fresh() -> Hello {
        Hello { magic: MAGIC, versions: SPOKEN.encode().into(), challenge: tenure_host::random().into() }
    }

    /// The version that both use.
    fn version(&self) -> Result<u16, ConnectError> {
        match Versions::decode(self.versions.get()) {
            _ if TLS_REQUIRED.as_bytes().starts_with(&self.magic) => {
                Err(ConnectError::Tls("it requires TLS; give --tls-ca".to_owned()))
            }
            _ if self.magic != MAGIC => Err(ConnectError::Foreign),
            theirs => SPOKEN.agree(theirs).ok_or(ConnectError::Version(theirs)),
        }
    }
}

pub struct Introduced {
    pub greeting: Greeting,
    /// By which a successor can replace this connection.
    pub name: u128,
    pub kin: Kin,
}

/// The client's side.
pub async fn introduce(
    stream: &Stream,
    secrets: &Secrets,
    replaces: u128,
) -> Result<Introduced, ConnectError> {
    let hello = Hello::fresh();
    stream.write_all(hello.as_bytes()).await?;
    let theirs = receive::<Hello>(stream).await?;
    let (version, challenges) = (theirs.version()?, [hello.challenge.get(), theirs.challenge.get()]);
    let credentials = Credentials { proof: secrets.prove(CLIENT, challenges), replaces: replaces.into() };
    stream.write_all(credentials.as_bytes()).await?;
    let verdict = receive::<Verdict>(stream).await?;
    if !secrets.accepts(NODE, challenges, &verdict.proof) {
        return Err(ConnectError::Secret);
    }
    let length = (verdict.greeting_bytes.get() as usize).min(Greeting::MAX_BYTES + 1);
    let greeting = Greeting::decode(&receive_bytes(stream, length).await?).ok_or(ConnectError::Foreign)?;
    let kin = if version >= WITH_STRANDS { receive(stream).await? } else { Kin::default() };
    Ok(Introduced { greeting, name: challenges[1], kin })
}

/// A client that has proved itself, and waits to be greeted.
pub struct Admitted {
    /// This connection's name.
    pub name: u128,
    /// The connection that must apply nothing more once this one has been greeted, or zero.
    pub replaces: u128,
    /// Whether the client knows of strands.
    pub has_strands: bool,
    proof: Proof,
}

/// The memory node's side, up to the greeting.
pub async fn admit(
    stream: &Stream,
    secrets: &Secrets,
    delay: LoginDelay<'_>,
) -> Result<Admitted, ConnectError> {
    let (theirs, hello) = (receive::<Hello>(stream).await?, Hello::fresh());
    stream.write_all(hello.as_bytes()).await?;
    let has_strands = theirs.version()? >= WITH_STRANDS;
    let challenges = [theirs.challenge.get(), hello.challenge.get()];
    let credentials = receive::<Credentials>(stream).await?;
    if !delay.check(|| secrets.accepts(CLIENT, challenges, &credentials.proof)).await {
        stream.write_all(Verdict::new_zeroed().as_bytes()).await?;
        return Err(ConnectError::Secret);
    }
    let proof = secrets.prove(NODE, challenges);
    Ok(Admitted { name: challenges[1], replaces: credentials.replaces.get(), has_strands, proof })
}

impl Admitted {
    /// The handshake's last message. The greeting is [counted](Greeting::counted).
    pub fn welcome(&self, greeting: &[u8], kin: Kin) -> Vec<u8> {
        [&self.proof[..], greeting, if self.has_strands { kin.as_bytes() } else { &[] }].concat()
    }
}

async fn receive<Message: FromBytes>(stream: &Stream) -> io::Result<Message> {
    let bytes = receive_bytes(stream, size_of::<Message>()).await?;
    Ok(Message::read_from_bytes(&bytes).expect("exactly one message was read"))
}

/// Reads no byte beyond `length`: a read fills only the buffer's capacity, which is exact.
async fn receive_bytes(stream: &Stream, length: usize) -> io::Result<BytesMut> {
    let mut bytes = BytesMut::with_capacity(length);
    while bytes.len() < length {
        stream.read(&mut bytes).await?;
    }
    Ok(bytes)
}
