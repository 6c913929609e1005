//! A node that is told that it has been replaced believes it only if the pool has stopped hearing it.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::Duration;

use bytes::Buf;
use tenure_fleet::NodeId;
use tenure_verbs::{Proof, Secrets};

use crate::support::*;

/// Stands for a node whose plan is later than any other, and has no live node at the address.
struct Informant(TcpStream);

impl Informant {
    fn connect(address: SocketAddr) -> Informant {
        let (callee @ [pool, node], mine) = (Wire::connect(address).pool_and_node(), 7);
        let mut stream = Wire::connect(address).stream;
        stream.write_all(&peer_hello(mine, callee)).unwrap();
        let (mut challenge, mut consent) = ([0; 1 + size_of::<u128>()], [0; 1 + size_of::<Proof>()]);
        stream.read_exact(&mut challenge).unwrap();
        let challenges = [mine, (&challenge[1..]).get_u128_le()];
        let purpose = format!("tenure peer: dialler {pool:032x} {node:032x}");
        stream.write_all(&Secrets::none().prove(&purpose, challenges)).unwrap();
        stream.read_exact(&mut consent).unwrap();
        assert_eq!(consent[0], b'+');
        Informant(stream)
    }

    /// Leaves the node longer than it takes to make up its mind, and returns whether `client` is still served.
    fn tell(&mut self, client: &mut Wire) -> bool {
        const REPLACED: u8 = 64;
        self.0.write_all(&[&9_u32.to_le_bytes()[..], &[REPLACED], &u64::MAX.to_le_bytes()].concat()).unwrap();
        thread::sleep(Duration::from_millis(400));
        client.pipeline(&["PING"]).is_ok_and(|replies| replies == [status("PONG")])
    }
}

#[test]
fn a_node_keeps_its_clients_while_its_beats_land_and_no_longer() {
    let mut cluster = Cluster::start_with(|config| (config.compute_nodes, config.cuttable_links) = (1, true));
    let (mut informant, mut client) = (Informant::connect(cluster.address(0)), cluster.connect(0));
    assert!((0..4).all(|_| informant.tell(&mut client)));
    cluster.fleet.cut(NodeId::Compute(0)).unwrap();
    eventually("its clients are turned away", || !informant.tell(&mut client));
}

#[test]
fn a_node_that_has_no_cell_yet_keeps_its_clients() {
    let mut cluster = Cluster::start_with(|config| {
        (config.compute_nodes, config.init_flags) = (1, vec!["--cells".into(), "1".into()]);
    });
    cluster.fleet.add_compute().unwrap();
    eventually("it listens", || TcpStream::connect(cluster.address(1)).is_ok());
    let mut client = cluster.connect(1);
    assert_eq!(client.call("PING"), status("PONG"));
    let mut informant = Informant::connect(cluster.address(1));
    assert!((0..4).all(|_| informant.tell(&mut client)));
}
