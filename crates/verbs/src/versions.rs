//! How the two ends of a connection choose a version of their protocol. Each names all that it speaks, and both use
//! the newest that they share. A release speaks the last one's too, so that nodes can be replaced in turn.

use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Versions {
    pub oldest: u16,
    pub newest: u16,
}

impl Versions {
    /// The oldest in the low half, and how many follow it in the high. So a single version stands for itself.
    pub fn encode(self) -> u32 {
        u32::from(self.newest - self.oldest) << 16 | u32::from(self.oldest)
    }

    pub fn decode(word: u32) -> Versions {
        let oldest = word as u16;
        Versions { oldest, newest: oldest.saturating_add((word >> 16) as u16) }
    }

    pub fn agree(self, theirs: Versions) -> Option<u16> {
        Some(self.newest.min(theirs.newest)).filter(|&shared| shared >= self.oldest.max(theirs.oldest))
    }
}

impl fmt::Display for Versions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Versions { oldest, newest } if oldest == newest => write!(formatter, "version {oldest}"),
            Versions { oldest, newest } => write!(formatter, "versions {oldest} to {newest}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_ends_choose_the_newest_version_that_they_share() {
        let span = |oldest, newest| Versions::decode(Versions { oldest, newest }.encode());
        for (one, other, shared) in [
            (span(2, 2), span(2, 3), Some(2)),
            (span(2, 4), span(3, 5), Some(4)),
            (span(2, 3), span(4, 5), None),
            (span(2, 2), Versions::decode(1), None),
        ] {
            assert_eq!((one.agree(other), other.agree(one)), (shared, shared));
        }
    }
}
