//! One connection's TLS, over a socket of the host beneath.

use std::io::{self, BufRead, ErrorKind, IoSlice, Write};

use bytes::BytesMut;
use rustls::{Connection, ContentType, SupportedCipherSuite};
use tenure_host::{Host, SocketId, TLS_REQUIRED};

use crate::explain::explain;

/// How far behind what has been read a goodbye is still noticed.
const LOOK_AHEAD_BYTES: usize = 32 << 10;
/// For a reader with no more room than this, no more is taken from the socket at a time. It may not be back for long.
const SHORT_READ_BYTES: usize = 4 << 10;
const RECORD_BYTES: usize = 16 << 10;

pub struct Session {
    connection: Connection,
    sealed_records: u64,
    /// Received, and not yet decrypted because the reader's buffer was full.
    backlog: Vec<u8>,
    /// Accepted, and nothing has been received yet.
    awaits_hello: bool,
    has_hung_up: bool,
    /// The peer has sent `close_notify`. Some then keep the socket open until they get one.
    has_said_goodbye: bool,
    /// Decrypted in a search for that, and not yet read.
    ahead: BytesMut,
    /// What the search met instead.
    read_error: Option<io::Error>,
    /// A socket reports an error once, and it may be to a flush that nobody waits for.
    send_error: Option<io::Error>,
}

/// A socket of the host beneath.
#[derive(Clone, Copy)]
pub struct Raw<'a>(pub &'a dyn Host, pub SocketId);

impl Write for Raw<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        self.0.write(self.1, pieces)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Session {
    pub fn new(connection: impl Into<Connection>) -> Session {
        let connection = connection.into();
        let awaits_hello = matches!(connection, Connection::Server(_));
        Session {
            connection,
            sealed_records: 0,
            backlog: Vec::new(),
            awaits_hello,
            has_hung_up: false,
            has_said_goodbye: false,
            ahead: BytesMut::new(),
            read_error: None,
            send_error: None,
        }
    }

    pub fn is_handshaking(&self) -> bool {
        self.connection.is_handshaking()
    }

    pub fn note_hang_up(&mut self) {
        self.has_hung_up = true;
    }

    /// Whether all that was written has gone to the socket, or never will.
    pub fn is_flushed(&self) -> bool {
        !self.connection.wants_write() || self.send_error.is_some()
    }

    /// A key may seal only so many records, and TLS 1.2 cannot change it. The other half leaves time for a clean close.
    pub fn is_wearing_out(&self) -> bool {
        matches!(self.connection.negotiated_cipher_suite(), Some(SupportedCipherSuite::Tls12(suite))
            if self.sealed_records >= suite.common.confidentiality_limit / 2)
    }

    /// Whether nothing follows what has been received, although not all of that may have been read.
    pub fn has_ended(&self) -> bool {
        self.has_said_goodbye || self.read_error.is_some()
    }

    pub fn look_ahead(&mut self, raw: Raw<'_>, scratch: &mut BytesMut) {
        if self.has_ended() || self.is_handshaking() || self.ahead.len() == LOOK_AHEAD_BYTES {
            return;
        }
        let mut more = BytesMut::with_capacity(LOOK_AHEAD_BYTES - self.ahead.len());
        let outcome = self.receive(raw, scratch, &mut more);
        self.read_error = outcome.err().filter(|error| error.kind() != ErrorKind::WouldBlock);
        self.ahead.extend_from_slice(&more);
    }

    /// As [`Host::read`], so it leaves room in `plain` only if the socket is drained or the stream has ended.
    pub fn read(&mut self, raw: Raw<'_>, scratch: &mut BytesMut, plain: &mut BytesMut) -> io::Result<usize> {
        if self.ahead.is_empty() {
            return self.read_error.take().map_or_else(|| self.receive(raw, scratch, plain), Err);
        }
        let before = plain.len();
        plain.extend_from_slice(&self.ahead.split_to(self.ahead.len().min(plain.capacity() - before)));
        if self.ahead.is_empty() {
            self.ahead = BytesMut::new();
            if self.read_error.is_none() {
                let outcome = self.receive(raw, scratch, plain);
                self.read_error = outcome.err().filter(|error| error.kind() != ErrorKind::WouldBlock);
            }
        }
        Ok(plain.len() - before)
    }

    fn receive(&mut self, raw: Raw<'_>, scratch: &mut BytesMut, plain: &mut BytesMut) -> io::Result<usize> {
        let (before, backlog) = (plain.len(), std::mem::take(&mut self.backlog));
        self.decrypt(raw, &backlog, plain)?;
        let mut short = (plain.capacity() - plain.len() <= SHORT_READ_BYTES)
            .then(|| BytesMut::with_capacity(SHORT_READ_BYTES));
        let scratch = short.as_mut().unwrap_or(scratch);
        while plain.len() < plain.capacity() && !self.has_said_goodbye {
            scratch.clear();
            match raw.0.read(raw.1, scratch) {
                Ok(0) | Err(_) if plain.len() > before => break,
                // An end without `close_notify` is an end too: every protocol above frames its messages.
                Ok(0) => return self.send_error.take().map_or(Ok(0), Err),
                received => received?,
            };
            // An answer costs a signature, and a client that sends no more cannot finish the handshake.
            let is_abandoned = self.awaits_hello && self.has_hung_up;
            self.refuse_plain_client(raw, scratch)?;
            if is_abandoned {
                return Err(ErrorKind::ConnectionAborted.into());
            }
            self.decrypt(raw, scratch, plain)?;
            if scratch.len() < scratch.capacity() && plain.len() > before {
                break;
            }
        }
        Ok(plain.len() - before)
    }

