//! One non-blocking connection, and the attempts that wait for its replies.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use tenure_fleet::ClientOptions;
use tenure_tls::{Wire, requires_tls};

use super::reply::{self, Reply, Unparsed};
use super::{Attempt, Request};
use crate::history::{Clock, Micros, WriteId};

const FIRST_INPUT_BYTES: usize = 4 << 10;
/// The input buffer grows to this under load, and beyond it only for a larger reply.
const AMPLE_INPUT_BYTES: usize = 128 << 10;
/// Requests beyond this wait unsent, where they can still go to another node.
const AMPLE_OUTPUT_BYTES: usize = 256 << 10;

pub struct Connection {
    stream: Wire<TcpStream>,
    pub established: bool,
    /// Until a first reply has shown that the port does not want TLS instead.
    unsent_password: Option<String>,
    output: Vec<u8>,
    output_sent: usize,
    input: Vec<u8>,
    input_filled: usize,
    /// `None` stands for a command that only prepares the connection, or a transaction.
    awaited: VecDeque<Option<Attempt>>,
    /// The first error that such a command got since the last attempt's reply.
    objection: Option<Vec<u8>>,
    /// Since when the node has owed a byte, if it owes any.
    heard: Micros,
}

impl Connection {
    pub fn open(
        address: SocketAddr,
        options: &ClientOptions,
        registry: &Registry,
        token: Token,
        now: Micros,
    ) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        if let Some(source) = options.source {
            socket.bind(&SocketAddr::new(source, 0).into())?;
        }
        match socket.connect(&address.into()) {
            Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => return Err(error),
            _ => {}
        }
        let mut stream = TcpStream::from_std(socket.into());
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self {
            stream: Wire::new(stream, &address.to_string(), options.trust.as_ref())?,
            established: false,
            unsent_password: options.password.clone(),
            output: Vec::new(),
            output_sent: 0,
            input: vec![0; FIRST_INPUT_BYTES],
            input_filled: 0,
            awaited: VecDeque::new(),
            objection: None,
            heard: now,
        })
    }

    pub fn establish(&mut self, now: Micros) {
        self.established = true;
        if self.unsent_password.is_some() {
            self.prepare(&[b"PING"], now);
        }
    }

    pub fn has_room(&self, depth: usize) -> bool {
        self.established
            && self.unsent_password.is_none()
            && self.awaited.len() < depth
            && self.output.len() < AMPLE_OUTPUT_BYTES
    }

    pub fn silence(&self, now: Micros) -> Micros {
        if self.established && self.awaited.is_empty() { 0 } else { now.saturating_sub(self.heard) }
    }

    pub fn into_attempts(self) -> impl Iterator<Item = Attempt> {
        self.awaited.into_iter().flatten()
    }

    /// Queues a command whose reply is ignored.
    pub fn prepare(&mut self, arguments: &[&[u8]], now: Micros) {
        let mut command = self.begin(None, arguments.len(), now);
        arguments.iter().for_each(|argument| command.argument(argument));
    }

    /// Queues an attempt, whose arguments the caller must then give.
    pub fn attempt(
        &mut self,
        request: Request,
        write: WriteId,
        arguments: usize,
        now: Micros,
    ) -> Command<'_> {
        self.begin(Some(Attempt { request, write, sent: now }), arguments, now)
    }

    fn begin(&mut self, attempt: Option<Attempt>, arguments: usize, now: Micros) -> Command<'_> {
        if self.awaited.is_empty() {
            self.heard = now;
        }
        self.awaited.push_back(attempt);
        let mut command = Command(&mut self.output);
        command.header(b'*', arguments);
        command
    }

    pub fn flush(&mut self) -> io::Result<()> {
        while self.output_sent < self.output.len() {
            match self.stream.write(&self.output[self.output_sent..]) {
                Ok(length) => self.output_sent += length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
        }
        self.output.clear();
        self.output_sent = 0;
        self.stream
            .flush()
            .or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(()) } else { Err(error) })
    }

    /// Passes each reply that has arrived to `answer`, with a time that is after its arrival.
    pub fn receive(
        &mut self,
        clock: Clock,
        mut answer: impl FnMut(Attempt, Reply<'_>, Micros),
    ) -> io::Result<()> {
        loop {
            match self.stream.read(&mut self.input[self.input_filled..]) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(length) => self.input_filled += length,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
            self.heard = clock.now();
            let filled_up = self.input_filled == self.input.len();
            let mut unparsed = &self.input[..self.input_filled];
            loop {
                let parsed = reply::parse(unparsed);
                if parsed == Err(Unparsed::Incomplete) {
                    break;
                }
                let (reply, rest) = parsed.map_err(|_| unexpected(unparsed))?;
                match (self.awaited.pop_front(), reply) {
                    (Some(Some(attempt)), _) => match (self.objection.take(), reply) {
                        (Some(cause), Reply::Error(error)) if error.starts_with(b"EXECABORT") => {
                            answer(attempt, Reply::Error(&cause), self.heard)
                        }
                        _ => answer(attempt, reply, self.heard),
                    },
                    (Some(None), Reply::Error(error)) if requires_tls(error) => {
                        return Err(unexpected(unparsed));
                    }
                    (Some(None), Reply::Error(error)) => {
                        _ = self.objection.get_or_insert_with(|| error.to_vec())
                    }
                    (Some(None), _) => {}
                    // This is how a server turns a new connection away.
                    (None, Reply::Error(_)) => return Err(ErrorKind::ConnectionRefused.into()),
                    (None, _) => return Err(unexpected(unparsed)),
                }
                unparsed = rest;
            }
            let left = unparsed.len();
            if let Some(password) = self.unsent_password.take_if(|_| self.awaited.is_empty()) {
                self.prepare(&[b"AUTH", password.as_bytes()], self.heard);
            }
            self.input.copy_within(self.input_filled - left..self.input_filled, 0);
            self.input_filled = left;
            // A short read has drained the socket, and the next byte will raise a new event.
            if !filled_up && !self.stream.is_encrypted() {
                return Ok(());
            }
            if filled_up && self.input.len() < AMPLE_INPUT_BYTES.max(2 * left) {
                self.input.resize(2 * self.input.len(), 0);
            }
        }
    }
}

fn unexpected(bytes: &[u8]) -> io::Error {
    let start = bytes[..bytes.len().min(60)].escape_ascii();
    io::Error::new(ErrorKind::InvalidData, format!("not a reply to any request: {start}"))
}

/// A command being written into a connection's output.
pub struct Command<'a>(&'a mut Vec<u8>);

impl Command<'_> {
    pub fn argument(&mut self, bytes: &[u8]) {
        self.argument_with(bytes.len(), |output| output.extend_from_slice(bytes));
    }

    pub fn argument_with(&mut self, length: usize, append: impl FnOnce(&mut Vec<u8>)) {
        self.header(b'$', length);
        append(self.0);
        self.0.extend_from_slice(b"\r\n");
    }

    fn header(&mut self, marker: u8, number: usize) {
        self.0.push(marker);
        self.0.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
        self.0.extend_from_slice(b"\r\n");
    }
}
