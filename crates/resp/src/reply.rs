use std::fmt::{Display, Write};

use bytes::BytesMut;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Protocol {
    #[default]
    Resp2,
    Resp3,
}

/// Appends replies to a buffer. An aggregate is written as its header, followed by that many replies.
pub struct Reply<'a> {
    output: &'a mut BytesMut,
    protocol: Protocol,
}

impl<'a> Reply<'a> {
    pub const BULK_END: &'static [u8] = b"\r\n";

    #[inline]
    pub fn new(output: &'a mut BytesMut, protocol: Protocol) -> Reply<'a> {
        Reply { output, protocol }
    }

    pub fn protocol(&self) -> Protocol {
        self.protocol
    }

    /// The buffer's length, to [`rewind`](Reply::rewind) to.
    #[inline]
    pub fn position(&self) -> usize {
        self.output.len()
    }

    /// Takes back everything written since `position`.
    #[inline]
    pub fn rewind(&mut self, position: usize) {
        self.output.truncate(position);
    }

    /// Appends bytes that are already encoded.
    #[inline]
    pub fn raw(&mut self, encoded: &[u8]) {
        self.output.extend_from_slice(encoded);
    }

    #[inline]
    pub fn ok(&mut self) {
        self.raw(b"+OK\r\n");
    }

    pub fn status(&mut self, text: impl Display) {
        self.line(b"+", text);
    }

    /// `message` starts with its code, such as `ERR` or `MOVED`.
    pub fn error(&mut self, message: impl Display) {
        self.line(b"-", message);
    }

    #[inline]
    pub fn integer(&mut self, number: i64) {
        self.header(b":", number);
    }

    /// An integer that counts something.
    #[inline]
    pub fn count(&mut self, count: usize) {
        self.header(b":", count);
    }

    #[inline]
    pub fn bulk(&mut self, content: impl AsRef<[u8]>) {
        let content = content.as_ref();
        // One reservation, so that a large value is not moved again to fit its terminator.
        self.output.reserve(content.len() + 16);
        self.bulk_header(content.len());
        self.raw(content);
        self.raw(Reply::BULK_END);
    }

    /// A whole reply, in what `allocate` gives for its length. `None` from 100,000 bytes.
    #[inline]
    pub fn whole_bulk(content: &[u8], allocate: impl FnOnce(usize) -> Vec<u8>) -> Option<Vec<u8>> {
        let (header, length) = short_header(b'$', content.len())?;
        let mut reply = allocate(length + content.len() + Reply::BULK_END.len());
        reply.extend_from_slice(&header);
        reply.truncate(length);
        reply.extend_from_slice(content);
        reply.extend_from_slice(Reply::BULK_END);
        Some(reply)
    }

    /// What precedes the content of a bulk string, and its length. `None` if the content is very long.
    #[inline]
    pub fn bulk_head(length: usize) -> Option<([u8; 8], usize)> {
        short_header(b'$', length)
    }

    /// [`Self::null`], in the same form.
    #[inline]
    pub fn null_head(protocol: Protocol) -> ([u8; 8], usize) {
        match protocol {
            Protocol::Resp2 => (*b"$-1\r\n   ", 5),
            Protocol::Resp3 => (*b"_\r\n     ", 3),
        }
    }

    /// For a bulk string whose content, and then [`Self::BULK_END`], are sent from elsewhere.
    #[inline]
    pub fn bulk_header(&mut self, length: usize) {
        self.header(b"$", length);
    }

    /// A floating-point number, given as its text.
    pub fn double(&mut self, text: &str) {
        match self.protocol {
            Protocol::Resp2 => self.bulk(text),
            Protocol::Resp3 => [b",", text.as_bytes(), b"\r\n"].iter().for_each(|piece| self.raw(piece)),
        }
    }

    #[inline]
    pub fn bulk_or_null(&mut self, content: Option<&[u8]>) {
        match content {
            Some(content) => self.bulk(content),
            None => self.null(),
        }
    }

    #[inline]
    pub fn null(&mut self) {
        self.raw(self.by_protocol(b"$-1\r\n", b"_\r\n"));
    }

    pub fn null_array(&mut self) {
        self.raw(self.by_protocol(b"*-1\r\n", b"_\r\n"));
    }

    #[inline]
    pub fn array(&mut self, length: usize) {
        self.header(b"*", length);
    }

    pub fn set(&mut self, length: usize) {
        self.header(self.by_protocol(b"*", b"~"), length);
    }

    /// What a client gets without having asked.
    pub fn push(&mut self, length: usize) {
        self.header(self.by_protocol(b"*", b">"), length);
    }

    /// To be followed by a key and a value for each pair.
    pub fn map(&mut self, pairs: usize) {
        match self.protocol {
            Protocol::Resp2 => self.array(pairs * 2),
            Protocol::Resp3 => self.header(b"%", pairs),
        }
    }

    /// Text for people to read, such as `INFO`'s.
    pub fn verbatim(&mut self, text: &str) {
        if self.protocol == Protocol::Resp2 {
            return self.bulk(text);
        }
        self.header(b"=", text.len() + 4);
        self.raw(b"txt:");
        self.raw(text.as_bytes());
        self.raw(b"\r\n");
    }

    #[inline]
    fn by_protocol(&self, resp2: &'static [u8], resp3: &'static [u8]) -> &'static [u8] {
        if self.protocol == Protocol::Resp2 { resp2 } else { resp3 }
    }

    #[inline]
    fn header(&mut self, kind: &[u8], number: impl itoa::Integer + TryInto<usize>) {
        if let Some((header, length)) =
            number.try_into().ok().and_then(|number| short_header(kind[0], number))
        {
            let end = self.position() + length;
            self.raw(&header);
            return self.rewind(end);
        }
        self.raw(kind);
        self.raw(itoa::Buffer::new().format(number).as_bytes());
        self.raw(b"\r\n");
    }

    /// Line breaks become spaces, so that text quoting a client cannot forge a second reply.
    fn line(&mut self, kind: &[u8], text: impl Display) {
        self.raw(kind);
        let start = self.output.len();
        write!(self.output, "{text}").expect("the buffer grows");
        for byte in &mut self.output[start..] {
            if matches!(byte, b'\r' | b'\n') {
                *byte = b' ';
            }
        }
        self.raw(b"\r\n");
    }
}

/// A header that fits in a word, and its length.
#[inline]
fn short_header(kind: u8, number: usize) -> Option<([u8; 8], usize)> {
    let mut rest = (number < 100_000).then_some(number as u32)?;
    let (mut word, mut length) = (u64::from(u16::from_le_bytes(*b"\r\n")), 3);
    loop {
        (word, length, rest) = (word << 8 | u64::from(b'0' + (rest % 10) as u8), length + 1, rest / 10);
        if rest == 0 {
            return Some(((word << 8 | u64::from(kind)).to_le_bytes(), length));
        }
    }
}
