//! `tenure migrate`.

use std::collections::BTreeSet;
use std::fs;
use std::future::poll_fn;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::Command;
use std::task::Poll;
use std::thread;
use std::time::Duration;

use tempfile::TempDir;
use tenure_fleet::NodeId::{Compute, Memory};
use tenure_fleet::{Config, Fleet, Reply};
use tenure_host::os::block_on;
use tenure_memory::testing::TestNode;
use tenure_partition::{check, migrate};
use tenure_pool::{Lane, MemberId, MigrationOptions, Pool};
use tenure_verbs::Secrets;

use crate::support::{BINARY, Tenure, call, check_keys, fails, port, succeeds, write_keys};
use crate::upgrades::{check_expected, fixtures, record_addresses, unpack};

const TRIALS_AT_ONCE: usize = 4;

/// A pool that `scripts/write-grown-fixture.sh` wrote.
struct Grown {
    nodes: Vec<TestNode>,
    directory: TempDir,
}

impl Grown {
    fn start(fixture: &Path) -> Grown {
        let directory = unpack(fixture);
        let start = |(number, mebibytes): (usize, u64)| {
            let disk = directory.path().join(Memory(number).to_string());
            TestNode::start_with(mebibytes << 20, |config| config.dir = disk)
        };
        let pool = Grown { nodes: [1, 1, 1, 3, 3].into_iter().enumerate().map(start).collect(), directory };
        record_addresses(pool.addresses());
        pool
    }

    fn addresses(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.address().into()).collect()
    }

    fn flag(&self) -> String {
        format!("--pool {}", self.addresses().join(","))
    }

    fn migrate(&self, copies: u32, wakings: usize) -> bool {
        migrate_until(self.addresses(), copies, wakings)
    }

    /// All that `check` finds, every record having been read.
    fn contents(&self) -> String {
        let addresses = self.addresses();
        let inspect =
            async move { check(&Pool::open_now(&addresses, &Secrets::default()).await.unwrap()).await };
        let report = block_on(inspect).unwrap().unwrap();
        assert!(report.problems.is_empty() && report.absences.is_empty(), "{report:?}");
        format!("{report:?}")
    }

    /// Starts a compute node, and reads every key.
    fn serve(&self) -> Tenure {
        let port = port();
        let compute =
            Tenure::start(&format!("compute --listen {} --threads 1 {}", port.address, self.flag()));
        check_expected(port.address, &self.directory);
        compute
    }
}

/// Abandons the migration once it has been woken `wakings` times. True if it had finished by then.
pub fn migrate_until(addresses: Vec<String>, copies: u32, mut wakings: usize) -> bool {
    let secrets = Secrets::default();
    let options =
        MigrationOptions { copies: Some(copies), quiet: Duration::ZERO, ..MigrationOptions::default() };
    let run = async move {
        let mut migration = pin!(migrate(&addresses, &secrets, &options));
        poll_fn(|context| match wakings.checked_sub(1) {
            None => Poll::Ready(false),
            Some(left) => {
                wakings = left;
                migration.as_mut().poll(context).map(|outcome| outcome.unwrap().layout.copies == copies)
            }
        })
        .await
    };
    block_on(run).unwrap()
}

/// A migration is woken about 200 times, and is interrupted at one in `stride` of those. The pool is first given
/// `prior` copies, if any.
fn interrupt(fixture: &Path, prior: Option<u32>, stride: usize) {
    let trial = |wakings| {
        let pool = Grown::start(fixture);
        prior.inspect(|&copies| assert!(pool.migrate(copies, usize::MAX)));
        let has_finished = pool.migrate(2, wakings);
        assert!(pool.migrate(2, usize::MAX));
        (has_finished, pool.contents())
    };
    let ((_, whole), offset) = (trial(usize::MAX), rand::random_range(1..=stride));
    let interrupt_in_turn = |first: usize| {
        for wakings in (offset + first * stride..).step_by(TRIALS_AT_ONCE * stride) {
            let (has_finished, contents) = trial(wakings);
            assert_eq!(contents, whole, "after {wakings} wakings");
            if has_finished {
                break;
            }
        }
    };
    thread::scope(|scope| {
        (0..TRIALS_AT_ONCE).for_each(|first| _ = scope.spawn(move || interrupt_in_turn(first)))
    });
}

