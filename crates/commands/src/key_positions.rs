//! Which of a command's arguments are keys.
//!
//! A keyed command always has one. If its arguments are too malformed to tell which, any stands in: the handler
//! reports the error, wherever that key sends the request.

use tenure_resp::{Request, parse_integer};

/// `STREAMS` is looked for only this far, because it is looked for again for each key.
const STREAM_OPTIONS: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Keys {
    None,
    First,
    FirstTwo,
    FirstAndFourth,
    All,
    AfterFirst,
    AllButLast,
    /// One.
    AfterSubcommand,
    /// Keys and values in turn.
    Pairs,
    /// A count, then that many keys and values in turn.
    CountedPairs,
    /// A count at this position, then that many keys.
    Counted(u8),
    /// A key, a count, then that many more.
    FirstAndCounted,
    /// A key, and another if one of the options, which begin at this position, is `STORE` or `STOREDIST`.
    FirstAndStore(u8),
    /// Options, `STREAMS` at this position or later, keys, then as many ids.
    Streams(u8),
    /// A script, a count, then that many keys.
    Script,
}

/// Where a key specification of `COMMAND` begins.
pub(crate) enum Begin {
    At(i64),
    /// This keyword, which is looked for from that position.
    After(&'static str, i64),
}

/// And which arguments it takes from there.
pub(crate) enum Find {
    Range { last: i64, step: i64, limit: i64 },
    Counted { step: i64 },
}

impl Keys {
    /// The number of keys of the command whose name is argument `name` of `request`.
    #[inline]
    pub(crate) fn count(self, request: &Request, name: usize) -> usize {
        if self == Keys::First { 1 } else { self.count_several(request, name) }
    }

    fn count_several(self, request: &Request, name: usize) -> usize {
        let operands = request.argument_count() - name - 1;
        match self {
            Keys::None => 0,
            Keys::First | Keys::AfterSubcommand => 1,
            Keys::FirstTwo | Keys::FirstAndFourth => 2,
            Keys::All => operands,
            Keys::AfterFirst | Keys::AllButLast => operands - 1,
            Keys::Pairs => operands / 2,
            Keys::CountedPairs => declared_pairs(request, name).unwrap_or(1),
            Keys::Counted(at) => declared_keys(request, name + usize::from(at)).unwrap_or(1),
            Keys::FirstAndCounted => 1 + declared_keys(request, name + 2).unwrap_or(0),
            Keys::FirstAndStore(at) => 1 + usize::from(stored_key(request, name + usize::from(at)).is_some()),
            Keys::Streams(_) => {
                first_stream(request, name).map_or(1, |at| ((request.argument_count() - at) / 2).max(1))
            }
            Keys::Script => declared_keys(request, name + 2).unwrap_or(0),
        }
    }

    /// How far after the command's name key number `key` is.
    #[inline]
    pub(crate) fn position(self, request: &Request, name: usize, key: usize) -> usize {
        if self == Keys::First { 1 } else { self.position_among_several(request, name, key) }
    }

    fn position_among_several(self, request: &Request, name: usize, key: usize) -> usize {
        match self {
            Keys::Pairs => 1 + key * 2,
            Keys::FirstAndFourth => 1 + key * 3,
            Keys::CountedPairs => 2 + key * 2,
            Keys::AfterFirst | Keys::AfterSubcommand => 2 + key,
            Keys::Counted(at) => usize::from(at) + 1 + key,
            Keys::FirstAndCounted if key > 0 => 2 + key,
            Keys::FirstAndStore(at) if key > 0 => {
                stored_key(request, name + usize::from(at)).expect("it was counted") - name
            }
            Keys::Streams(_) => first_stream(request, name).map_or(1, |at| at - name + key),
            Keys::Script => 3 + key,
            _ => 1 + key,
        }
    }

