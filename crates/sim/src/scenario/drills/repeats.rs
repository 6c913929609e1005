//! S18: senders lose replies and send their pipelines again, while owners change and stall.
//!
//! Each sender has a key of its own, and every write tells the value that it found. So one that is lost, doubled or
//! reordered shows in a later reply.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tenure_host::{sleep, wall_ms};
use tenure_store::{Access, Keys, Operation, Outcome, Receipt, Sending};

use super::server::{POLL, Server};
use crate::dice::Dice;
use crate::scenario::cluster::Cluster;
use crate::world::MachineId;

const ROUNDS: usize = 40;
const HOUR_MS: i64 = 3_600_000;
/// The receipts of the sender whose clock is behind count as old at once. No other's may be forgotten.
const CLOCK_ERRORS_MS: [i64; 4] = [0, 0, HOUR_MS, -HOUR_MS];
/// Long enough for jobs that have not been sent to be refused.
const STALL: Duration = Duration::from_millis(2600);
const LONGER_THAN_A_PRUNING: Duration = Duration::from_millis(1200);

#[derive(Clone, Copy, Debug)]
enum Change {
    Add(u64),
    SetIfPresent(u64),
    SetIfAbsent(u64),
    Delete,
}

impl Change {
    /// Zero stands for an absent key.
    fn apply(self, old: u64) -> u64 {
        match self {
            Change::Add(more) => old + more,
            Change::SetIfPresent(new) if old > 0 => new,
            Change::SetIfAbsent(new) if old == 0 => new,
            Change::Delete => 0,
            _ => old,
        }
    }
}

type Told = Rc<RefCell<Option<(Outcome, Receipt)>>>;

#[derive(Clone)]
struct Write {
    key: [u8; 1],
    key_count: usize,
    change: Change,
    sending: Sending,
    reply_bytes: usize,
    answer: Receipt,
    told: Told,
}

impl Operation for Write {
    fn key_count(&self) -> usize {
        self.key_count
    }

    fn key(&self, _: usize) -> &[u8] {
        &self.key
    }

    fn access(&self) -> Access {
        Access::Update
    }

    fn session(&self) -> u64 {
        self.sending.sender
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        let old = keys.get(0).map_or(0, |entry| number_in(entry.value));
        match self.change.apply(old) {
            new if new == old => {}
            0 => keys.delete(0),
            new => keys.put(0, 0, None, Bytes::copy_from_slice(&new.to_le_bytes())),
        }
        self.answer = Receipt::Reply(old.to_le_bytes().repeat(self.reply_bytes / 8).into());
    }

    fn sending(&self) -> Option<Sending> {
        Some(self.sending)
    }

    fn reply(&self) -> Option<&Bytes> {
        if let Receipt::Reply(reply) = &self.answer { Some(reply) } else { None }
    }

    fn replay(&mut self, receipt: Receipt) {
        self.answer = receipt;
    }

    fn finish(self, outcome: Outcome) {
        self.told.replace(Some((outcome, self.answer)));
    }
}

fn number_in(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("it is a number"))
}

struct Sender {
    id: u8,
    clock_error_ms: i64,
    next_number: u64,
    unanswered: VecDeque<Write>,
    /// The latest sending of the unanswered writes is at the present owner, and has not been heard.
    is_listening: bool,
    /// What the key may hold, after the writes that have been answered.
    possible: Vec<u64>,
}

impl Sender {
    fn is_behind(&self) -> bool {
        self.clock_error_ms < 0
    }

    fn compose(&mut self, dice: &Dice, change: Change) {
        self.next_number += 1;
        let sending = Sending {
            sender: self.id.into(),
            number: self.next_number,
            first_sent_ms: wall_ms().saturating_add_signed(self.clock_error_ms),
            is_repeat: false,
            answered_below: 0,
        };
        self.unanswered.push_back(Write {
            key: [self.id],
            key_count: dice.pick(&[1, 1, 1, 2, 70]),
            change,
            sending,
            reply_bytes: dice.pick(&[8, 8, 8, 8, 8, 8, 120, 120, 9000]),
            answer: Receipt::Forgotten,
            told: Told::default(),
        });
    }

