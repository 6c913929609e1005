//! `TENURE.CHANGES`, and the form in which it and `TENURE.SNAPSHOT` give what is stored.

use bytes::{Bytes, BytesMut};
use tenure_collections::PageId;
use tenure_orders::{Answer, Following, PartitionId};
use tenure_resp::{Protocol, Reply};
use tenure_store::{BadCursor, Change, Changed, Changes, ChangesPage, Reading, ScanError, Value};

use crate::listing::NO_ROOM_FOR_PAGE;
use crate::owner::{Neighbour, Owner};

/// A page has room for a first batch of this many bytes more than were asked for. A longer one is read again.
const USUAL_BATCH_BYTES: usize = 128 << 10;
/// A longer one fits no reply, and is a gap.
const LONGEST_BATCH_BYTES: usize = 64 << 20;
/// Besides its key and value.
const CHANGE_BYTES: usize = 64;

impl<N: Neighbour> Owner<N> {
    pub(crate) async fn list_changes(
        &self,
        partition: PartitionId,
        asked: &Following,
    ) -> Result<Answer, ScanError> {
        let Following { reader, cursor, kept, bytes } = asked.clone();
        let mut reading = Reading { reader, cursor, kept, bytes: bytes as usize, most_bytes: 0 };
        for most_bytes in [reading.bytes + USUAL_BATCH_BYTES, LONGEST_BATCH_BYTES] {
            let Some(_room) = self.room_for_page(most_bytes).await else {
                return Ok(Answer::Refused(NO_ROOM_FOR_PAGE));
            };
            reading.most_bytes = most_bytes;
            match self.store.read_changes(partition, &reading).await? {
                (Changes::Page(page), unix_ms) => {
                    return Ok(Answer::Reply(self.encode_changes(page, unix_ms).await));
                }
                (Changes::Refused(bad), _) => return Ok(refusal_of(bad)),
                (Changes::Gap, _) => break,
                (Changes::TooLong, _) => {}
            }
        }
        Ok(Answer::Reply(self.scratch.encode(Protocol::Resp2, |reply| reply.null())))
    }

    /// S92: in as many turns as it takes.
    async fn encode_changes(
        &self,
        ChangesPage { batches, cursor, is_last }: ChangesPage,
        unix_ms: u64,
    ) -> Bytes {
        let length = |Change { of, value }: &Change| {
            let key_bytes = if let Changed::Key(key) = of { key.len() } else { 0 };
            CHANGE_BYTES + key_bytes + value.as_ref().map_or(0, |value| value.bytes.len())
        };
        let changes = batches.iter().flat_map(|batch| &batch.changes);
        let mut output =
            BytesMut::with_capacity(CHANGE_BYTES + cursor.len() + changes.map(length).sum::<usize>());
        let mut put = |write: &dyn Fn(&mut Reply<'_>)| write(&mut Reply::new(&mut output, Protocol::Resp2));
        put(&|reply| {
            reply.array(3);
            reply.bulk(&cursor);
            reply.integer(if is_last { unix_ms.cast_signed() } else { -1 });
            reply.array(batches.len());
        });
        for batch in batches {
            put(&|reply| {
                reply.array(2);
                reply.integer(batch.unix_second.map_or(-1, i64::from));
                reply.array(batch.changes.len());
            });
            for Change { of, value } in batch.changes {
                if self.encoding.is_over() {
                    self.encoding.next().await;
                }
                put(&|reply| match &of {
                    Changed::Key(key) => put_key(reply, key, value.as_ref()),
                    Changed::Page(id) => put_page(reply, *id, value.as_ref().map(|value| &value.bytes[..])),
                });
            }
        }
        output.freeze()
    }
}

fn refusal_of(bad: BadCursor) -> Answer {
    let error = |text: &'static str| Bytes::from_static(text.as_bytes());
    match bad {
        BadCursor::Invalid => Answer::Reply(error("-ERR the cursor is damaged, or is of another pool\r\n")),
        BadCursor::OfAnotherPartition => {
            Answer::Reply(error("-ERR the cursor is of another slot's partition\r\n"))
        }
        BadCursor::OfAnEarlierGeneration => Answer::Reply(error(
            "-GENERATION since that cursor, the pool has been renamed or a loss has been accepted\r\n",
        )),
        BadCursor::OfALaterGeneration => Answer::Refused(error(
            "-TRYAGAIN the cursor is of a later generation of the pool than this node knows; nothing was changed\r\n",
        )),
    }
}

pub(crate) fn put_key(reply: &mut Reply<'_>, key: &[u8], value: Option<&Value>) {
    reply.array(4);
    reply.bulk(key);
    reply.integer(value.map_or(0, |value| value.kind.into()));
    reply.integer(value.and_then(|value| value.deadline_ms).unwrap_or(0).cast_signed());
    reply.bulk_or_null(value.map(|value| &value.bytes[..]));
}

/// Of another length than a key, so that an earlier release's backup fails, and does not save heads alone.
pub(crate) fn put_page(reply: &mut Reply<'_>, id: PageId, bytes: Option<&[u8]>) {
    reply.array(3);
    reply.integer(id.collection.cast_signed());
    reply.integer(id.number.into());
    reply.bulk_or_null(bytes);
}
