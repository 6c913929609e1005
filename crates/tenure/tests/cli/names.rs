//! Beyond loopback, a compute node serves only the pool that it is told to.

use std::fs;
use std::net::SocketAddr;
use std::process::Command;

use tempfile::TempDir;
use tenure_fleet::NodeId::{Compute, Memory};
use tenure_fleet::{Config, Fleet, Port};

use crate::support::{BINARY, Tenure, check_keys, eventually, fails, file, port, succeeds, write_keys};

/// Every site has the same secret.
struct Site {
    fleet: Fleet,
    secret: String,
    port: Port,
    directory: TempDir,
}

impl Site {
    fn start(memory_nodes: usize, name: Option<&str>) -> Site {
        let directory = TempDir::new().unwrap();
        let secret = format!("--secret-file={}", file(&directory, "secret", "sesame"));
        let told = Vec::from_iter(
            name.map(|name| format!("--pool-name={name}")).into_iter().chain([secret.clone()]),
        );
        let config = Config {
            memory_nodes,
            compute_nodes: 1,
            memory_bytes: 16 << 20,
            memory_flags: vec![secret.clone()],
            init_flags: told,
            compute_flags: vec![secret.clone()],
            ..Config::new(BINARY, directory.path())
        };
        let fleet = Fleet::start(config).unwrap();
        write_keys(fleet.address(Compute(0)).unwrap(), "old");
        Site { fleet, secret, port: port(), directory }
    }

    fn line(&self, command: &str) -> String {
        format!("{command} --pool {} {}", self.fleet.pool(), self.secret)
    }

    /// Of a compute node that listens beyond loopback.
    fn exposed(&self, flags: &str) -> String {
        format!(
            "compute --listen 0.0.0.0:{} --no-tls --no-password {} {flags}",
            self.port.address.port(),
            self.secret
        )
    }

    fn serves(&self, flags: &str) {
        Tenure::start(&self.exposed(flags)).expect("serving");
    }

    fn memory(&self, number: usize) -> SocketAddr {
        self.fleet.address(Memory(number)).unwrap()
    }

    fn copy_first_disk(&mut self) {
        self.fleet.kill(Memory(0)).unwrap();
        let (disk, snapshot) = (self.fleet.data_directory(Memory(0)), self.directory.path().join("snapshot"));
        assert!(Command::new("cp").arg("-r").args([disk, snapshot]).status().unwrap().success());
        self.fleet.restart(Memory(0)).unwrap();
    }

    /// Gives a pool of one member two more. Its founder's disk is copied first.
    fn grow(&mut self) {
        self.fleet.kill(Compute(0)).unwrap();
        self.copy_first_disk();
        for _ in 0..2 {
            let added = self.fleet.add_memory().and_then(|node| self.fleet.address(node)).unwrap();
            self.fleet.wait_until_ready().unwrap();
            succeeds(&self.line(&format!("add-memory --address {added}")));
        }
    }

    /// Only the founder runs afterwards, on that copy.
    fn go_back(&mut self) {
        (0..3).for_each(|node| self.fleet.kill(Memory(node)).unwrap());
        let disk = self.fleet.data_directory(Memory(0));
        fs::remove_dir_all(&disk).unwrap();
        fs::rename(self.directory.path().join("snapshot"), disk).unwrap();
        self.fleet.restart(Memory(0)).unwrap();
    }
}

