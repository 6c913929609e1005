//! Whether everything really has two copies: sound ones, on different hosts and in different zones.
//!
//! Each loopback address is a host.

mod machines;
mod moves;
mod orders;
mod site;
mod unattended;
mod zones;

use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::ops::Range;
use std::process::Command;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;
use tempfile::TempDir;
use tenure_fleet::{Client, Port, Reply};
use tenure_host::os::block_on;
use tenure_partition::found_member;
use tenure_pool::{Lane, MemberId, Options, Pool, checksum};
use tenure_verbs::{Link, Secrets};

use self::site::{Site, first_value, value_of};
use crate::support::{BINARY, Tenure, call, eventually, fails, port, succeeds};

const VALUE_BYTES: usize = 4000;
const SAFE: &str = "safe_to_stop_a_memory_node";

#[test]
fn check_reports_damage_in_one_copy_and_repair_replaces_it() {
    let mut site = Site::new(&[1; 3], 32, "");
    site.write(0..1500);
    site.await_status(SAFE);
    succeeds(&site.line("repair"));
    site.damage_values(0);
    fails(&site.line("check"), "Memory node 0 has");
    succeeds(&site.line("repair"));
    assert!(succeeds(&site.line("check")).contains("The pool is sound"));
    site.read_without(&[1], 0..1500);
    site.read_without(&[2], 0..1500);
}

#[test]
fn repair_frees_segments_whose_headers_are_damaged() {
    let site = Site::new(&[1; 3], 32, "");
    site.write(0..500);
    site.await_status(SAFE);
    site.damage(1, |index, bytes| {
        Vec::from_iter((index % 100 == 0 || first_value(bytes).is_some()).then_some(3))
    });
    fails(&site.line("check"), "is invalid");
    succeeds(&site.line("repair"));
    succeeds(&site.line("check"));
    site.read(0..500);
}

#[test]
fn one_repair_frees_damaged_headers_on_a_disk_whose_own_records_it_must_mend_first() {
    let mut site = Site::new(&[1, 2, 3], 32, "");
    site.write(0..500);
    site.await_status(SAFE);
    site.damage(1, |index, _| Vec::from_iter((index % 100 == 99).then_some(3)));
    let mut check = Tenure::start(&site.line("check"));
    assert!(!check.wait().success());
    let address = site.memory[1].address.to_string();
    let spoil_superblock = async move {
        let link = Link::connect(&address, &Secrets::default(), Rc::default()).await.unwrap();
        link.write(60, 1, vec![!link.read(60, 1).await.unwrap()[0]].into()).await.unwrap();
    };
    block_on(spoil_superblock).unwrap();
    site.start(1);
    succeeds(&site.line("repair"));
    succeeds(&site.line("check"));
    assert!(!check.output().contains("accept-loss"));
}

/// Reading it takes over 30 s, in which nothing that `repair` sees changes.
#[test]
fn repair_waits_for_a_partition_that_is_slow_to_read() {
    let mut site = Site::new(&[1, 2, 3], 64, "");
    for key in 0..210 {
        let reply = call(site.port.address, &["SET", &format!("{{tag}}{key}"), &"x".repeat(120_000)]);
        assert_eq!(reply, Reply::Status("OK".into()));
    }
    site.flags = "--bandwidth 6Mbit";
    for member in 0..3 {
        site.await_status(SAFE);
        site.start(member);
    }
    site.await_status(SAFE);
    let mut repair = Command::new(BINARY);
    let (began, repair) = (Instant::now(), repair.args(site.line("repair").split(' ')).output().unwrap());
    assert!(repair.status.success(), "{}", String::from_utf8_lossy(&repair.stderr));
    assert!(began.elapsed() > Duration::from_secs(32), "the reading was too quick to show anything");
}

#[test]
fn check_fails_while_a_memory_node_is_away_or_empty() {
    let mut site = Site::new(&[1; 3], 32, "");
    site.write(0..100);
    site.await_status(SAFE);
    site.stop(&[1]);
    fails(&site.line("check"), "Every key can be read");
    site.memory[1].directory = TempDir::new().unwrap();
    site.start(1);
    fails(&site.line("check"), "its disk is empty");
    succeeds(&site.line("repair"));
    succeeds(&site.line("check"));
}

#[test]
fn a_bad_copy_stays_counted_when_its_partition_changes_hands() {
    let mut site = Site::new(&[1; 3], 32, "");
    site.write(0..1500);
    site.damage_values(0);
    site.restart_compute();
    site.read(0..1500);
    let counted = |site: &Site| site.status()["single_copy_bytes"].as_u64().unwrap();
    // Reads meet only the copies that they try first.
    let some = site.json("check --json")["single_copy_bytes"].as_u64().unwrap() / 4;
    let before =
        eventually("the damage to be counted", || Some(counted(&site)).filter(|&bytes| bytes > some));
    site.restart_compute();
    for _ in 0..4 {
        assert!(site.await_status("ok")["single_copy_bytes"].as_u64() >= Some(before));
    }
    succeeds(&site.line("repair"));
    assert_eq!(counted(&site), 0);
    succeeds(&site.line("check"));
}
