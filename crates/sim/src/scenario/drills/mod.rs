//! Hazards that need several faults at exact steps, which chance seldom lines up. A script places the faults,
//! and the seed still chooses the timing.

mod abandoning;
mod actor;
mod bridges;
mod briefings;
mod bursts;
mod careless;
mod checks;
mod clocks;
mod clones;
mod departures;
mod deposits;
mod doubts;
mod feeds;
mod folds;
mod following;
mod forwarding;
mod gateway;
mod hidden;
mod history;
mod last_root;
mod levels;
mod listening;
mod losses;
mod marks;
mod members;
mod merges;
mod news;
mod orders;
mod overlaps;
mod owners;
mod pages;
mod placing;
mod puppet;
mod reaching;
mod relays;
mod repeats;
mod reserves;
mod rights;
mod room;
mod rot;
mod runs;
mod searching;
mod seats;
mod server;
mod sharing;
mod siblings;
mod slow_nodes;
mod stalls;
mod steady;
mod stranding;
mod suspensions;
mod twins;
mod unsubscribing;
mod watching;
mod witnesses;

use std::rc::Rc;
use std::time::Duration;

use clap::ValueEnum;
use futures_util::future::try_join;

use super::cluster::Cluster;
use super::setup::{FIXED_BYTES, Setup};
pub use actor::{Actor, Cues, Outcome};

