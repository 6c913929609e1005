//! The layer keeps the host's promises about sockets.

use std::fs;
use std::io::{Cursor, IoSlice, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::thread;
use std::time::Duration;

use bytes::BytesMut;
use futures_util::future::{join, join_all};
use tempfile::TempDir;
use tenure_fleet::Port;
use tenure_host::{Listener, Stream, sleep, spawn, timeout};
use tenure_tls::testing::Authority;
use tenure_tls::{Identity, Tls, Trust, Wire};

const PATIENCE: Duration = Duration::from_secs(90);

fn run<T: 'static>(test: impl AsyncFnOnce(Listener, String, Trust) -> T + 'static) -> T {
    let (directory, authority, port) =
        (TempDir::new().unwrap(), Authority::new("test"), Port::reserve(0).unwrap());
    let (node, roots) = (directory.path().join("node.pem"), directory.path().join("ca.pem"));
    authority.issue("127.0.0.1", 2999, &node);
    fs::write(&roots, authority.pem()).unwrap();
    let (identity, trust) =
        (Identity::from_files(&node, &node).unwrap(), Trust::from_file(&roots, None).unwrap());
    let tls = Tls { identity: Some(identity), trust: Some(trust.clone()), plain_listen: None };
    let address = port.address.to_string();
    let main =
        async move { timeout(PATIENCE, test(Listener::bind(&address).unwrap(), address, trust)).await };
    tls.block_on(main).unwrap().expect("the test stalled")
}

fn pattern(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

async fn read_to_end(stream: &Stream, room: usize) -> Vec<u8> {
    let mut received = Vec::new();
    loop {
        let mut buffer = BytesMut::with_capacity(room);
        if stream.read(&mut buffer).await.is_err() {
            return received;
        }
        received.extend_from_slice(&buffer);
    }
}

#[test]
fn all_that_is_written_before_a_close_arrives_whatever_the_size_of_reads() {
    for (length, room) in [(40_000, 1), (1 << 20, 1000), (32 << 20, 16 << 10), (32 << 20, 1 << 20)] {
        let received = run(async move |listener, address, _| {
            let serve = async {
                let (stream, _) = listener.accept().await.unwrap();
                stream.read(&mut BytesMut::with_capacity(1)).await.unwrap();
                stream.write_all(&pattern(length)).await.unwrap();
            };
            let stream = Stream::connect(&address).unwrap();
            stream.write_all(b"?").await.unwrap();
            join(serve, read_to_end(&stream, room)).await.1
        });
        assert!(received == pattern(length), "{} of {length} bytes in reads of {room}", received.len());
    }
}

/// What the layer holds at a close is kept for only a few seconds.
#[test]
fn sending_is_not_finished_while_the_layer_holds_any_of_it() {
    run(async |listener, address, _| {
        let client = Stream::connect(&address).unwrap();
        client.write_all(b"?").await.unwrap();
        let (server, _) = listener.accept().await.unwrap();
        let greet = async {
            server.read(&mut BytesMut::with_capacity(1)).await.unwrap();
            server.write_all(b"!").await.unwrap();
        };
        join(greet, client.read(&mut BytesMut::with_capacity(1))).await.1.unwrap();
        let piece = pattern(60_000);
        let written: usize = std::iter::from_fn(|| server.try_write(&[IoSlice::new(&piece)]).unwrap()).sum();
        let finish = async {
            while !server.finish_sending() {
                std::future::poll_fn(|context| server.poll_writable(context)).await;
            }
        };
        assert!(!server.finish_sending());
        assert_eq!(join(finish, read_to_end(&client, 1000)).await.1.len(), written);
    });
}

#[test]
fn a_client_that_is_turned_away_before_its_handshake_hears_why() {
    let notices = run(async |listener, address, _| {
        spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                stream.try_write(&[IoSlice::new(b"busy")]).unwrap();
            }
        });
        join_all((0..20).map(async |_| read_to_end(&Stream::connect(&address).unwrap(), 100).await)).await
    });
    assert_eq!(notices, [b"busy"; 20]);
}

#[test]
fn a_caller_that_has_hung_up_gets_no_handshake() {
    let answer = run(async |listener, address, trust| {
        let mut wire = Wire::new(Cursor::new(Vec::new()), &address, Some(&trust)).unwrap();
        wire.read_exact(&mut [0]).unwrap_err();
        let mut caller = TcpStream::connect(&address).unwrap();
        caller.write_all(wire.socket.get_ref()).and_then(|()| caller.shutdown(Shutdown::Write)).unwrap();
        let (stream, _) = listener.accept().await.unwrap();
        while !stream.has_hung_up() {
            sleep(Duration::from_millis(1)).await;
        }
        stream.read(&mut BytesMut::with_capacity(1)).await.unwrap_err();
        drop(stream);
        caller.read(&mut [0]).unwrap()
    });
    assert_eq!(answer, 0);
}

#[test]
fn a_goodbye_is_a_hang_up_before_it_is_read_and_the_end_when_it_is() {
    for (length, room, looks_ahead) in [(0, 100, false), (10, 100, false), (10, 100, true), (20_000, 7, true)]
    {
        let received = run(async move |listener, address, trust| {
            let client = thread::spawn(move || {
                let mut wire =
                    Wire::new(TcpStream::connect(&address).unwrap(), &address, Some(&trust)).unwrap();
                wire.write_all(b"?").and_then(|()| wire.flush()).unwrap();
                wire.read_exact(&mut [0]).unwrap();
                wire.write_all(&pattern(length)).and_then(|()| wire.say_goodbye()).unwrap();
                wire
            });
            let (stream, _) = listener.accept().await.unwrap();
            stream.read(&mut BytesMut::with_capacity(1)).await.unwrap();
            assert!(!stream.has_hung_up());
            stream.write_all(b"!").await.unwrap();
            while !client.is_finished() || looks_ahead && !stream.has_hung_up() {
                sleep(Duration::from_millis(1)).await;
            }
            let _still_open = client.join().unwrap();
            read_to_end(&stream, room).await
        });
        assert!(received == pattern(length));
    }
}

#[test]
fn a_tool_can_exchange_large_messages_with_a_node() {
    const LENGTH: usize = 8 << 20;
    let echo = run(async |listener, address, trust| {
        let tool = thread::spawn(move || {
            let mut wire = Wire::new(TcpStream::connect(&address).unwrap(), &address, Some(&trust)).unwrap();
            let mut echo = Vec::new();
            wire.write_all(&pattern(LENGTH)).and_then(|()| wire.flush()).unwrap();
            wire.read_to_end(&mut echo).unwrap();
            echo
        });
        let (stream, _) = listener.accept().await.unwrap();
        let mut message = BytesMut::with_capacity(LENGTH);
        while message.len() < LENGTH {
            stream.read(&mut message).await.unwrap();
        }
        stream.write_all(&message).await.unwrap();
        drop(stream);
        while !tool.is_finished() {
            sleep(Duration::from_millis(5)).await;
        }
        tool.join().unwrap()
    });
    assert!(echo == pattern(LENGTH));
}
