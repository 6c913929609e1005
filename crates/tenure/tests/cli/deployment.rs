//! The files in `deploy/`, as far as they can be tried without Kubernetes or systemd.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::process::Command;
use std::time::Duration;

use rustix::process::Signal;
use tempfile::TempDir;
use tenure_compute::LONGEST_LEAVE;
use tenure_fleet::{Client, Port};

use crate::support::{Tenure, check_keys, eventually, fails, file, memory_line, port, succeeds, write_keys};

const COMPUTE_POD: &str = include_str!("../../../../deploy/kubernetes/compute.yaml");
const MEMORY_POD: &str = include_str!("../../../../deploy/kubernetes/memory.yaml");
const COMPUTE_UNIT: &str = include_str!("../../../../deploy/systemd/tenure-compute.service");

/// The manifest's flags that hold the pod's address, each with a free port. The first is `--listen`.
fn addresses_in(manifest: &str, pod: IpAddr) -> (String, Vec<Port>) {
    let flags = manifest.lines().filter(|line| line.contains("$(POD_IP)")).map(|line| {
        let (flag, port) = (line.trim().trim_start_matches("- ").rsplit_once(':').unwrap().0, port());
        (format!("{}:{} ", flag.replace("$(POD_IP)", &pod.to_string()), port.address.port()), port)
    });
    flags.collect()
}

#[test]
fn a_sidecar_may_take_the_memory_that_the_manual_gives_a_thread() {
    let manual = include_str!("../../../../docs/production.md");
    let mib = manual.split_once(" MiB a thread").unwrap().0.rsplit_once('[').unwrap().1;
    let sidecar = include_str!("../../../../deploy/kubernetes/gateway-sidecar.yaml");
    assert!(sidecar.contains(&format!("limits: {{memory: {mib}Mi}}")), "{mib}");
}

#[test]
fn the_pods_addresses_work_with_either_version_of_ip() {
    for pod in [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()] {
        let directory = TempDir::new().unwrap();
        let [memory, first, second] =
            [MEMORY_POD, COMPUTE_POD, COMPUTE_POD].map(|text| addresses_in(text, pod));
        let at = |port: &Port| SocketAddr::new(pod, port.address.port());
        let (path, pool) = (directory.path().display(), at(&memory.1[0]));
        let _memory =
            Tenure::start(&format!("memory {} --dir {path}/node --size 64MiB --allow-volatile", memory.0));
        succeeds(&format!("init --copies 1 --pool {pool} --wait 90s"));
        let _nodes =
            [&first, &second].map(|(flags, _)| Tenure::start(&format!("compute {flags} --pool {pool}")));
        let (seeds, any_key) = ([at(&first.1[0]), at(&second.1[0])], at(&first.1[1]));
        eventually("both nodes in the map", || {
            let map = Client::connect(seeds[0]).ok()?.slots().ok()?;
            seeds.iter().all(|&seed| map.iter().any(|range| range.owner == seed)).then_some(())
        });
        write_keys(any_key, "before");
        succeeds(&format!("backup {path}/backup --cluster {}", seeds[1]));
        write_keys(any_key, "after");
        succeeds(&format!("restore {path}/backup --overwrite --cluster {}", seeds[1]));
        check_keys(any_key, "before");
        assert!(succeeds(&format!("status --pool {pool}")).contains(&seeds[1].to_string()));
    }
}

#[test]
fn a_node_is_given_time_for_its_longest_leave() {
    let seconds_after = |text: &str, label: &str| {
        let digits = text.split_once(label).unwrap().1.split(|letter: char| !letter.is_ascii_digit()).next();
        Duration::from_secs(digits.unwrap().parse().unwrap())
    };
    let pre_stop = seconds_after(COMPUTE_POD, "[sleep, \"");
    assert!(seconds_after(COMPUTE_POD, "terminationGracePeriodSeconds: ") > pre_stop + LONGEST_LEAVE);
    assert!(seconds_after(COMPUTE_UNIT, "TimeoutStopSec=") > LONGEST_LEAVE);
}

#[test]
fn a_node_on_a_wildcard_waits_for_a_way_to_its_pool() {
    let (directory, compute, memory) = (TempDir::new().unwrap(), port(), port());
    let secret = file(&directory, "secret", "sesame");
    let line = |pool: &str| {
        let port = compute.address.port();
        format!("compute --listen 0.0.0.0:{port} --secret-file {secret} --no-password --no-tls --pool {pool}")
    };
    // No name server is asked for a name with an empty label.
    for (pool, news) in
        [("not..yet:1".to_owned(), "no route yet"), (format!("not..yet:1,{}", memory.address), "unreachable")]
    {
        let mut node = Tenure::start(&line(&pool));
        node.expect(news);
        node.signal(Signal::TERM);
        assert!(node.wait().success());
    }
    fails(&line(&format!("[::1]:{}", memory.address.port())), "listen on [::]");
}

