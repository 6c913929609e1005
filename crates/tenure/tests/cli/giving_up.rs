//! `tenure repair --lost` after a power cut, when no owner has looked at the disks that came back.

use std::fs;
use std::process::Command;

use tempfile::TempDir;
use tenure_fleet::NodeId::{Compute, Memory};
use tenure_fleet::{Config, Fleet};

use crate::support::{BINARY, Tenure, check_keys, eventually, fails, succeeds, write_keys};

/// Returns the value of every key. Memory node 1 stays down, and 0 comes back on a snapshot if `is_old`.
fn cut_power(directory: &TempDir, is_old: bool) -> (Fleet, String) {
    let config = Config {
        compute_nodes: 1,
        memory_bytes: 16 << 20,
        init_flags: ["--partitions", "4", "--segment-size", "32KiB"].map(Into::into).into(),
        ..Config::new(BINARY, directory.path())
    };
    let mut fleet = Fleet::start(config).unwrap();
    let (node, disk) = (fleet.address(Compute(0)).unwrap(), fleet.data_directory(Memory(0)));
    let snapshot = directory.path().join("snapshot");
    write_keys(node, "old");
    fleet.kill(Memory(0)).unwrap();
    assert!(Command::new("cp").arg("-r").args([&disk, &snapshot]).status().unwrap().success());
    fleet.restart(Memory(0)).unwrap();
    succeeds(&format!("repair --pool {}", fleet.pool()));
    let value = "new".repeat(5000);
    (0..5).for_each(|_| write_keys(node, &value));
    succeeds(&format!("repair --pool {}", fleet.pool()));

    fleet.ids().for_each(|node| fleet.kill(node).unwrap());
    if is_old {
        fs::remove_dir_all(&disk).and_then(|()| fs::rename(snapshot, disk)).unwrap();
    }
    for node in [Memory(0), Memory(2)] {
        fleet.restart(node).unwrap();
        eventually("it to listen", || std::net::TcpStream::connect(fleet.address(node).unwrap()).ok());
    }
    (fleet, value)
}

#[test]
fn a_disk_is_not_given_up_if_its_partner_came_back_on_a_snapshot_that_lacks_data() {
    let directory = TempDir::new().unwrap();
    let (mut fleet, value) = cut_power(&directory, true);
    fails(&format!("repair --lost 1 --wait 1ms --pool {}", fleet.pool()), "nothing was changed");
    [Memory(1), Compute(0)].into_iter().for_each(|node| fleet.restart(node).unwrap());
    check_keys(fleet.address(Compute(0)).unwrap(), &value);
}

#[test]
fn a_disk_is_given_up_if_its_partner_has_only_restarted() {
    let directory = TempDir::new().unwrap();
    let (mut fleet, value) = cut_power(&directory, false);
    let repair = Tenure::start(&format!("repair --lost 1 --wait 1ms --pool {}", fleet.pool()));
    repair.expect("is lost");
    fleet.restart(Compute(0)).unwrap();
    check_keys(fleet.address(Compute(0)).unwrap(), &value);
}
