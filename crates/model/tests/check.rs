//! The rules hold in every reachable state, and none of them can be dropped.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};
use tenure_model::authority::{self, Authority, DURABLE, FENCED, FRESH, REFUSED};
use tenure_model::freeing::{self, Freeing, INTACT};

const AUTHORITY: Authority =
    Authority { last_epoch: 3, writes: 2, faults: 1, clocks_within_bound: true, flaw: None };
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
fn authority_holds() {
    assert_holds(AUTHORITY);
}

#[test]
fn saved_data_does_not_depend_on_clocks() {
    assert_holds(Authority { writes: 1, clocks_within_bound: false, ..AUTHORITY });
}

#[test]
fn freeing_holds() {
    assert_holds(FREEING);
}

#[test]
fn every_authority_rule_is_needed() {
    use authority::Flaw::*;
    for (flaw, property) in [
        (PlainAppend, DURABLE),
        (SettleByReading, REFUSED),
        (GiverResumesUnsettled, FRESH),
        (AcknowledgeEarly, DURABLE),
        (RevocationUndone, FRESH),
        (AnyLeaseCovers, FRESH),
        (NoLeaseCheck, FRESH),
        (LeaseFromReply, FRESH),
        (NoRevocation, FRESH),
        (InexactRoot, FRESH),
        (NoRestamp, FRESH),
        (RestampHigherEpoch, FENCED),
        (NoWait, FRESH),
        (HandOnDuringWait, FRESH),
        (GiverKeepsAnswering, FRESH),
        (ReceiveAnyRoot, FRESH),
    ] {
        assert_breaks(Authority { flaw: Some(flaw), ..AUTHORITY }, property);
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
