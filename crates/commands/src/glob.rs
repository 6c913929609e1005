//! Glob patterns for `MATCH`: `*`, `?`, `[a-c]`, `[^a]` and `\` escapes.
//!
//! A pattern compiles to a bit-parallel automaton with one bit for each of its one-byte items, so a match is
//! one pass over the text with no backtracking, whatever the pattern.

use std::mem;

const WORDS: usize = 4;
/// One bit is for the state before the first item.
const MAX_ITEMS: usize = WORDS * 64 - 1;
/// Stars and classes have no length of their own to bound the time that compiling takes.
const MAX_BYTES: usize = 64 << 10;

/// Bit `n` is set if the first `n` items can have matched the text so far.
type States = [u64; WORDS];

/// Displays as the error reply.
#[derive(Debug, thiserror::Error)]
#[error("ERR pattern has more than the limit of {MAX_ITEMS} items besides its stars, or {MAX_BYTES} bytes")]
pub struct PatternTooLong;

pub struct Pattern {
    /// For each byte, the states that it can advance into.
    entered_by: Box<[States; 256]>,
    /// The states followed by a `*`, which survive any byte.
    starred: States,
    items: usize,
}

impl Pattern {
    pub fn new(mut text: &[u8]) -> Result<Pattern, PatternTooLong> {
        if text.len() > MAX_BYTES {
            return Err(PatternTooLong);
        }
        let mut pattern = Pattern { entered_by: Box::new([[0; WORDS]; 256]), starred: [0; WORDS], items: 0 };
        while let [first, rest @ ..] = text {
            text = rest;
            if *first == b'*' {
                insert(&mut pattern.starred, pattern.items);
                continue;
            }
            if pattern.items == MAX_ITEMS {
                return Err(PatternTooLong);
            }
            pattern.items += 1;
            let accepted = take_item(*first, &mut text);
            for (states, _) in pattern.entered_by.iter_mut().zip(accepted).filter(|(_, accepted)| *accepted) {
                insert(states, pattern.items);
            }
        }
        Ok(pattern)
    }

    pub fn matches(&self, text: &[u8]) -> bool {
        let (mut states, last_word, last_state) = ([0; WORDS], self.items / 64, 1 << (self.items % 64));
        insert(&mut states, 0);
        for &byte in text {
            let (mut carry, mut live) = (0, 0);
            for (word, state) in states.iter_mut().enumerate() {
                let advanced = *state << 1 | mem::replace(&mut carry, *state >> 63);
                *state = advanced & self.entered_by[usize::from(byte)][word] | *state & self.starred[word];
                live |= *state;
            }
            // The rest of the text cannot change the answer.
            if live == 0 || states[last_word] & self.starred[last_word] & last_state != 0 {
                break;
            }
        }
        states[last_word] & last_state != 0
    }
}

fn insert(states: &mut States, state: usize) {
    states[state / 64] |= 1 << (state % 64);
}

/// The bytes accepted by the item that starts with `first` and goes on in `text`.
fn take_item(first: u8, text: &mut &[u8]) -> [bool; 256] {
    let literal = match first {
        b'?' => return [true; 256],
        b'[' => return take_class(text),
        b'\\' => text.split_off_first().copied().unwrap_or(first),
        _ => first,
    };
    std::array::from_fn(|byte| byte == usize::from(literal))
}

/// A class that is never closed runs to the end of the pattern, as in Redis.
fn take_class(text: &mut &[u8]) -> [bool; 256] {
    let negated = text.starts_with(b"^");
    *text = &text[usize::from(negated)..];
    let mut accepted = [negated; 256];
    loop {
        let (low, high, rest) = match *text {
            [b'\\', escaped, rest @ ..] => (escaped, escaped, rest),
            [] | [b']', ..] => break,
            [one, b'-', other, rest @ ..] => (one.min(other), one.max(other), rest),
            [single, rest @ ..] => (single, single, rest),
        };
        accepted[usize::from(*low)..=usize::from(*high)].fill(!negated);
        *text = rest;
    }
    text.split_off_first();
    accepted
}

#[cfg(test)]
mod tests {
    use super::Pattern;

    fn matches(pattern: &str, text: &str) -> bool {
        Pattern::new(pattern.as_bytes()).unwrap().matches(text.as_bytes())
    }

    #[test]
    fn items_match_what_they_name() {
        for (pattern, accepted, refused) in [
            ("trip:*", "trip:", "trip"),
            ("*:?", "a:b:c", "a:bc"),
            ("[a-c][^x]", "by", "bx"),
            ("[c-a]", "b", "d"),
            (r"\*[\]]", "*]", "a]"),
            ("[ab", "b", "["),
            ("", "", "a"),
        ] {
            assert!(matches(pattern, accepted) && !matches(pattern, refused), "{pattern}");
        }
    }

    #[test]
    fn the_worst_pattern_for_backtracking_is_one_pass() {
        let pattern = "a*".repeat(254) + "b";
        assert!(!matches(&pattern, &"a".repeat(100_000)));
        assert!(matches(&pattern, &("a".repeat(254) + "b")));
        assert!(!matches(&pattern, &("a".repeat(253) + "b")));
        assert!(Pattern::new((pattern + "c").as_bytes()).is_err());
    }
}
