//! Setups that press on one part of the design. A run that mixes every fault reaches each hazard seldom.

use std::time::Duration;

use clap::ValueEnum;
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};

use super::drills::Drill;
use super::faults::Fault::*;
use super::setup::{MIXED_CACHE, Setup, Theme};
use crate::world::RIVALS;

const RELAYS: &str = "control: the busiest slot counts as hot";
const SHARED_READS: &str = "front: share a read of a cool key";
const EARLY_CYCLES: &str = "cycle: early";
const ANY_VICTIM: &str = "cycle: any victim";

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Recipe {
    /// Any faults
    Mixed,
    /// The whole fleet dies again and again
    CrashLoop,
    /// Joins and leaves, between clocks that disagree
    Moves,
    /// All clients go through gateways, which fail too, and one key is hot
    Gateways,
    /// Owners lose the pool and keep their clients
    Isolation,
    /// Owners are paused with their clocks stopped, and keep their clients
    StoppedClocks,
    /// A lasting fault strikes a small fleet, which has only just recovered
    Aftershock,
    /// Workers take partitions from live owners, while verbs are late
    Rivals,
    /// Owners change while every node has readers, and writes are too few to fence an old owner
    Readers,
    /// Verbs arrive late, or lose their replies
    LateVerbs,
    /// One group takes most requests, through relays
    HotKey,
    /// Reads go to the pool and race the cleaner
    ColdReads,
    /// Memory nodes lose power in the middle of writes
    PowerLoss,
    /// Memory nodes stay down for longer than anyone waits
    LongOutage,
    /// Disks stall again and again, and nothing else goes wrong
    SlowDisks,
    /// The pool stays about two thirds full
    Crowded,
    /// A crowded pool gains memory nodes, so that partitions have segments away from home
    Spilled,
    /// The same, and then the new memory node loses its last moments
    SpilledOldDisk,
    /// One node's links to the pool fail and return for 25 s, and its keys must be served meanwhile
    Flapping,
    /// Up to three nodes in four lose packets to and from the pool for 25 s, and their keys must be served
    Lossy,
    /// The network divides the keepers and the fleet for 25 s, and clients that reach both sides must be served
    Split,
    /// The same, but both sides reach a home that keeps no board
    SharedHome,
    /// The network splits up to four ways for 25 s, and one side has compute nodes but no keeper
    LoneHome,
    /// For 25 s a node takes no connections, or two are cut from each other, and all keys must be served
    Unreachable,
    /// The planner beats and cannot plan, and nodes must still join and leave
    StuckPlanner,
    /// The pool stalls again and again while a node waits for a cell, and nobody may be evicted
    FullBoard,
    /// Two copies: one memory node goes back to old disks again and again, while others restart and owners die
    Rollbacks,
    /// Two copies: one memory node fails in every way, and at last for good, while compute nodes fail too
    BadNode,
    /// Two copies: memory nodes stutter under busy writers, while owners change and die, and one node goes back to old disks
    Stutters,
    /// Two copies: each memory node fails in turn, and no request may wait over 250 ms
    NodesInTurn,
    /// Two copies: three memory nodes are lost in turn, each repaired while compute nodes fail
    Losses,
    /// Two copies: a standing order meets a dead, silent, hung or empty memory node, often in a power cut
    StandingOrder,
    /// Two copies: a pool of one is migrated, and a disk goes back during that and before its repair
    Migrated,
    /// Workers with no control plane take partitions from each other at whim, under any faults
    Contest,
    FullPool,
    /// Values of many segments are written to a full pool, while power fails and nodes die
    Brimful,
    FlippedBits,
    OldDisk,
    EmptyDisk,
    #[value(skip)]
    Drill(Drill),
}

impl Recipe {
    /// The drills, or the recipes for whole clusters.
    pub(super) fn of_kind(copies: u32, are_drills: bool) -> Vec<Recipe> {
        let is_of_kind = |recipe: &Recipe| matches!(recipe, Recipe::Drill(_)) == are_drills;
        Recipe::all().filter(is_of_kind).filter(|recipe| recipe.allows(copies)).collect()
    }

    pub fn allows(self, copies: u32) -> bool {
        self.only_copies().is_none_or(|only| only == copies)
    }

    pub(super) fn only_copies(self) -> Option<u32> {
        match self {
            Recipe::Rollbacks | Recipe::BadNode | Recipe::NodesInTurn | Recipe::Losses => Some(2),
            Recipe::Migrated | Recipe::StandingOrder | Recipe::Stutters => Some(2),
            Recipe::Drill(drill) => drill.only_copies(),
            _ => None,
        }
    }

