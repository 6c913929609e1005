//! S176: a cycle that is abandoned at any step changes nothing, and one that is late is never abandoned.

use std::cell::Cell;
use std::rc::Rc;

use tenure_partition::{Error, Partition};

use super::actor::{Actor, Outcome};

const KEYS: u32 = 60;
const VALUE_BYTES: usize = 400;
const ROUNDS: u8 = 40;
/// Too few to make a cycle late.
const KEYS_PER_ROUND: u32 = 7;

pub async fn abandon_at_every_step(owner: Actor) -> Outcome {
    let (partition, dice) = (owner.take_over(0).await?, &owner.cluster.world.dice);
    let (mut rounds_written, mut abandoned) = ([0; KEYS as usize], 0);
    // Each half makes a cycle late, and does not yet make puts wait.
    for half in [0..KEYS / 2, KEYS / 2..KEYS] {
        for key in half {
            owner.put(&partition, [key], &[0; VALUE_BYTES]).await?;
        }
        owner.site.note_requests();
        partition.cycle_unless(|| true).await.map_err(|error| format!("a late cycle gave up: {error}"))?;
    }
    partition.resize_shortcuts(4 << 10);
    for round in 1..=ROUNDS {
        for _ in 0..KEYS_PER_ROUND {
            let key = dice.below(KEYS as usize) as u32;
            owner.put(&partition, [key], &[round; VALUE_BYTES]).await?;
            rounds_written[key as usize] = round;
        }
        partition.set_page_room(0);
        // Each attempt goes one step further.
        for steps in 0.. {
            let (asked, checkpoints) = (Cell::new(0), owner.site.counters().checkpoints.get());
            owner.site.note_requests();
            match partition.cycle_unless(|| asked.replace(asked.get() + 1) >= steps).await {
                Ok(()) => break,
                Err(Error::ABANDONED) if owner.site.counters().checkpoints.get() == checkpoints => {
                    abandoned += 1
                }
                Err(error) => return Err(format!("after {steps} steps: {error}").into()),
            }
        }
        expect(&owner, &partition, &rounds_written).await?;
    }
    if abandoned < 3 * usize::from(ROUNDS) {
        return Err(format!("only {abandoned} cycles were abandoned").into());
    }
    drop(partition);
    let inherit = async move |heir: Actor| expect(&heir, &heir.take_over(0).await?, &rounds_written).await;
    Ok(owner.cluster.cast(&owner.cues, inherit).await?)
}

async fn expect(actor: &Actor, partition: &Rc<Partition>, rounds_written: &[u8]) -> Outcome {
    for (key, &round) in (0..).zip(rounds_written) {
        if actor.get(partition, key).await?.as_deref() != Some(&[round; VALUE_BYTES]) {
            return Err(format!("key {key} lost its value of round {round}").into());
        }
    }
    Ok(())
}
