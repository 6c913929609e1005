//! The replies that the workloads can get, left in place.

use tenure_resp::Element;

/// Of arrays in arrays.
const MOST_LEVELS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply<'a> {
    Status(&'a [u8]),
    Error(&'a [u8]),
    Integer(i64),
    Bulk(&'a [u8]),
    Nil,
    /// The count and the bytes of its items.
    Array(usize, &'a [u8]),
}

#[derive(Debug, PartialEq, Eq)]
pub enum Unparsed {
    Incomplete,
    Malformed,
}

/// Returns the first reply and the bytes after it.
pub fn parse(bytes: &[u8]) -> Result<(Reply<'_>, &[u8]), Unparsed> {
    parse_nested(bytes, MOST_LEVELS)
}

fn parse_nested(bytes: &[u8], levels: u8) -> Result<(Reply<'_>, &[u8]), Unparsed> {
    let (count, items) = match element(bytes)? {
        (Element::Array(count), items) if levels > 0 => (count, items),
        (other, rest) => return Ok((item(other)?, rest)),
    };
    let rest = (0..count).try_fold(items, |rest, _| Ok(parse_nested(rest, levels - 1)?.1))?;
    Ok((Reply::Array(count, &items[..items.len() - rest.len()]), rest))
}

pub fn items(mut bytes: &[u8]) -> impl Iterator<Item = Reply<'_>> {
    std::iter::from_fn(move || {
        let item;
        (item, bytes) = parse(bytes).ok()?;
        Some(item)
    })
}

#[inline(always)]
fn element(bytes: &[u8]) -> Result<(Element<'_>, &[u8]), Unparsed> {
    Element::parse(bytes).map_err(|_| Unparsed::Malformed)?.ok_or(Unparsed::Incomplete)
}

fn item(element: Element<'_>) -> Result<Reply<'_>, Unparsed> {
    match element {
        Element::Status(text) => Ok(Reply::Status(text)),
        Element::Error(text) => Ok(Reply::Error(text)),
        Element::Integer(number) => Ok(Reply::Integer(number)),
        Element::Bulk(value) => Ok(Reply::Bulk(value)),
        Element::NullBulk => Ok(Reply::Nil),
        _ => Err(Unparsed::Malformed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_prefix_of_a_reply_is_incomplete() {
        let bytes = b"*3\r\n$4\r\na\r\nb\r\n$-1\r\n:1\r\n";
        for length in 0..bytes.len() {
            assert_eq!(parse(&bytes[..length]), Err(Unparsed::Incomplete));
        }
        let Ok((Reply::Array(3, body), [])) = parse(bytes) else { panic!("not an array of three") };
        assert_eq!(items(body).collect::<Vec<_>>(), [Reply::Bulk(b"a\r\nb"), Reply::Nil, Reply::Integer(1)]);
    }

    #[test]
    fn other_bytes_are_malformed() {
        for bytes in ["?\r\n", "$2\r\nabcd", "$-2\r\n", ":x\r\n", "+OK\n", "*1\r\n*1\r\n*0\r\n"] {
            assert_eq!(parse(bytes.as_bytes()), Err(Unparsed::Malformed), "{bytes:?}");
        }
    }
}
