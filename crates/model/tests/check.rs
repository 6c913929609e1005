//! The rules hold in every reachable state, and none of them can be dropped.

use std::fmt::Debug;
use std::hash::Hash;

use stateright::{Checker, HasDiscoveries, Model};
use tenure_model::appends::{self, Appends};
use tenure_model::bridges::{self, Bridges};
use tenure_model::erasing::{self, Erasing};
use tenure_model::freeing::{self, Freeing, INTACT};
use tenure_model::giving_up::{self, GivingUp, Way};
use tenure_model::moves::{self, Moves};
use tenure_model::rivals::{self, Away, Rivals};
use tenure_model::runs::{self, Runs};
use tenure_model::seats::{self, DURABLE, FRESH, Seats, Suspension};

const SEATS: Seats = Seats {
    epochs: [1, 2, 3],
    writes: 1,
    restarts: 1,
    has_twin: false,
    admissions: 1,
    suspension_steps: 0,
    suspension: None,
    has_any_old_disk: false,
    flaw: None,
};
/// One heir bids too low to take part.
const SUSPENDING: Seats = Seats { epochs: [1, 0, 2], suspension_steps: 2, has_any_old_disk: true, ..SEATS };
const LIFTING: Seats = Seats { suspension: Some(Suspension { seat: 2, is_firm: true }), ..SUSPENDING };
const SUSPENDED: Seats = Seats { epochs: SEATS.epochs, suspension_steps: 0, ..LIFTING };
const RIVAL_BIDS: Seats = Seats { epochs: [1, 2, 2], ..SEATS };
/// An owner may admit the twin, and then the original again.
const TWINS: Seats = Seats { epochs: [1, 0, 2], has_twin: true, admissions: 2, ..SEATS };
const FREEING: Freeing = Freeing { changes: 7, faults: 2, flaw: None };
const CUTS: Runs = Runs { batches: 3, most_in_flight: 3, new_runs: 1, heirs: 1, flaw: None };
const RIVAL_HEIRS: Runs = Runs { batches: 1, heirs: 2, ..CUTS };
const BRIDGES: Bridges = Bridges { batches: 2, bridges: 2, flaw: None };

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
fn seats_hold_through_suspensions() {
    [SUSPENDING, LIFTING, SUSPENDED].into_iter().for_each(assert_holds);
}

#[test]
#[ignore = "takes many minutes"]
fn seats_hold_through_suspensions_at_larger_sizes() {
    assert_holds(Seats { suspension_steps: 4, ..SUSPENDING });
    assert_holds(Seats { suspension_steps: 2, ..SUSPENDED });
    assert_holds(Seats { restarts: 2, ..SUSPENDED });
}

#[test]
fn every_rule_of_suspensions_is_needed() {
    use seats::Flaw::*;
    for flaw in [FirmAtOnce, TentativeVouches] {
        assert_breaks(Seats { flaw: Some(flaw), suspension_steps: 1, ..SUSPENDING }, DURABLE);
    }
    for (flaw, suspension_steps) in [(IgnoresSuspension, 0), (SuspendedCounts, 0), (LiftedAtOnce, 1)] {
        assert_breaks(
            Seats { flaw: Some(flaw), suspension_steps, has_any_old_disk: false, ..LIFTING },
            DURABLE,
        );
    }
}

#[test]
fn seats_hold_with_twins() {
    assert_holds(TWINS);
    assert_holds(Seats { suspension: LIFTING.suspension, ..TWINS });
}

/// With a second restart, an heir may have no two trusted seats, and go by all three.
#[test]
#[ignore = "takes many minutes"]
fn seats_hold_with_twins_at_larger_sizes() {
    assert_holds(Seats { epochs: SEATS.epochs, admissions: 1, ..TWINS });
    assert_holds(Seats { has_any_old_disk: true, ..TWINS });
    assert_holds(Seats { restarts: 2, ..TWINS });
    assert_holds(Seats { has_twin: true, ..LIFTING });
    assert_holds(Seats { has_twin: true, ..SUSPENDING });
    assert_holds(Seats { restarts: 2, suspension: LIFTING.suspension, ..TWINS });
}

