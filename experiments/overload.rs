//! Sends 90% GETs and 10% SETs of 1 KB at a fixed rate, on connections that each have a queue of their own, as separate
//! client processes would. A request that has not left its queue after 1 s is dropped. For each second it prints the thousands
//! that were answered, and answered within 100 ms.
//!
//! rustc -O --edition 2024 experiments/overload.rs && ./overload HOST:PORT CONNECTIONS RATE SECONDS KEYS

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Instant;

struct Client {
    stream: TcpStream,
    /// How many requests have left the queue, one way or the other.
    taken: u64,
    unsent: Vec<u8>,
    unparsed: Vec<u8>,
    /// When each that is unanswered was due.
    awaited: VecDeque<f64>,
}

fn reply_bytes(bytes: &[u8]) -> Option<usize> {
    let line = bytes.iter().position(|&byte| byte == b'\n')? + 1;
    assert_ne!(bytes[0], b'-', "{}", String::from_utf8_lossy(&bytes[..line]));
    let length = str::from_utf8(&bytes[1..line - 2]).ok()?.parse::<usize>().map_or(0, |length| length + 2);
    Some(line + length).filter(|&all| all <= bytes.len())
}

fn main() {
    let words = Vec::from_iter(std::env::args());
    let [connections, rate, seconds, keys] = [2, 3, 4, 5].map(|at| words[at].parse::<u64>().unwrap());
    let connect = |_| {
        let stream = TcpStream::connect(&words[1]).unwrap();
        stream.set_nodelay(true).and(stream.set_nonblocking(true)).unwrap();
        Client { stream, taken: 0, unsent: Vec::new(), unparsed: Vec::new(), awaited: VecDeque::new() }
    };
    let mut clients = Vec::from_iter((0..connections).map(connect));
    let (each, value, began) = (rate as f64 / connections as f64, "v".repeat(1000), Instant::now());
    let (mut counts, mut buffer, mut random) = (vec![(0, 0); seconds as usize + 1], vec![0; 1 << 18], 1_u64);
    while began.elapsed().as_secs() < seconds {
        for client in &mut clients {
            let now = began.elapsed().as_secs_f64();
            client.taken = client.taken.max(((now - 1.0) * each) as u64);
            while (client.taken as f64) < now * each && client.unsent.len() < 16 << 10 {
                random = random.wrapping_mul(6364136223846793005).wrapping_add(1);
                let key = (keys as f64).powf((random >> 40) as f64 / f64::from(1 << 24)) as u64;
                match (random >> 20) % 10 {
                    0 => write!(
                        client.unsent,
                        "*3\r\n$3\r\nSET\r\n$14\r\nkey:{key:010}\r\n$1000\r\n{value}\r\n"
                    ),
                    _ => write!(client.unsent, "*2\r\n$3\r\nGET\r\n$14\r\nkey:{key:010}\r\n"),
                }
                .unwrap();
                client.awaited.push_back(client.taken as f64 / each);
                client.taken += 1;
            }
            if !client.unsent.is_empty() {
                let sent = client.stream.write(&client.unsent).unwrap_or(0);
                client.unsent.drain(..sent);
            }
            while let Ok(count @ 1..) = client.stream.read(&mut buffer) {
                client.unparsed.extend(&buffer[..count]);
                let (mut parsed, (answered, prompt)) = (0, &mut counts[now as usize]);
                while let Some(bytes) = reply_bytes(&client.unparsed[parsed..]) {
                    parsed += bytes;
                    *answered += 1;
                    *prompt += u64::from(now - client.awaited.pop_front().unwrap() < 0.1);
                }
                client.unparsed.drain(..parsed);
                if count < buffer.len() {
                    break;
                }
            }
        }
    }
    let texts =
        counts[..seconds as usize].iter().map(|(all, prompt)| format!("{}/{}", all / 1000, prompt / 1000));
    println!("{}", Vec::from_iter(texts).join(" "));
}