fn latest_grown() -> PathBuf {
    fixtures("grown").max().unwrap()
}

#[test]
fn a_migration_survives_a_crash() {
    [None, Some(1)].into_iter().for_each(|prior| interrupt(&latest_grown(), prior, 20));
}

#[test]
#[ignore = "it takes minutes"]
fn a_migration_survives_a_crash_at_every_step() {
    fixtures("grown").for_each(|fixture| interrupt(&fixture, None, 1));
    interrupt(&latest_grown(), Some(1), 1);
}

#[test]
fn a_full_pool_that_has_grown_is_migrated_by_rivals_and_then_outlives_a_memory_node() {
    for fixture in fixtures("grown") {
        let mut pool = Grown::start(&fixture);
        let rivals = [(); 3].map(|()| Tenure::start(&format!("migrate --zones a,b,c,a,b {}", pool.flag())));
        for mut rival in rivals {
            assert!(rival.wait().success() && rival.output().contains("2 copies"));
        }
        fails(&format!("migrate --copies 1 {}", pool.flag()), "have been fixed");
        pool.nodes[0].stop();
        fails(&format!("repair --lost 0 --wait 0s {}", pool.flag()), "has not been repaired");
        pool.nodes[0].restart();
        let compute = pool.serve();
        assert!(succeeds(&format!("migrate {}", pool.flag())).contains("needs no migration"));
        succeeds(&format!("repair {}", pool.flag()));
        drop(compute);
        pool.nodes[0].stop();
        pool.serve();
    }
}

#[test]
fn a_disk_that_missed_the_migration_is_not_taken_for_part_of_it() {
    let (mut pool, before) = (Grown::start(&latest_grown()), unpack(&latest_grown()));
    assert!(pool.migrate(2, usize::MAX));
    pool.nodes[1].config.dir = before.path().join(Memory(1).to_string());
    pool.nodes[1].restart();
    fails(&format!("migrate {}", pool.flag()), "old copy");
    pool.nodes.clear();
}

#[test]
fn a_damaged_root_stays_damaged_until_its_loss_is_accepted() {
    let pool = Grown::start(&latest_grown());
    let addresses = pool.addresses();
    let spoil = async move {
        let (secrets, options) = (Secrets::default(), MigrationOptions::default());
        let migration = tenure_pool::Migration::find(&addresses, &secrets, &options).await.unwrap();
        let (home, address) = migration.home(0);
        assert_eq!(home, MemberId(0));
        let link = migration.pool.link(home, Lane::Bulk).await.unwrap();
        link.write(address, 8, vec![1; 8].into()).await.unwrap();
    };
    block_on(spoil).unwrap();
    assert!(pool.migrate(2, usize::MAX));
    fails(&format!("check {}", pool.flag()), "partition 0 is damaged");
    succeeds(&format!("accept-loss --member 0 {}", pool.flag()));
    // Only the second copies are missing now.
    fails(&format!("check {}", pool.flag()), "Every key can be read");
    let port = port();
    let _compute = Tenure::start(&format!("compute --listen {} --threads 1 {}", port.address, pool.flag()));
    call(port.address, &["PING"]);
    succeeds(&format!("repair {}", pool.flag()));
    assert!(succeeds(&format!("check {}", pool.flag())).contains("sound"));
}

