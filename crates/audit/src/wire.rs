//! RESP2 on a plain socket, and the slot map.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream, ToSocketAddrs};
use std::time::Duration;

use socket2::{Domain, Socket, Type};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Status(String),
    Error(String),
    Integer(i64),
    Bulk(Vec<u8>),
    Nil,
    Array(Vec<Reply>),
}

pub struct Connection {
    stream: BufReader<TcpStream>,
    unsent: Vec<u8>,
}

impl Connection {
    /// `timeout` applies to connecting, and to each read and write.
    pub fn open(address: SocketAddr, source: Option<IpAddr>, timeout: Duration) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        if let Some(source) = source {
            socket.bind(&SocketAddr::new(source, 0).into())?;
        }
        socket.connect_timeout(&address.into(), timeout)?;
        socket.set_tcp_nodelay(true)?;
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        Ok(Self { stream: BufReader::new(socket.into()), unsent: Vec::new() })
    }

    pub fn queue(&mut self, words: &[impl AsRef<[u8]>]) {
        self.unsent.extend(format!("*{}\r\n", words.len()).bytes());
        for word in words {
            self.unsent.extend(format!("${}\r\n", word.as_ref().len()).bytes());
            self.unsent.extend(word.as_ref());
            self.unsent.extend(b"\r\n");
        }
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.stream.get_mut().write_all(&std::mem::take(&mut self.unsent))
    }

    /// Bytes that are not RESP give [`io::ErrorKind::InvalidData`].
    pub fn receive(&mut self) -> io::Result<Reply> {
        let mut line = String::new();
        self.stream.read_line(&mut line)?;
        let line = line.strip_suffix("\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
        let malformed = || io::Error::new(io::ErrorKind::InvalidData, format!("not RESP: {line:?}"));
        let (kind, rest) = line.split_at_checked(1).ok_or_else(malformed)?;
        Ok(match (kind, rest.parse::<i64>()) {
            ("+", _) => Reply::Status(rest.into()),
            ("-", _) => Reply::Error(rest.into()),
            (":", Ok(number)) => Reply::Integer(number),
            ("$" | "*", Ok(-1)) => Reply::Nil,
            ("$", Ok(length @ 0..=0x2000_0000)) => {
                let mut bytes = vec![0; length as usize + 2];
                self.stream.read_exact(&mut bytes)?;
                bytes.truncate(length as usize);
                Reply::Bulk(bytes)
            }
            ("*", Ok(count @ 0..)) => {
                Reply::Array((0..count).map(|_| self.receive()).collect::<Result<_, _>>()?)
            }
            _ => return Err(malformed()),
        })
    }

    pub fn call(&mut self, words: &[impl AsRef<[u8]>]) -> io::Result<Reply> {
        self.queue(words);
        self.flush()?;
        self.receive()
    }
}

/// Of a hash tag, or of a key that has none.
pub fn slot(tag: &str) -> u16 {
    const CRC: crc::Crc<u16> = crc::Crc::<u16>::new(&crc::CRC_16_XMODEM);
    CRC.checksum(tag.as_bytes()) % 16_384
}

/// One node's answer to `CLUSTER SLOTS`.
#[derive(Default)]
pub struct SlotMap(Vec<(std::ops::RangeInclusive<i64>, SocketAddr)>);

impl SlotMap {
    pub fn fetch(connection: &mut Connection) -> Option<Self> {
        let Reply::Array(ranges) = connection.call(&["CLUSTER", "SLOTS"]).ok()? else { return None };
        let parse = |range: &Reply| {
            let Reply::Array(range) = range else { return None };
            let [Reply::Integer(first), Reply::Integer(last), Reply::Array(node), ..] = &range[..] else {
                return None;
            };
            let [Reply::Bulk(host), Reply::Integer(port), ..] = &node[..] else { return None };
            let address = (str::from_utf8(host).ok()?, *port as u16).to_socket_addrs().ok()?.next()?;
            Some((*first..=*last, address))
        };
        ranges.iter().map(parse).collect::<Option<_>>().map(Self)
    }

    pub fn node_for(&self, tag: &str) -> Option<SocketAddr> {
        let slot = i64::from(slot(tag));
        self.0.iter().find(|(slots, _)| slots.contains(&slot)).map(|&(_, node)| node)
    }

    pub fn slots_of(&self, node: SocketAddr) -> usize {
        self.0.iter().filter(|(_, owner)| *owner == node).map(|(slots, _)| slots.clone().count()).sum()
    }
}
