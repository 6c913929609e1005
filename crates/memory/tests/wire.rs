//! Clients and nodes that misbehave: garbage, silence, and sockets that nobody reads.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::future::{join, join_all};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tenure_host::os::block_on;
use tenure_host::{Listener, Stream};
use tenure_memory::testing::TestNode;
use tenure_verbs::wire::{Reply, Request, Status, Verb};
use tenure_verbs::{ConnectError, Greeting, Link, LinkLost, MAX_VERB_BYTES, Point, Secrets, handshake};
use zerocopy::IntoBytes;

const SIZE: u64 = 8 << 20;

async fn connect(address: &str) -> Result<Link, ConnectError> {
    Link::connect(address, &Secrets::none(), Rc::default()).await
}

/// An admitted connection with nothing on top, and its name.
async fn raw(node: &TestNode, replaces: u128) -> (Stream, u128) {
    let stream = Stream::connect(node.address()).unwrap();
    let name = handshake::introduce(&stream, &Secrets::none(), replaces).await.unwrap().name;
    (stream, name)
}

fn request(verb: Verb, address: u64, length: u32, new: &[u8]) -> Vec<u8> {
    let request = Request {
        address: address.into(),
        length: length.into(),
        new_bytes: (new.len() as u32).into(),
        ..Request::plain(verb, 0)
    };
    [request.as_bytes(), new].concat()
}

async fn until_closed(stream: &Stream) {
    while stream.read(&mut BytesMut::with_capacity(1 << 16)).await.is_ok() {}
}

/// Listens, as a node of the test's own, on the port that a stopped node keeps reserved.
fn impostor() -> (TestNode, Listener) {
    let mut node = TestNode::start(SIZE);
    node.stop();
    let listener = Listener::bind(node.address()).unwrap();
    (node, listener)
}

async fn greet(listener: &Listener) -> Stream {
    let (stream, _) = listener.accept().await.unwrap();
    let greeting = Greeting { disk: 1, size: SIZE, boot: 0, starts: vec![Point::default()], synced_count: 0 };
    let delays = tenure_verbs::LoginDelays::default();
    let welcome = handshake::admit(&stream, &Secrets::none(), delays.of([0; 4].into(), 0))
        .await
        .unwrap()
        .welcome(&greeting.counted(), handshake::Kin::default());
    stream.write_all(&welcome).await.unwrap();
    stream
}

#[test]
fn mangled_requests_harm_only_their_own_connection() {
    block_on(async {
        let (node, mut random) = (TestNode::start(SIZE), ChaCha8Rng::seed_from_u64(1));
        let bystander = connect(node.address()).await.unwrap();
        for _ in 0..2000 {
            let verbs = [(Verb::Read, 0), (Verb::Write, 9), (Verb::Cas, 40)];
            let mut frame = verbs
                .map(|(verb, new)| request(verb, random.random_range(SIZE - 99..SIZE), 40, &vec![1; new]))
                .concat();
            for _ in 0..random.random_range(0..4) {
                let place = random.random_range(..frame.len());
                frame[place] = random.random();
            }
            frame.truncate(random.random_range(frame.len() / 2..2 * frame.len()));
            let (stream, _) = raw(&node, 0).await;
            stream.write_all(&frame).await.unwrap();
        }
        bystander.write(0, 5, Bytes::from("alive")).await.unwrap();
        assert_eq!(bystander.read(0, 5).await.unwrap(), "alive");
    })
    .unwrap();
}

#[test]
fn a_huge_declared_length_closes_the_connection() {
    block_on(async {
        let node = TestNode::start(SIZE);
        let (stream, _) = raw(&node, 0).await;
        stream.write_all(&request(Verb::Write, 0, u32::MAX, b"x")).await.unwrap();
        until_closed(&stream).await;
        assert_eq!(connect(node.address()).await.unwrap().greeting().synced_count, 0);
    })
    .unwrap();
}

#[test]
fn a_client_that_never_reads_is_no_longer_served_and_others_are() {
    block_on(async {
        let node = TestNode::start(SIZE);
        let link = connect(node.address()).await.unwrap();
        link.write(0, MAX_VERB_BYTES, vec![1; MAX_VERB_BYTES as usize].into()).await.unwrap();
        let (glutton, _) = raw(&node, 0).await;
        let flood =
            [request(Verb::Read, 0, MAX_VERB_BYTES, &[]).repeat(32), request(Verb::Write, 0, 1, &[2])]
                .concat();
        glutton.write_all(&flood).await.unwrap();
        for _ in 0..1000 {
            assert_eq!(link.read(0, 1).await.unwrap(), [1][..], "the write lies behind 128 MiB of replies");
        }
    })
    .unwrap();
}

