//! Where one pipeline ends and the next begins, which the protocol does not say.
//!
//! A *gap* is a moment between two requests at which the node had read all that had arrived. Flow control and slow
//! links leave those within a pipeline too, but among long runs of bytes and cuts inside requests. So a gap is a
//! *pause* of the client's only if it lasts, or is the latest of several with neither of those between them.

use std::collections::VecDeque;
use std::time::Duration;

use tenure_host::Instant;

use super::output::Ticket;

/// Longer than a round trip, and than the 40 ms for which Nagle's algorithm can hold a request back.
pub const GRACE: Duration = Duration::from_millis(50);
/// Among requests of 30 bytes, this many cuts in a row fall between requests about once in a million times.
const GAPS_IN_A_ROW: u32 = 4;
const LONG_RUN_BYTES: u64 = 32 << 10;
const MOST_MARKS: usize = 256;

#[derive(Clone, Copy)]
pub struct Gap {
    /// The last time at which it was known to be open.
    pub at: Instant,
    /// The replies before this one had been sent by then.
    pub sent_until: Ticket,
    pub is_pause: bool,
}

/// Places in a connection's input are counted in bytes from its start.
#[derive(Default)]
pub struct Gaps {
    /// Where the socket ran dry, ahead of the parser.
    marks: VecDeque<(u64, Gap)>,
    /// The latest such place, and since when.
    dry: (u64, Instant),
    last_passed: u64,
    in_a_row: u32,
}

impl Gaps {
    pub fn mark(&mut self, place: u64, at: Instant, sent_until: Ticket) {
        if self.dry.0 != place {
            self.dry = (place, at);
        }
        let is_crowded = self.marks.len() == MOST_MARKS;
        self.marks.pop_back_if(|(last, _)| is_crowded || *last == place);
        self.marks.push_back((place, Gap { at, sent_until, is_pause: self.dry.1 + GRACE <= at }));
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.marks.is_empty()
    }

    /// A request ends at `parsed`. Gives the gap there, if there was one.
    pub fn pass(&mut self, parsed: u64) -> Option<Gap> {
        loop {
            let (place, gap) = self.marks.pop_front_if(|(place, _)| *place <= parsed)?;
            let run = place - std::mem::replace(&mut self.last_passed, place);
            let is_clean = place == parsed && run < LONG_RUN_BYTES;
            self.in_a_row = if is_clean { self.in_a_row.saturating_add(u32::from(run > 0)) } else { 0 };
            if place == parsed {
                return Some(Gap { is_pause: gap.is_pause || self.in_a_row >= GAPS_IN_A_ROW, ..gap });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Requests are 10 bytes long, and the socket runs dry for an instant at each of `places`.
    fn pauses(places: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let mut gaps = Gaps::default();
        places.into_iter().for_each(|place| gaps.mark(place, Instant::default(), 0));
        (0..1_000_000).step_by(10).filter(|&end| gaps.pass(end).is_some_and(|gap| gap.is_pause)).collect()
    }

    #[test]
    fn requests_that_arrive_one_by_one_have_pauses_between_them() {
        assert_eq!(pauses([10, 20, 30, 50, 60]), [50, 60]);
    }

    #[test]
    fn flow_control_and_slow_links_make_no_pause() {
        assert_eq!(pauses((1..15).map(|window| window * 65_000)), []);
        assert_eq!(pauses((1..200).map(|segment| segment * 1448)), []);
    }

    #[test]
    fn a_gap_that_lasts_is_a_pause() {
        let mut gaps = Gaps::default();
        for (after, is_pause) in [(Duration::ZERO, false), (GRACE / 2, false), (GRACE, true)] {
            gaps.mark(1 << 20, Instant::default() + after, 0);
            assert_eq!(gaps.pass(1 << 20).unwrap().is_pause, is_pause);
        }
    }
}
