//! Several connections say the same to Valkey and to a gateway, and must hear the same bytes.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use tenure_conformance::Valkey;

use super::with_gateway;
use crate::support::{PATIENCE, Wire, encode, eventually};

/// Each line is a connection's number and a command. After `&` the command blocks; a number alone only listens.
const DIALOGUE: &str = include_str!("dialogue.txt");
const END: &[u8] = b"that-is-all\r\n";

struct Party {
    observer: Wire,
    streams: [TcpStream; 4],
}

impl Party {
    fn of(address: SocketAddr) -> Party {
        let streams = [(); 4].map(|()| TcpStream::connect(address).unwrap());
        streams.iter().for_each(|stream| stream.set_read_timeout(Some(PATIENCE)).unwrap());
        Party { observer: Wire::connect(address), streams }
    }

    fn say(&mut self, connection: usize, command: &str) {
        let blocking = command.strip_suffix(" &");
        if !command.is_empty() {
            self.streams[connection]
                .write_all(&encode(&[blocking.unwrap_or(command).replace("\\n", "\n").replace('~', "\t")]))
                .unwrap();
        }
        if blocking.is_some() {
            eventually("it blocks", || self.observer.counter("blocked_clients") == 1);
            // Its first try is ahead of this.
            self.observer.pipeline(&["DEL {k}none", "DEL {k}none"]).unwrap();
        }
    }

    /// All that has come, and the answer to a `PING` after it.
    fn hear(&mut self, connection: usize) -> String {
        let (stream, mut heard) = (&mut self.streams[connection], Vec::new());
        stream.write_all(&[b"PING ", END].concat()).unwrap();
        while !heard.ends_with(END) {
            let mut buffer = [0; 4096];
            let count = stream.read(&mut buffer).unwrap();
            assert!(count > 0, "closed after {}", heard.escape_ascii());
            heard.extend_from_slice(&buffer[..count]);
        }
        heard.escape_ascii().to_string()
    }
}

#[test]
fn waiting_publishing_events_databases_and_functions_answer_as_valkey_does() {
    // With one node, all news is ahead of the answer to the command that caused it.
    let ((_cluster, gateway), valkey) = (with_gateway(1), Valkey::start(&[]));
    let (mut parties, mut differences) =
        ([gateway.address(), valkey.address()].map(Party::of), String::new());
    for line in DIALOGUE.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let (connection, commands) = (line[..1].parse().unwrap(), line[1..].trim());
        for command in commands.split("; ") {
            parties.iter_mut().for_each(|party| party.say(connection, command));
        }
        // Connection 3 hears of every command once it has subscribed to events.
        for connection in [connection, 3].into_iter().filter(|_| !line.ends_with('&')) {
            let [ours, theirs] = parties.each_mut().map(|party| party.hear(connection));
            if ours != theirs && !line.contains("HELLO") {
                differences += &format!("{line}\n  ours:   {ours}\n  theirs: {theirs}\n");
            }
        }
    }
    assert!(differences.is_empty(), "{differences}");
}
