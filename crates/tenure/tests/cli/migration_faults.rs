//! Disks that are lost during a migration, and disks and compute nodes that missed one.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use tempfile::TempDir;
use tenure_fleet::NodeId::{Compute, Memory};
use tenure_fleet::{Client, Config, Fleet, NodeId, Reply};

use crate::migrations::migrate_until;
use crate::support::{
    BINARY, KEYS, Tenure, call, check_keys, eventually, fails, port, read_keys, succeeds, write_keys,
};
use crate::upgrades::{fixtures, unpack};

struct Site {
    fleet: Fleet,
    directory: TempDir,
}

impl Site {
    /// One copy, in which every key is "old".
    fn start(memory_nodes: usize) -> Site {
        let directory = TempDir::new().unwrap();
        let config = Config {
            copies: Some(1),
            compute_nodes: 1,
            memory_nodes,
            memory_bytes: 16 << 20,
            ..Config::new(BINARY, directory.path())
        };
        let fleet = Fleet::start(config).unwrap();
        write_keys(fleet.address(Compute(0)).unwrap(), "old");
        Site { fleet, directory }
    }

    /// Two copies, in which every key is "new". Memory node 1, or the only founder, has a snapshot from when there were `founders`.
    fn migrated(founders: usize) -> Site {
        let mut site = Site::start(founders);
        site.fleet.kill(Compute(0)).unwrap();
        site.take_snapshot(Memory(1.min(founders - 1)));
        for _ in founders..3 {
            let added = site.fleet.add_memory().and_then(|node| site.fleet.address(node)).unwrap();
            site.fleet.wait_until_ready().unwrap();
            site.run(&format!("add-memory --address {added}"));
        }
        site.run("migrate --copies 2");
        site.fleet.restart(Compute(0)).unwrap();
        site.run("repair");
        write_keys(site.fleet.address(Compute(0)).unwrap(), "new");
        site
    }

    fn run(&self, command: &str) -> String {
        succeeds(&format!("{command} --pool {}", self.fleet.pool()))
    }

    fn take_snapshot(&mut self, node: NodeId) {
        self.fleet.kill(node).unwrap();
        let (disk, snapshot) = (self.fleet.data_directory(node), self.directory.path().join("snapshot"));
        assert!(Command::new("cp").arg("-r").args([disk, snapshot]).status().unwrap().success());
        self.fleet.restart(node).unwrap();
    }

    fn restore_snapshot(&mut self, node: NodeId) {
        self.fleet.kill(node).unwrap();
        let disk = self.fleet.data_directory(node);
        fs::remove_dir_all(&disk).unwrap();
        fs::rename(self.directory.path().join("snapshot"), disk).unwrap();
        self.fleet.restart(node).unwrap();
    }

    fn expect_log(&self, node: NodeId, text: &str) {
        eventually(text, || {
            fs::read_to_string(self.fleet.log_path(node)).unwrap().contains(text).then_some(())
        });
    }
}

#[test]
fn a_disk_from_before_a_migration_is_not_served_though_it_is_the_first_up_and_the_only_one_named() {
    for founders in [2, 3] {
        let (mut site, port) = (Site::migrated(founders), port());
        [Compute(0), Memory(0), Memory(2)].into_iter().for_each(|node| site.fleet.kill(node).unwrap());
        site.restore_snapshot(Memory(1));
        let old = site.fleet.address(Memory(1)).unwrap();
        let early = Tenure::start(&format!("compute --listen {} --pool {old}", port.address));
        eventually("the node to decide", || {
            assert!(!early.output().contains("serving"));
            early.output().contains("a second memory node").then_some(())
        });
        [Memory(0), Memory(2)].into_iter().for_each(|node| site.fleet.restart(node).unwrap());
        early.expect("serving");
        site.run("repair");
        check_keys(port.address, "new");
    }
}

#[test]
fn a_disk_from_before_a_migration_stops_nothing_and_is_repaired() {
    let mut site = Site::migrated(3);
    site.restore_snapshot(Memory(1));
    site.expect_log(Compute(0), "is refused");
    let joiner = site.fleet.add_compute().and_then(|node| site.fleet.address(node)).unwrap();
    check_keys(joiner, "new");
    assert!(site.run("status").contains("from before"));
    site.run("repair");
    assert!(site.run("check").contains("sound"));
    site.fleet.kill(Memory(0)).unwrap();
    check_keys(joiner, "new");
}

#[test]
fn a_compute_node_that_slept_through_a_migration_stops() {
    let mut site = Site::start(3);
    site.fleet.freeze(Compute(0)).unwrap();
    site.run("migrate --copies 2");
    site.fleet.thaw(Compute(0)).unwrap();
    site.expect_log(Compute(0), "has been migrated");
    assert!(!site.fleet.wait_for_exit(Compute(0)).unwrap().success());
    site.fleet.restart(Compute(0)).unwrap();
    check_keys(site.fleet.address(Compute(0)).unwrap(), "old");
}

#[test]
fn a_compute_node_that_slept_through_a_migration_does_not_serve_a_disk_from_before_it() {
    let mut site = Site::start(3);
    site.fleet.freeze(Compute(0)).unwrap();
    site.take_snapshot(Memory(1));
    site.run("migrate --copies 2");
    let heir = site.fleet.add_compute().unwrap();
    write_keys(site.fleet.address(heir).unwrap(), "new");
    [heir, Memory(0), Memory(2)].into_iter().for_each(|node| site.fleet.kill(node).unwrap());
    site.restore_snapshot(Memory(1));
    site.fleet.thaw(Compute(0)).unwrap();
    let sleeper = site.fleet.address(Compute(0)).unwrap();
    let get =
        |key: u32| Client::connect(sleeper).and_then(|mut client| client.call(&["GET", &key.to_string()]));
    eventually("the old disk to be named as unconfirmed", || {
        let replies = std::thread::scope(|scope| {
            let asked = Vec::from_iter(KEYS.map(|key| scope.spawn(move || get(key))));
            Vec::from_iter(asked.into_iter().filter_map(|asked| asked.join().unwrap().ok()))
        });
        assert!(!replies.contains(&Reply::Bulk("old".into())));
        format!("{replies:?}").contains("a second memory node").then_some(())
    });
}

