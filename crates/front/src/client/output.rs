//! A connection's replies, which finish in any order and leave in the order of their requests.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::ops::Range;

use bytes::{Buf, Bytes};
use smallvec::SmallVec;
use tenure_host::{Stream, prefetch, prefetch_beyond};
use tenure_orders::Strip;

use super::arena::CHUNK_BYTES;
use super::sharing::SharedReply;

/// A connection's requests wait in its socket while this many are unanswered...
const WINDOW_REQUESTS: usize = 1024;
/// ...or while those and their replies are expected to take this much memory.
const WINDOW_BYTES: usize = 4 << 20;
/// Estimates can be wrong. This many replies of 1 MiB still fit in a front's budget.
const WINDOW_UNSIZED_REPLIES: usize = 192;
/// Until replies show otherwise, they are expected to be large.
const FIRST_ESTIMATE_BYTES: usize = 128 << 10;
const LONG_ESTIMATE_BYTES: usize = 8 << 10;
/// A socket whose reader keeps up would take any amount, however long that held up the turn.
const BYTES_PER_WRITE: usize = 2 << 20;
const PIECES_PER_WRITE: usize = 256;
/// Shorter pieces cost less to copy together than the kernel spends on each.
const SHORT_PIECE_BYTES: usize = 256;
/// A write of this much gains little from being larger.
const AMPLE_WRITE_BYTES: usize = 64 << 10;
/// A write copies replies out of the arena until it has copied this much, and leaves the rest to the next.
const COPIED_BYTES_PER_WRITE: usize = 256 << 10;
/// Only a reply that is longer is worth [dropping](Output::drop_long_replies).
const DROPPED_BYTES: usize = 1 << 10;

/// The place of one reply in its connection's order.
pub type Ticket = u64;

enum Place {
    Waiting { request_bytes: usize, is_unsized: bool },
    Ready(Encoded),
}

/// What is still to be sent of one reply.
pub enum Encoded {
    Whole(Bytes),
    Shared(Box<SharedReply>),
    Rolled(Strip),
    Parts(Box<[Bytes; 3]>),
}

impl Encoded {
    #[inline]
    pub fn len(&self) -> usize {
        match self {
            Encoded::Whole(reply) => reply.len(),
            Encoded::Shared(reply) => reply.unsent().len(),
            Encoded::Rolled(reply) => reply.len(),
            Encoded::Parts(parts) => parts.iter().map(Bytes::len).sum(),
        }
    }

    fn advance(&mut self, mut count: usize) {
        match self {
            Encoded::Whole(reply) => reply.advance(count),
            Encoded::Shared(reply) => reply.advance(count),
            Encoded::Rolled(reply) => reply.advance(count),
            Encoded::Parts(parts) => parts.iter_mut().for_each(|part| {
                let sent = count.min(part.len());
                part.advance(sent);
                count -= sent;
            }),
        }
    }
}

pub struct Output {
    places: VecDeque<Place>,
    /// The ticket of the first place.
    first: Ticket,
    /// The replies before this ticket are all ready, and have this many bytes unsent.
    ready_until: Ticket,
    ready_bytes: usize,
    /// The ticket after each run of requests that were read together.
    burst_ends: VecDeque<Ticket>,
    /// Awaited replies that could be large.
    unsized_replies: usize,
    /// Unanswered requests and unsent replies.
    bytes: usize,
    /// The requests among those.
    request_bytes: usize,
    /// The largest recent reply, fading.
    estimate_bytes: usize,
    /// Replies before this ticket have been copied out of the arena.
    copied_until: Ticket,
    /// Replies before this ticket cannot be dropped: they have been sent in part, or may be messages.
    kept_until: Ticket,
    socket_is_full: bool,
    sent_bytes: u64,
    /// It has replies of a batch that is still being given out.
    pub awaits_charge: bool,
}

impl Default for Output {
    fn default() -> Output {
        Output {
            places: VecDeque::new(),
            first: 0,
            ready_until: 0,
            ready_bytes: 0,
            burst_ends: VecDeque::new(),
            unsized_replies: 0,
            bytes: 0,
            request_bytes: 0,
            estimate_bytes: FIRST_ESTIMATE_BYTES,
            copied_until: 0,
            kept_until: 0,
            socket_is_full: false,
            sent_bytes: 0,
            awaits_charge: false,
        }
    }
}

impl Output {
    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn reply_bytes(&self) -> usize {
        self.bytes - self.request_bytes
    }

    #[inline]
    pub fn ready_bytes(&self) -> usize {
        self.ready_bytes
    }

