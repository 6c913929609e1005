//! When `status` says that a memory node can be stopped.

use tenure_fleet::NodeId::Memory;

use crate::trial::*;

/// Nothing is written, so no root changes for any other reason.
#[test]
fn none_can_be_spared_while_the_compute_nodes_are_cut_off_from_one_that_the_tool_reaches() {
    let mut trial = Trial::with_two_copies(2, 3);
    trial.fleet.cut(Memory(2)).unwrap();
    until("no node can be spared", || trial.status()["safe_to_stop_a_memory_node"] == false);
    for _ in 0..4 {
        let status = trial.status();
        assert!(
            status["memory_nodes"][2]["state"] == "up" && status["safe_to_stop_a_memory_node"] == false,
            "{status}"
        );
    }
    trial.fleet.heal(Memory(2)).unwrap();
    trial.await_safety();
}
