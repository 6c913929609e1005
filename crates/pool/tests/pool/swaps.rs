use bytes::Bytes;
use futures_util::future::join;
use tenure_host::next_turn;
use tenure_pool::{Lane, MemberId, STAMP_BYTES, Swapped, fresh_stamp};

use crate::support::{initialised, open, run, word, write};

const MEMBER: MemberId = MemberId(0);

#[test]
fn a_swap_whose_link_is_lost_is_settled() {
    run(async {
        let nodes = initialised(1).await;
        let pool = open(&nodes).await;
        let address = pool.segment_address(MEMBER, 0);
        // Without a turn the CAS is never sent; with one it is sent and its reply is lost.
        for (sent, stale) in [(false, false), (true, false), (false, true)] {
            let old = write(&pool, MEMBER).await;
            let current = if stale { write(&pool, MEMBER).await } else { old.clone() };
            let new = Bytes::copy_from_slice(&fresh_stamp());
            let link = pool.link(MEMBER, Lane::Request).await.unwrap();
            let cut = async {
                if sent {
                    next_turn().await;
                }
                link.close();
            };
            let swap = pool.swap(MEMBER, Lane::Request, address, STAMP_BYTES, &old, new.clone());
            let outcome = (join(swap, cut).await.0.unwrap(), word(&pool, MEMBER).await.unwrap());
            assert_eq!(outcome, if stale { (Swapped::Superseded, current) } else { (Swapped::Applied, new) });
        }
    });
}

#[test]
fn an_answered_failure_is_certain() {
    run(async {
        let nodes = initialised(1).await;
        let pool = open(&nodes).await;
        let (address, new) = (pool.segment_address(MEMBER, 0), Bytes::copy_from_slice(&fresh_stamp()));
        let outcome = pool.swap(MEMBER, Lane::Request, address, STAMP_BYTES, &fresh_stamp(), new).await;
        assert_eq!(outcome, Ok(Swapped::NotApplied));
    });
}
