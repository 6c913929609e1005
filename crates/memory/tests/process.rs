//! A node as a process: its directory, its settings, and SIGKILL.

use std::collections::VecDeque;
use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Child, Command};
use std::rc::Rc;
use std::time::Duration;

use tenure_host::os::block_on;
use tenure_memory::testing::{TestNode, reserve_port};
use tenure_memory::{Config, Error, run};
use tenure_verbs::{Link, Secrets};

const SIZE: u64 = 16 << 20;

#[test]
fn a_directory_serves_one_node_of_one_size() {
    let (mut owner, mut rival) = (TestNode::start(SIZE), TestNode::start(SIZE));
    rival.config.dir = owner.dir().to_owned();
    assert!(matches!(rival.try_restart(), Err(Error::Locked(_))));
    owner.config.size = SIZE + 1;
    assert!(matches!(owner.try_restart(), Err(Error::SizeChanged { stored: SIZE, .. })));
    rival.restart();
}

#[test]
fn a_missing_file_is_an_error_and_an_unfinished_directory_is_not() {
    let mut node = TestNode::start(SIZE);
    node.stop();
    fs::remove_file(node.dir().join("disk/journal")).unwrap();
    assert!(node.try_restart().unwrap_err().to_string().contains("journal"));
    fs::rename(node.dir().join("disk"), node.dir().join("disk.new")).unwrap();
    node.restart();
}

#[test]
fn a_journal_that_lacks_its_last_answered_write_is_refused_however_soon_the_node_was_killed() {
    let mut node = TestNode::start(SIZE);
    let (address, journal) = (node.address().to_owned(), node.dir().join("disk/journal"));
    let before = fs::read(&journal).unwrap();
    block_on(async move {
        let link = Link::connect(&address, &Secrets::none(), Rc::default()).await.unwrap();
        link.write(0, 9, vec![1; 9].into()).await.unwrap();
    })
    .unwrap();
    node.stop();
    fs::write(&journal, before).unwrap();
    assert!(matches!(node.try_restart(), Err(Error::Damaged(_))));
}

#[test]
fn a_start_takes_the_space_that_a_sparse_copy_of_its_files_lacks() {
    let mut node = TestNode::start(SIZE);
    node.stop();
    let (image, copy) = (node.dir().join("disk/image"), node.dir().join("copy"));
    assert!(Command::new("cp").arg("--sparse=always").args([&image, &copy]).status().unwrap().success());
    fs::rename(&copy, &image).unwrap();
    let has_holes = || fs::metadata(&image).map(|file| file.blocks() * 512 < file.len()).unwrap();
    assert!(has_holes());
    node.restart();
    assert!(!has_holes());
}

#[test]
fn a_size_that_the_disk_cannot_hold_is_refused_and_leaves_nothing_behind() {
    let mut node = TestNode::start(SIZE);
    (node.config.dir, node.config.size) = (node.dir().join("other"), 1 << 46);
    assert!(matches!(node.try_restart(), Err(Error::DiskFull { .. })));
    assert_eq!(fs::read_dir(node.dir()).unwrap().count(), 0);
    node.config.size = SIZE;
    node.restart();
}

#[test]
fn bad_settings_are_refused_before_anything_is_created() {
    let parent = tempfile::tempdir().unwrap();
    let good = Config::new("127.0.0.1:0".to_owned(), parent.path().join("node"), SIZE);
    assert!(matches!(run(Config { listen: "no port".to_owned(), ..good.clone() }), Err(Error::Listen(..))));
    assert!(matches!(run(Config { size: 0, ..good.clone() }), Err(Error::Setting(_))));
    assert!(matches!(run(Config { bandwidth_bits: Some(0), ..good.clone() }), Err(Error::Setting(_))));
    assert!(matches!(run(Config { delay: Duration::from_secs(9), ..good.clone() }), Err(Error::Setting(_))));
    assert!(!good.dir.exists());
}

