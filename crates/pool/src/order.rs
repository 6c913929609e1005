//! C13: changes to the pool's members are decided one at a time, each against the outcome of all before it.
//!
//! With two copies the members keep one register of Paxos, which holds the latest change. The deciders are the first
//! partition's seats, so it outlives whatever the data outlives. Every other member in reach takes part too. A member takes
//! a change only once its directory has all the earlier ones.
//!
//! C19: a disk that has restarted may be old. So a quorum is two deciders that have caught up in their present boots, or
//! else all that have not been given up.
//!
//! A change takes effect when it first reaches a directory. One that was decided but got no further is finished by
//! whoever comes next, unless the disk that it concerns is in service: then its checks are out of date, and it is revoked.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::future::{join_all, try_join_all};
use futures_util::stream::FuturesUnordered;
use tenure_host::{hooks, random_below, sleep, timeout};
use tenure_verbs::Link;

use crate::departure::spread_directory;
use crate::member::Member;
use crate::membership::publish_directory;
use crate::records::{BALLOT_BYTES, Ballot, ENTRY_BYTES, Entry};
use crate::{AdminError, Lane, MemberId, Members, Pool};

const QUORUM: usize = 2;
const PATIENCE: Duration = Duration::from_secs(5);
/// Once there is a quorum. The more that are heard, the more old disks it takes to hide a change.
const STRAGGLER_PATIENCE: Duration = Duration::from_millis(300);
const LONGEST_PAUSE_MS: u64 = 200;

/// A member's next entry.
pub(crate) type Change = (MemberId, Entry);

/// Decides the change that `propose` makes of the present directory, if it makes one, and returns it to be spread.
/// `propose` is asked again whenever a rival comes between. A member that is `given_up` has no say.
pub(crate) async fn decide<Failure: From<AdminError>>(
    pool: &Pool,
    given_up: Option<MemberId>,
    propose: impl AsyncFn() -> Result<Option<Change>, Failure>,
) -> Result<Option<Change>, Failure> {
    if pool.needs_witnesses() {
        return decide_on_first_keeper(pool, propose).await;
    }
    loop {
        // A proposal may take long to check, so it is made between two turns and holds up no rival.
        Turn::take(pool, given_up).await?;
        let checked = pool.directory();
        let Some(change) = propose().await? else { return Ok(None) };
        let turn = Turn::take(pool, given_up).await?;
        hooks::probe("repair: a change of members was checked");
        if pool.directory() == checked && turn.enact(&change).await || hooks::sabotaged("C13.order") {
            return Ok(Some(change));
        }
        give_way().await;
    }
}

/// With one copy an old disk is refused, so one directory can decide.
async fn decide_on_first_keeper<Failure: From<AdminError>>(
    pool: &Pool,
    propose: impl AsyncFn() -> Result<Option<Change>, Failure>,
) -> Result<Option<Change>, Failure> {
    let arbiter = pool.keepers()[0].id;
    let link = pool.link(arbiter, Lane::Bulk).await.map_err(AdminError::from)?;
    let lost = |lost| AdminError::from(pool.unreachable(arbiter, lost));
    loop {
        pool.read_directory(&link).await.map_err(lost)?;
        let Some((id, entry)) = propose().await? else { return Ok(None) };
        let address = pool.layout().directory().at(id.0.into());
        let old = link.read(address, ENTRY_BYTES).await.map_err(lost)?;
        if Entry::decode(&old).is_none_or(|old| old.revision < entry.revision)
            && link.cas(address, ENTRY_BYTES, &old, entry.encode()).await.map_err(lost)?
        {
            return Ok(Some((id, entry)));
        }
    }
}

async fn give_way() {
    sleep(Duration::from_millis(1 + random_below(LONGEST_PAUSE_MS))).await;
}

/// One voter's register, as it was last read or written.
struct Vote {
    voter: MemberId,
    link: Link,
    word: Bytes,
}

impl Vote {
    async fn read(pool: &Pool, voter: &Rc<Member>) -> Option<Vote> {
        let vote = Vote::read_on(pool, voter.id, pool.side_link(voter).await.ok()?).await?;
        pool.read_directory(&vote.link).await.ok()?;
        Some(vote).filter(|vote| vote.is_of_present_disk(pool))
    }

    async fn read_on(pool: &Pool, voter: MemberId, link: Link) -> Option<Vote> {
        let word = link.read(pool.layout().ballot_address(), BALLOT_BYTES).await.ok()?;
        Some(Vote { voter, link, word })
    }

    fn is_of_present_disk(&self, pool: &Pool) -> bool {
        pool.member(self.voter).is_ok_and(|voter| voter.entry.borrow().disk == self.link.greeting().disk)
    }