#[test]
fn a_reply_that_is_read_slowly_shows_one_moment() {
    block_on(async {
        let node = TestNode::start(SIZE);
        let link = connect(node.address()).await.unwrap();
        let paint = |colour: u8| link.write(0, MAX_VERB_BYTES, vec![colour; MAX_VERB_BYTES as usize].into());
        paint(1).await.unwrap();
        // More than the sockets hold, so that the node has always sent only part of some reply.
        let ((slow, _), reply_bytes) = (raw(&node, 0).await, Reply::BYTES + MAX_VERB_BYTES as usize);
        slow.write_all(&request(Verb::Read, 0, MAX_VERB_BYTES, &[]).repeat(24)).await.unwrap();
        let mut colours = Vec::new();
        for colour in 2..26 {
            paint(colour).await.unwrap();
            let mut reply = BytesMut::with_capacity(reply_bytes);
            while reply.len() < reply_bytes {
                slow.read(&mut reply).await.unwrap();
            }
            assert!(reply[Reply::BYTES..].iter().all(|&byte| byte == reply[Reply::BYTES]), "a torn reply");
            colours.push(reply[Reply::BYTES]);
        }
        assert!(colours.is_sorted() && colours[0] < colours[23], "{colours:?}");
    })
    .unwrap();
}

#[test]
fn a_replaced_connection_applies_nothing_more() {
    block_on(async {
        let node = TestNode::start(SIZE);
        let ((old, name), late_write) = (raw(&node, 0).await, request(Verb::Write, 0, 4, b"late"));
        old.write_all(&late_write[..30]).await.unwrap();
        let _successor = raw(&node, name).await;
        old.write_all(&late_write[30..]).await.ok();
        until_closed(&old).await;
        assert_eq!(connect(node.address()).await.unwrap().cas(0, 4, &[], Bytes::new()).await, Ok(true));
    })
    .unwrap();
}

#[test]
fn versions_refuse_each_other_by_name() {
    let hello = |version: u32| [&b"TNRverbs"[..], &version.to_le_bytes(), &[0; 16]].concat();
    let node = TestNode::start(SIZE);
    let (mut future_client, mut answer) = (TcpStream::connect(node.address()).unwrap(), Vec::new());
    future_client.write_all(&hello(4)).unwrap();
    future_client.read_to_end(&mut answer).unwrap();
    assert_eq!((answer.len(), &answer[..12]), (28, &hello(1 << 16 | 2)[..12]));

    block_on(async move {
        let (node, listener) = impostor();
        for (answer, refusal) in [
            (hello(1), ConnectError::Version(tenure_verbs::Versions::decode(1))),
            (vec![b'-'; 28], ConnectError::Foreign),
        ] {
            let server = async {
                let (stream, _) = listener.accept().await.unwrap();
                stream.write_all(&answer).await.unwrap();
                stream
            };
            assert_eq!(join(connect(node.address()), server).await.0.err(), Some(refusal));
        }
    })
    .unwrap();
}

#[test]
fn silence_loses_a_link_only_while_it_waits_and_its_own_pause_does_not() {
    block_on(async {
        let (node, listener) = impostor();
        let (link, server) = join(connect(node.address()), greet(&listener)).await;
        let link = link.unwrap();
        let read = link.read(0, 0);
        tenure_host::sleep(Duration::from_millis(10)).await;
        std::thread::sleep(Duration::from_millis(2500));
        tenure_host::sleep(Duration::from_millis(10)).await;
        server.write_all(Reply::new(Status::Done, 0, 0, 0, 0).as_bytes()).await.unwrap();
        assert!(read.await.is_ok());
        tenure_host::sleep(Duration::from_millis(2500)).await;
        assert!(!link.is_lost());
        assert_eq!(link.read(0, 1).await, Err(LinkLost::Silent));
        until_closed(&server).await;
    })
    .unwrap();
}

#[test]
fn mangled_replies_give_errors_or_reads_of_the_right_length() {
    block_on(async {
        let ((node, listener), mut random) = (impostor(), ChaCha8Rng::seed_from_u64(2));
        let mut garbled = 0;
        for _ in 0..2000 {
            let (link, server) = join(connect(node.address()), greet(&listener)).await;
            let link = link.unwrap();
            let mut reads: Vec<_> = (0..3).map(|_| link.read(0, 8)).collect();
            drop(reads.pop());
            let mut frame = [2, 0, 1]
                .map(|tag| [Reply::new(Status::Done, 0, tag, 8, 0).as_bytes(), &[1; 8]].concat())
                .concat();
            let place = random.random_range(..frame.len());
            frame[place] = random.random::<u8>() >> random.random_range(0..8);
            server.read(&mut BytesMut::with_capacity(4096)).await.unwrap();
            server.write_all(&frame).await.unwrap();
            drop(server);
            for outcome in join_all(reads).await {
                garbled += usize::from(outcome == Err(LinkLost::Garbled));
                assert!(outcome.ok().is_none_or(|bytes| bytes.len() == 8));
            }
        }
        assert!(garbled > 0);
    })
    .unwrap();
}