const SEGMENT_BYTES: u32 = 4 << 10;
const SEGMENTS: u32 = 48;
const LEASE: Duration = Duration::from_secs(1);
/// Long enough for the rest of a drill, and too short for a link to be given up.
const LATE: Duration = Duration::from_millis(1500);
const KEY: u32 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Drill {
    /// A drill: an owner follows a pointer into space that its successor has swept
    SweptCheckpoint,
    /// A drill: a receiver's own takeover lands late
    LateTakeover,
    /// A drill: a confirmation arrives long after the lease was revoked
    LateConfirmation,
    /// A drill: a giver is asked for a key after its handover
    TalkativeGiver,
    /// A drill: a giver's last root reaches only the seat that its receiver does not
    LastRoot,
    /// A drill: an old disk forgets an heir, and meets the owner that it deposed
    ForgottenHeir,
    /// A drill: an old disk forgets a root, and an heir holds that seat and one that never had it
    ForgottenRoot,
    /// A drill: an old disk forgets an heir's first promise before its second is answered
    ForgottenPromise,
    /// A drill: a memory node runs twice, and an owner and an heir each have one of the two and another seat
    DisjointQuorums,
    /// A drill: an owner goes back from a memory node's twin to the original, and only one seat hears of it
    ReturnToTheOriginal,
    /// A drill: a memory node runs twice while a seat moves, and owners on either side are cut off at random
    TwinInAMove,
    /// A drill: a pool that was made from copied directories meets its original
    Clones,
    /// A drill: the same, with no move recorded
    PlainCopy,
    /// A drill: a worker is given a whole copy, whose original has taken a write since
    OutdatedCopy,
    /// A drill: a worker is given two copied directories beside one of the original
    MixedCopies,
    /// A drill: an owner wakes to seats of a level that it cannot read
    NewerSeats,
    /// A drill: one memory node stays down, while the others restart in turn
    RestartBesideTheDead,
    /// A drill: one owner of two misses a memory node, and fails with another
    MissedByOne,
    /// A drill: a memory node stops while another owner's seat has yet to move to it
    StoppedInADrain,
    /// A drill: an owner suspends a seat that an heir reaches, and an old disk forgets that heir
    WronglySuspended,
    /// A drill: only one seat hears that a suspension is being lifted, and it forgets that
    LiftedInPart,
    /// A drill: a seat that is declared lost is taken by an heir, while the owner replaces it
    TwoMajorities,
    /// A drill: any memory node dies at any step of a seat's move, and often the owner too
    LossInAMove,
    /// A drill: during a seat's move one heir reaches two of the old seats, and another two of the new
    SplitInAMove,
    /// A drill: two memory nodes are declared lost at once, by commands that stall or die at any step
    RivalDeclarations,
    /// A drill: a declaration is decided but not published, and its member stays in service
    StaleDeclaration,
    /// A drill: a declaration is decided, and every memory node dies before a directory has it
    UnpublishedDeclaration,
    /// A drill: a frozen owner has not heard of a drain
    UnheardDrain,
    /// A drill: a worker misses a whole drain, and then takes a partition
    DeafHeir,
    /// A drill: a member that missed an addition and an old disk are asked to agree on another
    ForgetfulVoters,
    /// A drill: a drain's command dies, and the planner finishes it unless it is cancelled
    AbandonedDrain,
    /// A drill: a standing order meets dead members, empty and old disks, and a planner that is cut off
    UnattendedLosses,
    /// A drill: members that a standing order gave up return, others are added, and owners die while seats are dealt
    ReturningMembers,
    /// A drill: under a standing order one memory node stops, and another restarts with the owner, often on a snapshot
    RestartBesideTheAbsent,
    /// A drill: one copy of an open run is damaged, and the other restarts with the owner
    RestartBesideTheRotten,
    /// A drill: a memory node returns at once with an empty disk, and another restarts
    RestartBesideTheEmpty,
    /// A drill: one copy restarts, and then the other dies with the owner
    RestartThenLoss,
    /// A drill: one copy of a closed run is old
    ShortCopy,
    /// A drill: an old disk lacks the index or the log, and the other copy later dies with the owner
    OldDiskThenLoss,
    /// A drill: an heir reaches only an old copy of the open run
    OldCopyAlone,
    /// A drill: the second copy's answer arrives after the run was closed
    AnswerAfterTheCut,
    /// A drill: one copy refuses a write, and an heir finds it on the other
    RefusedByOne,
    /// A drill: an heir appends again a batch that one sound copy never got
    BatchInFlight,
    /// A drill: an heir has no room to append again a batch that one copy never got
    NoRoomToSettle,
    /// A drill: an owner has no room to write twice a batch that was cut off
    NoRoomAfterACut,
    /// A drill: one partition of tiny keys fills the pool, and an heir deletes them all
    LargeIndex,
    /// A drill: a full pool loses a memory node, and every partition deletes a little
    ManySmallDeletes,
    /// A drill: values shrink all over a full pool, which leaves little garbage in any segment
    ScatteredShrinking,
    /// A drill: all the keys of a full pool are deleted at once, with receipts, and none may time out
    DeletesInABurst,
    /// A drill: every key of a full pool gets a deadline, for as long as that is taken, and then deletes must work
    RenewalsInAFullPool,
    /// A drill: a pool of 1.5 times its data is overwritten, and puts must wait neither for room nor for claims
    SteadyOverwrites,
    /// A drill: members of a crowded pool are away in turn, and their partners' copies are folded
    FoldedCopies,
    /// A drill: a member loses a write before any check has covered it
    UncheckedNewcomer,
    /// A drill: a restarted member begins to lag while its copies are being checked
    LaggingCheck,
    /// A drill: a busy owner is deposed, and not yet fenced
    DeposedWriter,
    /// A drill: a log is handed over just after a rollback
    ShortLog,
    /// A drill: a rollback outlives its only witness, and its loss is accepted
    UnseenRollback,
    /// A drill: an owner can reach only one of its rolled-back home and the keeper throughout a takeover
    CutWitness,
    /// A drill: an owner frees segments that an accepted rollback has brought back into use
    LateFree,
    /// A drill: an owner appends to a run that only the history which an accepted rollback undid knew of
    LateWrite,
    /// A drill: an heir competes with a slow `accept-loss`, and then with a silent one
    ContestedMending,
    /// A drill: two disks are lost at once
    TwoLosses,
    /// A drill: records rot in segments that are otherwise dead
    RottenRecords,
    /// A drill: cycles are abandoned at every step
    AbandonedCycles,
    /// A drill: hidden keys have the same bytes as clients' keys
    SharedNames,
    /// A drill: writes whose replies are lost are sent again, through stalls and changes of owner
    Repeats,
    /// A drill: a client times out on forwarded writes, and writes again by another way
    GivenUpWrites,
    /// A drill: the answers to forwarded writes are lost
    LostAnswers,
    /// A drill: scripts contend for keys that they do not declare
    UndeclaredKeys,
    /// A drill: clients are blocked while their key's owner leaves or fails
    BlockedClients,
    /// A drill: a client has subscribed while its channel's owner leaves or fails
    Subscribers,
    /// A drill: a client unsubscribes while its last message is held up, or its node has been replaced
    Unsubscribing,
    /// A drill: cluster clients follow a sharded channel through joins and relays
    Followers,
    /// A drill: the same, while some nodes hear the pool late
    LaggingFollowers,
    /// A drill: messages are pipelined behind writes that get `UNKNOWN`
    OpenWrites,
    /// A drill: a transaction comes to a node at which its client has abandoned a watch
    AbandonedWatch,
    /// A drill: scripts publish while their channel's owner is out of reach, and while it leaves
    ScriptMessages,
    /// A drill: a function is replaced while a node's clock stands still
    ReplacedFunction,
    /// A drill: a client gives up on loading a library, and then removes all
    AbandonedLoad,
    /// A drill: keyspace events are turned on while a subscriber's node is paused
    NewEvents,
    /// A drill: keys expire beside a subscriber, one while it is written and one unread
    Expiries,
    /// A drill: a gateway's client times out and resends, and then the answers to its reads and writes are lost
    BehindAGateway,
    /// A drill: the same, and the gateway stands still for seconds while the owner dies
    StarvedGateway,
    /// A drill: answers are lost to reads that the writes behind them cannot carry
    UncarriedReads,
    /// A drill: callers stop in the middle of large orders, and a distant gateway writes a busy key
    SlowCallers,
    /// A drill: values with pages are changed, read, moved and replaced, while owners change
    Pages,
    /// A drill: a collection fills the pool and shrinks again, while its owners die in mid-merge
    Merges,
    /// A drill: a client with many addresses asks every node for a hot key
    Relays,
    /// A drill: frees are cut short a thousand times
    CutFrees,
    /// A drill: blocks are zeroed and filled again while a memory node writes them back
    Refills,
    /// A drill: the last batches of a journal are damaged
    DamagedEnd,
    /// A drill: links to the members of one process share a connection, while one closes, restarts or hangs
    Siblings,
    /// A drill: one machine's wall clock after another is hours wrong
    WrongClock,
    /// A drill: a wrong clock meets only one other
    FewClocks,
    /// A drill: a compute node's clocks stand still through a pause
    StoppedClock,
    /// A drill: a copy or the owner fails while several batches are in flight
    Overlaps,
    /// A drill: the owner changes while a copy stalls, and writes are acknowledged without it
    Bridges,
    /// A drill: an owner dies with a write only in side logs, which rot or meet `accept-loss`
    LeftBridge,
    /// A drill: both copies of a log go back to before its open bridge
    BridgeOverAGap,
    /// A drill: a side log rots beside its owner, and is checked and repaired
    RottenSideLog,
    /// A drill: a member stalls under writes, and then one zone of two is lost for good
    LostZone,
    /// A drill: one zone of three does not return from a power cut, and is declared lost
    AbsentZone,
    /// A drill: an owner cuts its log while a check reads it
    CheckedCut,
    /// A drill: memory nodes stop for 20 ms in every 100, together, alone and in turn
    Stalls,
    /// A drill: nodes stutter, all together and then alone, and only one that does so alone may be avoided
    SlowNodes,
    /// A drill: all clocks go back after a field of a hash was seen to have expired
    ExpiredField,
    /// A drill: fields of hashes expire while nobody reads them
    UnreadFields,
    /// A drill: a wall clock is set back to a reading that it has shown
    RepeatedReading,
    /// A drill: a key on which scripts read `TIME` goes to an owner whose time is behind
    EarlierHeir,
    /// A drill: a feed of changed keys is followed through crashes and moves, and then too late
    Feed,
    /// A drill: a reader follows the log through cuts, moves and takeovers
    History,
    /// A drill: a reader has batches that an heir cuts off and appends again
    RepeatingHeir,
    /// A drill: a reader keeps up through checkpoints, and then holds on to an old cursor
    LateReader,
    /// A drill: a user loses a right while its requests wait
    LostRight,
    /// A drill: clients overlook errors, and send before they read
    CarelessClients,
    /// A drill: a gateway follows a node with an old plan, and then most nodes fall silent
    GatewaysSearch,
    /// A drill: receivers are briefed long before their offers, or by earlier owners
    Briefings,
    /// A drill: one copy has only the last part of a batch, and later the other dies
    HalfABatch,
}

