//! `tenure archive` and `tenure rewind`.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use tenure_archive::Archive;
use tenure_conformance::{Connection, Family, Script, Server};
use tenure_fleet::{NodeId, Port};
use tenure_resp::Value;

use crate::{Cluster, TENURE, assert_ends};

/// For what takes a few seconds on an idle machine.
const PATIENCE: Duration = Duration::from_secs(90);

/// Killed when it is dropped.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn until<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        match attempt() {
            Some(found) => return found,
            None => assert!(began.elapsed() < PATIENCE, "waited in vain for {what}"),
        }
        sleep(Duration::from_millis(100));
    }
}

/// One that is well after every write so far, and well before the next.
pub fn quiet_second() -> u32 {
    let now = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    let second = (now() + Duration::from_millis(1300)).as_secs();
    sleep((Duration::from_secs(second) + Duration::from_millis(300)).saturating_sub(now()));
    second as u32
}

impl Cluster {
    pub fn history(&self) -> PathBuf {
        self.directory.path().join("history")
    }

    pub fn archiver(&self, flags: &[&str]) -> Running {
        Running(self.command(&[&["archive", "history"], flags].concat()).spawn().unwrap())
    }

    pub fn covered(&self) -> Vec<(u32, u32)> {
        let newest = Archive::open(self.history().to_str().unwrap()).and_then(|archive| archive.newest());
        let spans = newest.unwrap_or_default().unwrap_or_default().coverage.spans();
        spans.iter().map(|span| (span.start().0, span.end().0)).collect()
    }

    pub fn await_cover(&self, second: u32) {
        until("the archive", || self.covered().last().filter(|(_, last)| *last >= second).map(drop));
    }

    fn rewinding(&self, second: u32, pattern: &str) -> Command {
        self.command(&["rewind", "--from", "history", "--to", &second.to_string(), "--match", pattern])
    }

    fn rewind(&self, second: u32, pattern: &str) -> Output {
        self.await_cover(second);
        self.rewinding(second, pattern).output().unwrap()
    }
}

pub fn dumps(client: &mut Connection, keys: &[String]) -> Vec<Value> {
    keys.iter().map(|key| client.insist(&format!("TENURE.DUMP {key}"))).collect()
}

pub fn numbered(prefix: &str, count: usize) -> Vec<String> {
    (0..count).map(|number| format!("{prefix}:{number}")).collect()
}

pub fn set_all(client: &mut Connection, keys: &[String], value: &str) {
    keys.iter().for_each(|key| drop(client.insist(&format!("SET {key} {value}"))));
}

pub fn have(client: &mut Connection, keys: &[String], value: &str) -> bool {
    keys.iter().all(|key| client.insist(&format!("GET {key}")).as_text() == Some(value))
}

pub fn scripts_of_every_type() -> Vec<Script> {
    let sizes = Family::ALL.iter().flat_map(|&family| [6, 40, 700].map(|members| (family, members)));
    sizes.zip(0..).map(|((family, members), seed)| Script::of(family, members, seed)).collect()
}

/// Of a cluster with one partition and no archiver. Runs `write` first.
pub fn make_a_gap(client: &mut Connection, write: impl FnOnce(&mut Connection)) {
    let cursor = client.insist("TENURE.CHANGES 0 1 $ 1").as_array().unwrap()[0].as_text().unwrap().to_owned();
    write(client);
    // The pool has a quarter of this, so no hold can last.
    let large = "x".repeat(500_000);
    (0..2000).for_each(|_| drop(client.insist(&format!("SET churn {large}"))));
    assert_eq!(client.insist(&format!("TENURE.CHANGES 0 1 {cursor} 1")), Value::Null);
}

