//! The two halves of a blocking client: making its socket, and reading its replies.

use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::time::Duration;

use bytes::BytesMut;
use socket2::{Domain, Socket, Type};
use tenure_resp::{ReplyParser, Value};

/// `timeout` is for connecting, and for each read and write.
pub fn dial(address: SocketAddr, source: Option<IpAddr>, timeout: Duration) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    if let Some(source) = source {
        socket.bind(&SocketAddr::new(source, 0).into())?;
    }
    socket.connect_timeout(&address.into(), timeout)?;
    socket.set_tcp_nodelay(true)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_write_timeout(Some(timeout))?;
    Ok(socket.into())
}

/// Those of one connection, in either protocol.
#[derive(Default)]
pub struct Replies {
    unparsed: BytesMut,
    parser: ReplyParser,
}

impl Replies {
    /// Bytes that are not RESP give [`ErrorKind::InvalidData`].
    pub fn read(&mut self, stream: &mut impl Read) -> io::Result<Value> {
        let mut buffer = [0; 16 << 10];
        loop {
            let parsed = self.parser.parse(&mut self.unparsed);
            if let Some(value) = parsed.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))? {
                return Ok(value);
            }
            match stream.read(&mut buffer) {
                Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the connection closed")),
                Ok(count) => self.unparsed.extend_from_slice(&buffer[..count]),
                // The kernel does not restart a read that has a time-out.
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }
}
