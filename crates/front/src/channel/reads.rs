//! The reads that have left on a channel, by session and slot, for the write that must carry them (S25).

use rustc_hash::FxHashSet;
use tenure_orders::Order;

const LISTS: usize = 256;
const NONE: u32 = u32::MAX;

/// A session and a slot.
pub type Topic = (u64, u16);

#[derive(Clone, Copy)]
struct Link {
    topic: Topic,
    earlier: u32,
    later: u32,
}

/// Each read is in a linked list, so that to come and go costs it no search and no allocation.
#[derive(Default)]
pub struct Reads {
    latest: Vec<u32>,
    /// By a read's id on the channel.
    links: Vec<Option<Link>>,
}

impl Reads {
    #[inline]
    pub fn add(&mut self, id: u32, topic: Topic) {
        if self.links.len() <= id as usize {
            self.links.resize(id as usize + 1, None);
            self.latest.resize(LISTS, NONE);
        }
        let earlier = std::mem::replace(&mut self.latest[list_of(topic)], id);
        self.link(earlier).into_iter().for_each(|link| link.later = id);
        self.links[id as usize] = Some(Link { topic, earlier, later: NONE });
    }

    /// For any order that has been answered.
    #[inline]
    pub fn remove(&mut self, id: u32) {
        let Some(Link { topic, earlier, later }) = self.links.get_mut(id as usize).and_then(Option::take)
        else {
            return;
        };
        self.link(earlier).into_iter().for_each(|link| link.later = later);
        match self.link(later) {
            Some(link) => link.earlier = earlier,
            None => self.latest[list_of(topic)] = earlier,
        }
    }

    /// Those that no write has taken.
    #[inline]
    pub fn about(&mut self, topic: Topic) -> Vec<u32> {
        let (mut id, mut found) = (self.latest.get(list_of(topic)).copied().unwrap_or(NONE), Vec::new());
        while let Some(link) = self.link(id) {
            found.extend((link.topic == topic).then_some(id));
            id = link.earlier;
        }
        found
    }

    #[inline]
    fn link(&mut self, id: u32) -> Option<&mut Link> {
        self.links.get_mut(id as usize)?.as_mut()
    }
}

/// Those of the write's topic that may share a key with it. S33: a script may use any key of its slot.
///
/// A read that shares a key with one of them is taken too. If it were run again, it could see that key later than a read
/// behind it did.
pub fn ahead_of<'a>(write: &'a Order, mut others: Vec<u32>, order_of: impl Fn(u32) -> &'a Order) -> Vec<u32> {
    let (mut taken, mut keys, mut latest, mut looked_at) = (Vec::new(), FxHashSet::default(), Some(write), 0);
    while let Some(order) = latest.filter(|_| !others.is_empty()) {
        let before = keys.len();
        keys.extend(keys_of(order));
        if order.work.has_script() {
            taken.append(&mut others);
        } else if keys.len() > before {
            let shares =
                |read: &'a Order| read.work.has_script() || keys_of(read).any(|key| keys.contains(key));
            taken.extend(others.extract_if(.., |id| shares(order_of(*id))));
        }
        latest = taken.get(looked_at).map(|&id| order_of(id));
        looked_at += 1;
    }
    taken
}

#[inline]
fn list_of((session, slot): Topic) -> usize {
    (session ^ u64::from(slot)) as usize % LISTS
}

fn keys_of(order: &Order) -> impl Iterator<Item = &[u8]> {
    (0..order.work.key_count()).map(|key| order.work.key(key))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tenure_commands::Call;
    use tenure_orders::Work;
    use tenure_resp::{Protocol, Request};
    use tenure_scripts::Eval;

    use super::*;

    fn order(command: &str) -> Order {
        let call = Call::new(Request::from_arguments(&Vec::from_iter(command.split(' ')))).unwrap();
        let work = match command.starts_with("EVAL") {
            true => Work::Eval(Box::new(Eval { call, source: Err(String::new()), rights: None })),
            false => Work::Call(call),
        };
        Order {
            work,
            protocol: Protocol::Resp2,
            slot: 0,
            partition: 0,
            session: 1,
            generation: 0,
            sending: None,
        }
    }

    fn taken(ahead: &[&str], answered: &[u32], write: &str) -> BTreeSet<u32> {
        let (mut reads, ahead) = (Reads::default(), Vec::from_iter(ahead.iter().map(|read| order(read))));
        (0..).zip(&ahead).for_each(|(id, read)| reads.add(id, (read.session, read.slot)));
        answered.iter().for_each(|&id| reads.remove(id));
        let write = order(write);
        let others = reads.about((write.session, write.slot));
        ahead_of(&write, others, |id| &ahead[id as usize]).into_iter().collect()
    }

    #[test]
    fn a_write_takes_every_read_that_shares_a_key_with_one_that_it_takes() {
        assert_eq!(taken(&["GET z", "GET other", "MGET z y", "MGET y x"], &[], "INCR x"), [0, 2, 3].into());
    }

    #[test]
    fn a_script_shares_every_key_of_its_slot() {
        assert_eq!(taken(&["GET y", "GET z"], &[], "EVAL s 1 x"), [0, 1].into());
        assert_eq!(taken(&["GET y", "EVAL_RO s 1 z"], &[], "INCR x"), [0, 1].into());
    }

    #[test]
    fn an_answered_read_is_not_taken_and_hides_no_other() {
        assert_eq!(taken(&["GET x"; 6], &[5, 2, 0, 3], "INCR x"), [1, 4].into());
    }
}
