use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use bytes::BytesMut;
use tenure_fleet::dial;
use tenure_resp::{ReplyParser, Value};

use crate::{Answer, Connection, Server};

/// The setting with every event that a command can cause in its keys.
pub(crate) const ALL_EVENTS: &str = "KAn";

/// A connection, and a subscriber of all keyspace events beside it.
pub struct Listened {
    connection: Connection,
    subscriber: TcpStream,
}

impl Listened {
    pub fn open(address: SocketAddr) -> Listened {
        let mut subscriber = dial(address, None, Duration::from_secs(30)).expect("the server listens");
        subscriber.write_all(b"PSUBSCRIBE __keyspace@*\r\n").expect("the server reads");
        let mut listened = Listened { connection: Connection::open(address), subscriber };
        listened.say(&format!("CONFIG SET notify-keyspace-events {ALL_EVENTS}"));
        listened.take_events();
        listened
    }
}

pub(crate) fn event_of(channel: &[u8], payload: &[u8]) -> [String; 2] {
    [channel, payload].map(|bytes| bytes.escape_ascii().to_string())
}

impl Server for Listened {
    fn ask(&mut self, command: &[impl AsRef<[u8]>]) -> Answer {
        self.connection.ask(command)
    }

    /// Valkey sends a command's events before its answer to any later `PING`.
    fn take_events(&mut self) -> Vec<[String; 2]> {
        self.subscriber.write_all(b"PING\r\n").expect("the server reads");
        let (mut parser, mut input, mut events) = (ReplyParser::default(), BytesMut::new(), Vec::new());
        loop {
            match parser.parse(&mut input).expect("the reply is RESP").as_ref().map(Value::as_array) {
                Some(Some([_, _, Value::Bulk(channel), Value::Bulk(event)])) => {
                    events.push(event_of(channel, event))
                }
                Some(Some([_pong, _])) => return events,
                Some(_) => {}
                None => {
                    let mut chunk = [0; 1 << 12];
                    let received = self.subscriber.read(&mut chunk).expect("the server answers");
                    assert!(received > 0, "the server closed the connection");
                    input.extend_from_slice(&chunk[..received]);
                }
            }
        }
    }
}
