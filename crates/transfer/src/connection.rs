//! One blocking, pipelined connection.

use std::fmt;
use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytes::{Buf, Bytes, BytesMut};
use tenure_host::TLS_REQUIRED;
use tenure_resp::{Element, ReplyParser, Value, write_request};
use tenure_tls::{Trust, Wire};

use crate::spill;

/// Longer than a node may hold a request for a key that is moving.
const TIMEOUT: Duration = Duration::from_secs(6);
const READ_BYTES: usize = 256 * 1024;

#[derive(Clone)]
pub(crate) struct Endpoint {
    pub address: String,
    pub user: Option<String>,
    pub password: Option<String>,
    pub trust: Option<Trust>,
}

impl Endpoint {
    /// Another node, with the same credentials.
    pub fn at(&self, address: &str) -> Endpoint {
        Endpoint { address: address.to_owned(), ..self.clone() }
    }
}

/// The cause of an error that a new connection may not meet.
#[derive(Debug)]
pub(crate) struct Disconnected(String);

impl fmt::Display for Disconnected {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// The cause of an error that no further try will mend.
#[derive(Debug)]
pub(crate) struct Denied;

impl fmt::Display for Denied {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the user lacks a right")
    }
}

/// With the node's address.
#[derive(Debug)]
pub(crate) struct WrongPassword(String);

impl fmt::Display for WrongPassword {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} refused the password", self.0)
    }
}

/// After an error, a connection is out of step and must be dropped.
pub(crate) struct Connection {
    address: String,
    stream: Wire<TcpStream>,
    output: BytesMut,
    input: BytesMut,
    chunk: Box<[u8]>,
    parser: ReplyParser,
}

impl Connection {
    pub fn open(endpoint: &Endpoint) -> Result<Connection> {
        let address = endpoint.address.clone();
        let stream = connect(&address)
            .and_then(|socket| Wire::new(socket, &address, endpoint.trust.as_ref()))
            .with_context(|| Disconnected(format!("cannot connect to {address}")))?;
        let (output, input, parser) = Default::default();
        let mut connection =
            Connection { address, stream, output, input, chunk: vec![0; READ_BYTES].into(), parser };
        if let Some(password) = &endpoint.password {
            // Any answer will do. If it is that TLS is required, the password has not been sent in the clear.
            connection.queue(&["PING"]);
            connection.receive()?;
            let login = ["AUTH"].into_iter().chain(endpoint.user.as_deref()).chain([password.as_str()]);
            connection.queue(&login.collect::<Vec<_>>());
            // The reply is not shown: a server that does not know AUTH would quote the password.
            if let Value::Error(_) = connection.receive()? {
                bail!(WrongPassword(endpoint.address.clone()));
            }
        }
        Ok(connection)
    }

    /// Sets how long a reply may take.
    pub fn wait_up_to(&mut self, timeout: Duration) -> Result<()> {
        Ok(self.stream.socket.set_read_timeout(Some(timeout))?)
    }

    pub fn queue(&mut self, command: &[impl AsRef<[u8]>]) {
        write_request(&mut self.output, command);
    }

    /// Sends what is queued. Nothing is read meanwhile, so either the requests or their replies must be small
    /// enough for the sockets' buffers.
    pub fn flush(&mut self) -> Result<()> {
        // Not kept as an `io::Error`: the binary takes a broken pipe to mean that its output was closed.
        self.stream
            .write_all(&self.output)
            .and_then(|()| self.stream.flush())
            .map_err(|error| anyhow!(Disconnected(format!("cannot send to {}: {error}", self.address))))?;
        self.output.clear();
        Ok(())
    }

    /// The next reply, which may be an error reply.
    pub fn receive(&mut self) -> Result<Value> {
        self.flush()?;
        loop {
            if self.input.starts_with(TLS_REQUIRED.as_bytes()) {
                bail!("{} requires TLS; give --tls-ca", self.address);
            }
            if let Some(value) = self.parser.parse(&mut self.input).with_context(|| self.no_answer())? {
                return Ok(value);
            }
            self.read_more()?;
        }
    }

    /// The next reply as it was sent, in RESP2. A long one is kept in a file.
    pub fn receive_unparsed(&mut self) -> Result<Bytes> {
        self.flush()?;
        let (mut reply, mut elements_left) = (spill::create(), 1);
        loop {
            let mut rest = &self.input[..];
            while elements_left > 0
                && let Some((element, after)) = Element::parse(rest).with_context(|| self.no_answer())?
            {
                let more = if let Element::Array(count) = element { count } else { 0 };
                (elements_left, rest) = (elements_left - 1 + more, after);
            }
            let taken = self.input.len() - rest.len();
            reply.write_all(&self.input[..taken]).with_context(spill::no_room)?;
            self.input.advance(taken);
            if elements_left == 0 {
                return spill::contents(reply).with_context(spill::no_room);
            }
            self.read_more()?;
        }
    }

    fn read_more(&mut self) -> Result<()> {
        match self.stream.read(&mut self.chunk) {
            Ok(0) => bail!(Disconnected(format!("{} closed the connection", self.address))),
            Ok(received) => self.input.extend_from_slice(&self.chunk[..received]),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error).context(Disconnected(self.no_answer())),
        }
        Ok(())
    }

    fn no_answer(&self) -> String {
        format!("no answer from {}", self.address)
    }

    /// Runs one command, which must succeed.
    pub fn call(&mut self, command: &[&str]) -> Result<Value> {
        self.queue(command);
        match self.receive()? {
            Value::Error(text) => {
                let error = anyhow!("{} answered {} with: {}", self.address, command[0], printable(&text));
                Err(if text.starts_with(b"NOPERM") { error.context(Denied) } else { error })
            }
            value => Ok(value),
        }
    }

    /// Runs a command that answers as `INFO` does.
    pub fn report(&mut self, command: &[&str]) -> Result<Report> {
        let reply = self.call(command)?;
        let text = reply.as_bytes().with_context(|| format!("the reply to {} is malformed", command[0]))?;
        Ok(Report(String::from_utf8_lossy(text).into_owned()))
    }

    pub fn address(&self) -> &str {
        &self.address
    }
}

/// Lines of `name:value`.
pub(crate) struct Report(String);

impl Report {
    pub fn fields(&self) -> impl Iterator<Item = (&str, &str)> {
        self.0.lines().filter_map(|line| line.split_once(':'))
    }

    pub fn field(&self, name: &str) -> Option<&str> {
        self.fields().find(|field| field.0 == name).map(|(_, value)| value)
    }
}

/// A server's words, safe to print.
pub(crate) fn printable(text: &[u8]) -> String {
    String::from_utf8_lossy(text).replace(char::is_control, "?")
}

fn connect(address: &str) -> io::Result<TcpStream> {
    let mut result = Err(io::Error::other("the name has no address"));
    for candidate in address.to_socket_addrs()? {
        result = result.or_else(|_| TcpStream::connect_timeout(&candidate, TIMEOUT));
    }
    let stream = result?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    Ok(stream)
}
