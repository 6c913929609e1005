//! S15 when a partition changes hands. The new owner may have admitted an old copy before any witness could
//! object to it, so it serves only once it has looked for what they left.
//!
//! The root vouches for its own home: a disk that shows the giver's root holds all that the giver saw there.
//! For the rest of the log, the giver leaves notes on the home, and so they reach whoever sees that root.

use std::cell::Cell;
use std::future::pending;
use std::time::Duration;

use futures_util::future::join_all;
use tenure_host::{hooks, now, sleep_until, timeout};

use super::TIME_TO_TESTIFY;
use crate::member::Member;
use crate::records::{NOTE_BYTES, Point};
use crate::{Lane, Lease, MemberId, Pool, PoolError};

/// A keeper that is slower than this counts as a lost witness, so that it cannot stop a takeover.
const TAKEOVER_PATIENCE: Duration = Duration::from_millis(400);

impl Pool {
    /// Watches a member on which this worker holds `lease`. If that falls silent, the worker notes what it has seen
    /// there, in time for an heir to read it. Once is enough until the member answers again.
    pub(crate) async fn bear_witness(&self, member: MemberId, lease: &Lease) {
        if !self.needs_witnesses() {
            return pending().await;
        }
        let mut has_testified = false;
        loop {
            let (began, moment) = (now(), self.moment());
            lease.ask(moment);
            sleep_until(began + TIME_TO_TESTIFY / 4).await;
            let is_in_trouble = !lease.confirms(moment);
            if is_in_trouble && !has_testified {
                self.note_soon(member);
            }
            has_testified = is_in_trouble;
        }
    }

    /// For a revocation, made or suffered. A rollback to before it would revive a lease, and the revoked owner's
    /// logs may end on any member.
    pub fn note_revocation(&self) {
        self.0.urgent_news.notify();
    }

    /// Makes sure that `home` has a note of all that this worker has seen of `member`.
    pub async fn leave_note(&self, home: MemberId, member: MemberId) -> Result<(), PoolError> {
        let (member, address) = (self.member(member)?, self.note_address(member));
        let Some(seen) = member.witnessed() else { return Ok(()) };
        loop {
            let record = self.read(home, Lane::Request, address, NOTE_BYTES).await?;
            match Point::decode(&record) {
                Some(note) if note == seen.end() => return Ok(()),
                // Either it is a later point of the same history, and will do, or the disk is now refused.
                Some(note) if !seen.covers(note) => return self.confront(&member, note).await,
                _ => {}
            }
            let link = self.link(home, Lane::Request).await?;
            if link.cas(address, NOTE_BYTES, &record, seen.end().encode()).await == Ok(true) {
                return Ok(());
            }
        }
    }

    /// Fails if `member` lacks what the note about it on `holder` records. Its own note is the objection.
    pub async fn check_note(&self, holder: MemberId, member: MemberId) -> Result<(), PoolError> {
        let record = self.read(holder, Lane::Request, self.note_address(member), NOTE_BYTES).await?;
        let Some(note) = Point::decode(&record) else { return Ok(()) };
        self.confront(&*self.member(member)?, note).await
    }

    /// Fails if `member` has lately started, and lacks what an owner that could not reach it has noted since.
    /// Later than that, this worker has read the notes in order to replace them.
    pub async fn check_keepers(&self, member: MemberId) -> Result<(), PoolError> {
        let member = self.member(member)?;
        let Some(since) = member.unnoted_start() else { return Ok(()) };
        sleep_until(since + TIME_TO_TESTIFY).await;
        let keepers = self.keepers();
        let others = keepers.iter().filter(|keeper| keeper.id != member.id);
        timeout(TAKEOVER_PATIENCE, join_all(others.map(|keeper| self.consult(keeper)))).await;
        for note in member.witness.notes.iter().filter_map(Cell::get) {
            self.confront(&member, note).await?;
        }
        Ok(())
    }

    /// Admits the member afresh if `note` contradicts it. A refusal leaves an objection for the others.
    async fn confront(&self, member: &Member, note: Point) -> Result<(), PoolError> {
        // An admission that was already under way may not have heard of the note.
        while member.is_contradicted_by(note) {
            hooks::probe("pool: a change of owner met a note of another run");
            member.witness.noted_elsewhere.set(Some(note));
            member.doubt();
            self.link(member.id, Lane::Request).await?;
        }
        Ok(())
    }
}