#[test]
fn every_type_comes_back_and_a_rewind_can_be_undone() {
    let cluster = Cluster::behind_a_gateway(8);
    let mut scripts = scripts_of_every_type();
    let keys = Vec::from_iter(scripts.iter().flat_map(Script::keys));
    let (mut client, mut numbered_database) = (cluster.connect(), cluster.connect());
    let mut play = |client: &mut Connection| {
        scripts.iter_mut().flat_map(|script| script.take(150)).for_each(|command| drop(client.ask(&command)));
        keys.iter().map(|key| client.ask(&["TENURE.DUMP", key]).value).collect::<Vec<_>>()
    };
    play(&mut client);
    numbered_database.say("SELECT 3");
    numbered_database.insist("SET user:ana@example.com early");
    let _archiver = cluster.archiver(&[]);
    cluster.await_cover(0);
    let good = play(&mut client);
    client.insist("SET brief value PX 5000");
    let second = quiet_second();
    let bad = play(&mut client);
    client.insist("SET brief lasting");
    numbered_database.insist("SET user:ana@example.com late");
    sleep(Duration::from_secs(5));
    let present = |client: &mut Connection| {
        Vec::from_iter(keys.iter().map(|key| client.ask(&["TENURE.DUMP", key]).value))
    };
    assert!(good.iter().zip(&bad).filter(|(good, bad)| good != bad).count() > keys.len() / 2);

    let listed = cluster.rewinding(second, "*").arg("--dry-run").output().unwrap();
    assert_ends(&listed, 0, "Nothing was written");
    assert!(String::from_utf8_lossy(&listed.stdout).contains("\"brief\"\tdelete\n"));
    assert!(present(&mut client) == bad);

    let done = cluster.rewind(second, "*");
    assert_ends(&done, 0, "1 keys of that time have expired");
    assert!(present(&mut client) == good);
    assert_eq!(client.insist("GET brief"), Value::Null);
    assert_eq!(numbered_database.insist("GET user:ana@example.com").as_text(), Some("late"));
    assert_ends(
        &cluster.rewinding(second, "user:*@example.com").args(["--db", "3"]).output().unwrap(),
        0,
        "Rewound 1 ",
    );
    assert_eq!(numbered_database.insist("GET user:ana@example.com").as_text(), Some("early"));

    let said = String::from_utf8(done.stderr).unwrap();
    let undo = said.split_once("--to ").unwrap().1.lines().next().unwrap();
    cluster.await_cover(quiet_second());
    assert_ends(&cluster.run(&["rewind", "--from", "history", "--to", undo, "--match", "*"]), 0, "Rewound");
    assert!(present(&mut client) == bad);
    assert_eq!(client.insist("GET brief").as_text(), Some("lasting"));
}

#[test]
fn archivers_that_are_doubled_and_killed_lose_nothing_while_nodes_fail() {
    let mut cluster = Cluster::behind_a_gateway(16);
    let (keys, mut client) = (numbered("trip", 200), cluster.connect());
    let mut archivers = vec![cluster.archiver(&[]), cluster.archiver(&[])];
    cluster.await_cover(0);
    let (is_over, address) = (AtomicBool::new(false), cluster.address());
    let seconds = thread::scope(|scope| {
        scope.spawn(|| {
            let (others, mut client, began) =
                (numbered("other", 200), Connection::open(address), Instant::now());
            while !is_over.load(Relaxed) && began.elapsed() < PATIENCE {
                set_all(&mut client, &others, "busy");
            }
        });
        let seconds = [0, 1, 2, 3].map(|round| {
            match round {
                0 => drop(cluster.fleet.add_compute().unwrap()),
                1 => cluster.fleet.kill(NodeId::Compute(1)).unwrap(),
                2 => cluster.fleet.freeze(NodeId::Compute(3)).unwrap(),
                _ => cluster.fleet.thaw(NodeId::Compute(3)).unwrap(),
            }
            set_all(&mut client, &keys, &round.to_string());
            let second = quiet_second();
            cluster.await_cover(second);
            archivers.remove(0);
            archivers.push(cluster.archiver(&[]));
            second
        });
        is_over.store(true, Relaxed);
        seconds
    });
    assert_eq!(cluster.covered().len(), 1);
    // The rewind reads what the archive lacks from the cluster.
    archivers.clear();
    set_all(&mut client, &keys, "bad");
    for (round, second) in seconds.into_iter().enumerate() {
        assert_ends(&cluster.rewind(second, "trip:*"), 0, "Rewound 200 keys");
        assert!(have(&mut client, &keys, &round.to_string()));
    }
}

#[test]
fn a_time_in_a_gap_is_refused_and_a_rewind_across_it_is_whole() {
    let cluster = Cluster::behind_a_gateway(1);
    let (keys, mut client) = (numbered("trip", 30), cluster.connect());
    set_all(&mut client, &keys[..20], "good");
    let archiver = cluster.archiver(&[]);
    cluster.await_cover(0);
    let (before, good) = (quiet_second(), dumps(&mut client, &keys));
    cluster.await_cover(before);
    drop(archiver);

    make_a_gap(&mut client, |client| {
        set_all(client, &keys[10..], "bad");
        client.insist("DEL trip:0");
    });
    let inside = quiet_second();
    let _archiver = cluster.archiver(&[]);
    assert_ends(&cluster.rewind(inside, "trip:*"), 1, "is in a gap of the archive; the nearest times");
    assert!(have(&mut client, &keys[10..], "bad"));
    assert_ends(&cluster.rewind(before, "trip:*"), 0, "20 keys to restore, and 10 to delete");
    assert_eq!(dumps(&mut client, &keys), good);
}

