//! The members of one process, which share a client's connection and nothing else. Their threads are real.

use std::cell::Cell;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::future::{join, join_all};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tenure_host::os::block_on;
use tenure_host::{Stream, now};
use tenure_memory::testing::TestNode;
use tenure_verbs::wire::{Reply, Request, Status, Verb};
use tenure_verbs::{Greeting, Link, LinkLost, MAX_VERB_BYTES, Secrets, Traffic, handshake};
use zerocopy::{FromBytes, IntoBytes};

const SIZE: u64 = 16 << 20;

async fn link(node: &TestNode, traffic: &Rc<Traffic>) -> Link {
    Link::connect_in_lane(node.address(), &Secrets::none(), traffic.clone(), 0).await.unwrap()
}

/// With a link to each, which all share a connection.
fn with_siblings<const COUNT: usize>(
    test: impl AsyncFnOnce(&mut [TestNode; COUNT], &[Link], &Rc<Traffic>) + 'static,
) {
    let (mut nodes, traffic) = (TestNode::start_siblings(SIZE, |_| {}), Rc::default());
    block_on(async move {
        let links = join_all(nodes.iter().map(|node| link(node, &traffic))).await;
        test(&mut nodes, &links, &traffic).await;
    })
    .unwrap();
}

fn message(verb: Verb, strand: u8, address: u64, length: u32, new: &[u8]) -> Vec<u8> {
    let (address, length, new_bytes) = (address.into(), length.into(), (new.len() as u32).into());
    [Request { address, length, new_bytes, ..Request::plain(verb, strand) }.as_bytes(), new].concat()
}

#[test]
fn verbs_for_all_the_members_share_a_frame_and_reach_their_own() {
    with_siblings::<8>(async |_, links, traffic| {
        let frames = traffic.round_trips.get();
        let step = |link: &Link, member: u32, from: u32| {
            let word = |count: u32| if count == 0 { [0; 2] } else { [member, count] };
            link.cas(65_532, 8, word(from).as_bytes(), word(from + 1).as_bytes().to_vec().into())
        };
        let steps =
            (0..1000).flat_map(|from| links.iter().zip(0..).map(move |(link, n)| step(link, n, from)));
        assert!(join_all(steps).await.iter().all(|swapped| *swapped == Ok(true)));
        let reads = join_all(links.iter().map(|link| link.read(65_532, 8))).await;
        assert_eq!(traffic.round_trips.get() - frames, 2);
        for ((read, link), member) in reads.into_iter().zip(links).zip(0u32..) {
            assert_eq!((&read.unwrap()[..], link.synced_count()), ([member, 1000].as_bytes(), 1000));
        }
        assert!(links.windows(2).all(|pair| pair[0].greeting().disk != pair[1].greeting().disk));
        assert_eq!(links[1].read(SIZE, 1).await, Err(LinkLost::OutOfRange));
        assert!(links[1].read_clock().await.unwrap().unix_ms.get().abs_diff(tenure_host::wall_ms()) < 60_000);
    });
}

#[test]
fn a_member_restarts_or_a_link_fails_and_the_others_go_on() {
    with_siblings::<3>(async |nodes, links, traffic| {
        join_all(links.iter().map(|link| link.write(0, 4, Bytes::from("kept")))).await;
        // Whichever was dialled first gave the others their connection.
        for gone in 0..2 {
            nodes[gone].restart();
            assert_eq!(links[gone].read(0, 4).await, Err(LinkLost::Closed));
            assert_eq!(links[2].read(0, 4).await.unwrap(), "kept");
        }
        let again = links[0].reconnect(nodes[0].address(), &Secrets::none()).await.unwrap();
        assert_ne!(again.greeting().boot, links[0].greeting().boot);
        assert_eq!(links[2].read(0, MAX_VERB_BYTES + 1).await, Err(LinkLost::Oversized));
        assert_eq!(again.read(0, 4).await.unwrap(), "kept");
        // More links than a connection has numbers, each of which leaves a reply behind.
        for _ in 0..300 {
            let brief = link(&nodes[1], traffic).await;
            let (frames, reads) = (traffic.round_trips.get(), join(brief.read(0, 4), again.read(0, 2)));
            assert_eq!(reads.await, (Ok("kept".into()), Ok("ke".into())));
            assert_eq!(traffic.round_trips.get() - frames, 1);
            drop(brief.read(0, 3));
        }
    });
}

#[test]
fn reads_beside_mutations_are_whole_and_in_order() {
    with_siblings::<2>(async |nodes, links, _| {
        // It spans chunks, and blocks that are now and then blank.
        let (address, length, is_done) = (60_000, 200_000, Cell::new(false));
        let painter = link(&nodes[1], &Rc::default()).await;
        let paint = async {
            for rounds in Vec::from_iter(1..=4000u32).chunks(20) {
                let coat = |round: u32| [round].repeat(if round.is_multiple_of(5) { 1 } else { length / 4 });
                let write =
                    |&round| painter.write(address, length as u32, coat(round).as_bytes().to_vec().into());
                assert!(join_all(rounds.iter().map(write)).await.iter().all(Result::is_ok));
            }
            is_done.set(true);
        };
        let look = async {
            let (mut latest, mut changes) = (0, 0);
            while !is_done.get() {
                for bytes in
                    join_all([length, 4, length, 4].map(|it| links[1].read(address, it as u32))).await
                {
                    let bytes = bytes.unwrap();
                    let round = u32::read_from_prefix(&bytes).unwrap().0;
                    let is_whole = match round % 5 {
                        0 => bytes[4..].iter().all(|&byte| byte == 0),
                        _ => bytes[4..] == bytes[..bytes.len() - 4],
                    };
                    assert!(is_whole && round >= latest, "round {round} after {latest}");
                    assert!(links[1].synced_count() >= round.into());
                    changes += u32::from(std::mem::replace(&mut latest, round) != round);
                }
            }
            assert!(changes > 10, "{changes}");
        };
        join(paint, look).await;
    });
}

