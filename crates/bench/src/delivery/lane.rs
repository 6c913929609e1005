//! One writer and one reader, with a channel or key of their own. Each item carries its number, which gives its due time.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use tenure_resp::{ReplyParser, Value, write_request};

use super::Kind;
use crate::history::micros;
use crate::report::Latencies;

const PATIENCE: Duration = Duration::from_secs(10);
/// A writer sends all that is due, at most this often.
const TICK: Duration = Duration::from_micros(500);
/// An export's writer overwrites this many keys in turn.
const KEYS: u64 = 10_000;
const PROBES_A_SECOND: f64 = 20.0;
const PROBE_PAUSE: Duration = Duration::from_millis(5);

pub struct Lane {
    pub kind: Kind,
    pub name: String,
    pub write_to: SocketAddr,
    pub read_from: SocketAddr,
    pub rate: f64,
    pub count: u64,
    pub item_bytes: usize,
    pub start: Instant,
}

struct Wire {
    stream: TcpStream,
    input: BytesMut,
    parser: ReplyParser,
}

impl Wire {
    fn open(address: SocketAddr) -> Result<Wire> {
        let stream = TcpStream::connect(address).with_context(|| format!("cannot connect to {address}"))?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(PATIENCE))?;
        Ok(Wire { stream, input: BytesMut::new(), parser: ReplyParser::default() })
    }

    fn call(&mut self, command: &str) -> Result<Value> {
        let mut request = BytesMut::new();
        write_request(&mut request, &Vec::from_iter(command.split(' ')));
        self.stream.write_all(&request)?;
        self.receive()
    }

    fn receive(&mut self) -> Result<Value> {
        loop {
            match self.parser.parse(&mut self.input)? {
                Some(Value::Error(text)) => bail!("a server answered: {}", text.escape_ascii()),
                Some(reply) => return Ok(reply),
                None => {}
            }
            let mut chunk = [0; 16 << 10];
            let count = self.stream.read(&mut chunk).context("nothing came")?;
            ensure!(count > 0, "a server closed the connection");
            self.input.extend_from_slice(&chunk[..count]);
        }
    }
}

/// Every reply here ends in what is wanted of it.
fn last(reply: &Value) -> &Value {
    reply.as_array().and_then(<[_]>::last).unwrap_or(&Value::Null)
}

fn number_in(item: &Value) -> Option<u64> {
    item.as_text()?.trim_end_matches('.').parse().ok()
}

impl Lane {
    /// Returns the items' delays, by the second in which they were due. Fails unless each came once and in order.
    pub fn run(&self) -> Result<Vec<Latencies>> {
        let (mut writer, mut reader) = (Wire::open(self.write_to)?, Wire::open(self.read_from)?);
        if self.kind == Kind::Publish {
            reader.call(&format!("SSUBSCRIBE {}", self.name))?;
        }
        let requests = writer.stream.try_clone()?;
        thread::scope(|scope| {
            scope.spawn(|| self.write(&requests));
            let answers = scope.spawn(|| {
                let outcome = (0..self.count).try_for_each(|_| writer.receive().map(drop));
                _ = requests.shutdown(Shutdown::Both);
                outcome.context("a write failed")
            });
            let delays = self.read(&mut reader);
            answers.join().expect("it does not panic").and(delays)
        })
    }

    fn due(&self, number: u64) -> Duration {
        Duration::from_secs_f64(number as f64 / self.rate)
    }

    fn write(&self, mut stream: &TcpStream) -> std::io::Result<()> {
        let (name, mut requests) = (&self.name[..], BytesMut::new());
        for number in 0..self.count {
            let early = (self.start + self.due(number)).saturating_duration_since(Instant::now());
            if !early.is_zero() || requests.len() > 1 << 20 {
                stream.write_all(&requests.split())?;
                sleep(early.max(TICK));
            }
            let item = &format!("{number:.<0$}", self.item_bytes)[..];
            match self.kind {
                Kind::Publish => write_request(&mut requests, &["SPUBLISH", name, item]),
                Kind::Stream => {
                    write_request(&mut requests, &["XADD", name, "MAXLEN", "~", "10000", "*", "item", item])
                }
                Kind::Queue => write_request(&mut requests, &["RPUSH", name, item]),
                Kind::Export => {
                    write_request(&mut requests, &["SET", &format!("{name}:{}", number % KEYS), item])
                }
            }
        }
        stream.write_all(&requests)
    }

    fn read(&self, wire: &mut Wire) -> Result<Vec<Latencies>> {
        let mut delays = vec![Latencies::default(); self.due(self.count).as_secs() as usize + 1];
        let step = if self.kind == Kind::Export { (self.rate / PROBES_A_SECOND).ceil() as u64 } else { 1 };
        let (mut expected, mut last_id) = (0, "0".to_owned());
        while expected < self.count {
            let numbers = self.next_items(wire, expected, &mut last_id)?;
            let delay_of = |number| Instant::now().saturating_duration_since(self.start + self.due(number));
            ensure!(delay_of(expected) < PATIENCE, "item {expected} has not come in {PATIENCE:?}");
            for number in numbers {
                ensure!(number == Some(expected), "a reader expected item {expected}, and got {number:?}");
                delays[self.due(expected).as_secs() as usize].record(micros(delay_of(expected)), 1);
                expected += step;
            }
        }
        Ok(delays)
    }

    fn next_items(&self, wire: &mut Wire, expected: u64, last_id: &mut String) -> Result<Vec<Option<u64>>> {
        let name = &self.name;
        Ok(match self.kind {
            Kind::Publish => vec![number_in(last(&wire.receive()?))],
            Kind::Stream => {
                let reply = wire.call(&format!("XREAD COUNT 1000 BLOCK 1000 STREAMS {name} {last_id}"))?;
                let entries = last(last(&reply)).as_array().unwrap_or_default();
                if let Some(id) = entries.last().and_then(|entry| entry.as_array()?.first()?.as_text()) {
                    id.clone_into(last_id);
                }
                entries.iter().map(|entry| number_in(last(last(entry)))).collect()
            }
            Kind::Queue => {
                let reply = wire.call(&format!("BLMPOP 1 1 {name} LEFT COUNT 1000"))?;
                last(&reply).as_array().unwrap_or_default().iter().map(number_in).collect()
            }
            Kind::Export => {
                let copied = number_in(&wire.call(&format!("GET {name}:{}", expected % KEYS))?);
                if copied >= Some(expected) {
                    return Ok(vec![Some(expected)]);
                }
                sleep(PROBE_PAUSE);
                Vec::new()
            }
        })
    }
}