#[test]
fn every_rule_of_twins_is_needed() {
    use seats::Flaw::*;
    for property in [DURABLE, FRESH] {
        assert_breaks(Seats { flaw: Some(NamesNoBoot), ..TWINS }, property);
    }
    assert_breaks(Seats { flaw: Some(SuspendedCounts), suspension: LIFTING.suspension, ..TWINS }, FRESH);
    assert_breaks(Seats { flaw: Some(VouchesUntold), ..TWINS }, DURABLE);
    assert_breaks(Seats { flaw: Some(AdmitsWhileFresh), ..TWINS }, DURABLE);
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
fn a_seat_moves_safely_and_only_by_both_its_rules() {
    assert_holds(Moves { flaw: None });
    for flaw in [moves::Flaw::VotesEarly, moves::Flaw::PrimedVotes] {
        assert_breaks(Moves { flaw: Some(flaw) }, DURABLE);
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

#[test]
fn overlapping_appends_are_safe_and_need_each_rule() {
    let model = |flaw| Appends { most_in_flight: 3, flaw };
    assert_holds(model(None));
    assert_breaks(model(Some(appends::Flaw::UncountedFollowers)), appends::COPIED);
    assert_breaks(model(Some(appends::Flaw::DoubtlessFollowers)), appends::LEFT_OUT);
    assert_breaks(model(Some(appends::Flaw::BelievedAfterCut)), appends::KEPT);
    assert_breaks(model(Some(appends::Flaw::LinkFirst)), appends::COPIED);
}

#[test]
fn a_log_may_be_cut_at_any_moment() {
    assert_holds(CUTS);
    assert_holds(Runs { batches: 2, new_runs: 2, ..CUTS });
    assert_holds(RIVAL_HEIRS);
}

#[test]
#[ignore = "takes over a minute"]
fn a_log_may_be_cut_at_any_moment_at_larger_sizes() {
    assert_holds(Runs { most_in_flight: 2, new_runs: 2, ..CUTS });
    assert_holds(Runs { batches: 2, ..RIVAL_HEIRS });
}

#[test]
fn every_rule_of_cuts_is_needed() {
    use runs::Flaw::*;
    for (flaw, property) in [
        (BelievedAfterCut, runs::KEPT),
        (AcknowledgedUnnamed, runs::KEPT),
        (OneSeat, runs::KEPT),
        (Unfenced, runs::KEPT),
        (DropsLoneBatches, runs::KEPT),
        (EndsAfterFlight, runs::LEFT_OUT),
        (RefusedEarly, runs::LEFT_OUT),
        (RefusedWhileNamed, runs::LEFT_OUT),
        (ReadsPastTheEnd, runs::LEFT_OUT),
        (NamedEarly, runs::COPIED),
        (TrustsLoneBatches, runs::COPIED),
        (ServesEarly, runs::AGREED),
    ] {
        assert_breaks(Runs { flaw: Some(flaw), ..RIVAL_HEIRS }, property);
    }
}

#[test]
fn a_log_may_be_bridged_at_any_moment() {
    assert_holds(BRIDGES);
}

#[test]
#[ignore = "takes minutes"]
fn a_log_may_be_bridged_at_any_moment_at_larger_sizes() {
    assert_holds(Bridges { batches: 3, ..BRIDGES });
}

#[test]
fn every_rule_of_bridges_is_needed() {
    use bridges::Flaw::*;
    for (flaw, property) in [
        (OneSeat, bridges::KEPT),
        (UncheckedLease, bridges::KEPT),
        (Shortest, bridges::KEPT),
        (ClosesUnsaved, bridges::KEPT),
        (TrustsUnderBridge, bridges::KEPT),
        (RefusedUnderBridge, bridges::LEFT_OUT),
        (OpensWithoutFollowers, bridges::WHOLE),
        (LogRunsAhead, bridges::WHOLE),
        (GoesOnEarly, bridges::WHOLE),
        (RenewsInPart, bridges::WHOLE),
    ] {
        assert_breaks(Bridges { flaw: Some(flaw), ..BRIDGES }, property);
    }
}

#[test]
fn a_disk_is_erased_safely_and_only_by_all_its_rules() {
    use erasing::Flaw::*;
    assert_holds(Erasing { flaw: None });
    assert_breaks(Erasing { flaw: Some(IdleRunStaysOpen) }, erasing::WARNED);
    for flaw in [ErasesUncompared, ErasesUnchecked] {
        assert_breaks(Erasing { flaw: Some(flaw) }, erasing::SOMEWHERE);
    }
}

#[test]
fn a_race_of_heirs_ends_with_an_owner() {
    for away in [Away::None, Away::Known, Away::Later] {
        assert_holds(Rivals { away, flaw: None });
    }
}

#[test]
fn every_rule_for_rivals_is_needed() {
    use rivals::Flaw::*;
    assert_breaks(Rivals { away: Away::Known, flaw: Some(AnyOrder) }, rivals::NO_SPLIT);
    assert_breaks(Rivals { away: Away::None, flaw: Some(NobodyDefers) }, rivals::FEW_ROUNDS);
    for away in [Away::None, Away::Later] {
        assert_breaks(Rivals { away, flaw: Some(NobodyMends) }, rivals::OWNED);
        assert_breaks(Rivals { away, flaw: Some(AllMend) }, rivals::FEW_ROUNDS);
    }
}

#[test]
fn a_write_that_was_given_up_undoes_no_later_one_and_only_by_all_its_rules() {
    use Way::*;
    use giving_up::Flaw::*;
    for way in [SameFront, OtherFront, FormerOwner] {
        for is_forwarded in [false, true] {
            assert_holds(GivingUp { is_forwarded, way, flaw: None });
            for flaw in [ExcusesHalfClose, DatesFromAccept] {
                assert_breaks(GivingUp { is_forwarded, way, flaw: Some(flaw) }, giving_up::KEPT);
            }
        }
    }
    for (is_forwarded, way, flaw) in [
        (false, SameFront, TrustsTheTurn),
        (false, OtherFront, TrustsTheTurn),
        (true, SameFront, TrustsTheTurn),
        (true, OtherFront, UsesFreshReading),
        (true, OtherFront, UsesLaterReading),
        (true, OtherFront, VouchesAtOnce),
        (true, OtherFront, PassesDoubted),
        (true, SameFront, PassesDoubted),
        (false, FormerOwner, IgnoresArrival),
        (true, FormerOwner, IgnoresArrival),
    ] {
        assert_breaks(GivingUp { is_forwarded, way, flaw: Some(flaw) }, giving_up::KEPT);
    }
}
