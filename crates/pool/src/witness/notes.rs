//! S15's witnesses: what workers have seen of each memory node is noted on the keepers, so that it outlives
//! the workers.
//!
//! Any worker may write any note, but one at a time does. A worker that wrote a note keeps it fresh; the
//! others look less often, and step in only when a note lacks what they saw a while ago. So the writes
//! follow the number of memory nodes, and each worker's reads are the same in a fleet of any size.

use std::collections::BTreeMap;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, select};
use tenure_host::{Instant, hooks, now, random_below, sleep, sleep_until, spawn, timeout};
use tenure_verbs::Link;

use super::TIME_TO_TESTIFY;
use crate::member::Member;
use crate::pool::WeakPool;
use crate::records::{NOTE_BYTES, Point};
use crate::{MemberId, Pool};

const WRITER_INTERVAL: Duration = Duration::from_millis(100);
/// Well over the writer's interval, so that a live writer is left alone.
const BYSTANDER_INTERVAL_MS: std::ops::Range<u64> = 250..750;
/// A keeper that is slower than this counts as a lost witness, so that it cannot stop the others serving.
const KEEPER_PATIENCE: Duration = Duration::from_secs(1);
/// A note of a new run would shut out the witnesses of the old one, who cannot tell whether it follows from
/// what they saw. So it waits as long as they may: two of a bystander's intervals.
pub(crate) const PROBATION: Duration = Duration::from_millis(2 * BYSTANDER_INTERVAL_MS.end);
/// A member on probation is asked for objections three times in this while, so its silence is no idleness.
const LOST_TOUCH: Duration = Duration::from_millis(150);
/// How often a worker that must be heard tries again when others change the note first.
const RACES: usize = 8;

type Points = BTreeMap<MemberId, Point>;

impl Pool {
    /// Notes all that this worker has seen on every keeper in reach. For a worker that is about to exit.
    /// True if every keeper now has it.
    pub async fn note_now(&self) -> bool {
        let seen = self.witnessed();
        if self.note(&seen).await {
            return true;
        }
        let starts = self.0.members.borrow().values().filter_map(|member| member.unnoted_start()).max();
        let Some(start) = starts else { return false };
        sleep_until(start + PROBATION).await;
        self.note(&seen).await
    }

    /// The same without probation: no worker is running, or an operator has chosen the new run.
    pub(crate) async fn note_alone(&self) -> bool {
        self.0.members.borrow().values().for_each(|member| member.witness.probation_began.set(None));
        let (seen, keepers) = (self.witnessed(), self.keepers());
        let note = async |keeper: &Rc<Member>| {
            self.persist(keeper, &seen, async || self.side_link(keeper).await.ok()).await
        };
        let present = keepers.iter().filter(|keeper| !keeper.is_given_up.get());
        join_all(present.map(note)).await.into_iter().all(|has_all| has_all)
    }

    /// For a worker whose partitions may be taken over while it cannot reach `member` to object.
    pub(crate) fn note_soon(&self, member: MemberId) {
        let (pool, mut seen, began) = (self.clone(), self.witnessed(), now());
        let Ok(member) = self.member(member) else { return };
        seen.retain(|&id, _| id == member.id);
        spawn(async move {
            if let Some(end) = member.unnoted_start().and(pool.probation_end(&member)) {
                sleep_until(end).await;
            }
            let is_urgent = || member.last_answer().is_none_or(|at| at <= began);
            join_all(pool.keepers().iter().map(|keeper| pool.testify(keeper, &seen, is_urgent))).await;
        });
    }

    /// A connection that an earlier fault left hanging is given up only after seconds, so a new one is tried too.
    async fn testify(&self, keeper: &Rc<Member>, seen: &Points, is_urgent: impl Fn() -> bool) {
        let afresh = async {
            sleep(TIME_TO_TESTIFY / 3).await;
            if is_urgent()
                && !hooks::sabotaged("S15.afresh")
                && let Ok(link) = self.connect_aside(keeper, None).await
            {
                hooks::probe("pool: a witness reached a keeper by a new connection");
                self.persist(keeper, seen, async || Some(link.clone())).await;
            }
            pending::<()>().await
        };
        let as_usual = self.persist(keeper, seen, async || self.side_link(keeper).await.ok());
        timeout(KEEPER_PATIENCE, select(pin!(as_usual), pin!(afresh))).await;
    }

    /// Until when this worker leaves the notes of the member's previous run to that run's witnesses.
    ///
    /// If it loses touch with the new run, it has testimony of its own. Then it waits only for the owners among
    /// those witnesses, who testify promptly.
    fn probation_end(&self, member: &Member) -> Option<Instant> {
        let began = member.witness.probation_began.get().filter(|_| !hooks::sabotaged("S15.probation"))?;
        if hooks::sabotaged("S15.twice") {
            return Some(began + PROBATION);
        }
        let out_of_touch = member.last_answer().map_or(began, |at| at + LOST_TOUCH);
        Some(out_of_touch.max(began + TIME_TO_TESTIFY).min(began + PROBATION))
    }

    /// Notes the member's new run as soon as it may be: at once where there is no note of an earlier one.
    pub(crate) fn begin_probation(&self, member: &Member) {
        member.witness.probation_began.set(Some(now()));
        let urgent = self.0.urgent_news.clone();
        urgent.notify();
        spawn(async move {
            sleep(PROBATION).await;
            urgent.notify();
        });
    }

    async fn note(&self, seen: &Points) -> bool {
        let note = async |keeper| {
            let side_link = async || self.side_link(keeper).await.ok();
            timeout(KEEPER_PATIENCE, self.persist(keeper, seen, side_link)).await
        };
        let keepers = self.keepers();
        join_all(keepers.iter().map(note)).await.into_iter().all(|outcome| outcome == Some(true))
    }

