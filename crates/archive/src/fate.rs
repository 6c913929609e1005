//! H36: what a rewind may do with a key once the cluster has accepted a loss.
//!
//! No log then tells what clients have written since the archive's end. So a value is replaced only if it is the last
//! that the archive has seen, and was written in the time that it covers.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Rewound,
    /// It is missing, and gets the archive's last state, which is later than the archive's last second.
    Revived,
    /// It is as it was.
    Untouched,
    /// All its changes are later than the archive's last second.
    Later,
    /// It was to be rewound, but has a later change.
    Overtaken,
    /// Its value is a later one, or an older one that the loss has brought back.
    Unknown,
}

/// What the notes say of one key. A digest is `None` for a key that is absent.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Evidence {
    pub now: Option<u64>,
    /// The archive has had the key, or has a gap in which it may have been made.
    pub is_known: bool,
    /// Since the rewind's second: in the time that the archive covers, and after it.
    pub has_covered_change: bool,
    pub has_later_change: bool,
    /// Its last state is a head, which may stay the same while its pages change.
    pub has_pages: bool,
}

impl Evidence {
    pub fn has_changed(&self) -> bool {
        self.has_covered_change || self.has_later_change
    }

    /// A last state that has expired is absent.
    pub fn fate(&self, then: Option<u64>, last: Option<u64>) -> Fate {
        let is_sure = self.now.is_none() || !self.has_pages;
        match self {
            Evidence { is_known: false, .. } => Fate::Later,
            Evidence {
                now: None,
                has_covered_change: false,
                has_later_change: true,
                has_pages: false,
                ..
            } if last.is_some() => Fate::Revived,
            _ if self.now == then && (is_sure || !self.has_changed()) => Fate::Untouched,
            Evidence { now: None, .. } if last.is_some() => Fate::Rewound,
            _ if self.now != last => Fate::Unknown,
            Evidence { has_covered_change: false, .. } => Fate::Later,
            Evidence { has_later_change: true, .. } => Fate::Overtaken,
            _ if is_sure => Fate::Rewound,
            _ => Fate::Unknown,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_gone_or_has_been_seen_is_replaced() {
        let [good, bad, other] = [1, 2, 3].map(Some);
        for (then, last, now, [has_covered_change, has_later_change], fate) in [
            (good, good, good, [false, false], Fate::Untouched),
            (good, good, None, [false, false], Fate::Rewound),
            (good, other, None, [false, true], Fate::Revived),
            (None, other, None, [false, true], Fate::Revived),
            (good, other, None, [true, true], Fate::Rewound),
            (good, good, other, [false, false], Fate::Unknown),
            (None, None, other, [false, false], Fate::Unknown),
            (good, other, other, [false, true], Fate::Later),
            (good, None, None, [false, true], Fate::Later),
            (good, bad, bad, [true, false], Fate::Rewound),
            (good, None, None, [true, false], Fate::Rewound),
            (None, bad, bad, [true, false], Fate::Rewound),
            (good, bad, other, [true, false], Fate::Unknown),
            (good, other, other, [true, true], Fate::Overtaken),
        ] {
            let evidence =
                Evidence { now, is_known: true, has_covered_change, has_later_change, has_pages: false };
            assert_eq!(evidence.fate(then, last), fate, "{:?}", (then, last, now));
        }
    }
}
