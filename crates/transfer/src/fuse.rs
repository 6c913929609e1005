//! S86: a **fuse** is a key that a transaction watches, and that expires before the permit ends. `WATCH` alone sees neither a
//! change of libraries nor the deletion of a key that is absent.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use anyhow::Result;

use crate::parts::staging_prefix;
use crate::permit::Permit;

pub(crate) struct Fuse {
    pub key: String,
    made_at: Instant,
    life: Duration,
}

impl Fuse {
    /// `None` if the permit never ends.
    pub fn new(permit: &Permit, slot: u16) -> Result<Option<Fuse>> {
        Ok(permit.left()?.map(|left| Fuse {
            key: format!("{}fuse:{:x}", staging_prefix(slot), RandomState::new().hash_one(())),
            made_at: Instant::now(),
            life: Duration::from_millis(left.as_millis() as u64 / 2 + 1),
        }))
    }

    pub fn commands(&self) -> [Vec<String>; 2] {
        let life_ms = self.life.as_millis().to_string();
        [
            vec!["SET".into(), self.key.clone(), String::new(), "PX".into(), life_ms],
            vec!["WATCH".into(), self.key.clone()],
        ]
    }

    /// Once those have been answered. After a pause it may outlive the permit, or have expired before it was watched.
    pub fn is_sound(&self, permit: &Permit) -> Result<bool> {
        Ok(permit.left()? >= Some(self.life) && self.made_at.elapsed() < self.life)
    }
}
