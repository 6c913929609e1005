//! Replacing a cluster's processes, and meeting other releases.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fs, thread};

use tempfile::TempDir;
use tenure_fleet::NodeId::{Compute, Memory};
use tenure_fleet::{Client, ClientOptions, Config, Fleet, Gateway, Reply};
use tenure_host::os::block_on;
use tenure_pool::checksum;
use tenure_verbs::{Link, Secrets};

use crate::load::Load;
use crate::support::{
    BINARY, Tenure, call, check_keys, eventually, fails, fleet, port, succeeds, write_keys,
};

#[test]
fn a_rolling_restart_of_every_node_under_load_loses_nothing() {
    let directory = TempDir::new().unwrap();
    let mut fleet = fleet(directory.path());
    fleet.add_compute().unwrap();
    fleet.wait_until_ready().unwrap();
    let load = Load::start(fleet.compute_addresses(), ClientOptions::default());
    for node in fleet.ids() {
        load.see_progress();
        fleet.terminate(node).unwrap();
        assert!(fleet.wait_for_exit(node).unwrap().success(), "{node} did not stop cleanly");
        fleet.restart(node).unwrap();
        fleet.wait_until_ready().unwrap();
    }
    load.finish();
    assert!(succeeds(&format!("check --pool {}", fleet.pool())).contains("sound"));
}

#[test]
fn nodes_of_another_version_are_refused_by_name() {
    let hello_from_the_future = [&b"TNRverbs"[..], &99u32.to_le_bytes(), &[0; 16]].concat();
    let directory = TempDir::new().unwrap();
    let fleet = fleet(directory.path());

    let mut future_client = TcpStream::connect(fleet.address(Memory(0)).unwrap()).unwrap();
    future_client.write_all(&hello_from_the_future).unwrap();
    let log = || fs::read_to_string(fleet.log_path(Memory(0))).unwrap();
    eventually("the memory node's complaint", || log().contains("speaks version 99").then_some(()));

    let mut future_peer = Client::connect(fleet.address(Compute(0)).unwrap()).unwrap();
    let refusal = future_peer.call(&["TENURE.PEER", "99", "0123456789abcdef"]).unwrap();
    assert!(matches!(&refusal, Reply::Error(text) if text.contains("another version")), "{refusal:?}");

    let future_memory_node = TcpListener::bind("127.0.0.1:0").unwrap();
    let pool = future_memory_node.local_addr().unwrap();
    thread::spawn(move || {
        for mut stream in future_memory_node.incoming().flatten() {
            stream.write_all(&hello_from_the_future).and_then(|()| stream.read_to_end(&mut Vec::new())).ok();
        }
    });
    let port = port();
    let compute = format!("compute --listen {}", port.address);
    for command in [&compute, "init", "status"] {
        fails(&format!("{command} --pool {pool}"), "speaks version 99");
    }
}

pub fn fixtures(kind: &str) -> impl Iterator<Item = PathBuf> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(kind);
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path())
}

pub fn unpack(fixture: &Path) -> TempDir {
    let directory = TempDir::new().unwrap();
    assert!(Command::new("tar").arg("-xzf").arg(fixture).current_dir(&directory).status().unwrap().success());
    directory
}

/// Has each disk of a fixture record the ports that they have now, as its own release's `move-memory` would.
pub fn record_addresses(addresses: Vec<String>) {
    const ENTRY_BYTES: u32 = 256;
    let record = async |link: &Link, (member, address): (u64, &String)| {
        let place = 256 + member * u64::from(ENTRY_BYTES);
        let mut entry = link.read(place, ENTRY_BYTES).await.unwrap().to_vec();
        let (fields, sum) = entry.split_last_chunk_mut().unwrap();
        assert_eq!(*sum, checksum(fields).to_le_bytes());
        // Its revision, the address's length, and the address.
        fields[44] += 1;
        fields[50] = address.len() as u8;
        fields[52..80].fill(0);
        fields[52..][..address.len()].copy_from_slice(address.as_bytes());
        *sum = checksum(fields).to_le_bytes();
        link.write(place, ENTRY_BYTES, entry.into()).await.unwrap();
    };
    for disk in &addresses {
        eventually("a memory node to answer", || {
            let (disk, addresses) = (disk.clone(), addresses.clone());
            let record_all = async move {
                let link = Link::connect(&disk, &Secrets::none(), Default::default()).await.ok()?;
                for member in (0..).zip(&addresses) {
                    record(&link, member).await;
                }
                Some(())
            };
            block_on(record_all).unwrap()
        });
    }
}

