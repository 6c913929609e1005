//! S123.

use tenure_store::{Access, Outcome, Refusal, Sending};

use crate::rig::with_pool;

#[test]
fn reading_the_time_earns_a_long_reply_no_room_in_a_full_pool() {
    with_pool(200, 1, async |rig| {
        let (owner, mut key) = (rig.owner(0, 0).await, 1);
        while owner.set(key, Some(vec![7; 20_000])).await != Err(Outcome::Refused(Refusal::Full)) {
            key += 1;
        }
        // A repeat whose reply was not kept sees nothing.
        for (is_repeat, seen) in [(false, 1), (true, 0)] {
            let first_sent_ms = tenure_host::wall_ms();
            owner.sending.set(Some(Sending {
                sender: 1,
                number: 0,
                first_sent_ms,
                is_repeat,
                answered_below: 0,
            }));
            let reply =
                owner.run(&[0], Access::Update, |keys| vec![Some(vec![keys.next_us() as u8; 70_000])]);
            assert_eq!(reply.await.map(|values| values.len()), Ok(seen));
        }
    });
}
