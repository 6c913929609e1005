//! What an observer hears of values that had expired.

use std::cell::RefCell;
use std::rc::Rc;

use tenure_collections::Expiry;
use tenure_store::{Access, Observer, Outcome};

use crate::damage::{NEEDLE, is_damaged, spoil_the_record};
use crate::rig::{SEGMENT_BYTES, Worker, eventually, with_pool};

#[derive(Default)]
struct Expiries(RefCell<Vec<String>>);

impl Observer for Expiries {
    fn note_saved(&self, _: &[u8]) {}

    fn note_expired(&self, key: &[u8], _: Expiry) {
        self.0.borrow_mut().push(String::from_utf8_lossy(key).into_owned());
    }

    fn awaits_expiries(&self) -> bool {
        true
    }

    fn wants_old_values(&self) -> bool {
        true
    }
}

/// Writes the first of `width` keys. A wide job takes the costly path.
async fn put(owner: &Worker, key: u32, width: u32, access: Access, deadline_ms: Option<u64>) {
    let put = owner.run(&Vec::from_iter(key..key + width), access, move |keys| {
        keys.put(0, 0, deadline_ms, vec![1].into());
        Vec::new()
    });
    put.await.unwrap();
}

#[test]
fn a_write_that_replaces_an_expired_value_tells_of_it_once() {
    with_pool(100, 1, async |rig| {
        let (owner, heard) = (rig.owner(0, 0).await, Rc::new(Expiries::default()));
        owner.store.observe(0, Some(heard.clone()));
        let ways =
            [1, 100].into_iter().flat_map(|width| [(width, Access::Update), (width, Access::Overwrite)]);
        for (key, (width, access)) in (0..).step_by(1000).zip(ways) {
            put(&owner, key, 1, Access::Overwrite, Some(1)).await;
            put(&owner, key, width, access, Some(u64::MAX >> 20)).await;
            put(&owner, key, width, access, None).await;
            assert_eq!(heard.0.take(), [format!("key:{key}")], "{access:?} of {width} keys");
        }
    });
}

#[test]
fn a_damaged_value_can_be_overwritten_while_expiries_are_wanted() {
    for width in [1, 100] {
        with_pool(100, 1, async move |rig| {
            let owner = rig.owner(0, 0).await;
            owner.store.observe(0, Some(Rc::new(Expiries::default())));
            owner.set(0, Some(NEEDLE.into())).await.unwrap();
            spoil_the_record(&owner.pool).await;
            assert!(is_damaged(&owner, 0).await);
            put(&owner, 0, width, Access::Overwrite, None).await;
            assert_eq!(owner.get(0).await, Ok(vec![Some(vec![1])]));
        });
    }
}

/// The read after the first key's would be put off for five times the second's life.
#[test]
fn a_late_observer_hears_of_a_key_before_one_that_lives_longer() {
    with_pool(100, 2, async |rig| {
        let (owner, heard) = (rig.owner(0, 0).await, Rc::new(Expiries::default()));
        let second_ms = tenure_host::wall_ms() + 6000;
        for (key, deadline_ms) in [(2, second_ms), (4, u64::MAX >> 20), (0, second_ms - 4500)] {
            put(&owner, key, 1, Access::Overwrite, Some(deadline_ms)).await;
        }
        owner.set(6, Some(vec![0; SEGMENT_BYTES as usize])).await.unwrap();
        eventually("the first expires", async || owner.store.stats().expired_keys > 0).await;
        (0..2).for_each(|partition| owner.store.observe(partition, Some(heard.clone())));
        // It is alone in its partition, so its read is never put off.
        put(&owner, 1, 1, Access::Overwrite, Some(second_ms.max(tenure_host::wall_ms()) + 3000)).await;
        eventually("the odd one expires", async || heard.0.borrow().contains(&"key:1".into())).await;
        // However slow the search is, it has now been round again.
        put(&owner, 3, 1, Access::Overwrite, Some(1)).await;
        eventually("another does", async || heard.0.borrow().contains(&"key:3".into())).await;
        assert_eq!(owner.store.stats().expired_keys, 4, "{:?}", heard.0);
    });
}

#[test]
fn an_expiry_is_told_though_the_job_that_found_it_was_given_up() {
    with_pool(100, 1, async |rig| {
        let (owner, heard) = (rig.owner(0, 0).await, Rc::new(Expiries::default()));
        owner.store.observe(0, Some(heard.clone()));
        put(&owner, 0, 1, Access::Overwrite, Some(1)).await;
        let rig = Rc::new(RefCell::new(rig));
        let stopped = rig.clone();
        let write = owner.run(&[0], Access::Update, move |keys| {
            stopped.borrow_mut().nodes.iter_mut().for_each(|node| node.stop());
            keys.put(0, 0, None, vec![2].into());
            Vec::new()
        });
        assert_eq!(write.await, Err(Outcome::Unknown));
        rig.borrow_mut().nodes.iter_mut().for_each(|node| node.restart());
        eventually("it is told", async || *heard.0.borrow() == ["key:0"]).await;
    });
}
