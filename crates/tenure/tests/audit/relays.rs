//! A hot key, whose owner and relays fail.

use std::net::SocketAddr;
use std::time::Duration;

use tenure_audit::Role;
use tenure_fleet::{NodeId, Strain};

use crate::trial::*;

/// The owner of the hot slot and one of its relays, once that relay is sharing reads.
fn owner_and_relay(trial: &Trial) -> Option<[NodeId; 2]> {
    let status = trial.status();
    let node =
        |address: &serde_json::Value| Some(trial.node_at(address.as_str()?.parse::<SocketAddr>().ok()?));
    let owner = node(&status["hot_slots"][0]["owner"])?;
    let mut relays = status["hot_slots"][0]["relays"].as_array()?.iter().filter_map(node);
    Some([owner, relays.find(|&relay| relay != owner && trial.reading(relay, "shared_reads") > 0)?])
}

#[test]
fn a_hot_key_stays_linearizable_when_its_owner_or_a_relay_dies_or_freezes() {
    let mut trial = Trial::start(5, |config| config.threads = 2);
    for round in rounds(4) {
        let recording = trial.record(|options| {
            options.roles = [[Role::Hot; 8].as_slice(), &[Role::Follower]].concat();
            options.pause = Duration::from_millis(2);
        });
        // An owner that copes gets no relays.
        let strain = Strain::on(&trial.fleet.compute_addresses()).unwrap();
        let victim = eventually("a relay shares reads", || owner_and_relay(&trial))[round % 2];
        drop(strain);
        let is_killed = round % 4 < 2;
        if is_killed { trial.fleet.kill(victim) } else { trial.fleet.freeze(victim) }.unwrap();
        // Half the time, the clients still wait in a frozen node when it wakes.
        sleep_up_to(2000);
        if is_killed { trial.fleet.restart(victim) } else { trial.fleet.thaw(victim) }.unwrap();
        await_service(&recording);
        trial.judge(recording);
        trial.settle();
    }
}
