//! The parsers under seeded random input, with `resp-rs` as the oracle, and at their limits.

use bytes::{Bytes, BytesMut};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use resp_rs::resp2::{Frame, frame_to_bytes, parse_frame};
use tenure_resp::{Limits, MAX_LINE_BYTES, ParseError, Parser, ReplyParser, Request, Value, write_request};

type Parsed = Result<Vec<Bytes>, ParseError>;

const SYNTAX: &[u8] = b"*$\r\n\r\n-+:0129 \"'\\xa";

fn arguments(request: &Request) -> Vec<Bytes> {
    (0..request.argument_count()).map(|index| request.argument_bytes(index)).collect()
}

/// Everything up to the first fatal error, when the stream arrives in pieces of `piece` bytes.
fn parse_all(stream: &[u8], piece: usize, limits: Limits) -> Vec<Parsed> {
    let (mut parser, mut input, mut parsed) = (Parser::new(limits), BytesMut::new(), Vec::new());
    for piece in stream.chunks(piece) {
        input.extend_from_slice(piece);
        while let Some(result) = parser.parse(&mut input).transpose() {
            if let Ok(request) = &result {
                assert_eq!(oracle(request.frame()), [arguments(request)], "a frame can be forwarded");
            }
            parsed.push(result.as_ref().map(arguments).map_err(|error| *error));
            if result.is_err_and(ParseError::is_fatal) {
                return parsed;
            }
        }
        assert!(input.len() <= (limits.request_bytes as usize + 32).max(MAX_LINE_BYTES));
    }
    parsed
}

/// The leading arrays of bulk strings.
fn oracle(stream: &[u8]) -> Vec<Vec<Bytes>> {
    let (mut rest, mut requests) = (Bytes::copy_from_slice(stream), Vec::new());
    while let Ok((Frame::Array(Some(items)), tail)) = parse_frame(rest) {
        let Ok(request) = items.into_iter().map(Frame::into_bulk_string).collect() else { break };
        requests.push(request);
        rest = tail;
    }
    requests
}

fn random_bytes(random: &mut ChaCha8Rng) -> Bytes {
    (0..random.random_range(0..14)).map(|_| *SYNTAX.choose(random).unwrap()).collect()
}

fn random_requests(random: &mut ChaCha8Rng) -> Vec<u8> {
    let mut stream = BytesMut::new();
    for _ in 0..random.random_range(1..5) {
        let request: Vec<_> = (0..random.random_range(1..10)).map(|_| random_bytes(random)).collect();
        write_request(&mut stream, &request);
    }
    stream.into()
}

fn damage(stream: &mut Vec<u8>, random: &mut ChaCha8Rng) {
    let (position, byte) = (random.random_range(0..stream.len()), *SYNTAX.choose(random).unwrap());
    match random.random_range(0..3) {
        0 => stream[position] = byte,
        1 => stream.insert(position, byte),
        _ => drop(stream.remove(position)),
    }
}

#[test]
fn valid_requests_parse_as_the_oracle_says_however_they_are_cut() {
    for seed in 0..5000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let stream = random_requests(&mut random);
        let expected: Vec<Parsed> = oracle(&stream).into_iter().map(Ok).collect();
        assert_eq!(parse_all(&stream, random.random_range(1..200), Limits::DEFAULT), expected, "seed {seed}");
    }
}

#[test]
fn damaged_requests_parse_the_same_however_they_are_cut() {
    for seed in 0..50_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut stream = random_requests(&mut random);
        (0..random.random_range(0..4)).for_each(|_| damage(&mut stream, &mut random));
        let limits =
            *[Limits::DEFAULT, Limits { request_bytes: 60, arguments: 7 }].choose(&mut random).unwrap();
        let whole = parse_all(&stream, stream.len(), limits);
        assert_eq!(parse_all(&stream, random.random_range(1..9), limits), whole, "seed {seed}");
    }
}

