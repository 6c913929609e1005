//! Reading segment headers. An invalid one comes back as `None`.

use futures_util::future::try_join_all;
use tenure_pool::{Lane, MemberId, Pool};
use tenure_verbs::Link;

use super::Space;
use crate::Error;
use crate::format::header::{HEADER_BYTES, Header, State};
use crate::segments::Segments;

const HEADERS_AT_ONCE: usize = 1024;

impl Space {
    /// Also returns the one link that they were read on, since a free must go on over that link (S9).
    pub(super) async fn read_headers(
        &self,
        member: MemberId,
        indices: &[u32],
    ) -> Option<(Link, Vec<Option<Header>>)> {
        let pool = &self.segments.pool;
        let link = pool.link(member, Lane::Request).await.ok()?;
        let read = |&index: &u32| link.read(pool.segment_address(member, index), HEADER_BYTES as u32);
        let reads: Vec<_> = indices.iter().map(read).collect();
        let mut headers = Vec::with_capacity(indices.len());
        for (&index, read) in indices.iter().zip(reads) {
            headers.push(Header::read(pool, &read.await.ok()?, member, index));
        }
        Some((link, headers))
    }
}

/// An estimate, from up to a thousand headers, of the segments that are neither free nor reserved.
pub async fn used_segments(pool: &Pool, member: MemberId) -> Result<u32, Error> {
    let read = async |_: &_| {
        let total = pool.segment_count(member);
        let indices = (0..total).step_by((total as usize).div_ceil(HEADERS_AT_ONCE));
        read_in_bulk(&Segments::new(pool.clone()), member, indices).await
    };
    let (headers, total) = (pool.unless_reads_hang(member, read).await?, pool.segment_count(member));
    let unused = |header: &Header| matches!(header.state, State::Free | State::Reserved);
    let used = headers.len() - headers.iter().flatten().filter(|header| unused(header)).count();
    Ok((used as u64 * u64::from(total) / headers.len() as u64) as u32)
}

pub(crate) async fn all_headers(segments: &Segments, member: MemberId) -> Result<Vec<Option<Header>>, Error> {
    let read = async |_: &_| read_in_bulk(segments, member, 0..segments.pool.segment_count(member)).await;
    segments.pool.unless_reads_hang(member, read).await
}

/// For an operator's commands: out of the way of requests, and over as many connections as it takes.
async fn read_in_bulk(
    segments: &Segments,
    member: MemberId,
    indices: impl Iterator<Item = u32>,
) -> Result<Vec<Option<Header>>, Error> {
    let (pool, indices) = (&segments.pool, Vec::from_iter(indices));
    let read = async |&index: &u32| {
        let bytes =
            pool.read(member, Lane::Bulk, pool.segment_address(member, index), HEADER_BYTES as u32).await;
        bytes.map(|bytes| Header::read(pool, &bytes, member, index))
    };
    let mut headers = Vec::with_capacity(indices.len());
    for indices in indices.chunks(HEADERS_AT_ONCE) {
        headers.extend(try_join_all(indices.iter().map(read)).await?);
    }
    Ok(headers)
}