impl Drill {
    pub(super) fn only_copies(self) -> Option<u32> {
        use Drill::*;
        match self {
            LateTakeover | LateConfirmation | TalkativeGiver | DeposedWriter | RottenRecords => None,
            WrongClock | StoppedClock | GivenUpWrites | LostAnswers | BehindAGateway => None,
            ForgottenHeir | ForgottenRoot | TwoMajorities | RestartThenLoss | ShortCopy | OldCopyAlone => {
                Some(2)
            }
            ForgottenPromise | AnswerAfterTheCut | RefusedByOne | UncheckedNewcomer | BatchInFlight => {
                Some(2)
            }
            NoRoomToSettle | NoRoomAfterACut | ManySmallDeletes | SteadyOverwrites => Some(2),
            AbandonedCycles | RenewalsInAFullPool | Briefings => None,
            NewerSeats | StarvedGateway | UncarriedReads | SlowCallers => None,
            UndeclaredKeys | BlockedClients | Subscribers | ReplacedFunction | NewEvents => None,
            Expiries | ScriptMessages | AbandonedLoad => None,
            LaggingFollowers | OpenWrites | AbandonedWatch => None,
            ScatteredShrinking | ExpiredField | Feed | LostRight | CarelessClients => None,
            Relays | Followers | Unsubscribing | UnreadFields | RepeatedReading => None,
            EarlierHeir | HalfABatch => Some(2),
            History | LateReader => None,
            RepeatingHeir => Some(2),
            BridgeOverAGap | RottenSideLog | LostZone | AbsentZone | CheckedCut => Some(2),
            Overlaps | Bridges | LeftBridge | Stalls | GatewaysSearch => Some(2),
            DisjointQuorums | ReturnToTheOriginal | TwinInAMove | Clones | PlainCopy | MixedCopies => Some(2),
            OutdatedCopy => Some(2),
            FoldedCopies | RestartBesideTheAbsent | RestartBesideTheRotten | ReturningMembers | LastRoot => {
                Some(2)
            }
            SlowNodes | LaggingCheck | StoppedInADrain | OldDiskThenLoss => Some(2),
            LargeIndex | SharedNames | Repeats | Pages | Merges => None,
            StaleDeclaration | UnpublishedDeclaration => Some(2),
            RestartBesideTheDead | MissedByOne | WronglySuspended | LiftedInPart => Some(2),
            LossInAMove | SplitInAMove | RivalDeclarations | UnheardDrain => Some(2),
            DeafHeir | ForgetfulVoters | AbandonedDrain | UnattendedLosses | RestartBesideTheEmpty => Some(2),
            _ => Some(1),
        }
    }