    /// Of the awaited replies, if those are likely to be long.
    #[inline]
    pub fn expected_bytes(&self) -> usize {
        if self.estimate_bytes < LONG_ESTIMATE_BYTES { 0 } else { self.unsized_replies * self.estimate_bytes }
    }

    #[inline]
    pub fn awaits_answers(&self) -> bool {
        self.ready_until < self.next_ticket()
    }

    pub fn has_answered(&self, tickets: Range<Ticket>) -> bool {
        let is_ready = |ticket| matches!(self.places[(ticket - self.first) as usize], Place::Ready(_));
        (tickets.start.max(self.ready_until)..tickets.end).all(is_ready)
    }

    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    pub fn has_ready_bytes(&self) -> bool {
        self.ready_bytes > 0
    }

    pub fn socket_is_full(&self) -> bool {
        self.socket_is_full
    }

    /// Whether another write has something to do, even though the socket is full.
    pub fn has_more_to_copy(&self) -> bool {
        self.socket_is_full && self.copied_until < self.ready_until
    }

    pub fn first_ticket(&self) -> Ticket {
        self.first
    }

    #[inline]
    pub fn first_awaited(&self) -> Ticket {
        self.ready_until
    }

    pub fn next_ticket(&self) -> Ticket {
        self.first + self.places.len() as u64
    }

    #[inline]
    pub fn has_room(&self) -> bool {
        self.places.len() < WINDOW_REQUESTS
            && self.unsized_replies < WINDOW_UNSIZED_REPLIES
            && self.bytes + self.unsized_replies * self.estimate_bytes < WINDOW_BYTES
    }

    /// For one that has room.
    #[inline]
    pub fn room_for_reads(&self) -> usize {
        let by_bytes = (WINDOW_BYTES - self.bytes).div_ceil(self.estimate_bytes.max(1));
        (WINDOW_REQUESTS - self.places.len())
            .min(by_bytes.min(WINDOW_UNSIZED_REPLIES).saturating_sub(self.unsized_replies))
    }

    #[inline]
    pub fn reserve(&mut self, request_bytes: usize, is_unsized: bool) -> Ticket {
        prefetch_beyond(self.places.push_back_mut(Place::Waiting { request_bytes, is_unsized }));
        self.unsized_replies += usize::from(is_unsized);
        self.bytes += request_bytes;
        self.request_bytes += request_bytes;
        self.next_ticket() - 1
    }