#[test]
fn a_pool_of_one_copy_gets_a_second_once_its_nodes_are_quiet_and_its_data_fits() {
    let directory = TempDir::new().unwrap();
    let config = Config {
        copies: Some(1),
        compute_nodes: 1,
        memory_bytes: 8 << 20,
        ..Config::new(BINARY, directory.path())
    };
    let mut fleet = Fleet::start(config).unwrap();
    let (sleeper, migrate) =
        (fleet.address(Compute(0)).unwrap(), format!("migrate --copies 2 --pool {}", fleet.pool()));
    let (filler, fillers) = ("x".repeat(100_000), (0..120).map(|number| format!("filler:{number}")));
    fillers
        .clone()
        .for_each(|key| assert_eq!(call(sleeper, &["SET", &key, &filler]), Reply::Status("OK".into())));
    fails(&migrate, "a compute node is running");
    fleet.freeze(Compute(0)).unwrap();
    fails(&migrate, "has room for two copies of");
    fleet.thaw(Compute(0)).unwrap();
    fillers.for_each(|key| assert_eq!(call(sleeper, &["DEL", &key]), Reply::Integer(1)));
    write_keys(sleeper, "before");

    fleet.freeze(Compute(0)).unwrap();
    succeeds(&migrate);
    let heir = fleet.add_compute().and_then(|node| fleet.address(node)).unwrap();
    check_keys(heir, "before");
    write_keys(heir, "after");
    // It still believes in one seat, and must neither answer nor take anything back.
    fleet.thaw(Compute(0)).unwrap();
    let answer = tenure_fleet::Client::connect(sleeper).and_then(|mut client| client.call(&["GET", "1"]));
    assert_ne!(answer.ok(), Some(Reply::Bulk("before".into())));
    fleet.kill(Compute(0)).unwrap();
    succeeds(&format!("repair --pool {}", fleet.pool()));
    fleet.kill(Memory(0)).unwrap();
    check_keys(heir, "after");
}

#[test]
fn an_earlier_format_is_migrated_without_a_disk_whose_loss_is_accepted() {
    let keys_left = |lost: usize, wakings| {
        let (mut pool, empty) = (Grown::start(&latest_grown()), TempDir::new().unwrap());
        pool.migrate(2, wakings);
        pool.nodes[lost].config.dir = empty.path().into();
        pool.nodes[lost].restart();
        let address = pool.nodes[lost].address();
        succeeds(&format!("accept-loss --member {lost} --address {address} {}", pool.flag()));
        let mut check = Tenure::start(&format!("check {}", pool.flag()));
        let is_sound = check.wait().success();
        assert!(is_sound || check.output().contains("Every key can be read"));
        pool.nodes.clear();
        check.output().split_once(" keys in checkpoints").unwrap().0.parse::<u32>().unwrap()
    };
    // Until a partition has its seats its root has one copy, which takes with it what the log put on other members.
    for (lost, wakings) in [(0, [0, 90]), (1, [60, 130]), (3, [0, 110])] {
        let afterwards = keys_left(lost, usize::MAX);
        for left in wakings.map(|wakings| keys_left(lost, wakings)) {
            println!("without member {lost}: {left} keys, and {afterwards} had it been lost afterwards");
            assert!(left >= afterwards * 2 / 3);
        }
    }
}

#[test]
fn a_disk_of_an_earlier_format_is_repaired() {
    let (mut pool, before) = (Grown::start(&latest_grown()), unpack(&latest_grown()));
    assert!(pool.migrate(2, usize::MAX));
    let compute = pool.serve();
    succeeds(&format!("repair {}", pool.flag()));
    pool.nodes[1].config.dir = before.path().join(Memory(1).to_string());
    pool.nodes[1].restart();
    succeeds(&format!("repair {}", pool.flag()));
    drop(compute);
    pool.nodes[0].stop();
    pool.serve();
    pool.nodes.clear();
}

