//! The request parser.
//!
//! It resumes where it stopped, so a request costs time in proportion to its size however it is cut up, and
//! it allocates only for arguments that have arrived, never for a declared length or count.

use std::mem;

use bytes::{Buf, BytesMut};
use memchr::memchr;

use crate::request::{Request, Span, Spans};
use crate::{inline, parse_integer};

/// The longest inline command.
pub const MAX_LINE_BYTES: usize = 64 * 1024;
/// A declared length above this is taken for garbage rather than for a large request, as in Redis.
const MAX_DECLARED_LENGTH: usize = 512 * 1024 * 1024;
const MAX_DECLARED_COUNT: i64 = i32::MAX as i64;
/// A type byte, the longest `i64`, and CRLF.
const MAX_HEADER_BYTES: usize = 23;
const USUAL_DIGITS: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub request_bytes: u32,
    pub arguments: u32,
}

impl Limits {
    pub const DEFAULT: Limits = Limits { request_bytes: 16 * 1024 * 1024, arguments: 64 * 1024 };
    /// Enough to log in, for connections that have not yet.
    pub const UNAUTHENTICATED: Limits = Limits { request_bytes: 16 * 1024, arguments: 16 };
}

impl Default for Limits {
    fn default() -> Limits {
        Limits::DEFAULT
    }
}

/// Displays as the error reply to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ParseError {
    #[error("ERR request is larger than the limit of {0} bytes")]
    TooLarge(u32),
    #[error("ERR request has more than the limit of {0} arguments")]
    TooManyArguments(u32),
    #[error("ERR Protocol error: invalid multibulk length")]
    InvalidCount,
    #[error("ERR Protocol error: invalid bulk length")]
    InvalidLength,
    #[error("ERR Protocol error: expected '$', got '{}'", .0.escape_ascii())]
    ExpectedBulk(u8),
    #[error("ERR Protocol error: invalid CRLF in request")]
    MissingTerminator,
    #[error("ERR Protocol error: too big inline request")]
    InlineTooLong,
    #[error("ERR Protocol error: unbalanced quotes in request")]
    UnbalancedQuotes,
}

impl ParseError {
    /// Whether the connection must close after the error is sent. If not, the error stands for one request:
    /// the parser drops the rest of it as it arrives, and then goes on.
    pub fn is_fatal(self) -> bool {
        !matches!(self, ParseError::TooLarge(_) | ParseError::TooManyArguments(_))
    }
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Between,
    /// The first `searched` bytes of the input hold no newline.
    Inline { searched: usize },
    /// The next argument's header is at `offset`.
    Arguments { offset: usize, left: usize },
    /// Dropping a refused request: first `bytes`, then `left` more arguments.
    Dropping { bytes: usize, left: usize },
}

/// The size of a request of which only a part has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outlook {
    pub least_bytes: usize,
    /// If the remaining arguments are like those so far.
    pub likely_bytes: usize,
}

/// One connection's parser.
#[derive(Default)]
pub struct Parser {
    limits: Limits,
    state: State,
    spans: Spans,
}

impl Parser {
    pub fn new(limits: Limits) -> Parser {
        Parser { limits, ..Parser::default() }
    }

    pub fn set_limits(&mut self, limits: Limits) {
        self.limits = limits;
    }

    #[inline]
    pub fn is_between_requests(&self) -> bool {
        matches!(self.state, State::Between)
    }

    /// For the `input` in which [`Parser::parse`] has just found no whole request.
    pub fn outlook(&self, input: &[u8]) -> Outlook {
        let State::Arguments { offset, left } = self.state else {
            return Outlook { least_bytes: input.len(), likely_bytes: input.len() };
        };
        let least_bytes =
            bulk_bounds(input, offset).ok().flatten().map_or(0, |(_, end)| end + 2).max(input.len());
        let begun = self.spans.len() + 1;
        let likely_bytes = least_bytes + least_bytes / begun * (left - 1);
        Outlook {
            least_bytes,
            likely_bytes: likely_bytes.min(self.limits.request_bytes as usize).max(least_bytes),
        }
    }

    /// Takes the next whole request off the front of `input`. Between calls, bytes may only be appended to
    /// `input`; it may be moved or reallocated.
    #[inline(always)]
    pub fn parse(&mut self, input: &mut BytesMut) -> Result<Option<Request>, ParseError> {
        if input.is_empty() {
            return Ok(None);
        }
        self.parse_some(input)
    }

    fn parse_some(&mut self, input: &mut BytesMut) -> Result<Option<Request>, ParseError> {
        while let Some(&first) = input.first() {
            match self.state {
                State::Between if first == b'*' => {
                    let Some((count, offset)) = header(input, ParseError::InvalidCount)? else { break };
                    if count <= 0 {
                        input.advance(offset);
                    } else if count <= i64::from(self.limits.arguments) {
                        return self.arguments(input, offset, count as usize);
                    } else if count <= MAX_DECLARED_COUNT {
                        self.state = State::Dropping { bytes: offset, left: count as usize };
                        return Err(ParseError::TooManyArguments(self.limits.arguments));
                    } else {
                        return Err(ParseError::InvalidCount);
                    }
                }
                State::Between => self.state = State::Inline { searched: 0 },
                State::Arguments { offset, left } => return self.arguments(input, offset, left),
                State::Inline { searched } => match self.line(input, searched)? {
                    None => break,
                    Some(words) if words.is_empty() => {}
                    Some(words) => return Ok(Some(Request::from_arguments(&words))),
                },
                State::Dropping { bytes: 0, left: 0 } => self.state = State::Between,
                State::Dropping { bytes: 0, left } => {
                    let Some((_, end)) = bulk_bounds(input, 0)? else { break };
                    self.state = State::Dropping { bytes: end + 2, left: left - 1 };
                }
                State::Dropping { bytes, left } => {
                    let dropped = bytes.min(input.len());
                    input.advance(dropped);
                    self.state = State::Dropping { bytes: bytes - dropped, left };
                }
            }
        }
        Ok(None)
    }

