//! Standard output and error whose reader has stalled or gone.

use std::io::{self, PipeWriter, Write};

use rustix::fs::{OFlags, fcntl_setfl};
use tempfile::TempDir;
use tenure_fleet::{Config, Fleet};

use crate::support::*;

fn fill(pipe: &mut PipeWriter) {
    fcntl_setfl(&pipe, OFlags::NONBLOCK).unwrap();
    while pipe.write(&[b'\n'; 4096]).is_ok() {}
    fcntl_setfl(&pipe, OFlags::empty()).unwrap();
}

#[test]
fn a_node_whose_log_nobody_reads_serves_and_leaves() {
    let (directory, listen, (_reader, mut log)) = (TempDir::new().unwrap(), port(), io::pipe().unwrap());
    let fleet = Fleet::start(Config { compute_nodes: 0, ..Config::new(BINARY, directory.path()) }).unwrap();
    fill(&mut log);
    let line = format!("compute --pool {} --listen {}", fleet.pool(), listen.address);
    let mut node = Tenure::start_with(&line, |command| _ = command.stderr(log));
    write_keys(listen.address, "served");
    node.signal(rustix::process::Signal::TERM);
    assert!(node.wait().success());
}

#[test]
fn a_node_that_fails_exits_though_nobody_reads_why() {
    let (_reader, mut log) = io::pipe().unwrap();
    fill(&mut log);
    let mut node = Tenure::start_with("memory --size 64MiB --dir /dev/null/disk", |it| _ = it.stderr(log));
    assert_eq!(node.wait().code(), Some(1));
}

#[test]
fn only_a_command_that_just_shows_succeeds_once_its_output_is_closed() {
    let directory = TempDir::new().unwrap();
    let fleet = fleet(directory.path());
    for (name, status) in [("status", 0), ("check", 1), ("repair", 1)] {
        let closed = io::pipe().unwrap().1;
        let mut tool =
            Tenure::start_with(&format!("{name} --pool {}", fleet.pool()), |it| _ = it.stdout(closed));
        assert_eq!(tool.wait().code(), Some(status), "{name}");
    }
}
