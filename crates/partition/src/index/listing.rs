//! Listing a partition's keys in the order of their hashes, which no move or checkpoint disturbs.

use bytes::Bytes;

use crate::format::place::Location;
use crate::format::record::{Kind, Record};
use crate::{Error, Partition};

pub struct Listed {
    pub key: Bytes,
    pub kind: u8,
    /// It may have passed.
    pub deadline_ms: Option<u64>,
}

impl Partition {
    /// About `count` keys whose hashes are at least `from_hash`, and the hash to go on from, if any.
    pub async fn list(&self, from_hash: u32, count: usize) -> Result<(Vec<Listed>, Option<u32>), Error> {
        self.despite_cleaning(async || {
            let (candidates, next_hash) = self.candidates_from(from_hash, count.max(1)).await?;
            let locations: Vec<_> = candidates.iter().map(|&(_, location)| location).collect();
            let mut heads = locations.iter().zip(self.segments().read_heads(self.id, &locations).await?);
            let mut listed = Vec::new();
            for same_hash in candidates.chunk_by(|left, right| left.0 == right.0) {
                let mut seen: Vec<Bytes> = Vec::new();
                for (location, bytes) in heads.by_ref().take(same_hash.len()) {
                    let invalid =
                        || Error::damaged(self.id, format_args!("its record at {location} is invalid"));
                    let head =
                        Record::decode_indexed(&bytes, location.place(self.id)).ok_or_else(invalid)?.head;
                    if !seen.iter().any(|key| key == head.key) {
                        let key = Bytes::copy_from_slice(head.key);
                        seen.push(key.clone());
                        if head.kind == Kind::Value {
                            listed.push(Listed { key, kind: head.value_kind, deadline_ms: head.deadline_ms });
                        }
                    }
                }
            }
            Ok((listed, next_hash))
        })
        .await
    }

    /// Records by hash, then newest first.
    async fn candidates_from(
        &self,
        from_hash: u32,
        count: usize,
    ) -> Result<(Vec<(u32, Location)>, Option<u32>), Error> {
        let (mut candidates, checkpoint) = {
            let (index, log) = (self.index.borrow(), self.log.borrow());
            let tail = index.tail.iter().map(|newest| (newest.hash, newest.pointers[0]));
            let inherited =
                index.inherited.all().iter().map(|&(slot, listing)| (listing.hash(), listing.pointer(slot)));
            let logged = tail.chain(inherited).filter(|&(hash, _)| hash >= from_hash);
            let logged: Vec<_> = logged.map(|(hash, pointer)| (hash, log.chain.locate(pointer))).collect();
            (logged, index.checkpoint.clone())
        };
        let (pages, first) = (&checkpoint.manifest.pages, checkpoint.page_of(from_hash).unwrap_or(0));
        let end = pages.len().min(first + 2 + count / 128);
        let mut next_hash = pages.get(end).map(|page| page.first_hash);
        let entries = checkpoint.entries(self.segments(), first..end).await?;
        let paged = entries.iter().filter(|entry| entry.hash >= from_hash);
        candidates.extend(paged.map(|entry| (entry.hash, checkpoint.locate(entry.pointer))));
        candidates.sort_by_key(|&(hash, _)| hash);
        if let Some(&(last, _)) = candidates.get(count - 1) {
            let beyond = candidates.iter().map(|&(hash, _)| hash).find(|&hash| hash > last);
            next_hash = next_hash.into_iter().chain(beyond).min();
        }
        candidates.retain(|&(hash, _)| next_hash.is_none_or(|next_hash| hash < next_hash));
        Ok((candidates, next_hash))
    }
}
