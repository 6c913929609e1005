use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use tenure_fleet::dial;
use tenure_resp::{Element, ReplyParser, Value, write_request};

#[derive(Debug, PartialEq, Eq)]
pub struct Answer {
    /// The reply's first byte, which tells a map from an array and one null from another.
    pub marker: char,
    /// Those of all its elements, sorted, since some replies are in no order.
    pub markers: Vec<u8>,
    pub value: Value,
}

impl Answer {
    /// `None` if it is not whole yet.
    pub(crate) fn parse(reply: &[u8]) -> Option<Answer> {
        let (mut markers, mut rest, mut lacking) = (Vec::new(), reply, 1);
        while lacking > 0 {
            let (element, after) = Element::parse(rest).expect("the reply is RESP")?;
            markers.push(rest[0]);
            lacking += match element {
                Element::Array(length) | Element::Set(length) => length,
                Element::Map(pairs) => 2 * pairs,
                _ => 0,
            };
            (rest, lacking) = (after, lacking - 1);
        }
        assert!(rest.is_empty(), "one command got more than one reply");
        let value = ReplyParser::default().parse(&mut reply.into()).expect("the reply is RESP")?;
        markers.sort_unstable();
        Some(Answer { marker: reply[0].into(), markers, value })
    }
}

pub trait Server {
    fn ask(&mut self, command: &[impl AsRef<[u8]>]) -> Answer;

    /// Each key and its event, since this was last asked. Only a server that is listened to has any.
    fn take_events(&mut self) -> Vec<[String; 2]> {
        Vec::new()
    }

    /// Sends a command whose arguments are separated by spaces.
    fn say(&mut self, line: &str) -> Value {
        self.ask(&line.split(' ').collect::<Vec<_>>()).value
    }
}

pub struct Connection {
    stream: TcpStream,
    address: SocketAddr,
    /// The commands that a new connection must repeat.
    greeting: Vec<Vec<Vec<u8>>>,
}

impl Connection {
    pub fn open(address: SocketAddr) -> Connection {
        let stream = dial(address, None, Duration::from_secs(30)).expect("the server listens");
        Connection { stream, address, greeting: Vec::new() }
    }

    /// As [`Server::say`], but after `TRYAGAIN` it connects anew and asks again, for a minute at most. A connection to a
    /// node never serves a slot that it has refused.
    pub fn insist(&mut self, line: &str) -> Value {
        let began = Instant::now();
        loop {
            match self.say(line) {
                Value::Error(text) if text.starts_with(b"TRYAGAIN") && began.elapsed().as_secs() < 60 => {}
                answer => return answer,
            }
            for command in std::mem::replace(self, Connection::open(self.address)).greeting {
                assert_ne!(self.ask(&command).marker, '-', "a new connection takes the same greeting");
            }
        }
    }
}

impl Server for Connection {
    fn ask(&mut self, command: &[impl AsRef<[u8]>]) -> Answer {
        let mut buffer = BytesMut::new();
        write_request(&mut buffer, command);
        self.stream.write_all(&buffer.split()).expect("the server reads");
        let mut chunk = [0; 1 << 16];
        loop {
            let received = self.stream.read(&mut chunk).expect("the server answers");
            assert!(received > 0, "the server closed the connection");
            buffer.extend_from_slice(&chunk[..received]);
            if let Some(answer) = Answer::parse(&buffer) {
                let name = command[0].as_ref().to_ascii_uppercase();
                if matches!(&name[..], b"AUTH" | b"HELLO" | b"RESET" | b"SELECT") && answer.marker != '-' {
                    self.greeting.push(command.iter().map(|word| word.as_ref().to_vec()).collect());
                }
                return answer;
            }
        }
    }
}
