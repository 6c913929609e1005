//! Counters of 32 bits that a busy partition can use up, started near their limits.

use std::rc::Rc;

use tenure_host::hooks::{Observer, observe};
use tenure_store::Outcome;

use crate::rig::{eventually, with_members};

struct NearLimit(&'static str);

impl Observer for NearLimit {
    fn probe(&self, _: &'static str) {}

    fn provoke(&self, _: &'static str) -> bool {
        false
    }

    fn sabotaged(&self, _: &'static str) -> bool {
        false
    }

    fn is_near_limit(&self, counter: &'static str) -> bool {
        counter == self.0
    }
}

fn value(round: u32) -> Vec<u8> {
    round.to_le_bytes().repeat(400)
}

#[test]
fn an_heir_finds_the_newest_value_when_the_count_of_log_segments_wraps() {
    observe(Some(Rc::new(NearLimit("log segments"))));
    with_members(3, 250, 1, async |rig| {
        let mut owner = rig.owner(0, 1 << 20).await;
        // Each owner fills about three segments.
        for cell in 1..12 {
            for round in 30 * cell..30 * (cell + 1) {
                owner.set(0, Some(value(round))).await.unwrap();
            }
            owner = rig.owner(cell, 1 << 20).await;
            assert!(owner.get(0).await == Ok(vec![Some(value(30 * cell + 29))]), "owner {cell}");
        }
        rig.check().await;
    });
}

#[test]
fn an_owner_that_has_used_up_its_root_numbers_makes_way_for_a_new_epoch() {
    observe(Some(Rc::new(NearLimit("roots"))));
    with_members(3, 250, 1, async |rig| {
        let owner = rig.owner(0, 1 << 20).await;
        let mut round = 0;
        let last = loop {
            match owner.set(0, Some(value(round))).await {
                Ok(_) => round += 1,
                Err(outcome) => break outcome,
            }
            assert!(owner.store.stats().checkpoints < 9, "it has written more roots than it had numbers");
        };
        eventually("letting go", async || owner.store.held().is_empty()).await;
        owner.store.take_over(0, u32::MAX).await.unwrap();
        let found = owner.get(0).await.unwrap();
        let may_have_applied = !matches!(last, Outcome::NotOwner | Outcome::Refused(_));
        assert!(found == [Some(value(round - 1))] || may_have_applied && found == [Some(value(round))]);
        owner.set(0, None).await.unwrap();
        rig.check().await;
    });
}
