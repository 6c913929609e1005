//! S17: hidden keys and clients' keys of the very same bytes, through checkpoints and changes of owner.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use tenure_host::sleep;
use tenure_store::{Access, Keys, Operation, Outcome};

use super::server::{POLL, Server};
use crate::scenario::cluster::Cluster;

const NAMES: usize = 12;
const OWNERS: usize = 5;
const SWAPS_PER_OWNER: usize = 60;

/// Its bytes, and whether it is hidden.
type Name = (Vec<u8>, bool);
type Values = Vec<Option<Bytes>>;

/// Replaces some values, and tells the old ones.
struct Swap {
    writes: Vec<(Name, Option<Bytes>)>,
    old: Values,
    told: Rc<RefCell<Option<(Outcome, Values)>>>,
}

impl Operation for Swap {
    fn key_count(&self) -> usize {
        self.writes.len()
    }

    fn key(&self, number: usize) -> &[u8] {
        &self.writes[number].0.0
    }

    fn is_hidden(&self, number: usize) -> bool {
        self.writes[number].0.1
    }

    fn access(&self) -> Access {
        Access::Update
    }

    fn session(&self) -> u64 {
        0
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        self.old.clear();
        for (number, (_, value)) in self.writes.iter().enumerate() {
            self.old.push(keys.get(number).map(|entry| Bytes::copy_from_slice(entry.value)));
            match value {
                Some(value) => keys.put(number, 0, None, value.clone()),
                None => keys.delete(number),
            }
        }
    }

    fn finish(self, outcome: Outcome) {
        self.told.replace(Some((outcome, self.old)));
    }
}

pub async fn share_names(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (mut model, mut owner) = (BTreeMap::new(), Server::heir(cluster).await?);
    for _ in 0..OWNERS {
        for _ in 0..SWAPS_PER_OWNER {
            swap_some(cluster, &owner, &mut model).await?;
        }
        expect_visible(&owner, &model).await?;
        owner = owner.succeed().await?;
        expect_visible(&owner, &model).await?;
    }
    cluster.accounts_for_its_space(|_| 0).await
}

async fn swap_some(
    cluster: &Cluster,
    owner: &Server<Swap>,
    model: &mut BTreeMap<Name, Bytes>,
) -> Result<(), String> {
    let dice = &cluster.world.dice;
    let write = |_| {
        let value =
            (!dice.one_in(4)).then(|| dice.bits().to_le_bytes().repeat(dice.pick(&[1, 1, 4, 50])).into());
        let name = dice.below(NAMES);
        ((vec![name as u8; 1 + name % 4], dice.one_in(2)), value)
    };
    let (writes, told) = (Vec::from_iter((0..=dice.below(4)).map(write)), Rc::default());
    let swap = Swap { writes: writes.clone(), old: Vec::new(), told: Rc::clone(&told) };
    owner.order(async |store| store.submit(0, swap)).await?;
    while told.borrow().is_none() {
        sleep(POLL).await;
    }
    let apply = |(name, value)| match value {
        Some(value) => model.insert(name, value),
        None => model.remove(&name),
    };
    match told.take().expect("it has finished") {
        (Outcome::Refused(_), _) => Ok(()),
        (Outcome::Done, old) if writes.into_iter().map(apply).eq(old.clone()) => Ok(()),
        (outcome, _) => Err(format!("a swap was {outcome:?}, and did not find the old values")),
    }
}

async fn expect_visible(owner: &Server<Swap>, model: &BTreeMap<Name, Bytes>) -> Result<(), String> {
    let look = owner.order(async |store| {
        let (mut listed, mut from) = (Vec::new(), Some(0));
        while let Some(hash) = from {
            let (keys, next) = store.scan(0, hash, 5).await?;
            listed.extend(keys.into_iter().map(|(key, _)| key[0]));
            from = next;
        }
        listed.sort_unstable();
        store.key_count(0).await.map(|count| (count, listed))
    });
    let visible = Vec::from_iter(model.keys().filter(|(_, is_hidden)| !is_hidden).map(|(name, _)| name[0]));
    match look.await? {
        Ok((count, listed)) if count == visible.len() as u64 && listed == visible => Ok(()),
        found => Err(format!("the visible keys are {visible:?}, and the count and list were {found:?}")),
    }
}