    /// `sets_first_apart`: the first key needs one of its own.
    pub(crate) fn specifications(self, sets_first_apart: bool) -> Vec<(Begin, Find)> {
        const ONE: Find = Find::Range { last: 0, step: 1, limit: 0 };
        let ([first, last, step], _) = self.fixed();
        let from = |at| {
            (Begin::At(at), Find::Range { last: if last < 0 { last } else { last - at }, step, limit: 0 })
        };
        let counted = |at, step| (Begin::At(at), Find::Counted { step });
        match self {
            Keys::None => Vec::new(),
            Keys::CountedPairs => vec![counted(1, 2)],
            Keys::Counted(at) => vec![counted(at.into(), 1)],
            Keys::Script => vec![counted(2, 1)],
            Keys::FirstAndCounted => vec![from(1), counted(2, 1)],
            Keys::FirstAndStore(at) => {
                let after = |keyword| (Begin::After(keyword, at.into()), ONE);
                vec![from(1), after("STORE"), after("STOREDIST")]
            }
            Keys::Streams(at) => {
                vec![(Begin::After("STREAMS", at.into()), Find::Range { last: -1, step: 1, limit: 2 })]
            }
            _ if sets_first_apart => vec![(Begin::At(first), ONE), from(first + step)],
            _ => vec![from(first)],
        }
    }

    /// As `COMMAND` gives them: the first and last keys' positions and the step, and whether there can be others.
    pub(crate) fn fixed(self) -> ([i64; 3], bool) {
        match self {
            Keys::None => ([0, 0, 0], false),
            Keys::First => ([1, 1, 1], false),
            Keys::FirstTwo => ([1, 2, 1], false),
            Keys::FirstAndFourth => ([1, 4, 3], false),
            Keys::All => ([1, -1, 1], false),
            Keys::AfterFirst => ([2, -1, 1], false),
            Keys::AllButLast => ([1, -2, 1], false),
            Keys::AfterSubcommand => ([2, 2, 1], false),
            Keys::Pairs => ([1, -1, 2], false),
            Keys::FirstAndCounted | Keys::FirstAndStore(_) => ([1, 1, 1], true),
            Keys::CountedPairs | Keys::Counted(_) | Keys::Streams(_) | Keys::Script => ([0, 0, 0], true),
        }
    }
}

/// The count that follows the command's name, if it is positive and that many pairs follow.
pub(crate) fn declared_pairs(request: &Request, name: usize) -> Option<usize> {
    declared_keys(request, name + 1).filter(|&count| count <= request.arguments_from(name + 2).len() / 2)
}

/// The count at this position, if it is positive and that many arguments follow.
pub(crate) fn declared_keys(request: &Request, at: usize) -> Option<usize> {
    let declared = usize::try_from(parse_integer(request.argument(at))?).ok()?;
    (1..request.argument_count() - at).contains(&declared).then_some(declared)
}

/// The position of each option from `first` on.
fn options(request: &Request, first: usize) -> impl Iterator<Item = usize> {
    const OPERANDS: [(&str, usize); 8] = [
        ("by", 1),
        ("get", 1),
        ("limit", 2),
        ("store", 1),
        ("storedist", 1),
        ("count", 1),
        ("block", 1),
        ("group", 2),
    ];
    let present = |at: usize| (at < request.argument_count()).then_some(at);
    std::iter::successors(present(first), move |&at| {
        let option = OPERANDS.iter().find(|(keyword, _)| is_at(request, at, keyword));
        present(at + 1 + option.map_or(0, |&(_, operands)| operands))
    })
}

fn stored_key(request: &Request, first: usize) -> Option<usize> {
    let stores =
        options(request, first).filter(|&at| is_at(request, at, "store") || is_at(request, at, "storedist"));
    stores.map(|at| at + 1).filter(|&key| key < request.argument_count()).last()
}

/// The position after `STREAMS`, if anything is there.
pub(crate) fn first_stream(request: &Request, name: usize) -> Option<usize> {
    let first =
        options(request, name + 1).take(STREAM_OPTIONS).find(|&at| is_at(request, at, "streams"))? + 1;
    (first < request.argument_count()).then_some(first)
}

fn is_at(request: &Request, at: usize, keyword: &str) -> bool {
    request.argument(at).eq_ignore_ascii_case(keyword.as_bytes())
}
