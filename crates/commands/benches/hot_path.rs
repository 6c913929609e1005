//! The time from a request's bytes to its reply's, without a store: `cargo bench -p tenure-commands`.

use std::hint::black_box;
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use tenure_collections::{Inline, Pages, Update};
use tenure_commands::{Call, Entry, Keyspace, STRING};
use tenure_resp::{Parser, Protocol, Reply, write_request};

const PIPELINE: usize = 16;
const ROUNDS: usize = 200_000;

/// Every key has the same value, and writes are dropped.
struct Constant<'a>(&'a [u8]);

impl Keyspace for Constant<'_> {
    fn now_ms(&self) -> u64 {
        1
    }

    fn get(&self, _: usize) -> Option<Entry<'_>> {
        Some(Entry { kind: STRING, deadline_ms: None, value: self.0 })
    }

    fn put(&mut self, _: usize, _: u8, _: Option<u64>, value: Bytes) {
        black_box(value);
    }

    fn pages(&self) -> &dyn Pages {
        &Inline { max_record_bytes: 1 << 20 }
    }

    fn put_collection(&mut self, _: usize, _: u8, _: Option<u64>, update: Update) {
        black_box(update);
    }

    fn delete(&mut self, _: usize) {}

    fn version(&self, _: usize) -> u128 {
        0
    }

    fn random(&self) -> u64 {
        0
    }

    fn max_value_bytes(&self) -> usize {
        1 << 20
    }
}

fn measure(name: &str, command: &[&str], value: &str) {
    let mut stream = BytesMut::new();
    (0..PIPELINE).for_each(|_| write_request(&mut stream, command));
    let (mut parser, mut input, mut output) = (Parser::default(), BytesMut::new(), BytesMut::new());
    let start = Instant::now();
    for _ in 0..ROUNDS {
        input.extend_from_slice(&stream);
        while let Some(request) = parser.parse(&mut input).unwrap() {
            let call = Call::new(request).unwrap();
            black_box((call.slot().unwrap(), call.access()));
            call.execute(&mut Constant(value.as_bytes()), &mut Reply::new(&mut output, Protocol::Resp2));
        }
        black_box(&mut output).clear();
    }
    println!("{name:12} {:4} ns", start.elapsed().as_nanos() / (ROUNDS * PIPELINE) as u128);
}

fn main() {
    let (key, value) = ("trip:000123456789", "v".repeat(1000));
    measure("GET 1 KB", &["GET", key], &value);
    measure("SET 1 KB", &["SET", key, &value], "");
    measure("SET 1 KB EX", &["SET", key, &value, "EX", "60"], "");
    measure("INCR", &["INCR", key], "41");
}