/// A grown pool is migrated to `copies`, by way of `prior`. Member 0 then comes back on a snapshot from just after it was
/// raised.
fn with_snapshot_from_mid_migration(prior: Option<u32>, copies: u32) -> Grown {
    let mut pool = Grown::start(&latest_grown());
    prior.inspect(|&copies| assert!(pool.migrate(copies, usize::MAX)));
    let (first, secrets) = ([pool.addresses().remove(0)], Secrets::default());
    for wakings in (1..).step_by(2) {
        assert!(!pool.migrate(copies, wakings));
        let (first, secrets) = (first.clone(), secrets.clone());
        let refusal = block_on(async move { Pool::open_now(&first, &secrets).await.err() }).unwrap();
        if refusal.is_some_and(|refusal| refusal.to_string().contains("has not finished")) {
            break;
        }
    }
    let [disk, snapshot] = ["memory-0", "snapshot"].map(|name| pool.directory.path().join(name));
    pool.nodes[0].stop();
    assert!(Command::new("cp").arg("-r").args([&disk, &snapshot]).status().unwrap().success());
    pool.nodes[0].restart();
    assert!(pool.migrate(copies, usize::MAX));
    pool.nodes[0].stop();
    fs::remove_dir_all(&disk).and_then(|()| fs::rename(snapshot, disk)).unwrap();
    pool.nodes[0].restart();
    pool
}

#[test]
fn a_snapshot_from_the_start_of_a_migration_loses_nothing_though_no_repair_has_run() {
    for prior in [None, Some(1)] {
        let pool = with_snapshot_from_mid_migration(prior, 2);
        succeeds(&format!("migrate {}", pool.flag()));
        let _compute = pool.serve();
        succeeds(&format!("repair {}", pool.flag()));
        assert!(succeeds(&format!("check {}", pool.flag())).contains("sound"));
    }
}

#[test]
fn with_one_copy_the_loss_of_what_such_a_snapshot_lacks_can_be_accepted() {
    let pool = with_snapshot_from_mid_migration(None, 1);
    succeeds(&format!("accept-loss --member 0 {}", pool.flag()));
    assert!(succeeds(&format!("check {}", pool.flag())).contains("sound"));
}

/// The grown pool's latest checkpoints are all on one of its added members.
#[test]
fn between_migration_and_repair_a_lost_disk_takes_only_the_values_that_it_held() {
    let mut lost_before = BTreeSet::new();
    for lost in [0, 3, 4] {
        let (mut pool, empty, port) = (Grown::start(&latest_grown()), TempDir::new().unwrap(), port());
        succeeds(&format!("migrate {}", pool.flag()));
        assert_eq!(pool.contents().matches("stranded: 0").count(), pool.nodes.len());
        pool.nodes[lost].config.dir = empty.path().into();
        pool.nodes[lost].restart();
        let address = pool.nodes[lost].address();
        let mut accept =
            Tenure::start(&format!("accept-loss --member {lost} --address {address} {}", pool.flag()));
        assert!(accept.wait().success() || accept.output().contains("no loss to accept"));

        let _compute =
            Tenure::start(&format!("compute --listen {} --threads 1 {}", port.address, pool.flag()));
        let expected = fs::read_to_string(pool.directory.path().join("expected")).unwrap();
        let strings = expected.lines().filter_map(|line| line.strip_prefix("GET ")?.split_once('\t'));
        let (kept, gone): (Vec<_>, Vec<_>) =
            strings.partition(|&(key, value)| call(port.address, &["GET", key]) == Reply::Bulk(value.into()));
        println!("without member {lost}: {} keys are kept, and {} gone", kept.len(), gone.len());
        assert!(kept.len() > gone.len());
        let gone = BTreeSet::from_iter(gone.into_iter().map(|(key, _)| key.to_owned()));
        // A value lies on two members only if it was split where its log went on to another, once for each partition.
        assert!(gone.intersection(&lost_before).count() <= 8, "{:?}", gone.intersection(&lost_before));
        lost_before.extend(gone);
        pool.nodes.clear();
    }
}