#[test]
fn a_key_that_is_written_during_a_rewind_is_left_and_named() {
    let cluster = Cluster::behind_a_gateway(1);
    let (keys, mut client) = (numbered("trip", 400), cluster.connect());
    let _archiver = cluster.archiver(&[]);
    cluster.await_cover(0);
    set_all(&mut client, &keys, "good");
    let second = quiet_second();
    set_all(&mut client, &keys, "bad");
    cluster.await_cover(second);
    let mut rewind = cluster.rewinding(second, "trip:*");
    let mut rewind =
        rewind.args(["--rate", "64KiB"]).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(rewind.stderr.take().unwrap()).lines().map(Result::unwrap);
    said.find(|line| line.starts_with("To undo")).unwrap();
    client.insist("SET trip:399 newer");
    let said = String::from_iter(said);
    assert!(said.contains("Writing: ") && said.contains("1 keys were left out"), "{said}");
    let ended = rewind.wait_with_output().unwrap();
    assert_eq!(
        (ended.status.code(), &ended.stdout[..]),
        (Some(1), &b"\"trip:399\"\tit was changed during the rewind\n"[..])
    );
    assert!(have(&mut client, &keys[..399], "good") && have(&mut client, &keys[399..], "newer"));
}

/// B908
#[test]
fn a_relative_time_is_refused_while_its_rewind_is_unfinished() {
    let cluster = Cluster::behind_a_gateway(1);
    let (keys, mut client) = (numbered("trip", 20), cluster.connect());
    set_all(&mut client, &keys, "good");
    let _archiver = cluster.archiver(&[]);
    cluster.await_cover(0);
    cluster.await_cover(quiet_second());
    let rewind = |from, to| cluster.run(&["rewind", "--from", from, "--to", to, "--match", "trip:*"]);
    let failed = rewind("unmounted", "0s ago");
    assert_ends(&failed, 1, "cannot use unmounted");
    let said = String::from_utf8(failed.stderr).unwrap();
    let meant = said.lines().next().unwrap().strip_prefix("Going back to ").unwrap();
    set_all(&mut client, &keys, "bad");
    cluster.await_cover(quiet_second());
    assert_ends(&rewind("history", "0s ago"), 1, &format!("To finish it, give --to {meant}."));
    assert_eq!(client.insist("DBSIZE"), Value::Integer(20));
    assert_ends(&rewind("history", meant), 0, "Rewound 20 keys");
    assert!(have(&mut client, &keys, "good"));
    cluster.await_cover(quiet_second());
    assert_ends(&rewind("history", "0s ago"), 0, "Nothing was written");
}

/// B969
#[test]
fn a_lost_commit_costs_only_the_seconds_that_need_it() {
    let cluster = Cluster::behind_a_gateway(2);
    let (keys, mut client) = (numbered("trip", 20), cluster.connect());
    let archiver = cluster.archiver(&[]);
    cluster.await_cover(0);
    set_all(&mut client, &keys, "good");
    let second = quiet_second();
    cluster.await_cover(second);
    let newest = || Archive::open(cluster.history().to_str().unwrap()).unwrap().newest().unwrap().unwrap();
    let lost = newest().number + 1;
    set_all(&mut client, &keys, "bad");
    until("later commits", || (newest().number > lost + 1).then_some(()));
    drop(archiver);
    fs::remove_file(cluster.history().join(format!("commits/000/000/{lost:03}"))).unwrap();

    assert_ends(&cluster.rewind(second, "trip:*"), 0, "Rewound 20 keys");
    assert!(have(&mut client, &keys, "good"));
    let (later, _archiver) = (quiet_second(), cluster.archiver(&[]));
    cluster.await_cover(later);
    set_all(&mut client, &keys, "bad");
    assert_ends(&cluster.rewind(later, "trip:*"), 0, "Rewound 20 keys");
    assert!(have(&mut client, &keys, "good"));
}

pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

