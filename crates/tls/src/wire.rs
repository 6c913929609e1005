//! A tool's connection, with TLS or without.

use std::io::{self, ErrorKind, Read, Write};

use rustls::ClientConnection;

use crate::Trust;
use crate::explain::explain;

/// Blocks if its socket does. As with any buffered writer, only `flush` sees that all is sent.
pub struct Wire<Socket> {
    pub socket: Socket,
    tls: Option<Box<ClientConnection>>,
}

impl<Socket: Read + Write> Wire<Socket> {
    /// `socket` leads to `address`. The handshake is left to the first read or write.
    pub fn new(socket: Socket, address: &str, trust: Option<&Trust>) -> io::Result<Self> {
        Ok(Wire { socket, tls: trust.map(|trust| trust.dial(address).map(Box::new)).transpose()? })
    }

    /// Sends `close_notify`, and leaves the socket open.
    #[cfg(feature = "testing")]
    pub fn say_goodbye(&mut self) -> io::Result<()> {
        self.tls.iter_mut().for_each(|tls| tls.send_close_notify());
        self.flush()
    }

    /// If so, a short read does not show that the socket is drained.
    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }
}

impl<Socket: Read + Write> Read for Wire<Socket> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.socket.read(buffer) };
        loop {
            match tls.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(0),
                outcome => return outcome,
            }
            advance(tls, &mut self.socket)?;
        }
    }
}

impl<Socket: Read + Write> Write for Wire<Socket> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(tls) = &mut self.tls else { return self.socket.write(bytes) };
        while tls.is_handshaking() {
            advance(tls, &mut self.socket)?;
        }
        send(tls, &mut self.socket)?;
        tls.writer().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.tls.as_mut().map_or(Ok(()), |tls| send(tls, &mut self.socket))
    }
}

fn send(tls: &mut ClientConnection, socket: &mut impl Write) -> io::Result<()> {
    while tls.wants_write() {
        tls.write_tls(socket)?;
    }
    Ok(())
}

/// Reads once.
fn advance(tls: &mut ClientConnection, socket: &mut (impl Read + Write)) -> io::Result<()> {
    if tls.is_handshaking() {
        send(tls, socket)?;
    }
    if tls.read_tls(socket)? == 0 && tls.is_handshaking() {
        return Err(io::Error::new(ErrorKind::UnexpectedEof, "closed during the TLS handshake"));
    }
    tls.process_new_packets().map(drop).map_err(|error| explain(&error))
}