#[test]
fn an_oversized_request_is_refused_at_its_header_and_the_next_is_served() {
    let limits = Limits { request_bytes: 1000, arguments: 4 };
    assert_eq!(parse_all(b"*2\r\n$1\r\na\r\n$500000000\r\n", 99, limits), [Err(ParseError::TooLarge(1000))]);

    let mut stream = BytesMut::new();
    write_request(&mut stream, &["SET", &"PING\r\n".repeat(100_000), "value"]);
    write_request(&mut stream, &["a"; 5]);
    write_request(&mut stream, &["ECHO"]);
    let expected =
        [Err(ParseError::TooLarge(1000)), Err(ParseError::TooManyArguments(4)), Ok(vec!["ECHO".into()])];
    assert_eq!(parse_all(&stream, 999, limits), expected);
}

#[test]
fn malformed_requests_are_named() {
    for (stream, error) in [
        ("*x\r\n", ParseError::InvalidCount),
        ("*99999999999\r\n", ParseError::InvalidCount),
        (&format!("*{}", "1".repeat(30)), ParseError::InvalidCount),
        ("*1\r\n$-1\r\n", ParseError::InvalidLength),
        ("*1\r\n$9999999999\r\n", ParseError::InvalidLength),
        ("*1\r\n:1\r\n", ParseError::ExpectedBulk(b':')),
        ("*3x\n", ParseError::InvalidCount),
        ("*3\rx", ParseError::MissingTerminator),
        ("*1\r\n$3\rx", ParseError::MissingTerminator),
        ("*1\r\n$1\r\nabc", ParseError::MissingTerminator),
        ("GET \"key\r\n", ParseError::UnbalancedQuotes),
        (&"a".repeat(MAX_LINE_BYTES), ParseError::InlineTooLong),
    ] {
        assert_eq!(parse_all(stream.as_bytes(), 1, Limits::DEFAULT), [Err(error)]);
    }
}

#[test]
fn inline_commands_honour_quotes_and_empty_requests_are_skipped() {
    let parsed =
        parse_all(b"\r\n*0\r\n*-1\r\n  SET \"a b\\x41\\n\" 'it\\'s' \"\"\nPING\r\n", 3, Limits::DEFAULT);
    let set = ["SET", "a bA\n", "it's", ""].map(Bytes::from).to_vec();
    assert_eq!(parsed, [Ok(set), Ok(vec!["PING".into()])]);
}

fn random_reply(random: &mut ChaCha8Rng, depth: u32) -> (Frame, Value) {
    let (bytes, number) = (random_bytes(random), random.random());
    match random.random_range(0..if depth < 3 { 7 } else { 5 }) {
        0 => (Frame::BulkString(None), Value::Null),
        1 => (Frame::SimpleString("QUEUED".into()), Value::Status("QUEUED".into())),
        2 => (Frame::Error("ERR no".into()), Value::Error("ERR no".into())),
        3 => (Frame::Integer(number), Value::Integer(number)),
        4 => (Frame::BulkString(Some(bytes.clone())), Value::Bulk(bytes)),
        _ => {
            let (frames, values) =
                (0..random.random_range(0..4)).map(|_| random_reply(random, depth + 1)).unzip();
            (Frame::Array(Some(frames)), Value::Array(values))
        }
    }
}

#[test]
fn replies_parse_a_byte_at_a_time_and_survive_damage() {
    for seed in 0..20_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (frame, value) = random_reply(&mut random, 0);
        let mut stream = frame_to_bytes(&frame).to_vec();
        let (mut parser, mut input) = (ReplyParser::default(), BytesMut::new());
        let parsed = stream.iter().filter_map(|&byte| {
            input.extend_from_slice(&[byte]);
            parser.parse(&mut input).unwrap()
        });
        assert_eq!(parsed.collect::<Vec<_>>(), [value], "seed {seed}");

        damage(&mut stream, &mut random);
        let _ = parser.parse(&mut stream[..].into());
    }
}
