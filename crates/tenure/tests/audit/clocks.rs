//! Keys that expire while they move between owners whose wall clocks differ.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tenure_audit::Reply;
use tenure_fleet::NodeId::{self, Compute};

use crate::trial::*;

const SKEW_SECONDS: i64 = 600;

/// A program that runs `tenure` with the skew that the file `skew` holds at the time.
fn skewed_tenure(directory: &Path) -> PathBuf {
    let (library, script) = (directory.join("skewed_clock.so"), directory.join("skewed-tenure"));
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/audit/skewed_clock.c");
    assert!(
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status().unwrap().success()
    );
    let skew = directory.join("skew");
    fs::write(&skew, "0").unwrap();
    let text = format!(
        "#!/bin/sh\nCLOCK_SKEW_SECONDS=$(cat {skew:?}) LD_PRELOAD={library:?} exec {TENURE:?} \"$@\"\n"
    );
    fs::write(&script, text).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
    script
}

fn unix_seconds() -> i64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as i64
}

fn restart_with_skew(trial: &mut Trial, node: NodeId, skew: i64) {
    fs::write(trial.path().join("skew"), skew.to_string()).unwrap();
    trial.fleet.restart(node).unwrap();
    trial.settle();
    let Ok(Reply::Array(time)) = trial.connect(node).call(&["TIME"]) else { panic!("no time") };
    let Reply::Bulk(seconds) = &time[0] else { panic!("{time:?}") };
    let seconds: i64 = str::from_utf8(seconds).unwrap().parse().unwrap();
    assert!((seconds - unix_seconds() - skew).abs() < SKEW_SECONDS / 2, "the clock was not skewed");
}

#[test]
fn a_key_that_expired_on_a_fast_clock_does_not_return_on_a_slow_one() {
    let mut trial = Trial::start(2, |config| config.binary = skewed_tenure(&config.directory));
    let (slow, fast) = (Compute(0), Compute(1));
    restart_with_skew(&mut trial, slow, -SKEW_SECONDS);
    let recording =
        trial.record(|options| options.clock_error = Duration::from_secs(SKEW_SECONDS as u64 + 1));
    for round in rounds(2) {
        trial.fleet.kill(fast).unwrap();
        let keys: Vec<String> = (0..60).map(|key| format!("{round}:{key}")).collect();
        for key in &keys {
            assert_eq!(trial.call(&["SET", key, "v", "EXAT", &unix_seconds().to_string()]), ok());
        }
        restart_with_skew(&mut trial, fast, SKEW_SECONDS);
        let expired: Vec<&String> = eventually("keys expire on the fast clock", || {
            let expired: Vec<_> = keys.iter().filter(|key| trial.call(&["GET", key]) == Reply::Nil).collect();
            (!expired.is_empty()).then_some(expired)
        });
        await_service(&recording);
        if round % 2 == 0 { trial.fleet.kill(fast) } else { trial.fleet.terminate(fast) }.unwrap();
        trial.fleet.wait_for_exit(fast).unwrap();
        for key in expired {
            assert_eq!(trial.call(&["GET", key]), Reply::Nil, "{key} came back");
        }
        await_service(&recording);
    }
    trial.judge(recording);
}