    /// True once the keeper has all of `seen`.
    async fn persist(&self, keeper: &Member, seen: &Points, link: impl AsyncFn() -> Option<Link>) -> bool {
        for _ in 0..RACES {
            if !self.has_news_for(keeper.id, seen) {
                return true;
            }
            if let Some(link) = link().await {
                self.update_notes(keeper, &link, seen, &Points::new()).await;
            }
        }
        false
    }

    /// Reads the keeper's notes on every member, if it answers in time.
    pub(crate) async fn consult(&self, keeper: &Rc<Member>) {
        let read = async { self.read_notes(keeper, &self.side_link(keeper).await.ok()?).await };
        timeout(KEEPER_PATIENCE, read).await;
    }

    /// The same on every member.
    pub(crate) fn note_address(&self, about: MemberId) -> u64 {
        self.layout().notes().at(about.0.into())
    }

    fn witnessed(&self) -> Points {
        let members = self.0.members.borrow();
        members.values().filter_map(|member| Some((member.id, member.witnessed()?.end()))).collect()
    }

    /// C34: a command that only looks at a twin must not make it the member.
    fn witnessed_in_place(&self) -> Points {
        let mut seen = self.witnessed();
        seen.retain(|&id, _| self.member(id).is_ok_and(|member| !self.is_stray(&member)));
        seen
    }

    async fn read_notes(&self, keeper: &Member, link: &Link) -> Option<Vec<(Rc<Member>, Bytes)>> {
        let members: Vec<Rc<Member>> = self.0.members.borrow().values().cloned().collect();
        let length = (u32::from(members.last()?.id.0) + 1) * NOTE_BYTES;
        let notes = link.read(self.layout().notes().address, length).await.ok()?;
        let others = members.into_iter().filter(|member| member.id != keeper.id);
        let records = others.map(|member| {
            let record =
                notes.slice(usize::from(member.id.0) * NOTE_BYTES as usize..).slice(..NOTE_BYTES as usize);
            if let Some(note) = Point::decode(&record) {
                member.witness.notes[usize::from(keeper.id.0)].set(Some(note));
                doubt_if_contradicted(&member, note);
            }
            (member, record)
        });
        Some(records.collect())
    }

    /// Brings up to date the notes that lack a point in `overdue`, and those that this worker wrote last.
    /// Returns what it wrote. A lost CAS needs no settling: either note is true, and the next round reads.
    async fn update_notes(
        &self,
        keeper: &Member,
        link: &Link,
        overdue: &Points,
        own: &Points,
    ) -> Option<Points> {
        let records = self.read_notes(keeper, link).await?;
        let writes = records.into_iter().filter_map(|(member, record)| {
            let (history, note) = (member.witnessed()?, Point::decode(&record));
            let end = history.end();
            let due = note.is_none_or(|note| {
                // S15: a note is replaced only by a later point of the same history.
                let replaceable = history.covers(note) && note != end;
                let is_open_to_witnesses = note.incarnation == end.incarnation
                    && note.boot != end.boot
                    && self.probation_end(&member).is_some_and(|end| now() < end);
                replaceable
                    && !is_open_to_witnesses
                    && (own.get(&member.id) == Some(&note)
                        || overdue.get(&member.id).is_some_and(|&seen| lacks(note, seen)))
            });
            let write =
                due.then(|| link.cas(self.note_address(member.id), NOTE_BYTES, &record, end.encode()))?;
            Some(async move {
                write.await.ok()?.then(|| {
                    member.witness.notes[usize::from(keeper.id.0)].set(Some(end));
                    (member.id, end)
                })
            })
        });
        Some(join_all(writes).await.into_iter().flatten().collect())
    }

    fn has_news_for(&self, keeper: MemberId, seen: &Points) -> bool {
        let noted = |id| self.member(id).ok()?.witness.notes[usize::from(keeper.0)].get();
        seen.iter().any(|(&id, &seen)| id != keeper && noted(id).is_none_or(|note| lacks(note, seen)))
    }
}

fn lacks(note: Point, seen: Point) -> bool {
    note.incarnation != seen.incarnation || note.boot != seen.boot || note.count < seen.count
}

pub(crate) fn doubt_if_contradicted(member: &Member, note: Point) {
    if member.is_contradicted_by(note) && member.boot.get().is_some() {
        hooks::probe("pool: a note contradicted an admitted member");
        member.doubt();
    }
}

/// Keeps one keeper's notes fresh, for as long as the pool is in use. It is silent while nothing changes.
pub(crate) async fn keep_notes(weak: WeakPool, keeper: MemberId) {
    let mut own = Points::new();
    while let Some((mut seen, urgent)) =
        weak.upgrade().map(|pool| (pool.witnessed_in_place(), pool.0.urgent_news.clone()))
    {
        let range = BYSTANDER_INTERVAL_MS;
        let bystander_interval = Duration::from_millis(range.start + random_below(range.end - range.start));
        let interval = if own.is_empty() { bystander_interval } else { WRITER_INTERVAL };
        let is_urgent = timeout(interval, urgent.notified()).await.is_some();
        let Some(pool) = weak.upgrade() else { return };
        let latest = pool.witnessed_in_place();
        let has_news = pool.has_news_for(keeper, if is_urgent || !own.is_empty() { &latest } else { &seen });
        if is_urgent {
            seen = latest;
        }
        let update = async {
            let keeper = pool.member(keeper).ok().filter(|_| has_news)?;
            pool.update_notes(&keeper, &pool.side_link(&keeper).await.ok()?, &seen, &own).await
        };
        own = update.await.unwrap_or_default();
    }
}
