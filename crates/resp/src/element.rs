//! The elements that replies are made of, parsed in place. Every reader of replies is built on this.

use crate::{MAX_LINE_BYTES, parse_integer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Element<'a> {
    Status(&'a [u8]),
    Error(&'a [u8]),
    Integer(i64),
    /// As it is written.
    Double(&'a [u8]),
    Bulk(&'a [u8]),
    /// Without its format.
    Verbatim(&'a [u8]),
    /// RESP3's only null. RESP2 has the next two.
    Null,
    NullBulk,
    NullArray,
    /// This many replies follow.
    Array(usize),
    Set(usize),
    /// This many pairs follow.
    Map(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the server's reply is not valid RESP")]
pub struct MalformedReply;

impl<'a> Element<'a> {
    /// The first element and the bytes after it, or `None` if it is not whole yet.
    #[inline(always)]
    pub fn parse(input: &'a [u8]) -> Result<Option<(Element<'a>, &'a [u8])>, MalformedReply> {
        // Most lines are too short for `memchr` to pay.
        let Some(newline) = input.iter().position(|&byte| byte == b'\n') else {
            return if input.len() > MAX_LINE_BYTES { Err(MalformedReply) } else { Ok(None) };
        };
        let [kind, ref text @ .., b'\r'] = input[..newline] else { return Err(MalformedReply) };
        let mut rest = &input[newline + 1..];
        let length = || {
            let length = parse_integer(text).and_then(|number| u32::try_from(number).ok());
            length.map(|length| length as usize).ok_or(MalformedReply)
        };
        let element = match (kind, text) {
            (b'_', b"") => Element::Null,
            (b'$', b"-1") => Element::NullBulk,
            (b'*', b"-1") => Element::NullArray,
            (b'+', _) => Element::Status(text),
            (b'-', _) => Element::Error(text),
            (b':', _) => Element::Integer(parse_integer(text).ok_or(MalformedReply)?),
            (b',', _) => Element::Double(text),
            (b'*', _) => Element::Array(length()?),
            (b'~', _) => Element::Set(length()?),
            (b'%', _) => Element::Map(length()?),
            (b'$' | b'=', _) => {
                let Some((ended, after)) = rest.split_at_checked(length()? + 2) else { return Ok(None) };
                let content = ended.strip_suffix(b"\r\n").ok_or(MalformedReply)?;
                rest = after;
                match kind {
                    b'$' => Element::Bulk(content),
                    _ => Element::Verbatim(content.get("txt:".len()..).ok_or(MalformedReply)?),
                }
            }
            _ => return Err(MalformedReply),
        };
        Ok(Some((element, rest)))
    }
}
