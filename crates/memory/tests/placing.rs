//! D1 on real files.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::rc::Rc;

use bytes::Bytes;
use futures_util::future::try_join_all;
use tenure_host::os::block_on;
use tenure_memory::testing::{TestNode, reserve_port};
use tenure_verbs::{Link, Secrets};

const MIB: u64 = 1 << 20;

fn placed_bytes(monitor: SocketAddr) -> u64 {
    let (mut stream, mut response) = (TcpStream::connect(monitor).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
        .lines()
        .find_map(|line| line.strip_prefix("tenure_memory_placed_bytes_total "))
        .unwrap()
        .parse()
        .unwrap()
}

fn pattern(length: u32) -> Bytes {
    (0..length).map(|at| (at % 251 + 1) as u8).collect()
}

/// Whether a write is placed that comes straight after a rush of others. On a slow disk the trickle may have kept up.
async fn write_after_a_rush(link: &Link, monitor: SocketAddr, address: u64, length: u32) -> bool {
    link.write(address - address % MIB, MIB as u32, Bytes::new()).await.unwrap();
    let (short, before) = (pattern(16 << 10), placed_bytes(monitor));
    let addresses = (8 * MIB..16 * MIB).step_by(short.len());
    try_join_all(addresses.map(|address| link.write(address, short.len() as u32, short.clone())))
        .await
        .unwrap();
    assert!(link.cas(address, length, &[], pattern(length)).await.unwrap());
    placed_bytes(monitor) > before
}

#[test]
fn a_busy_node_places_long_writes_but_not_appends_that_are_awaited_and_all_survive_a_restart() {
    // Whether it is awaited, its length, and whether it is placed.
    const WRITES: [(bool, u32, bool); 3] =
        [(false, 40_000, true), (true, 300_000, true), (true, 40_000, false)];
    let writes = || (100..).step_by(MIB as usize).zip(WRITES);
    let (_port, monitor) = reserve_port().unwrap();
    let mut node = TestNode::start_with(16 * MIB, |config| config.metrics_listen = Some(monitor.to_string()));
    let connect = |node: &TestNode| {
        let address = node.address().to_owned();
        async move { Link::connect(&address, &Secrets::none(), Rc::default()).await.unwrap() }
    };
    let link = connect(&node);
    let write = async move {
        let link = link.await;
        for (address, (is_awaited, length, is_placed)) in writes() {
            if is_awaited {
                link.carry_requests();
            }
            while write_after_a_rush(&link, monitor, address, length).await != is_placed {
                assert!(is_placed, "{length} bytes were placed");
            }
        }
    };
    block_on(async { tenure_host::timeout(std::time::Duration::from_secs(120), write).await })
        .unwrap()
        .expect("nothing was placed");
    node.restart();
    let link = connect(&node);
    let read = async move {
        let link = link.await;
        for (address, (_, length, _)) in writes() {
            assert!(link.read(address, length).await.unwrap() == pattern(length));
        }
    };
    block_on(read).unwrap();
}
