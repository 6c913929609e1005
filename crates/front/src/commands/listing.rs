//! `KEYS` and `RANDOMKEY`, which scan on the client's behalf.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tenure_commands::{Call, Pattern};
use tenure_host::{now, random_below};
use tenure_orders::PartitionId;

use super::common::{Replied, encode};
use super::gathering::{Room, gather};
use super::keyspace::another_lists;
use super::keyspace::tagged::partitions_matching;
use super::pages::{Position, View, partitions_of, read_page};
use crate::client::Connection;
use crate::state::Front;

const PARTITIONS_AT_ONCE: usize = 8;
const PAGE_KEYS: u32 = 1000;
const MOST_BYTES: usize = 8 << 20;
const LONGEST_TIME: Duration = Duration::from_secs(5);
/// Taking the first key after a random hash would favour those that follow wide gaps.
const CANDIDATES: u32 = 16;

/// `KEYS`: a whole `SCAN`, so a node lists all keys or none.
pub async fn keys(front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    gather(front, async |room| keys_in(room, front, connection, call).await).await
}

async fn keys_in(room: &Room<'_>, front: &Rc<Front>, connection: &Connection, call: &Call) -> Replied {
    room.expect(MOST_BYTES);
    let text = call.request().argument(1);
    let pattern = Pattern::new(text).map_err(|error| front.encode_error(error))?;
    if another_lists(front, connection, text).await? {
        return Ok(encode(front, connection, |reply| reply.array(0)));
    }
    let pages_of = |partition| {
        Box::pin(stream::try_unfold(Some(0), move |hash| async move {
            let Some(hash) = hash else { return Ok::<_, Bytes>(None) };
            let page = read_page(front, Position { partition, hash }, PAGE_KEYS, None).await?;
            Ok(Some((page.keys, page.next_hash)))
        }))
    };
    let view = &View::of(connection);
    let partitions = partitions_matching(front, view.database, text, 0);
    let mut pages = stream::iter(partitions).flat_map_unordered(PARTITIONS_AT_ONCE, pages_of);
    let (began, mut keys, mut bytes) = (now(), Vec::new(), 0);
    while let Some(page) = pages.try_next().await? {
        for key in view.names_of(front, &page).await.into_iter().filter(|key| pattern.matches(key)) {
            bytes += size_of::<Box<[u8]>>() + key.len();
            // A copy, or it would keep its whole page.
            keys.push(Box::<[u8]>::from(&key[..]));
        }
        if bytes > MOST_BYTES || now() - began > LONGEST_TIME {
            let (mib, seconds) = (MOST_BYTES >> 20, LONGEST_TIME.as_secs());
            return Err(front.encode_error(format_args!(
                "ERR KEYS is over its limit of {mib} MiB or {seconds} s; use SCAN"
            )));
        }
        room.add(bytes - room.seen_bytes())?;
    }
    if !keys.is_empty() {
        front.sweepers.note_page(connection);
    }
    Ok(encode(front, connection, |reply| {
        reply.array(keys.len());
        keys.iter().for_each(|key| reply.bulk(key));
    }))
}

/// `RANDOMKEY`, from the whole cluster. It goes round the partitions from a random one.
pub async fn random_key(front: &Rc<Front>, connection: &Connection, _: &Call) -> Replied {
    let first = random_below(front.layout.partitions.into()) as PartitionId;
    let view = &View::of(connection);
    let partitions = partitions_of(front, view.database, first)
        .chain(partitions_of(front, view.database, 0).take_while(|&it| it < first));
    let mut tries = stream::iter(partitions)
        .map(|partition| any_key(front, view, partition))
        .buffered(PARTITIONS_AT_ONCE);
    while let Some(key) = tries.try_next().await? {
        if let Some(key) = key {
            front.sweepers.note_page(connection);
            return Ok(encode(front, connection, |reply| reply.bulk(&key)));
        }
    }
    Ok(encode(front, connection, |reply| reply.null()))
}

/// None only if the partition has none.
async fn any_key(front: &Rc<Front>, view: &View, partition: PartitionId) -> Result<Option<Bytes>, Bytes> {
    for start in [random_below(1 << u32::BITS) as u32, 0] {
        let (mut next_hash, mut count) = (Some(start), CANDIDATES);
        while let Some(hash) = next_hash {
            let page = read_page(front, Position { partition, hash }, count, None).await?;
            let keys = view.names_of(front, &page.keys).await;
            if !keys.is_empty() {
                // A copy, or it would keep its whole page.
                return Ok(Some(Bytes::copy_from_slice(&keys[random_below(keys.len() as u64) as usize])));
            }
            (next_hash, count) = (page.next_hash, PAGE_KEYS);
        }
    }
    Ok(None)
}