    pub fn all() -> impl Iterator<Item = Recipe> {
        let drills = Drill::value_variants().iter().copied().map(Recipe::Drill);
        Recipe::value_variants().iter().copied().chain(drills)
    }

    /// Takes the name of any recipe, drills included.
    pub fn parser() -> impl TypedValueParser<Value = Recipe> {
        let named = |name: String| Recipe::all().find(|recipe| recipe.name().matches(&name, false));
        PossibleValuesParser::new(Recipe::all().map(Recipe::name))
            .map(move |name| named(name).expect("it is one of the possible values"))
    }

    fn name(self) -> PossibleValue {
        let name = if let Recipe::Drill(drill) = self {
            drill.to_possible_value()
        } else {
            self.to_possible_value()
        };
        name.expect("only drills are skipped")
    }

    pub(super) fn apply(self, setup: &mut Setup) {
        let mut press = |faults: &[_], gap_ms, provoked: &[_]| {
            (setup.faults, setup.provoked) = (faults.to_vec(), provoked.to_vec());
            setup.mean_gap = Duration::from_millis(gap_ms);
        };
        match self {
            Recipe::Mixed => {}
            Recipe::CrashLoop => {
                press(&[KillFleet, KillFleet, DieAtStep], 120, &[]);
                (setup.compute_nodes, setup.most_threads) = (4, 3);
            }
            Recipe::Moves => {
                press(&[Join, Leave, Leave, DelayRootSwap, JumpWallClock, PauseAtStep], 300, &[]);
                (setup.wall_skew_ms, setup.stubborn_odds) = (2000, 2);
            }
            Recipe::Gateways => {
                let faults = [Join, Leave, ResetConnections, CutFromPool, DieAtStep, PauseAtStep, LoseReply];
                press(&faults, 400, &[RELAYS, SHARED_READS]);
                (setup.gateways, setup.any_key_odds, setup.hot_percent) = (2, 1, 50);
            }
            Recipe::Isolation => {
                press(&[CutFromPool], 1200, &[]);
                setup.stubborn_odds = 2;
                (setup.busy_groups, setup.clients) = (setup.busy_groups.min(8), 7);
            }
            Recipe::StoppedClocks => {
                Recipe::Isolation.apply(setup);
                setup.faults = vec![StopClock];
            }
            Recipe::Aftershock => {
                press(&[CutFromPool, CutOneWay, FreezeCompute, KillFleet, KillMemory, Join, Leave], 700, &[]);
                setup.lasting_fault_odds = 1;
                (setup.compute_nodes, setup.clients, setup.trouble) = (2, 2, setup.trouble / 2);
                (setup.busy_groups, setup.pause_ms) = (setup.busy_groups.min(16), 20..=200);
            }
            Recipe::Rivals => {
                press(&[DelayRootSwap, DelayVerb, PauseAtStep, ResetConnections, Join], 200, &[RIVALS]);
                setup.stubborn_odds = 2;
            }
            Recipe::Readers => {
                let faults = [[Join, Leave, DelayRootSwap, DelayLeaseSwap], [DelayRootReply; 4]];
                press(faults.as_flattened(), 80, &[RIVALS]);
                (setup.any_key_odds, setup.reads_percents) = (1, &[50, 95, 100, 100, 100]);
                (setup.pause_ms, setup.trouble, setup.hot_percent) = (1..=8, Duration::from_secs(4), 70);
                (setup.busy_groups, setup.clients, setup.cache_bytes) = (4, 7, 512 << 10);
            }
            Recipe::LateVerbs => {
                press(&[DelayVerb, DelayVerb, LoseReply, LoseReply, Join], 100, &[EARLY_CYCLES])
            }
            Recipe::HotKey => {
                press(&[Join, Leave, ResetConnections, CutOneWay, LoseReply], 400, &[RELAYS, SHARED_READS]);
                (setup.hot_percent, setup.any_key_odds, setup.clients) = (80, 2, 7);
                setup.weather.spike_odds = 4;
            }
            Recipe::ColdReads => {
                press(&[DelayRead, DelayRead, DelayRead, PauseAtStep], 100, &[EARLY_CYCLES, ANY_VICTIM]);
                (setup.cache_bytes, setup.busy_groups) = (setup.cache_bytes.clamp(16 << 10, 64 << 10), 300);
                setup.cache_policy = MIXED_CACHE;
            }
            Recipe::PowerLoss => {
                press(&[KillMemoryAtStep, KillMemoryAtStep, PowerCut, FailSync], 300, &[]);
                (setup.disk_latency, setup.outage_ms) = (Duration::from_millis(3), 1..=100);
            }
            Recipe::LongOutage => {
                press(&[KillMemory, Leave, Join, KillCompute], 1500, &[]);
                (setup.trouble, setup.outage_ms) = (Duration::from_secs(16), 10_000..=14_000);
            }
            Recipe::SlowDisks => {
                press(&[StallDisk], 1000, &[]);
                setup.lasting_fault_odds = usize::MAX;
            }
            Recipe::Crowded => (setup.fill_percent, setup.busy_groups) = (65, 400),
            Recipe::Spilled => {
                press(&[AddMember], 100, &[]);
                (setup.fill_percent, setup.busy_groups) = (88, 400);
                let members = if setup.has_two_copies() { 3 } else { 1 };
                (setup.members, setup.damaged_member, setup.spills) = (members, 0, true);
                setup.lasting_fault_odds = 1;
            }
            Recipe::SpilledOldDisk => {
                Recipe::Spilled.apply(setup);
                (setup.theme, setup.damaged_member) = (Theme::OldDisk, setup.members as u16);
            }
            Recipe::Flapping => {
                setup.theme = Theme::Flapping;
                (setup.pool.partitions, setup.busy_groups) = (Some(8), 32);
                (setup.clients, setup.pause_ms) = (2, 50..=200);
                setup.member_bytes += 128 * u64::from(setup.pool.segment_bytes.unwrap_or(0));
            }
            Recipe::Lossy => {
                Recipe::Flapping.apply(setup);
                (setup.theme, setup.compute_nodes) = (Theme::Lossy, setup.compute_nodes.max(3) + 1);
            }
            Recipe::Split => {
                Recipe::Flapping.apply(setup);
                (setup.theme, setup.members) = (Theme::Split, setup.members.max(2));
                (setup.compute_nodes, setup.most_threads) =
                    (2 * setup.compute_nodes - 2, setup.most_threads.min(2));
            }
            Recipe::SharedHome => {
                Recipe::Split.apply(setup);
                (setup.theme, setup.members, setup.pool.cells) = (Theme::SharedHome, 4, Some(256));
                // `init` writes the board at once.
                setup.journal_bytes = 512 << 10;
            }
            Recipe::LoneHome => {
                Recipe::Split.apply(setup);
                (setup.theme, setup.members) = (Theme::LoneHome, 4 + setup.members % 2);
            }
            Recipe::Unreachable => {
                Recipe::Flapping.apply(setup);
                setup.theme = Theme::Unreachable;
            }
            Recipe::StuckPlanner => {
                Recipe::Flapping.apply(setup);
                setup.theme = Theme::StuckPlanner;
            }
            Recipe::FullBoard => {
                Recipe::Flapping.apply(setup);
                (setup.theme, setup.most_threads) = (Theme::FullBoard, 1);
                setup.pool.cells = Some(setup.compute_nodes as u32);
            }
            Recipe::Rollbacks => {
                let others = [KillMemory, KillCompute, PauseAtStep, DelayRootSwap, DelayVerb, CutOneWay];
                press([[RollBack; 6], others].as_flattened(), 250, &[RIVALS]);
                (setup.outage_ms, setup.stubborn_odds) = (1..=300, 2);
            }
            Recipe::Stutters => {
                let others =
                    [Interrupt, Interrupt, KillCompute, Join, Leave, RollBack, KillMemory, LoseReply];
                press([[Stutter; 8], others].as_flattened(), 150, &[RIVALS]);
                (setup.outage_ms, setup.pause_ms, setup.trouble) = (1..=100, 1..=8, setup.trouble / 2);
                (setup.busy_groups, setup.fill_percent, setup.large_segments) =
                    (setup.busy_groups.min(24), 2, 1);
                setup.member_bytes += 256 * u64::from(setup.pool.segment_bytes.unwrap_or(0));
                setup.journal_bytes = 4 << 20;
            }
            Recipe::Migrated => {
                Recipe::Rollbacks.apply(setup);
                (setup.theme, setup.fill_percent) = (Theme::Migrated, setup.fill_percent.min(25));
            }
            Recipe::StandingOrder => {
                (setup.theme, setup.fill_percent) = (Theme::StandingOrder, setup.fill_percent.min(25));
                (setup.clients, setup.pause_ms) = (2, 20..=200);
            }
            Recipe::BadNode => setup.theme = Theme::BadNode,
            Recipe::NodesInTurn => {
                (setup.theme, setup.clients, setup.pause_ms) = (Theme::NodesInTurn, 2, 20..=200);
            }
            Recipe::Losses => {
                press(&[Interrupt, Interrupt, Interrupt, KillCompute, Join, Leave, DelayRootSwap], 300, &[]);
                setup.theme = Theme::Losses;
            }
            Recipe::Contest => {
                setup.faults.extend([CutOneWay, KillMemory, DelayRootSwap, Interrupt]);
                (setup.theme, setup.mean_gap) = (Theme::Contest, setup.mean_gap / 5);
                setup.pool.partitions = setup.pool.partitions.min(Some(2));
                (setup.busy_groups, setup.outage_ms) = (setup.busy_groups.min(40), 1..=1000);
            }
            Recipe::FullPool => setup.theme = Theme::FullPool,
            Recipe::Brimful => {
                press(
                    &[PowerCut, KillMemoryAtStep, FreezeMemory, DieAtStep, KillCompute, CutOneWay],
                    500,
                    &[],
                );
                (setup.theme, setup.large_segments, setup.prelude) =
                    (Theme::FullPool, 16, Duration::from_secs(6));
                (setup.busy_groups, setup.reads_percents) = (setup.busy_groups.min(6), &[20]);
            }
            Recipe::FlippedBits => {
                press(&[Join, Leave, KillCompute, KillFleet], 700, &[EARLY_CYCLES, ANY_VICTIM]);
                (setup.theme, setup.trouble) = (Theme::FlippedBits, Duration::from_secs(1));
            }
            Recipe::OldDisk | Recipe::EmptyDisk => {
                setup.theme = if self == Recipe::OldDisk { Theme::OldDisk } else { Theme::EmptyDisk };
                // A lone member has no other to witness its history.
                setup.members = setup.members.max(2);
            }
            Recipe::Drill(drill) => drill.apply(setup),
        }
    }

