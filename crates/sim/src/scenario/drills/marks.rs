//! A drill of D3, on a memory node that is in no pool: its journal loses the last batches that it answered.

use std::rc::Rc;

use bytes::Bytes;
use tenure_host::sleep;
use tenure_memory::Area;
use tenure_verbs::{Link, Secrets};

use super::actor::Outcome;
use super::seats::NOTICE;
use crate::scenario::cluster::{Cluster, MemoryNode};
use crate::world::Death;

/// `None` if it refuses its disk.
pub async fn link_to(node: &MemoryNode) -> Option<Link> {
    while !node.has_given_up.get() {
        if let Ok(link) = Link::connect(&node.address(), &Secrets::none(), Rc::default()).await {
            return Some(link);
        }
        sleep(NOTICE).await;
    }
    None
}

pub async fn damage_the_journals_end(cluster: &Rc<Cluster>) -> Outcome {
    let (dice, node) = (&cluster.world.dice, cluster.add_memory_node());
    let link = link_to(&node).await.ok_or("a new disk was refused")?;
    let (last, spoilt) = (dice.between(5..=20) as u8, dice.below(5) as u8);
    let mut spared = Vec::new();
    for number in 1..=last {
        link.write(0, 1, Bytes::from(vec![number])).await?;
        if number == last - spoilt {
            spared = node.drive.platters.borrow()[Area::Journal as usize].clone();
        }
    }
    node.kill(&cluster.world, Death::Kill);
    node.has_forgotten.set(spoilt > 0);
    let is_garbled = dice.one_in(2);
    for (byte, before) in node.drive.platters.borrow_mut()[Area::Journal as usize].iter_mut().zip(spared) {
        if *byte != before {
            *byte = if is_garbled { !*byte } else { before };
        }
    }
    match link_to(&node).await {
        Some(link) if link.read(0, 1).await?[..] != [last] => {
            Err("a node serves without a write that it answered".into())
        }
        _ => Ok(()),
    }
}
