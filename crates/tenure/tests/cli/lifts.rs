//! The migration from format 3, which lifts each disk alone.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tenure_fleet::NodeId::Memory;
use tenure_fleet::{Config, Fleet};

use crate::migrations::migrate_until;
use crate::support::{BINARY, Tenure, eventually, fails, memory_line, port, succeeds};
use crate::upgrades::{check_expected, fixtures, record_addresses, unpack};

fn of_format_3() -> Vec<PathBuf> {
    let is_of_format_3 = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("0.3.");
    let mut found = Vec::from_iter(fixtures("releases").filter(is_of_format_3));
    found.sort();
    assert!(found.len() >= 2);
    found
}

fn start(fixture: &Path) -> (Fleet, TempDir) {
    let directory = unpack(fixture);
    let config = Config { compute_nodes: 0, memory_bytes: 2 << 20, ..Config::new(BINARY, directory.path()) };
    (Fleet::start(config).unwrap(), directory)
}

fn run(fleet: &Fleet, command: &str) -> String {
    succeeds(&format!("{command} --pool {}", fleet.pool()))
}

#[test]
fn a_lift_survives_a_crash_of_every_process_at_every_step() {
    for fixture in of_format_3() {
        for wakings in 1.. {
            let (mut fleet, directory) = start(&fixture);
            let has_finished = migrate_until(fleet.pool().split(',').map(Into::into).collect(), 2, wakings);
            (0..3).for_each(|node| {
                fleet.kill(Memory(node)).and_then(|()| fleet.restart(Memory(node))).unwrap()
            });
            run(&fleet, "migrate");
            let node = fleet.add_compute().and_then(|node| fleet.address(node)).unwrap();
            check_expected(node, &directory);
            if has_finished {
                break;
            }
        }
    }
}

/// In this fixture the last member had stopped, and its seats are suspended.
#[test]
fn a_pool_is_lifted_without_a_member_that_is_down_which_follows_later_or_is_replaced() {
    for remedy in ["migrate", "repair", "repair --lost 2"] {
        let (mut fleet, directory) = start(&of_format_3()[0]);
        record_addresses(fleet.pool().split(',').map(Into::into).collect());
        fleet.kill(Memory(2)).unwrap();
        fails(&format!("migrate --wait 0s --pool {}", fleet.pool()), "that are up have been migrated");
        let node = fleet.add_compute().and_then(|node| fleet.address(node)).unwrap();
        let (port, mut replacement) = (port(), None);
        let remedy = if remedy.contains("--lost") {
            let spare = port.address;
            replacement.replace(Tenure::start(&memory_line(spare, &directory.path().join("spare"))));
            eventually("the spare to listen", || TcpStream::connect(spare).ok());
            format!("{remedy} --address {spare}")
        } else {
            fleet.restart(Memory(2)).unwrap();
            eventually("the refusal", || {
                run(&fleet, "status").contains("missed the migration").then_some(())
            });
            remedy.into()
        };
        run(&fleet, &remedy);
        check_expected(node, &directory);
        run(&fleet, "repair");
        assert!(run(&fleet, "check").contains("sound"));
        fleet.kill(Memory(0)).unwrap();
        check_expected(node, &directory);
    }
}

#[test]
fn a_pool_is_not_lifted_while_most_members_are_down() {
    let (mut fleet, _directory) = start(&of_format_3()[1]);
    [Memory(1), Memory(2)].into_iter().for_each(|node| fleet.kill(node).unwrap());
    fails(&format!("migrate --wait 0s --pool {}", fleet.pool()), "unreachable");
    fails(&format!("status --pool {}", fleet.pool()), "in format 3");
}

/// They read a superblock only once a boot, and take a newer seat for a damaged one, which an owner overwrites.
#[test]
fn compute_nodes_of_format_3_cannot_connect() {
    let (fleet, _directory) = start(&of_format_3()[1]);
    let (mut old, mut answer) = (TcpStream::connect(fleet.address(Memory(0)).unwrap()).unwrap(), Vec::new());
    let hello = [&b"TNRverbs"[..], &1_u32.to_le_bytes(), &[0; 16]].concat();
    old.write_all(&hello).and_then(|()| old.read_to_end(&mut answer)).unwrap();
    assert_eq!(answer.len(), hello.len());
    eventually("the memory node's complaint", || {
        fs::read_to_string(fleet.log_path(Memory(0))).unwrap().contains("speaks version 1 ").then_some(())
    });
}
