//! S179: the one verdict on free space. It is a pure function of a worker's samples and of its own accounts.

use std::time::Duration;

use tenure_host::Instant;

use crate::cycle::MOST_CYCLES;

const CROWDED_HEADROOM: f32 = 0.04;
const TIGHT_HEADROOM: f32 = 0.02;
const STARVED_FREE_SHARE: f32 = 0.005;
/// H22: what readers may keep of a node that is short. It is half the least free share that is not tight.
const READERS_SHARE: f32 = 0.005;
const SMALL_NODE_SEGMENTS: f32 = 2048.0;
/// With more, the errors of an estimate would span the shares that are to be told apart.
const MOST_HEADROOM_FACTOR: f32 = 2.0;

/// After a search that found no free segment, a member is tight for this long, and is not searched again.
pub(super) const JUST_EXHAUSTED: Duration = Duration::from_millis(50);
const STARVED_FOR: Duration = Duration::from_secs(1);
/// Cleaning that has gained nothing for this long is not waited for.
const STALE_GAIN: Duration = Duration::from_millis(300);
/// Unless a cycle has victims. Cycles are slow just when disks or cores are, and puts would then take their room.
const STALE_PROMISE: Duration = Duration::from_secs(3);
/// Well below [`HOPELESS`], so that far members are tried before the pool is called full.
const LASTING: Duration = Duration::from_millis(300);
const FAR_CLAIMS: Duration = Duration::from_secs(5);
/// Until then, another worker's cleaning may end a shortage.
const HOPELESS: Duration = Duration::from_millis(900);
/// While a member is away, cycles queue for the reserve or wait to learn of its silence, so cleaning has longer pauses.
const HOPELESS_IN_OUTAGE: Duration = Duration::from_millis(1800);
/// A shortage that no put has met for this long is over, for all this worker knows.
const STALE_SHORTAGE: Duration = Duration::from_secs(3);
const FIRST_PATIENCE: Duration = Duration::from_millis(400);
/// For as long as puts have been refused within [`RELAPSE`].
const LATER_PATIENCE: Duration = Duration::from_millis(10);
const RELAPSE: Duration = Duration::from_secs(3);

/// The rest of what cleaning gains stays free, so that a flood of puts does not keep space tight.
const GAIN_PER_CREDIT: usize = 2;
const MOST_CREDIT: usize = 128;

/// What a worker knows of one member's segments.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Samples {
    pub segments: u32,
    /// Of the latest headers.
    pub free_share: f32,
    /// This worker's frees less its claims, as far as the headers do not show them yet.
    pub unsampled: f32,
    /// S180: claimed by its unhurried cycles, which will give as many back.
    pub advanced: usize,
    /// About how many this worker holds.
    pub held: usize,
    /// H22: dead, but kept by its readers' holds.
    pub withheld: usize,
    /// When a search last found none free.
    pub exhausted_at: Option<Instant>,
}

impl Samples {
    /// Headers trail the truth by some eighty claims of each worker, which in a flood of puts is all the room there is. So
    /// a worker adds what it has itself claimed and freed since, and takes the others to have done likewise.
    pub fn free_share_now(&self) -> f32 {
        (self.free_share + self.share_if_all_did(self.unsampled)).max(0.0)
    }

    pub fn share_if_all_did(&self, segments: f32) -> f32 {
        // A worker with one busy partition is no measure of the others.
        segments / (self.held as f32).max(SMALL_NODE_SEGMENTS).min(self.segments.max(1) as f32)
    }

    /// Once the advances are repaid.
    fn free_share_soon(self) -> f32 {
        Samples { unsampled: self.unsampled + self.advanced as f32, ..self }.free_share_now()
    }

    /// Cycles move free space by about the square root of their number, so a large node needs a smaller share, and all
    /// that it does without makes cleaning cheaper.
    fn headroom_factor(&self) -> f32 {
        (self.segments as f32 / SMALL_NODE_SEGMENTS).sqrt().clamp(1.0, MOST_HEADROOM_FACTOR)
    }
}

/// A time in which puts have wanted segments and no batch has had all of its own, and no cycle has had a victim.
#[derive(Clone, Copy, Debug)]
struct Shortage {
    began: Instant,
    last_met: Instant,
}

/// What has come of a worker's own puts and cycles.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Accounts {
    /// The segments that cleaning has earned for puts.
    pub credit: usize,
    pub gained_at: Option<Instant>,
    /// Cycles that have victims, and are about to free more than they take.
    promises: usize,
    /// When the last of those ended.
    cleaned_at: Option<Instant>,
    shortage: Option<Shortage>,
    /// When a shortage was last found to be [`LASTING`].
    lasted_at: Option<Instant>,
    pub refused_at: Option<Instant>,
    pub renewal_refused_at: Option<Instant>,
    /// When a put last waited for a cycle.
    pub waited_at: Option<Instant>,
}

impl Accounts {
    pub fn note_promise(&mut self, now: Instant) {
        self.promises += 1;
        self.note_gain(0, now);
    }

    pub fn note_end_of_promise(&mut self, now: Instant) {
        self.promises = self.promises.checked_sub(1).expect("a promise ends once");
        self.cleaned_at = Some(now);
    }

    /// A cycle has freed this many segments more than it took.
    pub fn note_gain(&mut self, segments: usize, now: Instant) {
        self.credit = (self.credit + segments.div_ceil(GAIN_PER_CREDIT)).min(MOST_CREDIT);
        (self.gained_at, self.shortage) = (Some(now), None);
    }

