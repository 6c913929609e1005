//! Reused memory that all of a front's connections read into.
//!
//! Pieces are cut from the front of the current chunk and keep it alive. A chunk is reused once all its
//! pieces are gone. One slow request can pin a whole chunk, so the number of chunks is capped: beyond it,
//! pieces are copied out to allocations of their own size.

use bytes::BytesMut;
use tenure_host::hooks;

pub const CHUNK_BYTES: usize = 64 << 10;

pub struct Arena {
    /// An empty handle on each chunk, which can reclaim it when it is the last.
    chunks: Vec<BytesMut>,
    most_chunks: usize,
    /// What is left of the current chunk. Empty between a `cut` and the next `room`.
    current: BytesMut,
    /// Where `current` began at the last `room`, to tell whether writing has moved it.
    address: usize,
    /// Every chunk was pinned, so `current` is private and pieces are copied from it.
    exhausted: bool,
}

impl Arena {
    pub fn new(most_bytes: usize) -> Arena {
        let most_chunks = most_bytes / CHUNK_BYTES;
        Arena { chunks: Vec::new(), most_chunks, current: BytesMut::new(), address: 0, exhausted: false }
    }

    /// An empty buffer with at least `wanted` bytes of capacity. It grows if more is written.
    #[inline]
    pub fn room(&mut self, wanted: usize) -> &mut BytesMut {
        if self.current.capacity() < wanted {
            self.replace_chunk();
        }
        self.address = self.current.as_ptr().addr();
        &mut self.current
    }

    /// Takes what was written since `room`.
    #[inline]
    pub fn cut(&mut self) -> BytesMut {
        if self.current.as_ptr().addr() != self.address || self.current.capacity() > CHUNK_BYTES {
            // It outgrew its chunk, and has moved to an allocation that is not ours to count.
            let mut moved = Vec::from(std::mem::take(&mut self.current));
            moved.shrink_to_fit();
            return bytes::Bytes::from(moved).into();
        }
        let piece = self.current.split();
        if self.exhausted { BytesMut::from(&piece[..]) } else { piece }
    }

    #[cold]
    fn replace_chunk(&mut self) {
        self.current = BytesMut::new();
        // The first free chunk, so that a light load keeps to the few that are in the processor's cache.
        let mut free = self.chunks.iter_mut().position(|chunk| chunk.try_reclaim(CHUNK_BYTES));
        if free.is_none() && self.chunks.len() < self.most_chunks {
            free = Some(self.chunks.len());
            self.chunks.push(BytesMut::with_capacity(CHUNK_BYTES));
        }
        // What a burst has left behind goes, a chunk at a time.
        if free.is_some_and(|free| free + 1 < self.chunks.len() / 2) {
            self.chunks.pop_if(|chunk| chunk.try_reclaim(CHUNK_BYTES));
        }
        let free = free.filter(|_| !hooks::provoke("front: find no free chunk"));
        self.exhausted = free.is_none();
        self.current = match free {
            Some(index) => self.chunks[index].split_off(0),
            None => {
                hooks::probe("front: every chunk of an arena is pinned");
                BytesMut::with_capacity(CHUNK_BYTES)
            }
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn piece(arena: &mut Arena, fill: u8, length: usize) -> BytesMut {
        arena.room(1024).resize(length, fill);
        arena.cut()
    }

    #[test]
    fn a_chunk_is_reused_once_its_pieces_are_gone() {
        let mut arena = Arena::new(8 * CHUNK_BYTES);
        (0..1000).for_each(|_| drop(piece(&mut arena, 1, 1000)));
        assert_eq!(arena.chunks.len(), 1);
    }

    #[test]
    fn the_chunks_of_a_burst_are_given_back() {
        let mut arena = Arena::new(16 * CHUNK_BYTES);
        drop(Vec::from_iter((0..2000).map(|_| piece(&mut arena, 1, 1000))));
        assert_eq!(arena.chunks.len(), 16);
        (0..2000).for_each(|_| drop(piece(&mut arena, 1, 1000)));
        assert_eq!(arena.chunks.len(), 3);
    }

    #[test]
    fn pieces_of_every_size_survive_beyond_the_cap() {
        let mut arena = Arena::new(2 * CHUNK_BYTES);
        let length = |index: u8| [10, 1000, 30_000, 200_000][usize::from(index) % 4];
        let pieces: Vec<_> = (0..200).map(|index| piece(&mut arena, index, length(index))).collect();
        assert_eq!(arena.chunks.len(), 2);
        for (index, piece) in (0..).zip(pieces) {
            assert_eq!(piece, vec![index; length(index)]);
        }
    }
}
