//! The files in `deploy/`, as far as they can be tried without Kubernetes or systemd.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use rustix::process::Signal;
use tempfile::TempDir;
use tenure_compute::LONGEST_LEAVE;
use tenure_fleet::{Client, Port};

use crate::support::{Tenure, check_keys, eventually, fails, file, port, succeeds, write_keys};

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
