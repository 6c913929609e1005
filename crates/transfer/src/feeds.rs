//! Hearing which keys of a cluster change, with `TENURE.FEED`.

use std::collections::HashSet;

use anyhow::{Result, bail};
use bytes::{Buf, Bytes};
use tenure_resp::Value;

use crate::cluster::Cluster;
use crate::connection::printable;

const ASKED_AT_ONCE: usize = 512;

struct Feed {
    slot: u16,
    id: i64,
    position: i64,
    /// The start of a key that goes on in the next page.
    rest: Vec<u8>,
}

/// One for each partition.
pub(crate) struct Feeds {
    cluster: Cluster,
    feeds: Vec<Feed>,
}

impl Feeds {
    pub fn begin(mut cluster: Cluster) -> Result<Feeds> {
        let feeds =
            cluster.partitions()?.into_iter().map(|slot| Feed { slot, id: 0, position: 0, rest: Vec::new() });
        let mut feeds = Feeds { feeds: feeds.collect(), cluster };
        feeds.changed_keys().map(|_| feeds)
    }

    /// Among them is the key of each write that was acknowledged before this call, unless an earlier call gave it.
    pub fn changed_keys(&mut self) -> Result<HashSet<Bytes>> {
        let (mut keys, mut unfinished) = (HashSet::new(), Vec::from_iter(&mut self.feeds));
        while !unfinished.is_empty() {
            let asked = unfinished.split_off(unfinished.len().saturating_sub(ASKED_AT_ONCE));
            let slots = Vec::from_iter(asked.iter().map(|feed| feed.slot));
            let replies = self.cluster.pipeline(&slots, |index, connection| {
                let Feed { slot, id, position, .. } = &*asked[index];
                connection.queue(&["TENURE.FEED", &slot.to_string(), &id.to_string(), &position.to_string()]);
            })?;
            for (feed, reply) in asked.into_iter().zip(replies) {
                if !feed.take(&reply, &mut keys)? {
                    unfinished.push(feed);
                }
            }
        }
        Ok(keys)
    }
}

impl Feed {
    /// Returns whether that page was the last.
    fn take(&mut self, reply: &Value, keys: &mut HashSet<Bytes>) -> Result<bool> {
        let slot = self.slot;
        let (is_last, bytes) = match (reply, reply.as_array()) {
            (
                _,
                Some(
                    [
                        Value::Integer(id),
                        Value::Integer(position),
                        Value::Integer(is_last),
                        Value::Bulk(bytes),
                    ],
                ),
            ) => {
                (self.id, self.position) = (*id, *position);
                (*is_last == 1, [&self.rest, &bytes[..]].concat())
            }
            (Value::Null, _) => bail!(
                "some changes of the partition of slot {slot} are no longer known: the export fell too far behind, or the pool was full"
            ),
            (Value::Error(text), _) => {
                bail!("cannot follow the partition of slot {slot}: {}", printable(text))
            }
            _ => bail!("the reply to TENURE.FEED is malformed"),
        };
        let mut rest = &bytes[..];
        while let Some((key, after)) = split_key(rest) {
            keys.insert(Bytes::copy_from_slice(key));
            rest = after;
        }
        self.rest = rest.to_vec();
        Ok(is_last)
    }
}

fn split_key(mut bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let length = bytes.try_get_u16_le().ok()?;
    bytes.split_at_checked(length.into())
}
