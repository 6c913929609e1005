//! How a gateway's connection to a node opens.
//!
//! ```text
//! gateway   AUTH <user> <password>                               (if it has a password)
//! node      +OK                                                  (or a RESP error)
//! gateway   TENURE.PEER <versions> <pool id, node id, purpose>
//! node      '+' versions                                         (or a RESP error)
//! ```
//!
//! S24: it logs in as any client does, and the connection has the rights of that login.

use bytes::{Buf, BytesMut};
use tenure_host::{Stream, timeout};
use tenure_resp::{Request, write_request};
use tenure_verbs::{Secrets, Versions};

use crate::handshake::{Callee, HELLO, PATIENCE, check_versions, read_acceptance};
use crate::wire::SPOKEN;
use crate::{Failure, NodeId};

#[derive(Clone)]
pub struct Login {
    pub user: String,
    /// The first is given.
    pub passwords: Secrets,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Orders,
    /// To be sent [bulletins](crate::bulletin). Any node will do, and any pool if the one that is named is zero.
    Bulletins,
}

pub async fn dial(address: &str, login: &Login, callee: Callee, purpose: Purpose) -> Result<Stream, Failure> {
    let stream = Stream::connect(address)?;
    let say = async |words: &[&[u8]], reply_bytes| {
        let mut request = BytesMut::new();
        write_request(&mut request, words);
        stream.write_all(&request).await?;
        read_acceptance(&stream, reply_bytes).await
    };
    let introduce = async {
        if let Some(password) = login.passwords.first() {
            say(&[b"AUTH", login.user.as_bytes(), &password], b"OK\r\n".len()).await?;
        }
        let body = [&callee.pool.to_le_bytes()[..], &callee.node.0.to_le_bytes(), &[purpose as u8]].concat();
        let mut theirs =
            say(&[HELLO, SPOKEN.encode().to_string().as_bytes(), &body], size_of::<u32>()).await?;
        SPOKEN.agree(Versions::decode(theirs.get_u32_le())).ok_or(Failure::WrongVersion)
    };
    timeout(PATIENCE, introduce).await.ok_or(Failure::Silent)??;
    Ok(stream)
}

/// What a gateway asks for.
pub struct Hello {
    pub purpose: Purpose,
    callee: Callee,
    version: Result<u16, Failure>,
}

impl Hello {
    /// `None` if it is no gateway's.
    pub fn parse(hello: &Request) -> Option<Hello> {
        let mut body = hello.argument(2);
        let callee =
            Callee { pool: body.try_get_u128_le().ok()?, node: NodeId(body.try_get_u128_le().ok()?) };
        let purpose = [Purpose::Orders, Purpose::Bulletins].into_iter().find(|&it| body == [it as u8])?;
        Some(Hello { purpose, callee, version: check_versions(hello) })
    }

    /// Tells the gateway that it is served, unless it wants another node or version. Returns the version to speak.
    pub async fn accept(self, stream: &Stream, me: Callee) -> Result<u16, Failure> {
        let version = self.version?;
        let is_meant = match self.purpose {
            Purpose::Orders => self.callee == me,
            Purpose::Bulletins => [0, me.pool].contains(&self.callee.pool),
        };
        if !is_meant {
            return Err(Failure::WrongNode);
        }
        let acceptance = [&b"+"[..], &SPOKEN.encode().to_le_bytes()].concat();
        timeout(PATIENCE, stream.write_all(&acceptance)).await.ok_or(Failure::NotReading)??;
        Ok(version)
    }
}
