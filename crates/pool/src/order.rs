//! C13: changes to the pool's members are decided one at a time, each against the outcome of all before it.
//!
//! With two copies the voters keep one register of Paxos, which holds the latest change. A voter takes a change only
//! once its directory has all the earlier ones, so a quorum always shows every change that was decided. Nothing is
//! published until it is decided, and whoever comes next publishes what an interrupted command left.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tenure_host::{hooks, random_below, sleep, timeout};
use tenure_verbs::Link;

use crate::departure::spread_directory;
use crate::member::Member;
use crate::membership::publish_directory;
use crate::pool::KEEPERS;
use crate::records::{BALLOT_BYTES, Ballot, ENTRY_BYTES, Entry};
use crate::{AdminError, Lane, MemberId, Pool};

const PATIENCE: Duration = Duration::from_secs(5);
/// Once there is a quorum. The more that are heard, the more old disks it takes to hide a change.
const STRAGGLER_PATIENCE: Duration = Duration::from_millis(300);
const LONGEST_PAUSE_MS: u64 = 200;

/// A member's next entry.
pub(crate) type Change = (MemberId, Entry);

/// Decides the change that `propose` makes of the present directory, if it makes one, and returns it to be published.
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
        if pool.directory() == checked && turn.pass(&change).await || hooks::sabotaged("C13.order") {
            hooks::probe("repair: a change of members was decided");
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
    link: Link,
    word: Bytes,
}

impl Vote {
    async fn read(pool: &Pool, voter: &Rc<Member>) -> Option<Vote> {
        let link = pool.side_link(voter).await.ok()?;
        let word = link.read(pool.layout().ballot_address(), BALLOT_BYTES).await.ok()?;
        pool.read_directory(&link).await.ok()?;
        (link.greeting().disk == voter.entry.borrow().disk).then_some(Vote { link, word })
    }

    fn ballot(&self) -> Ballot {
        Ballot::decode(&self.word).unwrap_or_default()
    }

    async fn replace(&self, pool: &Pool, ballot: Ballot) -> Option<Vote> {
        let word = ballot.encode();
        let swap = self.link.cas(pool.layout().ballot_address(), BALLOT_BYTES, &self.word, word.clone());
        swap.await.ok()?.then(|| Vote { link: self.link.clone(), word })
    }
}

/// The right to pass the next change, until a rival takes it.
struct Turn<'a> {
    pool: &'a Pool,
    number: u64,
    quorum: usize,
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
            if turn.pass(&change).await {
                hooks::probe("pool: another command's change of members was finished");
                tracing::info!(member = %change.0, "finishing a change that another command began");
                pool.learn(change.0, change.1);
                spread_directory(pool).await;
            }
        }
    }

    /// `None` if a rival has come between.
    async fn try_to_take(pool: &'a Pool, given_up: Option<MemberId>) -> Result<Option<Turn<'a>>, AdminError> {
        let (known, mut voters) =
            (pool.directory(), pool.first_members(KEEPERS.max(pool.layout().ring as usize)));
        // Two quorums share two voters, so that one old disk hides nothing. Three voters cannot afford that.
        let quorum = if voters.len() <= KEEPERS { 2 } else { (voters.len() + 3) / 2 };
        voters.retain(|voter| Some(voter.id) != given_up);
        let read = async |voter: &Rc<Member>| Some((voter.id, Vote::read(pool, voter).await?));
        let (heard, votes): (Vec<_>, Vec<_>) =
            canvass(voters.iter().map(read), quorum).await.into_iter().unzip();
        if pool.directory() != known {
            return Ok(None);
        }
        // Running workers hear of a change only from a keeper.
        if votes.len() < quorum || !pool.keepers().iter().any(|keeper| heard.contains(&keeper.id)) {
            let absent = voters.iter().map(|voter| voter.id).filter(|id| !heard.contains(id)).collect();
            return Err(AdminError::TooFewVoters { absent });
        }
        let round = votes.iter().map(|vote| vote.ballot().promised >> 32).max().unwrap_or(0) + 1;
        let number = round << 32 | u64::from(tenure_host::random() as u32);
        let promise = |vote: &Vote| Ballot { promised: number, ..vote.ballot() };
        let promises = canvass(votes.iter().map(|vote| vote.replace(pool, promise(vote))), quorum).await;
        Ok((promises.len() >= quorum).then_some(Turn { pool, number, quorum, promises }))
    }

    /// True if the change is decided. Otherwise the next turn may still find it, and decide it.
    async fn pass(&self, change: &Change) -> bool {
        let accept = async |vote: &Vote| {
            publish_directory(self.pool, &vote.link).await.ok()?;
            let accepted = Some((self.number, change.clone()));
            vote.replace(self.pool, Ballot { promised: self.number, accepted }).await
        };
        canvass(self.promises.iter().map(accept), self.quorum).await.len() >= self.quorum
    }
}

async fn canvass<T>(
    questions: impl Iterator<Item = impl Future<Output = Option<T>>>,
    quorum: usize,
) -> Vec<T> {
    let (mut open, mut answers) = (questions.collect::<FuturesUnordered<_>>(), Vec::new());
    for (enough, patience) in [(quorum, PATIENCE), (usize::MAX, STRAGGLER_PATIENCE)] {
        let listen = async {
            while answers.len() < enough
                && let Some(answer) = open.next().await
            {
                answers.extend(answer);
            }
        };
        timeout(patience, listen).await;
    }
    answers
}
