//! Clients of two gateways share keys with cluster clients, while nodes and a third gateway fail.

use rand::seq::IndexedRandom;
use tenure_audit::Role;
use tenure_fleet::{Gateway, Port};

use crate::faults::Fault;
use crate::trial::*;

fn start_gateway(trial: &mut Trial, port: Port) -> Gateway {
    Gateway::start(&mut trial.fleet, port, &[], &Default::default()).unwrap()
}

#[test]
fn gateways_keep_the_promises_while_compute_nodes_and_other_gateways_fail() {
    let mut trial = Trial::start(3, |config| {
        (config.memory_nodes, config.copies, config.memory_bytes) = (3, Some(2), 256 * MIB);
        (config.init_flags, config.cuttable_links) = (vec!["--partitions=16".into()], true);
    });
    trial.settle();
    let [mut frail, steady @ ..] = [(); 3].map(|()| start_gateway(&mut trial, Port::reserve(0).unwrap()));
    let recording = trial.record(|options| {
        let [first, second] = steady.each_ref().map(|gateway| Role::SteadyAnyKey(gateway.address()));
        options.roles = [first, second, Role::AnyKey(frail.address()), Role::Follower].repeat(2);
        (options.collections, options.largest_value) = (true, 40_000);
    });
    for fault in Fault::shuffled(1) {
        let victim = *trial.compute_nodes().choose(&mut rand::rng()).unwrap();
        // It wakes with old routes, and with writes whose clients may have gone.
        frail.freeze().unwrap();
        fault.strike(&mut trial, victim, &recording);
        frail.thaw().unwrap();
        trial.settle();
        await_service(&recording);
        frail = start_gateway(&mut trial, frail.kill());
        await_brief_service(&recording);
    }
    trial.judge(recording);
}
