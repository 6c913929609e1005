//! C3: which root some seats stand for, and whether they are enough to tell.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::{select, try_join};
use futures_util::stream::FuturesUnordered;
use tenure_host::{hooks, sleep};
use tenure_pool::{Lane, Lease, MemberId, Members, PartitionId, Pool, PoolError};
use tenure_verbs::Link;

use super::deposits::greater_deposit;
use crate::Error;
use crate::format::root::{Root, SeatName};
use crate::format::seat::{Seat, WORD_BYTES};

/// Once one seat has failed, all the rest are needed. A fresh start is then better than waiting for one that lags:
/// its disk may hang for good.
const PATIENCE_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// One seat as it was last read or written, in one boot of its memory node.
#[derive(Clone)]
pub(crate) struct Sighting {
    pub name: SeatName,
    pub boot: u128,
    /// A damaged one has no promise and no root, like that of an empty disk.
    pub seat: Seat,
    /// C15: a newer root has been seen to admit another boot.
    is_displaced: bool,
    /// What a CAS expects.
    bytes: Bytes,
}

/// A seat on which this worker's promise stood, under `lease`.
#[derive(Clone)]
pub(crate) struct Held {
    pub sighting: Sighting,
    pub lease: Rc<Lease>,
}

impl AsRef<Sighting> for Sighting {
    fn as_ref(&self) -> &Sighting {
        self
    }
}

impl AsRef<Sighting> for Held {
    fn as_ref(&self) -> &Sighting {
        &self.sighting
    }
}

impl SeatName {
    pub(crate) fn present(pool: &Pool, member: MemberId) -> SeatName {
        // A lone seat is never replaced: `accept-loss` mends it where it is.
        SeatName { member, incarnation: if pool.majority() == 1 { 0 } else { pool.incarnation(member) } }
    }

    pub(crate) fn is_lost(self, pool: &Pool) -> bool {
        pool.is_lost(self.member) || SeatName::present(pool, self.member).incarnation > self.incarnation
    }
}

impl Sighting {
    pub async fn read(
        pool: &Pool,
        id: PartitionId,
        member: MemberId,
        link: &Link,
    ) -> Result<Sighting, PoolError> {
        // A change of incarnation closes the links, so a read that succeeds is of this one.
        let name = SeatName::present(pool, member);
        let bytes = link.read(pool.seat_address(member, id), WORD_BYTES).await;
        let bytes = bytes.map_err(|lost| pool.unreachable(member, lost))?;
        let seat = Seat::read(pool, &bytes, id).unwrap_or_default();
        pool.insist_on_not_superseded()?;
        Ok(Sighting {
            name,
            boot: link.greeting().boot,
            seat,
            is_displaced: false,
            bytes: Bytes::copy_from_slice(&bytes),
        })
    }

    pub fn is_trusted(&self) -> bool {
        self.is_fresh() && self.is_seated()
    }

    /// C2: it has forgotten nothing since it was made trusted. C15: nor is a twin known to have taken its place.
    pub fn is_fresh(&self) -> bool {
        self.seat.is_trusted_in(self.boot) && !self.is_displaced
    }

    pub fn is_admitted_by(&self, root: &Root) -> bool {
        root.admits(self.name, self.boot) || hooks::sabotaged("C15")
    }

    pub fn judged_by(self, root: &Root) -> Sighting {
        Sighting { is_displaced: !self.is_admitted_by(root), ..self }
    }

    /// C13: its own root names it. One that is being moved to, or from, has no vote by itself.
    pub fn is_seated(&self) -> bool {
        self.seat.root.is_some_and(|root| root.seats.contains(self.name))
    }

    /// C1: a CAS on these very bytes, which is queued at once. `None` if the seat has changed.
    pub fn replace<'a>(
        &self,
        pool: &'a Pool,
        id: PartitionId,
        link: &Link,
        new: Seat,
    ) -> impl Future<Output = Result<Option<Sighting>, PoolError>> + use<'a> {
        assert!(
            link.greeting().boot == self.boot || hooks::sabotaged("C2.lease"),
            "C2: a verb is for one boot"
        );
        assert!(
            new.promise.bid.epoch >= self.seat.promise.bid.epoch || hooks::sabotaged("C1.falls"),
            "C1: a seat's epoch never falls"
        );
        let (member, seat) = (self.name.member, new.restamped());
        let new = Sighting { seat, bytes: seat.encode(id), ..*self };
        let swap = link.cas(pool.seat_address(member, id), WORD_BYTES, &self.bytes, new.bytes.clone());
        async move { Ok(swap.await.map_err(|lost| pool.unreachable(member, lost))?.then_some(new)) }
    }
}

pub(crate) fn greatest_root(seats: &[impl AsRef<Sighting>]) -> Option<Root> {
    let rank =
        |root: &Root| (if hooks::sabotaged("C3.epoch") { 0 } else { root.rank.epoch }, root.rank.sequence);
    seats.iter().filter_map(|seat| seat.as_ref().seat.root).max_by_key(rank)
}