#[test]
fn a_pool_whose_partitions_would_not_fit_twice_keeps_one_copy() {
    let nodes = [(); 3].map(|()| tenure_memory::testing::TestNode::start(24 << 20));
    let pool = format!("--pool {}", nodes.each_ref().map(|node| node.address()).join(","));
    succeeds(&format!("init --copies 1 --partitions 256 --segment-size 32KiB {pool}"));
    fails(&format!("migrate --copies 2 {pool}"), "nothing was changed");
    assert!(succeeds(&format!("migrate {pool}")).contains("keeps one copy"));
}

#[test]
fn a_disk_that_is_lost_during_a_migration_costs_only_its_own_keys() {
    for (trial, wakings) in (10..).step_by(12).enumerate() {
        let (mut site, lost) = (Site::start(4), trial % 4);
        let node = site.fleet.address(Compute(0)).unwrap();
        let is_lost = |key: u32| quarter_of(node, &key.to_string()) == lost;
        let expected = KEYS.map(|key| (!is_lost(key)).then(|| Reply::Bulk("old".into())));
        let expected = Vec::from_iter(expected);
        site.fleet.kill(Compute(0)).unwrap();
        let has_finished = migrate_until(site.fleet.pool().split(',').map(Into::into).collect(), 2, wakings);
        site.fleet.kill(Memory(lost)).unwrap();
        fs::remove_dir_all(site.fleet.data_directory(Memory(lost))).unwrap();
        site.fleet.restart(Memory(lost)).unwrap();
        site.fleet.wait_until_ready().unwrap();

        fails(&format!("migrate --copies 2 --pool {}", site.fleet.pool()), "is empty");
        site.run(&format!("accept-loss --member {lost}"));
        site.run("migrate --copies 2");
        site.fleet.restart(Compute(0)).unwrap();
        let found = read_keys(node).into_iter().map(|reply| (reply != Reply::Nil).then_some(reply));
        assert_eq!(Vec::from_iter(found), expected, "after {wakings} wakings");
        site.run("repair");
        assert!(site.run("check").contains("sound"));
        if has_finished {
            break;
        }
    }
}

/// Nothing records the later writes: see `journal/bugs/K06-rollbacks-that-nobody-saw.md`.
#[test]
#[should_panic(expected = "an old disk was served")]
fn a_rollback_that_outlives_every_witness_is_not_served() {
    let mut site = Site::start(1);
    let node = site.fleet.address(Compute(0)).unwrap();
    site.take_snapshot(Memory(0));
    write_keys(node, "new");
    site.fleet.kill(Compute(0)).unwrap();
    site.restore_snapshot(Memory(0));
    site.fleet.restart(Compute(0)).unwrap();
    assert!(!read_keys(node).contains(&Reply::Bulk("old".into())), "an old disk was served");
}

/// Format 1 dealt the roots round the members, so a partition's seat need not be where its root and data are.
#[test]
fn a_root_of_format_1_survives_the_loss_of_the_disk_that_was_to_have_its_seat() {
    let directory = unpack(&fixtures("releases").min().unwrap());
    fs::remove_dir_all(directory.path().join(Memory(0).to_string())).unwrap();
    let config = Config {
        memory_nodes: 2,
        compute_nodes: 0,
        memory_bytes: 2 << 20,
        ..Config::new(BINARY, directory.path())
    };
    let mut site = Site { fleet: Fleet::start(config).unwrap(), directory };
    site.run(&format!("accept-loss --member 0 --address {}", site.fleet.address(Memory(0)).unwrap()));
    let node = site.fleet.add_compute().and_then(|node| site.fleet.address(node)).unwrap();
    let expected = fs::read_to_string(site.directory.path().join("expected")).unwrap();
    let strings = expected.lines().filter_map(|line| line.strip_prefix("GET ")?.split_once('\t'));
    let kept = Vec::from_iter(strings.filter(|(key, _)| quarter_of(node, key) % 2 == 1));
    assert!(kept.len() > 100);
    for (key, value) in kept {
        assert_eq!(call(node, &["GET", key]), Reply::Bulk(value.into()), "{key}");
    }
    assert!(site.run("check").contains("sound"));
}

/// Of the slots.
fn quarter_of(node: SocketAddr, key: &str) -> usize {
    match call(node, &["CLUSTER", "KEYSLOT", key]) {
        Reply::Integer(slot) => slot as usize / 4096,
        other => panic!("{other:?}"),
    }
}

#[test]
fn segments_that_are_partly_filled_count_against_the_room_for_two_copies() {
    let directory = TempDir::new().unwrap();
    let config = Config {
        copies: Some(1),
        compute_nodes: 1,
        memory_bytes: 8 << 20,
        init_flags: ["--partitions", "32", "--segment-size", "32KiB"].map(Into::into).into(),
        ..Config::new(BINARY, directory.path())
    };
    let mut fleet = Fleet::start(config).unwrap();
    let (node, value) = (fleet.address(Compute(0)).unwrap(), "x".repeat(20_000));
    for key in 0..300 {
        assert_eq!(call(node, &["SET", &key.to_string(), &value]), Reply::Status("OK".into()));
    }
    fleet.kill(Compute(0)).unwrap();
    fails(&format!("migrate --copies 2 --pool {}", fleet.pool()), "has room for two copies of");
}
