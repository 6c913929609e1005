//! Lua's patterns. Lua's own matcher can take exponential time and any depth of stack, and cannot pause.

use std::ops::Range;

use mlua::{Error, Lua, Result};
use smallvec::SmallVec;

use crate::builtins::failure;
use crate::pause;

const MOST_CAPTURES: usize = 32;
const MAX_DEPTH: usize = 200;
/// Steps are counted here first, since they are only nanoseconds long.
const STEPS_AT_ONCE: usize = 4096;
const BYTES_AT_ONCE: usize = 64;

#[derive(Clone)]
pub(crate) enum Capture {
    Open(usize),
    Text(Range<usize>),
    Position(usize),
}

pub(crate) struct Matcher<'a> {
    lua: &'a Lua,
    pub subject: &'a [u8],
    pattern: &'a [u8],
    pub captures: SmallVec<[Capture; 4]>,
    steps: usize,
}

impl<'a> Matcher<'a> {
    /// As in Lua 5.1, a zero byte ends the pattern.
    pub fn new(lua: &'a Lua, subject: &'a [u8], pattern: &'a [u8]) -> Matcher<'a> {
        let pattern = &pattern[..memchr::memchr(0, pattern).unwrap_or(pattern.len())];
        Matcher { lua, subject, pattern, captures: SmallVec::new(), steps: 0 }
    }

    /// Takes a leading `^` off the pattern, and says whether there was one.
    pub fn take_anchor(&mut self) -> bool {
        self.pattern.strip_prefix(b"^").inspect(|rest| self.pattern = rest).is_some()
    }

    /// The first match that starts at `from`, or unless anchored, after it.
    pub fn search(&mut self, from: usize, is_anchored: bool) -> Result<Option<Range<usize>>> {
        let first_class = if is_anchored { None } else { self.first_class() };
        let mut start = from;
        while start <= if is_anchored { from } else { self.subject.len() } {
            if let Some(class) = first_class {
                start += self.run_length(start, class, false, usize::MAX)?;
            }
            self.captures.clear();
            if let Some(end) = self.rest(start, self.pattern, 0)? {
                return Ok(Some(start..end));
            }
            start += 1;
        }
        Ok(None)
    }

    /// What the first byte of any match must be, if that is plain to see.
    fn first_class(&mut self) -> Option<&'a [u8]> {
        let pattern = self.pattern.strip_prefix(b"(").unwrap_or(self.pattern);
        if let [] | [b'(' | b')' | b'$', ..] | [b'%', b'b' | b'f' | b'0'..=b'9', ..] = pattern {
            return None;
        }
        let (class, rest) = self.split_class(pattern).ok()?;
        (!matches!(rest.first(), Some(b'*' | b'?' | b'-'))).then_some(class)
    }

    /// How many bytes from `at` on, up to `most`, are all in the class, or all outside it.
    #[inline]
    fn run_length(&mut self, at: usize, class: &[u8], is_in: bool, most: usize) -> Result<usize> {
        let (bytes, mut length) = (&self.subject[at..], 0);
        for chunk in
            bytes[..most.min(bytes.len())].chunks((STEPS_AT_ONCE / class.len()).clamp(1, BYTES_AT_ONCE))
        {
            let count = chunk.iter().take_while(|&&byte| matches(class, byte) == is_in).count();
            self.step((count + 1) * class.len())?;
            length += count;
            if count < chunk.len() {
                break;
            }
        }
        Ok(length)
    }

    pub fn fail(&self, message: &str) -> Error {
        failure(self.lua, message)
    }

    #[inline]
    fn step(&mut self, steps: usize) -> Result<()> {
        self.steps += steps;
        if self.steps < STEPS_AT_ONCE { Ok(()) } else { pause::work(std::mem::take(&mut self.steps) / 8, 0) }
    }