    pub(super) fn apply(self, setup: &mut Setup) {
        (setup.drill, setup.compute_nodes) = (Some(self), 0);
        setup.members = match self {
            Drill::TwoLosses => 3,
            Drill::StoppedInADrain | Drill::UnattendedLosses => 5,
            Drill::AbandonedDrain | Drill::ReturningMembers => 4,
            Drill::DeafHeir | Drill::GatewaysSearch => 7,
            Drill::TwoMajorities | Drill::OldCopyAlone => 4,
            Drill::StaleDeclaration | Drill::UnpublishedDeclaration => 4,
            Drill::LossInAMove | Drill::SplitInAMove | Drill::RivalDeclarations | Drill::UnheardDrain => 4,
            Drill::WrongClock | Drill::StoppedClock | Drill::RepeatedReading => setup.members.max(2),
            Drill::TwinInAMove => 4,
            Drill::FewClocks => 2,
            Drill::ShortLog
            | Drill::UnseenRollback
            | Drill::CutWitness
            | Drill::LateFree
            | Drill::LateWrite => 2,
            _ => 2 * setup.pool.copies as usize - 1,
        };
        let (segments, partitions) = match self {
            Drill::DeafHeir | Drill::ReturningMembers => (SEGMENTS, 4),
            Drill::RestartBesideTheEmpty | Drill::ScriptMessages | Drill::OpenWrites => (SEGMENTS, 2),
            Drill::GatewaysSearch => (4 * SEGMENTS, 16),
            Drill::CutFrees => (stranding::SEGMENTS, 1),
            Drill::SweptCheckpoint | Drill::MissedByOne | Drill::StoppedInADrain => (SEGMENTS, 2),
            Drill::LargeIndex => (reserves::LARGE_INDEX_SEGMENTS, 4),
            Drill::RenewalsInAFullPool => (reserves::RENEWAL_SEGMENTS, 4),
            Drill::Feed | Drill::UnreadFields => (4 * SEGMENTS, 1),
            Drill::History | Drill::RepeatingHeir | Drill::LateReader => (history::MEMBER_SEGMENTS, 1),
            Drill::ScatteredShrinking => (reserves::SCATTERED_SEGMENTS, 1),
            Drill::ManySmallDeletes => (reserves::MANY_PARTITIONS_SEGMENTS, reserves::MANY_PARTITIONS),
            _ => (SEGMENTS, 1),
        };
        // There each value must be a small part of a segment.
        let segment_bytes = SEGMENT_BYTES * if self == Drill::ScatteredShrinking { 8 } else { 1 };
        setup.member_bytes = FIXED_BYTES + u64::from(segments * segment_bytes);
        setup.pool.partitions = Some(partitions);
        setup.pool.hash_bits.take_if(|_| matches!(self, Drill::LargeIndex | Drill::OldDiskThenLoss));
        setup.pool.segment_bytes = Some(segment_bytes);
        match self {
            Drill::SlowNodes => slow_nodes::apply(setup),
            Drill::Bridges | Drill::LeftBridge => bridges::apply(setup),
            Drill::BridgeOverAGap | Drill::RottenSideLog | Drill::CheckedCut => bridges::apply(setup),
            Drill::LostZone => deposits::apply(setup),
            Drill::AbsentZone => departures::apply(setup),
            Drill::Briefings => briefings::apply(setup),
            Drill::Stalls => stalls::apply(setup),
            Drill::SlowCallers => sharing::apply(setup),
            Drill::Relays | Drill::Followers | Drill::LaggingFollowers => relays::apply(setup),
            Drill::Refills => placing::apply(setup),
            Drill::Siblings => siblings::apply(setup),
            Drill::DeletesInABurst => bursts::apply(setup),
            Drill::SteadyOverwrites => steady::apply(setup),
            _ => {}
        }
        if matches!(
            self,
            Drill::WrongClock
                | Drill::FewClocks
                | Drill::StoppedClock
                | Drill::ExpiredField
                | Drill::RepeatedReading
                | Drill::EarlierHeir
                | Drill::UnreadFields
                | Drill::Expiries
                | Drill::History
                | Drill::RepeatingHeir
                | Drill::LateReader
        ) {
            setup.wall_skew_ms = 0;
        }
    }

