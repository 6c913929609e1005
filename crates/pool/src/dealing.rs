//! C23: giving every member its share of the seats.

use std::collections::BTreeMap;

use tenure_host::hooks;

use crate::membership::decide_and_publish;
use crate::placement::{History, Placement};
use crate::records::Entry;
use crate::{AdminError, MemberId, Members, Pool};

impl Pool {
    /// Whether the last deal completed no ring, or numbers for members are running out, or, for a repair that `evens_out`,
    /// some member has under half its share of seats.
    pub fn is_deal_due(&self, evens_out: bool) -> bool {
        let directory = self.directory();
        let (history, members) = (History(&directory), self.members());
        if self.needs_witnesses()
            || members.len() < self.layout().seats()
            || !self.leaving().is_empty()
            || history.deals() >= u16::MAX - 1
        {
            return false;
        }
        let counts = |all_seats: &[Members]| {
            let mut counts = BTreeMap::<MemberId, usize>::new();
            all_seats.iter().flatten().for_each(|&seat| *counts.entry(seat).or_default() += 1);
            counts
        };
        let (held, due) =
            (counts(&self.placement().seats), counts(&Placement::evened(self.layout(), &directory).seats));
        let lost = directory.keys().filter(|&&id| self.is_lost(id)).count();
        history.is_dealing()
            || evens_out && due.iter().any(|(member, &due)| 2 * held.get(member).unwrap_or(&0) < due)
            || self.numbers_left() <= self.layout().member_limit / 4 && lost > history.forgotten().len()
    }
}

/// Makes the next deal, if one is due. Heirs watch the seats that the directory wants, so those must stay within one move of
/// the real ones, which takes the word of `are_seats_placed`.
pub async fn deal_seats(pool: &Pool, are_seats_placed: impl AsyncFn() -> bool) -> Result<(), AdminError> {
    let propose = async || {
        if !pool.is_deal_due(true) || !are_seats_placed().await {
            return Ok(None);
        }
        hooks::probe("pool: seats were dealt");
        // The count is the greatest in any entry, so any member's can carry it.
        let (directory, id) = (pool.directory(), pool.members()[0]);
        let entry = directory[&id].clone();
        Ok(Some((
            id,
            Entry { deals: History(&directory).deals() + 1, revision: entry.revision + 1, ..entry },
        )))
    };
    decide_and_publish(pool, None, propose).await
}
