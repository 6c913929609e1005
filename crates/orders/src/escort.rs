//! S25: a write, with the reads of its keys that its connection had sent before it, and that had no answer yet.
//!
//! The owner runs those again just ahead of the write, and their replies go into its receipt. So a read whose own answer
//! is lost need not be run behind the write.
//!
//! ```text
//! reply     the write's reply | each read's reply | each one's length u32        (or only the store's error)
//! ```

use bytes::{BufMut, Bytes, BytesMut};
use tenure_commands::Call;

use crate::Work;

#[derive(Clone)]
pub struct Escorted {
    pub write: Work,
    pub reads: Vec<Call>,
}

impl Escorted {
    /// Of all the reads.
    pub const MOST_KEYS: usize = 1024;
    /// Of their requests, and of their replies.
    pub const MOST_BYTES: usize = 32 << 10;
    /// The reply if theirs are longer, or slow to make. The write has not run, nor will the rest of its generation.
    pub const TOO_LONG: &[u8] = b"-TRYAGAIN the write's reads are too long\r\n";

    /// What a receipt has for that, in the stored format.
    pub const TOO_LONG_RECEIPT: &[u8] =
        b"-ERR the write was put off behind long reads, and its owner changed; it was not applied\r\n";

    /// The write's keys come first.
    pub(crate) fn key_count(&self) -> usize {
        self.first_key_of(self.reads.len())
    }

    pub fn first_key_of(&self, read: usize) -> usize {
        self.write.key_count() + self.reads[..read].iter().map(Call::key_count).sum::<usize>()
    }

    #[inline(never)]
    pub(crate) fn key(&self, key: usize) -> &[u8] {
        self.read_with(key).map_or_else(|| self.write.key(key), |(read, key)| read.key(key))
    }

    pub(crate) fn needs_value(&self, key: usize) -> bool {
        self.read_with(key).map_or_else(|| self.write.needs_value(key), |(read, key)| read.needs_value(key))
    }

    fn read_with(&self, key: usize) -> Option<(&Call, usize)> {
        let mut key = key.checked_sub(self.write.key_count())?;
        for read in &self.reads {
            match key.checked_sub(read.key_count()) {
                Some(rest) => key = rest,
                None => return Some((read, key)),
            }
        }
        unreachable!("it has no such key")
    }
}

/// The reads' replies.
#[derive(Default)]
pub struct Trailer {
    pub replies: BytesMut,
    lengths: Vec<u32>,
    ended_bytes: usize,
}

impl Trailer {
    pub fn count(&self) -> usize {
        self.lengths.len()
    }

    pub fn is_too_long(&self) -> bool {
        self.replies.len() > Escorted::MOST_BYTES
    }

    pub fn end_reply(&mut self) {
        self.lengths.push((self.replies.len() - self.ended_bytes) as u32);
        self.ended_bytes = self.replies.len();
    }

    pub fn into_bytes(mut self) -> BytesMut {
        self.lengths.into_iter().for_each(|length| self.replies.put_u32_le(length));
        self.replies
    }

    /// Takes the replies of so many reads off the end of `reply`, unless it is only the store's error.
    pub fn split_off(reply: &mut Bytes, reads: usize) -> Option<Vec<Bytes>> {
        // A trailer ends with the high byte of a short length.
        if reply.ends_with(b"\n") {
            return None;
        }
        let mut take = |bytes: usize| Some(reply.split_off(reply.len().checked_sub(bytes)?));
        let lengths = take(reads * size_of::<u32>())?;
        let lengths = lengths.as_chunks().0.iter().rev().map(|&length| u32::from_le_bytes(length) as usize);
        let mut replies = lengths.map(take).collect::<Option<Vec<_>>>()?;
        replies.reverse();
        Some(replies)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_commands_error_has_a_trailer_and_the_stores_has_none() {
        let mut trailer = Trailer { replies: ":7\r\n".into(), ..Trailer::default() };
        trailer.end_reply();
        let mut reply = Bytes::from([&b"-ERR\r\n"[..], &trailer.into_bytes()].concat());
        assert_eq!(Trailer::split_off(&mut reply, 1).unwrap(), [":7\r\n"]);
        assert_eq!((Trailer::split_off(&mut reply, 1), reply), (None, "-ERR\r\n".into()));
    }
}