#[test]
fn mistakes_and_damage_are_named_before_anything_is_written() {
    let (cluster, other) = (Cluster::behind_a_gateway(4), Cluster::behind_a_gateway(4));
    let (keys, mut client) = (numbered("trip", 100), cluster.connect());
    let archiver = cluster.archiver(&[]);
    cluster.await_cover(0);
    let good = String::from_iter((0..400).map(|_| rand::random_range('a'..='z')));
    set_all(&mut client, &keys, &good);
    let second = quiet_second();
    set_all(&mut client, &keys, "bad");
    cluster.await_cover(second);
    drop(archiver);

    let (history, time) = (cluster.history().display().to_string(), second.to_string());
    for ([from, to, pattern], code, message) in [
        ([&*history, "1h ago", "*"], 1, "the first time that the archive covers"),
        ([&history, "2100-01-01T00:00Z", "*"], 1, "is in the future"),
        ([&history, "2027-01-10 18:02", "*"], 1, "\"2027-01-10 18:02\": it is ambiguous"),
        ([".", &time, "*"], 1, "there is no archive at ."),
        (["histroy", &time, "*"], 1, "cannot use histroy"),
        (["~/history", &time, "*"], 2, "no shell has expanded"),
        ([&history, &time, "trip:*\r"], 2, "put it in square brackets"),
        ([&history, &time, ""], 1, "--match is empty"),
    ] {
        assert_ends(&cluster.run(&["rewind", "--from", from, "--to", to, "--match", pattern]), code, message);
    }
    assert_ends(
        &other.run(&["rewind", "--from", &history, "--to", &time, "--match", "*"]),
        1,
        "of another pool",
    );
    assert_ends(&other.run(&["archive", &history]), 1, "of another pool");
    assert_ends(&cluster.run(&["archive", "no/such/folder"]), 1, "cannot make that folder");

    let largest =
        files_in(&cluster.history()).into_iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut bytes = fs::read(&largest).unwrap();
    bytes[20] ^= 1;
    File::create(&largest).unwrap().write_all(&bytes).unwrap();
    assert_ends(&cluster.rewind(second, "*"), 1, "it is damaged");
    assert!(have(&mut client, &keys, "bad"));
}

pub fn fetch(port: &Port, path: &str) -> Option<String> {
    let (mut stream, mut text) = (TcpStream::connect(port.address).ok()?, String::new());
    stream.write_all(format!("GET {path} HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n").as_bytes()).ok()?;
    stream.read_to_string(&mut text).ok().map(|_| text)
}

#[test]
fn only_what_is_too_old_is_deleted_and_status_and_metrics_show_the_rest() {
    let (cluster, port) = (Cluster::behind_a_gateway(4), Port::reserve(0).unwrap());
    let (keys, mut client) = (numbered("trip", 50), cluster.connect());
    set_all(&mut client, &keys, "old");
    let archiver = cluster.archiver(&["--keep", "12s"]);
    cluster.await_cover(0);
    let (first, _) = cluster.covered()[0];
    drop(archiver);
    // It is not told again how much to keep.
    let mut archiver = cluster.archiver(&["--metrics-listen", &port.address.to_string()]);
    until("a deletion", || (!cluster.history().join("commits/000/000/000").exists()).then_some(()));
    assert_ends(&cluster.rewind(first, "*"), 1, "the first time that the archive covers");
    let second = quiet_second();
    set_all(&mut client, &keys, "bad");
    assert_ends(&cluster.rewind(second, "*"), 0, "Rewound 50 keys");
    assert!(have(&mut client, &keys, "old"));

    let metrics = fetch(&port, "/metrics").unwrap();
    let metric = |name| {
        let line = metrics.lines().find_map(|line| line.strip_prefix(&format!("tenure_archive_{name} ")));
        line.unwrap().parse::<u32>().unwrap()
    };
    assert!(
        metric("covered_from_seconds") > first
            && metric("covered_until_seconds") >= metric("covered_from_seconds") + 12
    );
    assert_eq!([metric("active"), metric("gaps_total"), metric("uncovered_seconds")], [1, 0, 0]);
    let manual = include_str!("../../../../docs/archive.md");
    let mut names = metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.split(' ').next());
    assert_eq!(names.find(|name| name.contains("archive") && !manual.contains(name)), None);
    let alerts = include_str!("../../../../deploy/monitoring/archive-alerts.yaml");
    let mut words = alerts.split(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
    assert_eq!(
        words.find(|word| word.starts_with("tenure_") && !metrics.contains(&format!("\n{word} "))),
        None
    );

    rustix::process::kill_process(
        rustix::process::Pid::from_child(&archiver.0),
        rustix::process::Signal::TERM,
    )
    .unwrap();
    assert!(archiver.0.wait().unwrap().success());
    let status = |flags: &[&str]| {
        let mut status = Command::new(TENURE);
        status.args(["status", "--pool", &cluster.fleet.pool()]).args(flags).current_dir(&cluster.directory);
        String::from_utf8(status.output().unwrap().stdout).unwrap()
    };
    let json: serde_json::Value = serde_json::from_str(&status(&["--archive", "history", "--json"])).unwrap();
    assert_eq!(json["archive"]["covered"], serde_json::json!(cluster.covered()));
    assert!(
        status(&["--archive", "history"]).contains(" s behind; a rewind can go to any second\n  from 20")
    );
    assert!(status(&["--archive", "."]).contains("! there is no archive at ."));

    let last = cluster.covered()[0].1;
    let mut archiver = cluster.archiver(&[]);
    cluster.await_cover(last + 1);
    fs::remove_file(cluster.history().join("tenure-archive")).unwrap();
    assert_eq!(until("the archiver's end", || archiver.0.try_wait().unwrap()).code(), Some(1));
}

