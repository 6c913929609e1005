//! Values that name the write that made them, so that a record need not hold their bytes.

use serde::{Deserialize, Serialize};

const HEADER_BYTES: usize = 12;

/// What one write contributes to a value. Every byte follows from `id` and its position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Piece {
    pub id: u64,
    pub filler_bytes: u32,
}

/// A string: one piece that was set, and any that were appended.
pub type Text = Vec<Piece>;

impl Piece {
    pub fn length(self) -> usize {
        HEADER_BYTES + self.filler_bytes as usize
    }

    pub fn bytes(self) -> Vec<u8> {
        let filler = (0..u64::from(self.filler_bytes))
            .map(|position| ((self.id ^ position).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8);
        self.id.to_le_bytes().into_iter().chain(self.filler_bytes.to_le_bytes()).chain(filler).collect()
    }
}

pub fn encode(text: &[Piece]) -> Vec<u8> {
    text.iter().flat_map(|piece| piece.bytes()).collect()
}

/// `None` unless every byte is right.
pub fn decode(mut bytes: &[u8]) -> Option<Text> {
    let mut text = Text::new();
    while !bytes.is_empty() {
        let (id, rest) = bytes.split_first_chunk()?;
        let piece =
            Piece { id: u64::from_le_bytes(*id), filler_bytes: u32::from_le_bytes(*rest.first_chunk()?) };
        let (own, rest) = bytes.split_at_checked(piece.length())?;
        if own != piece.bytes() {
            return None;
        }
        text.push(piece);
        bytes = rest;
    }
    Some(text)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_changed_or_missing_byte_goes_unnoticed() {
        let text = vec![Piece { id: 77, filler_bytes: 40 }, Piece { id: 78, filler_bytes: 0 }];
        let bytes = encode(&text);
        assert_eq!(decode(&bytes).as_ref(), Some(&text));
        for position in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[position] ^= 1;
            assert_ne!(decode(&changed).as_ref(), Some(&text));
            assert_ne!(decode(&bytes[..position]).as_ref(), Some(&text));
        }
    }
}
