//! Requests that share a partition with puts that wait for room.

use std::cell::Cell;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, join_all, join3};
use tenure_host::{now, sleep};
use tenure_store::{Access, Outcome, Refusal};

use crate::rig::{SEGMENT_BYTES, with_pool};

const VALUE_BYTES: usize = SEGMENT_BYTES as usize / 2;
const WRITERS: u32 = 4;

/// The puts are all in one partition. Deletes in the other keep freeing a little, so the pool is not called full.
#[test]
fn deletes_and_expired_reads_pass_puts_that_wait_for_room_except_on_their_keys() {
    with_pool(200, 2, async |rig| {
        // It caches nothing, so whatever is undone must load again.
        let owner = &rig.owner(0, 0).await;
        let (brief, mut filling) = (10_000..10_100, 0..);
        for key in brief.clone() {
            let deadline_ms =
                owner.store.clock().time().earliest_ms + 3000 + 100 * u64::from(key - brief.start);
            let put = move |keys: &mut tenure_store::Keys<'_>| {
                keys.put(0, 0, Some(deadline_ms), Bytes::from_static(b"brief"));
                Vec::new()
            };
            owner.run(&[key], Access::Overwrite, put).await.unwrap();
        }
        let began = now();
        while owner.set(filling.next().unwrap(), Some(vec![7; VALUE_BYTES])).await.is_ok() {}

        let (end, refused_puts) = (now() + Duration::from_secs(5), &Cell::new(0));
        let write = async |writer: u32| {
            while now() < end {
                let key = 20_000 + 1000 * writer;
                owner.session.set(key.into());
                let put = owner.run(&Vec::from_iter(key..key + 200), Access::Overwrite, |keys| {
                    (0..200)
                        .for_each(|number| keys.put(number, 0, None, Bytes::from_static(&[7; VALUE_BYTES])));
                    Vec::new()
                });
                let (put, read, delete) = join3(put, owner.get(key), owner.set(key, None)).await;
                if let Err(Outcome::Refused(Refusal::Busy(_))) = put {
                    refused_puts.update(|count| count + 1);
                    assert!(read.is_err() && delete.is_err(), "they passed a put that will be sent again");
                }
                sleep(Duration::from_millis(10)).await;
            }
        };
        let delete = async |turn: u32| {
            sleep(Duration::from_millis(50) * turn).await;
            owner.session.set(turn.into());
            let deleted = owner.run(&[turn], Access::Update, |keys| {
                keys.delete(0);
                Vec::new()
            });
            let expired = (began.elapsed().as_millis().saturating_sub(3000) / 100) as u32;
            let (deleted, read) = join(deleted, owner.get(brief.start + expired)).await;
            assert!(deleted.is_ok() && read.is_ok(), "{deleted:?} and {read:?} in turn {turn}");
        };
        join(join_all((0..WRITERS).map(write)), join_all((0..90).map(delete))).await;
        assert!(refused_puts.get() > 0, "no put waited in vain");
    });
}