/// It needs `minio` on `PATH`.
#[cfg(feature = "valkey")]
#[test]
fn a_real_s3_server_keeps_it_through_rivals_and_a_restart_and_no_error_shows_a_credential() {
    const USER: &str = "tenure-test-user";
    const SECRET: &str = "tenure-test-secret";
    let (cluster, port) = (Cluster::behind_a_gateway(4), Port::reserve(0).unwrap());
    let (keys, mut client, data) =
        (numbered("trip", 100), cluster.connect(), cluster.directory.path().join("s3"));
    fs::create_dir_all(data.join("bucket")).unwrap();
    let start_server = || {
        let mut server = Command::new("minio");
        server.args(["server", "--quiet", "--address", &port.address.to_string(), "--certs-dir"]);
        server.arg(data.with_extension("certs")).arg(&data).stdout(Stdio::null());
        server.envs([("MINIO_ROOT_USER", USER), ("MINIO_ROOT_PASSWORD", SECRET)]);
        let server =
            Running(server.envs([("MINIO_UPDATE", "off"), ("MINIO_BROWSER", "off")]).spawn().unwrap());
        until("the S3 server", || fetch(&port, "/minio/health/cluster").filter(|it| it.contains(" 200 ")));
        server
    };
    // With these, and nothing inherited, the library asks no other address for credentials.
    let with_s3 = |arguments: &[&str]| {
        let mut command = cluster.command(arguments);
        command.env_clear().env("AWS_ENDPOINT", format!("http://{}", port.address));
        command.envs([
            ("AWS_ACCESS_KEY_ID", USER),
            ("AWS_SECRET_ACCESS_KEY", SECRET),
            ("AWS_ALLOW_HTTP", "true"),
        ]);
        command
    };
    let rewinding =
        |url, second: u32| with_s3(&["rewind", "--from", url, "--to", &second.to_string(), "--match", "*"]);
    let url = "s3://bucket/some/path";
    let await_cover = |second: &dyn Fn() -> u32| {
        until("the archive", || {
            rewinding(url, second()).arg("--dry-run").output().unwrap().status.success().then_some(())
        });
    };
    let server = start_server();
    let mut archivers = [(); 2].map(|()| Running(with_s3(&["archive", url]).spawn().unwrap()));
    await_cover(&quiet_second);
    drop(server);
    set_all(&mut client, &keys, "good");
    let second = quiet_second();
    set_all(&mut client, &keys, "bad");
    let _server = start_server();
    await_cover(&|| second);
    assert!(archivers.iter_mut().all(|archiver| archiver.0.try_wait().unwrap().is_none()));

    let refusals = [
        (
            rewinding(url, second).env("AWS_SECRET_ACCESS_KEY", "tenure-test-wrong").output(),
            "SignatureDoesNotMatch",
        ),
        (rewinding("s3://bucket/other", second).output(), "there is no archive at s3://bucket/other"),
        (with_s3(&["archive", "s3://missing/path"]).output(), "NoSuchBucket"),
    ];
    for (refused, message) in refusals.map(|(refused, message)| (refused.unwrap(), message)) {
        assert_ends(&refused, 1, message);
        assert!(!String::from_utf8_lossy(&refused.stderr).contains("tenure-test"));
    }
    assert_ends(&rewinding(url, second).output().unwrap(), 0, "Rewound 100 keys");
    assert!(have(&mut client, &keys, "good"));
}