    /// S270: the read has joined another's question, so its reply will take no memory of its own (S106).
    pub fn note_shared(&mut self, ticket: Ticket) {
        if self.estimate_bytes < LONG_ESTIMATE_BYTES
            && let Some(Place::Waiting { is_unsized, .. }) =
                self.places.get_mut(ticket.wrapping_sub(self.first) as usize)
        {
            self.unsized_replies -= usize::from(std::mem::take(is_unsized));
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        self.places.front().inspect(|&place| prefetch(place));
    }

    #[inline]
    pub fn prefetch_place(&self, ticket: Ticket) {
        self.places.get(ticket.wrapping_sub(self.first) as usize).inspect(|&place| prefetch(place));
    }

    /// Returns whether there is now more to write.
    #[inline(always)]
    pub fn fill(&mut self, ticket: Ticket, reply: Encoded) -> bool {
        self.bytes += reply.len();
        self.estimate_bytes = reply.len().max(self.estimate_bytes - self.estimate_bytes / 8);
        match std::mem::replace(&mut self.places[(ticket - self.first) as usize], Place::Ready(reply)) {
            Place::Waiting { request_bytes, is_unsized } => {
                self.bytes -= request_bytes;
                self.request_bytes -= request_bytes;
                self.unsized_replies -= usize::from(is_unsized);
            }
            Place::Ready(_) => unreachable!("a request is answered once"),
        }
        let was_ready_until = self.ready_until;
        while let Some(Place::Ready(reply)) = self.places.get((self.ready_until - self.first) as usize) {
            self.ready_bytes += reply.len();
            self.ready_until += 1;
        }
        self.ready_until > was_ready_until
    }

    /// Replaces the replies after `ticket` that begin with `start`. None of them has been sent, since that one has not.
    pub fn replace_after(&mut self, ticket: Ticket, start: &[u8], new: &Bytes) {
        for place in self.places.iter_mut().skip((ticket + 1).saturating_sub(self.first) as usize) {
            if let Place::Ready(Encoded::Whole(reply)) = place
                && reply.starts_with(start)
            {
                self.bytes = self.bytes + new.len() - reply.len();
                *reply = new.clone();
            }
        }
    }

    /// For a subscriber, which would take an error in a message's place for the reply to some request.
    pub fn keep_all_replies(&mut self) {
        self.kept_until = Ticket::MAX;
    }

    /// Puts a short `error` in the place of each long reply, so that the others can still be sent.
    pub fn drop_long_replies(&mut self, error: &Bytes) {
        for (ticket, place) in (self.first..).zip(&mut self.places) {
            if let Place::Ready(reply) = place
                && reply.len() > DROPPED_BYTES
                && ticket >= self.kept_until
            {
                let freed = std::mem::replace(reply, Encoded::Whole(error.clone())).len() - error.len();
                self.bytes -= freed;
                self.ready_bytes -= if ticket < self.ready_until { freed } else { 0 };
            }
        }
    }

    pub fn end_burst(&mut self) {
        self.burst_ends.push_back(self.next_ticket());
    }

    /// Whether some replies are ready, but only a few, and others of their burst are not.
    pub fn has_only_part_of_a_burst(&self) -> bool {
        (1..AMPLE_WRITE_BYTES).contains(&self.ready_bytes)
            && self.burst_ends.front().is_some_and(|&end| end > self.ready_until)
    }

    /// What is unsent of the first reply, if that is ready and others follow it.
    pub fn first_of_several_bytes(&self) -> Option<usize> {
        match self.places.front() {
            Some(Place::Ready(reply)) if self.places.len() > 1 => Some(reply.len()),
            _ => None,
        }
    }

    /// Writes the replies that are next in order, until they run out, the socket is full, or enough is written for now.
    pub fn write_to(&mut self, stream: &Stream, most_bytes: usize) -> io::Result<()> {
        self.socket_is_full = false;
        while self.burst_ends.pop_front_if(|end| *end <= self.ready_until).is_some() {}
        let mut room = BYTES_PER_WRITE.min(most_bytes);
        while room > 0
            && let Some(Place::Ready(_)) = self.places.front()
        {
            // Filled in place: collecting would move all its 4 KiB, even for one reply.
            let written = {
                let mut ready = SmallVec::<[_; PIECES_PER_WRITE]>::new();
                let mut left = room;
                let mut fitting = |piece| fit(piece, &mut left);
                for place in &self.places {
                    match place {
                        Place::Ready(Encoded::Whole(reply)) if ready.len() < PIECES_PER_WRITE => {
                            ready.push(fitting(reply));
                        }
                        Place::Ready(Encoded::Shared(reply)) if ready.len() < PIECES_PER_WRITE => {
                            ready.push(fitting(reply.unsent()));
                        }
                        Place::Ready(Encoded::Rolled(reply)) if ready.len() < PIECES_PER_WRITE => {
                            ready.push(fitting(reply));
                        }
                        Place::Ready(Encoded::Parts(parts))
                            if ready.len() + parts.len() <= PIECES_PER_WRITE =>
                        {
                            ready.extend(parts.iter().map(|part| fitting(part)));
                        }
                        _ => break,
                    }
                }
                if ready.len() > 1 && room - left < ready.len() * SHORT_PIECE_BYTES {
                    let mut joined = Vec::with_capacity(room - left);
                    ready.iter().for_each(|piece| joined.extend_from_slice(piece));
                    stream.try_write(&[IoSlice::new(&joined)])?
                } else {
                    stream.try_write(&ready)?
                }
            };
            match written {
                Some(count) => {
                    room -= count;
                    self.discard(count);
                }
                None => {
                    self.socket_is_full = true;
                    self.copy_out_of_arena();
                    break;
                }
            }
        }
        Ok(())
    }

    fn discard(&mut self, mut count: usize) {
        self.sent_bytes += count as u64;
        self.bytes -= count;
        self.ready_bytes -= count;
        while let Some(Place::Ready(reply)) = self.places.front_mut() {
            if count < reply.len() {
                self.kept_until = self.kept_until.max(self.first + u64::from(count > 0));
                return reply.advance(count);
            }
            count -= reply.len();
            self.places.pop_front();
            self.first += 1;
        }
        if self.places.is_empty() {
            // Rewinds the ring, so that a client with one request at a time keeps to one cache line.
            self.places.clear();
        }
    }

    /// So that a slow reader pins no shared buffer. Whole replies larger than a chunk never were in one.
    #[cold]
    fn copy_out_of_arena(&mut self) {
        self.copied_until = self.copied_until.max(self.first);
        let mut copied_bytes = 0;
        while copied_bytes < COPIED_BYTES_PER_WRITE
            && let Some(Place::Ready(reply)) = self.places.get_mut((self.copied_until - self.first) as usize)
        {
            match reply {
                Encoded::Whole(whole) if whole.len() > CHUNK_BYTES => {}
                Encoded::Shared(shared) if shared.whole_bytes() > CHUNK_BYTES => {}
                // A copy for each of its readers would take more than it pins.
                Encoded::Shared(shared) if shared.whole_bytes() > CHUNK_BYTES / 4 && shared.is_repeated() => {
                }
                Encoded::Shared(shared) => *reply = Encoded::Whole(Bytes::copy_from_slice(shared.unsent())),
                Encoded::Whole(whole) => *whole = Bytes::copy_from_slice(whole),
                Encoded::Rolled(strip) => *reply = Encoded::Whole(Bytes::copy_from_slice(strip)),
                Encoded::Parts(parts) => *reply = Encoded::Whole(parts.concat().into()),
            }
            copied_bytes += reply.len();
            self.copied_until += 1;
        }
    }
}

/// As much of `piece` as there is `room` left for.
#[inline]
fn fit<'a>(piece: &'a [u8], room: &mut usize) -> IoSlice<'a> {
    let length = piece.len().min(*room);
    *room -= length;
    // The kernel would wait for each piece in turn.
    piece.first().inspect(|&byte| prefetch(byte));
    IoSlice::new(&piece[..length])
}

