//! A sheet is the value of one of the hidden keys that hold a partition's receipts.
//!
//! ```text
//! | floor 8 | for each receipt: sender 8, number 8, first sent 8, kind 1, length 3, reply, refusal or place |
//! ```

use bytes::{Buf, BufMut, Bytes};

use super::Receipt;
use super::annex::Place;

pub const SHEETS: usize = 32;
pub const FLOOR_BYTES: usize = 8;
pub const HEAD_BYTES: usize = 28;

/// Set in a stored floor. Releases that do not know it see a floor that no repeat is above, which is as safe.
const HAS_LOST: u64 = 1 << 63;

const REPLY: u8 = 1;
const REFUSAL: u8 = 2;
/// With its place in the annex, if it has one. Releases that have no annex ignore that.
const NOT_HERE: u8 = 3;

pub type Key = [u8; 2];
/// A sender and a number.
pub type Id = (u64, u64);
/// With the time at which its write was first sent.
pub type Dated = (Id, u64, Written);
/// `None` deletes.
pub type Writes = Vec<(Key, Option<Bytes>)>;

/// Which receipts a partition may have lost.
#[derive(Clone, Copy, Default)]
pub struct Floor {
    /// Those of writes that were first sent before this.
    pub unix_ms: u64,
    /// S160: any, since a sheet has been damaged. No clock can tell which writes came after that, so it never ends.
    pub has_lost: bool,
}

/// What a sheet has of a receipt.
pub enum Written {
    Whole(Receipt),
    Annexed(Place),
}

pub fn key(sheet: usize) -> Key {
    [b'r', sheet as u8]
}

pub fn keys() -> impl Iterator<Item = Key> {
    (0..SHEETS).map(key)
}

fn kind_and_text(receipt: &Receipt) -> (u8, &[u8]) {
    match receipt {
        Receipt::Reply(reply) => (REPLY, reply),
        Receipt::Refusal(text) => (REFUSAL, text.as_bytes()),
        Receipt::Forgotten => (NOT_HERE, &[]),
    }
}

pub fn length_of(written: &Written) -> usize {
    HEAD_BYTES
        + match written {
            Written::Whole(receipt) => kind_and_text(receipt).1.len(),
            Written::Annexed(_) => Place::BYTES,
        }
}

pub fn begin(floor: Floor) -> Vec<u8> {
    (floor.unix_ms | if floor.has_lost { HAS_LOST } else { 0 }).to_le_bytes().into()
}

pub fn add(sheet: &mut Vec<u8>, (sender, number): Id, first_sent_ms: u64, written: &Written) {
    let mut encoded = Vec::new();
    let (kind, text) = match written {
        Written::Whole(receipt) => kind_and_text(receipt),
        Written::Annexed(place) => {
            place.encode(&mut encoded);
            (NOT_HERE, &encoded[..])
        }
    };
    [sender, number, first_sent_ms].into_iter().for_each(|field| sheet.put_u64_le(field));
    sheet.put_u32_le((text.len() as u32) << 8 | u32::from(kind));
    sheet.extend_from_slice(text);
}

/// Its floor, and its receipts.
pub fn decode(mut sheet: &[u8]) -> Option<(Floor, Vec<Dated>)> {
    let (floor, mut receipts) = (sheet.try_get_u64_le().ok()?, Vec::new());
    while !sheet.is_empty() {
        let mut head = sheet.split_off(..HEAD_BYTES)?;
        let (id, first_sent_ms) = ((head.get_u64_le(), head.get_u64_le()), head.get_u64_le());
        let kind = head.get_u8();
        let text = sheet.split_off(..head.get_uint_le(3) as usize)?;
        let receipt = match kind {
            REPLY => Written::Whole(Receipt::Reply(Bytes::copy_from_slice(text))),
            REFUSAL => Written::Whole(Receipt::Refusal(String::from_utf8(text.into()).ok()?)),
            NOT_HERE if text.is_empty() => Written::Whole(Receipt::Forgotten),
            NOT_HERE => Written::Annexed(Place::decode(text)?),
            _ => return None,
        };
        receipts.push((id, first_sent_ms, receipt));
    }
    Some((Floor { unix_ms: floor & !HAS_LOST, has_lost: floor & HAS_LOST != 0 }, receipts))
}
