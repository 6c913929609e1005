//! What an owner answers a gateway of each version. The bytes are spelled out, because a released program reads them.

use std::io::{Read, Write};

use bytes::{Bytes, BytesMut};
use tenure_commands::Call;
use tenure_orders::wire::{self, Notice, Permit, ToFront, Witness};
use tenure_orders::{Answer, Escorted, Order, Sending, Work};
use tenure_resp::{Protocol, Request, key_slot, write_request};

use crate::support::{Cluster, ok};

/// Sends a write that carries a `GET` of its key, on a new channel.
fn answer_to(cluster: &Cluster, version: &str, sending: Sending, write: &[&str]) -> Bytes {
    let [pool, node] = cluster.connect(0).pool_and_node().map(u128::to_le_bytes);
    let (mut stream, mut output) = (cluster.connect(0).stream, BytesMut::new());
    write_request(&mut output, &[b"TENURE.PEER", version.as_bytes(), &[&pool[..], &node, &[0]].concat()]);
    stream.write_all(&output.split()).unwrap();
    stream.read_exact(&mut [0; 5]).unwrap();
    let opening = Notice::Opening { front: rand::random(), number: 1, sender: sending.sender };
    wire::put_notice(&mut output, &opening);

    let call = |words: &[&str]| Call::new(Request::from_arguments(words)).unwrap();
    let escorted = Escorted { write: Work::Call(call(write)), reads: vec![call(&["GET", write[1]])] };
    let mut unsent = Some(Order {
        work: Work::Escorted(Box::new(escorted)),
        protocol: Protocol::Resp2,
        slot: key_slot(write[1].as_bytes()),
        partition: 0,
        session: 1,
        generation: 0,
        sending: Some(sending),
    });
    loop {
        stream.write_all(&output.split()).unwrap();
        let mut length = [0; 4];
        stream.read_exact(&mut length).unwrap();
        let mut body = BytesMut::zeroed(u32::from_le_bytes(length) as usize);
        stream.read_exact(&mut body).unwrap();
        match wire::decode_to_front(body).unwrap() {
            ToFront::State { clock, arrivals } => {
                let permit = Some(Permit { arrivals, seen_at: clock, witness: Witness::Careless });
                unsent.take().iter().for_each(|it| wire::put_order(&mut output, 0, it, &it.work, permit));
            }
            ToFront::Doubt { .. } => wire::put_notice(&mut output, &Notice::Word { is_wanted: true }),
            ToFront::Answer { answer: Answer::Reply(reply), .. } => return reply,
            _ => panic!("the write got no reply"),
        }
    }
}

#[test]
fn a_write_that_carries_reads_is_answered_in_the_form_of_its_channels_version() {
    let cluster = Cluster::start(1, 1);
    let mut client = cluster.connect(0);
    assert_eq!(client.call("SET name alice"), ok());
    assert_eq!(client.call(&format!("SET route {}", "x".repeat(40_000))), ok());
    let not_a_number = "-ERR value is not an integer or out of range\r\n";
    for (sender, (version, write, expected)) in (1..).zip([
        ("5", ["PERSIST", "name"], ":0\r\n$5\r\nalice\r\n\x0b\0\0\0"),
        ("5", ["INCR", "name"], &format!("{not_a_number}$5\r\nalice\r\n\x0b\0\0\0")),
        ("5", ["DEL", "route"], "-TRYAGAIN the write's reads are too long\r\n"),
    ]) {
        let seconds: u64 = client.call("TIME").as_array().unwrap()[0].as_text().unwrap().parse().unwrap();
        for is_repeat in [false, true] {
            let sending = Sending { sender, number: 1, first_sent_ms: seconds * 1000, is_repeat };
            assert_eq!(answer_to(&cluster, version, sending, &write), expected, "version {version}");
        }
    }
}