fn flatten(reply: Reply) -> String {
    match reply {
        Reply::Bulk(bytes) => String::from_utf8(bytes).unwrap(),
        Reply::Integer(number) => number.to_string(),
        Reply::Status(text) => text,
        Reply::Array(parts) => Vec::from_iter(parts.into_iter().map(flatten)).join(" "),
        other => format!("{other:?}"),
    }
}

/// A fixture's `expected` has a command on each line and, after a tab, its reply. Those from a `SELECT` on are left out.
#[track_caller]
pub fn check_expected(seed: SocketAddr, fixture: &TempDir) {
    let expected = fs::read_to_string(fixture.path().join("expected")).unwrap();
    assert!(expected.lines().count() > 400);
    let lines = expected.lines().take_while(|line| !line.starts_with("SELECT"));
    for (command, wanted) in lines.map(|line| line.split_once('\t').unwrap()) {
        assert_eq!(flatten(call(seed, &Vec::from_iter(command.split(' ')))), wanted, "{command}");
    }
}

/// With those of other databases, which take a gateway.
#[track_caller]
fn check_all_expected(fleet: &mut Fleet, fixture: &TempDir) {
    check_expected(fleet.address(Compute(0)).unwrap(), fixture);
    let expected = fs::read_to_string(fixture.path().join("expected")).unwrap();
    let Some(start) = expected.find("SELECT") else { return };
    let gateway = Gateway::start(fleet, port(), &[], &ClientOptions::default()).unwrap();
    let mut client = Client::connect(gateway.address()).unwrap();
    for (command, wanted) in expected[start..].lines().map(|line| line.split_once('\t').unwrap()) {
        assert_eq!(flatten(client.call(&Vec::from_iter(command.split(' '))).unwrap()), wanted, "{command}");
    }
}

fn expect_advice_to_migrate(old: &Fleet) {
    let (spare, port) = (format!("--address {}", old.address(Memory(0)).unwrap()), port());
    let (compute, add, moved) = (
        format!("compute --listen {}", port.address),
        format!("add-memory {spare}"),
        format!("move-memory {spare}"),
    );
    let init = format!("init --copies {}", if old.ids().count() < 3 { 1 } else { 2 });
    for command in [&compute, &add, &moved, &init, "status", "check", "repair", "accept-loss --member 0"] {
        fails(&format!("{command} --pool {}", old.pool()), "stop the compute nodes and run `tenure migrate`");
    }
    if old.ids().count() < 3 {
        fails(&format!("migrate --copies 2 --pool {}", old.pool()), "need three memory nodes");
    }
}

/// `scripts/write-release-fixture.sh` adds a release.
#[test]
fn the_pools_and_backups_of_all_releases_open_after_a_migration() {
    for release in fixtures("releases") {
        let directory = unpack(&release);
        let config = Config {
            memory_nodes: (0..)
                .take_while(|node| directory.path().join(format!("memory-{node}")).exists())
                .count(),
            compute_nodes: 0,
            memory_bytes: 2 << 20,
            ..Config::new(BINARY, directory.path())
        };
        let mut old = Fleet::start(config).unwrap();
        let has_levels = release.file_name().unwrap() >= "0.4";
        if has_levels {
            old.add_compute().unwrap();
            check_all_expected(&mut old, &directory);
        } else {
            expect_advice_to_migrate(&old);
        }
        succeeds(&format!("migrate --pool {}", old.pool()));
        old.add_compute().unwrap();
        check_all_expected(&mut old, &directory);
        write_keys(old.address(Compute(0)).unwrap(), "added later");
        check_keys(old.address(Compute(0)).unwrap(), "added later");
        if succeeds(&format!("status --pool {}", old.pool())).contains("Two copies") {
            let status = || Tenure::start(&format!("status --json --pool {}", old.pool()));
            has_levels.then(|| status().expect("\"repair_after_seconds\": 600"));
            // A repair must not hide damage: before it, only second copies may be missing.
            let mut check = Tenure::start(&format!("check --pool {}", old.pool()));
            assert!(check.wait().success() || check.output().contains("Every key can be read"));
            succeeds(&format!("repair --pool {}", old.pool()));
        }
        assert!(succeeds(&format!("check --pool {}", old.pool())).contains("sound"));

        let (mut new, backup) = (fleet(directory.path().join("restored")), directory.path().join("backup"));
        succeeds(&format!("restore {} --cluster {}", backup.display(), new.address(Compute(0)).unwrap()));
        check_all_expected(&mut new, &directory);
    }
}