    fn compose_some(&mut self, dice: &Dice) {
        for _ in 0..if self.is_behind() { 1 } else { dice.between(1..=6) } {
            let number = dice.between(1..=1 << 40);
            let changes = [
                Change::Add(number),
                Change::SetIfPresent(number),
                Change::SetIfAbsent(number),
                Change::Delete,
            ];
            self.compose(dice, if self.is_behind() { changes[0] } else { dice.pick(&changes) });
        }
    }

    fn send(&mut self, owner: &Server<Write>) {
        let answered_below = self.unanswered.front().map_or(0, |first| first.sending.number);
        let mut writes = Vec::new();
        self.is_listening = true;
        for write in &mut self.unanswered {
            (write.told, write.sending.answered_below) = (Told::default(), answered_below);
            writes.push(write.clone());
            write.sending.is_repeat = true;
        }
        drop(owner.order(async |store| writes.into_iter().for_each(|write| store.submit(0, write))));
    }

    fn is_waiting(&self) -> bool {
        self.is_listening && self.unanswered.iter().any(|write| write.told.borrow().is_none())
    }

    /// The replies after the first `most` are lost.
    fn hear(&mut self, most: usize) -> Result<(), String> {
        self.is_listening = false;
        for _ in 0..most {
            let Some((Outcome::Done, answer)) = self.unanswered.front().and_then(|first| first.told.take())
            else {
                break;
            };
            let change = self.unanswered.pop_front().expect("it was answered").change;
            match answer {
                Receipt::Reply(old) if self.possible.contains(&number_in(&old)) => {
                    self.possible = vec![change.apply(number_in(&old))];
                }
                Receipt::Forgotten if self.is_behind() => {
                    self.possible = self.possible.iter().flat_map(|&old| [old, change.apply(old)]).collect();
                }
                Receipt::Reply(old) => {
                    return Err(format!(
                        "{change:?} found {}, and not one of {:?}",
                        number_in(&old),
                        self.possible
                    ));
                }
                answer => return Err(format!("{change:?} was answered {answer:?}")),
            }
        }
        Ok(())
    }
}

pub async fn send_again(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    let sender = |(clock_error_ms, id)| Sender {
        id,
        clock_error_ms,
        next_number: 0,
        unanswered: VecDeque::new(),
        is_listening: false,
        possible: vec![0],
    };
    let mut senders = Vec::from_iter(CLOCK_ERRORS_MS.into_iter().zip(0..).map(sender));
    let mut owner = Server::heir(cluster).await?;
    for round in 0.. {
        let is_calm = round >= ROUNDS;
        if !is_calm && dice.one_in(12) {
            world.network.cut(world, owner.process.machine, MachineId::ANY, STALL);
        }
        for sender in &mut senders {
            if round == ROUNDS {
                sender.compose(dice, Change::Delete);
            } else if !is_calm && sender.unanswered.is_empty() {
                sender.compose_some(dice);
            }
            if sender.is_behind() && !is_calm && dice.one_in(2) {
                continue;
            }
            for _ in 0..dice.pick(&[1, 1, 1, 2]) {
                sender.send(&owner);
                sleep(dice.millis(0..=2)).await;
            }
        }
        if !is_calm && dice.one_in(4) {
            owner = owner.succeed().await?;
        } else {
            while senders.iter().any(Sender::is_waiting) {
                sleep(POLL).await;
            }
        }
        for sender in &mut senders {
            sender.hear(if is_calm || dice.one_in(2) { usize::MAX } else { dice.below(3) })?;
        }
        if is_calm && senders.iter().all(|sender| sender.unanswered.is_empty()) {
            break;
        } else if dice.one_in(5) {
            sleep(LONGER_THAN_A_PRUNING).await;
        }
    }
    cluster.accounts_for_its_space(|_| 0).await
}
