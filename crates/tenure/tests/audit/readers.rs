//! Values that are replaced while they are on their way from the pool, or to a slow client.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use rand::seq::IndexedRandom;
use tenure_audit::{Connection, Reply, Role, is_retry_hint};

use crate::faults::Fault;
use crate::trial::*;

const KEYS: usize = 6;
const TIMEOUT: Duration = Duration::from_secs(2);

/// From 16 KiB to 4 MiB. Two versions in a row have one length, so the second can be written in place.
fn value(key: usize, version: u64) -> Vec<u8> {
    let mix = |number: u64| (number * KEYS as u64 + key as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let words = 2048 << ((mix(version / 2) >> 40) % 9);
    let filler = (1..words).map(|position| mix(version) ^ position);
    [version].into_iter().chain(filler).flat_map(u64::to_le_bytes).collect()
}

#[derive(Default)]
struct Versions {
    sent: AtomicU64,
    /// The latest that was acknowledged, or that a reader has seen.
    known: AtomicU64,
}

/// Each write is conditional on the last, so one that lands late cannot bring an old version back.
fn overwrite(port: SocketAddr, key: usize, versions: &Versions) -> io::Result<()> {
    let (mut connection, name) = (Connection::open(port, None, TIMEOUT)?, key.to_string());
    if connection.call(&["WATCH", &name])? != ok() {
        return Ok(());
    }
    let Reply::Bulk(head) = connection.call(&["GETRANGE", &name, "0", "7"])? else { return Ok(()) };
    let version = head.try_into().map_or(0, u64::from_le_bytes) + 1;
    versions.sent.fetch_max(version, SeqCst);
    connection.queue(&["MULTI"]);
    match version % 2 {
        0 => connection.queue(&[b"SET", name.as_bytes(), &value(key, version)]),
        _ => connection.queue(&[b"SETRANGE", name.as_bytes(), b"0", &value(key, version)]),
    }
    connection.call(&["EXEC"])?;
    connection.receive()?;
    if let Reply::Array(_) = connection.receive()? {
        versions.known.fetch_max(version, SeqCst);
    }
    Ok(())
}

/// Asks for a key several times at once, and takes the replies in sips. Counts those that were overtaken.
fn read_slowly(port: SocketAddr, key: usize, versions: &Versions, overtaken: &AtomicU64) -> io::Result<()> {
    let mut stream = BufReader::new(TcpStream::connect(port)?);
    stream.get_ref().set_read_timeout(Some(TIMEOUT))?;
    let (mut oldest, count) = (versions.known.load(SeqCst), rand::random_range(1..6));
    stream.get_mut().write_all(format!("GET {key}\r\n").repeat(count).as_bytes())?;
    for _ in 0..count {
        let mut line = String::new();
        stream.read_line(&mut line)?;
        let line = line.strip_suffix("\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
        if line.strip_prefix('-').is_some_and(is_retry_hint) || line == "$-1" && oldest == 0 {
            continue;
        }
        let length: usize = line.strip_prefix('$').and_then(|length| length.parse().ok()).expect(line);
        let mut bytes = vec![0; length + 2];
        for sip in bytes.chunks_mut(length / 8) {
            sleep_up_to(40);
            stream.read_exact(sip)?;
        }
        let version = u64::from_le_bytes(*bytes.first_chunk().unwrap());
        assert!((oldest..=versions.sent.load(SeqCst)).contains(&version), "{key}: {version} after {oldest}");
        assert!(bytes[..length] == value(key, version), "version {version} of {key} is not whole");
        overtaken.fetch_add((versions.known.fetch_max(version, SeqCst) > version).into(), SeqCst);
        oldest = version;
    }
    Ok(())
}

#[test]
fn slow_readers_get_whole_and_fresh_long_values_while_they_are_overwritten() {
    let mut trial = Trial::start(1, |config| {
        (config.threads, config.cuttable_links, config.cache_bytes) = (2, true, 16 * MIB);
    });
    let gateways = [(); 3].map(|()| trial.add_any_key_node());
    trial.settle();
    let recording = trial.record(|options| options.roles.truncate(2));
    let versions = [(); KEYS].map(|()| Versions::default());
    let (overtaken, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    thread::scope(|scope| {
        let _end = SetOnDrop(&is_over);
        for client in 0..4 * KEYS {
            let (key, gateways, overtaken, is_over) = (client % KEYS, &gateways, &overtaken, &is_over);
            let versions = &versions[key];
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    let port = gateways.choose(&mut rand::rng()).unwrap().address;
                    // The faults break connections.
                    let _ = match client < KEYS {
                        true => overwrite(port, key, versions),
                        false => read_slowly(port, key, versions, overtaken),
                    };
                    sleep_up_to(50);
                }
            });
        }
        for fault in Fault::shuffled(1) {
            let victim = *trial.compute_nodes().choose(&mut rand::rng()).unwrap();
            fault.strike(&mut trial, victim, &recording);
            let goal = overtaken.load(SeqCst) + 100;
            until("writes overtake readers", || overtaken.load(SeqCst) > goal);
        }
    });
    println!("{overtaken:?} long values were replaced while they were being read");
    trial.settle();
    trial.judge(recording);
    for (key, versions) in versions.iter().enumerate() {
        let Reply::Bulk(bytes) = trial.call(&["GET", &key.to_string()]) else { panic!("{key} was lost") };
        let version = u64::from_le_bytes(*bytes.first_chunk().unwrap());
        assert!(version >= versions.known.load(SeqCst) && bytes == value(key, version), "{key} is wrong");
    }
}

/// The caches hold next to nothing and the pool is far away, so loads and writes of one key often overlap.
#[test]
fn uncached_keys_stay_linearizable_while_many_clients_write_them() {
    let mut trial = Trial::start(3, |config| {
        (config.cache_bytes, config.cuttable_links) = (64 << 10, true);
        config.memory_flags = ["--delay", "3ms"].map(String::from).into();
    });
    trial.settle();
    let recording = trial.record(|options| {
        options.roles.extend([Role::Follower; 34]);
        options.largest_value = 40_000;
    });
    for fault in Fault::shuffled(1) {
        await_service(&recording);
        let victim = *trial.compute_nodes().choose(&mut rand::rng()).unwrap();
        fault.strike(&mut trial, victim, &recording);
        await_service(&recording);
    }
    trial.settle();
    trial.judge(recording);
}