    #[inline(always)]
    fn arguments(
        &mut self,
        input: &mut BytesMut,
        mut offset: usize,
        mut left: usize,
    ) -> Result<Option<Request>, ParseError> {
        let bytes = &input[..];
        while let Some((start, end)) = bulk_bounds(bytes, offset)? {
            if end + 2 > self.limits.request_bytes as usize {
                self.spans = Spans::new();
                self.state = State::Dropping { bytes: end + 2, left: left - 1 };
                return Err(ParseError::TooLarge(self.limits.request_bytes));
            }
            match bytes.get(end..end + 2) {
                None => break,
                Some(b"\r\n") => self.spans.push(Span { start: start as u32, end: end as u32 }),
                Some(_) => return Err(ParseError::MissingTerminator),
            }
            (offset, left) = (end + 2, left - 1);
            if left == 0 {
                self.state = State::Between;
                let frame = if offset == input.len() { mem::take(input) } else { input.split_to(offset) };
                return Ok(Some(Request { frame: frame.freeze(), spans: mem::take(&mut self.spans) }));
            }
        }
        self.state = State::Arguments { offset, left };
        Ok(None)
    }

    #[cold]
    fn line(&mut self, input: &mut BytesMut, searched: usize) -> Result<Option<Vec<Vec<u8>>>, ParseError> {
        let window = &input[..input.len().min(MAX_LINE_BYTES)];
        let Some(found) = memchr(b'\n', &window[searched..]) else {
            self.state = State::Inline { searched: window.len() };
            return if window.len() == MAX_LINE_BYTES { Err(ParseError::InlineTooLong) } else { Ok(None) };
        };
        self.state = State::Between;
        let line = input.split_to(searched + found + 1);
        inline::split_words(&line).map(Some).ok_or(ParseError::UnbalancedQuotes)
    }
}

/// If `input` begins with a whole `GET` of a key of at most 255 bytes: that key, and what follows the request.
#[inline(always)]
pub fn split_get(input: &[u8]) -> Option<(&[u8], &[u8])> {
    const UPPER_CASE: u32 = u32::from_le_bytes([!0x20, !0x20, !0x20, !0]);
    let (name, rest) = input.strip_prefix(b"*2\r\n$3\r\n")?.split_first_chunk()?;
    let rest = rest
        .strip_prefix(b"\n")
        .filter(|_| (u32::from_le_bytes(*name) & UPPER_CASE).to_le_bytes() == *b"GET\r")?;
    let (start, end) = bulk_bounds(rest, 0).ok()?.filter(|(start, end)| end - start <= u8::MAX.into())?;
    let (argument, after) = rest.split_at_checked(end)?;
    Some((&argument[start..], after.strip_prefix(b"\r\n")?))
}

/// Where the content of the bulk string at `offset` starts and ends, once its header has arrived.
#[inline(always)]
fn bulk_bounds(input: &[u8], offset: usize) -> Result<Option<(usize, usize)>, ParseError> {
    match input.get(offset) {
        None => return Ok(None),
        Some(b'$') => {}
        Some(&other) => return Err(ParseError::ExpectedBulk(other)),
    }
    match header(&input[offset..], ParseError::InvalidLength)? {
        None => Ok(None),
        Some((length, size)) if (0..=MAX_DECLARED_LENGTH as i64).contains(&length) => {
            Ok(Some((offset + size, offset + size + length as usize)))
        }
        Some(_) => Err(ParseError::InvalidLength),
    }
}

/// The number in a `*3\r\n` or `$5\r\n` line, and the line's size.
#[inline(always)]
fn header(input: &[u8], invalid: ParseError) -> Result<Option<(i64, usize)>, ParseError> {
    let mut number = 0;
    for digits in 1..=USUAL_DIGITS {
        let Some(&[digit @ b'0'..=b'9', next, last]) = input.get(digits..digits + 3) else { break };
        number = number * 10 + i64::from(digit - b'0');
        if [next, last] == *b"\r\n" {
            return Ok(Some((number, digits + 3)));
        } else if number == 0 {
            break;
        }
    }
    long_header(input, invalid)
}

#[inline(never)]
fn long_header(input: &[u8], invalid: ParseError) -> Result<Option<(i64, usize)>, ParseError> {
    let window = &input[..input.len().min(MAX_HEADER_BYTES)];
    let end = window.iter().position(|byte| matches!(byte, b'\r' | b'\n')).unwrap_or(window.len());
    match window[end..] {
        [b'\r', b'\n', ..] => Ok(Some((parse_integer(&window[1..end]).ok_or(invalid)?, end + 2))),
        [b'\r', _, ..] => Err(ParseError::MissingTerminator),
        [] | [b'\r'] if window.len() < MAX_HEADER_BYTES => Ok(None),
        _ => Err(invalid),
    }
}
