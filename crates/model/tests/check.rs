//! The rules hold in every reachable state, and none of them can be dropped.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};
use tenure_model::freeing::{self, Freeing, INTACT};
use tenure_model::seats::{self, DURABLE, FRESH, Seats};

const SEATS: Seats = Seats { epochs: [1, 2, 3], writes: 1, restarts: 1, flaw: None };
const RIVAL_BIDS: Seats = Seats { epochs: [1, 2, 2], ..SEATS };
const FREEING: Freeing = Freeing { changes: 7, faults: 2, flaw: None };

fn assert_holds<M>(model: M)
where
    M: Model + Debug + Copy + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let checker = model.checker().threads(2).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_breaks<M>(model: M, property: &'static str)
where
    M: Model + Debug + Copy + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let checker = model.checker().finish_when(HasDiscoveries::AllOf([property].into())).spawn_bfs().join();
    let path = checker.discovery(property).unwrap_or_else(|| panic!("{model:?} does not break: {property}"));
    println!("{model:?}: {:?}", path.into_actions());
}

#[test]
fn seats_hold() {
    assert_holds(SEATS);
    assert_holds(RIVAL_BIDS);
}

#[test]
fn freeing_holds() {
    assert_holds(FREEING);
}

#[test]
fn every_rule_of_seats_is_needed() {
    use seats::Flaw::*;
    for flaw in [EpochFalls, CountsOnOne, RestartIsTrusted, AnyTwoSeats, NoSecondLook, TrustsUnasked] {
        assert_breaks(Seats { flaw: Some(flaw), ..SEATS }, DURABLE);
    }
    assert_breaks(Seats { flaw: Some(SameEpoch), ..RIVAL_BIDS }, DURABLE);
    assert_breaks(Seats { flaw: Some(IgnoresEpoch), restarts: 0, ..SEATS }, DURABLE);
    for flaw in [LeaseResumes, NoRevocation, ConfirmsOnOne, ConfirmsUntrusted] {
        assert_breaks(Seats { flaw: Some(flaw), ..SEATS }, FRESH);
    }
}

#[test]
fn every_freeing_rule_is_needed() {
    use freeing::Flaw::*;
    for flaw in [
        IgnoreGeneration,
        FreeWithoutCommit,
        SweepBeforeRestamp,
        SweepAnyEpoch,
        ResendWrite,
        RescueInSameBoot,
        StaleBoot,
    ] {
        assert_breaks(Freeing { flaw: Some(flaw), ..FREEING }, INTACT);
    }
}