    /// For a batch that is waiting.
    pub fn note_claim(&mut self, wanted: usize, claimed: usize, now: Instant) {
        // Part is not enough: a batch that gives up frees the part that it had, and the next one takes that again.
        let began = self.shortage_began(now).unwrap_or(now);
        if claimed < wanted && now - began >= LASTING {
            self.lasted_at = Some(now);
        }
        self.shortage = (claimed < wanted).then_some(Shortage { began, last_met: now });
    }

    pub fn shortage_began(&self, now: Instant) -> Option<Instant> {
        self.shortage.filter(|it| now - it.last_met < STALE_SHORTAGE).map(|it| it.began)
    }
}

/// What else bears on the verdict.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Circumstances {
    pub now: Instant,
    /// This worker's, under way.
    pub cycles: usize,
    /// C32: what is free is owed to a repair.
    pub is_held: bool,
    /// Some member is not sound.
    pub is_outage: bool,
}

/// The room on some members, by the worst of them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Room {
    /// The free share that would make a small node as safe.
    pub headroom: f32,
    /// New segments should go to a member that has plenty.
    pub is_crowded: bool,
    /// Cycles must hurry. Unlike starvation, this ends as soon as the member has recovered. The bar for victims relaxes
    /// then, so no cleaning would earn the credit that puts were waiting for.
    pub is_tight: bool,
    /// Cycles and deletes must expect to need the reserve.
    pub is_starved: bool,
    /// C32: the cleaner works as in a full pool.
    pub is_held: bool,
    /// H22: puts may have to wait for what this worker keeps for readers.
    pub needs_withheld: bool,
    /// This worker's cleaning is worth waiting for.
    pub cleaning_pays: bool,
    /// The most segments that puts may claim now, if there is a limit.
    pub ration: Option<usize>,
    /// Space is tight and puts have just waited for a cycle, so deletes should not share their batches.
    pub delays_puts: bool,
    /// Segments may go to far members, and cycles wait for one that lags.
    pub had_lasting_shortage: bool,
    /// C22: how long a put may wait if the pool turns out to be overfull. `None` if that is no reason to refuse it.
    pub patience: Option<Duration>,
    /// S182: renewals have just waited for the reserve in vain, so the next do not wait.
    pub is_hopeless_to_renew: bool,
    /// Waiting will not bring puts a segment, so the pool is full.
    pub is_hopeless: bool,
}

impl Room {
    pub(super) fn judge(
        members: impl IntoIterator<Item = Samples>,
        accounts: &Accounts,
        Circumstances { now, cycles, is_held, is_outage }: Circumstances,
    ) -> Room {
        let within = |then: Option<Instant>, span| then.is_some_and(|then| now - then < span);
        let (mut headroom, mut is_tight, mut is_starved) = (f32::INFINITY, is_held, false);
        let (mut was_exhausted, mut withholds_much) = (false, false);
        for member in members {
            debug_assert!((0.0..=1.001).contains(&member.free_share), "{member:?}");
            let has_run_out =
                member.free_share < STARVED_FREE_SHARE || within(member.exhausted_at, STARVED_FOR);
            let free_share = if has_run_out { member.free_share_now() } else { member.free_share_soon() };
            let factor = member.headroom_factor();
            headroom = headroom.min(free_share * factor);
            // H22: the bar for victims makes up for it, and puts need not.
            let withheld = member.share_if_all_did(member.withheld as f32);
            let free_share = free_share + withheld.min(READERS_SHARE);
            withholds_much |= withheld > READERS_SHARE;
            was_exhausted |= within(member.exhausted_at, STARVED_FOR);
            // Cycles that are under way have yet to claim their room, and if this worker has many, so have the others.
            is_tight |= free_share * if cycles < MOST_CYCLES { factor } else { 1.0 } < TIGHT_HEADROOM
                || within(member.exhausted_at, JUST_EXHAUSTED);
            is_starved |= has_run_out;
        }
        let cleaning_pays =
            within(accounts.gained_at, if accounts.promises > 0 { STALE_PROMISE } else { STALE_GAIN });
        let patience = match accounts.gained_at.zip(accounts.cleaned_at) {
            _ if !is_tight => None,
            _ if within(accounts.refused_at, RELAPSE) => Some(LATER_PATIENCE),
            // Only a put that has seen victims cleaned is late. If nothing trickles, the garbage may be another worker's.
            both => both.map(|(gained, cleaned)| FIRST_PATIENCE.max(now - gained.min(cleaned))),
        };
        let hopeless_after = if is_outage { HOPELESS_IN_OUTAGE } else { HOPELESS };
        let room = Room {
            headroom,
            is_crowded: headroom < CROWDED_HEADROOM,
            is_tight,
            is_starved,
            is_held,
            needs_withheld: is_held || was_exhausted || withholds_much && is_tight,
            cleaning_pays,
            ration: (is_held || is_tight && cleaning_pays).then_some(accounts.credit),
            delays_puts: is_tight && within(accounts.waited_at, LASTING),
            had_lasting_shortage: within(accounts.lasted_at, FAR_CLAIMS),
            patience,
            is_hopeless_to_renew: within(accounts.renewal_refused_at, RELAPSE),
            is_hopeless: (is_held || is_starved)
                && !cleaning_pays
                && accounts.shortage_began(now).is_some_and(|began| now - began >= hopeless_after),
        };
        debug_assert!(
            room.is_short() || room.ration.is_none() && room.patience.is_none() && !room.is_hopeless,
            "S179: no put is held back or refused where there is room: {room:?}"
        );
        room
    }

    pub fn is_short(&self) -> bool {
        self.is_tight || self.is_starved
    }

    pub fn is_ample(&self) -> bool {
        !self.is_short() && !self.is_crowded
    }
}

#[cfg(test)]
mod tests;