    /// Where the match ends, if `pattern` matches from `at`. If not, the captures are as they were.
    fn rest(&mut self, mut at: usize, mut pattern: &[u8], depth: usize) -> Result<Option<usize>> {
        if depth == MAX_DEPTH {
            return Err(self.fail("pattern too complex"));
        }
        loop {
            self.step(1)?;
            let next = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok((at == self.subject.len()).then_some(at)),
                [b'(', b')', rest @ ..] => return self.open(Capture::Position(at), at, rest, depth),
                [b'(', rest @ ..] => return self.open(Capture::Open(at), at, rest, depth),
                [b')', rest @ ..] => return self.close(at, rest, depth),
                [b'%', b'b', open, close, rest @ ..] => {
                    self.balanced(at, *open, *close)?.map(|end| (end, rest))
                }
                [b'%', b'b', ..] => return Err(self.fail("unbalanced pattern")),
                [b'%', b'f', b'[', ..] => {
                    let (set, rest) = self.split_class(&pattern[2..])?;
                    let has = |at: Option<usize>| {
                        matches(set, *at.and_then(|at| self.subject.get(at)).unwrap_or(&0))
                    };
                    (!has(at.checked_sub(1)) && has(Some(at))).then_some((at, rest))
                }
                [b'%', b'f', ..] => return Err(self.fail("missing '[' after '%f' in pattern")),
                [b'%', digit @ b'0'..=b'9', rest @ ..] => {
                    self.repeated(at, digit - b'0')?.map(|end| (end, rest))
                }
                _ => match self.split_class(pattern)? {
                    (class, [b'*', rest @ ..]) => return self.longest(at, class, 0..usize::MAX, rest, depth),
                    (class, [b'+', rest @ ..]) => return self.longest(at, class, 1..usize::MAX, rest, depth),
                    (class, [b'?', rest @ ..]) => return self.longest(at, class, 0..1, rest, depth),
                    (class, [b'-', rest @ ..]) => return self.shortest(at, class, rest, depth),
                    (class, rest) => self.has(at, class)?.then_some((at + 1, rest)),
                },
            };
            let Some(next) = next else { return Ok(None) };
            (at, pattern) = next;
        }
    }

    #[inline]
    fn has(&mut self, at: usize, class: &[u8]) -> Result<bool> {
        self.step(class.len())?;
        Ok(self.subject.get(at).is_some_and(|&byte| matches(class, byte)))
    }

    /// `counts`: the least and the most repetitions.
    fn longest(
        &mut self,
        at: usize,
        class: &[u8],
        counts: Range<usize>,
        rest: &[u8],
        depth: usize,
    ) -> Result<Option<usize>> {
        let most = self.run_length(at, class, true, counts.end)?;
        for count in (counts.start..=most).rev() {
            if let Some(end) = self.rest(at + count, rest, depth + 1)? {
                return Ok(Some(end));
            }
        }
        Ok(None)
    }

    fn shortest(&mut self, mut at: usize, class: &[u8], rest: &[u8], depth: usize) -> Result<Option<usize>> {
        loop {
            let end = self.rest(at, rest, depth + 1)?;
            if end.is_some() || !self.has(at, class)? {
                return Ok(end);
            }
            at += 1;
        }
    }

    fn open(&mut self, capture: Capture, at: usize, rest: &[u8], depth: usize) -> Result<Option<usize>> {
        if self.captures.len() == MOST_CAPTURES {
            return Err(self.fail("too many captures"));
        }
        self.captures.push(capture);
        let end = self.rest(at, rest, depth + 1)?;
        if end.is_none() {
            self.captures.pop();
        }
        Ok(end)
    }

    fn close(&mut self, at: usize, rest: &[u8], depth: usize) -> Result<Option<usize>> {
        let innermost = self.captures.iter().enumerate().rev().find_map(|(index, capture)| match capture {
            Capture::Open(start) => Some((index, *start)),
            _ => None,
        });
        let (index, start) = innermost.ok_or_else(|| self.fail("invalid pattern capture"))?;
        self.captures[index] = Capture::Text(start..at);
        let end = self.rest(at, rest, depth + 1)?;
        if end.is_none() {
            self.captures[index] = Capture::Open(start);
        }
        Ok(end)
    }

    fn balanced(&mut self, at: usize, open: u8, close: u8) -> Result<Option<usize>> {
        if self.subject.get(at) != Some(&open) {
            return Ok(None);
        }
        let mut unclosed = 1;
        for (index, &byte) in self.subject.iter().enumerate().skip(at + 1) {
            self.step(1)?;
            unclosed += if byte == close { -1 } else { i32::from(byte == open) };
            if unclosed == 0 {
                return Ok(Some(index + 1));
            }
        }
        Ok(None)
    }

    /// Matches the text of an earlier capture.
    fn repeated(&mut self, at: usize, number: u8) -> Result<Option<usize>> {
        match self.captures.get(usize::from(number).wrapping_sub(1)).cloned() {
            Some(Capture::Text(text)) => {
                self.step(text.len() / 16)?;
                Ok(self.subject[at..].starts_with(&self.subject[text.clone()]).then_some(at + text.len()))
            }
            Some(Capture::Position(_)) => Ok(None),
            _ => Err(self.fail("invalid capture index")),
        }
    }

    /// Splits off the first item, which matches one byte.
    #[inline]
    fn split_class<'p>(&mut self, pattern: &'p [u8]) -> Result<(&'p [u8], &'p [u8])> {
        let length = match pattern {
            [b'%'] => return Err(self.fail("malformed pattern (ends with '%')")),
            [b'%', ..] => 2,
            [b'[', set @ ..] => {
                // The first member may be a bracket.
                let mut end = 1 + usize::from(set.starts_with(b"^"));
                loop {
                    self.step(1)?;
                    let member =
                        pattern.get(end).ok_or_else(|| self.fail("malformed pattern (missing ']')"))?;
                    end += 1 + usize::from(*member == b'%');
                    if pattern.get(end) == Some(&b']') {
                        break end + 1;
                    }
                }
            }
            _ => 1,
        };
        Ok(pattern.split_at(length))
    }
}

#[inline]
fn matches(class: &[u8], byte: u8) -> bool {
    match class {
        [b'.'] => true,
        [b'%', letter] => is_in_named_class(*letter, byte),
        [b'[', b'^', members @ .., _] => !is_in_set(members, byte),
        [b'[', members @ .., _] => is_in_set(members, byte),
        _ => class[0] == byte,
    }
}

fn is_in_set(mut members: &[u8], byte: u8) -> bool {
    loop {
        let is_in;
        (is_in, members) = match members {
            [] => return false,
            [b'%', letter, rest @ ..] => (is_in_named_class(*letter, byte), rest),
            [low, b'-', high, rest @ ..] => ((*low..=*high).contains(&byte), rest),
            [member, rest @ ..] => (*member == byte, rest),
        };
        if is_in {
            return true;
        }
    }
}

#[inline]
fn is_in_named_class(letter: u8, byte: u8) -> bool {
    let is_in = match letter.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => matches!(byte, b' ' | b'\t'..=b'\r'),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return letter == byte,
    };
    is_in == letter.is_ascii_lowercase()
}
