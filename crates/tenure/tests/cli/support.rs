use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::{NamedTempFile, TempDir};
use tenure_fleet::{Client, Config, Fleet, Port, Reply};

pub const BINARY: &str = env!("CARGO_BIN_EXE_tenure");
const PATIENCE: Duration = Duration::from_secs(90);

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = attempt() {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// One `tenure` process, killed when dropped. `line` is split at spaces.
pub struct Tenure {
    child: Child,
    output: NamedTempFile,
}

impl Tenure {
    pub fn start(line: &str) -> Tenure {
        Tenure::start_with(line, |_| {})
    }

    pub fn start_with(line: &str, adjust: impl FnOnce(&mut Command)) -> Tenure {
        let output = NamedTempFile::new().unwrap();
        let file = || File::options().append(true).open(&output).unwrap();
        let mut command = Command::new(BINARY);
        command.args(line.split_whitespace()).stdin(Stdio::null()).stdout(file()).stderr(file());
        adjust(&mut command);
        Tenure { child: command.spawn().unwrap(), output }
    }

    pub fn output(&self) -> String {
        fs::read_to_string(&self.output).unwrap()
    }

    #[track_caller]
    pub fn expect(&self, text: &str) {
        eventually(text, || self.output().contains(text).then_some(()));
    }

    pub fn type_line(&mut self, line: &str) {
        writeln!(self.child.stdin.as_ref().unwrap(), "{line}").unwrap();
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    #[track_caller]
    pub fn wait(&mut self) -> ExitStatus {
        eventually("the process to end", || self.child.try_wait().unwrap())
    }
}

impl Drop for Tenure {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
        if thread::panicking() {
            eprintln!("{}", self.output());
        }
    }
}

#[track_caller]
pub fn succeeds(line: &str) -> String {
    let mut process = Tenure::start(line);
    assert!(process.wait().success(), "tenure {line}");
    process.output()
}

#[track_caller]
pub fn fails(line: &str, message: &str) {
    let mut process = Tenure::start(line);
    assert!(matches!(process.wait().code(), Some(1 | 2)), "tenure {line}");
    assert!(process.output().contains(message), "tenure {line}: expected {message:?}");
}

pub fn port() -> Port {
    Port::reserve(0).unwrap()
}

pub fn file(directory: &TempDir, name: &str, contents: &str) -> String {
    let path = directory.path().join(name);
    fs::write(&path, contents).unwrap();
    path.display().to_string()
}

pub fn memory_line(address: SocketAddr, directory: &Path) -> String {
    format!("memory --listen {address} --dir {} --size 64MiB --allow-volatile", directory.display())
}

pub fn fleet(directory: impl Into<PathBuf>) -> Fleet {
    Fleet::start(Config { memory_bytes: 64 << 20, ..Config::new(BINARY, directory) }).unwrap()
}

pub fn one_copy_fleet(directory: impl Into<PathBuf>) -> Fleet {
    Fleet::start(Config { memory_nodes: 2, memory_bytes: 64 << 20, ..Config::new(BINARY, directory) })
        .unwrap()
}

/// Follows redirections, and retries until some node gives another kind of answer.
#[track_caller]
pub fn call(seed: SocketAddr, command: &[&str]) -> Reply {
    let mut next = None;
    eventually("an answer", || {
        match Client::connect(next.take().unwrap_or(seed)).ok()?.call(command).ok()? {
            Reply::Error(error) if error.starts_with("MOVED") => {
                next = error.rsplit(' ').next()?.parse().ok();
                None
            }
            Reply::Error(error) if error.starts_with("TRYAGAIN") || error.starts_with("CLUSTERDOWN") => None,
            reply => Some(reply),
        }
    })
}

pub const KEYS: std::ops::Range<u32> = 0..40;

#[track_caller]
pub fn write_keys(seed: SocketAddr, value: &str) {
    KEYS.for_each(|key| {
        assert_eq!(call(seed, &["SET", &key.to_string(), value]), Reply::Status("OK".into()))
    });
}

#[track_caller]
pub fn read_keys(seed: SocketAddr) -> Vec<Reply> {
    KEYS.map(|key| call(seed, &["GET", &key.to_string()])).collect()
}

#[track_caller]
pub fn check_keys(seed: SocketAddr, value: &str) {
    assert_eq!(read_keys(seed), vec![Reply::Bulk(value.into()); KEYS.len()]);
}