#[test]
fn another_pool_with_the_same_secret_is_refused_by_its_name() {
    let site = Site::start(3, Some("billing"));
    let pool = format!("--pool {}", site.fleet.pool());
    fails(&site.exposed(&format!("{pool} --pool-name trips")), "leads to the pool billing");
    fails(&site.exposed(&pool), "leads to the pool billing");
    for command in
        ["status", "check", "repair", "accept-loss --member 0", "migrate", "migrate --rename other"]
    {
        fails(&site.line(&format!("{command} --pool-name trips")), "leads to the pool billing");
    }
    fails(&site.line("status --pool-name bill/ing"), "letters, digits");
    assert!(succeeds(&site.line("status --json")).contains(r#""pool_name": "billing""#));
    site.serves(&format!("{pool} --pool-name Billing"));
}

/// Its host names have come to lead to another pool's machines.
#[test]
fn a_pool_with_no_name_goes_by_its_addresses_until_it_is_given_one() {
    let site = Site::start(3, None);
    let alias = format!("--pool localhost:{}", site.memory(1).port());
    fails(&site.exposed(&alias), "a pool with no name");
    fails(&site.exposed(&format!("{alias} --pool-name trips")), "migrate --rename trips");
    site.serves(&format!("--pool {}", site.memory(1)));

    succeeds(&site.line("migrate --pool-name trips --rename trips"));
    site.serves(&format!("{alias} --pool-name trips"));
    check_keys(site.fleet.address(Compute(0)).unwrap(), "old");
}

#[test]
fn a_node_that_starts_before_init_serves_only_a_pool_of_its_name() {
    let nodes = [(); 3].map(|()| tenure_memory::testing::TestNode::start(16 << 20));
    let pool = format!("--pool {}", nodes.each_ref().map(|node| node.address()).join(","));
    let ports = [port(), port()];
    let [right, mut wrong] = [(&ports[0], "trips"), (&ports[1], "billing")].map(|(port, name)| {
        Tenure::start(&format!("compute --listen {} {pool} --pool-name {name}", port.address))
    });
    [&right, &wrong].into_iter().for_each(|node| node.expect("not initialised"));
    succeeds(&format!("init {pool} --pool-name trips"));
    write_keys(ports[0].address, "new");
    assert!(!wrong.wait().success() && wrong.output().contains("leads to the pool trips"));
}

#[test]
fn a_disk_from_when_a_named_pool_had_one_member_is_not_served() {
    let mut site = Site::start(1, Some("trips"));
    site.grow();
    for same_name in ["", "--rename trips"] {
        fails(&site.line(&format!("migrate --copies 2 {same_name}")), "needs a new name");
    }
    succeeds(&site.line("migrate --copies 2 --pool-name trips --rename trips-2"));
    let founder = format!("--pool {}", site.memory(0));
    fails(&site.exposed(&format!("{founder} --pool-name trips")), "leads to the pool trips-2");
    site.serves(&format!("{founder} --pool-name trips-2"));
    site.go_back();
    fails(&site.exposed(&format!("{founder} --pool-name trips-2")), "leads to the pool trips,");
}

/// No setting that serves the migrated pool serves that disk.
#[test]
fn a_disk_from_when_an_unnamed_pool_had_one_member_is_not_served() {
    let mut site = Site::start(1, None);
    site.grow();
    succeeds(&site.line("migrate --copies 2"));
    fails(&site.exposed(&format!("--pool {}", site.memory(0))), "at least two");
    let two = format!("--pool {},{}", site.memory(0), site.memory(1));
    site.serves(&two);
    site.go_back();
    let node = Tenure::start(&site.exposed(&two));
    node.expect("a second memory node");
    assert!(!node.output().contains("serving"));
}

#[test]
fn a_repair_gives_the_name_to_a_disk_from_before_a_renaming() {
    let mut site = Site::start(3, Some("trips"));
    site.copy_first_disk();
    succeeds(&site.line("migrate --rename rides"));
    site.go_back();
    (1..3).for_each(|node| site.fleet.restart(Memory(node)).unwrap());
    site.fleet.wait_until_ready().unwrap();
    succeeds(&site.line("repair"));
    site.serves(&format!("--pool {} --pool-name rides", site.memory(0)));
}

/// K9: nothing that the node is given tells the two apart. See `journal/naming-a-pool.md`.
#[test]
#[should_panic(expected = "another pool was served")]
fn an_unnamed_pool_at_the_addresses_of_another_with_its_secret_is_not_served() {
    let mut site = Site::start(1, None);
    [Compute(0), Memory(0)].into_iter().for_each(|node| site.fleet.kill(node).unwrap());
    fs::remove_dir_all(site.fleet.data_directory(Memory(0))).unwrap();
    site.fleet.restart(Memory(0)).unwrap();
    succeeds(&site.line("init --copies 1 --wait 60s"));
    let node = Tenure::start(&site.exposed(&format!("--pool {}", site.fleet.pool())));
    let has_verdict = |log: &String| log.contains("serving") || log.contains("error");
    let log = eventually("its verdict", || Some(node.output()).filter(has_verdict));
    assert!(!log.contains("serving"), "another pool was served");
}