#[test]
fn metrics_count_what_the_node_did_and_are_all_in_the_manual() {
    let (_port, monitor) = reserve_port().unwrap();
    let node = TestNode::start_with(SIZE, |config| config.metrics_listen = Some(monitor.to_string()));
    let get = |path: &str| {
        let (mut stream, mut response) = (TcpStream::connect(monitor).unwrap(), String::new());
        write!(stream, "GET {path} HTTP/1.1\r\n\r\n").unwrap();
        stream.read_to_string(&mut response).unwrap();
        assert!(response.starts_with("HTTP/1.1 200 OK"), "{response}");
        response
    };
    let address = node.address().to_owned();
    block_on(async move {
        let link = Link::connect(&address, &Secrets::none(), Rc::default()).await.unwrap();
        link.write(0, 5000, vec![1; 5000].into()).await.unwrap();
        link.read(0, 3000).await.unwrap();
    })
    .unwrap();

    let [metrics, ..] = ["/metrics", "/health", "/ready"].map(get);
    let value = |name: &str| {
        let prefix = format!("tenure_memory_{name} ");
        metrics.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse::<f64>().unwrap()
    };
    assert_eq!(["reads_total", "mutations_total", "queued_mutations"].map(value), [1.0, 1.0, 0.0]);
    assert!(value("bytes_in_total") > 5000.0 && value("bytes_out_total") > 3000.0);
    assert!(value("journal_written_bytes_total") >= 8192.0 && value("commit_seconds_sum") > 0.0);
    assert_eq!(value("commit_seconds_bucket{le=\"+Inf\"}"), value("commit_seconds_count"));
    for line in metrics.lines().filter_map(|line| line.strip_prefix("# TYPE tenure_memory_")) {
        let name = line.split(' ').next().unwrap();
        assert!(include_str!("../../../docs/metrics.md").contains(&format!("`{name}`")), "{name}");
    }
}

/// This test's own executable, run again as a node. Dropping it sends SIGKILL.
struct NodeProcess(Child);

impl NodeProcess {
    fn start(listen: &str, dir: &Path) -> NodeProcess {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .args(["--exact", "acknowledged_mutations_survive_sigkill"])
            .stdout(std::process::Stdio::null());
        NodeProcess(command.env("NODE_LISTEN", listen).env("NODE_DIR", dir).spawn().unwrap())
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

const SLOTS: u64 = 61;
const SLOT_BYTES: u32 = 50_001;

/// What mutation number `serial` writes, and where.
fn slot(serial: u64) -> (u64, Vec<u8>) {
    let mut contents = serial.to_le_bytes().repeat(1 + (serial * 977 % 6000) as usize);
    contents.resize(SLOT_BYTES as usize, 0);
    (serial % SLOTS * u64::from(SLOT_BYTES), contents)
}

#[test]
fn acknowledged_mutations_survive_sigkill() {
    if let (Ok(listen), Ok(dir)) = (std::env::var("NODE_LISTEN"), std::env::var("NODE_DIR")) {
        return run(Config::new(listen, dir.into(), SIZE)).unwrap();
    }
    let mut place = TestNode::start(SIZE);
    place.stop();
    block_on(async move {
        let mut acknowledged = 0;
        for round in 0..15 {
            let process = NodeProcess::start(place.address(), place.dir());
            let link = loop {
                match Link::connect(place.address(), &Secrets::none(), Rc::default()).await {
                    Ok(link) => break link,
                    Err(_) => tenure_host::sleep(Duration::from_millis(5)).await,
                }
            };
            let survivors = link.greeting().synced_count;
            assert!(survivors >= acknowledged);
            for (address, contents) in (survivors.saturating_sub(SLOTS)..survivors).map(slot) {
                assert!(link.read(address, SLOT_BYTES).await.unwrap() == contents);
            }
            let mut in_flight = VecDeque::new();
            for serial in survivors..survivors + 150 + round * 17 {
                let (address, contents) = slot(serial);
                let previous = serial.checked_sub(SLOTS).map(|previous| slot(previous).1).unwrap_or_default();
                in_flight.push_back(link.cas(address, SLOT_BYTES, &previous, contents.into()));
                if in_flight.len() > 40 {
                    assert_eq!(in_flight.pop_front().unwrap().await, Ok(true));
                    acknowledged = serial + 1 - 40;
                }
            }
            drop(process);
        }
    })
    .unwrap();
}
