//! Parses RESP2 replies in place.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply<'a> {
    Status(&'a [u8]),
    Error(&'a [u8]),
    Integer(i64),
    Bulk(&'a [u8]),
    Nil,
    /// The count and the bytes of its items, none of which is an array.
    Array(usize, &'a [u8]),
}

#[derive(Debug, PartialEq, Eq)]
pub enum Unparsed {
    Incomplete,
    Malformed,
}

const LONGEST_LINE: usize = 4096;
const LONGEST_BULK: i64 = 1 << 30;

/// Returns the first reply and the bytes after it.
pub fn parse(bytes: &[u8]) -> Result<(Reply<'_>, &[u8]), Unparsed> {
    if bytes.first() != Some(&b'*') {
        return parse_item(bytes);
    }
    let (header, items) = line(&bytes[1..])?;
    let count = usize::try_from(number(header)?).map_err(|_| Unparsed::Malformed)?;
    let rest = (0..count).try_fold(items, |rest, _| Ok(parse_item(rest)?.1))?;
    Ok((Reply::Array(count, &items[..items.len() - rest.len()]), rest))
}

pub fn items(mut bytes: &[u8]) -> impl Iterator<Item = Reply<'_>> {
    std::iter::from_fn(move || {
        let item;
        (item, bytes) = parse_item(bytes).ok()?;
        Some(item)
    })
}

fn parse_item(bytes: &[u8]) -> Result<(Reply<'_>, &[u8]), Unparsed> {
    let (marker, bytes) = bytes.split_first().ok_or(Unparsed::Incomplete)?;
    let (text, rest) = line(bytes)?;
    match marker {
        b'+' => Ok((Reply::Status(text), rest)),
        b'-' => Ok((Reply::Error(text), rest)),
        b':' => Ok((Reply::Integer(number(text)?), rest)),
        b'$' => match number(text)? {
            -1 => Ok((Reply::Nil, rest)),
            length @ 0..=LONGEST_BULK => {
                let (bulk, rest) = rest.split_at_checked(length as usize + 2).ok_or(Unparsed::Incomplete)?;
                Ok((Reply::Bulk(bulk.strip_suffix(b"\r\n").ok_or(Unparsed::Malformed)?), rest))
            }
            _ => Err(Unparsed::Malformed),
        },
        _ => Err(Unparsed::Malformed),
    }
}

fn line(bytes: &[u8]) -> Result<(&[u8], &[u8]), Unparsed> {
    match bytes.iter().take(LONGEST_LINE).position(|&byte| byte == b'\n') {
        Some(end) => Ok((bytes[..end].strip_suffix(b"\r").ok_or(Unparsed::Malformed)?, &bytes[end + 1..])),
        None if bytes.len() < LONGEST_LINE => Err(Unparsed::Incomplete),
        None => Err(Unparsed::Malformed),
    }
}

fn number(digits: &[u8]) -> Result<i64, Unparsed> {
    str::from_utf8(digits).ok().and_then(|digits| digits.parse().ok()).ok_or(Unparsed::Malformed)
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
        for bytes in ["?\r\n", "$2\r\nabcd", "$-2\r\n", ":x\r\n", "+OK\n", "*1\r\n*0\r\n"] {
            assert_eq!(parse(bytes.as_bytes()), Err(Unparsed::Malformed), "{bytes:?}");
        }
    }
}