#[cfg(test)]
mod tests {
    use super::*;

    fn burst<const REQUESTS: usize>(output: &mut Output) -> [Ticket; REQUESTS] {
        let tickets = [(); REQUESTS].map(|()| output.reserve(20, true));
        output.end_burst();
        tickets
    }

    fn reply(length: usize) -> Encoded {
        Encoded::Whole(vec![0; length].into())
    }

    #[test]
    fn a_reply_waits_only_for_its_own_burst() {
        let mut output = Output::default();
        let ([first, second], [later, _]) = (burst(&mut output), burst(&mut output));
        assert!(!output.fill(later, reply(5)));
        assert!(output.fill(first, reply(5)) && output.has_only_part_of_a_burst());
        assert!(output.fill(second, reply(5)) && !output.has_only_part_of_a_burst());
    }

    #[test]
    fn a_read_that_shares_a_short_reply_leaves_room_for_another() {
        for (length, is_short) in [(1000, true), (100_000, false)] {
            let mut output = Output::default();
            burst::<40>(&mut output).into_iter().for_each(|ticket| _ = output.fill(ticket, reply(length)));
            let ([_, joined], room) = (burst(&mut output), output.room_for_reads());
            output.note_shared(joined);
            output.note_shared(joined);
            assert_eq!(output.room_for_reads(), room + usize::from(is_short));
            output.fill(joined, reply(length));
            assert_eq!(output.unsized_replies, 1);
        }
    }

    #[test]
    fn a_reply_in_parts_can_be_sent_up_to_any_byte() {
        for sent in 0..9 {
            let mut reply = Encoded::Parts(Box::new(["$3\r\n", "abc", "\r\n"].map(Bytes::from)));
            reply.advance(sent);
            assert!(matches!(reply, Encoded::Parts(parts) if parts.concat() == b"$3\r\nabc\r\n"[sent..]));
        }
    }

    #[test]
    fn a_slow_readers_long_replies_are_copied_one_at_a_time() {
        let (mut output, value) = (Output::default(), Bytes::from(vec![0; 1 << 20]));
        for ticket in burst::<3>(&mut output) {
            output.fill(ticket, Encoded::Parts(Box::new([Bytes::new(), value.clone(), Bytes::new()])));
        }
        output.socket_is_full = true;
        for _ in 0..3 {
            assert!(output.has_more_to_copy() && !value.is_unique());
            output.copy_out_of_arena();
        }
        assert!(!output.has_more_to_copy() && value.is_unique());
    }

    #[test]
    fn a_large_reply_does_not_wait() {
        let mut output = Output::default();
        let [first, _] = burst(&mut output);
        assert!(output.fill(first, reply(AMPLE_WRITE_BYTES)) && !output.has_only_part_of_a_burst());
    }

    #[test]
    fn only_long_replies_are_dropped_that_have_not_begun() {
        let (mut output, error) = (Output::default(), Bytes::from_static(b"-error\r\n"));
        let [begun, long, short, _, early] = burst(&mut output);
        [begun, long, early].into_iter().for_each(|ticket| _ = output.fill(ticket, reply(5000)));
        output.fill(short, reply(5));
        output.discard(1000);
        output.drop_long_replies(&error);
        assert_eq!(output.ready_bytes(), 4000 + error.len() + 5);
        assert_eq!(output.reply_bytes(), output.ready_bytes() + error.len());
    }
}
