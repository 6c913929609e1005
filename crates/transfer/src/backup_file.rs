//! The backup file. Integers are little-endian.
//!
//! ```text
//! file:    "TENUREBK" | version: u32 = 2 | block... | an empty block
//! block:   length: u32 | record... | checksum: u64
//! record:  kind: u8 | deadline in Unix ms, or 0: u64 | key length: u32 | value length: u32 | key | value
//! ```
//!
//! A long value takes several records in a row, of which all but the last have [`CONTINUES`] in their kind.
//!
//! A checksum is the CRC-64/NVME of everything before it in the file but the other checksums, so a block that
//! is changed, lost, repeated or moved is noticed, and the empty block shows that the file is whole.

use std::io::{self, Read, Write};

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, BufMut, Bytes};
use crc_fast::{CrcAlgorithm, Digest};

use crate::record::Record;
use crate::spill;

const MAGIC: &[u8; 8] = b"TENUREBK";
const VERSION: u32 = 2;
const CONTINUES: u8 = 0x80;
const PIECE_BYTES: usize = 4 << 20;
/// A block is closed once it reaches this size, and is restored as one batch.
const FULL_BLOCK_BYTES: usize = 256 * 1024;
/// Above a full block plus the largest request. A damaged length can make the reader allocate no more.
const MAX_BLOCK_BYTES: usize = 32 * 1024 * 1024;

pub(crate) struct Writer<W> {
    file: W,
    digest: Digest,
    block: Vec<u8>,
}

impl<W: Write> Writer<W> {
    pub fn new(mut file: W) -> io::Result<Writer<W>> {
        let header = [&MAGIC[..], &VERSION.to_le_bytes()].concat();
        file.write_all(&header)?;
        let mut digest = Digest::new(CrcAlgorithm::Crc64Nvme);
        digest.update(&header);
        Ok(Writer { file, digest, block: vec![0; 4] })
    }

    /// A batch shares no block with another, so that it is restored to one partition in one round trip.
    pub fn write(&mut self, records: &[Record]) -> io::Result<()> {
        for (index, record) in records.iter().enumerate() {
            let mut value = &record.value[..];
            while value.len() > PIECE_BYTES {
                self.put(record, CONTINUES, value.split_off(..PIECE_BYTES).expect("it is longer"));
                self.close_block()?;
            }
            self.put(record, 0, value);
            if self.block.len() >= FULL_BLOCK_BYTES || index + 1 == records.len() {
                self.close_block()?;
            }
        }
        Ok(())
    }

    fn put(&mut self, record: &Record, flags: u8, piece: &[u8]) {
        self.block.put_u8(record.kind | flags);
        self.block.put_u64_le(record.deadline_ms);
        self.block.put_u32_le(record.key.len() as u32);
        self.block.put_u32_le(piece.len() as u32);
        self.block.put_slice(&record.key);
        self.block.put_slice(piece);
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.close_block()?;
        Ok(self.file)
    }

    fn close_block(&mut self) -> io::Result<()> {
        let length = self.block.len() as u32 - 4;
        self.block[..4].copy_from_slice(&length.to_le_bytes());
        self.digest.update(&self.block);
        self.block.put_u64_le(self.digest.finalize());
        self.file.write_all(&self.block)?;
        self.block.truncate(4);
        Ok(())
    }
}

/// Yields each block's records once its checksum is right. Not to be asked again after an error or the end.
pub(crate) struct Reader<R> {
    file: R,
    digest: Digest,
    offset: usize,
}

impl<R: Read> Reader<R> {
    pub fn new(file: R) -> Result<Reader<R>> {
        let mut reader = Reader { file, digest: Digest::new(CrcAlgorithm::Crc64Nvme), offset: 0 };
        let mut header = reader.read_bytes(12)?;
        reader.digest.update(&header);
        ensure!(header.split_to(8) == MAGIC[..], "it is not a Tenure backup");
        let version = header.get_u32_le();
        ensure!(
            (1..=VERSION).contains(&version),
            "it has format {version}, and this release reads up to format {VERSION}"
        );
        Ok(reader)
    }

    /// The next block's records, and those of the blocks that its last value goes on in.
    fn batch(&mut self) -> Result<Option<Vec<Record>>> {
        let Some(mut records) = self.block()? else { return Ok(None) };
        let mut begun = None;
        while let Some(piece) = records.pop_if(|last| last.kind & CONTINUES != 0) {
            begun.get_or_insert_with(spill::create).write_all(&piece.value).with_context(spill::no_room)?;
            let mut more = self.block()?.unwrap_or_default();
            let next = more.first_mut().filter(|next| next.key == piece.key);
            let next = next.with_context(|| format!("a value breaks off before byte {}", self.offset))?;
            if let Some(mut whole) = begun.take_if(|_| next.kind & CONTINUES == 0) {
                next.value = whole
                    .write_all(&next.value)
                    .and_then(|()| spill::contents(whole))
                    .with_context(spill::no_room)?;
            }
            records.append(&mut more);
        }
        Ok(Some(records))
    }

