//! Segments of one memory node that were free a moment ago. Other workers may have claimed them since.

use std::collections::VecDeque;

use crate::format::header::Header;

const MOST_SEEN: usize = 64;
/// Frees come in bursts.
const MOST_FREED: usize = 256;

/// A segment's index, and the header that a claim must expect.
pub(super) type Candidate = (u32, Header);

/// Each list has its newest last.
#[derive(Default)]
pub(super) struct Candidates {
    /// By this worker. These go first: a segment that a survey found is often another worker's next.
    freed: VecDeque<Candidate>,
    seen: VecDeque<Candidate>,
}

impl Candidates {
    pub fn len(&self) -> usize {
        self.freed.len() + self.seen.len()
    }

    pub fn take(&mut self, count: usize) -> Vec<Candidate> {
        std::iter::from_fn(|| self.freed.pop_back().or_else(|| self.seen.pop_back())).take(count).collect()
    }

    pub fn note_freed(&mut self, new: Candidate) {
        self.forget(new.0);
        push_within(&mut self.freed, new, MOST_FREED);
    }

    pub fn note_seen(&mut self, new: Candidate) {
        if !self.freed.contains(&new) {
            self.forget(new.0);
            push_within(&mut self.seen, new, MOST_SEEN);
        }
    }

    /// The newest keep turning out to be gone, so the oldest are not worth a round trip each.
    pub fn note_losses(&mut self) {
        for list in [&mut self.freed, &mut self.seen] {
            list.drain(..list.len() / 2);
        }
    }

    fn forget(&mut self, index: u32) {
        for list in [&mut self.freed, &mut self.seen] {
            list.retain(|&(known, _)| known != index);
        }
    }
}

fn push_within(list: &mut VecDeque<Candidate>, new: Candidate, most: usize) {
    if list.len() == most {
        list.pop_front();
    }
    list.push_back(new);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::header::State;

    fn free(index: u32, stamp: u128) -> Candidate {
        (index, Header { stamp, state: State::Free })
    }

    #[test]
    fn own_frees_go_first_and_each_segment_is_offered_once_with_its_newest_header() {
        let mut candidates = Candidates::default();
        [free(1, 0), free(2, 0)].into_iter().for_each(|new| candidates.note_freed(new));
        [free(1, 0), free(2, 9), free(3, 0)].into_iter().for_each(|new| candidates.note_seen(new));
        assert_eq!(candidates.take(5), [free(1, 0), free(3, 0), free(2, 9)]);
    }

    #[test]
    fn losses_drop_the_oldest() {
        let mut candidates = Candidates::default();
        (0..4).for_each(|index| candidates.note_freed(free(index, 0)));
        candidates.note_losses();
        assert_eq!(candidates.take(5), [free(3, 0), free(2, 0)]);
    }
}
