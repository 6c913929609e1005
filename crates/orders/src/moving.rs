//! What a receiver asks its giver, on a **line**: a connection that a [handshake](crate::handshake) opens for moves alone, so
//! that no request waits behind a briefing. Either end may close it at any time, and the move then goes through the pool.
//!
//! ```text
//! question   length u32 | kind u8 | id u32 | partition u16 | for a briefing: share f32, most bytes u32
//! answer     length u32 | 0 | id u32 | a briefing, or nothing
//! ```

use bytes::{Buf, BufMut, Bytes, BytesMut};

use crate::PartitionId;
use crate::wire::{Malformed, put_message};

/// The first that has lines.
pub const VERSION: u16 = 7;

#[derive(Clone, Copy)]
pub enum Question {
    /// With this share of the index pages, and this many bytes of them at most.
    Briefing { share: f32, most_bytes: u32 },
    /// An offer is on its way to the seats. It is answered when the giver has stopped.
    Offered,
}

impl Question {
    pub const MOST_BYTES: usize = 15;

    pub fn put(self, id: u32, partition: PartitionId, output: &mut BytesMut) {
        put_message(output, 0, |output| {
            output.put_u32_le(id);
            output.put_u16_le(partition);
            let Question::Briefing { share, most_bytes } = self else { return 1 };
            output.put_f32_le(share);
            output.put_u32_le(most_bytes);
            0
        });
    }

    pub fn take(mut body: BytesMut) -> Result<(u32, PartitionId, Question), Malformed> {
        let (kind, id, partition) = (body.try_get_u8()?, body.try_get_u32_le()?, body.try_get_u16_le()?);
        let question = match kind {
            0 => Question::Briefing { share: body.try_get_f32_le()?, most_bytes: body.try_get_u32_le()? },
            1 => Question::Offered,
            _ => return Err(Malformed),
        };
        Ok((id, partition, question))
    }
}

pub fn put_answer(id: u32, answer: &[u8], output: &mut BytesMut) {
    put_message(output, 0, |output| {
        output.put_u32_le(id);
        output.put_slice(answer);
        0
    });
}

pub fn take_answer(mut body: BytesMut) -> Result<(u32, Bytes), Malformed> {
    body.try_get_u8()?;
    Ok((body.try_get_u32_le()?, body.freeze()))
}
