//! Work that spans owners, sent to a node that stays up while the others fail.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Instant;

use tenure_audit::{Connection, Reply, Role, is_retry_hint};
use tenure_fleet::NodeId::Compute;
use tenure_fleet::Port;

use crate::faults::Fault;
use crate::trial::*;

const OWNERS: usize = 3;
const STILL_KEYS: usize = 500;

fn start() -> (Trial, Port) {
    let mut trial = Trial::start(OWNERS, |config| {
        (config.threads, config.cuttable_links) = (2, true);
        config.init_flags = vec!["--partitions".into(), "64".into()];
    });
    let port = trial.add_any_key_node();
    trial.settle();
    (trial, port)
}

/// Does `work` again and again, until each fault has struck. That node's clients are held to the 5 s too.
fn repeat_through_faults<T: Send>(
    trial: &mut Trial,
    entry: SocketAddr,
    work: impl Fn(usize) -> T + Sync,
) -> Vec<T> {
    let recording = trial
        .record(|options| options.roles = [[Role::SteadyAnyKey(entry); 3], [Role::Follower; 3]].concat());
    let is_over = AtomicBool::new(false);
    let results = thread::scope(|scope| {
        let worker = scope.spawn(|| (0..).take_while(|_| !is_over.load(Relaxed)).map(&work).collect());
        let stop = SetOnDrop(&is_over);
        for fault in Fault::shuffled(1) {
            fault.strike(trial, Compute(rand::random_range(..OWNERS)), &recording);
            await_service(&recording);
        }
        drop(stop);
        worker.join().unwrap()
    });
    trial.judge(recording);
    results
}

fn connect(entry: SocketAddr) -> Connection {
    Connection::open(entry, None, PATIENCE).unwrap()
}

const PIPELINE_KEYS: usize = 50;
/// Well past the 1,024 requests that a node takes from one connection at a time.
const PIPELINE_DEPTH: usize = 5000;

fn pipeline_key(pipeline: usize, request: usize) -> String {
    format!("deep:{pipeline}:{}", request % PIPELINE_KEYS)
}

/// Each request appends its own number, so a value shows which applied and in what order. That holds even
/// for those whose outcome is unknown, which the audit's search lets apply in any order.
#[test]
fn a_deep_pipeline_applies_in_order_and_at_most_once() {
    let (mut trial, port) = start();
    let pipelines = repeat_through_faults(&mut trial, port.address, |pipeline| {
        let mut connection = connect(port.address);
        for request in 0..PIPELINE_DEPTH {
            connection.queue(&["APPEND", &pipeline_key(pipeline, request), &format!("{request:04},")]);
        }
        // If this fails, the replies that were sent before it did are still there to read.
        connection.flush().ok();
        let replies: Vec<Reply> = (0..PIPELINE_DEPTH).map_while(|_| connection.receive().ok()).collect();
        sleep_up_to(20);
        replies
    });
    assert!(pipelines.iter().any(|replies| replies.len() == PIPELINE_DEPTH));
    for (pipeline, replies) in pipelines.iter().enumerate() {
        let applied: Vec<Vec<usize>> = (0..PIPELINE_KEYS)
            .map(|key| match trial.call(&["GET", &pipeline_key(pipeline, key)]) {
                Reply::Bulk(value) => str::from_utf8(&value)
                    .unwrap()
                    .split_terminator(',')
                    .map(|number| number.parse().unwrap())
                    .collect(),
                reply => {
                    assert_eq!(reply, Reply::Nil);
                    Vec::new()
                }
            })
            .collect();
        for requests in &applied {
            assert!(requests.is_sorted_by(|a, b| a < b), "pipeline {pipeline} applied as {requests:?}");
        }
        for (request, reply) in replies.iter().enumerate() {
            let place = applied[request % PIPELINE_KEYS].binary_search(&request);
            let is_right = match reply {
                Reply::Error(error) if error.starts_with("UNKNOWN ") => true,
                Reply::Error(error) => is_retry_hint(error) && place.is_err(),
                reply => place.is_ok_and(|place| *reply == Reply::Integer(5 * (place as i64 + 1))),
            };
            assert!(is_right, "request {request} of pipeline {pipeline} got {reply:?}, and is at {place:?}");
        }
    }
}

/// Keys that no one changes afterwards.
fn write_still_keys(trial: &mut Trial) -> BTreeSet<String> {
    let keys: BTreeSet<String> = (0..STILL_KEYS).map(|key| format!("still:{key}")).collect();
    for key in &keys {
        assert_eq!(trial.call(&["SET", key, key]), ok());
    }
    keys
}

/// A step that is refused is tried again, from the same cursor.
fn scan_still_keys(entry: SocketAddr) -> BTreeSet<String> {
    let text = |reply: &Reply| match reply {
        Reply::Bulk(bytes) => String::from_utf8(bytes.clone()).unwrap(),
        _ => panic!("{reply:?}"),
    };
    let (mut cursor, mut keys) = ("0".to_string(), BTreeSet::new());
    loop {
        let page = eventually("a page is given", || {
            match connect(entry).call(&["SCAN", &cursor, "MATCH", "still:*", "COUNT", "100"]).ok()? {
                Reply::Array(page) => Some(page),
                Reply::Error(error) if is_retry_hint(&error) => None,
                reply => panic!("{reply:?}"),
            }
        });
        let [next, Reply::Array(names)] = &page[..] else { panic!("{page:?}") };
        keys.extend(names.iter().map(text));
        cursor = text(next);
        if cursor == "0" {
            return keys;
        }
    }
}

fn flush(entry: SocketAddr) {
    until("a flush succeeds", || connect(entry).call(&["FLUSHALL"]).is_ok_and(|reply| reply == ok()));
}

#[test]
fn a_scan_misses_no_key_and_a_flush_is_durable() {
    let (mut trial, port) = start();
    let keys = write_still_keys(&mut trial);
    repeat_through_faults(&mut trial, port.address, |_| {
        let found = scan_still_keys(port.address);
        assert_eq!(found.symmetric_difference(&keys).collect::<Vec<_>>(), Vec::<&String>::new());
        sleep_up_to(20);
    });
    trial.fleet.kill(Compute(0)).unwrap();
    flush(port.address);
    trial.restart_everything();
    trial.settle();
    for key in &keys {
        assert_eq!(trial.call(&["GET", key]), Reply::Nil);
    }
    until("no key is left", || {
        connect(port.address).call(&["DBSIZE"]).is_ok_and(|reply| reply == Reply::Integer(0))
    });
}

#[test]
fn a_backup_carries_on_and_misses_no_key() {
    let (mut trial, port) = start();
    let keys = write_still_keys(&mut trial);
    let transfer = |action: &str, file: &Path, cluster: SocketAddr| {
        let mut command = Command::new(TENURE);
        let output =
            command.arg(action).arg(file).args(["--cluster", &cluster.to_string()]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    };
    let (source, directory) = (trial.address(Compute(OWNERS)), trial.path().to_owned());
    let mut backups = repeat_through_faults(&mut trial, port.address, |number| {
        let file = directory.join(format!("{number}.backup"));
        let began = Instant::now();
        transfer("backup", &file, source);
        (began.elapsed(), file)
    });
    // The slowest are those that met a fault.
    backups.sort();
    let mut target = Trial::start(1, |_| ());
    let target_port = target.add_any_key_node();
    target.settle();
    for (_, file) in backups.iter().rev().take(rounds(5).len()) {
        transfer("restore", file, target.address(Compute(0)));
        assert_eq!(scan_still_keys(target_port.address), keys);
        flush(target_port.address);
    }
}