/// The greatest root on these seats, if among those that it names they can be trusted, or are all.
pub(crate) fn choose(pool: &Pool, seats: &[impl AsRef<Sighting>]) -> Option<Root> {
    // A worker that slept through a migration to two copies must not take one seat for a majority.
    let root = greatest_root(seats).filter(|root| root.seats.iter().count() == pool.layout().seats())?;
    let standings: Vec<_> = root.seats.iter().map(|name| standing(pool, &root, seats, name)).collect();
    let count = |standing| standings.iter().filter(|&&other| other == standing).count();
    // C13: one lost seat counts towards "all", and never as one of a majority.
    let is_all = count(Standing::Unseen) == 0 && count(Standing::Lost) < pool.majority();
    (is_all || can_trust(pool, &root, seats)).then_some(root)
}

/// Whether a majority of the root's voters are trusted, or one that can vouch for the other (C14).
pub(crate) fn can_trust(pool: &Pool, root: &Root, seats: &[impl AsRef<Sighting>]) -> bool {
    let is_trusted = |name| standing(pool, root, seats, name) == Standing::Trusted;
    let seated = |name| seats.iter().map(AsRef::as_ref).find(|seat| seat.name == name && seat.is_seated());
    let counts = |&name: &SeatName| {
        let voucher = root.sole_voucher(pool, name).filter(|&voucher| seated(voucher).is_some());
        let has_vote = !root.suspends(pool, name) || hooks::sabotaged("C14.ignored");
        has_vote && is_trusted(name) || seated(name).is_some() && voucher.is_some_and(is_trusted)
    };
    root.seats.iter().filter(counts).count() >= pool.majority()
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Trusted,
    Untrusted,
    Lost,
    Unseen,
}

/// What one of the seats that `root` names counts for. C13: one that has had no vote counts only with its forerunner.
fn standing(pool: &Pool, root: &Root, seats: &[impl AsRef<Sighting>], name: SeatName) -> Standing {
    let find = |name| seats.iter().map(AsRef::as_ref).find(|sighting| sighting.name == name);
    let seen = |is_fresh| match is_fresh || hooks::sabotaged("C3.any") {
        true => Standing::Trusted,
        false => Standing::Untrusted,
    };
    let Some(seat) = find(name) else {
        return if name.is_lost(pool) { Standing::Lost } else { Standing::Unseen };
    };
    let is_fresh = seat.is_fresh() && seat.is_admitted_by(root);
    if seat.is_seated() || hooks::sabotaged("C13.primed") {
        return seen(is_fresh);
    }
    let forerunners = seat.forerunners(pool, root);
    match forerunners.iter().copied().filter_map(find).find(|forerunner| forerunner.shares_two_seats(root)) {
        Some(forerunner) => seen(forerunner.is_fresh_before(seat) && is_fresh && seat.shares_two_seats(root)),
        None if forerunners.iter().all(|&name| name.is_lost(pool) || find(name).is_some()) => Standing::Lost,
        None => Standing::Unseen,
    }
}

/// The members with a seat that the greatest root on these names, or with the forerunner of one.
pub(super) fn named_by(pool: &Pool, seats: &[impl AsRef<Sighting>]) -> Members {
    let Some(root) = greatest_root(seats) else { return Members::new() };
    let named = seats.iter().map(AsRef::as_ref).filter(|seat| root.seats.contains(seat.name));
    let forerunners = named.flat_map(|seat| seat.forerunners(pool, &root)).filter(|name| !name.is_lost(pool));
    root.seats.iter().chain(forerunners).map(|name| name.member).collect()
}

