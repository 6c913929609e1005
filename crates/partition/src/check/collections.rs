//! Checking the collections that have been written since the checkpoint.

use crate::Error;
use crate::authority::Recovery;
use crate::format::page::Entry;
use crate::format::place::Location;
use crate::index::Inherited;
use crate::log::Replay;
pub(super) use crate::paged::Heads;
use crate::paged::Verifier;
use crate::segments::Segments;

/// A partition's index, as a new owner would find it.
pub(super) struct Contents<'a> {
    pub segments: Segments,
    pub recovery: &'a Recovery,
    pub entries: &'a [Entry],
    pub replay: &'a Replay,
    pub logged: &'a Inherited,
}

impl Contents<'_> {
    pub async fn verify(&self, heads: &Heads) -> Result<(), Error> {
        let (segments, id, candidates) = (&self.segments, self.recovery.id, |hash| self.candidates(hash));
        let broken = Verifier { segments, id, candidates }.verify(heads).await?.find(|it| !it.is_whole);
        let Some(broken) = broken else { return Ok(()) };
        Err(Error::damaged(id, format_args!("the collection \"{}\" is damaged", broken.key.escape_ascii())))
    }

    /// Newest first.
    fn candidates(&self, hash: u32) -> Vec<Location> {
        let logged = self
            .logged
            .within(&(hash..=hash))
            .map(|(_, pointer)| self.replay.chain.locate(pointer))
            .collect::<Vec<_>>();
        let paged = self.entries[self.entries.partition_point(|entry| entry.hash < hash)..].iter();
        let paged = paged.take_while(|entry| entry.hash == hash);
        logged.into_iter().chain(paged.map(|entry| self.recovery.checkpoint.locate(entry.pointer))).collect()
    }
}
