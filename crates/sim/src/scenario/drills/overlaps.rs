//! S30 and S31: sessions send without awaiting answers, so several batches are in flight when a copy or the owner fails.
//!
//! Each session has a key of its own, and writes rising numbers. So its answers have only one right order.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join;
use tenure_host::sleep;
use tenure_store::{Access, Keys, Operation, Outcome};

use super::server::{POLL, Server};
use crate::scenario::cluster::Cluster;
use crate::world::Death;

const ROUNDS: usize = 8;
const SESSIONS: u8 = 3;

#[derive(Default)]
pub(super) struct Session {
    /// In the order of their sending.
    requests: RefCell<Vec<(Access, Option<Answer>)>>,
}

struct Answer {
    outcome: Outcome,
    found: usize,
    /// How many requests the session had sent by then.
    sent: usize,
}

pub(super) struct Request {
    session: Rc<Session>,
    key: [u8; 1],
    access: Access,
    /// From one. It is also what a write stores.
    number: usize,
    found: usize,
}

impl Operation for Request {
    fn key_count(&self) -> usize {
        1
    }

    fn key(&self, _: usize) -> &[u8] {
        &self.key
    }

    fn access(&self) -> Access {
        self.access
    }

    fn session(&self) -> u64 {
        self.key[0].into()
    }

    fn execute(&mut self, keys: &mut Keys<'_>) {
        if self.access != Access::Overwrite {
            let number = keys.get(0).and_then(|entry| entry.value.first_chunk().copied());
            self.found = number.map_or(0, usize::from_le_bytes);
        }
        if self.access != Access::Read {
            keys.put(0, 0, None, Bytes::copy_from_slice(&self.number.to_le_bytes()));
        }
    }

    fn finish(self, outcome: Outcome) {
        let requests = &mut *self.session.requests.borrow_mut();
        requests[self.number - 1].1 = Some(Answer { outcome, found: self.found, sent: requests.len() });
    }
}

impl Session {
    pub fn send(self: &Rc<Self>, owner: &Server<Request>, key: u8, access: Access) -> impl Future + use<> {
        let session = self.clone();
        owner.order(async move |store| {
            session.requests.borrow_mut().push((access, None));
            let number = session.requests.borrow().len();
            store.submit(0, Request { session, key: [key], access, number, found: 0 });
        })
    }

    pub fn awaits_last_answer(&self) -> bool {
        self.requests.borrow().last().is_some_and(|(_, answer)| answer.is_none())
    }

    fn check(&self) -> Result<(), String> {
        let (mut possible, mut barred_until) = (vec![0], 0);
        for ((access, answer), number) in self.requests.borrow().iter().zip(1..) {
            match answer {
                Some(Answer { outcome: Outcome::Done | Outcome::Unknown, .. })
                    if number <= barred_until && *access != Access::Read =>
                {
                    return Err(format!("write {number} passed a request of its session that was refused"));
                }
                Some(Answer { outcome: Outcome::Done, found, .. }) => {
                    if *access != Access::Overwrite && !possible.contains(found) {
                        return Err(format!("request {number} found {found}, and not one of {possible:?}"));
                    }
                    possible = vec![if *access == Access::Read { *found } else { number }];
                }
                None | Some(Answer { outcome: Outcome::Unknown, .. }) => {
                    possible.extend((*access != Access::Read).then_some(number));
                }
                Some(Answer { sent, .. }) => barred_until = barred_until.max(*sent),
            }
        }
        Ok(())
    }
}

pub(super) async fn stream(
    cluster: &Cluster,
    owner: &Server<Request>,
    sessions: &[Rc<Session>],
    requests: usize,
) {
    let dice = &cluster.world.dice;
    for _ in 0..requests {
        let access = dice.pick(&[Access::Read, Access::Read, Access::Overwrite, Access::Update]);
        let key = dice.below(sessions.len());
        sessions[key].send(owner, key as u8, access).await;
    }
}

pub(super) async fn ask_each(
    owner: &Server<Request>,
    sessions: &[Rc<Session>],
    access: Access,
) -> Result<(), String> {
    for (session, key) in sessions.iter().zip(0..) {
        session.send(owner, key, access).await;
        while session.awaits_last_answer() {
            sleep(POLL).await;
        }
        session.check()?;
    }
    Ok(())
}

pub async fn fail_with_batches_in_flight(cluster: &Rc<Cluster>) -> Result<(), String> {
    let (world, dice) = (&cluster.world, &cluster.world.dice);
    let sessions = Vec::from_iter((0..SESSIONS).map(|_| Rc::default()));
    let mut owner = Server::heir(cluster).await?;
    for _ in 0..ROUNDS {
        ask_each(&owner, &sessions, Access::Update).await?;
        stream(cluster, &owner, &sessions, dice.below(20)).await;
        let (node, machine) = (cluster.memory_nodes().swap_remove(dice.below(3)), owner.process.machine);
        let span = dice.pick(&[5, 100, 1000, 1000].map(Duration::from_millis));
        match dice.below(3) {
            0 => world.network.cut(world, machine, node.machine, span),
            1 => world.network.cut(world, node.machine, machine, span),
            _ => node.drive.stalled_until.set(world.now() + span),
        }
        stream(cluster, &owner, &sessions, 30).await;
        match dice.below(4) {
            0 => stream(cluster, &owner, &sessions, 300).await,
            1 => owner = join(owner.succeed(), stream(cluster, &owner, &sessions, 100)).await.0?,
            2 => {
                let heir = Server::start(cluster);
                heir.order(async |_| ()).await?;
                world.network.cut(world, heir.process.machine, node.machine, span);
                owner.process.freeze(world, span / dice.pick(&[1, 4, 4]));
                let taken = heir.order(async |store| store.take_over(0, u32::MAX).await).await?;
                taken.map_err(|error| error.to_string())?;
                while sessions.iter().any(|session| session.awaits_last_answer()) {
                    sleep(POLL).await;
                }
                std::mem::replace(&mut owner, heir).kill();
            }
            _ => {
                owner.kill();
                node.kill(world, Death::PowerLoss);
                owner = Server::heir(cluster).await?;
            }
        }
        ask_each(&owner, &sessions, Access::Read).await?;
        cluster.trusts_every_seat().await.map_err(|error| error.to_string())?;
        let report = tenure_partition::check(&cluster.open_pool().await?).await;
        if let bytes @ 1.. = report.map_err(|error| error.to_string())?.single_copy_bytes {
            return Err(format!("{bytes} bytes have one copy, although no disk lost anything"));
        }
    }
    Ok(())
}
