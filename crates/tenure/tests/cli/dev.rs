use std::net::SocketAddr;
use std::path::Path;
use std::process::Stdio;
use std::{fs, iter};

use rustix::process::Signal;
use tempfile::TempDir;
use tenure_fleet::Port;

use crate::support::{Tenure, check_keys, eventually, fails, succeeds, write_keys};
use crate::upgrades::{check_expected, fixtures, unpack};

/// The first of three ports in a row, and what keeps them free.
fn first_port() -> (SocketAddr, Vec<Port>) {
    let row = Port::reserve_row(3).unwrap();
    (row[0].address, row)
}

fn line(seed: SocketAddr, directory: &Path) -> String {
    format!(
        "dev --compute 2 --size 64MiB --port {} --gateway-port 0 --dir {}",
        seed.port(),
        directory.display()
    )
}

fn start(seed: SocketAddr, directory: &Path, input: Stdio) -> Tenure {
    let dev = Tenure::start_with(&line(seed, directory), |command| _ = command.stdin(input));
    dev.expect(&format!("valkey-cli -c -p {}", seed.port()));
    dev
}

/// How many of the nodes that `dev` has listed are alive. An ended process has no command line.
fn survivors(dev: &Tenure) -> usize {
    let output = dev.output();
    let words = output.split_whitespace();
    let pids = iter::zip(words.clone(), words.skip(1)).filter(|&(word, _)| word == "pid");
    pids.filter(|(_, pid)| fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| !line.is_empty()))
        .count()
}

#[test]
fn data_is_kept_and_nothing_is_left_running_however_it_ends() {
    let (directory, (seed, _row)) = (TempDir::new().unwrap(), first_port());
    let mut written: Option<String> = None;
    for signal in [Signal::INT, Signal::KILL, Signal::TERM] {
        let mut dev = start(seed, directory.path(), Stdio::null());
        written.inspect(|value| check_keys(seed, value));
        written = Some(format!("{signal:?}")).inspect(|value| write_keys(seed, value));
        assert_eq!(survivors(&dev), 5);
        dev.signal(signal);
        if dev.wait().success() {
            assert_eq!(survivors(&dev), 0);
        } else {
            assert_eq!(signal, Signal::KILL);
            eventually("the nodes to die", || (survivors(&dev) == 0).then_some(()));
            eventually("the port to be free", || Port::reserve(seed.port()).ok());
        }
    }
}

#[test]
fn nodes_can_be_added_removed_killed_and_frozen() {
    let (directory, (seed, _row)) = (TempDir::new().unwrap(), first_port());
    let mut dev = start(seed, directory.path(), Stdio::piped());
    write_keys(seed, "before");
    let by_port = format!("restart {}", seed.port() + 1);
    for (command, answer) in [
        ("add", "compute-2 started"),
        ("kill compute-1", "compute-1 killed"),
        (&by_port, "compute-1 restarted"),
        ("restart memory-0", "memory-0 restarted"),
        ("freeze 1", "compute-1 frozen"),
        ("thaw 1", "compute-1 thawed"),
        ("remove", "compute-2 is leaving"),
        ("add memory", "memory-3 added"),
        ("remove memory-0", "cannot leave"),
        ("kill compute-9", "there is no node"),
        ("dance", "try `help`"),
    ] {
        dev.type_line(command);
        dev.expect(answer);
        check_keys(seed, "before");
    }
    dev.type_line("quit");
    assert!(dev.wait().success());

    let _dev = start(seed, directory.path(), Stdio::null());
    check_keys(seed, "before");
    let pool = fs::read_to_string(directory.path().join("pool")).unwrap();
    assert_eq!(succeeds(&format!("status --pool {pool}")).matches(" up ").count(), 4);
}

#[test]
fn a_second_cluster_cannot_take_the_first_one_s_port_or_directory() {
    let ([directory, other], (seed, _row)) = ([(); 2].map(|()| TempDir::new().unwrap()), first_port());
    let _dev = start(seed, directory.path(), Stdio::null());
    write_keys(seed, "kept");
    fails(&line(seed, other.path()), &format!("port {}", seed.port()));
    let (elsewhere, _other_row) = first_port();
    fails(&line(elsewhere, directory.path()), "another");
    check_keys(seed, "kept");
}

#[test]
fn the_directory_of_an_earlier_release_is_migrated() {
    for release in
        fixtures("releases").filter(|it| it.ends_with("0.1.0.tar.gz") || it.ends_with("0.3.0.tar.gz"))
    {
        let (directory, (seed, _row)) = (unpack(&release), first_port());
        let dev = Tenure::start(&line(seed, directory.path()).replace("64MiB", "2MiB"));
        dev.expect("valkey-cli");
        check_expected(seed, &directory);
    }
}
