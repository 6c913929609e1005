//! Values that name the write that made them, and that show any change to their bytes.

use super::history::Token;

pub const TOKEN_BYTES: usize = 8;
/// A field or an item of a list may lie across two records, so it is long enough for two tokens. One is then whole.
pub const PART_BYTES: usize = 2 * TOKEN_BYTES;

/// At least [`TOKEN_BYTES`] long. Some end in zeros, which the wire and the journal leave out.
pub fn encode(token: Token, length: usize) -> Vec<u8> {
    let mut value = format!("{token:07x};").repeat((length / TOKEN_BYTES).clamp(1, 2)).into_bytes();
    let filler =
        |index: usize| if token.is_multiple_of(5) { 0 } else { (token as usize + length + index / 3) as u8 };
    value.extend((value.len()..length).map(filler));
    value
}

/// Of the values that begin in these bytes.
pub fn tokens_in(bytes: &[u8]) -> impl Iterator<Item = Token> {
    let ends = memchr::memchr_iter(b';', bytes).filter_map(|end| end.checked_sub(TOKEN_BYTES - 1));
    ends.filter_map(|start| decode(&bytes[start..start + TOKEN_BYTES]))
}

pub fn decode(value: &[u8]) -> Option<Token> {
    let token = Token::from_str_radix(str::from_utf8(value.get(..TOKEN_BYTES - 1)?).ok()?, 16).ok()?;
    (encode(token, value.len()) == value).then_some(token)
}