/// Visits `members` at once, and any others that a root on them names, until those visited are enough to choose.
/// Without a trusted majority that takes all of `members`. The visits that are unfinished then are dropped.
pub(crate) async fn gather<Visited: AsRef<Sighting>>(
    pool: &Pool,
    id: PartitionId,
    mut members: Members,
    visit: impl AsyncFn(MemberId) -> Result<Visited, Error>,
) -> Result<(Root, Vec<Visited>), Error> {
    let visit = async |member| (member, visit(member).await);
    let given = members.len();
    let mut visits: FuturesUnordered<_> = members.iter().map(|&member| visit(member)).collect();
    let (mut visited, mut failures, mut answered) = (Vec::new(), Vec::new(), Members::new());
    while members.iter().any(|member| !answered.contains(member)) {
        let straggler = async {
            sleep(if failures.is_empty() { Duration::MAX } else { PATIENCE_AFTER_FAILURE }).await;
            let member = pool.straggler(&members, |member| !answered.contains(&member)).await;
            Some((member, Err(pool.why_unsound(member).into())))
        };
        let Some((member, outcome)) = select(visits.next(), pin!(straggler)).await.factor_first().0 else {
            break;
        };
        answered.push(member);
        match outcome {
            Ok(seat) => visited.push(seat),
            Err(failure) => failures.push(failure),
        }
        // C3: one host may once have had all three seats, and have gone back to then. The others know better.
        let is_seen = |&member: &MemberId| {
            pool.is_lost(member) || visited.iter().any(|seat| seat.as_ref().name.member == member)
        };
        let is_final = |root: &Root| can_trust(pool, root, &visited) || members[..given].iter().all(is_seen);
        if let Some(root) = choose(pool, &visited).filter(is_final) {
            // C26: the root may be a clone's, on a member that both pools use.
            if pool.majority() > 1 && !can_trust(pool, &root, &visited) {
                pool.insist_on_no_move_of(visited.iter().map(|seat| seat.as_ref().name.member)).await?;
            }
            return Ok((root, visited));
        }
        for member in named_by(pool, &visited) {
            if !members.contains(&member) {
                members.push(member);
                visits.push(visit(member));
            }
        }
    }
    // This worker may have yet to hear of a replacement, while the disk that it replaced still answers.
    for name in greatest_root(&visited).into_iter().flat_map(|root| root.seats.iter()) {
        let is_outdated = |seen: SeatName| seen.member == name.member && seen.incarnation < name.incarnation;
        if visited.iter().any(|seat| is_outdated(seat.as_ref().name)) {
            failures.push(pool.unreachable(name.member, "its disk has been replaced").into());
        }
    }
    // A rival explains most, and a failure that may pass comes before one that needs an operator.
    let order = |failure: &Error| match failure {
        Error::Deposed => 0,
        Error::Pool(error) => 1 + u8::from(error.is_permanent()) + u8::from(error.is_final()),
        _ => 1,
    };
    Err(failures.into_iter().min_by_key(order).unwrap_or_else(|| match &visited[..] {
        // Never an empty partition.
        [only] => Error::damaged_on(only.as_ref().name.member, id, "its root is invalid"),
        seats => Error::Damaged {
            partition: id,
            what: "too few of its seats have a root".into(),
            members: seats.iter().map(|seat| seat.as_ref().name.member).collect(),
        },
    }))
}

/// The root that a new owner would most likely choose now, and the seats that show it. Nothing is changed.
pub(crate) async fn read_root(pool: &Pool, id: PartitionId) -> Result<(Root, Vec<Sighting>), Error> {
    let read =
        async |member| Ok(Sighting::read(pool, id, member, &pool.link(member, Lane::Request).await?).await?);
    let (root, seats) = match gather(pool, id, pool.seats(id), read).await {
        // C13: the seats may all have yet to move to where the directory wants them.
        Err(failure) if pool.has_roaming_seats(id) => {
            gather(pool, id, pool.members().into_iter().collect(), read).await.or(Err(failure))
        }
        Err(_) if !pool.leaving().is_empty() => gather(pool, id, possible_seats(pool, id), read).await,
        outcome => outcome,
    }?;
    let Some(deposit) = greater_deposit(pool, id, &root, &seats).await else { return Ok((root, seats)) };
    let mut members = named_by(pool, &[&deposit]);
    members.extend(Some(deposit.name.member).filter(|member| !members.contains(member)));
    gather(pool, id, members, read).await
}

/// Where the partition's seats belong, and where they may still be.
pub(super) fn possible_seats(pool: &Pool, id: PartitionId) -> Members {
    let mut members = pool.seats(id);
    members.extend(pool.leaving().into_iter().filter(|member| !pool.seats(id).contains(member)));
    members
}

/// C3: the choice among the seats that are still held once all their promises have been answered. That second look
/// shows that there was one instant at which they were all held.
pub(crate) async fn look_again(
    pool: &Pool,
    id: PartitionId,
    held: Vec<Held>,
) -> Result<(Root, Vec<Held>), Error> {
    let look = async |member| {
        let before = held.iter().find(|held| held.sighting.name.member == member).ok_or(Error::Deposed)?;
        if hooks::sabotaged("C3.look") {
            return Ok(before.clone());
        }
        let link = before.lease.link().await?;
        // C46: trust is no proof, since a clone's first root admits the boots that the original's did.
        let (sighting, ()) =
            try_join(Sighting::read(pool, id, member, &link), pool.hear_of_moves(member, &link)).await?;
        (sighting.seat == before.sighting.seat).then(|| before.clone()).ok_or(Error::Deposed)
    };
    let (root, held) =
        gather(pool, id, held.iter().map(|held| held.sighting.name.member).collect(), look).await?;
    let Some(deposit) = greater_deposit(pool, id, &root, &held).await else { return Ok((root, held)) };
    hooks::probe("authority: an heir went by a deposit");
    let seen = Vec::from_iter(held.iter().map(AsRef::as_ref).chain([&deposit]));
    // The seats may have forgotten its epoch too. Each attempt raises theirs.
    let epoch = held.iter().map(|held| held.sighting.seat.promise.bid.epoch).max();
    let root = choose(pool, &seen).filter(|root| Some(root.rank.epoch) < epoch).ok_or(Error::Deposed)?;
    Ok((root, held))
}

pub(crate) fn greatest_epoch(seats: &[Sighting]) -> u32 {
    seats.iter().map(|sighting| sighting.seat.promise.bid.epoch).max().unwrap_or(0)
}