    /// The recipe that soonest shows what breaking this rule does.
    pub fn exposing(rule: &str) -> Recipe {
        match rule {
            "S1" | "S1.mismatch" | "D1" | "D1.blank" => Recipe::PowerLoss,
            "D2" | "D2.lead" | "S240" | "S240.changed" => Recipe::Drill(Drill::Refills),
            "S9.bound" => Recipe::Drill(Drill::CutFrees),
            "S10" => Recipe::FullPool,
            "S10.index" => Recipe::Drill(Drill::LargeIndex),
            "S10.return" => Recipe::Drill(Drill::ManySmallDeletes),
            "S17" | "S17.count" | "S17.listed" => Recipe::Drill(Drill::SharedNames),
            "S18" | "S18.floor" | "S18.loose" | "S18.undone" => Recipe::Drill(Drill::Repeats),
            "S20" | "S22" | "S22.gone" | "S145" | "S146" | "S280" | "S290" | "S301" => {
                Recipe::Drill(Drill::GivenUpWrites)
            }
            "S23" | "S24" | "S25" => Recipe::Drill(Drill::BehindAGateway),
            "S25.wait" | "S25.long" => Recipe::Drill(Drill::UncarriedReads),
            "S41" | "M41" => Recipe::Drill(Drill::Relays),
            "S44" => Recipe::Drill(Drill::StarvedGateway),
            "S26" => Recipe::Gateways,
            "S21" | "S21.refused" => Recipe::Drill(Drill::LostAnswers),
            _ if rule.starts_with("S19") => Recipe::Drill(Drill::Pages),
            "S40.gap" | "S40.heir" => Recipe::Drill(Drill::Feed),
            "H1" | "H1.whole" | "H2" | "H2.stay" | "H5" | "H12" | "H13" | "H21" | "H31" => {
                Recipe::Drill(Drill::History)
            }
            "H1.again" => Recipe::Drill(Drill::RepeatingHeir),
            "H3" | "H3.hold" | "H3.bound" | "H23" => Recipe::Drill(Drill::LateReader),
            "T10" => Recipe::Drill(Drill::ScatteredShrinking),
            "S181" => Recipe::Drill(Drill::SteadyOverwrites),
            "S182" => Recipe::Drill(Drill::RenewalsInAFullPool),
            "T11" | "T13" => Recipe::Drill(Drill::Pages),
            "S48" | "S49" | "S49.feed" => Recipe::Drill(Drill::UnreadFields),
            "S123" => Recipe::Drill(Drill::EarlierHeir),
            "S51" => Recipe::Drill(Drill::RepeatedReading),
            "S11.field" => Recipe::Drill(Drill::ExpiredField),
            "S33.session" | "S33.place" | "S99" | "S124" | "S125" => Recipe::Drill(Drill::UndeclaredKeys),
            "S34.next" | "S34.gap" => Recipe::Drill(Drill::BlockedClients),
            "S63.given_up" | "S63.unchanged" => Recipe::Drill(Drill::AbandonedLoad),
            "S39" => Recipe::Drill(Drill::ReplacedFunction),
            "S47.blocked" | "S47.exec" | "S47.script" => Recipe::Drill(Drill::LostRight),
            "S70" | "S71" | "S72" | "S73" => Recipe::Drill(Drill::CarelessClients),
            "S74.silent" | "S74.stale" | "S315" => Recipe::Drill(Drill::GatewaysSearch),
            "S107" | "S107.steady" | "S107.order" | "S107.reply" | "S108" | "S110" => {
                Recipe::Drill(Drill::SlowCallers)
            }
            "S54" => Recipe::Drill(Drill::Repeats),
            "S89" | "S90" => Recipe::Drill(Drill::Expiries),
            "S46" => Recipe::Drill(Drill::NewEvents),
            "S119" | "S141" | "S142" => Recipe::Drill(Drill::ScriptMessages),
            "S35.backlog" | "S35.gap" | "S135" | "S93" => Recipe::Drill(Drill::Subscribers),
            "S135.gap" | "S155" => Recipe::Drill(Drill::Unsubscribing),
            "S97" => Recipe::Drill(Drill::Followers),
            "S156" => Recipe::Drill(Drill::LaggingFollowers),
            "S36.unknown" | "S36.script" => Recipe::Drill(Drill::OpenWrites),
            "S320" => Recipe::Drill(Drill::AbandonedWatch),
            "H30" => Recipe::Drill(Drill::FewClocks),
            "S11.own_clock" => Recipe::Drill(Drill::WrongClock),
            "S11.paused" | "S111" | "H25" => Recipe::Drill(Drill::StoppedClock),
            "S15" => Recipe::OldDisk,
            "C2.migrate" | "S15.migrate" => Recipe::Migrated,
            "S15.giver" | "S15.heir" => Recipe::Drill(Drill::ShortLog),
            "S15.afresh" | "S15.keepers" | "S15.probation" | "S15.prompt" | "S15.twice" => {
                Recipe::Drill(Drill::CutWitness)
            }
            "S5.place" | "S5.root" => Recipe::Drill(Drill::SweptCheckpoint),
            "S4.lease" => Recipe::Drill(Drill::DeposedWriter),
            "C12" => Recipe::Readers,
            "C12.early" => Recipe::Drill(Drill::LateConfirmation),
            "M4" | "M4.alone" | "M5" => Recipe::Drill(Drill::SlowNodes),
            "C61.late" => Recipe::Drill(Drill::Stalls),
            "C80" | "C80.heir" | "C80.unread" | "C81" => Recipe::Drill(Drill::LostZone),
            "C82" => Recipe::Drill(Drill::BridgeOverAGap),
            "C83" | "C83.repair" => Recipe::Drill(Drill::RottenSideLog),
            "C84" => Recipe::Drill(Drill::CheckedCut),
            "C85" => Recipe::Drill(Drill::AbsentZone),
            "C62" | "C64" => Recipe::Stutters,
            _ if ["C61", "C62", "C63", "C65", "C66"].iter().any(|family| rule.starts_with(family)) => {
                Recipe::Drill(Drill::Bridges)
            }
            _ if ["C70", "C71", "C72"].iter().any(|family| rule.starts_with(family)) => {
                Recipe::Drill(Drill::Briefings)
            }
            "C73" => Recipe::Drill(Drill::HalfABatch),
            "M3.root" => Recipe::Drill(Drill::LastRoot),
            "C5.giver" | "M3.unread" | "M12" => Recipe::Drill(Drill::TalkativeGiver),
            "C2.lease" | "C2.trust" | "C4.unasked" | "C6.boot" | "C12.one" | "C12.untrusted" => {
                Recipe::Drill(Drill::ForgottenHeir)
            }
            "C13.early" => Recipe::Drill(Drill::TwoMajorities),
            "C13.dropped" => Recipe::Drill(Drill::LossInAMove),
            "C13.primed" => Recipe::Drill(Drill::SplitInAMove),
            "C13.order" => Recipe::Drill(Drill::RivalDeclarations),
            "C13.stale" => Recipe::Drill(Drill::StaleDeclaration),
            "C13.unpublished" => Recipe::Drill(Drill::UnpublishedDeclaration),
            "C13.unheard" => Recipe::Drill(Drill::UnheardDrain),
            "C13.newcomer" => Recipe::Drill(Drill::UncheckedNewcomer),
            "C13.index" | "C13.log" => Recipe::Drill(Drill::OldDiskThenLoss),
            "C17" => Recipe::Drill(Drill::NewerSeats),
            "C15" => Recipe::Drill(Drill::DisjointQuorums),
            "C15.fresh" => Recipe::Drill(Drill::ReturnToTheOriginal),
            "C14" => Recipe::Drill(Drill::RestartBesideTheDead),
            "C14.refused" => Recipe::Drill(Drill::RestartBesideTheEmpty),
            "C18" => Recipe::Drill(Drill::DeafHeir),
            "C19" => Recipe::Drill(Drill::ForgetfulVoters),
            "C26" | "C26.history" | "C26.root" | "C26.watch" | "C45" | "C46" => Recipe::Drill(Drill::Clones),
            "C34" => Recipe::Drill(Drill::MixedCopies),
            "D3" => Recipe::Drill(Drill::DamagedEnd),
            "S210.number" | "S211.order" | "S212.order" | "C2.view" => Recipe::Drill(Drill::Siblings),
            "C26.alias" => Recipe::Drill(Drill::PlainCopy),
            "C48" => Recipe::Drill(Drill::OutdatedCopy),
            "C20.dropped" => Recipe::Drill(Drill::AbandonedDrain),
            "C24" => Recipe::Drill(Drill::ReturningMembers),
            "C20.stale" | "C24.third" | "C30" => Recipe::StandingOrder,
            "C33" | "C47" => Recipe::Drill(Drill::RestartBesideTheRotten),
            "C27" | "C28" | "C29" | "D7" => Recipe::Drill(Drill::RestartBesideTheAbsent),
            "C20.alone" => Recipe::Drill(Drill::UnattendedLosses),
            "C14.alone" => Recipe::Drill(Drill::MissedByOne),
            "C14.firm" | "C14.ignored" => Recipe::Drill(Drill::WronglySuspended),
            "C14.counts" | "C14.lifted" => Recipe::Drill(Drill::LiftedInPart),
            "C3.any" => Recipe::Drill(Drill::ForgottenRoot),
            "C3.look" => Recipe::Drill(Drill::ForgottenPromise),
            "C4.run" => Recipe::Drill(Drill::RestartThenLoss),
            "C10.short" | "C10.either" => Recipe::Drill(Drill::ShortCopy),
            "C8.untrusted" => Recipe::Drill(Drill::OldCopyAlone),
            "C8.complete" => Recipe::Drill(Drill::NoRoomToSettle),
            "C7.believed" => Recipe::Drill(Drill::AnswerAfterTheCut),
            "C9" | "S3.append" => Recipe::Drill(Drill::RefusedByOne),
            "S30.count" | "S30.doubt" | "S31" | "S231" => Recipe::Drill(Drill::Overlaps),
            "S200" => Recipe::NodesInTurn,
            "S4.half" | "S28" => Recipe::HotKey,
            "S5.absent" => Recipe::FlippedBits,
            "S11" | "S6.checkpoint" => Recipe::Moves,
            "S12.final" => Recipe::Isolation,
            "S7.order" | "S9.boot" => Recipe::LateVerbs,
            "C11.waits" | "C21.shared" | "C21.swept" => Recipe::Drill(Drill::FoldedCopies),
            "C13.check" | "C13.heir" => Recipe::Rollbacks,
            _ if rule.starts_with(['C', 'M']) => Recipe::Contest,
            _ if rule.starts_with("S16") => Recipe::HotKey,
            _ if ["S5.", "S6.", "S7."].iter().any(|family| rule.starts_with(family)) => Recipe::ColdReads,
            _ => Recipe::Rivals,
        }
    }
}