    fn block(&mut self) -> Result<Option<Vec<Record>>> {
        let start = self.offset;
        let damaged = || format!("it is damaged in the block at byte {start}");
        let mut header = self.read_bytes(4)?;
        self.digest.update(&header);
        let length = header.get_u32_le() as usize;
        ensure!(length <= MAX_BLOCK_BYTES, damaged());
        let mut block = self.read_bytes(length + 8)?;
        let checksum = block.split_off(length).get_u64_le();
        self.digest.update(&block);
        ensure!(checksum == self.digest.finalize(), damaged());
        if length == 0 {
            ensure!(self.file.read(&mut [0])? == 0, "it has extra bytes after byte {}", self.offset);
            return Ok(None);
        }
        let mut records = Vec::new();
        while !block.is_empty() {
            records.push(take_record(&mut block).with_context(damaged)?);
        }
        Ok(Some(records))
    }

    fn read_bytes(&mut self, length: usize) -> Result<Bytes> {
        let mut bytes = Vec::with_capacity(length);
        self.offset += self.file.by_ref().take(length as u64).read_to_end(&mut bytes)?;
        if bytes.len() < length {
            bail!("it is cut short at byte {}", self.offset);
        }
        Ok(bytes.into())
    }
}

impl<R: Read> Iterator for Reader<R> {
    type Item = Result<Vec<Record>>;

    fn next(&mut self) -> Option<Self::Item> {
        self.batch().transpose()
    }
}

fn take_record(block: &mut Bytes) -> Option<Record> {
    let (kind, deadline_ms) = (block.try_get_u8().ok()?, block.try_get_u64_le().ok()?);
    let (key, value) = (block.try_get_u32_le().ok()? as usize, block.try_get_u32_le().ok()? as usize);
    (key + value <= block.len()).then(|| Record {
        kind,
        deadline_ms,
        key: block.split_to(key),
        value: block.split_to(value),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(key: &'static str, value: impl Into<Bytes>) -> Record {
        Record { key: key.into(), kind: 0, deadline_ms: 7, value: value.into() }
    }

    fn write(batches: &[&[Record]]) -> Vec<u8> {
        let mut writer = Writer::new(Vec::new()).unwrap();
        batches.iter().for_each(|batch| writer.write(batch).unwrap());
        writer.finish().unwrap()
    }

    fn read(file: &[u8]) -> Result<Vec<Record>> {
        Ok(Reader::new(file)?.collect::<Result<Vec<_>>>()?.concat())
    }

    #[test]
    fn records_come_back() {
        let records = [record("", ""), record("large", vec![1; 3 * FULL_BLOCK_BYTES]), record("last", "x")];
        assert_eq!(read(&write(&[&records[..1], &[], &records[1..]])).unwrap(), records);
        assert_eq!(read(&write(&[])).unwrap(), []);
    }

    #[test]
    fn values_longer_than_a_block_come_back() {
        let long = |length: usize| Vec::from_iter((0..length).map(|at| (at / 1000) as u8));
        let records = [
            record("a", "x"),
            record("b", long(MAX_BLOCK_BYTES + 1)),
            record("b", long(PIECE_BYTES + 9)),
            record("c", long(2 * PIECE_BYTES)),
        ];
        assert!(read(&write(&[&records])).unwrap() == records);
    }

    #[test]
    fn every_cut_flip_and_reordering_is_refused() {
        let file = write(&[&[record("a", "1")], &[record("b", "2")]]);
        for position in 0..file.len() {
            assert!(read(&file[..position]).is_err(), "cut at {position}");
            for bit in 0..8 {
                let mut flipped = file.clone();
                flipped[position] ^= 1 << bit;
                assert!(read(&flipped).is_err(), "bit {bit} of byte {position}");
            }
        }
        let (header, first, second, end) = (&file[..12], &file[12..43], &file[43..74], &file[74..]);
        for parts in [[header, second, first, end], [header, second, end, b""], [&file, b"x", b"", b""]] {
            assert!(read(&parts.concat()).is_err());
        }
    }

    #[test]
    fn a_file_of_format_1_stays_readable() {
        let file = b"TENUREBK\x01\0\0\0\
            \x13\0\0\0\0\x07\0\0\0\0\0\0\0\x01\0\0\0\x01\0\0\0a1n\xdeV\xbf\xd2BP\xa2\
            \0\0\0\0O\x7e7\x28\x8c\x90\x13L";
        assert_eq!(read(file).unwrap(), [record("a", "1")]);
    }
}
