use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use tenure_host::{sleep, timeout};
use tenure_memory::testing::TestNode;
use tenure_pool::{
    Lane, MemberId, Options, Pool, PoolError, Refusal, STAMP_BYTES, Swapped, fresh_stamp, init,
};
use tenure_verbs::Secrets;

pub const SIZE: u64 = 4 << 20;

pub fn run(test: impl Future<Output = ()> + 'static) {
    tenure_host::os::block_on(async { timeout(Duration::from_secs(120), test).await })
        .unwrap()
        .expect("the test hung");
}

pub fn options() -> Options {
    Options { segment_bytes: Some(4096), cells: Some(8), member_limit: 8, copies: 1, ..Options::default() }
}

pub fn start(count: usize) -> Vec<TestNode> {
    (0..count).map(|_| TestNode::start(SIZE)).collect()
}

pub fn addresses(nodes: &[TestNode]) -> Vec<String> {
    nodes.iter().map(|node| node.address().to_owned()).collect()
}

pub async fn initialised(count: usize) -> Vec<TestNode> {
    let nodes = start(count);
    init(&addresses(&nodes), &Secrets::none(), &options(), format).await.unwrap();
    nodes
}

pub async fn open(nodes: &[TestNode]) -> Pool {
    Pool::open(&addresses(nodes), &Secrets::none()).await.unwrap()
}

/// Stands in for the partition crate: stamps the first word of the member's first segment.
pub async fn format(pool: &Pool, member: MemberId) -> Result<(), PoolError> {
    let stamp = Bytes::copy_from_slice(&fresh_stamp());
    pool.swap(member, Lane::Bulk, pool.segment_address(member, 0), STAMP_BYTES, &[], stamp).await.map(drop)
}

pub async fn word(pool: &Pool, member: MemberId) -> Result<Bytes, PoolError> {
    pool.read(member, Lane::Request, pool.segment_address(member, 0), STAMP_BYTES).await
}

/// Gives that word a new stamp, and returns it.
pub async fn write(pool: &Pool, member: MemberId) -> Bytes {
    let (old, new) =
        (eventually(async || word(pool, member).await.ok()).await, Bytes::copy_from_slice(&fresh_stamp()));
    let address = pool.segment_address(member, 0);
    assert_eq!(
        pool.swap(member, Lane::Request, address, STAMP_BYTES, &old, new.clone()).await,
        Ok(Swapped::Applied)
    );
    new
}

pub async fn eventually<T>(mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    loop {
        if let Some(found) = attempt().await {
            return found;
        }
        sleep(Duration::from_millis(10)).await;
    }
}

/// Waits out unreachability. `None` means that the member is in use.
pub async fn verdict(pool: &Pool, member: MemberId) -> Option<Refusal> {
    eventually(async || match word(pool, member).await {
        Ok(_) => Some(None),
        Err(PoolError::Refused { refusal, .. }) => Some(Some(refusal)),
        Err(_) => None,
    })
    .await
}

/// C34: until the worker says why it does not use the member.
pub async fn await_bar(worker: &Pool, member: MemberId) {
    let error = async || word(worker, member).await.expect_err("it may be of another pool").to_string();
    eventually(async || error().await.contains("may be copies").then_some(())).await;
}

pub fn copy_disk(node: &mut TestNode) -> TempDir {
    let copy = TempDir::new().unwrap();
    node.stop();
    replace_files(copy.path(), node.dir());
    node.restart();
    copy
}

pub fn replace_disk(node: &mut TestNode, copy: &TempDir) {
    node.stop();
    replace_files(node.dir(), copy.path());
    node.restart();
}

fn replace_files(target: &Path, source: &Path) {
    fs::remove_dir_all(target).unwrap();
    assert!(Command::new("cp").arg("-r").arg(source).arg(target).status().unwrap().success());
}
