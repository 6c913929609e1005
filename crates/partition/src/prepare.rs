//! Laying out a new memory node's segments, reserve and roots.

use bytes::Bytes;
use tenure_pool::{Lane, MemberId, Pool};

use crate::Error;
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::format::place::Segment;
use crate::format::reserve::encode_list;
use crate::format::root::{LogPosition, OFFER_AT, Root, encode_offer};
use crate::space::{Claimant, quota};

const VERBS_AT_ONCE: usize = 4096;

/// Every change is a CAS from zeros, so running this again, or twice at once, harms nothing.
pub async fn format_member(pool: &Pool, member: MemberId) -> Result<(), Error> {
    let homed = pool.homed_on(member);
    let (logs, quota) = (homed.len() as u32, quota(pool, member));
    let reserved = logs..logs + quota.total as u32;
    let first_bytes = |index: u32| match homed.get(index as usize) {
        Some(&partition) => Claimant { partition, epoch: 0 }.first_bytes(member, index).0.to_vec(),
        None if reserved.contains(&index) => Header::fresh(State::Reserved).encode(member, index).to_vec(),
        None => Header::fresh(State::Free).encode(member, index).to_vec(),
    };
    let headers = (0..pool.segment_count(member))
        .map(|index| (pool.segment_address(member, index), first_bytes(index)));
    fill_if_zero(pool, member, headers).await?;

    let mut words =
        vec![(pool.reserve_address(member), encode_list(&Vec::from_iter(reserved), quota, member))];
    for (&partition, index) in homed.iter().zip(0..) {
        // An earlier run may have written the header. If it has been damaged since, there is a root already.
        let bytes =
            pool.read(member, Lane::Bulk, pool.segment_address(member, index), HEADER_BYTES as u32).await?;
        let Some(header) = Header::decode(&bytes, member, index) else { continue };
        let segment = Segment { member, index, generation: header.generation() };
        let root = Root::first(LogPosition { segment, offset: HEADER_BYTES as u32 });
        words.push((pool.root_address(partition), root.encode(partition).to_vec()));
        words.push((
            pool.root_address(partition) + OFFER_AT as u64,
            encode_offer(root.claim, partition).to_vec(),
        ));
    }
    fill_if_zero(pool, member, words.into_iter()).await
}

async fn fill_if_zero(
    pool: &Pool,
    member: MemberId,
    mut words: impl Iterator<Item = (u64, Vec<u8>)>,
) -> Result<(), Error> {
    let link = pool.link(member, Lane::Bulk).await?;
    loop {
        let send =
            |(address, bytes): (u64, Vec<u8>)| link.cas(address, bytes.len() as u32, &[], Bytes::from(bytes));
        let sent: Vec<_> = words.by_ref().take(VERBS_AT_ONCE).map(send).collect();
        if sent.is_empty() {
            return Ok(());
        }
        for reply in sent {
            reply.await.map_err(|_| Error::TimedOut("a connection to the memory node that lasts"))?;
        }
    }
}