    /// As [`Host::write`]. What it takes and the socket does not is sent by a later [`Session::flush`].
    pub fn write(&mut self, raw: Raw<'_>, pieces: &[IoSlice<'_>]) -> io::Result<usize> {
        self.flush(raw);
        if let Some(error) = &self.send_error {
            return Err(io::Error::new(error.kind(), error.to_string()));
        }
        let count = if self.is_flushed() { self.connection.writer().write_vectored(pieces)? } else { 0 };
        if count == 0 && pieces.iter().any(|piece| !piece.is_empty()) {
            return Err(ErrorKind::WouldBlock.into());
        }
        self.sealed_records += count.div_ceil(RECORD_BYTES) as u64;
        self.flush(raw);
        Ok(count)
    }

    pub fn flush(&mut self, mut raw: Raw<'_>) {
        while !self.is_flushed() {
            match self.connection.write_tls(&mut raw) {
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) => self.send_error = Some(error),
            }
        }
    }

    pub fn say_goodbye(&mut self, raw: Raw<'_>) {
        self.connection.send_close_notify();
        self.flush(raw);
    }

    /// Fills `plain` as far as it can, and keeps what it does not reach as the backlog.
    fn decrypt(&mut self, raw: Raw<'_>, mut received: &[u8], plain: &mut BytesMut) -> io::Result<()> {
        loop {
            let mut reader = self.connection.reader();
            while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                let count = chunk.len().min(plain.capacity() - plain.len());
                if count == 0 {
                    self.backlog = received.to_vec();
                    return Ok(());
                }
                plain.extend_from_slice(&chunk[..count]);
                reader.consume(count);
            }
            if received.is_empty() || self.connection.read_tls(&mut received)? == 0 {
                return Ok(());
            }
            let processed = self.connection.process_new_packets();
            // The handshake's next step, or the alert that says why there is none.
            self.flush(raw);
            self.has_said_goodbye = processed.map_err(|error| explain(&error))?.peer_has_closed();
        }
    }

    fn refuse_plain_client(&mut self, mut raw: Raw<'_>, received: &[u8]) -> io::Result<()> {
        if std::mem::take(&mut self.awaits_hello) && received[0] != u8::from(ContentType::Handshake) {
            raw.write_all(TLS_REQUIRED.as_bytes())?;
            return Err(io::Error::new(ErrorKind::InvalidData, "the client does not use TLS"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use rustls::crypto::CryptoProvider;
    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::pem::PemObject;
    use rustls::{ClientConfig, ClientConnection, RootCertStore};

    use super::*;
    use crate::Identity;
    use crate::credentials::provider;
    use crate::testing::Authority;

    /// A server's session with a client that offers the suites whose names have `part`.
    fn session_with(part: &str) -> Session {
        let (authority, file) = (Authority::new("test"), tempfile::NamedTempFile::new().unwrap());
        authority.issue("node", 2999, file.path());
        let (mut roots, mut offer) = (RootCertStore::empty(), CryptoProvider::clone(&provider()));
        roots.add(CertificateDer::from_pem_slice(authority.pem().as_bytes()).unwrap()).unwrap();
        offer.cipher_suites.retain(|suite| format!("{suite:?}").contains(part));
        let config = ClientConfig::builder_with_provider(offer.into()).with_safe_default_protocol_versions();
        let config = Arc::new(config.unwrap().with_root_certificates(roots).with_no_client_auth());
        let client = ClientConnection::new(config, "node".try_into().unwrap()).unwrap();
        let server = Identity::from_files(file.path(), file.path()).unwrap().accept().unwrap();
        let mut ends: [Connection; 2] = [client.into(), server.into()];
        for _ in 0..4 {
            let mut flight = Vec::new();
            ends[0].write_tls(&mut flight).unwrap();
            if !flight.is_empty() {
                ends[1].read_tls(&mut &flight[..]).unwrap();
                ends[1].process_new_packets().unwrap();
            }
            ends.reverse();
        }
        let [_, server] = ends;
        assert!(!server.is_handshaking());
        Session::new(server)
    }

    #[test]
    fn only_a_client_that_insists_on_aes_in_tls_1_2_wears_its_connection_out() {
        for (offered, wears_out) in [("TLS13", false), ("ECDHE", false), ("WITH_AES", true)] {
            let mut session = session_with(offered);
            assert!(!session.is_wearing_out());
            session.sealed_records = 1 << 23;
            assert_eq!(session.is_wearing_out(), wears_out, "{offered}");
        }
    }
}