#[test]
fn a_member_that_takes_its_mutations_slowly_holds_up_no_other() {
    let (is_first, traffic) = (Cell::new(true), Rc::default());
    let nodes = TestNode::start_siblings::<2>(SIZE, |config| {
        config.bandwidth_bits = is_first.take().then_some(100_000);
    });
    block_on(async move {
        let (slow, quick) = join(link(&nodes[0], &traffic), link(&nodes[1], &traffic)).await;
        let long = Bytes::from(vec![1; 1 << 20]);
        (0..64).for_each(|_| drop(slow.write(0, 1 << 20, long.clone())));
        // Far longer than a link stays in silence, and far shorter than the first of those takes.
        let began = now();
        while began.elapsed() < Duration::from_secs(3) {
            let outcome = tenure_host::timeout(Duration::from_secs(30), quick.write(0, 1, Bytes::from("x")));
            assert_eq!(outcome.await, Some(Ok(())));
        }
        assert!(slow.is_owed_replies() && !slow.is_lost());
    })
    .unwrap();
}

#[test]
fn a_replaced_strand_applies_nothing_more() {
    with_siblings::<2>(async |nodes, links, _| {
        let dial = async |node: &TestNode, replaces| {
            let stream = Stream::connect(node.address()).unwrap();
            handshake::introduce(&stream, &Secrets::none(), replaces).await.unwrap();
            stream
        };
        let (old, name, mut replies) = (dial(&nodes[0], 0).await, 77u128, BytesMut::with_capacity(8192));
        old.write_all(&message(Verb::Open, 9, 1, 8000, name.as_bytes())).await.unwrap();
        old.read(&mut replies).await.unwrap();
        let late_write = message(Verb::Write, 9, 0, 4, b"late");
        old.write_all(&late_write[..30]).await.unwrap();
        let _successor = dial(&nodes[1], name).await;
        old.write_all(&late_write[30..]).await.unwrap();
        while !replies.ends_with(Reply::new(Status::Closed, 9, 0, 0, 0).as_bytes()) {
            old.read(&mut replies).await.unwrap();
        }
        assert_eq!(links[1].cas(0, 4, &[], Bytes::new()).await, Ok(true));
    });
}

#[test]
fn a_client_of_version_2_is_served_as_by_a_lone_node() {
    let [_first, mut node] = TestNode::start_siblings(SIZE, |_| {});
    let mut client = TcpStream::connect(node.address()).unwrap();
    let mut exchange = |sent: &[u8], length: usize| {
        let mut received = vec![0; length];
        client.write_all(sent).and_then(|()| client.read_exact(&mut received)).map(|()| received)
    };
    let hello = exchange(&[&b"TNRverbs"[..], &2u32.to_le_bytes(), &[0; 16]].concat(), 28).unwrap();
    let proof = Secrets::none().prove("pool client", [0, u128::read_from_bytes(&hello[12..]).unwrap()]);
    let verdict = exchange(&[&proof[..], &[0; 16]].concat(), 36).unwrap();
    let greeting = exchange(&[], u32::read_from_bytes(&verdict[32..]).unwrap() as usize).unwrap();
    assert_eq!(Greeting::decode(&greeting).unwrap().size, SIZE);
    let reply = exchange(&message(Verb::Read, 0, 0, 2, &[]), Reply::BYTES + 2).unwrap();
    assert_eq!(reply, [&[1, 0, 0, 0][..], &[0; 4], &[2, 0, 0, 0], &[0; 10]].concat());
    node.stop();
    assert!(exchange(&[], 1).is_err());
}

#[test]
fn mangled_frames_harm_only_their_own_connection() {
    with_siblings::<2>(async |nodes, links, _| {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..1000 {
            let verbs = [(Verb::Open, 16), (Verb::Read, 0), (Verb::Write, 9), (Verb::Close, 0)];
            let mut frame = Vec::new();
            for _ in 0..8 {
                let ((verb, new), strand) = (verbs[random.random_range(..4usize)], random.random_range(0..3));
                let new = Vec::from_iter((0..new).map(|_| random.random::<u8>()));
                frame.extend(message(verb, strand, random.random_range(0..3), 100, &new));
            }
            let place = random.random_range(..frame.len());
            frame[place] = random.random();
            let stream = Stream::connect(nodes[0].address()).unwrap();
            handshake::introduce(&stream, &Secrets::none(), 0).await.unwrap();
            stream.write_all(&frame).await.unwrap();
        }
        for link in links {
            link.write(1 << 20, 5, Bytes::from("alive")).await.unwrap();
            assert_eq!(link.read(1 << 20, 5).await.unwrap(), "alive");
        }
    });
}
