use std::cell::OnceCell;
use std::io::Write;
use std::mem::MaybeUninit;
use std::net::{TcpListener, TcpStream};
use std::process::Command;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::*;
use crate::{Listener, Stream, next_turn, timeout};

/// A socket that keeps a free port from other tests, and the port's address.
fn reserve(address: &str) -> (Socket, String) {
    let (reservation, any) = resolve(address).unwrap();
    reservation.bind(&any.into()).unwrap();
    reservation.set_reuse_address(true).unwrap();
    let address = reservation.local_addr().unwrap().as_socket().unwrap().to_string();
    (reservation, address)
}

#[test]
fn a_free_port_can_be_taken_while_another_thread_starts_programs() {
    let starter = std::thread::spawn(|| (0..300).all(|_| Command::new("true").status().unwrap().success()));
    while !starter.is_finished() {
        let (_reservation, address) = reserve("127.0.0.1:0");
        block_on(async move { Listener::bind(&address).map(drop) }).unwrap().unwrap();
    }
    assert!(starter.join().unwrap());
}

#[test]
fn a_port_that_another_program_would_share_is_refused() {
    let (other, any) = resolve("127.0.0.2:0").unwrap();
    other.set_reuse_address(true).unwrap();
    other.set_reuse_port(true).unwrap();
    other.bind(&any.into()).unwrap();
    other.listen(1).unwrap();
    let address = other.local_addr().unwrap().as_socket().unwrap().to_string();
    let outcome = block_on(async move { Listener::bind(&address).map(drop) }).unwrap();
    assert_eq!(outcome.unwrap_err().kind(), ErrorKind::AddrInUse);
}

#[test]
fn connections_are_shared_between_the_listeners_of_one_process() {
    let (_reservation, address) = reserve("127.0.0.3:0");
    let test = async move {
        let listeners = [(); 3].map(|()| Listener::bind(&address).unwrap());
        let _clients = [(); 100].map(|()| TcpStream::connect(&address).unwrap());
        for listener in &listeners {
            assert!(timeout(Duration::from_secs(10), listener.accept()).await.is_some());
        }
    };
    block_on(test).unwrap();
}

#[test]
fn a_hang_up_in_this_turn_shows_to_one_who_looks() {
    let test = async {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let near = Stream::connect(&listener.local_addr().unwrap().to_string()).unwrap();
        let mut far = listener.accept().unwrap().0;
        far.write_all(b"unread").unwrap();
        next_turn().await;
        near.look_for_hang_up();
        assert!(!near.has_hung_up());
        drop(far);
        std::thread::sleep(std::time::Duration::from_millis(100));
        assert!(!near.has_hung_up());
        near.look_for_hang_up();
        assert!(near.has_hung_up());
    };
    block_on(test).unwrap();
}

#[test]
fn one_turn_hears_of_every_ready_socket() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
    let os = Rc::new(OnceCell::<Rc<Os>>::new());
    let slot = os.clone();
    let test = async move {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let connect = |_| (Stream::connect(&address).unwrap(), listener.accept().unwrap().0);
        let mut pairs: Vec<(Stream, TcpStream)> = (0..2000).map(connect).collect();
        let read = |stream: &Stream| stream.try_read(&mut BytesMut::with_capacity(8)).unwrap();
        for (near, far) in &mut pairs {
            assert_eq!(read(near), None);
            far.write_all(b"x").unwrap();
        }
        // The kernel may defer the delivery of a packet, even to this machine.
        for id in 0..pairs.len() {
            while os.get().unwrap().socket(id).unwrap().peek(&mut [MaybeUninit::uninit()]).is_err() {}
        }
        next_turn().await;
        assert!(pairs.iter().all(|(near, _)| read(near) == Some(1)));
    };
    block_on_layer(|os| slot.get_or_init(|| os).clone(), test).unwrap();
}

#[test]
fn a_closed_connection_counts_as_read_only_once_its_client_has_read_all() {
    let accepted = |address| {
        let listener = TcpListener::bind(address).unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        (Socket::from(listener.accept().unwrap().0), Socket::from(client))
    };
    for read_bytes in [2, 3] {
        let unix = Socket::pair(Domain::UNIX, Type::STREAM, None).unwrap();
        for (mut server, mut client) in [accepted("127.0.0.1:0"), accepted("[::1]:0"), unix] {
            server.write_all(b"+OK").unwrap();
            io::Read::read_exact(&mut client, &mut [0; 3][..read_bytes]).unwrap();
            server.shutdown(std::net::Shutdown::Write).unwrap();
            poll(&mut [PollFd::new(&client, PollFlags::RDHUP)], None).unwrap();
            assert_eq!(far_end::has_read_all(&server), Some(read_bytes == 3));
        }
    }
}