    fn has_caught_up(&self) -> bool {
        self.ballot().boot == self.link.greeting().boot || hooks::sabotaged("C19")
    }

    fn ballot(&self) -> Ballot {
        Ballot::decode(&self.word).unwrap_or_default()
    }

    async fn replace(&self, pool: &Pool, ballot: Ballot) -> Option<Vote> {
        let word = ballot.encode();
        let swap = self.link.cas(pool.layout().ballot_address(), BALLOT_BYTES, &self.word, word.clone());
        swap.await.ok()?.then(|| Vote { voter: self.voter, link: self.link.clone(), word })
    }
}

/// The right to pass the next change, until a rival takes it.
struct Turn<'a> {
    pool: &'a Pool,
    number: u64,
    deciders: Members,
    promises: Vec<Vote>,
}

impl<'a> Turn<'a> {
    /// Afterwards this worker's directory has every change that has been decided.
    async fn take(pool: &'a Pool, given_up: Option<MemberId>) -> Result<Turn<'a>, AdminError> {
        loop {
            let Some(turn) = Turn::try_to_take(pool, given_up).await? else {
                give_way().await;
                continue;
            };
            let latest = turn.promises.iter().filter_map(|vote| vote.ballot().accepted).max();
            let is_news = |(id, entry): &Change| pool.directory().get(id).is_none_or(|known| known < entry);
            let Some(change) = latest.map(|(_, change)| change).filter(is_news) else { return Ok(turn) };
            turn.settle(change).await;
        }
    }

    /// `None` if a rival has come between.
    async fn try_to_take(pool: &'a Pool, given_up: Option<MemberId>) -> Result<Option<Turn<'a>>, AdminError> {
        let (known, mut voters, mut deciders) =
            (pool.directory(), pool.first_members(usize::MAX), pool.seats(0));
        voters.retain(|voter| Some(voter.id) != given_up);
        deciders.retain(|id| voters.iter().any(|voter| voter.id == *id));
        let votes = canvass(voters.iter().map(|voter| Vote::read(pool, voter)), &deciders).await;
        if pool.directory() != known {
            return Ok(None);
        }
        if !is_quorum(&votes, &deciders) {
            let absent = pool.seats(0).into_iter().filter(|&id| votes.iter().all(|vote| vote.voter != id));
            return Err(AdminError::TooFewVoters {
                absent: absent.filter(|&id| Some(id) != given_up).collect(),
            });
        }
        let round = votes.iter().map(|vote| vote.ballot().promised >> 32).max().unwrap_or(0) + 1;
        let number = round << 32 | u64::from(tenure_host::random() as u32);
        let promise = |vote: &Vote| Ballot { promised: number, ..vote.ballot() };
        let promises = canvass(votes.iter().map(|vote| vote.replace(pool, promise(vote))), &deciders).await;
        Ok(is_quorum(&promises, &deciders).then_some(Turn { pool, number, deciders, promises }))
    }

    /// True if the change is decided. Otherwise the next turn may still find it.
    async fn pass(&self, change: &Change) -> bool {
        let accept = async |vote: &Vote| {
            publish_directory(self.pool, &vote.link).await.ok()?;
            let accepted = Some((self.number, change.clone()));
            vote.replace(
                self.pool,
                Ballot { promised: self.number, accepted, boot: vote.link.greeting().boot },
            )
            .await
        };
        is_quorum(&canvass(self.promises.iter().map(accept), &self.deciders).await, &self.deciders)
    }

    /// True if the change has been decided, and has reached a directory. It replaces only entries that were read before
    /// it was decided, so a command that pauses cannot publish what another has revoked.
    async fn enact(&self, change @ (id, entry): &Change) -> bool {
        let address = self.pool.layout().directory().at(id.0.into());
        let read = async |vote: &Vote| {
            let old = timeout(PATIENCE, vote.link.read(address, ENTRY_BYTES)).await?.ok()?;
            Some((vote.link.clone(), old))
        };
        // `pass` would otherwise change the very entries that are read.
        let update = async |vote: &Vote| timeout(PATIENCE, publish_directory(self.pool, &vote.link)).await;
        join_all(self.promises.iter().map(update)).await;
        let olds: Vec<_> = join_all(self.promises.iter().map(read)).await.into_iter().flatten().collect();
        if !self.pass(change).await {
            return false;
        }
        hooks::probe("repair: a change of members was decided");
        let earlier = olds.iter().filter(|(_, old)| Entry::decode(old).is_none_or(|old| old < *entry));
        let swaps =
            earlier.map(|(link, old)| timeout(PATIENCE, link.cas(address, ENTRY_BYTES, old, entry.encode())));
        join_all(swaps).await.contains(&Some(Ok(true))) || hooks::sabotaged("C13.unpublished")
    }

    /// Finishes or revokes a change that an earlier turn may have decided, and that no directory in reach has.
    async fn settle(&self, change: Change) {
        let (pool, id) = (self.pool, change.0);
        let concerned = pool.member(id).ok().filter(|_| pool.members().contains(&id));
        let is_in_service = async { timeout(PATIENCE, Vote::read(pool, &concerned?)).await? };
        if is_in_service.await.is_some() && !hooks::sabotaged("C13.stale") {
            let known = pool.directory()[&id].clone();
            let members = pool.first_members(usize::MAX);
            let restamp = |member| timeout(PATIENCE, restamp_entry(pool, member, id));
            let restamped = join_all(members.iter().map(restamp)).await;
            let is_fenced = |(member, done): (&Rc<Member>, &Option<Option<()>>)| {
                done.flatten().is_some() || self.promises.iter().all(|vote| vote.voter != member.id)
            };
            if members.iter().zip(&restamped).all(is_fenced) && pool.directory()[&id] < change.1 {
                hooks::probe("pool: another command's change of members was revoked");
                self.pass(&(id, known)).await;
            }
        } else if self.enact(&change).await {
            hooks::probe("pool: another command's change of members was finished");
            tracing::info!(member = %id, "finishing a change that another command began");
            pool.learn(id, change.1);
            spread_directory(pool).await;
        }
    }
}

/// Takes in the member's copy of `id`'s entry, and gives it a new stamp (S2).
async fn restamp_entry(pool: &Pool, member: &Rc<Member>, id: MemberId) -> Option<()> {
    let (link, address) = (pool.side_link(member).await.ok()?, pool.layout().directory().at(id.0.into()));
    loop {
        let old = link.read(address, ENTRY_BYTES).await.ok()?;
        Entry::decode(&old).into_iter().for_each(|entry| pool.learn(id, entry));
        if link.cas(address, ENTRY_BYTES, &old, pool.directory()[&id].encode()).await.ok()? {
            return Some(());
        }
    }
}

fn is_quorum(votes: &[Vote], deciders: &[MemberId]) -> bool {
    let deciding = || votes.iter().filter(|vote| deciders.contains(&vote.voter));
    deciding().count() >= QUORUM.max(deciders.len())
        || deciding().filter(|vote| vote.has_caught_up()).count() >= QUORUM
}

/// C19: gives the member on `link` all that a quorum knows, and so its vote, unless it has that already.
pub(crate) async fn catch_up(pool: &Pool, member: MemberId, link: &Link) -> Option<()> {
    let own = Vote::read_on(pool, member, link.clone()).await?;
    if own.has_caught_up() {
        return Some(());
    }
    let deciders = Members::from_iter(pool.seats(0).into_iter().filter(|&decider| !pool.is_lost(decider)));
    let read = async |&decider: &MemberId| {
        Vote::read_on(pool, decider, pool.side_link(&pool.member(decider).ok()?).await.ok()?).await
    };
    let votes = canvass(deciders.iter().map(read), &deciders).await;
    is_quorum(&votes, &deciders).then_some(())?;
    let known = pool.0.directory_changes.get();
    try_join_all(votes.iter().map(|vote| pool.exchange_directories(vote.voter, &vote.link))).await.ok()?;
    // News may have changed who decides.
    (pool.0.directory_changes.get() == known && votes.iter().all(|vote| vote.is_of_present_disk(pool)))
        .then_some(())?;
    pool.exchange_directories(member, link).await.ok()?;
    let ballots = || votes.iter().chain([&own]).map(Vote::ballot);
    let (promised, accepted) =
        (ballots().map(|it| it.promised).max()?, ballots().filter_map(|it| it.accepted).max());
    hooks::probe("pool: a restarted member caught up");
    own.replace(pool, Ballot { promised, accepted, boot: link.greeting().boot }).await.map(drop)
}

async fn canvass(
    questions: impl Iterator<Item = impl Future<Output = Option<Vote>>>,
    deciders: &[MemberId],
) -> Vec<Vote> {
    let (mut open, mut votes) = (questions.collect::<FuturesUnordered<_>>(), Vec::new());
    for (wants_all, patience) in [(false, PATIENCE), (true, STRAGGLER_PATIENCE)] {
        let listen = async {
            while (wants_all || !is_quorum(&votes, deciders))
                && let Some(vote) = open.next().await
            {
                votes.extend(vote);
            }
        };
        timeout(patience, listen).await;
    }
    votes
}
