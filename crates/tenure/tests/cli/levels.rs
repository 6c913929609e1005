//! Upgrades between releases that differ in level. The later one is this build, told to pretend.

use std::rc::Rc;

use rustix::process::Signal;
use tempfile::TempDir;
use tenure_fleet::{Client, ClientOptions, Config, Fleet, Port, Reply};
use tenure_host::os::block_on;
use tenure_pool::{Level, MemberId, Pool, newest_level};
use tenure_verbs::{Link, Secrets};

use crate::load::Load;
use crate::support::{BINARY, Tenure, check_keys, eventually, fails, port, succeeds, write_keys};

const TOO_NEW: &str = "use a later release";

struct Site {
    nodes: Vec<(Port, Tenure)>,
    fleet: Fleet,
    _directory: TempDir,
}

impl Site {
    fn start(compute_nodes: usize) -> Site {
        let directory = TempDir::new().unwrap();
        let config =
            Config { compute_nodes: 0, memory_bytes: 32 << 20, ..Config::new(BINARY, directory.path()) };
        let mut site =
            Site { nodes: Vec::new(), fleet: Fleet::start(config).unwrap(), _directory: directory };
        (0..compute_nodes).for_each(|_| site.add(newest_level()));
        site
    }

    fn run(&self, level: Level, command: &str) -> Tenure {
        Tenure::start_with(&format!("{command} --pool {}", self.fleet.pool()), |command| {
            command.env("TENURE_PRETEND_LEVEL", level.to_string());
        })
    }

    fn output(&self, level: Level, command: &str) -> (bool, String) {
        let mut process = self.run(level, command);
        (process.wait().success(), process.output())
    }

    fn serve(&self, level: Level, port: &Port) -> Tenure {
        let node = self.run(level, &format!("compute --listen {}", port.address));
        node.expect("serving");
        eventually("a whole cluster", || {
            self.output(level, "status --json").1.contains(r#""ok": true"#).then_some(())
        });
        node
    }

    fn add(&mut self, level: Level) {
        let port = port();
        let node = self.serve(level, &port);
        self.nodes.push((port, node));
    }

    fn replace(&mut self, number: usize, level: Level) {
        let (port, mut old) = self.nodes.remove(number);
        old.signal(Signal::TERM);
        assert!(old.wait().success());
        let new = self.serve(level, &port);
        self.nodes.insert(number, (port, new));
    }

    /// Returns what reads the version of every partition's seat on the first member, whatever the level is by then.
    fn seat_versions(&self) -> impl Fn() -> Vec<Level> + use<> {
        let addresses = Vec::from_iter(self.fleet.pool().split(',').map(String::from));
        let first = addresses[0].clone();
        let locate = async move {
            let (pool, member) = (Pool::open_now(&addresses, &Secrets::none()).await.unwrap(), MemberId(0));
            pool.link(member, tenure_pool::Lane::Request).await.unwrap();
            Vec::from_iter(pool.seated_on(member).into_iter().map(|id| pool.seat_address(member, id)))
        };
        let seats = block_on(locate).unwrap();
        move || {
            let (first, seats) = (first.clone(), seats.clone());
            let read = async move {
                let link = Link::connect(&first, &Secrets::none(), Rc::default()).await.unwrap();
                let reads = seats.iter().map(|seat| link.read(seat + 16, 1));
                futures_util::future::try_join_all(reads).await.unwrap().concat()
            };
            block_on(read).unwrap()
        }
    }
}

#[test]
fn a_fleet_is_rolled_forward_and_back_and_raised_under_load() {
    let (mut site, old, new) = (Site::start(3), newest_level(), newest_level() + 1);
    let seat_versions = site.seat_versions();
    let load =
        Load::start(site.nodes.iter().map(|(port, _)| port.address).collect(), ClientOptions::default());
    for (number, level) in [(0, new), (1, new), (2, new), (0, old)] {
        load.see_progress();
        site.replace(number, level);
    }
    let (has_passed, said) = site.output(new, "migrate");
    assert!(!has_passed && said.contains(&format!("level {new}: {}.", site.nodes[0].0.address)), "{said}");
    assert!(seat_versions().iter().all(|&version| version == old));

    site.replace(0, new);
    assert!(site.output(new, "migrate").1.contains(&format!("Migrated the pool: level {new}")));
    eventually("every root to be raised", || {
        seat_versions().iter().all(|&version| version == new).then_some(())
    });
    load.finish();
    assert!(site.output(new, "migrate").1.contains("needs no migration"));
    assert!(site.output(new, "check").1.contains("sound"));

    let compute = format!("compute --listen {}", port().address);
    for command in [&compute, "status", "check", "repair", "migrate", "accept-loss --member 0"] {
        fails(&format!("{command} --pool {}", site.fleet.pool()), TOO_NEW);
    }
}

#[test]
fn a_node_that_slept_through_a_raise_stops_and_harms_nothing() {
    let (site, new, port) = (Site::start(1), newest_level() + 1, port());
    let (seat_versions, Site { nodes, .. }) = (site.seat_versions(), &site);
    let (sleeper_port, sleeper) = &nodes[0];
    write_keys(sleeper_port.address, "old");
    let mut client = Client::connect(sleeper_port.address).unwrap();
    sleeper.signal(Signal::STOP);
    let (has_passed, said) = site.output(new, "migrate");
    assert!(!has_passed && said.contains(&format!("level {new}: {}.", sleeper_port.address)), "{said}");
    let heir = site.run(new, &format!("compute --listen {}", port.address));
    eventually("the sleeper to be found dead", || site.output(new, "migrate").0.then_some(()));
    write_keys(port.address, "new");
    eventually("every root to be raised", || {
        seat_versions().iter().all(|&version| version == new).then_some(())
    });
    drop(heir);

    sleeper.signal(Signal::CONT);
    let answer = client.call(&["SET", "1", "late", "GET"]);
    assert!(matches!(answer, Err(_) | Ok(Reply::Error(_))), "{answer:?}");
    sleeper.expect(TOO_NEW);
    assert!(!sleeper.output().contains("damaged"));
    let _heir = site.run(new, &format!("compute --listen {}", port.address));
    check_keys(port.address, "new");
    assert!(site.output(new, "check").1.contains("sound"));
}

#[test]
fn a_later_release_leaves_a_pool_at_its_level_until_it_is_told_to_raise_it() {
    let (mut site, new) = (Site::start(0), newest_level() + 1);
    site.add(new);
    write_keys(site.nodes[0].0.address, "new");
    assert!(site.output(new, "repair").0);
    site.nodes.clear();
    site.add(newest_level());
    check_keys(site.nodes[0].0.address, "new");
    assert!(succeeds(&format!("check --pool {}", site.fleet.pool())).contains("sound"));
}

#[test]
fn a_pool_is_raised_after_a_crash_of_its_fleet_and_beside_an_address_that_is_no_members() {
    let (mut site, new, unused) = (Site::start(1), newest_level() + 1, port());
    let (_port, mut node) = site.nodes.remove(0);
    node.signal(Signal::KILL);
    node.wait();
    let mut migration =
        Tenure::start_with(&format!("migrate --pool {},{}", unused.address, site.fleet.pool()), |command| {
            command.env("TENURE_PRETEND_LEVEL", new.to_string());
        });
    assert!(migration.wait().success(), "{}", migration.output());
    assert!(migration.output().contains(&format!("Migrated the pool: level {new}")));
}
