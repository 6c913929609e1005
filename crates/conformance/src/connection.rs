use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use bytes::BytesMut;
use tenure_resp::{ReplyParser, Value, write_request};

#[derive(Debug, PartialEq, Eq)]
pub struct Answer {
    /// The reply's first byte, which tells a map from an array and one null from another.
    pub marker: char,
    pub value: Value,
}

pub trait Server {
    fn ask(&mut self, command: &[impl AsRef<[u8]>]) -> Answer;

    /// Sends a command whose arguments are separated by spaces.
    fn say(&mut self, line: &str) -> Value {
        self.ask(&line.split(' ').collect::<Vec<_>>()).value
    }
}

pub struct Connection(TcpStream);

impl Connection {
    pub fn open(address: SocketAddr) -> Connection {
        let stream = TcpStream::connect(address).expect("the server listens");
        stream.set_read_timeout(Some(Duration::from_secs(30))).expect("the time-out is valid");
        Connection(stream)
    }
}

impl Server for Connection {
    fn ask(&mut self, command: &[impl AsRef<[u8]>]) -> Answer {
        let mut buffer = BytesMut::new();
        write_request(&mut buffer, command);
        self.0.write_all(&buffer.split()).expect("the server reads");
        let (mut parser, mut marker, mut chunk) = (ReplyParser::default(), None, [0; 4096]);
        loop {
            let received = self.0.read(&mut chunk).expect("the server answers");
            assert!(received > 0, "the server closed the connection");
            let marker = *marker.get_or_insert(char::from(chunk[0]));
            buffer.extend_from_slice(&chunk[..received]);
            if let Some(value) = parser.parse(&mut buffer).expect("the reply is RESP") {
                assert!(buffer.is_empty(), "one command got more than one reply");
                return Answer { marker, value };
            }
        }
    }
}