    pub(super) async fn play(self, cluster: &Rc<Cluster>) -> Result<(), String> {
        let told = |outcome: Outcome| outcome.map_err(|failure| failure.to_string());
        match self {
            Drill::SweptCheckpoint => duet(cluster, owners::commit_unawares, owners::sweep_and_reuse).await,
            Drill::LateTakeover => {
                duet(cluster, owners::own_quietly, owners::receive_from_own_takeover).await
            }
            Drill::LateConfirmation => told(seats::late_confirmation(cluster).await),
            Drill::TalkativeGiver => told(seats::talkative_giver(cluster).await),
            Drill::LastRoot => told(last_root::closed_on_one_seat(cluster).await),
            Drill::Refills => placing::refill_during_write_back(cluster).await,
            Drill::ForgottenRoot => told(seats::forgotten_root(cluster).await),
            Drill::ForgottenPromise => told(seats::forgotten_promise(cluster).await),
            Drill::ForgottenHeir => told(seats::forgotten_heir(cluster).await),
            Drill::DisjointQuorums => told(twins::disjoint_quorums(cluster).await),
            Drill::ReturnToTheOriginal => told(twins::return_to_the_original(cluster).await),
            Drill::TwinInAMove => told(twins::twin_in_a_move(cluster).await),
            Drill::Clones => told(clones::meet_a_clone(cluster).await),
            Drill::PlainCopy => told(clones::meet_a_plain_copy(cluster).await),
            Drill::OutdatedCopy => told(clones::read_an_outdated_copy(cluster).await),
            Drill::MixedCopies => told(clones::mix_copies_with_the_original(cluster).await),
            Drill::Siblings => told(siblings::share_a_connection(cluster).await),
            Drill::DamagedEnd => told(marks::damage_the_journals_end(cluster).await),
            Drill::NewerSeats => told(levels::wake_to_newer_seats(cluster).await),
            Drill::RestartBesideTheDead => told(suspensions::restart_beside_the_dead(cluster).await),
            Drill::MissedByOne => told(suspensions::missed_by_one(cluster).await),
            Drill::StoppedInADrain => told(suspensions::stopped_in_a_drain(cluster).await),
            Drill::WronglySuspended => told(suspensions::wrongly_suspended(cluster).await),
            Drill::LiftedInPart => told(suspensions::lifted_in_part(cluster).await),
            Drill::TwoMajorities => told(seats::two_majorities(cluster).await),
            Drill::LossInAMove => told(members::loss_in_a_move(cluster).await),
            Drill::SplitInAMove => told(members::split_in_a_move(cluster).await),
            Drill::RivalDeclarations => told(members::rival_declarations(cluster).await),
            Drill::StaleDeclaration => told(members::stale_declaration(cluster).await),
            Drill::UnpublishedDeclaration => told(members::unpublished_declaration(cluster).await),
            Drill::UnheardDrain => told(members::unheard_drain(cluster).await),
            Drill::DeafHeir => told(news::deaf_heir(cluster).await),
            Drill::ForgetfulVoters => told(news::forgetful_voters(cluster).await),
            Drill::AbandonedDrain => told(news::abandoned_drain(cluster).await),
            Drill::ReturningMembers => told(news::returning_members(cluster).await),
            Drill::RestartBesideTheAbsent => told(orders::restart_beside_the_absent(cluster).await),
            Drill::RestartBesideTheRotten => told(rot::restart_beside_the_rotten(cluster).await),
            Drill::UnattendedLosses => told(news::unattended_losses(cluster).await),
            Drill::RestartBesideTheEmpty => told(suspensions::restart_beside_the_empty(cluster).await),
            Drill::RestartThenLoss => told(runs::restart_then_loss(cluster).await),
            Drill::ShortCopy => told(runs::short_copy(cluster).await),
            Drill::OldDiskThenLoss => told(runs::old_disk_then_loss(cluster).await),
            Drill::OldCopyAlone => told(runs::old_copy_alone(cluster).await),
            Drill::AnswerAfterTheCut => told(runs::answer_after_the_cut(cluster).await),
            Drill::UncheckedNewcomer => told(runs::unchecked_newcomer(cluster).await),
            Drill::LaggingCheck => told(runs::lagging_check(cluster).await),
            Drill::BatchInFlight => told(runs::batch_in_flight(cluster).await),
            Drill::NoRoomToSettle => told(room::no_room_to_settle(cluster).await),
            Drill::NoRoomAfterACut => told(room::no_room_after_a_cut(cluster).await),
            Drill::FoldedCopies => told(folds::write_through_outages(cluster).await),
            Drill::LargeIndex => reserves::large_index(cluster).await,
            Drill::ManySmallDeletes => cluster.cast(&Cues::default(), reserves::many_small_deletes).await,
            Drill::ScatteredShrinking => reserves::scattered_shrinking(cluster).await,
            Drill::DeletesInABurst => bursts::delete_everything(cluster).await,
            Drill::RenewalsInAFullPool => reserves::renewals(cluster).await,
            Drill::SteadyOverwrites => steady::overwrite_steadily(cluster).await,
            Drill::RefusedByOne => told(runs::refused_by_one(cluster).await),
            Drill::DeposedWriter => {
                duet(cluster, owners::write_until_refused, owners::take_over_slowly).await
            }
            Drill::ShortLog => {
                duet(cluster, witnesses::give_after_a_rollback, witnesses::receive_a_short_log).await
            }
            Drill::UnseenRollback => losses::unseen_rollback(cluster).await,
            Drill::CutWitness => {
                duet(cluster, witnesses::witness_from_afar, witnesses::take_over_an_old_copy).await
            }
            Drill::LateWrite => duet(cluster, losses::write_late, losses::accept_meanwhile).await,
            Drill::LateFree => duet(cluster, losses::free_late, losses::accept_meanwhile).await,
            Drill::ContestedMending => duet(cluster, losses::mend_slowly, losses::contest_the_mending).await,
            Drill::WrongClock => clocks::outvote_a_wrong_clock(cluster).await,
            Drill::FewClocks => clocks::keep_keys_in_doubt(cluster).await,
            Drill::StoppedClock => clocks::set_deadlines_after_a_pause(cluster).await,
            Drill::Feed => feeds::follow_a_feed(cluster).await,
            Drill::History => history::follow_through_faults(cluster).await,
            Drill::RepeatingHeir => history::follow_an_heir_that_repeats(cluster).await,
            Drill::LateReader => history::fall_behind(cluster).await,
            Drill::UnreadFields => clocks::end_unread_fields(cluster).await,
            Drill::EarlierHeir => clocks::move_to_an_earlier_time(cluster).await,
            Drill::RepeatedReading => clocks::repeat_a_reading(cluster).await,
            Drill::ExpiredField => clocks::keep_fields_expired(cluster).await,
            Drill::Relays => {
                relays::come_to_rest(cluster).await?;
                relays::leave_out_the_slow(cluster).await
            }
            Drill::SlowNodes => cluster.avoids_slow_nodes().await,
            Drill::TwoLosses => losses::two_losses(cluster).await,
            Drill::RottenRecords => cluster.cast(&Cues::default(), rot::own_rotten_records).await,
            Drill::AbandonedCycles => cluster.cast(&Cues::default(), abandoning::abandon_at_every_step).await,
            Drill::SharedNames => hidden::share_names(cluster).await,
            Drill::Overlaps => overlaps::fail_with_batches_in_flight(cluster).await,
            Drill::Bridges => bridges::change_owners_in_a_stall(cluster).await,
            Drill::Briefings => told(briefings::brief_at_any_moment(cluster).await),
            Drill::HalfABatch => told(runs::half_a_batch(cluster).await),
            Drill::LeftBridge => told(bridges::leave_one_open(cluster).await),
            Drill::BridgeOverAGap => told(bridges::leave_one_over_a_gap(cluster).await),
            Drill::RottenSideLog => told(bridges::repair_a_side_log(cluster).await),
            Drill::LostZone => told(deposits::lose_a_zone(cluster).await),
            Drill::AbsentZone => told(departures::lose_a_zone_in_a_power_cut(cluster).await),
            Drill::CheckedCut => told(checks::check_beside_a_cut(cluster).await),
            Drill::Stalls => stalls::write_through_stalls(cluster).await,
            Drill::Repeats => repeats::send_again(cluster).await,
            Drill::GivenUpWrites => forwarding::give_up_and_write_again(cluster).await,
            Drill::BehindAGateway => gateway::keep_order(cluster, false).await,
            Drill::StarvedGateway => gateway::keep_order(cluster, true).await,
            Drill::UncarriedReads => gateway::lose_uncarried_reads(cluster).await,
            Drill::SlowCallers => sharing::serve_beside_slow_callers(cluster).await,
            Drill::LostAnswers => forwarding::count_through_lost_answers(cluster).await,
            Drill::UndeclaredKeys => reaching::transfer_between_undeclared_keys(cluster).await,
            Drill::BlockedClients => listening::pop_through_faults(cluster).await,
            Drill::ScriptMessages => listening::publish_from_scripts(cluster).await,
            Drill::Subscribers => listening::listen_through_faults(cluster).await,
            Drill::Unsubscribing => unsubscribing::unsubscribe_across_a_gap(cluster).await,
            Drill::Followers => following::follow_a_channel(cluster).await,
            Drill::LaggingFollowers => following::follow_through_lags(cluster).await,
            Drill::OpenWrites => doubts::publish_behind_an_open_write(cluster).await,
            Drill::AbandonedWatch => watching::abandon_a_watch(cluster).await,
            Drill::AbandonedLoad => listening::abandon_a_load(cluster).await,
            Drill::ReplacedFunction => listening::call_after_a_pause(cluster).await,
            Drill::CarelessClients => careless::be_careless(cluster).await,
            Drill::GatewaysSearch => searching::find_the_owner(cluster).await,
            Drill::LostRight => rights::lose_a_right(cluster).await,
            Drill::Expiries => listening::listen_for_expiries(cluster).await,
            Drill::NewEvents => listening::listen_for_new_events(cluster).await,
            Drill::Merges => merges::merge_through_crashes(cluster).await,
            Drill::Pages => pages::keep_pages_with_their_heads(cluster).await,
            Drill::CutFrees => cluster.cast(&Cues::default(), stranding::lose_every_write).await,
        }
    }
}

async fn duet(
    cluster: &Rc<Cluster>,
    owner: impl AsyncFnOnce(Actor) -> Outcome + 'static,
    successor: impl AsyncFnOnce(Actor) -> Outcome + 'static,
) -> Result<(), String> {
    let cues = Cues::default();
    try_join(cluster.cast(&cues, owner), cluster.cast(&cues, successor)).await.map(drop)
}
