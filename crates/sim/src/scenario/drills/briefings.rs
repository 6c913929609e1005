//! C70 and C71: a receiver is briefed at any moment before its offer, by its giver or an earlier owner, and rings may be lost.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{join, pending, ready, try_join_all};
use tenure_host::{now, sleep};
use tenure_partition::{Error, Urgency, Value, Write};

use super::actor::Outcome;
use super::puppet::{Puppet, Stage};
use super::{LATE, SEGMENT_BYTES};
use crate::scenario::cluster::Cluster;
use crate::scenario::setup::Setup;

const ROUNDS: usize = 24;
const KEYS: usize = 300;
/// The last takes several records.
const VALUE_BYTES: [usize; 8] = [8, 8, 8, 8, 8, 100, 100, 1200];

#[derive(Default)]
struct Ledger {
    values: RefCell<BTreeMap<[u8; 4], Bytes>>,
    briefings: RefCell<Vec<Vec<u8>>>,
    briefed: Cell<usize>,
}

pub fn apply(setup: &mut Setup) {
    super::stalls::steady_the_weather(setup);
    setup.member_bytes += 200 * u64::from(SEGMENT_BYTES);
}

pub async fn brief_at_any_moment(cluster: &Rc<Cluster>) -> Outcome {
    let (dice, ledger) = (&cluster.world.dice, Rc::new(Ledger::default()));
    let (mut owner, mut next) = (Puppet::start(cluster).await?, Puppet::start(cluster).await?);
    owner.take_over().await?;
    for _ in 0..ROUNDS {
        for _ in 0..dice.between(1..=3) {
            if cluster.setup.pool.copies == 2 && dice.one_in(6) {
                owner.cut_for(dice.below(2), Duration::from_millis(300));
            }
            let ledger = ledger.clone();
            owner.order(async move |stage| change(&stage, &ledger, true).await).await?;
        }
        sleep(Duration::from_millis(400)).await;
        hand_over(&owner, &next, &ledger).await?;
        std::mem::swap(&mut owner, &mut next);
        expect(&owner, &ledger).await?;
        if dice.one_in(2) {
            // An heir has only what the receiver has put in the pool.
            let own = ledger.clone();
            owner.order(async move |stage| change(&stage, &own, false).await).await?;
            next.take_over().await?;
            owner.order(async |stage| stage.partition().map(|partition| partition.abandon())).await?;
            std::mem::swap(&mut owner, &mut next);
            expect(&owner, &ledger).await?;
        }
    }
    if ledger.briefed.get() == 0 {
        return Err("no briefing was of use".into());
    }
    Ok(())
}

/// Some batches, and perhaps a cycle. A briefing is made at every step.
async fn change(stage: &Stage, ledger: &Ledger, may_cycle: bool) -> Result<(), Error> {
    let (partition, dice) = (stage.partition()?, &stage.actor.cluster.world.dice);
    let brief = || {
        let briefing = partition.briefing(|all| dice.pick(&[0, all / 2, all]));
        ledger.briefings.borrow_mut().extend(briefing);
    };
    for _ in 0..dice.between(1..=12) {
        let write = |key: usize| {
            let key = (key as u32).to_le_bytes();
            let bytes = Bytes::from(vec![dice.bits() as u8; dice.pick(&VALUE_BYTES)]);
            let value = (!dice.one_in(6)).then_some(Value { kind: 0, deadline_ms: None, bytes });
            match &value {
                Some(value) => ledger.values.borrow_mut().insert(key, value.bytes.clone()),
                None => ledger.values.borrow_mut().remove(&key),
            };
            Write { key: key[..].into(), hash: stage.actor.site.hash(&key), value }
        };
        let first = dice.below(dice.pick(&[10, KEYS - 6]));
        let writes = Vec::from_iter((first..=first + dice.below(6)).map(write));
        partition.tend();
        // Puts would soon wait for a cycle, which fails if it meets a cut.
        while partition.tail_urgency() > Urgency(2.0) && partition.cycle().await.is_err() {
            sleep(Duration::from_millis(10)).await;
        }
        partition.append(&writes, LATE, |_| false).await?;
        brief();
    }
    if may_cycle && (dice.one_in(3) || partition.tail_urgency().is_due()) {
        let is_over = Cell::new(false);
        let watch = async {
            while !is_over.get() {
                brief();
                sleep(Duration::from_micros(dice.between(100..=2000))).await;
            }
        };
        // One that fails has changed nothing.
        _ = join(partition.cycle().inspect(|_| is_over.set(true)), watch).await;
        partition.set_page_room(dice.pick(&[0, 700, usize::MAX]));
    }
    if dice.one_in(2) {
        brief();
    }
    Ok(())
}

async fn hand_over(giver: &Puppet, receiver: &Puppet, ledger: &Rc<Ledger>) -> Result<(), Error> {
    let own = ledger.clone();
    let received = receiver.order(async move |stage| {
        let (site, dice) = (&stage.actor.site, &stage.actor.cluster.world.dice);
        let mut briefing = {
            let all = own.briefings.borrow();
            all[all.len() - 1 - dice.below(dice.pick(&[1, 1, 1, 4, 16, 64]).min(all.len()))].clone()
        };
        if dice.one_in(12) {
            let place = dice.below(briefing.len());
            briefing[place] ^= 1;
        }
        let briefed = site.prepare_offer_by(0, ready(Some(briefing.into()))).await;
        own.briefed.update(|count| count + usize::from(briefed.is_some()));
        let offering = match briefed {
            Some(offering) => offering,
            None => site.prepare_offer(0).await?,
        };
        let ringing = async {
            match dice.one_in(2) {
                true => pending().await,
                false => sleep(dice.millis(0..=50)).await,
            }
        };
        stage.hold(offering.receive_ringing(now() + LATE, || true, ringing).await)
    });
    let own = ledger.clone();
    let given = giver.order(async move |stage| {
        let (partition, dice) = (stage.partition()?, &stage.actor.cluster.world.dice);
        if dice.one_in(2) {
            partition.hear_of_offer();
        }
        let offer = partition.await_offer(now() + LATE).await?;
        if dice.one_in(2) {
            change(&stage, &own, dice.one_in(4)).await?;
        }
        partition.hand_over(Some(offer)).await
    });
    given.await.and(received.await)
}

async fn expect(owner: &Puppet, ledger: &Rc<Ledger>) -> Result<(), Error> {
    let ledger = ledger.clone();
    let read_all = async move |stage: Rc<Stage>| {
        let (partition, actor) = (stage.partition()?, &stage.actor);
        partition.set_page_room(actor.cluster.world.dice.pick(&[0, 700, usize::MAX]));
        let read = (0..KEYS as u32).map(|key| actor.get(&partition, key));
        for (key, value) in (0u32..).zip(try_join_all(read).await?) {
            if value.as_ref() != ledger.values.borrow().get(&key.to_le_bytes()) {
                actor.cluster.world.fail(format_args!("key {key} has lost its last value"));
            }
        }
        Ok(())
    };
    owner.order(read_all).await
}
