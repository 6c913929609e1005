//! S15 when a partition changes hands. The new owner may have admitted an old copy before any witness could
//! object to it, so it serves only once it has looked for what they left.
//!
//! The root vouches for its own home: a disk that shows the giver's root holds all that the giver saw there.
//! For the rest of the log, the giver leaves notes on the home, and so they reach whoever sees that root.

use tenure_host::hooks;

use crate::member::Member;
use crate::records::{NOTE_BYTES, Point};
use crate::{Lane, MemberId, Pool, PoolError};

impl Pool {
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
    pub async fn heed_note(&self, holder: MemberId, member: MemberId) -> Result<(), PoolError> {
        let record = self.read(holder, Lane::Request, self.note_address(member), NOTE_BYTES).await?;
        let Some(note) = Point::decode(&record) else { return Ok(()) };
        self.confront(&*self.member(member)?, note).await
    }

    /// Admits the member afresh if `note` contradicts it. A refusal leaves an objection for the others.
    async fn confront(&self, member: &Member, note: Point) -> Result<(), PoolError> {
        // An admission that was already under way may not have heard of the note.
        while member.is_contradicted_by(note) {
            hooks::probe("pool: a change of owner met a note of another run");
            member.hearsay.set(Some(note));
            member.doubt();
            self.link(member.id, Lane::Request).await?;
        }
        Ok(())
    }
}