/// Runs a script of `deploy/`, with these shell scripts standing in for programs. Returns what it printed, if it succeeded.
fn run_with(script: &str, programs: &[(&str, &str)], settings: &str) -> Option<String> {
    let directory = TempDir::new().unwrap();
    let programs = programs.iter().map(|(name, body)| file(&directory, name, &format!("#!/bin/sh\n{body}")));
    // Copies are run, since another test's child may still have these open for writing.
    let (programs, bin) = (Vec::from_iter(programs).join(" "), directory.path().join("bin"));
    let (bin, deploy) = (bin.display(), concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy"));
    let line = format!(
        "install -D -t {bin} {programs}; PATH={bin}:$PATH; set -a\n{settings}\nexec {deploy}/{script}"
    );
    let output = Command::new("sh").args(["-ec", &line]).output().unwrap();
    output.status.success().then(|| String::from_utf8(output.stdout).unwrap().trim().to_owned())
}

#[test]
fn a_machine_runs_its_node_when_the_clock_or_the_load_calls_for_it() {
    let decide = |number: &str, time: &str, needed: &str, more: &str| {
        let series = Vec::from_iter(needed.split_whitespace().map(|it| format!(r#"{{"value":[1,"{it}"]}}"#)));
        let curl = format!(r#"echo '{{"data":{{"result":[{}]}}}}'"#, series.join(","));
        let programs = [("systemctl", "echo $2"), ("date", &format!("echo {time}")), ("curl", &curl)];
        let settings =
            format!("{}SCALE_NUMBER={number}\n{more}", include_str!("../../../../deploy/systemd/scale.env"));
        run_with("systemd/tenure-scale.sh", &programs, &settings).unwrap_or("neither".into())
    };
    for (number, time, needed, more, expected) in [
        ("3", "09:08", "", "", "start"),
        ("4", "17:44", "3", "", "stop"),
        ("4", "17:44", "4", "", "start"),
        ("6", "17:45", "", "", "start"),
        ("7", "18:00", "6", "", "stop"),
        ("7", "18:00", "12", "", "start"),
        ("6", "22:00", "1", "", "stop"),
        ("6", "00:59", "1", "SCALE_PEAK_UNTIL=1:00", "start"),
        ("4", "12:00", "", "", "neither"),
        ("4", "12:00", "1 2", "", "neither"),
        ("", "12:00", "1", "", "neither"),
        ("4", "12:00", "1", "SCALE_PEAK_FROM=6pm", "neither"),
    ] {
        assert_eq!(
            decide(number, time, needed, more),
            expected,
            "machine {number} at {time} of {needed:?} {more}"
        );
    }
}

#[test]
fn the_jobs_make_a_pool_with_its_pods_zones_and_leave_the_standing_order() {
    const JOB: &str = include_str!("../../../../deploy/kubernetes/init.yaml");
    let zones = |label_of_node: &str| {
        let kubectl = format!(
            "case $1-$2 in get-configmap) echo m-0.m:1,m-1.m:1,m-2.m:1;; get-pod) echo $3;; get-node) {label_of_node};; create-*) echo $5;; esac"
        );
        run_with("kubernetes/name-zones.sh", &[("kubectl", &kubectl)], "").unwrap()
    };
    assert_eq!(zones("[ $3 = m-1 ] || echo zone-$3"), "TENURE_ZONES=");
    let setting = zones("echo zone-$3");
    assert_eq!(setting, "TENURE_ZONES=zone-m-0,zone-m-1,zone-m-2");

    let (directory, ports) = (TempDir::new().unwrap(), [(); 3].map(|()| port()));
    let addresses = ports.each_ref().map(|port| port.address);
    let _nodes = addresses.map(|it| Tenure::start(&memory_line(it, &directory.path().join(it.to_string()))));
    let pool = format!("--pool {}", addresses.map(|it| it.to_string()).join(","));
    let listen = port();
    let _compute = Tenure::start(&format!("compute --listen {} {pool}", listen.address));
    let lines = JOB.lines().filter_map(|line| line.trim().strip_prefix("args: ["));
    // Either Job may start first.
    let jobs = Vec::from_iter(lines.rev().map(|line| {
        let line = format!("{} {pool}", line.replace([',', ']'], ""));
        Tenure::start_with(&line, |job| _ = job.envs(setting.split_once('=')))
    }));
    jobs.into_iter().for_each(|mut job| assert!(job.wait().success()));
    let status = succeeds(&format!("status --json {pool}"));
    assert!(
        status.contains(r#""zones_are_named": true"#) && status.contains(r#""repair_after_seconds": 600"#),
        "{status}"
    );
}
