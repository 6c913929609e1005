//! The archive's small objects. Each is `"TENUREAR" | version: u32 | its fields, in postcard | CRC-64/NVME of all that`.
//!
//! The order of fields and variants, here and in [`crate::pack`], is the stored format.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use crc_fast::CrcAlgorithm;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Coverage, Second};

const MAGIC: &[u8; 8] = b"TENUREAR";
const VERSION: u32 = 1;
const DAMAGED: &str = "it is damaged";

/// Written once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Identity {
    /// Random. Every commit repeats it.
    pub id: u64,
    pub pool: String,
    pub generation: u64,
    pub partitions: u16,
}

/// About a second of the history. The archive is a chain of these.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Commit {
    pub(crate) archive: u64,
    pub number: u64,
    /// H9: earlier ones may have been deleted.
    pub first: u64,
    pub keep_seconds: u64,
    pub coverage: Coverage,
    /// How many there have been.
    pub all_gaps: u64,
    /// The last commit that has every partition's place.
    pub(crate) whole_at: u64,
    /// No base so far is for a later second than this, and none that is in use began before `replay_from`.
    pub(crate) newest_base: Second,
    pub(crate) replay_from: u64,
    pub(crate) packs: Vec<Pack>,
    /// Those that have changed, with their partitions. They are in the first pack.
    pub(crate) places: Option<Extent>,
    /// Those that are whole with this commit.
    pub(crate) bases: Vec<(u16, Base)>,
    /// Each partition whose stretch has ended, and the last second that the stretch covers.
    pub(crate) gaps: Vec<(u16, Second)>,
    #[serde(skip)]
    pub(crate) sequel: Sequel,
    /// Of the stored object.
    #[serde(skip)]
    pub(crate) checksum: u64,
}

/// It follows a commit's other fields. 0.5.0 writes none, and reads past it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Sequel {
    /// H32: the checksum of the commit before.
    pub previous: Option<u64>,
    /// H33: the last few times that the cluster's time leapt ahead, or may have.
    pub leaps: Vec<Leap>,
    /// H37: the first and last number of each run of commits that is given up, since one of its objects is lost.
    pub void: Vec<(u64, u64)>,
    pub sweeps: u64,
    /// H37: there has been no sweep since the last void commits, so those may have had later batches than any since.
    pub is_behind_void: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Leap {
    pub from: Second,
    pub to: Second,
    /// One archiver was told both times. Otherwise the seconds between may only have gone unheard.
    pub is_sure: bool,
}

impl Commit {
    /// Whether the commit of that number has been given up, as of this one.
    pub(crate) fn is_void(&self, number: u64) -> bool {
        self.sequel.void.iter().any(|&(first, last)| (first..=last).contains(&number))
    }

    /// From `first` to this one, without the void.
    pub(crate) fn numbers_from(&self, first: u64) -> Vec<u64> {
        (first..=self.number).filter(|&number| !self.is_void(number)).collect()
    }

    /// It rises once every log has been read to its end, by questions that were asked since the commit in which it last
    /// rose was sealed. An archiver of 0.5.0 sets it back to 0.
    pub fn sweeps(&self) -> u64 {
        self.sequel.sweeps
    }

    pub(crate) fn encode(&self) -> Bytes {
        encode(&(self, &self.sequel))
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Commit> {
        let (commit, rest) = postcard::take_from_bytes(fields_of(bytes)?).context(DAMAGED)?;
        let sequel = if rest.is_empty() { Ok(Sequel::default()) } else { postcard::from_bytes(rest) };
        Ok(Commit {
            sequel: sequel.context(DAMAGED)?,
            checksum: checksum(&bytes[..bytes.len() - 8]),
            ..commit
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Pack {
    /// Random, since several archivers may make packs for one commit.
    pub id: u64,
    pub index: Extent,
    /// The least and greatest of its batches. `None` if it has portions of bases instead.
    pub seconds: Option<(Second, Second)>,
}

/// One zstd frame in a pack.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub offset: u64,
    pub length: u64,
    pub plain_length: u64,
    /// Of the frame.
    pub checksum: u64,
}

/// How far the archive has come in one partition.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Place {
    /// Empty if the stretch has yet to begin.
    pub cursor: Vec<u8>,
    /// The number of gaps so far. Within one stretch no batch is missing.
    pub stretch: u32,
    /// H6: no batch so far has a greater second, and no later one will have a smaller.
    pub(crate) floor: Second,
    /// The last batch had no time, so it may belong to any second from the floor on.
    pub(crate) is_untimed: bool,
    /// While this stretch has no base: the last second that an earlier one covers.
    pub(crate) lost_after: Option<Second>,
    /// The newest, perhaps of an earlier stretch.
    pub(crate) base: Option<Base>,
}

/// A partition at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Base {
    pub id: u64,
    pub stretch: u32,
    /// Its portions, and the batches after its instant, are in this commit or later ones.
    pub begun: u64,
    /// H7: every batch that it includes has an earlier second.
    pub from: Second,
}

pub(crate) fn checksum(bytes: &[u8]) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Nvme, bytes)
}

pub(crate) fn append(bytes: &mut Vec<u8>, fields: &impl Serialize) {
    *bytes = postcard::to_extend(fields, std::mem::take(bytes)).expect("a vector takes anything");
}

pub(crate) fn encode(fields: &impl Serialize) -> Bytes {
    let mut bytes = [&MAGIC[..], &VERSION.to_le_bytes()].concat();
    append(&mut bytes, fields);
    bytes.extend(checksum(&bytes).to_le_bytes());
    bytes.into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    postcard::from_bytes(fields_of(bytes)?).context(DAMAGED)
}

fn fields_of(bytes: &[u8]) -> Result<&[u8]> {
    let whole = bytes.split_last_chunk().filter(|(rest, sum)| checksum(rest) == u64::from_le_bytes(**sum));
    let parts = whole.and_then(|(rest, _)| rest.strip_prefix(MAGIC)?.split_first_chunk());
    let (version, fields) = parts.context(DAMAGED)?;
    let version = u32::from_le_bytes(*version);
    ensure!(version == VERSION, "it has format {version}, and this release reads format {VERSION}");
    Ok(fields)
}
