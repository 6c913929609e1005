//! S1, seen directly: rivals count up a spare word of a memory node, and it never falls behind what any
//! reply has revealed. The layers above would survive some breaches of S1 unharmed, and so hide them.

use std::cell::Cell;
use std::convert::Infallible;
use std::rc::Rc;

use bytes::{Buf, Bytes};
use futures_util::future::join;
use tenure_host::sleep;
use tenure_verbs::{Link, LinkLost, Secrets};

use super::cluster::Cluster;

const WORD_BYTES: u32 = 8;

impl Cluster {
    pub async fn race_on_a_spare_word(self: Rc<Self>) {
        let (revealed, secrets, node) = (Cell::new(0), Secrets::none(), self.memory_nodes().remove(0));
        let address = node.address();
        while !node.has_forgotten.get() {
            let connect = || Link::connect(&address, &secrets, Rc::default());
            if let (Ok(first), Ok(second)) = join(connect(), connect()).await
                && !node.has_forgotten.get()
            {
                let Err(_) = self.race(&first, &second, &revealed).await;
            }
            sleep(self.world.dice.millis(10..=100)).await;
        }
    }

    async fn race(&self, first: &Link, second: &Link, revealed: &Cell<u64>) -> Result<Infallible, LinkLost> {
        let word = self.setup.member_bytes - u64::from(WORD_BYTES);
        // So that a swap can be the first verb to reach a chunk that is still on the disk.
        let mut guess = self.world.dice.one_in(2).then(|| revealed.get());
        loop {
            let count = match guess.take() {
                Some(count) => count,
                None => first.read(word, WORD_BYTES).await?.get_u64_le(),
            };
            if count < revealed.get() {
                self.world
                    .fail(format_args!("a memory node revealed {} and went back to {count}", revealed.get()));
            }
            revealed.set(count);
            // Whether it swaps or finds other bytes, a reply says that the word has passed `count`.
            let increment = async |link: &Link| {
                let next = Bytes::copy_from_slice(&(count + 1).to_le_bytes());
                let swapped = link.cas(word, WORD_BYTES, &count.to_le_bytes(), next).await?;
                revealed.set(count + 1);
                Ok(swapped)
            };
            match join(increment(first), increment(second)).await {
                (Ok(true), Ok(true)) => self.world.fail("two swaps from the same bytes both succeeded"),
                (Err(lost), _) | (_, Err(lost)) => return Err(lost),
                _ => {}
            }
            sleep(self.world.dice.millis(2..=20)).await;
        }
    }
}
