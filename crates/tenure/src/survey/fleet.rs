//! What is wrong with a fleet whose nodes all beat.

use std::collections::BTreeMap;
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use tenure_control::{Node, Report, State};
use tenure_pool::{MemberId, Pool};

use super::Board;

const PATIENCE: Duration = Duration::from_secs(2);

pub(super) fn warnings(board: &Board) -> Vec<String> {
    let (view, mut warnings) = (&board.now.view, Vec::new());
    let report = |cell| board.now.reports.get(&cell).filter(|_| board.beats(cell));
    let reports = |node: &Node| Vec::from_iter(node.workers.iter().filter_map(|it| report(it.occupant.cell)));
    let beating =
        Vec::from_iter(view.nodes().iter().map(|node| (node, reports(node))).filter(|it| !it.1.is_empty()));

    let planner = view.planner().and_then(|planner| report(planner.occupant.cell));
    if !beating.is_empty() && planner.is_none_or(|report| report.has_failed_to_plan) {
        warnings.push("no compute node is planning, so none can join or leave; their logs say why".into());
    }
    for (node, own) in &beating {
        let misses = |reports: &[&Report]| reports.iter().any(|report| report.reach.misses(node.process));
        let missed_by =
            Vec::from_iter(beating.iter().filter(|it| misses(&it.1)).map(|it| it.0.address.as_str()));
        let is_idle = own.iter().all(|report| report.requests_per_second == 0);
        let whence = if node.workers.iter().any(|worker| worker.state == State::Unreachable) {
            "any other, and is given no keys while a better node runs".to_owned()
        } else if !missed_by.is_empty() {
            missed_by.join(", ")
        } else if beating.len() == 1 && is_idle && !accepts(&node.address) {
            // A lone node has no other witness.
            "here, and has no requests".to_owned()
        } else {
            continue;
        };
        let address = &node.address;
        warnings.push(format!(
            "compute node {address} cannot be reached from {whence}; check its --advertise and the network"
        ));
    }
    warnings
}

pub(super) fn slow_nodes(pool: &Pool, board: &Board) -> Vec<String> {
    let slow = board.now.view.workers().filter(|it| it.state == State::Slow && board.beats(it.occupant.cell));
    let workers = slow.map(|worker| &worker.identity.address).map(|address| {
        format!("compute node {address} is far slower than the others, and is given no keys; check its CPU and network")
    });
    let mut accusers = BTreeMap::<_, usize>::new();
    for (_, report) in board.now.reports.iter().filter(|&(&cell, _)| board.beats(cell)) {
        report.slow_member.inspect(|&member| *accusers.entry(MemberId(member)).or_default() += 1);
    }
    let members = accusers.into_iter().map(|(member, count)| {
        let address = pool.address(member).unwrap_or_default();
        format!(
            "memory node {address} is far slower than the others for {count} of the compute nodes, and is avoided; \
             check its CPU, disk and network"
        )
    });
    workers.chain(members).collect()
}

fn accepts(address: &str) -> bool {
    let mut candidates = address.to_socket_addrs().into_iter().flatten();
    candidates.any(|address| TcpStream::connect_timeout(&address, PATIENCE).is_ok())
}
